//! Whatever applications do to pending keys, memory and journal stay within a small multiple of
//! their bytes, the folder keeps to its limit, and each key gets the outcome that its list allows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tidelog_chain::{Number, Pending, Verdict};
use tidelog_gateway::folder::Usage;
use tidelog_store::MemoryDisk;

use crate::fixture::*;

const LIMITS: Limits = Limits { disk_bytes: 16_000_000, ..SMALL };
/// Three of its segments, and the entries of one step.
const SLACK_BYTES: u64 = 800_000;

fn journal_bytes(disk: &MemoryDisk) -> u64 {
    disk.files().iter().filter(|(path, _)| path.starts_with("journal")).map(|it| it.1).sum()
}

struct Story {
    random: ChaCha8Rng,
    disk: Arc<MemoryDisk>,
    log: Log,
    gateway: Gateway,
    standby: Gateway,
    /// The bytes of each key's payment, as the gateway was given it.
    payments: Vec<usize>,
    /// The keys that each line of a list came directly behind.
    predecessors: BTreeMap<u32, Vec<u32>>,
    cancelled: BTreeSet<u32>,
    /// The keys that the standby has paid, and whether with other data.
    taken_over: BTreeMap<u32, bool>,
}

impl Story {
    fn new(seed: u64) -> Self {
        let (disk, mut log) = (memory(seed), Log::new());
        let [mut gateway, standby] =
            [&disk, &memory(0)].map(|it| Gateway::open(it, LIMITS).unwrap());
        gateway.finish(&mut log).unwrap();
        let (payments, predecessors, cancelled, taken_over) = Default::default();
        let random = ChaCha8Rng::seed_from_u64(seed);
        Self { random, disk, log, gateway, standby, payments, predecessors, cancelled, taken_over }
    }

    fn pending(&self) -> &Pending {
        self.gateway.payer.pending()
    }

    fn some_pending(&mut self, most: usize) -> Vec<u32> {
        let keys = (0..self.payments.len() as u32).filter(|it| self.number(*it).is_some());
        let (mut keys, count) = (Vec::from_iter(keys), self.random.random_range(1..=most));
        match self.random.random_range(0..3) {
            0 => keys.shuffle(&mut self.random),
            1 => keys.reverse(),
            _ => {}
        }
        keys.into_iter().take(count).collect()
    }

    fn number(&self, key: u32) -> Option<Number> {
        self.pending().number_of(hash(key))
    }

    /// The log stands still for the gateway unless a step lets it run.
    fn step(&mut self) {
        match self.random.random_range(0..20) {
            0..6 => self.pay(),
            6..12 => {
                for key in self.some_pending(30) {
                    self.cancelled.insert(key);
                    self.gateway.cancel(key).unwrap();
                }
            }
            12..15 => self.take_over(),
            15 => self.gateway.wait(&mut self.log, Duration::from_secs(30)).unwrap(),
            16 | 17 => {
                let before = self.pending().clone();
                self.gateway.folder.sync_pending();
                self.gateway.write().unwrap();
                self.disk.power_cut();
                self.gateway = Gateway::open(&self.disk, LIMITS).unwrap();
                let requests = |it: &Pending| Vec::from_iter(it.iter().map(|it| it.1.clone()));
                assert!(requests(&before) == requests(self.pending()), "a restart changes keys");
            }
            _ => {
                let end = self.gateway.now + Duration::from_millis(self.random.random_range(0..90));
                self.gateway.run_until(&mut self.log, |it| it.now > end).unwrap();
            }
        }
    }

    /// A list may begin with retries of pending keys.
    fn pay(&mut self) {
        let sizes = [(100, 1), (40, 250), (4, 30_000)];
        let (count, bytes) = *sizes.choose(&mut self.random).unwrap();
        if self.pending().bytes() as u64 > self.gateway.folder.pending_limit() {
            return;
        }
        let keys = self.payments.len() as u32..self.payments.len() as u32 + count;
        self.gateway.is_in_order = self.random.random_bool(0.7);
        let mut retried = if self.random.random() { self.some_pending(5) } else { Vec::new() };
        retried.retain(|it| !self.cancelled.contains(it));
        let numbers = retried.iter().filter_map(|it| self.number(*it));
        self.gateway.predecessors = numbers.map(|it| it..it + 1).collect();
        for key in keys.clone().filter(|_| self.gateway.is_in_order) {
            self.predecessors.insert(key, std::mem::replace(&mut retried, vec![key]));
        }
        self.payments.extend(keys.clone().map(|_| bytes));
        self.gateway.take(keys, bytes).unwrap();
    }

    /// The standby pays some of the pending keys, now and then one with other data.
    fn take_over(&mut self) {
        let is_conflict = self.random.random_bool(0.1);
        let keys = self.some_pending(if is_conflict { 1 } else { 200 });
        let end = self.standby.now + Duration::from_secs(2);
        self.standby.run_until(&mut self.log, |it| it.now > end).unwrap();
        for key in keys.into_iter().filter(|it| !self.log.positions.contains_key(it)) {
            self.taken_over.insert(key, is_conflict);
            let bytes = self.payments[key as usize] + usize::from(is_conflict);
            self.standby.take([key], bytes).unwrap();
        }
        self.standby.finish(&mut self.log).unwrap();
    }

    fn check_bounds(&mut self) {
        // Its first round tells the machine of any waste, and the second ends that.
        (0..2).for_each(|_| self.gateway.round().unwrap());
        let bytes = |key| self.payments[key as usize] as u64 + 400;
        let keys = (0..self.payments.len() as u32).filter(|it| self.number(*it).is_some());
        let most = 3 * keys.map(bytes).sum::<u64>() + SLACK_BYTES;
        let (memory, journal) = (self.pending().memory_bytes() as u64, journal_bytes(&self.disk));
        assert!(memory <= most && journal <= most, "{memory} and {journal}, and not {most}");
        let Usage { budget, overdraft, .. } = self.gateway.folder.usage();
        let bytes = self.disk.files().values().sum::<u64>();
        assert!(bytes <= budget + overdraft, "its folder has {bytes} bytes");
    }

    fn check_outcomes(&mut self) {
        self.gateway.finish(&mut self.log).unwrap();
        let end = self.gateway.now + Duration::from_secs(2);
        self.gateway.run_until(&mut self.log, |it| it.now > end).unwrap();
        let mut behind_conflict = BTreeSet::new();
        for key in 0..self.payments.len() as u32 {
            let record = self.gateway.folder.get(hash(key)).unwrap();
            let earlier = self.predecessors.get(&key).cloned().unwrap_or_default();
            let has_failed = |it| behind_conflict.contains(it) || self.is_conflict(*it);
            let is_behind = earlier.iter().any(has_failed);
            behind_conflict.extend(is_behind.then_some(key));
            match record.map(|it| it.verdict) {
                _ if self.taken_over.contains_key(&key) => {}
                Some(Verdict::Paid(_)) => {
                    assert!(!is_behind, "{key} is paid behind a conflict");
                    let is_before = |it| self.log.positions[it] < self.log.positions[&key];
                    assert!(earlier.iter().all(is_before), "{key} is paid out of order");
                }
                Some(_) => assert!(self.cancelled.contains(&key), "{key} is cancelled unasked"),
                None => assert!(is_behind && !self.cancelled.contains(&key), "{key} is lost"),
            }
        }
    }

    fn is_conflict(&self, key: u32) -> bool {
        self.taken_over.get(&key) == Some(&true)
    }
}

#[test]
fn any_payments_lists_cancellations_outages_restarts_and_takeovers_take_little_room() {
    for seed in 0..std::env::var("SEEDS").map_or(80, |it| it.parse().unwrap()) {
        println!("seed {seed}");
        let mut story = Story::new(seed);
        for _ in 0..150 {
            story.step();
            story.check_bounds();
        }
        story.check_outcomes();
    }
}

#[test]
fn waste_is_ended_by_one_copy_of_the_pending_keys_however_many_turns_a_round_has() {
    for turns in [1, 2, 3, 20] {
        let Story { mut log, mut gateway, mut standby, .. } = Story::new(0);
        gateway.take(0..100, 30_000).unwrap();
        standby.pay(&mut log, 10..100, 30_000).unwrap();
        gateway.turns = turns;
        let before = gateway.payer.pending().next_number();
        gateway.finish(&mut log).unwrap();
        let copies = gateway.payer.pending().next_number() - before;
        assert!((10..40).contains(&copies), "{copies} copies with {turns} turns");
    }
}

#[test]
fn a_cancellation_takes_one_short_entry_however_much_is_pending() {
    let Story { disk, mut gateway, .. } = Story::new(0);
    gateway.is_in_order = true;
    gateway.take(0..2000, 100).unwrap();
    for key in (0..2000).step_by(2).rev() {
        let before = journal_bytes(&disk);
        gateway.cancel(key).unwrap();
        assert!(journal_bytes(&disk) < before + 150, "cancelling {key}");
    }
}

#[test]
fn a_key_that_stays_pending_holds_on_to_none_that_a_standby_has_paid() {
    let mut story = Story::new(0);
    // It can read the log, and its batches never get there.
    story.gateway.is_mute = true;
    story.gateway.is_in_order = true;
    for first in (0..20_000u32).step_by(500) {
        story.payments.extend([100; 500]);
        let (keys, last) = (first..first + 500, first + 499);
        let numbers = story.number(first.saturating_sub(1)).into_iter();
        story.gateway.predecessors = numbers.map(|it| it..it + 1).collect();
        story.gateway.take(keys, 100).unwrap();
        story.standby.pay(&mut story.log, first.max(2) - 1..last, 100).unwrap();
        story.gateway.run_until(&mut story.log, |it| it.payer.pending().len() == 2).unwrap();
        story.check_bounds();
    }
    // The two keys are still one list.
    story.standby.pay(&mut story.log, 0..1, 99).unwrap();
    story.gateway = Gateway::open(&story.disk, LIMITS).unwrap();
    story.gateway.finish(&mut story.log).unwrap();
    assert_eq!(story.gateway.position(19_999).unwrap(), None);
}

#[test]
fn a_folder_that_its_journal_fills_reads_on_and_frees_itself() {
    let Story { disk, mut log, mut gateway, mut standby, .. } = Story::new(0);
    gateway.take(0..50, 100_000).unwrap();
    standby.pay(&mut log, 100..2000, 100).unwrap();
    let mut gateway = Gateway::open(&disk, SMALL).unwrap();
    assert!(gateway.folder.usage().is_full);
    gateway.finish(&mut log).unwrap();
    gateway.wait(&mut log, Duration::from_mins(1)).unwrap();
    gateway.check(&log).unwrap();
    assert!(!gateway.folder.usage().is_full && log.positions.len() == 1950);
}
