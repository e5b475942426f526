//! Lets no payment into the log without evidence of it, for a backup or a copy of the outbox to find.
//!
//! Any part of a sending may be all that is ever saved. So a payment that carries a seal is sent at once, and
//! one that does not is held until there are receipts for those that do. That waits for nobody's download.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidelog_client::Sender;
use tidelog_core::Payment;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc};

use crate::outbox::Sealer;

/// Two seconds of 50,000 payments. Beyond that no more are stamped, so that they do not age.
const HELD_BYTES: u32 = 32 << 20;

/// The payments of one sending that carry no seal.
pub struct Held {
    envelopes: Vec<Bytes>,
    /// The numbers in the pipeline of those that do, and how many of them have no receipt yet.
    seals: Range<u64>,
    unsaved: u64,
    _room: OwnedSemaphorePermit,
}

/// The way into one pipeline.
pub struct Dispatch {
    sealer: Sealer,
    /// With the number that its next transaction gets.
    sender: Mutex<(Sender, u64)>,
    /// By the number of their first seal.
    held: parking_lot::Mutex<BTreeMap<u64, Held>>,
    room: Arc<Semaphore>,
    released: mpsc::UnboundedSender<Held>,
}

impl Dispatch {
    /// The receiver is for [`forward`](Self::forward).
    pub fn new(sender: Sender, sealer: Sealer) -> (Self, mpsc::UnboundedReceiver<Held>) {
        let (released, to_forward) = mpsc::unbounded_channel();
        let (sender, room) = (Mutex::new((sender, 0)), Semaphore::new(HELD_BYTES as usize).into());
        (Self { sealer, sender, held: Default::default(), room, released }, to_forward)
    }

    /// Sends those of `payments` that carry a seal, and holds the others. If none does, their seals are settled.
    pub async fn send(&self, payments: Vec<Payment>) {
        let (mut sealed, mut envelopes) = (Vec::new(), Vec::new());
        for payment in payments {
            let part = if self.sealer.lists(&payment) { &mut sealed } else { &mut envelopes };
            part.push(payment.bytes().clone());
        }
        if sealed.is_empty() || envelopes.is_empty() {
            sealed.append(&mut envelopes);
            return hand_over(&mut *self.sender.lock().await, sealed).await;
        }
        let bytes = envelopes.iter().map(Bytes::len).sum::<usize>().min(HELD_BYTES as usize);
        let room = self.room.clone().acquire_many_owned(bytes as u32).await;
        let (_room, unsaved) = (room.expect("it is never closed"), sealed.len() as u64);
        let mut sender = self.sender.lock().await;
        let seals = sender.1..sender.1 + unsaved;
        self.held.lock().insert(seals.start, Held { envelopes, seals, unsaved, _room });
        hand_over(&mut sender, sealed).await;
    }

    /// Waits until all that is held has been sent.
    pub async fn flush(&self) {
        drop(self.room.acquire_many(HELD_BYTES).await);
    }

    /// Notes that the transactions with `numbers` are saved.
    pub fn on_saved(&self, numbers: Range<u64>) {
        let is_free = |_: &u64, Held { seals, unsaved, .. }: &mut Held| {
            *unsaved -= seals.end.min(numbers.end).saturating_sub(seals.start.max(numbers.start));
            *unsaved == 0
        };
        for (_, held) in self.held.lock().extract_if(..numbers.end, is_free) {
            drop(self.released.send(held));
        }
    }

    /// Sends what need be held no longer.
    pub async fn forward(&self, mut released: mpsc::UnboundedReceiver<Held>) -> Infallible {
        loop {
            let held = released.recv().await.expect("its sender is in `self`");
            hand_over(&mut *self.sender.lock().await, held.envelopes).await;
        }
    }
}

async fn hand_over((sender, next): &mut (Sender, u64), envelopes: Vec<Bytes>) {
    match sender.send(envelopes).await {
        Ok(numbers) => *next = numbers.end,
        // A stopped pipeline tells its other end why.
        Err(_) => std::future::pending().await,
    }
}
