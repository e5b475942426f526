//! Finding out what the chunk store holds, and listing what it should hold and does not.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidelog_core::Digest;

use super::{Chunks, FOLDER, Progress, Stored, zero_if_absent};
use crate::{
    Result,
    format::{Location, Manifest, Segment, Series, segment_path},
    losses::Loss,
};

/// What the journal keeps of the chunk store, so that an old copy of that shows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Footprint {
    /// How many bytes of each segment were synced, by its number.
    pub sizes: BTreeMap<u32, u64>,
    /// The newest block as of which it has held a chunk. That is lower in the chunk store of an earlier disk,
    /// however many and long its segments are.
    #[serde(deserialize_with = "zero_if_absent")]
    pub newest_block: u64,
}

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
        if known.is_none() {
            self.index.lock().progress = series.manifest.state;
        }
        for segment in known.unwrap_or(0).clamp(first, last)..=last {
            let frames = Location::scan::<Stored>(&self.files, FOLDER, segment)?;
            let frames = frames.inspect(|(_, stored)| self.index.lock().note_block(stored));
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
        if known.is_none()
            && let Some(path) = self.damaged_segment().filter(|_| self.losses.chunk_losses() == 0)
        {
            self.losses.add(Loss::Chunks(path));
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

    /// Its footprint, with the sizes of the segments from `first` on.
    pub fn footprint(&self, first: u32) -> Footprint {
        let index = self.index.lock();
        let sizes = index.sizes.range(first..).map(|(segment, size)| (*segment, *size)).collect();
        Footprint { sizes, newest_block: index.progress.newest_block }
    }

    /// Lists a loss if a segment is shorter or the store older than the journal says. An old copy of a segment or of the
    /// manifest is flawless by itself, so nothing else can tell that one has been put back.
    pub fn compare_footprint(&self, journaled: &Footprint) -> Result<()> {
        let Footprint { sizes, newest_block } = self.footprint(0);
        let first = sizes.keys().next().copied().unwrap_or(0);
        let shorter = journaled.sizes.range(first..).find(|(it, size)| sizes.get(it) < Some(size));
        let older = sizes.last_key_value().filter(|_| newest_block < journaled.newest_block);
        if let Some((segment, _)) = shorter.or(older) {
            if self.losses.look(|lost| lost.chunks.is_none()) {
                self.lose(*segment);
            }
            self.files.report_damage(&segment_path(FOLDER, *segment));
        }
        self.losses.save()
    }
}
