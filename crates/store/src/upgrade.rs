//! Taking over a folder from a release that kept no list of losses.
//!
//! Such a folder has one short list of its spilled packs, and may have a note of lost chunks. Each is
//! deleted only once its content is durable in its new place, so an upgrade that is cut short is
//! simply done again.

use std::collections::BTreeSet;

use tidelog_core::Slot;

use crate::{
    Result,
    archive::{name::PackName, spills::Spills},
    disk::Files,
    format::note,
    losses::{Loss, Losses},
};

/// A folder that has this file is one to upgrade.
pub(crate) const SPILLED_PACKS: &str = "spilled/packs";
const CHUNK_LOSS: &str = "chunks/loss";

pub(crate) fn upgrade(files: &Files, losses: &Losses, spills: &Spills) -> Result<()> {
    if files.size(SPILLED_PACKS)? == 0 {
        return Ok(());
    }
    if files.size(CHUNK_LOSS)? > 0 {
        let damaged = note::read(files, CHUNK_LOSS)?.unwrap_or(CHUNK_LOSS.to_owned());
        files.report_damage(&damaged);
        losses.add(Loss::Chunks(damaged));
    }
    let list: Option<(Slot, BTreeSet<(Slot, String)>)> = note::read(files, SPILLED_PACKS)?;
    if list.is_none() {
        losses.add(Loss::Chunks(SPILLED_PACKS.into()));
    }
    losses.save()?;
    let (released, packs) = list.unwrap_or_default();
    spills.add(&Vec::from_iter(packs.iter().filter_map(|(_, path)| PackName::parse(path))))?;
    spills.set_released(released)?;
    // The old list ended at 4,096 packs.
    spills.set_partial(true)?;
    spills.set_accounts_for_all(false)?;
    files.remove(CHUNK_LOSS)?;
    files.remove(SPILLED_PACKS)?;
    files.sync_folder("spilled")
}
