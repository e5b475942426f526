//! Damage to the index costs only time: the very next start works, and knows every key.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use tidelog_gateway::outbox::{Limits, Settlement};

use crate::fixture::{Folder, LIMITS, at, outcome, pay, validity};

const KEYS: u64 = 45;

/// The files under `folder` that are not empty.
fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut found = BTreeMap::new();
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            found.extend(files(&path));
        } else {
            found.insert(path.clone(), fs::read(path).unwrap());
        }
    }
    found.retain(|_, bytes| !bytes.is_empty());
    found
}

/// Several segments of it are in the index.
fn used() -> Folder {
    let folder = Folder::new(0);
    pay(&mut folder.open(), 0..KEYS, 0).unwrap();
    drop(folder.open());
    folder
}

/// The file that says which tables the index has now.
fn list_of_tables(folder: &Folder) -> PathBuf {
    let tree = folder.real.path().join("index/keyspaces/1");
    let current = fs::read(tree.join("current")).unwrap();
    tree.join(format!("v{}", u64::from_le_bytes(*current.first_chunk().unwrap())))
}

#[test]
fn with_any_file_of_the_index_emptied_or_deleted_the_next_start_knows_every_key() {
    for is_deleted in [false, true] {
        for number in 0.. {
            let folder = used();
            let Some(path) = files(folder.real.path()).into_keys().nth(number) else { break };
            if is_deleted { fs::remove_file(&path) } else { fs::write(&path, []) }.unwrap();
            let mut outbox = folder.open();
            assert!((0..KEYS).all(|key| outcome(&mut outbox, key) == Some(at(key))), "{path:?}");
        }
    }
}

#[test]
fn an_index_with_damaged_tables_is_made_anew() {
    let folder = used();
    for (path, mut bytes) in files(folder.real.path()) {
        if path.parent().unwrap().ends_with("tables") {
            bytes[60] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }
    let mut outbox = folder.open();
    assert!((0..KEYS).all(|key| outcome(&mut outbox, key) == Some(at(key))));
}

/// With enough keys for several tables side by side, one can drop out of the list while the first
/// still says that all segments are indexed.
#[test]
fn a_table_that_drops_out_of_the_list_of_tables_makes_no_key_unknown() {
    const MANY: usize = 5_500_000;
    let limits = Limits { pending_bytes: 1 << 30, disk_bytes: 360_000_000, ..LIMITS };
    let folder = Folder::new(0);
    let mut outbox = folder.open_with(limits).unwrap();
    for first in (0..MANY).step_by(1000) {
        let draft = |key: usize| outbox.identity().draft(&key.to_string(), &[], b"pay 10").unwrap();
        outbox.accept(&Vec::from_iter((first..first + 1000).map(draft)), 0).unwrap();
        let sent = outbox.stamp(validity(0)).unwrap();
        let envelopes = sent.iter().map(|payment| payment.bytes().clone()).collect();
        outbox.settle(Settlement::expired(envelopes), 0).unwrap();
        outbox.sync().unwrap();
    }
    drop(outbox);

    let path = list_of_tables(&folder);
    let mut list = fs::read(&path).unwrap();
    let count = count_of_the_last_run(&list);
    list[count] -= 1;
    fs::write(path, list).unwrap();

    let mut outbox = folder.open_with(limits).unwrap();
    let unknown = (0..MANY).step_by(MANY / 1000).filter(|key| outcome(&mut outbox, key).is_none());
    assert_eq!(unknown.count(), 0, "unknown among 1000 settled keys");
}

/// Where `list` says how many tables its last run has. From byte 11 on it has 7 levels, each with a
/// number of runs, each of those with a number of tables, and 33 bytes for each table.
fn count_of_the_last_run(list: &[u8]) -> usize {
    let (mut at, mut last) = (11, None);
    for _ in 0..7 {
        at += 1;
        for _ in 0..list[at - 1] {
            last = Some(at);
            at += 4 + 33 * usize::from(list[at]);
        }
    }
    last.expect("the index has tables")
}

/// The story above depends on how far compaction has got, and this does not.
#[test]
fn an_index_is_not_used_with_any_byte_of_its_list_of_tables_changed() {
    let folder = used();
    let witness = folder.real.path().join("index/witness");
    for offset in (0..).step_by(7) {
        let path = list_of_tables(&folder);
        let mut list = fs::read(&path).unwrap();
        let Some(byte) = list.get_mut(offset) else { break };
        *byte ^= 1;
        fs::write(path, list).unwrap();
        fs::write(&witness, "goes with the index").unwrap();
        let mut outbox = folder.open();
        assert!(!witness.exists(), "byte {offset}");
        assert!((0..KEYS).all(|key| outcome(&mut outbox, key) == Some(at(key))));
    }
    fs::write(&witness, "stays with a sound index").unwrap();
    drop(folder.open());
    assert!(witness.exists());
}
