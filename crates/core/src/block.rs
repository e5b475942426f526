//! Blocks (rule F9): what agreement adds to the log, with no byte of any batch in it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::mark::slot_leaf;
use crate::merkle::{self, Tree};
use crate::{
    Accounts, Ack, Arrangement, BatchId, Beat, BlockNumber, Clocks, Counting, Digest, ExactTime,
    Fences, Hasher, Header, Mark, Minute, NextBlock, Parked, Parking, ProofError, Slot, SlotKind,
    SlotTime, Statement, Thresholds, Timestamp, Tip, ValidatorId, Verifier, verify_acks,
};

/// What a block says of the time from protocol 5 on (rules T3 and T5). Only `checked` can fall.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Timing {
    /// The highest of its parent's time, its cut's timestamp and those of its slots.
    pub time: Timestamp,
    /// Whether its cut has a timestamp, which voters have found to be recent.
    pub checked: bool,
    /// The highest of its parent's beat and those of its ticks.
    pub beat: Beat,
    /// The first block that nodes must keep. It is 0 under a charter that keeps the log for ever,
    /// as all do so far.
    pub floor: BlockNumber,
}

impl Timing {
    /// That of the block after `parent` which orders `headers` by a cut with this `timestamp`.
    pub fn after(parent: &Block, timestamp: Option<Timestamp>, headers: &[Header]) -> Self {
        let Self { beat, floor, .. } = parent.timing.unwrap_or_default();
        let timestamps = headers.iter().filter_map(Header::timestamp).chain(timestamp);
        Self {
            time: timestamps.chain(parent.time()).max().unwrap_or(Timestamp::NONE),
            checked: timestamp.is_some(),
            beat: headers.iter().filter_map(Header::beat).fold(beat, Beat::max),
            floor,
        }
    }
}

/// What an order ack signs the hash of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Block {
    /// Its place among the blocks.
    pub number: BlockNumber,
    /// The hash of the block before it.
    pub parent: Digest,
    /// The slot of its first batch.
    pub first_slot: Slot,
    /// How many batches it adds, which may be none.
    pub slot_count: u32,
    /// The Merkle root of their header digests, with a mark on each signed batch that counts.
    pub slots_root: Digest,
    /// The hash of every lane's ordered tip, fence and minute after it, and of what is parked.
    pub tips_root: Digest,
    /// The digest of the cut that was decided.
    pub cut: Digest,
    /// The hash of the table of accounts after it. Blocks have one from the start of signing on (rule X17).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub accounts_root: Option<Digest>,
    /// The agreed minute, which is [unknown](Minute::UNKNOWN) at first. Blocks of protocols 3 and 4 have
    /// one from their first tick on, and so has the block that follows their last (rules X16 and H6).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub minute: Option<Minute>,
    /// What takes the place of `minute` in every block that protocol 5 has ordered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timing: Option<Timing>,
}

impl Block {
    /// The hash of every field.
    pub fn hash(&self) -> Digest {
        let hasher = match self.timing {
            Some(Timing { time, checked, beat, floor }) => Hasher::new(b"tidelog/timed-block/")
                .number(time)
                .number(checked)
                .number(beat.0)
                .number(floor.0),
            None => Hasher::new(b"tidelog/block/"),
        };
        let hasher = hasher
            .number(self.number.0)
            .digest(&self.parent)
            .number(self.first_slot.0)
            .number(self.slot_count)
            .digest(&self.slots_root)
            .digest(&self.tips_root)
            .digest(&self.cut);
        let hasher = self.accounts_root.iter().fold(hasher, Hasher::digest);
        self.minute.map(Minute::number).into_iter().fold(hasher, Hasher::number).finish()
    }

    /// The time of all its entries, once the log has one.
    pub fn time(&self) -> Option<Timestamp> {
        self.slot_time().get()
    }

    /// What the leaves of its slots say of the time.
    pub fn slot_time(&self) -> SlotTime {
        match (self.timing, self.minute) {
            (Some(Timing { time, checked, .. }), _) => SlotTime::Exact(ExactTime { time, checked }),
            (None, Some(minute)) if minute != Minute::UNKNOWN => SlotTime::Minute(minute),
            (None, _) => SlotTime::Unknown,
        }
    }

    /// Its beat, which is 0 before protocol 5.
    pub fn beat(&self) -> Beat {
        self.timing.unwrap_or_default().beat
    }

    /// Whether a slot of its epoch can have `time`, if this is the epoch's last block. Keys of an
    /// earlier protocol never vouch for a slot of protocol 5.
    pub(crate) fn covers(&self, time: SlotTime) -> bool {
        time.get() <= self.time() && (time.exact().is_none() || self.timing.is_some())
    }

    /// Whether it claims nothing that comes after the block `last`.
    pub(crate) fn ends_by(&self, last: &Self) -> bool {
        self.number <= last.number
            && self.end_slot() <= last.end_slot()
            && self.beat() <= last.beat()
            && last.covers(self.slot_time())
    }

    /// What its order acks sign.
    pub fn statement(&self) -> Statement {
        Statement::Order { block: self.hash() }
    }

    /// The slot after its last: the length of the log that ends with it.
    pub fn end_slot(&self) -> Slot {
        self.first_slot.plus(self.slot_count.into())
    }

    /// Whether `slot` is one of its own.
    pub fn contains(&self, slot: Slot) -> bool {
        (self.first_slot..self.end_slot()).contains(&slot)
    }
}

/// A block with all that its roots commit to, as validators keep and exchange it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct FullBlock {
    /// The part that is signed.
    pub block: Block,
    /// The header at each of its slots.
    pub headers: Vec<Header>,
    /// Every lane's ordered tip after it.
    pub tips: Vec<Tip>,
    /// Which lane votes count after it.
    pub fences: Fences,
    /// Agreement's proof of the decision, in agreement's own encoding. The hash does not cover it,
    /// and it is empty in a block that was learned from acks alone.
    pub decision: Bytes,
    /// The end of every account's chain after it.
    pub accounts: Accounts,
    /// The signed batches that count, by their place in `headers`, each with the chain hash before it.
    pub counted: BTreeMap<u32, Digest>,
    /// Every lane's minute after it.
    #[serde(default, skip_serializing_if = "Clocks::is_empty")]
    pub clocks: Clocks,
    /// The signed batches that wait for their slots after it (rule X21).
    #[serde(default, skip_serializing_if = "Parking::is_default")]
    pub parking: Parking,
    /// The headers of those that it has parked itself.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub parked: Vec<Header>,
}

impl FullBlock {
    /// Block 0, which everybody has from the start.
    pub fn genesis(thresholds: Thresholds) -> Self {
        let tips: Vec<_> = thresholds.validators().map(Tip::none).collect();
        let fences = Fences::none(thresholds);
        let block = Block {
            number: BlockNumber(0),
            parent: Digest::ZERO,
            first_slot: Slot(0),
            slot_count: 0,
            slots_root: Tree::new(Vec::new()).root(),
            tips_root: tips_root(&tips, &fences, &Clocks::default(), &Parking::default()),
            cut: Digest::ZERO,
            accounts_root: None,
            minute: None,
            timing: None,
        };
        let (headers, decision, accounts, counted, clocks, parking, parked) = Default::default();
        Self { block, headers, tips, fences, decision, accounts, counted, clocks, parking, parked }
    }

    /// The same as [`Self::child_with`], for a block that has parked all that it lists.
    ///
    /// # Panics
    ///
    /// If the child gives a slot to a batch that an earlier block has parked.
    pub fn child(
        &self,
        counting: &Counting,
        cut: Digest,
        timestamp: Option<Timestamp>,
        taken: Vec<Header>,
        tips: Vec<Tip>,
        decision: Bytes,
    ) -> Self {
        let find = |batch: &Parked| self.parked_header(batch);
        let child = self.child_with(counting, (cut, timestamp), &taken, tips, decision, find);
        child.expect("no earlier block has parked a batch")
    }

    /// The block after this one that has `taken` these new headers, and leaves the lanes at `tips`.
    /// The `cut` has a `timestamp` if a leader has proposed it (rule T2). `find` gives the headers of
    /// parked batches, and the answer is `None` if it lacks one that gets a slot.
    ///
    /// It verifies the signature of each signed batch that would extend its account's chain or be parked.
    pub fn child_with(
        &self,
        counting: &Counting,
        (cut, timestamp): (Digest, Option<Timestamp>),
        taken: &[Header],
        tips: Vec<Tip>,
        decision: Bytes,
        find: impl Fn(&Parked) -> Option<Header>,
    ) -> Option<Self> {
        let (number, first_slot) = (self.block.number.next(), self.block.end_slot());
        let fences = self.fences.after(number, &self.tips, &tips);
        let (mut parking, mut accounts) = (self.parking.clone(), self.accounts.clone());
        let follows_checked = self.block.timing.is_some_and(|it| it.checked);
        let next = NextBlock {
            number,
            first_slot,
            is_checked: timestamp.is_some(),
            follows_checked,
            beat: self.block.beat(),
        };
        let Arrangement { headers, counted, parked } =
            parking.take(counting, &mut accounts, next, taken, find)?;
        let protocol = counting.protocol;
        let has_table = protocol.is_signed_only() || !accounts.is_empty();
        let timing =
            protocol.has_timestamps().then(|| Timing::after(&self.block, timestamp, &headers));
        let clocks = match timing.is_none() && protocol.has_time() {
            true => self.clocks.after(&headers, tips.len()),
            false => Clocks::default(),
        };
        let block = Block {
            number,
            parent: self.block.hash(),
            first_slot,
            slot_count: headers.len() as u32,
            slots_root: slots_tree(&headers, &counted).root(),
            tips_root: tips_root(&tips, &fences, &clocks, &parking),
            cut,
            accounts_root: has_table.then(|| accounts.root()),
            minute: self.block.minute.max(clocks.median()).filter(|_| timing.is_none()),
            timing,
        };
        Some(Self {
            block,
            headers,
            tips,
            fences,
            decision,
            accounts,
            counted,
            clocks,
            parking,
            parked,
        })
    }

    /// Whether all its parts but the decision are the ones that `block` commits to.
    pub fn is_consistent(&self) -> bool {
        let is_signed = |at: &u32| self.headers.get(*at as usize).and_then(Header::payer).is_some();
        let has_its_table = match self.block.accounts_root {
            Some(root) => root == self.accounts.root(),
            None => self.accounts.is_empty() && self.counted.is_empty(),
        };
        let newly_parked = self.parking.list().iter().filter(|it| it.block == self.block.number);
        self.headers.len() == self.block.slot_count as usize
            && newly_parked.map(|it| it.tip).eq(self.parked.iter().map(Header::tip))
            && has_its_table
            && self.counted.keys().all(is_signed)
            && slots_tree(&self.headers, &self.counted).root() == self.block.slots_root
            && self.clocks.iter().len() == self.block.minute.map_or(0, |_| self.tips.len())
            && tips_root(&self.tips, &self.fences, &self.clocks, &self.parking)
                == self.block.tips_root
    }

    /// Its slots, each with its header.
    pub fn slots(&self) -> impl Iterator<Item = (Slot, &Header)> {
        (0..).map(|offset| self.block.first_slot.plus(offset)).zip(&self.headers)
    }

    /// Every header that it keeps: those of its slots, and those that it has parked.
    pub fn kept_headers(&self) -> impl Iterator<Item = &Header> {
        self.headers.iter().chain(&self.parked)
    }

    /// The header of `batch`, if this block has parked it.
    pub fn parked_header(&self, batch: &Parked) -> Option<Header> {
        let place = (batch.tip.lane, batch.tip.id());
        self.parked.iter().find(|it| (it.lane, it.id()) == place).copied()
    }

    /// The slot that it gives the batch `id` of `lane`, if any.
    pub fn slot_of(&self, lane: ValidatorId, id: BatchId) -> Option<Slot> {
        self.slots().find(|(_, it)| (it.lane, it.id()) == (lane, id)).map(|(slot, _)| slot)
    }

    /// Whether the batch `id` of `lane` has a slot by now or never gets one. The lane's tip alone
    /// does not tell, since it passes a parked batch too.
    pub fn has_settled(&self, lane: ValidatorId, id: BatchId) -> bool {
        self.tip(lane).id() >= id && self.parking.entry_at(lane, id).is_none()
    }

    /// The first block after `searched` and up to `last` that `is_late_enough`, or else the last. All
    /// after that one must be late enough too. It is `None` if `block` lacks one that the search needs.
    pub fn first_after(
        (searched, last): (BlockNumber, BlockNumber),
        block: impl Fn(BlockNumber) -> Option<Arc<Self>>,
        is_late_enough: impl Fn(&Self) -> bool,
    ) -> Option<Arc<Self>> {
        let (mut low, mut high) = (searched.0.checked_add(1)?, last.0);
        while low < high {
            let middle = low.midpoint(high);
            match is_late_enough(&*block(BlockNumber(middle))?) {
                true => high = middle,
                false => low = middle + 1,
            }
        }
        block(BlockNumber(low))
    }

    /// The header at `slot`, if that is one of its own.
    pub fn header(&self, slot: Slot) -> Option<&Header> {
        self.headers.get(self.offset(slot)?)
    }

    /// The mark at `slot`, if that is one of its own and holds a signed batch that counts.
    pub fn mark(&self, slot: Slot) -> Option<Mark> {
        let before = self.counted.get(&self.offset(slot)?.try_into().ok()?)?;
        Mark::of(self.header(slot)?, *before)
    }

    /// What it says of the batch at `slot`, if that is one of its own.
    pub fn kind(&self, slot: Slot) -> Option<SlotKind> {
        Some(SlotKind::of(&self.block, self.header(slot)?, self.mark(slot).is_some()))
    }

    /// The proof of what is at `slot`, given order acks on this block.
    pub fn prove(&self, slot: Slot, acks: Vec<Ack>) -> Option<OrderProof> {
        let header = *self.header(slot)?;
        let path = slots_tree(&self.headers, &self.counted).path(self.offset(slot)?);
        let before = self.mark(slot).map(|mark| mark.before);
        Some(OrderProof { block: self.block, acks, slot, header, path, before })
    }

    fn offset(&self, slot: Slot) -> Option<usize> {
        slot.0.checked_sub(self.block.first_slot.0)?.try_into().ok()
    }
}

fn slots_tree(headers: &[Header], counted: &BTreeMap<u32, Digest>) -> Tree {
    let leaf = |(offset, header): (u32, &Header)| {
        let mark = counted.get(&offset).and_then(|before| Mark::of(header, *before));
        slot_leaf(&header.digest(), mark)
    };
    Tree::new((0..).zip(headers).map(leaf).collect())
}

pub(crate) fn tips_root(
    tips: &[Tip],
    fences: &Fences,
    clocks: &Clocks,
    parking: &Parking,
) -> Digest {
    let hasher = Hasher::new(b"tidelog/tips/").number(tips.len() as u64);
    let hasher = tips.iter().fold(hasher, |hasher, tip| tip.hash_into(hasher));
    let hasher = fences.iter().fold(hasher, |hasher, fence| hasher.number(fence.0));
    parking.hash_into(clocks.iter().map(Minute::number).fold(hasher, Hasher::number)).finish()
}

/// That a header has a slot for good. It says nothing about any transaction, since the batch may
/// turn out invalid: that takes a [`PageProof`](crate::PageProof) as well.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct OrderProof {
    /// The block that gave it the slot.
    pub block: Block,
    /// f + 1 order acks on that block.
    pub acks: Vec<Ack>,
    /// The slot.
    pub slot: Slot,
    /// The header.
    pub header: Header,
    /// The header's path to the block's `slots_root`.
    pub path: Vec<Digest>,
    /// If the header is a signed batch's that counts: its account's chain hash before it (rule X5).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub before: Option<Digest>,
}

impl OrderProof {
    /// What it says of the batch. Only [`SlotKind::Counted`] shows that a signed batch has paid.
    pub fn kind(&self) -> SlotKind {
        SlotKind::of(&self.block, &self.header, self.before.is_some())
    }

    /// Checks the path and the acks.
    pub fn verify(&self, verifier: &dyn Verifier) -> Result<(), ProofError> {
        self.verify_path()?;
        verify_acks(verifier, &self.block.statement(), &self.acks)
    }

    /// Checks the path alone, for a caller that has already verified acks on this very block.
    pub fn verify_path(&self) -> Result<(), ProofError> {
        let mark =
            self.before.map(|it| Mark::of(&self.header, it).ok_or(ProofError::Path("header")));
        let leaf = slot_leaf(&self.header.digest(), mark.transpose()?);
        let root = self.slot.0.checked_sub(self.block.first_slot.0).and_then(|index| {
            merkle::root_from_path(leaf, index, self.block.slot_count.into(), &self.path)
        });
        (root == Some(self.block.slots_root)).then_some(()).ok_or(ProofError::Path("header"))
    }
}

impl SlotKind {
    /// That of `header` in `block`, which has marked it or not.
    pub fn of(block: &Block, header: &Header, is_marked: bool) -> Self {
        match header.payer() {
            Some(payer) if is_marked => Self::Counted(payer.part.account),
            Some(_) => Self::Stale,
            None if block.accounts_root.is_some() => Self::Plain,
            None => Self::Legacy,
        }
    }
}
