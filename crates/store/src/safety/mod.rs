//! What a validator must not forget: its safety records, and the batches that it has accepted.
//!
//! The records live in the [`journal`]. The bytes of own batches lie in a series beside it, and
//! count only once the journal says where. So the two change atomically, and the journal stays small.
//!
//! A journal is given up only if checksums show that it, or something it refers to, is lost. Even
//! then a copy of it is set aside first. A process that has read it once [writes it again](mend) instead.

mod copies;
pub(crate) mod journal;
mod marks;
mod mend;
pub(crate) mod sums;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tidelog_core::{BlockNumber, Digest, Slot};

use self::{
    journal::{Binding, Change, Journal, Kept, Loss, State, Witnessed},
    sums::Sums,
};
use crate::{
    Commit, Error, Result, Settings,
    blocks::Blocks,
    chunks::Chunks,
    commit::OwnChange,
    disk::Files,
    format::{Draft, Manifest, Reopen, Series, segment_path, segments_in},
    losses::{self, Losses},
    owner,
    writer::Writer,
};

pub(crate) const OWN_FOLDER: &str = "own";

/// Retired own batches stay, so that a retry finds its position, until the newer ones would fill
/// this many segments completely. At the default size that is 64 MB or 8,192 batches.
const RETIRED_SEGMENTS: usize = 4;
/// More than a frame adds to an own batch.
const FRAME_OVERHEAD: u32 = 64;
const BATCHES_PER_SEGMENT: usize = 2048;

/// What was found on the disk when it was opened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found {
    /// Every record that was committed to this disk: none, at a validator's first start. The disk
    /// may still be an old copy, as [`Store::is_copy`](crate::Store::is_copy), peers and the witness may tell.
    Intact(BTreeMap<Vec<u8>, Bytes>),
    /// No genesis record: the disk is new, but the validator is not.
    Empty,
    /// A record or an unordered own batch was lost, or both the newest block and the end of the log. No records are left.
    Damaged,
}

/// A batch that this validator accepted, and still keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OwnBatch {
    /// The root of its chunks.
    pub root: Digest,
    /// Its slot, once it is retired.
    pub slot: Option<Slot>,
}

pub(crate) struct Safety {
    files: Files,
    settings: Settings,
    /// All that commits have made durable, and nothing of one that failed before it was.
    state: RwLock<State>,
    /// The bytes of the unordered own batches. Ordering holds the same buffers, and the quota bounds them.
    unordered: Mutex<BTreeMap<Digest, Bytes>>,
    copies: Mutex<Copies>,
    losses: Arc<Losses>,
    chunks: Arc<Chunks>,
    writer: Writer<Writing>,
    /// Whether only [`Self::reopen`] may make a writer. It changes under the writer's lock.
    is_stopped: AtomicBool,
}

/// All the frames of each segment of [copies] that this process has written, and still needs.
type Copies = BTreeMap<u32, Vec<(Digest, Bytes)>>;

struct Writing {
    journal: Journal,
    own: Series<()>,
    batches_in_segment: usize,
    sums: Sums,
}

/// Opens the series of own batches.
pub(crate) fn open_own(files: &Files, settings: &Settings, reopen: Reopen) -> Result<Series<()>> {
    // Under an old copy of the manifest, the next roll would overwrite a segment that is in use. A
    // segment gets batches only once a manifest names it, and a lost manifest is made from the names.
    let (manifest, found) = Manifest::<()>::read(files, OWN_FOLDER)?;
    let newest = segments_in(files, OWN_FOLDER)?.pop();
    if let Some(newest) = newest.filter(|newest| found && *newest > manifest.last)
        && (newest - manifest.last > 1
            || files.size(&segment_path(OWN_FOLDER, newest))? > Draft::EMPTY)
    {
        files.remove(&Manifest::<()>::path(OWN_FOLDER))?;
    }
    Series::open_forgetful(files, OWN_FOLDER, settings.segment_bytes.into(), reopen)
}

impl Safety {
    /// Writes the genesis record.
    pub fn create(files: &Files, settings: &Settings) -> Result<()> {
        if files.size(journal::PATH)? + files.size(owner::PATH)? > 0 {
            return Err(Error::AlreadyCreated);
        }
        settings.owner().claim(files)?;
        Journal::rewrite(files, &State::new(settings.owner(), None), 0).map(drop)
    }

    /// It holds nothing until [`Self::reopen`].
    pub fn new(
        files: &Files,
        settings: Settings,
        losses: Arc<Losses>,
        chunks: Arc<Chunks>,
    ) -> Self {
        let state = State::new(settings.owner(), None).into();
        let unordered = Mutex::default();
        Self {
            files: files.clone(),
            settings,
            state,
            unordered,
            copies: Mutex::default(),
            losses,
            chunks,
            writer: Writer::new(),
            is_stopped: true.into(),
        }
    }

    /// Call it last, when all other series are open.
    pub fn reopen(&self, blocks: &Blocks, log_length: Slot) -> Result<Found> {
        self.writer.reset(|| {
            self.is_stopped.store(true, SeqCst);
            let mut own = self.reopen_own()?;
            let state = match self.last_state(&mut own)? {
                Ok(state) if self.is_backed(&state, blocks, log_length)? => state,
                Err(Loss::Empty) => State::new(self.settings.owner(), Some(Loss::Empty)),
                Ok(_) | Err(Loss::Damaged) => self.give_up()?,
            };
            // A kill can come between a block and the journal's word of it.
            let decided = state.newest_block.max(blocks.newest_number().unwrap_or_default());
            self.chunks.compare_footprint(&state.chunks, decided)?;
            // The first opening of a genesis record is the founding's own, whose folder is then copied.
            let is_start = state.was_opened || state.loss.is_some();
            let mut state = State { was_opened: true, chunks: self.chunks.footprint(0), ..state };
            if is_start && state.binding == Binding::Unbound {
                state.binding = Binding::Bound;
            }
            if log_length < state.log_length {
                // The log may have grown after the last commit, as far as the blocks go.
                let ordered = blocks.newest()?.map(|newest| newest.block.end_slot());
                state.log_length = state.log_length.max(ordered.unwrap_or_default());
                self.losses.add(losses::Loss::LogEnd(state.log_length));
            }
            let writing = self.writing(&state, own)?;
            self.unordered.lock().retain(|root, _| state.own.contains_key(root));
            *self.state.write() = state;
            self.is_stopped.store(false, SeqCst);
            Ok(writing)
        })?;
        let state = self.state.read();
        Ok(match state.loss {
            None => Found::Intact(state.records.clone()),
            Some(Loss::Empty) => Found::Empty,
            Some(Loss::Damaged) => Found::Damaged,
        })
    }

    /// Makes a writer, with a new journal that says `state`.
    fn writing(&self, state: &State, own: Series<()>) -> Result<Writing> {
        let in_last = |kept: &&Kept| kept.location.segment == own.manifest.last;
        let batches_in_segment = state.own.values().filter(in_last).count();
        Ok(Writing {
            journal: self.rewrite(state)?,
            own,
            batches_in_segment,
            sums: Sums::default(),
        })
    }

    /// Whether the disk has each unordered batch that `state` refers to. Ordering fetches a lost newest
    /// block again (rule K2), but if the log was cut too, nothing would tell how much of that is lost.
    fn is_backed(&self, state: &State, blocks: &Blocks, log_length: Slot) -> Result<bool> {
        let has_run = self.state.read().was_opened;
        for (root, kept) in state.unordered() {
            match self.read_own(&root, &kept)? {
                Some(bytes) => drop(self.unordered.lock().insert(root, bytes)),
                // Memory has lost nothing, and the next reopening writes the batch again.
                None if has_run => {
                    return Err(Error::Damaged(segment_path(OWN_FOLDER, kept.location.segment)));
                }
                None => return Ok(false),
            }
        }
        let newest = || blocks.newest().map(|it| it.map_or(BlockNumber(0), |it| it.block.number));
        // A process that ran on has listed how long the log was.
        Ok(has_run || newest()? >= state.newest_block || log_length >= state.log_length)
    }

    pub fn is_copy(&self) -> bool {
        self.state.read().binding == Binding::Copied
    }

    pub fn original(&self) -> Option<crate::FileId> {
        self.state.read().original
    }

    pub fn witnessed(&self) -> Option<Witnessed> {
        self.state.read().witnessed.clone()
    }

    pub fn mark_of(&self, counter: u64) -> Option<u64> {
        self.state.read().marks.get(counter)
    }

    pub fn disowns(&self, counter: u64, mark: Option<u64>) -> bool {
        self.state.read().marks.disown(counter, mark)
    }

    /// The newest block that a commit has made durable.
    pub fn newest_block(&self) -> BlockNumber {
        self.state.read().newest_block
    }

    /// Sets the journal aside, and returns the state that takes its place.
    fn give_up(&self) -> Result<State> {
        let journal = self.files.read_whole(journal::PATH)?.unwrap_or_default();
        self.files.set_aside(journal::PATH, &journal)?;
        Ok(State::new(self.settings.owner(), Some(Loss::Damaged)))
    }

    fn rewrite(&self, state: &State) -> Result<Journal> {
        Journal::rewrite(&self.files, state, self.settings.segment_bytes.into())
    }

    /// Runs `first` and, unless that says `false`, commits the own batches and records. Any error,
    /// also of `first`, refuses all later commits: they may rest on this one.
    pub fn commit(
        &self,
        commit: &Commit,
        log_length: Slot,
        first: impl FnOnce() -> Result<bool>,
    ) -> Result<bool> {
        let work = |writing: &mut Writing| {
            let goes_on = first()?;
            if goes_on {
                self.write(writing, commit, log_length)?;
            }
            Ok(goes_on)
        };
        let stop = |error| {
            self.is_stopped.store(true, SeqCst);
            error
        };
        self.writer.with(|| Err(stop(Error::Stopped)), |writing| work(writing).map_err(stop))
    }

    fn write(&self, writing: &mut Writing, commit: &Commit, log_length: Slot) -> Result<()> {
        let last_before = writing.own.manifest.last;
        let own = self.write_own(writing, commit)?;
        let own = own.into_iter().map(|(root, kept)| Change::OwnBatch(root, kept));
        let records =
            commit.records.iter().map(|(key, value)| Change::Record(key.clone(), value.clone()));
        let newest = commit.blocks.iter().map(|full| full.block.number).max();
        let mut changes: Vec<_> =
            own.chain(records).chain(newest.map(Change::NewestBlock)).collect();
        changes.extend(commit.binds.then_some(Change::Bind));
        if let Some(counter) = commit.stamp {
            changes.push(Change::Stamp(counter, self.state.read().marks.next(&changes)));
        }
        // It is not worth a sync of its own.
        if !changes.is_empty() && log_length > self.state.read().log_length {
            changes.push(Change::LogLength(log_length));
        }
        let witnessed = commit.witnessed.clone().or_else(|| self.witnessed());
        let changed = self.append(writing, changes, witnessed);
        self.note_unordered(commit);
        changed?;
        if writing.own.manifest.last > last_before {
            self.expire_own(writing)?;
        }
        Ok(())
    }

    /// Keeps the bytes of each batch of `commit` for as long as the state has it unordered.
    fn note_unordered(&self, commit: &Commit) {
        let (state, mut unordered) = (self.state.read(), self.unordered.lock());
        for (root, change) in &commit.own {
            if state.own.get(root).is_none_or(|kept| kept.slot.is_some()) {
                unordered.remove(root);
            } else if let OwnChange::Put(bytes) = change {
                unordered.entry(*root).or_insert_with(|| bytes.clone());
            }
        }
    }

    fn change(&self, writing: &mut Writing, changes: Vec<Change>) -> Result<()> {
        self.append(writing, changes, self.witnessed())
    }

    fn append(
        &self,
        writing: &mut Writing,
        changes: Vec<Change>,
        witnessed: Option<Witnessed>,
    ) -> Result<()> {
        // Another witness is worth a sync of its own, and a higher counter is not.
        let place = |it: Witnessed| it.site;
        if changes.is_empty() && witnessed.clone().map(place) == self.witnessed().map(place) {
            return Ok(());
        }
        let newest = self.state.read().chunks.sizes.last_key_value().map(|(it, size)| (*it, *size));
        let mut grown = self.chunks.footprint(newest.map_or(0, |(segment, _)| segment));
        grown.retain(|segment, size| newest != Some((segment, size)));
        writing.journal.append(&changes, &grown, &witnessed)?;
        self.state.write().apply(changes, grown, witnessed);
        if writing.journal.is_overgrown() {
            let first = self.chunks.segments().start;
            self.state.write().chunks.retain(|segment, _| u64::from(segment) >= first);
            writing.journal = self.rewrite(&self.state.read())?;
        }
        Ok(())
    }

    /// Syncs the bytes of new own batches, and says what the journal must learn.
    fn write_own(
        &self,
        writing: &mut Writing,
        commit: &Commit,
    ) -> Result<BTreeMap<Digest, Option<Kept>>> {
        let mut changed = BTreeMap::new();
        for (root, change) in &commit.own {
            let known =
                changed.get(root).copied().unwrap_or(self.state.read().own.get(root).copied());
            let kept = match (change, known) {
                (OwnChange::Put(_), Some(Kept { slot: None, .. })) => continue,
                (OwnChange::Put(bytes), _) => {
                    let frame = (root, bytes);
                    if writing.own.is_full_for(Draft::size_of(&frame))
                        || writing.batches_in_segment >= BATCHES_PER_SEGMENT
                    {
                        writing.own.roll()?;
                        writing.batches_in_segment = 0;
                    }
                    writing.batches_in_segment += 1;
                    let location = writing.own.push(&frame);
                    writing.sums.add(&self.files, location, root, bytes);
                    Some(Kept { location, slot: None })
                }
                (OwnChange::Retire(slot), Some(kept)) => Some(Kept { slot: Some(*slot), ..kept }),
                (OwnChange::Forget, _) => None,
                (OwnChange::Retire(_), None) => continue,
            };
            changed.insert(*root, kept);
        }
        writing.own.sync()?;
        Ok(changed)
    }

    /// Deletes the old segments that hold only retired batches.
    fn expire_own(&self, writing: &mut Writing) -> Result<()> {
        let own = self.state.read().own.clone();
        let unordered = own.values().filter(|kept| kept.slot.is_none());
        // Real segments are closed before they are full, so counting those would keep too little.
        let mut newest_first: Vec<_> = own.values().map(|kept| kept.location).collect();
        newest_first.sort_by(|a, b| b.cmp(a));
        let mut recent = writing.own.manifest.last.saturating_sub(RETIRED_SEGMENTS as u32);
        let mut bytes = 0;
        for location in newest_first.iter().take(RETIRED_SEGMENTS * BATCHES_PER_SEGMENT) {
            if bytes >= RETIRED_SEGMENTS * self.settings.segment_bytes as usize {
                break;
            }
            bytes += location.size.saturating_sub(FRAME_OVERHEAD) as usize;
            recent = recent.min(location.segment);
        }
        let keep_from = unordered.map(|kept| kept.location.segment).fold(recent, u32::min);
        let expired = own.into_iter().filter(|(_, kept)| kept.location.segment < keep_from);
        self.change(writing, expired.map(|(root, _)| Change::OwnBatch(root, None)).collect())?;
        while writing.own.manifest.first < keep_from {
            writing.own.delete_first()?;
        }
        // If this fails, the next expiry makes up for it.
        sums::expire(&self.files, keep_from).ok();
        Ok(())
    }

    pub fn own_batches(&self) -> Vec<OwnBatch> {
        let mut own: Vec<_> = self.state.read().own.clone().into_iter().collect();
        own.sort_by_key(|(_, kept)| kept.location);
        own.into_iter().map(|(root, kept)| OwnBatch { root, slot: kept.slot }).collect()
    }

    pub fn own_batch(&self, root: &Digest) -> Result<Option<Bytes>> {
        let Some(kept) = self.state.read().own.get(root).copied() else { return Ok(None) };
        // Ordering would drop an unordered batch that it does not get. The next look mends the disk.
        let read = self.read_own(root, &kept);
        self.unordered.lock().get(root).map_or(read, |bytes| Ok(Some(bytes.clone())))
    }

    fn read_own(&self, root: &Digest, kept: &Kept) -> Result<Option<Bytes>> {
        let bytes = self.find_own(root, kept)?;
        if bytes.is_none() && kept.slot.is_none() {
            kept.location.report_damage(&self.files, OWN_FOLDER);
        }
        Ok(bytes)
    }

    fn find_own(&self, root: &Digest, kept: &Kept) -> Result<Option<Bytes>> {
        let frame: Option<(Digest, Bytes)> = kept.location.read(&self.files, OWN_FOLDER)?;
        Ok(frame.filter(|(found, _)| found == root).map(|(_, bytes)| bytes))
    }
}
