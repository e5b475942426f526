//! The final word on some payments.
//!
//! A receipt has about 10 KB, but payments that lie side by side in a batch share one proof. So that
//! is stored once, and each receipt is cut from it when somebody asks.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_client::Saved;
use tidelog_core::{Payment, Position, Proof, Receipt, Thresholds};

/// What has become of a payment, for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It counts, and has a valid copy at this position.
    Saved(Position),
    /// The log has passed its expiry without a valid copy.
    Expired,
}

impl Outcome {
    /// That of the payment which comes `offset` after this one in a settlement.
    #[must_use]
    pub fn shifted(self, offset: usize) -> Self {
        match self {
            Self::Saved(first) => {
                Self::Saved(Position { index: first.index + offset as u32, ..first })
            }
            Self::Expired => Self::Expired,
        }
    }
}

/// Payments that are saved at consecutive positions, or that have all expired.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settlement {
    envelopes: Vec<Bytes>,
    /// The outcome of the first.
    first: Outcome,
    /// The verified proof of them all, if a receipt was at hand.
    proof: Option<Proof>,
}

impl Settlement {
    /// For payments whose outcomes a verified read has shown. Their receipts are fetched on demand.
    pub fn found(envelopes: Vec<Bytes>, first: Outcome) -> Self {
        Self { envelopes, first, proof: None }
    }

    /// For the payment of a verified receipt.
    pub fn of_receipt(receipt: Receipt) -> Self {
        let first = Outcome::Saved(receipt.position());
        Self { envelopes: vec![receipt.transaction], first, proof: Some(receipt.proof) }
    }

    /// For the payments at `offsets` in `saved`: one, unless a validator sent compact receipts.
    pub fn of_saved(saved: &Saved, offsets: Range<usize>) -> Vec<Self> {
        let Some(proof) = saved.joint_proof(offsets.clone()) else {
            return offsets.map(|offset| Self::of_receipt(saved.receipt(offset))).collect();
        };
        let first = Outcome::Saved(saved.position).shifted(offsets.start);
        vec![Self { envelopes: saved.transactions()[offsets].to_vec(), first, proof: Some(proof) }]
    }

    /// How many payments it is about.
    pub fn count(&self) -> usize {
        self.envelopes.len()
    }

    /// Those payments.
    pub fn payments(&self) -> impl Iterator<Item = Payment> {
        self.envelopes.iter().cloned().map_while(Payment::parse)
    }

    /// The outcome of the payment at `offset`.
    pub fn outcome(&self, offset: usize) -> Outcome {
        self.first.shifted(offset)
    }

    /// The receipt of its payment at `position`, if it has the proof. That is the same at every call.
    pub fn receipt(&self, thresholds: Thresholds, position: Position) -> Option<Receipt> {
        let (Outcome::Saved(first), Position { slot, index }) = (self.first, position) else {
            return None;
        };
        let offset = index.checked_sub(first.index).filter(|_| slot == first.slot)?;
        let transaction = self.envelopes.get(offset as usize)?.clone();
        let proof = match self.proof.as_ref()? {
            Proof::Pages { order, pages } if self.envelopes.len() > 1 => {
                let all = (first.index..).zip(self.envelopes.iter().map(|bytes| &bytes[..]));
                let pages = pages.verify(thresholds, &order.header, all).ok()?.prove([index])?;
                Proof::Pages { order: order.clone(), pages }
            }
            single => single.clone(),
        };
        Some(Receipt { slot, index, transaction, proof })
    }
}
