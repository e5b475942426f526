//! Values by slot, of which the oldest to come in are forgotten first.

use std::collections::{BTreeMap, VecDeque};

use tidelog_core::Slot;

pub(super) struct Cache<T> {
    budget: usize,
    used: usize,
    values: BTreeMap<Slot, T>,
    /// The keys of `values` in the order in which they came, each with its weight.
    order: VecDeque<(Slot, usize)>,
}

impl<T: Clone> Cache<T> {
    /// A cache whose values together weigh at most `budget`.
    pub fn new(budget: usize) -> Self {
        Self { budget, used: 0, values: BTreeMap::new(), order: VecDeque::new() }
    }

    pub fn get(&self, slot: Slot) -> Option<T> {
        self.values.get(&slot).cloned()
    }

    pub fn put(&mut self, slot: Slot, value: T, weight: usize) {
        if self.values.insert(slot, value).is_none() {
            self.order.push_back((slot, weight));
            self.used += weight;
        }
        while self.used > self.budget
            && let Some((slot, weight)) = self.order.pop_front()
        {
            self.values.remove(&slot);
            self.used -= weight;
        }
    }
}
