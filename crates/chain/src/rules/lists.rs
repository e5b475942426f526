//! Keys that are places in a list (rule X9).
//!
//! Such a key may be paid only if each earlier place of its list gets the payment that the list has there. Its
//! **predecessors** are the pending keys that it directly waits for. They have lower numbers, and so are paid first.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::data::Number;

/// The numbers of one key's predecessors. There are several if its list repeats keys that were pending already.
pub type Predecessors = Vec<Range<Number>>;

/// About what the predecessors of one key take in memory beside their ranges.
const OVERHEAD_BYTES: usize = 64;

/// The predecessors of each key that has any. A settled key stays for as long as an earlier one is pending,
/// since it links its successors to that.
#[derive(Clone, Debug, Default)]
pub struct Lists {
    predecessors: BTreeMap<Number, Predecessors>,
    bytes: usize,
}

impl Lists {
    /// Puts the key with `number` behind its `predecessors`.
    pub fn insert(&mut self, number: Number, predecessors: Predecessors) {
        if !predecessors.is_empty() {
            let predecessors = merged(predecessors);
            self.bytes += bytes(&predecessors);
            self.bytes -= self.predecessors.insert(number, predecessors).map_or(0, |it| bytes(&it));
        }
    }

    /// About the memory that they take.
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// The part of that for the key with `number`.
    pub(super) fn bytes_of(&self, number: Number) -> usize {
        self.predecessors.get(&number).map_or(0, bytes)
    }

    /// Takes out the predecessors of `number`. Its successors must be given others.
    pub(super) fn remove(&mut self, number: Number) -> Predecessors {
        let removed = self.predecessors.remove(&number);
        removed.inspect(|it| self.bytes -= bytes(it)).unwrap_or_default()
    }

    /// The `failed` keys, and all that are behind one of them.
    pub(super) fn with_successors(&self, mut failed: BTreeSet<Number>) -> BTreeSet<Number> {
        let first = failed.first().map_or(Number::MAX, |it| *it);
        for (number, predecessors) in self.predecessors.range(first..) {
            if predecessors
                .iter()
                .any(|it| failed.range(it.start..).next().is_some_and(|at| *at < it.end))
            {
                failed.insert(*number);
            }
        }
        failed
    }

    pub(super) fn forget_before(&mut self, first_pending: Number) {
        while let Some(settled) =
            self.predecessors.first_entry().filter(|it| *it.key() < first_pending)
        {
            self.bytes -= bytes(&settled.remove());
        }
    }
}

/// The same numbers in the fewest ranges.
pub(super) fn merged(mut ranges: Predecessors) -> Predecessors {
    ranges.sort_unstable_by_key(|it| it.start);
    ranges.dedup_by(|next, kept| {
        let touches = next.start <= kept.end;
        if touches {
            kept.end = kept.end.max(next.end);
        }
        touches
    });
    ranges.shrink_to_fit();
    ranges
}

fn bytes(predecessors: &Predecessors) -> usize {
    OVERHEAD_BYTES + size_of_val(&predecessors[..])
}
