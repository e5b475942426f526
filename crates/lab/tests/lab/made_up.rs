//! The records of a run that never happened, for tests to doctor.
//!
//! Four honest validators run on two machines for ten seconds. Each second fills 20 slots, and each
//! slot holds one transaction of each machine's client, saved after 100 ms on machine 0 and after
//! 400 ms on machine 1. Every node is followed, audited and asked for a current read each second.

use std::path::Path;

use tidelog_core::{Digest, Position, Slot, SlotKind, SlotTime};
use tidelog_lab::record::{
    CurrentRead, Group, Outside, Process, Purpose, Reading, Record, STRETCH_SLOTS, Scraped, Seen,
    Setting, Status, Sum, grown,
};
use tidelog_lab::scenario::{Node, Scenario};
use tidelog_lab::verdict::{Run, Verdict};

const SECONDS: u64 = 10;
const SLOTS_A_SECOND: u64 = 20;
const SLOTS: u64 = SECONDS * SLOTS_A_SECOND;

/// What one slot holds.
#[derive(Clone)]
pub struct Batch {
    pub header: Digest,
    pub kind: SlotKind,
    pub valid: bool,
    pub transactions: Vec<String>,
}

pub struct MadeUp {
    pub records: [Record; 2],
}

/// The log that the receipts prove.
pub fn true_log() -> Vec<Batch> {
    let batch = |slot: u64| Batch {
        header: Digest::of(&slot.to_be_bytes()),
        kind: SlotKind::Plain,
        valid: true,
        transactions: (0..2).map(|machine| format!("payment {slot} from {machine}")).collect(),
    };
    (0..SLOTS).map(batch).collect()
}

impl MadeUp {
    /// A run of a scenario that ends with `more`.
    pub fn with(more: &str) -> Self {
        let text = format!(
            "about = 'Made up.'\nnodes = 4\nseed = 1\nseconds = {SECONDS}\nsettle_seconds = 5\n\
             [[load]]\nname = 'payments'\ntx_per_s = 40\n{more}"
        );
        let scenario = Scenario::parse(&text, Path::new("made-up.toml")).unwrap();
        let setting = Setting::new(&scenario, "made-up", 2);
        let mut run = Self { records: [0, 1].map(|machine| record(setting.clone(), machine)) };
        (0..4).for_each(|node| run.serves(node, &true_log()));
        run
    }

    pub fn seen_at(&mut self, node: Node) -> &mut Seen {
        &mut self.records[usize::from(node % 2)].seen
    }

    pub fn process(&mut self, node: Node) -> &mut Process {
        self.records[usize::from(node % 2)].outside.nodes.get_mut(&node).unwrap()
    }

    pub fn scraped(&mut self, node: Node) -> &mut Scraped {
        self.seen_at(node).scraped.get_mut(&node).unwrap()
    }

    pub fn statuses(&mut self, node: Node) -> &mut Vec<Option<Status>> {
        self.seen_at(node).statuses.get_mut(&node).unwrap()
    }

    /// The reading of `node` that was made for `purpose`.
    pub fn reading(&mut self, node: Node, purpose: Purpose) -> &mut Reading {
        let readings = &mut self.seen_at(node).readings;
        readings.iter_mut().find(|r| (r.node, r.purpose) == (node, purpose)).unwrap()
    }

    /// Makes `log` what `node` served to its follower and in the audit.
    pub fn serves(&mut self, node: Node, log: &[Batch]) {
        let readings = &mut self.seen_at(node).readings;
        readings.retain(|reading| reading.node != node);
        readings.extend([Purpose::Follow, Purpose::Audit].map(|why| reading(node, why, log)));
    }

    pub fn verdict(&self) -> Verdict {
        Verdict::of(&Run::join(self.records.to_vec()).unwrap())
    }

    /// The names of the promises that the verdict calls broken.
    pub fn broken(&self) -> Vec<&'static str> {
        let verdict = self.verdict();
        let promises = verdict.promises.named();
        let broken: Vec<_> = promises.iter().filter(|p| *p.1 == Some(false)).map(|p| p.0).collect();
        assert!(broken.is_empty() || !verdict.passed);
        broken
    }
}

fn reading(node: Node, purpose: Purpose, log: &[Batch]) -> Reading {
    let mut reading = Reading { node, purpose, ..Reading::default() };
    let index = u32::from(node % 2);
    for (slot, batch) in (0..).map(Slot).zip(log) {
        let stretch = reading.stretches.entry(slot.0 / STRETCH_SLOTS).or_default();
        let transactions = Vec::from_iter(batch.transactions.iter().cloned().map(Into::into));
        stretch.add(slot, &batch.header, batch.kind, SlotTime::Unknown, batch.valid, &transactions);
        if purpose == Purpose::Audit && slot.0 < SLOTS {
            let there = stretch.at_receipts.get_or_insert_default();
            if let Some(transaction) = batch.transactions.get(index as usize) {
                *there += Sum::of(Position { slot, index }, transaction.as_bytes());
            }
        }
    }
    reading
}

fn record(setting: Setting, machine: usize) -> Record {
    let (mut seen, mut outside) = (Seen::default(), Outside::default());
    let mut group = Group { node: machine as Node, failover: true, ..Group::default() };
    for (slot, batch) in (0..).zip(true_log()) {
        let second = (slot / SLOTS_A_SECOND) as usize;
        *grown(&mut group.due, second) += 1;
        *grown(&mut group.saved, second) += 1;
        grown(&mut group.latency, second).record([100, 400][machine]);
        grown(&mut seen.arrivals, 0).add((slot * 1000 / SLOTS_A_SECOND) as u32);
        *grown(&mut seen.saved_end, second) = Slot(slot + 1);
        let position = Position { slot: Slot(slot), index: machine as u32 };
        *seen.receipts.entry(slot / STRETCH_SLOTS).or_default() +=
            Sum::of(position, batch.transactions[machine].as_bytes());
    }
    seen.groups.push(group);
    for node in [machine as Node, machine as Node + 2] {
        let end_at = |second: u64| Slot(second.min(SECONDS) * SLOTS_A_SECOND);
        let status = |second| {
            let (ordered, retrieved) = (end_at(second), end_at(second));
            Some(Status { ordered, retrieved, read_kb: second * 1000, ..Status::default() })
        };
        let read = |second| CurrentRead {
            asked_ms: second as u32 * 1000 + 600,
            saved_end: end_at(second),
            served_end: Some(end_at(second + 1)),
        };
        seen.statuses.insert(node, (0..=SECONDS + 1).map(status).collect());
        seen.scraped.insert(node, Scraped::default());
        seen.current_reads.insert(node, (0..SECONDS).map(read).collect());
        let process = Process {
            rss_kb: vec![50_000; SECONDS as usize],
            cpu_percent: vec![25; SECONDS as usize],
            down_cap_kbps: vec![Some(10_000); SECONDS as usize],
            ..Process::default()
        };
        outside.nodes.insert(node, process);
    }
    Record { setting, machine, seen, outside }
}
