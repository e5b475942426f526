//! Every metric, over any window of whole seconds. `docs/internals/lab.md` defines them.

use std::collections::BTreeSet;

use super::{Run, Window};
use crate::record::{GatewayProcess, Group, Histogram, Purpose, Reading, Status, Stop, TICK_MS};
use crate::scenario::{Metric, Node};

/// What a measurement is narrowed to.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scope {
    /// For a client metric, the one load that counts.
    pub load: Option<usize>,
    /// For a node metric, the node. For a latency, the first node of the clients that count.
    pub node: Option<Node>,
}

impl Run {
    /// The values of which the worst is held to a bound: one for each of `nodes`, one for each
    /// group of clients, or just one, as `metric` asks.
    pub fn measure_each(
        &self,
        metric: Metric,
        load: Option<usize>,
        nodes: &[Node],
        window: Window,
    ) -> Vec<(Option<Node>, Option<f64>)> {
        let nodes: BTreeSet<_> = match metric {
            Metric::WorstNodeP99Ms => self.groups(load).map(|group| Some(group.node)).collect(),
            _ if metric.is_per_node() => nodes.iter().copied().map(Some).collect(),
            _ => [None].into(),
        };
        let measure = |node| (node, self.measure(metric, Scope { load, node }, window));
        nodes.into_iter().map(measure).collect()
    }

    /// One value of `metric`, or `None` if there is nothing to measure.
    pub fn measure(&self, metric: Metric, scope: Scope, window: Window) -> Option<f64> {
        let Scope { load, node } = scope;
        let peak_mb = |kb: &[u64]| Some(*window.of(kb).iter().max()? as f64 / 1e3);
        let cores = |percent: &[u64]| Some(window.per_second(window.total(percent)) / 100.0);
        let mean =
            |series: &[u64]| (!series.is_empty()).then(|| window.per_second(window.total(series)));
        let library = || self.groups(load).filter(|group| !group.via_gateway);
        let of_library = |series: fn(&Group) -> &[u64]| {
            library().map(|group| window.total(series(group))).sum::<u64>()
        };
        let of_gateways = |value: &dyn Fn(&GatewayProcess) -> Option<f64>| {
            self.gateways().filter(|it| Some(it.node) == node).filter_map(value).reduce(f64::max)
        };
        match metric {
            Metric::SavedTxPerS => {
                Some(window.per_second(self.count(load, window, |group| &group.saved)))
            }
            Metric::SavedP50Ms => self.latency(scope, window, 0.5),
            Metric::SavedP99Ms | Metric::WorstNodeP99Ms => self.latency(scope, window, 0.99),
            Metric::SavedMaxMs => self.latency(scope, window, 1.0),
            Metric::RepeatedShare => self.repeated_share(load, window),
            Metric::ExpiredShare => {
                let groups = || self.groups(load).filter(|group| group.has_deadline);
                let expired = groups().map(|group| window.total(&group.expired)).sum();
                ratio(expired, groups().map(|group| window.total(&group.due)).sum())
            }
            Metric::LongestStallMs => Some(self.longest_stall_ms(load, window)),
            Metric::HomeShare => ratio(
                of_library(|group| &group.saved_at_home),
                window.merged(library().map(|group| &group.latency)).count(),
            ),
            Metric::ReceiptBytesPerTx => {
                ratio(of_library(|group| &group.received_bytes), of_library(|group| &group.saved))
            }
            Metric::CurrentReadsAnswered => self.current_reads_answered(node?, window),
            Metric::ReadMbps | Metric::LagSeconds | Metric::InvalidBatchesPerS
                if self.setting().vote_only.contains(&node?) =>
            {
                None
            }
            Metric::ReadableP99Ms => self.readable_p99_ms(node?, window),
            Metric::PayeeP99Ms => self.payee_p99_ms(node?, window),
            Metric::PayeeBytesRatio => self.payee_bytes_ratio(node?, window),
            Metric::ReadMbps => Some(self.rate(node?, window, |status| status.read_kb)? * 8e-3),
            Metric::ReadLinkShare => {
                let read = self.measure(Metric::ReadMbps, scope, window)?;
                Some(read / self.downlink_mbps(node?, window)?)
            }
            Metric::LagSeconds => self.lag_seconds(node?, window.until),
            Metric::RssMb => peak_mb(&self.process(node?)?.rss_kb),
            Metric::ChunkStoreMb => peak_mb(&self.process(node?)?.chunk_store_kb),
            Metric::DiskMb => peak_mb(&self.process(node?)?.disk_kb),
            Metric::CpuCores => cores(&self.process(node?)?.cpu_percent),
            Metric::RetransmissionsPerS => mean(&self.process(node?)?.retransmissions),
            Metric::TcpTimeoutsPerS => mean(&self.process(node?)?.tcp_timeouts),
            Metric::UpDroppedMbps => Some(mean(&self.process(node?)?.up_dropped_kbps)? / 1e3),
            Metric::DownDroppedMbps => Some(mean(&self.process(node?)?.dropped_kbps)? / 1e3),
            Metric::GatewayRssMb => of_gateways(&|gateway| peak_mb(&gateway.rss_kb)),
            Metric::GatewayDiskMb => of_gateways(&|gateway| peak_mb(&gateway.disk_kb)),
            Metric::GatewayCpuCores => of_gateways(&|gateway| cores(&gateway.cpu_percent)),
            Metric::InvalidBatchesPerS => self.rate(node?, window, |status| status.invalid_batches),
            Metric::Reconnects => Some(self.reconnects(node?, window)? as f64),
            Metric::ChangesDone | Metric::LeaversGone
                if self.setting().marks.iter().all(|it| it.stop != Some(Stop::Change)) =>
            {
                None
            }
            Metric::ChangesDone => {
                Some(self.records().iter().map(|it| it.outside.handovers.len()).max()? as f64)
            }
            Metric::LeaversGone => {
                let gone = self.setting().absent.iter().filter_map(|it| self.process(*it)?.gone);
                Some(gone.count() as f64)
            }
        }
    }

    /// The transactions that were due, a second.
    pub fn offered_tx_per_s(&self, window: Window) -> f64 {
        window.per_second(self.count(None, window, |group| &group.due))
    }

    /// The mean capacity of `node`'s downlink, if it had a cap throughout.
    pub fn downlink_mbps(&self, node: Node, window: Window) -> Option<f64> {
        let caps = window.of(&self.process(node)?.down_cap_kbps);
        let kbps: u64 = caps.iter().copied().sum::<Option<_>>()?;
        (kbps > 0).then(|| kbps as f64 / caps.len() as f64 / 1e3)
    }

    /// How many transactions were due, and were neither saved nor called late.
    pub fn unsaved(&self) -> u64 {
        self.groups(None).map(Group::unanswered).sum()
    }

    /// The waits of those transactions that were due in `window`, and saved.
    pub(super) fn latencies(&self, load: Option<usize>, window: Window) -> Histogram {
        window.merged(self.groups(load).map(|group| &group.latency))
    }

    /// The followers of honest nodes that read all that was saved.
    pub(super) fn complete_followers(&self) -> impl Iterator<Item = &Reading> {
        let end = self.saved_end().0;
        self.honest_readings().filter(move |reading| {
            let slots: u64 = reading.stretches.values().map(|stretch| stretch.slots).sum();
            reading.purpose == Purpose::Follow && slots >= end
        })
    }

    fn count(&self, load: Option<usize>, window: Window, series: fn(&Group) -> &[u64]) -> u64 {
        self.groups(load).map(|group| window.total(series(group))).sum()
    }

    fn latency(&self, scope: Scope, window: Window, share: f64) -> Option<f64> {
        let groups =
            self.groups(scope.load).filter(|group| scope.node.is_none_or(|n| n == group.node));
        let due = groups.clone().map(|group| window.total(&group.due)).sum();
        window.merged(groups.map(|group| &group.latency)).quantile(share, due)
    }

    /// By the follower that met the most repeats, which is the one that got furthest. One that
    /// stopped short of the end would make the share look lower than it is.
    fn repeated_share(&self, load: Option<usize>, window: Window) -> Option<f64> {
        let repeated = self.complete_followers().map(|follower| {
            let loads = follower.repeated.iter().enumerate();
            let loads = loads.filter(|(index, _)| load.is_none_or(|load| load == *index));
            loads.map(|(_, seconds)| window.total(seconds)).sum::<u64>()
        });
        let untraceable = self.count(load, window, |group| &group.untraceable);
        let saved = self.latencies(load, window).count().saturating_sub(untraceable);
        Some(repeated.max()? as f64 / saved.max(1) as f64)
    }

    fn longest_stall_ms(&self, load: Option<usize>, window: Window) -> f64 {
        let [start, end] = [window.from, window.until].map(|s| s as u32 * (1000 / TICK_MS));
        let mut runs: Vec<_> = (self.records().iter())
            .flat_map(|record| record.seen.arrivals.iter().enumerate())
            .filter(|(index, _)| load.is_none_or(|load| load == *index))
            .flat_map(|(_, ticks)| ticks.0.iter().copied())
            .chain([(end, end)])
            .collect();
        runs.sort_unstable();
        let (mut quiet_since, mut longest) = (start, 0);
        for (first, last) in runs {
            longest = longest.max(first.min(end).saturating_sub(quiet_since));
            quiet_since = quiet_since.max(last);
        }
        f64::from(longest * TICK_MS)
    }

    fn current_reads_answered(&self, node: Node, window: Window) -> Option<f64> {
        let reads: Vec<_> = (self.current_reads(node))
            .filter(|read| window.contains(read.asked_ms as usize / 1000))
            .collect();
        let answered = reads.iter().filter(|read| read.served_end.is_some()).count();
        (!reads.is_empty()).then(|| answered as f64 / reads.len() as f64)
    }

    /// Of a raw and a verifying follower at the same node, the slower counts.
    fn readable_p99_ms(&self, node: Node, window: Window) -> Option<f64> {
        let followers = (self.readings())
            .filter(|reading| reading.node == node && reading.purpose == Purpose::Follow);
        let traceable = self.count(None, window, |group| &group.due)
            - self.count(None, window, |group| &group.untraceable);
        let p99 =
            |it: &Reading| window.merged([&it.readable].into_iter()).quantile(0.99, traceable);
        followers.filter_map(p99).reduce(f64::max)
    }

    /// How fast a counter of `node` rose. It starts again from zero with the process.
    fn rate(&self, node: Node, window: Window, counter: fn(&Status) -> u64) -> Option<f64> {
        let statuses = Window { until: window.until + 1, ..window }.of(self.statuses(node));
        let rises = statuses.windows(2).map(|pair| {
            let (before, after) = (counter(&pair[0]), counter(&pair[1]));
            after.checked_sub(before).unwrap_or(after)
        });
        (statuses.len() > 1).then(|| window.per_second(rises.sum()))
    }

    /// A batch's age counts from when *any* honest node had it ordered, so that a node which is
    /// cut off, and knows of nothing new, is still seen to lag.
    fn lag_seconds(&self, node: Node, second: usize) -> Option<f64> {
        let retrieved = self.statuses(node).get(second)?.retrieved;
        let ordered = self.ordered();
        let first_seen = ordered.partition_point(|&end| end <= retrieved);
        if first_seen > second || first_seen == ordered.len() {
            return Some(0.0);
        }
        // Between two polls, slots are taken to have been ordered at an even pace.
        let before = first_seen.checked_sub(1).map_or(0, |poll| ordered[poll].0);
        let after = ordered[first_seen].0;
        let older_by = (after - retrieved.0) as f64 / (after - before) as f64;
        Some((second - first_seen) as f64 + older_by)
    }
}

/// Infinite if there is something for nothing, and `None` if there is neither.
pub(super) fn ratio(part: u64, whole: u64) -> Option<f64> {
    (part > 0 || whole > 0).then(|| part as f64 / whole as f64)
}
