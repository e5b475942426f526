//! Writers of one file take turns.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::symlink;
use std::thread;

use tidelog_files::{PRIVATE, Turn, create_file, write_file};
use tidelog_store::FolderDisk;

#[test]
fn no_change_is_lost_when_many_writers_make_and_edit_one_file() {
    let root = tempfile::tempdir().unwrap();
    let path = &root.path().join("new/view.keys");
    thread::scope(|scope| {
        for writer in 0..8 {
            scope.spawn(move || {
                for _ in 0..10 {
                    let turn = Turn::at_or_new(path, PRIVATE).unwrap();
                    let old = fs::read(path).unwrap_or_default();
                    turn.write(&[old, vec![writer]].concat()).unwrap();
                }
            });
        }
    });
    assert_eq!(fs::read(path).unwrap().len(), 80);
    assert_eq!(root.path().join("new").read_dir().unwrap().count(), 1);
}

#[test]
fn only_one_of_many_writers_creates_a_file() {
    let root = tempfile::tempdir().unwrap();
    for round in 0..10 {
        let path = &root.path().join(round.to_string());
        let create = |writer: u8| create_file(path, &[writer], PRIVATE).map(|()| writer);
        let outcomes = thread::scope(|scope| {
            let writers = Vec::from_iter((0..8).map(|it| scope.spawn(move || create(it))));
            Vec::from_iter(writers.into_iter().map(|it| it.join().unwrap()))
        });
        let refusals = outcomes.iter().filter_map(|it| it.as_ref().err());
        assert_eq!(refusals.filter(|it| it.kind() == ErrorKind::AlreadyExists).count(), 7);
        assert_eq!(fs::read(path).unwrap(), Vec::from_iter(outcomes.into_iter().flatten()));
    }
}

#[test]
fn a_draft_that_a_crash_left_is_removed_and_a_link_in_its_place_is_not_followed() {
    let root = tempfile::tempdir().unwrap();
    let [path, draft, other] = ["key", ".key.draft", "other"].map(|it| root.path().join(it));
    fs::write(&draft, "a former secret").unwrap();
    write_file(&path, b"first", PRIVATE).unwrap();
    assert!(!draft.exists());

    fs::write(&other, "untouched").unwrap();
    symlink(&other, &draft).unwrap();
    write_file(&path, b"second", PRIVATE).unwrap();
    assert_eq!([path, other].map(|it| fs::read_to_string(it).unwrap()), ["second", "untouched"]);
}

#[test]
fn a_turn_that_writes_nothing_leaves_nothing_and_waits_for_no_daemon_in_its_folder() {
    let root = tempfile::tempdir().unwrap();
    let _held = FolderDisk::open(root.path()).unwrap();
    drop(Turn::at_or_new(&root.path().join("cluster.toml"), PRIVATE).unwrap());
    assert_eq!(root.path().read_dir().unwrap().count(), 0);
}
