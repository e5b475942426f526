//! What the gateways of an account promise about its keys, and how a term's counter says that (rule X11).
//!
//! Validators only compare counters, and every header has one. So any batch tells what its writer has promised.
//!
//! | bits of the counter | |
//! | --- | --- |
//! | from 29 | rise with each takeover. Below 2²⁴ takeovers a counter is exact in JavaScript. |
//! | 13 to 28 | the retention: seconds below an hour, and then hours |
//! | 12 | no key from before the chain will be retried |
//! | 11 | the chain has keys whose retention nobody has stated |
//! | 10 | the retention replaces all earlier ones, stated or not |
//! | 0 to 9 | are 0. A gateway of 0.3.0 adds 1 to a counter, and so states nothing for its own keys. |

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_core::{KeyNumber, OrderProof, PayerHeader, Slot, Term};

const TAKEOVER: u64 = 1 << 29;
const KEEP: u64 = 1 << 13;
const EXPIRED: u64 = 1 << 12;
const UNSTATED: u64 = 1 << 11;
const REPLACES: u64 = 1 << 10;

const HOUR: u64 = 3600;

/// What applications may rely on at every gateway of an account, by the batches that one copy has read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    pub(crate) keep: Duration,
    /// The highest signing key to say that no key from before the chain will be retried.
    pub(crate) expired_by: Option<KeyNumber>,
    /// The first slot in which a copy may have signed keys without stating their retention, as 0.3.0 does.
    pub(crate) unstated_from: Option<Slot>,
    /// The last batch's term, if it is one of 0.3.0.
    unstated_term: Option<Term>,
    pub(crate) covered: Option<Covered>,
    pub(crate) lowered: Option<Lowering>,
}

/// Keys of 0.3.0 that this copy has read, and the word that has ended their keeping. It may have been a thief's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Covered {
    /// The first slot that may have such keys.
    pub from: Slot,
    /// The signing key and the slot of the batch that has stated a retention for them, if one has.
    pub by: Option<(KeyNumber, Slot)>,
}

/// What other copies have done to the retention with one signing key. They may have been a thief's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lowering {
    pub key: KeyNumber,
    /// Where they last lowered it.
    pub slot: Slot,
    /// The longest that they replaced.
    pub from: Duration,
    /// When that has run out for all keys that were signed under it.
    pub until: Duration,
}

impl Promise {
    /// What is known before the first batch of a history that begins at `first_slot`.
    pub fn before(first_slot: Slot) -> Self {
        Self { unstated_from: (first_slot > Slot(0)).then_some(Slot(0)), ..Self::default() }
    }

    /// What is left of it for a history that begins anew at `first_slot`, and so meets the keys of 0.3.0 again.
    pub(crate) fn read_again_from(self, first_slot: Slot) -> Self {
        let Self { keep, expired_by, lowered, .. } = self;
        Self { keep, expired_by, lowered, ..Self::before(first_slot) }
    }

    /// What a chain has promised once it has `term`. That grows, unless the term says otherwise.
    pub(crate) fn after_term(self, term: Term) -> Self {
        let said = Statement::in_counter(term);
        let replaces = Statement::of(term).is_some() && term.counter & REPLACES != 0;
        let keep = if replaces { said.keep } else { self.keep.max(said.keep) };
        Self { keep, expired_by: self.expired_by.max(said.expired_by), ..self }
    }

    /// What it has promised after the batch that has `proof`, and is read `now`. Another copy's word is
    /// remembered until a later signing key has decided on it, and a lowering only until it has run out.
    pub fn after(self, now: Duration, proof: &OrderProof, is_own: bool) -> Self {
        let Some(header) = proof.header.payer() else { return self };
        let (term, slot, shown) = (header.part.term, proof.slot, Statement::shown_by(&header));
        let mut after = self.at(now).after_term(term);
        after.lowered.take_if(|it| it.key < term.key && shown.is_some());
        if after.keep < self.keep {
            let from = after.lowered.map_or(self.keep, |it| it.from.max(self.keep));
            let until = now.saturating_add(from);
            after.lowered = (!is_own).then_some(Lowering { key: term.key, slot, from, until });
        }
        // After 1,024 takeovers, a counter of 0.3.0 has the form of a statement.
        let goes_on = |last: Term| last.key == term.key && last.counter.abs_diff(term.counter) <= 1;
        let is_unstated = !states_retention(term) || self.unstated_term.is_some_and(goes_on);
        after.unstated_term = is_unstated.then_some(term);
        if is_unstated && header.length > 0 {
            let from = *after.unstated_from.get_or_insert(slot);
            after.covered.get_or_insert(Covered { from, by: None });
        } else if !is_unstated && states_all(&header) {
            if after.unstated_from.take().is_some() {
                after.covered = self.covered.map(|it| Covered { by: Some((term.key, slot)), ..it });
            }
            let is_own_word = is_own && term.counter & REPLACES != 0;
            after.covered.take_if(|it| is_own_word || it.by.is_some_and(|(key, _)| key < term.key));
        }
        after
    }

    /// What is left of it `now`.
    pub(crate) fn at(self, now: Duration) -> Self {
        Self { lowered: self.lowered.filter(|it| now < it.until), ..self }
    }

    /// The same on a clock that is `ahead` of the one that it was made with.
    pub fn on_clock(self, ahead: Duration) -> Self {
        let shifted = |it: Lowering| Lowering { until: it.until.saturating_add(ahead), ..it };
        Self { lowered: self.lowered.map(shifted), ..self }
    }
}

/// What the counter of one term says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Statement {
    pub keep: Duration,
    pub expired_by: Option<KeyNumber>,
    /// Whether `keep` may be too short for some earlier keys.
    pub has_unstated: bool,
}

impl Statement {
    /// What the writer of `term` has said itself.
    pub fn of(term: Term) -> Option<Self> {
        states_retention(term).then(|| Self::in_counter(term))
    }

    /// What holds for the whole chain up to the batch with `header`. A takeover may say too little, since it can
    /// count behind batches that its writer has not read.
    pub fn shown_by(header: &PayerHeader) -> Option<Self> {
        let term = header.part.term;
        Self::of(term).filter(|_| header.length > 0 || term.counter & REPLACES != 0)
    }

    fn in_counter(Term { key, counter }: Term) -> Self {
        let bits = if counter < TAKEOVER { 0 } else { counter % TAKEOVER };
        Self {
            keep: keep_of(bits / KEEP),
            expired_by: (bits & EXPIRED != 0).then_some(key),
            has_unstated: bits & UNSTATED != 0,
        }
    }

    /// The low bits of a counter that says this.
    pub fn bits(self, replaces: bool) -> u64 {
        code_of(self.keep) * KEEP
            + u64::from(self.expired_by.is_some()) * EXPIRED
            + u64::from(self.has_unstated) * UNSTATED
            + u64::from(replaces) * REPLACES
    }
}

/// The retention that the writer of `term` has stated, as gateways did before protocol 5. It holds
/// for the whole chain if a batch of that term that is not empty has counted.
pub fn retention_stated_by(term: Term) -> Option<Duration> {
    Statement::of(term).map(|it| it.keep)
}

/// Whether the writer of `term` says for how long its keys are kept.
pub fn states_retention(term: Term) -> bool {
    term.counter >= TAKEOVER && term.counter.is_multiple_of(REPLACES)
}

/// Whether the batch with `header` states a retention for all keys before it.
pub(super) fn states_all(header: &PayerHeader) -> bool {
    Statement::shown_by(header).is_some_and(|it| !it.has_unstated)
}

/// The high bits of the counter that takes over from `counter`, unless those are used up.
pub(super) fn next_takeover(counter: u64) -> Option<u64> {
    (counter / TAKEOVER + 1).checked_mul(TAKEOVER)
}

/// What a counter can say of `keep`: it rounds up, and ends at about seven years.
pub(super) fn sayable(keep: Duration) -> Duration {
    keep_of(code_of(keep))
}

fn code_of(keep: Duration) -> u64 {
    let seconds = keep.as_secs().saturating_add((keep.subsec_nanos() > 0).into());
    let code = if seconds < HOUR { seconds } else { HOUR - 1 + seconds.div_ceil(HOUR) };
    code.min(TAKEOVER / KEEP - 1)
}

fn keep_of(code: u64) -> Duration {
    Duration::from_secs(if code < HOUR { code } else { (code + 1 - HOUR) * HOUR })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hours(hours: u64) -> Statement {
        Statement { keep: Duration::from_hours(hours), ..Statement::default() }
    }

    fn term(counter: u64) -> Term {
        Term { key: KeyNumber(0), counter }
    }

    #[test]
    fn a_counter_says_the_promise_and_rises_whatever_that_is() {
        let mut counter = 5000;
        for promise in [72, 0, 1, 24, 60_000, 2].map(hours) {
            let next = next_takeover(counter).unwrap() + promise.bits(false);
            assert!(counter < next && next < 1 << 53);
            assert_eq!(Statement::of(term(next)), Some(promise));
            counter = next;
        }
        assert_eq!(next_takeover(u64::MAX), None);
    }

    #[test]
    fn a_promise_shrinks_only_in_a_term_that_says_so() {
        let day = Promise::default().after_term(term(TAKEOVER + hours(24).bits(false)));
        let after = |lowers| day.after_term(term(TAKEOVER + hours(1).bits(lowers))).keep;
        assert_eq!((after(false), after(true)), (hours(24).keep, hours(1).keep));
    }

    #[test]
    fn a_gateway_of_the_last_release_passes_a_promise_on_and_states_none() {
        let next = term(TAKEOVER + hours(72).bits(true) + 1);
        assert_eq!(Promise::default().after_term(next).keep, hours(72).keep);
        assert!(!states_retention(next) && !states_retention(term(0)));
    }
}
