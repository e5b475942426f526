//! Writing the whole log, and finding its end again after a crash.
//!
//! The index and the tree are synced only when a segment is full. Recovery therefore does for the
//! frames of the last segment just what appending did, and takes no longer for a long log.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use tidelog_core::{BlockNumber, Digest, Leaf, Recoding, Slot};

use super::{
    Appender, Archived, Closed, FOLDER, LogEntry, Row, WholeLog, topics::Outlined, tree::Edge,
};
use crate::{
    Error, Result, Settings,
    archive::packs::Packs,
    disk::Files,
    format::{Draft, Location, Manifest, Series, segment_path},
    index::Kind,
    losses::{Loss, Losses},
    mending::mend_series,
};

/// While recovery walks a long run of slots, it holds no more tree nodes than these make.
const SLOTS_AT_ONCE: u64 = 4096;

impl Manifest<Closed> {
    /// Counts the first segment as moved to the archive. Its file must still be there.
    pub fn note_thinning(&mut self, files: &Files, thinned_below: Slot) -> Result<()> {
        let size = files.size(&segment_path(FOLDER, self.first))?;
        // A damaged file may have another size than was counted; that is forgotten in the end.
        let is_only = self.first + 1 == self.last;
        self.state.bytes = if is_only { 0 } else { self.state.bytes.saturating_sub(size) };
        self.state.thinned_below = thinned_below;
        Ok(())
    }
}

/// How much of the index and the tree is written again.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Replay {
    /// That of the last segment, unless more is found to be lost.
    Needed,
    /// All, even if that means waiting for the archive.
    Everything,
}

impl WholeLog {
    pub(crate) fn open(
        files: &Files,
        settings: Settings,
        packs: Arc<Packs>,
        losses: Arc<Losses>,
    ) -> Result<Self> {
        let log = Self::new(files, settings, packs, losses);
        log.write(|_| Ok(()))?;
        Ok(log)
    }

    /// Writes the index, the tree and the manifest anew from the segments and the archive.
    pub(crate) fn rebuild(
        files: &Files,
        settings: Settings,
        packs: Arc<Packs>,
        losses: Arc<Losses>,
    ) -> Result<Self> {
        let log = Self::new(files, settings, packs, losses);
        Appender::recover(&log, Replay::Everything)?;
        for slot in log.start().0..log.len().0 {
            log.scrub(&mut (slot..slot + 1))?;
        }
        for slot in log.start().0..log.indexed_from().min(log.len()).0 {
            log.scrub_archived(Slot(slot))?;
        }
        log.rows.local.sync()?;
        log.tree.sync().map(|()| log)
    }

    /// The hash of a leaf whose frame is not on the disk, for a tree that is not believed.
    fn surest_hash(&self, slot: Slot) -> Result<Option<Digest>> {
        let is_listed = self.is_listed(slot);
        let tagged = if is_listed { self.tagged_copy(slot, |_| true)? } else { None };
        let leaf = match tagged {
            Some(copy) => Some(copy.leaf()),
            None => self.rows.local.get(slot.0)?.map(|row| row.leaf),
        };
        match leaf.map_or_else(|| self.tree.leaf_hash(slot), |it| Ok(Some(it.hash())))? {
            None => Ok(self.vouched_copy(slot, None)?.map(|it| it.leaf().hash())),
            hash => Ok(hash),
        }
    }

    pub(super) fn write<T>(&self, work: impl FnOnce(&mut Appender) -> Result<T>) -> Result<T> {
        self.writer.with(|| Appender::recover(self, Replay::Needed), work)
    }

    /// Has the log, which must be empty, begin with slot `start`, and miss nothing before `block`.
    pub(crate) fn begin_at(&self, block: BlockNumber, start: Slot) -> Result<()> {
        self.writer.reset(|| {
            self.losses.strike(|lost| {
                lost.log_start = (block, start);
                lost.blocks.remove(0..block.0);
                lost.gaps.begin_at(start);
                lost.archived_rows.ends[Kind::Slots as usize..].fill(0);
            });
            self.losses.save()?;
            self.start.set(start.0);
            *self.synced.lock() = None;
            Appender::recover(self, Replay::Needed)
        })
    }

    /// Makes the next slots durable, and then the new length in the list of losses. Those that are
    /// there already are passed over, so the same call can be repeated after an error.
    pub fn append(&self, entries: &[LogEntry]) -> Result<()> {
        self.write(|appender| {
            for entry in entries {
                if entry.leaf.slot >= appender.len() {
                    appender.push(self, entry)?;
                }
            }
            appender.publish(self)
        })
    }

    /// Makes slots whole again. Refuses an entry whose leaf is not the one in the tree, once the
    /// tree has been rebuilt: its checksums do not show that the right hashes were written.
    pub fn repair(&self, entries: &[LogEntry]) -> Result<()> {
        for LogEntry { leaf, .. } in entries {
            let is_contradicted =
                || self.tree.leaf_hash(leaf.slot).map(|it| it.is_some_and(|it| it != leaf.hash()));
            if self.has(leaf.slot) && !self.has_rebuilt_tree.load(Relaxed) && is_contradicted()? {
                tracing::warn!(slot = %leaf.slot, "the log's tree refuses a repair, so it is rebuilt");
                self.writer.reset(|| Appender::recover(self, Replay::Everything))?;
                self.old_roots.lock().clear();
                self.has_rebuilt_tree.store(true, Relaxed);
            }
            if !self.has(leaf.slot) || is_contradicted()? {
                return Err(Error::Misplaced(leaf.slot));
            }
        }
        // A verdict that peers have only repeated brings none of the chunks that were wished for.
        let is_news = |entry: &&LogEntry| {
            let slot = entry.leaf.slot;
            let was_wished = self.is_wished(slot);
            self.extent.lock().wished.remove(slot.0..slot.next().0);
            !was_wished || !entry.lacks_chunks() || self.needs_repair(slot)
        };
        let entries = Vec::from_iter(entries.iter().filter(is_news));
        self.write(|appender| {
            entries.iter().try_for_each(|entry| appender.push(self, entry))?;
            // Once these leave the list of losses, only the mark would show that they are lost again.
            appender.series.sync_with_mark()?;
            appender.publish(self)
        })
    }

    /// Decides what the bytes behind the last sound row of the index are. As far as slots have been `ordered`, they
    /// count as the damaged rows of lost slots. The rest is junk, and is cut off. All are in doubt while that end is unknown.
    pub(crate) fn settle_end(&self, ordered: impl FnOnce() -> Result<Option<Slot>>) -> Result<()> {
        let rows = Slot(self.rows.local.len()?);
        if rows <= self.len() {
            return Ok(());
        }
        self.extent.lock().doubtful_end = rows;
        let Some(ordered) = ordered()? else { return Ok(()) };
        self.end_doubt(ordered);
        let end = self.losses.look(|lost| lost.log_end).max(self.len());
        if end >= rows {
            return self.losses.save();
        }
        self.rows.local.report_damage();
        self.losses.add(Loss::Unknown);
        self.losses.save()?;
        self.rows.local.truncate(end.0)
    }

    /// Lists as lost those of the doubtful slots that have been `ordered`.
    fn end_doubt(&self, ordered: Slot) {
        let end = self.doubtful_end().min(ordered);
        if end > self.len() {
            self.losses.add(Loss::LogEnd(end));
        }
        self.extent.lock().doubtful_end = Slot(0);
    }

    /// Does what [`Self::settle_end`] could not at the start.
    pub(crate) fn settle_end_late(&self, ordered: Slot) -> Result<()> {
        self.write(|_| self.settle_end(|| Ok(Some(ordered)))).map(|()| self.end_doubt(ordered))
    }

    pub(crate) fn lacks_segment(&self) -> Result<bool> {
        self.write(|appender| appender.series.lacks_segment())
    }

    pub(crate) fn mend_series(&self) -> Result<()> {
        let writer = (&self.writer, || Appender::recover(self, Replay::Needed));
        let roll =
            |appender: &mut Appender| appender.roll(self).and_then(|()| appender.publish(self));
        mend_series(
            (&self.files, &self.losses),
            writer,
            |it| &mut it.series,
            |_| Loss::Unknown,
            roll,
        )
    }
}

impl Appender {
    pub fn recover(log: &WholeLog, replay: Replay) -> Result<Self> {
        let segment_bytes = log.settings.segment_bytes_within(log.settings.log_budget);
        // Slots may then pass for archived that never were.
        let doubt = || log.losses.add(Loss::ANY_PACK);
        let mut series = Series::<Closed>::resume(&log.files, FOLDER, segment_bytes, doubt)?;
        let Closed { len, thinned_below, .. } = &mut series.manifest.state;
        // The archive has all about the slots before this one, whatever has become of the folder.
        let least = log.indexed_from();
        if (*len).min(*thinned_below) < least {
            (*len, *thinned_below) = (least.max(*len), least.max(*thinned_below));
            // A manifest that differs from memory passes for damaged. A lost one is saved once it is whole.
            if !series.state_was_lost {
                series.save()?;
            }
        }
        let (first, last) = (series.manifest.first, series.manifest.last);
        let closed = series.manifest.state;
        let rows = log.rows.local.len()?;
        let rows_were_lost =
            rows < closed.len.0 || log.rows.local.lacks_piece_of(Some(least.0..closed.len.0))?;
        if rows_were_lost {
            log.rows.local.report_damage();
        }
        let is_whole = replay == Replay::Needed && !rows_were_lost && !series.state_was_lost;
        let edge = if is_whole { log.tree.edge(closed.len)? } else { None };
        // A process that ran on believes its memory rather than a read, and leaves real damage to the scrub.
        // An index that has shrunk is no matter of reading.
        let fits = |it: &Edge| is_whole && (closed.len.0..=rows).contains(&it.len().0);
        let synced = log.synced.lock().clone().filter(fits);
        if synced.is_some() && (edge.is_none() || series.is_in_doubt()) {
            log.losses.add(Loss::Unknown);
        }
        let is_from_memory = edge.is_none() && synced.is_some();
        let edge = edge.or_else(|| synced.clone());
        let from_scratch = edge.is_none();
        let mut appender =
            Self { series, edge: edge.unwrap_or_else(|| log.tree.first_edge()), rows: Vec::new() };
        log.extent.lock().first_segment = first;

        // To an edge from memory, every frame would look like a repair.
        let segments = if from_scratch { first } else { last }..=last;
        for segment in segments.filter(|_| !is_from_memory) {
            let frames = Location::scan::<(Leaf, Option<Recoding>)>(&log.files, FOLDER, segment)?;
            for (location, (leaf, recoding)) in frames {
                if leaf.slot >= log.start() && appender.bridge(log, leaf.slot, replay)? {
                    appender.note(log, location, leaf, recoding.is_some());
                }
            }
            appender.write_tables(log)?;
        }
        if let Some(edge) = synced.filter(|it| it.len() > appender.len()) {
            log.losses.add(Loss::Unknown);
            appender.edge = edge;
        }
        // A row is written only after its frame is synced, so rows beyond the last frame prove that
        // frames were lost, unless they are of adopted slots.
        appender.bridge(log, closed.len.max(Slot(rows)), replay)?;
        let len = appender.len();
        // What fails its checksum behind the last row may be junk. A start decides that in `settle_end`.
        let last_row = (len.0..rows).rfind(|slot| !matches!(log.rows.local.get(*slot), Ok(None)));
        let known = last_row.map_or(len, |slot| Slot(slot).next()).max(closed.len).max(log.len());
        if len < known {
            log.losses.add(Loss::LogEnd(known));
        }
        log.losses.strike(|lost| {
            // Slots beyond the end cannot be repaired. They are retrieved again, as part of that end.
            let beyond = lost.slots.last().map(|run| Slot(run.end)).filter(|end| *end > len);
            lost.log_end = lost.log_end.max(beyond.unwrap_or_default());
            lost.slots.remove(len.0..u64::MAX);
        });
        log.extent.lock().unreadable.remove(len.0..u64::MAX);
        log.extent.lock().wished.clear();
        log.losses.save()?;
        if from_scratch {
            let sizes = (first..last).map(|segment| log.files.size(&segment_path(FOLDER, segment)));
            let bytes = sizes.sum::<Result<u64>>()?;
            let thinned_below = closed.thinned_below.min(appender.len());
            appender.series.manifest.state = Closed { bytes, thinned_below, ..closed };
            appender.roll(log)?;
        }
        appender.publish(log)?;
        Ok(appender)
    }

    /// Extends the log up to `slot` over slots whose frames are missing, so that one bad frame does
    /// not cost all later ones. Says `false` if not even their hashes are left.
    fn bridge(&mut self, log: &WholeLog, slot: Slot, replay: Replay) -> Result<bool> {
        while self.len() < slot {
            let missing = self.len();
            let hash = match replay {
                Replay::Needed => log.tree.leaf_hash(missing)?,
                Replay::Everything => log.surest_hash(missing)?,
            };
            let Some(hash) = hash else { return Ok(false) };
            self.edge.push(hash);
            let is_archived = missing < self.series.manifest.state.thinned_below
                || log.rows.local.get(missing.0)?.is_some_and(|row| !log.is_local(&row.location));
            if !is_archived {
                log.damaged(missing);
            }
            if missing.0.is_multiple_of(SLOTS_AT_ONCE) {
                log.tree.write(&mut self.edge)?;
            }
        }
        Ok(true)
    }

    pub fn len(&self) -> Slot {
        self.edge.len()
    }

    /// Adds the next slot, or an old one again. Readers see it after [`Self::publish`].
    pub fn push(&mut self, log: &WholeLog, entry: &LogEntry) -> Result<()> {
        if entry.leaf.slot > self.len() {
            return Err(Error::Misplaced(entry.leaf.slot));
        }
        let frame = Outlined(entry);
        let size = Draft::size_of(&frame);
        if self.series.is_full_for(size) {
            self.roll(log)?;
        }
        let location = self.series.push_large(&frame, size)?;
        self.note(log, location, entry.leaf, entry.recoding.is_some());
        Ok(())
    }

    fn note(&mut self, log: &WholeLog, location: Location, leaf: Leaf, mended: bool) {
        let repaired = leaf.slot < self.len();
        if !repaired {
            self.edge.push(leaf.hash());
        }
        let is_tagged = log.settings.archive_key.is_some();
        self.rows.push((leaf.slot.0, Row { leaf, mended, location, repaired, is_tagged }));
    }

    /// Adds the `slots` from `first` on, which only the archive has, unless the log has changed meanwhile.
    ///
    /// They have no frames, so their hashes are durable before any of their rows. Recovery then
    /// [bridges](Self::bridge) as many as have rows, and lists for repair one whose row is torn.
    pub fn adopt(&mut self, log: &WholeLog, first: Slot, slots: &[Archived]) -> Result<()> {
        let closed = self.series.manifest.state;
        if self.len() != first || closed.thinned_below < first {
            return Ok(());
        }
        for archived in slots {
            self.rows.push((self.len().0, Row::archived(archived)));
            self.edge.push(archived.leaf().hash());
        }
        log.tree.write(&mut self.edge)?;
        log.tree.sync()?;
        self.write_tables(log)?;
        log.rows.local.sync()?;
        self.series.manifest.state =
            Closed { len: self.len(), thinned_below: self.len(), ..closed };
        self.series.save()?;
        self.publish(log)
    }

    /// Makes all that was pushed durable, and then visible.
    pub fn publish(&mut self, log: &WholeLog) -> Result<()> {
        self.series.sync()?;
        self.write_tables(log)?;
        *log.synced.lock() = Some(self.edge.clone());
        // A slot may be acked, and its chunk deleted, as soon as it is visible. From then on its loss
        // must show, so a file outside this folder has to know of it first.
        log.losses.save_log_length(self.len())?;
        let closed = self.series.manifest.state;
        let mut extent = log.extent.lock();
        extent.len = self.len();
        extent.last_segment = self.series.manifest.last;
        extent.bytes = closed.bytes.saturating_add(self.series.last_size());
        extent.thinned_below = closed.thinned_below;
        Ok(())
    }

    fn write_tables(&mut self, log: &WholeLog) -> Result<()> {
        log.rows.local.put(&self.rows)?;
        log.tree.write(&mut self.edge)?;
        for (slot, _) in self.rows.drain(..).filter(|(_, row)| row.repaired) {
            // A bad sector of the tree must not keep a slot from being repaired.
            // Nor must an archive that hangs.
            if Slot(slot) >= log.indexed_from() {
                log.tree.mend_over(Slot(slot), self.edge.len()).ok();
            }
            log.losses.strike(|lost| lost.slots.remove(slot..slot + 1));
            log.extent.lock().unreadable.remove(slot..slot + 1);
            log.doubt_copy(slot..slot + 1);
            log.has_repairs.store(true, Relaxed);
        }
        Ok(())
    }

    fn roll(&mut self, log: &WholeLog) -> Result<()> {
        self.series.sync()?;
        self.write_tables(log)?;
        *log.synced.lock() = Some(self.edge.clone());
        log.rows.local.sync()?;
        log.tree.sync()?;
        let closed = self.series.manifest.state;
        let bytes = closed.bytes.saturating_add(self.series.last_size());
        self.series.manifest.state = Closed { len: self.len(), bytes, ..closed };
        // If this append fills the disk, nothing is published, and only thinning can make room.
        log.extent.lock().bytes = bytes;
        self.series.roll()
    }

    /// The number of the oldest segment, once it is no longer the one that is written.
    pub fn close_first(&mut self, log: &WholeLog) -> Result<u32> {
        if self.series.manifest.first == self.series.manifest.last {
            self.roll(log)?;
        }
        Ok(self.series.manifest.first)
    }

    /// Deletes `segment`, whose content is in the archive, if it is the oldest and is closed. So the same
    /// call can be repeated after an error, which may have come after the deletion.
    pub fn delete_first(
        &mut self,
        log: &WholeLog,
        segment: u32,
        thinned_below: Slot,
    ) -> Result<()> {
        let manifest = &mut self.series.manifest;
        if manifest.first != segment || manifest.last == segment {
            return Ok(());
        }
        manifest.note_thinning(&log.files, thinned_below)?;
        log.extent.lock().first_segment = manifest.first + 1;
        self.series.delete_first()?;
        self.publish(log)
    }
}
