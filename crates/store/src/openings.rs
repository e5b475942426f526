//! Damage to the first bytes of a file that costs nothing, and that no power cut can have left.
//!
//! A note with one bad mark reads as ever, and the last segment of a series is replaced if it has no
//! opening. `fsck` works on a copy that a start has mended, so it must look for these on the disk itself.
//! A start mends the files that it reads anyway, and a rebuild mends the closed segments too.

use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Result,
    archive::spills,
    blocks, chunks,
    disk::{Files, draft_for},
    format::{Draft, Manifest, Scan, note, segment_path, segments_in},
    log, losses, owner, safety,
};

/// The notes that have a bad mark, each with its mended content. The log's manifest is left out: it
/// [may be overwritten in place](crate::no_room), so a power cut can tear its marks.
fn notes_with_a_bad_mark(files: &Files) -> Result<Vec<(String, Vec<u8>)>> {
    let manifests = [safety::OWN_FOLDER, chunks::FOLDER, blocks::FOLDER].map(Manifest::<()>::path);
    let others = [owner::PATH, losses::PATH, spills::INDEX].map(String::from);
    let mut notes = Vec::new();
    for path in manifests.into_iter().chain(others) {
        let file = files.read_whole(&path)?.unwrap_or_default();
        notes.extend(note::with_marks_mended(&path, &file).map(|mended| (path, mended)));
    }
    Ok(notes)
}

/// Writes those notes anew, before anything else uses their folders. A start needs none of that, so a
/// write that fails neither stops it nor keeps any room.
pub(crate) fn mend_marks(files: &Files) -> Result<()> {
    for (path, mended) in notes_with_a_bad_mark(files)? {
        match files.replace(&path, &mended) {
            Ok(()) => tracing::warn!(path, "found a damaged mark, which has cost nothing"),
            Err(_) => drop(files.remove(&draft_for(&path))),
        }
    }
    Ok(())
}

/// The closed segments that have one bad mark. Both were synced when the segment was closed.
fn closed_with_a_bad_mark(files: &Files) -> Result<Vec<String>> {
    let mut paths = Vec::new();
    for folder in [safety::OWN_FOLDER, chunks::FOLDER, blocks::FOLDER, log::FOLDER] {
        let manifest = note::read::<Manifest<()>>(files, &Manifest::<()>::path(folder))?;
        let closed = manifest.map_or(0..0, |it| it.first..it.last);
        for segment in segments_in(files, folder)?.into_iter().filter(|it| closed.contains(it)) {
            let path = segment_path(folder, segment);
            // Whoever reads the whole segment reports a read that fails.
            let opening = files.read(&path, 0, Draft::EMPTY as usize).unwrap_or_default();
            paths.extend(Scan::new(&path, &opening)?.has_one_bad_mark.then_some(path));
        }
    }
    Ok(paths)
}

/// Writes those segments anew, unless more than the mark is wrong with them.
pub(crate) fn mend_closed_segments(files: &Files) -> Result<()> {
    for path in closed_with_a_bad_mark(files)? {
        let file = files.read_whole(&path)?.unwrap_or_default();
        note::with_marks_mended(&path, &file).iter().try_for_each(|it| files.replace(&path, it))?;
    }
    Ok(())
}

/// The files with such damage. A rebuild mends them all.
pub(crate) fn damaged(files: &Files) -> Result<Vec<String>> {
    let notes = notes_with_a_bad_mark(files)?.into_iter().map(|(path, _)| path);
    let of_blocks = last_segment_without_opening::<blocks::Numbers>(files, blocks::FOLDER)?;
    let of_log = last_segment_without_opening::<log::Closed>(files, log::FOLDER)?;
    let mut damaged = Vec::from_iter(notes.chain(of_blocks).chain(of_log));
    for path in closed_with_a_bad_mark(files)? {
        let file = files.read_whole(&path)?.unwrap_or_default();
        damaged.extend(note::with_marks_mended(&path, &file).map(|_| path));
    }
    Ok(damaged)
}

/// A segment's opening is durable before a manifest names it, and only one of its marks can tear.
fn last_segment_without_opening<S: Default + Serialize + DeserializeOwned>(
    files: &Files,
    folder: &str,
) -> Result<Option<String>> {
    let Some(manifest) = note::read::<Manifest<S>>(files, &Manifest::<S>::path(folder))? else {
        return Ok(None);
    };
    let path = segment_path(folder, manifest.last);
    let scan = Scan::new(&path, &files.read(&path, 0, Draft::EMPTY as usize)?)?;
    Ok((!scan.has_opening()).then_some(path))
}
