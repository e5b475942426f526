//! Harm to what only a start reads, while the validator runs.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
};

use tidelog_core::{BlockNumber, Digest, FullBlock, Slot};
use tidelog_store::{Commit, Disk, Found, Maintenance, ReadFault, Settings, Store};

use crate::{
    cue::STEPS_TO_SCRUB,
    history::{History, decide, record, settings, vote},
    machine::{Machine, owe_shares, tidy},
    workload::Workload,
};

const JOURNAL: &str = "safety/journal";
const NOTES: [&str; 7] = [
    "owner",
    "losses/list",
    "catalogue/root",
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

/// Changes the list of losses, and loses nothing.
fn note_restoration(store: &Store, block: u64) {
    store.owe_shares_up_to(BlockNumber(block), Slot(0));
    tidy(store).unwrap();
}

impl Running {
    fn new(workload: &Workload, seed: u64) -> Self {
        let machine = Machine::seeded(Workload::settings(), seed);
        let store = machine.open();
        workload.run_until(&store, 4);
        note_restoration(&store, 1);
        let backup = machine.snapshot();
        assert_eq!(workload.run(&store, 4), workload.len());
        note_restoration(&store, 2);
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
    for _ in 0..steps {
        let kinds = [
            Maintenance::Scrub,
            Maintenance::Archive,
            Maintenance::StartFiles,
            Maintenance::UnreadablePacks,
        ];
        drop(kinds.map(|kind| store.maintain(kind)));
    }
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
            assert_eq!(store.health().owed_up_to, running.store.health().owed_up_to, "{case}");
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
    assert_eq!((store.log().len(), store.must_retrieve_below()), (Slot(0), len));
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

/// The other kinds of maintenance get no step, as when they wait for a bucket that hangs.
#[test]
fn the_journal_is_mended_within_a_minute_however_slow_the_archive_is() {
    let running = Running::new(&Workload::new(), 0);
    running.inflict(JOURNAL, Harm::Zeroed);
    (0..600).for_each(|_| drop(running.store.maintain(Maintenance::StartFiles)));
    running.restart("a minute later");
}

#[test]
fn a_mending_that_fails_is_tried_again_though_nothing_is_committed() {
    let workload = Workload::new();
    for (harm, which) in HARMS.into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let running = Running::new(&workload, 0);
        let Running { machine, store, .. } = &running;
        let path = [JOURNAL, "own/manifest", &running.last_segment("own")][which].to_owned();
        if !running.inflict(&path, harm) {
            continue;
        }
        machine.disk.set_full(true);
        maintain(store, STEPS_TO_SCRUB);
        assert!(store.health().is_searching, "{path}, {harm:?}");
        machine.disk.set_full(false);
        maintain(store, STEPS_TO_SCRUB);
        assert!(!store.health().is_searching, "{path}, {harm:?}");
        store.commit(&Commit::default()).unwrap();
        running.restart(&format!("{path}, {harm:?}"));
    }
}

#[test]
fn no_mending_lets_a_commit_follow_one_that_was_refused() {
    for has_mending_failed in [false, true] {
        let running = Running::new(&Workload::new(), 0);
        let Running { machine, store, .. } = &running;
        running.inflict(JOURNAL, Harm::Zeroed);
        machine.disk.set_full(true);
        maintain(store, if has_mending_failed { STEPS_TO_SCRUB } else { 0 });
        store.commit(&record("never", "promised")).unwrap_err();
        machine.disk.set_full(false);
        maintain(store, STEPS_TO_SCRUB);
        store.commit(&record("rests", "on it")).unwrap_err();
        assert_eq!(store.reopen().unwrap(), running.records);
    }
}

/// Each file that memory can replace, and each way in which it comes to that.
#[test]
fn what_lies_in_a_sector_that_cannot_be_read_is_written_anew_whenever_the_power_is_cut() {
    let workload = Workload::new();
    let own = Running::new(&workload, 0).last_segment("own");
    for path in [JOURNAL, &own].into_iter().chain(NOTES) {
        for (reopens, cuts) in [(false, false), (true, false), (false, true), (true, true)] {
            for cut in 0.. {
                let case = format!("{path}, reopens: {reopens}, cuts: {cuts}, write {cut}");
                let running = Running::new(&workload, cut);
                let Running { machine, store, records, .. } = &running;
                let fault = ReadFault::BadSectorUntilReplaced(path.into(), 0..u64::MAX);
                machine.disk.fail_reads(Some(fault));
                if reopens {
                    machine.disk.fail_writes(Some(""));
                    store.commit(&record("never", "promised")).unwrap_err();
                    store.reopen().unwrap_err();
                    machine.disk.fail_writes(None);
                }
                let end = machine.disk.changes() + cut;
                if cuts {
                    machine.disk.cut_power_after(cut);
                }
                let reopened = reopens.then(|| store.reopen().ok());
                maintain(store, STEPS_TO_SCRUB + STEPS_TO_SEARCH);
                assert_eq!(store.health().damaged_files, [""; 0], "{case}");
                if cuts && machine.disk.changes() > end {
                    // The error turns out to be a passing one, so it must have cost nothing.
                    machine.disk.fail_reads(None);
                    running.restart(&case);
                    continue;
                }
                assert!(reopened.is_none_or(|it| it.as_ref() == Some(records)), "{case}");
                assert!(!store.health().is_searching, "{case}");
                running.restart(&case);
                break;
            }
        }
    }
}

#[test]
fn a_spell_of_failed_reads_is_no_damage_and_withholds_the_cue_only_while_it_lasts() {
    let every_read = ReadFault::Passing { prefix: String::new(), good: 0, bad: u64::MAX };
    for fault in [ReadFault::NoDescriptors, every_read] {
        let running = Running::new(&Workload::new(), 0);
        let Running { machine, store, .. } = &running;
        maintain(store, STEPS_TO_SCRUB);
        machine.disk.fail_reads(Some(fault));
        maintain(store, STEPS_TO_SCRUB);
        let files = machine.disk.files();
        maintain(store, 2 * STEPS_TO_SCRUB);
        assert_eq!(machine.disk.files(), files, "they grow");
        assert!(store.health().is_searching && store.health().read_alarm.is_some());
        store.commit(&Commit::default()).unwrap();
        machine.disk.fail_reads(None);
        maintain(store, 64);
        assert_eq!((store.health().is_searching, store.health().damaged_files), (false, vec![]));
        running.restart("after the spell");
    }
}

#[test]
fn a_batch_whose_copies_cannot_be_read_either_is_not_copied_without_end() {
    const BYTES: u64 = 10_000;
    let machine = Machine::new(settings());
    let (store, mut commit) = (machine.open(), Commit::default());
    commit.put_own_batch(UNORDERED, vec![7; BYTES as usize].into());
    store.commit(&commit).unwrap();
    let harm_newest_copy = || {
        let has_it = |path: &String| machine.disk.size(path).unwrap() > BYTES;
        let newest = machine.files_in("own/0").into_iter().rfind(has_it).unwrap();
        machine.disk.fail_reads(Some(ReadFault::BadSector(newest, 1000..BYTES)));
    };
    for _ in 0..20 {
        harm_newest_copy();
        store.reopen().ok();
        machine.disk.fail_reads(None);
    }
    assert!(matches!(store.reopen(), Ok(Found::Intact(_))));
    assert!(machine.snapshot().open().own_batch(&UNORDERED).unwrap().is_some());
    let bytes = machine.bytes_in("own/0");
    assert!(bytes < 5 * BYTES, "the copies take {bytes} bytes");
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

/// A frame states its length twice, and a scan ends at one whose two heads are both bad.
#[test]
fn flips_in_both_heads_of_a_frame_in_turn_cost_only_what_peers_can_restore() {
    let workload = Workload::new();
    let segments = ["own/0", "chunks/0", "blocks/0", "log/0"];
    let segments = segments.map(|it| Running::new(&workload, 0).machine.files_in(it)).concat();
    for path in segments.iter().map(String::as_str).chain([JOURNAL]).chain(NOTES) {
        let running = Running::new(&workload, 0);
        for head in [40, 52] {
            running.machine.disk.flip_bit(path, 8 * head);
            maintain(&running.store, STEPS_TO_SCRUB);
        }
        let store = running.restart(path);
        maintain(&store, STEPS_TO_SCRUB);
        if store.chunk_losses() > 0 {
            owe_shares(&store, Slot(workload.history.slots.len() as u64));
        }
        workload.repair(&store);
        workload.assert_complete(&store);
    }
}
