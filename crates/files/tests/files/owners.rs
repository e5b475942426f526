//! Who owns what is written, and who may read it.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};
use std::path::Path;
use std::thread;

use rustix::process::{Gid, Uid};
use rustix::thread::{set_thread_gid, set_thread_groups, set_thread_uid};
use tidelog_files::{PRIVATE, create_file, replace_file, write_file};
use tidelog_store::{Disk, FolderDisk};

const SERVICE: u32 = 65534;

fn access(path: &Path) -> (u32, u32, u32) {
    let found = path.metadata().unwrap();
    (found.uid(), found.gid(), found.mode() & 0o777)
}

fn as_service<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let work = || {
        set_thread_groups(&[]).unwrap();
        set_thread_gid(Gid::from_raw(SERVICE)).unwrap();
        set_thread_uid(Uid::from_raw(SERVICE)).unwrap();
        work()
    };
    thread::scope(|scope| scope.spawn(work).join().unwrap())
}

#[test]
fn a_data_folder_and_all_that_is_written_in_it_are_private() {
    let root = tempfile::tempdir().unwrap();
    let data = root.path().join("data");
    FolderDisk::open(&data).unwrap().write("journal/0", 0, b"pay alice 10").unwrap();
    let modes = ["", "journal", "journal/0"].map(|it| access(&data.join(it)).2);
    assert_eq!(modes, [0o700, 0o700, 0o600]);

    // Earlier releases left them open to all.
    for (name, mode) in [("journal", 0o755), ("journal/0", 0o644)] {
        fs::set_permissions(data.join(name), Permissions::from_mode(mode)).unwrap();
    }
    FolderDisk::open(&data).unwrap().write("journal/0", 12, b"pay bob 20").unwrap();
    assert_eq!(["journal", "journal/0"].map(|it| access(&data.join(it)).2), [0o750, 0o640]);
}

#[test]
#[ignore = "needs root, to give files away"]
fn what_root_makes_in_a_services_folder_is_the_services() {
    let root = tempfile::tempdir().unwrap();
    chown(root.path(), Some(SERVICE), Some(SERVICE)).unwrap();
    create_file(&root.path().join("coin-1/dealing.key"), b"secret", PRIVATE).unwrap();
    assert_eq!(access(&root.path().join("coin-1/dealing.key")), (SERVICE, SERVICE, 0o600));
    assert_eq!(access(&root.path().join("coin-1")).0, SERVICE);
}

#[test]
#[ignore = "needs root, to give files away"]
fn a_changed_file_keeps_its_readers_whoever_changes_it() {
    let root = tempfile::tempdir().unwrap();
    chown(root.path(), Some(SERVICE), Some(SERVICE)).unwrap();
    let [key, link] = ["node.key", "link"].map(|it| root.path().join(it));
    symlink(&key, &link).unwrap();
    let restore = |mode| {
        write_file(&key, b"former", mode).unwrap();
        chown(&key, Some(SERVICE), Some(0)).unwrap();
    };

    restore(0o640);
    replace_file(&link, b"by root").unwrap();
    assert_eq!(access(&key), (SERVICE, 0, 0o640));
    // The service's own group would get root's right to read.
    assert!(as_service(|| replace_file(&link, b"by the service")).is_err());
    assert_eq!(fs::read(&key).unwrap(), b"by root");

    restore(0o600);
    as_service(|| replace_file(&link, b"by the service")).unwrap();
    assert_eq!(access(&key), (SERVICE, SERVICE, 0o600));
    assert_eq!(fs::read(&key).unwrap(), b"by the service");
}
