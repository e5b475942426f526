//! The queue on one direction of the own link, from one-way delays (rule B2).
//!
//! A stamp's delay, less the least that its path has shown, is the time that it spent in queues or
//! waiting for a lost packet. The own link is on every path, and a peer's link on one. So the own
//! queue is what nearly all paths have in common: the (f + 1)-th shortest. Liars can move that
//! neither below nor above what some honest peer saw.
//!
//! But f liars can flood f honest peers, and then those do see a queue. So a peer says when its own
//! link is full. Unless the paths to more than f *other* peers show the queue, it is believed only if
//! more than 2f paths do, which liars and their victims together are not.
//!
//! Random loss delays a few stamps, and leaves that figure alone. But a queue can be so shallow that
//! it overflows before it shows, and drops large packets while stamps slip through. So it also counts
//! as a queue if most paths lose far more of their data than a wide-area network does, or if their
//! chunks take far longer than being sent twice explains.

use std::time::Duration;

use super::parameters::{FORGETTING, FULL, LOSS};

/// What a collapse counts as.
pub(super) const COLLAPSED: Duration = FULL.saturating_mul(12);

/// The one-way delays of one path in one direction.
#[derive(Clone, Copy, Default)]
pub(super) struct Delay(Option<Known>);

#[derive(Clone, Copy)]
struct Known {
    /// In microseconds, with the offset between the clocks, so it wraps.
    least: u32,
    excess: Duration,
    at: Duration,
}

/// The packets of data that were lately sent on one path, and those of them that were sent again.
#[derive(Clone, Copy, Default)]
pub(super) struct Loss {
    sent: f64,
    lost: f64,
}

impl Loss {
    pub fn add(&mut self, sent: u32, lost: u32) {
        (self.sent, self.lost) = (self.sent + f64::from(sent), self.lost + f64::from(lost));
    }

    pub fn tick(&mut self, seconds: f64) {
        let kept = (-seconds).exp();
        (self.sent, self.lost) = (kept * self.sent, kept * self.lost);
    }

    /// Whether it loses too many, if it carries enough to tell. One alone is never too many.
    pub fn is_heavy(&self) -> bool {
        self.sent * LOSS > 0.5 && self.lost > 1.0 + LOSS * self.sent
    }
}

/// The queue that heavy loss stands for, given whether each path has it and whether its peer's link is
/// full. It takes half of all the paths: f + 1 would let liars turn one honest peer's hiccup into a
/// full link.
pub(super) fn overflow(paths: impl ExactSizeIterator<Item = (bool, bool)>, f: usize) -> Duration {
    let all = paths.len();
    let heavy: Vec<_> = paths.filter(|(is_heavy, _)| *is_heavy).collect();
    let unexplained = heavy.iter().filter(|(_, is_peer_full)| !is_peer_full).count();
    let is_own = 2 * heavy.len() >= all && (unexplained > f || heavy.len() > 2 * f);
    if is_own { 4 * FULL } else { Duration::ZERO }
}

/// The queue that a common `delay` and an [`overflow`] show together. A link that has both, and delivers so little
/// that it `is_overrated`, has collapsed. Its queue is short only because it holds no more.
pub(super) fn combined(delay: Duration, overflow: Duration, is_overrated: bool) -> Duration {
    delay.max(if is_overrated && delay > 2 * FULL { 3 * overflow } else { overflow })
}

impl Delay {
    pub fn add(&mut self, now: Duration, delay_us: u32) {
        let least = self.0.map_or(delay_us, |known| {
            known.least.wrapping_add((now - known.at).mul_f64(FORGETTING).as_micros() as u32)
        });
        let (least, excess) = match u64::try_from(delay_us.wrapping_sub(least) as i32) {
            Ok(excess) => (least, Duration::from_micros(excess)),
            Err(_) => (delay_us, Duration::ZERO),
        };
        self.0 = Some(Known { least, excess, at: now });
    }

    /// The queue that one stamp with this delay has met.
    pub fn excess_of(&self, delay_us: u32) -> Option<Duration> {
        Some(Duration::from_micros((delay_us.wrapping_sub(self.0?.least) as i32).max(0) as u64))
    }

    /// The round trip without queues, given the other direction. The clocks' offsets cancel.
    pub fn round_trip(&self, back: &Self) -> Option<Duration> {
        Some(Duration::from_micros(self.round_trip_us(back)?.max(0) as u64))
    }

    /// Whether one of the two clocks has jumped, as that of a paused virtual machine does. One
    /// direction then seems shorter and the other longer, so that their least delays add up to less
    /// than nothing, which no queue can cause.
    pub fn has_jumped(&self, back: &Self) -> bool {
        self.round_trip_us(back).is_some_and(|micros| micros < -(FULL.as_micros() as i32))
    }

    fn round_trip_us(&self, back: &Self) -> Option<i32> {
        Some(self.0?.least.wrapping_add(back.0?.least) as i32)
    }
}

/// The queue that all but `f` of the paths have, if more than that many are known. Each comes with
/// whether its peer's link is full. Each should have had a sample since `due`, and a missing one is
/// late by at least the time since then.
pub(super) fn common(
    paths: impl Iterator<Item = (Delay, bool)>,
    due: Duration,
    f: usize,
) -> Option<Duration> {
    let queue = |it: Known| it.excess.max(due.saturating_sub(it.at));
    let known = paths.filter_map(|(delay, is_peer_full)| Some((queue(delay.0?), is_peer_full)));
    let mut queues: Vec<_> = known.collect();
    queues.sort_unstable();
    let (common, _) = *queues.get(f)?;
    let unexplained = queues.iter().filter(|(queue, is_peer_full)| *queue > FULL && !is_peer_full);
    let is_doubtful = common > FULL && unexplained.count() <= f;
    Some(if is_doubtful { queues[f.saturating_sub(1)].0 } else { common })
}
