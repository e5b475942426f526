//! Making room for a start on a full disk that has no [reserve] to give up (rule S6).
//!
//! The stores are opened on a view of the disk whose changes stay in memory, and there the oldest segment
//! of the log, or else of the chunks, is put in the real archive. The real manifest is then overwritten in place,
//! which takes no room, and only then is the segment deleted.
//!
//! An unordered chunk would have to be copied, so its segment must stay. Later ones are then archived
//! and emptied. The start takes that for a loss, and its search finds all those chunks in the archive.
//! Eviction then goes on until the empty files are gone.

use std::sync::Arc;

use serde::{Serialize, de::DeserializeOwned};
use tracing::subscriber::{NoSubscriber, with_default};

use crate::{
    Archive, Disk, Result, Settings, Store,
    archive::{name::Section, upload::Upload},
    chunks::{self, Progress},
    disk::{Files, ScratchDisk},
    format::{Manifest, note, segment_path},
    log::{self, Closed},
    reserve,
};

/// Moves one segment to the archive if a budget calls for that, and says whether it did. The
/// paths of those that it empties instead are added to `emptied`.
pub(crate) fn free_a_segment(
    disk: &Arc<dyn Disk>,
    archive: &Arc<dyn Archive>,
    settings: Settings,
    emptied: &mut Vec<String>,
) -> bool {
    let full = FullDisk { disk, archive, settings, files: Files::new(disk.clone()) };
    // Whatever stops these, the want of room is what the operator must hear of.
    [FullDisk::thin, FullDisk::evict].iter().any(|it| it(&full).unwrap_or(false))
        || full.empty(emptied).unwrap_or(false)
}

struct FullDisk<'a> {
    disk: &'a Arc<dyn Disk>,
    archive: &'a Arc<dyn Archive>,
    settings: Settings,
    files: Files,
}

impl FullDisk<'_> {
    fn thin(&self) -> Result<bool> {
        if self.settings.log_budget.is_none() {
            return Ok(false);
        }
        self.delete_first(log::FOLDER, |view, manifest: &mut Manifest<Closed>| {
            let is_archived = view.log().thin(&view.reserve)?;
            manifest.note_thinning(&self.files, view.log().thinned_below())?;
            Ok(is_archived)
        })
    }

    fn evict(&self) -> Result<bool> {
        let mut complete = None;
        let is_deleted =
            self.delete_first(chunks::FOLDER, |view, old: &mut Manifest<Progress>| {
                let Some((ordered, state)) = view.chunks.plan_eviction(view.blocks())? else {
                    return Ok(false);
                };
                // Nothing is overwritten while the archive is away, nor uploaded while nothing can be overwritten.
                view.packs.access.claim()?;
                self.settings.owner().overwrite_version(&self.files)?;
                // The next start takes these packs from the archive's catalogue into the disk's.
                view.packs.secure(&Upload::of(Section::Spilled, &ordered))?;
                complete = Some(Manifest { first: old.first + 1, last: old.last, state });
                Ok(true)
            })?;
        // This state may be longer, so it has waited for room. Without it a start looks for all its shares.
        if let Some(manifest) = complete.filter(|_| is_deleted) {
            note::write(&self.files, &Manifest::<Progress>::path(chunks::FOLDER), &manifest)?;
        }
        Ok(is_deleted)
    }

    /// It frees as much as a reserve has at once, since no later view would be free of losses.
    fn empty(&self, emptied: &mut Vec<String>) -> Result<bool> {
        let (mut paths, mut bytes) = (Vec::new(), 0);
        let is_archived = self.settings.owner().renew_in_place(&self.files)?
            && self.in_a_view(|view| {
                for plan in view.chunks.plan_emptying(view.blocks()) {
                    let (segment, ordered) = plan?;
                    view.packs.access.claim()?;
                    view.packs.secure(&Upload::of(Section::Spilled, &ordered))?;
                    let path = segment_path(chunks::FOLDER, segment);
                    bytes += self.files.size(&path)?;
                    paths.push(path);
                    if bytes >= reserve::MOST_BYTES {
                        break;
                    }
                }
                Ok(bytes > 0)
            })?;
        for path in paths.iter().filter(|_| is_archived) {
            self.files.truncate(path, 0)?;
            emptied.push(path.clone());
        }
        Ok(is_archived)
    }

    /// Deletes the first segment in `folder` if `archive` says, given a view of the stores, that it may go.
    fn delete_first<S: Default + Serialize + DeserializeOwned>(
        &self,
        folder: &str,
        archive: impl FnOnce(&Store, &mut Manifest<S>) -> Result<bool>,
    ) -> Result<bool> {
        let files = &self.files;
        let (mut manifest, is_found) = Manifest::<S>::read(files, folder)?;
        if !is_found {
            return Ok(false);
        }
        // A crash can come between the change of the manifest and the removal that goes with it.
        if manifest.first > 0 && files.size(&segment_path(folder, manifest.first - 1))? > 0 {
            // It is written again, since it may never have been synced.
            manifest.first -= 1;
        } else if manifest.first == manifest.last
            // Earlier releases would take the new packs for lost, and the view keeps them out only in memory.
            || !self.settings.owner().renew_in_place(files)?
            || !self.in_a_view(|view| archive(view, &mut manifest))?
        {
            return Ok(false);
        }
        manifest.delete_first_in_place(files, folder).map(|()| true)
    }

    /// Says whether `work` has said `true`, and no loss was found.
    fn in_a_view(&self, work: impl FnOnce(&Store) -> Result<bool>) -> Result<bool> {
        // A start that waits for room comes here twice a second, and has already said why it waits.
        with_default(NoSubscriber::new(), || {
            let disk = Arc::new(ScratchDisk::over(self.disk.clone()));
            let (view, _) = Store::open_once(disk, self.archive.clone(), self.settings.into())?;
            // A loss must be durable before anything is deleted, and the view's list of them is not.
            let is_sound = || view.losses.search_wanted().is_none();
            Ok(is_sound() && work(&view)? && is_sound())
        })
    }
}
