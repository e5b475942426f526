//! What the gateways of an account promise about its keys, and how a term's counter says that (rule X11).
//!
//! Validators only compare counters, and every header has one. So any batch tells what its writer has promised.
//!
//! | bits of the counter | |
//! | --- | --- |
//! | from 29 | rise with each takeover. Below 2²⁴ takeovers a counter is exact in JavaScript. |
//! | 13 to 28 | the retention: seconds below an hour, and then hours |
//! | 12 | no key from before the chain will be retried |
//! | 11 | a gateway of 0.3.0 may have had a longer retention |
//! | 10 | the retention replaces a longer one |
//! | 0 to 9 | are 0. A gateway of 0.3.0 adds 1 to a counter, and so passes on the promise that it found. |

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_core::{KeyNumber, PayerHeader, Slot, Term};

use crate::data::Link;

const TAKEOVER: u64 = 1 << 29;
const KEEP: u64 = 1 << 13;
const EXPIRED: u64 = 1 << 12;
const UNSAID: u64 = 1 << 11;
const REPLACES: u64 = 1 << 10;

const HOUR: u64 = 3600;
/// The least that a gateway of 0.3.0, which does not say, is taken to have promised. It was that release's default.
const UNSAID_KEEP: Duration = Duration::from_hours(24);

/// What applications may rely on at every gateway of an account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    pub(crate) keep: Duration,
    /// The highest signing key to say that no key from before the chain will be retried.
    pub(crate) expired_by: Option<KeyNumber>,
    /// Whether the account has had a retention under 0.3.0 that nobody has stated since.
    pub(crate) is_unsaid: bool,
    /// Whether this folder is from 0.3.0. That release required one retention of all gateways, so it knows that one.
    pub(crate) is_upgraded: bool,
    pub(crate) lowered: Option<Lowering>,
}

/// What other copies have done to the retention with one signing key. They may have been a thief's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lowering {
    pub key: KeyNumber,
    /// Where they last lowered it.
    pub slot: Slot,
    /// The longest that they replaced.
    pub from: Duration,
}

impl Promise {
    /// What a folder of 0.3.0 knows before its first batch.
    pub fn upgraded() -> Self {
        Self { is_upgraded: true, ..Self::default() }
    }

    /// What a chain has promised after one more batch in `term`. That grows, unless the term says otherwise.
    pub fn after(self, term: Term, is_own: bool) -> Self {
        let said = Self::in_counter(term);
        let keep = match Self::of(term) {
            Some(_) if term.counter & REPLACES != 0 => said.keep,
            None if !is_own => self.keep.max(said.keep).max(UNSAID_KEEP),
            _ => self.keep.max(said.keep),
        };
        let expired_by = self.expired_by.max(said.expired_by);
        Self { keep, expired_by, is_unsaid: said.is_unsaid, ..self }
    }

    /// The same for the next `link` of a history. A lowering is remembered until a later signing key has decided on it.
    pub fn after_link(self, link: &Link) -> Self {
        let Some(header) = link.proof.header.payer() else { return self };
        let (term, is_own) = (header.part.term, link.tip.is_own);
        let mut after = self.after(term, is_own);
        after.lowered.take_if(|it| it.key < term.key && keep_shown_by(&header).is_some());
        if after.keep < self.keep {
            let from = after.lowered.map_or(self.keep, |it| it.from.max(self.keep));
            after.lowered =
                (!is_own).then_some(Lowering { key: term.key, slot: link.proof.slot, from });
        }
        after
    }

    /// What the writer of `term` has said itself.
    pub(super) fn of(term: Term) -> Option<Self> {
        let is_said = term.counter >= TAKEOVER && term.counter.is_multiple_of(REPLACES);
        is_said.then(|| Self::in_counter(term))
    }

    fn in_counter(Term { key, counter }: Term) -> Self {
        let bits = if counter < TAKEOVER { 0 } else { counter % TAKEOVER };
        Self {
            keep: keep_of(bits / KEEP),
            expired_by: (bits & EXPIRED != 0).then_some(key),
            is_unsaid: counter < TAKEOVER || bits & UNSAID != 0,
            ..Self::default()
        }
    }

    /// The low bits of a counter that says this.
    pub(super) fn bits(self, replaces: bool) -> u64 {
        code_of(self.keep) * KEEP
            + u64::from(self.expired_by.is_some()) * EXPIRED
            + u64::from(self.is_unsaid) * UNSAID
            + u64::from(replaces) * REPLACES
    }
}

/// The account's retention, if the batch with `header` shows it. A spare's takeover may say too little.
pub(super) fn keep_shown_by(header: &PayerHeader) -> Option<Duration> {
    let term = header.part.term;
    Some(Promise::of(term)?.keep).filter(|_| header.length > 0 || term.counter & REPLACES != 0)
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

    fn hours(hours: u64) -> Promise {
        Promise { keep: Duration::from_hours(hours), ..Promise::default() }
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
            assert_eq!(Promise::of(term(next)), Some(promise));
            counter = next;
        }
        assert_eq!(next_takeover(u64::MAX), None);
    }

    #[test]
    fn a_promise_shrinks_only_in_a_term_that_says_so() {
        let after = |lowers| hours(24).after(term(TAKEOVER + hours(1).bits(lowers)), false);
        assert_eq!((after(false), after(true)), (hours(24), hours(1)));
    }

    #[test]
    fn a_gateway_of_the_last_release_passes_a_promise_on_and_is_taken_to_promise_a_day() {
        let after =
            |it: Promise| Promise::default().after(term(TAKEOVER + it.bits(true) + 1), false);
        assert_eq!((after(hours(72)), after(hours(1))), (hours(72), hours(24)));
        let unsaid = Promise::default().after(term(TAKEOVER - 1), false);
        assert_eq!(unsaid, Promise { is_unsaid: true, ..hours(24) });
    }
}
