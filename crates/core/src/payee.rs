//! What a payee believes of its signers (rule X15). It knows no socket and no clock.
//!
//! A claim is accepted only if all of these hold:
//!
//! - `agree` signers attest to it, none of which is proven faulty. No failure lowers that number.
//! - Each of its marked slots has the topics root that its payer signed, unless that key is proven
//!   faulty.
//! - No two signers have been heard to contradict each other, unless one of them is proven faulty.
//!
//! An honest key is never proven faulty, so no number of signers can hide, invent or change its
//! payments. Where a page and a payer differ, the batch decides, and where two signers differ, the
//! block's batches do. Either proves a key or a node faulty that was not before. So a liar costs
//! one batch, or one block if it is a signer.

use std::collections::{BTreeMap, BTreeSet};

use crate::attested_page::Dispute;
use crate::{
    Account, Attestation, Batch, Block, BlockNumber, Claim, Digest, KeyNumber, NodeId, Signers,
    Slot, SlotKind, SlotTime, TopicIndex,
};

/// Whom a batch has proven faulty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Culprit {
    /// A mirror or validator has served, or attested to, what the batch does not list.
    Node(NodeId),
    /// A payer's key has signed another topics root than its batch has.
    Key(Account, KeyNumber),
}

/// What to do with a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ruling {
    /// Take its payments.
    Accept,
    /// Fetch the batch at this slot, judge it against its header (rule F6), and give it to [`Payee::judge`].
    Judge(Slot),
    /// Signers contradict each other. Do the same for the [contested](Payee::contested_slots)
    /// slots, and give each batch to [`Payee::judge_contested`].
    JudgeBlock,
    /// Wait for more attestations.
    Wait,
    /// It is proven false, or too few signers are left who could attest to it. Read those slots elsewhere.
    Refuse,
}

/// Where one signer stands on a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stance {
    /// It has attested to the claim.
    Agrees,
    /// It has attested to another root for the block. It or the claim is false, and this does not show which.
    Dissents,
    /// It has not been heard.
    Silent,
    /// It is proven faulty, so its word counts for nothing.
    Faulty,
}

/// One payee's signers, and whom it has proven faulty. All its reads can share one.
#[derive(Clone, Debug)]
pub struct Payee {
    signers: Signers,
    /// In the order in which they were found, each with the slot whose batch proves it.
    culprits: Vec<(Culprit, Slot)>,
    /// The roots that are proven false, each with a slot of its block that shows it. There is one for each faulty source.
    false_roots: BTreeSet<(Digest, Slot)>,
    /// In each of these, two signers that are not proven faulty attest to different roots.
    contests: BTreeMap<BlockNumber, Contest>,
    /// The attested roots of the blocks that were judged, each of which has convicted a signer.
    true_roots: BTreeMap<BlockNumber, Digest>,
}

/// A block on which signers contradict each other.
#[derive(Clone, Debug)]
struct Contest {
    block: Block,
    /// What each signer attests to, unless it is proven faulty.
    attested: BTreeMap<NodeId, Digest>,
    /// The true topics roots of the slots that are judged so far.
    judged: BTreeMap<Slot, Digest>,
}

fn is_contradictory(attested: &BTreeMap<NodeId, Digest>) -> bool {
    attested.values().min() != attested.values().max()
}

fn topics_root(batch: Option<&Batch>, kind: SlotKind, time: SlotTime) -> Digest {
    batch.map_or_else(TopicIndex::empty_root, |batch| TopicIndex::of(batch, kind, time).root())
}

impl Payee {
    /// A payee that has proven nobody faulty yet.
    pub fn new(signers: Signers) -> Self {
        let (culprits, false_roots, contests, true_roots) = Default::default();
        Self { signers, culprits, false_roots, contests, true_roots }
    }

    /// Takes over what was proven in the epoch `before`, but against a node only if its key has a `present` number.
    pub fn inherit(&mut self, before: &Self, present: impl Fn(NodeId) -> Option<NodeId>) {
        let renumber = |&(culprit, slot): &(Culprit, Slot)| match culprit {
            Culprit::Node(node) => Some((Culprit::Node(present(node)?), slot)),
            other => Some((other, slot)),
        };
        self.culprits = before.culprits.iter().filter_map(renumber).collect();
        self.false_roots.clone_from(&before.false_roots);
        self.true_roots.clone_from(&before.true_roots);
        self.contests.clone_from(&before.contests);
        self.contests.retain(|_, Contest { attested, .. }| {
            *attested =
                attested.iter().filter_map(|(it, root)| Some((present(*it)?, *root))).collect();
            is_contradictory(attested)
        });
    }

    /// Whom it relies on.
    pub fn signers(&self) -> &Signers {
        &self.signers
    }

    /// Who is proven faulty, oldest first, each with the slot whose batch proves it.
    pub fn culprits(&self) -> &[(Culprit, Slot)] {
        &self.culprits
    }

    /// Whether `culprit` is among those.
    pub fn is_proven(&self, culprit: Culprit) -> bool {
        self.culprits.iter().any(|(it, _)| *it == culprit)
    }

    /// Whether so many signers are proven faulty that no claim will be accepted again.
    pub fn has_too_few_signers(&self) -> bool {
        let left = self.signers.iter().filter(|it| !self.is_proven(Culprit::Node(it.id)));
        left.count() < self.signers.agree()
    }

    /// What to do now with a claim that `source` has served. Ask again after each attestation or batch.
    pub fn rule(&mut self, source: NodeId, claim: &Claim) -> Ruling {
        self.review(claim);
        if let Some(slot) = self.disproof(claim, claim.root) {
            self.convict(Culprit::Node(source), slot);
        }
        if self.is_proven(Culprit::Node(source)) {
            return Ruling::Refuse;
        }
        let is_open = |it: &&Dispute| !self.is_proven(Culprit::Key(it.account, it.key));
        if let Some(dispute) = claim.disputes.iter().find(is_open) {
            return Ruling::Judge(dispute.slot);
        }
        if !self.contests.is_empty() {
            return Ruling::JudgeBlock;
        }
        let count =
            |stance| self.signers.iter().filter(|it| self.stance(it.id, claim) == stance).count();
        match self.signers.agree().saturating_sub(count(Stance::Agrees)) {
            0 => Ruling::Accept,
            lacking if lacking <= count(Stance::Silent) => Ruling::Wait,
            _ => Ruling::Refuse,
        }
    }

    /// Takes note of the attestations that `claim` has heard. Call it for those that come after the
    /// claim was accepted, too.
    pub fn review(&mut self, claim: &Claim) {
        for (signer, root) in &claim.attested {
            if let Some(slot) = self.disproof(claim, *root) {
                self.convict(Culprit::Node(*signer), slot);
            }
        }
        let counted = self.signers.iter().filter(|it| !self.is_proven(Culprit::Node(it.id)));
        let attested =
            counted.filter_map(|it| Some((it.id, *claim.attested.get(&it.id)?))).collect();
        if is_contradictory(&attested) {
            let (block, judged) = (claim.block, BTreeMap::new());
            let contest = Contest { block, attested: BTreeMap::new(), judged };
            self.contests.entry(block.number).or_insert(contest).attested.extend(attested);
        }
    }

    /// Whether an `accepted` claim has turned out false, or a signer contradicts it and all its
    /// backers are proven faulty. That takes `agree` signers that lie together with a payer.
    pub fn refutes(&self, accepted: &Claim) -> bool {
        let has = |stance| self.signers.iter().any(|it| self.stance(it.id, accepted) == stance);
        self.disproof(accepted, accepted.root).is_some()
            || (has(Stance::Dissents) && !has(Stance::Agrees))
    }

    /// The signers that contradict each other about some block, which is yet to be judged.
    pub fn contestants(&self) -> impl Iterator<Item = NodeId> {
        self.contests.values().flat_map(|it| it.attested.keys().copied())
    }

    /// The slots of one such block whose batches are not judged yet.
    pub fn contested_slots(&self) -> Vec<Slot> {
        let Some(Contest { block, judged, .. }) = self.contests.values().next() else {
            return Vec::new();
        };
        let slots = (block.first_slot.0..block.end_slot().0).map(Slot);
        slots.filter(|it| !judged.contains_key(it)).collect()
    }

    /// Takes what the log holds at a contested `slot` of this `kind`: a `batch`, or `None` if that
    /// is invalid. The last slot of a block convicts each signer that has attested to another root.
    pub fn judge_contested(&mut self, slot: Slot, kind: SlotKind, batch: Option<&Batch>) {
        let contest = self.contests.values_mut().find(|it| it.block.contains(slot));
        let Some(Contest { block, attested, judged }) = contest else { return };
        judged.insert(slot, topics_root(batch, kind, block.slot_time()));
        if judged.len() < block.slot_count as usize {
            return;
        }
        let (block, truth) = (*block, Attestation::tree_of(judged.values().copied()).root());
        self.true_roots.insert(block.number, truth);
        for (liar, _) in attested.clone().into_iter().filter(|(_, root)| *root != truth) {
            self.convict(Culprit::Node(liar), block.first_slot);
        }
    }

    /// Settles the dispute that [`Ruling::Judge`] has named. `batch` is what the log holds at `slot`, or `None`
    /// if that is invalid.
    pub fn judge(&mut self, source: NodeId, claim: &Claim, slot: Slot, batch: Option<&Batch>) {
        let Some(dispute) = claim.disputes.iter().find(|it| it.slot == slot) else { return };
        let truth = topics_root(batch, SlotKind::Counted(dispute.account), claim.block.slot_time());
        if dispute.signed != truth {
            self.convict(Culprit::Key(dispute.account, dispute.key), slot);
        }
        if dispute.claimed != truth {
            self.false_roots.insert((claim.root, slot));
            self.convict(Culprit::Node(source), slot);
            self.review(claim);
        }
    }

    /// Where `signer` stands on `claim`.
    pub fn stance(&self, signer: NodeId, claim: &Claim) -> Stance {
        match claim.attested.get(&signer) {
            _ if self.is_proven(Culprit::Node(signer)) => Stance::Faulty,
            Some(root) if *root == claim.root => Stance::Agrees,
            Some(_) => Stance::Dissents,
            None => Stance::Silent,
        }
    }

    /// The slot that shows `root` to be false for the block of `claim`, or the first of that block
    /// if its batches do so together.
    fn disproof(&self, Claim { block, .. }: &Claim, root: Digest) -> Option<Slot> {
        let by_batch = self.false_roots.iter().find(|it| it.0 == root && block.contains(it.1));
        let by_block = self.true_roots.get(&block.number).filter(|truth| **truth != root);
        by_batch.map(|(_, slot)| *slot).or(by_block.map(|_| block.first_slot))
    }

    fn convict(&mut self, culprit: Culprit, slot: Slot) {
        if self.is_proven(culprit) {
            return;
        }
        self.culprits.push((culprit, slot));
        self.contests.retain(|_, Contest { attested, .. }| {
            attested.retain(|signer, _| Culprit::Node(*signer) != culprit);
            is_contradictory(attested)
        });
    }
}
