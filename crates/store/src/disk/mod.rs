//! The little that the stores ask of a file system, and all that they assume of one.
//!
//! - A write or truncation is durable once [`Disk::sync`] of that file has succeeded. Until then a
//!   power cut may keep it, drop it or leave garbage in its place, but harms no other bytes.
//! - A new name, a rename or a removal is durable once [`Disk::sync_folder`] has succeeded. A
//!   rename happens whole or not at all.
//! - After a failed sync, what was written since the last good one may still be read back and yet
//!   never reach the disk, however often the sync is repeated.
//! - [`io::ErrorKind::NotFound`] says that a file is not there. Any other error says nothing about
//!   the file or its bytes, and the same call may succeed later.

mod failed_reads;
mod file_id;
mod files;
mod folder;
#[cfg(feature = "memory-disk")]
mod memory;
#[cfg(feature = "memory-disk")]
mod read_faults;
mod scratch;

use std::io;

pub(crate) use tidelog_files::if_present;

pub use file_id::FileId;
pub(crate) use files::Files;
pub use folder::FolderDisk;
#[cfg(feature = "memory-disk")]
pub use memory::MemoryDisk;
#[cfg(feature = "memory-disk")]
pub use read_faults::ReadFault;
pub(crate) use scratch::ScratchDisk;

/// A validator's data folder. Paths are relative to it, with `/` between their parts.
///
/// What reads, renames or removes a missing file fails with [`io::ErrorKind::NotFound`].
pub trait Disk: Send + Sync {
    /// Reads `length` bytes, or fewer if the file ends first.
    fn read(&self, path: &str, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    /// The length of a file in bytes.
    fn size(&self, path: &str) -> io::Result<u64>;

    /// What tells a file from a copy of it.
    fn identity(&self, path: &str) -> io::Result<FileId>;

    /// The names of the files and folders in a folder, sorted. A missing folder is empty.
    fn list(&self, folder: &str) -> io::Result<Vec<String>>;

    /// Writes all of `bytes`, creating the file and its folders if need be.
    fn write(&self, path: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Sets the length of a file, creating it and its folders if need be.
    fn truncate(&self, path: &str, size: u64) -> io::Result<()>;

    /// Makes the content of a file durable.
    fn sync(&self, path: &str) -> io::Result<()>;

    /// The same for several files, in no order. After an error, any of them may have failed.
    fn sync_together(&self, paths: &[&str]) -> io::Result<()> {
        paths.iter().try_for_each(|path| self.sync(path))
    }

    /// Makes reads of a file that was just synced come from the device. After a failed sync, of any process,
    /// the cache can hold bytes that no later sync writes.
    fn drop_cache(&self, _path: &str) -> io::Result<()> {
        Ok(())
    }

    /// Renames a file within its folder, replacing any file of the new name.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes a file.
    fn remove(&self, path: &str) -> io::Result<()>;

    /// Makes the names in a folder durable.
    fn sync_folder(&self, folder: &str) -> io::Result<()>;

    /// Keeps at least `bytes` of room from all use, also over a restart. If there is less, it keeps
    /// about all of that and fails. A disk that cannot do this keeps nothing.
    fn reserve(&self, _bytes: u64) -> io::Result<()> {
        Ok(())
    }

    /// Gives back all that was [reserved](Self::reserve), and says how many bytes that was.
    fn free_reserve(&self) -> io::Result<u64> {
        Ok(0)
    }

    /// How many bytes are free beside the reserve. A disk that keeps no reserve need not know.
    fn room(&self) -> io::Result<u64> {
        Ok(0)
    }
}

/// The number in a name of exactly so many `digits`. All that the stores list is named so, and whatever
/// else is in a folder, such as `lost+found` or an editor's file, is none of their business.
pub(crate) fn number_in(name: &str, digits: usize) -> Option<u32> {
    (name.len() == digits && name.bytes().all(|it| it.is_ascii_digit()))
        .then(|| name.parse().ok())?
}

pub(crate) fn folder_of(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(folder, _)| folder)
}

/// Where [`replace`] writes first. There is one draft a folder, so that crashes leave no growing litter.
pub(crate) fn draft_for(path: &str) -> String {
    path.rsplit_once('/').map_or("draft".into(), |(folder, _)| format!("{folder}/draft"))
}

/// Puts `bytes` in the place of a file, durably, so that a crash leaves the old or the new.
pub(crate) fn replace(disk: &dyn Disk, path: &str, bytes: &[u8]) -> io::Result<()> {
    let draft = draft_for(path);
    disk.truncate(&draft, 0)?;
    disk.write(&draft, 0, bytes)?;
    disk.sync(&draft)?;
    disk.rename(&draft, path)?;
    disk.sync_folder(folder_of(path))
}

/// Reads all of a file, if there is one.
pub(crate) fn read_whole(disk: &dyn Disk, path: &str) -> io::Result<Option<Vec<u8>>> {
    if_present(disk.size(path).and_then(|size| disk.read(path, 0, size as usize)))
}
