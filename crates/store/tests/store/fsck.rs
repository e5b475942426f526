//! `fsck`: what it finds beyond checksums, and that it changes nothing.

use tidelog_core::{BlockNumber, Slot};
use tidelog_store::{LogEntry, Retention};

use crate::{
    history::{Dispersed, History, settings, vote},
    life::Life,
    machine::Machine,
    whole_log::thinned,
};

#[test]
fn a_torn_tail_is_clean_and_stays_as_it_is() {
    let life = Life::new();
    for cut in (0..900).step_by(9) {
        let machine = Machine::seeded(Life::settings(), cut);
        let store = machine.open();
        machine.disk.cut_power_after(cut);
        life.live(&store, 0);
        machine.disk.power_cut();

        let changes = machine.disk.changes();
        assert!(machine.fsck().is_clean(), "{:?}", machine.fsck());
        assert_eq!(machine.disk.changes(), changes);
    }
}

#[test]
fn it_names_the_damaged_slots_and_files_of_the_log_and_the_archive() {
    let (machine, history) = thinned(Retention::Thin);
    machine.corrupt("archive", &history.slots[5].chunk.data);
    machine.corrupt("log/0", &history.slots[90].bytes);
    let inspection = machine.fsck();
    assert_eq!(inspection.damaged_slots, [Slot(5)..Slot(6), Slot(90)..Slot(91)]);
    assert_eq!(inspection.damaged_files.len(), 2);

    machine.open().log().repair(&[history.entry(5), history.entry(90)]).unwrap();
    let repaired = machine.fsck();
    assert!(repaired.is_clean());
    assert_eq!(repaired.repaired_files, inspection.damaged_files);
}

#[test]
fn it_finds_a_bad_row_and_a_bad_node_of_the_tree() {
    for table in ["log/index", "log/tree"] {
        let (machine, _) = thinned(Retention::Thin);
        machine.disk.flip_bit(table, 4000);
        assert_eq!(machine.fsck().damaged_files, [table]);
    }
}

#[test]
fn it_finds_wrong_bytes_that_were_stored_with_good_checksums() {
    let (machine, history) = (Machine::new(settings()), History::of(2, 100));
    let (store, [first, second]) = (machine.open(), [0, 1].map(|slot| history.slots[slot].clone()));
    store.log().append(&[LogEntry { bytes: second.bytes, ..history.entry(0) }]).unwrap();
    store.commit(&vote(&[Dispersed { chunk: second.chunk, ..first }])).unwrap();
    store.blocks().backfill(&[history.blocks[2].clone()]).unwrap();

    let inspection = machine.fsck();
    assert_eq!(inspection.damaged_slots, [Slot(0)..Slot(1)]);
    assert_eq!(inspection.damaged_files, ["chunks/0000000000"]);
    assert_eq!(inspection.missing_blocks, [BlockNumber(1)..BlockNumber(2)]);
}
