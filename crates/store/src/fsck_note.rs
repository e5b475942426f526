//! How a start hears of what [`fsck`](crate::fsck()) has found (rule S5).
//!
//! A start reads only the newest part of each store. So a check leaves a note before it begins, and
//! takes it back only if it passes. A start that finds it searches everything.
//! The note is an empty file, which most full disks can still take.

use std::sync::Arc;

use crate::{
    Disk, Result, copy_scrub,
    disk::Files,
    losses::{Loss, Losses},
};

/// The name of the note in the data folder. The `tidelog` program makes the file.
pub const FSCK_NOTE: &str = "fsck-has-failed";

/// Takes back the note of a check, since that has found nothing wrong.
pub fn withdraw_fsck_note(disk: Arc<dyn Disk>) -> Result<()> {
    let files = Files::new(disk);
    if is_there(&files)? { remove(&files) } else { Ok(()) }
}

/// Turns the note into a search, which the list of losses remembers from then on.
pub(crate) fn take_over(files: &Files, losses: &Losses) -> Result<()> {
    if is_there(files)? {
        tracing::warn!(
            "`tidelog fsck` has failed or was interrupted on this folder, so all stores are searched"
        );
        losses.add(Loss::ANY_PACK);
        losses.save()?;
        // What it has found may lie where the reading of a mirror's copies has already been.
        files.remove(copy_scrub::PATH)?;
        remove(files)?;
    }
    Ok(())
}

fn remove(files: &Files) -> Result<()> {
    files.remove(FSCK_NOTE)?;
    files.sync_folder("")
}

fn is_there(files: &Files) -> Result<bool> {
    Ok(files.read_whole(FSCK_NOTE)?.is_some())
}
