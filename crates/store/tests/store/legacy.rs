//! What a store knows of the slots that earlier programs may have released (rule H11).

use tidelog_core::{BlockNumber, Checkpoint, Digest, FullBlock, Slot};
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
    let checkpoint = Checkpoint { slots: RELEASED, root: Digest::ZERO };
    store.imitate_190bdfcc(Some((checkpoint, Vec::new()))).unwrap();
    drop(store);
    let store = machine.open();
    (machine, store)
}

#[test]
fn its_legacy_ends_with_the_log_that_it_had_once_ordering_knows_that_nothing_is_lost() {
    let (machine, store) = upgraded();
    assert_eq!((store.legacy_end(), store.released()), (None, RELEASED));
    store.log().append(&History::partly_unclean(50, 300).entries(70..80)).unwrap();
    store.owe_shares_up_to(BlockNumber(0), Slot(0));
    tidy(&store).unwrap();
    machine.disk.power_cut();
    assert_eq!(machine.open().legacy_end(), Some(Slot(70)));
}

#[test]
fn after_a_loss_the_log_must_reach_that_end_or_that_of_the_loss() {
    for (lost_below, must_reach) in [(60, 60), (65, 65), (100, 70)] {
        let (_, store) = upgraded();
        store.learn_legacy(Some(Slot(70)), Slot(0));
        store.owe_shares_up_to(BlockNumber(1), Slot(lost_below));
        assert_eq!(store.must_retrieve_below(), Slot(must_reach));
    }
}

#[test]
fn a_new_disk_that_has_heard_no_peer_takes_all_that_it_has_lost_for_legacy() {
    let store = Machine::new(settings()).open();
    store.owe_shares_up_to(BlockNumber(9), Slot(100));
    assert_eq!(store.must_retrieve_below(), Slot(100));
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

#[test]
fn a_confirmed_end_is_named_only_once_it_is_durable_and_nothing_lowers_it() {
    let (machine, store) = upgraded();
    store.confirm_legacy_end(Slot(90));
    assert_eq!(store.confirmed_legacy_end(), Slot(0));
    tidy(&store).unwrap();
    assert_eq!(store.confirmed_legacy_end(), Slot(90));

    machine.disk.power_cut();
    let store = machine.open();
    store.learn_legacy(Some(Slot(70)), Slot(0));
    store.owe_shares_up_to(BlockNumber(1), Slot(100));
    assert_eq!((store.legacy_end(), store.must_retrieve_below()), (Some(Slot(90)), Slot(90)));
}

const FALSE_RELEASE: Slot = Slot(1_000_000_000);

/// A new disk that only votes, has the blocks of 100 slots, and believes that far more are released. The blocks from
/// the slot `cut_over` on have a table of accounts.
fn misled(cut_over: Slot) -> (Machine, Store, History) {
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
    store.confirm_legacy_end(FALSE_RELEASE);
    store.learn_legacy(Some(FALSE_RELEASE), FALSE_RELEASE);
    store.owe_shares_up_to(BlockNumber(50), Slot(100));
    tidy(&store).unwrap();
    (machine, store, history)
}

#[test]
fn no_word_of_a_release_forgives_a_slot_before_the_log_has_it() {
    let (_, store, history) = misled(Slot(100));
    assert_eq!((store.health().lost_shares, store.must_retrieve_below()), (100, Slot(100)));
    store.log().append(&history.entries(0..100)).unwrap();
    tidy(&store).unwrap();
    assert_eq!(store.health().lost_shares, 0);
}

#[test]
fn no_slot_from_the_cut_over_on_is_downloaded_or_forgiven_as_a_legacy_one() {
    let (machine, store, history) = misled(Slot(40));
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
fn a_lost_pack_is_missed_whatever_peers_have_called_released() {
    let (machine, store) = upgraded();
    let history = History::partly_unclean(100, 300);
    for (full, batches) in history.blocks[51..].iter().zip(history.slots[100..].chunks(2)) {
        store.commit(&vote(batches)).unwrap();
        store.commit(&decide(full)).unwrap();
        tidy(&store).unwrap();
    }
    store.learn_legacy(Some(FALSE_RELEASE), FALSE_RELEASE);
    tidy(&store).unwrap();
    drop(store);
    machine.disk.remove(machine.files_in("archive/spilled/").last().unwrap()).unwrap();
    let store = machine.open();
    tidy(&store).unwrap();
    assert!(store.health().lost_shares > 0);
}
