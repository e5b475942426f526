//! Owing the spilled chunks that an earlier release may never have written down (rule S9).
//!
//! The release before the list of losses listed 4,096 packs at most, and began an
//! empty list if it found its own damaged. Later ones took that list over, and kept no sign of where it
//! came from. If the archive has lost a pack that it left out, the disk looks just as if the validator had
//! not voted for those slots.
//!
//! So the first start on a folder of any earlier release owes each unreleased slot, up to the last whose
//! chunk it cannot account for. They are made up for like lost ones (rule S7). Nothing is deleted and no vote
//! is withdrawn, so all validators can do this at once.

use std::{ops::Range, sync::Arc};

use tidelog_core::{FullBlock, Slot};

use crate::{Result, Store, archive::name::Section, blocks, losses::Loss};

impl Store {
    /// Does so once. The catalogue hears of it last, so after a crash it is simply done again.
    pub(crate) fn owe_unlisted_chunks(&self) -> Result<()> {
        if !self.packs.catalogue.heritage().has_unlisted {
            return Ok(());
        }
        // No chunk is spilled before the first eviction.
        if self.chunks.segments().start > 0 {
            match self.ordered_end()?.filter(|_| self.blocks().newest_number().is_some()) {
                Some(end) => {
                    let released = self.released();
                    let unretrieved = released.max(self.log().len())..end;
                    self.losses.owe_shares(released..self.accounted_from(unretrieved));
                }
                None => self.losses.add(Loss::Chunks(blocks::FOLDER.into())),
            }
            self.losses.save()?;
        }
        self.packs.catalogue.note_unlisted_owed()
    }

    /// From where on each of `slots` has its chunk in the chunk store, or in a listed pack whose loss
    /// would show. What cannot be read accounts for nothing.
    fn accounted_from(&self, slots: Range<Slot>) -> Slot {
        let (mut from, mut block) = (slots.end, None);
        while from > slots.start {
            let slot = from.minus(1);
            block = block
                .filter(|it: &Arc<FullBlock>| it.block.contains(slot))
                .or_else(|| self.blocks().containing_on_disk(slot));
            let header = block.as_ref().and_then(|it| it.header(slot));
            if header.is_some_and(|it| it.length == 0 || self.has_chunk(it)) {
                from = slot;
                continue;
            }
            let packs = self.packs.catalogue.names_at(Section::Spilled, slot).unwrap_or_default();
            let Some(pack) = packs.into_iter().find(|it| it.has_no_gaps()) else { break };
            from = pack.first;
        }
        from
    }
}
