//! Signing checkpoints for whoever asks (rules C1 and C2).
//!
//! The asker names the prefix, so validators that read at different paces still sign the same one.
//! A request for more than is durable here waits until it is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{Checkpoint, Signature, Signer, Slot, ValidatorId};

use super::{Shelf, Timer};

/// How many prefixes one validator may be waiting for. The longest gives way.
const WISHES: usize = 32;
/// How many signatures are remembered, since many ask for the same.
const REMEMBERED: usize = 64;
/// A validator's budget: an ack this often, after a burst of [`WISHES`].
const SPACING: Duration = Duration::from_millis(8);

pub(super) struct Notary {
    signer: Arc<dyn Signer>,
    /// By asker, without those that wait for nothing.
    wishes: BTreeMap<ValidatorId, BTreeSet<Slot>>,
    /// By asker: until when its budget is spent.
    spent_until: BTreeMap<ValidatorId, Duration>,
    signed: BTreeMap<Slot, (Checkpoint, Signature)>,
}

impl Notary {
    pub fn new(signer: Arc<dyn Signer>) -> Self {
        let (wishes, spent_until, signed) = Default::default();
        Self { signer, wishes, spent_until, signed }
    }

    pub fn handle_wish(&mut self, from: ValidatorId, slots: Slot, oldest: Slot) {
        let wishes = self.wishes.entry(from).or_default();
        wishes.retain(|wish| *wish >= oldest);
        wishes.insert(slots);
        if wishes.len() > WISHES {
            wishes.pop_last();
        }
    }

    /// The acks that are due, given that `retrieved` slots are checked and durable.
    pub fn poll(
        &mut self,
        retrieved: Slot,
        shelf: &dyn Shelf,
        timer: &mut Timer,
    ) -> Vec<(ValidatorId, Checkpoint, Signature)> {
        let mut acks = Vec::new();
        for (asker, wishes) in &mut self.wishes {
            let spent_until = self.spent_until.entry(*asker).or_default();
            while let Some(slots) = wishes.first().copied().filter(|slots| *slots <= retrieved)
                && timer.reached(spent_until.saturating_sub(SPACING * WISHES as u32))
            {
                wishes.remove(&slots);
                *spent_until = timer.now.max(*spent_until) + SPACING;
                let ack = self.signed.get(&slots).copied().or_else(|| {
                    let checkpoint = Checkpoint { slots, root: shelf.root(slots)? };
                    Some((checkpoint, self.signer.sign(&checkpoint.statement())))
                });
                if let Some((checkpoint, signature)) = ack {
                    self.signed.insert(slots, (checkpoint, signature));
                    acks.push((*asker, checkpoint, signature));
                }
                if self.signed.len() > REMEMBERED {
                    self.signed.pop_first();
                }
            }
        }
        self.wishes.retain(|_, wishes| !wishes.is_empty());
        acks
    }
}
