//! Keys that are places in a list (rule X9).
//!
//! Such a key may be paid only if each earlier place of its list gets the payment that the list has there. Its
//! **predecessors** are the pending keys that it directly waits for. They have lower numbers, and so are paid first.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::data::Number;

/// The numbers of one key's predecessors. There are several if its list repeats keys that were pending already.
pub type Predecessors = Vec<Range<Number>>;

/// The predecessors of each key that has any. A settled key stays for as long as an earlier one is pending,
/// since it links its successors to that.
#[derive(Clone, Debug, Default)]
pub struct Lists(BTreeMap<Number, Predecessors>);

impl Lists {
    /// Puts the key with `number` behind its `predecessors`.
    pub fn insert(&mut self, number: Number, predecessors: Predecessors) {
        if !predecessors.is_empty() {
            self.0.insert(number, predecessors);
        }
    }

    pub(super) fn predecessors(&self, number: Number) -> Predecessors {
        self.0.get(&number).cloned().unwrap_or_default()
    }

    /// The `failed` keys, and all that are behind one of them.
    pub(super) fn with_successors(&self, mut failed: BTreeSet<Number>) -> BTreeSet<Number> {
        for (number, predecessors) in self.0.range(failed.first().map_or(Number::MAX, |it| *it)..) {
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
        while let Some(settled) = self.0.first_entry().filter(|it| *it.key() < first_pending) {
            settled.remove();
        }
    }
}
