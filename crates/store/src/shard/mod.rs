//! The store of a mirror's shard: scattered slots, which arrive in any order (rule U8).
//!
//! It has the whole log's frames, packs and catalogue, but no row for each slot of the log, since
//! that would repeat the whole index at every shard. The slots on the disk are [indexed](local) in
//! memory, and the catalogue lists the others with their leaves.
//!
//! A slot that turns out damaged is no longer held, and [`ShardStore::losses`] rises, so that its
//! coordinator has it fetched again. Only validators can rebuild it, so the archive is
//! [scrubbed](crate::copy_scrub) while they run.

mod local;
mod remote;

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use parking_lot::Mutex;
use tidelog_core::{Leaf, Sizes, Slot, TopicSlot};

use self::{local::Local, remote::Remote};
use crate::{
    Archive, Disk, Error, Gap, Health, LogEntry, Opening, Owner, Result,
    archive::{
        name::{PackPath, Section},
        packs::Packs,
        read_back::Secured,
        upload::{STEPS_BETWEEN_COPIES, STEPS_BETWEEN_LOOKS},
    },
    copy_scrub::CopyScrub,
    disk::Files,
    foreign::own_frames,
    format::{Location, Runs},
    losses::Losses,
    reserve::Reserve,
    turns::{AnyTime, Turns},
};

/// Everything that a shard keeps. All methods block, and any thread may call them. Readers wait for
/// no write.
pub struct ShardStore {
    files: Files,
    losses: Arc<Losses>,
    local: Local,
    remote: Remote,
    reserve: Reserve,
    /// Held throughout a step of maintenance. It has the segment that is in the archive, and that
    /// there was no room to delete.
    uploaded: Mutex<Secured<u32>>,
    copying: Mutex<Copying>,
    overdue: Mutex<Overdue>,
    scrub: Mutex<CopyScrub>,
    /// The free bytes of the disk at the last look.
    room: AtomicU64,
}

/// How far the slots on the disk are copied to a bucket, which is thus only seconds behind (rule U9).
#[derive(Default)]
struct Copying {
    /// The catalogue has had all frames up to this one, when the archive had had so many losses.
    done: (Option<Location>, u64),
    steps: u32,
}

/// What tells the slots whose copies are overdue. Its lock is never held during an upload.
#[derive(Default)]
struct Overdue {
    /// All frames up to this one have been copied since the opening.
    copied: Option<Location>,
    /// The newest frame at the last look.
    newest: Option<Location>,
    /// Where its slots ended at the last look but one, and at the last. An older slot is a repair.
    ends: [Slot; 2],
    steps: u32,
}

impl ShardStore {
    /// Opens the store, whatever state it is in. That reads its newest segment and the indexes of
    /// the others on the disk, and does not contact the archive.
    pub fn open(
        disk: Arc<dyn Disk>,
        archive: Arc<dyn Archive>,
        opening: impl Into<Opening>,
    ) -> Result<Self> {
        Self::open_with(disk, archive, opening.into(), Owner::renew)
    }

    /// Whether the data `folder` is a shard's, unless it has lost all that would show it.
    pub fn is_in(folder: &std::path::Path) -> Option<bool> {
        let [has_slots, has_blocks] =
            [local::FOLDER, crate::blocks::FOLDER].map(|it| folder.join(it).exists());
        (has_slots != has_blocks).then_some(has_slots)
    }

    /// Like [`Self::open`], with another way to `renew` the folder's format, which locks earlier releases out.
    pub(crate) fn open_with(
        disk: Arc<dyn Disk>,
        archive: Arc<dyn Archive>,
        Opening { settings, sizes, .. }: Opening,
        renew: fn(Owner, &Files) -> Result<()>,
    ) -> Result<Self> {
        let (files, key) = (Files::new(disk), settings.archive_key.ok_or(Error::NoArchiveKey)?);
        settings.owner().claim(&files)?;
        let reserve = Reserve::give_up(&files)?;
        renew(settings.owner(), &files)?;
        let losses = Arc::new(Losses::open(&files)?);
        losses.learn_sizes(&sizes);
        let own_frames = own_frames(settings, Arc::default(), losses.clone());
        let packs = Packs::open(archive, &files, &settings, (losses.clone(), own_frames))?;
        packs.catalogue.save()?;
        let local = Local::open(&files, &settings)?;
        let remote = Remote::new(packs, key, losses.clone());
        let (uploaded, room) = (Mutex::default(), files.room().unwrap_or(0).into());
        let ends = [local.end().max(remote.packs.catalogue.end(Section::Log)); 2];
        Ok(Self {
            overdue: Overdue { ends, ..Overdue::default() }.into(),
            files,
            losses,
            local,
            remote,
            reserve,
            uploaded,
            copying: Mutex::default(),
            scrub: Mutex::default(),
            room,
        })
    }

    /// Makes slots of one `epoch` durable, with one sync. A slot that it has already is replaced.
    /// After an error the same call can be repeated.
    pub fn put(&self, epoch: u64, entries: &[LogEntry]) -> Result<()> {
        self.local.put(epoch, entries)?;
        // Its coordinator counts a repaired slot no more, although the bucket still lacks it.
        let old_end = self.overdue.lock().ends[0];
        self.remote.open_gaps(entries.iter().map(|it| it.leaf.slot).filter(|it| *it < old_end));
        for entry in entries.iter().filter(|it| it.lacks_chunks() && self.copies_ahead()) {
            self.remote.note_unproven(entry.leaf.slot, true);
        }
        Ok(())
    }

    /// The entry of `slot`, unless it is not held or turns out damaged. An old one comes from the
    /// archive.
    pub fn read(&self, slot: Slot) -> Result<Option<LogEntry>> {
        self.local.read(slot)?.map_or_else(|| self.remote.read(slot), |entry| Ok(Some(entry)))
    }

    /// Whether [`Self::read`] would ask the archive for `slot`, which may take any time.
    pub fn needs_archive(&self, slot: Slot) -> bool {
        self.local.find(slot).is_none()
    }

    /// Like [`WholeLog::topic`](crate::WholeLog::topic).
    pub fn topic(&self, slot: Slot, topic: &[u8]) -> Option<(TopicSlot, usize)> {
        self.local.topic(slot, topic)
    }

    /// The leaf of `slot`, if it is held.
    pub fn leaf(&self, slot: Slot) -> Result<Option<Leaf>> {
        match self.local.find(slot) {
            Some((leaf, _)) => Ok(Some(leaf)),
            None => Ok(self.leaves(slot..slot.next(), 1)?.pop()),
        }
    }

    /// The leaves of the first of `slots` that it holds, rising, and at `most` so many. It reads no
    /// batch, and asks the archive only for the catalogue's pages, which have 300 leaves each.
    pub fn leaves(&self, slots: Range<Slot>, most: usize) -> Result<Vec<Leaf>> {
        // The disk comes first, since a slot leaves it only after the catalogue has listed it.
        let mut leaves = BTreeMap::from_iter(self.local.leaves(&slots, most));
        self.remote.add_leaves(&mut leaves, &slots, most)?;
        Ok(leaves.into_values().take(most).collect())
    }

    /// Whether its bucket is known to have the unclean batch at `slot` without the chunks that an
    /// offline reader needs. Its coordinator should not count on that copy.
    pub fn lacks_chunks_of(&self, slot: Slot) -> bool {
        self.remote.unproven.lock().contains_key(&slot)
    }

    /// No slot from this one on is held. It waits for nothing, so after the loss of the disk it is
    /// too low until the archive has answered.
    pub fn end(&self) -> Slot {
        self.local.end().max(self.remote.packs.catalogue.end(Section::Log))
    }

    /// How often since the opening its slots have changed other than by [`Self::put`]: some were
    /// found lost, or were found again in the archive. [`Self::leaves`] then says what it has.
    pub fn losses(&self) -> u64 {
        self.local.losses() + self.remote.losses()
    }

    /// Takes the codes of the slots, which it needs to verify a pack that is not as it was put.
    pub fn learn_sizes(&self, sizes: &Sizes) {
        self.losses.learn_sizes(sizes);
        self.remote.packs.forget_contents();
    }

    /// Whether it is within its budget. If not, downloads should wait for maintenance.
    pub fn has_room(&self) -> bool {
        self.local.has_room()
    }

    /// Whether more is on the disk than an archive that keeps up would leave there.
    pub fn is_short_of_room(&self) -> bool {
        self.local.is_short_of_room()
    }

    /// Has the archive name its owner now, rather than before its first pack. Fails if it is another's.
    pub fn claim_archive(&self) -> Result<()> {
        self.remote.packs.access.claim()
    }

    /// The figures for `status` and the metrics. Waits for no disk.
    pub fn health(&self) -> Health {
        let mut gaps = self.losses.look(|lost| lost.gaps.counts());
        gaps.uncopied_slots +=
            self.remote.unproven.lock().values().filter(|it| **it).count() as u64;
        Health {
            log_bytes: self.local.bytes(),
            free_bytes: self.room.load(SeqCst),
            archived_bytes: self.remote.packs.catalogue.bytes(),
            uploaded_bytes: self.remote.packs.uploaded(),
            has_failed_reads: self.files.failed_reads.is_in_doubt()
                || self.remote.packs.access.has_failed_reads(),
            gaps,
            archive_alarm: self.remote.packs.access.alarm(),
            read_alarm: self.files.failed_reads.alarm(),
            damaged_files: self.files.some_damaged(),
            ..Health::default()
        }
    }

    /// Does a bounded piece of maintenance, and says whether to call again at once rather than after
    /// a pause of some 100 ms. An error loses nothing, and the next call tries again. Trouble with
    /// the archive is no error, but an alarm in [`Self::health`].
    pub fn maintain(&self) -> Result<bool> {
        let mut uploaded = self.uploaded.lock();
        uploaded.age();
        self.remote.packs.age_cached();
        self.files.probe();
        self.reserve.grow(self.local.bytes());
        self.room.store(self.files.room().unwrap_or(0), SeqCst);
        let moved = Error::unless_of_archive(self.move_oldest(&mut uploaded));
        let copied = Error::unless_of_archive(self.copy_ahead(1));
        self.remote.packs.catalogue.save()?;
        self.losses.save()?;
        Ok(moved? | copied?)
    }

    /// Opens a gap behind a bucket that is slow or hangs. Call it every 100 ms or so, on a thread
    /// that never waits for the archive. The gap spans the slots of other shards between its own.
    pub fn note_overdue_copies(&self) -> Result<()> {
        let mut overdue = self.overdue.lock();
        overdue.steps = (overdue.steps + 1) % STEPS_BETWEEN_LOOKS;
        if overdue.steps == 0 && self.copies_ahead() {
            let waiting = self.local.places_after(overdue.copied);
            let late = waiting.iter().filter(|it| Some(it.1) <= overdue.newest).map(|it| it.0);
            if let Some((first, last)) = late.clone().min().zip(late.max()) {
                self.losses.open_gap(Gap::Batch, first.0..last.next().0);
            }
            overdue.newest = waiting.iter().map(|it| it.1).max();
            overdue.ends = [overdue.ends[1], self.end()];
        }
        drop(overdue);
        self.losses.save()
    }

    /// Closes the gaps but those of the frames behind `place`, which have yet to be copied. What the
    /// disk lacks too is its coordinator's to count and to have fetched, by any shard.
    fn close_gaps_up_to(&self, place: Option<Location>) {
        // These are taken first, since a put opens a gap only after its frame can be seen.
        let mut gaps = Runs::default();
        self.losses.strike(|lost| gaps = std::mem::take(&mut lost.gaps[Gap::Batch]));
        if !gaps.is_empty() && self.copies_ahead() {
            let waiting = self.local.places_after(place).into_iter().map(|it| it.0);
            self.remote.open_gaps(waiting.filter(|it| gaps.contains(&it.0)));
        }
    }

    /// Lists the archive, and repeats the reads that have failed. It is like [`Self::maintain`], but
    /// needs a thread of its own: each call may hang, and uploads must not wait for that.
    pub fn survey(&self) -> Result<bool> {
        let Packs { access, catalogue, .. } = &self.remote.packs;
        access.probe(self.local.is_crowded() || self.has_gap(0..u64::MAX));
        let retried = access.retry_unreadable_packs();
        let walked = Error::unless_of_archive(catalogue.walk_on());
        let looked = Error::unless_of_archive(self.remote.look().map(|()| false));
        // Whatever would have a validator search its stores has a shard list its folders anew.
        if let Some(search) = self.losses.search_wanted() {
            self.losses.searched(search);
            self.losses.hand_over(u64::MAX);
            self.remote.doubt();
        }
        Error::unless_of_archive(catalogue.publish().map(|()| false))?;
        catalogue.save()?;
        self.losses.save()?;
        Ok(retried | walked? | looked?)
    }

    /// Reads a little of the archive to find damage. Call it every 100 ms or so, on another thread
    /// than [`Self::maintain`], since many small packs take long to read.
    pub fn scrub(&self, turns: &mut dyn Turns) {
        let Packs { access, catalogue, .. } = &self.remote.packs;
        if access.is_readable() && catalogue.is_complete() {
            let turns = if access.is_remote() { turns } else { &mut AnyTime };
            let read = |_, left: &mut _| self.remote.scrub(left);
            self.scrub.lock().step(&self.files, turns, &[Section::Log], read);
        }
    }

    /// The slots of `leaves` that are on the disk, and whose copies the archive has lost or refused.
    pub(crate) fn lost_copies(&self, leaves: &[Leaf]) -> Result<Vec<Slot>> {
        let mut listed = Vec::new();
        // This comes first, since a read that finds damage takes more slots off the list.
        for leaf in leaves.iter().filter(|it| !self.needs_archive(it.slot)) {
            let is_owed = self.remote.lists(leaf)? || self.has_gap(leaf.slot.0..leaf.slot.next().0);
            listed.extend(is_owed.then_some(leaf.slot));
        }
        let if_lost = |slot| self.remote.read(slot).map(|it| it.is_none().then_some(slot));
        listed.into_iter().filter_map(|slot| if_lost(slot).transpose()).collect()
    }

    /// Whether `file` is a damaged pack whose lost slots it has forgotten.
    pub(crate) fn has_given_up(&self, file: &str) -> bool {
        let path = file.strip_prefix("archive/").and_then(PackPath::parse);
        path.is_some_and(|it| matches!(self.remote.relies_on(it), Ok(false)))
    }

    fn has_gap(&self, slots: Range<u64>) -> bool {
        self.losses.look(|lost| lost.gaps[Gap::Batch].overlaps(&slots))
    }

    /// Copies all that a bucket lacks of the slots on the disk.
    pub(crate) fn fill_gaps(&self) -> Result<()> {
        while self.copy_ahead(STEPS_BETWEEN_COPIES)? {}
        Ok(())
    }

    fn copies_ahead(&self) -> bool {
        self.remote.packs.access.is_remote()
    }

    /// Copies the slots of one segment that the archive lacks if that is due after so many more
    /// `steps`, and says whether to call again at once.
    fn copy_ahead(&self, steps: u32) -> Result<bool> {
        let (mut copying, losses) = (self.copying.lock(), self.remote.losses());
        copying.steps = copying.steps.saturating_add(steps);
        if copying.steps < STEPS_BETWEEN_COPIES {
            return Ok(false);
        }
        copying.steps = 0;
        if !self.copies_ahead() {
            self.close_gaps_up_to(None);
            return Ok(false);
        }
        let done = copying.done.0.filter(|_| copying.done.1 == losses);
        let (frames, mut entries) = (self.local.frames_after(done), Vec::new());
        for (leaf, _) in &frames {
            if !self.remote.lists(leaf)? {
                entries.extend(self.local.read(leaf.slot)?);
            } else if self.lacks_chunks_of(leaf.slot) {
                entries.extend(self.local.read(leaf.slot)?.filter(LogEntry::proves_itself));
            }
        }
        if !entries.is_empty() {
            let slots = Vec::from_iter(entries.iter().map(|it| it.leaf.slot));
            let proven = entries.iter().filter(|it| it.proves_itself());
            let proven = Vec::from_iter(proven.map(|it| it.leaf.slot));
            let outcome = self.remote.put(entries, &self.local.epoch_starts()?, Packs::put);
            outcome.inspect_err(|_| self.remote.open_gaps(slots))?;
            proven.iter().for_each(|slot| _ = self.remote.unproven.lock().remove(slot));
        }
        let last = frames.last().map(|it| it.1).or(done);
        copying.done = (last, losses);
        let next = self.local.frames_after(last).first().map(|it| it.1.segment);
        let has_more = next > last.map(|it| it.segment);
        let mut overdue = self.overdue.lock();
        overdue.copied = overdue.copied.max(last);
        drop(overdue);
        if !has_more && self.remote.losses() == losses {
            self.close_gaps_up_to(last);
        }
        copying.steps = if has_more { STEPS_BETWEEN_COPIES } else { 0 };
        Ok(has_more)
    }

    /// Moves the oldest segment to the archive if the disk is crowded, and says whether it did.
    fn move_oldest(&self, uploaded: &mut Secured<u32>) -> Result<bool> {
        if !self.local.is_crowded() {
            return Ok(false);
        }
        let segment = self.reserve.lend_to(|| self.local.oldest_closed())?;
        if uploaded.get() != Some(&segment) {
            let entries = self.local.entries_of(segment)?;
            let cuts = self.reserve.lend_to(|| self.local.epoch_starts())?;
            // A copy that fails has raised its alarm, and is tried again.
            let keep_copying = || drop(self.copy_ahead(STEPS_BETWEEN_COPIES));
            self.remote.put(entries, &cuts, |packs, it| packs.secure_in_turns(it, keep_copying))?;
            uploaded.note(segment);
        }
        self.reserve.lend_to(|| {
            self.remote.packs.catalogue.save()?;
            self.local.delete_first(segment)
        })?;
        Ok(true)
    }
}
