//! How long the queues in the network are, on this validator's downlink and on its uplink.
//!
//! Every message carries the time at which it left. Clocks need not agree: whatever a message takes
//! beyond the quickest from that peer, it spent in a queue, either on the sender's uplink or on this
//! downlink. All peers share the downlink, so its queue is what nearly all of them show. The rest
//! is the sender's, and is echoed back to it. In the same way the own uplink's queue is what nearly
//! all peers echo.
//!
//! "Nearly all" is the value a third of the way up, with one sample a peer. So neither a third of
//! the peers on slow links, nor a third lying in either direction, can move it.

use std::cmp::Reverse;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_core::{Thresholds, ValidatorId};

use super::pace::Pace;

/// Samples count together with the newest if they are at most this much older.
const FRESH: Duration = Duration::from_millis(120);
/// After this, a sample says nothing about the present.
const STALE: Duration = Duration::from_millis(700);
/// An echo this long does not wait for a message to ride on, unless one went within [`FRESH`].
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

#[derive(Clone, Copy)]
struct Sample {
    at: Duration,
    seconds: f64,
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
    /// The wait of its last message, and whether that has been echoed.
    inbound: Option<Sample>,
    echoed: bool,
    /// When it was last sent anything.
    told: Duration,
    /// What it last echoed.
    outbound: Option<Sample>,
}

pub(super) struct Delays(Vec<Peer>);

impl Delays {
    pub fn new(thresholds: Thresholds) -> Self {
        Self(vec![Peer::default(); thresholds.n])
    }

    /// The peer may have restarted, and its clock with it. If not, its route is worth keeping: one
    /// that is learned while there is a queue hides that queue.
    pub fn handle_connected(&mut self, peer: ValidatorId) {
        self.0[peer.index()].reconnected = true;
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
        let peer = &mut self.0[from.index()];
        let time = now.as_secs_f64() - stamp.sent_us as f64 / 1e6;
        if std::mem::take(&mut peer.reconnected) {
            peer.route.take_if(|route| time - route.quickest > STALE.as_secs_f64());
        }
        let seconds = peer.route.get_or_insert(Route::new(now, time)).queued(now, time);
        (peer.inbound, peer.echoed) = (Some(Sample { at: now, seconds }), false);
        if let Some(echo_ms) = stamp.echo_ms {
            peer.outbound = Some(Sample { at: now, seconds: f64::from(echo_ms) / 1e3 });
        }
        let is_urgent = seconds - downlink > URGENT && now >= peer.told + FRESH;
        if is_urgent {
            peer.told = now;
        }
        is_urgent
    }

    /// The stamp for a message to `peer`, given the queue on the own downlink.
    pub fn stamp(&mut self, now: Duration, to: ValidatorId, downlink: &Pace) -> Stamp {
        let peer = &mut self.0[to.index()];
        let news = peer.inbound.filter(|sample| !peer.echoed && now < sample.at + STALE);
        (peer.echoed, peer.told) = (true, now);
        // Behind a congested downlink, a short wait says nothing about the sender's uplink.
        let excess = news.map(|sample| sample.seconds - downlink.queue());
        let echo_ms =
            excess.filter(|_| !downlink.is_congested()).map(|excess| (excess * 1e3) as u16);
        Stamp { sent_us: now.as_micros() as u64, echo_ms }
    }

    /// The queue on the downlink in seconds, if anything has come lately. One peer alone cannot
    /// tell it from the queue on its own uplink.
    pub fn downlink(&self, now: Duration) -> Option<f64> {
        shared(now, self.0.iter().filter_map(|peer| peer.inbound), 3)
    }

    /// The queue on the uplink in seconds, if anything has been echoed lately.
    pub fn uplink(&self, now: Duration) -> Option<f64> {
        shared(now, self.0.iter().filter_map(|peer| peer.outbound), 1)
    }
}

/// The wait that nearly all of the newest `samples` show. Older ones make up the number to `least`.
fn shared(now: Duration, samples: impl Iterator<Item = Sample>, least: usize) -> Option<f64> {
    let mut samples: Vec<_> = samples.filter(|sample| now < sample.at + STALE).collect();
    samples.sort_by_key(|sample| Reverse(sample.at));
    let newest = samples.first()?.at;
    let fresh = samples.partition_point(|sample| newest < sample.at + FRESH);
    let recent = samples.partition_point(|sample| newest < sample.at + 2 * FRESH);
    samples.truncate(fresh.max(least).min(recent));
    samples.sort_by(|a, b| a.seconds.total_cmp(&b.seconds));
    Some(samples[(samples.len() - 1) / 3].seconds)
}
