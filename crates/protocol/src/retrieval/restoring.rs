//! Which shares are wanted, and what may be taken for one (rule S7).
//!
//! A helper's chunk counts only with both paths, just as an offered one does, so no helper is trusted.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use tidelog_core::{Header, Sizes, Slot, ValidatorId};

use super::judge::Entry;
use super::requests::Check;
use super::share::{Fetched, Source};
use super::step::{Step, Task};
use crate::wire::retrieval::{Answer, Holding};

/// The shares that are being fetched. The stores bound how many they want at a time.
pub struct Restoring {
    me: ValidatorId,
    sizes: Sizes,
    wanted: BTreeMap<Slot, Header>,
    /// What has come since the last poll.
    fetched: Vec<Fetched>,
    /// The slots that are on their way to the stores, which may not know that yet.
    keeping: BTreeSet<Slot>,
}

impl Restoring {
    pub fn new(me: ValidatorId, sizes: Sizes) -> Self {
        let (wanted, fetched, keeping) = Default::default();
        Self { me, sizes, wanted, fetched, keeping }
    }

    pub fn wanted(&self) -> &BTreeMap<Slot, Header> {
        &self.wanted
    }

    /// The stores now want just these. Returns the slots that they want no more.
    pub fn want(&mut self, wanted: Vec<(Slot, Header)>) -> Vec<Slot> {
        let wanted = wanted.into_iter().filter(|(slot, _)| !self.keeping.contains(slot)).collect();
        let earlier = mem::replace(&mut self.wanted, wanted);
        earlier.into_keys().filter(|slot| !self.wanted.contains_key(slot)).collect()
    }

    /// Takes a helper's answer to a request for `slots`, up to the first false holding.
    pub fn take_answer(&mut self, slots: &[Slot], answer: Answer) -> Check {
        let Answer::Holdings(holdings) = answer else { return Check::Failed };
        for (slot, holding) in slots.iter().zip(holdings) {
            let code = self.sizes.at(*slot);
            match (holding, self.wanted.get(slot)) {
                (Holding::Missing, _) | (Holding::Chunk(_), None) => {}
                (Holding::Chunk(chunk), Some(header))
                    if chunk.clone().has_both_paths(code, header, code.chunk_of(self.me)) =>
                {
                    self.take(*slot, Source::Helper(chunk));
                }
                _ => return Check::Failed,
            }
        }
        Check::Passed
    }

    /// Takes a batch that was rebuilt for anybody, if its share is wanted.
    pub fn take_entry(&mut self, entry: &Entry) {
        if self.wanted.get(&entry.slot()) == Some(&entry.header) {
            self.take(entry.slot(), Source::Rebuilt(Box::new(entry.clone())));
        }
    }

    fn take(&mut self, slot: Slot, source: Source) {
        self.wanted.remove(&slot);
        self.keeping.insert(slot);
        self.fetched.push(Fetched(slot, source));
    }

    /// Hands what has been fetched to the stores, and returns its slots.
    pub fn poll(&mut self, step: &mut Step) -> Vec<Slot> {
        let slots = Vec::from_iter(self.fetched.iter().map(Fetched::slot));
        if !slots.is_empty() {
            step.start(Task::KeepShares(mem::take(&mut self.fetched)));
        }
        slots
    }

    /// The stores have been given these. If one was of no use, they go on wanting it.
    pub fn kept(&mut self, slots: &[Slot]) {
        slots.iter().for_each(|slot| _ = self.keeping.remove(slot));
    }
}
