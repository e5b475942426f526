//! A reopening that reads garbage in the chunks, the blocks or the log, and one that meets real damage there.

use std::{collections::BTreeMap, sync::Arc};

use tidelog_core::{BlockNumber, Digest, Slot};
use tidelog_store::{Disk, Found, Held, Result, Settings, Store};

use crate::{
    history::{History, decide, record, settings, vote},
    machine::{Machine, archive_step},
    own_copies::{Bewitched, CALM, Spell},
};

const BLOCKS: u64 = 12;

/// A store with a vote, an accepted batch, and some blocks with their chunks and slots.
pub struct Running {
    pub machine: Machine,
    disk: Arc<Bewitched>,
    pub store: Store,
    history: History,
}

impl Running {
    pub fn new(prefix: &'static str, blocks: u64, seed: u64) -> Self {
        Self::with_segments_of(6000, prefix, blocks, seed)
    }

    pub fn with_segments_of(
        segment_bytes: u32,
        prefix: &'static str,
        blocks: u64,
        seed: u64,
    ) -> Self {
        let machine = Machine::seeded(Settings { segment_bytes, ..settings() }, seed);
        let disk = Bewitched::new(&machine, prefix, seed);
        let store = Store::open(disk.clone(), machine.archive.clone(), machine.settings).unwrap().0;
        let running = Self { machine, disk, store, history: History::of(BLOCKS as usize, 300) };
        (1..=blocks).for_each(|block| running.add(block).unwrap());
        let mut commit = record("vote", "yes");
        commit.put_own_batch(Digest::ZERO, vec![1; 10].into());
        running.store.commit(&commit).unwrap();
        running
    }

    pub fn add(&self, block: u64) -> Result<()> {
        let slots = 2 * block - 2..2 * block;
        self.store.commit(&vote(&self.history.slots[slots.start as usize..slots.end as usize]))?;
        self.store.commit(&decide(&self.history.blocks[block as usize]))?;
        self.store.log().append(&self.history.entries(slots))
    }

    /// Has a write of the log fail, and opens all series again.
    pub fn reopen(&self) -> Result<()> {
        self.machine.disk.fail_writes(Some("log/"));
        let len = self.store.log().len().0;
        self.store.log().append(&self.history.entries(len..len + 1)).unwrap_err();
        self.machine.disk.fail_writes(None);
        self.store.log().append(&[])?;
        self.store.reopen().map(drop)
    }

    /// Asserts that `store` has `block`, with its chunks and slots.
    #[track_caller]
    pub fn assert_has(&self, store: &Store, block: u64, case: &str) {
        assert!(store.blocks().get(BlockNumber(block)).unwrap().is_some(), "block {block}, {case}");
        for slot in 2 * block - 2..2 * block {
            let header = &self.history.slots[slot as usize].header;
            assert!(store.has_chunk(header), "chunk {slot}, {case}");
            let whole = Some(Held::Whole(self.history.entry(slot)));
            assert!(store.log().read(Slot(slot)).unwrap() == whole, "slot {slot}, {case}");
        }
    }

    /// The store that a power cut would leave now. It must have kept its journal.
    #[track_caller]
    pub fn after_a_power_cut(&self, case: &str) -> Store {
        let machine = self.machine.snapshot();
        machine.disk.power_cut();
        let (store, found) = machine.try_open().unwrap();
        assert_eq!(found, Found::Intact(BTreeMap::from([("vote".into(), "yes".into())])), "{case}");
        store
    }
}

#[test]
fn garbage_that_is_read_during_a_reopening_costs_no_block_slot_or_chunk() {
    let spells = [(100, 200), (100, 0), (50, 200), (50, 0), (10, 0)];
    for prefix in ["", "chunks/", "blocks/", "log/"] {
        for ((percent, from_bytes), blocks) in spells.into_iter().cycle().zip(0..40) {
            let (seed, blocks) = (blocks, 2 + blocks / 5);
            let case = format!("{percent}% from {from_bytes} bytes in {prefix:?}, seed {seed}");
            let running = Running::new(prefix, blocks, seed);
            let assert_all = |store: &Store, blocks| {
                (1..=blocks).for_each(|block| running.assert_has(store, block, &case));
            };
            for _ in 0..3 {
                running.disk.cast(Spell::of_garbage(percent, from_bytes));
                let has_reopened = running.reopen().is_ok();
                running.disk.cast(CALM);
                assert_all(&running.after_a_power_cut(&case), blocks);
                if has_reopened {
                    assert_all(&running.store, blocks);
                }
            }
            running.store.reopen().unwrap();
            running.add(blocks + 1).unwrap();
            assert_all(&running.store, blocks + 1);
            assert_all(&running.after_a_power_cut(&case), blocks + 1);
            assert_eq!(running.machine.files_in("set-aside"), [""; 0], "{case}");
        }
    }
}

/// Ordering reads the newest blocks after each reopening.
#[test]
fn nor_does_a_start_miss_blocks_that_were_read_as_garbage_just_after_it() {
    let running = Running::new("blocks/", 3, 0);
    running.disk.cast(Spell::of_garbage(100, 0));
    running.reopen().unwrap();
    assert!(running.store.blocks().newest().unwrap().is_none());
    running.add(4).unwrap();
    let store = running.after_a_power_cut("");
    (1..=4).for_each(|block| running.assert_has(&store, block, ""));
}

#[test]
fn real_damage_that_a_reopening_meets_is_listed_and_hides_nothing_that_is_written_later() {
    let running = Running::new("", 2, 0);
    let Running { machine, store, history, .. } = &running;
    for folder in ["chunks/0", "blocks/0", "log/0"] {
        // Both heads of the first frame, so that no scan gets past it.
        machine.disk.write(&machine.files_in(folder).pop().unwrap(), 40, &[0; 24]).unwrap();
    }
    running.reopen().unwrap();
    running.add(3).unwrap();
    running.assert_has(&running.after_a_power_cut(""), 3, "");

    (0..100).for_each(|_| drop(archive_step(store)));
    assert!(store.chunk_losses() > 0);
    assert!(history.slots[..4].iter().any(|batch| !store.has_chunk(&batch.header)));
    assert_eq!(store.blocks().first_gap(), Some(BlockNumber(1)..BlockNumber(2)));
    assert_eq!(store.log().first_damaged().map(|slots| slots.start), Some(Slot(0)));
    (1..=2).for_each(|block| running.add(block).unwrap());
    store.log().repair(&history.entries(0..4)).unwrap();
    (1..=3).for_each(|block| running.assert_has(store, block, ""));
    assert_eq!((store.blocks().first_gap(), store.log().first_damaged()), (None, None));
}

#[test]
fn reopenings_that_read_only_garbage_leave_no_pile_of_empty_segments() {
    let running = Running::new("", 3, 0);
    let segments =
        || ["blocks/0", "log/0", "chunks/0"].map(|it| running.machine.files_in(it).len());
    let before = segments();
    running.disk.cast(Spell::of_garbage(100, 0));
    for _ in 0..20 {
        running.reopen().ok();
        archive_step(&running.store).ok();
    }
    let after = segments();
    running.disk.cast(CALM);
    let store = running.after_a_power_cut("");
    (1..=3).for_each(|block| running.assert_has(&store, block, ""));
    let are_few = before.iter().zip(after).all(|(before, after)| after <= before + 2);
    assert!(are_few, "{before:?} segments have become {after:?}");
}
