//! The records of all machines, as one run.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use tidelog_core::Slot;

use super::Window;
use crate::record::{
    CurrentRead, GatewayProcess, Group, Process, Reading, Record, Scraped, Setting, Status, grown,
};
use crate::scenario::Node;

/// One record from each machine of one run.
#[derive(Debug)]
pub struct Run {
    records: Vec<Record>,
    statuses: BTreeMap<Node, Vec<Status>>,
    ordered: Vec<Slot>,
}

impl Run {
    /// Joins `records`. It refuses those of different runs, and a set that lacks a machine: what
    /// is missing could be just what breaks a promise.
    pub fn join(mut records: Vec<Record>) -> Result<Self> {
        records.sort_by_key(|record| record.machine);
        let Some(Record { setting, .. }) = records.first() else { bail!("there is no record") };
        if let Some(other) = records.iter().find(|record| record.setting != *setting) {
            bail!(
                "the records are of different runs ({} on {} machines, and {} on {}): name the \
                 folders of one run only",
                setting.name,
                setting.machines,
                other.setting.name,
                other.setting.machines
            );
        }
        for machine in 0..setting.machines {
            let count = records.iter().filter(|record| record.machine == machine).count();
            ensure!(
                count == 1,
                "there are {count} records of machine {machine}: name each of the {} machines' \
                 folders once",
                setting.machines
            );
        }
        let answers = || records.iter().flat_map(|record| &record.seen.statuses);
        let polls = answers().map(|(_, answers)| answers.len()).max().unwrap_or(0);
        let statuses: BTreeMap<_, _> =
            answers().map(|(&node, answers)| (node, last_known(answers, polls))).collect();
        let ordered = ordered(statuses.iter().filter(|(node, _)| setting.is_honest(**node)));
        let mut run = Self { records, statuses, ordered };
        // Nodes that do not answer must not be able to hide how far the log has come.
        for second in 0..run.ordered.len() {
            run.ordered[second] = run.ordered[second].max(run.saved_end_before(second));
        }
        Ok(run)
    }

    /// What was run.
    pub fn setting(&self) -> &Setting {
        &self.records[0].setting
    }

    /// The records, by machine.
    pub fn records(&self) -> &[Record] {
        &self.records
    }

    /// The time of the load.
    pub fn whole_load(&self) -> Window {
        Window::within(0.0, self.setting().seconds)
    }

    /// The seconds from the start of the load until the last machine stopped watching.
    pub fn seconds(&self) -> usize {
        self.ordered.len().saturating_sub(1).max(self.whole_load().until)
    }

    /// The clients of one load, or of all.
    pub fn groups(&self, load: Option<usize>) -> impl Iterator<Item = &Group> + Clone {
        let groups = self.records.iter().flat_map(|record| &record.seen.groups);
        groups.filter(move |group| load.is_none_or(|load| group.load == load))
    }

    /// All that was read of the log.
    pub fn readings(&self) -> impl Iterator<Item = &Reading> {
        self.records.iter().flat_map(|record| &record.seen.readings)
    }

    /// What was read from honest nodes. The promises say nothing of what a liar serves.
    pub fn honest_readings(&self) -> impl Iterator<Item = &Reading> {
        self.readings().filter(|reading| self.setting().is_honest(reading.node))
    }

    /// The current reads that `node` was asked for.
    pub fn current_reads(&self, node: Node) -> impl Iterator<Item = &CurrentRead> {
        let asked = self.records.iter().map(move |record| record.seen.current_reads.get(&node));
        asked.flatten().flatten()
    }

    /// What was measured around `node`.
    pub fn process(&self, node: Node) -> Option<&Process> {
        self.records.iter().find_map(|record| record.outside.nodes.get(&node))
    }

    /// What was measured around each gateway.
    pub fn gateways(&self) -> impl Iterator<Item = &GatewayProcess> {
        self.records.iter().flat_map(|record| &record.outside.gateways)
    }

    /// What the metrics of `node` said.
    pub fn scraped(&self, node: Node) -> Option<&Scraped> {
        self.records.iter().find_map(|record| record.seen.scraped.get(&node))
    }

    /// For the start of each second, the last that `node` had said of itself.
    pub fn statuses(&self, node: Node) -> &[Status] {
        self.statuses.get(&node).map_or(&[], Vec::as_slice)
    }

    /// For the start of each second, how far any honest node had ordered or any client had saved.
    pub fn ordered(&self) -> &[Slot] {
        &self.ordered
    }

    /// The slot after the highest that any client had saved before `second` began.
    pub fn saved_end_before(&self, second: usize) -> Slot {
        let ends = self.records.iter().flat_map(|record| record.seen.saved_end.iter().take(second));
        ends.copied().max().unwrap_or_default()
    }

    /// The slot after the highest that any client saved.
    pub fn saved_end(&self) -> Slot {
        self.saved_end_before(usize::MAX)
    }
}

fn last_known(answers: &[Option<Status>], polls: usize) -> Vec<Status> {
    let carry = |last: &mut Status, poll: usize| {
        *last = answers.get(poll).copied().flatten().unwrap_or(*last);
        Some(*last)
    };
    (0..polls).scan(Status::default(), carry).collect()
}

fn ordered<'a>(nodes: impl Iterator<Item = (&'a Node, &'a Vec<Status>)>) -> Vec<Slot> {
    let mut ordered: Vec<Slot> = Vec::new();
    for (second, status) in nodes.flat_map(|(_, statuses)| statuses.iter().enumerate()) {
        let highest = grown(&mut ordered, second);
        *highest = status.ordered.max(*highest);
    }
    for second in 1..ordered.len() {
        ordered[second] = ordered[second].max(ordered[second - 1]);
    }
    ordered
}
