//! Every file, with every kind of harm, met in every way, for every kind of validator.
//!
//! It checks one thing. Once the damage has been met, the validator gives the cue to replace the next
//! disk only when it can serve every chunk that it owes, and it does come to give it.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_core::Slot;
use tidelog_store::{Disk, Settings, rebuild};

use crate::{
    history::{History, settings},
    machine::{Machine, tidy},
    validator::{Role, Validator},
};

pub const BLOCKS: usize = 56;
/// More steps of maintenance than the longest rest of the scrub and a pass take for so small a store.
pub const STEPS_TO_SCRUB: usize = 620;
const STEPS_TO_RESTORE: usize = 100;

#[derive(Clone, Debug)]
enum Harm {
    Flipped,
    Emptied,
    Deleted,
    /// To an earlier content.
    PutBack(Vec<u8>),
}

/// When the harm is done, and who meets it.
#[derive(Clone, Copy, Debug)]
enum Story {
    RunningAndAsked,
    RunningAndScrubbed,
    /// A write fails, so that the stores are opened again.
    RunningAndReopened,
    /// It goes on to vote, evict and thin.
    RunningAndBusy,
    StoppedAndAsked,
    StoppedAndRebuilt,
}

const STORIES: [Story; 6] = [
    Story::RunningAndAsked,
    Story::RunningAndScrubbed,
    Story::RunningAndReopened,
    Story::RunningAndBusy,
    Story::StoppedAndAsked,
    Story::StoppedAndRebuilt,
];

/// A machine halfway through the history, and each content that each of its files has had.
pub fn aged(role: Role, history: &History) -> (Machine, BTreeMap<String, Vec<Vec<u8>>>) {
    let log_budget = (role == Role::Thins).then_some(12_000);
    let machine = Machine::new(Settings { chunk_budget: 64_000, log_budget, ..settings() });
    let mut validator = Validator::start(&machine, history, role, 0);
    let mut contents = BTreeMap::<_, Vec<_>>::new();
    for _ in 0..BLOCKS {
        validator.take_part_in_a_block();
        for path in machine.files_in("") {
            let content = machine.disk.read(&path, 0, usize::MAX).unwrap();
            let versions = contents.entry(path).or_default();
            versions.push(content);
            versions.dedup();
        }
    }
    drop(validator);
    contents.retain(|path, _| machine.disk.size(path).is_ok());
    (machine, contents)
}

fn inflict(machine: &Machine, path: &str, harm: &Harm) {
    let disk = &machine.disk;
    match harm {
        Harm::Flipped => disk.flip_bit(path, 8 * (disk.size(path).unwrap() * 3 / 4)),
        Harm::Emptied => disk.truncate(path, 0).unwrap(),
        Harm::Deleted => disk.remove(path).unwrap(),
        Harm::PutBack(content) => {
            disk.truncate(path, 0).unwrap();
            disk.write(path, 0, content).unwrap();
        }
    }
    // So that the power cut of a restart does not undo it.
    disk.sync(path).ok();
    disk.sync_folder(path.rsplit_once('/').map_or("", |(folder, _)| folder)).unwrap();
}

/// Tells one story, and says what went wrong in it.
fn tell(
    (aged, history, role): (&Machine, &History, Role),
    (path, harm): (&str, &Harm),
    (story, restarts): (Story, bool),
) -> Result<(), String> {
    let machine = aged.snapshot();
    let start = || Validator::start(&machine, history, role, BLOCKS);
    let running = !matches!(story, Story::StoppedAndAsked | Story::StoppedAndRebuilt);
    let running = running.then(start).inspect(|it| tidy(&it.store).unwrap());
    inflict(&machine, path, harm);
    if let Story::StoppedAndRebuilt = story {
        rebuild(machine.disk.clone(), machine.archive.clone(), machine.settings).unwrap();
    }
    let mut validator = running.unwrap_or_else(start);
    match story {
        Story::RunningAndScrubbed => (0..STEPS_TO_SCRUB).for_each(|_| validator.step()),
        Story::RunningAndReopened => validator.fail_a_write(),
        Story::RunningAndBusy => (0..BLOCKS).for_each(|_| validator.take_part_in_a_block()),
        Story::RunningAndAsked | Story::StoppedAndAsked | Story::StoppedAndRebuilt => {}
    }
    let has_read_all = matches!(story, Story::RunningAndScrubbed | Story::StoppedAndRebuilt);
    let is_refused = || validator.first_unserved().is_some();
    // Old blocks may be in their cache, until the peers' first round has pushed them out. If a read has
    // seen the damage, that round must be enough.
    let is_seen = || !validator.store.health().damaged_files.is_empty();
    let is_met =
        has_read_all || is_refused() || path.starts_with("blocks/") && (is_seen() || is_refused());
    if restarts {
        validator = validator.restart();
        if !is_met {
            // The caches may have hidden the damage from the peers until now.
            validator.first_unserved();
        }
    }
    await_the_cue(validator)
}

pub fn await_the_cue(mut validator: Validator) -> Result<(), String> {
    // It looks between the two, since peers may be quicker than the scrub.
    for work in [Validator::restore, Validator::maintain].repeat(STEPS_TO_RESTORE) {
        if validator.gives_the_cue() {
            return match validator.first_unserved() {
                Some(slot) => Err(format!("it gives the cue, and no chunk of slot {slot}")),
                None => Ok(()),
            };
        }
        work(&mut validator);
    }
    Err(format!("it never gives the cue: {:?}", validator.store.health()))
}

fn clean() -> History {
    History::of(2 * BLOCKS + 1, 300)
}

fn partly_unclean() -> History {
    History::partly_unclean(2 * BLOCKS + 1, 300)
}

fn walk(role: Role, history: &History, folders: &[&str]) {
    let (aged, contents) = aged(role, history);
    for folder in folders {
        assert_ne!(aged.files_in(folder), [""; 0], "it has nothing in {folder}");
    }
    let mut failures = Vec::new();
    for (path, versions) in contents {
        let earlier = &versions[..versions.len() - 1];
        let earlier = earlier.first().into_iter().chain(earlier.iter().skip(1).next_back());
        let harms = [Harm::Flipped, Harm::Emptied, Harm::Deleted].into_iter();
        for (which, harm) in harms.chain(earlier.cloned().map(Harm::PutBack)).enumerate() {
            for way in STORIES.into_iter().flat_map(|story| [(story, false), (story, true)]) {
                if let Err(why) = tell((&aged, history, role), (&path, &harm), way) {
                    failures.push(format!("{path}, harm {which}, {way:?}: {why}"));
                }
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_validator_that_downloads_gives_the_cue_only_when_it_can_serve_every_chunk() {
    walk(Role::Downloads, &clean(), &["chunks/", "blocks/0000000001", "log/0000000001", "own/"]);
}

#[test]
fn a_validator_that_thins_gives_the_cue_only_when_it_can_serve_every_chunk() {
    walk(Role::Thins, &clean(), &["archive/log/"]);
}

#[test]
fn a_validator_that_only_votes_gives_the_cue_only_when_it_can_serve_every_chunk() {
    walk(Role::OnlyVotes, &clean(), &["archive/spilled/", "catalogue/root"]);
}

#[test]
fn unclean_batches_do_not_falsify_the_cue_of_a_validator_that_downloads() {
    walk(Role::Downloads, &partly_unclean(), &["chunks/"]);
}

#[test]
fn unclean_batches_do_not_falsify_the_cue_of_a_validator_that_thins() {
    walk(Role::Thins, &partly_unclean(), &["archive/log/"]);
}

#[test]
fn unclean_batches_do_not_falsify_the_cue_of_a_validator_that_only_votes() {
    walk(Role::OnlyVotes, &partly_unclean(), &["archive/spilled/"]);
}

#[test]
fn junk_behind_the_index_of_an_idle_log_does_not_withhold_the_cue() {
    let (history, role) = (clean(), Role::Downloads);
    let (machine, _) = aged(role, &history);
    let end = machine.disk.size("log/index").unwrap();
    machine.disk.write("log/index", end, &[0xa5; 5000]).unwrap();
    let mut validator = Validator::start(&machine, &history, role, BLOCKS);
    (0..STEPS_TO_SCRUB).for_each(|_| validator.step());
    let has_cue_while_idle = validator.gives_the_cue();
    assert_eq!(validator.first_unserved(), None);

    (0..BLOCKS).for_each(|_| validator.take_part_in_a_block());
    await_the_cue(validator).unwrap();
    assert!(has_cue_while_idle, "it waits for slots that were never ordered");
}

#[test]
fn junk_behind_the_index_is_not_waited_for_beside_a_lost_journal() {
    let (history, role) = (clean(), Role::Downloads);
    let has_cue_while_idle = |junk: usize| {
        let (machine, _) = aged(role, &history);
        let end = machine.disk.size("log/index").unwrap();
        machine.disk.write("log/index", end, &vec![0xa5; junk]).unwrap();
        inflict(&machine, "safety/journal", &Harm::Deleted);
        let mut validator = Validator::start(&machine, &history, role, BLOCKS);
        (0..STEPS_TO_SCRUB).for_each(|_| validator.step());
        let has_cue = validator.gives_the_cue();
        assert_eq!(validator.first_unserved(), None);

        (0..BLOCKS).for_each(|_| validator.take_part_in_a_block());
        await_the_cue(validator).unwrap();
        has_cue
    };
    assert!(has_cue_while_idle(0));
    assert!(has_cue_while_idle(5000), "it waits for slots that were never ordered");
}

#[test]
fn junk_behind_the_index_is_waited_for_only_until_the_newest_block_is_back() {
    let (history, role) = (clean(), Role::Downloads);
    let (machine, _) = aged(role, &history);
    let end = machine.disk.size("log/index").unwrap();
    machine.disk.write("log/index", end, &[0xa5; 5000]).unwrap();
    machine.files_in("blocks/").iter().for_each(|path| inflict(&machine, path, &Harm::Deleted));
    assert_eq!(machine.fsck().damaged_slots, []);
    drop(machine.open());
    let mut validator = Validator::start(&machine, &history, role, BLOCKS);
    (0..STEPS_TO_SCRUB).for_each(|_| validator.step());
    assert!(validator.gives_the_cue() && machine.fsck().is_clean(), "{:?}", machine.fsck());
    await_the_cue(validator).unwrap();
}

/// Lets the log grow by a block, and then puts back the files that `is_old`, but for the index. Its new
/// rows are garbled, and junk follows them if asked for. Returns the machine and how long the log was.
fn with_garbled_rows(history: &History, junk: usize, is_old: fn(&str) -> bool) -> (Machine, Slot) {
    let (machine, _) = aged(Role::Downloads, history);
    let old = machine.snapshot();
    let mut validator = Validator::start(&machine, history, Role::Downloads, BLOCKS);
    validator.take_part_in_a_block();
    let length = validator.store.log().len();
    drop(validator);
    let mut index = machine.disk.read("log/index", 0, usize::MAX).unwrap();
    index[old.disk.size("log/index").unwrap() as usize..].fill(0xa5);
    index.resize(index.len() + junk, 0xa5);
    for path in machine.files_in("").into_iter().filter(|path| is_old(path)) {
        let harm = old.disk.read(&path, 0, usize::MAX).map_or(Harm::Deleted, Harm::PutBack);
        inflict(&machine, &path, &harm);
    }
    inflict(&machine, "log/index", &Harm::PutBack(index));
    (machine, length)
}

#[test]
fn garbled_rows_of_ordered_slots_still_show_that_those_are_lost() {
    let is_old = |path: &str| path.starts_with("log/") || path.starts_with("losses/");
    let (machine, length) = with_garbled_rows(&clean(), 5000, is_old);
    for cut in 0.. {
        let machine = machine.snapshot();
        machine.disk.cut_power_after(cut);
        let is_done = machine.try_open().is_ok();
        machine.disk.power_cut();
        let (store, _) = machine.try_open().unwrap();
        assert!(store.log().len() < length);
        assert_eq!(store.must_retrieve_below(), length, "after a power cut at write {cut}");
        if is_done {
            break;
        }
    }
}

#[test]
fn so_they_do_if_the_block_of_those_slots_is_lost_too() {
    let is_old = |path: &str| ["log/", "losses/", "blocks/"].iter().any(|it| path.starts_with(it));
    let (machine, length) = with_garbled_rows(&clean(), 0, is_old);
    assert_eq!(machine.try_open().unwrap().0.must_retrieve_below(), length);
}

/// Starts, meets the damage and restores, with power for so many `writes`. Says whether that was enough.
fn restores_within(writes: u64, machine: &Machine, history: &History, role: Role) -> bool {
    let end = machine.disk.changes() + writes;
    machine.disk.cut_power_after(writes);
    let Ok(mut validator) = Validator::try_start(machine, history, role, BLOCKS) else {
        return false;
    };
    for _ in 0..STEPS_TO_RESTORE {
        validator.maintain();
        if validator.try_restore().is_err() || machine.disk.changes() >= end {
            return false;
        } else if validator.gives_the_cue() {
            return true;
        }
    }
    panic!("it never gives the cue: {:?}", validator.store.health());
}

#[test]
fn a_power_cut_at_any_write_of_a_restoration_does_not_falsify_the_cue() {
    let (history, mut failures) = (partly_unclean(), Vec::new());
    for role in [Role::Thins, Role::OnlyVotes] {
        let (aged, _) = aged(role, &history);
        for folder in ["archive/", "chunks/", "log/", "losses/", "catalogue/"] {
            let harmed = aged.snapshot();
            aged.files_in(folder).iter().for_each(|path| inflict(&harmed, path, &Harm::Deleted));
            for cut in 0.. {
                let machine = harmed.snapshot();
                let is_done = restores_within(cut, &machine, &history, role);
                machine.disk.power_cut();
                if let Err(why) = await_the_cue(Validator::start(&machine, &history, role, BLOCKS))
                {
                    failures.push(format!("{role:?}, {folder}, write {cut}: {why}"));
                }
                if is_done {
                    break;
                }
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// Each of those files is flawless by itself, and together they agree.
pub fn put_back(machine: &Machine, backup: &Machine, folders: &[&str]) {
    let files = |of: &Machine| Vec::from_iter(folders.iter().flat_map(|it| of.files_in(it)));
    for path in BTreeSet::from_iter([files(machine), files(backup)].concat()) {
        let content = backup.disk.read(&path, 0, usize::MAX);
        inflict(machine, &path, &content.map_or(Harm::Deleted, Harm::PutBack));
    }
}

#[test]
fn a_catalogue_that_is_put_back_does_not_hide_what_the_archive_has_lost() {
    let (history, role) = (clean(), Role::OnlyVotes);
    let (machine, _) = aged(role, &history);
    let backup = machine.snapshot();
    let mut validator = Validator::start(&machine, &history, role, BLOCKS);
    (0..BLOCKS).for_each(|_| validator.take_part_in_a_block());
    drop(validator);
    for put_back_too in [&["catalogue/", "archive/"][..], &["archive/"]] {
        let machine = machine.snapshot();
        put_back(&machine, &backup, put_back_too);
        assert!(machine.fsck().has_losses(), "{put_back_too:?}");
        await_the_cue(Validator::start(&machine, &history, role, 2 * BLOCKS)).unwrap();
    }
}

/// An eviction that is tried again finds its pack in the catalogue, which the disk may not have yet.
#[test]
fn a_catalogue_that_is_put_back_hides_no_eviction_that_was_tried_twice() {
    let (history, role) = (clean(), Role::OnlyVotes);
    let (backup, _) = aged(role, &history);
    let spill = |failing_sync: Option<u64>| {
        let machine = backup.snapshot();
        let mut validator = Validator::start(&machine, &history, role, BLOCKS);
        let (syncs, mut decided) = (machine.disk.syncs(), BLOCKS);
        failing_sync.inspect(|good| machine.disk.fail_sync_after(*good));
        while machine.files_in("archive/spilled") == backup.files_in("archive/spilled") {
            validator.take_part_in_a_block();
            decided += 1;
        }
        let syncs = machine.disk.syncs() - syncs;
        validator.step();
        drop(validator);
        (machine, syncs, decided)
    };
    for failing_sync in 0..spill(None).1 {
        let (machine, _, decided) = spill(Some(failing_sync));
        put_back(&machine, &backup, &["catalogue/", "archive/"]);
        let validator = Validator::start(&machine, &history, role, decided);
        assert_eq!(await_the_cue(validator), Ok(()), "sync {failing_sync} failed");
    }
}
