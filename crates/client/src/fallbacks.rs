//! Where a client's reads by topic download whole batches, because too few signers attest (rule X15).
//!
//! A whole batch is checked against its ordered header, so this *fallback* trusts no mirror at all.
//! But it takes the whole log's rate. It is given up for a while if the link cannot keep up, since
//! the reader would then only crowd out its own payments and burden the last mirror.
//!
//! All reads of a client share this. A gateway begins a read for each request of an application, and
//! each would otherwise wait for the signers anew.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use tidelog_core::{NodeId, Slot};
use tokio::time::Instant;

/// A fallback that no read has used for this long is forgotten.
const UNUSED: Duration = Duration::from_secs(60);
/// How often it is tried whether the signers are back.
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// A link is judged once reads that were behind have waited this long for it.
const TRIAL: Duration = Duration::from_secs(3);
/// It is too thin if it has brought less than this share of the slots that the log has gained.
const KEEPING_UP: f64 = 0.8;
/// How long no read falls back after that, and after no source has served whole batches.
const THIN_REST: Duration = Duration::from_secs(60);
const UNSERVED_REST: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Fallbacks {
    open: Vec<Fallback>,
    /// Until when no read falls back, and why.
    resting: Option<(Instant, String)>,
}

/// Why too few signers attest.
pub(crate) struct Shortage {
    pub why: String,
    /// The signers whose requests fail.
    pub failing: BTreeSet<NodeId>,
}

struct Fallback {
    /// The first slot that lacked attestations, and the furthest that a read has needed since.
    first: Slot,
    next: Slot,
    /// The newest reason, with all failing signers of which it has warned.
    shortage: Shortage,
    used_at: Instant,
    probe_at: Instant,
    /// `None` while its reads have all that their source has.
    trial: Option<Trial>,
}

struct Trial {
    /// When it began, and how long the source then said that the log was.
    began: (Instant, Slot),
    slots: u64,
    waited: Duration,
}

impl Shortage {
    fn warn(&self) {
        tracing::warn!(why = %self.why, "too few signers attest, so reads by topic download and check whole batches until they do");
    }
}

impl Fallback {
    fn is_used(&self) -> bool {
        self.used_at.elapsed() < UNUSED
    }
}

impl Fallbacks {
    /// Reads fall back from slot `first` on, for this reason.
    pub fn begin(&mut self, first: Slot, shortage: Shortage) {
        self.open.retain(Fallback::is_used);
        if self.at(first).is_none() {
            shortage.warn();
            let (used_at, probe_at) = (Instant::now(), Instant::now() + PROBE_EVERY);
            self.open.push(Fallback {
                first,
                next: first,
                shortage,
                used_at,
                probe_at,
                trial: None,
            });
        }
    }

    /// Whether a read that needs slot `next` falls back.
    pub fn covers(&mut self, next: Slot) -> bool {
        self.at(next).map(|it| it.used_at = Instant::now()).is_some()
    }

    /// If it is time to try the signers for a read that needs `next`, the slot to try them with.
    pub fn take_probe(&mut self, next: Slot) -> Option<Slot> {
        let fallback = self.at(next).filter(|it| it.probe_at <= Instant::now())?;
        fallback.probe_at = Instant::now() + PROBE_EVERY;
        Some(next.minus(1).max(fallback.first))
    }

    /// Enough signers have attested to `slot`.
    pub fn handle_attested(&mut self, slot: Slot) {
        if self.open.extract_if(.., |it| (it.first..=it.next).contains(&slot)).count() > 0 {
            tracing::info!(
                "enough signers attest again, so reads by topic take only their payments"
            );
        }
    }

    /// Too few signers still attest to `slot`. Others may be missing than when its fallback began.
    pub fn handle_unattested(&mut self, slot: Slot, mut shortage: Shortage) {
        let Some(fallback) = self.at(slot) else { return };
        if !shortage.failing.is_subset(&fallback.shortage.failing) {
            shortage.warn();
        }
        shortage.failing.append(&mut fallback.shortage.failing);
        fallback.shortage = shortage;
    }

    /// A read has `waited` so long for these whole `slots`, of a log that is said to have `length`.
    /// Returns whether the link keeps up.
    pub fn handle_page(&mut self, slots: Range<Slot>, length: Slot, waited: Duration) -> bool {
        let Some(fallback) = self.at(slots.start) else { return true };
        fallback.next = fallback.next.max(slots.end);
        if slots.end >= length {
            fallback.trial = None;
            return true;
        }
        let began = (Instant::now(), length);
        let Some(trial) = &mut fallback.trial else {
            fallback.trial = Some(Trial { began, slots: 0, waited: Duration::ZERO });
            return true;
        };
        (trial.slots, trial.waited) =
            (trial.slots + slots.end.minus(slots.start.0).0, trial.waited + waited);
        let Some(Trial { began, slots, waited }) = fallback.trial.take_if(|it| it.waited >= TRIAL)
        else {
            return true;
        };
        let growth = length.minus(began.1.0).0 as f64 / began.0.elapsed().as_secs_f64();
        let keeps_up = slots as f64 / waited.as_secs_f64() >= KEEPING_UP * growth;
        if !keeps_up {
            self.rest(THIN_REST, "whole batches come more slowly than the log grows".into());
        }
        keeps_up
    }

    /// No source has served whole batches, for this `cause`.
    pub fn handle_unserved(&mut self, cause: &str) {
        self.rest(UNSERVED_REST, format!("whole batches cannot be read ({cause})"));
    }

    /// Why a read by topic downloads whole batches, if one has lately.
    pub fn reason(&self) -> Option<String> {
        self.open.iter().find(|it| it.is_used()).map(|it| it.shortage.why.clone())
    }

    /// Why no read may fall back now, if none may.
    pub fn obstacle(&self) -> Option<&str> {
        self.resting.as_ref().filter(|(until, _)| Instant::now() < *until).map(|it| &*it.1)
    }

    fn rest(&mut self, time: Duration, why: String) {
        self.open.clear();
        self.resting = Some((Instant::now() + time, why));
    }

    fn at(&mut self, slot: Slot) -> Option<&mut Fallback> {
        self.open.iter_mut().find(|it| it.is_used() && (it.first..=it.next).contains(&slot))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn because(why: &str) -> Shortage {
        Shortage { why: why.into(), failing: BTreeSet::new() }
    }

    /// Whether a read still falls back after 10 s, in which it gets so many `slots` a second of a log that
    /// gains 100. It waits for them during the `busy` part of each second.
    async fn goes_on(slots: u64, busy: f64) -> bool {
        let mut fallbacks = Fallbacks::default();
        fallbacks.begin(Slot(0), because("two are down"));
        for second in 0..10 {
            tokio::time::advance(Duration::from_secs(1)).await;
            let page = Slot(second * slots)..Slot((second + 1) * slots);
            fallbacks.handle_page(page, Slot(1000 + 100 * second), Duration::from_secs_f64(busy));
        }
        assert_eq!(fallbacks.reason().is_some(), fallbacks.obstacle().is_none());
        fallbacks.covers(Slot(10 * slots))
    }

    #[tokio::test(start_paused = true)]
    async fn a_fallback_ends_on_a_link_that_is_slower_than_the_log_and_not_for_a_slow_caller() {
        assert!(goes_on(100, 1.0).await && goes_on(50, 0.4).await);
        assert!(!goes_on(50, 1.0).await);
    }

    #[test]
    fn old_slots_without_attestations_make_no_read_of_new_ones_fall_back() {
        let mut fallbacks = Fallbacks::default();
        fallbacks.begin(Slot(10), because("two began later"));
        fallbacks.handle_page(Slot(10)..Slot(20), Slot(1000), Duration::ZERO);
        fallbacks.handle_attested(Slot(999));
        assert_eq!(
            [9, 10, 20, 21].map(|it| fallbacks.covers(Slot(it))),
            [false, true, true, false]
        );
        fallbacks.handle_attested(Slot(19));
        assert!(!fallbacks.covers(Slot(20)));
    }
}
