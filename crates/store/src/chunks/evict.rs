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
    archive::packs::{Packs, Section},
    blocks::Blocks,
    format::{Location, Series},
    log::WholeLog,
};

/// Evictions in a row that freed nothing. Once they have gone round the whole store, another is
/// pointless until a new block is known.
#[derive(Default)]
pub(super) struct Rounds {
    fruitless: usize,
    blocks: (Option<BlockNumber>, Option<BlockNumber>),
}

impl Chunks {
    /// Evicts the oldest segment if the store is crowded, and says whether it did.
    pub fn evict(&self, blocks: &Blocks, log: &WholeLog, packs: &Packs) -> Result<bool> {
        let mut rounds = self.rounds.lock();
        let known = (blocks.newest_number(), blocks.first_gap().map(|gap| gap.start));
        if rounds.blocks != known {
            *rounds = Rounds { fruitless: 0, blocks: known };
        }
        if !self.is_crowded() || rounds.fruitless >= self.index.lock().charges.len() {
            return Ok(false);
        }
        let frees_some = self.evict_oldest(blocks, packs, |slot| log.can_encode(slot))?;
        rounds.fruitless = if frees_some { 0 } else { rounds.fruitless + 1 };
        Ok(true)
    }

    /// Evicts the oldest segment, drops the chunks of the slots that are `needless`, and says whether
    /// that has freed any room.
    pub fn evict_oldest(
        &self,
        blocks: &Blocks,
        packs: &Packs,
        needless: impl Fn(Slot) -> Result<bool>,
    ) -> Result<bool> {
        let segment = self.writer.with(|| self.recover(), Series::close_first)?;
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
        self.spill(spilled, &mut copied, packs)?;
        let edition = packs.spills.edition();
        self.index.lock().progress.edition = edition;

        let frees_some = self.charge_all(&copied) < held;
        self.writer.with(|| self.recover(), |series| self.replace(series, segment, &copied))?;
        Ok(frees_some)
    }

    /// Copying stands in for the archive where that frees enough: a few chunks are not worth
    /// waiting for it, and an archive that is down should not hold up deleting the others.
    fn spill(
        &self,
        chunks: BTreeMap<Slot, Stored>,
        copied: &mut Vec<Stored>,
        packs: &Packs,
    ) -> Result<()> {
        let to_keep = self.charge_all(chunks.values().chain(&*copied));
        if to_keep > self.budget.segment_bytes / 4 {
            match packs.put(Section::Spilled, &chunks) {
                Ok(()) => return Ok(()),
                Err(error) if to_keep > self.budget.segment_bytes / 4 * 3 => return Err(error),
                Err(_) => {}
            }
        }
        copied.extend(chunks.into_values());
        Ok(())
    }

    /// Deletes `segment` once `copied` are durable elsewhere, and so is the news of any loss in it.
    fn replace(
        &self,
        series: &mut Series<Progress>,
        segment: u32,
        copied: &[Stored],
    ) -> Result<()> {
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
