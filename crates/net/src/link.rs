//! One peer on one channel: what lasts while connections come and go.
//!
//! The inbound budgets live here, so that a peer gains nothing by reconnecting.
//!
//! Few peers at a time have reason to send much, and this node knows which: it has invited them. All others are also
//! held to a lower rate. That has the same burst in bytes, which covers what comes before or after an invitation.

use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidelog_core::NodeId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::bulletin::Bulletins;
use crate::channel::MESSAGE_OVERHEAD;
use crate::handshake::Established;
use crate::hello::Mismatch;
use crate::local::{Local, Route};
use crate::outgoing::SendQueue;
use crate::processes::Processes;
use crate::shunning::{Offence, Shunning};
use crate::socket::Meter;
use crate::tcp::Throttle;
use crate::{Channel, Event, Hello, Limits, Pin, RateLimiter};

/// A peer that has been quiet may send this much time's worth of its rates at once.
const BURST: Duration = Duration::from_secs(2);
/// The kernel holds this much time's worth of a peer's rate unread, which covers any round trip,
/// and at least so many bytes.
const UNREAD: (Duration, usize) = (Duration::from_millis(500), 200_000);
/// How long an invitation lasts.
const INVITATION: Duration = Duration::from_secs(5);
/// The least time between two warnings about one link, so that a peer cannot fill the log.
const WARNING_GAP: Duration = Duration::from_secs(60);

pub(crate) struct Link {
    pub peer: NodeId,
    pub channel: Channel,
    limits: Mutex<Limits>,
    pub queue: SendQueue,
    pub route: Route,
    pub local: Arc<Local>,
    pub throttle: Mutex<Throttle>,
    pub meter: Arc<Meter>,
    pub bulletins: Bulletins,
    /// What the peer has said on its latest connection.
    pub heard: Mutex<Option<Hello>>,
    pub processes: Mutex<Processes>,
    /// One permit for each byte that may still be put in the inbox.
    room: Arc<Semaphore>,
    rate: RateLimiter,
    uninvited_rate: RateLimiter,
    invited_until: Mutex<tokio::time::Instant>,
    shunning: Mutex<Shunning>,
    warnings: RateLimiter,
    /// Held during a delivery, so that none follows the retirement.
    is_retired: Mutex<bool>,
}

impl Link {
    pub fn new(
        peer: NodeId,
        channel: Channel,
        limits: Limits,
        route: Route,
        local: Arc<Local>,
    ) -> Self {
        let burst = BURST + limits.time_for(limits.burst_bytes);
        Self {
            peer,
            channel,
            limits: limits.into(),
            queue: SendQueue::new(limits.queued_bytes),
            route,
            local,
            throttle: Mutex::default(),
            meter: Arc::default(),
            bulletins: Bulletins::default(),
            heard: Mutex::default(),
            processes: Mutex::default(),
            room: Arc::new(Semaphore::new(limits.unprocessed_bytes as usize)),
            rate: RateLimiter::new(burst),
            uninvited_rate: RateLimiter::new(limits.uninvited(burst)),
            invited_until: tokio::time::Instant::now().into(),
            shunning: Shunning::new(tokio::time::Instant::now()).into(),
            warnings: RateLimiter::new(Duration::ZERO),
            is_retired: Mutex::new(false),
        }
    }

    pub fn limits(&self) -> Limits {
        *self.limits.lock()
    }

    /// Takes up the `new` rates. Sizes only grow, since messages under the old limits may be on their way.
    pub fn set_limits(&self, new: Limits) {
        let mut limits = self.limits.lock();
        self.room
            .add_permits(new.unprocessed_bytes.saturating_sub(limits.unprocessed_bytes) as usize);
        self.queue.allow(new.queued_bytes);
        *limits = Limits {
            message_bytes: new.message_bytes.max(limits.message_bytes),
            unprocessed_bytes: new.unprocessed_bytes.max(limits.unprocessed_bytes),
            queued_bytes: new.queued_bytes.max(limits.queued_bytes),
            ..new
        };
        drop(limits);
        self.limit_unread();
    }

    /// Keeps the kernel from taking far more from the peer than its rate lets this node read (rule
    /// M5). Downloads have no rate. A connection whose limit cannot be raised is made anew.
    pub fn limit_unread(&self) {
        let bytes = self.limits().bytes_per_second as f64 * UNREAD.0.as_secs_f64();
        let bytes = (bytes as usize).clamp(UNREAD.1, i32::MAX as usize);
        if self.channel != Channel::Bulk && !self.throttle.lock().limit_unread(bytes) {
            self.queue.abandon();
        }
    }

    /// Waits until the peer's budgets allow a message of `length` bytes, and charges them. Its
    /// rate in bytes is charged only for those that are `unasked`.
    pub async fn admit(&self, length: usize, unasked: usize) -> io::Result<OwnedSemaphorePermit> {
        self.charge(unasked).await;
        let weight = u32::try_from(length + MESSAGE_OVERHEAD).unwrap_or(u32::MAX);
        let weight = weight.min(self.limits().unprocessed_bytes);
        self.room.clone().acquire_many_owned(weight).await.map_err(io::Error::other)
    }

    /// Waits until the peer's rate allows so many `bytes` that nobody asked for, and charges it.
    pub async fn charge(&self, bytes: usize) {
        let limits = self.limits();
        if limits.invited_bytes_per_second > 0 && !self.is_invited() {
            self.uninvited_rate.spend(limits.uninvited(limits.time_for(bytes))).await;
        }
        self.rate.spend(limits.cost(bytes)).await;
    }

    pub fn invite(&self) {
        *self.invited_until.lock() = tokio::time::Instant::now() + INVITATION;
    }

    fn is_invited(&self) -> bool {
        tokio::time::Instant::now() < *self.invited_until.lock()
    }

    /// Ends the connection, drops what waits from it, and allows no other for a while (rule M5).
    pub fn shun(&self, offence: Offence) {
        let length = self.shunning.lock().impose(tokio::time::Instant::now(), offence);
        let Some(seconds) = length.map(|it| it.as_secs()) else { return };
        self.queue.abandon();
        self.local.inbox(self.route).discard((self.peer, self.channel));
        if self.channel == Channel::Control {
            self.warn(format_args!(
                "closing a peer's connections for {seconds} s: it sent {offence}"
            ));
        }
    }

    pub fn is_shunned(&self) -> bool {
        tokio::time::Instant::now() < self.shunning.lock().until
    }

    /// Waits until a connection is allowed.
    pub async fn allowed(&self) {
        while self.is_shunned() {
            let until = self.shunning.lock().until;
            tokio::time::sleep_until(until).await;
        }
    }

    pub fn report(&self, mismatch: Mismatch) {
        self.warn(format_args!("cannot talk to a peer: {mismatch}"));
    }

    /// Takes note of a handshake, also of one whose connection is then not used.
    pub fn on_handshake(&self, Established { process, began, .. }: &Established) {
        self.processes.lock().on_hello(*process, *began, Instant::now());
    }

    /// Takes note of what the peer has said on the connection that is used from now on.
    pub fn on_hello(&self, theirs: Hello) {
        // Quotas set the largest message and batch, so peers that differ may refuse each other's.
        let (quotas, payers) = {
            let ours = self.local.hello.borrow();
            (ours.quotas, ours.payers)
        };
        if self.channel == Channel::Control && theirs.payers != payers && self.compares_payers() {
            self.warn(format_args!(
                "a peer has other payers than this node, with the fingerprint {} and not {payers}, so \
                 neither counts the other's votes; make the payers the same in both cluster files",
                theirs.payers
            ));
        } else if self.channel == Channel::Control && theirs.quotas != quotas {
            self.warn(
                "a peer has other quotas than this validator; make `[rules.quota]` and each \
                 validator's `quota` the same in both cluster files",
            );
        }
        *self.heard.lock() = Some(theirs);
    }

    /// The peer has reached `pin`. Says whether it has only now begun to order.
    pub fn on_pin(&self, pin: Pin) -> bool {
        let mut heard = self.heard.lock();
        let has_risen = heard.as_mut().filter(|it| it.pin < pin).map(|it| it.pin = pin).is_some();
        self.local.heard_news.notify_one();
        has_risen && pin == Pin::InForce
    }

    /// Puts `event` in the inbox. An ordering message is dropped instead, unless this validator's payers
    /// are in force and the peer has the same (rule M8).
    pub fn deliver(&self, event: Event, room: Option<OwnedSemaphorePermit>) {
        if self.route == Route::Ordering
            && matches!(event, Event::Message { .. })
            && self.compares_payers()
        {
            let theirs = self.heard.lock().as_ref().map(|it| it.payers);
            let ours = self.local.hello.borrow();
            if ours.pin != Pin::InForce || theirs != Some(ours.payers) {
                return;
            }
        }
        let is_retired = self.is_retired.lock();
        if !*is_retired {
            self.local.inbox(self.route).push(event, room);
        }
    }

    /// From now on nothing is delivered, not even what already waits in the inbox.
    pub fn retire(&self) {
        *self.is_retired.lock() = true;
        self.local.inbox(self.route).discard((self.peer, self.channel));
        self.queue.abandon();
    }

    fn compares_payers(&self) -> bool {
        !self.local.has_charter.load(Relaxed)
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

    use tidelog_core::Digest;

    use super::*;
    use crate::hello::tests::hello;

    #[test]
    fn a_peer_that_keeps_giving_cause_for_warnings_gets_one() {
        let limits = Limits {
            message_bytes: 1,
            queued_bytes: 1,
            unprocessed_bytes: 1,
            bytes_per_second: 1,
            invited_bytes_per_second: 0,
            burst_bytes: 0,
            messages_per_second: 1,
        };
        let link = Link::new(
            NodeId(1),
            Channel::Control,
            limits,
            Route::Ordering,
            Local::new(hello(6..=6)),
        );
        let (mut log, writer) = pipe().unwrap();
        let subscriber = tracing_subscriber::fmt().with_writer(Arc::new(writer)).finish();
        tracing::subscriber::with_default(subscriber, || {
            for version in 0..5 {
                link.report(Mismatch::TooOld { theirs: version, ours: 6 });
                link.on_hello(Hello { quotas: Digest::ZERO, ..hello(6..=6) });
                link.on_hello(Hello { payers: Digest::ZERO, ..hello(6..=6) });
            }
        });
        let mut text = String::new();
        log.read_to_string(&mut text).unwrap();
        assert_eq!(text.lines().count(), 1, "{text}");
    }
}
