//! When a mirror asks for the chunks of batches that validators have given notice of (rule U4).
//!
//! Agreement takes longer than a round trip, so a batch can be here before its block. Once k validators have
//! given notice of a chunk, k are asked, and a few to spare unless the own link is short. One that takes much longer
//! than the others is not waited for, and another is asked beside it.
//!
//! A batch that is ordered meanwhile stays here, since only here is it known who has its chunks. Asking blindly takes
//! several round trips, and a mirror that had fallen behind would never catch up that way. If too few holders are
//! left to ask, or its notices have expired, the batch is searched for like any other.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use tidelog_core::{Slot, Thresholds, ValidatorId, ValidatorSet};

use super::noticed::Noticed;
use super::round::{Delay, Round};
use super::sources::{Forecast, Sources};
use crate::policy::parameters::retrieval::prefetch::*;
use crate::timer::Timer;
use crate::wire::retrieval::{BatchName, PREFETCH_BYTES, Question};

struct Fetch {
    since: Duration,
    asked: ValidatorSet,
    /// Who owes its chunk, and when it was asked.
    awaited: BTreeMap<ValidatorId, Duration>,
    got: usize,
    /// Its slot, and when it got that.
    ordered: Option<(Slot, Duration)>,
}

impl Fetch {
    /// How many chunks are here, or still counted on.
    fn expected(&self, now: Duration, round: &Round) -> usize {
        let awaited = self.awaited.iter();
        self.got + awaited.filter(|(seat, at)| now < **at + round.patience[seat.index()]).count()
    }
}

pub(super) struct Prefetch {
    thresholds: Thresholds,
    noticed: Noticed,
    /// What the batches that have no slot yet count for against [`PREFETCH_BYTES`].
    reserved: usize,
    /// The batches that lack chunks.
    fetches: BTreeMap<BatchName, Fetch>,
    delays: Vec<Delay>,
    next_round: Duration,
    /// The part of the spare chunks that the own link has room for, from 0 to 1.
    spares: f64,
}

impl Prefetch {
    pub fn new(thresholds: Thresholds) -> Self {
        let (noticed, reserved, fetches, next_round) = Default::default();
        let delays = vec![Delay::default(); thresholds.n];
        Self { thresholds, noticed, reserved, fetches, delays, next_round, spares: 1.0 }
    }

    /// `from` says that it has its chunk of this batch.
    pub fn handle_notice(&mut self, now: Duration, from: ValidatorId, name: BatchName) {
        if self.noticed.add(now, from, name, self.thresholds.k) {
            let (asked, awaited) = Default::default();
            self.fetches.insert(name, Fetch { since: now, asked, awaited, got: 0, ordered: None });
        }
    }

    /// Ends the fetch of a batch. New notices may begin it again.
    pub fn forget(&mut self, name: &BatchName) {
        self.fetches.remove(name);
        self.reserved -= self.noticed.known.get_mut(name).map_or(0, |it| take(it).reserved);
    }

    /// How many chunks of a batch are to be here or on their way.
    fn wanted(&self) -> usize {
        let k = self.thresholds.k;
        k + (self.spares * SPARES * k as f64).round() as usize
    }

    /// Spare chunks hide slow sources, but on a full link they only lengthen the queue.
    fn adjust_spares(&mut self, interval: Duration, is_tight: bool, is_congested: bool) {
        let change = match (is_tight, is_congested) {
            (true, true) => -interval.div_duration_f64(SPARES_GO),
            (true, false) => interval.div_duration_f64(SPARES_RETURN.1),
            (false, _) => interval.div_duration_f64(SPARES_RETURN.0),
        };
        self.spares = (self.spares + change).clamp(0.0, 1.0);
    }

    /// The batch has this `slot`. Says whether more of its chunks are being fetched.
    pub fn handle_ordered(&mut self, now: Duration, name: &BatchName, slot: Slot) -> bool {
        self.reserved -= self.noticed.take(now, *name).map_or(0, |it| take(&mut it.reserved));
        self.fetches.get_mut(name).map(|it| it.ordered = Some((slot, now))).is_some()
    }

    /// `None` if no more chunks of the batch are wanted, and otherwise its slot if it has one.
    pub fn wants(&self, name: &BatchName) -> Option<Option<Slot>> {
        Some(self.fetches.get(name)?.ordered.map(|(slot, _)| slot))
    }

    /// The bytes that have come of the unordered batches that still lack some.
    pub fn arrived(&self) -> usize {
        let unordered = self.fetches.iter().filter(|(_, it)| it.ordered.is_none());
        unordered.map(|(name, it)| it.got * name.weight(self.thresholds)).sum()
    }

    pub fn handle_chunk(&mut self, name: &BatchName) {
        let Some(fetch) = self.fetches.get_mut(name) else { return };
        fetch.got += 1;
        // One that is ordered ends with its search, since some of its chunks may have been false.
        if fetch.got >= self.thresholds.k && fetch.ordered.is_none() {
            self.fetches.remove(name);
        }
    }

    /// The request to `peer` for `names` has ended, `took` after it was sent.
    pub fn report(
        &mut self,
        now: Duration,
        peer: ValidatorId,
        names: &[BatchName],
        took: Duration,
    ) {
        self.delays[peer.index()].add(now, took);
        for name in names {
            self.fetches.entry(*name).and_modify(|it| _ = it.awaited.remove(&peer));
        }
    }

    /// Sends the requests that are due. Returns the slots that it gives up on, of those that `is_searched` for.
    pub fn poll(
        &mut self,
        is_searched: impl Fn(Slot) -> bool,
        sources: &mut Sources,
        timer: &mut Timer,
    ) -> Vec<Slot> {
        let now = timer.now;
        let mut given_up = self.expire(now);
        if self.fetches.is_empty() || !timer.reached(self.next_round) {
            return given_up;
        }
        let interval = if sources.utilization() > BUSY { BUSY_ROUND } else { ROUND };
        self.next_round = now + interval;
        timer.reached(self.next_round);
        self.fetches.retain(|_, it| it.ordered.is_none_or(|(slot, _)| is_searched(slot)));

        let round = Round::new(now, &self.delays, sources);
        self.cancel_needless(now, &round, sources);
        self.adjust_spares(interval, sources.utilization() > TIGHT, round.is_congested);
        given_up.extend(self.ask_for_all(now, round, sources));
        given_up
    }

    /// Serves ordered batches first, and otherwise the oldest. Returns the slots that it gives up on.
    fn ask_for_all(&mut self, now: Duration, mut round: Round, sources: &mut Sources) -> Vec<Slot> {
        let window = (sources.pace() * (round.usual_distance + QUEUE).as_secs_f64()) as usize;
        let window = window.min(sources.ahead());
        // Searches have the first call on the link, but must not starve batches that are ordered too.
        let own = sources.owed(|it| matches!(it, Question::Unordered { .. }));
        let (all, mut asked, mut given_up) = (sources.owed(|_| true), 0, Vec::new());
        let turn =
            |(name, it): (&BatchName, &Fetch)| (it.ordered.is_none(), it.ordered, it.since, *name);
        let mut turns = Vec::from_iter(self.fetches.iter().map(turn));
        turns.sort_unstable();
        for (.., name) in turns {
            let fetch = &self.fetches[&name];
            let owed = asked + if fetch.ordered.is_some() { own } else { all };
            // A batch that is begun goes on without room, since all later ones wait for it.
            if owed <= window || !fetch.asked.is_empty() {
                asked += self.ask(now, name, &mut round, sources).unwrap_or(0);
                given_up.extend(self.give_up_if_hopeless(now, &name, &round));
            }
        }
        round.drafts.iter_mut().for_each(|draft| draft.send(now, sources));
        given_up
    }

    /// Forgets old notices, and returns the slots whose fetches end with them.
    fn expire(&mut self, now: Duration) -> Vec<Slot> {
        let mut slots = Vec::new();
        while let Some((name, known)) = self.noticed.pop_expired(now) {
            self.reserved -= known.reserved;
            slots.extend(self.fetches.remove(&name).and_then(|it| Some(it.ordered?.0)));
        }
        slots
    }

    /// Withdraws what slow validators have yet to send of batches that have come from others.
    fn cancel_needless(&self, now: Duration, round: &Round, sources: &mut Sources) {
        let is_wanted = |question: &Question| match question {
            Question::Unordered { names, .. } => {
                names.iter().any(|it| self.fetches.contains_key(it))
            }
            _ => true,
        };
        for (seat, patience) in self.thresholds.validators().zip(&round.patience) {
            if sources.distance_and_wait(now, seat).1 > *patience {
                sources.cancel_queued(now, seat.into(), is_wanted);
            }
        }
    }

    /// Ends the fetch of an ordered batch and returns its slot, if too few holders are left or k chunks were not enough.
    fn give_up_if_hopeless(
        &mut self,
        now: Duration,
        name: &BatchName,
        round: &Round,
    ) -> Option<Slot> {
        let (fetch, k) = (&self.fetches[name], self.thresholds.k);
        let ((slot, _), expected) = (fetch.ordered?, fetch.expected(now, round));
        let unasked = self.noticed.known[name].holders.len() - fetch.asked.len();
        let is_hopeless = expected + unasked < k || fetch.got >= k.max(expected);
        is_hopeless.then(|| self.fetches.remove(name)).map(|_| slot)
    }

    /// Asks for the chunks that a batch still needs, and returns their bytes. `None` if memory has no room.
    fn ask(
        &mut self,
        now: Duration,
        name: BatchName,
        round: &mut Round,
        sources: &mut Sources,
    ) -> Option<usize> {
        let (wanted, weight) = (self.wanted(), name.weight(self.thresholds));
        let (known, fetch) = (self.noticed.known.get_mut(&name)?, self.fetches.get_mut(&name)?);
        if known.reserved == 0 && fetch.ordered.is_none() {
            self.reserved =
                Some(self.reserved + wanted * weight).filter(|it| *it <= PREFETCH_BYTES)?;
            known.reserved = wanted * weight;
        }
        let (expected, asked) = (fetch.expected(now, round), fetch.asked.len());
        if expected >= wanted {
            return Some(0);
        }
        // When all are slow, more requests would only make them slower.
        let allowed = (wanted + wanted.div_ceil(2)).saturating_sub(fetch.got + fetch.awaited.len());
        let mut needed = (wanted - expected).min(allowed);
        let trusted = round.drafts.iter().filter(|it| !it.forecast.is_suspect);
        let unasked =
            trusted.filter(|it| known.holders.contains(it.seat) && !fetch.asked.contains(it.seat));
        // After an outage of the own link, everybody is a suspect.
        let needs_suspects =
            fetch.ordered.is_some() && expected + unasked.count() < self.thresholds.k;
        // The notice of a quicker holder may be about to come, unless the batch is ordered already.
        let fair_cost = round.rank(weight) + SLACK + (now - fetch.since);
        for draft in round.drafts.iter_mut().filter(|it| known.holders.contains(it.seat)) {
            let Forecast { is_suspect, is_due_for_trial, .. } = draft.forecast;
            let is_worth_it = draft.cost <= fair_cost || fetch.ordered.is_some();
            let is_counted_on = needed > 0 && is_worth_it && (!is_suspect || needs_suspects);
            if (is_counted_on || is_due_for_trial)
                && !fetch.asked.contains(draft.seat)
                && draft.add(now, name, weight, sources)
            {
                fetch.asked.insert(draft.seat);
                draft.forecast.is_due_for_trial = false;
                if is_counted_on {
                    fetch.awaited.insert(draft.seat, now);
                    needed -= 1;
                }
            }
        }
        Some((fetch.asked.len() - asked) * weight)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use tidelog_core::{Digest, NodeId, Peer};

    use super::super::{Action, RetrievalPolicy};
    use super::*;

    const NAME: BatchName = BatchName { header: Digest::ZERO, length: 60_000 };

    /// How many requests leave at this time, once the `holders` have named one batch. There are 16 validators, so k is 6.
    fn requests(policy: &mut RetrievalPolicy, millis: u64, holders: Range<u16>) -> usize {
        let now = Duration::from_millis(millis);
        holders.for_each(|it| policy.handle_notice(now, ValidatorId(it), &[NAME, NAME]));
        policy.fetch_batches(Slot(0), &mut Timer { now, next: None });
        policy.take_actions().iter().filter(|it| matches!(it, Action::Request(..))).count()
    }

    #[test]
    fn it_takes_k_notices_to_begin_and_at_most_half_as_many_stand_in_for_slow_holders() {
        let policy =
            &mut RetrievalPolicy::new(Peer::Mirror(NodeId(16)), &tidelog_core::Sizes::of(16));
        assert_eq!(requests(policy, 0, 0..5), 0);
        assert_eq!(requests(policy, 100, 5..16), 6);
        assert_eq!(requests(policy, 140, 0..0), 0);
        assert_eq!(requests(policy, 300, 0..0), 3);
        assert_eq!(requests(policy, 900, 0..0), 0);
    }

    #[test]
    fn notices_that_come_after_the_block_begin_no_second_download() {
        let policy =
            &mut RetrievalPolicy::new(Peer::Mirror(NodeId(16)), &tidelog_core::Sizes::of(16));
        policy.handle_ordered(Duration::ZERO, &NAME, Slot(0));
        assert_eq!(requests(policy, 20, 0..16), 0);
    }

    #[test]
    fn validators_on_thin_links_are_asked_only_once_the_others_have_not_been_enough() {
        let policy =
            &mut RetrievalPolicy::new(Peer::Mirror(NodeId(16)), &tidelog_core::Sizes::of(16));
        policy.handle_links(Duration::ZERO, &[vec![Some(1e6); 6], vec![Some(25e6); 10]].concat());
        assert_eq!(requests(policy, 0, 0..10), 4);
        assert_eq!(requests(policy, 40, 0..0), 0);
        assert!(requests(policy, 700, 0..0) >= 2);
    }
}
