//! Folders of earlier releases open whole, and forget no key early.

use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use tidelog_chain::{Backlog, KeyHash, Preceding, Role};
use tidelog_core::Beat;
use tidelog_gateway::Error;
use tidelog_gateway::folder::{Folder, Glance, Owner};
use tidelog_store::{Disk, FolderDisk, MemoryDisk};

use crate::fixture::*;

/// The bytes of a record's length and checksums.
const HEAD: u64 = 12;

/// Leaves the label as ec3b636a wrote it: with format 1, and without ages.
fn label_as_ec3b636a(disk: &MemoryDisk) {
    let fields = [1, crc32fast::hash(&[1])].map(u32::to_le_bytes).concat();
    let check = crc32fast::hash(&[b"label", &[0; 8][..], &fields].concat()).to_le_bytes();
    disk.write("label", 0, &[&fields, &check[..], &[1]].concat()).unwrap();
    let length = disk.read("label", HEAD + 1, 4).unwrap().try_into().unwrap();
    disk.truncate("label", 2 * HEAD + 1 + u64::from(u32::from_le_bytes(length))).unwrap();
}

/// A folder of ec3b636a that has seen a thousand keys every six minutes, in so many `rounds` of one
/// term. Protocol 5 has just begun.
fn folder_of_ec3b636a(rounds: u32, is_own: bool) -> (Arc<MemoryDisk>, Log) {
    former_folder(rounds, is_own, Some(HOUR / 10))
}

/// The same, but by the log's time each round has taken `logged_round`, if the log has a time.
fn former_folder(
    rounds: u32,
    is_own: bool,
    logged_round: Option<Duration>,
) -> (Arc<MemoryDisk>, Log) {
    let (disk, mut log) = (memory(0), Log::new());
    let mut gateway = Gateway::open(&disk, SMALL).unwrap();
    gateway.finish(&mut log).unwrap();
    let Gateway { mut folder, mut payer, now, .. } = gateway;
    // That release went by running time alone.
    payer.handle_beat(now, Beat(u64::MAX));
    for round in 0..rounds {
        logged_round.inspect(|it| log.date(*it * (rounds - 1 - round)));
        let (now, keys) = (HOUR / 10 * (round + 1), round * 1000..(round + 1) * 1000);
        for link in log.cancel_before_the_cut_over(keys, round > 0, is_own) {
            folder.push(now, link).unwrap();
        }
        folder.commit(now, payer.pending()).unwrap();
        (0..10).for_each(|_| folder.make_room(now, payer.horizon()).unwrap());
        folder.take_writes().unwrap().finish().unwrap();
    }
    label_as_ec3b636a(&disk);
    (disk, log)
}

/// The folder that a gateway of this `release` has written, and whose it is.
fn unpack(release: &str) -> (tempfile::TempDir, Arc<FolderDisk>, Owner) {
    let path = tempfile::tempdir().unwrap();
    let archive = format!("{}/tests/folder/{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let mut tar = Command::new("tar");
    tar.args(["--no-same-owner", "-xzf", &archive, "-C"]).arg(path.path());
    assert!(tar.status().unwrap().success());
    let disk = Arc::new(FolderDisk::open(path.path()).unwrap());
    let refusal = Folder::open(disk.clone(), owner(), &SMALL.stated(), 8_000_000).err();
    let Some(Error::OtherCluster { found, .. }) = refusal else { panic!("it opens") };
    (path, disk, Owner { cluster: found, ..owner() })
}

#[test]
fn a_glance_at_a_label_shows_whether_its_folder_is_ready_for_the_cut_over() {
    let glance = |disk: &dyn Disk| Glance::of(disk.read("label", 0, 1000).unwrap());
    assert_eq!(glance(&*unpack("c7995528").1), Some(Glance::Whole));
    let (disk, _) = folder_of_ec3b636a(60, true);
    assert_eq!(glance(&*disk), Some(Glance::Partial));
    Gateway::open(&disk, SMALL).unwrap();
    assert_eq!(glance(&*disk), Some(Glance::Present));
}

/// Its gateway paid "first". In an outage it took a list of 20, and cancelled three of its lines.
#[test]
fn a_folder_of_fb3491b7_opens_with_its_pending_list_and_cancellations() {
    let (_path, disk, owner) = unpack("fb3491b7");
    for format_before in [2, 3] {
        assert_eq!(disk.read("label", HEAD, 1).unwrap(), [format_before]);
        let (folder, mut backlog) =
            Folder::open(disk.clone(), owner, &SMALL.stated(), 8_000_000).unwrap();
        assert!(folder.get(KeyHash::of(b"first")).unwrap().is_some());
        let keys = |it: &Backlog| Vec::from_iter(it.requests.iter().map(|it| it.1.key()));
        let line = |line| KeyHash::of(format!("payroll1-{line}").as_bytes());
        assert_eq!(keys(&backlog), Vec::from_iter((0..20).map(line)));
        backlog.withdraw_behind([backlog.requests[1].0].into());
        assert_eq!(keys(&backlog), [0, 10, 12, 14].map(line));
    }
}

/// Its gateway paid the keys 0 to 5, 8 and 9, and read 6 and 7 from another, which lowered the
/// retention. It was stopped after 21 s.
#[test]
fn a_folder_of_c7995528_opens_whole_with_the_time_for_which_it_has_run() {
    let (_path, disk, owner) = unpack("c7995528");
    for format_before in [1, 3] {
        assert_eq!(disk.read("label", HEAD, 1).unwrap(), [format_before]);
        let (folder, backlog) =
            Folder::open(disk.clone(), owner, &SMALL.stated(), 8_000_000).unwrap();
        assert!((0..10).all(|key| folder.get(hash(key)).unwrap().is_some()));
        let preceding = folder.reach(backlog.running_time).unwrap().preceding;
        let Preceding::Aged(age) = preceding else { panic!("{preceding:?}") };
        assert_eq!((age.running.as_secs(), age.beat), (20, Beat(0)));
    }
}

fn bytes(disk: &MemoryDisk) -> u64 {
    disk.files().values().sum()
}

/// Its folder has forgotten keys, and its limit cannot hold the chain.
#[test]
fn a_busy_gateway_of_ec3b636a_reads_its_chain_again_pays_on_and_returns_to_its_limit() {
    for key in [0, 1] {
        let (disk, mut log) = folder_of_ec3b636a(60, true);
        let mut gateway = Gateway::open_with_key(&disk, SMALL, key).unwrap();
        assert_eq!((gateway.position(0).unwrap(), gateway.payer.role()), (None, Role::Starting));
        gateway.pay(&mut log, 0..60_001, 1).unwrap();
        assert!(gateway.now < HOUR / 60);
        for (round, first) in (100_000..160_000).step_by(1000).enumerate() {
            assert!(round >= 10 || gateway.position(0).unwrap().is_some());
            gateway.wait(&mut log, HOUR / 10).unwrap();
            gateway.pay(&mut log, first..first + 1000, 1).unwrap();
            assert!(!gateway.folder.usage().is_full);
            assert!(round < 20 || bytes(&disk) <= SMALL.disk_bytes, "round {round}");
        }
    }
}

#[test]
fn an_empty_folder_holds_all_keys_from_before_the_cut_over_beside_its_limit() {
    let (_, mut log) = folder_of_ec3b636a(100, true);
    let mut gateway = Gateway::open(&memory(1), SMALL).unwrap();
    gateway.pay(&mut log, 90_000..110_000, 1).unwrap();
    gateway.check(&log).unwrap();
    assert!(gateway.now < HOUR / 60 && !gateway.folder.usage().is_full);
}

#[test]
fn a_folder_of_ec3b636a_fills_up_before_it_forgets_a_key_within_the_charters_retention() {
    for is_own in [false, true] {
        let (disk, mut log) = folder_of_ec3b636a(10, is_own);
        let mut gateway = Gateway::open(&disk, Limits { keep: 24 * HOUR, ..SMALL }).unwrap();
        for first in (100_000..160_000).step_by(1000) {
            if !gateway.folder.usage().is_full {
                gateway.wait(&mut log, HOUR / 10).unwrap();
                gateway.pay(&mut log, first..first + 1000, 1).unwrap();
            }
        }
        assert!(gateway.folder.usage().is_full);
        gateway.check(&log).unwrap();
    }
}

/// Pays new keys until the folder is full, with no time passing in the log.
fn fill(gateway: &mut Gateway, log: &mut Log) {
    for first in (100_000..160_000).step_by(1000) {
        if !gateway.folder.usage().is_full {
            gateway.pay(log, first..first + 1000, 1).unwrap();
        }
    }
}

#[test]
fn a_clock_that_races_after_the_cut_over_ages_no_key_from_before_it() {
    let (disk, mut log) = folder_of_ec3b636a(10, true);
    let mut gateway = Gateway::open(&disk, Limits { keep: 2 * HOUR, ..SMALL }).unwrap();
    for _ in 0..1000 {
        gateway.now += Duration::from_secs(20);
        gateway.round().unwrap();
    }
    fill(&mut gateway, &mut log);
    gateway.check(&log).unwrap();
}

#[test]
fn the_time_for_which_an_earlier_release_ran_on_after_the_cut_over_does_not_count_twice() {
    let (disk, mut log) = folder_of_ec3b636a(10, true);
    // The hour that the folder has recorded may be this very one.
    log.idle(HOUR);
    let limits = Limits { keep: 3 * HOUR / 2, ..SMALL };
    let mut gateway = Gateway::open(&disk, limits).unwrap();
    for _ in 0..1000 {
        gateway.now += Duration::from_secs(20);
        gateway.round().unwrap();
    }
    fill(&mut gateway, &mut log);
    gateway.check(&log).unwrap();
}

/// Each folder says that hours have passed. Its log says so too, as it would if both clocks had
/// leapt, or says that none has, or has no time.
#[test]
fn no_clocks_of_an_earlier_release_make_a_key_old() {
    for logged_round in [Some(HOUR / 10), Some(Duration::ZERO), None] {
        // The second has forgotten keys already.
        for rounds in [20, 60] {
            let (disk, mut log) = former_folder(rounds, true, logged_round);
            let mut gateway = Gateway::open(&disk, SMALL).unwrap();
            fill(&mut gateway, &mut log);
            assert!(gateway.folder.usage().is_full);
            gateway.check(&log).unwrap();
        }
    }
}

#[test]
fn a_folder_whose_disk_cannot_hold_its_chain_answers_its_keys_and_waits_for_room_or_a_retention() {
    let refusing = |is_own| {
        let (disk, mut log) = folder_of_ec3b636a(100, is_own);
        disk.leave_room(SMALL.disk_bytes / 4);
        let mut gateway = Gateway::open(&disk, SMALL).unwrap();
        gateway.run_until(&mut log, |it| it.now >= Duration::from_secs(5)).unwrap();
        assert_eq!((gateway.position(0).unwrap(), gateway.payer.role()), (None, Role::Starting));
        assert!(gateway.payer.lacks_batches_for().is_some());
        assert!((90_000..100_000).all(|key| gateway.position(key).unwrap().is_some()));
        (disk, log, gateway)
    };
    for is_own in [false, true] {
        let (disk, mut log, mut gateway) = refusing(is_own);
        disk.leave_room(10 * SMALL.disk_bytes);
        gateway.finish(&mut log).unwrap();
        gateway.check(&log).unwrap();

        let (_, mut log, mut gateway) = refusing(is_own);
        gateway.wait(&mut log, HOUR - HOUR / 60).unwrap();
        assert_eq!(gateway.payer.role(), Role::Starting);
        gateway.wait(&mut log, HOUR / 30).unwrap();
        gateway.pay(&mut log, 200_000..201_000, 1).unwrap();
    }
}
