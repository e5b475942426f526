//! Folders of earlier releases open whole, and forget no key early.

use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use tidelog_chain::{Backlog, KeyHash, Preceding, Role};
use tidelog_core::{Beat, Slot};
use tidelog_gateway::folder::{Folder, Owner};
use tidelog_gateway::{Error, Refusal};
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
        folder.make_room(now, payer.horizon()).unwrap();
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
    let refusal = Folder::open(disk.clone(), owner(), 8_000_000).err();
    let Some(Error::OtherCluster { found, .. }) = refusal else { panic!("it opens") };
    (path, disk, Owner { cluster: found, ..owner() })
}

/// Its gateway paid "first". In an outage it took a list of 20, and cancelled three of its lines.
#[test]
fn a_folder_of_fb3491b7_opens_with_its_pending_list_and_cancellations() {
    let (_path, disk, owner) = unpack("fb3491b7");
    for format_before in [2, 3] {
        assert_eq!(disk.read("label", HEAD, 1).unwrap(), [format_before]);
        let (folder, mut backlog) = Folder::open(disk.clone(), owner, 8_000_000).unwrap();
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
        let (folder, backlog) = Folder::open(disk.clone(), owner, 8_000_000).unwrap();
        assert!((0..10).all(|key| folder.get(hash(key)).unwrap().is_some()));
        let preceding = folder.reach(backlog.running_time).unwrap().preceding;
        let Preceding::Aged(age) = preceding else { panic!("{preceding:?}") };
        let seconds = |it: Duration| it.as_secs();
        assert_eq!(
            (seconds(age.running), seconds(age.head_start.span), age.beat),
            (20, 20, Beat(0))
        );
    }
}

#[test]
fn a_writers_full_folder_of_ec3b636a_goes_on_for_good_and_reads_nothing_again() {
    for key in [0, 1] {
        let (disk, mut log) = folder_of_ec3b636a(60, true);
        let mut gateway = Gateway::open_with_key(&disk, SMALL, key).unwrap();
        assert_eq!((gateway.position(0).unwrap(), gateway.payer.role()), (None, Role::Standby));
        gateway.pay(&mut log, 50_000..60_001, 1).unwrap();
        for first in (100_000..160_000).step_by(1000) {
            gateway.wait(&mut log, HOUR / 10).unwrap();
            gateway.pay(&mut log, first..first + 1000, 1).unwrap();
            assert!(!gateway.folder.usage().is_full);
        }
        assert_eq!(log.downloads, 0);
    }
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

#[test]
fn beats_add_to_the_time_that_an_earlier_release_has_recorded_across_a_restart() {
    let (disk, mut log) = folder_of_ec3b636a(10, true);
    let limits = Limits { keep: 2 * HOUR, ..SMALL };
    for _ in 0..2 {
        let mut gateway = Gateway::open(&disk, limits).unwrap();
        gateway.wait(&mut log, 3 * HOUR / 4).unwrap();
    }
    let mut gateway = Gateway::open(&disk, limits).unwrap();
    fill(&mut gateway, &mut log);
    gateway.wait(&mut log, Duration::from_secs(10)).unwrap();
    assert_eq!(gateway.position(0).unwrap(), None);
    assert!((6000..10_000).all(|key| gateway.position(key).unwrap().is_some()));
}

/// The folder says that hours have passed. The log says that none has, or has no time.
#[test]
fn a_clock_that_leapt_under_an_earlier_release_ages_no_key_after_the_cut_over() {
    for logged_round in [Some(Duration::ZERO), None] {
        let (disk, mut log) = former_folder(20, true, logged_round);
        let mut gateway = Gateway::open(&disk, SMALL).unwrap();
        fill(&mut gateway, &mut log);
        assert!(gateway.folder.usage().is_full);
        gateway.check(&log).unwrap();

        // This one has forgotten keys already.
        let (disk, mut log) = former_folder(60, true, logged_round);
        let mut gateway = Gateway::open(&disk, SMALL).unwrap();
        gateway.run_until(&mut log, |it| it.now >= Duration::from_secs(5)).unwrap();
        assert_eq!((gateway.position(0).unwrap(), gateway.payer.role()), (None, Role::Starting));
        assert!(gateway.payer.lacks_batches_for().is_some());
        let larger = Limits { disk_bytes: 40_000_000, ..SMALL };
        let mut gateway = Gateway::open(&disk, larger).unwrap();
        gateway.finish(&mut log).unwrap();
        gateway.check(&log).unwrap();
    }
}

fn unconfirmed_before(gateway: &Gateway) -> Option<Slot> {
    gateway.folder.unconfirmed_before(gateway.payer.running_time(), gateway.payer.horizon())
}

/// The folder and the log both say that hours have passed, as they would if both clocks had leapt.
#[test]
fn two_clocks_of_an_earlier_release_make_no_key_old_unless_the_operator_confirms_them() {
    let (disk, mut log) = folder_of_ec3b636a(20, true);
    let mut gateway = Gateway::open_unconfirmed(&disk, SMALL).unwrap();
    fill(&mut gateway, &mut log);
    gateway.check(&log).unwrap();
    assert!(gateway.folder.usage().is_full);
    let named = unconfirmed_before(&gateway).unwrap();
    assert!(gateway.position(0).unwrap().unwrap().slot < named);

    let mut gateway = Gateway::open(&disk, SMALL).unwrap();
    gateway.pay(&mut log, 200_000..201_000, 1).unwrap();
    assert_eq!((gateway.position(0).unwrap(), unconfirmed_before(&gateway)), (None, None));
}

/// An operator who looked up only the slot that the refusal names would confirm more than was checked.
#[test]
fn a_confirmation_also_ages_keys_beyond_the_slot_that_was_named_and_the_refusal_says_so() {
    let (disk, mut log) = folder_of_ec3b636a(20, true);
    let mut gateway = Gateway::open_unconfirmed(&disk, SMALL).unwrap();
    fill(&mut gateway, &mut log);
    let named = unconfirmed_before(&gateway).unwrap();
    let is_later = |key: &_| gateway.position(*key).unwrap().unwrap().slot >= named;
    let later = (0..20_000).step_by(100).find(is_later).unwrap();

    let mut gateway = Gateway::open(&disk, SMALL).unwrap();
    fill(&mut gateway, &mut log);
    assert_eq!(gateway.position(later).unwrap(), None);
    let refusal = Refusal::EarlierTimes(named).to_string();
    assert!(refusal.contains("all the way from that slot to the cut-over"), "{refusal}");
}

#[test]
fn keys_that_were_forgotten_by_two_clocks_take_a_confirmation_a_larger_folder_or_a_retention() {
    let refusing = || {
        let (disk, mut log) = folder_of_ec3b636a(60, true);
        let mut gateway = Gateway::open_unconfirmed(&disk, SMALL).unwrap();
        gateway.run_until(&mut log, |it| it.now >= Duration::from_secs(5)).unwrap();
        assert_eq!((gateway.position(0).unwrap(), gateway.payer.role()), (None, Role::Starting));
        assert!(gateway.position(59_999).unwrap().is_some());
        assert!(unconfirmed_before(&gateway) >= Some(gateway.payer.reach().first_slot));
        (disk, log, gateway)
    };

    let (disk, ..) = refusing();
    assert_eq!(Gateway::open(&disk, SMALL).unwrap().payer.role(), Role::Standby);

    let (disk, mut log, _) = refusing();
    let larger = Limits { disk_bytes: 40_000_000, ..SMALL };
    let mut gateway = Gateway::open_unconfirmed(&disk, larger).unwrap();
    gateway.finish(&mut log).unwrap();
    gateway.check(&log).unwrap();

    let (_, mut log, mut gateway) = refusing();
    gateway.wait(&mut log, HOUR - HOUR / 60).unwrap();
    assert_eq!(gateway.payer.role(), Role::Starting);
    gateway.wait(&mut log, HOUR / 30).unwrap();
    assert_eq!(unconfirmed_before(&gateway), None);
    gateway.pay(&mut log, 200_000..201_000, 1).unwrap();
}

#[test]
fn a_folder_that_has_forgotten_keys_within_that_retention_reads_them_again_only_if_they_fit() {
    for is_own in [false, true] {
        let (disk, mut log) = folder_of_ec3b636a(100, is_own);
        let longer = Limits { keep: 24 * HOUR, ..SMALL };
        let mut gateway = Gateway::open(&disk, longer).unwrap();
        gateway.run_until(&mut log, |it| it.now >= HOUR / 100).unwrap();
        assert!(
            gateway.payer.role() == Role::Starting && gateway.payer.lacks_batches_for().is_some()
        );
        assert!((90_000..100_000).all(|key| gateway.position(key).unwrap().is_some()));

        let mut gateway =
            Gateway::open(&disk, Limits { disk_bytes: 40_000_000, ..longer }).unwrap();
        gateway.finish(&mut log).unwrap();
        gateway.check(&log).unwrap();
    }
}
