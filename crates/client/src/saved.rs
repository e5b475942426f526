//! Transactions whose proof has been verified.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidelog_core::merkle::Branch;
use tidelog_core::{CheckpointProof, OrderProof, Pages, Position, Proof, Receipt, ValidatorId};

use crate::options::Receipts;
use crate::routing::Run;

/// A verified proof, shared by all the transactions that it is about.
#[derive(Debug)]
pub(crate) enum Evidence {
    Pages { order: Box<OrderProof>, pages: Pages },
    Compact { log: Arc<CheckpointProof>, branch: Branch },
}

/// Transactions with consecutive numbers, saved at consecutive positions.
#[derive(Clone, Debug)]
pub struct Saved {
    /// Their numbers, as [`Sender::send`](crate::Sender::send) gave them.
    pub numbers: Range<u64>,
    /// The position of the first.
    pub position: Position,
    /// The validator that proved it.
    pub validator: ValidatorId,
    pub(crate) run: Run,
    pub(crate) evidence: Arc<Evidence>,
}

impl Saved {
    /// Whether `next` comes right after this, by its numbers and in the log, and has the same proof.
    pub(crate) fn is_followed_by(&self, next: &Self) -> bool {
        let end = u64::from(self.position.index) + self.transactions().len() as u64;
        Arc::ptr_eq(&self.evidence, &next.evidence)
            && (self.numbers.end, end) == (next.numbers.start, next.position.index.into())
    }

    /// `parts` that follow each other, in pieces as large as a message. Whoever keeps a proof for each
    /// then keeps one for a batch, however few transactions were sent at a time.
    pub(crate) fn joined(parts: &[Self]) -> impl Iterator<Item = Self> {
        let Self { numbers: all, position, validator, evidence, .. } = &parts[0];
        let transactions = parts.iter().flat_map(Self::transactions).cloned().collect();
        Run::new(all.start, transactions).messages().map(|run| {
            let (numbers, evidence) = (run.numbers(), evidence.clone());
            let index = position.index + (numbers.start - all.start) as u32;
            let position = Position { index, ..*position };
            Self { numbers, position, validator: *validator, run, evidence }
        })
    }

    /// The transactions.
    pub fn transactions(&self) -> &[Bytes] {
        self.run.transactions()
    }

    /// How many validators' acks the proof holds.
    pub fn acks(&self) -> usize {
        match &*self.evidence {
            Evidence::Pages { order, .. } => order.acks.len(),
            Evidence::Compact { log, .. } => log.acks.len(),
        }
    }

    /// The kind of the proof.
    pub fn kind(&self) -> Receipts {
        match *self.evidence {
            Evidence::Pages { .. } => Receipts::Pages,
            Evidence::Compact { .. } => Receipts::Compact,
        }
    }

    /// One proof for all of `transactions()[offsets]`, from which `PageProof::verify` can cut their
    /// receipts later. Compact receipts have none.
    pub fn joint_proof(&self, offsets: Range<usize>) -> Option<Proof> {
        let Evidence::Pages { order, pages } = &*self.evidence else { return None };
        let pages = pages.prove(offsets.map(|offset| self.position.index + offset as u32))?;
        Some(Proof::Pages { order: (**order).clone(), pages })
    }

    /// A receipt for `transactions()[offset]` that stands on its own.
    ///
    /// # Panics
    ///
    /// If there is no such transaction.
    pub fn receipt(&self, offset: usize) -> Receipt {
        let transaction = self.transactions()[offset].clone();
        let index = self.position.index + offset as u32;
        let proof = match &*self.evidence {
            Evidence::Pages { order, pages } => {
                let pages = pages.prove([index]).expect("it is in the pages that were verified");
                Proof::Pages { order: (**order).clone(), pages }
            }
            Evidence::Compact { log, branch } => {
                Proof::Compact { log: (**log).clone(), path: branch.path(index as usize) }
            }
        };
        Receipt { slot: self.position.slot, index, transaction, proof }
    }
}
