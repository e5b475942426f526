//! The slots from before releases ended (rule H11).
//!
//! Under 77a5a8b and 190bdfcc a voter could delete its chunks once q validators had signed a checkpoint.
//! An unclean batch that was *released* in that way lasts only through the verdicts and recodings in the
//! signers' whole logs. So a validator that may have been a signer gets that part of its whole log back after
//! a loss, even if it only votes. In a cluster that never ran those programs, the numbers here are zero.
//!
//! Those numbers come from peers, and may be too high. So they never cancel a debt, but only let the slot in the whole
//! log pay it, and they count for nothing from the first block that no earlier program can have made.

use tidelog_core::{FullBlock, Slot};

use crate::{Release, Result, Store, disk::Files, format::note, losses::Lost};

/// Where 190bdfcc kept the acks of its longest release.
pub(crate) const RELEASE: &str = "release";

/// Nothing writes that file any more. It only helps peers, so its loss is no damage.
pub(crate) fn read_release(files: &Files) -> Result<Option<Release>> {
    let file = files.read_whole(RELEASE)?.unwrap_or_default();
    Ok(note::decode::<Option<Release>>(RELEASE, &file)?.0.flatten())
}

impl Store {
    /// It has signed no release beyond this slot, and neither has any earlier disk of its. `None` until
    /// ordering or its peers have shown that.
    pub fn legacy_end(&self) -> Option<Slot> {
        self.losses.look(Lost::legacy_end)
    }

    /// The slot below which its legacy end will never be. Peers rely on that, so it is what the disk says.
    pub fn confirmed_legacy_end(&self) -> Slot {
        self.losses.saved_confirmed_end()
    }

    /// Keeps its legacy end from ever being below `slot`. It waits for no disk.
    pub fn confirm_legacy_end(&self, slot: Slot) {
        self.losses.strike(|lost| lost.confirmed_legacy_end = lost.confirmed_legacy_end.max(slot));
    }

    /// The longest prefix that it knows to be released.
    pub fn released(&self) -> Slot {
        self.losses.look(|lost| lost.released)
    }

    /// Looks for the first slot that no earlier program can have ordered, if the legacy end is beyond that. All
    /// that a release has excused from there on is owed again. A block that is missing shows nothing yet.
    pub(crate) fn find_legacy_limit(&self) -> Result<()> {
        let is_recent = |slot| -> Result<bool> {
            let is_recent = |it: &FullBlock| it.block.accounts_root.is_some() || it.epoch() > 0;
            Ok(self.blocks().containing(slot)?.is_some_and(|it| is_recent(&it)))
        };
        let named = self.losses.look(|lost| lost.within_limit(lost.named_end()));
        let end = named.min(self.blocks().newest()?.map_or(Slot(0), |it| it.block.end_slot()));
        if end == Slot(0) || !is_recent(end.minus(1))? {
            return Ok(());
        }
        let (mut low, mut limit) = (Slot(0), end.minus(1));
        while low < limit {
            let middle = Slot(low.0.midpoint(limit.0));
            match is_recent(middle)? {
                true => limit = middle,
                false => low = middle.next(),
            }
        }
        self.losses.strike(|lost| {
            lost.shares.insert(limit.0..lost.within_limit(lost.released).min(lost.restoration.1).0);
            lost.legacy_limit = Some(limit);
        });
        Ok(())
    }

    /// Takes what its peers have shown: that no release goes beyond `end`, and that a prefix is `released`.
    /// Nothing is deleted for either. It waits for no disk.
    pub fn learn_legacy(&self, end: Option<Slot>, released: Slot) {
        self.losses.strike(|lost| {
            lost.legacy_end = end.or(lost.legacy_end);
            lost.released = lost.released.max(released);
        });
    }

    /// The longest release that 190bdfcc has collected on this disk.
    pub fn acked_release(&self) -> Option<&Release> {
        self.acked_release.as_ref()
    }

    pub(crate) fn take_over_release(&self) {
        self.learn_legacy(None, self.holdings().own_release());
    }

    /// Leaves the stores as 190bdfcc would have after this `release`, but for the packs that it would have
    /// deleted. It is for tests, which must then open them again.
    #[cfg(feature = "memory-disk")]
    pub fn imitate_190bdfcc(&self, release: Option<Release>) -> Result<()> {
        let released = release.as_ref().map_or(Slot(0), |(checkpoint, _)| checkpoint.slots);
        note::write(&self.files, RELEASE, &release)?;
        for _ in self.chunks.segments() {
            self.chunks.evict_oldest(self.blocks(), &self.packs, &self.reserve, |slot| {
                Ok(slot < released)
            })?;
        }
        self.losses.strike(|lost| {
            (lost.restoration, lost.legacy_end, lost.released) = Default::default();
            lost.confirmed_legacy_end = Slot(0);
        });
        self.losses.save()
    }
}
