//! Retrieval's view of the stores: its quick reads, its tasks, and what its events mean to them.
//!
//! A read that fails is passed on as "not now", after which retrieval, a peer or a reader looks
//! elsewhere or asks again. Nothing is concluded from it: only a leaf that was read makes a batch
//! invalid, and only the stores say what is lost. They also raise the alarm.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use tidelog_core::{
    BlockNumber, CheckpointProof, Chunk, Digest, Encoding, FullBlock, Header, Leaf, Peer, Slot,
    Thresholds, ValidatorId, chunk_size, codec, merkle,
};
use tidelog_protocol::retrieval::{Certified, Entry, Evidence, Fetched, Outcome, Storage, Task};
use tidelog_protocol::wire::dealing::Ordered;
use tidelog_protocol::wire::retrieval::{
    Answer, BatchName, Form, Holding, Question, Recoded, share_weight,
};
use tidelog_protocol::{Summary, VotingState};
use tidelog_store::{Accused, AtHand, BlockSource, Error, Held, Judged, OwedBatch, Store};

use super::archive_cost::{ArchiveCost, waits_for_archive};
use super::entries::{clean_bytes, entry_of, log_entry, share_of};

/// How far repairs may take the whole log over its budget. Those that began while it had room fit, and are not
/// downloaded in vain. Repairs that readers have begun would go on however full it is.
const REPAIR_OVERSHOOT: u64 = 32 << 20;

/// One validator's or mirror's stores, as retrieval uses them. Every method blocks, and any thread may call it.
#[derive(Clone)]
pub struct LogStores {
    store: Arc<Store>,
    at_hand: AtHand,
    me: Peer,
    /// Whether the last write failed. Retrieval repeats it until it works, but one warning will do.
    failing: Arc<AtomicBool>,
    /// Why the last append failed, if it did, and how long the whole log was then.
    failed_append: Arc<Mutex<Option<(String, Slot)>>>,
    /// How far ordering last said that a loss of chunks reaches.
    restore_to: Arc<Mutex<Slot>>,
}

impl LogStores {
    /// The view of `store`.
    pub fn new(store: Arc<Store>) -> Self {
        let me = store.me();
        let (failing, failed_append, restore_to) = Default::default();
        Self { at_hand: AtHand::of(&store), store, me, failing, failed_append, restore_to }
    }

    /// The same stores, for a validator that does or does not leave the log to others (rule S8).
    #[must_use]
    pub fn with_vote_only(self, vote_only: bool) -> Self {
        self.store.set_vote_only(vote_only);
        self
    }

    /// Whether the validator downloads only what it must restore.
    pub fn is_vote_only(&self) -> bool {
        self.store.is_vote_only()
    }

    /// Takes note of how far ordering says that a loss of chunks reaches.
    pub fn note_summary(&self, summary: &Summary) {
        // While the block that ended an old restoration is not at hand, ordering names the newest.
        let listed = summary.restore_block.and_then(|block| self.store.owed_end(block));
        *self.restore_to.lock() = summary.restore_to.min(listed.unwrap_or(Slot(u64::MAX)));
        // Until it votes, it may yet find that its disk is an old one.
        if let (VotingState::Voting, Some(block)) = (summary.state, summary.restore_block) {
            self.store.owe_shares_up_to(block, summary.restore_to);
        }
    }

    /// How long its prefix may have been before a loss (rule O8). Damage within the prefix or in the
    /// archive does not shorten it, and may take hours to be searched for and repaired.
    pub fn prefix_before_loss(&self) -> Slot {
        self.store.health().lost_up_to.max(*self.restore_to.lock())
    }

    /// For how many slots it may owe a share that it cannot produce (rule S7). The stores
    /// can be a moment ahead of `retrieved`, or have just been cut back, so the lesser counts.
    pub fn unrestored(&self, summary: &Summary, retrieved: Slot) -> u64 {
        let (retrieved, health) = (retrieved.min(self.store.log().len()), self.store.health());
        let is_listed = summary.restore_block.is_some_and(|block| block <= health.owed_up_to);
        let voted = if is_listed { 0 } else { summary.restore_to.0 };
        // Until the search and ordering have said how far a loss reaches, it counts as one slot. So does
        // whatever cannot be read.
        let is_unsure = health.is_searching
            || health.has_failed_reads
            || self.store.chunk_losses() > summary.chunk_losses;
        voted.max(health.lost_slots(retrieved)).max(is_unsure.into())
    }

    /// A block that its next start needs, that was found damaged, and that ordering has yet to write again.
    pub fn lost_recent_block(&self, summary: &Summary) -> Option<BlockNumber> {
        self.store.blocks().lost_decisions().pop().filter(|it| *it >= summary.first_needed_block)
    }

    /// Why the whole log cannot be appended to, until it has grown. A repair or a backfill that fails
    /// shows as what is still to be fetched.
    pub fn append_failure(&self) -> Option<String> {
        let (why, length) = self.failed_append.lock().clone()?;
        (self.store.log().len() <= length).then_some(why)
    }

    /// The stores themselves.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// The same without the archive.
    pub fn at_hand(&self) -> &AtHand {
        &self.at_hand
    }

    /// Whether `task` is a peer's request that is likely to wait for the archive.
    pub(super) fn waits_for_archive(&self, task: &Task) -> bool {
        let (form, slots) = match task {
            Task::Serve(_, Question::Batches { form, slots, .. }) => (form, slots),
            Task::Serve(_, Question::Shares { slots, .. }) => (&Form::Whole, slots),
            Task::Serve(
                _,
                Question::Blocks { first: number, .. } | Question::BlockHash(number),
            ) => {
                return self.store.blocks().may_be_archived(*number);
            }
            Task::Serve(_, Question::Leaf { slot, .. }) => {
                return *slot < self.store.log().indexed_from();
            }
            _ => return false,
        };
        if slots.iter().any(|slot| *slot < self.at_hand.archived_below()) {
            return true;
        }
        slots.iter().any(|slot| match self.at_hand.block_of(*slot) {
            Ok(block) => match block.as_ref().and_then(|it| it.header(*slot)) {
                Some(header) => waits_for_archive(&self.store, *form, *slot, header),
                None => self.store.may_have_inherited(*slot),
            },
            Err(_) => true,
        })
    }

    /// Does `task`.
    pub fn perform(&self, task: Task) -> Outcome {
        match task {
            Task::Serve(peer, question) => {
                Outcome::Served(peer, self.answer(question).unwrap_or(Answer::Nothing))
            }
            Task::LookUp(wanted) => {
                let look_up = |(slot, header)| {
                    let own = self.look_up(slot, &header);
                    let is_unclean = matches!(own, Holding::Invalid(_) | Holding::Mended(..));
                    let holdings =
                        [own].into_iter().chain(self.full_share(slot, &header, is_unclean));
                    holdings.map(move |held| (slot, held))
                };
                Outcome::LookedUp(wanted.into_iter().flat_map(look_up).collect())
            }
            Task::Judge(gathered) => {
                let verdicts = gathered.into_iter().map(|it| it.judge(self.me));
                Outcome::Judged(verdicts.collect())
            }
            Task::Append(entries) => Outcome::Appended(self.append(&entries)),
            Task::Repair(entries) => {
                self.repair(&entries);
                Outcome::Repaired(entries.iter().map(Entry::slot).collect())
            }
            Task::KeepShares(fetched) => {
                let slots = fetched.iter().map(Fetched::slot).collect();
                for fetched in fetched {
                    let slot = fetched.slot();
                    let code = self.code(slot);
                    if let Some(chunks) = fetched.into_share(self.me.chunk_under(code), code) {
                        self.store.keep_share(slot, chunks);
                    }
                }
                Outcome::KeptShares(slots)
            }
            Task::Backfill(blocks) => {
                Outcome::Backfilled(self.wrote(self.store.blocks().backfill(&blocks)))
            }
            Task::Survey(slots, with_leaves) => Outcome::Surveyed(slots, Vec::new(), with_leaves),
            Task::FindBare(slots) => {
                let bare = |slot| match self.store.log().has_only_leaf(slot).ok()? {
                    true => Ordered::of(&*self.stored_block_of(slot)?, slot).map(Some),
                    false => Some(None),
                };
                let found = Vec::from_iter(slots.into_iter().map(bare));
                let is_complete = found.iter().all(Option::is_some);
                Outcome::FoundBare(found.into_iter().flatten().flatten().collect(), is_complete)
            }
        }
    }

    /// The entry at `slot`, if the whole log has it whole. If it is retrieved but not whole, an
    /// [`Input::Recall`](tidelog_protocol::retrieval::Input::Recall) brings it back.
    pub fn read(&self, slot: Slot) -> Option<Entry> {
        let Held::Whole(stored) = or_later(self.store.log().read(slot))? else { return None };
        entry_of(stored)
    }

    /// A leaver's chunk of `slot` with its number: as it was stored, or coded again, or else what thinning has left of it
    /// (rules H12 and H15). Of a full share it gives the one whose `turn` it is. Without the slot's block, it goes by the
    /// `digest` of the header.
    pub fn own_share(
        &self,
        slot: Slot,
        digest: &Digest,
        turn: u16,
    ) -> Option<(ValidatorId, Chunk)> {
        let (seat, code) = (self.me.seat()?, self.code(slot));
        let own = code.chunk_of(seat);
        let Some(header) = self.ordered_header(slot) else {
            return Some((own, or_later(self.store.recent_chunk(digest))?));
        };
        let stored = or_later(self.store.chunk(&header, slot));
        let share = stored.clone().filter(|it| it.clone().has_both_paths(code, &header, own));
        match share.or_else(|| self.code_share(seat, slot, &header)).or(stored) {
            Some(chunk) => Some((own, chunk)),
            None => {
                let full = self.store.full_share(slot).ok()?;
                full.get(usize::from(turn).checked_rem(full.len())?).cloned()
            }
        }
    }

    /// The proof of `slot`, if `certified` covers it and lies within the whole log.
    pub fn prove(&self, slot: Slot, certified: &Certified) -> Option<CheckpointProof> {
        let (log, checkpoint) = (self.store.log(), certified.checkpoint);
        let (path, leaf) = (or_later(log.path(slot, checkpoint.slots))?, or_later(log.leaf(slot))?);
        Some(CheckpointProof { checkpoint, acks: certified.acks.clone(), leaf, path })
    }

    fn answer(&self, question: Question) -> Option<Answer> {
        let log = self.store.log();
        Some(match question {
            Question::Batches { form, slots, bytes } => {
                let (mut room, mut cost) = (bytes as usize, ArchiveCost::default());
                let holding = |slot| {
                    let header = self.header_to_serve(slot, &mut cost)?;
                    room = room.checked_sub(form.weight(self.code(slot), &header))?;
                    match form {
                        _ if self.me.is_mirror() && form != Form::Whole => None,
                        _ if !cost.allows(&self.store, form, slot, &header) => None,
                        Form::Whole => self.whole(slot, &header).map(Holding::Whole),
                        Form::FullShare(place) => {
                            let is_unclean =
                                or_later(log.judged(slot)).is_some_and(|it| it != Judged::Clean);
                            self.full_share(slot, &header, is_unclean).nth(place.into())
                        }
                        _ => Some(self.chunk(form, slot, &header)),
                    }
                };
                let holdings = slots.into_iter().map(holding);
                Answer::Holdings(holdings.map(|held| held.unwrap_or(Holding::Missing)).collect())
            }
            Question::Shares { seat, slots, bytes } => {
                let (mut room, mut cost) = (bytes as usize, ArchiveCost::default());
                let share = |slot| {
                    let header = self.ordered_header(slot)?;
                    room = room.checked_sub(share_weight(self.code(slot), &header))?;
                    let may_read = cost.allows(&self.store, Form::Whole, slot, &header);
                    may_read.then(|| self.code_share(seat, slot, &header))?
                };
                let shares = slots.into_iter().map(share);
                Answer::Holdings(
                    shares.map(|it| it.map_or(Holding::Missing, Holding::Chunk)).collect(),
                )
            }
            Question::Unordered { names, bytes } => {
                let (mut room, code) = (bytes as usize, self.store.sizes().newest());
                // A false length ends the work, so that little more is read than was asked for.
                let holding = |name: BatchName| {
                    room = room.checked_sub(name.weight(code))?;
                    let Some(chunk) = or_later(self.store.recent_chunk(&name.header)) else {
                        return Some(Holding::Missing);
                    };
                    (chunk.data.len() == chunk_size(code, name.length))
                        .then(|| Holding::Chunk(chunk.without_row_path()))
                };
                Answer::Holdings(names.into_iter().map(holding).collect::<Option<_>>()?)
            }
            Question::Blocks { first, last } => self.blocks(first, last, true),
            Question::BlockHash(number) => {
                Answer::BlockHash(self.stored_block(number)?.block.hash())
            }
            Question::Leaf { slot, slots } => {
                let path = or_later(log.path(slot, slots))?;
                Answer::Leaf(or_later(log.leaf(slot))?, path)
            }
        })
    }

    /// The answer about these blocks, for a peer that `can_complete` abridged ones or not.
    pub(super) fn blocks(
        &self,
        first: BlockNumber,
        last: BlockNumber,
        can_complete: bool,
    ) -> Answer {
        let blocks = (first.0..=last.0).rev().map_while(|it| self.stored_block(BlockNumber(it)));
        Answer::of_blocks(blocks, can_complete)
    }

    fn stored_block(&self, number: BlockNumber) -> Option<Arc<FullBlock>> {
        or_later(self.store.blocks().get(number))
    }

    /// The block that holds `slot`. Unlike [`Storage::block_of`], it waits for the archive.
    pub(super) fn stored_block_of(&self, slot: Slot) -> Option<Arc<FullBlock>> {
        or_later(self.store.blocks().containing(slot))
    }

    fn code(&self, slot: Slot) -> Thresholds {
        self.store.sizes().at(slot)
    }

    fn ordered_header(&self, slot: Slot) -> Option<Header> {
        self.stored_block_of(slot)?.header(slot).copied()
    }

    /// An archive that has outlived the disk serves before the blocks are back (rule S10).
    fn header_to_serve(&self, slot: Slot, cost: &mut ArchiveCost) -> Option<Header> {
        self.ordered_header(slot).or_else(|| {
            let may_look = self.store.may_have_inherited(slot) && cost.charge(&self.store, slot);
            may_look.then(|| or_later(self.store.archived_header(slot)))?
        })
    }

    /// Keeps the promise of rule S1: the chunk as it was stored, or else coded again from the batch.
    /// Of an unclean batch, it gives its verdict instead of coding (rule R6).
    fn chunk(&self, form: Form, slot: Slot, header: &Header) -> Holding {
        let Peer::Validator(me) = self.me else { return Holding::Missing };
        let code = self.code(slot);
        let owner = form.owner(code.chunk_of(me));
        let stored = (owner == code.chunk_of(me))
            .then(|| or_later(self.store.chunk(header, slot)))
            .flatten();
        let stored =
            if form == Form::Unclean { stored } else { stored.map(Chunk::without_row_path) };
        // The usual request is answered without a look at the log.
        let is_usual = form == Form::Chunk && stored.is_some();
        let log = self.store.log();
        match (if is_usual { None } else { or_later(log.judged(slot)) }, stored) {
            (Some(Judged::Invalid), stored) => return Holding::Invalid(stored),
            (Some(Judged::Mended), stored) => {
                let recoding = (form == Form::Unclean).then(|| self.recoded(slot));
                return Holding::Mended(stored, recoding.flatten());
            }
            (_, Some(chunk)) => return Holding::Chunk(chunk),
            (_, None) => {}
        }
        let may_code = matches!(form, Form::ChunkOf(_)) && code.contains(owner);
        let Some(bytes) = may_code.then(|| self.whole(slot, header)).flatten() else {
            return Holding::Missing;
        };
        Holding::Chunk(Encoding::of(code, &bytes).chunk_without_row_path(owner))
    }

    fn recoded(&self, slot: Slot) -> Option<Box<Recoded>> {
        let log = self.store.log();
        let (leaf, recoding) = (or_later(log.leaf(slot))?, or_later(log.recoding(slot))?);
        Some(Box::new(Recoded { leaf: leaf.hash(), recoding: *recoding }))
    }

    /// The chunk of `seat` with both paths, if the batch is here whole and codes to both roots (rule S7).
    fn code_share(&self, seat: ValidatorId, slot: Slot, header: &Header) -> Option<Chunk> {
        let bytes =
            self.store.sizes().largest().contains(seat).then(|| self.whole(slot, header))??;
        share_of(seat, self.code(slot), header, &bytes)
    }

    /// The k chunks by which it has found that the batch `is_unclean`, or else those of its full share (rule H10).
    fn full_share(
        &self,
        slot: Slot,
        header: &Header,
        is_unclean: bool,
    ) -> impl Iterator<Item = Holding> + use<> {
        let chunks = match is_unclean.then(|| or_later(self.store.log().read(slot))).flatten() {
            Some(Held::Whole(entry)) if !entry.chunks.is_empty() => entry.chunks,
            _ if self.store.has_chunk(header) => Vec::new(),
            _ => self.store.full_share(slot).unwrap_or_default(),
        };
        chunks.into_iter().map(|(owner, chunk)| Holding::FullShare(owner, chunk))
    }

    /// The batch, unless it is known to be unclean.
    fn whole(&self, slot: Slot, header: &Header) -> Option<Bytes> {
        match or_later(self.store.log().read(slot)) {
            Some(Held::Whole(entry)) => clean_bytes(entry),
            _ => (self.me == header.lane.into())
                .then(|| or_later(self.store.own_batch(&header.root)))?,
        }
    }

    fn look_up(&self, slot: Slot, header: &Header) -> Holding {
        if self.has_judged_invalid(slot, header) {
            return Holding::Invalid(or_later(self.store.chunk(header, slot)));
        }
        let whole = self.whole(slot, header).map(Holding::Whole);
        whole.unwrap_or_else(|| self.chunk(Form::Unclean, slot, header))
    }

    /// If even the leaf is damaged it asks the log's tree, which takes many reads (rule R8).
    fn has_judged_invalid(&self, slot: Slot, header: &Header) -> bool {
        let (log, size) = (self.store.log(), slot.next());
        if let Some(leaf) = or_later(log.leaf(slot)) {
            return leaf.header == header.digest() && leaf.contents.is_none();
        }
        let Some((kind, time)) =
            self.stored_block_of(slot).and_then(|it| Some((it.kind(slot)?, it.block.slot_time())))
        else {
            return false;
        };
        let invalid = Leaf { slot, header: header.digest(), contents: None, kind, time };
        or_later(log.path(slot, size)).zip(or_later(log.root(size))).is_some_and(|(path, root)| {
            merkle::root_from_path(invalid.hash(), slot.0, size.0, &path) == Some(root)
        })
    }

    fn keep_evidence(
        &self,
        blocks: &dyn BlockSource,
        evidence: &Evidence,
    ) -> tidelog_store::Result<()> {
        let (seat, slot) = (evidence.header.lane, evidence.slot);
        let Some(block) = blocks.block_of(slot)? else { return Ok(()) };
        let epoch = block.epoch();
        if self.store.keep_evidence(Accused { seat, epoch }, &codec::encode(evidence))? {
            tracing::warn!(validator = %seat, epoch, %slot, "a validator dispersed chunks that are no encoding of a batch; the proof is kept");
        }
        Ok(())
    }

    /// Files each proof under the epoch of its slot. 0.3.0 gave them all the names that now stand for epoch 0. One that
    /// cannot be read accuses no later holder of its seat, and is tried again at the next start.
    ///
    /// Fails if `blocks` cannot give the block of one.
    pub(super) fn refile_evidence(&self, blocks: &dyn BlockSource) -> tidelog_store::Result<()> {
        let undated = self.store.accused().into_iter().filter(|it| it.epoch == 0);
        let proofs = undated.filter_map(|it| or_later(self.store.evidence(it)));
        let proofs = proofs.filter_map(|it| codec::decode(&it).ok());
        proofs.map(|it| self.keep_evidence(blocks, &it)).fold(Ok(()), Result::and)
    }

    fn append(&self, entries: &[Entry]) -> Slot {
        let log = self.store.log();
        let mut evidence = entries.iter().filter_map(|entry| entry.evidence.as_ref());
        if log.has_room() {
            let entries: Vec<_> = entries.iter().map(log_entry).collect();
            let kept = evidence.try_for_each(|it| self.keep_evidence(&self.at_hand, it));
            if matches!(kept, Err(Error::NotAtHand)) {
                // Retrieval repeats the append.
                return log.len();
            }
            let result = kept.and_then(|()| log.append(&entries));
            let failure = result.as_ref().err().map(|error| (error.to_string(), log.len()));
            *self.failed_append.lock() = failure;
            self.wrote(result);
        }
        log.len()
    }

    fn repair(&self, entries: &[Entry]) {
        let log = self.store.log();
        if log.first_damaged().is_none() || log.overshoot() > REPAIR_OVERSHOOT {
            return;
        }
        let damaged = entries.iter().filter(|entry| log.needs_repair(entry.slot()));
        let damaged: Vec<_> = damaged.map(log_entry).collect();
        if !damaged.is_empty() && self.wrote(log.repair(&damaged)) {
            tracing::info!(slots = damaged.len(), "repaired the whole log from peers");
        }
    }

    fn wrote(&self, result: tidelog_store::Result<()>) -> bool {
        let was_failing = self.failing.swap(result.is_err(), Ordering::Relaxed);
        match &result {
            Err(error) if !was_failing => tracing::warn!("reading waits for the disk: {error}"),
            Ok(()) if was_failing => tracing::info!("reading goes on: the disk works again"),
            _ => {}
        }
        result.is_ok()
    }
}

/// The value, unless the stores lack it or cannot read it now.
fn or_later<T>(read: tidelog_store::Result<Option<T>>) -> Option<T> {
    read.ok().flatten()
}

/// The state machine calls these on its own thread, so none of them waits for the archive.
impl Storage for LogStores {
    fn block(&self, number: BlockNumber) -> Option<Arc<FullBlock>> {
        or_later(self.at_hand.block(number))
    }

    fn block_of(&self, slot: Slot) -> Option<Arc<FullBlock>> {
        or_later(self.at_hand.block_of(slot))
    }

    fn first_gap(&self) -> Option<Range<BlockNumber>> {
        or_later(self.store.wanted_blocks())
    }

    fn gaps(&self) -> Vec<Range<BlockNumber>> {
        self.store.wanted_runs_of_blocks().unwrap_or_default()
    }

    fn durable(&self) -> Slot {
        self.store.log().len()
    }

    fn first_damaged(&self) -> Option<Range<Slot>> {
        // A lost archive is repaired through the disk, which may hold only a small part of it.
        let log = self.store.log();
        log.first_damaged().filter(|_| log.has_room())
    }

    fn wanted_shares(&self) -> Vec<(Slot, Header)> {
        self.store.wanted_shares()
    }

    fn wanted_batch(&self, slot: Slot) -> Option<(Ordered, Thresholds)> {
        let OwedBatch { header, kind, time, epoch, code } = self.store.wanted_batch(slot)?;
        Some((Ordered { slot, header, kind, time, epoch }, code))
    }

    fn first_slot(&self) -> Slot {
        self.store.first_slot()
    }

    fn first_whole(&self) -> Slot {
        self.store.log().thinned_below()
    }

    fn download_end(&self) -> Slot {
        let wanted = match self.store.is_vote_only() {
            true => self.store.must_retrieve_below(),
            false if self.store.awaits_log_start() => Slot(0),
            false => Slot(u64::MAX),
        };
        self.store.log().download_end().map_or(wanted, |end| end.min(wanted))
    }

    fn root(&self, slots: Slot) -> Option<Digest> {
        or_later(self.store.log().root_at_hand(slots))
    }
}
