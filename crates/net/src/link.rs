//! One peer on one channel: what lasts while connections come and go.
//!
//! The inbound budgets live here, so that a peer gains nothing by reconnecting.

use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use tidelog_core::ValidatorId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::answers::Answers;
use crate::bulletin::Bulletins;
use crate::channel::MESSAGE_OVERHEAD;
use crate::inbox::Queues;
use crate::outgoing::SendQueue;
use crate::pacer::Pacer;
use crate::socket::Meter;
use crate::window::Throttle;
use crate::{Channel, Limits, RateLimiter};

/// A peer that has been quiet may send this much time's worth of its rates at once.
const BURST: Duration = Duration::from_secs(2);
/// The least time between two warnings about one link, so that a peer cannot fill the log.
const WARNING_GAP: Duration = Duration::from_secs(60);

pub(crate) struct Link {
    pub peer: ValidatorId,
    pub channel: Channel,
    pub limits: Limits,
    pub queue: SendQueue,
    pub inbox: Arc<Queues>,
    pub pacer: Arc<Pacer>,
    /// Both are used only on the bulk link, and stand for the whole connection.
    pub throttle: Throttle,
    pub answers: Answers,
    pub meter: Arc<Meter>,
    pub bulletins: Bulletins,
    /// Whether the peer's last hello had another quota than this validator's.
    pub quota_differs: AtomicBool,
    /// One permit for each byte that may still be put in the inbox.
    room: Arc<Semaphore>,
    rate: RateLimiter,
    warnings: RateLimiter,
}

impl Link {
    pub fn new(
        peer: ValidatorId,
        channel: Channel,
        limits: Limits,
        inbox: Arc<Queues>,
        pacer: Arc<Pacer>,
    ) -> Self {
        Self {
            peer,
            channel,
            limits,
            queue: SendQueue::new(limits.queued_bytes),
            inbox,
            pacer,
            throttle: Throttle::default(),
            answers: Answers::default(),
            meter: Arc::default(),
            bulletins: Bulletins::default(),
            quota_differs: AtomicBool::new(false),
            room: Arc::new(Semaphore::new(limits.unprocessed_bytes as usize)),
            rate: RateLimiter::new(BURST),
            warnings: RateLimiter::new(Duration::ZERO),
        }
    }

    /// Waits until the peer's budgets allow a message of `length` bytes, and charges them.
    pub async fn admit(&self, length: usize) -> io::Result<OwnedSemaphorePermit> {
        self.rate.spend(self.limits.cost(length)).await;
        let weight = u32::try_from(length + MESSAGE_OVERHEAD).unwrap_or(u32::MAX);
        let weight = weight.min(self.limits.unprocessed_bytes);
        self.room.clone().acquire_many_owned(weight).await.map_err(io::Error::other)
    }

    pub fn warn(&self, warning: impl Display) {
        if self.warnings.try_spend(WARNING_GAP) {
            tracing::warn!(peer = %self.peer, "{warning}");
        }
    }
}
