//! The proof of where the log's time reaches a bound.

use serde::{Deserialize, Serialize};

use crate::{Ack, Block, ProofError, Slot, Timestamp, Verifier, verify_acks};

/// That a block has the first slot of some time or a later one. Time never falls, so the slot
/// before that stands for all earlier ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimeProof {
    /// The block of the slot before. If there is none, it is any earlier block of an earlier time.
    pub parent: Block,
    /// f + 1 order acks on `parent`, if that has slots and `block` is not its child. The blocks
    /// between the two have no slot, and a liar can make any number of those.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub parent_acks: Vec<Ack>,
    /// The block of that first slot.
    pub block: Block,
    /// f + 1 order acks on `block`.
    pub acks: Vec<Ack>,
}

impl TimeProof {
    /// Checks that the first slot of its block is the first with `time` or a later one.
    pub fn verify(&self, verifier: &dyn Verifier, time: Timestamp) -> Result<(), ProofError> {
        self.verify_by(time, |block, acks| verify_acks(verifier, &block.statement(), acks))
    }

    /// The same, with a way to `verify` the acks on one block.
    pub fn verify_by(
        &self,
        time: Timestamp,
        mut verify: impl FnMut(&Block, &[Ack]) -> Result<(), ProofError>,
    ) -> Result<(), ProofError> {
        let Self { parent, parent_acks, block, acks } = self;
        let are_neighbours = (parent.slot_count > 0 || parent.first_slot == Slot(0))
            && parent.end_slot() == block.first_slot
            && block.slot_count > 0;
        if !are_neighbours || parent.time() >= Some(time) || block.time() < Some(time) {
            return Err(ProofError::Elsewhere);
        }
        if self.needs_parent_acks() {
            if parent_acks.is_empty() {
                return Err(ProofError::BrokenChain);
            }
            verify(parent, parent_acks)?;
        }
        verify(block, acks)
    }

    /// Whether there is a slot before its block, whose time the acks on that block do not prove.
    pub fn needs_parent_acks(&self) -> bool {
        self.parent.slot_count > 0 && self.parent.hash() != self.block.parent
    }
}
