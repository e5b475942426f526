//! The keys that have been taken and have no outcome yet, oldest first.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use ahash::HashMap;
use tidelog_core::Slot;

use super::lists::{Lists, Predecessors};
use crate::data::{KeyHash, KeyRecord, Number, Request, Signing};

/// About what a pending key takes in memory beside its envelope.
const OVERHEAD_BYTES: usize = 200;

/// What a copy had not finished when it stopped.
#[derive(Clone, Debug, Default)]
pub struct Backlog {
    /// Its pending keys, by rising number. None of them is in the index.
    pub requests: Vec<(Number, Request)>,
    /// Which of them wait for others.
    pub lists: Lists,
    /// When those were taken that this process has taken itself.
    pub taken_at: BTreeMap<Number, Duration>,
    /// No batch before this slot has one of them. The index must hold all that it knows of the later ones.
    pub absent_before: Slot,
    /// The number of the next new key.
    pub next_number: Number,
    /// What it had signed. Whatever does not extend the chain is passed over.
    pub signings: Vec<Signing>,
    /// That of its folder, from which [`running_time`](crate::Payer::running_time) goes on.
    pub running_time: Duration,
    /// The running time at which it last learned of a batch that was no takeover, or else of the
    /// first in its history. The next batch's `elapsed` then covers a quiet day before the start.
    pub answered_at: Option<Duration>,
}

impl Backlog {
    /// Withdraws the keys behind those that are `failed`: lost, or paid with other content.
    pub fn withdraw_behind(&mut self, failed: BTreeSet<Number>) {
        let withdrawn = self.lists.with_successors(failed);
        self.requests.retain(|(number, _)| !withdrawn.contains(number));
    }

    /// Gives its keys the times that they had `before` a running process opened its folder again (rule X10). One
    /// that had got its outcome there is about to get it again, and so counts as taken `now`.
    pub fn keep_times(&mut self, before: &Pending, now: Duration) {
        let time = |number| before.entry(number).map_or(Some(now), |it| it.taken_at);
        self.taken_at =
            self.requests.iter().filter_map(|(it, _)| Some((*it, time(*it)?))).collect();
    }
}

/// A pending key that has been put behind all others.
#[derive(Clone, Debug)]
pub struct Postponed {
    /// What is to be signed, which may have become a cancellation.
    pub request: Request,
    /// Its former number.
    pub from: Number,
    /// Its number now.
    pub to: Number,
    /// Those that it has now.
    pub predecessors: Predecessors,
}

/// The pending keys.
#[derive(Clone, Debug, Default)]
pub struct Pending {
    /// By number, from `first`. The front is never `None`.
    entries: VecDeque<Option<Entry>>,
    first: Number,
    numbers: HashMap<KeyHash, Number>,
    lists: Lists,
    bytes: usize,
}

#[derive(Clone, Debug)]
struct Entry {
    request: Request,
    /// `None` if it was taken before this start.
    taken_at: Option<Duration>,
}

impl Pending {
    pub(super) fn restore(backlog: Backlog) -> Self {
        let Backlog { requests, lists, taken_at, next_number, .. } = backlog;
        let first = requests.first().map_or(next_number, |(number, _)| *number);
        let mut pending = Self { first, lists, ..Self::default() };
        for (number, request) in requests {
            if number >= pending.next_number() && pending.number_of(request.key()).is_none() {
                pending.entries.resize((number - first) as usize, None);
                pending.push(request, taken_at.get(&number).copied());
            }
        }
        pending.entries.resize((next_number.max(pending.next_number()) - first) as usize, None);
        pending
    }

    /// How many there are.
    pub fn len(&self) -> usize {
        self.numbers.len()
    }

    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.numbers.is_empty()
    }

    /// About the memory that they take.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The mean length of their envelopes, if there are any.
    pub(crate) fn mean_bytes(&self) -> Option<usize> {
        Some(self.bytes.checked_div(self.len())? - OVERHEAD_BYTES)
    }

    /// The number that the next new key gets.
    pub fn next_number(&self) -> Number {
        self.first + self.entries.len() as u64
    }

    /// The number of `key`, if it is pending.
    pub fn number_of(&self, key: KeyHash) -> Option<Number> {
        self.numbers.get(&key).copied()
    }

    /// The request that has `number`, if it is pending.
    pub fn get(&self, number: Number) -> Option<&Request> {
        self.entry(number).map(|entry| &entry.request)
    }

    /// Which of them wait for others.
    pub fn lists(&self) -> &Lists {
        &self.lists
    }

    /// No pending key has a lower number.
    pub fn first_number(&self) -> Number {
        self.first
    }

    /// All their numbers. There is one range, unless another copy has settled some.
    pub fn ranges(&self) -> Vec<Range<Number>> {
        let all = self.first..self.next_number();
        if self.len() == self.entries.len() {
            return Vec::from_iter((!all.is_empty()).then_some(all));
        }
        let mut ranges = Vec::<Range<Number>>::new();
        for (number, _) in self.within(all) {
            match ranges.last_mut().filter(|last| last.end == number) {
                Some(last) => last.end += 1,
                None => ranges.push(number..number + 1),
            }
        }
        ranges
    }

    pub(super) fn within(
        &self,
        numbers: Range<Number>,
    ) -> impl Iterator<Item = (Number, &Request)> {
        let numbers = numbers.start.max(self.first)..numbers.end.min(self.next_number());
        numbers.filter_map(|number| Some((number, self.get(number)?)))
    }

    /// When the oldest key from `number` on was taken. That is zero if it was before this start.
    pub fn taken_at(&self, number: Number) -> Option<Duration> {
        let (number, _) = self.within(number..Number::MAX).next()?;
        Some(self.entry(number)?.taken_at.unwrap_or_default())
    }

    /// The end of the keys from `number` on that have waited for `deadline`, or since before this start.
    pub(crate) fn overdue_until(
        &self,
        number: Number,
        now: Duration,
        deadline: Duration,
    ) -> Number {
        let is_overdue = |number: &Number| {
            let taken_at = self.entry(*number).and_then(|entry| entry.taken_at);
            taken_at.is_none_or(|at| at.saturating_add(deadline) <= now)
        };
        let numbers = self.within(number..Number::MAX).map(|(number, _)| number);
        numbers.take_while(is_overdue).last().map_or(number, |last| last + 1)
    }

    pub(super) fn push(&mut self, request: Request, taken_at: Option<Duration>) -> Number {
        let number = self.next_number();
        self.numbers.insert(request.key(), number);
        self.bytes += request.envelope().bytes().len() + OVERHEAD_BYTES;
        self.entries.push_back(Some(Entry { request, taken_at }));
        number
    }

    pub(super) fn place_behind(&mut self, number: Number, predecessors: Predecessors) {
        self.lists.insert(number, predecessors);
    }

    /// Whether a smaller payment waits behind the key with `number`, and is not of its list.
    pub(crate) fn holds_up_others(&self, number: Number) -> bool {
        let bytes = |request: &Request| request.envelope().bytes().len();
        let (own, list) =
            (self.get(number).map(bytes), self.lists.with_successors([number].into()));
        let mut later = self.within(number..Number::MAX);
        later.any(|(other, request)| Some(bytes(request)) < own && !list.contains(&other))
    }

    /// Puts the keys with `numbers` and the rest of their lists behind all others. Those that are
    /// `cancelled` become cancellations.
    pub(super) fn postpone(
        &mut self,
        numbers: BTreeSet<Number>,
        cancelled: Range<Number>,
    ) -> Vec<Postponed> {
        // What stands for each former number. For a settled key, that is its predecessors.
        let (mut moved, mut postponed) = (BTreeMap::<Number, Predecessors>::new(), Vec::new());
        for from in self.lists.with_successors(numbers) {
            let mut predecessors = self.lists.predecessors(from);
            let now = predecessors.iter().flat_map(|it| moved.range(it.clone()));
            let now = Vec::from_iter(now.flat_map(|(_, numbers)| numbers.clone()));
            predecessors.retain(|it| it.end > self.first);
            predecessors.extend(now);
            let Some(Entry { mut request, taken_at }) = self.entry(from).cloned() else {
                moved.insert(from, predecessors);
                continue;
            };
            if cancelled.contains(&from) {
                // No conflict may withdraw a cancellation, so the rest of its list waits in its stead.
                moved.insert(from, std::mem::take(&mut predecessors));
                request = request.cancellation();
            }
            self.take_out([request.key()]);
            let to = self.push(request.clone(), taken_at);
            self.lists.insert(to, predecessors.clone());
            moved.entry(from).or_default().push(to..to + 1);
            postponed.push(Postponed { request, from, to, predecessors });
        }
        self.settle([]);
        postponed
    }

    /// Takes out the keys to which `records` give other content, and all behind them in their lists. No batch
    /// that may still count must hold them.
    pub(super) fn withdraw_behind_conflict(&mut self, records: &[KeyRecord]) {
        let conflict = |record: &KeyRecord| {
            let number = self.number_of(record.key)?;
            self.get(number)?.differs_from(record.verdict).then_some(number)
        };
        let failed = self.lists.with_successors(records.iter().filter_map(conflict).collect());
        self.settle(Vec::from_iter(failed.into_iter().filter_map(|it| Some(self.get(it)?.key()))));
    }

    /// Takes out those of `keys` that are pending.
    pub(super) fn settle(&mut self, keys: impl IntoIterator<Item = KeyHash>) {
        self.take_out(keys);
        while self.entries.pop_front_if(|entry| entry.is_none()).is_some() {
            self.first += 1;
        }
        self.lists.forget_before(self.first);
    }

    fn take_out(&mut self, keys: impl IntoIterator<Item = KeyHash>) {
        // In a loop of their own, the table's cache misses overlap.
        for number in Vec::from_iter(keys.into_iter().filter_map(|key| self.numbers.remove(&key))) {
            let entry = self.entries[(number - self.first) as usize].take();
            self.bytes -=
                entry.map_or(0, |it| it.request.envelope().bytes().len() + OVERHEAD_BYTES);
        }
    }

    fn entry(&self, number: Number) -> Option<&Entry> {
        self.entries.get(usize::try_from(number.checked_sub(self.first)?).ok()?)?.as_ref()
    }
}
