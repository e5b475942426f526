//! Whom a mirror asks for the chunks of batches that are not ordered yet (rule U4).
//!
//! Agreement takes longer than a round trip, so a batch can be here before its block. Once k validators have
//! given notice of a chunk, those that have lately answered soonest are asked, with a few to spare. One that takes
//! longer than it should is not waited for, and another is asked beside it.
//!
//! A batch that is ordered meanwhile stays here for a moment more, since only here is it known who has its
//! chunks. After that, or if no holder is left to ask, it is searched for like any other.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidelog_core::{Slot, Thresholds, ValidatorId, ValidatorSet};

use super::sources::{Forecast, Sources};
use crate::policy::parameters::retrieval::prefetch::*;
use crate::timer::Timer;
use crate::wire::retrieval::{
    ANSWER_BYTES, BatchName, NAMES, PREFETCH_BYTES, PREFETCH_TIME, Question,
};

/// Of how many of the known batches one validator may have been the first to tell.
const FIRST_NOTICES: usize = 4096;

struct Known {
    holders: ValidatorSet,
    /// Whether it has been fetched or ordered, so that further notices begin nothing.
    is_taken: bool,
    /// What it counts for against [`PREFETCH_BYTES`], until it is ordered.
    reserved: usize,
}

struct Fetch {
    since: Duration,
    asked: ValidatorSet,
    /// Who owes its chunk, and until when that is counted on.
    awaited: BTreeMap<ValidatorId, Duration>,
    got: usize,
    /// Its slot, and when it got that.
    ordered: Option<(Slot, Duration)>,
}

/// How long a validator has lately taken to answer, and when it last did.
#[derive(Clone, Copy, Default)]
struct Delay {
    took: Duration,
    at: Duration,
}

/// A validator that can be asked in this round, and what for so far.
struct Draft {
    seat: ValidatorId,
    forecast: Forecast,
    /// How long it is expected to take, and the same with its queue counted several times.
    delay: Duration,
    cost: Duration,
    names: Vec<BatchName>,
    bytes: usize,
}

impl Draft {
    /// `false` if the validator has as many requests as it may.
    fn add(
        &mut self,
        now: Duration,
        name: BatchName,
        weight: usize,
        sources: &mut Sources,
    ) -> bool {
        if self.bytes + weight > ANSWER_BYTES || self.names.len() == NAMES {
            self.send(now, sources);
        }
        if self.forecast.room > 0 {
            self.names.push(name);
            self.bytes += weight;
        }
        self.forecast.room > 0
    }

    fn send(&mut self, now: Duration, sources: &mut Sources) {
        if !self.names.is_empty() {
            let (names, bytes) = (std::mem::take(&mut self.names), std::mem::take(&mut self.bytes));
            sources.ask(
                now,
                self.seat.into(),
                Question::Unordered { names, bytes: bytes as u32 },
                0,
            );
            self.forecast.room -= 1;
        }
    }
}

pub(super) struct Prefetch {
    thresholds: Thresholds,
    known: BTreeMap<BatchName, Known>,
    /// The same batches by when they were first told of, and by whom.
    arrivals: VecDeque<(Duration, ValidatorId, BatchName)>,
    first_notices: Vec<usize>,
    reserved: usize,
    /// The batches that lack chunks.
    fetches: BTreeMap<BatchName, Fetch>,
    delays: Vec<Delay>,
    next_round: Duration,
}

impl Prefetch {
    pub fn new(thresholds: Thresholds) -> Self {
        let (known, arrivals, reserved, fetches, next_round) = Default::default();
        let (first_notices, delays) = (vec![0; thresholds.n], vec![Delay::default(); thresholds.n]);
        Self { thresholds, known, arrivals, first_notices, reserved, fetches, delays, next_round }
    }

    /// `from` says that it has its chunk of this batch. Of k who say so one is honest, so liars alone begin nothing.
    pub fn handle_notice(&mut self, now: Duration, from: ValidatorId, name: BatchName) {
        if !self.known.contains_key(&name) && self.first_notices[from.index()] < FIRST_NOTICES {
            self.first_notices[from.index()] += 1;
            self.arrivals.push_back((now, from, name));
            let holders = ValidatorSet::default();
            self.known.insert(name, Known { holders, is_taken: false, reserved: 0 });
        }
        let bytes = self.wanted() * name.weight(self.thresholds);
        let Some(known) = self.known.get_mut(&name) else { return };
        known.holders.insert(from);
        let has_room = self.reserved + bytes <= PREFETCH_BYTES;
        if !known.is_taken && known.holders.len() >= self.thresholds.k && has_room {
            (known.is_taken, known.reserved, self.reserved) = (true, bytes, self.reserved + bytes);
            let (asked, awaited) = Default::default();
            self.fetches.insert(name, Fetch { since: now, asked, awaited, got: 0, ordered: None });
        }
    }

    /// How many chunks of a batch are to be here or on their way.
    fn wanted(&self) -> usize {
        self.thresholds.k + self.thresholds.k / CHUNKS_PER_SPARE
    }

    /// The batch has this `slot`. Says whether more of its chunks are being fetched.
    pub fn handle_ordered(&mut self, now: Duration, name: &BatchName, slot: Slot) -> bool {
        if let Some(known) = self.known.get_mut(name) {
            self.reserved -= std::mem::take(&mut known.reserved);
            known.is_taken = true;
        }
        self.fetches.get_mut(name).map(|it| it.ordered = Some((slot, now))).is_some()
    }

    /// `None` if no more chunks of the batch are wanted, and otherwise its slot if it has one.
    pub fn wants(&self, name: &BatchName) -> Option<Option<Slot>> {
        Some(self.fetches.get(name)?.ordered.map(|(slot, _)| slot))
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
        let delay = &mut self.delays[peer.index()];
        let took = if delay.took.is_zero() { took } else { (3 * delay.took + took) / 4 };
        *delay = Delay { took, at: now };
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
        self.expire(now);
        if self.fetches.is_empty() || !timer.reached(self.next_round) {
            return Vec::new();
        }
        self.next_round = now + ROUND;
        timer.reached(self.next_round);
        self.fetches.retain(|_, it| it.ordered.is_none_or(|(slot, _)| is_searched(slot)));
        if sources.room().is_some() {
            self.ask(now, sources);
        }
        let is_hopeless = |it: &Fetch| {
            let is_short = it.awaited.is_empty() || it.got + it.awaited.len() < self.thresholds.k;
            it.ordered.is_some_and(|(_, at)| is_short || now >= at + GRACE)
        };
        let given_up = self.fetches.extract_if(.., |_, it| is_hopeless(it));
        given_up.filter_map(|(_, it)| Some(it.ordered?.0)).collect()
    }

    fn expire(&mut self, now: Duration) {
        while let Some((_, first, name)) =
            self.arrivals.pop_front_if(|it| now >= it.0 + PREFETCH_TIME)
        {
            self.first_notices[first.index()] -= 1;
            self.reserved -= self.known.remove(&name).map_or(0, |it| it.reserved);
            self.fetches.remove(&name);
        }
    }

    /// A draft for each validator, the cheapest first.
    fn drafts(&self, now: Duration, sources: &Sources) -> Vec<Draft> {
        let draft = |forecast: Forecast| {
            let seat = forecast.peer.seat()?;
            // A queue that it had is slowly forgotten, or it would never be asked again.
            let Delay { took, at } = self.delays[seat.index()];
            let (distance, waited) = sources.distance_and_wait(now, seat);
            let kept = (-(now - at).div_duration_f64(MEMORY)).exp();
            let delay = (distance + took.saturating_sub(distance).mul_f64(kept)).max(waited);
            let cost = distance + (delay - distance) * QUEUE_WEIGHT + forecast.handicap;
            Some(Draft { seat, forecast, delay, cost, names: Vec::new(), bytes: 0 })
        };
        let mut drafts = Vec::from_iter(sources.forecasts(now).into_iter().filter_map(draft));
        drafts.sort_by_key(|it| (it.forecast.is_suspect, it.cost));
        drafts
    }

    fn ask(&mut self, now: Duration, sources: &mut Sources) {
        let (mut drafts, wanted) = (self.drafts(now, sources), self.wanted());
        let Draft { delay: usual_delay, cost: usual_cost, .. } = drafts[drafts.len() / 2];
        let mut fetches = Vec::from_iter(&mut self.fetches);
        fetches.sort_by_key(|(_, it)| it.since);
        for (name, fetch) in fetches {
            let (holders, weight) = (&self.known[name].holders, name.weight(self.thresholds));
            let on_time = fetch.awaited.values().filter(|until| now < **until).count();
            // When all are slow, more requests would only make them slower.
            let allowed =
                (wanted + wanted.div_ceil(2)).saturating_sub(fetch.got + fetch.awaited.len());
            let mut needed = wanted.saturating_sub(fetch.got + on_time).min(allowed);
            for draft in drafts.iter_mut().filter(|it| holders.contains(it.seat)) {
                let Forecast { is_suspect, is_due_for_trial, .. } = draft.forecast;
                // The notice of a quicker holder may be about to come.
                let is_worth_it = draft.cost <= usual_cost + SLACK + (now - fetch.since);
                let is_due = if is_suspect { is_due_for_trial } else { needed > 0 && is_worth_it };
                if !is_due
                    || fetch.asked.contains(draft.seat)
                    || !draft.add(now, *name, weight, sources)
                {
                    continue;
                }
                fetch.asked.insert(draft.seat);
                draft.forecast.is_due_for_trial = false;
                if !is_suspect {
                    let patience = draft.delay.max(usual_delay).mul_f64(PATIENCE) + SLACK;
                    fetch.awaited.insert(draft.seat, now + patience);
                    needed -= 1;
                }
            }
        }
        drafts.iter_mut().for_each(|draft| draft.send(now, sources));
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use tidelog_core::{Digest, NodeId, Peer};

    use super::super::{Action, RetrievalPolicy};
    use super::*;

    /// How many requests leave at this time, once the `holders` have named one batch. There are 16 validators, so k is 6.
    fn requests(policy: &mut RetrievalPolicy, millis: u64, holders: Range<u16>) -> usize {
        let (now, name) =
            (Duration::from_millis(millis), BatchName { header: Digest::ZERO, length: 60_000 });
        holders.for_each(|it| policy.handle_notice(now, ValidatorId(it), &[name, name]));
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
    fn validators_on_thin_links_are_asked_only_once_the_others_have_not_been_enough() {
        let policy =
            &mut RetrievalPolicy::new(Peer::Mirror(NodeId(16)), &tidelog_core::Sizes::of(16));
        policy.handle_links(Duration::ZERO, &[vec![Some(1e6); 6], vec![Some(25e6); 10]].concat());
        assert_eq!(requests(policy, 0, 0..10), 4);
        assert_eq!(requests(policy, 40, 0..0), 0);
        assert!(requests(policy, 700, 0..0) >= 2);
    }
}
