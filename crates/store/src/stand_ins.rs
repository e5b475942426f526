//! Making up for the lost chunk of an unclean batch (rule S7).
//!
//! No bytes code to the chunks of such a batch, so a lost one cannot be made again. But any k of them
//! are enough to judge it. So the validator keeps k as a **stand-in** for its own. That goes among the
//! spilled chunks, and like them is catalogued, scrubbed, and deleted once its slot is released.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidelog_core::{Chunk, Header, Slot, Thresholds, ValidatorId};

use crate::{
    Held, Judged, LogEntry, Result, Store, archive::packs::Section, chunks::Stored, format::Draft,
};

/// How many lost chunks one piece of maintenance looks at.
const SLOTS_AT_ONCE: usize = 4096;
/// How many of those may be of unclean batches, each of which costs a few reads.
const UNCLEAN_AT_ONCE: usize = 64;
/// About the most that one piece of maintenance holds in memory.
const BYTES_AT_ONCE: u64 = 16_000_000;

/// A frame among the spilled chunks. It begins like the others, so that it can be told from them.
#[derive(Serialize, Deserialize)]
pub(crate) struct StandIn {
    mark: Stored,
    chunks: Vec<(ValidatorId, Chunk)>,
}

impl StandIn {
    /// The stand-in that `entry` gives, if it was judged by chunks.
    fn of(entry: &LogEntry) -> Option<Self> {
        let mark = Stored::stand_in(entry.header);
        (!entry.chunks.is_empty()).then(|| Self { mark, chunks: entry.chunks.clone() })
    }

    /// Whether it has the true chunks of k holders with both paths, and no others.
    pub fn is_sound(&self, thresholds: Thresholds) -> bool {
        let holders = self.chunks.iter().cloned().map(|(holder, chunk)| {
            chunk.has_both_paths(thresholds, &self.mark.header, holder).then_some(holder)
        });
        holders.collect::<Option<BTreeSet<_>>>().is_some_and(|it| it.len() >= thresholds.k)
    }
}

/// Some unclean slots whose chunks are lost, and that have no stand-in yet.
#[derive(Default)]
pub(crate) struct Wanted(Mutex<Vec<Slot>>);

impl Store {
    /// The k chunks that stand in for its own of the unclean batch at `slot`, or none.
    pub fn stand_in(&self, slot: Slot) -> Result<Vec<(ValidatorId, Chunk)>> {
        // Before the block is back, the peer that asks is left to tell whether they are of its batch.
        let ordered = self.ordered_header(slot).ok().flatten();
        let found = self.packs.find_map(Section::Spilled, slot, |it: StandIn| {
            ordered.is_none_or(|header| header == it.mark.header).then_some(it.chunks)
        })?;
        Ok(found.unwrap_or_default())
    }

    /// Some of the unclean slots for which it needs k chunks. It waits for no disk.
    pub fn wanted_stand_ins(&self) -> Vec<Slot> {
        self.wanted_stand_ins.0.lock().clone()
    }

    /// Keeps the chunks of those `entries` whose stand-ins are wanted.
    pub fn keep_stand_ins(&self, entries: &[LogEntry]) -> Result<()> {
        let wanted = self.wanted_stand_ins();
        let entries = entries.iter().filter(|entry| wanted.contains(&entry.leaf.slot));
        let stand_ins = entries.filter_map(|entry| Some((entry.leaf.slot, StandIn::of(entry)?)));
        self.packs.put(Section::Spilled, &stand_ins.collect())
    }

    /// Makes the wanted stand-ins that the whole log can give, and says whether there were any.
    pub(crate) fn make_stand_ins(&self) -> Result<bool> {
        let (mut made, mut bytes) = (BTreeMap::new(), 0);
        for slot in self.wanted_stand_ins() {
            if bytes < BYTES_AT_ONCE
                && let Some(Held::Whole(entry)) = self.log().read(slot)?
                && let Some(stand_in) = StandIn::of(&entry)
            {
                bytes += Draft::size_of(&stand_in);
                made.insert(slot, stand_in);
            }
        }
        self.packs.put(Section::Spilled, &made)?;
        Ok(!made.is_empty())
    }

    /// Takes the lost chunks that have been made up for off the list of losses, and says whether there
    /// were any. It notes the stand-ins that are still wanted.
    pub(crate) fn strike_made_up_chunks(&self) -> Result<bool> {
        let (log, released) = (self.log(), self.released());
        self.losses.strike(|lost| lost.spilled.remove(0..released.0));
        let lost = self.losses.look(|lost| lost.spilled.clone());
        let slots = lost.iter().cloned().flatten().map(Slot).take_while(|slot| *slot < log.len());

        let (mut wanted, mut unclean, mut struck_any) = (Vec::new(), 0, false);
        for slot in slots.take(SLOTS_AT_ONCE) {
            let is_unclean = matches!(log.judged(slot)?, Some(Judged::Mended | Judged::Invalid));
            let is_covered = if is_unclean { self.is_covered(slot).ok() } else { Some(false) };
            if log.can_encode(slot)? || is_covered == Some(true) {
                self.losses.strike(|lost| lost.spilled.remove(slot.0..slot.next().0));
                struck_any = true;
            } else if is_unclean && is_covered.is_some() {
                // A stand-in that cannot be read now is not wanted again, or it would be made without end.
                wanted.push(slot);
            }
            unclean += usize::from(is_unclean);
            if unclean >= UNCLEAN_AT_ONCE {
                break;
            }
        }
        *self.wanted_stand_ins.0.lock() = wanted;
        Ok(struck_any)
    }

    /// Whether it keeps its own chunk of the batch at `slot`, or a stand-in, or needs neither.
    pub(crate) fn is_covered(&self, slot: Slot) -> Result<bool> {
        let Some(header) = self.ordered_header(slot)? else { return Ok(false) };
        Ok(self.packs.rely_on_spilled(slot, |it: &Stored| it.header == header)?
            || header.length == 0
            || self.chunks.get(&header.digest())?.is_some())
    }

    fn ordered_header(&self, slot: Slot) -> Result<Option<Header>> {
        Ok(self.blocks().containing(slot)?.and_then(|full| full.header(slot).copied()))
    }
}
