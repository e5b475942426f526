//! The budget: batches go first, keys only when they are old enough, and otherwise the folder is full.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{Ack, Signature, ValidatorId};
use tidelog_gateway::folder::{Evidence, room_for};
use tidelog_store::MemoryDisk;

use crate::fixture::*;

fn bytes(disk: &MemoryDisk) -> u64 {
    disk.files().values().sum()
}

/// Pays 250 bytes under each new key until the folder is full, and returns how many that were.
fn fill(gateway: &mut Gateway, disk: &Arc<MemoryDisk>, log: &mut Log, most_bytes: u64) -> u32 {
    let mut keys = log.positions.len() as u32;
    while !gateway.folder.usage().is_full {
        gateway.pay(log, keys..keys + 250, 250).unwrap();
        assert!(bytes(disk) <= most_bytes);
        keys += 250;
    }
    keys
}

/// A day of 3,750 payments a second has 154 bytes a key in 50 GB. The test's proofs lack the acks of 43 validators,
/// which at 25 batches a second add 19 bytes a key.
#[test]
fn a_full_folder_has_every_key_in_135_bytes() {
    let (disk, mut log) = (memory(0), Log::new());
    let limits = Limits { disk_bytes: 20_000_000, ..SMALL };
    let mut gateway = Gateway::open(&disk, limits).unwrap();
    let keys = fill(&mut gateway, &disk, &mut log, limits.disk_bytes);
    println!("{} bytes a key", limits.disk_bytes / u64::from(keys));
    assert!(limits.disk_bytes / u64::from(keys) <= 135, "{keys} keys");
    gateway.check(&log).unwrap();

    let (reads, read_bytes) = (disk.reads(), disk.bytes_read());
    (keys..keys + 10_000).for_each(|key| assert_eq!(gateway.position(key).unwrap(), None));
    assert!(disk.reads() - reads < 10, "{} reads for new keys", disk.reads() - reads);
    Gateway::open(&disk, limits).unwrap();
    assert!(disk.bytes_read() - read_bytes < limits.disk_bytes / 5, "a start reads most of it");
}

#[test]
fn keys_age_only_while_it_runs_and_a_full_folder_then_has_room_unasked() {
    let (disk, mut log) = (memory(0), Log::new());
    fill(&mut Gateway::open(&disk, SMALL).unwrap(), &disk, &mut log, SMALL.disk_bytes);
    for is_full in [true, true, false] {
        let mut gateway = Gateway::open(&disk, SMALL).unwrap();
        gateway.check(&log).unwrap();
        gateway.wait(&mut log, HOUR * 2 / 5).unwrap();
        assert_eq!(gateway.folder.usage().is_full, is_full);
    }
}

#[test]
fn old_keys_are_forgotten_only_for_room_and_young_ones_never() {
    let (disk, mut log) = (memory(0), Log::new());
    let mut gateway = Gateway::open(&disk, SMALL).unwrap();
    for round in 0..100 {
        gateway.wait(&mut log, HOUR / 10).unwrap();
        gateway.pay(&mut log, round * 1000..(round + 1) * 1000, 20).unwrap();
        assert!(bytes(&disk) <= SMALL.disk_bytes && !gateway.folder.usage().is_full);
        if round % 7 == 0 {
            gateway = Gateway::open(&disk, SMALL).unwrap();
            assert!(gateway.payer.pending().is_empty(), "a forgotten key is pending again");
        }
        let oldest_kept = if round < 20 { 0 } else { (round - 10) * 1000 };
        assert!(gateway.position(oldest_kept).unwrap().is_some(), "round {round}");
    }
    assert_eq!(gateway.position(0).unwrap(), None);
}

#[test]
fn an_empty_folder_counts_the_age_that_keys_had_when_it_read_them() {
    let (mut log, roomy) = (Log::new(), Limits { disk_bytes: 1 << 30, ..SMALL });
    let mut first = Gateway::open(&memory(0), roomy).unwrap();
    for round in 0..200 {
        first.wait(&mut log, Duration::from_secs(15)).unwrap();
        first.pay(&mut log, round * 250..(round + 1) * 250, 1).unwrap();
    }
    let disk = memory(2);
    Gateway::open(&disk, Limits { disk_bytes: 8_000_000, ..SMALL })
        .unwrap()
        .finish(&mut log)
        .unwrap();
    let mut whole = Gateway::open(&disk, SMALL).unwrap();
    whole.check(&log).unwrap();
    assert!(whole.folder.usage().is_full);
    whole.wait(&mut log, HOUR * 2 / 3).unwrap();
    assert!(!whole.folder.usage().is_full && whole.position(150 * 250).unwrap().is_some());

    let disk = memory(1);
    let mut second = Gateway::open(&disk, SMALL).unwrap();
    // One that is too small from the start stops reading at its limit, and forgets nothing for that.
    second.run_until(&mut log, |it| it.now >= Duration::from_mins(5)).unwrap();
    assert!(second.folder.usage().is_full && second.position(0).unwrap().is_some());
    assert!(bytes(&disk) <= SMALL.disk_bytes, "it has {} bytes", bytes(&disk));
    second.wait(&mut log, HOUR * 7 / 12).unwrap();
    second.finish(&mut log).unwrap();
    assert!(!second.folder.usage().is_full);
    for (key, position) in log.positions.range(120 * 250..) {
        assert_eq!(second.position(*key).unwrap(), Some(*position));
    }
}

#[test]
fn a_disk_that_is_smaller_than_the_limit_is_never_filled() {
    let (disk, mut log) = (memory(0), Log::new());
    disk.leave_room(SMALL.disk_bytes);
    let mut gateway = Gateway::open(&disk, Limits { disk_bytes: 1 << 40, ..SMALL }).unwrap();
    assert!(fill(&mut gateway, &disk, &mut log, SMALL.disk_bytes) > 25_000);
    gateway.check(&log).unwrap();
}

#[test]
fn a_disk_with_a_gigabyte_of_room_is_measured_without_waiting_for_the_queued_writes() {
    let (disk, mut log) = (memory(0), Log::new());
    disk.leave_room(1_000_000_000);
    let mut gateway = Gateway::open(&disk, Limits { disk_bytes: 1 << 40, ..SMALL }).unwrap();
    gateway.pay(&mut log, 0..10, 250).unwrap();
    let (before, new, tip) = (bytes(&disk), request(10, 500_000), gateway.folder.tip().unwrap());
    let Gateway { folder, payer, now, .. } = &mut gateway;
    payer.handle_request(*now, &new, tip.hash);
    folder.take(&new, Vec::new());
    folder.commit(payer.running_time(), payer.pending()).unwrap();
    folder.make_room(payer.running_time(), payer.horizon()).unwrap();
    let foreseen = folder.usage();
    assert_eq!(bytes(&disk), before);

    folder.take_writes().unwrap().finish().unwrap();
    folder.make_room(payer.running_time(), payer.horizon()).unwrap();
    assert!(bytes(&disk) > before + 500_000);
    assert_eq!(folder.usage(), foreseen);
}

#[test]
fn a_standby_on_a_small_disk_stops_reading_before_a_batch_that_has_no_room() {
    let (disk, mut log, roomy) = (memory(0), Log::new(), Limits { disk_bytes: 1 << 40, ..SMALL });
    let mut writer = Gateway::open(&memory(1), roomy).unwrap();
    disk.leave_room(SMALL.disk_bytes);
    let mut standby = Gateway::open(&disk, roomy).unwrap();
    let mut keys = 0;
    while !standby.folder.usage().is_full {
        writer.pay(&mut log, keys..keys + 1000, 1).unwrap();
        writer.pay(&mut log, keys + 1000..keys + 1001, 900_000).unwrap();
        let has_read = |it: &Gateway| it.position(keys + 1000).unwrap().is_some();
        standby.run_until(&mut log, |it| has_read(it) || it.folder.usage().is_full).unwrap();
        keys += 1001;
    }
    assert!(keys > 25_000, "it is full after {keys} keys");
}

#[test]
fn a_standby_that_has_no_room_for_the_keys_of_a_batch_reads_on_once_older_ones_have_expired() {
    let (disk, mut log) = (memory(0), Log::new());
    disk.leave_room(SMALL.disk_bytes);
    let roomy = Limits { disk_bytes: 1 << 40, ..SMALL };
    let mut standby = Gateway::open(&disk, roomy).unwrap();
    standby.pay(&mut log, 0..25_000, 1).unwrap();
    log.repeat(100_000..120_000, true);
    standby.run_until(&mut log, |it| it.folder.usage().is_full).unwrap();
    assert_eq!(standby.position(100_000).unwrap(), None);
    standby.wait(&mut log, HOUR + HOUR / 10).unwrap();
    standby.pay(&mut log, 119_999..120_001, 1).unwrap();
}

#[test]
fn every_key_that_is_taken_has_its_room_whenever_it_is_settled_and_merges_run() {
    for seed in 0..24 {
        let (disk, mut log, mut random) =
            (memory(seed), Log::new(), ChaCha8Rng::seed_from_u64(seed));
        disk.leave_room(SMALL.disk_bytes);
        let keep = if seed % 2 == 0 { HOUR } else { Duration::ZERO };
        let mut gateway = Gateway::open(&disk, Limits { disk_bytes: 1 << 40, keep }).unwrap();
        gateway.finish(&mut log).unwrap();
        gateway.leaves_merges = true;
        let (mut planned, mut done, mut next) = (Vec::new(), Vec::new(), 0);
        while next < 60_000 && (!gateway.folder.usage().is_full || gateway.folder.is_settling()) {
            match random.random_range(0..6) {
                0 | 1 if !gateway.folder.usage().is_full => {
                    let (count, bytes) = *[(2000, 1), (2000, 1), (300, 250), (3, 100_000)]
                        .choose(&mut random)
                        .unwrap();
                    let each = room_for(&request(u32::MAX, bytes));
                    let (now, horizon) = (gateway.payer.running_time(), gateway.payer.horizon());
                    gateway.folder.make_room_for(now, horizon, count * each).unwrap();
                    let count = count.min(gateway.folder.spare_bytes() / each) as u32;
                    gateway.take(next..next + count, bytes).unwrap();
                    next += count;
                }
                2 => gateway.finish(&mut log).unwrap(),
                3 => planned.extend(std::iter::from_fn(|| gateway.folder.plan_merge())),
                4 => done.extend(planned.pop().map(|it| it.run(&AtomicBool::new(false)))),
                _ => done.drain(..).for_each(|it| gateway.folder.finish_merge(it).unwrap()),
            }
        }
        gateway.finish(&mut log).unwrap();
        assert!(log.positions.len() == next as usize && next > 30_000, "seed {seed}: {next}");
    }
}

#[test]
fn a_limit_that_is_lowered_below_the_open_segment_leaves_room_for_new_keys() {
    let (disk, mut log) = (memory(0), Log::new());
    let roomy = Limits { disk_bytes: 1 << 30, ..SMALL };
    Gateway::open(&disk, roomy).unwrap().pay(&mut log, 0..60, 100_000).unwrap();
    let mut gateway = Gateway::open(&disk, SMALL).unwrap();
    // The settled part of the journal goes with its next entry.
    gateway.wait(&mut log, Duration::from_mins(1)).unwrap();
    assert!(!gateway.folder.usage().is_full && bytes(&disk) <= SMALL.disk_bytes);
    gateway.check(&log).unwrap();
}

/// The acks of a receipt of `key`, if those of 43 validators in `epoch` have just been fetched for it.
fn acks(gateway: &Gateway, disk: &Arc<MemoryDisk>, key: u32, epoch: u64) -> Vec<Ack> {
    let (evidence, record) =
        (Evidence::new(disk.clone()), gateway.folder.get(hash(key)).unwrap().unwrap());
    let ack = Ack { signer: ValidatorId(0), signature: Signature([7; 64]), epoch };
    let stored = evidence.read(&record).unwrap().0.unwrap().acks;
    if stored.is_empty() { evidence.keep_acks(&record, vec![ack; 43]).unwrap() } else { stored }
}

#[test]
fn the_acks_of_receipts_count_towards_the_limit() {
    let (disk, mut log) = (memory(0), Log::new());
    let mut gateway = Gateway::open(&disk, SMALL).unwrap();
    for key in 0..500 {
        gateway.now += Duration::from_secs(1);
        gateway.pay(&mut log, key..key + 1, 10_000).unwrap();
        acks(&gateway, &disk, key, 0);
        assert!(bytes(&disk) <= SMALL.disk_bytes, "it has {} bytes", bytes(&disk));
    }
}

#[test]
fn a_folder_that_is_filled_again_keeps_the_acks_of_its_receipts() {
    let (disk, mut log) = (memory(0), Log::new());
    let mut gateway = Gateway::open(&disk, SMALL).unwrap();
    (0..40).for_each(|key| gateway.pay(&mut log, key..key + 1, 10_000).unwrap());
    let first = Vec::from_iter((0..40).map(|key| acks(&gateway, &disk, key, 0)));
    for interrupted_at in [10, 39] {
        gateway.folder.discard().unwrap();
        gateway = Gateway::open(&disk, SMALL).unwrap();
        gateway.run_until(&mut log, |it| it.position(interrupted_at).unwrap().is_some()).unwrap();
    }
    assert!((0..40).map(|key| acks(&gateway, &disk, key, 1)).eq(first));
    assert!(disk.files().keys().all(|path| !path.starts_with("former-acks/")));
}
