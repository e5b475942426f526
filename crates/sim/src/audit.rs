//! The promises, checked against all that honest validators announce, as they announce it.
//!
//! | promise | is broken if |
//! | --- | --- |
//! | saved stays | a proof of order is false, or the log has other bytes at its position |
//! | prefix | two blocks have one number, or two headers one slot, or a log skips a slot |
//! | same bytes | two verdicts on one slot differ, or an honest batch is unclean |
//! | no stale reads | a barrier passes before a slot that was ordered when it was asked for |
//! | all committed | [`Audit::owed`] stays non-empty in a calm network |
//! | counts once | a reader of payments differs from [`Counting`] |
//! | those of signed batches | see [`Chains`] |
//! | those of time | see [`WallClocks`] |
//!
//! Besides, a transaction that was refused is never in the log, and no other is in it more often than it
//! was handed in.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::Arc;

use bytes::Bytes;
use tidelog_core::{
    Batch, BlockNumber, Digest, DropReason, FullBlock, Leaf, Lease, OrderProof, Position, Slot,
    Timestamp, ValidatorId, ValidatorSet, Verifier,
};
use tidelog_protocol::retrieval::Entry;
use tidelog_protocol::wire::SharedBarrier;
use tidelog_protocol::{CarryNews, Event, Refusal, Ticket};

use crate::chains::Chains;
use crate::clocks::{WallClocks, check_not_backdated};
use crate::counting::Counting;
use crate::truth::Epochs;

/// A transaction or a barrier that a client has handed in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Request(pub(crate) Ticket);

/// What has become of a [`Request`].
#[derive(Clone, Debug, Default)]
pub struct Outcome {
    /// Where it was handed in.
    pub validator: ValidatorId,
    /// Why it was not taken.
    pub refused: Option<Refusal>,
    /// The root of the batch that has it on disk, and its index there.
    pub accepted: Option<(Digest, u32)>,
    /// Where f + 1 acks put it. A barrier has the first position of its slot once it has passed.
    pub saved: Option<Position>,
    /// Where readers have found it.
    pub positions: Vec<Position>,
    /// How many of those are in its validator's lane. A liar can put a copy before them.
    own_copies: usize,
    /// How long the log was when it was handed in.
    floor: Slot,
    /// The true time then.
    sent: Timestamp,
    /// Its validator has since lost a disk, which may have held the only copy.
    excused: bool,
    /// Its validator has left, and has said that its disk is no longer needed.
    is_released: bool,
    /// Its validator has left, and has submitted it elsewhere. It may be in the log twice (rule H14).
    is_handed_on: bool,
    /// It is such a second submission, whose transactions are checked under their first.
    is_second: bool,
}

pub(crate) struct Audit {
    liars: ValidatorSet,
    pub chains: Chains,
    pub clocks: WallClocks,
    blocks: BTreeMap<BlockNumber, Digest>,
    headers: BTreeMap<Slot, Digest>,
    leaves: BTreeMap<Slot, Leaf>,
    /// The longest log that an honest validator has ordered.
    pub ordered: Slot,
    /// How many transactions of mended batches have page receipts.
    pub proven_in_mended: usize,
    pub counting: Counting,
    outcomes: Vec<Outcome>,
    by_bytes: BTreeMap<Bytes, BTreeMap<ValidatorId, usize>>,
    by_root: BTreeMap<(ValidatorId, Digest), Vec<usize>>,
}

/// The first value for `key` is kept, and every later one must match it.
fn agree<K: Ord + Debug + Copy, V: PartialEq + Debug>(
    promise: &str,
    known: &mut BTreeMap<K, V>,
    key: K,
    value: V,
) -> bool {
    if let Some(first) = known.get(&key) {
        assert!(*first == value, "{promise}: {key:?} is both {first:?} and {value:?}");
        return false;
    }
    known.insert(key, value).is_none()
}

impl Audit {
    pub fn new(verifier: Arc<dyn Verifier>, liars: ValidatorSet) -> Self {
        Self {
            chains: Chains::new(verifier, liars.clone()),
            liars,
            clocks: WallClocks::default(),
            blocks: BTreeMap::new(),
            headers: BTreeMap::new(),
            leaves: BTreeMap::new(),
            ordered: Slot(0),
            proven_in_mended: 0,
            counting: Counting::default(),
            outcomes: Vec::new(),
            by_bytes: BTreeMap::new(),
            by_root: BTreeMap::new(),
        }
    }

    /// Notes a transaction, which must be new to that validator, or with `None` a barrier.
    pub fn hand_in(&mut self, validator: ValidatorId, transaction: Option<Bytes>) -> Request {
        let number = self.outcomes.len();
        let (floor, sent) = (self.ordered, self.clocks.true_time());
        self.outcomes.push(Outcome { validator, floor, sent, ..Outcome::default() });
        let repeated = transaction
            .and_then(|bytes| self.by_bytes.entry(bytes).or_default().insert(validator, number));
        assert_eq!(repeated, None, "the audit tells transactions apart by their bytes");
        Request(Ticket(number as u64))
    }

    pub fn was_handed(&self, validator: ValidatorId, transaction: &[u8]) -> bool {
        self.by_bytes.get(transaction).is_some_and(|it| it.contains_key(&validator))
    }

    pub fn outcome(&self, request: Request) -> &Outcome {
        &self.outcomes[request.0.0 as usize]
    }

    pub fn newest_block(&self) -> (BlockNumber, Digest) {
        self.blocks.last_key_value().map_or((BlockNumber(0), Digest::ZERO), |it| (*it.0, *it.1))
    }

    /// Whether any reader has been given `slot`.
    pub fn has_read(&self, slot: Slot) -> bool {
        self.leaves.contains_key(&slot)
    }

    pub fn invalid_slots(&self) -> Vec<Slot> {
        self.leaves.values().filter(|leaf| leaf.contents.is_none()).map(|leaf| leaf.slot).collect()
    }

    pub fn saved(&self) -> usize {
        self.outcomes.iter().filter(|outcome| outcome.saved.is_some()).count()
    }

    /// What an honest validator has promised, and no reader has found yet.
    pub fn owed(&self) -> impl Iterator<Item = &Outcome> {
        self.outcomes.iter().filter(|it| {
            let promised = it.accepted.is_some() && (!it.excused || it.saved.is_some());
            promised && !it.is_second && it.positions.is_empty()
        })
    }

    pub fn excuse(&mut self, validator: ValidatorId) {
        let own = self.outcomes.iter_mut().filter(|outcome| outcome.validator == validator);
        own.for_each(|outcome| outcome.excused |= !outcome.is_released);
    }

    /// A leaver says that its disk may go, so that excuses nothing.
    pub fn release(&mut self, leaver: ValidatorId) {
        let own = self.outcomes.iter_mut().filter(|outcome| outcome.validator == leaver);
        own.for_each(|outcome| outcome.is_released = true);
    }

    /// Notes that a `leaver` submits a `batch` that it has accepted `to` another validator.
    pub fn hand_on(&mut self, leaver: ValidatorId, to: ValidatorId, batch: &Batch) -> Request {
        // A liar's batch can hold copies of what others were handed.
        for (at, number) in batch.transactions().filter_map(|it| self.by_bytes.get(it)).flatten() {
            self.outcomes[*number].is_handed_on |= *at == leaver || self.liars.contains(leaver);
        }
        self.outcomes.push(Outcome { validator: to, is_second: true, ..Outcome::default() });
        Request(Ticket(self.outcomes.len() as u64 - 1))
    }

    pub fn on_event(&mut self, epochs: &Epochs, who: ValidatorId, event: &Event) {
        match *event {
            Event::Block(ref full) => self.on_block(full),
            Event::Saved(ref proof) => self.on_saved(epochs.of_acks(&proof.acks), who, proof),
            Event::Refused { ticket, why } => self.outcomes[ticket.0 as usize].refused = Some(why),
            Event::Recoded { former, root, .. } => {
                for number in self.by_root.remove(&(who, former)).unwrap_or_default() {
                    self.outcomes[number].accepted.iter_mut().for_each(|it| it.0 = root);
                    self.by_root.entry((who, root)).or_default().push(number);
                }
            }
            Event::Accepted { ticket, root, first_index } => {
                self.outcomes[ticket.0 as usize].accepted = Some((root, first_index));
                self.by_root.entry((who, root)).or_default().push(ticket.0 as usize);
            }
            Event::BarrierPassed { ticket, slot }
            | Event::BarrierShared { ticket, barrier: SharedBarrier { slot, .. } } => {
                let outcome = &mut self.outcomes[ticket.0 as usize];
                assert!(slot >= outcome.floor, "no stale reads: {outcome:?} passed at slot {slot}");
                outcome.saved = Some(Position { slot, index: 0 });
            }
            Event::Carried(_, CarryNews::Dropped(batch, why)) => {
                self.chains.on_used(who, batch);
                self.chains.note(if why == DropReason::Void {
                    "void-batch"
                } else {
                    "dropped-batch"
                });
            }
            Event::Carried(..)
            | Event::Sealed(..)
            | Event::Certified { .. }
            | Event::Ordered { .. } => {}
        }
    }

    pub fn on_block(&mut self, full: &FullBlock) {
        let block = &full.block;
        if block.number > BlockNumber(1) {
            agree("prefix", &mut self.blocks, block.number.minus(1), block.parent);
        }
        agree("prefix", &mut self.blocks, block.number, block.hash());
        self.chains.on_block(full);
        self.clocks.on_block(full);
        if block.end_slot() > self.ordered {
            assert!(full.is_consistent(), "prefix: block {} is not its roots", block.number);
            self.ordered = block.end_slot();
            for (slot, header) in full.slots() {
                agree("prefix", &mut self.headers, slot, header.digest());
                if let Some(lease) = Lease::of(&header.nonce) {
                    let is_late = block.number > lease.last;
                    self.chains.note(if is_late { "late-piece" } else { "ordered-piece" });
                }
            }
        }
    }

    fn on_saved(&mut self, verifier: &dyn Verifier, who: ValidatorId, proof: &OrderProof) {
        assert_eq!(
            proof.verify(verifier),
            Ok(()),
            "saved stays: validator {who} gave a false proof"
        );
        agree("saved stays", &mut self.blocks, proof.block.number, proof.block.hash());
        agree("saved stays", &mut self.headers, proof.slot, proof.header.digest());
        if proof.header.lane != who || !proof.header.is_plain() {
            return;
        }
        for number in self.by_root.remove(&(who, proof.header.root)).unwrap_or_default() {
            let outcome = &mut self.outcomes[number];
            outcome.saved = outcome.accepted.map(|(_, index)| Position { slot: proof.slot, index });
        }
    }

    pub fn on_leaf(&mut self, leaf: Leaf) {
        self.clocks.on_leaf(&leaf);
        agree("prefix", &mut self.headers, leaf.slot, leaf.header);
        if let Some(first) = self.leaves.get(&leaf.slot) {
            assert_eq!(*first, leaf, "same bytes");
        }
    }

    pub fn on_entry(&mut self, entry: &Entry) {
        let (slot, lane) = (entry.slot(), entry.header.lane);
        let verdict = entry.batch.clone().ok_or(tidelog_core::Invalid::Root);
        let leaf = Leaf::new(slot, &entry.header, entry.leaf.kind, entry.leaf.time, &verdict);
        assert_eq!(leaf, entry.leaf, "same bytes: an entry is not what its leaf says");
        assert!(
            verdict.is_ok() && entry.recoding.is_none() || self.liars.contains(lane),
            "same bytes: the batch of honest validator {lane} at slot {slot} is called unclean"
        );
        self.on_leaf(leaf);
        if !agree("same bytes", &mut self.leaves, slot, leaf) {
            return;
        }
        if let Some(batch) = &entry.batch {
            self.counting.on_batch(leaf, batch);
            self.chains.on_batch(&leaf, batch);
        }
        for (index, bytes) in (0..).zip(entry.batch.iter().flat_map(|batch| batch.transactions())) {
            let Some(handed) = self.by_bytes.get(bytes) else { continue };
            let Some(number) = handed.get(&lane).or(handed.values().next()) else { continue };
            if handed.values().any(|it| self.outcomes[*it].is_handed_on) {
                for number in handed.values() {
                    self.outcomes[*number].positions.push(Position { slot, index });
                }
                continue;
            }
            let outcome = &mut self.outcomes[*number];
            outcome.positions.push(Position { slot, index });
            let is_own = outcome.validator == lane;
            outcome.own_copies += usize::from(is_own);
            if is_own && !self.liars.contains(lane) && !self.clocks.was_late(lane.index()) {
                check_not_backdated(&leaf, outcome.sent);
            }
            let once = is_own && outcome.own_copies == 1 && outcome.refused.is_none();
            assert!(
                once || outcome.excused || self.liars.contains(lane),
                "in the log too often: {outcome:?}"
            );
        }
    }

    /// Checks what counts in the log, as far as it has been read without a gap.
    pub fn check_payments(&mut self) {
        let end = (0..).zip(self.leaves.keys()).take_while(|(nth, slot)| slot.0 == *nth).count();
        let receipts = self.by_bytes.iter().flat_map(|(bytes, handed)| {
            handed
                .values()
                .filter_map(|number| self.outcomes[*number].saved)
                .map(move |at| (bytes, at))
        });
        self.counting.check(Slot(end as u64), receipts);
        self.chains.check(&self.leaves);
    }

    /// Checks every saved transaction against what readers found at its position.
    pub fn check_saved(&self) {
        for outcome in self.outcomes.iter().filter(|it| it.accepted.is_some() && !it.is_second) {
            let read = outcome.saved.filter(|saved| self.leaves.contains_key(&saved.slot));
            let stayed = read.is_none_or(|saved| outcome.positions.contains(&saved));
            assert!(stayed, "saved stays: {outcome:?}");
        }
    }
}
