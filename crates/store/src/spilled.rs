//! The chunks that were pushed out to the archive.
//!
//! A validator that only votes has nearly all its chunks there. So a chunk that the
//! [catalogue](crate::archive::spills) lists and the archive cannot give is a loss like any other, and its
//! share is [restored](crate::restoring) (rule S7).
//!
//! Of a pack with gaps, earlier releases noted too little to tell a gap from a forger's theft. So each gap
//! in such a pack is made up for like a loss (rule S9).

use std::ops::Range;

use tidelog_core::{Chunk, Header, Slot};

use crate::{
    Result,
    archive::{
        name::{PackName, Section},
        packs::Contents,
    },
    chunks::Stored,
    foreign::is_of_another_log,
    holdings::Holdings,
    losses::Loss,
};

impl Holdings<'_> {
    /// The spilled chunk of the batch at `slot`. If there is none and should be, that is a loss.
    pub fn spilled(&self, header: &Header, slot: Slot) -> Result<Option<Chunk>> {
        let packs = self.packs;
        let of_this_batch = |stored: Stored| (stored.header == *header).then_some(stored);
        let stored = packs.find_map(Section::Spilled, slot, of_this_batch)?;
        if stored.is_none() && slot >= self.excused_below() {
            for name in packs.spills.covering(slot)? {
                self.check_pack(name, slot.0..slot.next().0)?;
            }
        }
        Ok(stored.filter(|stored| stored.is_chunk_of(header)).map(|stored| stored.chunk))
    }

    /// Reads the last packs that end within `left` only to detect damage, takes them off its end, and
    /// says how many bytes that took.
    pub fn scrub_spilled(&self, left: &mut Range<u64>) -> Result<u64> {
        let (end, packs) = (Slot(std::mem::take(&mut left.end)), self.packs);
        packs.complete_spills()?;
        let names = packs.spills.last_below(end)?;
        left.end = names.first().map_or(0, |name| name.last.0);
        names.into_iter().map(|name| self.check_pack(name, name.slots())).sum()
    }

    /// Lists as lost the chunks of the packs that this `folder` of the archive should have, and has not.
    pub fn survey_spilled(&self, folder: u64) -> Result<()> {
        let packs = self.packs;
        // This comes first, since an eviction may add a pack at any moment.
        let owed = packs.spills.in_folder(folder)?;
        if !owed.is_empty() {
            for name in owed.difference(&packs.list_afresh(Section::Spilled, folder)?) {
                self.check_pack(*name, name.slots())?;
            }
        }
        Ok(())
    }

    /// Lists what a pack has lost, and says how large it is. Its name tells whether it has lost any
    /// slots, but not which, so each that it lacks between the first and the last counts. While the
    /// name shows no damage, it looks no further than `doubted`, which keeps a read cheap.
    fn check_pack(&self, name: PackName, doubted: Range<u64>) -> Result<u64> {
        // An earlier program may have deleted a pack of released chunks.
        let released = self.excused_below();
        if name.last < released {
            return Ok(0);
        }
        let fits = |slot, it: &Stored| !is_of_another_log(self.blocks, slot, &it.header);
        let Contents { slots: held, bytes, is_partly_unread } =
            self.packs.slots_in(Section::Spilled, name, &doubted, fits)?;
        if name.names(&held) {
            return Ok(bytes);
        }
        if !name.may_name(&held) {
            if doubted != name.slots() {
                return self.check_pack(name, name.slots());
            }
            if !is_partly_unread {
                self.files.report_damage(&format!("archive/{}", Section::Spilled.path(name)));
            }
        }
        for slot in doubted.map(Slot).filter(|slot| held.binary_search(slot).is_err()) {
            // Whatever takes a slot off the list must also keep it off, or the search would never end.
            let holds_share = || {
                let full = self.blocks.containing(slot).ok()??;
                self.holds_share(slot, full.header(slot)?).ok()
            };
            let is_made_up =
                || self.log.can_encode(slot).unwrap_or(false) || holds_share() == Some(true);
            if slot >= released && !is_made_up() {
                self.losses.add(Loss::Shares(slot.0..slot.next().0));
            }
        }
        Ok(bytes)
    }
}
