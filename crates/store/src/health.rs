//! The figures that the stores give to `status` and the metrics.

use tidelog_core::Slot;

/// How the stores are doing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Health {
    /// How much of its budget the chunk store has used.
    pub chunk_bytes: u64,
    /// How much of its budget the whole log has used.
    pub log_bytes: u64,
    /// About how much it keeps in the archive.
    pub archived_bytes: u64,
    /// Roughly where the slots begin that have not moved to the archive.
    pub thinned_below: Slot,
    /// The furthest [`Store::restore_to`](crate::Store::restore_to) that `lost_shares` takes into account.
    pub restore_to: Slot,
    /// If the whole log has lost its end, how long it may have been. A validator soon counts that among
    /// `lost_shares` instead.
    pub lost_up_to: Slot,
    /// How many slots of the whole log are known to be damaged.
    pub damaged_slots: u64,
    /// For how many slots the validator has yet to restore its share (rule S7).
    pub lost_shares: u64,
    /// How many blocks were lost to damage. No chunk of their slots can be served.
    pub lost_blocks: u64,
    /// What is wrong with the archive, if anything.
    pub archive_alarm: Option<String>,
    /// Which read of the disk failed and why, until it has been repeated with success.
    pub read_alarm: Option<String>,
    /// The files in which damage was met since the store was opened, up to 100 of them.
    pub damaged_files: Vec<String>,
}

impl Health {
    /// How many slots, shares and blocks are lost, and not back by the time that the whole
    /// log is `retrieved` slots long.
    pub fn lost_slots(&self, retrieved: Slot) -> u64 {
        let end = self.lost_up_to.minus(retrieved.0).0;
        [self.damaged_slots, self.lost_shares, self.lost_blocks]
            .into_iter()
            .fold(end, u64::saturating_add)
    }
}
