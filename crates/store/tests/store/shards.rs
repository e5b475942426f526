//! The store of a shard, whose slots are scattered and arrive in any order.

use std::{collections::BTreeSet, ops::Range, sync::Arc, thread};

use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tidelog_core::{Leaf, NodeId, Peer, Slot};
use tidelog_store::{Disk, Error, LogEntry, MemoryDisk, Result, Settings, ShardStore};

use crate::{
    forgery::forge_pack,
    history::{History, settings},
    machine::Machine,
    topics,
};

pub const ALL: Range<Slot> = Slot(0)..Slot(u64::MAX);
const BUDGET: u64 = 64_000;
/// More steps than lie between two listings of the archive.
const STEPS_TO_LOOK: usize = 110;

pub fn shard_settings() -> Settings {
    let (me, node) = (Peer::Mirror(NodeId(9)), NodeId(9));
    Settings { me, node, log_budget: Some(BUDGET), ..settings() }
}

fn machine() -> Machine {
    Machine::with(MemoryDisk::new(0), shard_settings())
}

fn try_open(machine: &Machine) -> Result<ShardStore> {
    ShardStore::open(machine.disk.clone(), machine.archive.clone(), machine.settings)
}

fn open(machine: &Machine) -> ShardStore {
    try_open(machine).unwrap()
}

pub fn tidy(store: &ShardStore) -> Result<()> {
    while store.maintain()? | store.survey()? {}
    Ok(())
}

/// Entries at these `slots`, of which neighbours have different batches.
pub fn entries_at(slots: impl IntoIterator<Item = u64>) -> Vec<LogEntry> {
    let batches = History::of(4, 300).entries(0..7);
    let at = |slot: u64| {
        let entry = batches[(slot % 7) as usize].clone();
        LogEntry { leaf: Leaf { slot: Slot(slot), ..entry.leaf }, ..entry }
    };
    slots.into_iter().map(at).collect()
}

/// One slot in eight, across the end of a folder of the archive, in a random order.
fn scattered(count: u64) -> Vec<LogEntry> {
    let mut entries = entries_at((0..count).map(|it| 9000 + 8 * it));
    entries.shuffle(&mut ChaCha8Rng::seed_from_u64(0));
    entries
}

fn fill(store: &ShardStore, entries: &[LogEntry]) {
    for some in entries.chunks(5) {
        store.put(0, some).unwrap();
        tidy(store).unwrap();
    }
}

fn filled() -> (Machine, Vec<LogEntry>) {
    let (machine, entries) = (machine(), scattered(300));
    fill(&open(&machine), &entries);
    (machine, entries)
}

pub fn assert_holds_just(store: &ShardStore, entries: &[LogEntry]) {
    let mut leaves = Vec::from_iter(entries.iter().map(|it| it.leaf));
    leaves.sort_by_key(|it| it.slot);
    assert!(store.leaves(ALL, usize::MAX).unwrap() == leaves, "it lists other slots");
    assert_gives(store, entries);
}

pub fn assert_gives(store: &ShardStore, entries: &[LogEntry]) {
    for entry in entries {
        assert_eq!(store.read(entry.leaf.slot).unwrap().as_ref(), Some(entry));
        assert_eq!(store.leaf(entry.leaf.slot).unwrap(), Some(entry.leaf));
    }
}

fn pack_reads(machine: &Machine, work: impl FnOnce()) -> u64 {
    let before = machine.archive.refusals();
    machine.archive.set_refusing_packs(true);
    work();
    machine.archive.set_refusing_packs(false);
    machine.archive.refusals() - before
}

#[test]
fn scattered_slots_are_read_and_listed_from_the_disk_and_the_archive_within_the_budget() {
    let (machine, entries) = filled();
    machine.disk.power_cut();
    let store = open(&machine);
    assert!(store.has_room() && machine.bytes_in("slots/0") <= BUDGET);
    assert!(!store.is_short_of_room());
    let archived = entries.iter().filter(|it| store.needs_archive(it.leaf.slot)).count();
    assert!((100..300).contains(&archived), "{archived} are in the archive");
    assert_holds_just(&store, &entries);
    assert_eq!((store.end(), store.losses()), (Slot(9000 + 8 * 299 + 1), 0));

    let some = store.leaves(Slot(9990)..Slot(10_100), 4).unwrap();
    assert!(some.iter().map(|it| it.slot.0).eq([9992, 10_000, 10_008, 10_016]));
    assert_eq!(store.health().archived_bytes, machine.bytes_in("archive/log/"));
}

#[test]
fn a_shard_reads_no_pack_to_list_its_slots_or_to_say_that_it_lacks_one() {
    let (machine, entries) = filled();
    let store = open(&machine);
    let reads = pack_reads(&machine, || {
        assert_eq!(store.leaves(ALL, usize::MAX).unwrap().len(), entries.len());
        for entry in &entries {
            assert_eq!(store.read(entry.leaf.slot.next()).unwrap(), None);
        }
    });
    assert_eq!((reads, store.losses()), (0, 0));
}

#[test]
fn slots_that_were_fetched_again_among_new_ones_take_few_reads_of_the_archive() {
    let settings =
        Settings { log_budget: Some(1_000_000), segment_bytes: 30_000, ..shard_settings() };
    let machine = Machine::with(MemoryDisk::new(0), settings);
    let (store, entry) = (open(&machine), entries_at([0]).remove(0));
    let at = |slot| LogEntry { leaf: Leaf { slot: Slot(slot), ..entry.leaf }, ..entry.clone() };
    // Repairs go from slot 100,000 back, while new slots go on from 200,000.
    for step in 0..200 {
        let slots = (0..25)
            .flat_map(|it| [99_900 - 100 * step, 200_000 + 100 * step].map(|first| first + 4 * it));
        store.put(0, &Vec::from_iter(slots.map(at))).unwrap();
        tidy(&store).unwrap();
    }
    drop(store);
    let (pages, store) = (machine.files_in("archive/catalogue/0").len(), open(&machine));
    store.leaf(Slot(0)).unwrap();
    let before = machine.archive.calls();
    assert_eq!(store.read(Slot(99_900)).unwrap(), Some(at(99_900)));
    let calls = machine.archive.calls() - before;
    assert!(pages > 15 && calls < 8, "{calls} calls beside {pages} pages");
}

#[test]
fn a_shard_reads_one_topic_of_a_slot_on_its_disk() {
    let batch = topics::batch((0..800).map(|at: u32| vec![(at % 40).to_string()]), 250);
    let (machine, entry) = (machine(), topics::entry(77, &batch));
    open(&machine).put(0, std::slice::from_ref(&entry)).unwrap();
    let (found, bytes) = open(&machine).topic(Slot(77), b"17").unwrap();
    assert_eq!(found, topics::expected(&entry, &batch, "17"));
    assert!(bytes < batch.bytes().len() / 5, "it read {bytes} bytes");
}

#[test]
fn no_pack_of_a_shard_spans_two_epochs() {
    let machine = Machine::with(MemoryDisk::new(0), shard_settings());
    let store = open(&machine);
    for pair in 0..150 {
        store.put(1, &entries_at([1000 - pair])).unwrap();
        store.put(0, &entries_at([pair])).unwrap();
        tidy(&store).unwrap();
    }
    let packs = machine.files_in("archive/log/");
    assert!(packs.len() > 10);
    for path in packs {
        let mut slots = path.rsplit('/').next().unwrap().split('-');
        let mut is_late = || slots.next().unwrap().parse::<u64>().unwrap() > 500;
        assert_eq!(is_late(), is_late(), "{path}");
    }
}

#[test]
fn a_power_cut_at_any_write_of_a_shard_loses_no_slot_that_was_put() {
    let entries = scattered(40);
    let settings = Settings { log_budget: Some(8000), ..shard_settings() };
    for cut in 0.. {
        let (machine, mut done) = (Machine::with(MemoryDisk::new(cut), settings), 0);
        machine.disk.cut_power_after(cut);
        let life = try_open(&machine).and_then(|store| {
            entries.chunks(5).try_for_each(|some| {
                store.put(0, some)?;
                done += some.len();
                tidy(&store)
            })
        });
        machine.disk.power_cut();
        let store = open(&machine);
        assert_gives(&store, &entries[..done]);
        fill(&store, &entries[done..]);
        assert_holds_just(&store, &entries);
        assert_eq!(store.health().damaged_files, [""; 0], "write {cut}");
        if life.is_ok() {
            break;
        }
    }
}

#[test]
fn any_harm_to_a_file_of_a_shard_gives_nothing_wrong_and_leaves_listed_only_what_it_has() {
    let (aged, entries) = (machine(), scattered(150));
    fill(&open(&aged), &entries);
    let harms: [fn(&MemoryDisk, &str); 3] = [
        |disk, path| disk.flip_bit(path, 8 * (disk.size(path).unwrap() * 3 / 4)),
        |disk, path| disk.truncate(path, disk.size(path).unwrap() / 2).unwrap(),
        |disk, path| disk.remove(path).unwrap(),
    ];
    for (path, harm) in aged.files_in("").iter().flat_map(|path| harms.map(|harm| (path, harm))) {
        for is_running in [false, true] {
            let machine = aged.snapshot();
            let running = is_running.then(|| open(&machine));
            harm(&machine.disk, path);
            let store = running.unwrap_or_else(|| open(&machine));
            tidy(&store).unwrap();
            let is_held = |it: &LogEntry| store.read(it.leaf.slot).unwrap().is_some();
            let (held, lost): (Vec<_>, Vec<_>) = entries.iter().cloned().partition(is_held);
            assert_holds_just(&store, &held);
            let has_slots = path.starts_with("slots/0") || path.starts_with("archive/log/");
            assert!(lost.len() <= if has_slots { 5 } else { 0 }, "{path} has cost {}", lost.len());
            assert!(!is_running || lost.is_empty() || store.losses() > 0, "{path}");
            // A write can fail because its file is gone.
            store.put(0, &lost).or_else(|_| store.put(0, &lost)).unwrap();
            tidy(&store).unwrap();
            assert_holds_just(&open(&machine), &entries);
        }
    }
}

#[test]
fn a_shard_that_has_lost_its_disk_still_has_what_its_archive_holds() {
    let (aged, entries) = filled();
    let store = open(&aged);
    let is_archived = |it: &LogEntry| store.needs_archive(it.leaf.slot);
    let archived = Vec::from_iter(entries.into_iter().filter(is_archived));
    for loses_the_root in [false, true] {
        let machine = aged.snapshot();
        let is_kept =
            |it: &String| it.starts_with("archive/") && !(loses_the_root && it.ends_with("root"));
        for path in machine.files_in("").iter().filter(|it| !is_kept(it)) {
            machine.disk.remove(path).unwrap();
        }
        let store = open(&machine);
        tidy(&store).unwrap();
        assert!(store.losses() > 0);
        assert_holds_just(&store, &archived);
        assert_eq!(pack_reads(&machine, || drop(store.leaves(ALL, usize::MAX).unwrap())), 0);
    }
}

#[test]
fn a_shard_misses_deleted_packs_though_nobody_reads_them() {
    let (machine, entries) = filled();
    let store = open(&machine);
    tidy(&store).unwrap();
    machine.files_in("archive/log/").iter().for_each(|path| machine.disk.remove(path).unwrap());
    (0..4 * STEPS_TO_LOOK).for_each(|_| tidy(&store).unwrap());
    assert!(store.losses() > 0);
    let is_on_disk = |it: &LogEntry| !store.needs_archive(it.leaf.slot);
    assert_holds_just(&store, &Vec::from_iter(entries.into_iter().filter(is_on_disk)));
}

#[test]
fn a_shard_believes_no_verdict_or_batch_that_a_forger_has_put_in_its_archive() {
    let (aged, entries) = filled();
    let path = &aged.files_in("archive/log/")[0];
    let slot = Slot(path.rsplit('/').next().unwrap()[..13].parse().unwrap());
    let entry = entries.iter().find(|it| it.leaf.slot == slot).unwrap();
    let topics = entry.leaf.contents.unwrap().root.0;
    for target in [&topics[..], &entry.bytes[20..60]] {
        let machine = aged.snapshot();
        forge_pack(&machine, (path, path), |frames| {
            let at = frames[0].windows(target.len()).position(|it| it == target).unwrap();
            frames[0][at] ^= 1;
        });
        let store = open(&machine);
        assert_eq!((store.read(slot).unwrap(), store.leaf(slot).unwrap()), (None, None));
        assert_eq!(store.losses(), 1);
    }
}

#[test]
fn a_shard_whose_archive_is_down_fills_its_budget_and_still_lists_and_reads_its_disk() {
    let (machine, entries) = (machine(), scattered(300));
    machine.archive.set_down(true);
    let (store, mut done) = (open(&machine), 0);
    while store.has_room() {
        store.put(0, &entries[done..done + 1]).unwrap();
        tidy(&store).unwrap();
        done += 1;
    }
    assert!(store.is_short_of_room());
    assert_holds_just(&store, &entries[..done]);
    assert!(store.health().archive_alarm.is_some());

    machine.archive.set_down(false);
    fill(&store, &entries[done..]);
    assert_holds_just(&store, &entries);
    assert_eq!((store.health().archive_alarm, store.losses()), (None, 0));
}

#[test]
fn a_slot_is_never_missing_while_other_threads_put_and_archive() {
    let (store, entries) = (Arc::new(open(&machine())), scattered(2000));
    store.put(0, &entries[..20]).unwrap();
    thread::scope(|threads| {
        let writer = threads.spawn(|| entries.chunks(3).for_each(|it| store.put(0, it).unwrap()));
        let mover = threads.spawn(|| (0..500).for_each(|_| tidy(&store).unwrap()));
        while !writer.is_finished() || !mover.is_finished() {
            let listed = store.leaves(ALL, usize::MAX).unwrap();
            let listed = BTreeSet::from_iter(listed.iter().map(|it| it.slot));
            assert!(entries[..20].iter().all(|it| listed.contains(&it.leaf.slot)));
            assert_gives(&store, &entries[..20]);
        }
    });
    tidy(&store).unwrap();
    assert_holds_just(&store, &entries);
    assert_eq!(store.losses(), 0);
}

#[test]
fn a_shard_refuses_the_folder_of_another_node_and_settings_without_a_key() {
    let (mut machine, _) = filled();
    machine.settings.node = NodeId(10);
    assert!(matches!(try_open(&machine), Err(Error::Foreign { .. })));
    machine.settings = Settings { archive_key: None, ..shard_settings() };
    assert!(matches!(try_open(&machine), Err(Error::NoArchiveKey)));
}

#[test]
fn the_check_of_a_shard_names_a_small_file_that_is_gone() {
    let damaged = |machine: &Machine| {
        let (disk, archive) = (machine.disk.clone(), machine.archive.clone());
        let opening = (machine.settings.into(), false);
        tidelog_store::fsck_shard(disk, archive, opening, |_, _| ()).unwrap().damaged_files
    };
    let sound = machine();
    assert_eq!(damaged(&sound), [""; 0]);
    open(&sound).put(0, &scattered(3)).unwrap();
    assert_eq!(damaged(&sound), [""; 0]);
    for path in ["owner", "losses/list", "catalogue/root"] {
        let machine = sound.snapshot();
        machine.disk.remove(path).unwrap();
        assert_eq!(damaged(&machine), [path]);
    }
}
