//! Working off the [shares](crate::share) that the validator owes (rule S7).
//!
//! Each owed slot is on the list of losses, and leaves it only when a share has been read from where it
//! will stay. Maintenance sweeps through those whose blocks it has, from new to old, and then begins
//! again with the newest. A sweep leaves few runs on the list, also while blocks are backfilled from
//! the other end. The slots that neither the whole log, the chunk store nor the archive makes up for
//! are *wanted*. Retrieval fetches their shares, which go to the archive in packs, and each that has
//! come makes room for the next.

use std::{ops::Range, sync::Arc};

use tidelog_core::{Chunk, FullBlock, Header, Slot, ValidatorId, chunk_size};

use crate::{
    Result, Store,
    archive::{
        name::Section,
        upload::{PACK_BYTES, Upload},
    },
    format::{Draft, Runs},
    share::ShareFrame,
    wanted::{BYTES_AT_ONCE, OwedBatch},
};

/// How many slots are wanted at a time, and how many more one step looks at.
const SLOTS_AT_ONCE: usize = 4096;
/// For how many steps shares wait for others to fill their pack. A step takes 100 ms.
const STEPS_TO_FILL_A_PACK: u32 = 20;
/// After so many steps, the archive is searched again for what is still wanted.
const STEPS_BETWEEN_LOOKS: u32 = 50;
/// A validator that downloads leaves so many slots to its download, which would soon fetch them again.
const SLOTS_LEFT_TO_DOWNLOAD: u64 = 4096;

impl Store {
    /// The slots whose shares are to be fetched now, rising. It waits for no disk.
    pub fn wanted_shares(&self) -> Vec<(Slot, Header)> {
        let state = self.restoring.0.lock();
        state.wanted().filter(|(slot, _)| !state.left_to_log.contains(slot)).collect()
    }

    /// The same for a newcomer that copies from its leaver. From the first call on, that includes the slots that the
    /// log is about to download, since the download may need chunks that only leavers have.
    pub fn shares_to_inherit(&self) -> Vec<(Slot, Header)> {
        let mut state = self.restoring.0.lock();
        state.inherits = true;
        state.wanted().collect()
    }

    /// The batch at `slot`, if its share is wanted. It waits for no disk.
    pub fn wanted_batch(&self, slot: Slot) -> Option<OwedBatch> {
        self.restoring.0.lock().wanted.get(&slot).copied()
    }

    /// Takes the share of `slot`, if it is wanted: the own chunk with both paths, or k chunks that give
    /// the verdict. It waits for no disk, and the slot stays owed until maintenance has stored the share.
    pub fn keep_share(&self, slot: Slot, chunks: Vec<(ValidatorId, Chunk)>) {
        let own = self.settings.me.chunk_under(self.sizes().at(slot));
        let mut state = self.restoring.0.lock();
        if state.fetched_bytes < 2 * BYTES_AT_ONCE
            && let Some(OwedBatch { header, .. }) = state.wanted.remove(&slot)
        {
            let frame = ShareFrame::new(own, header, chunks);
            state.fetched_bytes += Draft::size_of(&frame);
            state.fetched.insert(slot, frame);
        }
    }

    /// Puts the fetched shares in the archive, once they fill a pack or no more are coming.
    pub(crate) fn put_fetched_shares(&self) -> Result<bool> {
        let mut state = self.restoring.0.lock();
        state.steps_since_put =
            if state.fetched.is_empty() { 0 } else { state.steps_since_put + 1 };
        let is_due = state.fetched_bytes >= PACK_BYTES
            || state.wanted.is_empty()
            || state.steps_since_put >= STEPS_TO_FILL_A_PACK;
        if state.fetched.is_empty() || !is_due {
            return Ok(false);
        }
        let (frames, bytes) = (state.fetched.clone(), state.fetched_bytes);
        drop(state);
        self.packs.put(&Upload::of(Section::Spilled, &frames))?;
        let mut state = self.restoring.0.lock();
        state.fetched.retain(|slot, _| !frames.contains_key(slot));
        state.put.extend(frames.iter().map(|(slot, frame)| (*slot, frame.header())));
        (state.fetched_bytes, state.steps_since_put) = (state.fetched_bytes - bytes, 0);
        drop(state);
        // If this fails, the review saves it before it relies on a pack.
        self.packs.catalogue.save().map(|_| true)
    }

    /// Takes some owed slots off the list if their shares are there, and says whether there were
    /// any. The others are wanted.
    pub(crate) fn review_owed_shares(&self) -> Result<bool> {
        // This comes first, since the log can grow over blocks that the search has found missing.
        let retrieved = self.log().len();
        self.find_legacy_end()?;
        let excused = self.holdings().excused_below().min(retrieved);
        self.losses.strike(|lost| lost.shares.remove(0..excused.0));
        let mut to_fetch = self.losses.look(|lost| lost.shares.clone());
        let (mut to_inherit, left_to_log) = (to_fetch.clone(), self.left_to_log());
        to_fetch.remove(left_to_log.start.0..left_to_log.end.0);
        to_fetch.iter().for_each(|range| to_inherit.remove(range.clone()));

        let mut state = self.restoring.0.lock();
        let lists = [to_fetch, if state.inherits { to_inherit } else { Default::default() }];
        state.wanted.retain(|slot, _| lists.iter().any(|owed| owed.contains(&slot.0)));
        state.left_to_log = left_to_log;
        state.steps_since_look = (state.steps_since_look + 1) % STEPS_BETWEEN_LOOKS;
        let looks_again = state.steps_since_look == 0;
        let wanted = Vec::from_iter(state.wanted.iter().map(|(slot, it)| (*slot, it.header)));
        let put = std::mem::take(&mut state.put);
        drop(state);

        let holds = |slot, header| self.holdings().holds_share(slot, &header).unwrap_or(false);
        let mut struck_any = false;
        for (slot, header) in put {
            struck_any |= self.strike_share_if(holds(slot, header), slot);
        }
        for (slot, header) in wanted {
            let is_held = self.log().can_encode(slot)? || looks_again && holds(slot, header);
            struck_any |= self.strike_share_if(is_held, slot);
        }
        for (list, mut owed) in lists.into_iter().enumerate() {
            // A slot that no block has given out yet must not hold up the older ones.
            if !owed.is_empty() {
                let newest = self.blocks().newest()?.map_or(Slot(0), |it| it.block.end_slot());
                owed.remove(newest.max(retrieved).0..u64::MAX);
            }
            struck_any |= self.sweep(list, owed)?;
        }
        Ok(struck_any)
    }

    fn strike_share_if(&self, is_held: bool, slot: Slot) -> bool {
        let is_owed = is_held && self.losses.look(|lost| lost.shares.contains(&slot.0));
        if is_owed {
            let edition = self.packs.catalogue.saved_edition();
            self.losses.strike(|lost| {
                lost.shares.remove(slot.0..slot.next().0);
                lost.edition = lost.edition.max(edition);
            });
            self.restoring.0.lock().wanted.remove(&slot);
        }
        is_owed
    }

    /// Looks at the next slots of those that are `owed` on this `list`, while there is room to want
    /// them. Says whether it has struck any off.
    fn sweep(&self, list: usize, mut owed: Runs) -> Result<bool> {
        let sizes = self.sizes();
        let size_of = |slot, header: &Header| chunk_size(sizes.at(slot), header.length) as u64;
        let state = self.restoring.0.lock();
        let (mut count, mut bytes) = (0, 0);
        for (slot, batch) in state.wanted.iter().filter(|(slot, _)| owed.contains(&slot.0)) {
            (count, bytes) = (count + 1, bytes + size_of(*slot, &batch.header));
        }
        let begun = state.wanted.keys().chain(state.fetched.keys()).map(|it| it.0..it.0 + 1);
        begun.for_each(|run| owed.remove(run));
        self.losses.look(|lost| {
            let struck = Vec::from_iter(owed.iter().flat_map(|run| lost.shares.gaps(run)));
            struck.into_iter().for_each(|run| owed.remove(run));
        });
        let mut end = state.reviewed_from[list].unwrap_or(u64::MAX);
        drop(state);

        let (mut block, mut struck_any) = (None::<Arc<FullBlock>>, false);
        while count < SLOTS_AT_ONCE && bytes < BYTES_AT_ONCE {
            let below = owed.overlapping(0..end.max(1)).next_back().filter(|run| run.start < end);
            let next = below.map(|run| run.end.min(end)).or(owed.last().map(|run| run.end));
            let Some(slot) = next.map(|end| Slot(end - 1)) else { break };
            owed.remove(slot.0..slot.next().0);
            (end, count) = (slot.0, count + 1);
            if self.strike_share_if(self.log().can_encode(slot)?, slot) {
                struck_any = true;
                continue;
            }
            if !block.as_ref().is_some_and(|full| full.block.contains(slot)) {
                block = self.blocks().containing(slot)?;
            }
            let Some(batch) = block.as_ref().and_then(|full| OwedBatch::of(full, slot)) else {
                // What the log has of these slots is looked at when their blocks are back.
                owed.remove(self.blocks().held_end_before(slot)?.0..slot.next().0);
                count -= 1;
                continue;
            };
            bytes += size_of(slot, &batch.header);
            match self.holdings().holds_share(slot, &batch.header) {
                Ok(false) => _ = self.restoring.0.lock().wanted.insert(slot, batch),
                // A share that cannot be read now is not wanted again, or it would be fetched
                // without end.
                held => struck_any |= self.strike_share_if(held.is_ok(), slot),
            }
        }
        self.restoring.0.lock().reviewed_from[list] = (!owed.is_empty()).then_some(end);
        Ok(struck_any)
    }

    /// The slots that the whole log is about to download or adopt. A clean one then needs no other share.
    fn left_to_log(&self) -> Range<Slot> {
        let (log, must_reach) = (self.log(), self.must_retrieve_below());
        let len = log.len();
        let downloaded = if self.is_vote_only() { len } else { len.plus(SLOTS_LEFT_TO_DOWNLOAD) };
        len..must_reach.max(downloaded).max(log.adoption_end())
    }
}
