//! The epoch that a mirror is in, and getting the proof that it has ended (rules U1 and H5).
//!
//! A proof holds a whole charter, so the validators that claim a later epoch are asked one by one. A liar that
//! only claims one costs a turn, and then queues again behind all others.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{Epoch, Handover, Keychain, ValidatorId, ValidatorSet};

use crate::timer::Timer;

/// How long an answer is awaited before the next validator is asked too.
const TURN: Duration = Duration::from_millis(200);

pub(super) struct Epochs {
    keys: Arc<dyn Keychain>,
    present: Epoch,
    /// Proven, and entered at the next poll. Until then the driver hands over answers of the present epoch.
    next: Option<Epoch>,
    /// Those that claim a later epoch, each at most once.
    ahead: VecDeque<ValidatorId>,
    /// Only their proofs are checked, and one of each, since that takes q signatures.
    asked: ValidatorSet,
    next_turn: Duration,
}

impl Epochs {
    pub fn new(keys: Arc<dyn Keychain>, present: Epoch) -> Self {
        let (next, ahead, asked, next_turn) = Default::default();
        Self { keys, present, next, ahead, asked, next_turn }
    }

    pub fn present(&self) -> &Epoch {
        &self.present
    }

    pub fn handle_claim(&mut self, from: ValidatorId, epoch: u64) {
        if epoch > self.present.number() && !self.ahead.contains(&from) {
            self.ahead.push_back(from);
        }
    }

    pub fn handle_answer(&mut self, from: ValidatorId, handover: Arc<Handover>) {
        // The proof of an earlier epoch may be a late answer, which the one that was asked for will follow.
        if self.asked.contains(from) && self.is_due(&handover) {
            self.asked.remove(from);
            self.take(handover);
        }
    }

    /// Takes what is said to end the present epoch, if it does.
    pub fn take(&mut self, handover: Arc<Handover>) {
        if !self.is_due(&handover) {
            return;
        }
        match self.present.check_handover(&handover) {
            Ok(next) => self.next = Some(self.present.next(&*self.keys, handover, next.into())),
            Err(why) => tracing::debug!("dropped a false handover proof: {why}"),
        }
    }

    fn is_due(&self, handover: &Handover) -> bool {
        self.next.is_none() && handover.ends() == Some(self.present.number())
    }

    /// Moves into the next epoch, if that is proven.
    pub fn advance(&mut self) -> Option<Epoch> {
        *self = Self::new(self.keys.clone(), self.next.take()?);
        Some(self.present.clone())
    }

    /// Whom to ask now for the proof.
    pub fn poll(&mut self, timer: &mut Timer) -> Option<ValidatorId> {
        let source = self.ahead.pop_front_if(|_| timer.reached(self.next_turn))?;
        self.next_turn = timer.now + TURN;
        timer.reached(self.next_turn);
        self.asked.insert(source);
        Some(source)
    }
}
