//! Keeping the blocks within their budget, by moving their oldest segment to the archive (rule S11).
//!
//! The archive has them by their numbers, each with a tag. One that it loses is a gap like any
//! other. The budget is soft: agreement goes on while the archive is down, and only backfilling waits.
//!
//! Ordering and retrieval must never wait for a bucket. They ask only for what is **at hand**, which
//! leaves a **wish**, and ask again once maintenance has fetched that.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use bytes::Bytes;
use rangemap::RangeSet;
use tidelog_core::{BlockNumber, Digest, FullBlock, Slot, codec};

use super::{
    Blocks, FOLDER, Reach, Row, row,
    wishes::{GRANTED_AT_ONCE, READ_AHEAD, Wish},
};
use crate::{
    Error, Result,
    archive::{name::Section, upload::Upload},
    format::{Draft, Location, PIECE_ROWS, segment_path},
    index::Kind,
    reserve::Reserve,
};

/// So many of the newest blocks stay on the disk whatever the budget: a start needs some of them,
/// and so do parked batches.
const ALWAYS_LOCAL: u64 = 256;
const ADOPTED_AT_ONCE: u64 = 4096;
/// What the tag of a block covers beside its bytes.
const PURPOSE: &[u8] = b"block";

impl Blocks {
    /// Like [`Self::get`], but it never waits for the archive. It fails with [`Error::NotAtHand`]
    /// instead, and the block is fetched for the next call.
    pub fn at_hand(&self, number: BlockNumber) -> Result<Option<Arc<FullBlock>>> {
        self.or_wish(self.get_within(number, Reach::Disk), Wish::Number(number))
    }

    /// The same for [`Self::containing`].
    pub fn containing_at_hand(&self, slot: Slot) -> Result<Option<Arc<FullBlock>>> {
        self.or_wish(self.containing_within(slot, Reach::Disk), Wish::Holding(slot))
    }

    fn or_wish(
        &self,
        on_disk: Result<Option<Arc<FullBlock>>>,
        wish: Wish,
    ) -> Result<Option<Arc<FullBlock>>> {
        let Err(Error::NotAtHand) = on_disk else { return on_disk };
        let (archived_end, mut wishes) = (self.archived_end(), self.wishes.lock());
        let Some(full) = wishes.fetched(wish) else {
            wishes.add(wish);
            return Err(Error::NotAtHand);
        };
        // Whoever reads on in order then finds the next blocks fetched in time.
        let ahead = full.block.number.plus(READ_AHEAD / 2);
        if ahead.0 < archived_end
            && wishes.follows_another(full.block.number)
            && wishes.fetched(Wish::Number(ahead)).is_none()
        {
            wishes.add(Wish::Number(ahead));
        }
        Ok(Some(full))
    }

    /// Whether the block of `slot` may have to come from the archive. It waits for nothing.
    pub fn is_far(&self, slot: Slot) -> bool {
        slot < self.archived_below() && self.wishes.lock().fetched(Wish::Holding(slot)).is_none()
    }

    /// Keeps an archived block that was just read at hand for a while, as if it were wished for.
    pub fn keep_at_hand(&self, full: &Arc<FullBlock>) {
        if full.block.first_slot < self.archived_below() {
            self.wishes.lock().wished.put(full.clone());
        }
    }

    /// Fetches some of what has been wished for.
    pub(crate) fn grant_wishes(&self) -> Result<()> {
        for wish in std::iter::from_fn(|| self.wishes.lock().next()).take(GRANTED_AT_ONCE) {
            let wished = match wish {
                Wish::Number(number) => self.get(number)?,
                Wish::Holding(slot) => self.containing(slot)?,
            };
            let Some(full) = wished else { continue };
            let number = full.block.number;
            self.wishes.lock().wished.put(full);
            if self.wishes.lock().follows_another(number) {
                self.read_ahead(number.next())?;
            }
        }
        Ok(())
    }

    fn read_ahead(&self, first: BlockNumber) -> Result<()> {
        for number in (first.0..first.plus(READ_AHEAD).0).map(BlockNumber) {
            if self.wishes.lock().fetched(Wish::Number(number)).is_none() {
                let Some((full, _)) = self.read(number, Reach::Archive)? else { break };
                self.wishes.lock().ahead.put(full);
            }
        }
        Ok(())
    }

    pub(super) fn is_local(&self, location: &Location) -> bool {
        location.is_from(self.overflow.first_segment.load(SeqCst))
    }

    /// No block from this number on is in the archive. It waits for nothing.
    pub(crate) fn archived_end(&self) -> u64 {
        self.packs.catalogue.end(Section::Blocks).0.max(self.rows.local_from())
    }

    /// Whether the block of this number may be in the archive. It waits for nothing.
    pub fn may_be_archived(&self, number: BlockNumber) -> bool {
        number.0 < self.archived_end()
    }

    /// The blocks of the slots from this one on were on the disk a moment ago. It waits for nothing.
    pub fn archived_below(&self) -> Slot {
        self.overflow.end.lock().1
    }

    /// Whether the block of `slot` is known to be among those whose rows are all on the disk.
    pub(super) fn is_indexed_on_disk(&self, slot: Slot) -> bool {
        let (end, first_slot) = *self.overflow.end.lock();
        end >= self.rows.local_from() && slot >= first_slot
    }

    /// Brings [`Self::archived_below`] up to date. It reads only the disk, since the port must know
    /// which reads to hold back just when the archive hangs.
    pub(crate) fn note_archived_end(&self) {
        let Some(last) = self.archived_end().checked_sub(1).map(BlockNumber) else { return };
        // If a block cannot be read, the next one is as safe a bound.
        let later = std::iter::successors(self.number_after(last), |it| self.number_after(*it));
        let read = |number| Some(self.get_within(number, Reach::Disk).ok()??.block.first_slot);
        let first_slot = later.take(ALWAYS_LOCAL as usize).find_map(read).unwrap_or(Slot(u64::MAX));
        let mut noted = self.overflow.end.lock();
        if noted.0 <= last.next().0 {
            *noted = (last.next().0, first_slot);
        }
    }

    /// The copy of a block that this node has put in the archive.
    pub(super) fn archived_copy(&self, number: u64) -> Result<Option<Arc<FullBlock>>> {
        self.packs.find_map(Section::Blocks, Slot(number), |(bytes, tag): (Bytes, Digest)| {
            let is_own = self.key?.has_made_over(&tag, PURPOSE, &bytes);
            let full: Arc<FullBlock> = is_own.then(|| codec::decode(&bytes).ok())??;
            (full.block.number.0 == number).then_some(full)
        })
    }

    /// The size of the segments on the disk. It is zero until maintenance has measured them.
    pub(crate) fn bytes(&self) -> u64 {
        self.overflow.bytes.lock().unwrap_or(0)
    }

    /// Whether they take more than so many quarters of the budget. Without a key none can leave.
    fn exceeds(&self, quarters: u64) -> bool {
        let budget = self.budget.max(self.overflow.least_bytes.load(SeqCst));
        self.key.is_some() && self.bytes() > budget / 4 * quarters
    }

    /// Whether they are within their budget. If not, backfilling should wait for maintenance.
    pub(crate) fn has_room(&self) -> bool {
        !self.exceeds(4)
    }

    /// Blocks begin to leave at three quarters of the budget, so that backfilling seldom waits.
    pub(crate) fn is_crowded(&self) -> bool {
        self.exceeds(3)
    }

    fn always_local_from(&self) -> u64 {
        self.newest_number().unwrap_or_default().minus(ALWAYS_LOCAL).0
    }

    fn measure(&self) -> Result<()> {
        let segments = self.write(|it| Ok(it.manifest.first..=it.manifest.last))?;
        let sizes = segments.map(|segment| self.files.size(&segment_path(FOLDER, segment)));
        *self.overflow.bytes.lock() = Some(sizes.sum::<Result<u64>>()?);
        Ok(())
    }

    /// Moves the oldest segment to the archive if the disk is crowded, and says whether it did.
    pub(crate) fn move_oldest(&self, reserve: &Reserve) -> Result<bool> {
        let mut uploaded = self.overflow.uploaded.lock();
        uploaded.age();
        if self.overflow.bytes.lock().is_none() {
            self.measure()?;
        }
        // While the archive is down, the segment is not read again at every step.
        let Some(key) = self.key.filter(|_| self.is_crowded() && self.packs.access.is_readable())
        else {
            return Ok(false);
        };
        let segment = self.write(|series| {
            if series.manifest.first == series.manifest.last {
                self.roll(series)?;
            }
            Ok(series.manifest.first)
        })?;
        let (path, local_from) = (segment_path(FOLDER, segment), self.always_local_from());
        let size = self.files.size(&path)?;
        let frames = Vec::from_iter(Location::scan::<FullBlock>(&self.files, FOLDER, segment)?);
        let average = size.checked_div(frames.len() as u64).unwrap_or(0);
        self.overflow.least_bytes.store(2 * ALWAYS_LOCAL * average, SeqCst);
        if !self.is_crowded() {
            return Ok(false);
        }
        if self.files.has_damage(&path) {
            self.forget_missing(segment, &frames)?;
        }
        let (old, recent): (Vec<_>, Vec<_>) =
            frames.into_iter().partition(|(_, full)| full.block.number.0 < local_from);
        if uploaded.get() != Some(&segment) {
            let tagged = |(_, full): &(Location, FullBlock)| {
                let bytes = codec::encode(full);
                (Slot(full.block.number.0), (bytes.clone(), key.tag_over(PURPOSE, &bytes)))
            };
            let old = BTreeMap::from_iter(old.iter().map(tagged));
            self.packs.secure(&Upload::of(Section::Blocks, &old))?;
            // Recent blocks may be old at the next try, and must then be put too.
            if recent.is_empty() {
                uploaded.note(segment);
            }
        }
        reserve.lend_to(|| self.losses.save().and_then(|()| self.packs.catalogue.save()))?;
        reserve.lend_to(|| self.note_epoch_starts(old.iter().map(|(_, full)| full)))?;
        self.note_archived_end();
        reserve.lend_to(|| self.delete_first(segment, &recent))?;
        self.overflow.bytes.lock().iter_mut().for_each(|it| *it = it.saturating_sub(size));
        Ok(true)
    }

    /// Lists as lost the blocks whose rows name the damaged `segment`, and that its `frames` lack.
    fn forget_missing(&self, segment: u32, frames: &[(Location, FullBlock)]) -> Result<()> {
        let numbers = frames.iter().map(|(_, full)| full.block.number);
        let (found, table) =
            (RangeSet::from_iter(numbers.map(|it| it.0..it.0 + 1)), &self.rows.local);
        for piece in table.pieces()? {
            let bytes = table.read_piece(piece)?;
            for number in found.gaps(&table.numbers_in(piece)).flatten() {
                let row = bytes.iter().find_map(|it| table.get_in(it, number));
                if row
                    .is_some_and(|it| it.location.segment == segment && self.is_local(&it.location))
                {
                    self.forget(number);
                }
            }
        }
        Ok(())
    }

    /// Deletes `segment` if it is still the oldest, once its `recent` blocks are written again.
    fn delete_first(&self, segment: u32, recent: &[(Location, FullBlock)]) -> Result<()> {
        self.write(|series| {
            if series.manifest.first != segment || series.manifest.last == segment {
                return Ok(());
            }
            let mut rows = Vec::new();
            for (location, full) in recent {
                // A later copy may have the proof of its decision.
                let known = self.rows.local.get(full.block.number.0)?;
                if known.is_none_or(|it| it.location == *location) {
                    rows.push(row(series.push(full), full));
                }
            }
            self.publish(series, &mut rows)?;
            // The manifest must know of these blocks, whose frames no start will see.
            self.rows.local.sync()?;
            self.note_held(series);
            self.overflow.first_segment.store(segment + 1, SeqCst);
            series.delete_first()
        })
    }

    /// Moves a piece of the index to the archive if all its blocks are there, and says whether to
    /// call again.
    pub(crate) fn move_rows(&self, reserve: &Reserve) -> Result<bool> {
        let archived = self.packs.catalogue.end(Section::Blocks).0.min(self.always_local_from());
        let end = archived / PIECE_ROWS * PIECE_ROWS;
        self.losses.strike(|lost| lost.archived_rows.raise(Kind::Blocks as usize, end));
        let as_archived = |row: Row| {
            (!self.is_local(&row.location))
                .then(|| Row { location: row.location.archived(), ..row })
        };
        self.rows.move_piece(reserve, self.overflow.first_segment.load(SeqCst), as_archived)
    }

    /// Closes the first gap from its end with blocks that the archive has kept through a loss on
    /// the disk, and says whether to call again. They need be neither downloaded nor uploaded.
    pub(crate) fn adopt(&self) -> Result<bool> {
        let end = self.archived_end().min(self.always_local_from());
        let Some(gap) = self.first_gap().filter(|gap| gap.end.0 <= end) else { return Ok(false) };
        let Some(child) = self.get(gap.end)? else { return Ok(false) };
        let (mut hash, mut rows) = (child.block.parent, Vec::new());
        for number in (gap.start.max(gap.end.minus(ADOPTED_AT_ONCE)).0..gap.end.0).rev() {
            let copy = self.archived_copy(number)?;
            let Some(full) = copy.filter(|it| it.block.hash() == hash) else { break };
            let location = Location { segment: 0, offset: 0, size: Draft::size_of(&full) as u32 };
            rows.push(row(location, &full));
            hash = full.block.parent;
        }
        if rows.is_empty() {
            return Ok(false);
        }
        rows.reverse();
        self.write(|series| {
            self.rows.local.put(&rows)?;
            self.rows.local.sync()?;
            self.show(&mut rows);
            self.note_held(series);
            series.save().map(|()| true)
        })
    }

    /// Reads the last of the numbers that are `left` if that block is in the archive, only to
    /// detect damage, and says how many bytes that took.
    pub(crate) fn scrub_archived(&self, left: &mut Range<u64>) -> Result<u64> {
        let last_held = self.held.lock().overlapping(&*left).next_back().map_or(0, |run| run.end);
        left.end = left.end.min(last_held);
        let Some(number) = left.next_back() else { return Ok(0) };
        if self.row(number, Reach::Archive)?.is_none_or(|row| self.is_local(&row.location)) {
            return Ok(0);
        }
        Ok(self.read(BlockNumber(number), Reach::Archive)?.map_or(0, |(_, it)| it.size.into()))
    }

    /// Has the next reads go to the archive, which may have lost what the cache still holds.
    pub(crate) fn forget_cached(&self) {
        self.rows.forget_cached();
    }
}
