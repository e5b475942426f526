//! Signing checkpoints for whoever asks (rules C1 and C2).
//!
//! The asker names the prefix, so validators that read at different paces still sign the same one.
//! A request for more than is durable here waits until it is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{Checkpoint, Peer, Signature, Signer, Slot};

use super::step::Storage;
use crate::timer::Timer;

/// How many prefixes one validator may be waiting for. Beyond that, the longest is dropped.
const PENDING: usize = 32;
/// How many signatures are remembered, since many ask for the same.
const REMEMBERED: usize = 64;
/// A validator's budget: an ack this often, after a burst of [`PENDING`].
const SPACING: Duration = Duration::from_millis(8);

pub struct CheckpointSigner {
    signer: Arc<dyn Signer>,
    /// The prefixes that each asker waits for. No set is empty.
    pending: BTreeMap<Peer, BTreeSet<Slot>>,
    /// By asker: until when its budget is spent.
    spent_until: BTreeMap<Peer, Duration>,
    signed: BTreeMap<Slot, (Checkpoint, Signature)>,
}

impl CheckpointSigner {
    pub fn new(signer: Arc<dyn Signer>) -> Self {
        let (pending, spent_until, signed) = Default::default();
        Self { signer, pending, spent_until, signed }
    }

    /// Signs with the keys of a new epoch.
    pub fn set_signer(&mut self, signer: Arc<dyn Signer>) {
        (self.signer, self.signed) = (signer, BTreeMap::new());
    }

    /// `from` wants an ack on the first `slots` slots, and none on fewer than `oldest`.
    pub fn handle_request(&mut self, from: Peer, slots: Slot, oldest: Slot) {
        let pending = self.pending.entry(from).or_default();
        pending.retain(|prefix| *prefix >= oldest);
        pending.insert(slots);
        if pending.len() > PENDING {
            pending.pop_last();
        }
    }

    /// The acks that are due, given that `retrieved` slots are checked and durable.
    pub fn poll(
        &mut self,
        retrieved: Slot,
        storage: &dyn Storage,
        timer: &mut Timer,
    ) -> Vec<(Peer, Checkpoint, Signature)> {
        let mut acks = Vec::new();
        for (asker, pending) in &mut self.pending {
            let spent_until = self.spent_until.entry(*asker).or_default();
            while let Some(slots) = pending.first().copied().filter(|slots| *slots <= retrieved)
                && timer.reached(spent_until.saturating_sub(SPACING * PENDING as u32))
            {
                pending.remove(&slots);
                *spent_until = timer.now.max(*spent_until) + SPACING;
                let ack = self.signed.get(&slots).copied().or_else(|| {
                    assert!(slots <= retrieved, "only a retrieved prefix may be signed (rule C1)");
                    let root = storage.ends_block(slots).then(|| storage.root(slots))??;
                    let checkpoint = Checkpoint { slots, root };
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
        self.pending.retain(|_, pending| !pending.is_empty());
        acks
    }
}
