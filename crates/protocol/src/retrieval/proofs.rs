//! Proving a slot that this validator has not retrieved yet (rule C5).
//!
//! It collects f + 1 acks on the checkpoint at the end of the slot's block, and asks one of the
//! signers for the leaf and its path. That gives a client of a slow validator its compact receipt.

use std::collections::BTreeMap;

use tidelog_core::{CheckpointProof, Slot, ValidatorSet};

use super::checkpoints::Checkpoints;
use super::requests::Check;
use super::step::{Certified, Step, Storage};
use crate::timer::Timer;
use crate::wire::retrieval::Answer;

/// How many slots may wait for a proof. The newest is dropped, and whoever wanted it asks again.
const WANTED: usize = 512;

#[derive(Default)]
struct Wanted {
    /// The end of the slot's block.
    boundary: Option<Slot>,
    /// A checkpoint that covers the slot, and its signers.
    certified: Option<(Certified, ValidatorSet)>,
}

#[derive(Default)]
pub struct Proofs {
    wanted: BTreeMap<Slot, Wanted>,
}

impl Proofs {
    pub fn want(&mut self, slot: Slot) {
        self.wanted.entry(slot).or_default();
        if self.wanted.len() > WANTED {
            self.wanted.pop_last();
        }
    }

    /// Drops the checkpoints of an epoch that has ended.
    pub fn uncover(&mut self) {
        self.wanted.values_mut().for_each(|it| it.certified = None);
    }

    /// Checks an answer to a request for the leaf of `slot` in the tree of so many `slots`. The error says why it is no proof.
    pub fn handle_leaf(
        &mut self,
        slot: Slot,
        slots: Slot,
        answer: Answer,
    ) -> Result<CheckpointProof, Check> {
        let certified = self.wanted.get(&slot).and_then(|wanted| wanted.certified.clone());
        let (Answer::Leaf(leaf, path), Some((Certified { checkpoint, acks }, _))) =
            (answer, certified.filter(|(it, _)| it.checkpoint.slots == slots))
        else {
            return Err(Check::Unchecked);
        };
        let proof = CheckpointProof { checkpoint, acks, leaf, path };
        if leaf.slot != slot || proof.verify_path().is_err() {
            return Err(Check::Failed);
        }
        self.wanted.remove(&slot);
        Ok(proof)
    }

    /// Gives each wanted slot before `ordered` a certified checkpoint that covers it, if any.
    pub fn cover(&mut self, ordered: Slot, storage: &dyn Storage, checkpoints: &Checkpoints) {
        self.wanted = self.wanted.split_off(&checkpoints.announced());
        let uncovered = self.wanted.range_mut(..ordered).filter(|(_, it)| it.certified.is_none());
        for (&slot, wanted) in uncovered {
            if let Some(certified) = checkpoints.covering(slot) {
                debug_assert!(slot < certified.checkpoint.slots, "the checkpoint covers the slot");
                let signers = certified.acks.iter().map(|ack| ack.signer).collect();
                wanted.certified = Some((certified.clone(), signers));
            } else {
                let end = || storage.block_of(slot).map_or(ordered, |full| full.block.end_slot());
                wanted.boundary.get_or_insert_with(end);
            }
        }
    }

    /// The slots whose leaves it can check now, each with its checkpoint's length and signers.
    pub fn leaves(&self) -> impl Iterator<Item = (Slot, Slot, &ValidatorSet)> {
        self.wanted.iter().filter_map(|(slot, wanted)| {
            let (certified, signers) = wanted.certified.as_ref()?;
            Some((*slot, certified.checkpoint.slots, signers))
        })
    }

    /// Asks for acks that would cover the other slots.
    pub fn collect(&self, checkpoints: &mut Checkpoints, timer: &mut Timer, step: &mut Step) {
        let uncovered = || {
            self.wanted
                .values()
                .filter(|wanted| wanted.certified.is_none())
                .filter_map(|wanted| wanted.boundary)
        };
        // The oldest is sure to be signed first, and the newest covers all that are between.
        for boundary in uncovered().next().into_iter().chain(uncovered().next_back()) {
            checkpoints.collect(boundary, timer, step);
        }
    }
}
