//! Freeing the oldest segment of the chunk store without dropping anything that was vouched for.
//!
//! | its batch is | the chunk is |
//! | --- | --- |
//! | void | deleted |
//! | clean, and just read from the whole log | deleted: encoding the batch gives it back |
//! | ordered, and unclean or not yet retrieved | spilled to the archive |
//! | parked, or not known to be ordered | copied to the newest segment; lanes' quotas and accounts' rooms bound these |

use std::collections::{BTreeMap, BTreeSet};

use tidelog_core::Slot;

use super::{
    Chunks, FOLDER, Progress, Rounds, Stored,
    fate::{Fate, fates},
};
use crate::{
    Result,
    archive::{name::Section, packs::Packs, upload::Upload},
    blocks::Blocks,
    format::{Location, Manifest, Series, segment_path},
    log::WholeLog,
    reserve::Reserve,
};

impl Chunks {
    /// Evicts the oldest segment if the store is crowded, its slots are thinned or a segment has been
    /// emptied, and says whether it did.
    pub fn evict(
        &self,
        blocks: &Blocks,
        log: &WholeLog,
        packs: &Packs,
        reserve: &Reserve,
    ) -> Result<bool> {
        let mut rounds = self.rounds.lock();
        self.uploaded.lock().age();
        let known = (blocks.newest_number(), blocks.first_gap().map(|gap| gap.start));
        if rounds.blocks != known {
            (rounds.fruitless, rounds.blocks) = (0, known);
        }
        let is_due = self.is_crowded()
            || packs.access.is_remote()
                && packs.access.is_readable()
                && (self.has_emptied() || self.is_oldest_thinned(&mut rounds, blocks, log)?);
        if !is_due || rounds.fruitless >= self.index.lock().charges.len() {
            return Ok(false);
        }
        let mut fresh = BTreeSet::new();
        let needless = |slot| log.gives_back(slot, &mut fresh);
        let frees_some = self.evict_oldest(blocks, packs, reserve, needless)?;
        rounds.fruitless = if frees_some { 0 } else { rounds.fruitless + 1 };
        Ok(true)
    }

    /// Whether [a start without room](crate::no_room) has left an empty file among the closed
    /// segments. That passes for damage until it is deleted, which must happen in order.
    fn has_emptied(&self) -> bool {
        self.index.lock().written.values().rev().skip(1).any(|it| it.size == 0)
    }

    /// Whether the log has thinned all slots that were ordered when the oldest segment was closed.
    /// Such chunks cannot be dropped while the bucket is down (rule S12), so they would take the
    /// room that the validator needs to go on voting then.
    fn is_oldest_thinned(
        &self,
        rounds: &mut Rounds,
        blocks: &Blocks,
        log: &WholeLog,
    ) -> Result<bool> {
        if self.used() <= self.budget.evicts_thinned_at() {
            return Ok(false);
        }
        let segments = self.segments();
        if let Some((_, end)) = rounds.mark.filter(|(newest, _)| segments.start < *newest) {
            return Ok(end < log.thinned_below());
        }
        let end = blocks.newest()?.map(|it| it.block.end_slot());
        rounds.mark = segments.end.checked_sub(1).zip(end);
        Ok(false)
    }

    /// Evicts the oldest segment, drops the chunks of the slots that are `needless`, and says whether
    /// that has freed any room.
    pub fn evict_oldest(
        &self,
        blocks: &Blocks,
        packs: &Packs,
        reserve: &Reserve,
        needless: impl FnMut(Slot) -> Result<bool>,
    ) -> Result<bool> {
        let segment = self.oldest_closed()?;
        let (mut copied, spilled) = self.sort(segment, blocks, needless)?;
        let held = self.index.lock().charges.get(&segment).copied().unwrap_or(0);
        // Copying stands in for the archive in two cases: a few chunks are not worth waiting for it, and an archive
        // that is down should not hold up deleting a quarter of the segment.
        let (to_keep, open) = (self.charge_all(spilled.values().chain(&copied)), copied.len());
        let is_worth_it = to_keep > self.budget.segment_bytes / 4;
        let is_spilled = match is_worth_it.then(|| self.spill(&spilled, packs)) {
            Some(Ok(())) => !spilled.is_empty(),
            Some(Err(error)) if to_keep > held.min(self.budget.segment_bytes) / 4 * 3 => {
                return Err(error);
            }
            _ => {
                copied.extend(spilled.values().cloned());
                false
            }
        };
        let save_catalogue = || {
            let edition = packs.catalogue.save()?;
            self.index.lock().progress.edition = edition;
            Ok(())
        };
        let replaced = reserve.lend_to(|| {
            is_spilled.then(save_catalogue).transpose()?;
            self.writer.with(|| self.recover(), |series| self.replace(series, segment, &copied))
        });
        match replaced {
            Err(error) if error.is_for_want_of_room() && open == 0 && self.losses.are_durable() => {
                // Until there is room for the disk's catalogue, the archive's alone has these packs.
                self.spill(&spilled, packs)?;
                self.delete_in_place(segment)?;
                save_catalogue()?;
                copied.clear();
            }
            replaced => replaced?,
        }
        self.uploaded.lock().forget();
        Ok(held == 0 || self.charge_all(&copied) < held)
    }

    /// The chunks of `segment` that must be kept: those that are not known to be ordered, and the others by their slots.
    fn sort(
        &self,
        segment: u32,
        blocks: &Blocks,
        mut needless: impl FnMut(Slot) -> Result<bool>,
    ) -> Result<(Vec<Stored>, BTreeMap<Slot, Stored>)> {
        let is_indexed = |(location, stored): &(Location, Stored)| {
            let (digest, index) = (stored.header.digest(), self.index.lock());
            index.locations.get(&digest) == Some(location) && index.has_written(*location, stored)
        };
        let frames = Location::scan(&self.files, FOLDER, segment)?.filter(is_indexed);
        let chunks: Vec<_> = frames.map(|(_, stored)| stored).collect();
        self.forget_all_but(segment, chunks.iter().map(|it| it.header.digest()).collect());

        let (mut copied, mut spilled) = (Vec::new(), BTreeMap::new());
        for (fate, stored) in fates(&chunks, blocks)?.into_iter().zip(chunks) {
            match fate {
                Fate::Void => {}
                Fate::Ordered(slot) if needless(slot)? => {}
                Fate::Ordered(slot) => drop(spilled.insert(slot, stored)),
                Fate::Open(unordered_at) => copied.push(Stored { unordered_at, ..stored }),
            }
        }
        Ok((copied, spilled))
    }

    /// For [a start without room](crate::no_room): the chunks to spill so that the oldest segment can go, and the
    /// manifest's state after that. It is `None` if the store is not crowded, or some chunk would have to be copied.
    pub fn plan_eviction(
        &self,
        blocks: &Blocks,
    ) -> Result<Option<(BTreeMap<Slot, Stored>, Progress)>> {
        if !self.is_crowded() {
            return Ok(None);
        }
        let segment = self.oldest_closed()?;
        // No chunk is needless, since such a start has not made the end of the log durable.
        let (open, ordered) = self.sort(segment, blocks, |_| Ok(false))?;
        Ok(open.is_empty().then(|| (ordered, self.index.lock().progress_without(segment))))
    }

    /// The same start's last resort: closed segments that have no such chunk, each with the chunks to
    /// spill so that it can be emptied. They are read one at a time.
    pub fn plan_emptying<'a>(
        &'a self,
        blocks: &'a Blocks,
    ) -> impl Iterator<Item = Result<(u32, BTreeMap<Slot, Stored>)>> + 'a {
        let (segments, is_crowded) = (self.segments(), self.is_crowded());
        let closed = (segments.start..segments.end.saturating_sub(1)).filter(move |_| is_crowded);
        closed.filter_map(move |segment| match self.sort(segment as u32, blocks, |_| Ok(false)) {
            Ok((open, ordered)) => open.is_empty().then_some(Ok((segment as u32, ordered))),
            Err(error) => Some(Err(error)),
        })
    }

    /// The oldest segment, which is written no more. The writer may need room to recover, so it is left alone if it can be.
    fn oldest_closed(&self) -> Result<u32> {
        match self.segments() {
            segments if segments.start + 1 < segments.end => Ok(segments.start as u32),
            _ => self.writer.with(|| self.recover(), Series::close_first),
        }
    }

    fn spill(&self, chunks: &BTreeMap<Slot, Stored>, packs: &Packs) -> Result<()> {
        let (mut uploaded, slots) = (self.uploaded.lock(), Vec::from_iter(chunks.keys().copied()));
        if uploaded.get() != Some(&slots) {
            packs.secure(&Upload::of(Section::Spilled, chunks))?;
            uploaded.note(slots);
        }
        Ok(())
    }

    /// The last resort on a full disk whose reserve is gone or too small. The manifest's state, which may grow,
    /// follows once there is room. A crash before that makes a start look for all its shares.
    fn delete_in_place(&self, segment: u32) -> Result<()> {
        self.writer.reset(|| {
            let (manifest, is_found) = Manifest::<Progress>::read(&self.files, FOLDER)?;
            if is_found && manifest.first == segment && segment < manifest.last {
                self.unindex(segment, || manifest.delete_first_in_place(&self.files, FOLDER))?;
            }
            let mut series = self.recover()?;
            series.manifest.state = self.index.lock().progress;
            series.save().map(|()| series)
        })
    }

    /// Deletes `segment` once `copied` are durable elsewhere, and so is the news of any loss in it.
    fn replace(
        &self,
        series: &mut Series<Progress>,
        segment: u32,
        copied: &[Stored],
    ) -> Result<()> {
        // An earlier try may have failed at its very end.
        if series.manifest.first != segment {
            return Ok(());
        }
        series.close_first()?;
        self.append(series, copied)?;
        // The journal hears of these copies only with the next commit.
        if !copied.is_empty() {
            series.sync_with_mark()?;
        }
        self.losses.save()?;
        self.unindex(segment, || {
            series.manifest.state = self.index.lock().progress_without(segment);
            series.delete_first()
        })?;
        self.index.lock().remove_segment(segment);
        Ok(())
    }

    /// Takes the chunks of `segment` out of the index, and has it deleted. If the disk refuses that
    /// they come back, so that the next try reads their other copies again (rule S12).
    fn unindex(&self, segment: u32, delete: impl FnOnce() -> Result<()>) -> Result<()> {
        let mut index = self.index.lock();
        let held = Vec::from_iter(index.locations.extract_if(.., |_, it| it.segment == segment));
        index.leaving = Some(segment);
        drop(index);
        delete().inspect_err(|_| {
            if self.files.size(&segment_path(FOLDER, segment)).is_ok_and(|size| size > 0) {
                let locations = &mut self.index.lock().locations;
                held.into_iter().for_each(|(digest, at)| _ = locations.entry(digest).or_insert(at));
            }
        })
    }
}
