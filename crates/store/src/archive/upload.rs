//! Putting slots in the archive. Whoever then deletes its own copy goes through
//! [`Packs::secure`].
//!
//! The same slots get the same name. If that is taken by a pack which must be kept, the new one has
//! `-2`, `-3` and so on after it. Whatever called for a second copy may strike that too, so it is
//! read back before it counts.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::Serialize;
use tidelog_core::{Digest, Leaf, Slot};

use super::{
    catalogue::{Entry, SlotSet},
    name::{FOLDER_SLOTS, PackName, PackPath, Section},
    packs::{Listing, Packs, packs_among},
};
use crate::{Result, format::Draft};

/// A pack is fetched whole, which suits those who read the archive: they read on in slot order.
pub(crate) const PACK_BYTES: u64 = 4_000_000;
/// How many steps of maintenance a mirror or a shard lets pass before it copies its new slots to a
/// bucket. With a step every 100 ms that is 5 s.
pub(crate) const STEPS_BETWEEN_COPIES: u32 = 50;
/// A slot that has waited for its copy from one look to the next is a gap. That is 15 s.
pub(crate) const STEPS_BETWEEN_LOOKS: u32 = 3 * STEPS_BETWEEN_COPIES;
/// Under how many names a pack may come back wrong before its put fails. The next try uses the same names.
const BAD_COPIES: u32 = 3;

/// A listing of so many packs takes about as long as a put, and one of a thousand six times as long.
/// So it is not repeated for each upload, but kept up to date. Only this process puts packs there.
const LONG_LISTING: usize = 128;

/// Slots on their way to the archive.
pub(crate) struct Upload<'a, T> {
    pub section: Section,
    pub values: &'a BTreeMap<Slot, T>,
    /// The slots below this are second copies, even if the first have been deleted.
    pub repairs_end: Slot,
    /// A new pack begins at each of these slots.
    pub cuts: &'a [Slot],
    /// The leaf that the catalogue is to keep of a value, if any.
    pub leaf: fn(&T) -> Option<Leaf>,
}

impl<'a, T> Upload<'a, T> {
    /// For values that need no care beyond their `section`.
    pub fn of(section: Section, values: &'a BTreeMap<Slot, T>) -> Self {
        Self { section, values, repairs_end: Slot(0), cuts: &[], leaf: |_| None }
    }
}

impl<'a, T: Serialize> Upload<'a, T> {
    /// The values whose slots are `wanted`, cut into packs. None is empty.
    fn packs(&self, wanted: impl Fn(&Slot) -> bool) -> Vec<Vec<(&'a Slot, &'a T)>> {
        let mut values = self.values.iter().filter(|(slot, _)| wanted(slot)).peekable();
        let mut packs = Vec::new();
        while let Some(first) = values.next() {
            let (mut pack, mut size) = (vec![first], Draft::size_of(&first));
            let folder_end = Slot((first.0.0 / FOLDER_SLOTS + 1) * FOLDER_SLOTS);
            let later_cuts = self.cuts.iter().filter(|cut| *cut > first.0);
            let end = later_cuts.fold(folder_end, |end, cut| end.min(*cut));
            while let Some(next) = values.next_if(|next| size < PACK_BYTES && *next.0 < end) {
                size += Draft::size_of(&next);
                pack.push(next);
            }
            packs.push(pack);
        }
        packs
    }
}

/// Which packs are read back as soon as they are put.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum ReadBack {
    All,
    SecondCopies,
}

impl Packs {
    /// Makes the values durable, and has the archive's catalogue list them. The disk's does so once
    /// it is [saved](super::catalogue::Catalogue::save).
    pub fn put<T: Serialize + Sync>(&self, upload: &Upload<T>) -> Result<()> {
        self.put_some(upload, |_| true, ReadBack::SecondCopies)
    }

    /// The same, for the values whose slots are `wanted`.
    pub(super) fn put_some<T: Serialize + Sync>(
        &self,
        upload: &Upload<T>,
        wanted: impl Fn(&Slot) -> bool,
        read_back: ReadBack,
    ) -> Result<()> {
        self.refuse_while_in_the_way(upload)?;
        let mut entries = Vec::new();
        let outcome = self.put_packs(upload, &upload.packs(wanted), read_back, &mut entries);
        // A step that is sized for several puts at once may be too long ever to succeed whole. So
        // what came before the failure counts, and the next try publishes it.
        if outcome.is_err() && (entries.is_empty() || !self.together.is_ever_wide()) {
            return outcome;
        }
        // An alarm that a reader has raised over one pack must not hold up the catalogue.
        self.access.probe_reads();
        outcome.and(self.catalogue.insert(&entries))?;
        self.catalogue.publish()
    }

    /// Adds to `entries` those of the `packs` before the first that fails. A later one would leave
    /// a gap behind the archive's end.
    fn put_packs<T: Serialize + Sync>(
        &self,
        upload: &Upload<T>,
        packs: &[Vec<(&Slot, &T)>],
        read_back: ReadBack,
        entries: &mut Vec<Entry>,
    ) -> Result<()> {
        let folder_of = |pack: &[(&Slot, &T)]| upload.section.folder(*pack[0].0);
        for mut packs in packs.chunk_by(|one, next| folder_of(one) == folder_of(next)) {
            let folder = folder_of(&packs[0]);
            // It is taken out, since a put that fails may still have left its pack.
            let kept = self.put_listings.lock().remove(&upload.section);
            let mut listed = match kept.filter(|(of, _)| *of == folder) {
                Some((_, listed)) => listed,
                None => packs_among(&folder, &self.access.list_before_put(&folder)?),
            };
            let earlier = entries.len();
            // While the catalogue cannot be written, the same packs would be put at every try.
            self.access.probe_reads();
            self.catalogue.reconcile().and_then(|()| self.catalogue.publish())?;
            while !packs.is_empty() {
                let (next, later) = packs.split_at(self.together.width().min(packs.len()));
                let put = |pack: &Vec<_>| self.put_pack(upload, pack, &listed, read_back);
                for entry in self.together.round(next, put) {
                    entries.push(entry?);
                }
                packs = later;
            }
            let new = entries[earlier..].iter().map(|it| it.path);
            if listed.len() >= LONG_LISTING && new.clone().all(|it| it.copy == 1) {
                listed.extend(new);
                self.put_listings.lock().insert(upload.section, (folder, listed));
            }
        }
        Ok(())
    }

    /// Thinning would come to a pack that has failed again, and upload all before it at each try.
    /// Other spills need not wait for one, since nothing holds them to an order.
    fn refuse_while_in_the_way<T>(&self, upload: &Upload<T>) -> Result<()> {
        let is_in_the_way = |path: &str| {
            PackPath::parse(path).is_some_and(|PackPath { section, name, .. }| {
                section == upload.section
                    && (section == Section::Log || upload.values.contains_key(&name.first))
            })
        };
        let unread = self.access.failed_second_copy().filter(|_| upload.section == Section::Log);
        unread.or_else(|| self.access.paused_put(is_in_the_way)).map_or(Ok(()), Err)
    }

    fn put_pack<T: Serialize + Sync>(
        &self,
        upload: &Upload<T>,
        pack: &[(&Slot, &T)],
        listed: &Listing,
        read_back: ReadBack,
    ) -> Result<Entry> {
        let slots = Vec::from_iter(pack.iter().map(|(slot, _)| **slot));
        let name = PackName::of(&slots).expect("a pack has its first slot");
        let mut path = PackPath { section: upload.section, name, copy: 0 };
        let is_second = name.first < upload.repairs_end || self.is_second(path, &slots, listed);
        let mut bad_copies = 0;
        loop {
            path.copy += 1;
            let text = path.to_string();
            let mut draft = Draft::new(&text);
            pack.iter().for_each(|value| draft.push(value));
            let file = draft.into_file();
            if listed.contains(&path) || self.access.has_failed(&text) {
                match self.may_overwrite(path, &file, slots.len()) {
                    Ok(true) => {}
                    Ok(false) => continue,
                    // Later names wait until they are passed over. Otherwise an archive that gives
                    // back nothing would get one more copy at each start.
                    Err(_) if path.copy == 1 && self.access.fails_alone(&text) => continue,
                    Err(error) => return Err(error),
                }
            }
            let (bytes, outcome) = (file.len() as u64, self.access.put(&text, file.clone()));
            self.note_put(path, if outcome.is_ok() { bytes } else { 0 });
            outcome?;
            let is_unproven = self.access.must_read_back(&text, name, is_second || bad_copies > 0);
            if !is_unproven && read_back == ReadBack::SecondCopies
                || self.access.get(&text)?.as_ref() == Some(&file)
            {
                let leaves =
                    Vec::from_iter(pack.iter().filter_map(|(_, value)| (upload.leaf)(value)));
                let hash = (!leaves.is_empty()).then(|| Digest::of(&file));
                return Ok(Entry { path, slots: SlotSet::of(slots), bytes, hash, leaves });
            }
            bad_copies += 1;
            if bad_copies == BAD_COPIES {
                return Err(self.access.note_bad_put(&text));
            }
        }
    }

    /// Whether a `listed` pack has any of these `slots`. Spilled packs overlap as a matter of
    /// course, so for them only the same name counts. A shard's packs interleave, so the span of a
    /// name counts only if the catalogue cannot tell its slots.
    fn is_second(&self, path: PackPath, slots: &[Slot], listed: &Listing) -> bool {
        let PackPath { section, name, .. } = path;
        if section == Section::Spilled {
            return listed.iter().any(|old| old.name == name);
        }
        let entries = self.catalogue.find(section, name.slots()).unwrap_or_default();
        let overlaps = |old: &&PackPath| old.name.first <= name.last && name.first <= old.name.last;
        listed.iter().filter(overlaps).any(|old| {
            let entry = entries.iter().find(|it| it.path == *old);
            entry.is_none_or(|it| slots.iter().any(|slot| it.slots.contains(*slot)))
        })
    }

    /// Whether a `file` of so many slots may replace the pack at `path`. A name that cannot be read
    /// may stay so after a put. And a sound pack of the log that is larger may hold whole what is now thinned.
    /// This fails until the old pack has been read or passed over.
    fn may_overwrite(&self, path: PackPath, file: &Bytes, slots: usize) -> Result<bool> {
        if self.access.is_passed_over(&path.to_string()) {
            return Ok(false);
        }
        let is_larger =
            self.access.get(&path.to_string())?.is_some_and(|old| old.len() > file.len());
        Ok(!(is_larger
            && path.section == Section::Log
            && self.pack(&Entry::found(path, 0))?.frames.len() >= slots))
    }
}
