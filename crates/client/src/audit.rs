//! Verifies what validators send (rules F11, O7 and E7). Nothing reaches the caller without passing here.
//!
//! Signatures are the expensive part, so the acks of a block or checkpoint are verified once, and
//! then stand in for whatever acks a later proof about the same statement brings along.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidelog_api::{self as api, digests, present};
use tidelog_core::merkle::{self, Branch};
use tidelog_core::{
    Accounts, Ack, AttestedStream, Body, ChainProof, Checkpoint, CheckpointProof, Committee,
    Digest, Meaning, OrderProof, PageProof, Position, ProofError, Receipt, Slot, SlotKind,
    SlotProof, SlotTime, Statement, TopicPage, Verifier, verify_acks,
};

use crate::error::Lie;
use crate::page::SlotContent;
use crate::past::Past;
use crate::routing::Run;
use crate::saved::Evidence;

/// How many statements' acks are remembered.
const REMEMBERED: usize = 16;

/// Where a validator says that some of this client's transactions are.
pub struct Claim {
    pub numbers: Range<u64>,
    pub runs: Vec<Run>,
    pub index: u32,
    pub path: Vec<Digest>,
}

impl Claim {
    fn transactions(&self) -> impl Iterator<Item = &Bytes> {
        self.runs.iter().flat_map(Run::transactions)
    }

    /// Each transaction with its index. No batch has the last index, so a claim beyond it fails.
    fn indexed(&self) -> impl Iterator<Item = (u32, &[u8])> {
        let indices = (0..).map(|offset| self.index.saturating_add(offset));
        indices.zip(self.transactions().map(|bytes| &bytes[..]))
    }
}

/// The slot of verified claims, and the evidence for each of them.
pub type Proven = (Slot, Vec<Arc<Evidence>>);

pub struct Auditor {
    committee: Arc<Committee>,
    verified: VecDeque<(Statement, Vec<Ack>)>,
    /// The last chain of a read, verified.
    chain: Option<ChainProof>,
    /// What verifies the chains of a read in the place of `committee`, at an offline mirror.
    pub past: Option<Past>,
}

impl Auditor {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self { committee, verified: VecDeque::new(), chain: None, past: None }
    }

    /// The epoch whose acks it takes.
    pub fn epoch(&self) -> u64 {
        self.committee.epoch()
    }

    /// Goes by `committee` from now on. Acks of an earlier epoch then stand in for nothing.
    pub fn enter(&mut self, committee: Arc<Committee>) {
        if committee.epoch() != self.epoch() {
            *self = Self::new(committee);
        }
    }

    /// Verifies claims against a checkpoint.
    pub fn compact(
        &mut self,
        log: Option<api::CheckpointProof>,
        claims: &[Claim],
    ) -> Result<Proven, Lie> {
        let log = Arc::new(self.checkpoint(log)?);
        let contents = log.leaf.contents.ok_or(ProofError::InvalidSlot)?;
        require_meanings(log.leaf.kind, log.leaf.time, claims)?;
        let verify = |claim: &Claim| {
            let leaves = claim.transactions().map(|bytes| merkle::leaf(bytes)).collect();
            let branch =
                Branch::new(claim.index as usize, leaves, contents.count as usize, &claim.path)
                    .filter(|branch| branch.root() == contents.root)
                    .ok_or(ProofError::Path("transaction"))?;
            Ok(Arc::new(Evidence::Compact { log: log.clone(), branch }))
        };
        Ok((log.leaf.slot, claims.iter().map(verify).collect::<Result<_, Lie>>()?))
    }

    /// Verifies claims against the header of an ordered batch, by one proof for them all.
    pub fn pages(
        &mut self,
        order: Option<api::OrderProof>,
        pages: Option<api::PageProof>,
        claims: &[Claim],
    ) -> Result<Proven, Lie> {
        let order = self.order(order)?;
        let proof = PageProof::try_from(present(pages, "page proof")?)?;
        let claimed = claims.iter().flat_map(Claim::indexed);
        let pages = proof.verify(self.committee.sizes().at(order.slot), &order.header, claimed)?;
        require_meanings(order.kind(), order.block.slot_time(), claims)?;
        let slot = order.slot;
        let evidence = Arc::new(Evidence::Pages { order: Box::new(order), pages });
        Ok((slot, vec![evidence; claims.len()]))
    }

    /// What `proof` shows to be at `slot`.
    pub fn slot(&mut self, slot: Slot, proof: api::SlotProof) -> Result<SlotContent, Lie> {
        let SlotProof { chain, header, mut body } = proof.try_into()?;
        if let Some(mut chain) = chain {
            let statement = chain.verify_links()?;
            let blocks = || Vec::from_iter(chain.links.iter().map(|it| it.block));
            match &self.past {
                Some(past) => past.verify_order(&blocks(), &chain.acks)?,
                None => self.acks(statement, &mut chain.acks)?,
            }
            self.chain = Some(chain);
        }
        let kind = self.chain.as_ref().and_then(|chain| chain.kind(slot, &header));
        let kind = kind.ok_or(ProofError::Elsewhere)?;
        if let Body::Checkpoint { log, .. } = &mut body {
            self.acks(log.checkpoint.statement(), &mut log.acks)?;
        }
        let batch = body.judge(self.committee.sizes().at(slot), slot, &header)?;
        let transactions = batch.iter().flat_map(|batch| {
            batch.transactions().map(|transaction| batch.bytes().slice_ref(transaction))
        });
        let content =
            SlotContent::new(slot, header.digest(), kind, batch.is_some(), transactions.collect());
        Ok(SlotContent {
            time: self.chain.as_ref().map(|chain| chain.time(slot)).unwrap_or_default(),
            ..content
        })
    }

    /// The hash of the block that holds `slot`, if the last chain has that.
    pub fn block_hash(&self, slot: Slot) -> Option<Digest> {
        let mut blocks = self.chain.iter().flat_map(|it| &it.links).map(|it| &it.block);
        blocks.find(|it| (it.first_slot..it.end_slot()).contains(&slot)).map(|it| it.hash())
    }

    /// All that the slots from `first` on list under `topic`, and the checkpoint of the log up to the last of them
    /// that is before `end`.
    pub fn topic(
        &mut self,
        (first, end): (Slot, Slot),
        topic: &[u8],
        page: api::TopicPage,
    ) -> Result<(TopicPage, Checkpoint), Lie> {
        let mut page = TopicPage::try_from(page)?;
        let prefix = page.root_before(end, first, topic)?;
        self.acks(page.checkpoint.statement(), &mut page.acks)?;
        Ok((page, prefix))
    }

    /// What the next page of `stream` claims that those slots list. Only their order and marks are proven.
    pub fn claims(
        &self,
        stream: &mut AttestedStream,
        first: Slot,
        topic: &[u8],
        page: tidelog_core::AttestedPage,
    ) -> Result<Vec<tidelog_core::Claim>, Lie> {
        Ok(stream.verify(&*self.committee, first, topic, page)?)
    }

    /// A slot that was ordered after `challenge` was drawn.
    pub fn barrier(&mut self, proof: api::BarrierProof, challenge: &[u8]) -> Result<Slot, Lie> {
        Ok(self.barrier_order(proof, challenge)?.slot)
    }

    /// Compares the `fingerprint` of a server's payers, if it has given one, with that of the cluster file's.
    pub fn payers(&self, fingerprint: &[u8]) -> Result<(), Lie> {
        let own = || self.committee.membership().rules.payers_fingerprint();
        (fingerprint.is_empty() || fingerprint == own().0).then_some(()).ok_or(Lie::OtherPayers)
    }

    /// The table of accounts after the block of such a barrier.
    pub fn barrier_table(
        &mut self,
        mut proof: api::BarrierProof,
        challenge: &[u8],
    ) -> Result<Accounts, Lie> {
        let table = Accounts::try_from(present(proof.accounts.take(), "table of accounts")?)?;
        let root = self.barrier_order(proof, challenge)?.block.accounts_root;
        let holds = root.map_or(table.is_empty(), |root| root == table.root());
        holds.then_some(table).ok_or(ProofError::Path("table of accounts").into())
    }

    /// The order proof of such a barrier.
    pub fn barrier_order(
        &mut self,
        proof: api::BarrierProof,
        challenge: &[u8],
    ) -> Result<OrderProof, Lie> {
        let order = self.order(proof.order)?;
        let (index, count, path) = (proof.index.into(), proof.count.into(), digests(&proof.path)?);
        let nonce = merkle::root_from_path(merkle::leaf(challenge), index, count, &path);
        (nonce == Some(order.header.nonce)).then_some(order).ok_or(Lie::Stale)
    }

    fn order(&mut self, proof: Option<api::OrderProof>) -> Result<OrderProof, Lie> {
        let mut proof = OrderProof::try_from(present(proof, "order proof")?)?;
        self.verify_order(&mut proof)?;
        Ok(proof)
    }

    /// Leaves verified acks in `proof`, or fails.
    pub fn verify_order(&mut self, proof: &mut OrderProof) -> Result<(), ProofError> {
        proof.verify_path()?;
        self.acks(proof.block.statement(), &mut proof.acks)
    }

    fn checkpoint(&mut self, proof: Option<api::CheckpointProof>) -> Result<CheckpointProof, Lie> {
        let mut proof = CheckpointProof::try_from(present(proof, "checkpoint proof")?)?;
        proof.verify_path()?;
        self.acks(proof.checkpoint.statement(), &mut proof.acks)?;
        Ok(proof)
    }

    /// Leaves verified acks on `statement` in `acks`, or fails.
    fn acks(&mut self, statement: Statement, acks: &mut Vec<Ack>) -> Result<(), ProofError> {
        if let Some((_, known)) = self.verified.iter().find(|(known, _)| *known == statement) {
            acks.clone_from(known);
            return Ok(());
        }
        verify_acks(&*self.committee, &statement, acks)?;
        self.verified.truncate(REMEMBERED - 1);
        self.verified.push_front((statement, acks.clone()));
        Ok(())
    }
}

/// The last step of [`Receipt::verify`]: bytes are not saved where readers pass over them.
fn require_meanings(kind: SlotKind, time: SlotTime, claims: &[Claim]) -> Result<(), ProofError> {
    let mut transactions = claims.iter().flat_map(Claim::transactions);
    transactions
        .all(|it| Meaning::of(kind, time, it).is_some())
        .then_some(())
        .ok_or(ProofError::Uncounted)
}

/// Verifies the answer to a request for the receipt of `position`.
pub fn receipt(
    (committee, past): (&Committee, Option<Past>),
    position: Position,
    answer: api::Receipt,
) -> Result<Receipt, Lie> {
    let receipt = answer.at(position)?;
    match past {
        Some(past) => past.verify_receipt(&receipt)?,
        None => receipt.verify(committee)?,
    }
    Ok(receipt)
}
