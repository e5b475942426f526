//! Whose store it is, and how much room it may take.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidelog_core::{Cluster, Digest, NodeId, Peer, Sizes, Slot, Thresholds};

use crate::{ArchiveKey, Owner};

/// What a store must be told. All but the first five fields may change between starts.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The cluster's identity.
    pub cluster: Digest,
    /// The validator or mirror, which also says which chunk is its own.
    pub me: Peer,
    /// Its node id, which only for a founder is the number of its seat.
    pub node: NodeId,
    /// The founders' size. Commits bring any later ones.
    pub thresholds: Thresholds,
    /// What tags the archived slots. Without it, no verdict is taken from an archive that the disk does not know.
    pub archive_key: Option<ArchiveKey>,
    /// The most bytes that the folder `chunks` ever holds.
    pub chunk_budget: u64,
    /// The bytes of whole batches to keep out of the archive, if not all.
    pub log_budget: Option<u64>,
    /// The bytes of blocks to keep out of the archive.
    pub block_budget: u64,
    /// What goes to the archive when the whole log outgrows its budget. A mirror always keeps all.
    pub retention: Retention,
    /// The size at which a new file is begun, unless a small budget calls for smaller ones.
    pub segment_bytes: u32,
    /// A mirror's log that is still empty begins with the block of this slot (rule U3). `None` keeps
    /// that of an earlier start.
    pub first_slot: Option<Slot>,
}

/// What a store is opened with.
#[derive(Clone, Debug)]
pub struct Opening {
    /// Its settings.
    pub settings: Settings,
    /// The sizes that are proven elsewhere. If the store has lost its own list of them, all that has a later code would
    /// look damaged without these (rule H12).
    pub sizes: Sizes,
    /// What a mirror holds the proofs in its bucket against. Without it, it checks no signature.
    pub cluster: Option<Arc<Cluster>>,
}

impl From<Settings> for Opening {
    fn from(settings: Settings) -> Self {
        Self { settings, sizes: Sizes::of(settings.thresholds.n), cluster: None }
    }
}

/// How old batches are kept in the archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Retention {
    /// Only this validator's chunk, 1/k of the size. Reading the batch takes k validators.
    #[default]
    Thin,
    /// All of the batch.
    // Gains old batches that can be read without k validators; that was not measured. Off because it takes k
    // times the room. Turn it on if your firm must be able to read its history alone. See
    // journal/decisions/storage/storage-layout.md.
    Whole,
}

impl Settings {
    /// The defaults for a founder or a mirror: 1,024 MB of chunks, 32 GB of blocks, and the whole log for ever.
    pub fn new(cluster: Digest, me: impl Into<Peer>, thresholds: Thresholds) -> Self {
        let me = me.into();
        let node = match me {
            Peer::Validator(seat) => NodeId::founder(seat),
            Peer::Mirror(id) => id,
        };
        Self {
            cluster,
            me,
            node,
            thresholds,
            archive_key: None,
            chunk_budget: 1_024_000_000,
            log_budget: None,
            block_budget: 32_000_000_000,
            retention: Retention::default(),
            segment_bytes: 16_000_000,
            first_slot: None,
        }
    }

    /// Whose store it is.
    pub fn owner(&self) -> Owner {
        Owner { cluster: self.cluster, node: self.node }
    }

    /// Whether batches go to the archive whole.
    pub(crate) fn archives_whole(&self) -> bool {
        self.retention == Retention::Whole || self.me.is_mirror()
    }

    /// The bytes of the log's index and tree that stay on the disk, though their slots have left.
    pub(crate) fn index_budget(&self) -> u64 {
        self.block_budget / 8
    }

    /// Room is freed a segment at a time, so a budget must hold many of them.
    pub(crate) fn segment_bytes_within(&self, budget: Option<u64>) -> u64 {
        u64::from(self.segment_bytes).min(budget.unwrap_or(u64::MAX) / 32)
    }
}
