//! One peer on one channel: what lasts while connections come and go.
//!
//! The inbound budgets live here, so that a peer gains nothing by reconnecting.

use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidelog_core::{Digest, ValidatorId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::bulletin::Bulletins;
use crate::channel::MESSAGE_OVERHEAD;
use crate::handshake::{Introduction, Mismatch};
use crate::inbox::Queues;
use crate::outgoing::SendQueue;
use crate::pacer::Pacer;
use crate::processes::Processes;
use crate::socket::Meter;
use crate::tcp::Throttle;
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
    pub throttle: Mutex<Throttle>,
    pub meter: Arc<Meter>,
    pub bulletins: Bulletins,
    /// Whether the peer's last hello had other quotas than this validator's.
    pub quota_differs: AtomicBool,
    pub processes: Mutex<Processes>,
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
            throttle: Mutex::default(),
            meter: Arc::default(),
            bulletins: Bulletins::default(),
            quota_differs: AtomicBool::new(false),
            processes: Mutex::default(),
            room: Arc::new(Semaphore::new(limits.unprocessed_bytes as usize)),
            rate: RateLimiter::new(BURST + limits.time_for(limits.burst_bytes)),
            warnings: RateLimiter::new(Duration::ZERO),
        }
    }

    /// Waits until the peer's budgets allow a message of `length` bytes, and charges them. Its
    /// rate in bytes is charged only for those that are `unasked`.
    pub async fn admit(&self, length: usize, unasked: usize) -> io::Result<OwnedSemaphorePermit> {
        self.charge(unasked).await;
        let weight = u32::try_from(length + MESSAGE_OVERHEAD).unwrap_or(u32::MAX);
        let weight = weight.min(self.limits.unprocessed_bytes);
        self.room.clone().acquire_many_owned(weight).await.map_err(io::Error::other)
    }

    /// Waits until the peer's rate allows so many `bytes` that nobody asked for, and charges it.
    pub async fn charge(&self, bytes: usize) {
        self.rate.spend(self.limits.cost(bytes)).await;
    }

    pub fn report(&self, mismatch: Mismatch) {
        self.warn(format_args!("cannot talk to a peer: {mismatch}"));
    }

    /// Takes note of what the peer has said on a new connection.
    pub fn on_hello(
        &self,
        our_quotas: Digest,
        Introduction { quotas, process, began }: Introduction,
    ) {
        self.compare_quotas(our_quotas, quotas);
        self.processes.lock().on_hello(process, began, Instant::now());
    }

    /// Quotas set the largest message and batch, so peers that differ may refuse each other's.
    fn compare_quotas(&self, ours: Digest, theirs: Digest) {
        self.quota_differs.store(ours != theirs, Relaxed);
        if ours != theirs && self.channel == Channel::Control {
            self.warn(
                "a peer has other quotas than this validator; make `[rules.quota]` and each \
                 validator's `quota` the same in both cluster files",
            );
        }
    }

    fn warn(&self, warning: impl Display) {
        if self.warnings.try_spend(WARNING_GAP) {
            tracing::warn!(peer = %self.peer, "{warning}");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, pipe};

    use super::*;

    #[test]
    fn a_peer_that_keeps_giving_cause_for_warnings_gets_one() {
        let limits = Limits {
            message_bytes: 1,
            queued_bytes: 1,
            unprocessed_bytes: 1,
            bytes_per_second: 1,
            burst_bytes: 0,
            messages_per_second: 1,
        };
        let link =
            Link::new(ValidatorId(1), Channel::Control, limits, Arc::default(), Pacer::new(4));
        let (mut log, writer) = pipe().unwrap();
        let subscriber = tracing_subscriber::fmt().with_writer(Arc::new(writer)).finish();
        tracing::subscriber::with_default(subscriber, || {
            for version in 0..5 {
                link.report(Mismatch::Version(version));
                link.compare_quotas(Digest([1; 32]), Digest([2; 32]));
            }
        });
        let mut text = String::new();
        log.read_to_string(&mut text).unwrap();
        assert_eq!(text.lines().count(), 1, "{text}");
    }
}
