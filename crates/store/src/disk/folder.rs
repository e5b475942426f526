//! A folder of the real file system, held by one process at a time.

use std::{
    fs::{self, File, TryLockError},
    io,
    num::NonZeroUsize,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use lru::LruCache;
use parking_lot::Mutex;
use tidelog_files::{self as durable, PRIVATE, create_unsynced_folders, hide_from_others};

use super::{Disk, FileId, folder_of, if_present};
use crate::{Error, Result};

/// Several times the number of files that the stores write at once. A file must stay open from a
/// write to its sync, or the kernel may forget that the write failed.
const OPEN_FILES: NonZeroUsize = NonZeroUsize::new(32).unwrap();
/// Several times the number of folders that are written to at once. One that is forgotten is synced again.
const KNOWN_FOLDERS: NonZeroUsize = NonZeroUsize::new(64).unwrap();
/// The file that holds the reserve. Its room lies beyond its end if it can, so it is empty and costs a copy nothing.
const RESERVE: &str = "reserve";
/// The unit in which the room that a file takes is given, on any file system.
const BLOCK_BYTES: u64 = 512;

/// The real [`Disk`]. It holds payments, so other users can read nothing that it writes to.
pub struct FolderDisk {
    root: PathBuf,
    written: Mutex<LruCache<String, Arc<File>>>,
    /// The folders whose names this process has made durable.
    durable_folders: Mutex<LruCache<String, ()>>,
    /// The kernel lets go of the lock when the process ends, however it ends.
    lock: File,
}

impl FolderDisk {
    /// Opens and locks a data folder, creating it if it is missing. All that it holds is durable
    /// afterwards, though it may have been copied there a moment ago.
    pub fn open(root: impl AsRef<Path>) -> Result<Self> {
        let root = std::path::absolute(&root).unwrap_or_else(|_| root.as_ref().to_owned());
        let failed =
            |action, cause| Error::Disk { action, path: root.display().to_string(), cause };
        create_unsynced_folders(&root, PRIVATE).map_err(|cause| failed("create", cause))?;
        let lock = File::open(&root).map_err(|cause| failed("open", cause))?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(Error::Locked(root)),
            Err(TryLockError::Error(cause)) => return Err(failed("lock", cause)),
        }
        let disk = Self {
            root: root.clone(),
            written: Mutex::new(LruCache::new(OPEN_FILES)),
            durable_folders: Mutex::new(LruCache::new(KNOWN_FOLDERS)),
            lock,
        };
        // The syncs come last, so that a refusal waits for no disk.
        durable::create_folders(&root).map_err(|cause| failed("sync", cause))?;
        durable::sync_tree(&root).map_err(|cause| failed("sync", cause))?;
        Ok(disk)
    }

    /// Fails if the folder that was locked is no longer at its path, as when its volume was
    /// unmounted. Every file then seems to be missing, though none is lost.
    fn check_in_place(&self) -> io::Result<()> {
        if is_at(&self.lock, &self.root)? {
            return Ok(());
        }
        Err(io::Error::other("the data folder was moved, unmounted or deleted while in use"))
    }

    /// Lets "not found" stand only if it is about the file, and not about the whole folder.
    fn find<T>(&self, result: io::Result<T>) -> io::Result<T> {
        if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
            self.check_in_place()?;
        }
        result
    }

    fn writable(&self, path: &str) -> io::Result<Arc<File>> {
        let (full, open) = (self.root.join(path), self.written.lock().get(path).cloned());
        if let Some(file) = open {
            if is_at(&file, &full)? {
                return Ok(file);
            }
            // An open file outlives its name, and nobody could ever read what is written to it now.
            self.close(path);
            self.check_in_place()?;
            return Err(io::Error::other("it was moved, replaced or deleted while in use"));
        }
        // Opening and closing can wait for the disk, so neither happens under the lock.
        self.check_in_place()?;
        self.create_folder(folder_of(path))?;
        let file =
            File::options().write(true).create(true).truncate(false).mode(PRIVATE).open(full)?;
        hide_from_others(&file);
        let file = Arc::new(file);
        let evicted = self.written.lock().push(path.to_owned(), file.clone());
        drop(evicted);
        Ok(file)
    }

    /// Makes `folder` and those above it durable. It is not enough that they exist: the sync may
    /// have failed, or another thread may not have come to it yet.
    fn create_folder(&self, folder: &str) -> io::Result<()> {
        let full = self.root.join(folder);
        if folder.is_empty() || full.is_dir() && self.durable_folders.lock().get(folder).is_some() {
            return Ok(());
        }
        self.durable_folders.lock().pop(folder);
        self.create_folder(folder_of(folder))?;
        create_unsynced_folders(&full, PRIVATE)?;
        hide_from_others(&File::open(&full)?);
        self.sync_folder(folder_of(folder))?;
        self.durable_folders.lock().put(folder.to_owned(), ());
        Ok(())
    }

    fn close(&self, path: &str) {
        let file = self.written.lock().pop(path);
        drop(file);
    }
}

/// Whether `path` still names the open `file`.
fn is_at(file: &File, path: &Path) -> io::Result<bool> {
    let identity = |found: fs::Metadata| (found.dev(), found.ino());
    Ok(if_present(fs::metadata(path))?.map(identity) == Some(identity(file.metadata()?)))
}

fn room_of(file: &fs::Metadata) -> u64 {
    file.len().max(file.blocks() * BLOCK_BYTES)
}

impl Drop for FolderDisk {
    /// Closing is not enough: a child process that is just starting has a copy of the descriptor.
    fn drop(&mut self) {
        _ = self.lock.unlock();
    }
}

impl Disk for FolderDisk {
    fn read(&self, path: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let file = self.find(File::open(self.root.join(path)))?;
        let there = file.metadata()?.len().saturating_sub(offset);
        let mut bytes = vec![0; there.min(length as u64) as usize];
        file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    fn size(&self, path: &str) -> io::Result<u64> {
        Ok(self.find(fs::metadata(self.root.join(path)))?.len())
    }

    fn identity(&self, path: &str) -> io::Result<FileId> {
        Ok(FileId::of(&self.find(fs::metadata(self.root.join(path)))?))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let entries = if_present(self.find(fs::read_dir(self.root.join(folder))))?;
        let mut names = entries
            .into_iter()
            .flatten()
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn write(&self, path: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.writable(path)?.write_all_at(bytes, offset)
    }

    fn truncate(&self, path: &str, size: u64) -> io::Result<()> {
        self.writable(path)?.set_len(size)
    }

    fn sync(&self, path: &str) -> io::Result<()> {
        self.writable(path)?.sync_data()
    }

    fn sync_together(&self, paths: &[&str]) -> io::Result<()> {
        let Some((first, others)) = paths.split_first() else { return Ok(()) };
        std::thread::scope(|scope| {
            let start =
                |path| std::thread::Builder::new().spawn_scoped(scope, move || self.sync(path));
            let threads = others.iter().copied().map(start).collect::<io::Result<Vec<_>>>()?;
            self.sync(first)?;
            threads.into_iter().try_for_each(|it| it.join().expect("a sync does not panic"))
        })
    }

    #[cfg(target_os = "linux")]
    fn drop_cache(&self, path: &str) -> io::Result<()> {
        let file = self.find(File::open(self.root.join(path)))?;
        Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.close(from);
        self.close(to);
        fs::rename(self.root.join(from), self.root.join(to))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.close(path);
        self.find(fs::remove_file(self.root.join(path)))
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        durable::sync(&self.root.join(folder))
    }

    #[cfg(target_os = "linux")]
    fn reserve(&self, bytes: u64) -> io::Result<()> {
        use rustix::fs::{FallocateFlags, fallocate};
        use tidelog_core::Digest;
        /// It is taken piece by piece, since some file systems give all that is asked for or nothing.
        const PIECE: u64 = 250_000;

        let file = self.writable(RESERVE)?;
        let take = |at| fallocate(&file, FallocateFlags::KEEP_SIZE, at, PIECE.min(bytes - at));
        match (0..bytes).step_by(PIECE as usize).try_for_each(take) {
            Err(rustix::io::Errno::OPNOTSUPP) => {}
            outcome => outcome?,
        }
        // Some file systems refuse that, and some only pretend. Those get bytes that cannot be compressed.
        let taken = room_of(&file.metadata()?);
        if taken < bytes {
            let noise =
                Vec::from_iter((0..PIECE / 32).flat_map(|it| Digest::of(&it.to_le_bytes()).0));
            (taken..bytes).step_by(noise.len()).try_for_each(|at| {
                file.write_all_at(&noise[..noise.len().min((bytes - at) as usize)], at)
            })?;
        }
        Ok(())
    }

    fn free_reserve(&self) -> io::Result<u64> {
        let Some(found) = if_present(fs::metadata(self.root.join(RESERVE)))? else { return Ok(0) };
        self.remove(RESERVE).map(|()| room_of(&found))
    }

    fn room(&self) -> io::Result<u64> {
        let volume = rustix::fs::fstatvfs(&self.lock)?;
        Ok(volume.f_bavail.saturating_mul(volume.f_frsize))
    }
}
