//! The block store: every block that the validator knows, by number and by slot.
//!
//! Blocks are appended to a series in whatever order they come, and a table leads from the number
//! to the frame. A validator that fast-forwarded has gaps. A block that turns out damaged becomes a
//! gap too, so that one mechanism, backfilling, repairs both.
//!
//! A block whose frame cannot be read stays held. It is only listed with the gaps until a read
//! succeeds, so that if the cause is a bad sector, backfilling appends a second copy.
//!
//! A node that has missed a handover can be given false blocks by retired keys. So a block that contradicts a held
//! one is never written. It stops the store for good, since all that was derived from those blocks is in doubt.
//!
//! Old blocks [move to the archive](archived), and a read of one may then wait for that.

mod archived;
mod epoch_starts;
mod overflow;
mod wishes;

use std::{
    collections::BTreeSet,
    num::NonZeroUsize,
    ops::Range,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use lru::LruCache;
use parking_lot::Mutex;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tidelog_core::{Block, BlockNumber, Digest, FullBlock, Rules, Slot, Timestamp};

use self::{overflow::Overflow, wishes::Wishes};
use crate::{
    ArchiveKey, Error, Result,
    archive::packs::Packs,
    disk::Files,
    format::{Draft, Location, Origin, Series, note},
    index::{Index, Kind, Surroundings},
    losses::{Loss, Losses},
    mending::mend_series,
    writer::Writer,
};

pub(crate) const FOLDER: &str = "blocks";
/// The note of the block that has contradicted those held.
const FORK: &str = "fork/block";
/// A thousand blocks a second stay below this for seventeen years, and so the index below 16 TiB.
const BEYOND_ANY_BLOCK: u64 = 1 << 39;
const CACHED_BLOCKS: NonZeroUsize = NonZeroUsize::new(32).unwrap();
/// A slot that is farther than this from a cached block is found sooner by halving all the blocks.
const NEARBY_SLOTS: u64 = 256;
/// The newest blocks, which a start needs with the proofs of their decisions. A peer's copy has no
/// such proof, so it never takes the place of one of these that is merely unreadable.
const NEEDED_AT_START: u64 = 2 * *Rules::WINDOWS.end() as u64;
/// Unreadable blocks beyond this many runs are listed when they are met again.
const UNREADABLE_RUNS: usize = 1024;

/// The numbers of the blocks that are held: a range for each fast-forward that is not yet
/// backfilled.
pub(crate) type Numbers = Vec<Range<u64>>;

#[derive(Serialize, Deserialize)]
struct Row {
    location: Location,
    end_slot: Slot,
}

/// How far a read may go.
#[derive(Clone, Copy, PartialEq)]
enum Reach {
    /// It fails with [`Error::NotAtHand`] where it would need the archive.
    Disk,
    Archive,
}

/// The decided blocks. Block 0, which everybody can derive, need not be among them.
pub struct Blocks {
    files: Files,
    segment_bytes: u64,
    genesis: Block,
    losses: Arc<Losses>,
    rows: Index<Row, 28>,
    packs: Arc<Packs>,
    key: Option<ArchiveKey>,
    budget: u64,
    overflow: Overflow,
    wishes: Mutex<Wishes>,
    held: Mutex<RangeSet<u64>>,
    /// All that were held since the start, or `None` before it. The manifest keeps even those that a read has
    /// found damaged, since it may have been the read that was bad. The list of losses has them fetched.
    synced: Mutex<Option<RangeSet<u64>>>,
    /// The held blocks whose frames could not be read. A copy would not help an unreadable row.
    unreadable: Mutex<RangeSet<u64>>,
    /// The newest damaged blocks, as many as a start may need, until they are written again with their proofs.
    lost_decisions: Mutex<BTreeSet<BlockNumber>>,
    cache: Mutex<LruCache<BlockNumber, Arc<FullBlock>>>,
    /// The hash of the block that was given last, so that its child needs no read.
    last: Mutex<Option<(BlockNumber, Digest)>>,
    fork: Mutex<Option<BlockNumber>>,
    writer: Writer<Series<Numbers>>,
}

impl Blocks {
    pub(crate) fn new(
        around @ Surroundings { files, settings, packs, losses }: Surroundings,
    ) -> Self {
        Self {
            files: files.clone(),
            segment_bytes: settings.segment_bytes_within(Some(settings.block_budget)),
            genesis: FullBlock::genesis(settings.thresholds).block,
            losses: losses.clone(),
            rows: Index::new(Kind::Blocks, around, Origin::default()),
            packs: packs.clone(),
            key: settings.archive_key,
            budget: settings.block_budget,
            overflow: Overflow::default(),
            wishes: Mutex::default(),
            held: Mutex::default(),
            synced: Mutex::default(),
            unreadable: Mutex::default(),
            lost_decisions: Mutex::default(),
            cache: Mutex::new(LruCache::new(CACHED_BLOCKS)),
            last: Mutex::default(),
            fork: Mutex::default(),
            writer: Writer::new(),
        }
    }

    pub(crate) fn reopen(&self) -> Result<()> {
        if let Some(number) = note::read(&self.files, FORK)? {
            *self.fork.lock() = Some(number);
        }
        self.require_no_fork()?;
        self.writer.reset(|| self.recover())
    }

    fn require_no_fork(&self) -> Result<()> {
        self.fork.lock().map_or(Ok(()), |number| Err(Error::Forked(number)))
    }

    /// Whether a held block that can be read shows `block` to be of another history. Damage is left to other reads.
    fn is_contradicted(&self, block: &Block) -> bool {
        let held = |number: BlockNumber| {
            let is_held = number.0 > 0 && self.held.lock().contains(&number.0);
            let Row { location, .. } = is_held.then(|| self.rows.local.get(number.0).ok()?)??;
            let read = || location.read::<FullBlock>(&self.files, FOLDER).ok()?;
            let full = self.is_local(&location).then(read)??;
            (full.block.number == number).then_some(full.block)
        };
        let parent = block.number.minus(1);
        let last =
            self.last.lock().filter(|(number, _)| *number == parent && parent < block.number);
        let parents_hash = last.map(|(_, hash)| hash).or_else(|| Some(held(parent)?.hash()));
        parents_hash.is_some_and(|hash| hash != block.parent)
            || held(block.number).is_some_and(|it| it != *block)
            || held(block.number.next()).is_some_and(|it| it.parent != block.hash())
    }

    pub(crate) fn mend_series(&self) -> Result<()> {
        let writer = (&self.writer, || self.recover());
        mend_series(
            (&self.files, &self.losses),
            writer,
            |it| it,
            |_| Loss::Unknown,
            |it| self.roll(it),
        )
    }

    pub(crate) fn lacks_segment(&self) -> Result<bool> {
        self.write(|series| series.lacks_segment())
    }

    fn write<T>(&self, work: impl FnOnce(&mut Series<Numbers>) -> Result<T>) -> Result<T> {
        self.writer.with(|| self.recover(), work)
    }

    /// Writes the index and the manifest anew from all segments.
    pub(crate) fn rebuild(&self) -> Result<()> {
        self.writer.reset(|| self.replay(true))
    }

    fn recover(&self) -> Result<Series<Numbers>> {
        let mut series = self.replay(false)?;
        // The journal is given up if one of these is lost, and a bad row alone must not cause that.
        let needed = self.first_needed_at_start()..u64::MAX;
        let runs: Vec<_> = self.held.lock().overlapping(&needed).cloned().collect();
        for number in runs.into_iter().flat_map(|run| run.start.max(needed.start)..run.end) {
            if self.row(number, Reach::Disk)?.is_none() {
                series = self.replay(true)?;
                break;
            }
        }
        if self.synced.lock().is_some() && series.is_in_doubt() {
            self.losses.add(Loss::Unknown);
        }
        let held = self.held.lock().clone();
        self.synced.lock().get_or_insert_default().extend(held);
        Ok(series)
    }

    /// Indexes the last segment, or all of them if it is told to or finds that it must.
    fn replay(&self, everything: bool) -> Result<Series<Numbers>> {
        let doubt = || self.losses.add(Loss::Unknown);
        let mut series = Series::<Numbers>::resume(&self.files, FOLDER, self.segment_bytes, doubt)?;
        let runs = series.manifest.state.iter().filter(|run| !run.is_empty());
        let mut held: RangeSet<u64> = runs.cloned().collect();
        self.overflow.first_segment.store(series.manifest.first, SeqCst);
        *self.overflow.bytes.lock() = None;
        let (indexed, local_from) = (self.rows.local.len()?, self.rows.local_from());
        let local = held.iter().map(|run| run.start.max(local_from)..run.end);
        let rows_were_lost = indexed < held.last().map_or(0, |range| range.end)
            || self.rows.local.lacks_piece_of(local)?;
        if rows_were_lost {
            self.rows.local.report_damage();
        }
        let from_scratch = everything || rows_were_lost || series.state_was_lost;
        let in_doubt = if from_scratch { std::mem::take(&mut held) } else { RangeSet::new() };
        let first = if from_scratch { series.manifest.first } else { series.manifest.last };
        for segment in first..=series.manifest.last {
            let frames = Location::scan::<FullBlock>(&self.files, FOLDER, segment)?;
            let frames = frames.filter(|(_, full)| full.block.number.0 < BEYOND_ANY_BLOCK);
            let rows: Vec<_> = frames.map(|(location, full)| row(location, &full)).collect();
            self.rows.local.put(&rows)?;
            held.extend(rows.iter().map(|(number, _)| *number..number + 1));
        }
        // A scan cannot get past a bad sector, but a row may still lead to a block beyond it.
        let unseen: Vec<_> = in_doubt.iter().flat_map(|run| held.gaps(run)).collect();
        // What the archive has lost shows when it is listed or read.
        let archived = unseen.iter().map(|run| run.start..run.end.min(local_from));
        held.extend(archived.filter(|run| !run.is_empty()));
        let pieces = if unseen.is_empty() { BTreeSet::new() } else { self.rows.local.pieces()? };
        let with_rows = pieces.iter().flat_map(|piece| self.rows.local.numbers_in(*piece));
        for number in with_rows.filter(|it| *it >= local_from && in_doubt.contains(it)) {
            if held.contains(&number) {
                continue;
            }
            let Some(Row { location, .. }) = self.rows.local.get(number)? else { continue };
            let read = || location.read::<FullBlock>(&self.files, FOLDER);
            if !self.is_local(&location) || read()?.is_some_and(|it| it.block.number.0 == number) {
                held.insert(number..number + 1);
            }
        }
        held.extend(self.synced.lock().iter().flat_map(RangeSet::iter).cloned());
        *self.held.lock() = held;
        self.cache.lock().clear();
        if from_scratch {
            self.roll(&mut series)?;
        }
        Ok(series)
    }

    /// Makes blocks durable that were learned after newer ones, in any order.
    pub fn backfill(&self, blocks: &[Arc<FullBlock>]) -> Result<()> {
        self.require_no_fork()?;
        if let Some(full) = blocks.iter().find(|it| self.is_contradicted(&it.block)) {
            *self.fork.lock() = Some(full.block.number);
            note::write(&self.files, FORK, &full.block.number)?;
            return self.require_no_fork();
        }
        let news: Vec<_> = blocks.iter().filter(|full| self.is_news(full)).collect();
        if !news.is_empty() {
            self.append(news)?;
        }
        *self.last.lock() = blocks.last().map(|it| (it.block.number, it.block.hash()));
        let mut lost = self.lost_decisions.lock();
        for full in blocks.iter().filter(|it| !it.decision.is_empty() || it.follows_handover()) {
            if self.held.lock().contains(&full.block.number.0) {
                lost.remove(&full.block.number);
            }
        }
        Ok(())
    }

    fn append(&self, news: Vec<&Arc<FullBlock>>) -> Result<()> {
        let work = |series: &mut Series<Numbers>| {
            let mut rows = Vec::new();
            // A copy with its proof may have been written meanwhile, and the last copy counts.
            for full in news.into_iter().filter(|it| !it.decision.is_empty() || self.is_news(it)) {
                if series.is_full_for(Draft::size_of(full)) {
                    self.publish(series, &mut rows)?;
                    self.roll(series)?;
                }
                rows.push(row(series.push(full), full));
            }
            self.publish(series, &mut rows)
        };
        self.write(work)
    }

    /// A block is written again only to add the proof of its decision, or if it cannot be read.
    fn is_news(&self, full: &FullBlock) -> bool {
        let (number, has_proof) = (full.block.number, !full.decision.is_empty());
        // Bypasses the cache, since only a read of the disk takes a block off the unreadable ones.
        match self.read(number, Reach::Disk) {
            Err(Error::NotAtHand) => self.losses.look(|lost| lost.blocks.contains(&number.0)),
            Ok(held) => held.is_none_or(|(held, _)| held.decision.is_empty() && has_proof),
            Err(_) => has_proof || number.0 < self.first_needed_at_start(),
        }
    }

    fn first_needed_at_start(&self) -> u64 {
        self.newest_number().unwrap_or_default().next().minus(NEEDED_AT_START).0
    }

    fn publish(&self, series: &mut Series<Numbers>, rows: &mut Vec<(u64, Row)>) -> Result<()> {
        series.sync()?;
        self.rows.local.put(rows)?;
        let added: u64 = rows.iter().map(|(_, row)| u64::from(row.location.size)).sum();
        self.overflow.bytes.lock().iter_mut().for_each(|bytes| *bytes += added);
        self.show(rows);
        Ok(())
    }

    /// Lets readers have the blocks of these `rows`, which are written.
    fn show(&self, rows: &mut Vec<(u64, Row)>) {
        for (number, _) in rows.drain(..) {
            self.cache.lock().pop(&BlockNumber(number));
            self.held.lock().insert(number..number + 1);
            self.synced.lock().get_or_insert_default().insert(number..number + 1);
            self.unreadable.lock().remove(number..number + 1);
            self.losses.strike(|lost| lost.blocks.remove(number..number + 1));
        }
    }

    /// Has the manifest name all held blocks at its next save. Their rows must be synced.
    fn note_held(&self, series: &mut Series<Numbers>) {
        let mut held = self.held.lock().clone();
        held.extend(self.synced.lock().iter().flat_map(RangeSet::iter).cloned());
        series.manifest.state = held.into_iter().collect();
    }

    fn roll(&self, series: &mut Series<Numbers>) -> Result<()> {
        self.rows.local.sync()?;
        self.note_held(series);
        // Every reopening comes here while the newest blocks are lost, and must not leave a file each time.
        if series.last_size() == Draft::EMPTY { series.save() } else { series.roll() }
    }

    /// The block of this number, if it is held. An old one may wait for the archive.
    pub fn get(&self, number: BlockNumber) -> Result<Option<Arc<FullBlock>>> {
        self.get_within(number, Reach::Archive)
    }

    fn get_within(&self, number: BlockNumber, reach: Reach) -> Result<Option<Arc<FullBlock>>> {
        if let Some(full) = self.cache.lock().get(&number) {
            return Ok(Some(full.clone()));
        }
        let Some((full, _)) = self.read(number, reach)? else { return Ok(None) };
        self.cache.lock().put(number, full.clone());
        Ok(Some(full))
    }

    /// Reads the last of the numbers that are `left` if that block is on the disk, only to detect
    /// damage, and says how many bytes that took.
    pub(crate) fn scrub(&self, left: &mut Range<u64>) -> Result<u64> {
        let Some(number) = left.next_back() else { return Ok(0) };
        match self.read(BlockNumber(number), Reach::Disk) {
            Err(Error::NotAtHand) => {
                self.rows.local_end(number).map(|end| left.end = end).and(Ok(0))
            }
            read => Ok(read?.map_or(0, |(_, location)| location.size.into())),
        }
    }

    fn read(
        &self,
        number: BlockNumber,
        reach: Reach,
    ) -> Result<Option<(Arc<FullBlock>, Location)>> {
        let Some(Row { location, .. }) = self.row(number.0, reach)? else { return Ok(None) };
        let is_local = self.is_local(&location);
        let full = match reach {
            _ if is_local => {
                let full = location.read::<Arc<FullBlock>>(&self.files, FOLDER);
                full.inspect_err(|_| self.list_unreadable(number.0))?
            }
            Reach::Archive => self.archived_copy(number.0)?,
            Reach::Disk => return Err(Error::NotAtHand),
        };
        self.unreadable.lock().remove(number.0..number.0 + 1);
        let full = full.filter(|full| full.block.number == number);
        if full.is_none() {
            // It is not damaged if another thread has moved it meanwhile.
            let has_moved = |row: Row| row.location != location && self.is_local(&row.location);
            if is_local != self.is_local(&location)
                || self.rows.local.get(number.0)?.is_some_and(has_moved)
            {
                return self.read(number, reach);
            }
            if is_local {
                location.report_damage(&self.files, FOLDER);
            }
            self.forget(number.0);
        } else {
            self.losses.strike(|lost| lost.blocks.remove(number.0..number.0 + 1));
        }
        Ok(full.map(|full| (full, location)))
    }

    /// The held block of the highest number. A start needs it, so it never waits for the archive.
    /// If the disk has lost all later blocks than an archived one, this is as if it held none.
    pub fn newest(&self) -> Result<Option<Arc<FullBlock>>> {
        match self.first_intact(|| self.newest_number(), Reach::Disk) {
            Err(Error::NotAtHand) => Ok(None),
            outcome => outcome,
        }
    }

    /// The oldest held block that is newer than `number`.
    pub(crate) fn after(&self, number: BlockNumber) -> Result<Option<Arc<FullBlock>>> {
        self.first_intact(|| self.number_after(number), Reach::Archive)
    }

    pub(crate) fn number_after(&self, number: BlockNumber) -> Option<BlockNumber> {
        self.first_held(number.next().0..u64::MAX).map(BlockNumber)
    }

    /// A read that finds damage removes that block from those held, so `pick` names another, and
    /// the loop ends.
    fn first_intact(
        &self,
        pick: impl FnMut() -> Option<BlockNumber>,
        reach: Reach,
    ) -> Result<Option<Arc<FullBlock>>> {
        std::iter::from_fn(pick).find_map(|it| self.get_within(it, reach).transpose()).transpose()
    }

    /// The last block before `time` and the one after that, if both are held. It halves each run of held blocks.
    pub fn around(&self, time: Timestamp) -> Result<Option<[Block; 2]>> {
        let block = |number| match number {
            0 => Ok(Some(self.genesis)),
            _ => self.get(BlockNumber(number)).map(|it| it.map(|it| it.block)),
        };
        let has_reached = |block: &Block| block.time() >= Some(time);
        let runs = Vec::from_iter(self.held.lock().iter().cloned());
        for run in runs {
            let Some(mut after) = block(run.end - 1)?.filter(has_reached) else { continue };
            // A recent time must not take the archive.
            let local = Some(self.archived_end()).filter(|it| run.contains(it));
            let local = local.map(block).transpose()?.flatten().filter(|it| !has_reached(it));
            let oldest = || block(if run.start == 1 { 0 } else { run.start });
            let first = local.map_or_else(oldest, |it| Ok(Some(it)))?;
            let Some(mut before) = first.filter(|it| !has_reached(it)) else { break };
            while before.number.next() < after.number {
                let Some(middle) = block(before.number.0.midpoint(after.number.0))? else {
                    return Ok(None);
                };
                *(if has_reached(&middle) { &mut after } else { &mut before }) = middle;
            }
            return Ok(Some([before, after]));
        }
        Ok(None)
    }

    /// The block that gave out `slot`, if it is held. An old one may wait for the archive.
    pub fn containing(&self, slot: Slot) -> Result<Option<Arc<FullBlock>>> {
        self.containing_within(slot, Reach::Archive)
    }

    /// The same, if it can be read without the archive.
    pub(crate) fn containing_on_disk(&self, slot: Slot) -> Option<Arc<FullBlock>> {
        self.containing_within(slot, Reach::Disk).ok()?
    }

    /// A number below which no block has `slot`. If it can be, that is one from which all rows are on
    /// the disk, so that the search for a recent slot needs no other.
    fn lower_bound(&self, slot: Slot) -> Result<u64> {
        let local_from = self.rows.local_from();
        let first = self.first_held(local_from..u64::MAX).filter(|_| local_from > 0);
        let row = first.map(|it| self.row(it, Reach::Disk)).transpose()?.flatten();
        let is_recent = self.is_indexed_on_disk(slot) || row.is_some_and(|it| it.end_slot <= slot);
        Ok(if is_recent { local_from } else { 0 })
    }

    fn containing_within(&self, slot: Slot, reach: Reach) -> Result<Option<Arc<FullBlock>>> {
        // Most callers go through the slots in order, and each step of the search is a read. So it
        // sets out from a cached block just before the slot if there is one, with strides that double.
        let (start, mut stride) = match self.last_cached_up_to(slot) {
            Some(full) if full.block.contains(slot) => return Ok(Some(full)),
            Some(full)
                if slot < full.block.end_slot().plus(NEARBY_SLOTS)
                    && (!self.is_indexed_on_disk(slot)
                        || full.block.number.0 >= self.rows.local_from()) =>
            {
                (full.block.number.next().0, 0)
            }
            _ => (self.lower_bound(slot)?, u64::MAX),
        };
        // A binary search for the first block that ends after the slot, stepping over gaps.
        let mut unsearched = start..self.newest_number().map_or(0, |newest| newest.0 + 1);
        let mut found = None;
        while !unsearched.is_empty() {
            let farthest = unsearched.start.saturating_add(stride);
            let middle = unsearched.start.midpoint(unsearched.end).min(farthest);
            stride = stride.saturating_mul(2).max(1);
            let Some(number) = self.first_held(middle..unsearched.end) else {
                unsearched.end = middle;
                continue;
            };
            match self.row(number, reach)? {
                Some(row) if row.end_slot > slot => {
                    (unsearched.end, found) = (middle, Some(number))
                }
                Some(_) => unsearched.start = number + 1,
                None => {}
            }
        }
        let Some(number) = found else { return Ok(None) };
        Ok(self.get_within(BlockNumber(number), reach)?.filter(|full| full.block.contains(slot)))
    }

    /// Where the slots end of the last held block before the gap that has `slot`.
    pub(crate) fn held_end_before(&self, slot: Slot) -> Result<Slot> {
        let lasts = Vec::from_iter(self.held.lock().iter().map(|run| run.end - 1));
        for last in lasts.into_iter().rev() {
            if let Some(row) = self.row(last, Reach::Archive)?.filter(|it| it.end_slot <= slot) {
                return Ok(row.end_slot);
            }
        }
        Ok(Slot(0))
    }

    /// The newest block in the cache that begins no later than `slot`.
    fn last_cached_up_to(&self, slot: Slot) -> Option<Arc<FullBlock>> {
        let cache = self.cache.lock();
        let earlier = cache.iter().filter(|(_, full)| full.block.first_slot <= slot);
        earlier.max_by_key(|(number, _)| **number).map(|(_, full)| full.clone())
    }

    /// The oldest run of blocks below the newest that should be fetched from peers, because they
    /// are missing, damaged or unreadable. The last two show here once they have been met.
    pub fn first_gap(&self) -> Option<Range<BlockNumber>> {
        self.gaps().into_iter().next()
    }

    /// All such runs, from the block with which the log begins.
    pub(crate) fn gaps(&self) -> Vec<Range<BlockNumber>> {
        let first = self.losses.look(|lost| lost.log_start.0.0).max(1);
        let below_newest = first..self.newest_number().unwrap_or_default().0.max(first);
        let needed = self.first_needed_at_start();
        let mut usable = self.held.lock().clone();
        for run in self.unreadable.lock().iter().filter(|run| run.start < needed) {
            usable.remove(run.start..run.end.min(needed));
        }
        // After a restart, the manifest still counts these as held.
        self.losses.look(|lost| lost.blocks.iter().for_each(|run| usable.remove(run.clone())));
        usable.gaps(&below_newest).map(|gap| BlockNumber(gap.start)..BlockNumber(gap.end)).collect()
    }

    /// The newest blocks that were found damaged, and have not been written again with the proofs of
    /// their decisions. A peer's copy has no such proof, so only ordering can make up for them.
    pub fn lost_decisions(&self) -> Vec<BlockNumber> {
        self.lost_decisions.lock().iter().copied().collect()
    }

    /// The highest number of a held block.
    pub fn newest_number(&self) -> Option<BlockNumber> {
        self.held.lock().last().map(|range| BlockNumber(range.end - 1))
    }

    fn first_held(&self, among: Range<u64>) -> Option<u64> {
        self.held.lock().overlapping(&among).next().map(|range| range.start.max(among.start))
    }

    fn row(&self, number: u64, reach: Reach) -> Result<Option<Row>> {
        if !self.held.lock().contains(&number) {
            return Ok(None);
        }
        let row = match reach {
            Reach::Archive => self.rows.get(number)?,
            Reach::Disk => self.rows.local.get(number)?,
        };
        if row.is_none() && reach == Reach::Disk && number < self.rows.local_from() {
            return Err(Error::NotAtHand);
        }
        if row.is_none() {
            self.rows.local.report_damage();
            self.forget(number);
        }
        Ok(row)
    }

    fn list_unreadable(&self, number: u64) {
        let mut unreadable = self.unreadable.lock();
        if unreadable.len() < UNREADABLE_RUNS {
            unreadable.insert(number..number + 1);
        }
    }

    fn forget(&self, number: u64) {
        let mut lost = self.lost_decisions.lock();
        lost.insert(BlockNumber(number));
        if lost.len() as u64 > NEEDED_AT_START {
            lost.pop_first();
        }
        self.cache.lock().pop(&BlockNumber(number));
        self.held.lock().remove(number..number + 1);
        // Nobody backfills block 0.
        self.losses.add(Loss::Blocks(number.max(1)..number + 1));
    }
}

fn row(location: Location, full: &FullBlock) -> (u64, Row) {
    (full.block.number.0, Row { location, end_slot: full.block.end_slot() })
}
