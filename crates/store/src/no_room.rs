//! Making room for a start on a full disk that has no [reserve](crate::reserve) to give up (rule S6).
//!
//! The stores are opened on a view of the disk whose changes stay in memory, and there the oldest segment
//! of the log is thinned as usual, to the real archive. Only then is its file deleted, which makes room for
//! the manifest that says so. If that is not written, its slots count as lost and are repaired,
//! although the archive has all that was owed of them.

use std::sync::Arc;

use tracing::subscriber::{NoSubscriber, with_default};

use crate::{
    Archive, Disk, Result, Settings, Store,
    disk::{Files, ScratchDisk},
    format::{Manifest, note, segment_path},
    log::{Closed, FOLDER},
};

/// Moves one segment to the archive if the log's budget calls for that, and says whether it did.
pub(crate) fn thin_without_room(
    disk: &Arc<dyn Disk>,
    archive: &Arc<dyn Archive>,
    settings: Settings,
) -> Result<bool> {
    let files = Files::new(disk.clone());
    let (mut manifest, is_found) = Manifest::<Closed>::read(&files, FOLDER)?;
    if settings.log_budget.is_none() || !is_found || manifest.first == manifest.last {
        return Ok(false);
    }
    // A start that waits for room comes here twice a second, and has already said why it waits.
    let thinned_below = with_default(NoSubscriber::new(), || -> Result<_> {
        let view = Arc::new(ScratchDisk::over(disk.clone()));
        let (store, _) = Store::open_once(view, archive.clone(), settings)?;
        // A loss must be durable before anything is deleted, and the view's list of them is not.
        let is_done = store.log().thin()? && store.losses.search_wanted().is_none();
        Ok(is_done.then(|| store.log().thinned_below()))
    })?;
    let Some(thinned_below) = thinned_below else { return Ok(false) };
    manifest.note_thinning(&files, thinned_below)?;
    files.remove(&segment_path(FOLDER, manifest.first))?;
    manifest.first += 1;
    note::write(&files, &Manifest::<Closed>::path(FOLDER), &manifest)?;
    Ok(true)
}
