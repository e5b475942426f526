//! What is synced, by the trace that each sync leaves.

use std::cell::RefCell;
use std::fmt::Debug;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tempfile::TempDir;
use tidelog_files::{PRIVATE, create_file, create_folders, remove_file, replace_file};
use tidelog_files::{sync_tree, write_file};
use tidelog_store::{Disk, Error, FolderDisk};
use tracing::field::Field;
use tracing::subscriber::{DefaultGuard, set_default};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

/// What is noted below a folder when all of its file system has been synced.
const FILE_SYSTEM: &str = "..";

thread_local! {
    static SYNCED: RefCell<Vec<PathBuf>> = RefCell::default();
    /// A folder that somebody else deletes after the next sync.
    static DOOMED: RefCell<Option<PathBuf>> = RefCell::default();
}

struct Trace;

impl<S: tracing::Subscriber> Layer<S> for Trace {
    fn on_event(&self, event: &tracing::Event, _: Context<S>) {
        event.record(&mut |field: &Field, value: &dyn Debug| {
            let path = PathBuf::from(format!("{value:?}"));
            match field.name() {
                "path" => SYNCED.with_borrow_mut(|it| it.push(path)),
                "file_system" => SYNCED.with_borrow_mut(|it| it.push(path.join(FILE_SYSTEM))),
                _ => {}
            }
        });
        DOOMED.take().inspect(|folder| fs::remove_dir_all(folder).unwrap());
    }
}

fn traced_folder() -> (TempDir, DefaultGuard) {
    (tempfile::tempdir().unwrap(), set_default(tracing_subscriber::registry().with(Trace)))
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
    let (root, _trace) = traced_folder();
    let files = ["new/data/owner", "new/data/archive/log/pack"];
    fs::create_dir_all(root.path().join("new/data/archive/log")).unwrap();
    files.iter().for_each(|file| fs::write(root.path().join(file), "copied").unwrap());
    FolderDisk::open(root.path().join("new/data")).unwrap();
    let folders = ["", "new", "new/data", "new/data/archive", "new/data/archive/log"];
    assert_synced(root.path(), &[&files[..], &folders].concat());
}

#[test]
fn what_is_deleted_during_the_walk_is_passed_over_and_the_rest_is_synced() {
    let (root, _trace) = traced_folder();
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
    let (root, _trace) = traced_folder();
    let _held = FolderDisk::open(root.path()).unwrap();
    SYNCED.take();
    assert!(matches!(FolderDisk::open(root.path()), Err(Error::Locked(_))));
    assert_eq!(SYNCED.take(), [] as [PathBuf; 0]);
}

#[test]
fn a_folder_that_was_made_and_never_synced_is_synced_before_its_first_file() {
    let (root, _trace) = traced_folder();
    let disk = FolderDisk::open(root.path()).unwrap();
    fs::create_dir_all(root.path().join("archive/log/0")).unwrap();
    SYNCED.take();
    disk.write("archive/log/0/pack", 0, b"thinned").unwrap();
    assert_synced(root.path(), &["", "archive", "archive/log"]);
}

#[test]
fn folders_that_are_there_already_are_synced_all_the_same() {
    let (root, _trace) = traced_folder();
    fs::create_dir_all(root.path().join("state/tidelog")).unwrap();
    create_folders(&root.path().join("state/tidelog")).unwrap();
    assert_synced(root.path(), &["", "state", "state/tidelog"]);
}

#[test]
fn a_file_is_replaced_whole_with_the_permissions_that_are_asked_for() {
    let (root, _trace) = traced_folder();
    let path = root.path().join("keys/node.key");
    write_file(&path, b"an older key", 0o644).unwrap();
    write_file(&path, b"secret", 0o600).unwrap();
    assert_eq!(fs::read(&path).unwrap(), b"secret");
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert_synced(root.path(), &["", "keys"]);
}

#[test]
fn a_folder_with_very_many_files_is_opened_without_a_sync_for_each() {
    let (root, _trace) = traced_folder();
    (0..=1000).for_each(|n| fs::write(root.path().join(n.to_string()), "").unwrap());
    FolderDisk::open(root.path()).unwrap();
    assert!(SYNCED.with_borrow(|synced| synced.iter().all(|path| path.is_dir())));
    #[cfg(target_os = "linux")]
    assert_synced(root.path(), &[FILE_SYSTEM]);
}

#[test]
fn every_kind_of_change_syncs_the_folder_that_has_it() {
    let (root, _trace) = traced_folder();
    let path = root.path().join("state/handovers/proof");
    create_file(&path, b"first", PRIVATE).unwrap();
    assert_synced(root.path(), &["", "state", "state/handovers"]);
    replace_file(&path, b"second").unwrap();
    assert_synced(root.path(), &["", "state", "state/handovers"]);
    // The second time, a process that was killed before its sync may have removed it.
    for _ in 0..2 {
        remove_file(&path).unwrap();
        assert_synced(root.path(), &["state/handovers"]);
    }
}
