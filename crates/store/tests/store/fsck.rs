//! `fsck`: what it finds beyond checksums, and that it changes nothing.

use tidelog_core::{BlockNumber, Slot};
use tidelog_store::{Disk, LogEntry, ReadFault, Retention, Settings, Store, rebuild};

use crate::{
    faults::aged,
    history::{Dispersed, History, decide, record, settings, vote},
    machine::{Machine, archive_step, tidy},
    survey::{is_sound, maintain, restore},
    validator::Role,
    whole_log::{BUDGET, thinned},
    workload::Workload,
};

#[test]
fn a_torn_tail_is_clean_and_stays_as_it_is() {
    let workload = Workload::new();
    for cut in (0..900).step_by(9) {
        let machine = Machine::seeded(Workload::settings(), cut);
        let store = machine.open();
        machine.disk.cut_power_after(cut);
        workload.run(&store, 0);
        machine.disk.power_cut();

        let changes = machine.disk.changes();
        assert!(machine.fsck().is_clean(), "{:?}", machine.fsck());
        assert_eq!(machine.disk.changes(), changes);
    }
}

#[test]
fn it_names_the_damaged_slots_and_files_of_the_log_and_the_archive() {
    let (machine, history) = thinned(Retention::Thin);
    machine.corrupt("archive", &history.slots[5].chunk.data);
    machine.corrupt("log/0", &history.slots[90].bytes);
    let inspection = machine.fsck();
    assert_eq!(inspection.damaged_slots, [Slot(5)..Slot(6), Slot(90)..Slot(91)]);
    assert_eq!(inspection.damaged_files.len(), 2);

    machine.open().log().repair(&[history.entry(5), history.entry(90)]).unwrap();
    let repaired = machine.fsck();
    assert!(repaired.is_clean());
    assert_eq!(repaired.repaired_files, inspection.damaged_files);
}

#[test]
fn no_number_of_repaired_files_hides_a_damaged_one() {
    let (machine, history) = (Machine::new(settings()), History::of(75, 2000));
    let store = machine.open();
    for slot in 0..150 {
        store.log().append(&[history.entry(slot)]).unwrap();
    }
    (0..140).for_each(|slot| machine.corrupt("log/0", &history.slots[slot].bytes));
    machine.open().log().repair(&history.entries(0..140)).unwrap();
    machine.disk.flip_bit("log/tree", 4000);

    let inspection = machine.fsck();
    assert_eq!(inspection.damaged_files, ["log/tree"]);
    assert_eq!(inspection.repaired_files.len(), 140);
}

#[test]
fn it_finds_a_bad_row_and_a_bad_node_of_the_tree() {
    for table in ["log/index", "log/tree"] {
        let (machine, _) = thinned(Retention::Thin);
        machine.disk.flip_bit(table, 4000);
        assert_eq!(machine.fsck().damaged_files, [table]);
    }
}

#[test]
fn it_finds_wrong_bytes_that_were_stored_with_good_checksums() {
    let (machine, history) = (Machine::new(settings()), History::of(2, 100));
    let (store, [first, second]) = (machine.open(), [0, 1].map(|slot| history.slots[slot].clone()));
    store.log().append(&[LogEntry { bytes: second.bytes, ..history.entry(0) }]).unwrap();
    store.commit(&vote(&[Dispersed { chunk: second.chunk, ..first }])).unwrap();
    store.blocks().backfill(&[history.blocks[2].clone()]).unwrap();

    let inspection = machine.fsck();
    assert_eq!(inspection.damaged_slots, [Slot(0)..Slot(1)]);
    assert_eq!(inspection.damaged_files, ["chunks/0000000000"]);
    assert_eq!(inspection.missing_blocks, [BlockNumber(1)..BlockNumber(2)]);
}

#[test]
fn a_gap_among_the_blocks_is_a_loss() {
    let (machine, history) = (Machine::new(settings()), History::of(3, 100));
    machine.open().blocks().backfill(&history.blocks[2..]).unwrap();
    assert!(machine.fsck().has_losses());
    machine.open().blocks().backfill(&history.blocks[1..2]).unwrap();
    assert!(machine.fsck().is_clean());
}

#[test]
fn so_is_the_end_of_the_blocks() {
    let (sound, history) = (Machine::new(settings()), History::of(3, 100));
    let store = sound.open();
    for block in &history.blocks[1..] {
        store.commit(&decide(block)).unwrap();
    }
    assert!(sound.fsck().is_clean());
    for is_rebuilt in [false, true] {
        let machine = sound.snapshot();
        machine.disk.remove(machine.files_in("blocks/0").last().unwrap()).unwrap();
        let inspection = match is_rebuilt {
            true => rebuild(machine.disk.clone(), machine.archive.clone(), settings()).unwrap(),
            false => machine.fsck(),
        };
        assert_eq!(inspection.missing_blocks.last().map(|run| run.end), Some(BlockNumber(4)));
        assert!(inspection.repaired_files.is_empty());
    }
}

/// A power cut can leave just the same, since those rows are not synced.
#[test]
fn the_index_rows_of_the_last_segment_are_not_missed_since_each_start_writes_them() {
    let (machine, history) = (Machine::new(settings()), History::of(1, 100));
    machine.open().commit(&decide(&history.blocks[1])).unwrap();
    machine.disk.remove("blocks/index").unwrap();
    assert!(machine.snapshot().open().blocks().get(BlockNumber(1)).unwrap().is_some());
    assert!(machine.fsck().is_clean());
}

#[test]
fn it_misses_a_whole_folder_that_is_gone() {
    let aged = aged(&Workload::new());
    for folder in ["own/", "chunks/", "blocks/", "log/", "archive/spilled/", "archive/log/"] {
        let machine = aged.snapshot();
        machine.files_in(folder).iter().for_each(|path| machine.disk.remove(path).unwrap());
        assert!(machine.fsck().has_losses(), "without {folder}");
    }
}

#[test]
fn it_names_what_it_cannot_read_does_not_call_that_lost_and_checks_the_rest() {
    let (machine, history) = (Machine::new(settings()), History::of(30, 100));
    let store = machine.open();
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    store.log().append(&history.entries(0..60)).unwrap();
    for path in ["blocks/0000000000", "log/0000000000"] {
        let [machine, damaged] = [machine.snapshot(), machine.snapshot()];
        damaged.corrupt("log/0", &history.slots[50].bytes);
        for machine in [&machine, &damaged] {
            machine.disk.fail_reads(Some(ReadFault::BadSector(path.into(), 50..60)));
        }
        let inspection = machine.fsck();
        assert!(!inspection.is_clean() && !inspection.has_losses(), "{inspection:?}");
        assert!(matches!(&inspection.read_errors[..], [error] if error.contains(path)));
        assert_eq!(damaged.fsck().damaged_slots, [Slot(50)..Slot(51)]);
    }
}

#[test]
fn so_it_does_with_a_pack() {
    let history = crate::unreadable::history();
    for (role, folder) in [(Role::Thins, "archive/log/"), (Role::OnlyVotes, "archive/spilled/")] {
        let (aged, _) = crate::cue::aged(role, &history);
        let packs = aged.files_in(folder);
        for (pack, other) in packs.iter().zip(packs.iter().cycle().skip(1)) {
            let machine = aged.snapshot();
            machine.archive.set_refusing(std::slice::from_ref(pack));
            let inspection = machine.fsck();
            assert!(!inspection.is_clean() && !inspection.has_losses(), "{inspection:?}");
            let name = pack.trim_start_matches("archive/");
            assert!(matches!(&inspection.read_errors[..], [error] if error.contains(name)));

            machine.disk.remove(other).unwrap();
            let (disk, archive) = (machine.disk.clone(), machine.archive.clone());
            assert!(rebuild(disk, archive, machine.settings).unwrap().has_losses(), "{other}");
            let health = machine.open().health();
            assert!(health.damaged_slots + health.lost_shares > 0, "{other} is not listed");
        }
        aged.archive.set_down(true);
        let (disk, archive) = (aged.disk.clone(), aged.archive.clone());
        tidelog_store::fsck(disk, archive, aged.settings, |_, _| ()).unwrap_err();
    }
}

#[test]
fn but_it_gives_up_after_five_packs_in_a_row() {
    let (machine, _) = crate::cue::aged(Role::Thins, &crate::unreadable::history());
    let packs = machine.files_in("archive/log/");
    machine.archive.set_refusing(&[&packs[..4], &packs[5..6]].concat());
    assert_eq!(machine.fsck().read_errors.len(), 5);

    machine.archive.set_refusing(&packs);
    let (disk, archive) = (machine.disk.clone(), machine.archive.clone());
    let error = tidelog_store::fsck(disk, archive, machine.settings, |_, _| ()).unwrap_err();
    assert!(error.to_string().contains("5 packs in a row"), "{error}");
}

#[test]
fn all_that_is_derived_is_rebuilt_without_any_peer() {
    let workload = Workload::new();
    let aged = aged(&workload);
    let slots = aged.open().log().len();
    let tables = ["blocks/index", "log/index", "log/tree", "owner", "archive/owner"];
    let manifests = ["own/manifest", "chunks/manifest", "blocks/manifest", "log/manifest"];
    let derived = [&tables[..], &manifests].concat();
    for harmed in derived.chunks(1).chain([&derived[..]]) {
        for removed in [true, false] {
            let machine = aged.snapshot();
            for path in harmed {
                match removed {
                    true => machine.disk.remove(path).unwrap(),
                    false => machine.disk.flip_bit(path, 8 * 65),
                }
            }
            assert!(machine.fsck().has_losses(), "{harmed:?}");
            rebuild(machine.disk.clone(), machine.archive.clone(), machine.settings).unwrap();

            let inspection = machine.fsck();
            assert!(
                inspection.is_clean() && inspection.slots == slots,
                "{harmed:?}: {inspection:?}"
            );
            let (store, found) = machine.try_open().unwrap();
            assert_eq!(found, workload.records(workload.len()));
            workload.assert_kept(&store, workload.len());
        }
    }
}

#[test]
fn neither_a_rebuild_nor_a_start_that_is_cut_short_hides_that_chunks_are_lost() {
    let aged = aged(&Workload::new());
    let chunk_files = aged.files_in("chunks/");
    let last_segment = aged.files_in("chunks/0").pop().unwrap();
    for lost in [chunk_files, vec![last_segment]] {
        let machine = aged.snapshot();
        lost.iter().for_each(|path| machine.disk.remove(path).unwrap());
        rebuild(machine.disk.clone(), machine.archive.clone(), machine.settings).unwrap();
        assert!(machine.fsck().has_losses(), "{lost:?}");
        drop(machine.open());
        machine.disk.power_cut();

        let store = machine.open();
        assert_eq!(store.chunk_losses(), 1);
        let mut commit = record("restore", "everything");
        commit.take_over_chunk_losses(1);
        store.commit(&commit).unwrap();
        assert_eq!(machine.open().chunk_losses(), 0);
        assert!(machine.fsck().is_clean());
    }
}

/// Validators whose oldest slot is damaged, in the log or in the archive, as a plain `fsck` has found. The
/// scrub takes several steps to get there.
fn found_damaged_by_fsck(history: &History) -> [Machine; 2] {
    let first = &history.slots[0];
    [(None, "log/0", &first.bytes), (Some(BUDGET), "archive/log", &first.chunk.data)].map(
        |(log_budget, folder, bytes)| {
            let machine = Machine::new(Settings { log_budget, ..settings() });
            let store = machine.open();
            store.blocks().backfill(&history.blocks[1..]).unwrap();
            store.log().append(&history.entries(0..history.slots.len() as u64)).unwrap();
            while archive_step(&store).unwrap() {}
            machine.corrupt(folder, bytes);
            assert_eq!(machine.fsck().damaged_slots, [Slot(0)..Slot(1)]);
            machine
        },
    )
}

#[test]
fn after_its_remedy_no_number_of_restarts_gives_the_cue_before_the_repair() {
    let history = History::of(500, 100);
    for machine in found_damaged_by_fsck(&history) {
        rebuild(machine.disk.clone(), machine.archive.clone(), machine.settings).unwrap();
        for steps in [0, 1, 100] {
            machine.disk.power_cut();
            let store = machine.open();
            for _ in 0..=steps {
                assert!(!is_sound(&store));
                maintain(&store, 1);
            }
        }
        restore(&machine.open(), &history);
    }
}

#[test]
fn without_its_remedy_the_validator_finds_the_same_loss_even_if_it_thins_and_restarts_first() {
    let history = History::of(500, 100);
    for mut machine in found_damaged_by_fsck(&history) {
        machine.settings.log_budget = Some(BUDGET);
        for _ in 0..3 {
            maintain(&machine.open(), 1);
            machine.disk.power_cut();
        }
        let store = machine.open();
        maintain(&store, 100);
        assert_eq!(store.log().first_damaged(), Some(Slot(0)..Slot(1)));
        restore(&store, &history);
    }
}

fn gives_cue(store: &Store) -> bool {
    !store.health().is_in_first_pass && is_sound(store)
}

#[test]
fn a_start_after_a_plain_fsck_gives_no_cue_before_it_has_found_the_same_damage() {
    let history = History::of(500, 100);
    for machine in found_damaged_by_fsck(&history) {
        let (store, mut steps) = (machine.open(), 0);
        while store.log().first_damaged().is_none() {
            assert!(!gives_cue(&store) && steps < 100, "after {steps} steps");
            maintain(&store, 1);
            steps += 1;
        }
        assert!(steps > 1 && !gives_cue(&store));
        restore(&store, &history);
        assert!(gives_cue(&store));
    }
}

#[test]
fn a_first_pass_that_could_not_read_everything_is_repeated() {
    for machine in found_damaged_by_fsck(&History::of(500, 100)) {
        let store = machine.open();
        let prefix = if machine.settings.log_budget.is_some() { "archive/log" } else { "log/0" };
        let fault = ReadFault::Passing { prefix: prefix.into(), good: 0, bad: u64::MAX };
        machine.disk.fail_reads(Some(fault));
        maintain(&store, 1500);
        assert!(store.health().is_in_first_pass);
        machine.disk.fail_reads(None);
        for _ in 0..1500 {
            assert!(!gives_cue(&store));
            maintain(&store, 1);
        }
        assert_eq!(store.log().first_damaged(), Some(Slot(0)..Slot(1)));
    }
}

/// The pass over a large archive takes days, and no bucket answers every request for so long.
#[test]
fn reads_that_fail_now_and_then_do_not_keep_a_first_pass_or_a_search_from_ending() {
    let history = History::of(500, 100);
    for (log_budget, prefix) in [(None, "log/0"), (Some(0), "archive/log/000000/000/")] {
        for is_search in [false, true] {
            let machine =
                Machine::new(Settings { log_budget, segment_bytes: 20_000, ..settings() });
            let store = machine.open();
            store.log().append(&history.entries(0..1000)).unwrap();
            tidy(&store).unwrap();
            if is_search {
                machine.disk.flip_bit("log/manifest", 0);
            }
            let (store, mut steps) = (machine.open(), 0);
            while !gives_cue(&store) {
                assert!(steps < 5000, "no cue with faults in {prefix}: {:?}", store.health());
                // A few reads work, and the next fails.
                let fault = ReadFault::Passing { prefix: prefix.into(), good: 5, bad: 1 };
                machine.disk.fail_reads(Some(fault));
                maintain(&store, 1);
                steps += 1;
            }
        }
    }
}

#[test]
fn a_new_validator_has_no_first_pass_and_that_of_a_sound_one_ends() {
    assert!(gives_cue(&Machine::new(settings()).open()));
    let store = aged(&Workload::new()).open();
    assert!(store.health().is_in_first_pass);
    maintain(&store, 10);
    assert!(gives_cue(&store));
}
