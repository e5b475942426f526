//! What a payee believes of its signers (rule X15). It knows no socket and no clock.
//!
//! A claim is accepted only if both hold:
//!
//! - `agree` signers attest to it, none of which is proven faulty. No failure lowers that number.
//! - Each of its marked slots has the topics root that its payer signed, unless that key is proven faulty.
//!
//! An honest key is never proven faulty, so no number of signers can hide, invent or change its payments. Where the two
//! roots differ the batch decides, and proves a key or a node faulty that was not before. So liars cost one download each.

use std::collections::BTreeSet;

use crate::attested_page::Dispute;
use crate::{
    Account, Batch, Claim, Digest, KeyNumber, NodeId, Signers, Slot, SlotKind, TopicIndex,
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
}

impl Payee {
    /// A payee that has proven nobody faulty yet.
    pub fn new(signers: Signers) -> Self {
        Self { signers, culprits: Vec::new(), false_roots: BTreeSet::new() }
    }

    /// Takes over what was proven in the epoch `before`, but against a node only if its key has a `present` number.
    pub fn inherit(&mut self, before: &Self, present: impl Fn(NodeId) -> Option<NodeId>) {
        let renumber = |&(culprit, slot): &(Culprit, Slot)| match culprit {
            Culprit::Node(node) => Some((Culprit::Node(present(node)?), slot)),
            other => Some((other, slot)),
        };
        self.culprits = before.culprits.iter().filter_map(renumber).collect();
        self.false_roots.clone_from(&before.false_roots);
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
        let is_its =
            |(root, slot): &&(Digest, Slot)| *root == claim.root && claim.block.contains(*slot);
        if let Some(&(_, slot)) = self.false_roots.iter().find(is_its) {
            self.convict_backers(source, claim, slot);
        }
        if self.is_proven(Culprit::Node(source)) {
            return Ruling::Refuse;
        }
        let is_open = |it: &&Dispute| !self.is_proven(Culprit::Key(it.account, it.key));
        if let Some(dispute) = claim.disputes.iter().find(is_open) {
            return Ruling::Judge(dispute.slot);
        }
        let count =
            |stance| self.signers.iter().filter(|it| self.stance(it.id, claim) == stance).count();
        match self.signers.agree().saturating_sub(count(Stance::Agrees)) {
            0 => Ruling::Accept,
            lacking if lacking <= count(Stance::Silent) => Ruling::Wait,
            _ => Ruling::Refuse,
        }
    }

    /// Settles the dispute that [`Ruling::Judge`] has named. `batch` is what the log holds at `slot`, or `None`
    /// if that is invalid.
    pub fn judge(&mut self, source: NodeId, claim: &Claim, slot: Slot, batch: Option<&Batch>) {
        let Some(dispute) = claim.disputes.iter().find(|it| it.slot == slot) else { return };
        let (kind, time) = (SlotKind::Counted(dispute.account), claim.block.slot_time());
        let index = batch.map(|batch| TopicIndex::of(batch, kind, time));
        let truth = index.map_or_else(TopicIndex::empty_root, |index| index.root());
        if dispute.signed != truth {
            self.convict(Culprit::Key(dispute.account, dispute.key), slot);
        }
        if dispute.claimed != truth {
            self.false_roots.insert((claim.root, slot));
            self.convict_backers(source, claim, slot);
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

    /// Convicts all who stand behind a claim that the batch at `slot` proves false.
    fn convict_backers(&mut self, source: NodeId, claim: &Claim, slot: Slot) {
        let signers = claim.attested.iter().filter(|(_, root)| **root == claim.root);
        for node in [source].into_iter().chain(signers.map(|(signer, _)| *signer)) {
            self.convict(Culprit::Node(node), slot);
        }
    }

    fn convict(&mut self, culprit: Culprit, slot: Slot) {
        if !self.is_proven(culprit) {
            self.culprits.push((culprit, slot));
        }
    }
}
