//! What one machine's clients sent and got back, and what its readers read.
//!
//! Times count from the start of the load. Element `s` of a series covers the time from `s` to
//! `s + 1` seconds, unless its field says otherwise, and a series ends where the rest is zero.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_core::{Digest, Position, Slot, SlotKind, SlotTime};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{BothWays, Histogram, Scraped, Sum};
use crate::scenario::Node;

/// The log is compared in stretches of this many slots. Stretch `s` starts at slot `s` times this.
pub const STRETCH_SLOTS: u64 = u64::BITS as u64;

/// The resolution at which the arrival of receipts is kept.
pub const TICK_MS: u32 = 10;

/// All that came back through the client ports.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Seen {
    /// The clients, by load and first node.
    pub groups: Vec<Group>,
    /// For each load, when receipts arrived.
    pub arrivals: Vec<Ticks>,
    /// For each stretch, the transactions that verified receipts place in it.
    pub receipts: BTreeMap<u64, Sum>,
    /// For each second in which a receipt arrived, the slot after the highest saved so far.
    pub saved_end: Vec<Slot>,
    /// What readers read of the log.
    pub readings: Vec<Reading>,
    /// What the readers of payments counted.
    #[serde(default)]
    pub payees: Vec<Payee>,
    /// The current reads that each node was asked for.
    pub current_reads: BTreeMap<Node, Vec<CurrentRead>>,
    /// What each node said of itself when asked at the start of each second, if it answered.
    pub statuses: BTreeMap<Node, Vec<Option<Status>>>,
    /// What each node's metrics said, if it ever answered.
    pub scraped: BTreeMap<Node, Scraped>,
    /// What these clients sent over each node's link, be that node on this machine or another.
    pub client_bytes: BTreeMap<Node, BothWays>,
    /// The longest that a client overslept, because the lab or the machine was too busy.
    pub load_late_ms: Vec<u32>,
    /// What the client library gave up on. Any entry fails the run.
    pub failures: Vec<String>,
}

/// The clients of one load that connect first to one node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Group {
    /// Their load.
    pub load: usize,
    /// That node.
    pub node: Node,
    /// Whether they may move to another.
    pub failover: bool,
    /// Whether they are applications, which do not learn what their gateways say to whom.
    #[serde(default)]
    pub via_gateway: bool,
    /// Whether their payments have deadlines.
    #[serde(default)]
    pub has_deadline: bool,
    /// The transactions that were due, whether or not they could be sent.
    pub due: Vec<u64>,
    /// Those of them that were too short for a reader to recognise.
    pub untraceable: Vec<u64>,
    /// The transactions whose receipt verified.
    pub saved: Vec<u64>,
    /// The payments that a gateway called late, by the second in which they were due.
    #[serde(default)]
    pub expired: Vec<u64>,
    /// Their keys.
    #[serde(default)]
    pub expired_keys: Sum,
    /// The time from due until saved, by the second in which they were due.
    pub latency: Vec<Histogram>,
    /// The transactions whose receipt came from `node`, by the second in which they were due.
    pub saved_at_home: Vec<u64>,
    /// All that they received from any validator, with TLS but without TCP/IP.
    pub received_bytes: Vec<u64>,
}

impl Group {
    /// How many of its transactions were due, and were neither saved nor called late.
    pub fn unanswered(&self) -> u64 {
        let [due, saved] = [&self.due, &self.saved].map(|series| series.iter().sum::<u64>());
        due.saturating_sub(saved + self.expired_keys.count)
    }
}

/// A set of ticks of [`TICK_MS`], as the first and last tick of each unbroken run, in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ticks(pub Vec<(u32, u32)>);

impl Ticks {
    /// Adds the tick that holds `ms`, which is no earlier than any added before.
    pub fn add(&mut self, ms: u32) {
        let tick = ms / TICK_MS;
        match self.0.last_mut() {
            Some((_, last)) if tick <= *last + 1 => *last = tick.max(*last),
            _ => self.0.push((tick, tick)),
        }
    }
}

/// What one reader was served by one node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reading {
    /// The node.
    pub node: Node,
    /// Why it was read.
    pub purpose: Purpose,
    /// The stretches that were read, by number.
    pub stretches: BTreeMap<u64, Stretch>,
    /// The slot that was due and the slot that came instead, if the node ever skipped or repeated.
    pub disorder: Option<(Slot, Slot)>,
    /// A stretch of its prefix that the node could not serve.
    pub unreadable: Option<u64>,
    /// A follower's time from due until read, by the second in which a transaction was due.
    pub readable: Vec<Histogram>,
    /// The transactions that a follower met more than once, by load and the second they were due.
    pub repeated: Vec<Vec<u64>>,
    /// For each reader of payments, by its place in the scenario, what should count in each stretch.
    #[serde(default)]
    pub counted: BTreeMap<usize, BTreeMap<u64, Sum>>,
    /// How many payments are in stale batches, if this follower has worked that out.
    #[serde(default)]
    pub passed_over: Option<u64>,
    /// What that follower found under the keys of applications.
    #[serde(default)]
    pub keys: Keys,
}

/// The keys in the batches that count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Keys {
    /// How many of the applications' keys are there.
    pub distinct: u64,
    /// Those of them whose payments have expired.
    #[serde(default)]
    pub expired: Sum,
    /// Where a key counts again.
    pub doubled: Occurrences,
    /// Where a key counts under an account whose application never sent it.
    pub misattributed: Occurrences,
}

/// How often the log shows something, and where it does so first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Occurrences {
    /// How often.
    pub count: u64,
    /// The slot and index of the first.
    pub first: Option<(Slot, u32)>,
}

impl Occurrences {
    /// Counts one more.
    pub fn add(&mut self, position: Position) {
        self.count += 1;
        self.first.get_or_insert((position.slot, position.index));
    }
}

/// What the client library returned to one reader of payments.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Payee {
    /// Its place among the scenario's readers.
    pub reader: usize,
    /// The node that it read.
    pub node: Node,
    /// The slot at which it started, which is the first of a stretch.
    pub from: Slot,
    /// The slot after the last that it read.
    pub next: Slot,
    /// The payments in each stretch.
    pub counted: BTreeMap<u64, Sum>,
    /// How many of its payments were due, from its start on.
    pub due: Vec<u64>,
    /// Their time from due until read, by the second in which they were due.
    pub latency: Vec<Histogram>,
    /// The bytes of the payments that it got, with their envelopes.
    pub payment_bytes: Vec<u64>,
    /// All that it received, with TLS but without TCP/IP.
    pub received_bytes: Vec<u64>,
}

/// Why a node was read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// To follow its log from the start, while the run went on.
    #[default]
    Follow,
    /// To see what its log holds after all faults are over.
    Audit,
}

/// One stretch of the log, as one node served it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stretch {
    /// How many of its slots were read, from its first.
    pub slots: u64,
    /// A digest of which batch is in which slot, and for whom it counts.
    pub order: u64,
    /// A bit for each slot whose batch is marked invalid.
    pub invalid: u64,
    /// All its transactions, but for those of stale batches.
    pub content: Sum,
    /// Those have no receipts. A gateway that hedges leaves some in most stretches.
    #[serde(default)]
    pub stale: Sum,
    /// Those at the positions that this machine's receipts name. An audit knows all the receipts,
    /// and a follower only those that had come.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub at_receipts: Option<Sum>,
}

impl Stretch {
    /// Adds the next slot.
    pub fn add(
        &mut self,
        slot: Slot,
        header: &Digest,
        kind: SlotKind,
        time: SlotTime,
        valid: bool,
        batch: &[Bytes],
    ) {
        self.slots += 1;
        self.order = xxh3_64_with_seed(&header.0, self.order ^ u64::from(kind.number()));
        self.invalid |= u64::from(!valid) << (slot.0 % STRETCH_SLOTS);
        let sum = if kind == SlotKind::Stale { &mut self.stale } else { &mut self.content };
        for (index, transaction) in (0..).zip(batch) {
            *sum += Sum::as_submitted(Position { slot, index }, kind, time, transaction);
        }
    }
}

/// One request for a current read.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CurrentRead {
    /// When it was made.
    pub asked_ms: u32,
    /// The slot after the highest that this machine then knew to be saved.
    pub saved_end: Slot,
    /// Where the log that the node served as current ended; `None` without an answer in time.
    pub served_end: Option<Slot>,
}

/// What a node says of its progress.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// The slot after the last that it knows to be ordered.
    pub ordered: Slot,
    /// The end of its whole-log prefix.
    pub retrieved: Slot,
    /// The transaction bytes that it has retrieved since it started, in thousands.
    pub read_kb: u64,
    /// The batches that it has marked invalid since it started.
    pub invalid_batches: u64,
    /// The slots whose chunks it has yet to restore.
    #[serde(default)]
    pub unrestored: u64,
}

impl Status {
    /// Whether the node has done all that it must for a log that ends at `end`. One that only votes
    /// must know the order, and have all its chunks.
    pub fn has_caught_up(&self, end: Slot, vote_only: bool) -> bool {
        if vote_only { self.ordered >= end && self.unrestored == 0 } else { self.retrieved >= end }
    }
}
