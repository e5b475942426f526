//! Stores that hold batches of a later code than the founders', and have lost their list of codes (rule H12).

use tidelog_core::{Sizes, Slot, Thresholds};
use tidelog_store::{Commit, Disk, MemoryDisk, Opening, Settings, Store, rebuild};

use crate::{
    history::History,
    machine::{Machine, produce},
    survey::{BLOCKS, STEPS_TO_LOOK, aged, maintain, objects, put_in_place},
};

/// A validator of seven founders, all of whose batches were ordered by four seats.
fn shrunk(history: &History, downloads: bool) -> (Machine, Sizes) {
    let (mut machine, _) = aged(history, downloads);
    machine.settings = Settings { thresholds: Thresholds::of(7), ..machine.settings };
    (machine, Sizes::of(7).then(Slot(0), 4))
}

#[test]
fn an_empty_disk_sees_no_damage_in_its_old_archive_and_uses_that_once_it_knows_the_codes() {
    let history = History::of(BLOCKS, 1000);
    for downloads in [true, false] {
        let (old, sizes) = shrunk(&history, downloads);
        let machine = Machine::with(MemoryDisk::new(0), old.settings);
        put_in_place(&machine, &objects(&old));
        let store = machine.open();
        maintain(&store, STEPS_TO_LOOK);
        assert_eq!(store.archived_header(Slot(0)).unwrap(), None);

        let mut commit = Commit::default();
        commit.put_sizes(sizes);
        store.commit(&commit).unwrap();
        assert_eq!(store.archived_header(Slot(0)).unwrap(), Some(history.slots[0].header));
        assert_eq!(store.health().damaged_files, [""; 0]);
    }
}

#[test]
fn a_rebuild_and_a_start_lose_no_chunk_with_the_list_of_codes_if_they_are_given_those() {
    let history = History::of(BLOCKS, 1000);
    for (downloads, rebuilds) in [(true, true), (false, true), (false, false)] {
        let (machine, sizes) = shrunk(&history, downloads);
        machine.disk.remove("losses/list").unwrap();
        let Machine { disk, archive, settings } = machine;
        let opening = Opening { sizes, ..settings.into() };
        if rebuilds {
            let inspection = rebuild(disk.clone(), archive.clone(), opening.clone()).unwrap();
            assert_eq!(inspection.damaged_slots, []);
        }
        let (store, _) = Store::open(disk, archive, opening).unwrap();
        for (slot, batch) in (0..).zip(&history.slots) {
            assert_eq!(produce(&store, batch, slot).as_ref(), Some(&batch.chunk), "slot {slot}");
        }
    }
}
