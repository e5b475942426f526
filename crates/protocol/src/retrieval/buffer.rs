//! The download buffer: all that is in memory for the slots being retrieved (rules R1 to R3).
//!
//! New slots enter in order while there is room, and leave when they are durable. Each is gathered,
//! judged, and appended to the whole log. Slots that are ordered beyond the buffer take no memory.
//! *Recalled* slots, which were retrieved before and are wanted again (rule R8), have two smaller
//! budgets of their own, so that readers and repairs leave room for each other. One that only readers
//! want is not written. Repairs here and there would cut the damage into short runs, each with round
//! trips of its own, and would leave packs in the archive that each span most of the log.
//!
//! A coordinator deals its new slots to shards, and appends their leaves alone. A shard takes in only
//! what it is dealt, in any order (rule U8).
//!
//! When the whole log is cut back, the buffer starts afresh while tasks from before may still be
//! running. So the outcome of a task counts only for the slots that hold its ticket (rule R10).

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{FullBlock, Header, Leaf, Slot, Thresholds, ValidatorId};

use super::chunks::Chunks;
use super::judge::{Entry, Failure, Gathered, Judgement, Material};
use super::step::{Event, Step, Storage, Task};
use super::ticket::Ticket;
use crate::timer::Timer;
use crate::wire::dealing::Ordered;
use crate::wire::retrieval::path_bytes;

/// The budget for new slots: what a fast link brings while one slot waits for a late source and
/// then for its replacement. The outlines of judged batches can add a quarter.
pub const BUFFER_BYTES: usize = 256 << 20;
/// The budget for the slots that readers recall, and that for the other recalled ones.
pub const RECALL_BYTES: usize = 32 << 20;
/// The most that one recall takes.
pub const ONE_RECALL_BYTES: usize = RECALL_BYTES / 2;
/// The least that a slot is charged beyond its bytes, which bounds their number too.
const SLOT_BYTES: usize = 16 << 10;
/// A generous guess at what an answer adds to each chunk and its path.
const CHUNK_FRAMING_BYTES: usize = 128;
/// About the most that one task judges, so that several threads can share a range.
const JUDGE_BYTES: usize = 2 << 20;
/// About the most that one task appends.
const APPEND_BYTES: usize = 16 << 20;

/// About what it takes beyond a batch's bytes to download it as chunks: their paths and their framing.
pub fn download_overhead(thresholds: Thresholds) -> usize {
    thresholds.k * (path_bytes(thresholds) + CHUNK_FRAMING_BYTES)
}

/// What a slot is charged in the buffer beyond its bytes.
pub fn slot_bytes(thresholds: Thresholds) -> usize {
    // The paths of a tiny batch far outweigh it. If it is unclean, its slot may hold k chunks with
    // two paths each, and k + f chunks of recodings with one.
    let paths = 3 * thresholds.k + thresholds.f;
    SLOT_BYTES.max(paths * path_bytes(thresholds))
}

/// Who has taken a slot in.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Claim {
    Validator,
    Readers,
    /// Readers, whose budget it takes. A repair has come as far since, so they cannot give it up.
    Both,
    /// Readers that search for evidence. It takes the validator's budget, and no repair has come as far.
    Evidence,
    /// Restoring, for the batch's share. Otherwise it is like `Evidence`, but it need not be retrieved.
    Share,
    /// A shard's coordinator. It takes the budget for new slots, and is written like a repair.
    Coordinator,
}

struct Buffered {
    batch: Ordered,
    code: Thresholds,
    /// What it is charged.
    bytes: usize,
    claim: Claim,
    stage: Stage,
}

enum Stage {
    Gathering(Box<Chunks>),
    /// A shard is to report its leaf.
    Dealt,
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

pub struct DownloadBuffer {
    /// Those of the largest committee so far, by which every slot is charged.
    thresholds: Thresholds,
    /// Whether new slots are dealt to shards.
    pub deals: bool,
    slots: BTreeMap<Slot, Buffered>,
    /// The durable prefix. The new slots are from here to `admitted`.
    retrieved: Slot,
    admitted: Slot,
    new_bytes: usize,
    recalled_bytes: usize,
    readers_bytes: usize,
    /// The slots in [`Stage::Gathered`], with their material.
    gathered: Vec<Gathered>,
    /// The [`Task::Append`] that is under way, and its entries.
    appending: Option<(Ticket, Vec<Entry>)>,
    append_after: Duration,
    append_retry: Duration,
    /// The block that was needed last.
    block: Option<Arc<FullBlock>>,
}

impl DownloadBuffer {
    pub fn new(thresholds: Thresholds, retrieved: Slot, append_retry: Duration) -> Self {
        Self {
            thresholds,
            deals: false,
            slots: BTreeMap::new(),
            retrieved,
            admitted: retrieved,
            new_bytes: 0,
            recalled_bytes: 0,
            readers_bytes: 0,
            gathered: Vec::new(),
            appending: None,
            append_after: Duration::ZERO,
            append_retry,
            block: None,
        }
    }

    pub fn retrieved(&self) -> Slot {
        self.retrieved
    }

    pub fn is_appending(&self) -> bool {
        self.appending.is_some()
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
        let (new, used) =
            self.enter(self.admitted..ordered, (wanted, room), Claim::Validator, storage);
        self.admitted = self.admitted.plus(new.len() as u64);
        self.new_bytes += used;
        debug_assert!(self.new_bytes <= BUFFER_BYTES, "new slots exceed their budget");
        new
    }

    /// Takes in the start of `slots` again, unless that is under way or there is no room.
    pub fn recall(&mut self, slots: Range<Slot>, storage: &dyn Storage) -> Vec<(Slot, Header)> {
        let new = self.recall_as(Claim::Validator, slots.clone(), storage);
        for slot in (slots.start.0..slots.end.min(self.retrieved).0).map(Slot) {
            let Some(buffered) = self.slots.get_mut(&slot) else { break };
            buffered.claim = match buffered.claim {
                Claim::Readers | Claim::Both => Claim::Both,
                Claim::Validator | Claim::Evidence | Claim::Share => Claim::Validator,
                Claim::Coordinator => Claim::Coordinator,
            };
        }
        new
    }

    /// Whether the validator's own budget has room for another recall.
    pub fn has_room_to_recall(&self) -> bool {
        self.recalled_bytes <= ONE_RECALL_BYTES
    }

    /// Takes in the start of `slots` on the validator's budget.
    fn recall_as(
        &mut self,
        claim: Claim,
        slots: Range<Slot>,
        storage: &dyn Storage,
    ) -> Vec<(Slot, Header)> {
        let room = if self.has_room_to_recall() { ONE_RECALL_BYTES } else { 0 };
        let end = slots.end.min(self.retrieved);
        let (new, used) = self.enter(slots.start..end, (room, room), claim, storage);
        self.recalled_bytes += used;
        debug_assert!(self.recalled_bytes <= RECALL_BYTES, "recalled slots exceed their budget");
        new
    }

    /// The same on the budget of readers. The slots need not be retrieved (rules S8 and
    /// U7). A download that comes to such a slot waits until it has left, and takes it in anew.
    pub fn recall_for_readers(
        &mut self,
        slots: Range<Slot>,
        storage: &dyn Storage,
    ) -> Vec<(Slot, Header)> {
        let room = (RECALL_BYTES - self.readers_bytes).min(ONE_RECALL_BYTES);
        let (new, used) = self.enter(slots, (room, room), Claim::Readers, storage);
        self.readers_bytes += used;
        new
    }

    /// The entry of a new `slot` that is judged and not yet durable. It may stay so for long, as while the
    /// whole log has no room, and a recall cannot take the slot in meanwhile.
    pub fn judged_entry(&self, slot: Slot) -> Option<&Entry> {
        let entry = match &self.slots.get(&slot)?.stage {
            Stage::Judged(entry) => entry,
            Stage::Appending => self.appending.as_ref()?.1.iter().find(|it| it.slot() == slot)?,
            _ => return None,
        };
        Some(entry).filter(|it| !it.is_bare())
    }

    /// The batch at `slot`, while its leaf is awaited from a shard.
    pub fn dealt(&self, slot: Slot) -> Option<Ordered> {
        self.slots.get(&slot).filter(|it| matches!(it.stage, Stage::Dealt)).map(|it| it.batch)
    }

    /// Takes a shard's verdict on a dealt slot, if it is about the batch that was ordered there.
    pub fn take_leaf(&mut self, leaf: Leaf) {
        if let Some(Ordered { header, .. }) = self.dealt(leaf.slot).filter(|it| it.fits(&leaf)) {
            let (batch, outline, recoding, evidence, downloaded) = Default::default();
            let entry = Entry { header, leaf, batch, outline, recoding, evidence, downloaded };
            self.move_on([leaf.slot], || Stage::Judged(entry.clone().into()));
        }
    }

    /// At a shard, takes in a `batch` under this `code`. Says whether it was new, and there was room.
    pub fn take_deal(&mut self, batch: Ordered, code: Thresholds) -> bool {
        let room = BUFFER_BYTES.saturating_sub(self.new_bytes);
        let is_new = !self.slots.contains_key(&batch.slot);
        let charged = is_new.then(|| self.insert(batch, code, Claim::Coordinator, room)).flatten();
        charged.inspect(|bytes| self.new_bytes += bytes).is_some()
    }

    /// Drops such a batch if it is still being gathered. Says whether it did.
    pub fn forget_deal(&mut self, slot: Slot) -> bool {
        self.forget_as(Claim::Coordinator, slot)
    }

    /// Drops `slot` if it is still being gathered, and only for readers. Says whether it did.
    pub fn forget(&mut self, slot: Slot) -> bool {
        self.forget_as(Claim::Readers, slot)
    }

    /// The same if it is gathered only for its share.
    pub fn forget_share(&mut self, slot: Slot) -> bool {
        self.forget_as(Claim::Share, slot)
    }

    fn forget_as(&mut self, claim: Claim, slot: Slot) -> bool {
        let may_go = self
            .slots
            .get(&slot)
            .is_some_and(|it| it.claim == claim && matches!(it.stage, Stage::Gathering(_)));
        if may_go {
            self.remove_recalled(slot);
        }
        may_go
    }

    fn remove_recalled(&mut self, slot: Slot) {
        let Some(Buffered { bytes, claim, .. }) = self.slots.remove(&slot) else { return };
        match claim {
            Claim::Validator | Claim::Evidence | Claim::Share => self.recalled_bytes -= bytes,
            Claim::Readers | Claim::Both => self.readers_bytes -= bytes,
            Claim::Coordinator => self.new_bytes -= bytes,
        }
    }

    /// Takes in the unclean batch at `slot` again, for its chunks, unless that is under way or there
    /// is no room.
    pub fn recall_evidence(&mut self, slot: Slot, storage: &dyn Storage) -> Option<Header> {
        self.recall_as(Claim::Evidence, slot..slot.next(), storage).pop()?;
        self.gather_for_evidence(slot, Chunks::unclean())
    }

    /// The same for any ordered batch whose share is to be made.
    pub fn recall_share(&mut self, slot: Slot, storage: &dyn Storage) -> Option<Header> {
        let is_due = self.has_room_to_recall() && !self.slots.contains_key(&slot);
        let (batch, code) = is_due.then(|| storage.wanted_batch(slot))??;
        self.recalled_bytes += self.insert(batch, code, Claim::Share, ONE_RECALL_BYTES)?;
        self.gather_for_evidence(slot, Chunks::default())
    }

    fn gather_for_evidence(&mut self, slot: Slot, pass: Chunks) -> Option<Header> {
        let pass = pass.for_evidence(self.thresholds);
        let (header, _, chunks) = self.chunks(slot)?;
        *chunks = pass;
        Some(*header)
    }

    /// The slots that came in, and what they are charged.
    fn enter(
        &mut self,
        slots: Range<Slot>,
        (wanted, room): (usize, usize),
        claim: Claim,
        storage: &dyn Storage,
    ) -> (Vec<(Slot, Header)>, usize) {
        let (mut new, mut slot, mut used) = (Vec::new(), slots.start, 0);
        while slot < slots.end && used < wanted && !self.slots.contains_key(&slot) {
            if !self.block.as_ref().is_some_and(|block| block.block.contains(slot)) {
                self.block = storage.block_of(slot);
            }
            let found =
                self.block.as_ref().and_then(|it| Some((Ordered::of(it, slot)?, it.code())));
            let Some((batch, code)) = found else { break };
            let Some(bytes) = self.insert(batch, code, claim, room - used) else { break };
            new.push((slot, batch.header));
            used += bytes;
            slot = slot.next();
        }
        (new, used)
    }

    /// Returns what the slot is charged, unless that is more than there is `room` for.
    fn insert(
        &mut self,
        batch: Ordered,
        code: Thresholds,
        claim: Claim,
        room: usize,
    ) -> Option<usize> {
        let (slot, length) = (batch.slot, batch.header.length as usize);
        let is_dealt =
            self.deals && length > 0 && claim == Claim::Validator && slot >= self.retrieved;
        let (stage, held) =
            if is_dealt { (Stage::Dealt, 0) } else { (Stage::Gathering(Box::default()), length) };
        let bytes = Some(held + slot_bytes(self.thresholds)).filter(|it| *it <= room)?;
        self.slots.insert(slot, Buffered { batch, code, bytes, claim, stage });
        if length == 0 {
            self.gather(slot, Material::Chunks(Vec::new()));
        }
        Some(bytes)
    }

    /// The header at `slot`, while the batch is being gathered.
    pub fn gathering(&self, slot: Slot) -> Option<&Header> {
        let buffered = self.slots.get(&slot)?;
        matches!(buffered.stage, Stage::Gathering(_)).then_some(&buffered.batch.header)
    }

    /// The header at `slot`, its code and its chunks so far, while the batch is being gathered.
    pub(super) fn chunks(&mut self, slot: Slot) -> Option<(&Header, Thresholds, &mut Chunks)> {
        match self.slots.get_mut(&slot)? {
            Buffered { batch, code, stage: Stage::Gathering(chunks), .. } => {
                Some((&batch.header, *code, chunks))
            }
            _ => None,
        }
    }

    /// Ends the gathering at `slot`, if it is under way.
    pub(super) fn gather(&mut self, slot: Slot, material: Material) {
        if let Some(buffered) = self.slots.get_mut(&slot)
            && matches!(buffered.stage, Stage::Gathering(_))
        {
            buffered.stage = Stage::Gathered;
            let Buffered { batch: Ordered { header, kind, time, .. }, code, .. } = *buffered;
            self.gathered.push(Gathered { slot, header, code, kind, time, material });
        }
    }

    /// Takes what the task with this `ticket` has `found`. Slots without a verdict are gathered
    /// afresh, and returned.
    pub fn judged(
        &mut self,
        ticket: &Ticket,
        found: Vec<Judgement>,
        step: &mut Step,
    ) -> Vec<Failed> {
        let (mut failed, mut recalled) = (Vec::new(), Vec::new());
        for Judgement { slot, entry } in found {
            let buffered = self
                .slots
                .get_mut(&slot)
                .filter(|it| matches!(&it.stage, Stage::Judging(of) if of == ticket));
            let Some(buffered) = buffered else { continue };
            assert!(
                entry.as_ref().ok().is_none_or(
                    |entry| entry.slot() == slot && entry.header == buffered.batch.header
                ),
                "a verdict is for the header that was ordered at its slot"
            );
            let is_recalled = slot < self.retrieved || buffered.claim != Claim::Validator;
            match entry {
                Ok(entry) if is_recalled => recalled.push(entry),
                Ok(entry) => buffered.stage = Stage::Judged(Box::new(entry)),
                Err(failure) => {
                    let mut pass = match failure {
                        Failure::Unclean => Chunks::unclean(),
                        Failure::FalseRecoding(claim) => Chunks::refuting(claim),
                        Failure::FalseBytes(_) => Chunks::default(),
                    };
                    if buffered.claim == Claim::Share {
                        pass = pass.for_evidence(self.thresholds);
                    }
                    buffered.stage = Stage::Gathering(Box::new(pass));
                    failed.push(Failed { slot, header: buffered.batch.header, failure });
                }
            }
        }
        if !recalled.is_empty() {
            self.repair(&recalled, step);
            step.events.push(Event::Recalled(recalled));
        }
        failed
    }

    /// Hands out the writing of those `recalled` entries that the validator wants, and drops the others.
    fn repair(&mut self, recalled: &[Entry], step: &mut Step) {
        let mut wanted = Vec::new();
        for entry in recalled {
            match self.slots.get(&entry.slot()).map(|it| it.claim) {
                Some(Claim::Validator | Claim::Both | Claim::Coordinator) => {
                    wanted.push(entry.clone())
                }
                Some(Claim::Readers | Claim::Evidence | Claim::Share) | None => {
                    self.remove_recalled(entry.slot())
                }
            }
        }
        if !wanted.is_empty() {
            let slots = Vec::from_iter(wanted.iter().map(Entry::slot));
            let ticket = step.start(Task::Repair(wanted));
            self.move_on(slots, || Stage::Repairing(ticket.clone()));
        }
    }

    fn move_on(&mut self, slots: impl IntoIterator<Item = Slot>, stage: impl Fn() -> Stage) {
        for slot in slots {
            self.slots.entry(slot).and_modify(|buffered| buffered.stage = stage());
        }
    }

    /// The task with this `ticket` has tried to repair `slots`.
    pub fn repaired(&mut self, ticket: &Ticket, slots: &[Slot]) {
        for slot in slots {
            if let Some(Buffered { stage: Stage::Repairing(of), .. }) = self.slots.get(slot)
                && of == ticket
            {
                self.remove_recalled(*slot);
            }
        }
    }

    /// Goes on from `durable` slots, since the whole log was cut back or has adopted slots.
    pub fn start_afresh(&mut self, durable: Slot) {
        *self =
            Self { deals: self.deals, ..Self::new(self.thresholds, durable, self.append_retry) };
    }

    /// Takes its slots in anew, since from now on it `deals` them or has stopped to.
    pub fn begin_again(&mut self, deals: bool) {
        let fresh = Self { deals, ..Self::new(self.thresholds, self.retrieved, self.append_retry) };
        let earlier = mem::replace(self, fresh);
        self.take_over(earlier);
    }

    /// Has a new buffer wait for the append of an `earlier` one, whose slots must still be announced.
    pub fn take_over(&mut self, mut earlier: Self) {
        earlier.slots.retain(|_, it| matches!(it.stage, Stage::Appending));
        self.admitted = self.retrieved.plus(earlier.slots.len() as u64);
        self.new_bytes = earlier.slots.values().map(|it| it.bytes).sum();
        (self.slots, self.appending) = (earlier.slots, earlier.appending);
    }

    pub fn forget_words_of(&mut self, seat: ValidatorId) {
        for buffered in self.slots.values_mut() {
            if let Stage::Gathering(chunks) = &mut buffered.stage {
                chunks.forget_words_of(seat);
            }
        }
    }

    /// After the task with this `ticket`, the whole log has `durable` slots. Only now do they count
    /// as retrieved (rule R3).
    pub fn appended(&mut self, now: Duration, ticket: &Ticket, durable: Slot, step: &mut Step) {
        let Some((_, mut entries)) = self.appending.take_if(|(of, _)| of == ticket) else { return };
        for entry in entries.split_off(entries.partition_point(|entry| entry.slot() < durable)) {
            self.append_after = now + self.append_retry;
            if let Some(buffered) = self.slots.get_mut(&entry.slot()) {
                buffered.stage = Stage::Judged(Box::new(entry));
            }
        }
        for entry in &entries {
            assert_eq!(entry.slot(), self.retrieved, "the retrieved prefix has no gaps (rule R3)");
            self.new_bytes -= self.slots.remove(&entry.slot()).map_or(0, |it| it.bytes);
            self.retrieved = entry.slot().next();
        }
        if !entries.is_empty() {
            step.events.push(Event::Retrieved(entries));
        }
    }

    /// Hands out the judging and the writing that can be done.
    pub fn poll(&mut self, timer: &mut Timer, step: &mut Step) {
        let (mut task, mut bytes) = (Vec::new(), 0);
        for gathered in mem::take(&mut self.gathered) {
            bytes += gathered.header.length as usize;
            task.push(gathered);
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

    fn judge(&mut self, gathered: Vec<Gathered>, step: &mut Step) {
        let slots = Vec::from_iter(gathered.iter().map(|it| it.slot));
        let ticket = step.start(Task::Judge(gathered));
        self.move_on(slots, || Stage::Judging(ticket.clone()));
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
            bytes += if self.deals { 0 } else { buffered.batch.header.length as usize };
        }
        if !entries.is_empty() {
            self.appending = Some((step.start(Task::Append(entries.clone())), entries));
        }
    }
}
