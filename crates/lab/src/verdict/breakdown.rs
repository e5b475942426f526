//! Where a link's bytes went, and where a transaction's time went.
//!
//! Each is a total that was measured outside the validators, parts that validators and clients
//! counted, and a rest that is whatever the parts do not explain. So a part that is counted too low
//! shows as a larger rest, and cannot improve the total.
//!
//! Only a receiver knows which of its downloads were useful. On an uplink, all that serves other
//! validators' downloads is therefore one part.

use std::collections::BTreeSet;

use serde::ser::{Serialize, SerializeMap, Serializer};

use super::{Run, Window};
use crate::record::{BothWays, Process, STAGES};
use crate::scenario::Node;
use crate::words::rounded;

/// A total and its parts. In JSON it is one object, with `total` and `rest` beside the parts.
#[derive(Clone, Debug, PartialEq)]
pub struct Breakdown {
    /// The whole, if it was measured.
    pub total: Option<f64>,
    /// The parts, by name.
    pub parts: Vec<(&'static str, f64)>,
}

impl Breakdown {
    /// What the parts leave of the total. It is negative if they count more than there was.
    pub fn rest(&self) -> Option<f64> {
        Some(self.total? - self.parts.iter().map(|(_, value)| value).sum::<f64>())
    }

    /// The parts, and then the rest if there is a total.
    pub fn with_rest(&self) -> Vec<(&'static str, f64)> {
        self.parts.iter().copied().chain(self.rest().map(|rest| ("rest", rest))).collect()
    }

    /// The mean of breakdowns that have the same parts.
    pub fn mean<'a>(all: impl Iterator<Item = &'a Self> + Clone) -> Option<Self> {
        let count = all.clone().count() as f64;
        let mean = |part: usize| all.clone().map(|one| one.parts[part].1).sum::<f64>() / count;
        let names = all.clone().next()?.parts.iter().map(|(name, _)| *name);
        Some(Self {
            total: all.clone().map(|one| one.total).sum::<Option<f64>>().map(|sum| sum / count),
            parts: names.enumerate().map(|(part, name)| (name, mean(part))).collect(),
        })
    }
}

impl Serialize for Breakdown {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut object = serializer.serialize_map(None)?;
        object.serialize_entry("total", &self.total.map(rounded))?;
        for (name, value) in &self.parts {
            object.serialize_entry(name, &rounded(*value))?;
        }
        object.serialize_entry("rest", &self.rest().map(rounded))?;
        object.end()
    }
}

/// One direction of a link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Direction {
    /// What leaves a validator's site.
    Up,
    /// What comes to it.
    Down,
}

/// The breakdowns of one validator, or their mean over the honest ones.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Breakdowns {
    /// Its uplink during the load.
    pub up_mbps: Breakdown,
    /// Its downlink during the load.
    pub down_mbps: Breakdown,
    /// The share of its download that was not useful, if it had any.
    pub wasted_download_share: Option<f64>,
    /// The transactions whose receipt it sent, settling included.
    pub timed_transactions: u64,
    /// Their mean time in each stage. Only for all validators together is there a total, which is
    /// the clients' mean time from due until saved.
    pub time_ms: Option<Breakdown>,
}

/// The time of the mean transaction during a part of the run.
#[derive(Clone, Debug, serde::Serialize)]
pub struct TimeInWindow {
    /// The start of that part.
    pub from: usize,
    /// Its end.
    pub until: usize,
    /// The total is of those that were due then, and the stages of those whose receipt left then.
    pub time_ms: Breakdown,
}

impl Run {
    /// Where the time went in each window for which the scenario expects a latency, unless that is
    /// the whole load.
    pub(super) fn time_by_window(&self) -> Vec<TimeInWindow> {
        let expects = self.setting().expects.iter().filter(|it| it.metric.is_time_until_saved());
        let windows: BTreeSet<_> = expects
            .map(|it| Window::within(it.from.as_secs_f64(), it.until.as_secs_f64()))
            .collect();
        let time = |window @ Window { from, until }| {
            let stages = self.stages(&self.setting().honest(), window).1?;
            let total = self.latencies(None, window).mean();
            Some(TimeInWindow { from, until, time_ms: Breakdown { total, ..stages } })
        };
        windows.into_iter().filter(|window| *window != self.whole_load()).filter_map(time).collect()
    }

    /// What crossed the link of `node` in `window`, in Mbps.
    pub fn link_breakdown(&self, node: Node, way: Direction, window: Window) -> Option<Breakdown> {
        let mbps = |bytes: &[u64]| window.per_second(window.total(bytes)) * 8e-6;
        let part = |both: &BothWays| match way {
            Direction::Up => mbps(&both.up_bytes),
            Direction::Down => mbps(&both.down_bytes),
        };
        let scraped = self.scraped(node)?;
        let mut parts = vec![("votes", part(&scraped.votes)), ("chunks", part(&scraped.chunks))];
        let (bulk, useful) = (part(&scraped.bulk), mbps(&scraped.useful_download_bytes));
        match way {
            Direction::Up => parts.push(("serving_downloads", bulk)),
            Direction::Down => {
                parts.extend([("useful_download", useful), ("wasted_download", bulk - useful)]);
            }
        }
        let clients = self.records().iter().filter_map(|it| it.seen.client_bytes.get(&node));
        parts.push(("clients", clients.map(part).fold(0.0, |sum, mbps| sum + mbps)));

        let counted = self.process(node).map(|Process { up_kbps, down_kbps, .. }| match way {
            Direction::Up => window.of(up_kbps),
            Direction::Down => window.of(down_kbps),
        });
        // Links that are not shaped count nothing.
        let total = counted.filter(|kbps| !kbps.is_empty());
        Some(Breakdown {
            total: total.map(|kbps| window.per_second(kbps.iter().sum()) / 1e3),
            parts,
        })
    }

    /// The mean time in each stage of the transactions whose receipt one of `nodes` sent in
    /// `window`, with how many those were.
    pub fn stages(&self, nodes: &[Node], window: Window) -> (u64, Option<Breakdown>) {
        let all = || nodes.iter().filter_map(|node| self.scraped(*node));
        let timed: u64 = all().map(|scraped| window.total(&scraped.receipts)).sum();
        let parts = STAGES.into_iter().enumerate().map(|(stage, name)| {
            let ms: u64 = all().map(|scraped| window.total(&scraped.stage_ms[stage])).sum();
            (name, ms as f64 / timed as f64)
        });
        (timed, (timed > 0).then(|| Breakdown { total: None, parts: parts.collect() }))
    }

    /// The mean link of `nodes` and their transactions' stages, if any of them was ever scraped.
    pub(super) fn breakdowns(&self, nodes: &[Node]) -> Option<Breakdowns> {
        let load = self.whole_load();
        let mean = |way| {
            let each = nodes.iter().filter_map(|node| self.link_breakdown(*node, way, load));
            Breakdown::mean(Vec::from_iter(each).iter())
        };
        let all = || nodes.iter().filter_map(|node| self.scraped(*node));
        let bulk: u64 = all().map(|scraped| load.total(&scraped.bulk.down_bytes)).sum();
        let useful: u64 = all().map(|scraped| load.total(&scraped.useful_download_bytes)).sum();
        let (timed_transactions, time_ms) = self.stages(nodes, Window::ALWAYS);
        Some(Breakdowns {
            up_mbps: mean(Direction::Up)?,
            down_mbps: mean(Direction::Down)?,
            wasted_download_share: (bulk > 0).then(|| rounded(1.0 - useful as f64 / bulk as f64)),
            timed_transactions,
            time_ms,
        })
    }

    /// The same for all honest nodes, with the time held against what clients saw.
    pub(super) fn overall_breakdowns(&self) -> Option<Breakdowns> {
        let mut overall = self.breakdowns(&self.setting().honest())?;
        if let Some(time) = &mut overall.time_ms {
            time.total = self.latencies(None, Window::ALWAYS).mean();
        }
        Some(overall)
    }
}
