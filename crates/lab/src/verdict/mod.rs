//! Judging a run from its records alone.
//!
//! [`Run`] joins the records of all machines. [`Promises`] holds them against the five promises,
//! [`Run::measure`] gives any metric over any window, and [`Verdict`] is the whole judgement,
//! as `report.json` has it. A run passes if no promise was broken, every expectation held, every
//! lie that the scenario asks for was told, and nothing went wrong that no event asked for.

mod bottleneck;
mod breakdown;
mod finding;
mod fitness;
mod gateways;
mod metrics;
mod payees;
mod promises;
mod reconnects;
mod run;
mod window;

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

pub use breakdown::{Breakdown, Breakdowns, Direction, TimeInWindow};
pub use finding::Finding;
pub use fitness::{Fitness, Spread};
pub use gateways::GatewayUse;
pub use metrics::Scope;
pub use promises::Promises;
pub use run::Run;
pub use window::Window;

use crate::record::Setting;
use crate::scenario::{Expect, Metric, Node};
use crate::words::{self, rounded};

/// The judgement of one run. In JSON, a value that is infinite or was not measured is `null`.
#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    /// The scenario's name.
    pub scenario: String,
    /// Whether everything held.
    pub passed: bool,
    /// Which promises held. An untested one is `null`, which no script takes for true.
    pub promises: Promises<Option<bool>>,
    /// The names of the promises for which the run saw no case.
    pub untested: Vec<&'static str>,
    /// The expectations, in the order of the file.
    pub expect: Vec<Outcome>,
    /// The transactions that were due, a second, over the whole load.
    pub offered_tx_per_s: f64,
    /// Those that were saved.
    pub saved_tx_per_s: f64,
    /// How many were not saved even by the end of settling. Each has waited for ever.
    pub unsaved: u64,
    /// The median time from due until saved, over all that were due at any time.
    pub saved_p50_ms: Option<f64>,
    /// Its 99th percentile.
    pub saved_p99_ms: Option<f64>,
    /// Every metric that could be measured, over the whole load and for the worst honest node.
    pub metrics: BTreeMap<String, f64>,
    /// Where the bytes of the mean honest link went, and the time of the mean transaction.
    pub breakdown: Option<Breakdowns>,
    /// The same for each validator that ever gave its metrics.
    pub breakdown_by_node: BTreeMap<Node, Breakdowns>,
    /// Where the time went in each window for which a latency is expected.
    pub time_by_window: Vec<TimeInWindow>,
    /// How fit the machines and the links were.
    pub fitness: Fitness,
    /// What the gateways used during the load, if there were any.
    pub gateways: Option<GatewayUse>,
    /// What each promise was checked against, and how it was broken.
    pub findings: Promises<Finding>,
    /// How often each liar told each of its lies.
    pub lies: Vec<Told>,
    /// What went wrong that no event asked for.
    pub accidents: Vec<String>,
    /// Signs that the lab or a machine, and not the protocol, set the pace.
    pub bottlenecks: Vec<String>,
    /// Where it ran.
    pub conditions: Conditions,
    /// What else a reader should know.
    pub remarks: Vec<String>,
}

/// One expectation, and what was measured.
#[derive(Clone, Debug, Serialize)]
pub struct Outcome {
    /// What was measured.
    pub metric: Metric,
    /// Its value; `None` if there was nothing to measure, which does not hold.
    pub value: Option<f64>,
    /// Whether the value is within the bounds.
    pub held: bool,
    /// The least that passes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min: Option<f64>,
    /// The most that passes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max: Option<f64>,
    /// The start of the window.
    pub from: usize,
    /// Its end.
    pub until: usize,
    /// The one load that counts.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub load: Option<String>,
    /// The node whose value it is.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub worst_node: Option<Node>,
}

/// One lie of one liar.
#[derive(Clone, Debug, Serialize)]
pub struct Told {
    /// The liar.
    pub node: Node,
    /// The lie.
    pub how: String,
    /// How often it was told.
    pub times: u64,
}

/// What the figures were measured on.
#[derive(Clone, Debug, Serialize)]
pub struct Conditions {
    /// How many seats there were.
    pub nodes: u16,
    /// How many mirrors ran beside them.
    pub mirrors: u16,
    /// How many shards those had in all.
    pub shards: u16,
    /// The length of the load.
    pub seconds: f64,
    /// The scenario's seed.
    pub seed: u64,
    /// How many machines they ran on.
    pub machines: usize,
    /// The cores of all machines together.
    pub cores: u32,
    /// Their memory.
    pub memory_mb: u64,
    /// The file system under the validators' disks.
    pub file_system: String,
    /// How links were shaped.
    pub links: String,
}

impl Verdict {
    /// Judges `run`.
    pub fn of(run: &Run) -> Self {
        let setting = run.setting();
        let whole = run.whole_load();
        let metrics: BTreeMap<_, _> = Metric::ALL
            .into_iter()
            .filter_map(|metric| Some((metric.to_string(), overall(run, metric)?)))
            .collect();
        let findings = promises::check(run);
        let promises = findings.map(Finding::held);
        let expect: Vec<_> = setting.expects.iter().map(|expect| outcome(run, expect)).collect();
        let lies = lies(run);
        let accidents: Vec<_> = run
            .records()
            .iter()
            .flat_map(|record| record.outside.accidents.iter().chain(&record.seen.failures))
            .cloned()
            .collect();
        let untested = promises.named().into_iter().filter(|(_, held)| held.is_none());
        let of_node = |node| Some((node, run.breakdowns(&[node])?));
        Self {
            scenario: setting.name.clone(),
            passed: promises.named().iter().all(|(_, held)| **held != Some(false))
                && expect.iter().all(|outcome| outcome.held)
                && lies.iter().all(|lie| lie.times > 0)
                && accidents.is_empty(),
            untested: untested.map(|(name, _)| name).collect(),
            promises,
            expect,
            offered_tx_per_s: rounded(run.offered_tx_per_s(whole)),
            saved_tx_per_s: overall(run, Metric::SavedTxPerS).unwrap_or_default(),
            unsaved: run.unsaved(),
            saved_p50_ms: overall(run, Metric::SavedP50Ms),
            saved_p99_ms: overall(run, Metric::SavedP99Ms),
            metrics,
            breakdown: run.overall_breakdowns(),
            breakdown_by_node: (0..setting.nodes).filter_map(of_node).collect(),
            time_by_window: run.time_by_window(),
            fitness: Fitness::of(run),
            gateways: GatewayUse::of(run),
            findings,
            lies,
            accidents,
            bottlenecks: bottleneck::find(run),
            conditions: conditions(run, setting),
            remarks: remarks(run),
        }
    }
}

/// `metric` over the whole load, at the honest node that does worst by it.
fn overall(run: &Run, metric: Metric) -> Option<f64> {
    // A load may end inside a second, and what was due in that one counts too.
    let window = if metric.is_time_until_saved() { Window::ALWAYS } else { run.whole_load() };
    let values = run.measure_each(metric, None, &run.setting().honest_members(), window);
    let values = values.into_iter().filter_map(|(_, value)| value);
    let more_is_better =
        matches!(metric, Metric::CurrentReadsAnswered | Metric::ReadMbps | Metric::ReadLinkShare);
    values.reduce(if more_is_better { f64::min } else { f64::max }).map(rounded)
}

fn outcome(run: &Run, expect: &Expect) -> Outcome {
    let setting = run.setting();
    let window = Window::within(expect.from.as_secs_f64(), expect.until.as_secs_f64());
    let load = setting.loads.iter().position(|name| Some(name) == expect.load.as_ref());
    let nodes = expect.nodes.clone().unwrap_or_else(|| setting.honest_members());
    let mut values = run.measure_each(expect.metric, load, &nodes, window);
    // A node that the file names must have a value. Otherwise those with no reader or no cap drop
    // out, and so do groups of clients that had nothing to send.
    if expect.nodes.is_none() {
        values.retain(|(_, value)| value.is_some());
    }
    let room = |value: Option<f64>| {
        let Some(value) = value else { return f64::NEG_INFINITY };
        let above = expect.min.map_or(f64::INFINITY, |min| value - min);
        above.min(expect.max.map_or(f64::INFINITY, |max| max - value))
    };
    let worst = values.into_iter().min_by(|a, b| room(a.1).total_cmp(&room(b.1)));
    let (worst_node, value) = worst.unwrap_or_default();
    Outcome {
        metric: expect.metric,
        value: value.map(rounded),
        held: room(value) >= 0.0,
        min: expect.min,
        max: expect.max,
        from: window.from,
        until: window.until,
        load: expect.load.clone(),
        worst_node,
    }
}

/// Those of the plan and of the machines, and whatever a figure had to leave out.
fn remarks(run: &Run) -> Vec<String> {
    let machines = run.records().iter().flat_map(|record| &record.outside.remarks);
    let mut remarks: BTreeSet<_> = machines.chain(&run.setting().remarks).cloned().collect();
    if run.complete_followers().next().is_none() {
        remarks.insert("no follower read the whole log, so `repeated_share` is unknown".into());
    }
    let mut silent = run.setting().honest_members();
    silent.retain(|node| run.scraped(*node).is_none());
    if !silent.is_empty() {
        let nodes = words::nodes(&silent);
        remarks.insert(format!(
            "nodes {nodes} gave no metrics: breakdowns and `reconnects` lack them"
        ));
    }
    remarks.extend(round_trips(run));
    remarks.into_iter().collect()
}

/// What the machines measured of a real network.
fn round_trips(run: &Run) -> Option<String> {
    let machines = run.records().iter().map(|record| &record.outside.machine);
    let mut all = Vec::from_iter(machines.flat_map(|machine| machine.round_trips_us.values()));
    all.sort();
    let [least, median, most] =
        [all.first()?, all.get(all.len() / 2)?, all.last()?].map(|us| f64::from(**us) / 1e3);
    Some(format!(
        "round trips between the machines were {least:.1} to {most:.1} ms, and {median:.1} ms at \
         the median"
    ))
}

fn lies(run: &Run) -> Vec<Told> {
    let of_liar = |node| {
        let lies = run.process(node).into_iter().flat_map(|process| &process.lies);
        lies.map(move |(how, &times)| Told { node, how: how.clone(), times })
    };
    run.setting().liars.iter().copied().flat_map(of_liar).collect()
}

fn conditions(run: &Run, setting: &Setting) -> Conditions {
    let machines = || run.records().iter().map(|record| &record.outside.machine);
    let distinct = |names: BTreeSet<&str>| Vec::from_iter(names).join(", ");
    Conditions {
        nodes: setting.nodes - setting.spares - setting.mirrors - setting.shards,
        shards: setting.shards,
        mirrors: setting.mirrors,
        seconds: setting.seconds,
        seed: setting.seed,
        machines: setting.machines,
        cores: machines().map(|machine| machine.cores).sum(),
        memory_mb: machines().map(|machine| machine.memory_mb).sum(),
        file_system: distinct(machines().map(|machine| &*machine.file_system).collect()),
        links: distinct(machines().map(|machine| &*machine.links).collect()),
    }
}
