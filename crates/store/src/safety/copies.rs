//! Writing unordered own batches again from memory, as often as it takes, in the room of one copy.
//!
//! Copies get a segment to themselves, which is written whole or not at all, and closed at once. If that
//! cannot be read either, a new file with the same bytes takes its name. The batches then lie where they lay,
//! so every journal that may be on the disk stays true, and nothing has to be counted or deleted.

use std::collections::BTreeSet;

use bytes::Bytes;
use tidelog_core::Digest;

use super::{Copies, OWN_FOLDER, Safety, journal::Kept};
use crate::{
    Result,
    disk::draft_for,
    format::{Draft, Location, Segment, Series, segment_path},
    mending::{Seen, report},
};

/// An own batch that a start would not get.
pub(super) type Missing = (Digest, Kept, Seen);

impl Safety {
    /// Makes those of the `lost` batches durable again that are in memory, and says which of them have moved.
    /// The state learns of each move at once, so that a later failure leads to no second copy.
    /// Every new writer must pass through here, even with nothing lost.
    pub(super) fn write_again(
        &self,
        own: &mut Series<()>,
        lost: impl IntoIterator<Item = Missing>,
    ) -> Result<Vec<(Digest, Kept)>> {
        // Other batches may get into any segment that is not closed, and writing it anew would lose them.
        // A failed roll leaves one open, and a manifest that was made anew may give numbers out again.
        let closed = own.manifest.first..own.manifest.last;
        self.copies.lock().retain(|segment, _| closed.contains(segment));

        let mut by_segment = Copies::new();
        for (root, kept, seen) in lost {
            let Some(bytes) = self.unordered.lock().get(&root).cloned() else { continue };
            if matches!(seen, Seen::Damaged) {
                report(&self.files, &self.losses, &segment_path(OWN_FOLDER, kept.location.segment));
            }
            by_segment.entry(kept.location.segment).or_default().push((root, bytes));
        }
        let mut moved = Vec::new();
        for (segment, frames) in by_segment {
            let path = segment_path(OWN_FOLDER, segment);
            let known = self.copies.lock().get(&segment).cloned();
            let has_all = |known: &Vec<_>| frames.iter().all(|frame| known.contains(frame));
            // A file that cannot even be measured may be one that cannot be replaced.
            match known.filter(|known| has_all(known) && self.files.size(&path).is_ok()) {
                Some(known) => self.write_segment(segment, &known).map(drop)?,
                None => moved.extend(self.copy(own, frames)?),
            }
        }
        Ok(moved)
    }

    /// Moves `frames` to a new segment of their own.
    fn copy(
        &self,
        own: &mut Series<()>,
        frames: Vec<(Digest, Bytes)>,
    ) -> Result<Vec<(Digest, Kept)>> {
        if own.last_size() > Draft::EMPTY {
            own.roll()?;
        }
        let locations = self.write_segment(own.manifest.last, &frames)?;
        let kept = locations.into_iter().map(|location| Kept { location, slot: None });
        let moved: Vec<_> = frames.iter().map(|(root, _)| *root).zip(kept).collect();
        self.state.write().own.extend(moved.clone());
        self.copies.lock().insert(own.manifest.last, frames);
        own.roll()?;
        Ok(moved)
    }

    /// Puts a file with `frames` in the place of `segment`, atomically, and says where they lie.
    fn write_segment(&self, segment: u32, frames: &[(Digest, Bytes)]) -> Result<Vec<Location>> {
        let path = segment_path(OWN_FOLDER, segment);
        let mut draft = Draft::new(&path);
        let push = |frame| {
            let offset = draft.end();
            draft.push(frame);
            Location { segment, offset: offset as u32, size: (draft.end() - offset) as u32 }
        };
        let locations = frames.iter().map(push).collect();
        // Half a draft could take the last room, which the journal needs once the reads work again.
        let clear_up = |_: &_| drop(self.files.remove(&draft_for(&path)));
        Segment::replace(&self.files, draft).inspect_err(clear_up)?;
        Ok(locations)
    }

    /// Frees the memory of the segments of copies that hold no unordered batch any more.
    pub(super) fn forget_needless_copies(&self) {
        let mut copies = self.copies.lock();
        let unordered = self.state.read().unordered();
        let needed: BTreeSet<_> = unordered.iter().map(|(_, kept)| kept.location.segment).collect();
        copies.retain(|segment, _| needed.contains(segment));
    }
}
