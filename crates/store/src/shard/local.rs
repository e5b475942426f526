//! The slots that a shard has on its disk.
//!
//! The frames are in a series. Each closed segment has a note with the leaves and places of its
//! frames, so that a start need not read it. A note that is lost is made anew from its segment.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

use parking_lot::Mutex;
use tidelog_core::{Leaf, Slot, TopicSlot};

use crate::{
    LogEntry, Result, Settings,
    disk::Files,
    format::{Draft, Location, Series, note, segment_path},
    log::topics::{Outlined, read_topic},
    writer::Writer,
};

/// What a shard keeps on its disk if it is given no budget. Its index is in memory, so it has one.
const DEFAULT_BUDGET: u64 = 4_000_000_000;
/// The most slots on the disk, whatever their size. Their index takes about 200 MB.
const MOST_SLOTS: usize = 800_000;
pub(super) const FOLDER: &str = "slots";
/// The notes have a folder to themselves, since the files of one folder share a draft.
const NOTES: &str = "leaves";

/// The lowest slot that has been put of each epoch. No pack spans two.
type Epochs = BTreeMap<u64, Slot>;
type Frames = Vec<(Leaf, Location)>;

#[derive(Default)]
struct Index {
    slots: BTreeMap<Slot, (Leaf, Location)>,
    /// The size of each segment, and the slots that have had a frame in it.
    segments: BTreeMap<u32, (u64, Vec<Slot>)>,
    bytes: u64,
}

impl Index {
    /// Takes in more `frames` of a `segment`, which now has this `size`.
    fn extend(&mut self, segment: u32, size: u64, frames: Frames) {
        let (counted, slots) = self.segments.entry(segment).or_default();
        self.bytes = self.bytes - *counted + size;
        *counted = size;
        slots.extend(frames.iter().map(|(leaf, _)| leaf.slot));
        self.slots.extend(frames.into_iter().map(|frame| (frame.0.slot, frame)));
    }

    /// The frames of `segment` that no later one has replaced.
    fn frames_of(&self, segment: u32) -> Frames {
        let slots = self.segments.get(&segment).into_iter().flat_map(|(_, slots)| slots);
        let frames = slots.filter_map(|slot| self.slots.get(slot).copied());
        frames.filter(|(_, location)| location.segment == segment).collect()
    }

    /// Forgets `slot` if its frame is at `location`, and says whether it was.
    fn forget(&mut self, slot: Slot, location: Location) -> bool {
        let is_there = self.slots.get(&slot).is_some_and(|(_, it)| *it == location);
        is_there && self.slots.remove(&slot).is_some()
    }

    fn forget_segment(&mut self, segment: u32) {
        for (leaf, location) in self.frames_of(segment) {
            self.forget(leaf.slot, location);
        }
        self.bytes -= self.segments.remove(&segment).map_or(0, |(size, _)| size);
    }
}

pub(super) struct Local {
    files: Files,
    budget: u64,
    segment_bytes: u64,
    index: Mutex<Index>,
    writer: Writer<Series<Epochs>>,
    losses: AtomicU64,
}

impl Local {
    pub fn open(files: &Files, settings: &Settings) -> Result<Self> {
        let budget = settings.log_budget.unwrap_or(DEFAULT_BUDGET);
        let segment_bytes = settings.segment_bytes_within(Some(budget));
        let (files, writer, (index, losses)) = (files.clone(), Writer::new(), Default::default());
        let local = Self { files, budget, segment_bytes, index, writer, losses };
        local.write(|_| Ok(()))?;
        Ok(local)
    }

    pub fn bytes(&self) -> u64 {
        self.index.lock().bytes
    }

    pub fn has_room(&self) -> bool {
        let index = self.index.lock();
        index.bytes < self.budget && index.slots.len() < MOST_SLOTS
    }

    /// Slots begin to leave at three quarters of the budget, so that downloads seldom wait.
    pub fn is_crowded(&self) -> bool {
        let index = self.index.lock();
        index.slots.len() > MOST_SLOTS / 4 * 3
            || index.bytes > (self.budget / 4 * 3).max(Draft::EMPTY)
    }

    /// This lies two segments above [`Self::is_crowded`], which is the usual state.
    pub fn is_short_of_room(&self) -> bool {
        let index = self.index.lock();
        index.slots.len() > MOST_SLOTS / 16 * 13 || index.bytes > self.budget / 16 * 13
    }

    /// How often it has found slots damaged.
    pub fn losses(&self) -> u64 {
        self.losses.load(SeqCst)
    }

    pub fn end(&self) -> Slot {
        self.index.lock().slots.last_key_value().map_or(Slot(0), |(slot, _)| slot.next())
    }

    pub fn find(&self, slot: Slot) -> Option<(Leaf, Location)> {
        self.index.lock().slots.get(&slot).copied()
    }

    /// The leaves of the first of `slots` that it has, at `most` so many.
    pub fn leaves(&self, slots: &Range<Slot>, most: usize) -> Vec<(Slot, Leaf)> {
        let index = self.index.lock();
        let held = index.slots.range(slots.start..slots.end.max(slots.start));
        held.take(most).map(|(slot, (leaf, _))| (*slot, *leaf)).collect()
    }

    pub fn read(&self, slot: Slot) -> Result<Option<LogEntry>> {
        while let Some((leaf, location)) = self.find(slot) {
            let entry = location.read::<LogEntry>(&self.files, FOLDER)?;
            if let Some(entry) = entry.filter(|entry| entry.leaf == leaf) {
                return Ok(Some(entry));
            }
            self.lose(slot, location);
        }
        Ok(None)
    }

    /// A frame that is not there is no loss if another thread has moved or replaced it meanwhile.
    fn lose(&self, slot: Slot, location: Location) {
        if self.index.lock().forget(slot, location) {
            location.report_damage(&self.files, FOLDER);
            self.losses.fetch_add(1, SeqCst);
        }
    }

    pub fn topic(&self, slot: Slot, topic: &[u8]) -> Option<(TopicSlot, usize)> {
        let (leaf, location) = self.find(slot)?;
        read_topic((&self.files, FOLDER), &leaf, Some(location), topic)
    }

    /// The entries in `segment` that no later one has replaced. Those that it lacks are lost.
    pub fn entries_of(&self, segment: u32) -> Result<Vec<LogEntry>> {
        let frames = self.index.lock().frames_of(segment);
        let mut wanted = BTreeMap::from_iter(frames.into_iter().map(|(leaf, at)| (at, leaf)));
        let mut entries = Vec::new();
        for (location, entry) in Location::scan::<LogEntry>(&self.files, FOLDER, segment)? {
            if wanted.get(&location) == Some(&entry.leaf) {
                wanted.remove(&location);
                entries.push(entry);
            }
        }
        wanted.into_iter().for_each(|(location, leaf)| self.lose(leaf.slot, location));
        Ok(entries)
    }

    /// The frames behind `place` in the first segment that has any, in the order of their writing.
    pub fn frames_after(&self, place: Option<Location>) -> Frames {
        let index = self.index.lock();
        let segments = index.segments.range(place.map_or(0, |it| it.segment)..);
        let later = |(segment, _): (&u32, _)| {
            let mut frames = index.frames_of(*segment);
            frames.retain(|(_, location)| Some(*location) > place);
            frames.sort_unstable_by_key(|(_, location)| *location);
            Some(frames).filter(|it| !it.is_empty())
        };
        segments.into_iter().find_map(later).unwrap_or_default()
    }

    /// The slots and places of all frames behind `place`.
    pub fn places_after(&self, place: Option<Location>) -> Vec<(Slot, Location)> {
        let index = self.index.lock();
        let segments = index.segments.range(place.map_or(0, |it| it.segment)..);
        let frames = segments.flat_map(|(segment, _)| index.frames_of(*segment));
        frames.filter(|it| Some(it.1) > place).map(|(leaf, at)| (leaf.slot, at)).collect()
    }

    /// The slots at which epochs begin.
    pub fn epoch_starts(&self) -> Result<Vec<Slot>> {
        self.write(|series| Ok(series.manifest.state.values().copied().collect()))
    }

    pub fn put(&self, epoch: u64, entries: &[LogEntry]) -> Result<()> {
        let Some(lowest) = entries.iter().map(|it| it.leaf.slot).min() else { return Ok(()) };
        self.write(|series| {
            if series.manifest.state.get(&epoch).is_none_or(|known| lowest < *known) {
                series.manifest.state.insert(epoch, lowest);
                series.save()?;
            }
            let mut pushed = Vec::new();
            for entry in entries {
                let frame = Outlined(entry);
                let size = Draft::size_of(&frame);
                if series.is_full_for(size) {
                    self.show(series, &mut pushed)?;
                    self.roll(series)?;
                }
                pushed.push((entry.leaf, series.push_large(&frame, size)?));
            }
            self.show(series, &mut pushed)
        })
    }

    fn write<T>(&self, work: impl FnOnce(&mut Series<Epochs>) -> Result<T>) -> Result<T> {
        self.writer.with(|| self.recover(), work)
    }

    /// Opens the series and indexes it, at a start or after a failed write.
    fn recover(&self) -> Result<Series<Epochs>> {
        let series = Series::<Epochs>::resume(&self.files, FOLDER, self.segment_bytes, || ())?;
        if series.state_was_lost {
            series.save()?;
        }
        let (first, last) = (series.manifest.first, series.manifest.last);
        let mut index = Index::default();
        for segment in first..=last {
            let size = self.files.size(&segment_path(FOLDER, segment))?;
            index.extend(segment, size, self.frames_in(segment, size, segment < last)?);
        }
        // A crash can come between the deletion of a segment and that of its note.
        first.checked_sub(1).map_or(Ok(()), |it| self.files.remove(&segment_path(NOTES, it)))?;
        let mut known = self.index.lock();
        let is_lost = |(slot, (_, at)): (&Slot, &(Leaf, Location))| {
            at.segment >= first && !index.slots.contains_key(slot)
        };
        if known.slots.iter().any(is_lost) {
            self.losses.fetch_add(1, SeqCst);
        }
        *known = index;
        Ok(series)
    }

    fn frames_in(&self, segment: u32, size: u64, is_closed: bool) -> Result<Frames> {
        let path = segment_path(NOTES, segment);
        let noted = is_closed.then(|| note::read::<(u64, Frames)>(&self.files, &path).ok()?);
        if let Some((_, frames)) = noted.flatten().filter(|(noted_size, _)| *noted_size == size) {
            return Ok(frames);
        }
        let found = Location::scan::<Leaf>(&self.files, FOLDER, segment)?;
        let frames = Vec::from_iter(found.map(|(location, leaf)| (leaf, location)));
        if is_closed {
            // Without it the next start is merely slower.
            note::write(&self.files, &path, &(size, &frames)).ok();
        }
        Ok(frames)
    }

    /// Makes the `pushed` frames durable, and then visible.
    fn show(&self, series: &mut Series<Epochs>, pushed: &mut Frames) -> Result<()> {
        series.sync()?;
        self.index.lock().extend(series.manifest.last, series.last_size(), std::mem::take(pushed));
        Ok(())
    }

    /// Begins a new segment. All frames of the last have been [shown](Self::show).
    fn roll(&self, series: &mut Series<Epochs>) -> Result<()> {
        let segment = series.manifest.last;
        let frames = self.index.lock().frames_of(segment);
        note::write(&self.files, &segment_path(NOTES, segment), &(series.last_size(), frames))?;
        series.roll()
    }

    /// The oldest segment, which is written no more.
    pub fn oldest_closed(&self) -> Result<u32> {
        self.write(|series| {
            if series.manifest.first == series.manifest.last {
                self.roll(series)?;
            }
            Ok(series.manifest.first)
        })
    }

    /// Deletes `segment`, whose slots are in the archive, if it is still the oldest.
    pub fn delete_first(&self, segment: u32) -> Result<()> {
        self.write(|series| {
            if series.manifest.first != segment {
                return Ok(());
            }
            self.index.lock().forget_segment(segment);
            series.delete_first()?;
            self.files.remove(&segment_path(NOTES, segment))
        })
    }
}
