//! A validator's own lane: sealing batches, and seeing each of them into the log exactly once
//! (rules L1, L8 and L9).
//!
//! A sealed batch stays here until a block gives it a slot or parks it. If the lane's ordered tip
//! passes it without that, it is void, and its bytes are sealed again.
//!
//! Of a payer's signed batch it keeps only the header (rule X6). The bytes are its gateway's to send again,
//! so such a batch is dropped if it is void, and a restart ends its generation (rule K7).
//! A handover voids a batch of every stream, so after one it seals them again from memory (rule H6).
//!
//! Nor is a leaver's piece ever sealed or dispersed a second time. If its lease expires, so does the generation (rule H14).

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::RngExt;
use tidelog_core::{
    Batch, BatchId, Beat, BlockNumber, Commitment, Digest, DropReason, Encoding, FullBlock,
    Generation, Header, HeaderPart, Lease, NodeId, Pages, Parked, PayerHeader, Quota, Slot,
    Thresholds, Timestamp, Tip, ValidatorId, View,
};

use super::carried::{CarriedQueue, can_get_votes};
use super::disperser::Disperser;
use super::parked_sendings::ParkedSendings;
use super::pending::{Barrier, Contents, PendingQueue};
use super::voter::is_backlog_full;
use crate::carry::{CarryNews, CheckedBatch, StreamId};
use crate::clock::MOST_AHEAD;
use crate::context::Context;
use crate::step::{Event, Refusal, Storage, Ticket, Unreadable, Write};
use crate::wire::{Key, Record, SignedHeader};

pub(crate) struct Owner {
    pub pending: PendingQueue,
    pub carried: CarriedQueue,
    pub parked: ParkedSendings,
    pub disperser: Disperser,
    /// The hash of the charter that its operator wants ordered (rule H3).
    pub charter: Option<Digest>,
    unordered: BTreeMap<BatchId, Sealed>,
    /// The highest generation that this validator is known to have opened.
    generation: Generation,
    /// The end of the chain. With none, the next batch needs a new generation.
    tip: Option<Tip>,
    /// The highest batch that the disperser has been given since the start.
    launched: BatchId,
    /// The generation that a restart will not extend, since its disk may lack the last headers.
    closed_to_restarts: Option<Generation>,
    /// Whether batches that it has forgotten could still be ordered, at the last look.
    may_have_forgotten: bool,
    /// The shortest lease that it takes from each leaver whose piece has expired here. That doubles
    /// each time, so a liar can end only few generations (rule H14).
    least_leases: BTreeMap<NodeId, u64>,
}

struct Sealed {
    signed: SignedHeader,
    origin: Origin,
    /// It is known to be in no block up to this one.
    searched: BlockNumber,
    /// The first head in which its lane's ordered tip had reached or passed it without ordering it.
    passed: Option<BlockNumber>,
    /// The last answer of [`Self::root_in`], with the number of chunks.
    coded_root: Option<(usize, Digest)>,
}

enum Origin {
    /// The owner has made the batch, and has its bytes on disk.
    Own { batch: Batch, barrier: Option<Barrier> },
    /// A payer has. After a restart nobody waits for it.
    Carried(Option<Sending>),
    /// A leaver has, and keeps it until it is ordered. A restart forgets it.
    HandedOn(Ticket),
}

impl Origin {
    /// That of a batch that was sealed before a restart, or `None` if its bytes are damaged.
    fn reload(header: &Header, storage: &dyn Storage) -> Result<Option<Self>, Unreadable> {
        if header.payer().is_some() {
            return Ok(Some(Self::Carried(None)));
        }
        let bytes = (header.length > 0).then(|| storage.own_batch(&header.root));
        let batch = bytes.unwrap_or(Ok(Some(Bytes::new())))?.and_then(Batch::parse);
        Ok(batch.map(|batch| Self::Own { batch, barrier: None }))
    }
}

/// Who waits for a signed batch.
struct Sending {
    stream: StreamId,
    digest: Digest,
    is_dispersed: bool,
    code: Thresholds,
    /// The disperser holds the same bytes.
    bytes: Bytes,
}

impl Sealed {
    fn is_own(&self) -> bool {
        matches!(self.origin, Origin::Own { .. })
    }

    /// Whether it has transactions that were submitted to this validator.
    fn is_accepted(&self) -> bool {
        self.is_own() && self.signed.header.length > 0
    }

    /// The root that an own batch gets if it is sealed with this `code`.
    fn root_in(&mut self, code: Thresholds) -> Option<Digest> {
        let Origin::Own { batch, .. } = &self.origin else { return None };
        self.coded_root.take_if(|(n, _)| *n != code.n);
        let root = || (code.n, Encoding::of(code, batch.bytes()).commitment().root);
        Some(self.coded_root.get_or_insert_with(root).1)
    }

    /// Whether it is a signed batch that a handover has voided, and that the new epoch would vote for.
    fn is_carried_over(&self, cx: &Context) -> bool {
        let header = &self.signed.header;
        let Origin::Carried(Some(Sending { code, .. })) = self.origin else { return false };
        self.is_void()
            && !header.generation.is_of(cx.epoch())
            && header.payer().is_some_and(|it| can_get_votes(cx, &it, code))
    }

    fn is_void(&self) -> bool {
        self.passed.is_some_and(|passed| self.searched >= passed)
    }
}

/// The header of an owner's own `batch` (rule T1).
fn plain_header(
    parent: &Tip,
    (batch, encoding): (&Batch, &Encoding),
    nonce: Digest,
    timestamp: Option<Timestamp>,
) -> Header {
    let part = timestamp.map(HeaderPart::Plain);
    Header { part, ..Header::after(parent, batch, encoding.commitment(), nonce) }
}

/// The timestamp of an empty batch that is to bring the time. Voters would wait for that of a fast
/// clock, and so would all that follows in the lane.
fn optional_timestamp(cx: &Context) -> Option<Timestamp> {
    let is_fast = cx.clock.ahead_ms(&cx.env) > (MOST_AHEAD / 2).as_millis() as i64;
    cx.clock.believed().filter(|_| !is_fast)
}

/// What the owner did with a turn.
pub(crate) enum Launch {
    /// It sealed a batch, and began to disperse it.
    Sealed(Header),
    /// It dropped a void batch with nothing in it, or a piece whose lease is too short.
    Dropped,
}

impl Owner {
    /// Takes up the lane as the disk has it. If the chain is in doubt, it will open a new
    /// generation.
    pub fn new(
        cx: &mut Context,
        records: &[Record],
        head: &FullBlock,
        storage: &dyn Storage,
    ) -> Result<Self, Unreadable> {
        let (mut generation, mut unordered, mut whole) = (Generation(0), BTreeMap::new(), true);
        for record in records {
            match *record {
                Record::Generation(stored) => generation = stored,
                Record::OwnBatch(signed, searched) => {
                    let header = signed.header;
                    if let Some(origin) = Origin::reload(&header, storage)? {
                        let sealed =
                            Sealed { signed, origin, searched, passed: None, coded_root: None };
                        unordered.insert(header.id(), sealed);
                    } else {
                        tracing::warn!(height = %header.height, "an accepted batch is damaged");
                        cx.delete(record.key());
                        whole = false;
                    }
                }
                _ => {}
            }
        }
        let sealed = unordered.values().next_back().map(|it| it.signed.header.tip());
        let tip = sealed.into_iter().chain([head.tip(cx.me())]).max_by_key(Tip::id);
        let mut owner = Self {
            pending: PendingQueue::default(),
            carried: CarriedQueue::default(),
            parked: ParkedSendings::default(),
            disperser: Disperser::new(head.fences.clone()),
            charter: None,
            unordered,
            generation,
            tip: tip.filter(|tip| whole && tip.generation == generation && tip.height.0 > 0),
            launched: BatchId { generation, ..BatchId::default() },
            closed_to_restarts: None,
            may_have_forgotten: false,
            least_leases: BTreeMap::new(),
        };
        owner.note_passed(cx, head);
        owner.charter = owner.live().filter_map(|it| it.signed.header.charter()).last();
        if owner.tip.is_none() || owner.exceeds(cx.env.own_quota()) {
            owner.leave_generation(cx, generation);
        }
        Ok(owner)
    }

    /// Goes on from the `first` block of an epoch, which has passed every batch (rule H6). The generation may
    /// fall, if a thief has driven it up.
    pub fn enter(&mut self, cx: &mut Context, first: &FullBlock) {
        (self.generation, self.launched, self.charter) = Default::default();
        self.closed_to_restarts = None;
        self.disperser = Disperser::new(first.fences.clone());
        self.leave_generation(cx, Generation::start_of(cx.epoch()));
        self.note_passed(cx, first);
        let is_unfit = |cx: &Context, it: &CheckedBatch| !can_get_votes(cx, &it.header, it.code);
        self.carried.drop_where(cx, DropReason::Unavailable, is_unfit);
    }

    /// Whether more is unordered than `quota` allows, as after it was lowered. Voters that hold the
    /// later batches may then have no allowance for an earlier one, and only an opening gets past that.
    fn exceeds(&self, quota: Quota) -> bool {
        let batches = || self.live().map(|it| it.signed.header).filter(|it| it.height.0 > 1);
        batches().count() > quota.unordered_batches()
            || batches().map(|it| u64::from(it.length)).sum::<u64>() > quota.unordered_bytes
    }

    /// Never extends `generation` or a lower one again, because it may have forgotten part of it.
    pub fn leave_generation(&mut self, cx: &mut Context, generation: Generation) {
        self.generation = self.generation.max(generation);
        self.tip = None;
        let next = BatchId { generation: self.generation.next(), ..BatchId::default() };
        self.launched = self.launched.max(next);
        self.disperser.abandon(self.launched);
        // No chain has this generation yet, so a restart finds no tip to extend either.
        cx.store(&Record::Generation(self.generation.next()));
    }

    /// Sees to it that a block after `head` fences this validator (rule L10). While the opening of
    /// a new generation is on its way, there is nothing more to do.
    pub fn fence(&mut self, cx: &mut Context, head: &FullBlock) {
        if self.tip.is_some_and(|tip| tip.generation <= head.tip(cx.me()).generation) {
            self.leave_generation(cx, self.generation);
        }
    }

    pub fn generation(&self) -> Generation {
        self.generation
    }

    /// Whether it has a batch that a later block may still order.
    pub fn has_unordered(&self) -> bool {
        self.live().next().is_some()
    }

    fn live(&self) -> impl Iterator<Item = &Sealed> {
        self.unordered.values().filter(|sealed| sealed.passed.is_none())
    }

    /// A voter shows a header of this lane. If it is one that the owner lacks, the owner has
    /// forgotten something (rule L9).
    pub fn on_conflict(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        shown: &SignedHeader,
        head: &FullBlock,
    ) {
        let header = &shown.header;
        let known = header.id() <= head.tip(cx.me()).id()
            || self.unordered.get(&header.id()).is_some_and(|it| it.signed.header == *header);
        let is_news = header.lane == cx.me() && !known && header.generation >= self.generation;
        if !is_news || !cx.admits(from, 4) {
            return;
        }
        if !shown.verify(&*cx.verifier) {
            return cx.env.ignore(from, "a forged header");
        }
        self.leave_generation(cx, header.generation);
    }

    /// Takes the lane's ordered tip in a new head. If that is not on the chain that this validator
    /// knows, it has forgotten something (rule L9).
    pub fn on_ordered_tip(&mut self, cx: &mut Context, ordered: Tip) {
        let known = self.unordered.get(&ordered.id()).map(|it| it.signed.header.tip());
        let first = BatchId { generation: ordered.generation, ..BatchId::default() };
        let reaches_sealed =
            self.unordered.range(first..=ordered.id()).any(|it| it.1.passed.is_none());
        let beyond = self.tip.is_some_and(|tip| ordered.id() >= tip.id() && ordered != tip);
        let foreign = beyond || (reaches_sealed && known != Some(ordered));
        if ordered.generation > self.generation
            || (foreign && ordered.generation == self.generation)
        {
            self.leave_generation(cx, ordered.generation);
        }
        self.disperser.abandon(ordered.id());
    }

    /// Settles the own batches that `block` holds or lists as parked, and returns the slots that
    /// somebody waits for. It may be a new head, or the [block in doubt](Self::block_in_doubt).
    /// `parked_copy` finds a signed batch in the head's list.
    pub fn settle(
        &mut self,
        cx: &mut Context,
        block: &FullBlock,
        parked_copy: impl Fn(&PayerHeader) -> Option<Parked>,
    ) -> Vec<Slot> {
        let (me, mut slots) = (cx.me(), self.parked.settle(cx, block));
        for (slot, header) in block.slots().filter(|(_, header)| header.lane == me) {
            // This copy is stale, but its client wants to know what becomes of the other.
            match header.payer().and_then(|it| parked_copy(&it)) {
                Some(copy) => self.settle_as_parked(cx, header.tip(), &copy),
                None => slots.extend(
                    (self.settle_batch(cx, slot, header)
                        || self.settle_copy(cx, block, slot, header))
                    .then_some(slot),
                ),
            }
        }
        for own in block.parking.list().iter().filter(|it| it.tip.lane == me) {
            self.settle_as_parked(cx, own.tip, own);
        }
        let (number, ordered) = (block.block.number, block.tip(me).id());
        for (id, sealed) in &mut self.unordered {
            if (*id > ordered && sealed.passed.is_none()) || sealed.searched.next() == number {
                sealed.searched = sealed.searched.max(number);
            }
        }
        slots
    }

    /// Takes the signed batch at `tip` off the lane, if it is still there. Its client waits for `copy`.
    fn settle_as_parked(&mut self, cx: &mut Context, tip: Tip, copy: &Parked) {
        if self.unordered.get(&tip.id()).is_none_or(|it| it.signed.header.tip() != tip) {
            return;
        }
        cx.delete(Key::OwnBatch(tip.id()));
        let origin = self.unordered.remove(&tip.id()).map(|sealed| sealed.origin);
        if let Some(Origin::Carried(Some(Sending { stream, digest, .. }))) = origin {
            self.parked.add(cx, stream, digest, copy);
        }
    }

    /// Settles an own batch that is known to have `slot`, and says whether it was still waiting.
    pub fn settle_batch(&mut self, cx: &mut Context, slot: Slot, header: &Header) -> bool {
        if self.unordered.get(&header.id()).is_none_or(|it| it.signed.header != *header) {
            return false;
        }
        cx.delete(Key::OwnBatch(header.id()));
        match self.unordered.remove(&header.id()).map(|sealed| sealed.origin) {
            Some(Origin::Own { barrier, .. }) => self.settle_own(cx, slot, header, barrier),
            Some(Origin::Carried(Some(Sending { stream, digest, .. }))) => {
                cx.emit(Event::Carried(stream, CarryNews::Ordered(digest, slot)))
            }
            Some(Origin::HandedOn(ticket)) => cx.emit(Event::BarrierPassed { ticket, slot }),
            Some(Origin::Carried(None)) | None => {}
        }
        true
    }

    /// Settles an accepted batch that it has sealed again as `header`, in a history that its disk has
    /// lost. Says whether there was one.
    fn settle_copy(
        &mut self,
        cx: &mut Context,
        block: &FullBlock,
        slot: Slot,
        header: &Header,
    ) -> bool {
        if !header.is_plain() || Lease::of(&header.nonce).is_some() {
            return false;
        }
        let code = block.code();
        let found = self.unordered.iter_mut().find_map(|(id, it)| {
            let may_be_copied = id.generation < header.generation
                && it.is_accepted()
                && it.signed.header.length == header.length;
            (may_be_copied && it.root_in(code) == Some(header.root)).then_some(*id)
        });
        let Some(Sealed { signed, origin: Origin::Own { batch, barrier }, .. }) =
            found.and_then(|id| self.unordered.remove(&id))
        else {
            return false;
        };
        cx.delete(Key::OwnBatch(signed.header.id()));
        if signed.header.root != header.root {
            cx.write(Write::OwnBatch(*header, batch.bytes().clone()));
            self.note_recoding(cx, signed.header.root, header.root, &batch);
            let pages = Pages::coded(&batch, &Encoding::of(code, batch.bytes()));
            cx.emit(Event::Sealed(*header, batch, pages.into()));
        }
        self.settle_own(cx, slot, header, barrier);
        true
    }

    /// An accepted `batch` has this `root` from now on, since the number of seats has changed.
    fn note_recoding(&self, cx: &mut Context, former: Digest, root: Digest, batch: &Batch) {
        if self.accepted().all(|(header, _)| header.root != former) {
            cx.write(Write::ForgetOwnBatch(former));
        }
        cx.emit(Event::Recoded { former, root, batch: batch.clone() });
    }

    /// Calls no accepted batch void while the lane `may_have_forgotten` batches, any of which may be
    /// its copy. It must then be searched for up to the `head` at which that ends (rule K5).
    pub fn await_copies(&mut self, may_have_forgotten: bool, head: BlockNumber) {
        if std::mem::replace(&mut self.may_have_forgotten, may_have_forgotten) || may_have_forgotten
        {
            let accepted = self.unordered.values_mut().filter(|it| it.is_accepted());
            for passed in accepted.filter_map(|it| it.passed.as_mut()) {
                *passed = head.plus(may_have_forgotten.into());
            }
        }
    }

    fn settle_own(&self, cx: &mut Context, slot: Slot, header: &Header, barrier: Option<Barrier>) {
        let root = header.root;
        if header.length > 0 {
            if !self.unordered.values().any(|it| it.is_own() && it.signed.header.root == root) {
                cx.write(Write::Retire { root, slot });
            }
            cx.emit(Event::Ordered { root, slot });
        }
        if let Some(Barrier { ticket, .. }) = barrier {
            cx.emit(Event::BarrierPassed { ticket, slot });
        }
    }

    /// Notes which batches the lane's ordered tip has passed in a new `head`, once that is settled.
    /// Only an opening gets past a piece that has expired.
    pub fn note_passed(&mut self, cx: &mut Context, head: &FullBlock) {
        let ordered = head.tip(cx.me()).id();
        for (id, sealed) in &mut self.unordered {
            if *id <= ordered || !id.generation.is_of(cx.epoch()) {
                sealed.passed.get_or_insert(head.block.number);
            }
        }
        let expired = self.chain().find(|it| cx.is_expiring(&it.nonce, head.block.number));
        if let Some(Lease { leaver, .. }) = expired.and_then(|it| Lease::of(&it.nonce)) {
            self.least_leases.insert(leaver, self.least_lease(leaver).saturating_mul(2));
            self.leave_generation(cx, self.generation);
        }
    }

    fn least_lease(&self, leaver: NodeId) -> u64 {
        self.least_leases.get(&leaver).copied().unwrap_or(Lease::LEAST_BLOCKS)
    }

    /// The oldest skipped block that may hold an own batch. After a fast-forward, a batch behind
    /// the ordered tip is either in such a block or void. Sealing it again without looking would
    /// usually put its transactions in the log twice.
    pub fn block_in_doubt(&self) -> Option<BlockNumber> {
        self.batches_in_doubt().map(|(_, searched)| searched.next()).min()
    }

    /// Those batches, lowest first, each with the block up to which it is known to be in none.
    pub fn batches_in_doubt(&self) -> impl Iterator<Item = (Header, BlockNumber)> {
        let in_doubt = self.unordered.values().filter(|it| it.passed.is_some() && !it.is_void());
        in_doubt.map(|sealed| (sealed.signed.header, sealed.searched))
    }

    /// Accepts nothing while more than half an allowance of accepted batches is in doubt. The quota does not count
    /// those, and a leaver must be able to hand on all that it holds (rule H14).
    pub fn limit_doubt(&mut self, cx: &mut Context) {
        let accepted = || {
            self.batches_in_doubt()
                .map(|it| it.0)
                .filter(|it| it.length > 0 && it.payer().is_none())
        };
        let quota = cx.env.own_quota();
        if accepted().count() > quota.unordered_batches() / 2
            || accepted().map(|it| u64::from(it.length)).sum::<u64>() > quota.unordered_bytes / 2
        {
            self.refuse_transactions(cx, Refusal::Overloaded);
        }
    }

    /// Gives back all that waits to be sealed into a batch of its own, except barriers.
    pub fn refuse_transactions(&mut self, cx: &mut Context, why: Refusal) {
        for ticket in self.pending.split_off_transactions().tickets() {
            cx.emit(Event::Refused { ticket, why });
        }
    }

    /// Leaves a generation that would wait for a time which the clock has since taken back, or for
    /// one that the peers have outvoted, unless it has transactions of this validator's (rule T1).
    pub fn leave_if_far_ahead(&mut self, cx: &mut Context) {
        let holds_up = |header: &Header| {
            let may_go = header.length == 0 || header.payer().is_some();
            header.timestamp().is_some_and(|it| {
                cx.clock.is_far_ahead(it) || (may_go && cx.clock.is_outvoted(&cx.env, it))
            })
        };
        if self.chain().any(holds_up) {
            self.leave_generation(cx, self.generation);
        }
    }

    /// Leaves a generation in which a batch with bytes is unordered, so that empty ones can pass it.
    pub fn leave_if_it_has_bytes(&mut self, cx: &mut Context) {
        if self.chain().any(|header| header.length > 0) {
            self.leave_generation(cx, self.generation);
        }
    }

    /// Drops the void batches of payers and leavers. Sealing one again could block the lane, since it
    /// cannot be split.
    pub fn drop_void_carried(&mut self, cx: &mut Context) {
        self.drop_carried(cx, |cx, it| !it.is_carried_over(cx));
    }

    fn drop_carried(&mut self, cx: &mut Context, which: fn(&Context, &Sealed) -> bool) {
        let void =
            self.unordered.extract_if(.., |_, it| it.is_void() && !it.is_own() && which(cx, it));
        for (id, sealed) in Vec::from_iter(void) {
            cx.delete(Key::OwnBatch(id));
            if let Origin::Carried(Some(Sending { stream, digest, .. })) = sealed.origin {
                cx.emit(Event::Carried(stream, CarryNews::Dropped(digest, DropReason::Void)));
            } else if let Origin::HandedOn(ticket) = sealed.origin {
                cx.emit(Event::Refused { ticket, why: Refusal::Recovering });
            }
        }
    }

    /// Gives back all that waits to be sealed.
    pub fn refuse_waiting(&mut self, cx: &mut Context) {
        self.drop_carried(cx, |_, _| true);
        for ticket in std::mem::take(&mut self.pending).tickets() {
            cx.emit(Event::Refused { ticket, why: Refusal::Recovering });
        }
        self.carried.drop_where(cx, DropReason::Unavailable, |_, _| true);
    }

    /// The accepted batches that it has not seen ordered, oldest first, each with a block up to which it is not.
    pub fn accepted(&self) -> impl Iterator<Item = (Header, BlockNumber)> {
        let own = self.unordered.values().filter(|it| it.is_accepted());
        own.map(|it| (it.signed.header, it.searched))
    }

    /// Forgets the accepted batch with this `root`, whose transactions are in the log (rule H14).
    pub fn forget(&mut self, cx: &mut Context, root: Digest) {
        let saved = |_: &_, it: &mut Sealed| it.is_own() && it.signed.header.root == root;
        self.unordered.extract_if(.., saved).for_each(|(id, _)| cx.delete(Key::OwnBatch(id)));
    }

    /// A quorum has been sent its chunks of a batch. If that is a signed one, its client is told once.
    pub fn on_dispersed(&mut self, cx: &mut Context, id: BatchId) {
        if let Some(Sealed { origin: Origin::Carried(Some(it)), .. }) = self.unordered.get_mut(&id)
            && !std::mem::replace(&mut it.is_dispersed, true)
        {
            cx.emit(Event::Carried(it.stream, CarryNews::Dispersed(it.digest)));
        }
    }

    /// Tells of a batch's new certificate.
    pub fn on_certified(&self, cx: &mut Context, id: BatchId) {
        match self.unordered.get(&id).map(|it| (&it.origin, it.signed.header)) {
            Some((Origin::Carried(Some(it)), _)) => {
                cx.emit(Event::Carried(it.stream, CarryNews::Certified(it.digest)))
            }
            Some((Origin::Own { .. }, Header { root, length: 1.., .. })) => {
                cx.emit(Event::Certified { root })
            }
            _ => {}
        }
    }

    /// Whether it has a batch of its own to seal. If `blocks_wanted`, an empty one will do.
    pub fn has_own_to_seal(&self, blocks_wanted: bool) -> bool {
        !self.pending.is_empty()
            || self.first_void().is_some()
            || (blocks_wanted && !self.has_unordered())
    }

    fn unsealed_charter(&self) -> Option<Digest> {
        self.charter.filter(|hash| self.live().all(|it| it.signed.header.charter() != Some(*hash)))
    }

    fn first_void(&self) -> Option<&Header> {
        let void = self.unordered.values().find(|it| it.is_void() && it.is_own());
        void.map(|sealed| &sealed.signed.header)
    }

    /// Starts on what must come before any new batch: one that was sealed before a restart, or the
    /// opening of a generation if there is a use for that.
    pub fn resume(
        &mut self,
        cx: &mut Context,
        head: &FullBlock,
        blocks_wanted: bool,
    ) -> Option<Header> {
        if let Some(header) = self.relaunch(cx) {
            return Some(header);
        }
        // The batches of an abandoned generation become void only once a higher one is ordered.
        let is_of_use = || {
            self.has_unordered()
                || self.has_own_to_seal(blocks_wanted)
                || self.carried.streams().next().is_some()
                || self.unsealed_charter().is_some()
                || self.unordered.values().any(|it| it.is_carried_over(cx))
        };
        (self.tip.is_none() && is_of_use()).then(|| self.open_generation(cx, head))?
    }

    /// The end of the lane, and how many bytes the quota lets the next batch have, if it allows one.
    fn room(&self, cx: &Context) -> Option<(Tip, usize)> {
        let quota = cx.env.own_quota();
        let unordered = || self.live().map(|sealed| sealed.signed.header);
        let left =
            cx.charged_parking.leaves(cx.me(), quota).without(unordered().map(|it| it.length));
        let room =
            if left.batches > 0 { quota.largest_batch().min(left.bytes as usize) } else { 0 };
        Some((self.tip?, room)).filter(|_| !is_backlog_full(unordered(), quota, cx.thresholds()))
    }

    /// Seals a void batch again, or else up to `limit` of the bytes that wait, if the quota allows it.
    pub fn seal_own(&mut self, cx: &mut Context, head: &FullBlock, limit: usize) -> Option<Launch> {
        let void = self.first_void().copied();
        let least = void.map_or(self.pending.least_bytes(), |header| header.length as usize);
        let (parent, room) = self.room(cx).filter(|(_, room)| least <= *room)?;
        // Accepted transactions must not wait for a doubt to end. Their first timestamp is still
        // true, and a batch from before protocol 5 was promised only the log's minute.
        let timestamp =
            cx.clock.for_transactions().or_else(|| void?.timestamp().or(head.block.time()));
        if timestamp.is_none() && least > 0 {
            // A tick brings a block with a new time, even in an idle log that has no leaders.
            let ticks = cx.clock.is_on_trial() && !self.has_unordered();
            return ticks.then(|| self.seal_tick(cx, head, head.block.beat()))?.map(Launch::Sealed);
        }
        if void.is_none()
            && let Some((batch, Barrier { ticket, nonce })) = self.pending.take_whole()
        {
            let least = Lease::of(&nonce).map_or(0, |it| self.least_lease(it.leaver));
            if cx.has_expired(&nonce, head.block.number.plus(least)) {
                cx.emit(Event::Refused { ticket, why: Refusal::Overloaded });
                return Some(Launch::Dropped);
            }
            let encoding = Encoding::of(cx.thresholds(), batch.bytes());
            let timestamp = timestamp.filter(|_| batch.count() > 0);
            let header = plain_header(&parent, (&batch, &encoding), nonce, timestamp);
            self.seal(
                cx,
                head,
                header,
                (batch.bytes().clone(), encoding),
                Origin::HandedOn(ticket),
            );
            return Some(Launch::Sealed(header));
        }
        let contents = match void.and_then(|header| self.unordered.remove(&header.id())) {
            Some(Sealed { signed, origin: Origin::Own { batch, barrier }, .. }) => {
                cx.delete(Key::OwnBatch(signed.header.id()));
                if batch.count() == 0 && barrier.is_none() {
                    return Some(Launch::Dropped);
                }
                Contents { batch, barrier, tickets: Vec::new() }
            }
            _ => self.pending.take(room.min(limit).min(cx.env.own_quota().largest_own_batch())),
        };
        let Contents { batch, tickets, barrier } = contents;
        let nonce = barrier.map_or_else(|| Digest(cx.env.rng.random()), |it| it.nonce);
        let encoding = Encoding::of(cx.thresholds(), batch.bytes());
        // A barrier's block must bring the time, which is otherwise the leader's job (rule T8).
        let brings_time = barrier.is_some() && !cx.rules().has_leader(View(0));
        let timestamp = match batch.count() {
            0 => optional_timestamp(cx).filter(|_| brings_time),
            _ => timestamp,
        };
        let header = plain_header(&parent, (&batch, &encoding), nonce, timestamp);
        if header.length > 0 {
            cx.write(Write::OwnBatch(header, batch.bytes().clone()));
        }
        if let Some(former) = void.map(|it| it.root).filter(|it| *it != header.root) {
            self.note_recoding(cx, former, header.root, &batch);
        }
        if header.length > 0 || barrier.is_some() {
            cx.emit(Event::Sealed(header, batch.clone(), Pages::coded(&batch, &encoding).into()));
        }
        for (ticket, first_index) in tickets {
            cx.emit(Event::Accepted { ticket, root: header.root, first_index });
        }
        let coded = (batch.bytes().clone(), encoding);
        self.seal(cx, head, header, coded, Origin::Own { batch, barrier });
        Some(Launch::Sealed(header))
    }

    /// The streams whose next batch has its time and its account's room.
    pub fn due_streams(&mut self, cx: &mut Context) -> Vec<StreamId> {
        let live = self.unordered.values().filter(|it| it.passed.is_none());
        let (unordered, lane) = (live.map(|it| &it.signed.header), (cx.me(), cx.env.own_quota()));
        let held =
            self.carried.hold_back(|it| !cx.charged_parking.admits(lane, unordered.clone(), it));
        let due = self.carried.due_streams(cx).into_iter();
        due.filter(|stream| !held.contains(stream)).collect()
    }

    /// Seals the next signed batch of `stream` as it is, if the quota allows it.
    pub fn seal_carried(
        &mut self,
        cx: &mut Context,
        head: &FullBlock,
        stream: StreamId,
    ) -> Option<Launch> {
        let (parent, room) = self.room(cx)?;
        let CheckedBatch { header, digest, batch, encoding, .. } =
            self.carried.take(stream, room)?;
        let header = Header::carrying(&parent, &header, Digest(cx.env.rng.random()));
        cx.emit(Event::Carried(stream, CarryNews::Sealed(digest)));
        let sending = Sending {
            stream,
            digest,
            is_dispersed: false,
            code: cx.thresholds(),
            bytes: batch.bytes().clone(),
        };
        self.seal(
            cx,
            head,
            header,
            (batch.bytes().clone(), encoding),
            Origin::Carried(Some(sending)),
        );
        Some(Launch::Sealed(header))
    }

    /// Seals its charter, or again a batch that a handover has voided, if the quota allows it. These take no turn of
    /// the lane, since all that waits would then be late by as many turns.
    pub fn seal_for_handover(&mut self, cx: &mut Context, head: &FullBlock) -> Option<Launch> {
        if let Some(hash) = self.unsealed_charter() {
            return self.seal_part(cx, head, Some(HeaderPart::Charter(hash))).map(Launch::Sealed);
        }
        match self.first_void().is_some_and(|it| !it.generation.is_of(cx.epoch())) {
            true => self.seal_own(cx, head, 0),
            false => self.carry_over(cx, head).map(Launch::Sealed),
        }
    }

    /// The batches that a later block may still order, lowest first, but for those of a generation
    /// that it has left.
    pub fn chain(&self) -> impl Iterator<Item = &Header> {
        let headers = self.live().map(|it| &it.signed.header);
        headers.filter(|it| self.tip.is_some_and(|tip| tip.generation == it.generation))
    }

    /// Seals a tick that names `beat`, if the quota allows it (rule T5).
    pub fn seal_tick(&mut self, cx: &mut Context, head: &FullBlock, beat: Beat) -> Option<Header> {
        let timestamp = optional_timestamp(cx).unwrap_or(Timestamp::NONE);
        self.seal_part(cx, head, Some(HeaderPart::Tick { beat, timestamp }))
    }

    /// Seals an empty batch only to bring about a block, unless another batch will.
    pub fn seal_filler(&mut self, cx: &mut Context, head: &FullBlock) -> Option<Header> {
        (!self.has_unordered()).then(|| self.seal_part(cx, head, None))?
    }

    /// Seals an empty batch with this `part`, if the quota allows it.
    fn seal_part(
        &mut self,
        cx: &mut Context,
        head: &FullBlock,
        part: Option<HeaderPart>,
    ) -> Option<Header> {
        let ((parent, _), nonce) = (self.room(cx)?, Digest(cx.env.rng.random()));
        let empty = Header::after(&parent, &Batch::default(), Commitment::EMPTY, nonce);
        let header = Header { part, ..empty };
        self.seal_empty(cx, head, header);
        Some(header)
    }

    fn carry_over(&mut self, cx: &mut Context, head: &FullBlock) -> Option<Header> {
        let (id, void) = self.unordered.iter().find(|(_, it)| it.is_carried_over(cx))?;
        let (id, payer) = (*id, void.signed.header.payer()?);
        let (parent, _) = self.room(cx).filter(|(_, room)| payer.length as usize <= *room)?;
        let Origin::Carried(Some(sending)) = self.unordered.remove(&id)?.origin else {
            return None;
        };
        cx.delete(Key::OwnBatch(id));
        let header = Header::carrying(&parent, &payer, Digest(cx.env.rng.random()));
        let coded = (sending.bytes.clone(), Encoding::of(cx.thresholds(), &sending.bytes));
        self.seal(cx, head, header, coded, Origin::Carried(Some(sending)));
        Some(header)
    }

    /// Disperses again the next batch that was sealed before a restart. A signed one may never get its
    /// certificate without that, and only an opening gets past it.
    fn relaunch(&mut self, cx: &mut Context) -> Option<Header> {
        let sealed = self.live().find(|it| it.signed.header.id() > self.launched)?;
        let Origin::Own { batch, .. } = &sealed.origin else {
            self.leave_generation(cx, self.generation);
            return None;
        };
        let (signed, bytes) = (sealed.signed, batch.bytes().clone());
        self.disperser.launch(cx, signed, bytes, None);
        self.launched = signed.header.id();
        Some(signed.header)
    }

    /// Returns `None` if the epoch has no generation left, which only a stolen key can bring about.
    fn open_generation(&mut self, cx: &mut Context, head: &FullBlock) -> Option<Header> {
        let last = self.generation.max(head.tip(cx.me()).generation);
        self.generation = Some(last.next()).filter(|it| it.is_of(cx.epoch()))?;
        cx.promise(&Record::Generation(self.generation));
        let header = Header::opening_after(cx.origin, cx.me(), self.generation);
        self.seal_empty(cx, head, header);
        Some(header)
    }

    fn seal_empty(&mut self, cx: &mut Context, head: &FullBlock, header: Header) {
        let coded = (Bytes::new(), Encoding::of(cx.thresholds(), &[]));
        self.seal(cx, head, header, coded, Origin::Own { batch: Batch::default(), barrier: None });
    }

    fn seal(
        &mut self,
        cx: &mut Context,
        head: &FullBlock,
        header: Header,
        (bytes, encoding): (Bytes, Encoding),
        origin: Origin,
    ) {
        assert!(header.id() > self.launched, "an owner signs one header for each height (rule L1)");
        let (signed, searched) = (SignedHeader::new(header, &*cx.signer), head.block.number);
        cx.promise(&match origin {
            // A restart knows nothing of this header, and so must find no tip to extend.
            Origin::HandedOn(_) => Record::Generation(self.generation.next()),
            Origin::Own { .. } | Origin::Carried(_) => Record::OwnBatch(signed, searched),
        });
        // The offers of a payer's batch wait for no record of its header (rule K7).
        let generation = Some(header.generation);
        if header.payer().is_some() && self.closed_to_restarts != generation {
            self.closed_to_restarts = generation;
            cx.promise(&Record::Generation(self.generation.next()));
            cx.coverage.raise_basis();
        }
        self.disperser.launch(cx, signed, bytes, Some(encoding));
        self.unordered.insert(
            header.id(),
            Sealed { signed, origin, searched, passed: None, coded_root: None },
        );
        self.tip = Some(header.tip());
        self.launched = header.id();
    }
}
