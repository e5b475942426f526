//! Marks transactions whose bytes were in the log shortly before.
//!
//! A transaction is a repeat if the same bytes are earlier in its slot, or in one of the `lookback`
//! slots before it. That depends on the log alone, so all readers with the same lookback agree,
//! wherever they started. The reader works it out itself, because a validator could not prove it.

use std::collections::{HashMap, VecDeque};

use tidelog_core::{Digest, Position, Slot};

use crate::SlotContent;

/// Takes about 120 bytes for each transaction in the lookback.
pub struct Repeats {
    lookback: u64,
    latest: HashMap<Digest, Position>,
    slots: VecDeque<(Slot, Vec<Digest>)>,
}

impl Repeats {
    pub fn new(lookback: u64) -> Self {
        Self { lookback, latest: HashMap::new(), slots: VecDeque::new() }
    }

    /// Fills in the repeats of a whole slot. Slots must come in order.
    pub fn mark(&mut self, content: &mut SlotContent) {
        let oldest = content.slot.minus(self.lookback);
        while let Some((slot, ids)) = self.slots.pop_front_if(|(slot, _)| *slot < oldest) {
            for id in ids {
                if self.latest.get(&id).is_some_and(|position| position.slot == slot) {
                    self.latest.remove(&id);
                }
            }
        }
        let (mut ids, mut repeats) = (Vec::with_capacity(content.transactions.len()), Vec::new());
        for (position, bytes) in content.entries() {
            let id = Digest::of(bytes);
            ids.push(id);
            repeats.extend(self.latest.insert(id, position).map(|it| (position.index, it)));
        }
        content.repeats = repeats;
        self.slots.push_back((content.slot, ids));
    }
}
