//! Freeing the oldest segment of the chunk store without dropping anything that was vouched for.
//!
//! | its batch is | the chunk is |
//! | --- | --- |
//! | void | deleted |
//! | clean and in the whole log | deleted: encoding the batch gives it back |
//! | ordered, and unclean or not yet retrieved | spilled to the archive |
//! | not known to be ordered | copied to the newest segment; lane quotas bound these |

use std::collections::BTreeMap;

use tidelog_core::{BlockNumber, Slot};

use super::{
    Chunks, FOLDER, Progress, Stored,
    fate::{Fate, fates},
};
use crate::{
    Result,
    archive::{name::PackName, packs::Packs},
    blocks::Blocks,
    format::{Location, Series},
    log::WholeLog,
    reserve::Reserve,
};

/// Evictions in a row that freed nothing. Once they have gone round the whole store, another is
/// pointless until a new block is known.
#[derive(Default)]
pub(super) struct Rounds {
    fruitless: usize,
    blocks: (Option<BlockNumber>, Option<BlockNumber>),
}

/// What the last eviction has put in the archive, if it failed after that. The next need not upload it again.
#[derive(Default)]
pub(super) struct Uploaded {
    slots: Vec<Slot>,
    packs: Vec<PackName>,
}

impl Chunks {
    /// Evicts the oldest segment if the store is crowded, and says whether it did.
    pub fn evict(
        &self,
        blocks: &Blocks,
        log: &WholeLog,
        packs: &Packs,
        reserve: &Reserve,
    ) -> Result<bool> {
        let mut rounds = self.rounds.lock();
        let known = (blocks.newest_number(), blocks.first_gap().map(|gap| gap.start));
        if rounds.blocks != known {
            *rounds = Rounds { fruitless: 0, blocks: known };
        }
        if !self.is_crowded() || rounds.fruitless >= self.index.lock().charges.len() {
            return Ok(false);
        }
        let frees_some = self.evict_oldest(blocks, packs, reserve, |slot| log.can_encode(slot))?;
        rounds.fruitless = if frees_some { 0 } else { rounds.fruitless + 1 };
        Ok(true)
    }

    /// Evicts the oldest segment, drops the chunks of the slots that are `needless`, and says whether
    /// that has freed any room.
    pub fn evict_oldest(
        &self,
        blocks: &Blocks,
        packs: &Packs,
        reserve: &Reserve,
        needless: impl Fn(Slot) -> Result<bool>,
    ) -> Result<bool> {
        let segment = self.oldest_closed()?;
        let is_indexed = |(location, stored): &(Location, Stored)| {
            let (digest, index) = (stored.header.digest(), self.index.lock());
            index.locations.get(&digest) == Some(location) && index.has_written(*location, stored)
        };
        let frames = Location::scan(&self.files, FOLDER, segment)?.filter(is_indexed);
        let chunks: Vec<_> = frames.map(|(_, stored)| stored).collect();
        self.forget_all_but(segment, chunks.iter().map(|it| it.header.digest()).collect());
        let held = self.index.lock().charges.get(&segment).copied().unwrap_or(0);

        let (mut copied, mut spilled) = (Vec::new(), BTreeMap::new());
        for (fate, stored) in fates(&chunks, blocks)?.into_iter().zip(chunks) {
            match fate {
                Fate::Void => {}
                Fate::Ordered(slot) if needless(slot)? => {}
                Fate::Ordered(slot) => drop(spilled.insert(slot, stored)),
                Fate::Open(unordered_at) => copied.push(Stored { unordered_at, ..stored }),
            }
        }
        let names = self.spill(spilled, &mut copied, held, packs)?;
        reserve.lend_to(|| {
            packs.spills.add(&names)?;
            let edition = packs.spills.edition();
            self.index.lock().progress.edition = edition;
            self.writer.with(|| self.recover(), |series| self.replace(series, segment, &copied))
        })?;
        *self.uploaded.lock() = Uploaded::default();
        Ok(self.charge_all(&copied) < held)
    }

    /// The oldest segment, which is written no more. The writer may need room to recover, so it is left alone if it can be.
    fn oldest_closed(&self) -> Result<u32> {
        match self.segments() {
            segments if segments.start + 1 < segments.end => Ok(segments.start as u32),
            _ => self.writer.with(|| self.recover(), Series::close_first),
        }
    }

    /// Returns the packs that it has made. Copying stands in for the archive in two cases: a few chunks are not worth waiting
    /// for it, and an archive that is down should not hold up deleting a quarter of what the segment has `held`.
    fn spill(
        &self,
        chunks: BTreeMap<Slot, Stored>,
        copied: &mut Vec<Stored>,
        held: u64,
        packs: &Packs,
    ) -> Result<Vec<PackName>> {
        let (mut uploaded, slots) = (self.uploaded.lock(), Vec::from_iter(chunks.keys().copied()));
        let to_keep = self.charge_all(chunks.values().chain(&*copied));
        if to_keep > self.budget.segment_bytes / 4 && uploaded.slots != slots {
            match packs.put_spilled(&chunks) {
                Ok(packs) => *uploaded = Uploaded { slots: slots.clone(), packs },
                Err(error) if to_keep > held.min(self.budget.segment_bytes) / 4 * 3 => {
                    return Err(error);
                }
                Err(_) => {}
            }
        }
        if uploaded.slots == slots {
            return Ok(uploaded.packs.clone());
        }
        copied.extend(chunks.into_values());
        Ok(Vec::new())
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
        self.losses.save()?;
        let mut index = self.index.lock();
        index.locations.retain(|_, location| location.segment != segment);
        let evicted = index.written.get(&segment).map(|it| it.size_and_sum());
        series.manifest.state = Progress { evicted, ..index.progress };
        drop(index);
        series.delete_first()?;
        self.index.lock().remove_segment(segment);
        Ok(())
    }
}
