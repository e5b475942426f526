//! No clock, thief or other folder makes a key older than it is, and no quiet day makes it younger.

use std::sync::Arc;
use std::time::Duration;

use tidelog_chain::Role;
use tidelog_core::Timestamp;
use tidelog_store::{Disk, MemoryDisk};

use crate::fixture::*;

/// Pays so much that the folder drops all that it may.
fn fill_with_batches(gateway: &mut Gateway, log: &mut Log) {
    for first in (10_000..10_600).step_by(10) {
        gateway.pay(log, first..first + 10, 10_000).unwrap();
    }
}

/// Has the first key pay 40 batches, and then three more that say two days have passed. The log
/// does not beat meanwhile, so that is a thief's lie, or a clock that races.
fn pay_with_false_times(log: &mut Log) {
    let mut writer = Gateway::open(&memory(9), SMALL).unwrap();
    (5000..5040).for_each(|key| writer.pay(log, key..key + 1, 10).unwrap());
    writer.wait(&mut Log::new(), 48 * HOUR).unwrap();
    (5040..5043).for_each(|key| writer.pay(log, key..key + 1, 10).unwrap());
}

/// Pays new keys until the folder is full, or has had more than it can hold.
fn fill_with_keys(gateway: &mut Gateway, log: &mut Log) {
    for first in (200_000..260_000).step_by(1000) {
        if !gateway.folder.usage().is_full {
            gateway.pay(log, first..first + 1000, 1).unwrap();
        }
    }
}

#[test]
fn any_parts_of_a_young_folder_can_be_copied_over_an_old_one() {
    let (old, young, mut log) = (memory(0), memory(1), Log::new());
    for key in 5000..5005 {
        let mut gateway = Gateway::open(&old, SMALL).unwrap();
        gateway.wait(&mut log, 10 * HOUR).unwrap();
        gateway.pay(&mut log, key..key + 1, 100).unwrap();
    }
    Gateway::open(&young, SMALL).unwrap().pay(&mut log, 0..1000, 100).unwrap();
    let parts = ["label", "journal", "links", "keys"];
    for choice in 0..1 << parts.len() {
        let (disk, mut log) = (Arc::new(old.snapshot()), log.clone());
        for (path, size) in young.files() {
            if (0..).zip(parts).any(|(bit, part)| choice >> bit & 1 == 1 && path.starts_with(part))
            {
                disk.truncate(&path, 0).unwrap();
                disk.write(&path, 0, &young.read(&path, 0, size as usize).unwrap()).unwrap();
            }
        }
        let mut gateway = Gateway::open(&disk, SMALL).unwrap();
        fill_with_batches(&mut gateway, &mut log);
        gateway.pay(&mut log, 0..1000, 100).unwrap();
    }
}

#[test]
fn a_thiefs_times_make_a_spare_forget_no_key_even_if_its_folder_has_read_them_before() {
    for has_read_before in [false, true] {
        let (disk, mut log) = (memory(0), Log::new());
        Gateway::open(&disk, SMALL).unwrap().finish(&mut log).unwrap();
        Gateway::open(&memory(1), SMALL).unwrap().pay(&mut log, 0..1000, 100).unwrap();
        pay_with_false_times(&mut log);
        if has_read_before {
            Gateway::open(&disk, SMALL).unwrap().finish(&mut log).unwrap();
        }
        Gateway::open_with_key(&disk, SMALL, 1).unwrap().finish(&mut log).unwrap();
        let mut spare = Gateway::open_with_key(&disk, SMALL, 1).unwrap();
        fill_with_keys(&mut spare, &mut log);
        spare.check(&log).unwrap();
    }
}

/// A folder that has paid for six hours, and so more keys than it can hold.
fn long_used(log: &mut Log) -> Arc<MemoryDisk> {
    let disk = memory(0);
    let mut writer = Gateway::open(&disk, SMALL).unwrap();
    for round in 0..60 {
        writer.wait(log, HOUR / 10).unwrap();
        writer.pay(log, round * 1000..(round + 1) * 1000, 1).unwrap();
    }
    assert_eq!(writer.position(0).unwrap(), None);
    disk
}

#[test]
fn a_spare_reads_nothing_again_on_a_folder_that_has_forgotten_keys() {
    let mut log = Log::new();
    let mut spare = Gateway::open_with_key(&long_used(&mut log), SMALL, 1).unwrap();
    assert_eq!(spare.payer.role(), Role::Standby);
    spare.pay(&mut log, 59_000..60_001, 1).unwrap();
    assert_eq!(log.downloads, 0);
}

#[test]
fn a_spare_on_an_empty_folder_that_cannot_hold_the_whole_chain_pays_at_once() {
    let mut log = Log::new();
    long_used(&mut log);
    let mut spare = Gateway::open_with_key(&memory(1), SMALL, 1).unwrap();
    spare.pay(&mut log, 50_000..60_001, 1).unwrap();
    assert!(spare.now < HOUR / 10 && !spare.folder.usage().is_full);
    assert!(log.downloads < 100, "it has gone through all 240 batches");
}

#[test]
fn a_folder_that_has_missed_more_keys_than_it_holds_catches_up_at_once() {
    // The larger number closes segments, which its own clock has dated as young.
    for own_keys in [1, 3000] {
        let (disk, mut log) = (memory(1), Log::new());
        Gateway::open(&disk, SMALL).unwrap().pay(&mut log, 900_000..900_000 + own_keys, 1).unwrap();
        long_used(&mut log);
        let mut standby = Gateway::open(&disk, SMALL).unwrap();
        standby.run_until(&mut log, |it| it.now >= HOUR / 10).unwrap();
        assert!((50_000..60_000).all(|key| standby.position(key).unwrap().is_some()));
    }
}

#[test]
fn false_times_make_a_full_folder_forget_none_of_its_young_keys() {
    let (disk, mut log) = (memory(0), Log::new());
    Gateway::open(&disk, SMALL).unwrap().pay(&mut log, 100_000..101_000, 1).unwrap();
    pay_with_false_times(&mut log);
    let mut gateway = Gateway::open(&disk, SMALL).unwrap();
    fill_with_keys(&mut gateway, &mut log);
    assert!(gateway.folder.usage().is_full);
    gateway.check(&log).unwrap();
}

#[test]
fn an_empty_folder_knows_the_young_keys_from_before_a_leap_of_the_writers_clock() {
    let mut log = Log::new();
    Gateway::open(&memory(0), SMALL).unwrap().pay(&mut log, 100_000..101_000, 1).unwrap();
    pay_with_false_times(&mut log);
    let mut gateway = Gateway::open(&memory(0), SMALL).unwrap();
    gateway.finish(&mut log).unwrap();
    gateway.check(&log).unwrap();
}

#[test]
fn the_writers_own_folder_forgets_no_young_key_after_its_clock_has_leapt_or_raced() {
    for races in [false, true] {
        let (mut writer, mut log) = (Gateway::open(&memory(0), SMALL).unwrap(), Log::new());
        writer.pay(&mut log, 0..3000, 1).unwrap();
        match races {
            true => writer.wait(&mut Log::new(), 48 * HOUR).unwrap(),
            false => writer.now += 48 * HOUR,
        }
        fill_with_keys(&mut writer, &mut log);
        assert!(writer.folder.usage().is_full);
        writer.check(&log).unwrap();
    }
}

/// Each run takes 60% of the folder, so two do not fit. Only one folder has seen the quiet time.
#[test]
fn an_empty_folder_holds_one_run_although_the_gateway_was_restarted_between_two() {
    for (is_standby, key) in [(false, 0), (false, 1), (true, 0)] {
        let (disk, mut log) = (memory(0), Log::new());
        let first = if is_standby { memory(2) } else { disk.clone() };
        Gateway::open(&first, SMALL).unwrap().pay(&mut log, 0..20_000, 1).unwrap();
        let mut quiet = Gateway::open(&disk, SMALL).unwrap();
        quiet.finish(&mut log).unwrap();
        quiet.wait(&mut log, HOUR + HOUR / 10).unwrap();
        drop(quiet);

        let mut writer = Gateway::open_with_key(&disk, SMALL, key).unwrap();
        (20..40).for_each(|it| writer.pay(&mut log, it * 1000..(it + 1) * 1000, 1).unwrap());
        let mut empty = Gateway::open_with_key(&memory(1), SMALL, key).unwrap();
        empty.pay(&mut log, 20_000..40_001, 1).unwrap();
        assert!(empty.now < HOUR / 10 && !empty.folder.usage().is_full);
    }
}

/// A standby that has followed a busy writer for over a retention, and has then missed two thirds of
/// one. It has been off for that time, or has run with no link.
fn standby_that_has_missed_batches(has_run: bool) -> (Gateway, Log) {
    let (disk, mut log) = (memory(1), Log::new());
    let [mut writer, mut standby] = [&memory(0), &disk].map(|it| Gateway::open(it, SMALL).unwrap());
    for round in 0..380 {
        writer.wait(&mut log, Duration::from_secs(15)).unwrap();
        writer.pay(&mut log, round * 100..(round + 1) * 100, 1).unwrap();
        assert!(!writer.folder.usage().is_full);
        if round < 220 || has_run {
            standby.wait(&mut Log::new(), Duration::from_secs(15)).unwrap();
        }
        if round < 220 {
            let has_read = |it: &Gateway| it.position(round * 100).unwrap().is_some();
            standby.run_until(&mut log, has_read).unwrap();
        }
    }
    (Gateway::open(&disk, SMALL).unwrap(), log)
}

#[test]
fn a_standby_that_was_off_forgets_what_the_writer_could_and_takes_over_at_once() {
    let (mut standby, mut log) = standby_that_has_missed_batches(false);
    standby.pay(&mut log, 15_000..38_001, 1).unwrap();
    assert!(standby.now < HOUR / 60 && !standby.folder.usage().is_full, "{:?}", standby.now);
}

/// The log beats on while no gateway of the account runs, so only running time keeps these keys.
#[test]
fn a_standby_that_ran_without_a_link_does_not_count_that_time_twice() {
    let (mut standby, mut log) = standby_that_has_missed_batches(true);
    log.idle(48 * HOUR);
    fill_with_keys(&mut standby, &mut log);
    assert!((15_000..38_000).all(|key| standby.position(key).unwrap().is_some()));
}

/// Half a retention passes, for which the uptimes of the gateway and of the validators show two and
/// a half. The gateway's wall clock runs at this `rate`. Returns whether it still has its first keys.
fn keeps_keys_beside_fast_uptimes(rate: u32) -> bool {
    let (mut gateway, mut log) = (Gateway::open(&memory(0), SMALL).unwrap(), Log::new());
    gateway.pay(&mut log, 0..3000, 1).unwrap();
    for step in 0..=9000 {
        gateway.payer.handle_wall_clock(Timestamp::at(Duration::from_millis(200) * step * rate));
        gateway.wait(&mut log, Duration::from_secs(1)).unwrap();
    }
    fill_with_keys(&mut gateway, &mut log);
    gateway.position(0).unwrap().is_some()
}

#[test]
fn fast_uptimes_make_a_gateway_forget_no_key_while_its_wall_clock_is_right() {
    assert!(keeps_keys_beside_fast_uptimes(1));
}

#[test]
#[should_panic(expected = "known issue")]
fn a_gateway_forgets_no_key_early_even_if_all_clocks_run_fast() {
    assert!(keeps_keys_beside_fast_uptimes(5), "known issue: it has forgotten the key");
}
