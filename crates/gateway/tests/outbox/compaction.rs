//! The index stays small and knows every key, whatever becomes of the thread that compacts it.

use std::fs;
use std::path::PathBuf;

use fjall::{Database, Keyspace, KeyspaceCreateOptions};
use tidelog_gateway::Refusal;
use tidelog_gateway::outbox::{Limits, Outbox, Settlement};
use tidelog_store::Disk;

use crate::fixture::{Folder, HOUR, LIMITS, at, offer, outcome, pay, saved_at, validity};

fn tables(folder: &Folder) -> Vec<PathBuf> {
    let found = fs::read_dir(folder.real.path().join("index/keyspaces/1/tables")).unwrap();
    found.map(|entry| entry.unwrap().path()).collect()
}

/// Takes one payment all the way, unless the outbox halts.
fn try_to_pay(outbox: &mut Outbox, number: u64) -> Option<()> {
    offer(outbox, &number.to_string(), 0).ok()?;
    outbox.stamp(validity(number)).ok()?;
    for payment in outbox.unsettled() {
        outbox.settle(saved_at(number, &payment), 0).ok()?;
    }
    outbox.sync().ok()
}

#[test]
fn an_outbox_whose_index_is_no_longer_compacted_halts_and_goes_on_when_it_is_opened_again() {
    let limits = Limits { keep: std::time::Duration::ZERO, ..LIMITS };
    let folder = Folder::new(0);
    let mut outbox = folder.open_with(limits).unwrap();
    pay(&mut outbox, 0..30, 0).unwrap();
    assert!((0..30).all(|key| outcome(&mut outbox, key) == Some(at(key))));

    // A lookup has the table open by now, and only a compaction asks for it by its name.
    let (table, aside) = (tables(&folder).remove(0), folder.real.path().join("aside"));
    fs::rename(&table, &aside).unwrap();
    let halted_at = (30..600).find(|key| try_to_pay(&mut outbox, *key).is_none());
    let halted_at = halted_at.unwrap_or_else(|| panic!("{} tables", tables(&folder).len()));
    drop(outbox);
    // The index is gone if its tables piled up before the compaction had failed.
    let _ = fs::rename(aside, table);

    let mut outbox = folder.open_with(limits).unwrap();
    assert!((0..halted_at).all(|key| outcome(&mut outbox, key) == Some(at(key))));
    assert!((halted_at..1000).all(|key| try_to_pay(&mut outbox, key).is_some()));
    drop(outbox);
    let _outbox = folder.open_with(limits).unwrap();
    assert!(tables(&folder).len() < 20);
}

/// The keys 0 to 44 are saved, and nobody has compacted `runs` more tables, as in earlier releases.
fn piled_up(runs: u32) -> Folder {
    let folder = Folder::new(0);
    let mut outbox = folder.open();
    pay(&mut outbox, 0..45, 0).unwrap();
    // The next opening has to write, to make this record durable.
    offer(&mut outbox, "last", 0).unwrap();
    let last = outbox.stamp(validity(45)).unwrap().remove(0);
    outbox.sync().unwrap();
    outbox.settle(saved_at(45, &last), 0).unwrap();
    folder.disk.fail_sync_after(0);
    outbox.sync().unwrap_err();
    drop(outbox);
    let index = Database::builder(folder.real.path().join("index"));
    let index = index.worker_threads_unchecked(0).open().unwrap();
    let name = index.list_keyspace_names().remove(0);
    let tree = index.keyspace(&name, KeyspaceCreateOptions::default).unwrap();
    add_runs(&tree, runs);
    folder
}

fn add_runs(tree: &Keyspace, runs: u32) {
    for _ in 0..runs {
        let mut ingestion = tree.start_ingestion().unwrap();
        for key in (0..1000_u32).map(|it| [&[0xff; 12][..], &it.to_be_bytes()].concat()) {
            ingestion.write(key, [0; 16]).unwrap();
        }
        ingestion.finish().unwrap();
    }
}

#[test]
fn a_pile_of_tables_that_cannot_be_compacted_is_given_up() {
    let folder = piled_up(40);
    // No lookup reads the middle of this one.
    let largest = tables(&folder).into_iter().max_by_key(|it| it.metadata().unwrap().len());
    let mut bytes = fs::read(largest.as_ref().unwrap()).unwrap();
    bytes[10_000] ^= 1;
    fs::write(largest.unwrap(), bytes).unwrap();

    let mut outbox = folder.open();
    assert!(tables(&folder).len() < 20);
    assert!((0..45).all(|key| outcome(&mut outbox, key) == Some(at(key))));
}

#[test]
fn an_opening_on_a_full_disk_gives_up_a_pile_of_tables_but_no_compact_index() {
    for (runs, is_kept) in [(0, true), (40, false)] {
        let folder = piled_up(runs);
        let witness = folder.real.path().join("index/witness");
        fs::write(&witness, "goes with the index").unwrap();
        folder.disk.set_full(true);
        assert!(folder.open_unchecked(LIMITS).is_err());
        assert_eq!(witness.exists(), is_kept);

        folder.disk.set_full(false);
        let mut outbox = folder.open();
        assert!((0..45).all(|key| outcome(&mut outbox, key) == Some(at(key))));
    }
}

/// The list of tables counts them in one byte.
#[test]
fn a_pile_of_more_than_255_tables_makes_no_key_unknown() {
    let folder = piled_up(260);
    let mut outbox = folder.open();
    assert!((0..45).all(|key| outcome(&mut outbox, key) == Some(at(key))));
}

/// The runs that were not counted are then read as the next levels, and can look like empty ones.
#[test]
fn nor_does_it_stop_the_start_whatever_their_numbers() {
    let folder = piled_up(260);
    let tree = folder.real.path().join("index/keyspaces/1");
    let mut current = fs::read(tree.join("current")).unwrap();
    let path = tree.join(format!("v{}", u64::from_le_bytes(*current.first_chunk().unwrap())));
    let mut list = fs::read(&path).unwrap();
    // Byte 11 counts the runs. Each has a number of tables, and 33 bytes for each table.
    let uncounted = (0..list[11]).fold(12, |at, _| at + 4 + 33 * usize::from(list[at]));
    // One table, which has the number 256 and a checksum that begins with 0.
    list[uncounted..][..14].copy_from_slice(&[1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0]);
    current[8..24].copy_from_slice(&xxhash_rust::xxh3::xxh3_128(&list).to_le_bytes());
    fs::write(path, list).unwrap();
    fs::write(tree.join("current"), current).unwrap();

    let mut outbox = folder.open();
    assert!((0..45).all(|key| outcome(&mut outbox, key) == Some(at(key))));
}

/// Settles a thousand payments that are so small that their index is a large part of them.
fn pay_small(outbox: &mut Outbox, first: u64, now: u64) -> Result<(), Refusal> {
    let draft = |key: u64| outbox.identity().draft(&key.to_string(), &[], b"pay 10").unwrap();
    outbox.accept(&Vec::from_iter((first..first + 1000).map(draft)), now)?;
    let envelopes = outbox.stamp(validity(0))?.iter().map(|it| it.bytes().clone()).collect();
    outbox.settle(Settlement::expired(envelopes), now)?;
    outbox.sync().unwrap();
    Ok(())
}

#[test]
fn a_quarter_more_than_the_budget_holds_small_payments_and_a_merge_of_their_index() {
    const DISK: u64 = 10_000_000;
    let limits = Limits { disk_bytes: DISK / 5 * 4, ..LIMITS };
    let folder = Folder::new(0);
    folder.disk.leave_room(DISK);
    let mut outbox = folder.open_with(limits).unwrap();
    let end = (0..).step_by(1000).find(|first| pay_small(&mut outbox, *first, 0).is_err()).unwrap();
    drop(outbox);

    let index = Database::builder(folder.real.path().join("index"));
    drop(index.worker_threads_unchecked(0).open().unwrap());
    let index: u64 = tables(&folder).iter().map(|it| it.metadata().unwrap().len()).sum();
    let records: u64 = folder.disk.files().values().sum();
    assert!((DISK / 2..DISK).contains(&(records + 2 * index)), "{records} and {index}");

    let mut outbox = folder.open_with(limits).unwrap();
    assert_eq!(pay_small(&mut outbox, end, HOUR - 1), Err(Refusal::Full));
    assert!((0..end).all(|key| outcome(&mut outbox, key).is_some()));
    // It forgets no more than it must.
    pay_small(&mut outbox, end, HOUR).unwrap();
    assert!((end / 4..end).all(|key| outcome(&mut outbox, key).is_some()));
}

#[test]
fn an_index_that_has_its_96_bytes_a_key_takes_nothing_from_the_budget() {
    const KEYS: u64 = 30_000;
    let folder = Folder::new(0);
    let limits = Limits { disk_bytes: 8_000_000, ..LIMITS };
    let mut outbox = folder.open_with(limits).unwrap();
    (0..KEYS).step_by(1000).for_each(|first| pay_small(&mut outbox, first, 0).unwrap());
    let records = outbox.usage().disk_bytes;
    // On a real disk the index takes some of the room: twice 38 bytes a key, until merged tables are deleted.
    let (disk, index) = (limits.disk_bytes / 4 * 5 + 96 * KEYS, 2 * 38 * KEYS);
    folder.disk.leave_room(disk - records);
    folder.disk.truncate("index/keyspaces/1/tables/0", index).unwrap();
    outbox.advance(1).unwrap();
    outbox.sync().unwrap();
    assert_eq!(outbox.usage().disk_bytes, records);

    // What others put on the disk is no room for it.
    folder.disk.truncate("another file", index).unwrap();
    outbox.advance(2).unwrap();
    outbox.sync().unwrap();
    assert!(outbox.usage().disk_bytes > records);
}

#[test]
fn merged_tables_are_deleted_with_the_next_segment() {
    let folder = piled_up(40);
    let mut outbox = folder.open();
    pay(&mut outbox, 100..120, 0).unwrap();
    assert!(tables(&folder).len() < 20);
    assert!((0..45).all(|key| outcome(&mut outbox, key) == Some(at(key))));
}

/// A merge that fails fills the disk, and so would halt the outbox after each opening.
#[test]
fn no_merge_is_begun_without_room_for_it() {
    let folder = Folder::new(0);
    let limits = Limits { disk_bytes: 8_000_000, ..LIMITS };
    let mut outbox = folder.open_with(limits).unwrap();
    (0..20).for_each(|it| pay_small(&mut outbox, it * 1000, 0).unwrap());
    drop(outbox);
    let index = Database::builder(folder.real.path().join("index"));
    let index = index.worker_threads_unchecked(0).open().unwrap();
    let name = index.list_keyspace_names().remove(0);
    let tree = index.keyspace(&name, KeyspaceCreateOptions::default).unwrap();
    tree.major_compact().unwrap();
    // Enough runs for fjall to merge them, and too few for a pile.
    add_runs(&tree, 5);
    drop((tree, index));

    folder.disk.leave_room(100_000);
    let mut outbox = folder.open_with(limits).unwrap();
    assert!((0..20_000).all(|key| outcome(&mut outbox, key).is_some()));
    assert_eq!(tables(&folder).len(), 6);
    drop(outbox);
    let mut outbox = folder.open_with(limits).unwrap();
    assert_eq!(tables(&folder).len(), 6);

    // With room again, it halts once to get its compaction back.
    folder.disk.leave_room(1 << 40);
    let halted_at = (20_000..21_000).find(|key| try_to_pay(&mut outbox, *key).is_none()).unwrap();
    drop(outbox);
    let mut outbox = folder.open_with(limits).unwrap();
    assert!((halted_at + 1..halted_at + 1000).all(|key| try_to_pay(&mut outbox, key).is_some()));
}
