//! The chunks that were pushed out to the archive.
//!
//! A validator that only votes has nearly all its chunks there. So a chunk that the
//! [catalogue](crate::archive::catalogue) lists and the archive cannot give is a loss like any other, and its
//! share is [restored](crate::restoring) (rule S7).
//!
//! Of a pack with gaps, earlier releases noted too little to tell a gap from a forger's theft. So each gap
//! in such a pack is made up for like a loss (rule S9).

use std::ops::Range;

use tidelog_core::{Chunk, Header, Slot};

use crate::{
    Result,
    archive::{catalogue::Entry, name::Section, packs::Contents},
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
            let entries = packs.catalogue.find(Section::Spilled, slot.0..slot.next().0)?;
            for entry in entries.iter().filter(|it| it.slots.contains(slot)) {
                self.check_pack(entry, slot.0..slot.next().0)?;
            }
        }
        Ok(stored.filter(|stored| stored.is_chunk_of(header)).map(|stored| stored.chunk))
    }

    /// Reads the last packs that end within `left` only to detect damage, takes them off its end, and
    /// says how many bytes that took.
    pub fn scrub_spilled(&self, left: &mut Range<u64>) -> Result<u64> {
        let (end, packs) = (Slot(std::mem::take(&mut left.end)), self.packs);
        let entries = packs.catalogue.last_below(Section::Spilled, end)?;
        left.end = entries.first().map_or(0, |it| it.name().last.0);
        entries.iter().map(|it| self.check_pack(it, it.name().slots())).sum()
    }

    /// Whether each share in the pack of `entry` is excused, or is also in a place whose loss would show.
    pub fn has_other_shares(&self, entry: &Entry) -> bool {
        let released = self.excused_below();
        entry.slots.iter().all(|slot| slot < released || self.is_made_up(slot))
    }

    /// Whatever takes a slot off the list must also keep it off, or the search would never end.
    fn is_made_up(&self, slot: Slot) -> bool {
        let holds_share = || {
            let full = self.blocks.containing(slot).ok()??;
            self.holds_share(slot, full.header(slot)?).ok()
        };
        self.log.can_encode(slot).unwrap_or(false) || holds_share() == Some(true)
    }

    /// Lists what a pack has lost, and says how large it is. Its name tells whether it has lost any
    /// slots, and then each slot of its entry that it lacks counts. While the name shows no damage,
    /// it looks no further than `doubted`, which keeps a read cheap.
    pub fn check_pack(&self, entry: &Entry, doubted: Range<u64>) -> Result<u64> {
        let name = entry.name();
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
                return self.check_pack(entry, name.slots());
            }
            if !is_partly_unread {
                self.files.report_damage(&format!("archive/{}", entry.path));
            }
        }
        let is_lacking =
            |slot: &Slot| entry.slots.contains(*slot) && held.binary_search(slot).is_err();
        for slot in doubted.map(Slot).filter(is_lacking) {
            if slot >= released && !self.is_made_up(slot) {
                self.losses.add(Loss::Shares(slot.0..slot.next().0));
            }
        }
        Ok(bytes)
    }
}
