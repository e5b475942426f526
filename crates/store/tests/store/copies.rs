//! A mirror and its shards copy their slots to a bucket ahead of any budget, with the proofs (rule U9).

use std::ops::Range;

use tidelog_core::{Ack, Attestation, Digest, NodeId, Peer, Signature, Slot, ValidatorId};
use tidelog_store::{
    ArchiveCopy, Disk, Gap, LogEntry, MemoryDisk, Place, ProvenBlock, Settings, ShardStore, Store,
};

use crate::{
    history::{History, settings},
    machine::{Machine, scrub_and_move},
    shards::{entries_at, shard_settings},
};

/// More steps than lie between two copies, or two listings.
const STEPS: usize = 120;

fn mirror(log_budget: Option<u64>) -> Machine {
    let (me, node) = (Peer::Mirror(NodeId(9)), NodeId(9));
    let machine =
        Machine::with(MemoryDisk::new(0), Settings { me, node, log_budget, ..settings() });
    machine.archive.set_remote();
    machine
}

fn wait(store: &Store) {
    (0..3 * STEPS).for_each(|_| _ = scrub_and_move(store).unwrap());
}

fn copy_of(machine: &Machine) -> ArchiveCopy {
    ArchiveCopy::new(vec![Place::Bucket(machine.archive.clone())])
}

fn copied(machine: &Machine, slots: Range<u64>) -> Vec<LogEntry> {
    let copy = copy_of(machine);
    slots.filter_map(|slot| copy.entry(Slot(slot), Some).unwrap()).collect()
}

pub fn proven(history: &History, numbers: Range<usize>) -> Vec<ProvenBlock> {
    let prove = |full: &_| {
        let (acks, attestations, mirrors) = Default::default();
        ProvenBlock { full: Clone::clone(full), acks, attestations, mirrors }
    };
    history.blocks[numbers].iter().map(prove).collect()
}

#[test]
fn a_mirrors_bucket_gets_each_slot_once_though_it_is_copied_first_and_thinned_later() {
    let (machine, history) = (mirror(Some(64_000)), History::of(150, 300));
    let store = machine.open();
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    for first in (0..300).step_by(30) {
        store.log().append(&history.entries(first..first + 30)).unwrap();
        wait(&store);
        assert_eq!(copied(&machine, 0..300), history.entries(0..first + 30));
    }
    assert!(store.log().thinned_below() > Slot(150));
    let slots_in = |path: &String| {
        let mut ends =
            path.rsplit('/').next().unwrap().split('-').map(|it| it.parse().unwrap_or(0));
        ends.next().unwrap()..=ends.next().unwrap()
    };
    assert!(machine.files_in("archive/log/").iter().flat_map(slots_in).eq(0..300));
    assert!(machine.files_in("archive/log/").len() <= 110, "a pack has several slots");
    assert_eq!(store.health().uploaded_bytes, machine.bytes_in("archive/log/"));
    drop(store);
    assert!(machine.fsck().is_clean());
}

#[test]
fn a_mirror_that_catches_up_within_a_budget_calls_its_bucket_under_four_times_for_a_pack() {
    let (machine, history) = (mirror(Some(64_000)), History::of(400, 300));
    let store = machine.open();
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    scrub_and_move(&store).unwrap();
    let before = machine.archive.calls();
    for slot in 0..800 {
        while !store.log().has_room() {
            scrub_and_move(&store).unwrap();
        }
        store.log().append(&history.entries(slot..slot + 1)).unwrap();
    }
    let (calls, packs) = (machine.archive.calls() - before, machine.files_in("archive/log/").len());
    assert!(packs > 100 && calls < 4 * packs as u64, "{calls} calls for {packs} packs");
}

#[test]
fn a_copy_that_the_bucket_loses_is_made_again_from_the_disk() {
    let (machine, history) = (mirror(None), History::of(30, 300));
    let store = machine.open();
    for first in [0, 20, 40] {
        store.log().append(&history.entries(first..first + 20)).unwrap();
        wait(&store);
    }
    machine.disk.remove(&machine.files_in("archive/log/")[1]).unwrap();
    wait(&store);
    assert_eq!(copied(&machine, 0..60), history.entries(0..60));
}

#[test]
fn a_mirror_archives_the_chunks_that_prove_a_liars_batch() {
    let (machine, history) = (mirror(None), History::partly_unclean(2, 300));
    let mut entries = history.entries(0..4);
    entries[3].chunks = history.share(3);
    entries[3].recoding = None;
    entries[3].leaf.contents = None;
    entries[3].bytes = Default::default();
    let store = machine.open();
    store.log().append(&entries).unwrap();
    wait(&store);
    assert_eq!(copied(&machine, 0..4), entries);
}

#[test]
fn a_shards_bucket_gets_each_slot_once_also_across_a_restart() {
    let machine = Machine::with(MemoryDisk::new(0), shard_settings());
    machine.archive.set_remote();
    let (entries, mut uploaded) = (entries_at((0..300).map(|it| 3 * it)), 0);
    for (round, some) in entries.chunks(30).enumerate() {
        let store =
            ShardStore::open(machine.disk.clone(), machine.archive.clone(), machine.settings);
        let store = store.unwrap();
        store.put(0, some).unwrap();
        (0..STEPS).for_each(|_| _ = store.maintain().and(store.survey()).unwrap());
        assert_eq!(copied(&machine, 0..900), entries[..30 * (round + 1)]);
        uploaded += store.health().uploaded_bytes;
    }
    assert!(machine.bytes_in("slots/") < 64_000);
    assert_eq!(uploaded, machine.bytes_in("archive/log/"));
    assert!(uploaded < 300 * 800, "{uploaded} bytes");
}

#[test]
fn slots_count_as_unproven_until_the_bucket_has_proofs_with_enough_attestations() {
    let (machine, history) = (mirror(None), History::of(30, 300));
    let store = machine.open();
    store.log().append(&history.entries(0..60)).unwrap();
    let proofs = store.proofs().unwrap();
    proofs.put(proven(&history, 1..6), true).unwrap();
    proofs.put(proven(&history, 11..16), false).unwrap();
    proofs.put(proven(&history, 16..21), true).unwrap();
    proofs.put(proven(&history, 21..31), true).unwrap();
    machine.disk.remove(&machine.files_in("archive/proofs/")[1]).unwrap();
    drop(store);

    let store = machine.open();
    wait(&store);
    let proofs = store.proofs().unwrap();
    let next = |gap, from| proofs.next_gap(gap, Slot(from)).unwrap().map(|it| it.start.0..it.end.0);
    assert_eq!([0, 20, 40].map(|from| next(Gap::Acks, from)), [Some(10..20), Some(30..40), None]);
    assert_eq!([0, 30].map(|from| next(Gap::Attestations, from)), [Some(20..30), None]);
    let copy = copy_of(&machine);
    assert_eq!(copy.span().unwrap(), Slot(0)..Slot(60));
    let found = [9, 10, 21, 59]
        .map(|slot| copy.block_of(Slot(slot), |_, _| true).unwrap().map(|it| it.full));
    assert_eq!(
        found,
        [Some(5), None, Some(11), Some(30)].map(|it| it.map(|it| history.blocks[it].clone()))
    );
}

#[test]
fn a_block_has_the_attestations_of_all_archives_in_any_order() {
    let history = History::of(1, 300);
    let word = Attestation { end: Slot(2), topics: Digest::ZERO, signature: Signature([0; 64]) };
    let machines = [&[4][..], &[4, 5], &[6]].map(|signers| {
        let (machine, mut blocks) = (mirror(None), proven(&history, 1..2));
        blocks[0].attestations = signers.iter().map(|id| (NodeId(*id), word)).collect();
        machine.open().proofs().unwrap().put(blocks, signers != [6]).unwrap();
        machine
    });
    for order in [[0, 1, 2], [2, 1, 0]] {
        let places = order.map(|it| Place::Bucket(machines[it].archive.clone()));
        let proven =
            ArchiveCopy::new(places.into()).block_of(Slot(0), |_, _| true).unwrap().unwrap();
        assert_eq!(Vec::from_iter(proven.attestations.iter().map(|it| it.0.0)), [4, 5, 6]);
    }
}

#[test]
fn a_block_has_the_newest_proof_that_suffices_in_any_order_of_the_archives() {
    let (history, signature) = (History::of(1, 300), Signature([0; 64]));
    let word = Attestation { end: Slot(2), topics: Digest::ZERO, signature };
    let machines = [(0, 3), (1, 2), (2, 1)].map(|(epoch, count)| {
        let (machine, mut blocks) = (mirror(None), proven(&history, 1..2));
        blocks[0].acks = vec![Ack { signer: ValidatorId(0), epoch, signature }];
        blocks[0].attestations = (0..count).map(|id| (NodeId(id), word)).collect();
        machine.open().proofs().unwrap().put(blocks, count > 1).unwrap();
        machine
    });
    for order in [[0, 1, 2], [2, 1, 0], [1, 0, 2]] {
        let copy =
            ArchiveCopy::new(order.map(|it| Place::Bucket(machines[it].archive.clone())).into());
        let epochs = [0, 2, 3, 4].map(|needed| {
            copy.block_of(Slot(0), |_, count| count >= needed).unwrap().unwrap().acks[0].epoch
        });
        assert_eq!(epochs, [2, 1, 0, 2]);
    }
}
