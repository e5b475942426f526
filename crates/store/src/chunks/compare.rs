//! Holding the chunk store against the [footprint](super::footprint) that the journal has of it.

use tidelog_core::BlockNumber;

use super::{Chunks, FOLDER, Footprint, Index};
use crate::{
    Result,
    format::{Manifest, segment_path},
    losses::Loss,
};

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
