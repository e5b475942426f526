//! A key that is used again after its retention has its second outcome in every folder. A thief's
//! repeat within the retention changes no answer.

use std::sync::Arc;
use std::time::Duration;

use tidelog_store::{Disk, MemoryDisk};

use crate::fixture::*;

const ROOMY: Limits = Limits { disk_bytes: 64_000_000, ..SMALL };

/// Requires the positions that `log` has, from a folder that reads on, from its next start, and
/// once its index has been made again.
fn check(disk: &Arc<MemoryDisk>, log: &mut Log) {
    for start in 0..3 {
        if start == 2 {
            let runs = disk.files().into_keys().filter(|path| path.starts_with("keys"));
            runs.for_each(|path| disk.remove(&path).unwrap());
        }
        let mut gateway = Gateway::open(disk, ROOMY).unwrap();
        gateway.finish(log).unwrap();
        gateway.check(log).unwrap();
    }
}

/// The other keys put the two uses into one segment, into two runs, or into one merged run.
#[test]
fn a_repeat_holds_only_after_the_retention_wherever_the_two_records_lie() {
    for (between, after) in [(0, 0), (0, 12_000), (12_000, 0), (12_000, 50_000)] {
        for (pause, holds) in [(HOUR - HOUR / 30, false), (HOUR + HOUR / 100, true)] {
            let (disk, mut log) = (memory(0), Log::new());
            let mut standby = Gateway::open(&disk, ROOMY).unwrap();
            standby.pay(&mut log, 0..10, 1).unwrap();
            standby.pay(&mut log, 100..100 + between, 30).unwrap();
            drop(standby);
            log.idle(pause);
            log.repeat(0..10, holds);
            let mut writer = Gateway::open(&memory(1), ROOMY).unwrap();
            writer.pay(&mut log, 100_000..100_000 + after, 30).unwrap();
            check(&disk, &mut log);
        }
    }
}

#[test]
fn before_the_cut_over_a_repeat_holds_unless_the_log_shows_it_to_be_within_an_hour() {
    for (pause, holds) in [(Some(HOUR / 2), false), (Some(HOUR), true), (None, true)] {
        let mut log = Log::new();
        pause.inspect(|it| log.date(*it));
        log.cancel_before_the_cut_over(0..10, false, false);
        let first = std::mem::take(&mut log.positions);
        pause.inspect(|_| log.date(Duration::ZERO));
        log.cancel_before_the_cut_over(0..10, true, false);
        log.positions.extend(first.into_iter().filter(|_| !holds));
        check(&memory(0), &mut log);
    }
}
