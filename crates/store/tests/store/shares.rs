//! Restoring shares beside damaged disks and archives, above all those that no download gives back.

use tidelog_core::{BlockNumber, Digest, Hasher, Slot};
use tidelog_store::{Disk, Maintenance, Result, Settings, Store};

use crate::{
    cue::put_back,
    forged_sums::{crc, slot_of},
    forgery::forge_pack,
    history::{History, ME, decide, settings, thresholds, vote},
    machine::{Machine, archive_step, give_shares, owe_shares, produce, tidy, wanted_slots},
};

const BLOCKS: usize = 40;
/// The first invalid batch of [`History::partly_unclean`].
const INVALID: usize = 5;

/// A validator that has spilled its older chunks. It got that of the slot `late` after all others.
fn spilled(late: Option<usize>) -> (Machine, Store, History) {
    spilled_with(Settings { chunk_budget: 32_000, ..settings() }, BLOCKS, late)
}

fn spilled_with(
    settings: Settings,
    blocks: usize,
    late: Option<usize>,
) -> (Machine, Store, History) {
    let machine = Machine::new(settings);
    let (store, history) = (machine.open(), History::partly_unclean(blocks, 300));
    for full in &history.blocks[1..] {
        let slots = full.slots().map(|(slot, _)| slot.0 as usize).filter(|it| Some(*it) != late);
        store.commit(&vote(&Vec::from_iter(slots.map(|it| history.slots[it].clone())))).unwrap();
        store.commit(&decide(full)).unwrap();
        tidy(&store).unwrap();
    }
    late.into_iter().for_each(|slot| store.commit(&vote(&history.slots[slot..=slot])).unwrap());
    (machine, store, history)
}

fn delete(machine: &Machine, paths: impl IntoIterator<Item = String>) {
    paths.into_iter().for_each(|path| machine.disk.remove(&path).unwrap());
}

/// Downloads the log, and gives the store the shares that it wants for as long as a search may take.
fn restore(store: &Store, history: &History) {
    store.log().append(&history.entries(0..history.slots.len() as u64)).unwrap();
    for _ in 0..100 {
        store.maintain(Maintenance::Chunks).unwrap();
        store.maintain(Maintenance::Shares).unwrap();
        archive_step(store).unwrap();
        give_shares(store, history);
    }
}

fn is_restored(store: &Store) -> bool {
    let health = store.health();
    !health.is_searching && health.lost_slots(store.log().len()) == 0
}

/// The name of a lost pack does not say which of the slots between its first and its last it held.
#[test]
fn the_search_ends_though_a_lost_pack_spans_an_unclean_chunk_that_is_still_on_the_disk() {
    let (machine, store, history) = spilled(Some(INVALID));
    drop(store);
    delete(&machine, machine.files_in("archive/spilled/"));
    let store = machine.open();
    restore(&store, &history);
    assert!(store.has_chunk(&history.slots[INVALID].header));
    assert!(is_restored(&store), "{:?}", store.health());
}

#[test]
fn an_unclean_chunk_that_outlived_the_disk_in_the_archive_is_missed_when_that_loses_it() {
    let (machine, store, history) = spilled(None);
    drop(store);
    delete(&machine, machine.files_in("").into_iter().filter(|it| !it.starts_with("archive/")));
    let store = machine.open();
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    owe_shares(&store, Slot(history.slots.len() as u64));
    let kept = machine.files_in("archive/spilled/");
    restore(&store, &history);
    let (header, slot) = (&history.slots[INVALID].header, Slot(INVALID as u64));
    assert!(is_restored(&store) && store.chunk(header, slot).unwrap().is_some());

    delete(&machine, kept);
    // The scrub rests for 600 steps.
    (0..7).for_each(|_| restore(&store, &history));
    assert!(is_restored(&store) && store.chunk(header, slot).unwrap().is_none());
    assert!(!store.full_share(slot).unwrap().is_empty(), "it owes nothing, and has nothing");
}

/// An empty disk of a validator that only votes, with a backup from before it has restored the shares of `history`.
fn restored(history: &History, owe: impl Fn(&Store, Slot)) -> (Machine, Machine) {
    let machine = Machine::new(settings());
    let (store, backup) = (machine.open(), machine.snapshot());
    store.set_vote_only(true);
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    owe(&store, Slot(history.slots.len() as u64));
    while !is_restored(&store) {
        Maintenance::ALL.into_iter().for_each(|kind| _ = store.maintain(kind).unwrap());
        give_shares(&store, history);
    }
    (machine, backup)
}

#[test]
fn an_old_catalogue_does_not_hide_the_loss_of_restored_shares() {
    let (earlier_disk, _, history) = spilled(None);
    let (machine, backup) = restored(&history, owe_shares);
    machine.disk.power_cut();
    assert!(!machine.fsck().has_losses());
    for (old, whose) in [(backup, "its own"), (earlier_disk, "an earlier disk's")] {
        let machine = machine.snapshot();
        put_back(&machine, &old, &["catalogue/", "archive/"]);
        assert!(machine.fsck().has_losses(), "{whose}");
        assert_eq!(machine.open().chunk_losses(), 1, "{whose}");
    }
}

/// That is how 0.3.0 leaves a disk that it has restored.
#[test]
fn a_start_raises_a_catalogue_whose_edition_is_from_before_its_restoration() {
    let history = History::partly_unclean(BLOCKS, 300);
    let (machine, _) = restored(&history, owe_shares);
    let (earlier_disk, _) = restored(&history, |it, end| (0..2).for_each(|_| owe_shares(it, end)));
    let store = machine.open();
    store.owe_shares_up_to(BlockNumber(3), Slot(0));
    store.maintain(Maintenance::Shares).unwrap();
    drop(store);
    assert_eq!(machine.open().chunk_losses(), 0);
    put_back(&machine, &earlier_disk, &["catalogue/", "archive/"]);
    assert_eq!(machine.open().chunk_losses(), 1);
}

#[test]
fn a_request_for_a_gap_in_a_pack_reads_no_block_of_its_other_slots() {
    let long_packs = Settings { chunk_budget: 1_600_000, segment_bytes: 200_000, ..settings() };
    let (machine, store, history) = spilled_with(long_packs, 30 * BLOCKS, Some(1));
    // The catalogue knows the gap, unless it has only found the pack.
    assert_eq!(store.archive_place(Slot(1)).unwrap().packs.len(), 0);
    drop(store);
    machine.lose_the_catalogue();
    let store = machine.open();
    tidy(&store).unwrap();
    let mut late = history.slots[1].header;
    // The chunk store has that chunk by now, and is passed by only for another header.
    late.length += 1;
    assert!(store.chunk(&late, Slot(1)).unwrap().is_none());
    assert_eq!(store.archive_place(Slot(1)).unwrap().packs.len(), 1);
    let reads = machine.disk.reads();
    assert!(store.chunk(&late, Slot(1)).unwrap().is_none());
    let reads = machine.disk.reads() - reads;
    assert!(reads < 5 && store.health().lost_shares == 0, "{reads} reads");
}

/// The disk is lost, and the forger renames a pack by `sum` of its slots but [`INVALID`]. It takes that chunk
/// away only once the validator has restored.
fn misses_a_chunk_that_the_name_leaves_out(sum: impl Fn(&[u64]) -> u128) {
    let long_packs = Settings { chunk_budget: 200_000, segment_bytes: 16_000, ..settings() };
    let (machine, store, history) = spilled_with(long_packs, 5 * BLOCKS, None);
    drop(store);
    delete(&machine, machine.files_in("").into_iter().filter(|it| !it.starts_with("archive/")));
    let (slot, mut others) = (Slot(INVALID as u64), Vec::new());
    let path = machine.files_in("archive/spilled/").into_iter().find(|path| {
        forge_pack(&machine, (path, path), |frames| {
            others = Vec::from_iter(frames.iter().map(|frame| slot_of(frame)));
        });
        others.contains(&slot.0)
    });
    others.retain(|other| *other != slot.0);
    assert!(others[0] < slot.0 && others.last() > Some(&slot.0), "it must lie within the pack");
    let path = path.unwrap();
    let forged = format!("{}-{:08x}", path.rsplit_once('-').unwrap().0, sum(&others));
    forge_pack(&machine, (&path, &forged), |_| ());

    let store = machine.open();
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    owe_shares(&store, Slot(history.slots.len() as u64));
    restore(&store, &history);
    assert!(is_restored(&store), "{:?}", store.health());
    drop(store);

    forge_pack(&machine, (&forged, &forged), |frames| frames.retain(|it| slot_of(it) != slot.0));
    let store = machine.open();
    restore(&store, &history);
    assert!(is_restored(&store), "{:?}", store.health());
    assert!(!store.full_share(slot).unwrap().is_empty(), "it owes nothing, and has nothing");
}

#[test]
fn a_crc_that_is_taken_from_the_bucket_hides_no_loss() {
    misses_a_chunk_that_the_name_leaves_out(|slots| crc(slots).into());
}

#[test]
fn a_hash_that_is_taken_from_the_bucket_hides_no_loss() {
    misses_a_chunk_that_the_name_leaves_out(|slots| {
        let joined = Vec::from_iter(slots.iter().flat_map(|slot| slot.to_le_bytes()));
        let hash = Hasher::new(b"tidelog/pack/").bytes(&joined).finish();
        u128::from_be_bytes(*hash.0.first_chunk().unwrap())
    });
}

/// The cluster was founded anew with the same keys. Before its blocks are back, nothing shows that.
#[test]
fn a_spilled_chunk_of_an_earlier_log_neither_makes_up_for_a_lost_one_nor_hides_its_full_share() {
    let (machine, store, earlier) = spilled(None);
    drop(store);
    delete(&machine, machine.files_in("").into_iter().filter(|it| !it.starts_with("archive/")));
    let (store, history) = (machine.open(), History::partly_unclean(3, 200));
    let slot = Slot(INVALID as u64);
    assert_eq!(store.archived_header(slot).unwrap(), Some(earlier.slots[INVALID].header));

    store.blocks().backfill(&history.blocks[1..]).unwrap();
    owe_shares(&store, slot.next());
    store.log().append(&history.entries(0..slot.next().0)).unwrap();
    tidy(&store).unwrap();
    assert!(wanted_slots(&store).contains(&slot));
    give_shares(&store, &history);
    tidy(&store).unwrap();
    assert_eq!(store.full_share(slot).unwrap(), history.share(slot.0));
}

/// A history whose first slot is of `lane`. All other slots are the same for any `lane`.
fn beginning_with(lane: usize) -> History {
    let mut history = History::new();
    for lane in std::iter::once(lane).chain([0; 10 * BLOCKS]) {
        let batch = history.disperse(lane, 300);
        history.order(&[batch]);
    }
    history
}

/// A validator that has voted for `history`, with the first pack of one that has voted for `forged`.
fn with_forged_pack(history: &History, forged: &History) -> Machine {
    let [victim, forger] = [history, forged].map(|history| {
        let settings = Settings { chunk_budget: 200_000, segment_bytes: 16_000, ..settings() };
        let machine = Machine::new(settings);
        let store = machine.open();
        for (full, batch) in history.blocks[1..].iter().zip(history.slots.chunks(1)) {
            store.commit(&vote(batch)).unwrap();
            store.commit(&decide(full)).unwrap();
            tidy(&store).unwrap();
        }
        machine
    });
    assert!(victim.fsck().is_clean());
    let path = &victim.files_in("archive/spilled/")[0];
    assert_eq!(*path, forger.files_in("archive/spilled/")[0]);
    victim.disk.remove(path).unwrap();
    victim.disk.write(path, 0, &forger.disk.read(path, 0, usize::MAX).unwrap()).unwrap();
    victim
}

/// Only the last few headers of a pack are looked at when it is fetched.
#[test]
fn a_spilled_chunk_of_another_batch_among_true_ones_is_a_loss() {
    let history = beginning_with(2);
    let machine = with_forged_pack(&history, &beginning_with(3));
    assert_eq!(machine.fsck().lost_shares, [Slot(0)..Slot(1)]);
    let store = machine.open();
    assert_eq!(store.chunk(&history.slots[0].header, Slot(0)).unwrap(), None);
    assert_eq!(store.health().lost_slots(store.log().len()), 1);
    restore(&store, &history);
    assert!(is_restored(&store), "{:?}", store.health());
}

#[test]
fn a_full_share_counts_only_with_k_true_chunks() {
    let (machine, store, history) = spilled(None);
    drop(store);
    delete(&machine, machine.files_in("archive/spilled/"));
    let (slot, share) = (Slot(INVALID as u64), history.share(INVALID as u64));
    let (of_another_batch, mut without_a_row) = (history.share(slot.0 - 2), share.clone());
    without_a_row[1].1.row_path.clear();
    let own_without_a_row = vec![(ME, history.slots[INVALID].chunk.clone())];
    let repeated = vec![share[0].clone(); thresholds().k];
    for chunks in [of_another_batch, repeated, without_a_row, own_without_a_row] {
        let store = machine.snapshot().open();
        store.log().append(&history.entries(0..history.slots.len() as u64)).unwrap();
        assert_eq!(store.chunk(&history.slots[INVALID].header, slot).unwrap(), None);
        tidy(&store).unwrap();
        assert!(wanted_slots(&store).contains(&slot));
        store.keep_share(slot, chunks);
        give_shares(&store, &history);
        tidy(&store).unwrap();
        assert!(wanted_slots(&store).contains(&slot), "the forgery has made up for the loss");
        restore(&store, &history);
        assert!(is_restored(&store) && store.full_share(slot).unwrap() == share);
    }
}

/// An empty disk with all the blocks of `history`, which owes a share of each slot.
fn new_disk(machine: &Machine, history: &History, is_vote_only: bool) -> Result<Store> {
    let (store, _) = machine.try_open()?;
    store.set_vote_only(is_vote_only);
    store.blocks().backfill(&history.blocks[1..])?;
    store.owe_shares_up_to(BlockNumber(1), Slot(history.slots.len() as u64));
    Ok(store)
}

fn fetch_all(store: &Store, history: &History) -> Result<()> {
    tidy(store)?;
    while !store.wanted_shares().is_empty() {
        give_shares(store, history);
        tidy(store)?;
    }
    Ok(())
}

#[test]
fn no_share_is_struck_off_before_it_is_durable_wherever_the_power_fails() {
    let history = History::partly_unclean(6, 300);
    for cut in 0.. {
        let machine = Machine::seeded(settings(), cut);
        machine.disk.cut_power_after(cut);
        let is_done =
            new_disk(&machine, &history, true).and_then(|it| fetch_all(&it, &history)).is_ok();
        machine.disk.power_cut();

        let store = new_disk(&machine, &history, true).unwrap();
        fetch_all(&store, &history).unwrap();
        assert_eq!((store.health().lost_shares, store.log().len()), (0, Slot(0)));
        for (slot, batch) in (0..).zip(&history.slots) {
            let has_chunk = produce(&store, batch, slot).as_ref() == Some(&batch.chunk);
            assert!(has_chunk || store.full_share(Slot(slot)).unwrap() == history.share(slot));
        }
        if is_done {
            break;
        }
    }
}

#[test]
fn a_validator_that_downloads_fetches_the_shares_that_lie_far_beyond_its_log() {
    let (machine, history) = (Machine::new(settings()), History::of(2100, 10));
    let store = new_disk(&machine, &history, false).unwrap();
    tidy(&store).unwrap();
    assert_eq!(wanted_slots(&store), Vec::from_iter((4096..4200).map(Slot)));

    store.log().append(&history.entries(0..4096)).unwrap();
    tidy(&store).unwrap();
    assert_eq!((store.health().lost_shares, wanted_slots(&store)), (104, Vec::new()));
}

#[test]
fn a_newcomer_that_downloads_also_inherits_the_shares_that_its_log_waits_for() {
    let (machine, history) = (Machine::new(settings()), History::of(5, 10));
    let store = new_disk(&machine, &history, false).unwrap();
    store.shares_to_inherit();
    tidy(&store).unwrap();
    assert_eq!((store.shares_to_inherit().len(), wanted_slots(&store)), (10, Vec::new()));
}

#[test]
fn while_the_archive_takes_nothing_shares_stay_owed_and_wait_within_a_bound() {
    let (machine, history) = (Machine::new(settings()), History::of(50, 1_000_000));
    let (store, mut given) = (new_disk(&machine, &history, true).unwrap(), 0);
    machine.archive.set_full(true);
    for _ in 0..100 {
        tidy(&store).unwrap();
        given += store.wanted_shares().len();
        give_shares(&store, &history);
    }
    assert!((1..=65).contains(&given) && store.health().lost_shares == 100, "{given} were fetched");

    machine.archive.set_full(false);
    fetch_all(&store, &history).unwrap();
    assert_eq!(store.health().lost_shares, 0);
}

/// A reader needs that path if the batch turns out to be unclean.
#[test]
fn a_spilled_chunk_whose_row_path_was_taken_away_is_a_loss() {
    let history = beginning_with(2);
    for row_path in [Vec::new(), vec![Digest::ZERO; 2]] {
        let mut forged = beginning_with(2);
        forged.slots[0].row_path = row_path;
        assert_eq!(with_forged_pack(&history, &forged).fsck().lost_shares, [Slot(0)..Slot(1)]);
    }
}

#[test]
fn the_newest_shares_are_restored_first_and_wait_for_no_older_block() {
    let (machine, history) = (Machine::new(settings()), History::of(3000, 10));
    let store = machine.open();
    store.set_vote_only(true);
    store.blocks().backfill(&history.blocks[2901..]).unwrap();
    // The last ten are not ordered yet, as far as it knows.
    owe_shares(&store, Slot(6010));
    tidy(&store).unwrap();
    assert_eq!(wanted_slots(&store), Vec::from_iter((5800..6000).map(Slot)));

    store.blocks().backfill(&history.blocks[1..2901]).unwrap();
    tidy(&store).unwrap();
    assert_eq!(wanted_slots(&store), Vec::from_iter((6000 - 4096..6000).map(Slot)));
}
