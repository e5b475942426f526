//! Files and folders that other programs leave in a data folder or an archive.

use std::{fs, os::unix::fs::symlink, path::Path, sync::Arc};

use tidelog_store::{FolderArchive, FolderDisk, Store, fsck, rebuild};

use crate::{machine::tidy, workload::Workload};

/// Puts strays into `folder` and all below it, and an editor's copies beside each file.
fn litter(folder: &Path) {
    for path in Vec::from_iter(fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path())) {
        if path.is_dir() {
            litter(&path);
        } else {
            for ending in ["~", ".bak", "-old", "-2.orig", " (1)"] {
                fs::copy(&path, format!("{}{ending}", path.display())).unwrap();
            }
        }
    }
    for name in [".DS_Store", "Thumbs.db", "1", "4913", "2027-01-08.txt"] {
        fs::write(folder.join(name), "stray").unwrap();
    }
    for name in ["lost+found", "@eaDir", "20270108"] {
        fs::create_dir_all(folder.join(name).join("000")).unwrap();
    }
    symlink("nowhere", folder.join(".#lock")).unwrap();
    // Nobody can list this, not even root.
    symlink("loop", folder.join("loop")).unwrap();
}

#[test]
fn strays_in_every_folder_change_nothing() {
    let (folder, workload, settings) =
        (tempfile::tempdir().unwrap(), Workload::new(), Workload::settings());
    let disk = || Arc::new(FolderDisk::open(folder.path()).unwrap());
    let open = || {
        let disk = disk();
        Store::open(disk.clone(), Arc::new(FolderArchive::new(disk)), settings).unwrap()
    };
    Store::create(disk(), &settings).unwrap();
    assert_eq!(workload.run(&open().0, 0), workload.len());
    fs::create_dir_all(folder.path().join("evidence")).unwrap();
    litter(folder.path());

    let (store, found) = open();
    assert_eq!(found, workload.records(workload.len()));
    tidy(&store).unwrap();
    workload.assert_kept(&store, workload.len());
    let health = store.health();
    assert_eq!((health.archive_alarm, health.read_alarm), (None, None));
    assert_eq!((health.damaged_files, store.accused()), (Vec::new(), Vec::new()));
    drop(store);

    let disk = disk();
    let archive = Arc::new(FolderArchive::new(disk.clone()));
    assert!(fsck(disk.clone(), archive.clone(), settings, |_, _| ()).unwrap().is_clean());
    // The manifests are made anew from the names in their folders.
    for series in ["own", "chunks", "blocks", "log"] {
        fs::remove_file(folder.path().join(series).join("manifest")).unwrap();
    }
    rebuild(disk.clone(), archive.clone(), settings).unwrap();
    workload.assert_kept(&Store::open(disk, archive, settings).unwrap().0, workload.len());
}
