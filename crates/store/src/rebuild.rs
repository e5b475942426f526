//! Writing again all that can be derived from the segments and the archive.

use std::sync::Arc;

use crate::{
    Archive, Blocks, Disk, Result, Settings, WholeLog, archive::packs::Packs, chunks::Chunks,
    disk::Files, safety,
};

/// Rebuilds a stopped validator's indexes, tree and manifests. It asks no peer, leaves the journal
/// as it is, and drops nothing but torn tails. If it is cut short, run it again.
pub fn rebuild(disk: Arc<dyn Disk>, archive: Arc<dyn Archive>, settings: Settings) -> Result<()> {
    let files = Files::new(disk);
    settings.owner().claim(&files)?;
    let packs = Arc::new(Packs::open(archive, &files, settings.owner())?);
    safety::open_own(&files, &settings)?;
    Chunks::new(&files, &settings).reopen()?;
    Blocks::new(&files, &settings).rebuild()?;
    WholeLog::rebuild(&files, settings, packs.clone())?;
    packs.claim()
}
