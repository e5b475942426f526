//! One peer on one channel: what lasts while connections come and go.
//!
//! The inbound budgets live here, so that a peer gains nothing by reconnecting.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidelog_core::ValidatorId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::bulletin::Bulletins;
use crate::channel::MESSAGE_OVERHEAD;
use crate::handshake::Mismatch;
use crate::inbox::Lines;
use crate::outgoing::SendQueue;
use crate::socket::Meter;
use crate::{Channel, Limits};

/// A peer that has been quiet may send this much time's worth of its rates at once.
const BURST: Duration = Duration::from_secs(2);

pub(crate) struct Link {
    pub peer: ValidatorId,
    pub channel: Channel,
    pub limits: Limits,
    pub queue: SendQueue,
    pub inbox: Arc<Lines>,
    pub meter: Arc<Meter>,
    pub bulletins: Bulletins,
    /// One permit for each byte that may still be put in the inbox.
    room: Arc<Semaphore>,
    /// When all that the peer has sent so far would have ended, at its lasting rates.
    paid_until: Mutex<Instant>,
    /// What the operator was last told, so that each retry does not say it again.
    reported: Mutex<Option<Mismatch>>,
}

impl Link {
    pub fn new(peer: ValidatorId, channel: Channel, limits: Limits, inbox: Arc<Lines>) -> Self {
        Self {
            peer,
            channel,
            limits,
            queue: SendQueue::new(limits.queued_bytes),
            inbox,
            meter: Arc::default(),
            bulletins: Bulletins::default(),
            room: Arc::new(Semaphore::new(limits.unprocessed_bytes as usize)),
            paid_until: Mutex::new(Instant::now()),
            reported: Mutex::new(None),
        }
    }

    /// Waits until the peer's budgets allow a message of `length` bytes, and charges them.
    pub async fn admit(&self, length: usize) -> io::Result<OwnedSemaphorePermit> {
        let now = Instant::now();
        let debt = {
            let mut paid_until = self.paid_until.lock();
            let debt = paid_until.saturating_duration_since(now);
            *paid_until = now + debt + self.limits.cost(length);
            debt
        };
        if debt > BURST {
            tokio::time::sleep(debt - BURST).await;
        }
        let weight = u32::try_from(length + MESSAGE_OVERHEAD).unwrap_or(u32::MAX);
        let weight = weight.min(self.limits.unprocessed_bytes);
        self.room.clone().acquire_many_owned(weight).await.map_err(io::Error::other)
    }

    /// Warns of a mismatch with the peer, unless one was reported since the last connection.
    pub fn report(&self, mismatch: Mismatch) {
        if self.reported.lock().replace(mismatch).is_none() {
            tracing::warn!(peer = %self.peer, "cannot talk to a peer: {mismatch}");
        }
    }

    pub fn forget_mismatch(&self) {
        *self.reported.lock() = None;
    }
}
