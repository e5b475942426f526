//! The real file system.

use std::sync::Arc;

use tidelog_core::{BlockNumber, Slot};
use tidelog_store::{Archive, Disk, FolderArchive, FolderDisk, Held, Store, fsck};

use crate::{
    history::{History, settings},
    workload::Workload,
};

#[test]
fn a_folder_is_held_by_one_at_a_time() {
    let folder = tempfile::tempdir().unwrap();
    let held = FolderDisk::open(folder.path()).unwrap();
    let refusal = FolderDisk::open(folder.path()).err().unwrap().to_string();
    assert!(refusal.starts_with("another process holds the data folder"), "{refusal}");
    drop(held);
}

#[test]
fn a_folder_is_free_once_it_is_closed_though_a_child_process_is_just_starting() {
    let folder = tempfile::tempdir().unwrap();
    let children = std::thread::spawn(|| {
        (0..100).for_each(|_| _ = std::process::Command::new("true").status().unwrap());
    });
    while !children.is_finished() {
        FolderDisk::open(folder.path()).unwrap();
    }
    children.join().unwrap();
}

#[test]
fn a_whole_life_is_kept_in_a_real_folder() {
    let (folder, workload) = (tempfile::tempdir().unwrap(), Workload::new());
    let disk = Arc::new(FolderDisk::open(folder.path().join("node-2/data")).unwrap());
    let archive = Arc::new(FolderArchive::new(disk.clone()));
    let open = || Store::open(disk.clone(), archive.clone(), Workload::settings()).unwrap();
    Store::create(disk.clone(), &Workload::settings()).unwrap();
    assert_eq!(workload.run(&open().0, 0), workload.len());

    let (store, found) = open();
    assert_eq!(found, workload.records(workload.len()));
    workload.assert_kept(&store, workload.len());
    assert!(fsck(disk, archive, Workload::settings(), |_, _| ()).unwrap().is_clean());
}

#[test]
fn a_folder_that_vanishes_while_in_use_is_not_taken_for_an_empty_one() {
    let folder = tempfile::tempdir().unwrap();
    let [data, away] = ["data", "away"].map(|name| folder.path().join(name));
    let disk = FolderDisk::open(&data).unwrap();
    disk.write("blocks/index", 0, b"rows").unwrap();

    std::fs::rename(&data, &away).unwrap();
    assert_ne!(disk.read("blocks/index", 0, 4).unwrap_err().kind(), std::io::ErrorKind::NotFound);
    assert!(disk.list("blocks").is_err() && disk.write("log/index", 0, b"rows").is_err());

    std::fs::rename(&away, &data).unwrap();
    assert_eq!(disk.read("blocks/index", 0, 4).unwrap(), b"rows");
}

/// A file that is open for writing outlives its name, and readers go by the name.
#[test]
fn what_is_repaired_after_a_file_was_deleted_while_in_use_can_be_read() {
    let history = History::of(2, 100);
    for path in ["log/index", "blocks/index"] {
        let folder = tempfile::tempdir().unwrap();
        let disk = Arc::new(FolderDisk::open(folder.path()).unwrap());
        let archive = Arc::new(FolderArchive::new(disk.clone()));
        let (store, _) = Store::open(disk, archive, settings()).unwrap();
        let write = || {
            store.blocks().backfill(&history.blocks[1..])?;
            store.log().append(&history.entries(0..2))?;
            store.log().repair(&history.entries(0..2))
        };
        write().unwrap();

        std::fs::remove_file(folder.path().join(path)).unwrap();
        write().or_else(|_| write()).unwrap();
        assert!(matches!(store.log().read(Slot(0)).unwrap(), Some(Held::Whole(_))), "{path}");
        assert!(store.blocks().get(BlockNumber(1)).unwrap().is_some(), "{path}");
    }
}

/// An eviction and a repair both put packs among the spilled chunks, each on a thread of its own.
#[test]
fn objects_that_are_put_into_one_folder_at_once_keep_their_own_bytes() {
    let folder = tempfile::tempdir().unwrap();
    let archive = FolderArchive::new(Arc::new(FolderDisk::open(folder.path()).unwrap()));
    let put_and_get = |name: &'static str| {
        for _ in 0..50 {
            archive.put(name, name.into()).unwrap();
            assert_eq!(archive.get(name).unwrap().unwrap(), name);
        }
    };
    std::thread::scope(|threads| {
        threads.spawn(|| put_and_get("spilled/chunks"));
        put_and_get("spilled/stand-ins");
    });
}
