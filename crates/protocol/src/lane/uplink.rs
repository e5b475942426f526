//! Pacing offers to the rate of the uplink (rule D1).
//!
//! The uplink is one queue that knows nothing of priorities. A batch's chunks sent all at once would
//! stand in it ahead of this validator's votes, and on a slow link hold up every quorum that needs
//! them. So chunks leave at the rate that the link is thought to have, and each batch tests the
//! thought: if its late chunks took longer than its early ones, the link is slower by that much.

use std::time::Duration;

use crate::context::Context;
use crate::pace::Allowance;

const MBPS: f64 = 125_000.0;
const FIRST_RATE: f64 = 200.0 * MBPS;
const RATES: (f64, f64) = (2.0 * MBPS, 10_000.0 * MBPS);
const BURST: Duration = Duration::from_millis(10);
/// A shorter queue is no reason to slow down. Retrieval keeps one of about half of this.
const QUEUE: Duration = Duration::from_millis(90);
/// Less growth than this along one batch may be noise.
const GROWTH: Duration = Duration::from_millis(35);
/// Pacing that spreads a batch over less than this costs nothing, and so is not loosened.
const HARMLESS: Duration = Duration::from_millis(15);

pub(super) struct Uplink {
    /// In bytes a second.
    rate: f64,
    /// The rate at which it was last seen to drain.
    measured: f64,
    changed_at: Duration,
    allowance: Allowance,
    sent: u64,
}

/// When an offer left, and how many bytes had left before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Departure {
    pub at: Duration,
    after_bytes: u64,
}

/// An offer, and how long it stood in queues on its way.
pub(super) type Passage = (Departure, Duration);

impl Default for Uplink {
    fn default() -> Self {
        let allowance = Allowance::new(FIRST_RATE, BURST);
        Self {
            rate: FIRST_RATE,
            measured: FIRST_RATE,
            changed_at: Duration::ZERO,
            allowance,
            sent: 0,
        }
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
        self.sent += bytes as u64;
        Departure { at: now, after_bytes: self.sent - bytes as u64 }
    }

    /// Learns from the offers of one batch.
    pub fn learn(&mut self, now: Duration, passages: &mut [Passage]) {
        passages.sort_unstable();
        let (early, late) = passages.split_at_mut(passages.len() / 2);
        let (Some((first, early)), Some((second, late))) = (typical(early), typical(late)) else {
            return;
        };
        // A batch that left before the last change says nothing about the new rate.
        if first.at < self.changed_at {
            return;
        }
        let (spread, growth) = (second.at - first.at, late.saturating_sub(early));
        let rate = if late > QUEUE && growth > GROWTH {
            let bytes = second.after_bytes.saturating_sub(first.after_bytes);
            self.measured = (bytes as f64 / (spread + growth).as_secs_f64()).min(self.rate);
            0.9 * self.measured
        } else if late > QUEUE {
            // A standing queue may be somebody else's, so giving way to it has a limit.
            let way = QUEUE.div_duration_f64(late);
            (way.clamp(0.5, 0.85) * self.rate)
                .max(way.clamp(0.2, 0.7) * self.measured)
                .min(self.rate)
        } else if 2 * spread > HARMLESS {
            self.rate * if late < QUEUE / 4 { 1.4 } else { 1.1 }
        } else {
            return;
        };
        self.rate = rate.clamp(RATES.0, RATES.1);
        self.allowance.set_rate(self.rate);
        self.changed_at = now;
    }
}

/// The middle departure of `passages`, and a low quantile of their delays: a receiver's own queue
/// can only add to what the uplink caused.
fn typical(passages: &mut [Passage]) -> Option<Passage> {
    let (departure, _) = *passages.get(passages.len() / 2)?;
    let (_, (_, delay), _) = passages.select_nth_unstable_by_key(passages.len() / 3, |it| it.1);
    Some((departure, *delay))
}
