//! A small workload with every kind of write that a validator makes, and what it promised on the
//! way.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use tidelog_core::{FullBlock, Slot};
use tidelog_store::{Found, Held, LogEntry, Result, Settings, Store};

use crate::{
    history::{Dispersed, History, decide, settings, vote},
    machine::{produce, tidy},
};

const ROUNDS: u64 = 14;

enum Step {
    Vote(Vec<Dispersed>),
    Decide(Arc<FullBlock>),
    Retrieve(Vec<LogEntry>),
    Tidy,
}

pub struct Workload {
    pub history: History,
    steps: Vec<Step>,
}

impl Workload {
    /// Budgets under which this workload spills, copies, deletes and thins, and rolls every series.
    pub fn settings() -> Settings {
        Settings { chunk_budget: 10_000, log_budget: Some(6000), segment_bytes: 700, ..settings() }
    }

    pub fn new() -> Self {
        let mut history = History::new();
        let late = history.disperse(3, 100);
        let mut steps = vec![Step::Vote(vec![late.clone()])];
        let mut retrieved = 0;
        for round in 0..ROUNDS {
            let disperse = match round % 5 {
                1 => History::disperse_invalid,
                3 => History::disperse_mended,
                _ => History::disperse,
            };
            let mut batches = vec![history.disperse(2, 300), disperse(&mut history, 0, 200)];
            steps.push(Step::Vote(batches.clone()));
            batches.extend((round == ROUNDS - 2).then(|| late.clone()));
            steps.extend([Step::Decide(history.order(&batches)), Step::Tidy]);
            if round >= 10 {
                steps.push(Step::Retrieve(history.entries(retrieved..retrieved + 6)));
                steps.extend([Step::Tidy, Step::Tidy]);
                retrieved += 6;
            }
        }
        Self { history, steps }
    }

    pub fn len(&self) -> usize {
        self.steps.len()
    }

    /// Takes the steps from `first` on, and says how many are done when one fails or none is left.
    pub fn run(&self, store: &Store, first: usize) -> usize {
        (first..self.len()).find(|step| self.take(store, *step).is_err()).unwrap_or(self.len())
    }

    /// Takes the first `steps` steps.
    pub fn run_until(&self, store: &Store, steps: usize) {
        (0..steps).for_each(|step| self.take(store, step).unwrap());
    }

    fn take(&self, store: &Store, step: usize) -> Result<()> {
        let mut commit = match &self.steps[step] {
            Step::Vote(batches) => {
                let mut commit = vote(batches);
                commit.put_own_batch(batches[0].header.root, batches[0].bytes.clone());
                commit
            }
            Step::Decide(full) => {
                let mut commit = decide(full);
                full.slots().for_each(|(slot, header)| commit.retire_own_batch(header.root, slot));
                commit
            }
            Step::Retrieve(entries) => return store.log().append(entries),
            Step::Tidy => return tidy(store),
        };
        commit.put_record([step as u8 % 4], vec![step as u8; 20]);
        commit.delete_record([(step as u8 + 2) % 4]);
        store.commit(&commit)
    }

    /// The safety records after `done` steps.
    pub fn records(&self, done: usize) -> Found {
        let mut records = BTreeMap::new();
        for (step, kind) in (0u8..).zip(&self.steps).take(done) {
            if matches!(kind, Step::Vote(_) | Step::Decide(_)) {
                records.insert(vec![step % 4], Bytes::from(vec![step; 20]));
                records.remove(&vec![(step + 2) % 4]);
            }
        }
        Found::Intact(records)
    }

    /// Asserts that the store holds all that the first `done` steps were told is durable.
    pub fn assert_kept(&self, store: &Store, done: usize) {
        let released = store.released().0;
        for step in &self.steps[..done] {
            match step {
                Step::Vote(batches) => {
                    for batch in batches {
                        let ordered = |other: &Dispersed| other.header == batch.header;
                        let slot = self.history.slots.iter().position(ordered).unwrap() as u64;
                        let is_kept = produce(store, batch, slot).as_ref() == Some(&batch.chunk);
                        assert!(is_kept || slot < released, "the chunk of slot {slot} is lost");
                    }
                    let own = &batches[0];
                    let orders = |full: &Arc<FullBlock>| full.headers.contains(&own.header);
                    let block = self.history.blocks.iter().find(|full| orders(full)).unwrap();
                    if store.blocks().get(block.block.number).unwrap().is_none() {
                        assert_eq!(
                            store.own_batch(&own.header.root).unwrap(),
                            Some(own.bytes.clone())
                        );
                    }
                }
                Step::Decide(full) => {
                    assert_eq!(store.blocks().get(full.block.number).unwrap().as_ref(), Some(full));
                }
                Step::Retrieve(entries) => {
                    for LogEntry { leaf, .. } in entries {
                        assert!(!matches!(
                            store.log().read(leaf.slot).unwrap(),
                            None | Some(Held::Damaged)
                        ));
                    }
                }
                Step::Tidy => {}
            }
        }
        self.assert_nothing_wrong_is_served(store);
    }

    pub fn assert_nothing_wrong_is_served(&self, store: &Store) {
        for full in &self.history.blocks {
            assert!(
                store.blocks().get(full.block.number).unwrap().is_none_or(|held| held == *full)
            );
        }
        for (slot, batch) in (0..).zip(&self.history.slots) {
            let entry = self.history.entry(slot);
            match store.log().read(Slot(slot)).unwrap() {
                Some(Held::Whole(held)) => assert_eq!(held, entry),
                Some(Held::Thinned(leaf)) => assert_eq!(leaf, entry.leaf),
                Some(Held::Damaged) | None => {}
            }
            assert!(store.log().judged(Slot(slot)).unwrap().is_none_or(|it| it == batch.judged));
            assert!(
                store
                    .chunk(&batch.header, Slot(slot))
                    .unwrap()
                    .is_none_or(|held| held == batch.chunk || held == batch.voted())
            );
            assert!(
                store.own_batch(&batch.header.root).unwrap().is_none_or(|held| held == batch.bytes)
            );
            assert!(
                store
                    .blocks()
                    .containing(Slot(slot))
                    .unwrap()
                    .is_none_or(|full| { full.header(Slot(slot)) == Some(&batch.header) })
            );
        }
        let len = store.log().len();
        assert_eq!(store.log().root(len).unwrap(), Some(self.history.tree(len.0).root()));
    }

    /// Plays the peers: gives the store whatever it says that it lacks.
    pub fn repair(&self, store: &Store) {
        let newest = self.history.blocks.last().unwrap();
        store.commit(&decide(newest)).unwrap();
        while let Some(gap) = store.blocks().first_gap() {
            let blocks = &self.history.blocks[gap.start.0 as usize..gap.end.0 as usize];
            store.blocks().backfill(blocks).unwrap();
        }
        while let Some(run) = store.log().first_damaged() {
            store.log().repair(&self.history.entries(run.start.0..run.end.0)).unwrap();
        }
        let end = newest.block.end_slot();
        store.log().append(&self.history.entries(store.log().len().0..end.0)).unwrap();
    }

    /// Asserts that every block, every slot and the chunk of every valid batch can be served.
    pub fn assert_complete(&self, store: &Store) {
        for (slot, batch) in (0..).zip(&self.history.slots) {
            let LogEntry { leaf, recoding, .. } = self.history.entry(slot);
            assert!(
                store.blocks().containing(Slot(slot)).unwrap().is_some(),
                "slot {slot} has no block"
            );
            assert_eq!(store.log().leaf(Slot(slot)).unwrap(), Some(leaf));
            assert_eq!(store.log().recoding(Slot(slot)).unwrap(), recoding);
            assert!(
                leaf.contents.is_none()
                    || recoding.is_some()
                    || produce(store, batch, slot).is_some(),
                "slot {slot}"
            );
        }
        self.assert_nothing_wrong_is_served(store);
    }
}
