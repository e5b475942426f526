//! The figures that the stores give to `status` and the metrics.

use tidelog_core::{BlockNumber, Slot};

use crate::GapCounts;

/// How the stores are doing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Health {
    /// How much of its budget the chunk store has used.
    pub chunk_bytes: u64,
    /// How much of its budget the whole log has used.
    pub log_bytes: u64,
    /// How much of their budget the blocks have used.
    pub block_bytes: u64,
    /// How much room the disk has beside the reserve.
    pub free_bytes: u64,
    /// The size of the packs that the archive's catalogue lists.
    pub archived_bytes: u64,
    /// How many bytes of packs have been put since the opening.
    pub uploaded_bytes: u64,
    /// Roughly where the slots begin that have not moved to the archive.
    pub thinned_below: Slot,
    /// The newest block that [`Store::owe_shares_up_to`](crate::Store::owe_shares_up_to) was given.
    pub owed_up_to: BlockNumber,
    /// How long the whole log must be, to make up for its lost end and to hold the legacy slots (rule H11).
    pub must_retrieve_below: Slot,
    /// If the whole log has lost its end, how long it may have been. Else zero.
    pub lost_up_to: Slot,
    /// How many slots of the whole log are known to be damaged.
    pub damaged_slots: u64,
    /// For how many slots it owes a share that it has not found or restored yet (rule S7).
    pub lost_shares: u64,
    /// How many blocks were lost to damage. No chunk of their slots can be served.
    pub lost_blocks: u64,
    /// Whether damage was met, and the stores have not been searched for more since. Or whether
    /// the archive has yet to show that it is the one that was written to (rule S9). Or whether a file
    /// that a start needs has yet to be read or mended.
    pub is_searching: bool,
    /// Whether the scrub has yet to read the newest part of each store since the opening, or
    /// what it had failed to read before that (rule S5).
    pub is_in_first_pass: bool,
    /// Whether it may owe something that it has failed to read, on the disk or in the archive (rule S5).
    pub has_failed_reads: bool,
    /// What the bucket of a mirror or a shard lacks.
    pub gaps: GapCounts,
    /// What is wrong with the archive, if anything.
    pub archive_alarm: Option<String>,
    /// Which read of the disk or of the scrub failed and why, until it has been repeated with success.
    pub read_alarm: Option<String>,
    /// The files in which damage was met since the store was opened, up to 100 of them.
    pub damaged_files: Vec<String>,
}

impl Health {
    /// How many slots, shares and blocks are lost, and not back by the time that the whole log is
    /// `retrieved` slots long. A slot that lacks both its entry and its share counts once.
    pub fn lost_slots(&self, retrieved: Slot) -> u64 {
        let beyond_log = self.must_retrieve_below.minus(retrieved.0).0;
        beyond_log.max(self.lost_shares) + self.damaged_slots + self.lost_blocks
    }
}
