//! Files of `chunks/` from another disk are flawless by themselves, and are a loss all the same (rule S5).

use tidelog_core::{Encoding, ValidatorId};
use tidelog_store::{Maintenance, MemoryDisk, Settings};

use crate::{
    cue::{STEPS_TO_SCRUB, await_the_cue, put_back},
    history::{History, record, settings, thresholds, vote},
    machine::Machine,
    validator::{Role, Validator},
};

/// The other disk lives longer, so none of its segments is shorter than the journal says.
const LONG_LIFE: usize = 56;
const SHORT_LIFE: usize = 20;
const ROLE: Role = Role::OnlyVotes;

fn history() -> History {
    History::of(LONG_LIFE + SHORT_LIFE, 300)
}

/// Takes part in so many `blocks`, after the first `decided`.
fn live(machine: &Machine, history: &History, decided: usize, blocks: usize) {
    live_as(ROLE, machine, history, decided, blocks);
}

/// One that downloads spills nothing, so that its manifest names no catalogue that would give it away.
fn live_as(role: Role, machine: &Machine, history: &History, decided: usize, blocks: usize) {
    let mut validator = Validator::start(machine, history, role, decided);
    (0..blocks).for_each(|_| validator.take_part_in_a_block());
    await_the_cue(validator).unwrap();
}

/// The disk is replaced, and later gets `files` from a backup of the one before.
fn put_back_from_an_earlier_disk(segment_bytes: u32, files: &str) -> Result<(), String> {
    let (history, settings) = (history(), Settings { segment_bytes, ..settings() });
    let (earlier, machine) = (Machine::new(settings), Machine::with(MemoryDisk::new(0), settings));
    live(&earlier, &history, 0, LONG_LIFE);
    live(&machine, &history, LONG_LIFE, SHORT_LIFE);
    put_back(&machine, &earlier, &[files]);
    let validator = Validator::start(&machine, &history, ROLE, LONG_LIFE + SHORT_LIFE);
    validator.first_unserved();
    await_the_cue(validator)
}

#[test]
fn the_chunks_of_an_earlier_disk_do_not_pass_for_those_of_its_successor() {
    put_back_from_an_earlier_disk(1_000_000, "chunks/").unwrap();
}

#[test]
fn nor_does_one_closed_segment_of_an_earlier_disk() {
    put_back_from_an_earlier_disk(2000, "chunks/0000000001").unwrap();
}

/// The disk of validator 3, which has voted for the same batches in the same order.
fn peer(settings: Settings, blocks: usize) -> Machine {
    let (me, mut history) = (ValidatorId(3), history());
    for batch in &mut history.slots {
        let voted = Encoding::of(thresholds(), &batch.bytes).chunk(me);
        (batch.row_path, batch.chunk) = (voted.row_path.clone(), voted.without_row_path());
    }
    let machine = Machine::new(Settings { me: me.into(), ..settings });
    let mut validator = Validator::start(&machine, &history, Role::Downloads, 0);
    (0..blocks).for_each(|_| validator.take_part_in_a_block());
    drop(validator);
    machine
}

#[test]
fn nor_do_the_chunks_of_another_validator() {
    let (history, peer) = (history(), peer(settings(), SHORT_LIFE));
    for files in ["chunks/", "chunks/0000000001"] {
        let machine = Machine::new(settings());
        live(&machine, &history, 0, SHORT_LIFE);
        put_back(&machine, &peer, &[files]);
        assert_eq!(await_the_cue(Validator::start(&machine, &history, ROLE, SHORT_LIFE)), Ok(()));
    }
}

/// Evictions write nothing to the journal, so the validator's own chunk store can be as far ahead of it.
#[test]
fn nor_does_a_chunk_store_that_has_evicted_every_segment_that_the_journal_knows() {
    let (history, settings) = (history(), Settings { chunk_budget: 64_000, ..settings() });
    let (machine, peer) = (Machine::new(settings), peer(settings, LONG_LIFE));
    live(&machine, &history, 0, 3);
    let last = machine.files_in("chunks/0").pop().unwrap();
    assert!(peer.files_in("chunks/0")[0] > last);
    put_back(&machine, &peer, &["chunks/"]);
    assert_eq!(machine.open().chunk_losses(), 1);
}

#[test]
fn nor_does_such_a_chunk_store_of_another_log() {
    let settings = Settings { chunk_budget: 64_000, ..settings() };
    let (machine, other) = (Machine::new(settings), Machine::new(settings));
    live(&machine, &history(), 0, 3);
    live_as(Role::Downloads, &other, &History::of(LONG_LIFE, 400), 0, LONG_LIFE);
    put_back(&machine, &other, &["chunks/"]);
    assert_eq!(machine.open().chunk_losses(), 1);
}

#[test]
fn another_validators_chunks_that_are_copied_in_while_it_runs_are_found_by_the_scrub() {
    let (history, machine) = (history(), Machine::new(settings()));
    live(&machine, &history, 0, SHORT_LIFE);
    let mut validator = Validator::start(&machine, &history, ROLE, SHORT_LIFE);
    put_back(&machine, &peer(settings(), SHORT_LIFE), &["chunks/0000000001"]);
    (0..STEPS_TO_SCRUB).for_each(|_| validator.step());
    assert_eq!(await_the_cue(validator), Ok(()));
}

#[test]
fn another_validators_chunks_are_not_served_after_a_second_start_either() {
    let (history, machine) = (history(), Machine::new(settings()));
    live(&machine, &history, 0, SHORT_LIFE);
    put_back(&machine, &peer(settings(), SHORT_LIFE), &["chunks/"]);
    let validator = Validator::start(&machine, &history, ROLE, SHORT_LIFE).restart();
    assert_eq!(await_the_cue(validator), Ok(()));
}

/// The backup was started, and its original had gone on to fill the same segment with other chunks.
#[test]
fn a_segment_that_only_begins_like_its_own_is_a_loss() {
    let (history, original) = (history(), Machine::new(settings()));
    let cast = |machine: &Machine, slots: &[usize]| {
        let mut commit = vote(&Vec::from_iter(slots.iter().map(|it| history.slots[*it].clone())));
        commit.put_record("votes", format!("{slots:?}"));
        machine.open().commit(&commit).unwrap();
    };
    cast(&original, &[0]);
    let backup = original.snapshot();
    cast(&original, &[1, 2]);
    cast(&backup, &[3]);
    put_back(&backup, &original, &["chunks/"]);
    assert_eq!(backup.open().chunk_losses(), 1);
}

/// It would have a start take segments for evicted whose chunks are nowhere else.
#[test]
fn so_is_a_manifest_that_begins_later_than_its_own() {
    let (history, earlier) =
        (history(), Machine::new(Settings { chunk_budget: 64_000, ..settings() }));
    live_as(Role::Downloads, &earlier, &history, 0, LONG_LIFE);
    // With a larger budget it has as many segments, and has evicted none. Its first holds other chunks.
    let machine = Machine::new(settings());
    let mut validator = Validator::start(&machine, &history, ROLE, 1);
    while machine.files_in("chunks/0").pop() < earlier.files_in("chunks/0").pop() {
        validator.take_part_in_a_block();
    }
    drop(validator);
    assert!(machine.files_in("chunks/0")[0] < earlier.files_in("chunks/0")[0]);
    put_back(&machine, &earlier, &["chunks/manifest"]);
    assert_eq!(machine.fsck().damaged_files, ["chunks/manifest"]);
    assert!(machine.open().chunk_losses() > 0);
}

#[test]
fn a_store_may_evict_everything_as_of_a_block_that_a_kill_kept_out_of_the_journal() {
    let (history, mut machine) = (history(), Machine::new(settings()));
    let store = machine.open();
    for batch in history.slots.chunks(1).skip(20).take(100) {
        store.commit(&vote(batch)).unwrap();
    }
    store.commit(&record("votes", "many")).unwrap();
    store.blocks().backfill(&history.blocks[1..2]).unwrap();
    drop(store);

    let last = machine.files_in("chunks/0").pop();
    machine.settings.chunk_budget = 16_000;
    let store = machine.open();
    for _ in 0..1000 {
        if machine.files_in("chunks/0").first() > last.as_ref() {
            break;
        }
        store.maintain(Maintenance::Chunks).unwrap();
    }
    assert!(machine.files_in("chunks/0").first() > last.as_ref());
    assert_eq!(machine.snapshot().open().chunk_losses(), 0);
}

#[test]
fn its_own_segment_may_grow_and_be_evicted_between_two_writes_to_the_journal() {
    let (history, settings) = (history(), Settings { chunk_budget: 64_000, ..settings() });
    let machine = Machine::new(settings);
    let store = machine.open();
    let mut votes = history.slots.chunks(1).map(vote);
    store.commit(&votes.next().unwrap()).unwrap();
    store.commit(&record("votes", "one")).unwrap();
    while machine.files_in("chunks/0")[0] == "chunks/0000000000" {
        store.commit(&votes.next().unwrap()).unwrap();
        store.maintain(Maintenance::Chunks).unwrap();
    }
    assert_eq!(machine.files_in("chunks/0")[0], "chunks/0000000001");
    assert_eq!(machine.snapshot().open().chunk_losses(), 0);
    store.commit(&record("votes", "many")).unwrap();
    assert_eq!(machine.snapshot().open().chunk_losses(), 0);
}
