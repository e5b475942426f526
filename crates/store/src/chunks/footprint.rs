//! Telling the chunk store's own files from old copies, and from those of other disks (rule S5).
//!
//! Such a file is flawless by itself. So the journal keeps how long each segment was and a sum of what
//! was in it, and the manifest keeps the same of the segment that was evicted last.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidelog_core::{BlockNumber, codec};

use super::{Chunks, FOLDER, Index, Stored, default_if_absent};
use crate::{
    Result,
    format::{Location, Manifest, segment_path},
    losses::Loss,
};

/// What the journal keeps of the chunk store.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Footprint {
    /// How many bytes of each segment were synced, by its number.
    pub sizes: BTreeMap<u32, u64>,
    /// The newest block as of which it has held a chunk. That is lower in the chunk store of an earlier disk,
    /// however many and long its segments are.
    #[serde(deserialize_with = "default_if_absent")]
    pub newest_block: u64,
    /// The sum of the chunks in those bytes.
    #[serde(deserialize_with = "default_if_absent")]
    pub sums: BTreeMap<u32, u32>,
}

impl Footprint {
    /// Takes in what has changed since.
    pub fn extend(&mut self, grown: Self) {
        self.sizes.extend(grown.sizes);
        self.sums.extend(grown.sums);
        self.newest_block = grown.newest_block;
    }

    /// Keeps only the segments that `keeps` wants, given their numbers and sizes.
    pub fn retain(&mut self, keeps: impl Fn(u32, u64) -> bool) {
        self.sizes.retain(|segment, size| keeps(*segment, *size));
        self.sums.retain(|segment, _| self.sizes.contains_key(segment));
    }
}

/// What was written to one segment.
#[derive(Default)]
pub(super) struct Written {
    pub size: u64,
    /// Where each chunk begins, and the sum of all chunks up to and with it.
    sums: Vec<(u32, u32)>,
}

impl Written {
    pub fn push(&mut self, at: Location, stored: &Stored) {
        self.size = u64::from(at.offset) + u64::from(at.size);
        self.sums.push((at.offset, add(self.sum(), stored)));
    }

    /// Whether `stored` is what was written `at` that place.
    pub fn has(&self, at: Location, stored: &Stored) -> bool {
        let offset = u64::from(at.offset);
        add(self.sum_below(offset), stored) == self.sum_below(offset + 1)
    }

    pub fn begins_with(&self, earlier: &Self) -> bool {
        self.sums.starts_with(&earlier.sums)
    }

    pub fn size_and_sum(&self) -> (u64, u32) {
        (self.size, self.sum())
    }

    fn sum(&self) -> u32 {
        self.sums.last().map_or(0, |(_, sum)| *sum)
    }

    fn sum_below(&self, end: u64) -> u32 {
        let count = self.sums.partition_point(|(offset, _)| u64::from(*offset) < end);
        self.sums[..count].last().map_or(0, |(_, sum)| *sum)
    }
}

/// The header and the path decide the chunk's data, which need not be read again for this.
fn add(sum: u32, stored: &Stored) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(sum);
    hasher.update(&codec::encode(&(&stored.header, stored.unordered_at, &stored.chunk.path)));
    hasher.finalize()
}

impl Index {
    /// A segment that shows that the chunk store is not the one of which the journal has this footprint.
    fn first_unlike(&self, journaled: &Footprint) -> Option<u32> {
        let (first, last) = self.written.keys().next().zip(self.written.keys().next_back())?;
        let is_like = |segment: &u32, size: u64| {
            self.written.get(segment).is_some_and(|written| {
                let sum = written.sum_below(size);
                written.size >= size && journaled.sums.get(segment).is_none_or(|it| *it == sum)
            })
        };
        let unlike = journaled.sizes.range(first..).find(|(it, size)| !is_like(it, **size));
        let is_older = self.progress.newest_block < journaled.newest_block;
        unlike.map(|(segment, _)| segment).or(is_older.then_some(last)).copied()
    }

    /// Whether the segments before the first were evicted from this store, as far as the journal can tell.
    fn has_true_start(&self, journaled: &Footprint, decided: BlockNumber) -> bool {
        let evicted = self.before_first().zip(journaled.sizes.keys().next_back().copied());
        let Some((segment, last)) = evicted else { return true };
        // Evictions alone can go past all segments that the journal knows, but not past the newest block.
        if segment >= last && self.progress.newest_block > decided.0.max(journaled.newest_block) {
            return false;
        }
        let known = journaled.sizes.get(&segment).zip(journaled.sums.get(&segment));
        known.is_none_or(|(size, sum)| {
            // The journal's last segment may have grown since.
            let fits = |it: (u64, u32)| it == (*size, *sum) || segment == last && it.0 > *size;
            self.progress.evicted.is_some_and(fits)
        })
    }

    fn before_first(&self) -> Option<u32> {
        self.written.keys().next()?.checked_sub(1)
    }
}

impl Chunks {
    /// Its footprint, with the segments from `first` on.
    pub fn footprint(&self, first: u32) -> Footprint {
        let index = self.index.lock();
        // The one that was evicted last may have grown after the journal last heard of it.
        let evicted = index.before_first().filter(|it| *it >= first).zip(index.progress.evicted);
        let held = index.written.range(first..).map(|(segment, it)| (*segment, it.size_and_sum()));
        let (sizes, sums) =
            held.chain(evicted).map(|(it, (size, sum))| ((it, size), (it, sum))).unzip();
        Footprint { sizes, newest_block: index.progress.newest_block, sums }
    }

    /// Lists a loss unless the store has grown from the one that the journal knows. `decided` is the newest block.
    pub fn compare_footprint(&self, journaled: &Footprint, decided: BlockNumber) -> Result<()> {
        let unlike = self.index.lock().first_unlike(journaled);
        if let Some(segment) = unlike {
            if self.losses.look(|lost| lost.chunks.is_none()) {
                self.lose(segment);
            }
            self.files.report_damage(&segment_path(FOLDER, segment));
        }
        let has_true_start = self.index.lock().has_true_start(journaled, decided);
        if !has_true_start && self.losses.look(|lost| lost.chunks.is_none()) {
            let manifest = Manifest::<()>::path(FOLDER);
            self.files.report_damage(&manifest);
            self.losses.add(Loss::Chunks(manifest));
        }
        self.losses.save()
    }
}
