//! Working off the [shares](crate::share) that the validator owes (rule S7).
//!
//! Each owed slot is on the list of losses, and leaves it only when a share has been read from where it
//! will stay. Maintenance goes through the newest of them: those are the likeliest to be
//! asked for, and their blocks are the first to be back. Those that neither the whole log, the chunk
//! store nor the archive makes up for are *wanted*. Retrieval fetches them, and they go to the
//! archive in packs.

use std::{ops::Range, sync::Arc};

use tidelog_core::{Chunk, FullBlock, Header, Slot, ValidatorId, chunk_size};

use crate::{
    Result, Store,
    archive::{
        name::Section,
        upload::{PACK_BYTES, Upload},
    },
    format::Draft,
    share::ShareFrame,
    wanted::BYTES_AT_ONCE,
};

/// How many owed slots are worked on at a time.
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

    /// Takes the share of `slot`, if it is wanted: the own chunk with both paths, or k chunks that give
    /// the verdict. It waits for no disk, and the slot stays owed until maintenance has stored the share.
    pub fn keep_share(&self, slot: Slot, chunks: Vec<(ValidatorId, Chunk)>) {
        let own = self.settings.me.chunk_under(self.sizes().at(slot));
        let mut state = self.restoring.0.lock();
        if state.fetched_bytes < 2 * BYTES_AT_ONCE
            && let Some(header) = state.wanted.remove(&slot)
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
        (state.fetched_bytes, state.steps_since_put) = (state.fetched_bytes - bytes, 0);
        drop(state);
        // If this fails, the review saves it before it relies on a pack.
        self.packs.catalogue.save().map(|_| true)
    }

    /// Takes the newest owed slots off the list if their shares are there, and says whether there were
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
        drop(state);

        // A slot that no block has given out yet must not hold up the older ones.
        let end = self.blocks().newest()?.map_or(Slot(0), |it| it.block.end_slot()).max(retrieved);
        lists.iter().try_fold(false, |struck_any, owed| {
            let newest_first = owed.iter().flat_map(|run| run.start..run.end.min(end.0)).rev();
            Ok(self.review(newest_first.map(Slot), looks_again)? || struck_any)
        })
    }

    fn review(&self, owed: impl Iterator<Item = Slot>, looks_again: bool) -> Result<bool> {
        let (mut block, mut bytes, mut struck_any) = (None::<Arc<FullBlock>>, 0, false);
        for slot in owed.take(SLOTS_AT_ONCE) {
            let mut has_share = self.log().can_encode(slot)?;
            if !has_share {
                if !block.as_ref().is_some_and(|full| full.block.contains(slot)) {
                    block = self.blocks().containing(slot)?;
                }
                let Some(header) = block.as_ref().and_then(|full| full.header(slot)) else { break };
                has_share = self.look_for_share(slot, header, looks_again);
                bytes += chunk_size(self.sizes().at(slot), header.length) as u64;
            }
            if has_share {
                let edition = self.packs.catalogue.saved_edition();
                self.losses.strike(|lost| {
                    lost.shares.remove(slot.0..slot.next().0);
                    lost.edition = lost.edition.max(edition);
                });
                self.restoring.0.lock().wanted.remove(&slot);
                struck_any = true;
            }
            if bytes >= BYTES_AT_ONCE {
                break;
            }
        }
        Ok(struck_any)
    }

    /// Whether the share of `slot` is stored. If it surely is not, it is wanted.
    fn look_for_share(&self, slot: Slot, header: &Header, looks_again: bool) -> bool {
        let state = self.restoring.0.lock();
        let was_wanted = state.wanted.contains_key(&slot);
        if state.fetched.contains_key(&slot) || was_wanted && !looks_again {
            return false;
        }
        drop(state);
        let held = self.holdings().holds_share(slot, header);
        // A share that cannot be read now is not wanted again, or it would be fetched without end.
        if !was_wanted && matches!(held, Ok(false)) {
            self.restoring.0.lock().wanted.insert(slot, *header);
        }
        held.unwrap_or(false)
    }

    /// The slots that the whole log is about to download or adopt. A clean one then needs no other share.
    fn left_to_log(&self) -> Range<Slot> {
        let (log, must_reach) = (self.log(), self.must_retrieve_below());
        let len = log.len();
        let downloaded = if self.is_vote_only() { len } else { len.plus(SLOTS_LEFT_TO_DOWNLOAD) };
        len..must_reach.max(downloaded).max(log.adoption_end())
    }
}
