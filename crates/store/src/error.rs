//! What can go wrong, in words that tell an operator what to do.

use std::{io, path::PathBuf};

use tidelog_core::{BlockNumber, Slot};

use crate::Owner;

/// The result of anything that reads or writes.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a store could not do what was asked. Damage is among these only for a [`RecordLog`](crate::RecordLog),
/// and for a reopening that cannot read back what it has just mended: a validator's is repaired.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages are the documentation")]
pub enum Error {
    #[error("another process holds the data folder {}: stop it, or use another folder", .0.display())]
    Locked(PathBuf),

    #[error("cannot {action} {path}: {cause}{}", remedy(cause))]
    Disk { action: &'static str, path: String, cause: io::Error },

    #[error(
        "{path} has disk format {found}, and this program reads only format {expected}: \
         run the release that wrote it"
    )]
    Version { path: String, found: u32, expected: u32 },

    #[error(
        "the data folder belongs to another validator or cluster, {found}, and this is {expected}: \
         check `data`, `key` and `cluster` in the configuration, and that the cluster file is unchanged"
    )]
    Foreign { found: Owner, expected: Owner },

    #[error("the data folder already holds a validator: found a new one in an empty folder")]
    AlreadyCreated,

    #[error("an earlier write failed, so nothing more is committed until the store is reopened")]
    Stopped,

    #[error(
        "the chunk store has used its budget of {budget} bytes on chunks that it must keep: \
         see to the archive, or raise the budget"
    )]
    ChunksFull { budget: u64 },

    #[error("the archive cannot {action} {name}: {cause}")]
    Archive { action: &'static str, name: String, cause: io::Error },

    #[error("that block is in the archive, and is being fetched")]
    NotAtHand,

    #[error("a shard's store needs an archive key, by which it knows its own verdicts")]
    NoArchiveKey,

    #[error("it cannot write to its witness: {0}")]
    Witness(io::Error),

    #[error("the entry for slot {0} does not belong at that place in the whole log")]
    Misplaced(Slot),

    #[error(
        "the log has forked: the proven block {0} contradicts those in the data folder; keep that folder as \
         evidence, tell the other operators, and start again with an empty one and an empty archive"
    )]
    Forked(BlockNumber),

    #[error("{0} is missing or damaged, and what was synced to it cannot be read")]
    Damaged(String),
}

impl Error {
    /// The `outcome` of a piece of maintenance. Trouble with the archive has raised its own alarm.
    pub(crate) fn unless_of_archive(outcome: Result<bool>) -> Result<bool> {
        match outcome {
            Err(Self::Archive { .. }) => Ok(false),
            outcome => outcome,
        }
    }

    /// Whether a read failed in a way that a new file may not, unlike for want of descriptors or memory.
    pub(crate) fn may_be_bad_sector(&self) -> bool {
        use rustix::io::Errno;
        matches!(self, Self::Disk { action: "read", cause, .. }
            if matches!(Errno::from_io_error(cause), Some(Errno::IO | Errno::BADMSG)))
    }

    /// Whether the disk or the quota is full.
    pub fn is_for_want_of_room(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Disk { cause, .. } if matches!(cause.kind(), StorageFull | QuotaExceeded))
    }
}

fn remedy(cause: &io::Error) -> &'static str {
    match cause.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => ": make room on the disk",
        io::ErrorKind::FileTooLarge => ": raise this process's limit on file size",
        io::ErrorKind::PermissionDenied => ": let this user read and write the data folder",
        _ => "",
    }
}
