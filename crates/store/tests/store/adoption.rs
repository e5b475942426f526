//! An archive that outlives the disk: what it holds counts once it is verified, and nothing else does (rule S10).

use std::sync::Arc;

use tidelog_core::{Slot, ValidatorId};
use tidelog_store::{Disk, Held, LogEntry, MemoryDisk, Retention, Settings, Store};

use crate::{
    history::{History, settings},
    machine::{Machine, owe_shares, produce, tidy, wanted_slots},
    whole_log::{BUDGET, thinned},
};

pub fn lose_all_but_the_archive(machine: &Machine) {
    let lost = machine.disk.files().into_keys().filter(|path| !path.starts_with("archive/"));
    lost.for_each(|path| machine.disk.remove(&path).unwrap());
}

/// Plays retrieval until the log is complete and repaired, and returns the slots that it downloaded.
pub fn retrieve(store: &Store, history: &History) -> Vec<u64> {
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    owe_shares(store, Slot(history.slots.len() as u64));
    let (log, mut downloaded) = (store.log(), Vec::new());
    loop {
        tidy(store).unwrap();
        let next = log.len();
        if let Some(damaged) = log.first_damaged() {
            log.repair(&[history.entry(damaged.start.0)]).unwrap();
            downloaded.push(damaged.start.0);
        } else if next.0 < history.slots.len() as u64 {
            let (owed, unread) = (store.health().lost_shares, history.slots.len() as u64 - next.0);
            assert!(owed >= unread, "it is restored beyond its log");
            assert!(log.download_end().is_none_or(|end| next < end), "retrieval is held up");
            log.append(&[history.entry(next.0)]).unwrap();
            downloaded.push(next.0);
        } else {
            return downloaded;
        }
    }
}

pub fn assert_complete(machine: &Machine, history: &History) {
    let (store, len) = (machine.open(), history.slots.len() as u64);
    assert_eq!(store.log().root(Slot(len)).unwrap(), Some(history.tree(len).root()));
    for (slot, batch) in (0..).zip(&history.slots) {
        assert_eq!(produce(&store, batch, slot).as_ref(), Some(&batch.chunk), "slot {slot}");
    }
    assert_eq!(store.health().lost_slots(Slot(len)), 0);
    assert_eq!(machine.fsck().damaged_slots, []);
}

#[test]
fn what_an_archive_has_kept_need_not_be_restored() {
    let (machine, history) = thinned(Retention::Thin);
    let thinned_below = machine.open().log().thinned_below();
    let empty = Arc::new(MemoryDisk::new(0));
    let (store, _) = Store::open(empty, machine.archive, machine.settings).unwrap();
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    owe_shares(&store, Slot(100));
    tidy(&store).unwrap();
    assert_eq!(store.health().lost_shares, 100 - thinned_below.0);
}

#[test]
fn nor_is_it_uploaded_again() {
    for retention in [Retention::Thin, Retention::Whole] {
        let (machine, history) = thinned(retention);
        let end = machine.open().log().thinned_below();
        lose_all_but_the_archive(&machine);

        let store = machine.open();
        tidy(&store).unwrap();
        let log = store.log();
        assert_eq!((log.len(), log.download_end()), (Slot(0), Some(Slot(0))), "it has no blocks");
        assert_eq!(retrieve(&store, &history), Vec::from_iter(end.0..100));
        assert_eq!(store.health().uploaded_bytes, 0);
        assert_complete(&machine, &history);
        assert_eq!(machine.fsck().damaged_files, [""; 0]);
    }
}

#[test]
fn only_what_is_missing_or_damaged_there_is_downloaded() {
    let (machine, history) = thinned(Retention::Thin);
    let end = machine.open().log().thinned_below().0;
    lose_all_but_the_archive(&machine);
    machine.corrupt("archive/log", &history.slots[30].chunk.data);
    for slot in [0, 11, 12] {
        let packs = machine.files_in(&format!("archive/log/000000/000/{slot:013}-"));
        machine.disk.remove(&packs[0]).unwrap();
    }
    let expected = Vec::from_iter([0, 11, 12, 30].into_iter().chain(end..100));
    assert_eq!(retrieve(&machine.open(), &history), expected);
    assert_complete(&machine, &history);
}

#[test]
fn a_good_checksum_over_the_wrong_batch_or_bytes_counts_for_nothing() {
    let (history, mut fork) = (History::of(50, 1000), History::new());
    let batch = fork.disperse(3, 1000);
    fork.order(&[batch]);
    for retention in [Retention::Thin, Retention::Whole] {
        let machine = Machine::new(Settings { log_budget: Some(BUDGET), retention, ..settings() });
        let mut entries = history.entries(0..100);
        entries[0] = fork.entry(0);
        entries[5] = LogEntry { bytes: history.slots[6].bytes.clone(), ..history.entry(5) };
        let store = machine.open();
        store.log().append(&entries).unwrap();
        tidy(&store).unwrap();
        lose_all_but_the_archive(&machine);

        let downloaded = retrieve(&machine.open(), &history);
        assert!(downloaded[..2] == [0, 5] && downloaded[2] > 50, "{downloaded:?}");
        assert_complete(&machine, &history);
    }
}

#[test]
fn nothing_is_adopted_from_the_archive_of_another_validator() {
    let (machine, history) = thinned(Retention::Thin);
    lose_all_but_the_archive(&machine);
    let other =
        Settings { me: ValidatorId(machine.settings.me.chunk().0 + 1).into(), ..machine.settings };
    let store = Machine::with(machine.disk.snapshot(), other).open();
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    tidy(&store).unwrap();
    assert_eq!((store.log().len(), store.log().download_end()), (Slot(0), None));
}

#[test]
fn an_adopted_slot_that_the_archive_then_loses_is_a_loss() {
    let (machine, history) = thinned(Retention::Thin);
    lose_all_but_the_archive(&machine);
    retrieve(&machine.open(), &history);
    machine.disk.remove(&machine.files_in("archive/log/")[7]).unwrap();
    let store = machine.open();
    assert!(store.health().is_searching);
    tidy(&store).unwrap();
    assert_eq!(store.log().first_damaged(), Some(Slot(7)..Slot(8)));
}

#[test]
fn the_verdict_on_an_unclean_batch_comes_back_and_its_chunk_is_still_owed() {
    let machine = Machine::new(Settings { log_budget: Some(1), ..settings() });
    let mut history = History::new();
    let batches = [history.disperse_invalid(0, 300), history.disperse_mended(1, 300)];
    history.order(&batches);
    let store = machine.open();
    store.log().append(&history.entries(0..2)).unwrap();
    tidy(&store).unwrap();
    lose_all_but_the_archive(&machine);

    let store = machine.open();
    assert_eq!(retrieve(&store, &history), [0; 0]);
    for (slot, batch) in (0..).map(Slot).zip(batches) {
        assert_eq!(store.log().judged(slot).unwrap(), Some(batch.judged));
    }
    assert_eq!(store.log().recoding(Slot(1)).unwrap(), history.entry(1).recoding);
    assert_eq!(wanted_slots(&store), [Slot(0), Slot(1)]);
}

#[test]
fn an_archive_that_is_down_holds_nothing_up_and_counts_when_it_is_back() {
    let (machine, history) = thinned(Retention::Thin);
    lose_all_but_the_archive(&machine);
    let store = machine.open();
    tidy(&store).unwrap();
    machine.archive.set_down(true);
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    tidy(&store).unwrap();
    assert_eq!(store.log().download_end(), None);
    store.log().append(&history.entries(0..10)).unwrap();

    machine.archive.set_down(false);
    assert!(retrieve(&store, &history)[0] > 50);
    assert_complete(&machine, &history);
}

#[test]
fn a_power_cut_at_any_write_takes_back_no_adopted_slot() {
    let (sound, history) = thinned(Retention::Thin);
    lose_all_but_the_archive(&sound);
    let store = sound.open();
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    store.log().append(&history.entries(0..2)).unwrap();
    for cut in 0.. {
        let machine = sound.snapshot();
        let store = machine.open();
        machine.disk.cut_power_after(cut);
        let is_done = tidy(&store).is_ok() && store.health().archive_alarm.is_none();
        let len = store.log().len();
        machine.disk.power_cut();

        let store = machine.open();
        assert!(store.log().len() >= len, "cut {cut}");
        retrieve(&store, &history);
        assert!(matches!(store.log().read(Slot(1)).unwrap(), Some(Held::Thinned(_))));
        assert_complete(&machine, &history);
        if is_done {
            assert!(len > Slot(50));
            break;
        }
    }
}

/// The cluster was founded anew with the same keys, so the old packs have good tags. They reach beyond its log.
#[test]
fn nothing_is_adopted_from_an_earlier_log_and_retrieval_goes_on() {
    for retention in [Retention::Thin, Retention::Whole] {
        let (machine, _) = thinned(retention);
        lose_all_but_the_archive(&machine);
        let (store, history) = (machine.open(), History::of(25, 1500));
        // A peer's request brings packs into the cache before any block can show whose they are.
        (0..50).for_each(|slot| assert!(store.archived_header(Slot(slot)).unwrap().is_some()));
        assert_eq!(retrieve(&store, &history), Vec::from_iter(0..50));
        for (slot, batch) in (0..).zip(&history.slots) {
            assert_eq!(produce(&store, batch, slot).as_ref(), Some(&batch.chunk), "slot {slot}");
        }
        assert_complete(&machine, &history);
    }
}

#[test]
fn a_second_loss_and_other_settings_in_the_middle_of_adopting_lose_nothing() {
    let (machine, history) = thinned(Retention::Thin);
    lose_all_but_the_archive(&machine);
    let store = machine.open();
    store.blocks().backfill(&history.blocks[1..15]).unwrap();
    store.log().append(&history.entries(0..3)).unwrap();
    tidy(&store).unwrap();
    assert!((Slot(20)..Slot(40)).contains(&store.log().len()));
    lose_all_but_the_archive(&machine);

    let (log_budget, retention) = (Some(BUDGET / 4), Retention::Whole);
    let settings = Settings { log_budget, retention, ..machine.settings };
    let machine = Machine { settings, ..machine };
    assert!(retrieve(&machine.open(), &history)[0] > 50);
    assert_complete(&machine, &history);
}

fn lose_pack_of(machine: &Machine, slot: u64) {
    let packs = machine.files_in(&format!("archive/log/000000/000/{slot:013}-"));
    machine.disk.remove(&packs[0]).unwrap();
}

#[test]
fn a_validator_that_only_votes_downloads_a_gap_and_adopts_what_follows_it() {
    let (machine, history) = thinned(Retention::Thin);
    let end = machine.open().log().thinned_below();
    lose_all_but_the_archive(&machine);
    lose_pack_of(&machine, 11);
    let store = machine.open();
    store.set_vote_only(true);
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    owe_shares(&store, Slot(100));
    tidy(&store).unwrap();
    assert_eq!((wanted_slots(&store)[0], store.must_retrieve_below()), (end, Slot(12)));
    store.log().append(&[history.entry(11)]).unwrap();
    tidy(&store).unwrap();
    assert_eq!((store.log().len(), store.health().lost_shares), (end, 100 - end.0));
}

#[test]
fn many_small_gaps_are_downloaded_in_one_go() {
    let (machine, history) = thinned(Retention::Thin);
    lose_all_but_the_archive(&machine);
    (0..60).step_by(2).for_each(|slot| lose_pack_of(&machine, slot));
    let (store, mut downloads) = (machine.open(), 0);
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    tidy(&store).unwrap();
    while let Some(end) = store.log().download_end() {
        assert!(end < Slot(60), "what follows the last gap is adopted");
        store.log().append(&history.entries(store.log().len().0..end.0)).unwrap();
        tidy(&store).unwrap();
        downloads += 1;
    }
    assert!(downloads <= 5, "it waits for {downloads} downloads");
    retrieve(&store, &history);
    assert_complete(&machine, &history);
}
