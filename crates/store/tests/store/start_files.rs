//! Harm to what only a start reads, while the validator runs.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
};

use tidelog_core::{Checkpoint, Digest, FullBlock, Slot};
use tidelog_store::{Commit, Disk, Found, Maintenance, ReadFault, Settings, Store};

use crate::{
    cue::STEPS_TO_SCRUB,
    history::{History, decide, record, settings, vote},
    machine::{Machine, tidy},
    workload::Workload,
};

const JOURNAL: &str = "safety/journal";
const NOTES: [&str; 8] = [
    "owner",
    "release",
    "losses/list",
    "spilled/index",
    "own/manifest",
    "chunks/manifest",
    "blocks/manifest",
    "log/manifest",
];
/// Enough for a few searches of so small a store, and far too few for a regular pass.
const STEPS_TO_SEARCH: usize = 30;

#[derive(Clone, Copy, Debug)]
enum Harm {
    Zeroed,
    /// Its first frames, heads and all.
    BadSector,
    Halved,
    Deleted,
    PutBack,
}

const HARMS: [Harm; 5] =
    [Harm::Zeroed, Harm::BadSector, Harm::Halved, Harm::Deleted, Harm::PutBack];

/// A store that has made every kind of write, and whose last own batch is unordered.
struct Running {
    machine: Machine,
    store: Store,
    backup: Machine,
    records: Found,
    first_block: Arc<FullBlock>,
}

const UNORDERED: Digest = Digest([9; 32]);

fn release(store: &Store, slots: u64) {
    store.keep_release(Checkpoint { slots: Slot(slots), root: Digest::ZERO }, Vec::new());
    tidy(store).unwrap();
}

impl Running {
    fn new(workload: &Workload, seed: u64) -> Self {
        let machine = Machine::seeded(Workload::settings(), seed);
        let store = machine.open();
        workload.run_until(&store, 4);
        release(&store, 1);
        let backup = machine.snapshot();
        assert_eq!(workload.run(&store, 4), workload.len());
        release(&store, 2);
        let mut commit = Commit::default();
        commit.put_own_batch(UNORDERED, "accepted".into());
        store.commit(&commit).unwrap();
        let first_block = workload.history.blocks[1].clone();
        Self { machine, store, backup, records: workload.records(workload.len()), first_block }
    }

    fn last_segment(&self, folder: &str) -> String {
        self.machine.files_in(&format!("{folder}/0")).pop().unwrap()
    }

    /// Says whether that has changed the file.
    fn inflict(&self, path: &str, harm: Harm) -> bool {
        let disk = &self.machine.disk;
        let before = disk.read(path, 0, usize::MAX).unwrap();
        let size = before.len();
        match harm {
            Harm::Zeroed => disk.write(path, 0, &vec![0; size]).unwrap(),
            Harm::BadSector => disk.write(path, 40, &vec![0; (size - 40).min(512)]).unwrap(),
            Harm::Halved => disk.truncate(path, size as u64 / 2).unwrap(),
            Harm::Deleted => disk.remove(path).unwrap(),
            Harm::PutBack => {
                let Ok(old) = self.backup.disk.read(path, 0, usize::MAX) else { return false };
                disk.truncate(path, 0).unwrap();
                disk.write(path, 0, &old).unwrap();
            }
        }
        disk.sync(path).ok();
        disk.sync_folder(path.rsplit_once('/').map_or("", |(folder, _)| folder)).unwrap();
        disk.read(path, 0, usize::MAX).ok() != Some(before)
    }

    /// Has the store meet and repair other damage, which begins a search.
    fn begin_search(&self) {
        self.machine.disk.flip_bit("blocks/index", 8 * 32);
        self.store.blocks().backfill(std::slice::from_ref(&self.first_block)).unwrap();
        assert!(self.store.health().is_searching);
    }

    #[track_caller]
    fn restart(&self, case: &str) -> Store {
        self.machine.disk.power_cut();
        let (store, found) = self.machine.try_open().unwrap();
        assert_eq!(found, self.records, "{case}");
        assert_eq!(store.own_batch(&UNORDERED).unwrap(), Some("accepted".into()), "{case}");
        store
    }
}

fn maintain(store: &Store, steps: usize) {
    (0..steps).for_each(|_| drop(store.maintain(Maintenance::Archive)));
}

#[test]
fn each_search_and_each_regular_pass_writes_the_journal_and_the_notes_anew() {
    let workload = Workload::new();
    for path in [JOURNAL].into_iter().chain(NOTES) {
        for (harm, searches) in HARMS.into_iter().flat_map(|it| [(it, true), (it, false)]) {
            let case = format!("{path}, {harm:?}, search: {searches}");
            let running = Running::new(&workload, 0);
            if searches {
                running.begin_search();
            }
            if !running.inflict(path, harm) {
                assert_eq!(path, "owner", "{case}");
                continue;
            }
            maintain(&running.store, if searches { STEPS_TO_SEARCH } else { STEPS_TO_SCRUB });
            assert!(!running.store.health().is_searching, "{case}");
            let store = running.restart(&case);
            let mut damaged = store.health().damaged_files;
            damaged.retain(|it| it != "blocks/index");
            assert_eq!((damaged, store.chunk_losses()), (vec![], 0), "{case}");
            assert_eq!(store.kept_release().unwrap().0.slots, Slot(2), "{case}");
            let is_named = running.store.health().damaged_files.iter().any(|it| it == path);
            assert!(is_named, "{case}");
        }
    }
}

#[test]
fn an_unordered_batch_is_written_again_from_memory() {
    let workload = Workload::new();
    for (harm, has_restarted) in HARMS.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut running = Running::new(&workload, 0);
        if has_restarted {
            running.store = running.restart("before the harm");
        }
        running.inflict(&running.last_segment("own"), harm);
        running.begin_search();
        maintain(&running.store, STEPS_TO_SEARCH);
        assert!(!running.store.health().is_searching);
        running.restart(&format!("{harm:?}"));
    }
}

/// Repairs used to go behind the bad sector, where the next start cut them off with all else.
#[test]
fn nothing_is_appended_where_a_start_would_not_find_it() {
    let machine = Machine::new(Settings { segment_bytes: 1_000_000, ..settings() });
    let (store, history) = (machine.open(), History::of(8, 100));
    let take_part = |number: usize| {
        let (full, slots) = (&history.blocks[number], 2 * number as u64 - 2..2 * number as u64);
        let batches = &history.slots[2 * number - 2..2 * number];
        store.log().append(&history.entries(slots)).unwrap();
        let mut commit = vote(batches);
        commit.put_own_batch(batches[0].header.root, batches[0].bytes.clone());
        commit.put_record("vote", "yes");
        store.commit(&commit).unwrap();
        store.commit(&decide(full)).unwrap();
    };
    (1..=4).for_each(take_part);
    for folder in ["own", "chunks", "blocks", "log"] {
        machine.disk.write(&format!("{folder}/0000000000"), 40, &[0; 64]).unwrap();
    }
    maintain(&store, STEPS_TO_SCRUB);
    store.blocks().backfill(&history.blocks[1..2]).unwrap();
    store.log().repair(&history.entries(0..1)).unwrap();
    (5..=8).for_each(take_part);

    let (store, found) = machine.try_open().unwrap();
    assert_eq!(found, Found::Intact(BTreeMap::from([("vote".into(), "yes".into())])));
    assert_eq!(store.blocks().newest().unwrap().as_ref(), history.blocks.last());
    assert_eq!((store.blocks().first_gap(), store.log().first_damaged()), (None, None));
    assert!(history.slots[8..].iter().all(|batch| store.has_chunk(&batch.header)));
}

#[test]
fn a_failed_write_does_not_cost_the_records_that_the_process_still_has() {
    let workload = Workload::new();
    for harm in HARMS {
        for which in 0..3 {
            let running = Running::new(&workload, 0);
            let path = [JOURNAL, "own/manifest", &running.last_segment("own")][which].to_owned();
            running.inflict(&path, harm);
            running.machine.disk.set_full(true);
            running.store.commit(&record("never", "promised")).unwrap_err();
            running.store.reopen().unwrap_err();
            running.machine.disk.set_full(false);
            assert_eq!(running.store.reopen().unwrap(), running.records, "{path}, {harm:?}");
            // These roll the series over all the segments that an old manifest does not know.
            for number in 0..20 {
                let mut commit = Commit::default();
                commit.put_own_batch(Digest([number + 10; 32]), vec![number; 600].into());
                running.store.commit(&commit).unwrap();
            }
            running.restart(&format!("{path}, {harm:?}"));
        }
    }
}

#[test]
fn nor_does_it_if_the_newest_blocks_and_the_end_of_the_log_are_lost_too() {
    let workload = Workload::new();
    let running = Running::new(&workload, 0);
    let Running { machine, store, .. } = &running;
    let len = store.log().len();
    store.commit(&decide(workload.history.blocks.last().unwrap())).unwrap();
    for path in [machine.files_in("blocks/"), machine.files_in("log/")].concat() {
        running.inflict(&path, Harm::Deleted);
    }
    store.log().append(&[workload.history.entry(len.0 + 1)]).unwrap_err();
    store.log().append(&[]).unwrap();
    assert_eq!(store.reopen().unwrap(), running.records);
    assert_eq!((store.log().len(), store.lost_up_to()), (Slot(0), len));
}

/// Until the mending is durable a start finds what the harm left. It never finds anything else, and
/// once it has found the true records, a later cut does not take them back.
#[test]
fn a_power_cut_at_any_write_of_the_mending_loses_no_promise_and_brings_back_none() {
    let workload = Workload::new();
    let ways: [fn(&Store); 2] = [|it| maintain(it, STEPS_TO_SEARCH), |it| drop(it.reopen())];
    for (mend, harm) in ways.into_iter().flat_map(|way| HARMS.map(|harm| (way, harm))) {
        for which in 0..3 {
            for cut in 0.. {
                let running = Running::new(&workload, cut);
                let Running { machine, store, records, .. } = &running;
                let path =
                    [JOURNAL, &running.last_segment("own"), "own/manifest"][which].to_owned();
                running.begin_search();
                running.inflict(&path, harm);
                let (unmended, end) = (machine.snapshot().found(), machine.disk.changes() + cut);
                machine.disk.cut_power_after(cut);
                mend(store);
                let is_done = machine.disk.changes() <= end;
                let has_given_the_cue = !store.health().is_searching;
                let case = format!("{path}, {harm:?}, write {cut}");
                if is_done || has_given_the_cue {
                    running.restart(&case);
                    break;
                }
                machine.disk.power_cut();
                let found = machine.found();
                assert!(found == *records || found == unmended, "{case}: {found:?}");
            }
        }
    }
}

#[test]
fn a_journal_that_cannot_be_read_withholds_the_cue_and_stops_no_commit() {
    let running = Running::new(&Workload::new(), 0);
    running.begin_search();
    running.machine.disk.fail_reads(Some(ReadFault::BadSector(JOURNAL.into(), 50..60)));
    maintain(&running.store, STEPS_TO_SEARCH);
    assert!(running.store.health().is_searching);
    running.store.commit(&record("vote", "yes")).unwrap();
    running.machine.disk.fail_reads(None);
    maintain(&running.store, STEPS_TO_SEARCH);
    assert!(!running.store.health().is_searching);
}

#[test]
fn sound_files_are_not_taken_for_damaged_while_they_are_written() {
    let (workload, is_done) = (Workload::new(), AtomicBool::new(false));
    let machine = Machine::new(Workload::settings());
    let store = machine.open();
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(SeqCst) {
                maintain(&store, STEPS_TO_SCRUB);
            }
        });
        let write = |number: u64| {
            let (mut commit, root) = (record("vote", &number.to_string()), Digest::of);
            commit.put_own_batch(root(&number.to_le_bytes()), vec![0; 300].into());
            commit.retire_own_batch(root(&number.wrapping_sub(2).to_le_bytes()), Slot(number));
            store.commit(&commit)
        };
        let outcome = (0..20_000).try_for_each(write);
        is_done.store(true, SeqCst);
        outcome.unwrap();
    });
    assert_eq!(workload.run(&store, 0), workload.len());
    maintain(&store, STEPS_TO_SCRUB);
    let changes = machine.disk.changes();
    maintain(&store, STEPS_TO_SCRUB);
    assert_eq!((store.health().damaged_files, machine.disk.changes()), (vec![], changes));
}
