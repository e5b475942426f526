//! What may enter the download buffer, from peers and from the own stores (rules R2 and R6).
//!
//! A chunk must verify against the ordered header, and a whole batch is checked when it is judged.
//! What a peer says that it has judged counts only together with what others say, and what a
//! mirror says counts for nothing: only whole batches are taken from it (rule U1).

use tidelog_core::{Chunk, Peer, Recoding, Slot, Thresholds, ValidatorId};

use super::buffer::DownloadBuffer;
use super::judge::{Claim, Material};
use super::requests::Check;
use crate::wire::retrieval::{Answer, Form, Holding, Recoded};

/// Checks holdings, and puts those that pass in the buffer.
pub struct Holdings {
    me: Peer,
    thresholds: Thresholds,
    /// The slots whose second pass has begun, because enough validators call them unclean.
    pub unclean: Vec<Slot>,
    /// The chunks that have passed, each as its slot, the validator that gave it, and its owner.
    pub accepted: Vec<(Slot, ValidatorId, ValidatorId)>,
}

/// Who gave a holding, and what it was asked for.
type Source = (ValidatorId, Form);

impl Holdings {
    pub fn new(me: Peer, thresholds: Thresholds) -> Self {
        Self { me, thresholds, unclean: Vec::new(), accepted: Vec::new() }
    }

    /// Takes what the own stores have, which is all that [`Form::Unclean`] would get.
    pub fn take_own(&mut self, buffer: &mut DownloadBuffer, slot: Slot, holding: Holding) {
        self.take(buffer, slot, self.me, Form::Unclean, holding);
    }

    /// Takes what `from` gave as its own chunk before the batch had this `slot`. `false` if that was a lie.
    pub fn take_prefetched(
        &mut self,
        buffer: &mut DownloadBuffer,
        slot: Slot,
        from: ValidatorId,
        chunk: Chunk,
    ) -> bool {
        self.take_chunk(buffer, slot, (from, Form::Chunk), chunk)
    }

    /// Takes a chunk that the last holder of a removed `seat` has kept, unless it is false (rule H12).
    pub fn take_leavers(
        &mut self,
        buffer: &mut DownloadBuffer,
        slot: Slot,
        seat: ValidatorId,
        (owner, chunk): (ValidatorId, Chunk),
    ) {
        if buffer.chunks(slot).is_some_and(|(_, code, _)| code.contains(owner)) {
            self.take_chunk_of(buffer, slot, (seat, Form::Unclean), owner, chunk);
        }
    }

    /// Takes `peer`'s answer to a request for `slots` in `form`, up to the first false holding.
    pub fn take_answer(
        &mut self,
        buffer: &mut DownloadBuffer,
        (peer, form): (Peer, Form),
        slots: &[Slot],
        answer: Answer,
    ) -> Check {
        let Answer::Holdings(holdings) = answer else { return Check::Failed };
        let is_unasked = |held: &Holding| match held {
            Holding::Missing => false,
            // A whole batch ends the gathering, and a false one would throw away the chunks so far.
            Holding::Whole(_) => form != Form::Whole,
            // Whoever gives another's chunk is asked again, so a liar could give the same for ever.
            Holding::FullShare(..) => !matches!(form, Form::FullShare(_)),
            Holding::Mended(_, Some(_)) => form != Form::Unclean,
            // A full share is asked for k times, and k verdicts of each liar would end the search.
            _ => matches!(form, Form::FullShare(_)),
        };
        if holdings.len() != slots.len() || holdings.iter().any(is_unasked) {
            return Check::Failed;
        }
        let mut pairs = slots.iter().zip(holdings);
        let passed = pairs.all(|(slot, held)| self.take(buffer, *slot, peer, form, held));
        if passed { Check::Passed } else { Check::Failed }
    }

    /// Uses what `peer` has at `slot`. `false` if that is a lie.
    fn take(
        &mut self,
        buffer: &mut DownloadBuffer,
        slot: Slot,
        peer: Peer,
        form: Form,
        holding: Holding,
    ) -> bool {
        let Some((header, _, chunks)) = buffer.chunks(slot) else { return true };
        match holding {
            Holding::Missing => true,
            Holding::Whole(bytes) if bytes.len() != header.length as usize => false,
            // No bytes pass for an unclean batch.
            Holding::Whole(_) if chunks.is_unclean() => false,
            Holding::Whole(bytes) => {
                buffer.gather(slot, Material::Whole(bytes, Some(peer).filter(|it| *it != self.me)));
                true
            }
            held => {
                peer.seat().is_some_and(|it| self.take_from_seat(buffer, slot, (it, form), held))
            }
        }
    }

    /// The same for what only a validator may give.
    fn take_from_seat(
        &mut self,
        buffer: &mut DownloadBuffer,
        slot: Slot,
        source @ (peer, _): Source,
        holding: Holding,
    ) -> bool {
        let Some((_, code, chunks)) = buffer.chunks(slot) else { return true };
        // A mirror's archive must prove each verdict to readers, and only the chunks do (rule U9).
        if self.me.is_mirror() {
            chunks.want_evidence(self.thresholds);
        }
        match holding {
            Holding::Missing | Holding::Whole(_) => true,
            Holding::Chunk(chunk) => self.take_chunk(buffer, slot, source, chunk),
            Holding::FullShare(owner, chunk) => {
                chunks.hear_of_full_share(self.thresholds);
                code.contains(owner) && self.take_chunk_of(buffer, slot, source, owner, chunk)
            }
            Holding::Invalid(voted) => {
                let passed = self.take_unclean(buffer, slot, source, voted);
                self.take_invalid(buffer, slot, peer);
                passed
            }
            Holding::Mended(voted, recoding) => {
                self.take_unclean(buffer, slot, source, voted)
                    && recoding.is_none_or(|it| self.take_recoding(buffer, slot, peer, *it))
            }
        }
    }

    fn take_chunk(
        &mut self,
        buffer: &mut DownloadBuffer,
        slot: Slot,
        source @ (peer, form): Source,
        chunk: Chunk,
    ) -> bool {
        let Some((_, code, _)) = buffer.chunks(slot) else { return true };
        self.take_chunk_of(buffer, slot, source, form.owner(code.chunk_of(peer)), chunk)
    }

    fn take_chunk_of(
        &mut self,
        buffer: &mut DownloadBuffer,
        slot: Slot,
        (peer, form): Source,
        owner: ValidatorId,
        chunk: Chunk,
    ) -> bool {
        let Some((header, code, chunks)) = buffer.chunks(slot) else { return true };
        if chunks.is_unclean() && !matches!(form, Form::Unclean | Form::FullShare(_)) {
            // It answers a request of the first pass, and so has one path only.
            return true;
        }
        // The first pass does not check the second path, which could be of any length.
        let chunk = if chunks.is_unclean() { chunk } else { chunk.without_row_path() };
        let Some(chunk) = chunk.verify(code, header, owner) else { return false };
        let material = if chunks.is_unclean() {
            let Some(chunk) = chunk.verify_row(code, header) else { return false };
            chunks.add_fingerprinted(code, chunk)
        } else {
            chunks.add(code, chunk)
        };
        self.accepted.push((slot, peer, owner));
        if let Some(material) = material {
            buffer.gather(slot, material);
        }
        true
    }

    /// Counts that `peer` has judged the batch unclean, and takes the chunk that it `voted` for.
    fn take_unclean(
        &mut self,
        buffer: &mut DownloadBuffer,
        slot: Slot,
        source @ (peer, _): Source,
        voted: Option<Chunk>,
    ) -> bool {
        if let Some((.., chunks)) = buffer.chunks(slot)
            && chunks.hear_unclean(self.thresholds, peer, self.me == peer.into())
        {
            self.accepted.retain(|(of, ..)| *of != slot);
            self.unclean.push(slot);
        }
        voted.is_none_or(|chunk| self.take_chunk(buffer, slot, source, chunk))
    }

    fn take_invalid(&self, buffer: &mut DownloadBuffer, slot: Slot, peer: ValidatorId) {
        if let Some((.., chunks)) = buffer.chunks(slot)
            && let Some(material) =
                chunks.hear_invalid(self.thresholds, peer, self.me == peer.into())
        {
            buffer.gather(slot, material);
        }
    }

    fn take_recoding(
        &self,
        buffer: &mut DownloadBuffer,
        slot: Slot,
        peer: ValidatorId,
        Recoded { leaf, recoding }: Recoded,
    ) -> bool {
        // Otherwise liars could double what is held for a clean batch.
        let second_pass = buffer.chunks(slot).filter(|(.., chunks)| chunks.is_unclean());
        let Some((header, code, chunks)) = second_pass else { return true };
        let root = recoding.root;
        let recoding = Recoding { root, chunk: recoding.chunk.without_row_path() };
        let Some(chunk) = recoding.verify(code, header, code.chunk_of(peer)) else { return false };
        if let Some(material) =
            chunks.add_recoded(self.thresholds, code, peer, Claim { root, leaf }, chunk)
        {
            buffer.gather(slot, material);
        }
        true
    }
}
