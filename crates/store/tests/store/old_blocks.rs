//! Blocks and indexes have budgets too, and what leaves the disk is still served (rule S11).

use std::sync::Arc;

use tidelog_core::{
    Account, Accounts, BlockNumber, ChainTip, Digest, FullBlock, Generation, KeyNumber, Slot, Term,
};
use tidelog_store::{Disk, Error, Held, Maintenance, Retention, Settings, Store};

use crate::{
    history::{History, settings},
    machine::Machine,
};

const BUDGET: u64 = 600_000;
/// More than two pieces of the blocks' index, and four of the log's.
const LONG: usize = 17_000;

fn small_budgets() -> Settings {
    let (log_budget, retention) = (Some(400_000), Retention::Whole);
    Settings { block_budget: BUDGET, log_budget, retention, segment_bytes: 50_000, ..settings() }
}

fn tidy(store: &Store) {
    while Maintenance::ALL.iter().fold(false, |more, kind| store.maintain(*kind).unwrap() | more) {}
}

/// Gives the store the blocks and the slots of `history` that it lacks at its end.
fn follow(store: &Store, history: &History) {
    let next = store.blocks().newest_number().unwrap_or_default().next().0 as usize;
    for blocks in history.blocks[next..].chunks(200) {
        store.blocks().backfill(blocks).unwrap();
        let end = blocks[blocks.len() - 1].block.end_slot();
        store.log().append(&history.entries(store.log().len().0..end.0)).unwrap();
        tidy(store);
    }
}

fn grown(blocks: usize) -> (Machine, History) {
    let (machine, history) = (Machine::new(small_budgets()), History::of(blocks, 8));
    follow(&machine.open(), &history);
    (machine, history)
}

/// Does what retrieval would, until the store wants nothing more and gives the cue.
fn restore(store: &Store, history: &History) -> usize {
    let mut downloaded = 0;
    for _ in 0..20_000 {
        tidy(store);
        if let Some(gap) = store.wanted_blocks().unwrap() {
            let numbers = gap.start.max(gap.end.minus(200)).0 as usize..gap.end.0 as usize;
            downloaded += numbers.len();
            store.blocks().backfill(&history.blocks[numbers]).unwrap();
        } else if let Some(run) = store.log().first_damaged() {
            let run = run.start.0..run.end.0.min(run.start.0 + 500);
            store.log().repair(&history.entries(run)).unwrap();
        } else if let (len, end) = (store.log().len().0, history.slots.len() as u64)
            && len < store.log().download_end().map_or(end, |it| it.0.min(end))
        {
            store.log().append(&history.entries(len..end.min(len + 500))).unwrap();
        } else if let health = store.health()
            && !(health.is_searching || health.is_in_first_pass)
            && store.log().len().0 == history.slots.len() as u64
        {
            return downloaded;
        }
    }
    panic!("it never ends: {:?}", store.health());
}

fn assert_serves_all(store: &Store, history: &History) {
    for full in &history.blocks[1..] {
        assert_eq!(store.blocks().get(full.block.number).unwrap().as_ref(), Some(full));
    }
    let size = history.slots.len() as u64;
    let tree = history.tree(size);
    assert_eq!(store.log().root(Slot(size)).unwrap(), Some(tree.root()));
    for slot in (0..size).step_by(997).chain([size - 1]) {
        let block = store.blocks().containing(Slot(slot)).unwrap().unwrap();
        assert_eq!(block, history.blocks[slot as usize / 2 + 1]);
        assert_eq!(store.log().read(Slot(slot)).unwrap(), Some(Held::Whole(history.entry(slot))));
        let path = store.log().path(Slot(slot), Slot(size)).unwrap();
        assert_eq!(path, Some(tree.path(slot as usize)));
    }
}

fn remove_all(machine: &Machine, folder: &str) {
    let files = machine.files_in(folder);
    assert!(!files.is_empty(), "nothing is in {folder}");
    files.iter().for_each(|path| machine.disk.remove(path).unwrap());
}

#[test]
fn a_log_twice_as_old_takes_no_more_of_the_disk_and_is_served_whole() {
    let (machine, history) = grown(2 * LONG);
    // Each index has the piece that is written, and one that waits for its last segment.
    assert!(machine.bytes_in("blocks/") < BUDGET + 2 * 8192 * 32);
    assert!(machine.bytes_in("log/") < 400_000 + 2 * 8192 * 205);
    let (calls, store) = (machine.archive.calls(), machine.open());
    assert_eq!(machine.archive.calls(), calls, "a start has asked the archive");
    assert_serves_all(&store, &history);
    assert_eq!(store.health().damaged_files, [""; 0]);
    drop(store);
    assert!(machine.fsck().is_clean(), "{:?}", machine.fsck());
}

#[test]
fn new_blocks_slots_and_proofs_need_no_archive() {
    let (machine, mut history) = grown(LONG);
    machine.archive.set_down(true);
    let store = machine.open();
    for _ in 0..2000 {
        let batches = [history.disperse(0, 8), history.disperse(1, 8)];
        history.order(&batches);
    }
    follow(&store, &history);
    let size = history.slots.len() as u64;
    let (tree, calls) = (history.tree(size), machine.archive.calls());
    assert_eq!(store.log().root_at_hand(Slot(size)).unwrap(), Some(tree.root()));
    let last = Slot(size - 1);
    assert_eq!(store.log().path(last, Slot(size)).unwrap(), Some(tree.path(last.0 as usize)));
    assert!(store.blocks().containing(Slot(size - 3000)).unwrap().is_some());
    assert_eq!(machine.archive.calls(), calls);
    // An old block is neither served nor given up.
    assert!(store.blocks().get(BlockNumber(5)).is_err());
    machine.archive.set_down(false);
    assert_eq!(restore(&store, &history), 0);
    assert!(store.health().block_bytes < BUDGET);
    assert_serves_all(&store, &history);
}

#[test]
fn whoever_must_not_wait_for_the_archive_gets_an_old_block_at_its_next_call() {
    let (machine, history) = grown(LONG);
    let (store, calls) = (machine.open(), machine.archive.calls());
    assert!(matches!(store.blocks().at_hand(BlockNumber(9000)), Err(Error::NotAtHand)));
    assert!(matches!(store.blocks().containing_at_hand(Slot(10)), Err(Error::NotAtHand)));
    // Nor does a commit wait, if it brings an old block again.
    store.blocks().backfill(&history.blocks[3..5]).unwrap();
    assert_eq!(machine.archive.calls(), calls);
    store.maintain(Maintenance::Blocks).unwrap();
    assert_eq!(store.blocks().at_hand(BlockNumber(9000)).unwrap().unwrap(), history.blocks[9000]);
    assert_eq!(store.blocks().containing_at_hand(Slot(10)).unwrap().unwrap(), history.blocks[6]);
}

/// Restoring asks for 4,096 slots once a second, and rebuilds only those whose blocks are at hand.
#[test]
fn old_blocks_that_restoring_wants_from_the_newest_back_come_a_thousand_slots_a_round() {
    let (machine, _) = grown(LONG);
    let (store, mut wanted) = (machine.open(), Vec::from_iter((10_000..14_096).rev().map(Slot)));
    for _ in 0..=3 {
        wanted.retain(|slot| store.blocks().containing_at_hand(*slot).is_err());
        (0..10).for_each(|_| _ = store.maintain(Maintenance::Blocks).unwrap());
    }
    assert!(wanted.len() < 1096, "{} slots are left after three rounds", wanted.len());
}

#[test]
fn hundreds_who_wish_for_blocks_at_different_places_all_find_them_when_they_return() {
    let (machine, _) = grown(LONG);
    let store = machine.open();
    for apart in [135, 27] {
        let places = (1..LONG as u64 - 3000).step_by(apart).map(BlockNumber);
        let missing = || places.clone().filter(|it| store.blocks().at_hand(*it).is_err()).count();
        assert!(missing() > 100);
        // They return after a second.
        (0..10).for_each(|_| _ = store.maintain(Maintenance::Blocks).unwrap());
        assert_eq!(missing(), 0);
    }
}

#[test]
fn whoever_wishes_for_blocks_in_order_finds_the_next_ones_fetched() {
    let (machine, _) = grown(LONG);
    let (store, mut waits) = (machine.open(), 0);
    for number in (1000..4000).map(BlockNumber) {
        let is_missing = store.blocks().at_hand(number).is_err();
        waits += usize::from(is_missing);
        if is_missing || number.0 % 32 == 0 {
            store.maintain(Maintenance::Blocks).unwrap();
        }
    }
    assert_eq!(waits, 2);
}

#[test]
fn a_start_knows_without_the_archive_which_blocks_are_there_and_finds_all_others() {
    let (machine, history) = grown(LONG);
    machine.archive.set_down(true);
    let (calls, store) = (machine.archive.calls(), machine.open());
    let end = store.blocks().archived_below();
    assert!(end.0 > LONG as u64, "only the slots below {end} are said to be archived");
    for slot in (end.0..history.slots.len() as u64).rev().map(Slot) {
        assert!(store.blocks().containing_at_hand(slot).unwrap().is_some());
    }
    assert_eq!(machine.archive.calls(), calls);
}

#[test]
fn a_start_that_finds_all_blocks_on_its_disk_damaged_does_not_ask_the_archive() {
    let (machine, history) = grown(3000);
    for path in machine.files_in("blocks/0") {
        let size = machine.disk.size(&path).unwrap() as usize;
        machine.disk.write(&path, 100, &vec![7; size.saturating_sub(100)]).unwrap();
    }
    let (calls, store) = (machine.archive.calls(), machine.open());
    assert_eq!(store.blocks().newest().unwrap(), None);
    assert_eq!(machine.archive.calls(), calls);
    store.blocks().backfill(&history.blocks[3000..]).unwrap();
    restore(&store, &history);
    assert_serves_all(&store, &history);
}

#[test]
fn a_start_knows_how_an_epoch_began_though_that_block_is_in_an_archive_that_is_down() {
    let (machine, mut history) = (Machine::new(small_budgets()), History::of(3000, 8));
    let mut first = FullBlock::clone(&history.blocks[5]);
    first.tips.clone_from(&history.blocks[0].tips);
    first.tips.iter_mut().for_each(|tip| tip.generation = Generation::start_of(1));
    history.blocks[5] = Arc::new(first.clone());
    follow(&machine.open(), &history);
    machine.archive.set_down(true);
    let store = machine.open();
    assert!(store.blocks().get(BlockNumber(5)).is_err());
    let starts = store.blocks().archived_epoch_starts().unwrap();
    assert_eq!(starts, [(1, (BlockNumber(5), first.block.cut))].into());
}

#[test]
#[should_panic(expected = "known issue")]
fn dormant_accounts_add_nothing_to_what_a_block_takes_of_the_disk() {
    let [few, many] = [1, 512].map(|count| {
        let term = Term { key: KeyNumber(0), counter: 1 };
        let row = |it| (Account(it), ChainTip { term, slot: Slot(0), chain: Digest::ZERO });
        let accounts = Accounts::new((0..count).map(row).collect(), Digest::ZERO);
        let with_table = |it: &Arc<FullBlock>| {
            let mut full = FullBlock { accounts: accounts.clone(), ..(**it).clone() };
            full.block.accounts_root = Some(accounts.root());
            Arc::new(full)
        };
        let blocks = Vec::from_iter(History::of(200, 8).blocks[1..].iter().map(with_table));
        let machine = Machine::new(Settings { segment_bytes: 16_000_000, ..settings() });
        machine.open().blocks().backfill(&blocks).unwrap();
        machine.bytes_in("blocks/0") / 200
    });
    assert!(many < 2 * few, "known issue: a block takes {many} bytes, against {few}");
}

#[test]
fn twenty_readers_that_take_turns_have_each_pack_downloaded_once() {
    const READERS: u64 = 20;
    let (log_budget, retention) = (Some(16_000_000), Retention::Whole);
    let settings = Settings { log_budget, retention, segment_bytes: 4_000_000, ..settings() };
    let (machine, history) = (Machine::new(settings), History::of(250, 200_000));
    let store = machine.open();
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    store.log().append(&history.entries(0..500)).unwrap();
    tidy(&store);
    drop(store);
    let (store, calls) = (machine.open(), machine.archive.calls());
    for page in 0..20 {
        for slot in (0..READERS).map(|reader| Slot(20 * reader + page)) {
            assert!(store.log().needs_archive(slot));
            assert!(matches!(store.log().read(slot).unwrap(), Some(Held::Whole(_))));
        }
    }
    let packs = machine.files_in("archive/log/").len() as u64;
    let calls = machine.archive.calls() - calls;
    assert!(calls <= packs + READERS, "{calls} calls for {packs} packs");
}

#[test]
fn whoever_must_not_wait_for_the_archive_gets_an_old_root_at_its_next_call() {
    let (machine, history) = grown(LONG);
    let (store, calls) = (machine.open(), machine.archive.calls());
    assert_eq!(store.log().root_at_hand(Slot(10)).unwrap(), None);
    assert_eq!(machine.archive.calls(), calls);
    store.maintain(Maintenance::Blocks).unwrap();
    assert_eq!(store.log().root_at_hand(Slot(10)).unwrap(), Some(history.tree(10).root()));
}

#[test]
fn the_newest_blocks_stay_on_the_disk_while_older_ones_are_backfilled_behind_them() {
    let (machine, history) = (Machine::new(small_budgets()), History::of(3000, 8));
    let store = machine.open();
    store.blocks().backfill(&history.blocks[3000..]).unwrap();
    assert_eq!(restore(&store, &history), 2999);
    assert!(machine.bytes_in("blocks/0") < BUDGET);
    drop(store);
    machine.archive.set_down(true);
    let store = machine.open();
    for full in &history.blocks[2800..] {
        assert_eq!(store.blocks().at_hand(full.block.number).unwrap().as_ref(), Some(full));
    }
}

#[test]
fn whatever_the_archive_loses_is_restored_before_the_cue() {
    let (whole, history) = grown(LONG);
    for folder in ["archive/blocks/", "archive/index/", "archive/"] {
        let machine = whole.snapshot();
        remove_all(&machine, folder);
        let store = machine.open();
        restore(&store, &history);
        if folder == "archive/index/" {
            // No share rests on these, so they are made again as reads come to them.
            (1..LONG as u64).for_each(|it| _ = store.blocks().get(BlockNumber(it)));
            (0..2 * LONG as u64).for_each(|it| _ = store.log().read(Slot(it)));
            assert_eq!(restore(&store, &history), 0, "the packs still have the blocks");
        }
        drop(store);
        assert_serves_all(&machine.open(), &history);
    }
}

#[test]
fn whatever_the_disk_loses_no_archived_block_is_downloaded_again() {
    let (whole, history) = grown(LONG);
    for lost in ["blocks/manifest", "blocks/index", "log/manifest", "log/tree", "log/", "losses/"] {
        let machine = whole.snapshot();
        remove_all(&machine, lost);
        if lost == "losses/" {
            machine.disk.write("losses/list", 0, b"junk").unwrap();
        }
        let store = machine.open();
        store.maintain(Maintenance::Blocks).unwrap();
        while store.maintain(Maintenance::Blocks).unwrap() {}
        assert_eq!(store.wanted_blocks().unwrap(), None, "without {lost}");
        if lost == "losses/" {
            // Ordering would take this over, and withdraw its votes.
            assert!(store.chunk_losses() > 0);
        }
        assert_eq!(restore(&store, &history), 0, "without {lost}");
        drop(store);
        assert_serves_all(&machine.open(), &history);
    }
}

#[test]
fn blocks_and_rows_that_another_key_has_archived_are_not_believed() {
    let (mut machine, _) = grown(LONG);
    let other = tidelog_store::ArchiveKey::derive(&[8; 32], machine.settings.cluster);
    machine.settings.archive_key = Some(other);
    let store = machine.open();
    // The row of the one is in the archive, and that of the other on the disk.
    for number in [5, 8192 * 2 - 1, 8192 * 2 + 1].map(BlockNumber) {
        let is_archived = store.blocks().at_hand(number).is_err();
        assert!(is_archived || number.0 > 8192);
        assert_eq!(store.blocks().get(number).unwrap().is_none(), is_archived);
    }
    assert_eq!(store.log().leaf(Slot(5)).unwrap(), None);
    assert_eq!(store.wanted_blocks().unwrap(), Some(BlockNumber(5)..BlockNumber(6)));
}

#[test]
fn the_indexes_of_an_earlier_release_leave_the_disk_from_their_single_files() {
    let (mut machine, history) = (Machine::new(small_budgets()), History::of(LONG, 8));
    machine.settings.block_budget = u64::MAX;
    follow(&machine.open(), &history);
    for (path, row_bytes) in [("blocks/index", 32), ("log/index", 133), ("log/tree", 36)] {
        for piece in machine.files_in(&format!("{path}-pieces/")) {
            let number: u64 = piece.rsplit('/').next().unwrap().parse().unwrap();
            let bytes = machine.disk.read(&piece, 0, usize::MAX).unwrap();
            machine.disk.write(path, number * 8192 * row_bytes, &bytes).unwrap();
            machine.disk.remove(&piece).unwrap();
        }
    }
    machine.settings = small_budgets();
    let mut history = history;
    let store = machine.open();
    assert_serves_all(&store, &history);
    for _ in 0..10_000 {
        let batches = [history.disperse(0, 8), history.disperse(1, 8)];
        history.order(&batches);
    }
    follow(&store, &history);
    for path in ["blocks/index", "log/index", "log/tree"] {
        assert!(machine.disk.size(path).is_err(), "{path} is still there");
    }
    assert_serves_all(&store, &history);
    assert_eq!(store.health().damaged_files, [""; 0]);
}

#[test]
fn a_power_cut_at_any_write_while_blocks_and_rows_leave_loses_nothing() {
    let (mut before, history) = (Machine::new(small_budgets()), History::of(9400, 8));
    // The first piece of each index is about to leave, with the segments that hold it back.
    follow(&before.open(), &History::of(8000, 8));
    before.settings.block_budget = u64::MAX;
    follow(&before.open(), &history);
    before.settings = small_budgets();
    let changes = {
        let machine = before.snapshot();
        let (store, earlier) = (machine.open(), machine.disk.changes());
        while store.maintain(Maintenance::Blocks).unwrap() {}
        assert!(machine.disk.size("blocks/index").is_err());
        assert_eq!(machine.files_in("log/index-pieces/0000000001"), [""; 0]);
        machine.disk.changes() - earlier
    };
    for cut in 0..changes {
        let machine = before.snapshot();
        let store = machine.open();
        machine.disk.cut_power_after(cut);
        while store.maintain(Maintenance::Blocks).unwrap_or(false) {}
        drop(store);
        machine.disk.power_cut();
        let store = machine.open();
        while store.maintain(Maintenance::Blocks).unwrap() {}
        for number in (1..=9400).step_by(499) {
            let full = store.blocks().get(BlockNumber(number as u64)).unwrap();
            assert_eq!(full.as_ref(), Some(&history.blocks[number]), "after {cut} changes");
            let slot = 2 * number as u64 - 1;
            assert_eq!(store.log().leaf(Slot(slot)).unwrap(), Some(history.entry(slot).leaf));
            assert!(store.log().path(Slot(slot), Slot(18_800)).unwrap().is_some());
        }
        assert_eq!(store.health().damaged_files, [""; 0], "after {cut} changes");
    }
}
