//! The slots from before releases ended (rule H11).
//!
//! Under 77a5a8b and 190bdfcc a voter could delete its chunks once q validators had signed a checkpoint.
//! An unclean batch that was *released* in that way lasts only through the verdicts and recodings in the
//! signers' whole logs. So a validator that may have been a signer gets that part of its whole log back after
//! a loss, even if it only votes. In a cluster that never ran those programs, the numbers here are zero.

use tidelog_core::{Ack, Checkpoint, Slot};

use crate::{Result, Store, disk::Files, format::note, losses::Lost};

/// Where 190bdfcc kept the acks of its longest release.
const RELEASE: &str = "release";

/// A checkpoint with q acks.
pub type Release = (Checkpoint, Vec<Ack>);

/// Nothing writes that file any more. It only helps peers, so its loss is no damage.
pub(crate) fn read_release(files: &Files) -> Result<Option<Release>> {
    let file = files.read_whole(RELEASE)?.unwrap_or_default();
    Ok(note::decode::<Option<Release>>(RELEASE, &file)?.0.flatten())
}

impl Lost {
    fn legacy_end(&self) -> Option<Slot> {
        self.legacy_end.map(|end| end.max(self.confirmed_legacy_end))
    }

    /// How long the whole log must be, to make up for its own lost end and for lost legacy slots. A release
    /// beyond a loss was signed after it, and so does not rest on anything that was lost.
    pub fn must_retrieve_below(&self) -> Slot {
        let (_, end) = self.restoration;
        let legacy = self.legacy_end().filter(|_| self.released < end).map(|it| it.min(end));
        legacy.unwrap_or_default().max(self.log_end)
    }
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

    /// The longest prefix that it knows to be released. It owes no share of that.
    pub fn released(&self) -> Slot {
        self.losses.look(|lost| lost.released)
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

    /// Takes note of the longest release that an earlier program has written down anywhere.
    pub(crate) fn take_over_release(&self) {
        let acked = self.acked_release().map_or(Slot(0), |(checkpoint, _)| checkpoint.slots);
        self.learn_legacy(
            None,
            acked.max(self.chunks.released()).max(self.packs.spills.released()),
        );
    }

    /// Leaves the stores as 190bdfcc would have after this `release`, but for the packs that it would have
    /// deleted. It is for tests, which must then open them again.
    #[cfg(feature = "memory-disk")]
    pub fn imitate_190bdfcc(&self, release: Option<Release>) -> Result<()> {
        let released = release.as_ref().map_or(Slot(0), |(checkpoint, _)| checkpoint.slots);
        note::write(&self.files, RELEASE, &release)?;
        for _ in self.chunks.segments() {
            self.chunks.evict_oldest(self.blocks(), &self.packs, |slot| Ok(slot < released))?;
        }
        self.losses.strike(|lost| {
            (lost.restoration, lost.legacy_end, lost.released) = Default::default();
            lost.confirmed_legacy_end = Slot(0);
        });
        self.losses.save()
    }
}
