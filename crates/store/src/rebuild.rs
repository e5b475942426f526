//! Writing again all that can be derived from the segments and the archive.

use std::sync::Arc;

use crate::{
    Archive, Disk, Error, Inspection, Opening, Result, WholeLog,
    archive::access::failure,
    bookmark::{self, BookmarkFile},
    chunks::Chunks,
    disk::Files,
    foreign::packs_and_blocks,
    format::Segment,
    fsck::{inspect, mended},
    losses::{Loss, Losses},
    openings::{mend_closed_files, mend_marks},
    safety, upgrade,
};

/// Rebuilds a stopped validator's indexes, tree, manifests and catalogue, and then checks it like
/// [`fsck`](crate::fsck()). All that is lost goes on its list of losses, to be restored after its next
/// start. It asks no peer, leaves the journal as it is, and drops nothing but torn tails. If it is cut
/// short, run it again.
pub fn rebuild(
    disk: Arc<dyn Disk>,
    archive: Arc<dyn Archive>,
    opening: impl Into<Opening>,
) -> Result<Inspection> {
    let opening @ Opening { settings, .. } = opening.into();
    let files = Files::new(disk.clone());
    settings.owner().claim(&files)?;
    mend_marks(&files)?;
    mend_closed_files(&files)?;
    let losses = Arc::new(Losses::open(&files)?);
    // This judges the list before anything is added to it.
    BookmarkFile::open(&files, &losses)?;
    if BookmarkFile::is_damaged(&files)? {
        // It may have owed anything.
        losses.add(Loss::ANY_PACK);
        losses.save()?;
        files.remove(bookmark::PATH)?;
    }
    losses.learn_sizes(&opening.sizes);
    let (packs, blocks) = packs_and_blocks(archive.clone(), &files, &settings, &losses)?;
    safety::open_own(&files, &settings, Segment::reopen)?;
    Chunks::new(&files, &settings, losses.clone()).reopen()?;
    blocks.rebuild()?;
    let log = WholeLog::rebuild(&files, settings, packs.clone(), losses.clone())?;
    losses.save()?;
    packs.access.claim()?;
    // An earlier release may still run on this folder, so only a start takes its lists away.
    if !upgrade::is_due(&files)? {
        packs.catalogue.require_edition(0)?;
        packs.catalogue.walk_again();
        while packs.catalogue.walk_on()? {}
        packs.catalogue.publish()?;
        packs.catalogue.save()?;
        // Reading a block whose row is lost makes it a gap, which the archive's copy then closes.
        let mut unread = 1..blocks.archived_end();
        while !unread.is_empty() {
            blocks.scrub_archived(&mut unread)?;
        }
        while blocks.adopt()? {}
    }
    let (mut inspection, lost) = inspect(disk, archive.clone(), opening, |_, _| ())?;
    losses.add_all(lost);
    losses.save()?;
    let mut next = log.copies_ahead().then_some(0);
    while let Some(from) = next {
        next = log.fill_gap(from)?;
    }
    losses.save()?;
    if !upgrade::is_due(&files)? {
        packs.catalogue.publish()?;
        packs.catalogue.save()?;
    }
    for path in std::mem::take(&mut inspection.flawed_files) {
        let file = mended(&files, &*archive, &path).ok_or_else(|| Error::Damaged(path.clone()))?;
        match path.strip_prefix("archive/") {
            Some(name) => archive.put(name, file).map_err(|cause| failure("store", name, cause))?,
            None => files.replace(&path, &file)?,
        }
        inspection.repaired_files.push(path);
    }
    Ok(inspection)
}
