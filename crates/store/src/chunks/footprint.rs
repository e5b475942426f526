//! Telling the chunk store's own files from old copies, and from those of other disks (rule S5).
//!
//! Such a file is flawless by itself. So the journal keeps how long each segment was and a sum of what
//! was in it, and the manifest keeps the same of the segment that was evicted last.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidelog_core::codec;

use super::Stored;
use crate::format::{Location, default_if_absent};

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

    pub fn sum_below(&self, end: u64) -> u32 {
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
