//! A shard's slots in its archive: moving them there, reading them, and missing them.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use parking_lot::Mutex;
use tidelog_core::{Digest, Leaf, Slot};

use crate::{
    ArchiveKey, Gap, LogEntry, Result,
    archive::{
        catalogue::{Entry, SlotSet},
        name::{FOLDER_SLOTS, PackPath, Section},
        packs::Packs,
        read_back::scrubbed_bytes,
        upload::Upload,
    },
    format::Frame,
    log::Archived,
    losses::Losses,
};

/// How many steps pass between two listings of the archive. With a step every 100 ms that is 10 s.
const STEPS_BETWEEN_LOOKS: u32 = 100;
/// More batches without their chunks are found by a later pass.
const MOST_UNPROVEN: usize = 100_000;

/// A slot as the archive has it, with the tag that vouches for its verdict (rule S10).
type Tagged = (Archived, Option<Digest>);

/// How far the listing of the archive's folders has come.
#[derive(Default)]
struct Round {
    /// The folders from this one on have had their turn, unless a round is to begin.
    listed_from: Option<u64>,
    steps_to_wait: u32,
}

pub(super) struct Remote {
    pub packs: Packs,
    key: ArchiveKey,
    round: Mutex<Round>,
    losses: AtomicU64,
    list: Arc<Losses>,
    /// The unclean batches that a bucket has without their chunks, and whether those have been asked
    /// for in vain since the start. The scrub finds them again.
    pub unproven: Mutex<BTreeMap<Slot, bool>>,
}

impl Remote {
    pub fn new(packs: Packs, key: ArchiveKey, list: Arc<Losses>) -> Self {
        Self {
            packs,
            key,
            round: Mutex::default(),
            losses: AtomicU64::default(),
            list,
            unproven: Mutex::default(),
        }
    }

    /// How often it has found slots lost, or found them again.
    pub fn losses(&self) -> u64 {
        self.losses.load(SeqCst) + self.packs.catalogue.discoveries()
    }

    fn note_loss(&self) {
        self.losses.fetch_add(1, SeqCst);
    }

    /// Notes that a bucket lacks these `slots`. Call it before the catalogue forgets them.
    pub fn open_gaps(&self, slots: impl IntoIterator<Item = Slot>) {
        for slot in slots.into_iter().filter(|_| self.packs.access.is_remote()) {
            self.list.open_gap(Gap::Batch, slot.0..slot.next().0);
        }
    }

    /// Any slot may be lost, so the listing begins anew.
    pub fn doubt(&self) {
        self.note_loss();
        *self.round.lock() = Round::default();
    }

    /// Has `send` put `entries` in the archive, with a new pack at each of the `cuts`.
    pub fn put(
        &self,
        entries: Vec<LogEntry>,
        cuts: &[Slot],
        send: impl FnOnce(&Packs, &Upload<Tagged>) -> Result<()>,
    ) -> Result<()> {
        let tagged = |entry: LogEntry| {
            let whole = Archived::Whole(entry);
            let tag = self.key.tag(&whole);
            (whole.leaf().slot, (whole, Some(tag)))
        };
        send(
            &self.packs,
            &Upload {
                section: Section::Log,
                values: &entries.into_iter().map(tagged).collect(),
                repairs_end: Slot(0),
                cuts,
                leaf: |(archived, _): &Tagged| Some(archived.leaf()),
            },
        )
    }

    /// Whether the catalogue lists the slot of `leaf` with it.
    pub fn lists(&self, leaf: &Leaf) -> Result<bool> {
        let entries = self.packs.catalogue.find(Section::Log, leaf.slot.0..leaf.slot.next().0)?;
        Ok(entries.iter().any(|it| it.slots.contains(leaf.slot) && it.leaves.contains(leaf)))
    }

    /// Adds the leaves that it has among `slots`, until the first so many of `leaves` are final.
    pub fn add_leaves(
        &self,
        leaves: &mut BTreeMap<Slot, Leaf>,
        slots: &Range<Slot>,
        most: usize,
    ) -> Result<()> {
        let (catalogue, mut from) = (&self.packs.catalogue, slots.start);
        if !catalogue.is_complete() {
            // An archive that is down must not hide the disk. What it brings later counts as news.
            catalogue.reconcile().ok();
        }
        while leaves.range(..from).nth(most.saturating_sub(1)).is_none()
            && let Some(first) =
                catalogue.first_from(Section::Log, from).filter(|it| *it < slots.end)
        {
            from = Slot((first.0 / FOLDER_SLOTS + 1) * FOLDER_SLOTS).min(slots.end);
            for entry in catalogue.find(Section::Log, first.0..from.0)? {
                let held = self.leaves_of(entry)?.into_iter().filter(|it| slots.contains(&it.slot));
                leaves.extend(held.map(|leaf| (leaf.slot, leaf)));
            }
        }
        Ok(())
    }

    fn vouched(&self, (archived, tag): Tagged) -> Option<LogEntry> {
        let is_own = tag.is_some_and(|tag| self.key.has_made(&tag, &archived));
        if let (Archived::Whole(entry), true) = (archived, is_own) { Some(entry) } else { None }
    }

    pub fn read(&self, slot: Slot) -> Result<Option<LogEntry>> {
        let catalogue = &self.packs.catalogue;
        // This comes first, or a pack that is put meanwhile would pass for damaged.
        let entries = catalogue.find(Section::Log, slot.0..slot.next().0);
        let find = |is_enough: fn(&LogEntry) -> bool| {
            self.packs.find_map(Section::Log, slot, |it| self.vouched(it).filter(is_enough))
        };
        let found = match find(|_| true)? {
            Some(entry) if entry.lacks_chunks() => find(LogEntry::proves_itself)?.or(Some(entry)),
            found => found,
        };
        if found.is_none() {
            for entry in entries?.into_iter().filter(|it| it.slots.contains(slot)) {
                // The gaps of a pack that the walk has found were never held.
                let was_held = !entry.leaves.is_empty();
                if self.catalogue_what_is_left(entry).is_ok() && was_held {
                    self.note_loss();
                }
            }
        }
        Ok(found)
    }

    /// Reads the last packs that end within `left`, forgets the slots that they have lost, takes them
    /// off its end, and says how many bytes that took.
    pub fn scrub(&self, left: &mut Range<u64>) -> Result<u64> {
        let entries = self.packs.take_last(Section::Log, left)?;
        let bytes = scrubbed_bytes(&entries);
        for entry in entries {
            let listed = entry.leaves.len();
            match self.packs.read_back(&entry)? {
                Some(frames) => frames.iter().try_for_each(|it| self.check_chunks(it))?,
                None if self.catalogue_what_is_left(entry)?.len() < listed => self.note_loss(),
                None => {}
            }
        }
        Ok(bytes)
    }

    /// Has the coordinator deal the slot of `frame` again if no copy here would convince a reader.
    fn check_chunks(&self, frame: &Frame) -> Result<()> {
        if self.packs.access.is_remote()
            && let Some((slot, Archived::Whole(entry))) = frame.value::<(Slot, Archived)>()
            && entry.lacks_chunks()
        {
            if self.read(slot)?.is_none_or(|it| it.proves_itself()) {
                self.unproven.lock().remove(&slot);
            } else if self.note_unproven(slot, false) {
                self.note_loss();
            }
        }
        Ok(())
    }

    /// Notes that it has the verdict on `slot` alone, and says whether that is news.
    pub fn note_unproven(&self, slot: Slot, was_asked_for: bool) -> bool {
        let mut unproven = self.unproven.lock();
        let is_new = !unproven.contains_key(&slot);
        if is_new && unproven.len() >= MOST_UNPROVEN {
            return false;
        }
        *unproven.entry(slot).or_default() |= was_asked_for;
        is_new
    }

    /// Whether the catalogue counts on all that the damaged pack at `path` was put with.
    pub fn relies_on(&self, path: PackPath) -> Result<bool> {
        let entries = self.packs.catalogue.find(path.section, path.name.slots())?;
        Ok(entries.iter().any(|it| it.path == path && it.is_exact()))
    }

    /// The leaves of the slots that the pack of `entry` holds. One that the walk has found is read
    /// for that, once.
    fn leaves_of(&self, entry: Entry) -> Result<Vec<Leaf>> {
        if entry.leaves.is_empty() { self.catalogue_what_is_left(entry) } else { Ok(entry.leaves) }
    }

    /// Reads a pack, has its entry name just the slots that it gives, and returns their leaves.
    fn catalogue_what_is_left(&self, entry: Entry) -> Result<Vec<Leaf>> {
        let values = self.packs.values_in::<Tagged>(&entry)?;
        let leaves =
            Vec::from_iter(values.into_iter().filter_map(|it| Some(self.vouched(it)?.leaf)));
        let slots = SlotSet::of(leaves.iter().map(|leaf| leaf.slot));
        self.open_gaps(entry.leaves.iter().map(|it| it.slot).filter(|it| !slots.contains(*it)));
        match leaves.is_empty() {
            true => self.packs.catalogue.strike(&[entry.path])?,
            false => {
                self.packs.catalogue.insert(&[Entry { slots, leaves: leaves.clone(), ..entry }])?
            }
        }
        Ok(leaves)
    }

    /// Lists one folder of the archive if that is due, from new to old, and forgets the packs that
    /// are gone. After a folder that lacks any, the next is due at once.
    pub fn look(&self) -> Result<()> {
        let mut round = self.round.lock();
        if let Some(steps) = round.steps_to_wait.checked_sub(1) {
            round.steps_to_wait = steps;
            return Ok(());
        }
        let catalogue = &self.packs.catalogue;
        let end = round.listed_from.map_or(Slot(u64::MAX), |folder| Slot(folder * FOLDER_SLOTS));
        if round.listed_from.is_none() {
            self.packs.forget_cached();
        }
        let folder = catalogue.last_below(Section::Log, end)?.first().map(|it| it.name().folder());
        let inventory = folder.map(|it| self.packs.take_inventory(Section::Log, it)).transpose()?;
        let missing = inventory.map(|it| it.missing).unwrap_or_default();
        self.open_gaps(missing.iter().flat_map(|it| &it.leaves).map(|it| it.slot));
        let missing = Vec::from_iter(missing.iter().map(|it| it.path));
        catalogue.strike(&missing)?;
        round.listed_from = folder;
        match missing.is_empty() {
            true => round.steps_to_wait = STEPS_BETWEEN_LOOKS,
            false => self.note_loss(),
        }
        Ok(())
    }
}
