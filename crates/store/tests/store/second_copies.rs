//! What a pack held is restored, and comes to be archived under the name of that very pack.

use tidelog_core::Slot;
use tidelog_store::{Disk, Retention, Settings};

use crate::{
    cue::{BLOCKS, STEPS_TO_SCRUB},
    history::{History, settings},
    machine::Machine,
    unreadable::{STEPS_TO_RETRY, ask_for_all_chunks, names, rested, step_to_the_cue, steps},
    validator::{Role, Validator},
};

/// A machine that has thinned much of the history, and the first of its packs.
pub fn thinned(history: &History, retention: Retention) -> (Machine, String) {
    let budgets = Settings { chunk_budget: 64_000, log_budget: Some(12_000), ..settings() };
    let machine = Machine::new(Settings { retention, ..budgets });
    let mut validator = Validator::start(&machine, history, Role::Thins, 0);
    (0..BLOCKS).for_each(|_| validator.take_part_in_a_block());
    drop(validator);
    let first = machine.files_in("archive/log/").remove(0);
    (machine, first)
}

/// A validator that has passed over the first of the `refused` packs, and has its slots on the disk again.
pub fn repaired<'a>(
    machine: &'a Machine,
    history: &'a History,
    refused: &[String],
) -> Validator<'a> {
    let mut validator = rested(machine, history, Role::Thins);
    machine.archive.set_refusing(refused);
    steps(&mut validator, STEPS_TO_SCRUB);
    step_to_the_cue(&mut validator);
    assert!(names(&validator, &refused[0]));
    validator
}

/// Lets the log grow until the repairs have had their turn to be thinned.
pub fn grow(validator: &mut Validator) {
    for _ in 0..BLOCKS / 4 {
        validator.take_part_in_a_block();
    }
    steps(validator, 2 * STEPS_TO_RETRY);
}

pub fn history() -> History {
    History::of(2 * BLOCKS + 1, 300)
}

#[test]
fn repairs_are_not_archived_under_a_name_that_cannot_be_read() {
    let history = history();
    for restarts in [false, true] {
        let (machine, pack) = thinned(&history, Retention::Thin);
        let mut validator = repaired(&machine, &history, std::slice::from_ref(&pack));
        if restarts {
            validator = validator.restart();
        }
        grow(&mut validator);
        assert!(validator.store.log().needs_archive(Slot(0)) && validator.gives_the_cue());
        assert!(ask_for_all_chunks(&validator, &history) && names(&validator, &pack));
        assert_eq!(validator.first_unserved(), None);
        assert_eq!(machine.files_in(&pack), [pack.clone(), format!("{pack}-2")]);
    }
}

#[test]
fn repairs_stay_on_the_disk_until_their_pack_has_been_read() {
    let history = history();
    for restarts in [false, true] {
        let (machine, pack) = thinned(&history, Retention::Thin);
        let second = format!("{pack}-2");
        let mut validator = repaired(&machine, &history, &[pack.clone(), second.clone()]);
        if restarts {
            validator = validator.restart();
        }
        grow(&mut validator);
        assert!(!validator.store.log().needs_archive(Slot(0)));
        assert!(!validator.gives_the_cue() && names(&validator, &second));
        let archived = validator.store.health().uploaded_bytes;
        steps(&mut validator, STEPS_TO_SCRUB);
        assert_eq!(validator.store.health().uploaded_bytes, archived);

        machine.archive.set_refusing(&[pack]);
        steps(&mut validator, STEPS_TO_RETRY);
        assert!(validator.store.log().needs_archive(Slot(0)) && validator.gives_the_cue());
        assert_eq!(validator.first_unserved(), None);
    }
}

#[test]
fn so_they_do_if_the_first_pack_was_deleted_before_a_restart() {
    let history = history();
    let (machine, pack) = thinned(&history, Retention::Thin);
    let validator = repaired(&machine, &history, std::slice::from_ref(&pack));
    machine.disk.remove(&pack).unwrap();
    // Otherwise the power cut may bring it back.
    machine.disk.sync_folder(pack.rsplit_once('/').unwrap().0).unwrap();
    let mut validator = validator.restart();
    for _ in 0..BLOCKS / 4 {
        validator.take_part_in_a_block();
        assert!(!validator.store.log().needs_archive(Slot(0)), "its only readable copy is gone");
    }

    machine.archive.set_refusing(&[]);
    steps(&mut validator, STEPS_TO_SCRUB);
    assert!(validator.store.log().needs_archive(Slot(0)) && validator.gives_the_cue());
    assert_eq!(validator.first_unserved(), None);
}

#[test]
fn nor_does_a_pack_count_as_read_if_other_bytes_come_back() {
    let history = history();
    for bad_names in [1, 3] {
        let (machine, pack) = thinned(&history, Retention::Thin);
        let copies = [pack.clone(), format!("{pack}-2"), format!("{pack}-3")];
        let mut validator = rested(&machine, &history, Role::Thins);
        machine.archive.set_garbling(&copies[..bad_names]);
        steps(&mut validator, STEPS_TO_SCRUB);
        step_to_the_cue(&mut validator);
        grow(&mut validator);
        assert_eq!(machine.files_in(&pack), copies[..bad_names.max(2)]);
        assert_eq!(validator.store.log().needs_archive(Slot(0)), bad_names == 1);

        machine.archive.set_garbling(&copies[..1]);
        steps(&mut validator, STEPS_TO_SCRUB);
        assert!(validator.store.log().needs_archive(Slot(0)) && validator.gives_the_cue());
        assert!(ask_for_all_chunks(&validator, &history));
        assert_eq!(validator.first_unserved(), None);
    }
}

#[test]
fn a_pack_that_keeps_coming_back_wrong_is_not_put_at_every_step() {
    let history = history();
    let (machine, pack) = thinned(&history, Retention::Thin);
    let mut validator = rested(&machine, &history, Role::Thins);
    machine.archive.set_garbling(&[pack.clone(), format!("{pack}-2"), format!("{pack}-3")]);
    steps(&mut validator, STEPS_TO_SCRUB);
    step_to_the_cue(&mut validator);
    grow(&mut validator);
    let before = validator.store.health().uploaded_bytes;
    steps(&mut validator, 100);
    let put = validator.store.health().uploaded_bytes - before;
    assert!(put < 20 * machine.disk.size(&pack).unwrap(), "it has put {put} bytes");
    for _ in 0..STEPS_TO_SCRUB {
        validator.step();
        assert!(names(&validator, &pack) && !validator.store.log().needs_archive(Slot(0)));
    }
    machine.archive.set_garbling(&[]);
    steps(&mut validator, STEPS_TO_RETRY);
    assert!(validator.store.log().needs_archive(Slot(0)));
    assert_eq!(validator.store.health().archive_alarm, None);
}

#[test]
fn a_whole_pack_that_was_unreadable_for_a_while_is_not_overwritten_by_a_thinned_one() {
    let history = history();
    for is_over in [false, true] {
        let (mut machine, pack) = thinned(&history, Retention::Whole);
        machine.settings.retention = Retention::Thin;
        let content = || machine.disk.read(&pack, 0, usize::MAX).unwrap();
        let whole = content();
        let mut validator = repaired(&machine, &history, std::slice::from_ref(&pack));
        if is_over {
            machine.archive.set_refusing(&[]);
            steps(&mut validator, STEPS_TO_RETRY);
        }
        grow(&mut validator);
        assert!(validator.store.log().needs_archive(Slot(0)) && validator.gives_the_cue());
        assert!(content() == whole, "it was overwritten");
    }
}

#[test]
fn restored_shares_are_not_put_under_a_name_that_cannot_be_read() {
    let history = History::partly_unclean(2 * BLOCKS + 1, 300);
    let (machine, _) = crate::cue::aged(Role::OnlyVotes, &history);
    let mut validator = rested(&machine, &history, Role::OnlyVotes);
    // The first rounds leave packs of restored shares. Those that replace them in the last have the same slots.
    for _ in 0..3 {
        machine.archive.set_refusing(&machine.files_in("archive/spilled/"));
        steps(&mut validator, 5 * STEPS_TO_SCRUB);
        assert!(validator.gives_the_cue(), "{:?}", validator.store.health());
        assert_eq!(validator.first_unserved(), None);
    }
    assert!(machine.files_in("archive/spilled/").iter().any(|path| path.ends_with("-2")));
    assert_eq!(validator.store.health().damaged_files, [""; 0]);
}
