//! Safety records and own batches: what a start finds.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidelog_core::{Digest, Slot};
use tidelog_store::{Accused, Commit, Disk, Error, Found, MemoryDisk, OwnBatch, Settings, Store};

use crate::{
    history::{History, decide, record, settings, vote},
    machine::Machine,
};

fn intact<const N: usize>(records: [(&str, &'static str); N]) -> Found {
    Found::Intact(BTreeMap::from(records.map(|(key, value)| (key.into(), value.into()))))
}

fn accept(store: &Store, number: u64, size: usize) -> Digest {
    let (mut commit, root) = (Commit::default(), Digest::of(&number.to_le_bytes()));
    commit.put_own_batch(root, root.0.repeat(size / 32).into());
    store.commit(&commit).unwrap();
    root
}

fn retire(store: &Store, root: Digest, slot: u64) {
    let mut commit = Commit::default();
    commit.retire_own_batch(root, Slot(slot));
    store.commit(&commit).unwrap();
}

#[test]
fn a_first_start_is_not_an_empty_disk() {
    assert_eq!(Machine::new(settings()).found(), intact([]));
    assert_eq!(Machine::with(MemoryDisk::new(0), settings()).found(), Found::Empty);
}

#[test]
fn a_lost_disk_stays_lost_until_the_validator_has_recorded_that_it_knows() {
    let machine = Machine::with(MemoryDisk::new(0), settings());
    accept(&machine.open(), 1, 32);
    assert_eq!(machine.found(), Found::Empty);

    machine.open().commit(&record("recovering", "yes")).unwrap();
    assert_eq!(machine.found(), intact([("recovering", "yes")]));
}

#[test]
fn a_validator_cannot_be_founded_twice() {
    let machine = Machine::new(settings());
    assert!(matches!(Store::create(machine.disk, &settings()), Err(Error::AlreadyCreated)));
}

#[test]
fn a_file_of_another_version_is_refused_rather_than_taken_for_damage() {
    let paths = ["safety/journal", "log/manifest", "chunks/0000000000"];
    for (path, version) in paths.into_iter().flat_map(|path| [(path, 1_u32), (path, 99)]) {
        let machine = Machine::new(settings());
        machine.open();
        let preamble = [&b"tidelog\0"[..], &version.to_le_bytes()].concat();
        let sum = crc32fast::hash(&[&[0; 8][..], &preamble].concat()).to_le_bytes();
        machine.disk.write(path, 0, &[&preamble[..], &sum].concat()).unwrap();

        let refusal = machine.try_open().err().unwrap().to_string();
        assert!(refusal.starts_with(&format!("{path} has disk format {version}")), "{refusal}");
    }
}

#[test]
fn losing_the_last_synced_commit_is_damage_and_not_a_torn_tail() {
    let machine = Machine::new(settings());
    machine.open().commit(&record("vote", "the last word")).unwrap();
    machine.corrupt("safety", b"the last word");
    assert_eq!(machine.found(), Found::Damaged);
}

#[test]
fn a_flipped_bit_in_the_last_commit_heals_even_if_a_power_cut_took_its_mark() {
    for seed in 0..20 {
        let machine = Machine::seeded(settings(), seed);
        let store = machine.open();
        let start = machine.disk.size("safety/journal").unwrap();
        store.commit(&record("vote", "yes")).unwrap();
        machine.disk.power_cut();
        machine.disk.flip_bit("safety/journal", (start + 2 * seed) * 8);
        assert_eq!(machine.found(), intact([("vote", "yes")]));
    }
}

#[test]
fn losing_the_newest_block_is_as_bad_as_losing_a_record_if_the_log_is_lost_too() {
    let (machine, history) = (Machine::new(settings()), History::of(2, 50));
    let store = machine.open();
    store.commit(&decide(&history.blocks[1])).unwrap();
    store.log().append(&history.entries(0..1)).unwrap();
    store.commit(&decide(&history.blocks[2])).unwrap();

    for block in &history.blocks[1..] {
        let one_lost = machine.snapshot();
        one_lost.corrupt("blocks", &block.block.slots_root.0);
        assert_eq!(one_lost.found(), intact([]));
    }
    machine.corrupt("blocks", &history.blocks[2].block.slots_root.0);
    machine.files_in("log/").iter().for_each(|path| machine.disk.remove(path).unwrap());
    assert_eq!(machine.found(), Found::Damaged);
}

#[test]
fn losing_an_own_batch_matters_only_until_it_is_ordered() {
    let machine = Machine::new(settings());
    let root = accept(&machine.open(), 1, 32);
    let ordered = machine.snapshot();
    retire(&ordered.open(), root, 0);

    [&machine, &ordered].iter().for_each(|machine| machine.corrupt("own", &root.0));
    assert_eq!(machine.found(), Found::Damaged);
    assert_eq!(ordered.found(), intact([]));
}

#[test]
fn a_journal_that_is_given_up_is_set_aside_even_if_the_power_fails() {
    let harmed = Machine::new(settings());
    let root = accept(&harmed.open(), 1, 32);
    harmed.open().commit(&record("vote", "yes")).unwrap();
    harmed.corrupt("own", &root.0);
    harmed.disk.power_cut();
    let journal = harmed.disk.read("safety/journal", 0, usize::MAX).unwrap();

    for writes in 0..60 {
        let machine = harmed.snapshot();
        machine.disk.cut_power_after(writes);
        drop(machine.try_open());
        machine.disk.power_cut();
        assert_eq!(machine.found(), Found::Damaged);
        let [copy] = &machine.files_in("set-aside/safety/0")[..] else { panic!("not one copy") };
        assert_eq!(machine.disk.read(copy, 0, usize::MAX).unwrap(), journal);
    }
}

#[test]
fn only_the_newest_four_journals_that_were_given_up_are_kept() {
    let machine = Machine::new(settings());
    for incarnation in 0..7 {
        let word = format!("the word of incarnation {incarnation}");
        machine.open().commit(&record("vote", &word)).unwrap();
        machine.corrupt("safety", word.as_bytes());
    }
    assert_eq!(machine.found(), Found::Damaged);
    let kept = machine.files_in("set-aside");
    assert!(kept.len() == 4 && kept[3].starts_with("set-aside/safety/000007-journal-"), "{kept:?}");
}

#[test]
fn a_bad_row_of_the_index_does_not_cost_the_journal() {
    let (machine, history) = (Machine::new(settings()), History::of(2, 50));
    let store = machine.open();
    history.blocks[1..].iter().for_each(|block| store.commit(&decide(block)).unwrap());
    // Rebuilding begins a new segment, so that the next start replays no block.
    tidelog_store::rebuild(machine.disk.clone(), machine.archive.clone(), settings()).unwrap();

    machine.disk.flip_bit("blocks/index", 8 * machine.bytes_in("blocks/index") - 1);
    assert_eq!(machine.found(), intact([]));
}

#[test]
fn the_journal_stays_the_size_of_what_is_live() {
    let machine = Machine::new(settings());
    let store = machine.open();
    store.commit(&record("view", "7")).unwrap();
    for _ in 0..1000 {
        store.commit(&record("vote", "again")).unwrap();
        assert!(machine.bytes_in("safety") < 2200);
    }
    assert_eq!(machine.found(), intact([("view", "7"), ("vote", "again")]));
}

#[test]
fn a_group_of_votes_costs_two_syncs_and_a_group_of_records_one() {
    let machine = Machine::new(Settings { segment_bytes: 1_000_000, ..settings() });
    let (store, before) = (machine.open(), machine.disk.syncs());
    let mut commit = vote(&History::of(10, 500).slots);
    commit.put_record("votes", "twenty");
    store.commit(&commit).unwrap();
    assert_eq!(machine.disk.syncs() - before, 2);
    store.commit(&record("lock", "cut")).unwrap();
    assert_eq!(machine.disk.syncs() - before, 3);
}

#[test]
fn retired_own_batches_stay_for_a_while_and_others_for_ever() {
    let machine = Machine::new(settings());
    let store = machine.open();
    let waiting = accept(&store, 0, 640);
    let roots: Vec<_> = (1..40).map(|number| accept(&store, number, 640)).collect();
    (1..).zip(&roots).for_each(|(slot, root)| retire(&store, *root, slot));
    (40..45).for_each(|number| retire(&store, accept(&store, number, 640), number));

    let store = machine.open();
    assert_eq!(store.own_batches()[0], OwnBatch { root: waiting, slot: None });
    assert_eq!(store.own_batches()[1], OwnBatch { root: roots[0], slot: Some(Slot(1)) });
    assert_eq!(store.own_batch(&waiting).unwrap(), Some(Bytes::from(waiting.0.repeat(20))));

    retire(&store, waiting, 45);
    (46..50).for_each(|number| retire(&store, accept(&store, number, 640), number));
    assert_eq!(store.own_batch(&waiting).unwrap(), None);
    // Four segments' worth of bytes is 12.5 of these batches, although a segment takes only two.
    assert!((12..=14).contains(&store.own_batches().len()));
    assert!(machine.bytes_in("own") < 5 * 2000);
}

#[test]
fn the_first_evidence_against_a_validator_is_kept() {
    let machine = Machine::new(settings());
    machine.open().keep_evidence(Accused::founder(3), b"two headers").unwrap();
    machine.open().keep_evidence(Accused::founder(3), b"and two more").unwrap();
    machine.disk.power_cut();

    let store = machine.open();
    assert_eq!(store.accused(), [Accused::founder(3)]);
    assert_eq!(store.evidence(Accused::founder(3)).unwrap().unwrap(), "two headers");
}

/// A liar makes its first proof as large as it likes, and then adds hundreds of bad batches a second.
#[test]
fn kept_evidence_is_read_once_after_a_start_and_not_for_every_later_lie() {
    let machine = Machine::new(settings());
    machine.open().keep_evidence(Accused::founder(3), b"a large batch").unwrap();
    let store = machine.open();
    store.keep_evidence(Accused::founder(3), b"a small one").unwrap();
    let reads = machine.disk.reads();
    (0..500).for_each(|_| assert!(!store.keep_evidence(Accused::founder(3), b"another").unwrap()));
    assert_eq!(machine.disk.reads(), reads);
}

#[test]
fn evidence_that_is_found_lost_is_replaced_by_the_next() {
    let machine = Machine::new(settings());
    let store = machine.open();
    store.keep_evidence(Accused::founder(3), b"two headers").unwrap();
    for path in machine.files_in("evidence") {
        tidelog_store::Disk::remove(&*machine.disk, &path).unwrap();
    }
    assert_eq!(store.evidence(Accused::founder(3)).unwrap(), None);
    store.keep_evidence(Accused::founder(3), b"and two more").unwrap();
    assert_eq!(store.evidence(Accused::founder(3)).unwrap().unwrap(), "and two more");
}
