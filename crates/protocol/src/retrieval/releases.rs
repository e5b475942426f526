//! Learning that peers were released, where this validator cannot be (rule S7).
//!
//! Their chunks may then be gone, so that no stand-in can be gathered. But none is needed: of f + 1
//! that say so one is honest, and has had q acks. Nothing is deleted on their word.

use std::collections::BTreeMap;
use std::mem;

use tidelog_core::{Slot, Thresholds, ValidatorId, ValidatorSet};

use super::step::{Event, Step, Storage};
use crate::wire::retrieval::Message;

#[derive(Default)]
pub struct Releases {
    askers: ValidatorSet,
    /// From how many slots each peer says that it is released.
    claims: BTreeMap<ValidatorId, Slot>,
    told: Slot,
}

impl Releases {
    pub fn handle_request(&mut self, from: ValidatorId) {
        self.askers.insert(from);
    }

    pub fn handle_claim(
        &mut self,
        thresholds: Thresholds,
        from: ValidatorId,
        slots: Slot,
        step: &mut Step,
    ) {
        self.claims.insert(from, slots);
        let beyond = || self.claims.values().copied().filter(|claim| *claim > self.told);
        if beyond().count() > thresholds.f {
            self.told = beyond().min().unwrap_or(self.told);
            step.events.push(Event::ReleasedElsewhere(self.told));
        }
    }

    /// Answers those that have asked.
    pub fn poll(&mut self, storage: &dyn Storage, step: &mut Step) {
        for asker in mem::take(&mut self.askers).iter() {
            step.send(asker, Message::Released(storage.released()));
        }
    }
}
