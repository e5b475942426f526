//! Power cuts, failed syncs and a full disk lose no key that was shown, and pay none twice.

use std::sync::Arc;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tidelog_gateway::Error;
use tidelog_gateway::folder::Evidence;
use tidelog_store::MemoryDisk;

use crate::fixture::*;

/// What applications have been told: the keys below `pending` are at least that, and those below `saved` are saved.
#[derive(Default)]
struct Told {
    pending: u32,
    saved: u32,
}

/// Opens the folder, checks it against what was told, and pays keys up to `end`.
fn run(disk: &Arc<MemoryDisk>, log: &mut Log, told: &mut Told, end: u32) -> Result<(), Error> {
    let mut gateway = Gateway::open(disk, SMALL)?;
    for key in 0..told.pending {
        let is_pending =
            key >= told.saved && gateway.payer.pending().number_of(hash(key)).is_some();
        let position = gateway.position(key)?;
        assert!(
            is_pending || (position.is_some() && position.as_ref() == log.positions.get(&key)),
            "key {key}"
        );
    }
    gateway.finish(log)?;
    while told.pending < end {
        gateway.take(told.pending..told.pending + 500, 100)?;
        told.pending += 500;
        gateway.finish(log)?;
        told.saved = told.pending;
    }
    for key in (0..end).step_by(250) {
        let record = gateway.folder.get(hash(key))?.unwrap();
        assert!(Evidence::new(disk.clone()).read(&record)?.1.is_some(), "{key} lacks its batch");
    }
    gateway.check(log)
}

/// No fault may leave a torn run that is found only when it is read, since that halts the gateway.
fn run_to_the_end(disk: &Arc<MemoryDisk>, log: &mut Log, told: &mut Told, end: u32) {
    run(disk, log, told, end).unwrap();
    assert_eq!(log.downloads, 0, "a lone gateway knows its own batches");
}

#[test]
fn the_power_can_be_cut_at_any_write() {
    const KEYS: u32 = 3000;
    let whole = memory(0);
    run(&whole, &mut Log::new(), &mut Told::default(), KEYS).unwrap();
    assert!(whole.files().contains_key("keys/0000000000-0000000004"), "it merges nothing");
    for changes in 0..whole.changes() {
        let (disk, mut log, mut told) = (memory(changes), Log::new(), Told::default());
        disk.cut_power_after(changes);
        run(&disk, &mut log, &mut told, KEYS).unwrap_err();
        disk.power_cut();
        run_to_the_end(&disk, &mut log, &mut told, KEYS);
    }
}

#[test]
fn power_cuts_failed_syncs_and_a_full_disk_can_follow_each_other() {
    for seed in 0..40 {
        println!("seed {seed}");
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (disk, mut log, mut told) = (memory(seed), Log::new(), Told::default());
        for _ in 0..15 {
            let fault = random.random_range(0..4);
            match fault {
                0 => disk.cut_power_after(random.random_range(0..60)),
                1 => disk.fail_sync_after(random.random_range(0..20)),
                2 => disk.set_full(true),
                _ => disk.fail_writes(
                    ["keys", "links", "batches", "journal"].choose(&mut random).copied(),
                ),
            }
            let end = told.pending + 1000;
            let _ = run(&disk, &mut log, &mut told, end);
            disk.set_full(false);
            disk.fail_writes(None);
            disk.fail_sync_after(u32::MAX.into());
            if fault == 0 || random.random_bool(0.3) {
                disk.power_cut();
            }
        }
        let end = told.pending + 500;
        run_to_the_end(&disk, &mut log, &mut told, end);
    }
}

#[test]
fn conditional_keys_behind_another_copys_conflict_are_not_paid_wherever_the_power_is_cut() {
    for changes in 0.. {
        let (disk, mut log) = (memory(changes), Log::new());
        let mut gateway = Gateway::open(&disk, SMALL).unwrap();
        gateway.finish(&mut log).unwrap();
        gateway.is_in_order = true;
        gateway.take(0..5, 100).unwrap();
        gateway.is_in_order = false;
        gateway.take([5], 100).unwrap();
        let mut rival = Gateway::open(&memory(0), SMALL).unwrap();
        rival.pay(&mut log, 0..1, 100).unwrap();
        rival.pay(&mut log, 2..3, 99).unwrap();

        disk.cut_power_after(changes);
        let has_lasted = gateway.finish(&mut log).is_ok();
        drop(gateway);
        disk.power_cut();
        Gateway::open(&disk, SMALL).unwrap().finish(&mut log).unwrap();
        assert_eq!(Vec::from_iter(log.positions.into_keys()), [0, 1, 2, 5], "after {changes}");
        if has_lasted {
            break;
        }
    }
}

#[test]
fn what_a_kill_and_then_a_failed_sync_leave_in_the_cache_is_not_taken_for_durable() {
    let whole = memory(0);
    run(&whole, &mut Log::new(), &mut Told::default(), 500).unwrap();
    for changes in 0..whole.changes() {
        for good_syncs in 0..4 {
            let (disk, mut log, mut told) = (memory(changes), Log::new(), Told::default());
            // A kill ends all writing as a power cut does, but the cache outlives it.
            disk.cut_power_after(changes);
            run(&disk, &mut log, &mut told, 500).unwrap_err();
            disk.cut_power_after(u32::MAX.into());
            disk.fail_sync_after(good_syncs);
            drop(Gateway::open(&disk, SMALL));
            disk.fail_sync_after(u32::MAX.into());
            run_to_the_end(&disk, &mut log, &mut told, 500);
            disk.power_cut();
            run_to_the_end(&disk, &mut log, &mut told, 500);
        }
    }
}

#[test]
fn a_folder_whose_disk_others_have_filled_frees_itself_wherever_it_was_stopped() {
    for changes in 0..60 {
        let (disk, mut log) = used();
        disk.cut_power_after(changes);
        drop(Gateway::open(&disk, SMALL).and_then(|mut it| it.pay(&mut log, 3000..4000, 100)));
        disk.power_cut();
        disk.leave_room(0);
        // Each try that fails halts the gateway for a moment.
        let mut open = || Gateway::open(&disk, SMALL)?.pay(&mut log, 3000..3010, 100);
        (0..10).find_map(|_| open().ok()).unwrap_or_else(|| panic!("{changes}: {:?}", open()));
    }
}
