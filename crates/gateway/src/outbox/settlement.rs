//! The final word on some payments, as it is kept on the disk.
//!
//! A receipt has about 10 KB, but payments that lie side by side in a batch share one proof. So that
//! is stored once, and each receipt is cut from it when somebody asks.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_client::Saved;
use tidelog_core::merkle::{self, Branch};
use tidelog_core::{Payment, Position, Proof, Receipt, Slot, Thresholds, Validity};

/// What has become of a payment, for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It counts, and has a valid copy at this position.
    Saved(Position),
    /// The log has passed its expiry without a valid copy.
    Expired,
}

/// Payments that are saved at consecutive positions, or that have all expired.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settlement {
    pub(super) envelopes: Vec<Bytes>,
    /// The position of the first, and the verified proof of them all.
    saved: Option<(Position, Proof)>,
}

impl Settlement {
    /// For payments of which it is proved that they never count.
    pub fn expired(envelopes: Vec<Bytes>) -> Self {
        Self { envelopes, saved: None }
    }

    /// For the payment of a verified receipt.
    pub fn of_receipt(receipt: Receipt) -> Self {
        let saved = Some((receipt.position(), receipt.proof));
        Self { envelopes: vec![receipt.transaction], saved }
    }

    /// For the payments at `offsets` in `saved`: one, unless they have no joint proof.
    pub fn of_saved(saved: &Saved, offsets: Range<usize>) -> Vec<Self> {
        let Some(proof) = saved.joint_proof(offsets.clone()) else {
            return offsets.map(|offset| Self::of_receipt(saved.receipt(offset))).collect();
        };
        let first = shifted(saved.position, offsets.start);
        vec![Self {
            envelopes: saved.transactions()[offsets].to_vec(),
            saved: Some((first, proof)),
        }]
    }

    /// Its slot, if it has a page proof. That grows with the batch, and a compact one can take its place.
    pub(crate) fn slot_of_pages(&self) -> Option<Slot> {
        let (first, proof) = self.saved.as_ref()?;
        matches!(proof, Proof::Pages { .. }).then_some(first.slot)
    }

    /// Takes its proof from `whole`, which is all of a slot, if that has its payments at its positions.
    pub(crate) fn prove_by(&mut self, whole: &Saved) {
        let Some((first, proof)) = &mut self.saved else { return };
        let offsets = first.index as usize..first.index as usize + self.envelopes.len();
        if whole.position == (Position { index: 0, ..*first })
            && whole.transactions().get(offsets.clone()) == Some(&self.envelopes)
            && let Some(other) = whole.joint_proof(offsets)
        {
            *proof = other;
        }
    }

    /// How many payments it is about.
    pub fn count(&self) -> usize {
        self.envelopes.len()
    }

    /// That of its first payment.
    pub(crate) fn validity(&self) -> Option<Validity> {
        Some(Payment::parse(self.envelopes.first()?.clone())?.validity())
    }

    /// One that the log had reached when this was made.
    pub(super) fn slot(&self) -> Slot {
        match self.outcome(0) {
            Outcome::Saved(position) => position.slot,
            Outcome::Expired => self.validity().map_or(Slot(0), |it| it.expiry),
        }
    }

    /// The outcome of the payment at `offset`.
    pub fn outcome(&self, offset: usize) -> Outcome {
        let saved = |(first, _): &(Position, _)| Outcome::Saved(shifted(*first, offset));
        self.saved.as_ref().map_or(Outcome::Expired, saved)
    }

    /// The receipt of the payment at `offset`, if it is saved. It is the same at every call.
    pub fn receipt(&self, thresholds: Thresholds, offset: usize) -> Option<Receipt> {
        let (first, proof) = self.saved.as_ref()?;
        let Position { slot, index } = shifted(*first, offset);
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
        Some(Receipt { slot, index, transaction: self.envelopes.get(offset)?.clone(), proof })
    }
}

pub(crate) fn shifted(first: Position, offset: usize) -> Position {
    Position { index: first.index + offset as u32, ..first }
}
