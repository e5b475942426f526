//! Transactions whose proof has been verified.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidelog_core::merkle::Branch;
use tidelog_core::{
    CheckpointProof, OrderProof, Pages, Position, Proof, Receipt, Thresholds, ValidatorId,
};

use crate::SlotContent;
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
    /// All of a verified slot, numbered by index, given the verified `proof` of any one of its transactions.
    /// `None` if that is a page proof, and the batch a liar's from whose bytes no other can be made.
    pub(crate) fn of_slot(
        thresholds: Thresholds,
        proof: Proof,
        content: SlotContent,
        validator: ValidatorId,
    ) -> Option<Self> {
        // Each of them must be able to have a receipt.
        let is_void = |(_, it)| tidelog_core::Meaning::of(content.kind, it).is_none();
        let has_void = content.entries().any(is_void);
        let batch = content.batch.filter(|_| !has_void)?;
        let evidence = Arc::new(match proof {
            Proof::Pages { order, .. } => {
                let pages = Pages::under(thresholds, &order.header, &batch)?;
                Evidence::Pages { order: Box::new(order), pages }
            }
            Proof::Compact { log, .. } => {
                let branch = Branch::from(&batch.tree());
                log.leaf.contents.filter(|it| it.root == branch.root())?;
                Evidence::Compact { log: Arc::new(log), branch }
            }
        });
        let position = Position { slot: content.slot, index: 0 };
        let run = Run::new(0, content.transactions);
        Some(Self { numbers: run.numbers(), position, validator, resent: false, run, evidence })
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

    /// One proof for all of `transactions()[offsets]`, from which their receipts can be cut later: by
    /// `PageProof::verify`, or if it is compact by `Branch::new`, since it has their joint path.
    pub fn joint_proof(&self, offsets: Range<usize>) -> Option<Proof> {
        let indices = offsets.map(|offset| self.position.index + offset as u32);
        Some(match &*self.evidence {
            Evidence::Pages { order, pages } => {
                Proof::Pages { order: (**order).clone(), pages: pages.prove(indices)? }
            }
            Evidence::Compact { log, branch } => {
                let path = branch.joint_path(indices.map(|index| index as usize))?;
                Proof::Compact { log: (**log).clone(), path }
            }
        })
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
