//! Folders from the releases before the list of losses, and before the catalogue.

use std::collections::BTreeMap;

use serde::Serialize;
use tidelog_core::{Slot, codec};
use tidelog_store::{Disk, MemoryDisk, Settings, ShardStore, rebuild};

use crate::{
    cue::{BLOCKS, await_the_cue},
    faults::resume,
    forgery::forge_pack,
    history::{History, settings},
    machine::{Machine, produce, tidy},
    shards::shard_settings,
    validator::{Role, Validator},
    workload::Workload,
};

/// Every file, by its path, as that release left it after the whole [`Workload`].
const FILES: &[u8] = include_bytes!("before_the_list_of_losses.bin");

/// The one mended batch that it has thinned.
const THINNED_MENDED: Slot = Slot(7);
/// A search makes a second pass if its first has found something.
const SEARCH_STEPS: usize = 2;

fn old_machine(seed: u64) -> Machine {
    Machine::with(disk_with(FILES, seed), Workload::settings())
}

fn disk_with(files: &[u8], seed: u64) -> MemoryDisk {
    let disk = MemoryDisk::new(seed);
    for (path, content) in postcard::from_bytes::<BTreeMap<&str, &[u8]>>(files).unwrap() {
        disk.write(path, 0, content).unwrap();
        disk.sync(path).unwrap();
        disk.sync_folder(path.rsplit_once('/').map_or("", |(folder, _)| folder)).unwrap();
    }
    disk
}

#[test]
fn it_opens_with_nothing_lost_wherever_the_power_fails_in_its_upgrade() {
    let (workload, counted) = (Workload::new(), old_machine(0));
    assert!(counted.fsck().is_clean());
    let before = counted.disk.changes();
    tidy(&counted.open()).unwrap();
    for cut in 0..=counted.disk.changes() - before {
        let machine = old_machine(cut);
        machine.disk.cut_power_after(cut);
        machine.try_open().and_then(|(store, _)| tidy(&store)).ok();
        machine.disk.power_cut();

        let store = resume(&workload, &machine, workload.len());
        tidy(&store).unwrap();
        // Its recoding has no tag, so it is served and yet repaired.
        let mended = workload.history.entry(THINNED_MENDED.0);
        assert_eq!(store.log().recoding(THINNED_MENDED).unwrap(), mended.recoding);
        assert_eq!(store.log().first_damaged(), Some(THINNED_MENDED..THINNED_MENDED.next()));
        assert_eq!(store.health().lost_slots(store.log().len()), 1);
        store.log().repair(&[mended]).unwrap();
        (0..SEARCH_STEPS).for_each(|_| tidy(&store).unwrap());
        let health = store.health();
        assert_eq!((store.chunk_losses(), health.lost_slots(store.log().len())), (0, 0));
        assert!(!health.is_searching && machine.files_in("spilled/packs").is_empty());
    }
}

#[test]
fn spilled_chunks_that_it_lost_before_its_upgrade_are_missed() {
    let machine = old_machine(0);
    machine.files_in("archive/spilled").iter().for_each(|path| machine.disk.remove(path).unwrap());
    let store = machine.open();
    tidy(&store).unwrap();
    assert!(store.health().lost_shares > 0);
}

/// Its list had room for 4,096 packs. This one has had room for none, and the archive has lost them.
fn machine_with_unlisted_losses(seed: u64) -> Machine {
    let machine = old_machine(seed);
    forge_pack(&machine, ("spilled/packs", "spilled/packs"), |copies| {
        let (released, _): (Slot, Vec<(Slot, String)>) = postcard::from_bytes(&copies[0]).unwrap();
        copies.fill(codec::encode(&(released, Vec::<(Slot, String)>::new())).to_vec());
    });
    machine.files_in("archive/spilled").iter().for_each(|path| machine.disk.remove(path).unwrap());
    machine.disk.sync("spilled/packs").unwrap();
    machine.disk.sync_folder("spilled").unwrap();
    machine.disk.sync_folder("archive/spilled/000000/000").unwrap();
    machine
}

#[test]
fn so_are_those_of_packs_that_its_list_had_no_room_for() {
    let store = machine_with_unlisted_losses(0).open();
    tidy(&store).unwrap();
    assert_eq!(store.chunk_losses(), 0, "the list must be sound");
    assert!(store.health().lost_shares > 0, "nothing says that they were there");
}

#[test]
fn each_of_those_is_owed_wherever_the_power_fails_in_its_upgrade() {
    let (workload, counted) = (Workload::new(), machine_with_unlisted_losses(0));
    let before = counted.disk.changes();
    counted.open();
    for cut in 0..=counted.disk.changes() - before {
        let machine = machine_with_unlisted_losses(cut);
        machine.disk.cut_power_after(cut);
        machine.try_open().ok();
        machine.disk.power_cut();

        let (store, owed) = (machine.open(), machine.fsck().lost_shares);
        let batches = (0..).zip(&workload.history.slots).skip(store.released().0 as usize);
        let gone = batches.filter(|(slot, batch)| produce(&store, batch, *slot).is_none());
        let gone = Vec::from_iter(gone.map(|(slot, _)| Slot(slot)));
        let is_owed = |slot| owed.iter().any(|run| run.contains(slot));
        assert!(!gone.is_empty() && gone.iter().all(is_owed), "{gone:?} are gone, {owed:?} owed");
    }
}

#[test]
fn all_its_chunks_are_in_doubt_if_it_cannot_tell_how_far_they_went() {
    let machine = machine_with_unlisted_losses(0);
    let newest = Workload::new().history.blocks.pop().unwrap();
    machine.corrupt("blocks/0", &newest.block.parent.0);
    assert!(machine.open().chunk_losses() > 0);
}

/// Writes a note with good checksums, as an earlier release would have.
fn write_note(machine: &Machine, path: &str, value: &impl Serialize) {
    let any_note = machine.disk.read("losses/list", 0, usize::MAX).unwrap();
    machine.disk.truncate(path, 0).unwrap();
    machine.disk.write(path, 0, &any_note).unwrap();
    forge_pack(machine, (path, path), |copies| copies.fill(codec::encode(value).to_vec()));
    machine.disk.sync(path).unwrap();
    machine.disk.sync_folder(path.rsplit_once('/').unwrap().0).unwrap();
}

/// Higher than any edition that these tests reach by themselves.
const EDITION: u64 = 1000;

/// Puts the notes of a release before c7995528 in the place of the catalogue.
fn write_earlier_notes(machine: &Machine) {
    let name = |path: &String| {
        let parts = Vec::from_iter(path.rsplit('/').next().unwrap().split('-'));
        let [first, last] = [parts[0], parts[1]].map(|it| it.parse::<u64>().unwrap());
        (first, last, u128::from_str_radix(parts[2], 16).unwrap())
    };
    let names = Vec::from_iter(machine.files_in("archive/spilled/").iter().map(name));
    write_note(machine, "spilled/000000000", &(EDITION, names));
    let (released, folders, is_partial) = (Slot(0), BTreeMap::from([(0_u64, EDITION)]), false);
    write_note(machine, "spilled/index", &(released, EDITION, folders, is_partial));
    for path in [machine.files_in("catalogue/"), machine.files_in("archive/catalogue/")].concat() {
        machine.disk.remove(&path).unwrap();
        machine.disk.sync_folder(path.rsplit_once('/').unwrap().0).unwrap();
    }
}

/// They left an index without its last field, and no trace of the old list.
#[test]
fn they_are_owed_once_if_a_release_between_has_opened_the_folder() {
    let machine = machine_with_unlisted_losses(0);
    let nothing_lost = Machine::new(Workload::settings());
    nothing_lost.open();
    let forget_losses = || {
        let list = nothing_lost.disk.read("losses/list", 0, usize::MAX).unwrap();
        machine.disk.remove("losses/list").unwrap();
        machine.disk.write("losses/list", 0, &list).unwrap();
    };
    machine.open();
    forget_losses();
    assert_eq!(machine.open().health().lost_shares, 0);

    write_earlier_notes(&machine);
    let store = machine.open();
    tidy(&store).unwrap();
    assert!(store.health().lost_shares > 0 && store.chunk_losses() == 0);
}

/// What that release has left after `cue::aged` of a validator that only votes.
fn voter_of_c7995528() -> Machine {
    let disk = disk_with(include_bytes!("voter_of_c7995528.bin"), 0);
    Machine::with(disk, Settings { chunk_budget: 64_000, ..settings() })
}

#[test]
fn the_notes_of_c7995528_still_show_a_lost_pack_wherever_the_power_fails_in_its_upgrade() {
    let history = History::of(BLOCKS + 1, 300);
    let sound = voter_of_c7995528();
    let harmed = sound.snapshot();
    harmed.disk.remove(&harmed.files_in("archive/spilled/")[1]).unwrap();
    harmed.disk.sync_folder("archive/spilled/000000/000").unwrap();
    for (old, is_harmed) in [(sound, false), (harmed, true)] {
        for cut in 0.. {
            let machine = old.snapshot();
            let before = machine.disk.changes();
            machine.disk.cut_power_after(cut);
            machine.try_open().and_then(|(store, _)| tidy(&store)).ok();
            let has_ended = machine.disk.changes() < before + cut;
            machine.disk.power_cut();

            assert_eq!(machine.fsck().has_losses(), is_harmed, "write {cut}");
            let validator = Validator::start(&machine, &history, Role::OnlyVotes, BLOCKS);
            assert_eq!(validator.store.chunk_losses(), 0, "write {cut}");
            assert_eq!(await_the_cue(validator), Ok(()), "write {cut}");
            assert_eq!(machine.files_in("spilled/"), [""; 0]);
            if has_ended {
                break;
            }
        }
    }
}

#[test]
fn a_rebuild_leaves_the_notes_of_c7995528_for_that_release_to_use() {
    let machine = voter_of_c7995528();
    let files = machine.files_in("");
    let Machine { disk, archive, settings } = &machine;
    assert!(rebuild(disk.clone(), archive.clone(), *settings).unwrap().is_clean());
    for folder in ["spilled/", "catalogue/", "archive/"] {
        let before = files.iter().filter(|path| path.starts_with(folder));
        assert!(before.eq(&machine.files_in(folder)), "it has changed {folder}");
    }
}

#[test]
fn a_note_of_c7995528_that_is_lost_or_old_leaves_all_chunks_in_doubt() {
    let old = voter_of_c7995528();
    let harms: [fn(&Machine); 5] = [
        |it| it.disk.remove("spilled/000000000").unwrap(),
        |it| it.disk.remove("spilled/index").unwrap(),
        |it| it.disk.truncate("spilled/index", 0).unwrap(),
        |it| write_note(it, "spilled/000000000", &(0_u64, Vec::<()>::new())),
        |it| write_note(it, "spilled/index", &(Slot(0), 0_u64, Vec::<()>::new(), false, true)),
    ];
    for (which, harm) in harms.into_iter().enumerate() {
        let machine = old.snapshot();
        harm(&machine);
        assert!(machine.open().chunk_losses() > 0, "harm {which}");
    }
}

/// They would take a pack whose name they cannot read for lost, and write the catalogue anew without it.
#[test]
fn earlier_releases_refuse_a_folder_that_this_one_has_founded_or_opened() {
    // Each of them reads this file first, and stops unless it has format 2, 3 or 4.
    let format = |machine: &Machine| machine.disk.read("owner", 8, 4).unwrap()[0];
    assert_eq!(format(&Machine::new(Workload::settings())), 5);

    for (machine, earlier) in [(old_machine(0), 2), (voter_of_c7995528(), 4)] {
        machine.fsck();
        tidelog_store::rebuild(machine.disk.clone(), machine.archive.clone(), machine.settings)
            .unwrap();
        assert_eq!(format(&machine), earlier);
        machine.open();
        machine.disk.power_cut();
        assert_eq!(format(&machine), 5);
        assert!(machine.fsck().is_clean());
    }

    let shard = Machine::with(MemoryDisk::new(0), shard_settings());
    let open = || ShardStore::open(shard.disk.clone(), shard.archive.clone(), shard.settings);
    open().unwrap().claim_archive().unwrap();
    // An archive's name keeps the format of release 0.4.0, in which that also wrote the folder's.
    let of_archive = shard.disk.read("archive/owner", 0, usize::MAX).unwrap();
    shard.disk.write("owner", 0, &of_archive).unwrap();
    let (disk, archive) = (shard.disk.clone(), shard.archive.clone());
    tidelog_store::fsck_shard(disk, archive, (shard.settings.into(), true), |_, _| ()).unwrap();
    assert_eq!(format(&shard), 4);
    open().unwrap();
    assert_eq!(format(&shard), 5);
}

#[test]
fn a_rebuild_beside_an_earlier_release_does_not_lock_that_out_by_mending_the_owner() {
    let machine = voter_of_c7995528();
    machine.disk.remove("owner").unwrap();
    tidelog_store::rebuild(machine.disk.clone(), machine.archive.clone(), machine.settings)
        .unwrap();
    assert_eq!(machine.files_in("owner"), [""; 0]);
}

#[test]
fn a_later_field_that_cannot_be_decoded_does_not_pass_for_absent() {
    // The list of losses up to its field `former_end`, of which only 0 and 1 begin an `Option`.
    for (tag, is_lost) in [(0_u8, false), (7, true)] {
        let machine = Machine::new(Workload::settings());
        machine.open();
        write_note(&machine, "losses/list", &([0_u8; 9], tag));
        assert_eq!(machine.open().chunk_losses() > 0, is_lost);
    }
}
