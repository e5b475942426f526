//! A forger who takes chunks out of a spilled pack, and picks them so that its slots keep their CRC (rule S9).

use std::collections::BTreeMap;

use tidelog_core::{Slot, codec};
use tidelog_store::Settings;

use crate::{
    forgery::forge_pack,
    history::{History, decide, settings, vote},
    machine::{Machine, tidy},
};

/// A validator that has voted for all slots but `missed`, and the path of its first spilled pack.
fn spilled(missed: Option<u64>) -> (Machine, String) {
    let machine =
        Machine::new(Settings { chunk_budget: 1_600_000, segment_bytes: 48_000, ..settings() });
    let (store, history) = (machine.open(), History::of(1200, 300));
    for full in &history.blocks[1..] {
        let voted = full.slots().filter(|(slot, _)| Some(slot.0) != missed);
        let batches = Vec::from_iter(voted.map(|(slot, _)| history.slots[slot.0 as usize].clone()));
        store.commit(&vote(&batches)).unwrap();
        store.commit(&decide(full)).unwrap();
        tidy(&store).unwrap();
    }
    let path = machine.files_in("archive/spilled/").remove(0);
    (machine, path)
}

pub fn slot_of(frame: &[u8]) -> u64 {
    codec::decode_start(frame).unwrap()
}

pub fn crc(slots: &[u64]) -> u32 {
    crc32fast::hash(&Vec::from_iter(slots.iter().flat_map(|slot| slot.to_le_bytes())))
}

/// Fewer slots with the same first, last and CRC. That is linear, so two halves can be chosen apart.
fn fewer_with_the_same_crc(slots: &[u64]) -> Vec<u64> {
    let pick = |from: &[u64], mask: u32| {
        Vec::from_iter((0..from.len()).filter(|at| mask >> at & 1 == 1).map(|at| from[at]))
    };
    let (front, rest) = slots.split_at(18);
    let (middle, back) = rest.split_at(22);
    assert!(!back.is_empty(), "the last slot must stay");
    let masks = (0..1u32 << middle.len()).filter(|mask| mask.count_ones() == 11);
    let ends = masks.map(|mask| [&pick(middle, mask), back].concat());
    let ends = BTreeMap::from_iter(ends.map(|end| (crc(&end), end)));
    let zeros = vec![0; 11 + back.len()];
    let mut starts = (1..1 << front.len()).step_by(2).map(|mask| pick(front, mask));
    let found = starts.find_map(|start| {
        let end = ends.get(&(crc(slots) ^ crc(&[&start[..], &zeros].concat()) ^ crc(&zeros)))?;
        Some([&start[..], end].concat())
    });
    found.filter(|found| crc(found) == crc(slots)).unwrap()
}

/// Whether `fsck` misses every chunk that the forger takes out of the pack at `path`.
fn misses_what_is_taken(machine: &Machine, path: &str) -> bool {
    let mut taken = Vec::new();
    forge_pack(machine, (path, path), |frames| {
        taken = Vec::from_iter(frames.iter().map(|frame| slot_of(frame)));
        let left = fewer_with_the_same_crc(&taken);
        taken.retain(|slot| !left.contains(slot));
        frames.retain(|frame| left.contains(&slot_of(frame)));
    });
    let lost = machine.fsck().lost_shares;
    taken.iter().all(|slot| lost.iter().any(|run| (run.start.0..run.end.0).contains(slot)))
}

#[test]
fn a_pack_with_fewer_slots_and_the_same_crc_is_a_loss() {
    for missed in [None, Some(7)] {
        let (machine, path) = spilled(missed);
        assert_eq!(machine.fsck().lost_shares, []);
        assert!(misses_what_is_taken(&machine, &path), "it missed the vote for {missed:?}");
    }
}

/// A pack with a gap, under the name that an earlier release gave it.
fn spilled_earlier() -> (Machine, String) {
    let (machine, path) = spilled(Some(7));
    let mut slots = Vec::new();
    forge_pack(&machine, (&path, &path), |frames| {
        slots.extend(frames.iter().map(|it| slot_of(it)))
    });
    let old_path = format!("{}-{:08x}", path.rsplit_once('-').unwrap().0, crc(&slots));
    forge_pack(&machine, (&path, &old_path), |_| ());
    // The catalogue is then made anew from the archive's names.
    machine.lose_the_catalogue();
    tidy(&machine.open()).unwrap();
    (machine, old_path)
}

#[test]
fn a_gap_in_a_pack_that_an_earlier_release_has_named_is_made_up_for_once() {
    let (machine, path) = spilled_earlier();
    let inspection = machine.fsck();
    assert_eq!(inspection.lost_shares, [Slot(7)..Slot(8)]);
    assert!(!inspection.damaged_files.contains(&path));

    let store = machine.open();
    assert_eq!(store.health().lost_shares, 1);
    store.log().append(&History::of(4, 300).entries(0..8)).unwrap();
    tidy(&store).unwrap();
    drop(store);
    assert_eq!(machine.fsck().lost_shares, []);
    forge_pack(&machine, (&path, &path), |frames| drop(frames.remove(8)));
    assert_eq!(machine.fsck().lost_shares, [Slot(9)..Slot(10)]);
}

#[test]
fn nor_can_a_forger_match_the_crc_of_a_pack_with_a_gap_that_an_earlier_release_has_named() {
    let (machine, path) = spilled_earlier();
    assert_eq!(machine.fsck().lost_shares, [Slot(7)..Slot(8)]);
    assert!(misses_what_is_taken(&machine, &path), "it counts chunks that are gone");
}
