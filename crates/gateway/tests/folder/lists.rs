//! A key of a list is paid only after its own predecessors, and is withdrawn only for their sake.

use std::sync::Arc;

use tidelog_store::MemoryDisk;

use crate::fixture::*;

/// A gateway at which these `lists` are pending.
fn with_lists(disk: &Arc<MemoryDisk>, log: &mut Log, lists: &[&[u32]]) -> Gateway {
    let mut gateway = Gateway::open(disk, SMALL).unwrap();
    gateway.finish(log).unwrap();
    gateway.is_in_order = true;
    for list in lists {
        gateway.predecessors.clear();
        list.iter().for_each(|key| gateway.take([*key], 100).unwrap());
    }
    gateway
}

#[test]
fn a_conflict_withdraws_all_behind_it_in_its_list_and_nothing_of_another() {
    for changes in 0.. {
        let (disk, mut log) = (memory(changes), Log::new());
        let mut gateway = with_lists(&disk, &mut log, &[&[0], &[10, 11, 12], &[20, 21, 22]]);
        let mut rival = Gateway::open(&memory(0), SMALL).unwrap();
        // The direct predecessor of 12 is settled as the list has it, before the first place is lost.
        for (key, bytes) in [(11, 100), (0, 99), (10, 99)] {
            rival.pay(&mut log, key..key + 1, bytes).unwrap();
        }

        disk.cut_power_after(changes);
        let has_lasted = gateway.finish(&mut log).is_ok();
        drop(gateway);
        disk.power_cut();
        Gateway::open(&disk, SMALL).unwrap().finish(&mut log).unwrap();
        let paid = Vec::from_iter(log.positions.into_keys());
        assert_eq!(paid, [0, 10, 11, 20, 21, 22], "after {changes}");
        if has_lasted {
            break;
        }
    }
}

#[test]
fn no_flipped_bit_in_the_journal_costs_a_payment_or_a_cancellation() {
    let (whole, mut log) = (memory(0), Log::new());
    let mut gateway = with_lists(&whole, &mut log, &[&[0, 1, 2], &[3]]);
    gateway.cancel(1).unwrap();
    let requests = |it: &Gateway| Vec::from_iter(it.payer.pending().iter().map(|it| it.1.clone()));
    let (path, size) = whole.files().into_iter().find(|it| it.0.starts_with("journal")).unwrap();
    for bit in 0..8 * size {
        let disk = Arc::new(whole.snapshot());
        disk.flip_bit(&path, bit);
        assert_eq!(requests(&Gateway::open(&disk, SMALL).unwrap()), requests(&gateway), "{bit}");
    }
}

/// The entry of the cancellation is long, so that a power cut can tear it and leave the next one whole.
#[test]
fn a_power_cut_costs_no_synced_key_whatever_is_cancelled_behind_it() {
    for seed in 0..300 {
        let (disk, mut log) = (memory(seed), Log::new());
        let mut gateway = with_lists(&disk, &mut log, &[&[0, 1], &[2]]);
        gateway.is_in_order = false;
        gateway.payer.handle_cancellation(gateway.now, hash(2));
        gateway.take_unsynced([3], 20_000).unwrap();
        (4..7).for_each(|key| gateway.take_unsynced([key], 100).unwrap());
        disk.power_cut();
        let gateway = Gateway::open(&disk, SMALL).unwrap();
        let is_pending = |key| gateway.payer.pending().number_of(hash(key)).is_some();
        assert!((0..3).all(is_pending), "seed {seed}");
    }
}

/// An entry is lost that has noted a withdrawal or a cancellation, and later ones are not.
#[test]
fn no_damage_in_the_journal_revives_a_payment() {
    let (whole, mut log) = (memory(0), Log::new());
    let mut gateway = with_lists(&whole, &mut log, &[&[0], &[10, 11], &[20]]);
    Gateway::open(&memory(0), SMALL).unwrap().pay(&mut log, 10..11, 99).unwrap();
    gateway.is_mute = true;
    gateway.run_until(&mut log, |it| it.payer.pending().len() == 2).unwrap();
    gateway.cancel(20).unwrap();
    let (path, size) = whole.files().into_iter().find(|it| it.0.starts_with("journal")).unwrap();
    gateway.is_in_order = false;
    (30..33).for_each(|key| gateway.take([key], 100).unwrap());
    let mut losses = 0;
    for byte in (0..size - 40).step_by(7) {
        let disk = Arc::new(whole.snapshot());
        [byte, byte + 30].iter().for_each(|it| disk.flip_bit(&path, 8 * it));
        let gateway = Gateway::open(&disk, SMALL).unwrap();
        let pays = |key| gateway.payer.pending().iter().any(|it| *it.1 == request(key, 100));
        assert!(pays(32) && !pays(11) && !pays(20), "after damage at byte {byte}");
        losses += usize::from(!pays(0));
    }
    assert!(losses > 0, "all damage was repaired");
}

#[test]
fn no_damage_in_the_journal_leaves_a_gap_in_a_list() {
    let (whole, mut log, list) = (memory(0), Log::new(), [0, 1, 2, 3]);
    drop(with_lists(&whole, &mut log, &[&list]));
    let (path, size) = whole.files().into_iter().find(|it| it.0.starts_with("journal")).unwrap();
    let mut shortest = list.len();
    for byte in (0..size).step_by(7) {
        let (disk, mut log) = (Arc::new(whole.snapshot()), log.clone());
        (byte..size.min(byte + 64)).for_each(|it| disk.flip_bit(&path, 8 * it));
        Gateway::open(&disk, SMALL).unwrap().finish(&mut log).unwrap();
        let paid = Vec::from_iter(log.positions.into_keys());
        assert!(list.starts_with(&paid), "{paid:?} after damage at byte {byte}");
        shortest = shortest.min(paid.len());
    }
    assert_eq!(shortest, 0, "the first place was never hit");
}
