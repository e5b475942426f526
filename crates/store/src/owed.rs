//! What each section of the archive owes, and the one way to check that: by reading it as its
//! reader would (rule S9).
//!
//! | section | owes | what it lacks is listed as |
//! | --- | --- | --- |
//! | `log` | each slot that has left the disk | a lost slot |
//! | | in a mirror's bucket, each slot so that an offline reader can judge it | [`Gap::Batch`] |
//! | `spilled` | each chunk that was put there, unless its share is elsewhere | a lost share |
//! | `blocks` | each block that has left the disk | a lost block |
//! | `index` | each row that has left the disk | nothing if it can be made again, else its slot or block |
//! | `proofs`, `unattested` | together, the proof of each block | [`Gap::Acks`], [`Gap::Attestations`] |
//! | `handovers` | the proof that has ended each epoch | [`Gap::Handover`] |
//!
//! The [scrub](crate::scrub) checks all of that slowly, and [`fsck`](crate::fsck()) at once. The
//! [survey](crate::survey) checks only what a listing gives reason to doubt. That a pack is listed
//! never closes a gap.

use std::ops::Range;

use tidelog_core::Slot;

use crate::{
    Gap, Result,
    archive::{
        catalogue::Entry,
        name::{Section, slots_of_folder},
    },
    format::Runs,
    holdings::Holdings,
    index::Kind,
    losses::Lost,
};

impl Holdings<'_> {
    /// The numbers among `within` that `section` must hold without a gap. It owes others only
    /// because its catalogue lists them.
    pub fn owed(&self, section: Section, within: Range<u64>) -> Result<Range<u64>> {
        let all = match section {
            Section::Log => return self.log.owed(within),
            Section::Blocks => 0..self.blocks.archived_end(),
            Section::Proofs => self.log.start().0..self.proofs.end().0,
            Section::Handovers => 0..self.packs.catalogue.end(section).0,
            Section::Spilled | Section::Index | Section::Unattested => 0..0,
        };
        Ok(within.start.max(all.start)..within.end.min(all.end))
    }

    /// Reads the last of the numbers that are `left`, and takes those off its end. It lists what
    /// `section` lacks of them, and says how many bytes that took.
    pub fn check(&self, section: Section, left: &mut Range<u64>) -> Result<u64> {
        match section {
            Section::Log => left.next_back().map_or(Ok(0), |slot| self.log.check(Slot(slot))),
            Section::Spilled => self.scrub_spilled(left),
            Section::Blocks => self.blocks.scrub_archived(left),
            Section::Index => left.next_back().map_or(Ok(0), |place| {
                let (section, rows) = self.rows_of(place);
                self.check_all(section, rows)
            }),
            Section::Proofs | Section::Unattested => self.proofs.check(left),
            Section::Handovers => {
                left.next_back().map_or(Ok(0), |it| self.proofs.check_handover(it))
            }
        }
    }

    /// Checks all these `numbers`.
    pub fn check_all(&self, section: Section, mut numbers: Range<u64>) -> Result<u64> {
        let mut bytes = 0;
        while !numbers.is_empty() {
            bytes += self.check(section, &mut numbers)?;
        }
        Ok(bytes)
    }

    /// The slots or blocks whose reading takes the piece of an index that has this `place`.
    fn rows_of(&self, place: u64) -> (Section, Range<u64>) {
        match Kind::rows_at(place) {
            (Kind::Blocks, numbers) => (Section::Blocks, numbers),
            (_, leaves) => {
                let start = self.log.start().0;
                (Section::Log, start + leaves.start..start + leaves.end)
            }
        }
    }

    /// Those numbers of `section` that are on the list of losses, so that no check would bring news.
    fn listed(&self, section: Section) -> Runs {
        let runs = |lost: &Lost| {
            let lists: &[&Runs] = match section {
                Section::Log => &[&lost.slots, &lost.gaps[Gap::Batch]],
                Section::Spilled => &[&lost.shares],
                Section::Blocks => &[&lost.blocks],
                Section::Index => &[],
                Section::Proofs => &[&lost.gaps[Gap::Acks], &lost.gaps[Gap::Attestations]],
                Section::Unattested => &[&lost.gaps[Gap::Acks]],
                Section::Handovers => &[&lost.gaps[Gap::Handover]],
            };
            Vec::from_iter(lists.iter().flat_map(|it| it.iter().cloned()))
        };
        self.losses.look(runs).into()
    }

    /// Lists one `folder` of `section`, and checks what that gives reason to doubt. The catalogue
    /// forgets a missing pack only once nothing that it held is lacking.
    pub fn survey(&self, section: Section, folder: u64) -> Result<()> {
        let (all, catalogue) = (slots_of_folder(folder), &self.packs.catalogue);
        let owed = self.owed(section, all.clone())?;
        let first = catalogue.first_from(section, Slot(all.start)).filter(|it| it.0 < all.end);
        if owed.is_empty() && (first.is_none() || catalogue.find(section, all)?.is_empty()) {
            return Ok(());
        }
        let inventory = self.packs.take_inventory(section, folder)?;
        let mut doubted = Vec::from_iter(inventory.held().gaps(&owed));
        for entry in &inventory.missing {
            match section {
                // Only the entry tells which chunks it held.
                Section::Spilled => _ = self.check_pack(entry, entry.name().slots())?,
                Section::Index | Section::Unattested => doubted.extend(entry.slots.runs()),
                _ => {}
            }
        }
        if section == Section::Index && !doubted.is_empty() {
            self.log.forget_cached();
            self.blocks.forget_cached();
        }
        let listed = self.listed(section);
        for run in doubted.iter().flat_map(|run| listed.gaps(run)) {
            self.check_all(section, run)?;
        }
        let listed = self.listed(section);
        let is_needless = |entry: &&Entry| {
            !entry.slots.runs().any(|run| listed.overlaps(&run))
                && (section != Section::Spilled || self.has_other_shares(entry))
        };
        catalogue
            .strike(&Vec::from_iter(inventory.missing.iter().filter(is_needless).map(|it| it.path)))
    }
}
