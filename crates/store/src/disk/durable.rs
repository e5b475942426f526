//! Making paths of the real file system outlast a power cut, with all the folders above them.
//!
//! That something is there does not show that it is durable. It may have been copied a moment ago,
//! or made by a process that was killed before its sync. So these functions sync what they find too.

use std::{
    collections::{BTreeMap, VecDeque},
    ffi::OsString,
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt, fchown},
    path::Path,
};

use super::if_present;

/// The most files and folders that are synced one by one. A larger tree has its whole file system
/// synced, which may wait for other programs' writes, but takes no longer for a long log.
const SYNCED_SINGLY: usize = 1000;

/// Like [`fs::create_dir_all`], but afterwards the folder, the names in it and all the folders above
/// it are durable, whoever made them.
pub fn create_folders(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(Path::new(".").join(folder))?;
    create_dir_all(&folder)?;
    // With a symbolic link on the way, both the link and its target must last.
    let target = Some(folder.canonicalize()?).filter(|target| *target != folder);
    target.iter().chain([&folder]).flat_map(|it| it.ancestors()).try_for_each(sync_if_ours)
}

/// [`fs::create_dir_all`] says that a folder is in the way if it has failed to look at it. This names the true error.
pub(super) fn create_dir_all(folder: &Path) -> io::Result<()> {
    match fs::create_dir_all(folder) {
        Err(error)
            if error.kind() == io::ErrorKind::AlreadyExists && folder.metadata()?.is_dir() =>
        {
            Ok(())
        }
        outcome => outcome,
    }
}

/// Puts `bytes` in the place of the file at `path`, durably and with the permissions `mode`. A crash
/// leaves the old file or the new one. Missing folders are made.
pub fn write_file(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    put_in_place(path, bytes, mode, |_| Ok(()))
}

/// The same for a file that exists, which keeps its permissions and its group, and its owner if root writes it.
pub fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let old = fs::metadata(path)?;
    put_in_place(path, bytes, 0o600, |draft| {
        let new = draft.metadata()?;
        // Only root can give a file away, and a sandbox may forbid the call altogether.
        let owner = if new.uid() == 0 { old.uid() } else { new.uid() };
        if (owner, old.gid()) != (new.uid(), new.gid()) {
            fchown(draft, Some(owner), Some(old.gid()))?;
        }
        draft.set_permissions(old.permissions())
    })
}

fn put_in_place(
    path: &Path,
    bytes: &[u8],
    mode: u32,
    prepare: impl FnOnce(&File) -> io::Result<()>,
) -> io::Result<()> {
    let (folder, name) = path.parent().zip(path.file_name()).ok_or(ErrorKind::InvalidFilename)?;
    create_folders(folder)?;
    let draft = folder.join(OsString::from_iter([".".as_ref(), name, ".draft".as_ref()]));
    // A draft that a crash left behind may have other permissions.
    if_present(fs::remove_file(&draft))?;
    let mut file = File::options().write(true).create_new(true).mode(mode).open(&draft)?;
    prepare(&file)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(&draft, path)?;
    sync(&Path::new(".").join(folder))
}

/// Makes all that is in `root` durable, at any depth. What is deleted meanwhile is passed over, and is
/// missed by whoever needs it.
pub(super) fn sync_tree(root: &Path) -> io::Result<()> {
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
pub(super) fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()?;
    #[cfg(test)]
    tests::after_sync(path);
    Ok(())
}

fn sync_if_ours(path: &Path) -> io::Result<()> {
    if_ours(sync(path)).map(drop)
}

#[cfg(target_os = "linux")]
fn sync_file_system(folder: &Path) -> io::Result<()> {
    if_ours(File::open(folder).and_then(|it| Ok(rustix::fs::syncfs(it)?)))?;
    #[cfg(test)]
    tests::after_sync(&folder.join(tests::FILE_SYSTEM));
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

/// These are here because a sync leaves no trace that a test could see from outside.
#[cfg(test)]
mod tests {
    use std::{cell::RefCell, os::unix::fs::PermissionsExt, path::PathBuf};

    use super::*;
    use crate::{Disk, FolderDisk};

    /// What is noted below a folder when all of its file system has been synced.
    pub const FILE_SYSTEM: &str = "..";

    thread_local! {
        static SYNCED: RefCell<Vec<PathBuf>> = RefCell::default();
        /// A folder that somebody else deletes after the next sync.
        static DOOMED: RefCell<Option<PathBuf>> = RefCell::default();
    }

    pub fn after_sync(path: &Path) {
        SYNCED.with_borrow_mut(|synced| synced.push(path.to_owned()));
        DOOMED.take().inspect(|folder| fs::remove_dir_all(folder).unwrap());
    }

    #[track_caller]
    fn assert_synced(root: &Path, paths: &[&str]) {
        let synced = SYNCED.take();
        for path in paths {
            assert!(synced.contains(&root.join(path)), "{path:?} is not among {synced:?}");
        }
    }

    #[test]
    fn a_folder_that_was_copied_is_synced_whole_when_it_is_opened() {
        let root = tempfile::tempdir().unwrap();
        let files = ["new/data/owner", "new/data/archive/log/pack"];
        fs::create_dir_all(root.path().join("new/data/archive/log")).unwrap();
        files.iter().for_each(|file| fs::write(root.path().join(file), "copied").unwrap());
        FolderDisk::open(root.path().join("new/data")).unwrap();
        let folders = ["", "new", "new/data", "new/data/archive", "new/data/archive/log"];
        assert_synced(root.path(), &[&files[..], &folders].concat());
    }

    #[test]
    fn what_is_deleted_during_the_walk_is_passed_over_and_the_rest_is_synced() {
        let root = tempfile::tempdir().unwrap();
        for file in ["owner", "chunks/0", "archive/log/pack"] {
            write_file(&root.path().join(file), b"copied", 0o600).unwrap();
        }
        SYNCED.take();
        DOOMED.set(Some(root.path().join("chunks")));
        sync_tree(root.path()).unwrap();
        assert!(!root.path().join("chunks").exists());
        assert_synced(root.path(), &["", "owner", "archive/log", "archive/log/pack"]);
    }

    #[test]
    fn a_folder_that_another_holds_is_refused_without_waiting_for_a_sync() {
        let root = tempfile::tempdir().unwrap();
        let _held = FolderDisk::open(root.path()).unwrap();
        SYNCED.take();
        assert!(matches!(FolderDisk::open(root.path()), Err(crate::Error::Locked(_))));
        assert_eq!(SYNCED.take(), [] as [PathBuf; 0]);
    }

    #[test]
    fn a_folder_that_was_made_and_never_synced_is_synced_before_its_first_file() {
        let root = tempfile::tempdir().unwrap();
        let disk = FolderDisk::open(root.path()).unwrap();
        fs::create_dir_all(root.path().join("archive/log/0")).unwrap();
        SYNCED.take();
        disk.write("archive/log/0/pack", 0, b"thinned").unwrap();
        assert_synced(root.path(), &["", "archive", "archive/log"]);
    }

    #[test]
    fn folders_that_are_there_already_are_synced_all_the_same() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir_all(root.path().join("state/tidelog")).unwrap();
        create_folders(&root.path().join("state/tidelog")).unwrap();
        assert_synced(root.path(), &["", "state", "state/tidelog"]);
    }

    #[test]
    fn a_file_is_replaced_whole_with_the_permissions_that_are_asked_for() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("keys/node.key");
        write_file(&path, b"an older key", 0o644).unwrap();
        write_file(&path, b"secret", 0o600).unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"secret");
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        assert_synced(root.path(), &["", "keys"]);
    }

    #[test]
    fn a_folder_with_very_many_files_is_opened_without_a_sync_for_each() {
        let root = tempfile::tempdir().unwrap();
        (0..=SYNCED_SINGLY).for_each(|n| fs::write(root.path().join(n.to_string()), "").unwrap());
        FolderDisk::open(root.path()).unwrap();
        assert!(SYNCED.with_borrow(|synced| synced.iter().all(|path| path.is_dir())));
        #[cfg(target_os = "linux")]
        assert_synced(root.path(), &[FILE_SYSTEM]);
    }
}
