//! Proving a slot that this validator has not retrieved yet (rule C5).
//!
//! It collects f + 1 acks on the checkpoint at the end of the slot's block, and asks one of the
//! signers for the leaf and its path. That gives a client of a slow validator its compact receipt,
//! and tells a laggard that a batch is invalid after the chunks have been released.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::{CheckpointProof, Slot, ValidatorId, ValidatorSet};

use super::calls::{Calls, News, PATIENCE};
use super::checkpoints::Checkpoints;
use super::{Answer, Certified, Question, Shelf, Step, Timer};

/// How many slots may wait for a proof. The newest gives way, and whoever wanted it asks again.
const WANTED: usize = 512;
/// The wait after every signer has been asked in vain.
const RETRY: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Wanted {
    /// The end of the slot's block.
    boundary: Option<Slot>,
    certified: Option<Certified>,
    tried: ValidatorSet,
    awaited: Option<ValidatorId>,
    ask_after: Duration,
}

#[derive(Default)]
pub(super) struct Proofs {
    wanted: BTreeMap<Slot, Wanted>,
}

impl Proofs {
    pub fn want(&mut self, slot: Slot) {
        self.wanted.entry(slot).or_default();
        if self.wanted.len() > WANTED {
            self.wanted.pop_last();
        }
    }

    /// Takes news of a request to `peer` for the leaf of `slot`.
    pub fn report(
        &mut self,
        now: Duration,
        peer: ValidatorId,
        slot: Slot,
        news: News,
        calls: &mut Calls,
    ) -> Option<CheckpointProof> {
        let wanted = self.wanted.get_mut(&slot)?;
        wanted.awaited.take_if(|awaited| *awaited == peer);
        let News::Answered(Answer::Leaf(leaf, path), _) = news else { return None };
        let Certified { checkpoint, acks } = wanted.certified.clone()?;
        let proof = CheckpointProof { checkpoint, acks, leaf, path };
        if leaf.slot != slot || proof.verify_path().is_err() {
            calls.lied(now, peer);
            return None;
        }
        self.wanted.remove(&slot);
        Some(proof)
    }

    /// `ordered` is the end of the newest block.
    pub fn poll(
        &mut self,
        ordered: Slot,
        shelf: &dyn Shelf,
        (checkpoints, calls): (&mut Checkpoints, &mut Calls),
        timer: &mut Timer,
        step: &mut Step,
    ) {
        self.wanted = self.wanted.split_off(&checkpoints.announced());
        let (now, mut uncovered) = (timer.now, Vec::new());
        for (&slot, wanted) in self.wanted.range_mut(..ordered) {
            if wanted.certified.is_none() {
                wanted.certified = checkpoints.covering(slot).cloned();
            }
            let Some(Certified { checkpoint, acks }) = &wanted.certified else {
                let end = || shelf.block_of(slot).map_or(ordered, |full| full.block.end_slot());
                uncovered.push(*wanted.boundary.get_or_insert_with(end));
                continue;
            };
            if wanted.awaited.is_some() || !timer.reached(wanted.ask_after) {
                continue;
            }
            let signed = |peer| acks.iter().any(|ack| ack.signer == peer);
            // Those that signed have the leaf for sure, but others may too by now.
            let untried = |peer| !wanted.tried.contains(peer);
            let peer = calls.best(now, |peer| untried(peer) && signed(peer));
            wanted.awaited = peer.or_else(|| calls.best(now, untried));
            if let Some(peer) = wanted.awaited {
                wanted.tried.insert(peer);
                calls.ask(
                    now,
                    peer,
                    Question::Leaf { slot, slots: checkpoint.slots },
                    PATIENCE,
                    step,
                );
            } else {
                (wanted.tried, wanted.ask_after) = (ValidatorSet::default(), now + RETRY);
                timer.reached(wanted.ask_after);
            }
        }
        // The oldest is sure to be signed first, and the newest covers all that are between.
        for boundary in uncovered.first().into_iter().chain(uncovered.last()) {
            checkpoints.collect(*boundary, timer, step);
        }
    }
}
