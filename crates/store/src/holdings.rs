//! The stores that hold what a validator owes to others, as those who check them see them.

use tidelog_core::{Header, Slot};

use crate::{
    Blocks, Proofs, Result, WholeLog,
    archive::packs::Packs,
    chunks::{Chunks, Stored},
    disk::Files,
    losses::Losses,
};

#[derive(Clone, Copy)]
pub(crate) struct Holdings<'a> {
    pub files: &'a Files,
    pub losses: &'a Losses,
    pub blocks: &'a Blocks,
    pub chunks: &'a Chunks,
    pub log: &'a WholeLog,
    pub packs: &'a Packs,
    pub proofs: &'a Proofs,
}

impl Holdings<'_> {
    /// Whether the chunk store or the spilled chunks hold its share of the batch that has `header` and
    /// `slot`. If so, the loss of that share will show.
    pub fn holds_share(&self, slot: Slot, header: &Header) -> Result<bool> {
        // An eviction moves a chunk in the order in which it is looked for.
        Ok(header.length == 0
            || self.chunks.get(&header.digest())?.is_some()
            || self.packs.rely_on_spilled(slot, |it: &Stored| it.header == *header)?)
    }

    /// It owes no share below this slot, since an earlier program has released this very disk from
    /// it, or it is a [legacy](crate::legacy) slot in the whole log.
    pub fn excused_below(&self) -> Slot {
        let (end, released) = self.losses.look(|lost| (lost.legacy_end, lost.released));
        end.unwrap_or_default().min(self.log.len()).max(released)
    }
}
