//! A bad pack meets a second fault: it or its second copy is deleted, or the manifest is lost.

use tidelog_core::Slot;
use tidelog_store::{Disk, Held, Retention, Settings};

use crate::{
    cue::{BLOCKS, STEPS_TO_SCRUB, aged, await_the_cue},
    history::History,
    machine::{Machine, archive_step},
    second_copies::{grow, history, repaired, thinned},
    unreadable::{self, STEPS_TO_RETRY, rested, step_to_the_cue, steps},
    validator::{Role, Validator},
};

/// More steps than lie between two listings of the archive, and far fewer than the scrub rests.
const STEPS_TO_LIST: usize = 110;

fn delete(machine: &Machine, path: &str) {
    machine.disk.remove(path).unwrap();
    machine.disk.sync_folder(path.rsplit_once('/').unwrap().0).unwrap();
}

fn new_files(machine: &Machine, folder: &str, old: &[String]) -> Vec<String> {
    Vec::from_iter(machine.files_in(folder).into_iter().filter(|path| !old.contains(path)))
}

#[test]
fn a_lost_manifest_does_not_hide_a_deleted_pack() {
    let history = history();
    let (aged, _) = thinned(&history, Retention::Thin);
    for pack in aged.files_in("archive/log/") {
        let machine = aged.snapshot();
        delete(&machine, &pack);
        delete(&machine, "log/manifest");
        let validator = Validator::start(&machine, &history, Role::Thins, BLOCKS);
        assert_eq!(await_the_cue(validator), Ok(()), "{pack}");
    }
}

/// A snapshot that will thin all of its log.
fn without_room_for_a_log(machine: &Machine) -> Machine {
    Machine::with(machine.disk.snapshot(), Settings { log_budget: Some(0), ..machine.settings })
}

/// No peer helps, so a slot is lost if it leaves the disk for a pack that does not give it back.
fn thin_all<'a>(machine: &'a Machine, history: &'a History) -> Validator<'a> {
    let mut validator = Validator::start(machine, history, Role::Thins, BLOCKS);
    (0..machine.files_in("log/0").len()).for_each(|_| validator.maintain());
    validator
}

#[test]
fn repairs_of_deleted_packs_are_read_back_though_the_manifest_was_lost() {
    let history = history();
    let (partly, _) = thinned(&history, Retention::Thin);
    let wholly = without_room_for_a_log(&partly);
    thin_all(&wholly, &history);
    let newest = wholly.files_in("archive/log/").len() - 1;
    let mut failures = Vec::new();
    for (aged, lost) in [(&partly, 0..1), (&partly, 0..3), (&wholly, newest..newest + 1)] {
        let packs = aged.files_in("archive/log/");
        let (mut machine, lost) = (aged.snapshot(), &packs[lost]);
        machine.settings.log_budget = None;
        lost.iter().for_each(|pack| delete(&machine, pack));
        step_to_the_cue(&mut Validator::start(&machine, &history, Role::Thins, BLOCKS));
        // The manifest is lost after any number of thinnings, so also once the repairs come first.
        let thinning = without_room_for_a_log(&machine);
        let store = thinning.open();
        for thinnings in 0..machine.files_in("log/0").len() {
            let machine = thinning.snapshot();
            delete(&machine, "log/manifest");
            let trial = machine.snapshot();
            thin_all(&trial, &history);
            let new = new_files(&trial, "archive/log/", &machine.files_in("archive/log/"));
            let slot_in = |path: &String, part| {
                path.rsplit('/').next().unwrap().split('-').nth(part).unwrap().to_owned()
            };
            let is_of_repairs =
                |path: &String| slot_in(path, 0) <= slot_in(&lost[lost.len() - 1], 1);
            machine.archive.set_garbling(&Vec::from_iter(new.into_iter().filter(is_of_repairs)));
            let validator = thin_all(&machine, &history);
            let log = validator.store.log();
            let is_lost = |slot: &u64| log.read(Slot(*slot)).unwrap() == Some(Held::Damaged);
            if let Some(slot) = (0..log.len().0).find(is_lost) {
                failures.push(format!("{} packs, {thinnings} thinnings: slot {slot}", lost.len()));
            }
            archive_step(&store).unwrap();
        }
    }
    assert_eq!(failures, [""; 0]);
}

#[test]
fn restored_shares_count_only_once_they_have_been_read_though_their_first_pack_was_deleted() {
    let history = unreadable::history();
    let (machine, _) = aged(Role::OnlyVotes, &history);
    // From the second loss on, the restored packs have the same slots each time.
    for _ in 0..2 {
        machine.files_in("archive/spilled/").iter().for_each(|pack| delete(&machine, pack));
        step_to_the_cue(&mut Validator::start(&machine, &history, Role::OnlyVotes, BLOCKS));
    }
    let of_shares = machine.files_in("archive/spilled/");
    of_shares.iter().for_each(|pack| delete(&machine, pack));

    for is_garbled in [false, true] {
        let machine = machine.snapshot();
        match is_garbled {
            true => machine.archive.set_garbling(&of_shares),
            false => machine.archive.set_refusing(&of_shares),
        }
        let mut validator = Validator::start(&machine, &history, Role::OnlyVotes, BLOCKS);
        let has_cue = (0..10 * STEPS_TO_SCRUB).any(|_| {
            validator.step();
            validator.gives_the_cue()
        });
        assert!(has_cue, "{:?}", validator.store.health());
        assert_eq!(validator.first_unserved(), None);
        assert!(machine.files_in("archive/spilled/").iter().any(|path| path.ends_with("-2")));
    }
}

/// Deletes packs just after a pass of the scrub, so that only a listing can miss them in time.
fn assert_misses(validator: &mut Validator, machine: &Machine, packs: &[String]) {
    assert!(!packs.is_empty() && validator.gives_the_cue());
    packs.iter().for_each(|pack| delete(machine, pack));
    let is_missed = (0..STEPS_TO_LIST).any(|_| {
        validator.maintain();
        !validator.gives_the_cue()
    });
    assert!(is_missed, "it gives the cue without {packs:?}");
    step_to_the_cue(validator);
    assert_eq!(validator.first_unserved(), None);
}

/// Steps until the scrub has just read the archive, which takes more calls than any listing.
fn await_a_pass(validator: &mut Validator, machine: &Machine) {
    let has_passed = (0..2 * STEPS_TO_SCRUB).any(|_| {
        let before = machine.archive.calls();
        validator.step();
        machine.archive.calls() - before > 8
    });
    assert!(has_passed);
    steps(validator, 30);
}

#[test]
fn a_bad_pack_does_not_hide_the_loss_of_its_second_copy() {
    let history = history();
    for (is_garbled, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let (machine, pack) = thinned(&history, Retention::Thin);
        let (bad, second) = ([pack.clone()], [format!("{pack}-2")]);
        let mut validator = repaired(&machine, &history, &bad);
        grow(&mut validator);
        if is_garbled {
            machine.archive.set_refusing(&[]);
            machine.archive.set_garbling(&bad);
        }
        if restarts {
            validator = validator.restart();
        }
        steps(&mut validator, 2 * STEPS_TO_RETRY);
        await_a_pass(&mut validator, &machine);
        assert_misses(&mut validator, &machine, &second);
    }
}

#[test]
fn a_bad_pack_of_restored_shares_does_not_hide_the_loss_of_its_second_copy() {
    let history = unreadable::history();
    let (machine, _) = aged(Role::OnlyVotes, &history);
    let mut validator = rested(&machine, &history, Role::OnlyVotes);
    for _ in 0..3 {
        machine.archive.set_refusing(&machine.files_in("archive/spilled/"));
        steps(&mut validator, 5 * STEPS_TO_SCRUB);
    }
    let mut seconds = machine.files_in("archive/spilled/");
    seconds.retain(|path| path.ends_with("-2"));
    validator = validator.restart();
    let has_cue = (0..10 * STEPS_TO_SCRUB).any(|_| {
        validator.step();
        validator.gives_the_cue()
    });
    assert!(has_cue);
    assert_misses(&mut validator, &machine, &seconds);
}

#[test]
fn to_delete_the_unreadable_pack_itself_does_not_take_the_cue_away() {
    let history = history();
    let (machine, pack) = thinned(&history, Retention::Thin);
    let mut validator = repaired(&machine, &history, std::slice::from_ref(&pack));
    grow(&mut validator);
    delete(&machine, &pack);
    machine.archive.set_refusing(&[]);
    for _ in 0..STEPS_TO_SCRUB {
        validator.step();
        assert!(validator.gives_the_cue());
    }
    assert_eq!(validator.store.health().archive_alarm, None);
}
