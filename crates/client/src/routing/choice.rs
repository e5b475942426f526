//! Where waiting transactions go.
//!
//! A validator is *quick* if its delay is not far above the best one known. Home comes first while
//! it is quick and takes what it is sent. Then come a few other quick ones in turn, then one that
//! has not been tried. A slow one is used only by transactions that have already waited as long
//! as it would cost them.
//!
//! Delays are measured on real transactions. One in [`PROBE_ONE_IN`] is sent where the
//! knowledge is stalest, which keeps spare validators ready and shows when home is quick again,
//! and is too few to matter to the 99th percentile.

use std::time::{Duration, Instant};

use super::Router;
use super::route::Stream;
use super::run::Run;

const HOME: usize = 0;
/// Over how many validators load is spread when it leaves home. Each one more is one more batch
/// to download and check per round.
const SPARES: usize = 3;
/// The best delay, until one has been measured.
const ASSUMED_DELAY: Duration = Duration::from_secs(1);
/// What a validator may be slower by, on top of a quarter of the best delay, and still be quick.
const SLACK: Duration = Duration::from_millis(250);
/// How long transactions wait for a stream that is being opened, before another is tried too.
const OPENING_GRACE: Duration = Duration::from_millis(300);
/// Keeps a stall of the whole cluster from opening streams to all of it at once.
const TRIAL_EVERY: Duration = Duration::from_millis(100);
const PROBE_EVERY: Duration = Duration::from_millis(500);
const PROBE_ONE_IN: usize = 256;
/// A quiet client would take too long to come home, so it probes a larger share.
const PROBE_AT_LEAST_EVERY: Duration = Duration::from_secs(60);
const QUIET_PROBE_ONE_IN: usize = 16;

pub(super) struct Choice {
    turn: usize,
    next_trial: Instant,
    /// Where the search for an untried validator goes on.
    cursor: usize,
    next_probe: Instant,
    sent_since_probe: usize,
}

impl Choice {
    pub fn new(now: Instant, phase: u8) -> Self {
        let next_probe = now + PROBE_EVERY * u32::from(phase) / 256;
        Self { turn: 0, next_trial: now, cursor: HOME, next_probe, sent_since_probe: 0 }
    }
}

impl Router {
    /// The least delay that any reachable validator has been showing.
    pub(super) fn best_delay(&self) -> Duration {
        let open = self.routes.iter().filter(|route| route.is_open());
        open.filter_map(|route| route.usual_delay()).min().unwrap_or(ASSUMED_DELAY)
    }

    pub(super) fn dispatch(&mut self, now: Instant) {
        if self.waiting.is_empty() {
            return;
        }
        if self.routes[HOME].may_open(now) {
            self.open(now, HOME);
        }
        let best = self.best_delay();
        loop {
            let Some((run, since)) = self.waiting.iter().next().cloned() else { return };
            if let Some(rank) = self.probe(now, best, &run) {
                self.send(now, rank, run.head(0));
                continue;
            }
            let Some(rank) = self.choose(now, best, &run, now - since) else { return };
            let run = run.head(self.routes[rank].window.room(now));
            self.choice.sent_since_probe += run.transactions().len();
            self.send(now, rank, run);
        }
    }

    fn choose(
        &mut self,
        now: Instant,
        best: Duration,
        run: &Run,
        waited: Duration,
    ) -> Option<usize> {
        if self.routes.len() == 1 {
            return self.takes(now, HOME, run).then_some(HOME);
        }
        if self.is_quick(now, best, HOME) && self.takes(now, HOME, run) {
            return Some(HOME);
        }
        let mut ready: Vec<_> =
            (0..self.routes.len()).filter(|rank| self.takes(now, *rank, run)).collect();
        let quick = ready.iter().copied().filter(|rank| self.is_quick(now, best, *rank));
        let mut spares: Vec<_> = quick.collect();
        if !spares.is_empty() {
            // The untried go last: they may be silent.
            spares.sort_by_key(|rank| self.routes[*rank].usual_delay().unwrap_or(Duration::MAX));
            let tried = spares.iter().filter(|rank| self.routes[**rank].usual_delay().is_some());
            self.choice.turn += 1;
            return Some(spares[self.choice.turn % tried.count().clamp(1, SPARES)]);
        }
        self.try_another(now);
        ready.retain(|rank| self.routes[*rank].delay(now, best) <= quick_limit(best) + waited);
        ready.into_iter().min_by_key(|rank| self.routes[*rank].delay(now, best))
    }

    /// The validator to which the first transaction of `run` should go as a probe, if one is due.
    fn probe(&mut self, now: Instant, best: Duration, run: &Run) -> Option<usize> {
        let overdue = now > self.choice.next_probe + PROBE_AT_LEAST_EVERY;
        let one_in = if overdue { QUIET_PROBE_ONE_IN } else { PROBE_ONE_IN };
        if self.choice.sent_since_probe < one_in || now < self.choice.next_probe {
            return None;
        }
        self.choice.sent_since_probe = 0;
        self.choice.next_probe = now + PROBE_EVERY;
        let mut wanted: Vec<_> = (1..self.routes.len())
            .filter(|rank| self.routes[*rank].is_open() && self.is_quick(now, best, *rank))
            .collect();
        if wanted.len() < SPARES {
            self.try_another(now);
        }
        wanted.sort_by_key(|rank| self.routes[*rank].delay(now, best));
        wanted.truncate(SPARES);
        wanted.push(HOME);
        wanted.retain(|rank| self.routes[*rank].owed.is_empty() && self.takes(now, *rank, run));
        wanted.into_iter().min_by_key(|rank| self.routes[*rank].measured_at())
    }

    /// Opens a stream to the next validator of which nothing is known.
    fn try_another(&mut self, now: Instant) {
        let about_to_open = self.routes.iter().any(|route| match route.stream {
            Stream::Opening { since } => !route.failing && now - since < OPENING_GRACE,
            _ => false,
        });
        if about_to_open || now < self.choice.next_trial {
            return;
        }
        let count = self.routes.len();
        let mut ranks = (1..=count).map(|step| (self.choice.cursor + step) % count);
        if let Some(rank) = ranks.find(|rank| self.routes[*rank].may_open(now)) {
            self.choice.cursor = rank;
            self.choice.next_trial = now + TRIAL_EVERY;
            self.open(now, rank);
        }
    }

    fn is_quick(&self, now: Instant, best: Duration, rank: usize) -> bool {
        self.routes[rank].delay(now, best) <= quick_limit(best)
    }

    fn takes(&self, now: Instant, rank: usize, run: &Run) -> bool {
        let route = &self.routes[rank];
        route.is_open()
            && route.window.room(now) > 0
            && route.owed.get(run.numbers()).next().is_none()
    }
}

fn quick_limit(best: Duration) -> Duration {
    best + best / 4 + SLACK
}
