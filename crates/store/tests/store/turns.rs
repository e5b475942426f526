//! A bucket behind a link that the validator's peers need too.

use tidelog_core::Slot;
use tidelog_store::{Disk, Maintenance, Retention, Settings, Store, Turns};

use crate::{
    adoption::lose_all_but_the_archive,
    history::{History, settings},
    machine::Machine,
    validator::{Role, Validator},
    whole_log::thinned,
};

/// A turn that is good for so many reads.
struct Reads(u32);

impl Turns for Reads {
    fn is_open(&self) -> bool {
        self.0 > 0
    }

    fn take(&mut self, read: &mut dyn FnMut()) {
        self.0 -= 1;
        read();
    }
}

fn step(store: &Store, reads: u32) {
    let in_turns = |kind| store.maintain_in_turns(kind, &mut Reads(reads)).unwrap();
    while in_turns(Maintenance::Scrub)
        | in_turns(Maintenance::Archive)
        | store.maintain(Maintenance::UnreadablePacks).unwrap()
    {}
}

fn with_a_bucket() -> (Machine, History) {
    let (machine, history) = thinned(Retention::Thin);
    machine.archive.set_remote();
    (machine, history)
}

#[test]
fn the_scrub_reads_a_bucket_only_in_its_turns_and_skips_nothing() {
    let (machine, history) = with_a_bucket();
    machine.corrupt("archive/log", &history.slots[0].chunk.data);
    let store = machine.open();
    step(&store, 0);
    let calls = machine.archive.calls();
    (0..50).for_each(|_| step(&store, 0));
    assert_eq!(machine.archive.calls(), calls);
    assert!(store.health().is_in_first_pass && store.log().first_damaged().is_none());

    // The oldest slot comes last, and its loss begins a search, which takes turns too.
    let is_found = |_| {
        assert!(store.health().is_in_first_pass);
        step(&store, 1);
        store.log().first_damaged().is_some()
    };
    assert!((0..110).any(is_found));
    store.log().repair(&[history.entry(0)]).unwrap();
    (0..50).for_each(|_| step(&store, 0));
    assert!(store.health().is_searching);
    (0..220).for_each(|_| step(&store, 1));
    assert!(!store.health().is_searching && !store.health().is_in_first_pass);
}

#[test]
fn an_archive_in_a_folder_waits_for_no_turn() {
    let store = thinned(Retention::Thin).0.open();
    (0..20).for_each(|_| step(&store, 0));
    assert!(!store.health().is_in_first_pass);
}

#[test]
fn a_pack_that_is_gone_is_missed_without_a_turn() {
    let (machine, _) = with_a_bucket();
    machine.disk.remove(&machine.files_in("archive/log")[0]).unwrap();
    let store = machine.open();
    step(&store, 0);
    assert!(store.log().first_damaged().is_some());
}

#[test]
fn spilled_chunks_do_not_wait_for_the_pass_over_the_thinned_log() {
    let machine = with_spilled_chunks_too();
    machine.archive.set_remote();
    let spilled = machine.files_in("archive/spilled");
    let pack = &spilled[spilled.len() - 2];
    machine.disk.flip_bit(pack, 8 * (machine.disk.size(pack).unwrap() - 1));
    let store = machine.open();
    assert!(store.log().thinned_below() > Slot(20));
    (0..10).for_each(|_| step(&store, 1));
    assert!(store.health().lost_shares > 0);
}

/// The machine of a validator that has thinned its log, and has only voted since.
fn with_spilled_chunks_too() -> Machine {
    let history = History::of(100, 1000);
    let machine =
        Machine::new(Settings { chunk_budget: 64_000, log_budget: Some(12_000), ..settings() });
    for (role, blocks) in [(Role::Thins, 0..30), (Role::OnlyVotes, 30..100)] {
        let mut validator = Validator::start(&machine, &history, role, blocks.start);
        blocks.for_each(|_| validator.take_part_in_a_block());
    }
    machine
}

#[test]
fn adoption_waits_for_a_turn_only_while_retrieval_has_something_to_download() {
    let (machine, history) = with_a_bucket();
    let end = machine.open().log().thinned_below();
    lose_all_but_the_archive(&machine);
    let packs = machine.files_in("archive/log");
    packs[..packs.len() / 2].iter().for_each(|pack| machine.disk.remove(pack).unwrap());
    let store = machine.open();
    // It passes over the first slots, and then lacks the blocks to tell about the next.
    store.blocks().backfill(&history.blocks[1..5]).unwrap();
    step(&store, 0);
    let passed = store.log().download_end().unwrap();
    assert!(passed > store.log().len());

    store.blocks().backfill(&history.blocks[5..]).unwrap();
    step(&store, 0);
    assert_eq!(store.log().download_end(), Some(passed));
    store.log().append(&history.entries(0..passed.0)).unwrap();
    step(&store, 0);
    let first_kept = store.log().download_end().unwrap();
    assert!(first_kept > passed);
    store.log().append(&history.entries(passed.0..first_kept.0)).unwrap();
    step(&store, 0);
    assert_eq!(store.log().len(), end);
}
