//! The index stays small and knows every key, whatever becomes of the thread that compacts it.

use std::fs;
use std::path::PathBuf;

use fjall::{Database, KeyspaceCreateOptions};
use tidelog_gateway::outbox::{Limits, Outbox};

use crate::fixture::{Folder, LIMITS, at, offer, outcome, pay, saved_at, validity};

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
    for _ in 0..runs {
        let mut ingestion = tree.start_ingestion().unwrap();
        for key in (0..1000_u32).map(|it| [&[0xff; 12][..], &it.to_be_bytes()].concat()) {
            ingestion.write(key, [0; 16]).unwrap();
        }
        ingestion.finish().unwrap();
    }
    folder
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
