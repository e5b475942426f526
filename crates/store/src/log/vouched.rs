//! Which of the archive's copies of a slot to believe (rule S10).
//!
//! A bucket may be run by a firm that many validators share, so its word alone counts for nothing. Bytes
//! and chunks are [held against their header](crate::foreign) when a pack is fetched. A verdict cannot
//! be, so the disk must know it, or it must have the tag of this validator's [key](crate::ArchiveKey).

use std::collections::BTreeMap;

use tidelog_core::{Digest, Slot};

use super::{Archived, Row, WholeLog};
use crate::{Result, archive::packs::Section};

impl WholeLog {
    /// Makes the slots durable in the archive. Each is followed by its tag, which older packs lack.
    pub(super) fn put_tagged(&self, slots: &BTreeMap<Slot, Archived>) -> Result<()> {
        let tag = |archived| self.settings.archive_key.map(|key| key.tag(archived));
        let tagged = slots.iter().map(|(slot, archived)| (*slot, (archived, tag(archived))));
        self.packs.put(Section::Log, &tagged.collect())
    }

    /// A copy of `slot` that this validator has written itself, and that `fits`.
    pub(super) fn tagged_copy(
        &self,
        slot: Slot,
        fits: impl Fn(&Archived) -> bool,
    ) -> Result<Option<Archived>> {
        let Some(key) = self.settings.archive_key else { return Ok(None) };
        self.packs.find_map(Section::Log, slot, |(archived, tag): (Archived, Option<Digest>)| {
            (key.has_made(&tag?, &archived) && fits(&archived)).then_some(archived)
        })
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
        if tagged.is_some() || hash.is_none() {
            return Ok(tagged);
        }
        // Only a whole batch under its header's root shows by itself what it is. One chunk shows neither
        // that its batch is clean nor that no more was archived, and no leaf tells the root of a recoding.
        let never_had_tag = row.is_some_and(|row| !row.is_tagged);
        let untagged = self.packs.find_map(Section::Log, slot, |archived: Archived| {
            let is_evident = archived.is_whole() && archived.recoding().is_none();
            ((is_evident || never_had_tag) && fits(&archived)).then_some(archived)
        })?;
        // Such a recoding may be forged, so it is repaired, which gives it a tag. It may also be all that is
        // left of its batch, so it is served until then. Whoever rebuilds that holds it against the leaf (rule R6).
        if self.settings.archive_key.is_some()
            && untagged.as_ref().is_some_and(|it| it.recoding().is_some())
        {
            self.damaged(slot);
        }
        Ok(untagged)
    }
}
