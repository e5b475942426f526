//! The download buffer: all that is in memory for the slots being retrieved (rules R1 to R3).
//!
//! New slots enter in order while there is room, and leave when they are durable. Each is gathered,
//! judged, and appended to the whole log. Slots that are ordered beyond the buffer take no memory.
//! *Recalled* slots are wanted out of turn, and are not appended: they were retrieved before (rule R8),
//! or the validator restores its chunk of them (rule S7). They have a smaller budget of their own.
//!
//! When the whole log is cut back, the buffer starts afresh while tasks from before may still be
//! running. So the outcome of a task counts only for the slots that hold its ticket (rule R10).

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{FullBlock, Header, Slot, Thresholds};

use super::chunks::Chunks;
use super::judge::{Entry, Failure, Gathered, Judgement, Material};
use super::step::{Event, Step, Storage, Task};
use super::ticket::Ticket;
use crate::timer::Timer;
use crate::wire::retrieval::path_bytes;

/// The budget for new slots: what a fast link brings while one slot waits for a late source and
/// then for its replacement.
pub const BUFFER_BYTES: usize = 256 << 20;
/// The budget for recalled slots. One recall takes at most half.
const RECALL_BYTES: usize = 32 << 20;
/// The least that a slot is charged beyond its bytes, which bounds their number too.
const SLOT_BYTES: usize = 16 << 10;
/// About the most that one task judges, so that several threads can share a range.
const JUDGE_BYTES: usize = 2 << 20;
/// About the most that one task appends.
const APPEND_BYTES: usize = 16 << 20;

struct Buffered {
    header: Header,
    is_recalled: bool,
    /// What it takes of its budget.
    charge: usize,
    stage: Stage,
}

enum Stage {
    Gathering(Chunks),
    /// Its material waits for the next poll.
    Gathered,
    /// This [`Task::Judge`] has it.
    Judging(Ticket),
    Judged(Box<Entry>),
    /// The [`Task::Append`] has it.
    Appending,
    /// This [`Task::Repair`] has it.
    Repairing(Ticket),
}

/// A slot that got no verdict, so that it must be gathered again.
pub struct Failed {
    pub slot: Slot,
    pub header: Header,
    pub failure: Failure,
}

#[derive(Default)]
pub struct DownloadBuffer {
    slots: BTreeMap<Slot, Buffered>,
    /// The durable prefix. The new slots are from here to `admitted`.
    retrieved: Slot,
    admitted: Slot,
    new_bytes: usize,
    recalled_bytes: usize,
    /// What a slot is charged beyond its bytes: at least the paths of k chunks, in case it is unclean.
    slot_bytes: usize,
    /// The slots in [`Stage::Gathered`], with their material.
    gathered: Vec<(Slot, Material)>,
    /// The [`Task::Append`] that is under way, and its entries.
    appending: Option<(Ticket, Vec<Entry>)>,
    append_after: Duration,
    append_retry: Duration,
    /// The block that was needed last.
    block: Option<Arc<FullBlock>>,
}

impl DownloadBuffer {
    pub fn new(thresholds: Thresholds, retrieved: Slot, append_retry: Duration) -> Self {
        let slot_bytes = SLOT_BYTES.max(2 * thresholds.k * path_bytes(thresholds));
        Self { retrieved, admitted: retrieved, slot_bytes, append_retry, ..Self::default() }
    }

    /// The slots before this are retrieved, or on their way there.
    pub fn admitted(&self) -> Slot {
        self.admitted
    }

    pub fn contains(&self, slot: Slot) -> bool {
        self.slots.contains_key(&slot)
    }

    pub fn retrieved(&self) -> Slot {
        self.retrieved
    }

    /// Takes in new slots before `ordered`, as far as there are room and blocks. It stops after about
    /// as many bytes as are `wanted`.
    pub fn admit(
        &mut self,
        ordered: Slot,
        wanted: usize,
        storage: &dyn Storage,
    ) -> Vec<(Slot, Header)> {
        let room = BUFFER_BYTES.saturating_sub(self.new_bytes);
        let (new, used) = self.enter(self.admitted..ordered, (wanted, room), false, storage);
        self.admitted = self.admitted.plus(new.len() as u64);
        self.new_bytes += used;
        debug_assert!(self.new_bytes <= BUFFER_BYTES, "new slots exceed their budget");
        new
    }

    /// Takes in the start of `slots` out of turn, unless that is under way or there is no room.
    pub fn recall(&mut self, slots: Range<Slot>, storage: &dyn Storage) -> Vec<(Slot, Header)> {
        let room = if self.recalled_bytes <= RECALL_BYTES / 2 { RECALL_BYTES / 2 } else { 0 };
        self.recall_within(room, slots, storage)
    }

    /// Recalls `slot` within the first half of the budget, so that no reader has to wait for room.
    pub fn recall_if_idle(&mut self, slot: Slot, storage: &dyn Storage) -> Vec<(Slot, Header)> {
        let room = (RECALL_BYTES / 2).saturating_sub(self.recalled_bytes);
        self.recall_within(room, slot..slot.next(), storage)
    }

    fn recall_within(
        &mut self,
        room: usize,
        slots: Range<Slot>,
        storage: &dyn Storage,
    ) -> Vec<(Slot, Header)> {
        let (new, used) = self.enter(slots, (room, room), true, storage);
        self.recalled_bytes += used;
        debug_assert!(self.recalled_bytes <= RECALL_BYTES, "recalled slots exceed their budget");
        new
    }

    /// The slots that came in, and what they are charged.
    fn enter(
        &mut self,
        slots: Range<Slot>,
        (wanted, room): (usize, usize),
        is_recalled: bool,
        storage: &dyn Storage,
    ) -> (Vec<(Slot, Header)>, usize) {
        let (mut new, mut slot, mut used) = (Vec::new(), slots.start, 0);
        while slot < slots.end && used < wanted && !self.slots.contains_key(&slot) {
            if !self.block.as_ref().is_some_and(|block| block.block.contains(slot)) {
                self.block = storage.block_of(slot);
            }
            let header = self.block.as_ref().and_then(|block| block.header(slot)).copied();
            let Some(header) = header else { break };
            let charge = header.length as usize + self.slot_bytes;
            if used + charge > room {
                break;
            }
            let stage = Stage::Gathering(Chunks::first_pass());
            self.slots.insert(slot, Buffered { header, is_recalled, charge, stage });
            if header.length == 0 {
                self.gather(slot, Material::Chunks(Vec::new()));
            }
            new.push((slot, header));
            used += charge;
            slot = slot.next();
        }
        (new, used)
    }

    /// The header at `slot`, while the batch is being gathered.
    pub fn gathering(&self, slot: Slot) -> Option<&Header> {
        let buffered = self.slots.get(&slot)?;
        matches!(buffered.stage, Stage::Gathering(_)).then_some(&buffered.header)
    }

    /// The header at `slot` and its chunks so far, while the batch is being gathered.
    pub(super) fn chunks(&mut self, slot: Slot) -> Option<(&Header, &mut Chunks)> {
        match self.slots.get_mut(&slot)? {
            Buffered { header, stage: Stage::Gathering(chunks), .. } => Some((header, chunks)),
            _ => None,
        }
    }

    /// Ends the gathering at `slot`, if it is under way.
    pub(super) fn gather(&mut self, slot: Slot, material: Material) {
        if let Some(buffered) = self.slots.get_mut(&slot)
            && matches!(buffered.stage, Stage::Gathering(_))
        {
            buffered.stage = Stage::Gathered;
            self.gathered.push((slot, material));
        }
    }

    /// Takes what the task with this `ticket` has found. Slots without a verdict are gathered afresh,
    /// and returned.
    pub fn judged(
        &mut self,
        ticket: &Ticket,
        found: Vec<Judgement>,
        step: &mut Step,
    ) -> Vec<Failed> {
        let (mut failed, mut recalled) = (Vec::new(), Vec::new());
        for Judgement { slot, entry } in found {
            let waits =
                |it: &&mut Buffered| matches!(&it.stage, Stage::Judging(of) if of == ticket);
            let Some(buffered) = self.slots.get_mut(&slot).filter(waits) else { continue };
            assert!(
                entry.iter().all(|entry| entry.slot() == slot && entry.header == buffered.header),
                "a verdict is for the header that was ordered at its slot"
            );
            match entry {
                Ok(entry) if buffered.is_recalled => recalled.push(entry),
                Ok(entry) => buffered.stage = Stage::Judged(Box::new(entry)),
                Err(failure) => {
                    buffered.stage = Stage::Gathering(match failure {
                        Failure::Unclean => Chunks::second_pass(),
                        Failure::FalseBytes(_) => Chunks::first_pass(),
                    });
                    failed.push(Failed { slot, header: buffered.header, failure });
                }
            }
        }
        if !recalled.is_empty() {
            let repair = step.start(Task::Repair(recalled.clone()));
            for entry in &recalled {
                self.set_stage(entry.slot(), Stage::Repairing(repair.clone()));
            }
            step.events.push(Event::Recalled(recalled));
        }
        failed
    }

    /// The task with this `ticket` has tried to repair `slots`.
    pub fn repaired(&mut self, ticket: &Ticket, slots: &[Slot]) {
        for slot in slots {
            if let Some(Buffered { charge, stage: Stage::Repairing(of), .. }) = self.slots.get(slot)
                && of == ticket
            {
                self.recalled_bytes -= charge;
                self.slots.remove(slot);
            }
        }
    }

    pub fn is_appending(&self) -> bool {
        self.appending.is_some()
    }

    /// Starts afresh, because the whole log has `durable` slots by no doing of this buffer: it has found
    /// its own end damaged, or has adopted slots from the archive.
    pub fn restart_at(&mut self, durable: Slot) {
        let Self { slot_bytes, append_retry, .. } = *self;
        *self = Self {
            retrieved: durable,
            admitted: durable,
            slot_bytes,
            append_retry,
            ..Self::default()
        };
    }

    /// The task with this `ticket` has left the whole log with `durable` slots. Only now do they count
    /// as retrieved (rule R3).
    pub fn appended(&mut self, now: Duration, ticket: &Ticket, durable: Slot, step: &mut Step) {
        let Some((_, mut entries)) = self.appending.take_if(|(of, _)| of == ticket) else { return };
        for entry in entries.split_off(entries.partition_point(|entry| entry.slot() < durable)) {
            self.append_after = now + self.append_retry;
            self.set_stage(entry.slot(), Stage::Judged(Box::new(entry)));
        }
        for entry in &entries {
            assert_eq!(entry.slot(), self.retrieved, "the retrieved prefix has no gaps (rule R3)");
            self.new_bytes -= self.slots.remove(&entry.slot()).map_or(0, |it| it.charge);
            self.retrieved = entry.slot().next();
        }
        if !entries.is_empty() {
            step.events.push(Event::Retrieved(entries));
        }
    }

    /// Hands out the judging and the writing that can be done.
    pub fn poll(&mut self, timer: &mut Timer, step: &mut Step) {
        let (mut task, mut bytes) = (Vec::new(), 0);
        for (slot, material) in mem::take(&mut self.gathered) {
            let header = self.slots[&slot].header;
            bytes += header.length as usize;
            task.push(Gathered { slot, header, material });
            if bytes >= JUDGE_BYTES {
                self.judge(mem::take(&mut task), step);
                bytes = 0;
            }
        }
        if !task.is_empty() {
            self.judge(task, step);
        }
        if self.appending.is_none() && timer.reached(self.append_after) {
            self.append(step);
        }
    }

    fn judge(&mut self, task: Vec<Gathered>, step: &mut Step) {
        let slots = Vec::from_iter(task.iter().map(|it| it.slot));
        let ticket = step.start(Task::Judge(task));
        slots.into_iter().for_each(|slot| self.set_stage(slot, Stage::Judging(ticket.clone())));
    }

    fn append(&mut self, step: &mut Step) {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for buffered in self.slots.range_mut(self.retrieved..).map(|(_, buffered)| buffered) {
            match mem::replace(&mut buffered.stage, Stage::Appending) {
                Stage::Judged(entry) if bytes < APPEND_BYTES => entries.push(*entry),
                stage => {
                    buffered.stage = stage;
                    break;
                }
            }
            bytes += buffered.header.length as usize;
        }
        if !entries.is_empty() {
            self.appending = Some((step.start(Task::Append(entries.clone())), entries));
        }
    }

    fn set_stage(&mut self, slot: Slot, stage: Stage) {
        self.slots.get_mut(&slot).expect("a slot stays while a task has it").stage = stage;
    }
}
