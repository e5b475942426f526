//! The record: all that one machine knows about a run, and all that the verdict may look at.
//!
//! A record is gzipped JSON. It never lists transactions. Clients and readers fold them into
//! [`Sum`]s over stretches of the log and into [`Histogram`]s by the second, so its size follows
//! the length of the run and not the load. Records of different machines add up without any
//! machine having seen another's traffic.

mod histogram;
mod outside;
mod scraped;
mod seen;
mod series;
mod sum;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use flate2::{Compression, read::GzDecoder, write::GzEncoder};
use serde::{Deserialize, Serialize};

pub use histogram::Histogram;
pub use outside::{GatewayProcess, Machine, Outside, Process};
pub use scraped::{BothWays, Reconnects, STAGES, Scraped};
pub use seen::{
    CurrentRead, Group, Keys, Occurrences, Payee, Purpose, Reading, STRETCH_SLOTS, Seen, Status,
    Stretch, TICK_MS, Ticks,
};
pub use series::grown;
pub use sum::{Fate, Sum};

use crate::scenario::{Expect, Fault, Node, Scenario};
use crate::words;

const SUFFIX: &str = ".record.json.gz";

/// One machine's account of one run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// What was run. It is the same on every machine.
    pub setting: Setting,
    /// Which machine this is, from 0.
    pub machine: usize,
    /// What its clients and readers saw.
    pub seen: Seen,
    /// What it measured around its validators.
    pub outside: Outside,
}

/// As much of a scenario as judging it takes, so that a record needs no other file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Setting {
    /// The name of the scenario's file.
    pub name: String,
    /// One line on what it shows.
    pub about: String,
    /// How many nodes ran.
    pub nodes: u16,
    /// How many of those, the last ones, are shards.
    #[serde(default)]
    pub shards: u16,
    /// How many, before those, are mirrors.
    pub mirrors: u16,
    /// How many, before those, start outside the committee.
    #[serde(default)]
    pub spares: u16,
    /// The nodes that are no part of the cluster in the end: leavers, and spares that never join.
    #[serde(default)]
    pub absent: Vec<Node>,
    /// On how many machines.
    pub machines: usize,
    /// The scenario's seed.
    pub seed: u64,
    /// The length of the load.
    pub seconds: f64,
    /// The time allowed after it.
    pub settle_seconds: f64,
    /// The names of the loads. Other parts of a record refer to a load by its place here.
    pub loads: Vec<String>,
    /// Whether any of them sends payments.
    #[serde(default)]
    pub payments: bool,
    /// The validators that lie at any time.
    pub liars: Vec<Node>,
    /// The validators that vote without downloading the log.
    #[serde(default)]
    pub vote_only: Vec<Node>,
    /// The events.
    pub marks: Vec<Mark>,
    /// What must hold.
    pub expects: Vec<Expect>,
    /// What a reader of the report should know about the plan.
    pub remarks: Vec<String>,
}

/// One repeat of an event, with its random sets drawn.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    /// When it began.
    pub from: f64,
    /// When it was undone.
    pub until: f64,
    /// Its `do`, such as `throttle`.
    pub kind: String,
    /// A few words on it, such as `10 Mbps`; may be empty.
    pub detail: String,
    /// The validators that it struck.
    pub nodes: Vec<Node>,
    /// What it did to their processes, if it stopped them.
    pub stop: Option<Stop>,
}

/// A way in which an event stops a process.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Stop {
    /// It is killed, and a new one starts afterwards.
    Kill,
    /// It is frozen, and goes on afterwards.
    Pause,
    /// It runs on, but its keys or its seat change, which ends its connections.
    Change,
}

impl Setting {
    /// The setting of `scenario`, called `name`, when it is spread over `machines`.
    pub fn new(scenario: &Scenario, name: &str, machines: usize) -> Self {
        let marks = scenario.episodes.iter().map(|episode| Mark {
            from: episode.from.as_secs_f64(),
            until: episode.until.as_secs_f64(),
            kind: episode.fault.name().into(),
            detail: episode.fault.detail(),
            nodes: episode.nodes.clone(),
            stop: match &episode.fault {
                Fault::Pause => Some(Stop::Pause),
                fault => fault.kills().then_some(Stop::Kill),
            },
        });
        let members = &scenario.membership;
        let changes = members.changes.iter().map(|change| Mark {
            from: change.at.as_secs_f64(),
            until: change.at.as_secs_f64() + 1.0,
            kind: "change".into(),
            detail: words::change(change),
            nodes: [&change.leave, &change.rekey, &change.join]
                .into_iter()
                .flatten()
                .copied()
                .collect::<BTreeSet<_>>()
                .into_iter()
                .collect(),
            stop: Some(Stop::Change),
        });
        Self {
            name: name.into(),
            about: scenario.about.clone(),
            nodes: scenario.nodes,
            shards: members.mirrors * members.shards,
            mirrors: members.mirrors,
            spares: members.spares,
            absent: (0..scenario.nodes).filter(|node| !members.stays(*node)).collect(),
            machines,
            seed: scenario.seed,
            seconds: scenario.length.as_secs_f64(),
            settle_seconds: scenario.settle.as_secs_f64(),
            loads: scenario.loads.iter().map(|load| load.name.clone()).collect(),
            payments: scenario.loads.iter().any(|load| load.payments.is_some()),
            liars: scenario.liars.clone(),
            vote_only: scenario.vote_only.clone(),
            marks: marks.chain(changes).collect(),
            expects: scenario.expects.clone(),
            remarks: scenario.remarks.clone(),
        }
    }

    /// Whether `node` never lies.
    pub fn is_honest(&self, node: Node) -> bool {
        !self.liars.contains(&node)
    }

    /// The validators and mirrors that never lie. A shard is judged through its mirror.
    pub fn honest(&self) -> Vec<Node> {
        (0..self.nodes - self.shards).filter(|&node| self.is_honest(node)).collect()
    }

    /// Those of them that are part of the cluster in the end.
    pub fn honest_members(&self) -> Vec<Node> {
        self.honest().into_iter().filter(|node| !self.absent.contains(node)).collect()
    }
}

impl Record {
    /// Writes it into `dir`, under a name that no other machine uses.
    pub fn write(&self, dir: &Path) -> Result<PathBuf> {
        let path = dir.join(format!("machine-{}{SUFFIX}", self.machine));
        let write = || -> Result<()> {
            std::fs::create_dir_all(dir)?;
            let mut file =
                GzEncoder::new(BufWriter::new(File::create(&path)?), Compression::best());
            file.write_all(&serde_json::to_vec(self)?)?;
            Ok(file.finish()?.flush()?)
        };
        write().with_context(|| format!("cannot write {}", path.display()))?;
        Ok(path)
    }

    /// Reads every record in `dir`.
    pub fn read_all(dir: &Path) -> Result<Vec<Self>> {
        let entries = dir.read_dir().with_context(|| format!("cannot read {}", dir.display()))?;
        let mut records = Vec::new();
        for entry in entries {
            let path = entry?.path();
            if path.to_string_lossy().ends_with(SUFFIX) {
                let record = Self::read(&path);
                records.push(record.with_context(|| format!("{} is no record", path.display()))?);
            }
        }
        ensure!(
            !records.is_empty(),
            "{} holds no *{SUFFIX}: name the folders that `tidelog-lab run --out` wrote",
            dir.display()
        );
        Ok(records)
    }

    fn read(path: &Path) -> Result<Self> {
        Ok(serde_json::from_reader(BufReader::new(GzDecoder::new(File::open(path)?)))?)
    }
}
