//! What a store knows of the slots that earlier programs may have released (rule H11).

use tidelog_core::{BlockNumber, Checkpoint, Digest, Slot};
use tidelog_store::{Disk, Settings, Store};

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
fn after_a_loss_the_log_must_reach_that_end_unless_a_release_came_later() {
    for (lost_below, must_reach) in [(60, 0), (65, 65), (100, 70)] {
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
