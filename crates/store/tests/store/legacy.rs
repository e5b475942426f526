//! What a store knows of the slots that earlier programs may have released (rule H11).

use tidelog_core::{BlockNumber, FullBlock, Slot};
use tidelog_store::{Disk, Judged, Settings, Store};

use crate::{
    history::{History, decide, settings, vote},
    machine::{Machine, tidy},
};

const RELEASED: Slot = Slot(60);

/// A validator that has voted for 100 slots and retrieved 70, as 190bdfcc has left it.
fn upgraded() -> (Machine, Store) {
    let machine = Machine::new(Settings { chunk_budget: 32_000, ..settings() });
    let (store, history) = (machine.open(), History::partly_unclean(50, 300));
    for (full, batches) in history.blocks[1..].iter().zip(history.slots.chunks(2)) {
        store.commit(&vote(batches)).unwrap();
        store.commit(&decide(full)).unwrap();
        tidy(&store).unwrap();
    }
    store.log().append(&history.entries(0..70)).unwrap();
    store.imitate_190bdfcc(RELEASED).unwrap();
    drop(store);
    let store = machine.open();
    (machine, store)
}

#[test]
fn released_chunks_are_not_missed_even_if_the_acks_are_lost() {
    let (machine, store) = upgraded();
    tidy(&store).unwrap();
    drop(store);
    machine.disk.remove("release").unwrap();
    machine.disk.remove(&machine.files_in("archive/spilled/")[0]).unwrap();
    assert!(machine.fsck().is_clean() && machine.open().released() == RELEASED);
}

/// A new disk that only votes, and has the blocks of 100 slots. Those from the slot `cut_over` on
/// have a table of accounts.
fn new_disk(cut_over: Slot) -> (Machine, Store, History) {
    let (machine, history) = (Machine::new(settings()), History::partly_unclean(50, 300));
    let (store, mut parent) = (machine.open(), history.blocks[0].block.hash());
    store.set_vote_only(true);
    for full in &history.blocks[1..] {
        let mut full = FullBlock::clone(full);
        full.block.parent = parent;
        full.block.accounts_root =
            (full.block.first_slot >= cut_over).then(|| full.accounts.root());
        parent = full.block.hash();
        store.commit(&decide(&full.into())).unwrap();
    }
    store.owe_shares_up_to(BlockNumber(50), Slot(100));
    tidy(&store).unwrap();
    (machine, store, history)
}

#[test]
fn no_legacy_slot_is_forgiven_before_the_log_has_it() {
    let (_, store, history) = new_disk(Slot(98));
    assert_eq!((store.health().lost_shares, store.must_retrieve_below()), (100, Slot(98)));
    store.log().append(&history.entries(0..98)).unwrap();
    tidy(&store).unwrap();
    assert_eq!(store.health().lost_shares, 2);
}

#[test]
fn no_slot_is_taken_for_a_legacy_one_before_the_blocks_show_their_end() {
    let (_, store, history) = new_disk(Slot(100));
    store.log().append(&history.entries(0..100)).unwrap();
    tidy(&store).unwrap();
    assert_eq!(store.legacy_end(), None);
    assert!(store.health().lost_shares > 0, "the unclean slots are still owed");
}

#[test]
fn no_slot_from_the_cut_over_on_is_downloaded_or_forgiven_as_a_legacy_one() {
    let (machine, store, history) = new_disk(Slot(40));
    assert_eq!(store.must_retrieve_below(), Slot(40));
    store.log().append(&history.entries(0..100)).unwrap();
    tidy(&store).unwrap();
    let is_unclean = |slot: &Slot| store.log().judged(*slot).unwrap() != Some(Judged::Clean);
    let unclean = Vec::from_iter((40..100).map(Slot).filter(is_unclean));
    assert!(!unclean.is_empty());
    assert_eq!(Vec::from_iter(store.wanted_shares().iter().map(|it| it.0)), unclean);
    drop(store);
    assert_eq!(machine.open().must_retrieve_below(), Slot(40));
}

#[test]
fn a_lost_pack_beyond_the_release_is_missed() {
    let (machine, store) = upgraded();
    let history = History::partly_unclean(100, 300);
    for (full, batches) in history.blocks[51..].iter().zip(history.slots[100..].chunks(2)) {
        store.commit(&vote(batches)).unwrap();
        store.commit(&decide(full)).unwrap();
        tidy(&store).unwrap();
    }
    drop(store);
    machine.disk.remove(machine.files_in("archive/spilled/").last().unwrap()).unwrap();
    let store = machine.open();
    tidy(&store).unwrap();
    assert!(store.health().lost_shares > 0);
}
