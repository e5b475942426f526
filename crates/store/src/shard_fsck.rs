//! Verifying a stopped shard's data and archive (rule U8).
//!
//! A shard does not know which slots it should have, so this finds only damage to those that it
//! lists. Its coordinator has whatever it does not list fetched again.

use std::sync::Arc;

use serde::Serialize;
use tidelog_core::Slot;

use crate::{
    Archive, Disk, Opening, Result, ShardStore,
    archive::catalogue,
    disk::{Files, ScratchDisk},
    losses, owner,
};

/// How many slots are listed at a time.
const LISTED_SLOTS: usize = 4096;

/// What [`fsck_shard`] found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ShardInspection {
    /// How many slots it holds intact.
    pub slots: u64,
    /// The slots that it lists, and that are gone or fail their check, on the disk or in the archive.
    pub damaged_slots: Vec<Slot>,
    /// Some of the files that are gone, or do not hold what was written to them.
    pub damaged_files: Vec<String>,
}

/// Reads and checks every batch that a shard lists. `progress` hears which slot it has come to, and
/// where they end. Nothing is changed, unless it `forgets` the damaged slots, so that the shard no
/// longer lists them. It fails if a file or the archive cannot be read.
pub fn fsck_shard(
    disk: Arc<dyn Disk>,
    archive: Arc<dyn Archive>,
    (opening, forgets): (Opening, bool),
    mut progress: impl FnMut(Slot, Slot),
) -> Result<ShardInspection> {
    let (me, sizes) = (opening.settings.me, opening.sizes.clone());
    let disk = if forgets { disk } else { Arc::new(ScratchDisk::over(disk)) };
    let missing = missing_files(&Files::new(disk.clone()))?;
    // Only a start raises the format.
    let store = ShardStore::open_with(disk.clone(), archive, opening, |_, _| Ok(()))?;
    let (mut report, mut next) = (ShardInspection::default(), Slot(0));
    while let leaves @ [.., last] = &store.leaves(next..Slot(u64::MAX), LISTED_SLOTS)?[..] {
        let lost_copies = store.lost_copies(leaves)?;
        for leaf in leaves {
            match store.read(leaf.slot)? {
                _ if lost_copies.contains(&leaf.slot) => report.damaged_slots.push(leaf.slot),
                Some(entry) if entry.is_sound(me, &sizes) => report.slots += 1,
                _ => report.damaged_slots.push(leaf.slot),
            }
        }
        next = last.slot.next();
        progress(next, store.end());
    }
    report.damaged_files = store.health().damaged_files;
    if report.damaged_slots.is_empty() {
        // No object is ever deleted, so such a pack would fail every check to come.
        report.damaged_files.retain(|file| !store.has_given_up(file));
    }
    report.damaged_files.extend(missing);
    if forgets {
        store.fill_gaps()?;
        // This saves the catalogue without the packs that have failed.
        store.maintain()?;
        store.survey()?;
        // Without its note, a segment is scanned at the next start, which lists only intact frames.
        let files = Files::new(disk);
        for segment in files.list("slots")? {
            files.remove(&format!("leaves/{segment}"))?;
        }
    }
    Ok(report)
}

/// The files that a shard writes before its first segment, and that are gone. An opening would take
/// it for a new shard, and write them anew.
fn missing_files(files: &Files) -> Result<Vec<String>> {
    let mut missing = Vec::new();
    if !files.list("slots")?.is_empty() {
        for path in [owner::PATH, losses::PATH, catalogue::ROOT] {
            missing.extend(files.read_whole(path)?.is_none().then(|| path.to_owned()));
        }
    }
    Ok(missing)
}
