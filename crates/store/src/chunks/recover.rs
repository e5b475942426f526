//! Finding out what the chunk store holds, and listing what it should hold and does not.

use std::collections::BTreeSet;

use tidelog_core::Digest;

use super::{Chunks, FOLDER, Progress, Stored, Written};
use crate::{
    Result,
    format::{Location, Manifest, Segment, Series, segment_path},
    losses::Loss,
    mending::mend_series,
};

/// How many chunks of a segment a start verifies. One validator has written it, so a few tell which.
const SAMPLED_CHUNKS: usize = 4;

impl Chunks {
    pub fn reopen(&self) -> Result<()> {
        self.index.lock().wanted = 0;
        self.writer.reset(|| self.recover())
    }

    pub fn mend_series(&self) -> Result<()> {
        let writer = (&self.writer, || self.recover());
        // A start scans every segment, and so would miss the chunks behind the damage even in a closed one.
        mend_series((&self.files, &self.losses), writer, |it| it, Loss::Chunks, Series::roll)
    }

    /// Indexes every segment, or after a failed write only those that it may have touched.
    pub(super) fn recover(&self) -> Result<Series<Progress>> {
        let known = self.index.lock().charges.last_key_value().map(|(segment, _)| *segment);
        self.list_what_opening_hides(known.is_some())?;
        let doubt = || self.losses.add(Loss::Unknown);
        let series =
            Series::<Progress>::resume(&self.files, FOLDER, self.budget.segment_bytes, doubt)?;
        if series.state_was_lost {
            series.save()?;
        }
        let (first, last) = (series.manifest.first, series.manifest.last);
        if known.is_none() {
            self.index.lock().progress = series.manifest.state;
        }
        for segment in known.unwrap_or(0).clamp(first, last)..=last {
            let (mut found, mut written) = (Vec::new(), Written::default());
            for (at, stored) in self.own_frames(segment)? {
                self.index.lock().note_block(&stored);
                written.push(at, &stored);
                found.push((stored.header.digest(), at));
            }
            let charges =
                found.iter().map(|(_, location)| self.budget.charge(location.size.into()));
            written.size = self.files.size(&segment_path(FOLDER, segment))?;
            let charge = charges.sum::<u64>().max(written.size);
            if known.is_some() {
                if self.keeps_in_spite_of(segment, &written) {
                    continue;
                }
                self.forget_all_but(segment, found.iter().map(|(digest, _)| *digest).collect());
            }
            let mut index = self.index.lock();
            index.charges.insert(segment, charge);
            index.written.insert(segment, written);
            index.locations.extend(found);
        }
        let indexed = Vec::from_iter(self.index.lock().charges.keys().copied());
        for gone in indexed.into_iter().filter(|segment| !(first..=last).contains(segment)) {
            let mut index = self.index.lock();
            if index.leaving == Some(gone) {
                // An eviction has failed at its very end.
                index.locations.retain(|_, location| location.segment != gone);
            }
            drop(index);
            self.forget_all_but(gone, BTreeSet::new());
            self.index.lock().remove_segment(gone);
        }
        if known.is_none()
            && let Some(path) = self.damaged_segment().filter(|_| self.losses.chunk_losses() == 0)
        {
            self.losses.add(Loss::Chunks(path));
        }
        self.losses.save()?;
        Ok(series)
    }

    /// Whether the index stays as it is, though a scan has `seen` something else in a segment that has not
    /// shrunk. The read may have been bad. The loss is listed all the same, and its search forgets what is really gone.
    fn keeps_in_spite_of(&self, segment: u32, seen: &Written) -> bool {
        let mut index = self.index.lock();
        let differs = |it: &Written| it.size <= seen.size && !seen.begins_with(it);
        let keeps = index.written.get(&segment).is_some_and(differs);
        if keeps {
            index.charges.entry(segment).and_modify(|charge| *charge = seen.size.max(*charge));
            self.lose(segment);
        }
        keeps
    }

    /// Whether `it` is this validator's chunk under any code so far. It may have no slot that could say which.
    pub fn is_own(&self, it: &Stored) -> bool {
        let verify =
            |code| it.chunk.clone().verify(code, &it.header, self.settings.me.chunk_under(code));
        self.losses.sizes(&self.settings).all().any(|code| verify(code).is_some())
    }

    /// The good frames of a segment, without the chunks of other validators. Those count as damage.
    fn own_frames(&self, segment: u32) -> Result<Vec<(Location, Stored)>> {
        let is_own = |(_, it): &(Location, Stored)| self.is_own(it);
        let mut frames = Vec::from_iter(Location::scan::<Stored>(&self.files, FOLDER, segment)?);
        // An empty batch has the same chunk for everybody.
        if !frames.iter().filter(|(_, it)| it.header.length > 0).take(SAMPLED_CHUNKS).all(is_own) {
            self.files.report_damage(&segment_path(FOLDER, segment));
            frames.retain(is_own);
        }
        Ok(frames)
    }

    /// Opening the series writes a last segment anew that has lost its end, and so it does a lost
    /// manifest, which alone could tell that whole segments are gone.
    fn list_what_opening_hides(&self, was_open: bool) -> Result<()> {
        let path = Manifest::<Progress>::path(FOLDER);
        let doubt = || self.losses.add(Loss::Unknown);
        let (manifest, found) = Manifest::<Progress>::read_or_recall(&self.files, FOLDER, doubt)?;
        if was_open || found || self.files.has_damage(&path) {
            let last = Segment::scan(&self.files, &segment_path(FOLDER, manifest.last))?;
            if last.is_cut_short() || !found {
                self.losses.add(Loss::Chunks(self.damaged_segment().unwrap_or(path)));
            }
        }
        self.losses.save()
    }

    fn damaged_segment(&self) -> Option<String> {
        self.files.damaged().into_iter().rfind(|path| path.starts_with("chunks/0"))
    }

    /// Whatever the index has in `segment` besides the chunks that were `found` there is lost.
    pub(super) fn forget_all_but(&self, segment: u32, found: BTreeSet<Digest>) {
        let mut index = self.index.lock();
        let before = index.locations.len();
        index.locations.retain(|digest, at| at.segment != segment || found.contains(digest));
        if index.locations.len() < before {
            self.lose(segment);
        }
    }

    /// Call it with the index locked, so that no eviction finds the chunk gone and the loss unlisted.
    pub(super) fn lose(&self, segment: u32) {
        let path = segment_path(FOLDER, segment);
        self.files.report_damage(&path);
        self.losses.add(Loss::Chunks(path));
    }
}
