//! The one rule for giving up a copy: another has just been read back, byte for byte (rule S12).
//!
//! That a pack was put, or that the catalogue lists it, shows nothing. So thinning, eviction, old
//! blocks, old pieces of an index and a shard's slots all call [`Packs::secure`] before they delete.

use std::{collections::BTreeSet, ops::Range};

use serde::Serialize;
use tidelog_core::{Digest, Slot};

use super::{
    catalogue::Entry,
    name::{PackPath, Section},
    packs::Packs,
    upload::{ReadBack, Upload},
};
use crate::{
    Result,
    format::{Frame, Scan},
};

/// A slow log is copied in thousands of small packs for each segment. Other work gets a turn after
/// so many.
const PACKS_AT_ONCE: usize = 64;

/// For how many steps of maintenance a reading stands. They come about 100 ms apart.
const STEPS_PER_READING: u32 = 30;

/// What has been secured, and could not be deleted yet. The memory is short, since the archive may
/// lose it meanwhile. Without any, a disk that fails would have it downloaded ten times a second.
#[derive(Default)]
pub(crate) struct Secured<T>(Option<T>, u32);

impl<T> Secured<T> {
    /// Notes that `what` has just been read back.
    pub fn note(&mut self, what: T) {
        *self = Self(Some(what), STEPS_PER_READING);
    }

    /// Call it first at each step, also at one that fails or ends before it comes to a deletion.
    pub fn age(&mut self) {
        self.1 = self.1.saturating_sub(1);
    }

    /// What may be deleted without reading it again.
    pub fn get(&self) -> Option<&T> {
        self.0.as_ref().filter(|_| self.1 > 0)
    }

    pub fn forget(&mut self) {
        self.0 = None;
    }
}

/// What the reading of these packs counts for in a scrub. A bucket charges for each request, so a
/// small one counts as much as makes that 20 a second.
pub(crate) fn scrubbed_bytes(entries: &[Entry]) -> u64 {
    entries.iter().map(|it| it.bytes.max(100_000)).sum()
}

impl Packs {
    /// Returns once the archive has given back each of the values, so that the caller may delete
    /// its own copy. What no sound pack gives back is put first.
    pub fn secure<T: Serialize + Sync>(&self, upload: &Upload<T>) -> Result<()> {
        self.secure_in_turns(upload, || ())
    }

    /// The same, with a call of `meanwhile` now and then if there are many packs to read.
    pub fn secure_in_turns<T: Serialize + Sync>(
        &self,
        upload: &Upload<T>,
        meanwhile: impl Fn(),
    ) -> Result<()> {
        let Upload { section, values, leaf, .. } = *upload;
        let mut lacking = BTreeSet::from_iter(values.keys().copied());
        let (mut entries, mut reads) = (self.entries_around(section, &lacking).into_iter(), 0);
        loop {
            let with_listed = |entry: Entry| {
                // A copy counts only if its entry would show its loss.
                let is_exact = entry.is_exact();
                let is_listed = |slot: &Slot| {
                    leaf(&values[slot]).map_or(is_exact, |leaf| entry.leaves.contains(&leaf))
                };
                let listed = entry.slots.iter().filter(|it| lacking.contains(it));
                let listed = BTreeSet::from_iter(listed.filter(is_listed));
                (!listed.is_empty()).then_some((entry, listed))
            };
            let next = Vec::from_iter(
                entries.by_ref().filter_map(with_listed).take(self.together.width()),
            );
            if next.is_empty() {
                break;
            }
            let outcomes = self.together.round(&next, |(entry, _)| self.read_back(entry));
            for ((entry, listed), outcome) in next.iter().zip(outcomes) {
                let frames = match outcome {
                    Err(_) if self.access.fails_alone(&entry.path.to_string()) => None,
                    outcome => outcome?,
                };
                for frame in frames.unwrap_or_default() {
                    let slot = frame.value().filter(|slot| listed.contains(slot));
                    if let Some(slot) = slot.filter(|slot| frame.holds(&(slot, &values[slot]))) {
                        lacking.remove(&slot);
                    }
                }
                reads += 1;
                if reads % PACKS_AT_ONCE == 0 {
                    meanwhile();
                }
            }
        }
        self.put_some(upload, |slot| lacking.contains(slot), ReadBack::All)
    }

    /// The packs that may hold any of `slots`. If the catalogue cannot be read they are none, since
    /// the put then fails too, and raises the alarm of writers.
    fn entries_around(&self, section: Section, slots: &BTreeSet<Slot>) -> Vec<Entry> {
        let Some((first, last)) = slots.first().zip(slots.last()) else { return Vec::new() };
        if self.catalogue.first_from(section, *first).is_none_or(|it| it > *last) {
            return Vec::new();
        }
        // An alarm that a reader has raised over one pack must not hold up the reading back.
        self.access.probe_reads();
        self.catalogue.find(section, first.0..last.next().0).unwrap_or_default()
    }

    /// The frames of a pack, unless it is gone, damaged or passed over. It asks no cache.
    pub fn read_back(&self, entry: &Entry) -> Result<Option<Vec<Frame>>> {
        let path = entry.path.to_string();
        let Some(file) = self.access.get_unless_passed_over(&path)? else {
            self.forget_pack(entry.path);
            return Ok(None);
        };
        let scan = Scan::new(&path, &file)?;
        let slots = BTreeSet::<Slot>::from_iter(scan.frames.iter().filter_map(Frame::value));
        let is_sound = !scan.is_damaged()
            && entry.hash.is_none_or(|hash| hash == Digest::of(&file))
            && entry.slots.iter().all(|slot| slots.contains(&slot));
        if !is_sound {
            self.forget_pack(entry.path);
        }
        Ok(is_sound.then_some(scan.frames))
    }

    /// Takes the packs that may hold the log's `slot` out of the cache, unless they are among the
    /// `fresh` ones, to which it adds them.
    pub fn refresh(&self, slot: Slot, fresh: &mut BTreeSet<PackPath>) -> Result<()> {
        for (entry, _) in self.candidates(Section::Log, slot)? {
            if fresh.insert(entry.path) {
                self.uncache(entry.path);
            }
        }
        Ok(())
    }

    /// The last packs of `section` that end within `left`. They are taken off its end.
    pub fn take_last(&self, section: Section, left: &mut Range<u64>) -> Result<Vec<Entry>> {
        let end = Slot(std::mem::take(&mut left.end));
        let Some(last) = self.catalogue.last_below(section, end)?.pop() else {
            return Ok(Vec::new());
        };
        left.end = last.name().last.0;
        let mut entries = self.catalogue.find(section, left.end..left.end + 1)?;
        entries.retain(|it| it.name().last.0 == left.end);
        Ok(entries)
    }
}
