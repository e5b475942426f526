//! Taking lost shares off the list of losses (rule S7).
//!
//! A slot comes off once the whole log has it, or once the archive has a sound share of it and the
//! catalogue says so. Before any peer is asked, a *survey* looks for each share in the own stores: a bucket
//! may have outlived the disk, and damage seldom takes everything.

use std::collections::BTreeMap;

use tidelog_core::{Header, Slot};

use super::Chunks;
use crate::{
    Result, Share,
    archive::packs::{FOLDER_SLOTS, Section},
    blocks::Blocks,
    format::Draft,
    log::{Archived, WholeLog},
    losses::Loss,
};

/// The most slots, and about the most bytes, that one piece of maintenance reads.
const SLOTS_AT_ONCE: usize = 4096;
const BYTES_AT_ONCE: u64 = 16_000_000;

/// What a survey has found.
#[derive(Default)]
struct Found {
    /// The slots that need nothing written: empty batches, and shares that are listed already.
    settled: Vec<Slot>,
    /// The spilled shares that the catalogue does not know of, with their sizes.
    unlisted: BTreeMap<Slot, u64>,
    /// The shares that are somewhere else.
    to_copy: BTreeMap<Slot, Share>,
    bytes: u64,
}

impl Chunks {
    /// Counts the lost end of the whole log as lost shares, and takes off the list what the log has.
    pub fn strike_retrieved(&self, log: &WholeLog) -> Result<()> {
        let is_idle = self.losses.look(|lost| lost.shares.is_empty() && lost.log_end == Slot(0));
        if is_idle || self.settings.is_mirror() {
            return Ok(());
        }
        log.while_steady(|| {
            self.losses.add(Loss::Shares(log.len().0..self.losses.look(|lost| lost.log_end).0));
            let kept = log.kept_below();
            self.losses.strike(|lost| {
                lost.log_end = Slot(0);
                lost.shares.remove(0..kept.0);
            });
        })
    }

    /// Looks for the next lost shares in the own stores, and says whether to call again at once.
    pub fn survey(&self, blocks: &Blocks, log: &WholeLog) -> Result<bool> {
        // Adopting gives thinned slots back without copying them.
        let is_adopting = log.download_limit() == Some(log.len());
        let Some(first) = self.losses.to_survey().filter(|_| !is_adopting) else {
            return Ok(false);
        };
        let (mut found, mut next) = (Found::default(), first);
        for _ in 0..SLOTS_AT_ONCE {
            let from = next.max(log.len());
            let owed = self.losses.look(|lost| lost.shares.first_within(from.0..u64::MAX));
            let Some(slot) = owed.map(|run| Slot(run.start)) else { break };
            let Some(full) = blocks.containing(slot)? else { break };
            if let Some(header) = full.header(slot) {
                self.look_for(slot, header, &mut found)?;
            }
            next = slot.next();
            if found.bytes >= BYTES_AT_ONCE {
                break;
            }
        }
        self.list(&found.unlisted)?;
        self.strike(found.settled.iter().chain(found.unlisted.keys()));
        self.restore(found.to_copy)?;
        self.losses.surveyed(first..next);
        Ok(next > first)
    }

    fn look_for(&self, slot: Slot, header: &Header, found: &mut Found) -> Result<()> {
        if header.length == 0 {
            found.settled.push(slot);
        } else if let Some(share) = self.find_spilled(slot, Some(header))? {
            found.bytes += Draft::size_of(&share);
            match self.catalogue.last_within(slot.0..slot.next().0)? {
                Some(_) => found.settled.push(slot),
                None => _ = found.unlisted.insert(slot, Draft::size_of(&share)),
            }
        } else if let Some(share) = self.share_elsewhere(slot, header)? {
            found.bytes += Draft::size_of(&share);
            found.to_copy.insert(slot, share);
        }
        Ok(())
    }

    /// The share from the chunk store, or from an archived slot that the whole log has not adopted.
    fn share_elsewhere(&self, slot: Slot, header: &Header) -> Result<Option<Share>> {
        // If it cannot be read now, a second copy from a peer does no harm.
        if let Ok(Some(chunk)) = self.get(&header.digest()) {
            return Ok(Some(Share::own(*header, self.settings.me, chunk)));
        }
        let is_good = |it: &Archived| it.header() == header && it.is_sound(&self.settings);
        let archived = self.packs.find_such(Section::Log, slot, is_good)?;
        Ok(archived.map(|archived| archived.into_share(&self.settings)))
    }

    /// Adds shares that are in the archive to the catalogue, as if those of each folder were one pack.
    fn list(&self, shares: &BTreeMap<Slot, u64>) -> Result<()> {
        let slots = Vec::from_iter(shares.keys().copied());
        let folders = slots.chunk_by(|this, next| this.0 / FOLDER_SLOTS == next.0 / FOLDER_SLOTS);
        let pack =
            |slots: &[Slot]| (slots[slots.len() - 1], slots.iter().map(|it| shares[it]).sum());
        self.catalogue.add(&slots, &folders.map(pack).collect())
    }

    /// Keeps those of the `shares` that are lost, durably, and takes them off the list.
    pub fn restore(&self, mut shares: BTreeMap<Slot, Share>) -> Result<()> {
        shares.retain(|slot, _| self.is_owed(*slot));
        if !shares.is_empty() {
            let _alone = self.sweeping.lock();
            self.put_spilled(&shares)?;
            self.strike(shares.keys());
        }
        Ok(())
    }

    pub fn is_owed(&self, slot: Slot) -> bool {
        self.losses.look(|lost| lost.shares.contains(&slot.0))
    }

    /// Whether the archive has been given a share of `slot` since the last loss.
    pub(super) fn is_restored(&self, slot: Slot) -> Result<bool> {
        let is_struck = self.losses.look(|it| slot < it.restore_to && !it.shares.contains(&slot.0));
        Ok(is_struck && self.catalogue.last_within(slot.0..slot.next().0)?.is_some())
    }

    fn strike<'a>(&self, slots: impl Iterator<Item = &'a Slot>) {
        self.losses.strike(|lost| slots.for_each(|slot| lost.shares.remove(slot.0..slot.next().0)));
    }
}
