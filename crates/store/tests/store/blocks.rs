//! The block store: fast-forwards, gaps, and finding a slot's block.

use std::sync::Arc;

use tidelog_core::{BlockNumber, FullBlock, Slot};

use crate::{
    history::{History, decide, settings},
    machine::Machine,
};

#[test]
fn a_fast_forward_leaves_a_gap_until_it_is_backfilled() {
    let (machine, history) = (Machine::new(settings()), History::of(30, 50));
    let store = machine.open();
    for number in [1, 2, 20, 30] {
        store.commit(&decide(&history.blocks[number])).unwrap();
    }
    assert_eq!(store.blocks().first_gap(), Some(BlockNumber(3)..BlockNumber(20)));

    store.blocks().backfill(&history.blocks[3..20]).unwrap();
    let store = machine.open();
    assert_eq!(store.blocks().first_gap(), Some(BlockNumber(21)..BlockNumber(30)));
    assert_eq!(store.blocks().newest().unwrap().as_ref(), history.blocks.last());

    store.blocks().backfill(&history.blocks[21..]).unwrap();
    assert_eq!(store.blocks().first_gap(), None);
}

#[test]
fn a_slot_leads_to_its_block_past_gaps_and_empty_blocks() {
    let mut history = History::new();
    for number in 0..90 {
        let batches: Vec<_> = (0..number % 3).map(|lane| history.disperse(lane, 50)).collect();
        history.order(&batches);
    }
    let is_held = |full: &&Arc<FullBlock>| full.block.number.0 % 16 < 11;
    let machine = Machine::new(settings());
    let held: Vec<_> = history.blocks.iter().filter(is_held).cloned().collect();
    machine.open().blocks().backfill(&held).unwrap();

    for slot in (0..95).map(Slot) {
        let expected = held.iter().find(|full| full.block.contains(slot));
        assert_eq!(machine.open().blocks().containing(slot).unwrap().as_ref(), expected);
    }
}

#[test]
fn a_damaged_block_becomes_a_gap_when_it_is_read() {
    let (machine, history) = (Machine::new(settings()), History::of(30, 50));
    let store = machine.open();
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    machine.corrupt("blocks", &history.blocks[4].block.slots_root.0);

    assert_eq!(store.blocks().get(BlockNumber(4)).unwrap(), None);
    assert_eq!(store.blocks().first_gap(), Some(BlockNumber(4)..BlockNumber(5)));
    store.blocks().backfill(&history.blocks[4..5]).unwrap();
    assert_eq!(
        machine.open().blocks().get(BlockNumber(4)).unwrap().as_ref(),
        Some(&history.blocks[4])
    );
}

#[test]
fn a_block_gains_the_proof_of_its_decision_and_never_loses_it() {
    let (machine, history) = (Machine::new(settings()), History::of(1, 50));
    let bare = &history.blocks[1];
    let proven = Arc::new(FullBlock { decision: "a finish".into(), ..FullBlock::clone(bare) });
    let store = machine.open();
    for block in [bare, &proven, bare] {
        store.commit(&decide(block)).unwrap();
    }
    assert_eq!(store.blocks().newest().unwrap(), Some(proven.clone()));
    assert_eq!(machine.open().blocks().newest().unwrap(), Some(proven));
}

#[test]
fn a_segment_that_cannot_be_followed_to_its_end_is_set_aside_before_it_is_cut() {
    let (machine, history) = (Machine::new(settings()), History::of(2, 50));
    machine.open().blocks().backfill(&history.blocks[1..]).unwrap();
    // Both heads of the first frame.
    [40, 52].iter().for_each(|byte| machine.disk.flip_bit("blocks/0000000000", byte * 8));
    let size = machine.bytes_in("blocks/0");

    assert_eq!(machine.open().blocks().newest().unwrap(), None);
    assert_eq!(machine.bytes_in("set-aside/blocks"), size);
}

/// Whoever serves or restores old slots finds their blocks one after the other.
#[test]
fn going_through_the_slots_in_order_takes_a_few_reads_a_block_however_many_there_are() {
    let (machine, history) = (Machine::new(settings()), History::of(4000, 10));
    machine.open().blocks().backfill(&history.blocks[1..]).unwrap();
    let store = machine.open();
    let before = machine.disk.reads();
    for slot in (2000..4000).map(Slot) {
        assert!(store.blocks().containing(slot).unwrap().is_some_and(|it| it.block.contains(slot)));
    }
    let reads = machine.disk.reads() - before;
    assert!(reads < 4000, "1,000 blocks took {reads} reads");
}
