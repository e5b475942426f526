//! Writing a file whole, through a draft that is also the lock of its writers.
//!
//! The draft is `.NAME.draft` beside the file. Whoever has made it and holds its lock has the turn,
//! until it renames or removes the draft. A draft that nobody holds is what a crash has left, and
//! the next writer removes it. So no lock file stays behind, and no copy of a secret outlasts the
//! next write. A lock on the folder would wait for any daemon whose data is in there.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use crate::folders::{create_folders, sync};
use crate::if_present;
use crate::owners::{PRIVATE, give_to_owner_of, inherit};

/// How often a writer looks again at another user's draft, and for how long each time. Root gives
/// its draft to the file's owner at once, so one that stays closed was left by a crash.
const LOOKS_AT_A_CLOSED_DRAFT: (u32, Duration) = (100, Duration::from_millis(50));

/// Puts `bytes` in the place of whatever is at `path`, with the permissions `mode`. Missing folders are made.
pub fn write_file(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    Turn::at_new(path, mode)?.write(bytes)
}

/// The same, but it fails if something is there.
pub fn create_file(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    let turn = Turn::at_new(path, mode)?;
    match if_present(fs::symlink_metadata(path))? {
        Some(_) => Err(ErrorKind::AlreadyExists.into()),
        None => turn.write(bytes),
    }
}

/// Replaces the file that `path` leads to, which keeps its owner and its permissions.
pub fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    Turn::at(path)?.write(bytes)
}

/// Removes the file at `path` for good, if there is one.
pub fn remove_file(path: &Path) -> io::Result<()> {
    if_present(fs::remove_file(path))?;
    if_present(sync(&folder_of(path)?)).map(drop)
}

/// One writer's turn at a file. Read the file after taking it, so that no other change is lost.
pub struct Turn {
    path: PathBuf,
    draft: File,
    /// While the draft has not been renamed.
    draft_path: Option<PathBuf>,
}

impl Turn {
    /// Waits for the turn at the file that `path` leads to, which keeps its owner and its permissions.
    pub fn at(path: &Path) -> io::Result<Self> {
        let turn = Self::take(path.canonicalize()?, PRIVATE)?;
        inherit(&fs::metadata(&turn.path)?, &turn.draft)?;
        Ok(turn)
    }

    /// The same for a file that may be missing. It is then made with the permissions `mode`.
    pub fn at_or_new(path: &Path, mode: u32) -> io::Result<Self> {
        if !path.try_exists()? {
            let turn = Self::at_new(path, mode)?;
            if !path.try_exists()? {
                return Ok(turn);
            }
        }
        Self::at(path)
    }

    /// The turn at `path` itself, even if that is a link. A new file with the permissions `mode` takes its place.
    pub fn at_new(path: &Path, mode: u32) -> io::Result<Self> {
        let turn = Self::take(path.to_owned(), mode)?;
        give_to_owner_of(&folder_of(path)?, &turn.draft)?;
        Ok(turn)
    }

    fn take(path: PathBuf, mode: u32) -> io::Result<Self> {
        let (folder, name) = (folder_of(&path)?, path.file_name().unwrap_or_default());
        create_folders(&folder)?;
        let draft_path = folder.join(OsString::from_iter([".".as_ref(), name, ".draft".as_ref()]));
        loop {
            match File::options().write(true).create_new(true).mode(mode).open(&draft_path) {
                Ok(draft) if holds(&draft, &draft_path)? => {
                    return Ok(Self { path, draft, draft_path: Some(draft_path) });
                }
                // Another writer has taken it for a leftover, before it was locked.
                Ok(_) => {}
                Err(error) if error.kind() == ErrorKind::AlreadyExists => outlast(&draft_path)?,
                Err(error) => return Err(error),
            }
        }
    }

    /// Puts `bytes` in the file's place, and ends the turn.
    pub fn write(mut self, bytes: &[u8]) -> io::Result<()> {
        self.draft.write_all(bytes)?;
        self.draft.sync_all()?;
        self.draft_path.iter().try_for_each(|draft| fs::rename(draft, &self.path))?;
        self.draft_path = None;
        sync(&folder_of(&self.path)?)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        _ = self.draft_path.as_ref().map(fs::remove_file);
    }
}

/// Waits until the draft at `path` is gone, and removes it if its writer has died.
fn outlast(path: &Path) -> io::Result<()> {
    let (looks, pause) = LOOKS_AT_A_CLOSED_DRAFT;
    for _ in 0..looks {
        match if_present(fs::symlink_metadata(path))? {
            None => return Ok(()),
            Some(found) if !found.is_file() => break,
            Some(_) => {}
        }
        // NFS locks only a file that is open for writing.
        match if_present(File::options().read(true).write(true).open(path)) {
            Ok(Some(draft)) if holds(&draft, path)? => return fs::remove_file(path),
            Ok(_) => return Ok(()),
            Err(error) if error.kind() == ErrorKind::PermissionDenied => thread::sleep(pause),
            Err(error) => return Err(error),
        }
    }
    if_present(fs::remove_file(path)).map(drop)
}

/// Waits for the lock on `draft`, and returns whether that is still the file at `path`.
fn holds(draft: &File, path: &Path) -> io::Result<bool> {
    draft.lock()?;
    let identity = |found: fs::Metadata| (found.dev(), found.ino());
    Ok(if_present(fs::symlink_metadata(path))?.map(identity) == Some(identity(draft.metadata()?)))
}

fn folder_of(path: &Path) -> io::Result<PathBuf> {
    let folder = path.parent().filter(|_| path.file_name().is_some());
    Ok(Path::new(".").join(folder.ok_or(ErrorKind::InvalidFilename)?))
}
