//! Pacing offers to the rate of the uplink (rule D1).
//!
//! The uplink is one queue that knows nothing of priorities. A batch's chunks sent all at once would
//! stand in it ahead of this validator's votes, and on a slow link hold up every quorum that needs
//! them. So chunks leave at the rate that the link is thought to have, and each batch tests the
//! thought. If most of its chunks stood in a queue, the rate falls towards what was really delivered.

use std::time::Duration;

use crate::context::Context;
use crate::pace::Allowance;

const MBPS: f64 = 125_000.0;
const FIRST_RATE: f64 = 200.0 * MBPS;
const RATES: (f64, f64) = (2.0 * MBPS, 10_000.0 * MBPS);
const BURST: Duration = Duration::from_millis(10);
/// A shorter queue is no reason to slow down. Retrieval keeps one of less than half of this.
const QUEUE: Duration = Duration::from_millis(100);
/// Pacing that spreads a batch over less than this costs nothing, and so is not loosened.
const HARMLESS: Duration = Duration::from_millis(15);

pub(super) struct Uplink {
    /// In bytes a second.
    rate: f64,
    changed_at: Duration,
    allowance: Allowance,
    /// All the bytes that peers have reported.
    delivered: u64,
}

/// An offer as it left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Departure {
    pub at: Duration,
    bytes: usize,
    delivered_before: u64,
}

/// An offer, and how long it stood in queues on its way.
pub(super) type Passage = (Departure, Duration);

impl Default for Uplink {
    fn default() -> Self {
        let allowance = Allowance::new(FIRST_RATE, BURST);
        Self { rate: FIRST_RATE, changed_at: Duration::ZERO, allowance, delivered: 0 }
    }
}

impl Uplink {
    /// What it carries in `time`.
    pub fn bytes_in(&self, time: Duration) -> usize {
        (self.rate * time.as_secs_f64()) as usize
    }

    pub fn is_free(&self, cx: &mut Context) -> bool {
        cx.reached(self.allowance.open_at())
    }

    pub fn send(&mut self, now: Duration, bytes: usize) -> Departure {
        self.allowance.spend(now, bytes);
        Departure { at: now, bytes, delivered_before: self.delivered }
    }

    pub fn on_arrived(&mut self, departure: &Departure) {
        self.delivered += departure.bytes as u64;
    }

    /// Learns from the offers of one batch.
    pub fn learn(&mut self, cx: &mut Context, passages: &mut [Passage]) {
        passages.sort_unstable();
        let (Some(&(first, _)), Some(&(last, _))) = (passages.first(), passages.last()) else {
            return;
        };
        // The later offers met the longer queue, and a receiver's own queue can only add to it.
        let (_, later) = passages.split_at_mut(passages.len() / 2);
        let queue = later.select_nth_unstable_by_key(later.len() / 3, |it| it.1).1.1;
        let is_stale = first.at < self.changed_at;
        let rate = if queue > QUEUE {
            let time = (cx.now - first.at).max(queue).as_secs_f64();
            let delivery = (self.delivered - first.delivered_before) as f64 / time;
            // A lane that has little to send delivers little on any link, so only a long queue is
            // believed in full. One that formed before the last change has been answered already.
            let belief = (if is_stale { 3 * QUEUE } else { QUEUE }).div_duration_f64(queue).powi(2);
            (0.9 * delivery).max(belief * self.rate).min(self.rate)
        } else if last.at - first.at > HARMLESS && !is_stale {
            self.rate * if queue < QUEUE / 4 { 1.4 } else { 1.1 }
        } else {
            return;
        };
        if rate != self.rate {
            self.rate = rate.clamp(RATES.0, RATES.1);
            self.allowance.set_rate(self.rate);
            self.changed_at = cx.now;
            cx.links.on_uplink_rate(self.rate);
        }
    }
}
