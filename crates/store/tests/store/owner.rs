//! A data folder and an archive serve one validator of one cluster, in one format.

use std::sync::Arc;

use tidelog_core::{Digest, NodeId, Slot, ValidatorId};
use tidelog_store::{Disk, Error, MemoryDisk, ReadFault, Retention, Settings, Store};

use crate::{
    history::{History, settings},
    machine::{Machine, tidy},
    survey::aged,
    whole_log::thinned,
};

fn strangers(to: Settings) -> [Settings; 2] {
    [
        Settings { me: ValidatorId(3).into(), node: NodeId(3), ..to },
        Settings { cluster: Digest::of(b"another"), ..to },
    ]
}

/// Makes `path` begin as the files of release 0.1 do.
fn backdate(machine: &Machine, path: &str) {
    let preamble = b"tidelog\0\x01\0\0\0";
    let sum = crc32fast::hash(&[&[0; 8][..], preamble].concat()).to_le_bytes();
    machine.disk.write(path, 0, &[&preamble[..], &sum].concat()).unwrap();
}

#[test]
fn the_folder_of_another_validator_or_cluster_is_refused_untouched() {
    let founded = Machine::new(settings());
    let wiped = Machine::with(MemoryDisk::new(0), settings());
    wiped.open();
    let harmed = ["safety/journal", "owner"].map(|path| {
        let machine = wiped.snapshot();
        machine.disk.truncate(path, 30).unwrap();
        machine
    });

    for mut machine in [founded, wiped].into_iter().chain(harmed) {
        let changes = machine.disk.changes();
        for stranger in strangers(settings()) {
            machine.settings = stranger;
            let refusal = machine.try_open().err().unwrap();
            assert!(matches!(refusal, Error::Foreign { .. }));
            let owner = format!("node 2 of cluster {}, and this is", settings().cluster);
            assert!(refusal.to_string().contains(&owner), "{refusal}");
        }
        assert_eq!(machine.disk.changes(), changes);
    }
}

#[test]
fn a_folder_of_the_old_format_is_refused_untouched_even_without_its_journal() {
    let machine = Machine::with(MemoryDisk::new(0), settings());
    for path in ["blocks/manifest", "safety/journal"] {
        backdate(&machine, path);
        let changes = machine.disk.changes();
        let refusal = machine.try_open().err().unwrap().to_string();
        assert!(refusal.starts_with(&format!("{path} has disk format 1")), "{refusal}");
        assert_eq!(machine.disk.changes(), changes);
    }
}

/// The alarm of a validator that has a new disk and `machine`'s archive, and needs to thin its log.
fn alarm_of(settings: Settings, machine: &Machine) -> String {
    let (changes, history) = (machine.disk.changes(), History::of(20, 1000));
    let disk = Arc::new(MemoryDisk::new(0));
    let (store, _) = Store::open(disk, machine.archive.clone(), settings).unwrap();
    assert!(store.chunk(&history.slots[0].header, Slot(0)).is_err());
    store.log().append(&history.entries(0..40)).unwrap();
    tidy(&store).unwrap();
    assert_eq!(machine.disk.changes(), changes, "the archive was written to");
    store.health().archive_alarm.unwrap()
}

#[test]
fn the_archive_of_another_validator_or_cluster_is_neither_read_nor_written() {
    let (machine, _) = thinned(Retention::Thin);
    for stranger in strangers(machine.settings) {
        assert!(alarm_of(stranger, &machine).contains("it belongs to node 2 of cluster"));
    }
}

#[test]
fn nor_is_that_of_another_validator_if_the_name_of_its_owner_is_gone() {
    let history = History::of(150, 1000);
    for downloads in [true, false] {
        let (machine, _) = aged(&history, downloads);
        machine.disk.remove("archive/owner").unwrap();
        let alarm = alarm_of(strangers(machine.settings)[0], &machine);
        assert!(alarm.contains("holds the chunks of another validator"), "{alarm}");
        machine.open().claim_archive().unwrap();
    }
}

#[test]
fn an_archive_of_the_old_format_is_neither_read_nor_written() {
    let (machine, _) = thinned(Retention::Thin);
    machine.disk.remove("archive/owner").unwrap();
    machine.files_in("archive/log").iter().for_each(|path| backdate(&machine, path));
    assert!(alarm_of(machine.settings, &machine).contains("has disk format 1"));
}

#[test]
fn of_two_validators_that_claim_an_archive_at_once_the_loser_stops_writing() {
    let (machine, history) =
        (Machine::new(thinned(Retention::Thin).0.settings), History::of(40, 1000));
    let store = machine.open();
    store.log().append(&history.entries(0..40)).unwrap();
    tidy(&store).unwrap();

    // The other found no owner a moment before the first was written, and its own arrives now.
    let other = Machine::new(strangers(machine.settings)[0]);
    tidelog_store::rebuild(other.disk.clone(), other.archive.clone(), other.settings).unwrap();
    let claim = other.disk.read("archive/owner", 0, usize::MAX).unwrap();
    machine.disk.write("archive/owner", 0, &claim).unwrap();

    let packs = machine.files_in("archive/log");
    store.log().append(&history.entries(40..80)).unwrap();
    tidy(&store).unwrap();
    assert_eq!(machine.files_in("archive/log"), packs);
    assert!(store.health().archive_alarm.unwrap().contains("it belongs to node 3"));
}

#[test]
fn the_alarm_names_an_owner_that_cannot_be_read_and_not_only_a_sound_pack() {
    let (machine, _) = thinned(Retention::Thin);
    machine.disk.fail_reads(Some(ReadFault::BadSector("archive/owner".into(), 0..1)));
    let alarm = alarm_of(machine.settings, &machine);
    assert!(alarm.contains("cannot read its object `owner`"), "{alarm}");
}
