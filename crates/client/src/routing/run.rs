//! Transactions are tracked in runs of consecutive numbers, never one by one, so the cost of
//! bookkeeping follows the number of messages and not the number of transactions.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

/// The most that one message carries, unless it is a single transaction.
const MESSAGE_BYTES: usize = 64 << 10;

/// Transactions with consecutive numbers. Cloning and splitting copy none of them.
#[derive(Clone, Debug)]
pub struct Run {
    group: Arc<[Bytes]>,
    /// The number of `group[0]`.
    base: u64,
    numbers: Range<u64>,
}

impl Run {
    /// Numbers `transactions` from `first` on.
    pub fn new(first: u64, transactions: Vec<Bytes>) -> Self {
        let numbers = first..first + transactions.len() as u64;
        Self { group: transactions.into(), base: first, numbers }
    }

    /// The numbers of the transactions.
    pub fn numbers(&self) -> Range<u64> {
        self.numbers.clone()
    }

    /// The transactions, in the order of their numbers.
    pub fn transactions(&self) -> &[Bytes] {
        let offset = |number| (number - self.base) as usize;
        &self.group[offset(self.numbers.start)..offset(self.numbers.end)]
    }

    pub(crate) fn bytes(&self) -> usize {
        self.transactions().iter().map(Bytes::len).sum()
    }

    /// How many messages its largest transaction would fill if it could be split, and at least one.
    pub(super) fn messages_of_largest(&self) -> u32 {
        self.transactions().iter().fold(1, |most, it| most.max(it.len().div_ceil(MESSAGE_BYTES)))
            as u32
    }

    /// This run in parts that each fit a message.
    pub(crate) fn messages(mut self) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let head = (!self.numbers.is_empty()).then(|| self.head(MESSAGE_BYTES))?;
            self.numbers.start = head.numbers.end;
            Some(head)
        })
    }

    /// The longest start of this run within `bytes`, but at least one transaction.
    pub(super) fn head(&self, bytes: usize) -> Self {
        let mut total = 0;
        let fitting = self.transactions().iter().take_while(|transaction| {
            total += transaction.len();
            total <= bytes
        });
        self.part(self.numbers.start..self.numbers.start + fitting.count().max(1) as u64)
    }

    /// What this run shares with `numbers`, which must overlap it.
    fn part(&self, numbers: Range<u64>) -> Self {
        let numbers = self.numbers.start.max(numbers.start)..self.numbers.end.min(numbers.end);
        Self { group: self.group.clone(), base: self.base, numbers }
    }
}

/// Runs that do not overlap, in the order of their numbers, each with a note.
pub(super) struct Runs<T>(BTreeMap<u64, (Run, T)>);

impl<T> Default for Runs<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Copy> Runs<T> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &(Run, T)> {
        self.0.values()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&Run, &mut T)> {
        self.0.values_mut().map(|(run, note)| (&*run, note))
    }

    /// Adds `run`, in place of whatever had its numbers.
    pub fn insert(&mut self, run: Run, note: T) {
        self.take(run.numbers());
        self.0.insert(run.numbers.start, (run, note));
    }

    /// The parts of the runs that lie within `numbers`.
    pub fn get(&self, numbers: Range<u64>) -> impl Iterator<Item = (Run, T)> {
        self.overlapping(numbers.clone()).map(move |(run, note)| (run.part(numbers.clone()), *note))
    }

    /// Removes and returns the parts of the runs that lie within `numbers`.
    pub fn take(&mut self, numbers: Range<u64>) -> Vec<(Run, T)> {
        let mut taken: Vec<_> = self.overlapping(numbers.clone()).cloned().collect();
        for (run, note) in &mut taken {
            self.0.remove(&run.numbers.start);
            for rest in [run.numbers.start..numbers.start, numbers.end..run.numbers.end] {
                if !rest.is_empty() {
                    self.0.insert(rest.start, (run.part(rest), *note));
                }
            }
            *run = run.part(numbers.clone());
        }
        taken
    }

    fn overlapping(&self, numbers: Range<u64>) -> impl Iterator<Item = &(Run, T)> {
        let before = self.0.range(..=numbers.start).next_back();
        let from = before.map_or(numbers.start, |(first, _)| *first);
        let Range { start, end } = numbers;
        self.0
            .range(from..)
            .map(|(_, entry)| entry)
            .take_while(move |(run, _)| start < end && run.numbers.start < end)
            .filter(move |(run, _)| start < run.numbers.end)
    }
}
