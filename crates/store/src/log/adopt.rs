//! Growing the log over the slots that its archive has kept through the loss of the disk (rule S10).
//!
//! The archive holds each thinned slot with its leaf, so such a slot need be neither downloaded nor
//! uploaded again. It is **adopted** once it has been held against its block and its [tag](super::vouched).
//! Whatever is missing or fails is left to retrieval, and adopting goes on behind it.

use std::ops::Range;

use tidelog_core::Slot;

use super::{Archived, WholeLog};
use crate::{Blocks, Result, Turns, format::Draft, reserve::Reserve};

/// The most slots that one piece of maintenance reads.
const SLOTS_AT_ONCE: u64 = 4096;
/// About the most that one piece of maintenance holds in memory.
const BYTES_AT_ONCE: u64 = 16_000_000;
/// Each gap costs a wait for retrieval and a thinning. So fewer slots and bytes than these between two gaps are downloaded too.
const SHORTEST_RUN: (u64, u64) = (256, 4_000_000);
/// That is not done until there have been so many gaps.
const FEW_GAPS: u32 = 4;

/// What the archive has of one slot.
#[allow(clippy::large_enum_variant, reason = "the large one is the usual one")]
enum Kept {
    Sound(Archived),
    Useless,
    /// That cannot be told before the slot's block is fetched.
    Unknown,
}

impl WholeLog {
    /// The slot before which retrieval should stop, because the archive may give it for nothing.
    pub fn download_end(&self) -> Option<Slot> {
        let has_failed = self.adoption.lock().has_failed;
        self.left_to_adopt().filter(|_| !has_failed).map(|left| left.start)
    }

    /// Where the slots end that the log is adopting, unless it must first download more slots than it then adopts.
    pub(crate) fn adoption_end(&self) -> Slot {
        let len = self.len();
        let end = self.adoption.lock().left.end;
        let is_near = |start: &Slot| start.minus(len.0) <= end.minus(start.0);
        self.download_end().filter(is_near).map_or(Slot(0), |_| end)
    }

    /// How far the log must download for that, even at a validator that only votes.
    pub(crate) fn gap_end(&self) -> Slot {
        let resumes_at = self.adoption.lock().resumes_at;
        resumes_at.min(self.adoption_end())
    }

    /// Has the log adopt what it lacks of the slots below `end`, where its packs end. Without a budget it does not, since
    /// the operator then wants every batch on the disk.
    pub(crate) fn adopt_below(&self, end: Slot) {
        self.archive_end.get_or_init(|| end);
        // An earlier disk has put these, perhaps as leaves beside shards that have since left.
        self.doubt_copy(self.len().0..end.0);
        if self.settings.log_budget.is_some() {
            self.adoption.lock().left = Slot(0)..end;
        }
    }

    fn left_to_adopt(&self) -> Option<Range<Slot>> {
        let left = self.adoption.lock().left.clone();
        Some(left.start.max(self.len())..left.end).filter(|left| !left.is_empty())
    }

    /// Adopts the next slots if the archive has them, and says whether to call again at once.
    pub(crate) fn adopt(
        &self,
        blocks: &Blocks,
        reserve: &Reserve,
        turns: &mut dyn Turns,
    ) -> Result<bool> {
        let Some(left) = self.left_to_adopt() else { return Ok(false) };
        let slots = left.start..left.end.min(left.start.plus(SLOTS_AT_ONCE));
        let mut outcome = Ok(false);
        if slots.start <= self.len() {
            // Retrieval is waiting for these slots, so a pause would help nobody.
            outcome = self.adopt_some(slots, blocks, reserve);
        } else if turns.is_open() {
            turns.take(&mut || outcome = self.adopt_some(slots.clone(), blocks, reserve));
        } else {
            return Ok(false);
        }
        self.adoption.lock().has_failed = outcome.is_err();
        outcome
    }

    fn adopt_some(&self, slots: Range<Slot>, blocks: &Blocks, reserve: &Reserve) -> Result<bool> {
        let first = slots.start;
        match self.kept(first, blocks)? {
            Kept::Unknown => return Ok(false),
            Kept::Useless => return self.pass_over_useless(slots, blocks).map(|()| true),
            Kept::Sound(_) if first > self.len() => {
                self.adoption.lock().resumes_at = first;
                return Ok(false);
            }
            Kept::Sound(_) => {}
        }
        // All slots on the disk come after those in the archive, so what was downloaded moves there first.
        // So does the first segment even if it is empty, since the rows of adopted slots name it.
        let has_first_segment = self.extent.lock().first_segment == 0;
        if has_first_segment || self.thinned_below() < first {
            return self.thin_oldest(reserve).map(|()| true);
        }
        let (mut sound, mut bytes) = (Vec::new(), 0);
        for slot in (first.0..slots.end.0).map(Slot) {
            let Kept::Sound(archived) = self.kept(slot, blocks)? else { break };
            bytes += Draft::size_of(&archived);
            sound.push(archived);
            if bytes >= BYTES_AT_ONCE {
                break;
            }
        }
        self.write(|appender| appender.adopt(self, first, &sound))?;
        Ok(true)
    }

    /// Leaves the useless slots at the start of `slots` to retrieval, with any short runs between them.
    fn pass_over_useless(&self, slots: Range<Slot>, blocks: &Blocks) -> Result<()> {
        let has_many_gaps = self.adoption.lock().gaps >= FEW_GAPS;
        let (mut next, mut bytes) = (slots.start, 0);
        for slot in (slots.start.0..slots.end.0).map(Slot) {
            match self.kept(slot, blocks)? {
                Kept::Useless => (next, bytes) = (slot.next(), 0),
                Kept::Sound(archived) if has_many_gaps => bytes += Draft::size_of(&archived),
                Kept::Sound(_) | Kept::Unknown => break,
            }
            if slot >= next.plus(SHORTEST_RUN.0) || bytes >= SHORTEST_RUN.1 {
                break;
            }
        }
        let mut adoption = self.adoption.lock();
        (adoption.left.start, adoption.gaps) = (next, adoption.gaps + 1);
        Ok(())
    }

    fn kept(&self, slot: Slot, blocks: &Blocks) -> Result<Kept> {
        let Some(block) = blocks.containing(slot)? else { return Ok(Kept::Unknown) };
        let archived = self.tagged_copy(slot, |it| block.header(slot) == Some(it.header()))?;
        Ok(archived.map_or(Kept::Useless, Kept::Sound))
    }
}
