//! Getting the own chunks back after a loss, one for each slot that the stores say is owed (rule S7).
//!
//! A peer that has a batch whole codes the chunk. It counts only with both paths, which is what a voter
//! checks: a path to the root alone would be of no use if the batch were unclean. A slot that no peer
//! helps with leaves this table, and is rebuilt from k chunks in the download buffer.
//!
//! The stores alone know what is still owed. Whatever fails here is found there again by the next pass.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use tidelog_core::{FingerprintedChunk, FullBlock, Header, Slot, Thresholds, ValidatorId};

use super::buffer::DownloadBuffer;
use super::requests::Check;
use super::step::{Step, Storage, Task};
use super::ticket::Ticket;
use crate::wire::retrieval::{Answer, Form, Holding};

/// The budget for the chunks that are wanted or wait for the disk. The last slot may exceed it.
const BUDGET_BYTES: usize = 16 << 20;
/// What a slot is charged beyond its chunk, which bounds their number too.
const SLOT_BYTES: usize = 2 << 10;

struct Owed {
    header: Header,
    is_fetched: bool,
}

pub struct Restoring {
    me: ValidatorId,
    thresholds: Thresholds,
    slots: BTreeMap<Slot, Owed>,
    bytes: usize,
    /// How far this pass over the owed slots has got.
    next: Slot,
    /// The chunks for the next [`Task::Keep`].
    fetched: Vec<(Slot, Header, FingerprintedChunk)>,
    /// The one that is under way, and its slots.
    keeping: Option<(Ticket, Vec<Slot>)>,
}

impl Restoring {
    pub fn new(me: ValidatorId, thresholds: Thresholds) -> Self {
        let (slots, fetched) = Default::default();
        Self { me, thresholds, slots, bytes: 0, next: Slot(0), fetched, keeping: None }
    }

    fn charge(&self, header: &Header) -> usize {
        Form::Coded(self.me).weight(self.thresholds, header) + SLOT_BYTES
    }

    /// Takes in owed slots as far as there are room and blocks, but none that `buffer` rebuilds.
    pub fn admit(&mut self, buffer: &DownloadBuffer, storage: &dyn Storage) -> Vec<(Slot, Header)> {
        let (mut new, mut block) = (Vec::new(), None::<Arc<FullBlock>>);
        while self.bytes < BUDGET_BYTES
            && let Some(run) = storage.owed(self.next.max(buffer.retrieved()))
        {
            let slot = run.start;
            let is_rebuilt = slot >= buffer.admitted() && buffer.contains(slot);
            if !self.slots.contains_key(&slot) && !is_rebuilt {
                block =
                    block.filter(|it| it.block.contains(slot)).or_else(|| storage.block_of(slot));
                let Some(&header) = block.as_ref().and_then(|it| it.header(slot)) else { break };
                self.bytes += self.charge(&header);
                self.slots.insert(slot, Owed { header, is_fetched: false });
                new.push((slot, header));
            }
            self.next = slot.next();
        }
        new
    }

    /// Begins another pass. Returns the slots that it has dropped, because they are retrieved by now.
    pub fn begin_pass(&mut self, buffer: &DownloadBuffer) -> Vec<Slot> {
        self.next = Slot(0);
        let overtaken = self.slots.range(..buffer.retrieved()).filter(|(_, it)| !it.is_fetched);
        let overtaken = Vec::from_iter(overtaken.map(|(slot, _)| *slot));
        overtaken.iter().for_each(|slot| self.remove(*slot));
        overtaken
    }

    pub fn is_wanted(&self, slot: Slot) -> bool {
        self.slots.get(&slot).is_some_and(|owed| !owed.is_fetched)
    }

    pub fn remove(&mut self, slot: Slot) {
        if let Some(owed) = self.slots.remove(&slot) {
            self.bytes -= self.charge(&owed.header);
        }
    }

    /// Takes an answer to a request for the own chunks of `slots`, up to the first false one.
    pub fn take_answer(&mut self, slots: &[Slot], answer: Answer) -> Check {
        match answer {
            Answer::Holdings(holdings) if holdings.len() == slots.len() => {
                let passed = slots.iter().zip(holdings).all(|(slot, held)| self.take(*slot, held));
                if passed { Check::Passed } else { Check::Failed }
            }
            _ => Check::Failed,
        }
    }

    fn take(&mut self, slot: Slot, holding: Holding) -> bool {
        let Some(owed) = self.slots.get_mut(&slot).filter(|it| !it.is_fetched) else { return true };
        let Holding::Chunk(chunk) = holding else { return holding == Holding::Missing };
        let chunk = chunk.verify(self.thresholds, &owed.header, self.me);
        let chunk = chunk.and_then(|chunk| chunk.verify_row(self.thresholds, &owed.header));
        owed.is_fetched = chunk.is_some();
        self.fetched.extend(chunk.map(|chunk| (slot, owed.header, chunk)));
        owed.is_fetched
    }

    /// The task with this `ticket` has tried to keep its chunks.
    pub fn kept(&mut self, ticket: &Ticket) {
        let done = self.keeping.take_if(|(of, _)| of == ticket);
        done.into_iter().flat_map(|(_, slots)| slots).for_each(|slot| self.remove(slot));
    }

    /// Hands the chunks that have come to the stores.
    pub fn poll(&mut self, step: &mut Step) {
        if self.keeping.is_none() && !self.fetched.is_empty() {
            let slots = self.fetched.iter().map(|(slot, ..)| *slot).collect();
            self.keeping = Some((step.start(Task::Keep(mem::take(&mut self.fetched))), slots));
        }
    }
}
