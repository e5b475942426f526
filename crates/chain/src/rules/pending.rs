//! The keys that have been taken and have no outcome yet, oldest first.
//!
//! A cancellation takes the place of its payment, under the same number, so it costs the same
//! however much is pending. A key gets another number only if it is [postponed](Postponed), and no
//! request causes that.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use ahash::HashMap;
use serde::{Deserialize, Serialize};
use tidelog_core::{Slot, Timestamp};

use super::lists::{Lists, Predecessors, merged};
use crate::data::{KeyHash, KeyRecord, Number, Request, Signing};

/// About what a pending key takes in memory beside its envelope.
const OVERHEAD_BYTES: usize = 200;

/// What a copy had not finished when it stopped.
#[derive(Clone, Debug, Default)]
pub struct Backlog {
    /// Its pending keys, by rising number. None of them is in the index.
    pub requests: Vec<(Number, Request)>,
    /// Which of them have been cancelled since they were taken.
    pub cancelled: BTreeSet<Number>,
    /// Which of them wait for others.
    pub lists: Lists,
    /// When those were taken that this process has taken itself.
    pub taken_at: BTreeMap<Number, Duration>,
    /// See [`Pending::taken_by`].
    pub taken_by: Timestamp,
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
    /// Cancellations stay.
    pub fn withdraw_behind(&mut self, failed: BTreeSet<Number>) {
        let withdrawn = self.lists.with_successors(failed);
        self.requests.retain(|(number, request)| {
            !withdrawn.contains(number)
                || self.cancelled.contains(number)
                || request.envelope().is_cancellation()
        });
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
    /// What was taken under the key. If that is cancelled, a [`Change`] says so again.
    pub request: Request,
    /// Its former number.
    pub from: Number,
    /// Its number now.
    pub to: Number,
    /// Those that it has now.
    pub predecessors: Predecessors,
}

/// What has happened to a key while an older one stays pending, or while it does itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// It is settled, withdrawn or postponed.
    Removed(Number),
    /// A cancellation has taken its payment's place.
    Cancelled(Number),
}

impl Change {
    fn number(self) -> Number {
        let (Self::Removed(number) | Self::Cancelled(number)) = self;
        number
    }
}

/// The pending keys.
#[derive(Clone, Debug, Default)]
pub struct Pending {
    /// By number, from `first`. The front is never `None`.
    entries: VecDeque<Option<Entry>>,
    first: Number,
    numbers: HashMap<KeyHash, Number>,
    lists: Lists,
    /// Those of the envelopes that are to be signed.
    envelope_bytes: usize,
    /// The sum of the entries' other bytes.
    other_bytes: usize,
    /// The latest changes, with all that concern a number from `first` on.
    changes: VecDeque<Change>,
    change_count: u64,
    pub(super) taken_by: Timestamp,
}

#[derive(Clone, Debug)]
struct Entry {
    /// What is to be signed.
    request: Request,
    /// The payment that this has replaced. It may still win, and its list then goes on.
    replaced: Option<Box<Request>>,
    /// What that and its predecessors take.
    other_bytes: usize,
    /// `None` if it was taken before this start.
    taken_at: Option<Duration>,
}

impl Entry {
    fn taken(&self) -> &Request {
        self.replaced.as_deref().unwrap_or(&self.request)
    }
}

fn length(request: &Request) -> usize {
    request.envelope().bytes().len()
}

impl Pending {
    pub(super) fn restore(backlog: Backlog) -> Self {
        let Backlog { requests, cancelled, lists, taken_at, taken_by, next_number, .. } = backlog;
        let first = requests.first().map_or(next_number, |(number, _)| *number);
        let mut pending = Self { first, lists, taken_by, ..Self::default() };
        for (number, request) in requests {
            if number >= pending.next_number() && pending.number_of(request.key()).is_none() {
                pending.entries.resize((number - first) as usize, None);
                pending.push(request, taken_at.get(&number).copied());
                pending.charge(number, pending.lists.bytes_of(number));
            }
        }
        pending.entries.resize((next_number.max(pending.next_number()) - first) as usize, None);
        cancelled.into_iter().for_each(|number| _ = pending.cancel(number));
        pending.changes.clear();
        pending
    }

    /// The wall clock when the newest was taken or cancelled, if that is known. No batch of them is
    /// dated earlier (rule T1).
    pub fn taken_by(&self) -> Timestamp {
        self.taken_by
    }

    /// How many there are.
    pub fn len(&self) -> usize {
        self.numbers.len()
    }

    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.numbers.is_empty()
    }

    /// About the memory that they and their lists take. A cancelled payment counts until its key
    /// has an outcome.
    pub fn bytes(&self) -> usize {
        self.envelope_bytes + self.other_bytes + self.len() * OVERHEAD_BYTES
    }

    /// At most that, and what other keys have left between them.
    pub fn memory_bytes(&self) -> usize {
        let gaps = (self.entries.len() - self.len()) * size_of::<Option<Entry>>();
        self.bytes() + gaps + self.lists.bytes() + self.changes.len() * size_of::<Change>()
    }

    /// The mean length of their envelopes, if there are any.
    pub(crate) fn mean_bytes(&self) -> Option<usize> {
        self.envelope_bytes.checked_div(self.len())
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

    /// All of them, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (Number, &Request)> {
        self.within(0..Number::MAX)
    }

    /// How many changes there have been.
    pub fn change_count(&self) -> u64 {
        self.change_count
    }

    /// The changes since there had been so many, as far as they still matter.
    pub fn changes_since(&self, count: u64) -> impl Iterator<Item = Change> {
        let old = self.changes.len().saturating_sub((self.change_count - count) as usize);
        self.changes.range(old..).copied().filter(|it| it.number() >= self.first)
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
        self.envelope_bytes += length(&request);
        self.entries.push_back(Some(Entry { request, replaced: None, other_bytes: 0, taken_at }));
        number
    }

    /// Puts a cancellation in the place of the payment with `number`. False if there is none.
    pub(super) fn cancel(&mut self, number: Number) -> bool {
        let pays = |it: &&mut Entry| !it.request.envelope().is_cancellation();
        let Some(entry) = self.entry_mut(number).filter(pays) else { return false };
        let cancellation = entry.request.cancellation();
        let payment = std::mem::replace(&mut entry.request, cancellation);
        let (before, after) = (length(&payment), length(&entry.request));
        entry.replaced = Some(Box::new(payment));
        self.envelope_bytes = self.envelope_bytes + after - before;
        self.charge(number, before + size_of::<Request>());
        self.note(Change::Cancelled(number));
        true
    }

    fn charge(&mut self, number: Number, bytes: usize) {
        if let Some(entry) = self.entry_mut(number) {
            entry.other_bytes += bytes;
            self.other_bytes += bytes;
        }
    }

    fn note(&mut self, change: Change) {
        self.changes.push_back(change);
        self.change_count += 1;
    }

    pub(super) fn place_behind(&mut self, number: Number, predecessors: Predecessors) {
        if !predecessors.is_empty() {
            self.lists.insert(number, predecessors);
            self.charge(number, self.lists.bytes_of(number));
        }
    }

    /// Whether a smaller payment waits behind the key with `number`, and is not of its list.
    pub(crate) fn holds_up_others(&self, number: Number) -> bool {
        let (own, list) =
            (self.get(number).map(length), self.lists.with_successors([number].into()));
        let mut later = self.within(number..Number::MAX);
        later.any(|(other, request)| Some(length(request)) < own && !list.contains(&other))
    }

    /// Puts the keys with `numbers` and the rest of their lists behind all others.
    pub(super) fn postpone(&mut self, numbers: BTreeSet<Number>) -> Vec<Postponed> {
        let moving = self.lists.with_successors(numbers);
        let stays = |(number, _): &(Number, _)| !moving.contains(number);
        let first_staying = self.iter().find(stays).map_or(Number::MAX, |(number, _)| number);
        // What stands for each former number. For a settled key, that is its predecessors.
        let (mut moved, mut postponed) = (BTreeMap::<Number, Predecessors>::new(), Vec::new());
        for from in moving {
            let mut predecessors = self.lists.remove(from);
            let now = predecessors.iter().flat_map(|it| moved.range(it.clone()));
            let now = Vec::from_iter(now.flat_map(|(_, numbers)| numbers.iter().cloned()));
            predecessors.retain(|it| it.end > first_staying);
            predecessors.extend(now);
            let predecessors = merged(predecessors);
            let Some(entry) = self.entry(from).cloned() else {
                moved.insert(from, predecessors);
                continue;
            };
            let request = entry.taken().clone();
            self.take_out([request.key()]);
            let to = self.push(request.clone(), entry.taken_at);
            if entry.replaced.is_some() {
                self.cancel(to);
            }
            self.place_behind(to, predecessors.clone());
            moved.entry(from).or_default().push(to..to + 1);
            postponed.push(Postponed { request, from, to, predecessors });
        }
        self.close_up(postponed.iter().map(|it| it.from).collect());
        postponed
    }

    /// Takes out the payments behind the keys to which `records` give other content. No batch that
    /// may still count must hold them.
    pub(super) fn withdraw_behind_conflict(&mut self, records: &[KeyRecord]) {
        let conflict = |record: &KeyRecord| {
            let number = self.number_of(record.key)?;
            self.entry(number)?.taken().differs_from(record.verdict).then_some(number)
        };
        let failed = self.lists.with_successors(records.iter().filter_map(conflict).collect());
        let requests = failed.into_iter().filter_map(|it| self.get(it));
        let payments = requests.filter(|it| !it.envelope().is_cancellation());
        self.settle(Vec::from_iter(payments.map(Request::key)));
    }

    /// Takes out those of `keys` that are pending.
    pub(super) fn settle(&mut self, keys: impl IntoIterator<Item = KeyHash>) {
        let removed = self.take_out(keys);
        self.close_up(removed);
    }

    /// Returns their numbers.
    fn take_out(&mut self, keys: impl IntoIterator<Item = KeyHash>) -> Vec<Number> {
        // In a loop of their own, the table's cache misses overlap.
        let numbers = Vec::from_iter(keys.into_iter().filter_map(|key| self.numbers.remove(&key)));
        for number in &numbers {
            let entry = self.entries[(number - self.first) as usize].take().expect("it is pending");
            self.envelope_bytes -= length(&entry.request);
            self.other_bytes -= entry.other_bytes;
        }
        numbers
    }

    /// Forgets all before the oldest key, and notes the later numbers that have been `removed`.
    fn close_up(&mut self, removed: Vec<Number>) {
        while self.entries.pop_front_if(|entry| entry.is_none()).is_some() {
            self.first += 1;
        }
        let first = self.first;
        self.lists.forget_before(first);
        while self.changes.pop_front_if(|it| it.number() < first).is_some() {}
        removed.into_iter().filter(|it| *it >= first).for_each(|it| self.note(Change::Removed(it)));
    }

    fn entry(&self, number: Number) -> Option<&Entry> {
        self.entries.get(usize::try_from(number.checked_sub(self.first)?).ok()?)?.as_ref()
    }

    fn entry_mut(&mut self, number: Number) -> Option<&mut Entry> {
        self.entries.get_mut(usize::try_from(number.checked_sub(self.first)?).ok()?)?.as_mut()
    }
}
