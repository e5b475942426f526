//! The shares that were pushed out of the chunk store or restored. They stay in the archive until the
//! whole log has their slots.
//!
//! A validator that only votes has nearly all its chunks here. So a share that the
//! [catalogue](crate::archive::catalogue) lists and the archive cannot give is a loss like any other.

use std::{collections::BTreeMap, ops::Range};

use tidelog_core::{Header, Slot};

use super::Chunks;
use crate::{
    Result, Share,
    archive::packs::{FOLDER_SLOTS, Section},
    log::WholeLog,
    losses::Loss,
};

/// How many of the archive's folders one sweep looks into.
const SWEPT_AT_ONCE: usize = 16;

impl Chunks {
    pub(super) fn put_spilled(&self, shares: &BTreeMap<Slot, Share>) -> Result<()> {
        let packs = self.packs.put(Section::Spilled, shares)?;
        self.catalogue.add(&Vec::from_iter(shares.keys().copied()), &packs)
    }

    pub fn spilled_bytes(&self) -> u64 {
        self.catalogue.bytes()
    }

    pub(super) fn find_spilled(
        &self,
        slot: Slot,
        header: Option<&Header>,
    ) -> Result<Option<Share>> {
        self.packs.find_such(Section::Spilled, slot, |share: &Share| {
            header.is_none_or(|header| *header == share.header) && share.is_sound(&self.settings)
        })
    }

    /// The spilled share of `slot`, if the archive has a sound one, and of this `header` if one is given.
    /// If it should have, that is a loss.
    pub fn spilled(
        &self,
        slot: Slot,
        header: Option<&Header>,
        log: &WholeLog,
    ) -> Result<Option<Share>> {
        if let Some(share) = self.find_spilled(slot, header)? {
            return Ok(Some(share));
        }
        if self.last_spilled(slot.0..slot.next().0, log)?.is_none() {
            return Ok(None);
        }
        // An eviction may have put it there and listed it since the first look.
        let share = self.find_spilled(slot, header)?;
        if share.is_none() && !matches!(log.keeps(slot), Ok(true)) {
            self.files.report_damage(&format!("archive/{}", Section::Spilled.folder(slot)));
            self.losses.record(Loss::Shares(slot.0..slot.next().0)).ok();
        }
        Ok(share)
    }

    /// The highest slot within `among` whose share the archive must hold.
    pub fn last_spilled(&self, among: Range<u64>, log: &WholeLog) -> Result<Option<Slot>> {
        self.catalogue.last_within(among.start.max(log.kept_below().0)..among.end)
    }

    /// Deletes the spilled shares of slots that the whole log has by now, and says whether there is more
    /// to do.
    pub fn sweep(&self, log: &WholeLog) -> Result<bool> {
        // An archive that has outlived a disk holds more than the catalogue lists.
        if self.catalogue.is_empty() && self.losses.look(|lost| lost.restore_to) == Slot(0) {
            return Ok(false);
        }
        let _alone = self.sweeping.lock();
        let end = log.kept_below();
        let swept = self.index.lock().progress.swept.min(end.minus(end.0 % FOLDER_SLOTS));
        let mut folders = (swept.0..end.0).step_by(FOLDER_SLOTS as usize).map(Slot);
        for folder in folders.by_ref().take(SWEPT_AT_ONCE) {
            let spent = self.packs.spilled_below(folder, end)?;
            spent.iter().try_for_each(|name| self.packs.delete(name))?;
            // Stays one folder behind, because an eviction that is under way may still write there.
            self.index.lock().progress.swept = swept.max(folder.minus(FOLDER_SLOTS));
        }
        // This comes last, since on a full disk it fails, and deleting is what makes room.
        self.catalogue.remove_below(end)?;
        Ok(folders.next().is_some())
    }
}
