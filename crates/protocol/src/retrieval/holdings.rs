//! What may enter the download buffer, from peers and from the own stores (rules R2 and R6).
//!
//! A chunk must verify against the ordered header, and a whole batch is checked when it is judged.
//! Nobody's word counts, so it does not matter who gives them.

use tidelog_core::{Chunk, Slot, Thresholds, ValidatorId};

use super::buffer::DownloadBuffer;
use super::judge::Material;
use super::requests::Check;
use crate::wire::retrieval::{Answer, Form, Holding};

/// Checks holdings, and puts those that pass in the buffer.
pub struct Holdings {
    me: ValidatorId,
    thresholds: Thresholds,
    /// The chunks that have passed, each as its slot, the validator that gave it, and its owner.
    pub accepted: Vec<(Slot, ValidatorId, ValidatorId)>,
}

/// Who gave a holding, and what it was asked for.
type Source = (ValidatorId, Form);

impl Holdings {
    pub fn new(me: ValidatorId, thresholds: Thresholds) -> Self {
        Self { me, thresholds, accepted: Vec::new() }
    }

    /// Takes what the own stores have, with both paths if they have them.
    pub fn take_own(&mut self, buffer: &mut DownloadBuffer, slot: Slot, holding: Holding) {
        self.take(buffer, slot, (self.me, Form::BothPaths(self.me)), holding);
    }

    /// Takes `peer`'s answer to a request for `slots` in `form`, up to the first false holding.
    pub fn take_answer(
        &mut self,
        buffer: &mut DownloadBuffer,
        (peer, form): Source,
        slots: &[Slot],
        answer: Answer,
    ) -> Check {
        let Answer::Holdings(holdings) = answer else { return Check::Failed };
        // A whole batch ends the gathering, and a false one would throw away the chunks so far.
        let is_unasked = |held| form != Form::Whole && matches!(held, &Holding::Whole(_));
        if holdings.len() != slots.len() || holdings.iter().any(is_unasked) {
            return Check::Failed;
        }
        let mut pairs = slots.iter().zip(holdings);
        let passed = pairs.all(|(slot, held)| self.take(buffer, *slot, (peer, form), held));
        if passed { Check::Passed } else { Check::Failed }
    }

    /// Uses what `peer` has at `slot`. `false` if that is a lie.
    fn take(
        &mut self,
        buffer: &mut DownloadBuffer,
        slot: Slot,
        source @ (peer, form): Source,
        holding: Holding,
    ) -> bool {
        let Some((header, chunks)) = buffer.chunks(slot) else { return true };
        match holding {
            Holding::Missing => true,
            Holding::Whole(bytes) if bytes.len() != header.length as usize => false,
            // No bytes pass for an unclean batch.
            Holding::Whole(_) if chunks.is_unclean() => false,
            Holding::Whole(bytes) => {
                buffer.gather(slot, Material::Whole(bytes, Some(peer).filter(|it| *it != self.me)));
                true
            }
            Holding::Chunk(chunk) => self.take_chunk(buffer, slot, source, form.owner(peer), chunk),
            Holding::Other(owner, chunk) => self.take_chunk(buffer, slot, source, owner, chunk),
        }
    }

    fn take_chunk(
        &mut self,
        buffer: &mut DownloadBuffer,
        slot: Slot,
        (peer, form): Source,
        owner: ValidatorId,
        chunk: Chunk,
    ) -> bool {
        let Some((header, chunks)) = buffer.chunks(slot) else { return true };
        if chunks.is_unclean() && !form.has_both_paths() {
            // It answers a request of the first pass, and so has one path only.
            return true;
        }
        let chunk = chunk.verify(self.thresholds, header, owner);
        if !chunk.is_some_and(|chunk| chunks.add(self.thresholds, header, chunk)) {
            return false;
        }
        self.accepted.push((slot, peer, owner));
        if let Some(material) = chunks.take_if_enough(self.thresholds) {
            buffer.gather(slot, material);
        }
        true
    }
}
