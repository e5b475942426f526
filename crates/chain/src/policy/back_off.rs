//! How long a copy that has lost the chain leaves it to the others (rule X8).
//!
//! A takeover kills the writer's unanswered batches. So where a save takes longer than the wait,
//! copies with pending keys would take turns for ever and pay nothing. Each further term without a
//! payment doubles it, and at once to the time of two saves, since several copies would need
//! minutes to get there one step at a time. Once another copy has paid and then rests for the usual
//! wait, the long one has served its purpose.
//!
//! The other copy may have died just after its takeover. So a first or second wait also ends once a
//! poll shows that the chain has been **quiet** for two saves.
//!
//! A copy that loses the chain in the middle of an upload needs a longer term, and has only one way
//! to say so: it comes back after the usual wait, a few times. Each **barren** term of that copy,
//! in which it pays nothing, doubles the time that the others leave it.

use std::time::Duration;

use tidelog_core::Digest;

use super::contest::Contest;
use super::parameters::*;
use crate::data::{KeyHash, KeyRecord};

#[derive(Clone, Debug, Default)]
pub struct BackOff {
    /// How often it has lost the chain since one of its keys last counted.
    losses: u32,
    /// Whether one has counted since it last lost the chain.
    has_paid: bool,
    /// In how many terms in a row the others have paid nothing, and until when a further one counts.
    barren_terms: (u32, Duration),
    /// How often it has come back early since it last paid, because an upload was moving.
    early_returns: u32,
    contest: Contest,
    /// Its last wait, before any doubling.
    usual: Duration,
    /// When that wait ends at the latest, and when as things stand.
    longest_until: Duration,
    until: Duration,
    /// For how long the chain must be quiet to end it sooner, and since when it has been.
    quiet: Option<(Duration, Duration)>,
}

impl BackOff {
    /// Notes that a batch of this copy has counted, which perhaps `pays`.
    pub fn on_written(&mut self, pays: bool) {
        (self.until, self.quiet) = (Duration::ZERO, None);
        if pays {
            (self.losses, self.early_returns, self.has_paid) = (0, 0, true);
        }
    }

    /// Notes that it has lost the chain `now`, perhaps while it `was_uploading`. A `save` has lately
    /// taken at least so long.
    pub fn on_lost(&mut self, now: Duration, save: Duration, was_uploading: bool, random: Digest) {
        let usual = BACK_OFF + BACK_OFF_SPREAD.mul_f64(f64::from(random.0[0]) / 256.0);
        let returns_early = was_uploading && self.early_returns <= *BARREN_TERMS.end();
        let fewest = if returns_early { 0 } else { self.losses };
        let is_enough = |doublings: &u32| self.has_paid || BACK_OFF * (1 << doublings) / 2 >= save;
        let doublings = (fewest..MOST_DOUBLINGS).find(is_enough).unwrap_or(MOST_DOUBLINGS);
        // A copy that keeps coming back without having paid is slow, and not dead.
        let (barren, counts_until) = self.barren_terms;
        let barren = if now < counts_until { barren } else { 0 };
        // One that the longest term has not helped may keep crashing, and gets no further long ones.
        let needed = BARREN_TERMS.contains(&barren).then(|| QUIET * (1 << barren));
        let needed = needed.unwrap_or_default();
        let (quiet, until) = (QUIET.max(2 * save), now + needed.max(usual * (1 << doublings)));
        self.contest.on_lost(now);
        *self = Self {
            losses: doublings.max(self.losses).saturating_add(1),
            has_paid: false,
            barren_terms: (barren + 1, now + needed + COMES_BACK_WITHIN),
            early_returns: self.early_returns + u32::from(returns_early),
            contest: std::mem::take(&mut self.contest),
            usual,
            longest_until: until,
            until,
            quiet: (doublings <= 1).then(|| (quiet * (1 << barren.min(*BARREN_TERMS.end())), now)),
        };
    }

    /// Notes that a new `key` has been refused while it yields.
    pub fn on_refusal(&mut self, now: Duration, key: KeyHash) {
        self.contest.on_refusal(now, key);
    }

    /// Notes that a batch of another copy has counted with these `keys`, and whether this copy still
    /// `has_pending` ones.
    pub fn on_others_batch(&mut self, now: Duration, keys: &[KeyRecord], has_pending: bool) {
        self.quiet = self.quiet.map(|(needed, _)| (needed, now));
        if keys.is_empty() {
            return;
        }
        self.barren_terms.0 = 0;
        if self.yields(now) {
            let conceded = self.contest.on_others_keys(keys, self.usual);
            let conceded = if has_pending { Duration::ZERO } else { conceded };
            self.until = self.longest_until.max(conceded).min(now + self.usual);
        }
    }

    /// Notes that it has read all that a poll has shown which began at `polled_at`.
    pub fn on_read(&mut self, polled_at: Duration) {
        if self.quiet_at().is_some_and(|at| at <= polled_at) {
            (self.until, self.quiet) = (Duration::ZERO, None);
        }
    }

    pub fn yields(&self, now: Duration) -> bool {
        now < self.until
    }

    /// From when a poll that shows nothing new ends the wait.
    pub fn quiet_at(&self) -> Option<Duration> {
        self.quiet.map(|(needed, since)| since + needed).filter(|at| *at < self.until)
    }

    pub fn timeouts(&self) -> impl Iterator<Item = Duration> {
        self.quiet_at().into_iter().chain([self.until])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wait(back_off: &mut BackOff, save_s: u64) -> u64 {
        back_off.on_lost(Duration::ZERO, Duration::from_secs(save_s), false, Digest::ZERO);
        back_off.until.as_secs()
    }

    #[test]
    fn a_copy_that_keeps_coming_back_and_never_pays_is_given_long_terms_only_once() {
        let mut back_off = BackOff::default();
        let waits = [(); 9].map(|()| (back_off.on_written(true), wait(&mut back_off, 1)).1);
        assert_eq!(waits, [5, 5, 5, 5, 16, 32, 64, 5, 5]);
    }

    #[test]
    fn a_copy_that_has_paid_nothing_waits_for_at_least_two_saves() {
        let (mut quick, mut slow) = (BackOff::default(), BackOff::default());
        assert_eq!([(); 6].map(|()| wait(&mut quick, 1)), [5, 10, 20, 40, 80, 80]);
        assert_eq!([(); 3].map(|()| wait(&mut slow, 15)), [40, 80, 80]);
        slow.on_written(true);
        assert_eq!([(); 2].map(|()| wait(&mut slow, 15)), [5, 40]);
    }
}
