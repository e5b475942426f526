//! The slots from before releases ended (rule H11).
//!
//! Under 77a5a8b and 190bdfcc a voter could delete its chunks once q validators had signed a
//! checkpoint. An unclean batch that was *released* in that way lasts only through the verdicts and
//! recodings in whole logs. Nothing that all validators share says how far the releases went, so
//! every slot that those programs can have ordered is a *legacy slot*. Each validator keeps these in
//! its whole log, even if it only votes, and they stand for its shares. A cluster that was founded
//! with signed batches has none.

use tidelog_core::{Ack, BlockNumber, Checkpoint, FullBlock, Slot};

use crate::{Result, Store, disk::Files, format::note};

/// Where 190bdfcc kept the acks of its longest release.
pub(crate) const RELEASE: &str = "release";

/// How many slots that file says are released. The list of losses remembers that, so its loss is no damage.
pub(crate) fn read_release(files: &Files) -> Result<Slot> {
    let file = files.read_whole(RELEASE)?.unwrap_or_default();
    let release = note::decode::<Option<(Checkpoint, Vec<Ack>)>>(RELEASE, &file)?.0.flatten();
    Ok(release.map_or(Slot(0), |(checkpoint, _)| checkpoint.slots))
}

/// Whether no earlier program can have made `full`. Then that holds for all later blocks too.
fn is_recent(full: &FullBlock) -> bool {
    full.block.accounts_root.is_some() || full.epoch() > 0
}

impl Store {
    /// The first slot that is no legacy slot, once the blocks have shown it. It waits for no disk.
    pub fn legacy_end(&self) -> Option<Slot> {
        self.losses.look(|lost| lost.legacy_end)
    }

    /// The prefix from which an earlier program has released this very disk. It waits for no disk.
    pub fn released(&self) -> Slot {
        self.losses.look(|lost| lost.released)
    }

    /// Looks for the first recent block. A block that is missing shows nothing yet.
    pub(crate) fn find_legacy_end(&self) -> Result<()> {
        if self.settings.me.is_mirror() || self.legacy_end().is_some() {
            return Ok(());
        }
        let Some(mut recent) = self.blocks().newest()?.filter(|it| is_recent(it)) else {
            return Ok(());
        };
        let mut old = BlockNumber(0);
        while old.next() < recent.block.number {
            let middle = BlockNumber(old.0.midpoint(recent.block.number.0));
            match self.blocks().get(middle)? {
                Some(full) if is_recent(&full) => recent = full,
                Some(_) => old = middle,
                None => return Ok(()),
            }
        }
        self.losses.strike(|lost| lost.legacy_end = Some(recent.block.first_slot));
        Ok(())
    }

    /// Takes the longest release that an earlier program has written down anywhere on this disk.
    pub(crate) fn take_over_release(&self) -> Result<()> {
        let noted = self.chunks.released().max(self.packs.catalogue.heritage().released);
        let released = read_release(&self.files)?.max(noted);
        self.losses.strike(|lost| lost.released = lost.released.max(released));
        Ok(())
    }

    /// Leaves the stores as 190bdfcc would have after it had `released` so many slots, but for the
    /// packs that it would have deleted. It is for tests, which must then open them again.
    #[cfg(feature = "memory-disk")]
    pub fn imitate_190bdfcc(&self, released: Slot) -> Result<()> {
        let checkpoint = Checkpoint { slots: released, root: tidelog_core::Digest::ZERO };
        note::write(&self.files, RELEASE, &Some((checkpoint, Vec::<Ack>::new())))?;
        for _ in self.chunks.segments() {
            self.chunks.evict_oldest(self.blocks(), &self.packs, &self.reserve, |slot| {
                Ok(slot < released)
            })?;
        }
        self.losses.strike(|lost| (lost.restoration, lost.legacy_end) = Default::default());
        self.losses.save()
    }
}
