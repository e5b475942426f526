//! The five promises, held against what clients and readers recorded.
//!
//! | promise | broken if |
//! | --- | --- |
//! | `saved_stays` | an honest node serves other bytes than a receipt proves, or cannot serve them |
//! | `prefix` | two honest readings have different batches in a stretch, or one skips a slot |
//! | `same_bytes` | they have the same batches there, but other bytes or other invalid marks |
//! | `no_stale_reads` | an honest node's current read ends before a slot that was already saved |
//! | `all_committed` | when settling ends, a transaction has no outcome or an honest node is behind |
//!
//! A run with payments has a sixth, `counts_once`, which is in `payees.rs`.
//!
//! Only catching up is taken from what a node says of itself, and the audit then reads the end of
//! its log. Each finding says how much it covered, since a long log is audited by samples. A
//! promise for which the run saw no case at all is *untested*, and neither held nor broken.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tidelog_core::Slot;

use super::finding::{first, slots};
use super::{Finding, Run};
use crate::record::{Purpose, Reading, STRETCH_SLOTS, Stretch, Sum};
use crate::words::{count, share};

/// How far the clocks of two machines may differ before a fresh read could pass for a stale one.
const CLOCK_SKEW_MS: u32 = 500;

/// Something about each promise.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Promises<T> {
    /// A saved transaction never moves or disappears.
    pub saved_stays: T,
    /// Of two honest logs, one is a prefix of the other.
    pub prefix: T,
    /// A batch is the same bytes, or the same invalid batch, at every honest node.
    pub same_bytes: T,
    /// No stale log is served as current.
    pub no_stale_reads: T,
    /// Whatever is submitted to an honest node is committed.
    pub all_committed: T,
    /// A key counts once and under its own payer, and every payee gets just the payments that count.
    /// Only runs with payments have it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub counts_once: Option<T>,
}

impl<T> Promises<T> {
    /// Each with its name.
    pub fn named(&self) -> Vec<(&'static str, &T)> {
        let always = [
            ("saved_stays", &self.saved_stays),
            ("prefix", &self.prefix),
            ("same_bytes", &self.same_bytes),
            ("no_stale_reads", &self.no_stale_reads),
            ("all_committed", &self.all_committed),
        ];
        always.into_iter().chain(self.counts_once.iter().map(|it| ("counts_once", it))).collect()
    }

    pub(super) fn map<U>(&self, change: fn(&T) -> U) -> Promises<U> {
        Promises {
            saved_stays: change(&self.saved_stays),
            prefix: change(&self.prefix),
            same_bytes: change(&self.same_bytes),
            no_stale_reads: change(&self.no_stale_reads),
            all_committed: change(&self.all_committed),
            counts_once: self.counts_once.as_ref().map(change),
        }
    }
}

pub(super) fn check(run: &Run) -> Promises<Finding> {
    let (prefix, same_bytes) = compare_readings(run);
    Promises {
        saved_stays: saved_stays(run),
        prefix,
        same_bytes,
        no_stale_reads: no_stale_reads(run),
        all_committed: all_committed(run),
        counts_once: run.setting().payments.then(|| super::payees::counts_once(run)),
    }
}

/// A receipt is confirmed in either of two ways. A reader sums what stands at the positions of its
/// own machine's receipts. And where a stretch holds just as many transactions as all machines
/// have receipts for, so no repeat and nothing of a liar's, any reading must have the same sum.
fn saved_stays(run: &Run) -> Finding {
    let mut finding = Finding::default();
    let mut everyones: BTreeMap<u64, Sum> = BTreeMap::new();
    for (&number, &sum) in run.records().iter().flat_map(|record| &record.seen.receipts) {
        *everyones.entry(number).or_default() += sum;
    }
    let end = run.saved_end().0;
    // Stretches, each with the machine whose receipts were found in it, or `None` for all.
    let (mut found, mut audited) = (BTreeSet::new(), BTreeSet::new());
    for record in run.records() {
        let readings = record.seen.readings.iter();
        for reading in readings.filter(|reading| run.setting().is_honest(reading.node)) {
            if let Some(number) = reading.unreadable {
                finding.breach(format!("{} could not serve {}", who(reading), slots(number)));
            }
            for (&number, stretch) in &reading.stretches {
                let own = record.seen.receipts.get(&number).copied().unwrap_or_default();
                let all = everyones.get(&number).copied().unwrap_or_default();
                let whole = stretch.slots >= STRETCH_SLOTS.min(end.saturating_sub(first(number)));
                let (whose, holds) = match stretch.at_receipts {
                    _ if whole && stretch.content.count <= all.count => {
                        (None, stretch.content == all)
                    }
                    Some(there)
                        if reading.purpose == Purpose::Audit || there.count == own.count =>
                    {
                        (Some(record.machine), there == own)
                    }
                    _ => continue,
                };
                if !holds {
                    let (who, slots) = (who(reading), slots(number));
                    finding.breach(format!("in {slots}, {who} lacks what receipts prove"));
                    continue;
                }
                found.insert((number, whose));
                if reading.purpose == Purpose::Audit {
                    audited.insert((number, whose));
                }
            }
        }
    }
    let all: u64 = everyones.values().map(|sum| sum.count).sum();
    finding.tested = receipts_in(run, &found) > 0;
    finding.covered = format!(
        "{} receipts, {} found in the log, {} after settling",
        count(all),
        share(receipts_in(run, &found), all),
        share(receipts_in(run, &audited), all)
    );
    finding
}

fn receipts_in(run: &Run, stretches: &BTreeSet<(u64, Option<usize>)>) -> u64 {
    let of_machines = run.records().iter().flat_map(|record| {
        record.seen.receipts.iter().filter(|&(&number, _)| {
            [None, Some(record.machine)].iter().any(|&whose| stretches.contains(&(number, whose)))
        })
    });
    of_machines.map(|(_, sum)| sum.count).sum()
}

/// Holds every reading of a stretch against the first. Two readings of one node count too, since a
/// node must also agree with what it served before a restart.
fn compare_readings(run: &Run) -> (Finding, Finding) {
    let (mut prefix, mut same_bytes) = (Finding::default(), Finding::default());
    let mut firsts: BTreeMap<(u64, u64), (&Reading, &Stretch)> = BTreeMap::new();
    let mut compared: BTreeMap<u64, &Stretch> = BTreeMap::new();
    let mut nodes = BTreeSet::new();
    for reading in run.honest_readings() {
        if let Some((due, came)) = reading.disorder {
            prefix.breach(format!("{} served slot {came} in place of {due}", who(reading)));
        }
        for (&number, stretch) in &reading.stretches {
            let (other, theirs) = match firsts.entry((number, stretch.slots)) {
                Entry::Occupied(entry) => *entry.get(),
                Entry::Vacant(entry) => {
                    entry.insert((reading, stretch));
                    continue;
                }
            };
            let place = || format!("in {}, {} and {}", slots(number), who(other), who(reading));
            if stretch.order != theirs.order {
                prefix.breach(format!("{} have different batches", place()));
            } else if stretch.invalid != theirs.invalid {
                same_bytes.breach(format!("{} mark different batches invalid", place()));
            } else if (stretch.content, stretch.stale) != (theirs.content, theirs.stale) {
                same_bytes.breach(format!("{} have different bytes for a batch", place()));
            }
            if other.node != reading.node {
                nodes.extend([other.node, reading.node]);
                let longest = compared.entry(number).or_insert(stretch);
                *longest = std::cmp::max_by_key(*longest, stretch, |stretch| stretch.slots);
            }
        }
    }
    let total = |of: fn(&Stretch) -> u64| compared.values().copied().map(of).sum::<u64>();
    let slots = total(|stretch| stretch.slots);
    let length = run.saved_end().0.max(slots);
    prefix.covered = format!(
        "{} of {} slots compared between {} honest nodes",
        share(slots, length),
        count(length),
        nodes.len()
    );
    let transactions = total(|stretch| stretch.content.count + stretch.stale.count);
    let invalid = total(|stretch| stretch.invalid.count_ones().into());
    same_bytes.covered = format!(
        "{} transactions and {} invalid batches compared",
        count(transactions),
        count(invalid)
    );
    (prefix.tested, same_bytes.tested) = (slots > 0, transactions + invalid > 0);
    (prefix, same_bytes)
}

fn no_stale_reads(run: &Run) -> Finding {
    let mut finding = Finding::default();
    let saved_before: Vec<_> = (0..=run.seconds()).map(|s| run.saved_end_before(s)).collect();
    let (mut asked, mut answered) = (0, 0);
    for node in run.setting().honest() {
        for read in run.current_reads(node) {
            asked += 1;
            let Some(served_end) = read.served_end else { continue };
            answered += 1;
            let second = (read.asked_ms.saturating_sub(CLOCK_SKEW_MS) / 1000) as usize;
            let saved_end = read.saved_end.max(saved_before[second.min(run.seconds())]);
            // Before anything is saved, no answer can be stale.
            finding.tested |= saved_end > Slot(0);
            if served_end < saved_end {
                finding.breach(format!(
                    "at {:.2} s, node {node} served {served_end} slots as current, though slot {} \
                     was saved",
                    f64::from(read.asked_ms) / 1e3,
                    saved_end.minus(1)
                ));
            }
        }
    }
    finding.covered = format!("{} current reads, {} answered", count(asked), count(answered));
    finding
}

fn all_committed(run: &Run) -> Finding {
    let mut finding = Finding::default();
    let setting = run.setting();
    let (mut all_due, mut all_saved) = (0, 0);
    // A client that keeps to a liar has submitted to no honest node.
    for group in run.groups(None).filter(|group| group.failover || setting.is_honest(group.node)) {
        let [due, saved] = [&group.due, &group.saved].map(|series| series.iter().sum::<u64>());
        if group.unanswered() > 0 {
            finding.breach(format!(
                "{} of the {} transactions of \"{}\" at node {} were never saved",
                count(group.unanswered()),
                count(due),
                setting.loads[group.load],
                group.node
            ));
        }
        all_due += due;
        all_saved += saved;
    }
    let end = run.saved_end();
    let load_end = setting.seconds as usize;
    let deadline = (setting.seconds + setting.settle_seconds).ceil() as usize;
    let mut slowest = Some(0);
    for node in setting.honest_members() {
        let statuses = run.statuses(node);
        let mut settling = statuses.iter().take(deadline + 1).skip(load_end);
        let vote_only = setting.vote_only.contains(&node);
        let took = settling.position(|status| status.has_caught_up(end, vote_only));
        if took.is_none() && vote_only {
            finding.breach(format!("node {node} did not learn the order, or restore its chunks"));
        } else if took.is_none() {
            let retrieved = statuses.last().map(|status| status.retrieved).unwrap_or_default();
            finding.breach(format!("node {node} did not catch up: {retrieved} of {end} slots"));
        }
        slowest = slowest.zip(took).map(|(slowest, took)| took.max(slowest));
    }
    finding.tested = all_due > 0;
    finding.covered = format!("{} of {} saved", count(all_saved), count(all_due));
    if let Some(seconds) = slowest {
        finding.covered += &format!(", all honest nodes caught up within {seconds} s");
    }
    finding
}

fn who(reading: &Reading) -> String {
    match reading.purpose {
        Purpose::Follow => format!("node {} (followed)", reading.node),
        Purpose::Audit => format!("node {} (audited)", reading.node),
    }
}
