//! Making room for a start on a full disk that has no [reserve](crate::reserve) to give up (rule S6).
//!
//! The stores are opened on a view of the disk whose changes stay in memory, and there the oldest segment
//! of the log is thinned as usual, to the real archive. The real manifest is then overwritten in place, which
//! takes no room, and only then is the segment deleted.

use std::sync::Arc;

use tidelog_core::Slot;
use tracing::subscriber::{NoSubscriber, with_default};

use crate::{
    Archive, Disk, Result, Settings, Store,
    disk::{Files, ScratchDisk},
    format::{Manifest, segment_path},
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
    if settings.log_budget.is_none() || !is_found {
        return Ok(false);
    }
    let last_thinned = |manifest: &Manifest<Closed>| segment_path(FOLDER, manifest.first - 1);
    // A crash can come between the change of the manifest and the removal that goes with it.
    let is_half_done = manifest.first > 0 && files.size(&last_thinned(&manifest))? > 0;
    if is_half_done {
        // It is written again, since it may never have been synced.
        manifest.first -= 1;
    } else {
        // Earlier releases would take the new packs for lost, and the view keeps them out only in memory.
        if manifest.first == manifest.last || !settings.owner().renew_in_place(&files)? {
            return Ok(false);
        }
        let Some(below) = thin_in_a_view(disk, archive, settings)? else { return Ok(false) };
        manifest.note_thinning(&files, below)?;
    }
    manifest.delete_first_in_place(&files, FOLDER).map(|()| true)
}

/// Returns the first slot of the next segment, if the oldest is now in the archive and may go.
fn thin_in_a_view(
    disk: &Arc<dyn Disk>,
    archive: &Arc<dyn Archive>,
    settings: Settings,
) -> Result<Option<Slot>> {
    // A start that waits for room comes here twice a second, and has already said why it waits.
    with_default(NoSubscriber::new(), || {
        let view = Arc::new(ScratchDisk::over(disk.clone()));
        let (store, _) = Store::open_once(view, archive.clone(), settings.into())?;
        // A loss must be durable before anything is deleted, and the view's list of them is not.
        let is_done = store.log().thin(&store.reserve)? && store.losses.search_wanted().is_none();
        Ok(is_done.then(|| store.log().thinned_below()))
    })
}
