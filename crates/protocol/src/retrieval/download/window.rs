//! The slots that are being worked on, and all that is kept in memory for them (rule R1).
//!
//! Slots enter at the *front*, in order, while there is room, and leave it when they are durable.
//! Whatever is ordered beyond is only a number. *Recalled* slots, which are behind the retrieved
//! prefix and wanted again (rule R8), have a smaller room of their own.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{FullBlock, Header, Slot, ValidatorId};

use super::search::{Search, Stage, Want};
use crate::retrieval::judge::Material;
use crate::retrieval::{Entry, Event, Gathered, Shelf, Step, Task, Timer};

/// Room for the front: a gigabit link for the time that the farthest peer and the disk take.
pub const WINDOW_BYTES: usize = 96 << 20;
/// Room for recalled slots. One recall takes at most half.
const RECALL_BYTES: usize = 32 << 20;
/// What a slot is charged beyond its bytes, which bounds their number too.
const SLOT_BYTES: usize = 16 << 10;
/// About the most that one task judges, so that several threads can share a range.
const JUDGE_BYTES: usize = 2 << 20;
/// About the most that one task appends.
const APPEND_BYTES: usize = 16 << 20;
/// The wait after the whole log took nothing.
const APPEND_RETRY: Duration = Duration::from_millis(250);

fn charge(header: &Header) -> usize {
    header.length as usize + SLOT_BYTES
}

#[derive(Default)]
pub(in crate::retrieval) struct Window {
    wants: BTreeMap<Slot, Want>,
    /// The durable prefix. The front is from here to `admitted`.
    retrieved: Slot,
    admitted: Slot,
    front_bytes: usize,
    recalled_bytes: usize,
    /// The slots in [`Stage::Gathered`].
    gathered: Vec<Slot>,
    /// What the whole log is being given.
    appending: Vec<Entry>,
    append_after: Duration,
    /// The block that was needed last.
    block: Option<Arc<FullBlock>>,
}

impl Window {
    pub fn new(retrieved: Slot) -> Self {
        Self { retrieved, admitted: retrieved, ..Self::default() }
    }

    pub fn retrieved(&self) -> Slot {
        self.retrieved
    }

    /// Whether the front would take more. It waits until a quarter is free, to keep ranges long.
    pub fn has_room_before(&self, ordered: Slot) -> bool {
        self.admitted < ordered && self.front_bytes <= WINDOW_BYTES / 4 * 3
    }

    /// Extends the front towards `ordered`, as far as there are room and blocks.
    pub fn admit(&mut self, ordered: Slot, shelf: &dyn Shelf) -> Vec<Slot> {
        let room = WINDOW_BYTES.saturating_sub(self.front_bytes);
        let (new, used) = self.enter(self.admitted..ordered, room, shelf);
        self.admitted = self.admitted.plus(new.len() as u64);
        self.front_bytes += used;
        new
    }

    /// Takes in the start of `slots` again, unless that is under way or there is no room.
    pub fn recall(&mut self, slots: Range<Slot>, shelf: &dyn Shelf) -> Vec<Slot> {
        let room = if self.recalled_bytes <= RECALL_BYTES / 2 { RECALL_BYTES / 2 } else { 0 };
        let (new, used) = self.enter(slots.start..slots.end.min(self.retrieved), room, shelf);
        self.recalled_bytes += used;
        new
    }

    /// The slots that came in, and what they are charged.
    fn enter(&mut self, slots: Range<Slot>, room: usize, shelf: &dyn Shelf) -> (Vec<Slot>, usize) {
        let (mut new, mut slot, mut used) = (Vec::new(), slots.start, 0);
        while slot < slots.end && !self.wants.contains_key(&slot) {
            if !self.block.as_ref().is_some_and(|block| block.block.contains(slot)) {
                self.block = shelf.block_of(slot);
            }
            let header = self.block.as_ref().and_then(|block| block.header(slot)).copied();
            let Some(header) = header.filter(|header| used + charge(header) <= room) else { break };
            self.wants.insert(
                slot,
                Want { header, stage: Stage::Gathering(Box::default()), giver: None },
            );
            if header.length == 0 {
                self.gather(slot, Material::Chunks(Vec::new()));
            }
            new.push(slot);
            used += charge(&header);
            slot = slot.next();
        }
        (new, used)
    }

    /// The header and the search at `slot`, while its chunks are being gathered.
    pub(super) fn search(&mut self, slot: Slot) -> Option<(&Header, &mut Search)> {
        let Want { header, stage, .. } = self.wants.get_mut(&slot)?;
        Some((header, stage.search()?))
    }

    /// Ends the search at `slot`, if there is one.
    pub fn gather(&mut self, slot: Slot, material: Material) {
        if let Some(want) = self.wants.get_mut(&slot)
            && matches!(want.stage, Stage::Gathering(_))
        {
            want.giver = material.giver();
            want.stage = Stage::Gathered(material);
            self.gathered.push(slot);
        }
    }

    /// Takes verdicts. Slots without one are searched for afresh, and returned with who is to blame.
    pub fn judged(
        &mut self,
        verdicts: Vec<(Slot, Option<Entry>)>,
        step: &mut Step,
    ) -> Vec<(Slot, Option<ValidatorId>)> {
        let (mut failed, mut recalled) = (Vec::new(), Vec::new());
        for (slot, entry) in verdicts {
            let Some(want) = self.wants.get_mut(&slot) else { continue };
            match entry {
                Some(entry) if slot < self.retrieved => recalled.push(entry),
                Some(entry) => want.stage = Stage::Judged(Box::new(entry)),
                None => {
                    want.stage = Stage::Gathering(Box::new(Search::by_chunks()));
                    failed.push((slot, want.giver));
                }
            }
        }
        if !recalled.is_empty() {
            step.tasks.push(Task::Repair(recalled.clone()));
            step.events.push(Event::Recalled(recalled));
        }
        failed
    }

    pub fn repaired(&mut self, slots: &[Slot]) {
        let recalled = slots.iter().filter(|slot| **slot < self.retrieved);
        let wants = recalled.filter_map(|slot| self.wants.remove(slot));
        self.recalled_bytes -= wants.map(|want| charge(&want.header)).sum::<usize>();
    }

    /// Only now do slots count as retrieved (rule R3).
    pub fn appended(&mut self, now: Duration, durable: Slot, step: &mut Step) {
        if durable < self.retrieved {
            // The log found its own end damaged, and was cut back.
            *self = Self::new(durable);
        }
        let mut entries = mem::take(&mut self.appending);
        for entry in entries.split_off(entries.partition_point(|entry| entry.slot() < durable)) {
            self.append_after = now + APPEND_RETRY;
            if let Some(want) = self.wants.get_mut(&entry.slot()) {
                want.stage = Stage::Judged(Box::new(entry));
            }
        }
        for entry in &entries {
            self.wants.remove(&entry.slot());
            self.front_bytes -= charge(&entry.header);
            self.retrieved = entry.slot().next();
        }
        if !entries.is_empty() {
            step.events.push(Event::Retrieved(entries));
        }
    }

    /// Hands out the judging and the writing that can be done.
    pub fn poll(&mut self, timer: &mut Timer, step: &mut Step) {
        let (mut task, mut bytes) = (Vec::new(), 0);
        for slot in mem::take(&mut self.gathered) {
            if let Some(Want { header, stage, .. }) = self.wants.get_mut(&slot)
                && let Stage::Gathered(material) = mem::replace(stage, Stage::Away)
            {
                bytes += header.length as usize;
                task.push(Gathered { slot, header: *header, material });
            }
            if bytes >= JUDGE_BYTES {
                step.tasks.push(Task::Judge(mem::take(&mut task)));
                bytes = 0;
            }
        }
        if !task.is_empty() {
            step.tasks.push(Task::Judge(task));
        }
        if self.appending.is_empty() && timer.reached(self.append_after) {
            self.append(step);
        }
    }

    fn append(&mut self, step: &mut Step) {
        let mut bytes = 0;
        for want in self.wants.range_mut(self.retrieved..).map(|(_, want)| want) {
            match mem::replace(&mut want.stage, Stage::Away) {
                Stage::Judged(entry) if bytes < APPEND_BYTES => self.appending.push(*entry),
                stage => {
                    want.stage = stage;
                    break;
                }
            }
            bytes += want.header.length as usize;
        }
        if !self.appending.is_empty() {
            step.tasks.push(Task::Append(self.appending.clone()));
        }
    }
}
