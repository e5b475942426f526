//! Files and packs that stay unreadable. They count as damaged, so there is no cue while one is needed.

use tidelog_core::Slot;
use tidelog_store::{Accused, Disk, ReadFault};

use crate::{
    cue::{BLOCKS, STEPS_TO_SCRUB, aged, await_the_cue},
    history::History,
    machine::{Machine, scrub_and_move},
    validator::{Role, Validator},
};

/// More steps than it takes to pass over a pack, or to repeat any read.
pub const STEPS_TO_RETRY: usize = 300;

pub fn history() -> History {
    History::partly_unclean(2 * BLOCKS + 1, 300)
}

pub fn steps(validator: &mut Validator, count: usize) {
    (0..count).for_each(|_| validator.step());
}

/// A validator whose scrub has read everything, and rests.
pub fn rested<'a>(machine: &'a Machine, history: &'a History, role: Role) -> Validator<'a> {
    let mut validator = Validator::start(machine, history, role, BLOCKS);
    steps(&mut validator, 30);
    assert!(validator.gives_the_cue() && !validator.store.health().is_in_first_pass);
    validator
}

fn spoil(machine: &Machine, path: &str) {
    let all = 0..machine.disk.size(path).unwrap();
    machine.disk.fail_reads(Some(ReadFault::BadSectorUntilReplaced(path.into(), all)));
}

pub fn names(validator: &Validator, path: &str) -> bool {
    let health = validator.store.health();
    let mut alarms = health.read_alarm.iter().chain(&health.archive_alarm);
    alarms.any(|alarm| alarm.contains(path.trim_start_matches("archive/")))
}

fn scrub_until_named(validator: &mut Validator, path: &str) {
    let is_named = (0..STEPS_TO_SCRUB).any(|_| {
        validator.maintain();
        names(validator, path)
    });
    assert!(is_named, "{path} is never named");
    assert!(!validator.gives_the_cue(), "it gives the cue without {path}");
}

pub fn step_to_the_cue(validator: &mut Validator) {
    let has_cue = (0..2 * STEPS_TO_RETRY).any(|_| {
        validator.step();
        validator.gives_the_cue() && !validator.store.health().is_in_first_pass
    });
    assert!(has_cue, "{:?}", validator.store.health());
}

/// Says whether no read has failed.
pub fn ask_for_all_chunks(validator: &Validator, history: &History) -> bool {
    let mut slots = (0..history.blocks[BLOCKS].block.end_slot().0).zip(&history.slots);
    slots.all(|(slot, batch)| validator.store.chunk(&batch.header, Slot(slot)).is_ok())
}

#[test]
fn an_unreadable_pack_does_not_hide_a_second_copy() {
    let history = History::of(2 * BLOCKS + 1, 300);
    let (machine, _) = aged(Role::Thins, &history);
    // It comes first among those that may hold slot 0.
    let path = "archive/log/000000/000/0000000000000-0000000000000-00000000";
    machine.disk.write(path, 0, b"the first copy").unwrap();
    spoil(&machine, path);
    machine.lose_the_catalogue();

    let mut validator = Validator::start(&machine, &history, Role::Thins, BLOCKS);
    assert!(!ask_for_all_chunks(&validator, &history));
    validator.maintain();
    assert!(ask_for_all_chunks(&validator, &history));
}

#[test]
fn an_unreadable_pack_is_named_and_restored_before_the_cue() {
    let history = history();
    for (role, folder) in [(Role::Thins, "archive/log/"), (Role::OnlyVotes, "archive/spilled/")] {
        let (aged, _) = aged(role, &history);
        for path in aged.files_in(folder) {
            let machine = aged.snapshot();
            let mut validator = rested(&machine, &history, role);
            spoil(&machine, &path);
            scrub_until_named(&mut validator, &path);
            for _ in 0..2 {
                // After a restart only a peer may come upon a pack whose slots are back on the disk.
                ask_for_all_chunks(&validator, &history);
                step_to_the_cue(&mut validator);
                assert_eq!(validator.first_unserved(), None, "{path}");
                assert!(machine.disk.size(&path).is_ok(), "nothing is deleted for it");
                validator = validator.restart();
            }
        }
    }
}

#[test]
fn chunks_and_rows_that_stay_unreadable_withhold_the_cue_until_they_are_read() {
    let history = history();
    for (role, folder) in [
        (Role::OnlyVotes, "chunks/0"),
        (Role::OnlyVotes, "blocks/index"),
        (Role::Thins, "log/index"),
        (Role::Thins, "log/tree"),
    ] {
        let (machine, _) = aged(role, &history);
        let mut validator = rested(&machine, &history, role);
        let path = &machine.files_in(folder)[0];
        spoil(&machine, path);
        scrub_until_named(&mut validator, path);
        for _ in 0..2 * STEPS_TO_SCRUB {
            validator.maintain();
            assert!(!validator.gives_the_cue() && names(&validator, path), "{path}");
        }
        machine.disk.fail_reads(None);
        steps(&mut validator, STEPS_TO_RETRY);
        assert_eq!(validator.store.health().damaged_files, [""; 0]);
        await_the_cue(validator).unwrap();
    }
}

#[test]
fn a_passing_error_does_not_end_the_alarm_for_a_lasting_one() {
    let history = history();
    let (machine, _) = aged(Role::Downloads, &history);
    let mut validator = rested(&machine, &history, Role::Downloads);
    let first_row = || Some(ReadFault::BadSector("log/index".into(), 0..1));
    for (fault, slot) in [(first_row(), 0), (Some(ReadFault::NoDescriptors), 9)] {
        machine.disk.fail_reads(fault);
        assert!(validator.store.log().leaf(Slot(slot)).is_err());
    }
    assert!(validator.store.evidence(Accused::founder(1)).is_err());
    machine.disk.fail_reads(first_row());
    steps(&mut validator, 10);
    assert!(!validator.gives_the_cue() && names(&validator, "log/index"));
}

#[test]
fn the_cue_returns_once_all_of_an_unreadable_segment_has_second_copies() {
    let history = history();
    let (machine, _) = aged(Role::Downloads, &history);
    let mut validator = rested(&machine, &history, Role::Downloads);
    spoil(&machine, "log/0000000000");
    // One read meets it, while the scrub rests.
    assert!(validator.store.log().read(Slot(0)).is_err());
    step_to_the_cue(&mut validator);
    assert!(names(&validator, "log/0000000000"));
    let log = validator.store.log();
    assert!((0..log.len().0).all(|slot| log.read(Slot(slot)).is_ok()));
}

#[test]
fn an_archive_that_is_down_for_long_has_nothing_restored() {
    let history = history();
    for role in [Role::Thins, Role::OnlyVotes] {
        let (machine, _) = aged(role, &history);
        let mut validator = rested(&machine, &history, role);
        let before = machine.disk.files();
        machine.archive.set_down(true);
        steps(&mut validator, 3 * STEPS_TO_SCRUB);
        machine.archive.set_down(false);
        steps(&mut validator, 10);
        assert!(validator.gives_the_cue());
        assert_eq!(validator.store.health().archive_alarm, None);
        assert_eq!(machine.disk.files(), before);
    }
}

#[test]
fn an_archive_that_gives_back_no_pack_does_not_have_the_log_downloaded_without_end() {
    let history = history();
    let (machine, _) = aged(Role::Thins, &history);
    let mut validator = rested(&machine, &history, Role::Thins);
    machine.archive.set_refusing_packs(true);
    steps(&mut validator, 10 * STEPS_TO_SCRUB);
    let archived = validator.store.health().uploaded_bytes;
    steps(&mut validator, 10 * STEPS_TO_SCRUB);
    assert_eq!(validator.store.health().uploaded_bytes, archived);
    assert!(!validator.gives_the_cue() && names(&validator, "log/"));

    machine.archive.set_refusing_packs(false);
    steps(&mut validator, 2 * STEPS_TO_RETRY);
    await_the_cue(validator).unwrap();
}

#[test]
fn many_packs_that_were_passed_over_are_used_again_as_soon_as_one() {
    let history = history();
    let (machine, _) = aged(Role::Thins, &history);
    let mut validator = rested(&machine, &history, Role::Thins);
    let packs = machine.files_in("archive/log/");
    machine.archive.set_refusing(&packs);
    // No peer helps, as if the outage had struck them all.
    (0..4 * STEPS_TO_SCRUB).for_each(|_| validator.maintain());
    assert!(packs.len() > 10 && ask_for_all_chunks(&validator, &history));

    machine.archive.set_refusing(&[]);
    (0..STEPS_TO_RETRY).for_each(|_| validator.maintain());
    assert_eq!(validator.store.health().archive_alarm, None);
}

#[test]
fn a_spilled_pack_that_was_passed_over_is_not_called_damaged() {
    let history = history();
    let (machine, _) = aged(Role::OnlyVotes, &history);
    let mut validator = rested(&machine, &history, Role::OnlyVotes);
    machine.archive.set_refusing(&machine.files_in("archive/spilled/")[..1]);
    (0..STEPS_TO_SCRUB + STEPS_TO_RETRY).for_each(|_| validator.maintain());
    let health = validator.store.health();
    assert!(health.lost_shares > 0);
    assert_eq!(health.damaged_files, [""; 0]);
}

/// Each such read would take a bucket's 30 s if it hung. The store has no clock, so this counts them.
#[test]
fn thinning_waits_for_no_further_read_of_a_pack_that_has_failed() {
    let history = history();
    let (machine, _) = aged(Role::Thins, &history);
    let mut validator = rested(&machine, &history, Role::Thins);
    let pack = &machine.files_in("archive/log/")[..1];
    machine.archive.set_refusing(pack);
    scrub_until_named(&mut validator, &pack[0]);

    let (log, before) = (validator.store.log(), machine.archive.refusals());
    log.append(&history.entries(log.len().0..history.slots.len() as u64)).unwrap();
    assert!(!log.has_room());
    while scrub_and_move(&validator.store).unwrap() && !log.has_room() {}
    assert!(log.has_room());
    let reads = machine.archive.refusals() - before;
    assert_eq!(reads, 0, "the download had no room until those reads had ended");
}

/// Nothing differs from a sound disk until those very bytes are read.
#[test]
#[should_panic(expected = "known issue")]
fn a_validator_gives_no_cue_while_a_chunk_is_damaged_that_nobody_has_read() {
    let history = History::of(2 * BLOCKS + 1, 300);
    let (machine, _) = aged(Role::OnlyVotes, &history);
    let validator = rested(&machine, &history, Role::OnlyVotes);
    machine.corrupt("", &history.slots[30].chunk.data);
    let gave_the_cue = validator.gives_the_cue();
    assert_eq!(validator.first_unserved(), Some(30));
    assert!(!validator.gives_the_cue(), "the read has shown the damage");
    assert!(!gave_the_cue, "known issue: only a read can show the damage");
}
