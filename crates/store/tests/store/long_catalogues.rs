//! A validator whose catalogue has closed pages, and a mirror whose archive has two volumes.

use std::sync::{Arc, LazyLock};

use tidelog_core::{FullBlock, NodeId, Peer, Slot};
use tidelog_store::{Disk, Held, Maintenance, MemoryDisk, Settings, Store};

use crate::{
    cue::put_back,
    history::{History, decide, settings, vote},
    long_logs::{damage, entries, gives_cue, has_found_loss, leave_fsck_note, step, steps_until},
    machine::{Machine, tidy},
    survey::restore,
};

const PAGES: &str = "archive/catalogue/0";
const VOLUME_SLOTS: u64 = 10_000_000;
/// More slots than a first pass reads, and than a search reads of the newest.
const SLOTS_OF_EACH_VOLUME: u64 = 50_000;

static HISTORY: LazyLock<History> = LazyLock::new(|| History::of(2600, 300));

/// A validator that has spilled enough packs for two closed pages, and itself halfway there.
fn voter() -> (Machine, Machine) {
    static MACHINES: LazyLock<(Machine, Machine)> = LazyLock::new(|| {
        let machine = Machine::new(Settings { chunk_budget: 48_000, ..settings() });
        let (store, mut halfway) = (machine.open(), None);
        for (full, batches) in HISTORY.blocks[1..].iter().zip(HISTORY.slots.chunks(2)) {
            store.commit(&vote(batches)).unwrap();
            store.commit(&decide(full)).unwrap();
            while store.maintain(Maintenance::Chunks).unwrap() {}
            halfway = halfway.or_else(|| (full.block.number.0 == 1300).then(|| machine.snapshot()));
        }
        tidy(&store).unwrap();
        assert!(machine.files_in(PAGES).len() >= 2, "{:?}", machine.files_in(PAGES));
        (machine, halfway.unwrap())
    });
    (MACHINES.0.snapshot(), MACHINES.1.snapshot())
}

fn delete(machine: &Machine, paths: &[String]) {
    paths.iter().for_each(|path| machine.disk.remove(path).unwrap());
}

/// Starts it, and holds it to its word once it says that it is sound. It then stays sound.
fn assert_restores(machine: &Machine) {
    let store = machine.open();
    (0..30).for_each(|_| step(&store));
    restore(&store, &HISTORY);
    (0..300).for_each(|_| tidy(&store).unwrap());
    assert!(gives_cue(&store) && store.chunk_losses() == 0, "{:?}", store.health());
    assert!(machine.fsck().is_clean(), "{:?}", machine.fsck());
}

#[test]
fn a_lost_page_does_not_hide_that_its_spilled_packs_are_gone_too() {
    let (aged, _) = voter();
    let packs = aged.files_in("archive/spilled/");
    let some = Vec::from_iter(packs.iter().step_by(300).cloned());
    for page in aged.files_in(PAGES) {
        let machine = aged.snapshot();
        delete(&machine, &[&some[..], &[page]].concat());
        assert!(machine.fsck().has_losses());
        assert_restores(&machine);
    }
}

#[test]
fn a_lost_page_alone_has_no_share_fetched_again() {
    let (machine, _) = voter();
    delete(&machine, &machine.files_in(PAGES));
    assert!(!machine.fsck().is_clean());
    let store = machine.open();
    store.set_vote_only(true);
    for _ in 0..100 {
        tidy(&store).unwrap();
        assert_eq!(store.wanted_shares(), []);
    }
    assert!(gives_cue(&store) && machine.fsck().is_clean(), "{:?}", store.health());
    assert_eq!(store.health().archived_bytes, machine.bytes_in("archive/spilled/"));
}

#[test]
fn an_archive_that_is_emptied_or_put_back_with_its_pages_is_restored() {
    let (aged, halfway) = voter();
    for backup in [halfway, Machine::new(settings())] {
        let machine = aged.snapshot();
        put_back(&machine, &backup, &["archive/"]);
        assert_restores(&machine);
    }
}

#[test]
fn a_missing_pack_leaves_the_catalogue_only_once_its_shares_are_elsewhere() {
    let (machine, _) = voter();
    let (pack, before) = (machine.files_in("archive/spilled/").remove(5), machine.snapshot());
    delete(&machine, std::slice::from_ref(&pack));
    let store = machine.open();
    (0..300).for_each(|_| step(&store));
    assert_eq!(store.health().archived_bytes, before.bytes_in("archive/spilled/"));

    store.log().append(&HISTORY.entries(0..100)).unwrap();
    (0..300).for_each(|_| tidy(&store).unwrap());
    assert!(gives_cue(&store), "{:?}", store.health());
    assert_eq!(store.health().archived_bytes, machine.bytes_in("archive/spilled/"));
}

/// A mirror that has archived the end of one volume and the start of the next.
fn mirror_of_two_volumes() -> Machine {
    static MACHINE: LazyLock<Machine> = LazyLock::new(|| {
        let first = VOLUME_SLOTS - 4 * SLOTS_OF_EACH_VOLUME;
        let (me, node, first_slot) = (Peer::Mirror(NodeId(9)), NodeId(9), Some(Slot(first)));
        let (log_budget, segment_bytes) = (Some(3_200_000), 100_000);
        let settings = Settings { me, node, first_slot, log_budget, segment_bytes, ..settings() };
        let machine = Machine::with(MemoryDisk::new(0), settings);
        let (store, mut history) = (machine.open(), History::of(1, 1));
        let mut block = FullBlock::clone(&history.order(&[]));
        block.block.first_slot = Slot(first);
        store.blocks().backfill(&[Arc::new(block)]).unwrap();
        store.maintain(Maintenance::StartFiles).unwrap();
        for start in (first..VOLUME_SLOTS + SLOTS_OF_EACH_VOLUME).step_by(10_000) {
            store.log().append(&entries(start..start + 10_000)).unwrap();
            tidy(&store).unwrap();
        }
        machine
    });
    MACHINE.snapshot()
}

fn pack_in(machine: &Machine, folder: &str) -> String {
    machine.files_in(&format!("archive/log/{folder}/")).remove(3)
}

fn first_slot_of(pack: &str) -> Slot {
    Slot(pack.rsplit('/').next().unwrap()[..13].parse().unwrap())
}

/// Repairs what it finds until it gives the cue, and returns those slots.
fn repair_until_the_cue(store: &Store) -> Vec<Slot> {
    let mut repaired = Vec::new();
    loop {
        steps_until(store, |it| has_found_loss(it) || gives_cue(it));
        let Some(run) = store.log().first_damaged() else { return repaired };
        store.log().repair(&entries(run.start.0..run.end.0)).unwrap();
        repaired.extend((run.start.0..run.end.0).map(Slot));
    }
}

fn meet_the_loss_of(store: &Store, pack: &str) {
    assert_eq!(store.log().read(first_slot_of(pack)).unwrap(), Some(Held::Damaged));
}

#[test]
fn a_search_reads_the_volume_of_its_loss_and_no_older_one() {
    for (folder, finds_both) in [("000001/000", false), ("000000/995", true)] {
        let machine = mirror_of_two_volumes();
        let store = machine.open();
        repair_until_the_cue(&store);
        let (met, old) = (pack_in(&machine, folder), pack_in(&machine, "000000/981"));
        damage(&machine, &old);
        machine.disk.truncate(&met, 0).unwrap();
        drop(store);
        let store = machine.open();
        meet_the_loss_of(&store, &met);
        let repaired = repair_until_the_cue(&store);
        assert_eq!(repaired.iter().any(|it| it.0 < 9_820_000), finds_both, "{folder}");
        // The scrub goes on where it was, and comes to the other in its time.
        if !finds_both {
            steps_until(&store, has_found_loss);
        }
    }
}

#[test]
fn a_missing_pack_has_every_folder_listed_before_the_cue() {
    let machine = mirror_of_two_volumes();
    let store = machine.open();
    repair_until_the_cue(&store);
    // Each folder has then had its early turn.
    (0..400).for_each(|_| step(&store));
    let mut packs = Vec::from(["000000/981", "000000/993"].map(|it| pack_in(&machine, it)));
    packs.extend(machine.files_in("archive/log/").pop());
    delete(&machine, &packs);
    steps_until(&store, has_found_loss);
    let repaired = repair_until_the_cue(&store);
    assert!(packs.iter().all(|pack| repaired.contains(&first_slot_of(pack))));
}

#[test]
fn after_a_failed_fsck_a_search_reads_every_volume_though_a_restart_comes_between() {
    let machine = mirror_of_two_volumes();
    damage(&machine, &pack_in(&machine, "000000/981"));
    leave_fsck_note(&machine);
    step(&machine.open());
    machine.disk.power_cut();
    assert_eq!(repair_until_the_cue(&machine.open()).len(), 1);
}
