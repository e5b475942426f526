//! How fit the machines and the links were during the load.
//!
//! A transaction waits for busy processors and for lost packets too. These figures help to tell
//! that from the time which the protocol takes.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{Run, Scope};
use crate::record::Machine;
use crate::scenario::Metric;

/// Means over the load, of each machine and of each honest validator's link.
#[derive(Clone, Debug, Serialize)]
pub struct Fitness {
    /// How busy a machine's cores were, with anyone's work.
    pub busy_percent: Option<Spread>,
    /// The share of their time that a hypervisor took. It is part of `busy_percent`.
    pub steal_percent: Option<Spread>,
    /// What the lab's own process used there, for its clients, its checks and any delay line.
    pub lab_cores: Option<Spread>,
    /// The TCP segments that were sent again from behind a link.
    pub retransmissions_per_s: Option<Spread>,
    /// The TCP timeouts there.
    pub tcp_timeouts_per_s: Option<Spread>,
    /// What an uplink's queue dropped.
    pub up_dropped_mbps: Option<Spread>,
    /// What a downlink's queue dropped.
    pub down_dropped_mbps: Option<Spread>,
}

/// One figure of several machines or nodes.
#[derive(Clone, Debug, Serialize)]
pub struct Spread {
    /// The middle one.
    pub median: f64,
    /// The highest.
    pub highest: f64,
    /// The machine or node that has the highest.
    pub highest_at: usize,
    /// All of them.
    pub each: BTreeMap<usize, f64>,
}

impl Spread {
    /// Those without a value are left out.
    fn of(values: impl Iterator<Item = (usize, Option<f64>)>) -> Option<Self> {
        let to_thousandths = |value: f64| (value * 1e3).round() / 1e3;
        let each =
            BTreeMap::from_iter(values.filter_map(|(at, it)| Some((at, to_thousandths(it?)))));
        let mut sorted = Vec::from_iter(each.clone());
        sorted.sort_by(|a, b| a.1.total_cmp(&b.1));
        let (highest_at, highest) = *sorted.last()?;
        Some(Self { median: sorted[sorted.len() / 2].1, highest, highest_at, each })
    }
}

impl Fitness {
    pub(super) fn of(run: &Run) -> Self {
        let load = run.whole_load();
        let of_machines = |series: fn(&Machine) -> &[u32], unit: f64| {
            Spread::of(run.records().iter().map(|record| {
                let series = load.of(series(&record.outside.machine));
                let sum: f64 = series.iter().copied().map(f64::from).sum();
                (record.machine, (!series.is_empty()).then(|| sum / series.len() as f64 / unit))
            }))
        };
        let of_links = |metric| {
            Spread::of(run.setting().honest().into_iter().map(|node| {
                (node.into(), run.measure(metric, Scope { load: None, node: Some(node) }, load))
            }))
        };
        Self {
            busy_percent: of_machines(|machine| &machine.busy_percent, 1.0),
            steal_percent: of_machines(|machine| &machine.steal_percent, 1.0),
            lab_cores: of_machines(|machine| &machine.lab_cpu_percent, 100.0),
            retransmissions_per_s: of_links(Metric::RetransmissionsPerS),
            tcp_timeouts_per_s: of_links(Metric::TcpTimeoutsPerS),
            up_dropped_mbps: of_links(Metric::UpDroppedMbps),
            down_dropped_mbps: of_links(Metric::DownDroppedMbps),
        }
    }
}
