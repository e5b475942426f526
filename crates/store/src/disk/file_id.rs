//! What tells a file from a copy of it.

use std::{
    fs::Metadata,
    os::unix::fs::MetadataExt,
    time::{Duration, UNIX_EPOCH},
};

use serde::{Deserialize, Serialize};

/// The identity of a file. It outlasts a write, a rename, a remount, a reboot and a snapshot of the
/// device. The device's number is no part of it, since that can change at any mount.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FileId {
    pub(super) inode: u64,
    /// When it was created, if the file system says.
    pub(super) birth: Option<Duration>,
}

impl FileId {
    pub(crate) fn of(file: &Metadata) -> Self {
        let birth = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        Self { inode: file.ino(), birth: birth.filter(|it| !it.is_zero()) }
    }

    /// The same on a file system that keeps no times of birth.
    #[cfg(test)]
    pub(crate) fn undated(self) -> Self {
        Self { birth: None, ..self }
    }

    /// Whether it is known to have been created before the `other`.
    pub(crate) fn is_older_than(self, other: Self) -> bool {
        self.birth.zip(other.birth).is_some_and(|(one, other)| one < other)
    }

    /// Whether the two can be compared by more than their inode numbers, which other file systems
    /// have too.
    pub(crate) fn are_dated(self, other: Self) -> bool {
        self.birth.and(other.birth).is_some()
    }

    /// The time of birth decides where both have one. A copy often gets the inode number of the file
    /// that was deleted to make way for it, and some file systems make the numbers up at each mount.
    pub fn is_same_file(self, other: Self) -> bool {
        self.birth.zip(other.birth).map_or(self.inode == other.inode, |(one, other)| one == other)
    }
}
