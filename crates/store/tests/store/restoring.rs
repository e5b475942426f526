//! After a loss of unknown slots, peers are asked only for what no store of the validator has (rule S7).

use tidelog_core::Slot;
use tidelog_store::{Disk, Settings, Share, Store};

use crate::{
    history::{History, ME, decide, record, settings, vote},
    machine::{Machine, fetch_shares, produce, tidy},
};

const SLOTS: u64 = 90;

/// A validator that has downloaded nothing, and has voted for two in three batches.
fn voter() -> (Machine, History) {
    let machine =
        Machine::new(Settings { chunk_budget: 10_000, segment_bytes: 1500, ..settings() });
    let (store, mut history) = (machine.open(), History::new());
    for slot in 0..SLOTS {
        let disperse = if slot % 10 == 4 { History::disperse_mended } else { History::disperse };
        let batch = [disperse(&mut history, 0, 400)];
        store.commit(&vote(&batch[..usize::from(slot % 3 > 0)])).unwrap();
        store.commit(&decide(&history.order(&batch))).unwrap();
        tidy(&store).unwrap();
    }
    (machine, history)
}

/// The store on a new disk, once ordering has told it how far the loss reaches.
fn on_a_new_disk(machine: &Machine, history: &History) -> Store {
    let lost = machine.disk.files().into_keys().filter(|path| !path.starts_with("archive/"));
    lost.for_each(|path| machine.disk.remove(&path).unwrap());
    let store = machine.open();
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    store.restore_to(Slot(SLOTS));
    store
}

fn assert_restored(store: &Store, history: &History) {
    assert_eq!((store.health().restore_to, store.health().lost_shares), (Slot(SLOTS), 0));
    for (slot, batch) in (0..).zip(&history.slots) {
        assert_eq!(produce(store, batch, slot).as_ref(), Some(&batch.chunk), "slot {slot}");
    }
}

#[test]
fn what_a_surviving_bucket_holds_is_neither_fetched_nor_uploaded_again() {
    let (machine, history) = voter();
    let objects = machine.files_in("archive/spilled");
    let store = on_a_new_disk(&machine, &history);
    let held = |slot: &u64| produce(&store, &history.slots[*slot as usize], *slot).is_some();
    let (held, lost): (Vec<_>, Vec<_>) = (0..SLOTS).partition(held);
    assert!(held.len() > 45, "{held:?}");

    tidy(&store).unwrap();
    assert_eq!(machine.files_in("archive/spilled"), objects);
    assert_eq!(fetch_shares(&store, &history), lost);
    assert_restored(&machine.open(), &history);

    // The objects that it has counted on are watched like its own.
    machine.disk.remove(&objects[0]).unwrap();
    assert!(!machine.fsck().lost_shares.is_empty());
}

#[test]
fn an_object_counts_only_once_it_is_read_and_verified() {
    let (machine, history) = voter();
    machine.corrupt("archive/spilled", &history.slots[1].chunk.data);
    let store = on_a_new_disk(&machine, &history);
    tidy(&store).unwrap();
    // These have good checksums: a false chunk, a false second path, and the chunk of another batch.
    let share =
        |slot: usize| Share::own(history.slots[slot].header, ME, history.slots[slot].chunk.clone());
    let mut forged = [(Slot(0), share(0)), (Slot(24), share(24)), (Slot(3), share(2))];
    forged[0].1.chunks[0].1.path.reverse();
    forged[1].1.chunks[0].1.row_path.reverse();
    store.restore(forged).unwrap();

    let store = on_a_new_disk(&machine, &history);
    let asked = fetch_shares(&store, &history);
    assert!([0, 1, 3, 24].iter().all(|slot| asked.contains(slot)), "{asked:?}");
    assert_restored(&store, &history);
}

#[test]
fn one_damaged_chunk_costs_no_other_that_it_has() {
    let (machine, history) = voter();
    machine.corrupt("chunks/0", &history.slots[SLOTS as usize - 1].chunk.data);
    let store = machine.open();
    assert!(store.chunk_losses() > 0);
    store.restore_to(Slot(SLOTS));
    let expected = Vec::from_iter((0..SLOTS).step_by(3).chain([SLOTS - 1]));
    assert_eq!(fetch_shares(&store, &history), expected);
    assert_restored(&store, &history);
}

#[test]
fn nothing_is_fetched_while_the_bucket_is_down() {
    let (machine, history) = voter();
    let store = on_a_new_disk(&machine, &history);
    machine.archive.set_down(true);
    assert!(fetch_shares(&store, &history).is_empty() && store.health().lost_shares == SLOTS);
    machine.archive.set_down(false);
    assert!(fetch_shares(&store, &history).len() < 45);
    assert_restored(&store, &history);
}

#[test]
fn a_power_cut_at_any_write_leaves_each_share_either_kept_or_owed() {
    let (sound, history) = voter();
    drop(on_a_new_disk(&sound, &history));
    for cut in 0.. {
        let machine = sound.snapshot();
        let store = machine.open();
        store.restore_to(Slot(SLOTS));
        machine.disk.cut_power_after(cut);
        let is_done = tidy(&store)
            .and_then(|()| store.restore_from(&history.entries(0..SLOTS)))
            .and_then(|()| tidy(&store))
            .is_ok_and(|()| store.health().lost_shares == 0);
        machine.disk.power_cut();

        let store = machine.open();
        store.restore_to(Slot(SLOTS));
        let asked = fetch_shares(&store, &history);
        assert_restored(&store, &history);
        if is_done {
            return assert_eq!(asked, [0; 0]);
        }
    }
}

#[test]
fn a_lost_log_is_made_up_for_by_shares_and_only_once() {
    let (machine, mut history) = voter();
    let store = machine.open();
    store.log().append(&history.entries(0..SLOTS)).unwrap();
    store.commit(&record("vote", "yes")).unwrap();
    tidy(&store).unwrap();
    machine.files_in("log/").iter().for_each(|path| machine.disk.remove(path).unwrap());

    let store = machine.open();
    assert!(fetch_shares(&store, &history).starts_with(&[0, 1, 2]));
    assert!((0..).zip(&history.slots).all(|(slot, batch)| produce(&store, batch, slot).is_some()));
    let later = history.disperse(0, 400);
    store.commit(&decide(&history.order(&[later]))).unwrap();
    store.commit(&record("vote", "no")).unwrap();
    assert_eq!(machine.open().health().lost_slots(Slot(0)), 0);
}
