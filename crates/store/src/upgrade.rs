//! Taking over the lists of spilled packs that earlier releases kept in `spilled/`.
//!
//! Votes promised those chunks, so each name becomes an entry of the catalogue whether the archive
//! still has its pack or not. A list is deleted only once the catalogue is durable, so an upgrade
//! that is cut short is simply done again.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use tidelog_core::Slot;

use crate::{
    Result,
    archive::{
        catalogue::{Catalogue, Heritage},
        name::{PackName, PackPath, Section},
    },
    disk::Files,
    format::{default_if_absent, note},
    losses::{Loss, Losses},
};

const FOLDER: &str = "spilled";
/// The one short list of the releases that kept no list of losses.
pub(crate) const SPILLED_PACKS: &str = "spilled/packs";
const CHUNK_LOSS: &str = "chunks/loss";
/// Later releases had a note for each folder of the archive, and this index of the notes.
pub(crate) const SPILLED_INDEX: &str = "spilled/index";

#[derive(Default, Deserialize)]
struct Index {
    released: Slot,
    edition: u64,
    /// The edition of each folder's note.
    folders: BTreeMap<u64, u64>,
    _is_partial: bool,
    #[serde(deserialize_with = "default_if_absent")]
    accounts_for_all: bool,
}

/// Whether the folder still has the lists of an earlier release.
pub(crate) fn is_due(files: &Files) -> Result<bool> {
    Ok(files.read_whole(SPILLED_PACKS)?.is_some() || files.read_whole(SPILLED_INDEX)?.is_some())
}

pub(crate) fn upgrade(files: &Files, losses: &Losses, catalogue: &Catalogue) -> Result<()> {
    let notes = files.list(FOLDER)?;
    if notes.is_empty() {
        return Ok(());
    }
    let has = |path| files.read_whole(path).map(|file| file.is_some());
    let (has_short_list, has_index) = (has(SPILLED_PACKS)?, has(SPILLED_INDEX)?);
    let (mut names, mut edition, mut heritage) = (BTreeSet::new(), 0, Heritage::default());
    if has_index {
        let index = read_index(files, losses, &mut names)?;
        edition = index.edition;
        heritage = Heritage { released: index.released, has_unlisted: !index.accounts_for_all };
    }
    if has_short_list {
        let released = read_short_list(files, losses, &mut names)?.max(heritage.released);
        // That list ended at 4,096 packs.
        heritage = Heritage { released, has_unlisted: true };
    }
    if has_short_list || has_index {
        losses.save()?;
        let first = |name| PackPath { section: Section::Spilled, name, copy: 1 };
        names.retain(|name| name.last >= heritage.released);
        catalogue.inherit(names.into_iter().map(first).collect(), edition, heritage)?;
        files.remove(CHUNK_LOSS)?;
        // These go first, or the next start would miss the notes that the index names.
        [SPILLED_PACKS, SPILLED_INDEX].into_iter().try_for_each(|path| files.remove(path))?;
        files.sync_folder(FOLDER)?;
    }
    // What cannot be deleted, such as a folder, is in nobody's way.
    notes.iter().for_each(|name| drop(files.remove(&format!("{FOLDER}/{name}"))));
    Ok(())
}

/// If the index or a note is lost or old, nothing says any more which chunks were spilled.
fn read_index(files: &Files, losses: &Losses, names: &mut BTreeSet<PackName>) -> Result<Index> {
    let Some(index) = note::read::<Index>(files, SPILLED_INDEX)? else {
        losses.add(Loss::Chunks(SPILLED_INDEX.into()));
        return Ok(Index { accounts_for_all: true, ..Index::default() });
    };
    for (folder, edition) in &index.folders {
        let path = format!("{FOLDER}/{folder:09}");
        match note::read::<(u64, BTreeSet<PackName>)>(files, &path)? {
            Some((found, listed)) if found >= *edition => names.extend(listed),
            _ => {
                files.report_damage(&path);
                losses.add(Loss::Chunks(path));
            }
        }
    }
    Ok(index)
}

/// Returns the slot below which packs may have been deleted.
fn read_short_list(files: &Files, losses: &Losses, names: &mut BTreeSet<PackName>) -> Result<Slot> {
    if files.size(CHUNK_LOSS)? > 0 {
        let damaged = note::read(files, CHUNK_LOSS)?.unwrap_or(CHUNK_LOSS.to_owned());
        files.report_damage(&damaged);
        losses.add(Loss::Chunks(damaged));
    }
    let list: Option<(Slot, BTreeSet<(Slot, String)>)> = note::read(files, SPILLED_PACKS)?;
    if list.is_none() {
        losses.add(Loss::Chunks(SPILLED_PACKS.into()));
    }
    let (released, packs) = list.unwrap_or_default();
    names.extend(packs.iter().filter_map(|(_, path)| PackName::parse(path)));
    Ok(released)
}
