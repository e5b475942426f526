//! Passing a release on, to a validator that cannot collect one itself (rules C4 and S7).
//!
//! A peer that was released may have deleted its chunk of an unclean batch, so that no stand-in can be
//! gathered. But it then has the q acks, and those release anybody.

use std::mem;
use std::sync::Arc;

use tidelog_core::{Slot, ValidatorId, ValidatorSet, Verifier, verify_acks};

use super::step::{Certified, Event, Step, Storage};
use crate::wire::retrieval::Message;

pub struct Releases {
    me: ValidatorId,
    verifier: Arc<dyn Verifier>,
    askers: ValidatorSet,
    /// Who has not answered yet. Checking an answer is dear, so each question buys one check.
    asked: ValidatorSet,
    last_asked: ValidatorId,
    /// The first slot from which it wants to be released.
    wanted: Slot,
    /// The releases that peers have given, until they are held against the blocks. Each question buys one.
    given: Vec<Certified>,
}

impl Releases {
    pub fn new(me: ValidatorId, verifier: Arc<dyn Verifier>) -> Self {
        let (askers, asked) = Default::default();
        Self { me, verifier, askers, asked, last_asked: me, wanted: Slot(0), given: Vec::new() }
    }

    /// Asks the next peer in turn for its release, in the hope that it covers `slot`.
    pub fn ask(&mut self, slot: Slot, step: &mut Step) {
        let all = self.verifier.thresholds().validators();
        let mut in_turn = all.cycle().skip(self.last_asked.index() + 1);
        let Some(peer) = in_turn.find(|id| *id != self.me) else { return };
        self.asked.insert(peer);
        (self.last_asked, self.wanted) = (peer, slot);
        step.send(peer, Message::WantReleased);
    }

    pub fn handle_request(&mut self, from: ValidatorId) {
        self.askers.insert(from);
    }

    pub fn handle_release(&mut self, from: ValidatorId, release: Certified) {
        let was_asked = self.asked.contains(from);
        self.asked.remove(from);
        let Certified { checkpoint, acks } = &release;
        if was_asked
            && checkpoint.slots > self.wanted
            && acks.len() == self.verifier.thresholds().q
            && verify_acks(&*self.verifier, &checkpoint.statement(), acks).is_ok()
        {
            self.given.push(release);
        }
    }

    /// Takes those that end with a block. Proofs ask for acks on nothing else (rule C5), so the signers of
    /// another prefix might never prove the slots whose chunks it releases.
    pub fn poll(&mut self, storage: &dyn Storage, step: &mut Step) {
        let releases = self.given.drain(..).filter(|it| storage.ends_block(it.checkpoint.slots));
        step.events.extend(releases.map(Event::Released));
    }

    /// Answers those that have asked. An answer is far longer than its question, so call this seldom.
    pub fn answer(&mut self, storage: &dyn Storage, step: &mut Step) {
        for asker in mem::take(&mut self.askers).iter() {
            if let Some(Certified { checkpoint, acks }) = storage.release() {
                step.send(asker, Message::Released(checkpoint, acks));
            }
        }
    }
}
