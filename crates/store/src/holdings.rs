//! The stores that hold what a validator owes to others, as those who check them see them.

use tidelog_core::{Ack, Checkpoint, Header, Slot};

use crate::{
    Blocks, Result, WholeLog,
    archive::packs::Packs,
    chunks::{Chunks, Stored},
    disk::Files,
    losses::Losses,
};

/// A checkpoint with q acks.
pub type Release = (Checkpoint, Vec<Ack>);

#[derive(Clone, Copy)]
pub(crate) struct Holdings<'a> {
    pub files: &'a Files,
    pub losses: &'a Losses,
    pub blocks: &'a Blocks,
    pub chunks: &'a Chunks,
    pub log: &'a WholeLog,
    pub packs: &'a Packs,
    pub acked_release: Option<&'a Release>,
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

    /// It owes no share below this slot, since an earlier program has released this very disk from it, or the
    /// slot is released and in the whole log.
    pub fn excused_below(&self) -> Slot {
        let released = self.losses.look(|lost| lost.within_limit(lost.released));
        released.min(self.log.len()).max(self.own_release())
    }

    /// The longest release that an earlier program has written down anywhere on this disk.
    pub fn own_release(&self) -> Slot {
        let acked = self.acked_release.map_or(Slot(0), |(checkpoint, _)| checkpoint.slots);
        acked.max(self.chunks.released()).max(self.packs.catalogue.heritage().released)
    }
}
