//! How a session learns what becomes of its transactions.

use crate::port::rejection::Rejection;
use crate::port::timing::{Timing, WeightedHistogram};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;
use tidelog_core::{OrderProof, Slot};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

/// Transactions with consecutive numbers in a session, at consecutive indices of a batch.
pub struct Place {
    pub first: u64,
    pub count: u32,
    pub index: u32,
    /// What they take up in the batch.
    pub bytes: usize,
    /// One for each group that they came in.
    pub timings: Vec<Timing>,
    pub(super) room: Option<OwnedSemaphorePermit>,
}

impl Place {
    pub fn indices(&self) -> Range<usize> {
        self.index as usize..self.index as usize + self.count as usize
    }
}

/// A session's transactions in a batch that has its order acks, in the order of their numbers.
pub struct Settled {
    pub order: Arc<OrderProof>,
    pub places: Vec<Place>,
}

impl Settled {
    /// Notes that the transactions at `places` are saved as of now, and adds them to `waits`.
    pub fn new(order: Arc<OrderProof>, mut places: Vec<Place>, waits: &WeightedHistogram) -> Self {
        let now = Instant::now();
        for timing in places.iter_mut().flat_map(|place| &mut place.timings) {
            waits.observe(now - timing.arrived, timing.transactions);
            timing.saved = Some(now);
        }
        Self { order, places: join(places) }
    }
}

/// What a session is told.
pub enum Notice {
    Refused(Place, Rejection),
    Accepted {
        first: u64,
        count: u32,
    },
    Settled(Settled),
    /// They have this slot, but its acks will not come by themselves. The session must ask for them.
    Ordered(Slot, Vec<Place>),
}

/// Where one session gets its notices.
#[derive(Clone)]
pub struct Mailbox {
    pub(super) id: u64,
    pub(super) client: u64,
    notices: mpsc::UnboundedSender<Notice>,
}

impl Mailbox {
    /// The receiver ends when the mailbox is dropped and all its transactions have been answered.
    pub fn new(client: u64) -> (Self, mpsc::UnboundedReceiver<Notice>) {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        let (notices, receiver) = mpsc::unbounded_channel();
        (Self { id: NEXT.fetch_add(1, Ordering::Relaxed), client, notices }, receiver)
    }

    pub(super) fn is_closed(&self) -> bool {
        self.notices.is_closed()
    }

    pub(super) fn post(&self, notice: Notice) {
        // A client that has left can ask again.
        let _ = self.notices.send(notice);
    }
}

/// Sorts places by number, and makes one of any that continue each other.
fn join(mut places: Vec<Place>) -> Vec<Place> {
    places.sort_by_key(|place| place.first);
    places.dedup_by(|next, place| {
        let continues = place.first.checked_add(place.count.into()) == Some(next.first)
            && place.index + place.count == next.index;
        if continues {
            place.count += next.count;
            place.bytes += next.bytes;
            place.timings.append(&mut next.timings);
            if let (Some(room), Some(more)) = (&mut place.room, next.room.take()) {
                room.merge(more);
            }
        }
        continues
    });
    places
}
