//! An earlier outbox's final word on some payments. Neighbours in a batch share one proof, from which
//! each receipt is cut.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_core::merkle::{self, Branch};
use tidelog_core::{Payment, Position, Proof, Receipt, Slot, Thresholds};

/// Payments that are saved at consecutive positions, or that have all expired.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Settlement {
    pub envelopes: Vec<Bytes>,
    /// The position of the first, and the verified proof of them all.
    saved: Option<(Position, Proof)>,
}

impl Settlement {
    /// Where the payment at `offset` is saved, unless it has expired.
    pub fn position(&self, offset: u32) -> Option<Position> {
        self.saved.as_ref().map(|(first, _)| Position { index: first.index + offset, ..*first })
    }

    /// A slot that the log had reached when this was made.
    pub fn slot(&self) -> Option<Slot> {
        let expiry = || Some(Payment::parse(self.envelopes.first()?.clone())?.validity().expiry);
        self.position(0).map(|position| position.slot).or_else(expiry)
    }

    /// The receipt of the payment at `offset`, as its own release would have cut it.
    pub fn receipt(&self, thresholds: Thresholds, offset: u32) -> Option<Receipt> {
        let ((first, proof), Position { slot, index }) =
            (self.saved.as_ref()?, self.position(offset)?);
        let proof = match proof {
            Proof::Pages { order, pages } if self.envelopes.len() > 1 => {
                let all = (first.index..).zip(self.envelopes.iter().map(|bytes| &bytes[..]));
                let pages = pages.verify(thresholds, &order.header, all).ok()?.prove([index])?;
                Proof::Pages { order: order.clone(), pages }
            }
            Proof::Compact { log, path } if self.envelopes.len() > 1 => {
                let leaves = self.envelopes.iter().map(|bytes| merkle::leaf(bytes)).collect();
                let count = log.leaf.contents?.count as usize;
                let branch = Branch::new(first.index as usize, leaves, count, path)?;
                Proof::Compact { log: log.clone(), path: branch.path(index as usize) }
            }
            single => single.clone(),
        };
        let transaction = self.envelopes.get(offset as usize)?.clone();
        Some(Receipt { slot, index, transaction, proof, disclosure: None })
    }
}
