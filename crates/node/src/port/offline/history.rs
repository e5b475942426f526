//! The log as a copy of a mirror's archive has it. Every method may wait for that archive.
//!
//! Acks and attestations are passed on as they are, since readers verify them.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use tidelog_core::{
    Batch, Body, Cluster, FullBlock, Header, Pages, Position, Proof, Receipt, Signers, Slot,
    TimeProof, Timestamp, Verifier, WholeBatch,
};
use tidelog_store::{ArchiveCopy, LogEntry, ProvenBlock};

use crate::port::position_receipt::counting_transaction;
use crate::port::rejection::Rejection;

/// Why some archives cannot be served.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages are the documentation")]
pub enum Unusable {
    #[error(transparent)]
    Unreadable(#[from] tidelog_store::Error),
    #[error(
        "{0} has no sound object `owner`, so it is no archive\n\
         remedy: name what a mirror has as its `archive.bucket`, or a copy of all of that"
    )]
    NoArchive(String),
    #[error("{0} is the archive of {1}\nremedy: give --cluster the file of that cluster")]
    OtherCluster(String, tidelog_store::Owner),
    #[error(
        "no slot in it has both its batch and its proof\n\
         remedy: name the bucket of a mirror, and not only a validator's or a shard's"
    )]
    NoProofs,
    #[error("its proof of the end of epoch {0} is false: {1}\nremedy: use another copy")]
    FalseHandover(u64, tidelog_core::HandoverError),
}

/// What one look at the archives has shown, and the cluster as far as they prove it.
pub(super) struct History {
    pub(super) cluster: Cluster,
    copy: Arc<ArchiveCopy>,
    /// From the first slot that has both a batch and a proof to behind the last.
    pub(super) slots: Range<Slot>,
    last_time: Option<Timestamp>,
    /// For each epoch, how many attestations a statement needs.
    agree: Vec<usize>,
    /// The slot after the last that any batch, proof or handover there shows the log to have.
    pub(super) furthest: Slot,
}

impl fmt::Display for History {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the slots {} to {}", self.slots.start, self.slots.end.minus(1))?;
        self.last_time.map_or(Ok(()), |time| write!(f, ", up to {time}"))
    }
}

impl History {
    /// Lists `copy`, and follows its handovers.
    pub(super) fn of(mut cluster: Cluster, copy: Arc<ArchiveCopy>) -> Result<Self, Unusable> {
        while let Some(handover) = copy.handover(cluster.epoch())? {
            cluster
                .follow(handover)
                .map_err(|why| Unusable::FalseHandover(cluster.epoch(), why))?;
        }
        copy.hold_against(cluster.clone().into());
        let slots = Some(copy.span()?).filter(|it| !it.is_empty()).ok_or(Unusable::NoProofs)?;
        let last = copy.block_of(slots.end.minus(1), |_, _| true)?;
        let last_time = last.and_then(|it| it.full.block.time());
        let charters = cluster.charters();
        let chartered = charters[1..].iter().map(|it| &it.terms().mirrors);
        let mirrors = [&cluster.mirrors].into_iter().chain(chartered);
        let agree = mirrors.map(|it| Signers::listed(it).map_or(0, |it| it.agree())).collect();
        Ok(Self { furthest: copy.furthest()?, cluster, copy, slots, last_time, agree })
    }

    /// Looks at the same archives again.
    pub(super) fn again(&self) -> Result<Self, Unusable> {
        self.copy.forget();
        Self::of(self.cluster.clone(), self.copy.clone())
    }

    /// The block that holds `slot`, with the newest acks that a reader can verify.
    pub(super) fn block_of(&self, slot: Slot) -> Result<ProvenBlock, Rejection> {
        self.proof_of(slot, |epoch, _| epoch <= self.cluster.epoch())
    }

    /// The same, among the proofs that have enough attestations for a statement.
    pub(super) fn attested_block_of(&self, slot: Slot) -> Result<ProvenBlock, Rejection> {
        self.proof_of(slot, |epoch, count| {
            self.agree.get(epoch as usize).is_some_and(|agree| count >= *agree)
        })
    }

    /// The same with the founders' acks, beside which their list of mirrors is kept.
    pub(super) fn founders_block_of(&self, slot: Slot) -> Result<ProvenBlock, Rejection> {
        self.proof_of(slot, |epoch, _| epoch == 0)
    }

    fn proof_of(
        &self,
        slot: Slot,
        suffices: impl Fn(u64, usize) -> bool,
    ) -> Result<ProvenBlock, Rejection> {
        if !(self.slots.start..self.furthest).contains(&slot) {
            return Err(Rejection::NotFound(format!("this archive has only {self}")));
        }
        let proven = self.copy.block_of(slot, suffices).map_err(unreadable)?;
        proven.filter(|it| it.full.is_consistent()).ok_or_else(|| {
            Rejection::NotFound(format!(
                "this archive lacks the proof of slot {slot}: finish copying it, or add another \
                 mirror's with --archive"
            ))
        })
    }

    /// Whether every slot from `first` on that the archives show is known to have no transaction.
    /// An idle log gets such slots too, and their batches and proofs are uploaded seconds apart.
    pub(super) fn is_empty_from(&self, first: Slot) -> bool {
        (first.0..self.furthest.0).map(Slot).all(|slot| {
            let proven = self.block_of(slot).ok().and_then(|it| it.full.header(slot).copied());
            let header = proven.or_else(|| self.copy.entry(slot, |it| Some(it.header)).ok()?);
            header.is_some_and(|it| it.count == 0)
        })
    }

    /// What proves the contents of `slot`, given its `header`, and the batch unless that is invalid.
    pub(super) fn judge(
        &self,
        slot: Slot,
        header: &Header,
    ) -> Result<(Body, Option<Batch>), Rejection> {
        let judge = |LogEntry { bytes, chunks, .. }| {
            let body = if chunks.is_empty() { Body::Batch(bytes) } else { Body::Chunks(chunks) };
            let batch = body.clone().judge(self.cluster.sizes().at(slot), slot, header).ok()?;
            Some((body, batch))
        };
        self.copy.entry(slot, judge).map_err(unreadable)?.ok_or_else(|| {
            Rejection::NotFound(format!(
                "this archive has no sound batch of slot {slot}: finish copying it, or add those of \
                 the mirror's shards, or another mirror's, with --archive"
            ))
        })
    }

    pub(super) fn receipt(&self, position: Position) -> Result<Receipt, Rejection> {
        let Position { slot, index } = position;
        let ProvenBlock { full, acks, .. } = self.block_of(slot)?;
        let order = full.prove(slot, acks).expect("a consistent block has the header of each slot");
        let (body, batch) = self.judge(slot, &order.header)?;
        let batch = batch.unwrap_or_default();
        let meaning = (order.kind(), full.block.slot_time());
        let transaction = counting_transaction(&batch, meaning, position)?;
        let pages = Pages::under(self.cluster.sizes().at(slot), &order.header, &batch);
        let proof = match (pages.and_then(|it| it.prove([index])), body) {
            (Some(pages), _) => Proof::Pages { order, pages },
            (None, Body::Chunks(chunks)) => {
                Proof::Whole { order, body: WholeBatch::Chunks(chunks) }
            }
            (None, _) => Proof::Whole { order, body: WholeBatch::Batch(batch.bytes().clone()) },
        };
        Ok(Receipt { slot, index, transaction, proof, disclosure: None })
    }

    /// The two blocks between which the log reaches `time`. It halves the slots.
    pub(super) fn find_time(&self, time: Timestamp) -> Result<TimeProof, Rejection> {
        let outside = || {
            Rejection::NotFound(format!(
                "{time} is not within {self}, which are all that this archive has"
            ))
        };
        let (mut unsearched, mut before, mut after) = (self.slots.clone(), None, None);
        while !unsearched.is_empty() {
            let proven = self.block_near(&unsearched)?;
            let block = proven.full.block;
            match block.time() >= Some(time) {
                true => (unsearched.end, after) = (block.first_slot, Some((block, proven.acks))),
                false => {
                    (unsearched.start, before) = (block.end_slot(), Some((block, proven.acks)))
                }
            }
        }
        let (block, acks) = after.ok_or_else(outside)?;
        let genesis = FullBlock::genesis(self.cluster.committee.thresholds()).block;
        let first = (block.first_slot == Slot(0)).then_some((genesis, Vec::new()));
        let (parent, parent_acks) = before.or(first).ok_or_else(outside)?;
        let mut proof = TimeProof { parent, parent_acks, block, acks };
        if !proof.needs_parent_acks() {
            proof.parent_acks.clear();
        }
        Ok(proof)
    }

    /// A block in the middle of `slots`, or nearer to an end if the proofs have a gap there.
    fn block_near(&self, slots: &Range<Slot>) -> Result<ProvenBlock, Rejection> {
        let last = slots.end.0 - 1;
        let mut places = [4, 2, 6, 1, 7, 0, 8]
            .map(|it| slots.start.plus((last - slots.start.0) * it / 8))
            .into_iter();
        let middle = self.block_of(places.next().expect("there are seven"));
        middle.or_else(|why| places.find_map(|slot| self.block_of(slot).ok()).ok_or(why))
    }
}

fn unreadable(error: tidelog_store::Error) -> Rejection {
    Rejection::Unavailable(error.to_string())
}
