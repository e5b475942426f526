//! Damage to the first bytes of a file that costs nothing, and that no power cut can have left.
//!
//! A note with one bad mark reads as ever, and the last segment of a series is replaced if it has no
//! opening. `fsck` works on a copy that a start has mended, so it must look for these on the disk itself.
//! A start mends the files that it reads anyway, and a rebuild mends the closed segments too.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Result,
    archive::catalogue,
    blocks, chunks,
    disk::{Files, draft_for},
    evidence,
    format::{Draft, Manifest, Scan, note, segment_path, segments_in, without_flaws},
    late_start::NAMED_SLOT,
    legacy::RELEASE,
    log, losses, owner, payers_pin, safety, witness_list,
};

/// Those of `paths` that have one bad mark and no other damage, each with its mended content.
fn with_a_bad_mark(files: &Files, paths: Vec<String>) -> Result<Vec<(String, Bytes)>> {
    let mut found = Vec::new();
    for path in paths {
        let file = files.read_whole(&path)?.unwrap_or_default();
        if Scan::new(&path, &file).is_ok_and(|it| !it.is_damaged()) {
            found.extend(without_flaws(&path, &file).map(|mended| (path, mended)));
        }
    }
    Ok(found)
}

/// The notes that a start reads. The log's manifest is left out: a start [may overwrite it in place](crate::no_room),
/// so a power cut can tear its marks.
fn notes() -> Vec<String> {
    let manifests = [safety::OWN_FOLDER, chunks::FOLDER, blocks::FOLDER].map(Manifest::<()>::path);
    let others = [
        owner::PATH,
        losses::PATH,
        catalogue::ROOT,
        payers_pin::PATH,
        witness_list::PATH,
        NAMED_SLOT,
        RELEASE,
    ];
    manifests.into_iter().chain(others.map(String::from)).collect()
}

/// Writes those notes anew, before anything else uses their folders. A start needs none of that, so a
/// write that fails neither stops it nor keeps any room.
pub(crate) fn mend_marks(files: &Files) -> Result<()> {
    for (path, mended) in with_a_bad_mark(files, notes())? {
        match files.replace(&path, &mended) {
            Ok(()) => tracing::warn!(path, "found a damaged mark, which has cost nothing"),
            Err(_) => drop(files.remove(&draft_for(&path))),
        }
    }
    Ok(())
}

/// The proofs and closed segments whose openings have one bad mark. Both were synced.
fn closed_with_a_bad_mark(files: &Files) -> Result<Vec<String>> {
    let proofs = files.list(evidence::FOLDER)?;
    let mut paths =
        Vec::from_iter(proofs.iter().map(|name| format!("{}/{name}", evidence::FOLDER)));
    for folder in [safety::OWN_FOLDER, chunks::FOLDER, blocks::FOLDER, log::FOLDER] {
        let manifest = note::read::<Manifest<()>>(files, &Manifest::<()>::path(folder))?;
        let closed = manifest.map_or(0..0, |it| it.first..it.last);
        let segments = segments_in(files, folder)?.into_iter().filter(|it| closed.contains(it));
        paths.extend(segments.map(|it| segment_path(folder, it)));
    }
    // Whoever reads the whole file reports a read that fails.
    let opening = |path: &str| Scan::new(path, &files.read(path, 0, Draft::EMPTY as usize)?);
    paths.retain(|path| opening(path).is_ok_and(|it| it.has_one_bad_mark));
    Ok(paths)
}

/// Writes those files anew, unless more than the mark is wrong with them.
pub(crate) fn mend_closed_files(files: &Files) -> Result<()> {
    let mended = with_a_bad_mark(files, closed_with_a_bad_mark(files)?)?;
    mended.iter().try_for_each(|(path, file)| files.replace(path, file))
}

/// The files with such damage. A rebuild mends them all.
pub(crate) fn damaged(files: &Files) -> Result<Vec<String>> {
    let marked = with_a_bad_mark(files, [notes(), closed_with_a_bad_mark(files)?].concat())?;
    let of_blocks = last_segment_without_opening::<blocks::Numbers>(files, blocks::FOLDER)?;
    let of_log = last_segment_without_opening::<log::Closed>(files, log::FOLDER)?;
    Ok(marked.into_iter().map(|(path, _)| path).chain(of_blocks).chain(of_log).collect())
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
