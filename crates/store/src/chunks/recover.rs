//! Finding out what the chunk store holds, and listing what it should hold and does not.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_core::Digest;

use super::{Chunks, FOLDER, Progress, Stored};
use crate::{
    Result,
    format::{Location, Manifest, Segment, Series, segment_path},
    losses::Loss,
};

/// How many bytes of each segment were synced, by its number.
pub(crate) type Sizes = BTreeMap<u32, u64>;

impl Chunks {
    pub fn reopen(&self) -> Result<()> {
        self.index.lock().wanted = 0;
        self.writer.reset(|| self.recover())
    }

    /// Indexes every segment, or after a failed write only those that it may have touched.
    pub(super) fn recover(&self) -> Result<Series<Progress>> {
        let known = self.index.lock().charges.last_key_value().map(|(segment, _)| *segment);
        self.list_what_opening_hides(known.is_some())?;
        let series =
            Series::<Progress>::open_forgetful(&self.files, FOLDER, self.budget.segment_bytes)?;
        let (first, last) = (series.manifest.first, series.manifest.last);
        for segment in known.unwrap_or(0).clamp(first, last)..=last {
            let frames = Location::scan::<Stored>(&self.files, FOLDER, segment)?;
            let found: Vec<_> = frames.map(|(at, stored)| (stored.header.digest(), at)).collect();
            let charges =
                found.iter().map(|(_, location)| self.budget.charge(location.size.into()));
            let size = self.files.size(&segment_path(FOLDER, segment))?;
            let charge = charges.sum::<u64>().max(size);
            if known.is_some() {
                self.forget_all_but(segment, found.iter().map(|(digest, _)| *digest).collect());
            }
            let mut index = self.index.lock();
            index.charges.insert(segment, charge);
            index.sizes.insert(segment, size);
            index.locations.extend(found);
        }
        let indexed = Vec::from_iter(self.index.lock().charges.keys().copied());
        for gone in indexed.into_iter().filter(|segment| !(first..=last).contains(segment)) {
            // An eviction that failed at its very end has emptied it already.
            self.forget_all_but(gone, BTreeSet::new());
            self.index.lock().remove_segment(gone);
        }
        if known.is_none() {
            self.index.lock().progress = series.manifest.state;
            if let Some(path) = self.damaged_segment().filter(|_| self.losses.chunk_losses() == 0) {
                self.losses.add(Loss::Chunks(path));
            }
        }
        self.losses.save()?;
        Ok(series)
    }

    /// Opening the series writes a last segment anew that has lost its end, and so it does a lost
    /// manifest, which alone could tell that whole segments are gone.
    fn list_what_opening_hides(&self, was_open: bool) -> Result<()> {
        let path = Manifest::<Progress>::path(FOLDER);
        let (manifest, found) = Manifest::<Progress>::read(&self.files, FOLDER)?;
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

    /// The sizes of the segments from `first` on, for the journal to keep.
    pub fn sizes(&self, first: u32) -> Sizes {
        self.index.lock().sizes.range(first..).map(|(segment, size)| (*segment, *size)).collect()
    }

    /// Lists a loss if a segment is shorter than the journal says. An old copy of a segment or of the
    /// manifest is flawless by itself, so nothing else can tell that one has been put back.
    pub fn compare_sizes(&self, journaled: &Sizes) -> Result<()> {
        let sizes = self.sizes(0);
        let first = sizes.keys().next().copied().unwrap_or(0);
        let mut journaled = journaled.range(first..);
        if let Some((segment, _)) = journaled.find(|(it, size)| sizes.get(it) < Some(size)) {
            if self.losses.look(|lost| lost.chunks.is_none()) {
                self.lose(*segment);
            }
            self.files.report_damage(&segment_path(FOLDER, *segment));
        }
        self.losses.save()
    }
}
