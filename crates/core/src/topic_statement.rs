//! Statements (rule X20): all payments of one topic in one period, with the proof that none is missing.
//!
//! A statement is the pages of a read by topic, from a slot before the period to one after it. Each slot is proven with
//! its time, and time never falls. So a statement that is cut anywhere has a gap, or lacks one of those two slots.
//! It is written and checked line by line, and the checker keeps no page.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{self, blob};
use crate::{
    Account, Ack, Attestation, AttestedPage, AttestedStream, Attester, Block, Body, Charter,
    Checkpoint, Claim, ClaimedSlot, Cluster, Digest, Disclosure, Effect, Envelope, Handover,
    HandoverError, KeyNumber, Listed, Meaning, MirrorList, NodeId, Position, ProofError, Sealed,
    Signers, SignersError, Slot, SlotKind, SlotProof, SlotTime, Timestamp, TopicIndex, TopicPage,
    verify_acks,
};

/// What a statement is about.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Heading {
    /// The cluster's identity.
    pub cluster: Digest,
    /// The topic.
    pub topic: Bytes,
    /// The period's first millisecond.
    pub since: Timestamp,
    /// The millisecond after its last.
    pub until: Timestamp,
}

/// One line of a statement's file, which is its JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub enum StatementLine {
    /// The first line, and no other.
    Statement(Heading),
    /// What has begun an epoch, as in a cluster file's `[[handover]]` table.
    Handover(#[serde(with = "blob")] Bytes),
    /// Whose attestations count in epoch 0 from here on, in place of the mirrors of the verifier's cluster file.
    Mirrors(MirrorList),
    /// A page that rests on a checkpoint (rule E7).
    Checkpointed {
        /// Its first slot. Pages of two sources may overlap.
        first: Slot,
        /// The page.
        page: TopicPage,
    },
    /// A page that rests on attestations (rule U5).
    Attested {
        /// Its first slot.
        first: Slot,
        /// The page. Without blocks, it relies on those of the last page that had any.
        page: AttestedPage,
        /// For each of its parts, the attestations of that block, each with its signer.
        attestations: Vec<Vec<(NodeId, Attestation)>>,
    },
    /// A whole batch whose payer has signed a false topics root. From here on, attestations overrule that key (rule X15).
    Faulty {
        /// The batch's slot.
        slot: Slot,
        /// The batch, with a chain that covers it.
        proof: Box<SlotProof>,
    },
    /// What opens some of the period's payments in the next line, by rising position (rule Y6).
    Disclosures(Vec<(Position, Disclosure)>),
}

impl StatementLine {
    /// The most bytes of one line, which has room for the largest page in base64.
    pub const MAX_BYTES: usize = 64 << 20;
}

/// Why a statement proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages are the documentation")]
pub enum StatementError {
    #[error("it is about another cluster, whose fingerprint is {0}")]
    OtherCluster(Digest),
    #[error("its period does not end after it begins")]
    EmptyPeriod,
    #[error("it has a line where none of that kind belongs")]
    Misplaced,
    #[error("it does not show that the log before slot {0} is earlier than the period")]
    LateStart(Slot),
    #[error("slot {0} is missing from it")]
    Gap(Slot),
    #[error("it ends before the period does")]
    EarlyEnd,
    #[error("it rests on attestations, and the cluster does not say how many mirrors must agree")]
    NoSigners,
    #[error("its list of mirrors is not shown to be from the end of its period or later")]
    EarlyMirrors,
    #[error("too few of the signers attest to slot {0}")]
    Unattested(Slot),
    #[error("slot {0} lists other payments in it than their payer has signed")]
    Disputed(Slot),
    #[error("slot {0} does not prove a payer's key faulty")]
    NotFaulty(Slot),
    #[error("its disclosure for {0} opens no payment of the period in the next line")]
    FalseDisclosure(Position),
    #[error(transparent)]
    Signers(#[from] SignersError),
    #[error("a handover proof in it is false: {0}")]
    Handover(#[from] HandoverError),
    #[error(transparent)]
    Proof(#[from] ProofError),
}

/// A payment of a statement's period.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StatedPayment {
    /// Where it is.
    pub position: Position,
    /// The time of its block. A payment of a new cluster's first moments may have none.
    pub time: Option<Timestamp>,
    /// Who pays.
    pub account: Account,
    /// Its bytes in the log.
    pub transaction: Bytes,
    /// What they say, unless they are sealed and the statement does not disclose them.
    pub envelope: Option<Envelope>,
    /// What has opened them, if they are sealed.
    pub disclosure: Option<Disclosure>,
}

/// A proven slot, with its time.
type Proven = (ClaimedSlot, SlotTime);

/// Checks the lines of one statement in turn. Nothing is known to be complete until [`Self::finish`] succeeds.
pub struct StatementChecker {
    cluster: Cluster,
    charters: Vec<Arc<Charter>>,
    /// The newest of those that the verifier had without the statement.
    known: Arc<Charter>,
    chosen: Option<Signers>,
    /// The mirrors of epoch 0, if the statement has proven them.
    proven_mirrors: Option<Signers>,
    heading: Heading,
    /// The slot after those that are proven.
    next: Option<Slot>,
    /// Whether any of those has a time, and whether one is after the period.
    has_time: bool,
    is_complete: bool,
    /// The payments of a new cluster's first moments, which belong to its first time.
    untimed: Vec<StatedPayment>,
    /// Those of the line before.
    disclosures: Vec<(Position, Disclosure)>,
    /// The blocks that were proven last, and the epoch of their acks.
    attested: (AttestedStream, u64),
    faulty: BTreeSet<(Account, KeyNumber)>,
    oldest_epoch: u64,
    retired_signer: Option<NodeId>,
}

impl StatementChecker {
    /// Begins with a statement's `heading`. Attestations count from the `chosen` nodes, or else from the listed mirrors.
    pub fn new(
        cluster: Cluster,
        chosen: Option<Signers>,
        heading: Heading,
    ) -> Result<Self, StatementError> {
        if heading.cluster != cluster.committee.id() {
            return Err(StatementError::OtherCluster(heading.cluster));
        }
        if heading.until <= heading.since {
            return Err(StatementError::EmptyPeriod);
        }
        Ok(Self {
            charters: cluster.charters(),
            known: cluster.charter(),
            cluster,
            chosen,
            proven_mirrors: None,
            heading,
            next: None,
            has_time: false,
            is_complete: false,
            untimed: Vec::new(),
            disclosures: Vec::new(),
            attested: Default::default(),
            faulty: BTreeSet::new(),
            oldest_epoch: u64::MAX,
            retired_signer: None,
        })
    }

    /// The cluster, with the handovers that the statement has brought.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Replaces the chosen signers, for a verifier that names some whom only the statement's handovers list.
    pub fn choose(&mut self, chosen: Option<Signers>) {
        self.chosen = chosen;
    }

    /// Checks the next line, and returns the period's payments in it. After [`StatementError::Disputed`] the same line
    /// may be given again, behind the [`StatementLine::Faulty`] of that slot. Any other error is final.
    pub fn take(&mut self, line: StatementLine) -> Result<Vec<StatedPayment>, StatementError> {
        let slots = match line {
            _ if self.is_complete => return Err(StatementError::Misplaced),
            StatementLine::Statement(_) => return Err(StatementError::Misplaced),
            StatementLine::Disclosures(list) => {
                let rises = !list.is_empty() && list.is_sorted_by(|one, next| one.0 < next.0);
                let is_alone = std::mem::replace(&mut self.disclosures, list).is_empty();
                return (rises && is_alone).then(Vec::new).ok_or(StatementError::Misplaced);
            }
            StatementLine::Handover(proof) => self.follow(&proof).map(|()| Vec::new()),
            StatementLine::Mirrors(list) => self.take_mirrors(&list).map(|()| Vec::new()),
            StatementLine::Faulty { slot, proof } => {
                self.convict(slot, *proof).map(|()| Vec::new())
            }
            StatementLine::Checkpointed { first, page } => self.checkpointed(first, page),
            StatementLine::Attested { first, page, attestations } => {
                self.attested(first, page, &attestations)
            }
        }?;
        let mut payments = Vec::new();
        slots.into_iter().try_for_each(|slot| self.count(slot, &mut payments))?;
        for (position, disclosure) in std::mem::take(&mut self.disclosures) {
            let open = |place: usize| {
                let StatedPayment { account, transaction, .. } = &payments[place];
                let sealed = Sealed::parse(transaction.clone())?;
                Some((place, sealed.open(&self.heading.cluster, *account, &disclosure).ok()?))
            };
            let found = payments.binary_search_by_key(&position, |it| it.position).ok();
            let (place, opened) =
                found.and_then(open).ok_or(StatementError::FalseDisclosure(position))?;
            (payments[place].envelope, payments[place].disclosure) =
                (Some(opened.envelope), Some(disclosure));
        }
        Ok(payments)
    }

    /// Succeeds if the lines so far cover the period, and returns the oldest epoch whose keys they rest on.
    pub fn finish(&self) -> Result<u64, StatementError> {
        self.is_complete.then_some(self.oldest_epoch).ok_or(StatementError::EarlyEnd)
    }

    /// A signer that a page has needed, though the verifier knew it to be retired. The statement then counts only once
    /// the present members confirm it (rule H9).
    pub fn retired_signer(&self) -> Option<NodeId> {
        self.retired_signer
    }

    /// Whether this signer of `epoch` has since lost its key, or the name by which it was chosen.
    fn is_retired(&self, Attester { id, key, .. }: &Attester, epoch: u64) -> bool {
        let mut nodes = Signers::candidates(&self.known, &self.known.terms().mirrors);
        (epoch < self.known.terms().epoch && nodes.all(|it| it.key != *key))
            || self.chosen.iter().any(|chosen| chosen.iter().all(|it| it.id != *id))
    }

    fn count(
        &mut self,
        proven: Proven,
        found: &mut Vec<StatedPayment>,
    ) -> Result<(), StatementError> {
        let ((ClaimedSlot { slot, kind, payments }, slot_time), Heading { since, until, .. }) =
            (proven, &self.heading);
        let time = slot_time.get();
        let is_before = time.is_some_and(|it| it < *since);
        let begins_the_log = slot == Slot(0) && self.cluster.has_time_from_start();
        match self.next {
            None if !is_before && !begins_the_log => return Err(StatementError::LateStart(slot)),
            Some(next) if slot < next => return Ok(()),
            Some(next) if slot > next => return Err(StatementError::Gap(next)),
            _ if self.has_time && time.is_none() => return Err(ProofError::Elsewhere.into()),
            _ => self.next = Some(slot.next()),
        }
        for Listed { index, transaction } in payments {
            let (account, envelope) = match Meaning::of(kind, slot_time, &transaction) {
                Some(Meaning::Payment(account, envelope)) => (account, Some(envelope)),
                Some(Meaning::Sealed(account, _, Effect::Pays)) => (account, None),
                _ => continue,
            };
            let (position, disclosure) = (Position { slot, index }, None);
            self.untimed.push(StatedPayment {
                position,
                time,
                account,
                transaction,
                envelope,
                disclosure,
            });
        }
        let Some(time) = time else { return Ok(()) };
        found.extend(self.untimed.drain(..).filter(|_| (*since..*until).contains(&time)));
        self.has_time = true;
        self.is_complete |= time >= *until;
        Ok(())
    }

    fn follow(&mut self, proof: &[u8]) -> Result<(), StatementError> {
        let handover: Handover = codec::decode(proof).map_err(|_| StatementError::Misplaced)?;
        if handover.ends().is_none_or(|epoch| epoch >= self.cluster.epoch()) {
            self.cluster.follow(Arc::new(handover))?;
            self.charters.push(self.cluster.charter());
        }
        Ok(())
    }

    fn take_mirrors(&mut self, list: &MirrorList) -> Result<(), StatementError> {
        if list.verify(&**self.rely_on(0)?.0.signers())? < Some(self.heading.until) {
            return Err(StatementError::EarlyMirrors);
        }
        self.proven_mirrors = Some(list.signers()?);
        Ok(())
    }

    /// The charter of `epoch`, and its last block if it has ended.
    fn rely_on(&mut self, epoch: u64) -> Result<(Arc<Charter>, Option<Block>), ProofError> {
        let (named, known) = (epoch, self.cluster.epoch());
        if named > known {
            return Err(ProofError::OtherEpoch { named, known });
        }
        self.oldest_epoch = self.oldest_epoch.min(epoch);
        let last = self.cluster.handovers().get(epoch as usize).map(|it| it.proof.block);
        Ok((self.charters[epoch as usize].clone(), last))
    }

    /// Verifies the acks on a checkpoint, under which slots have these `times`.
    fn verify_checkpoint(
        &mut self,
        checkpoint: Checkpoint,
        acks: &[Ack],
        mut times: impl Iterator<Item = SlotTime>,
    ) -> Result<(), ProofError> {
        let (charter, last) = self.rely_on(epoch_of(acks))?;
        verify_acks(&**charter.signers(), &checkpoint.statement(), acks)?;
        let is_within =
            |last: Block| checkpoint.slots <= last.end_slot() && times.all(|it| last.covers(it));
        match last.is_none_or(is_within) {
            true => Ok(()),
            false => Err(ProofError::BeyondEpoch(epoch_of(acks))),
        }
    }

    /// The charter by whose keys `block` claims to be acked, unless its epoch had ended before that block.
    fn charter_over(&mut self, block: &Block, acks: &[Ack]) -> Result<Arc<Charter>, ProofError> {
        let (charter, last) = self.rely_on(epoch_of(acks))?;
        let is_within = last.is_none_or(|last| block.ends_by(&last));
        is_within.then_some(charter).ok_or(ProofError::BeyondEpoch(epoch_of(acks)))
    }

    fn checkpointed(
        &mut self,
        first: Slot,
        page: TopicPage,
    ) -> Result<Vec<Proven>, StatementError> {
        page.verify_paths(first, &self.heading.topic)?;
        self.verify_checkpoint(page.checkpoint, &page.acks, page.slots.iter().map(|it| it.time))?;
        let slots = (0..).zip(page.slots).map(|(offset, it)| {
            let payments = it.contents.map(|it| it.topic.payments).unwrap_or_default();
            (ClaimedSlot { slot: first.plus(offset), kind: it.kind, payments }, it.time)
        });
        Ok(slots.collect())
    }

    fn attested(
        &mut self,
        first: Slot,
        page: AttestedPage,
        attestations: &[Vec<(NodeId, Attestation)>],
    ) -> Result<Vec<Proven>, StatementError> {
        if attestations.len() != page.parts.len() {
            return Err(StatementError::Unattested(first));
        }
        let charter = match page.blocks.last() {
            Some(block) => self.charter_over(block, &page.acks)?,
            None if page.acks.is_empty() => self.rely_on(self.attested.1)?.0,
            None => return Err(ProofError::BrokenChain.into()),
        };
        // Retired keys could otherwise put a late block below one that is within their epoch.
        if !page.blocks.is_sorted_by(|one, next| one.ends_by(next)) {
            return Err(ProofError::BrokenChain.into());
        }
        let (signers, stand_in) = match self.signers(&charter) {
            Err(StatementError::NoSigners) => (self.stand_ins(&charter)?, true),
            signers => (signers?, false),
        };
        let verifier = &**charter.signers();
        let claims = self.attested.0.verify(verifier, first, &self.heading.topic, page)?;
        self.attested.1 = charter.terms().epoch;
        let mut slots = Vec::new();
        for (mut claim, words) in claims.into_iter().zip(attestations) {
            for signer in signers.iter() {
                let word = words.iter().find(|(node, _)| *node == signer.id);
                word.inspect(|(_, word)| _ = claim.hear(verifier, signer, word));
            }
            self.believe(&claim, &signers).map_err(|why| match why {
                // The true mirrors of epoch 0 may have been others, or have needed fewer.
                StatementError::Unattested(_) if stand_in => StatementError::NoSigners,
                why => why,
            })?;
            let time = claim.block().slot_time();
            slots.extend(claim.take_slots().into_iter().map(|slot| (slot, time)));
        }
        Ok(slots)
    }

    fn believe(&mut self, claim: &Claim, signers: &Signers) -> Result<(), StatementError> {
        let (retired, present): (Vec<_>, Vec<_>) = signers
            .iter()
            .filter(|it| claim.attested.get(&it.id) == Some(&claim.root()))
            .partition(|it| self.is_retired(it, self.attested.1));
        if retired.len() + present.len() < signers.agree() {
            return Err(StatementError::Unattested(claim.block().first_slot));
        }
        if present.len() < signers.agree() {
            self.retired_signer = retired.first().map(|it| it.id);
        }
        let open = claim.disputes.iter().find(|it| !self.faulty.contains(&(it.account, it.key)));
        open.map_or(Ok(()), |it| Err(StatementError::Disputed(it.slot)))
    }

    /// Whose attestations count under `charter`, with the keys that they have there.
    fn signers(&self, charter: &Charter) -> Result<Signers, StatementError> {
        let terms = charter.terms();
        let mirrors = if terms.epoch == 0 { &self.cluster.mirrors } else { &terms.mirrors };
        let Some(chosen) = &self.chosen else {
            let proven = self.proven_mirrors.clone().filter(|_| terms.epoch == 0);
            return proven.or_else(|| Signers::listed(mirrors)).ok_or(StatementError::NoSigners);
        };
        Ok(chosen.among(&Vec::from_iter(Signers::candidates(charter, mirrors)))?)
    }

    /// The first charter's mirrors, which stand in for those of epoch 0 if nothing names these.
    ///
    /// They gain nothing by it, since they may attest to the same blocks in epoch 1.
    fn stand_ins(&self, charter: &Charter) -> Result<Signers, StatementError> {
        let first = self.charters.get(1).filter(|_| charter.terms().epoch == 0);
        first.and_then(|it| Signers::listed(&it.terms().mirrors)).ok_or(StatementError::NoSigners)
    }

    fn convict(&mut self, slot: Slot, proof: SlotProof) -> Result<(), StatementError> {
        let SlotProof { chain: Some(chain), header, body } = proof else {
            return Err(ProofError::BrokenChain.into());
        };
        let statement = chain.verify_links()?;
        let charter = self.charter_over(&chain.links[chain.links.len() - 1].block, &chain.acks)?;
        verify_acks(&**charter.signers(), &statement, &chain.acks)?;
        if let Body::Checkpoint { log, .. } = &body {
            self.verify_checkpoint(log.checkpoint, &log.acks, [log.leaf.time].into_iter())?;
        }
        let (Some(kind @ SlotKind::Counted(account)), Some(payer)) =
            (chain.kind(slot, &header), header.payer())
        else {
            return Err(StatementError::NotFaulty(slot));
        };
        let batch = body.judge(self.cluster.sizes().at(slot), slot, &header)?;
        let truth = batch.map_or_else(TopicIndex::empty_root, |it| {
            TopicIndex::of(&it, kind, chain.time(slot)).root()
        });
        if truth == payer.part.topics {
            return Err(StatementError::NotFaulty(slot));
        }
        self.faulty.insert((account, payer.part.term.key));
        Ok(())
    }
}

fn epoch_of(acks: &[Ack]) -> u64 {
    acks.first().map_or(0, |ack| ack.epoch)
}
