//! Damage to the first bytes of a file that costs nothing: `fsck` reports what no power cut can have left.

use tidelog_core::Digest;
use tidelog_store::{Accused, Disk, PayersPin, Site, rebuild};

use crate::{
    faults::{aged, is_never_synced},
    history::settings,
    machine::{Machine, tidy},
    workload::Workload,
};

const NOTES: [&str; 6] = [
    "owner",
    "losses/list",
    "catalogue/root",
    "own/manifest",
    "chunks/manifest",
    "blocks/manifest",
];
/// A bit in each of a file's two marks.
const MARKS: [u64; 2] = [8 * 17, 8 * 39];

fn with_all_notes(workload: &Workload) -> Machine {
    let machine = aged(workload);
    let store = machine.open();
    tidy(&store).unwrap();
    assert!(machine.fsck().is_clean());
    machine
}

#[track_caller]
fn assert_reported_until_mended(machine: &Machine, path: &str) {
    let changes = machine.disk.changes();
    let inspection = machine.fsck();
    assert_eq!(inspection.damaged_files, [path]);
    assert!(inspection.repaired_files.is_empty() && machine.disk.changes() == changes);

    let (started, rebuilt) = (machine.snapshot(), machine.snapshot());
    tidy(&started.open()).unwrap();
    assert!(started.fsck().is_clean(), "{path}: {:?}", started.fsck());
    let inspection = rebuild(rebuilt.disk.clone(), rebuilt.archive.clone(), rebuilt.settings);
    assert!(inspection.unwrap().is_clean() && rebuilt.fsck().is_clean(), "{path}");
}

#[test]
fn a_bad_mark_in_a_note_is_reported_until_a_start_or_a_rebuild_has_mended_it() {
    let sound = with_all_notes(&Workload::new());
    for path in NOTES {
        for bit in MARKS {
            let machine = sound.snapshot();
            machine.disk.flip_bit(path, bit);
            assert_reported_until_mended(&machine, path);
        }
    }
}

#[test]
fn so_is_a_last_segment_with_no_frames_that_is_gone_or_harmed() {
    for path in ["log/0000000000", "blocks/0000000000"] {
        for harm in ["gone", "emptied", "halved", "flipped"] {
            let machine = Machine::new(settings());
            drop(machine.open());
            match harm {
                "gone" => machine.disk.remove(path).unwrap(),
                "emptied" => machine.disk.truncate(path, 0).unwrap(),
                "halved" => machine.disk.truncate(path, 20).unwrap(),
                _ => machine.disk.flip_bit(path, 8),
            }
            assert_reported_until_mended(&machine, path);
        }
    }
}

#[test]
fn a_power_cut_while_marks_are_mended_loses_nothing_and_begins_no_search() {
    let workload = Workload::new();
    let marked = with_all_notes(&workload);
    NOTES.iter().for_each(|path| marked.disk.flip_bit(path, MARKS[0]));
    let whole_start = marked.snapshot();
    let before = whole_start.disk.changes();
    drop(whole_start.open());
    for cut in 0..whole_start.disk.changes() - before {
        let machine = marked.snapshot();
        machine.disk.cut_power_after(cut);
        drop(machine.try_open());
        machine.disk.power_cut();

        let (store, found) = machine.try_open().unwrap();
        assert_eq!(found, workload.records(workload.len()));
        assert_eq!(store.health().damaged_files, [""; 0]);
        workload.assert_kept(&store, workload.len());
        assert!(machine.fsck().is_clean());
    }
}

#[test]
fn a_mark_that_cannot_be_mended_stops_no_start() {
    let machine = with_all_notes(&Workload::new());
    machine.disk.flip_bit("blocks/manifest", MARKS[0]);
    machine.disk.fail_writes(Some("blocks/draft"));
    assert_eq!(machine.open().health().damaged_files, [""; 0]);
    assert_eq!(machine.fsck().damaged_files, ["blocks/manifest"]);
}

#[test]
fn no_power_cut_at_any_write_is_reported() {
    let workload = Workload::new();
    for cut in 0..aged(&workload).disk.changes() {
        let machine = Machine::seeded(Workload::settings(), cut);
        machine.disk.cut_power_after(cut);
        machine.try_open().map(|(store, _)| workload.run(&store, 0)).ok();
        machine.disk.power_cut();
        assert_eq!(machine.fsck().damaged_files, [""; 0], "after {cut} changes");
    }
}

#[test]
fn a_bad_mark_in_a_closed_segment_is_reported_until_a_rebuild_mends_it() {
    let aged = aged(&Workload::new());
    for (folder, mark) in
        ["blocks/0", "log/0", "chunks/0"].map(|it| MARKS.map(|mark| (it, mark))).concat()
    {
        let machine = aged.snapshot();
        let path = machine.files_in(folder).remove(0);
        machine.disk.flip_bit(&path, mark);
        assert_eq!(machine.fsck().damaged_files, [path]);
        let Machine { disk, archive, settings } = machine;
        assert!(tidelog_store::rebuild(disk, archive, settings).unwrap().is_clean());
    }
}

/// Only the marks that are overwritten in place, and the tables' newest rows, can be torn.
#[test]
fn a_flipped_bit_in_the_framing_of_any_file_fails_fsck_unless_a_power_cut_can_explain_it() {
    let (sound, mut passed) = (with_all_notes(&Workload::new()), Vec::new());
    let store = sound.open();
    store.keep_evidence(Accused::founder(2), b"a lie").unwrap();
    store.pin_payers(PayersPin { fingerprint: Digest::ZERO, is_in_force: true }).unwrap();
    store.list_witnesses(&[Site::Folder("/witness".into())].into()).unwrap();
    let last =
        ["own/0", "chunks/0", "blocks/0", "log/0"].map(|it| sound.files_in(it).pop().unwrap());
    let mut paths = sound.files_in("");
    paths.retain(|it| !["blocks/index", "log/index", "log/tree"].contains(&&**it));
    paths.retain(|it| !is_never_synced(it));
    paths.dedup_by_key(|it| it.split('0').next().map(String::from));
    let (preamble, head) = (8, 8 * 41);
    for path in paths.iter().chain(&last) {
        let can_tear = last.contains(path) || ["safety/journal", "log/manifest"].contains(&&**path);
        let bits = [preamble, head].into_iter().chain(MARKS.into_iter().filter(|_| !can_tear));
        for bit in bits.filter(|bit| bit / 8 < sound.disk.size(path).unwrap()) {
            let machine = sound.snapshot();
            machine.disk.flip_bit(path, bit);
            let found = machine.fsck();
            passed.extend(found.is_clean().then_some((path, bit)));
            if !found.has_losses() || MARKS.contains(&bit) {
                rebuild(machine.disk.clone(), machine.archive.clone(), machine.settings).unwrap();
                assert_eq!(machine.fsck(), sound.fsck(), "bit {bit} of {path} is not mended");
            }
        }
    }
    assert_eq!(passed, []);
}
