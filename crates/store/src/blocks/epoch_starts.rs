//! What stays on the disk of each epoch's first block once that is in the archive.
//!
//! A node that has lost its handover proofs holds those that it is given against these blocks, and
//! cannot start before that. Without this note it reads the archive, so the note's loss is no damage.

use std::collections::BTreeMap;

use tidelog_core::{BlockNumber, Digest, FullBlock};

use super::Blocks;
use crate::{Result, format::note};

const PATH: &str = "epochs/first-blocks";

impl Blocks {
    /// The number and the cut of each epoch's first block that has left the disk, by that epoch.
    pub fn archived_epoch_starts(&self) -> Result<BTreeMap<u64, (BlockNumber, Digest)>> {
        Ok(note::read_flawless(&self.files, PATH)?.unwrap_or_default())
    }

    /// Call it before these `blocks` leave the disk.
    pub(super) fn note_epoch_starts<'a>(
        &self,
        blocks: impl Iterator<Item = &'a FullBlock>,
    ) -> Result<()> {
        let firsts = blocks.filter(|it| it.follows_handover());
        let new = Vec::from_iter(firsts.map(|it| (it.epoch(), (it.block.number, it.block.cut))));
        if new.is_empty() {
            return Ok(());
        }
        let mut starts = self.archived_epoch_starts()?;
        starts.extend(new);
        note::write(&self.files, PATH, &starts)
    }
}
