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
    /// Whether the pipeline may have left another copy in the log, by sending them more than once. A
    /// liar can make copies in any case.
    pub resent: bool,
    pub(crate) run: Run,
    pub(crate) evidence: Arc<Evidence>,
}

impl Saved {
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
        Receipt { slot: self.position.slot, index, transaction, proof, disclosure: None }
    }
}
