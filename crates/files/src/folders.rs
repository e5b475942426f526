//! Making paths of the real file system outlast a power cut, with all the folders above them.
//!
//! That something is there does not show that it is durable. It may have been copied a moment ago,
//! or made by a process that was killed before its sync. So these functions sync what they find too.

use std::{
    collections::{BTreeMap, VecDeque},
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::Path,
};

use rustix::fs::{Mode, OFlags};

use crate::if_present;
use crate::owners::{PUBLIC, give_to_owner_of};

/// The most files and folders that are synced one by one. A larger tree has its whole file system
/// synced, which may wait for other programs' writes, but takes no longer for a long log.
const SYNCED_SINGLY: usize = 1000;

/// Like [`fs::create_dir_all`], but afterwards the folder, the names in it and all the folders above
/// it are durable, whoever made them.
pub fn create_folders(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(Path::new(".").join(folder))?;
    create_unsynced_folders(&folder, PUBLIC)?;
    // With a symbolic link on the way, both the link and its target must last.
    let target = Some(folder.canonicalize()?).filter(|target| *target != folder);
    target.iter().chain([&folder]).flat_map(|it| it.ancestors()).try_for_each(sync_if_ours)
}

/// Makes `folder` for files with the permissions `mode`, and those above it for anybody's. Nothing is synced.
pub fn create_unsynced_folders(folder: &Path, mode: u32) -> io::Result<()> {
    if if_present(folder.metadata())?.is_some_and(|it| it.is_dir()) {
        return Ok(());
    }
    let above = Path::new(".").join(folder.parent().ok_or(ErrorKind::NotFound)?);
    create_unsynced_folders(&above, PUBLIC)?;
    // Whoever may read the files may also enter the folder.
    match DirBuilder::new().mode(mode | (mode & 0o444) >> 2).create(folder) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists && folder.metadata()?.is_dir() => {
            Ok(())
        }
        made => {
            made?;
            // The owner of the folder above could put a link in its place.
            let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            give_to_owner_of(&above, &rustix::fs::open(folder, flags, Mode::empty())?.into())
        }
    }
}

/// Makes all that is in `root` durable, at any depth. What is deleted meanwhile is passed over, and is
/// missed by whoever needs it.
pub fn sync_tree(root: &Path) -> io::Result<()> {
    let (mut found, mut folders) = (Vec::new(), VecDeque::from([root.to_owned()]));
    // A folder on each device that the tree touches: the archive may be a volume of its own.
    let mut devices = BTreeMap::from([(fs::metadata(root)?.dev(), root.to_owned())]);
    while let Some(folder) = folders.pop_front() {
        let entries = if_present(if_ours(fs::read_dir(&folder)))?.flatten();
        for entry in entries.into_iter().flatten() {
            let path = entry?.path();
            // What cannot even be looked at is named by whoever needs to read it.
            let Ok(metadata) = fs::metadata(&path) else { continue };
            if metadata.is_dir() {
                devices.entry(metadata.dev()).or_insert_with(|| path.clone());
                folders.push_back(path);
            } else if metadata.is_file() {
                found.push(path);
            }
            if found.len() + folders.len() > SYNCED_SINGLY {
                return devices.values().try_for_each(|folder| sync_file_system(folder));
            }
        }
        found.push(folder);
    }
    found.iter().try_for_each(|path| if_present(sync_if_ours(path)).map(drop))
}

/// Makes the content of a file, or the names in a folder, durable.
pub fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()?;
    tracing::trace!(path = %path.display(), "synced");
    Ok(())
}

fn sync_if_ours(path: &Path) -> io::Result<()> {
    if_ours(sync(path)).map(drop)
}

#[cfg(target_os = "linux")]
fn sync_file_system(folder: &Path) -> io::Result<()> {
    if_ours(File::open(folder).and_then(|it| Ok(rustix::fs::syncfs(it)?)))?;
    tracing::trace!(file_system = %folder.display(), "synced");
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn sync_file_system(_: &Path) -> io::Result<()> {
    rustix::fs::sync();
    Ok(())
}

/// Passes over what belongs to the system, such as `lost+found` or a root that is read-only.
fn if_ours<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    use ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported};
    match result.as_ref().map_err(io::Error::kind) {
        Err(PermissionDenied | ReadOnlyFilesystem | InvalidInput | Unsupported) => Ok(None),
        _ => result.map(Some),
    }
}
