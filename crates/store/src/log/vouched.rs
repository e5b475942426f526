//! Which of the archive's copies of a slot to believe (rule S10).
//!
//! A bucket may be run by a firm that many validators share, so its word alone counts for nothing. Bytes
//! and chunks are [held against their header](crate::foreign) when a pack is fetched. A verdict cannot
//! be, so the disk must know it, or it must have the tag of this validator's [key](crate::ArchiveKey).

use std::collections::BTreeMap;

use tidelog_core::{Digest, Slot};

use super::{Archived, Row, WholeLog};
use crate::{
    ArchiveKey, Result,
    archive::{name::Section, upload::Upload},
};

/// A segment has repairs of old slots among its new ones, and without the catalogue a pack is fetched by
/// every reader of a slot between its first and its last.
/// So a segment is cut at its widest steps: only at a few, since each takes one more put.
const MOST_CUTS: usize = 2;
const WIDEST_UNCUT_STEP: u64 = 16;

impl WholeLog {
    /// Has `send` put the slots in the archive, with a new pack at each of the `segment_starts`. Each
    /// slot is followed by its tag, which older packs lack.
    pub(super) fn put_tagged(
        &self,
        slots: &BTreeMap<Slot, Archived>,
        segment_starts: &[Slot],
        send: impl FnOnce(&Upload<(&Archived, Option<Digest>)>) -> Result<()>,
    ) -> Result<()> {
        let tag = |archived| self.settings.archive_key.map(|key| key.tag(archived));
        send(&Upload {
            section: Section::Log,
            values: &slots.iter().map(|(slot, it)| (*slot, (it, tag(it)))).collect(),
            repairs_end: self.repairs_end(),
            cuts: &[&cuts(slots.keys().copied()), segment_starts].concat(),
            leaf: |_| None,
        })
    }

    /// The slots below this may have been archived before. A lost manifest takes [`Self::thinned_below`]
    /// back to zero, and the next thinnings may not bring it up at once. So the archive has a say too.
    fn repairs_end(&self) -> Slot {
        let extent = self.extent.lock();
        let is_forgotten = extent.first_segment > 0 && extent.thinned_below == self.start();
        match self.archive_end.get() {
            Some(end) if !is_forgotten => extent.thinned_below.max(*end),
            _ => extent.len,
        }
    }

    /// A copy of `slot` that this validator has written itself, and that `fits`. A mirror may have
    /// archived the leaf alone, later the batch, and later still its chunks. The fullest copy counts.
    pub(super) fn tagged_copy(
        &self,
        slot: Slot,
        fits: impl Fn(&Archived) -> bool,
    ) -> Result<Option<Archived>> {
        let accepts = |key: &ArchiveKey, tag: &Digest, archived: &Archived| {
            let is_formless = || key.has_made_formless(tag, archived) && self.is_enough(archived);
            (key.has_made(tag, archived) || is_formless()) && fits(archived)
        };
        let mut best = self.find_tagged(slot, accepts)?;
        for is_better in [|it: &Archived| !it.is_bare(), Archived::proves_itself] {
            if self.settings.me.is_mirror() && best.as_ref().is_some_and(|it| !is_better(it)) {
                let accepts = |key: &_, tag: &_, it: &_| is_better(it) && accepts(key, tag, it);
                best = self.find_tagged(slot, accepts)?.or(best);
            }
        }
        Ok(best)
    }

    fn find_tagged(
        &self,
        slot: Slot,
        accepts: impl Fn(&ArchiveKey, &Digest, &Archived) -> bool,
    ) -> Result<Option<Archived>> {
        let Some(key) = self.settings.archive_key else { return Ok(None) };
        self.packs.find_map(Section::Log, slot, |(archived, tag): (Archived, Option<Digest>)| {
            accepts(&key, &tag?, &archived).then_some(archived)
        })
    }

    /// Whether it is all that this validator is to keep. Earlier releases did not note whether they archived a
    /// slot whole, so a forger may have left a chunk in the place of the batch.
    fn is_enough(&self, archived: &Archived) -> bool {
        archived.is_whole() || !self.settings.archives_whole()
    }

    /// What can be believed of all that the archive has of `slot`.
    pub(crate) fn archived_copy(&self, slot: Slot) -> Result<Option<Archived>> {
        self.vouched_copy(slot, self.row(slot)?.as_ref())
    }

    /// A copy of `slot` that agrees with its `row`, or else with the tree. If both are lost, the tag decides.
    pub(super) fn vouched_copy(&self, slot: Slot, row: Option<&Row>) -> Result<Option<Archived>> {
        let hash = match row {
            Some(row) => Some(row.leaf.hash()),
            None => self.tree.leaf_hash(slot)?,
        };
        let fits = |archived: &Archived| {
            hash.is_none_or(|hash| hash == archived.leaf().hash())
                && row.is_none_or(|row| row.mended == archived.recoding().is_some())
        };
        let tagged = self.tagged_copy(slot, fits)?;
        if tagged.is_some() {
            return Ok(tagged);
        }
        // A recoding may be all that is left of its batch, so one that is in doubt is served until it is repaired.
        // Whoever rebuilds the batch holds it against the leaf (rule R6).
        let is_recoding = |archived: &Archived| archived.recoding().is_some();
        let mut copy = self.find_tagged(slot, |key, tag, archived| {
            is_recoding(archived) && key.has_made_formless(tag, archived) && fits(archived)
        })?;
        if copy.is_none() && hash.is_some() {
            // Only a whole batch under its header's root shows by itself what it is. One chunk shows neither
            // that its batch is clean nor that no more was archived, and no leaf tells the root of a recoding.
            let never_had_tag = row.is_some_and(|row| !row.is_tagged);
            copy = self.packs.find_map(Section::Log, slot, |archived: Archived| {
                let is_evident = archived.is_whole() && !is_recoding(&archived);
                let is_old = never_had_tag && (self.is_enough(&archived) || is_recoding(&archived));
                ((is_evident || is_old) && fits(&archived)).then_some(archived)
            })?;
        }
        if self.settings.archive_key.is_some() && copy.as_ref().is_some_and(is_recoding) {
            self.damaged(slot);
        }
        Ok(copy)
    }
}

/// The slots with which a new pack begins.
fn cuts(slots: impl Iterator<Item = Slot> + Clone) -> Vec<Slot> {
    let steps = slots.clone().zip(slots.skip(1)).map(|(one, next)| (next.0 - one.0, next));
    let mut wide = Vec::from_iter(steps.filter(|(step, _)| *step > WIDEST_UNCUT_STEP));
    wide.sort_unstable();
    wide.iter().rev().take(MOST_CUTS).map(|(_, next)| *next).collect()
}
