//! Collecting checkpoint acks (rules C2 and C3).
//!
//! Acks from everybody to everybody for every block would be most of a large committee's packets.
//! So a validator opens a *collection* only while a client waits. A collection stays open until it has
//! f + 1 acks, however far behind the signers are.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{
    Ack, Checkpoint, Digest, Signature, Slot, Thresholds, ValidatorId, ValidatorSet, Verifier,
};

use super::intervals::Intervals;
use super::step::{Certified, Event, Step};
use crate::timer::Timer;
use crate::wire::retrieval::Message;

/// How many collections may be open. A shorter prefix is signed sooner, so it displaces a longer.
const OPEN: usize = 16;
/// How many certified checkpoints are kept that lie beyond the retrieved prefix.
const AHEAD: usize = 64;

#[derive(Default)]
struct Collection {
    heard: ValidatorSet,
    /// One ack a signer, so at most n.
    acks: BTreeMap<Digest, Vec<Ack>>,
    resend_at: Duration,
}

pub struct Checkpoints {
    verifier: Arc<dyn Verifier>,
    thresholds: Thresholds,
    intervals: Intervals,
    open: BTreeMap<Slot, Collection>,
    open_after: Duration,
    /// The length of the last [`Event::Certified`], and the certified checkpoints beyond it.
    announced: Slot,
    ahead: BTreeMap<Slot, Certified>,
}

impl Checkpoints {
    pub fn new(verifier: Arc<dyn Verifier>, intervals: Intervals) -> Self {
        Self {
            thresholds: verifier.thresholds(),
            verifier,
            intervals,
            open: BTreeMap::new(),
            open_after: Duration::ZERO,
            announced: Slot(0),
            ahead: BTreeMap::new(),
        }
    }

    /// Begins the open collections anew, with the keys of a new epoch. Clients no longer take what the former keys
    /// have certified (rule H9), so that is collected again when it is wanted.
    pub fn set_verifier(&mut self, verifier: Arc<dyn Verifier>) {
        (self.verifier, self.announced, self.ahead) = (verifier, Slot(0), BTreeMap::new());
        self.open.values_mut().for_each(|it| *it = Collection::default());
    }

    /// How much of the retrieved prefix a certified checkpoint within it covers.
    pub fn announced(&self) -> Slot {
        self.announced
    }

    /// The shortest certified checkpoint beyond the retrieved prefix that covers `slot`.
    pub fn covering(&self, slot: Slot) -> Option<&Certified> {
        self.ahead.range(slot.next()..).next().map(|(_, certified)| certified)
    }

    /// Opens a collection of f + 1 acks on the first `slots` slots, a block boundary. A
    /// collection costs 2n messages, so they are spaced out: the caller repeats this until it opens.
    pub fn collect(&mut self, slots: Slot, timer: &mut Timer, step: &mut Step) {
        let is_new = !self.open.contains_key(&slots) && !self.ahead.contains_key(&slots);
        let longest = self.open.keys().next_back().copied();
        let displaced = longest.filter(|_| self.open.len() >= OPEN);
        if is_new
            && slots > self.announced
            && displaced.is_none_or(|longest| slots < longest)
            && timer.reached(self.open_after)
        {
            self.open.retain(|open, _| Some(*open) != displaced);
            self.open_after = timer.now + self.intervals.collection;
            self.open.insert(slots, Collection::default());
            self.ask(timer, step);
        }
    }

    pub fn handle_ack(
        &mut self,
        signer: ValidatorId,
        checkpoint: Checkpoint,
        signature: Signature,
    ) {
        let Checkpoint { slots, root } = checkpoint;
        let Some(collection) = self.open.get_mut(&slots) else { return };
        if !collection.heard.insert(signer)
            || !self.verifier.verify(signer, &checkpoint.statement(), &signature)
        {
            return;
        }
        let acks = collection.acks.entry(root).or_default();
        acks.push(Ack { signer, signature, epoch: self.verifier.epoch() });
        debug_assert!(acks.len() <= collection.heard.len(), "each signer counts once");
        if acks.len() > self.thresholds.f {
            self.ahead.insert(slots, Certified { checkpoint, acks: std::mem::take(acks) });
            self.open.remove(&slots);
            if self.ahead.len() > AHEAD
                && let Some(middle) = self.ahead.keys().nth(AHEAD / 2).copied()
            {
                self.ahead.remove(&middle);
            }
        }
    }

    pub fn handle_connected(&self, peer: ValidatorId, step: &mut Step) {
        self.open.keys().for_each(|slots| self.ask_one(peer, *slots, step));
    }

    pub fn poll(&mut self, retrieved: Slot, timer: &mut Timer, step: &mut Step) {
        self.ask(timer, step);

        let beyond = self.ahead.split_off(&retrieved.next());
        if let Some((slots, certified)) = std::mem::replace(&mut self.ahead, beyond).pop_last()
            && slots > self.announced
        {
            assert!(
                slots <= retrieved && certified.acks.len() > self.thresholds.f,
                "a certified checkpoint is retrieved and has f + 1 acks (rule C3)"
            );
            self.announced = slots;
            step.events.push(Event::Certified(certified));
        }
    }

    /// Asks all who have not signed, for each collection that is new or due for a resend.
    fn ask(&mut self, timer: &mut Timer, step: &mut Step) {
        let (resend_at, mut due) = (timer.now + self.intervals.ack_resend, Vec::new());
        for (slots, collection) in &mut self.open {
            if timer.reached(collection.resend_at) {
                // An ack that seemed false may have been of another epoch.
                collection.heard = collection.acks.values().flatten().map(|it| it.signer).collect();
                collection.resend_at = resend_at;
                timer.reached(resend_at);
                due.push(*slots);
            }
        }
        for slots in due {
            self.thresholds.validators().for_each(|peer| self.ask_one(peer, slots, step));
        }
    }

    fn ask_one(&self, peer: ValidatorId, slots: Slot, step: &mut Step) {
        let mut unsigned = self.open.iter().filter(|(_, open)| !open.heard.contains(peer));
        if self.open.get(&slots).is_some_and(|open| !open.heard.contains(peer))
            && let Some((&oldest, _)) = unsigned.next()
        {
            step.send(peer, Message::WantAck { slots, oldest });
        }
    }
}
