//! How long the queues in the network are, on this validator's downlink and on its uplink.
//!
//! Every message carries the time at which it left. Clocks need not agree: whatever a message takes
//! beyond the quickest from that peer, it spent in a queue, either on the sender's uplink or on this
//! downlink. All peers share the downlink, so its queue is what nearly all of them show. The rest
//! is the sender's, and is echoed back to it. In the same way the own uplink's queue is what nearly
//! all peers echo.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_core::{Thresholds, ValidatorId};

use super::pace::Pace;
use super::witnesses::{FRESH, STALE, Sample, Witnesses};

/// An echo this long does not wait for a message to ride on.
const URGENT: f64 = 0.050;
/// The quickest time is forgotten at this rate, which is more than two clocks drift apart.
const DRIFT: f64 = 1e-4;
/// A delay that is long and yet steady for a whole epoch is a new route, since queues fluctuate.
const EPOCH: Duration = Duration::from_secs(8);
const LONG: f64 = 0.060;
const STEADY: f64 = 0.008;

/// What a message says about its own journey and about those the other way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// When it was sent, in microseconds on the sender's clock.
    pub sent_us: u64,
    /// How long the receiver's last message seems to have waited on the receiver's own uplink.
    pub echo_ms: Option<u16>,
}

/// The one-way times from one peer, in seconds, each off by the difference of the two clocks.
#[derive(Clone)]
struct Route {
    quickest: f64,
    /// When this epoch began, and the least, the sum and the number of its times.
    began: Duration,
    least: f64,
    sum: f64,
    count: u32,
}

impl Route {
    fn new(now: Duration, quickest: f64) -> Self {
        Self { quickest, began: now, least: f64::INFINITY, sum: 0.0, count: 0 }
    }

    /// How much of `time` was spent in queues.
    fn queued(&mut self, now: Duration, time: f64) -> f64 {
        let age = now.saturating_sub(self.began);
        if age >= EPOCH {
            let is_new_route = self.count >= 4
                && self.least - self.quickest > LONG
                && self.sum / f64::from(self.count) - self.least < STEADY;
            let drifted = self.quickest + DRIFT * age.as_secs_f64();
            *self = Self::new(now, if is_new_route { self.least } else { drifted });
        }
        self.quickest = self.quickest.min(time);
        (self.least, self.sum) = (self.least.min(time), self.sum + time);
        self.count = self.count.saturating_add(1);
        time - self.quickest
    }
}

#[derive(Clone, Default)]
struct Peer {
    route: Option<Route>,
    reconnected: bool,
    /// Whether the wait of its last message has been echoed.
    echoed: bool,
    /// When it was last sent anything.
    told: Duration,
}

pub(super) struct Delays {
    peers: Vec<Peer>,
    downlink: Witnesses,
    uplink: Witnesses,
}

impl Delays {
    pub fn new(me: ValidatorId, thresholds: Thresholds) -> Self {
        let [downlink, uplink] = [(); 2].map(|()| Witnesses::new(me, thresholds));
        Self { peers: vec![Peer::default(); thresholds.n], downlink, uplink }
    }

    /// The peer may have restarted, and its clock with it. If not, its route is worth keeping: one
    /// that is learned while there is a queue hides that queue.
    pub fn handle_connected(&mut self, peer: ValidatorId) {
        self.peers[peer.index()].reconnected = true;
    }

    /// Takes a sample. Says whether the sender should hear of it at once, given the queue on the own
    /// downlink: a peer that is slow gets no more requests, so it would otherwise never learn why.
    pub fn handle_stamp(
        &mut self,
        now: Duration,
        from: ValidatorId,
        stamp: Stamp,
        downlink: f64,
    ) -> bool {
        let peer = &mut self.peers[from.index()];
        let time = now.as_secs_f64() - stamp.sent_us as f64 / 1e6;
        if std::mem::take(&mut peer.reconnected) {
            peer.route.take_if(|route| time - route.quickest > STALE.as_secs_f64());
        }
        let seconds = peer.route.get_or_insert(Route::new(now, time)).queued(now, time);
        peer.echoed = false;
        self.downlink.hear(from, Sample { at: now, seconds });
        if let Some(echo_ms) = stamp.echo_ms {
            self.uplink.hear(from, Sample { at: now, seconds: f64::from(echo_ms) / 1e3 });
        }
        seconds - downlink > URGENT
    }

    /// The stamp for a message to `peer`, given the queue on the own downlink.
    pub fn stamp(&mut self, now: Duration, to: ValidatorId, downlink: &Pace) -> Stamp {
        let peer = &mut self.peers[to.index()];
        let news = self.downlink.last(to).filter(|sample| !peer.echoed && now < sample.at + STALE);
        (peer.echoed, peer.told) = (true, now);
        // Behind a congested downlink, a short wait says nothing about the sender's uplink.
        let excess = news.map(|sample| sample.seconds - downlink.queue());
        let echo_ms =
            excess.filter(|_| !downlink.is_congested()).map(|excess| (excess * 1e3) as u16);
        Stamp { sent_us: now.as_micros() as u64, echo_ms }
    }

    /// The queue on the downlink in seconds, if anything has come lately. One peer alone cannot
    /// tell it from the queue on its own uplink.
    pub fn downlink(&mut self, now: Duration) -> Option<f64> {
        self.downlink.queue(now, 3)
    }

    /// The queue on the uplink in seconds, if anything has been echoed lately.
    pub fn uplink(&mut self, now: Duration) -> Option<f64> {
        self.uplink.queue(now, 1)
    }

    /// A peer whose word on the queues is needed now. One answer serves for both.
    pub fn next_witness(&mut self, now: Duration) -> Option<ValidatorId> {
        self.downlink.next_witness(now).or_else(|| self.uplink.next_witness(now))
    }

    /// Whether `peer` may have a message that is sent only for its stamp.
    pub fn may_tell(&mut self, now: Duration, peer: ValidatorId) -> bool {
        let told = &mut self.peers[peer.index()].told;
        let may = now >= *told + FRESH;
        if may {
            *told = now;
        }
        may
    }
}
