//! The short table. It ends with the figures and the verdict, for whoever sees only a log's tail.

use std::fmt;

use crate::verdict::{
    Breakdown, Breakdowns, Conditions, Fitness, GatewayUse, Outcome, Spread, TimeInWindow, Verdict,
};
use crate::words::{amount, count, figure};

/// A verdict in a few lines of text.
pub struct Table<'a>(pub &'a Verdict);

impl fmt::Display for Table<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(verdict) = self;
        let mark = |held| if held { "ok  " } else { "FAIL" };
        writeln!(out, "{}: {}", verdict.scenario, verdict.conditions)?;
        for remark in &verdict.remarks {
            writeln!(out, "note {remark}")?;
        }
        for (name, finding) in verdict.findings.named() {
            let (mark, untested) =
                finding.held().map_or(("--  ", "untested: "), |it| (mark(it), ""));
            writeln!(out, "{mark} {name:<14} {untested}{}", finding.covered)?;
            for breach in finding.breach_lines() {
                writeln!(out, "       {breach}")?;
            }
        }
        for lies in verdict.lies.chunk_by(|a, b| a.node == b.node) {
            let told = lies.iter().map(|lie| format!("{} {} times", lie.how, count(lie.times)));
            let mark = mark(lies.iter().all(|lie| lie.times > 0));
            writeln!(
                out,
                "{mark} node {} lied: {}",
                lies[0].node,
                Vec::from_iter(told).join(", ")
            )?;
        }
        for accident in &verdict.accidents {
            writeln!(out, "FAIL {accident}")?;
        }
        if let Some(breakdown) = &verdict.breakdown {
            write!(out, "{breakdown}")?;
        }
        for TimeInWindow { from, until, time_ms } in &verdict.time_by_window {
            writeln!(out, "     {:<21}{time_ms}", format!("in {from}-{until} s:"))?;
        }
        for line in fitness_lines(&verdict.fitness) {
            writeln!(out, "     {line}")?;
        }
        if let Some(gateways) = &verdict.gateways {
            writeln!(out, "     {gateways}")?;
        }
        for outcome in &verdict.expect {
            let (mark, metric) = (mark(outcome.held), outcome.metric.to_string());
            let (value, bounds) = (measured(outcome.value), bounds(outcome));
            writeln!(out, "{mark} {metric:<22} {value:>8}  {bounds:<11} {}", scope(outcome))?;
        }
        for bottleneck in &verdict.bottlenecks {
            writeln!(out, "slow {bottleneck}")?;
        }
        write!(
            out,
            "{} saved {} of {} tx/s, p50 {} ms, p99 {} ms, over the whole run",
            if verdict.passed { "PASSED" } else { "FAILED" },
            figure(verdict.saved_tx_per_s),
            figure(verdict.offered_tx_per_s),
            measured(verdict.saved_p50_ms),
            measured(verdict.saved_p99_ms)
        )?;
        if verdict.unsaved > 0 {
            write!(out, "; {} never saved", count(verdict.unsaved))?;
        }
        if !verdict.untested.is_empty() {
            write!(out, "; untested: {}", verdict.untested.join(", "))?;
        }
        writeln!(out)
    }
}

impl fmt::Display for Breakdowns {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "     mean uplink, Mbps:   {}", self.up_mbps)?;
        writeln!(out, "     mean downlink, Mbps: {}", self.down_mbps)?;
        let Some(time) = &self.time_ms else { return Ok(()) };
        writeln!(out, "     mean time, ms:       {time}")
    }
}

impl fmt::Display for Breakdown {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(total) = self.total {
            write!(out, "{} = ", amount(total))?;
        }
        let parts = self.with_rest().into_iter();
        let parts = parts.map(|(name, value)| format!("{} {}", amount(value), spelled(name)));
        out.write_str(&Vec::from_iter(parts).join(" + "))
    }
}

impl fmt::Display for GatewayUse {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [rss, cores, disk, all_cores, all_disk] =
            [self.rss_mb, self.cpu_cores, self.disk_mb, self.all_cpu_cores, self.all_disk_mb]
                .map(amount);
        write!(
            out,
            "{} gateways: each at most {rss} MB of memory, {cores} cores and {disk} MB of disk; \
             together {all_cores} cores and {all_disk} MB of disk",
            self.count
        )
    }
}

/// A line on the machines and one on the links, as far as they were measured.
pub fn fitness_lines(fitness: &Fitness) -> impl Iterator<Item = String> {
    let machines = vec![
        (&fitness.busy_percent, "% busy"),
        (&fitness.steal_percent, "% stolen"),
        (&fitness.lab_cores, " cores for the lab"),
    ];
    let links = vec![
        (&fitness.retransmissions_per_s, " retransmissions/s"),
        (&fitness.tcp_timeouts_per_s, " timeouts/s"),
        (&fitness.up_dropped_mbps, " Mbps dropped going up"),
        (&fitness.down_dropped_mbps, " going down"),
    ];
    let describe = |(spread, unit): (&Option<Spread>, &str)| {
        let Spread { median, highest, highest_at, each } = spread.as_ref()?;
        let worst = (each.len() > 1 && highest > median)
            .then(|| format!(" ({} at {highest_at})", amount(*highest)));
        Some(format!("{}{unit}{}", amount(*median), worst.unwrap_or_default()))
    };
    [("median machine:", machines), ("median link:", links)].into_iter().filter_map(
        move |(title, figures)| {
            let figures = Vec::from_iter(figures.into_iter().filter_map(describe));
            (!figures.is_empty()).then(|| format!("{title:<21}{}", figures.join(", ")))
        },
    )
}

/// The name of a breakdown's part, for people.
pub fn spelled(name: &str) -> String {
    name.replace('_', " ")
}

impl fmt::Display for Conditions {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { nodes, mirrors, seconds, machines, cores, file_system, links, .. } = self;
        write!(out, "{nodes} validators")?;
        match mirrors {
            0 => {}
            1 => write!(out, " and a mirror")?,
            _ => write!(out, " and {mirrors} mirrors")?,
        }
        if self.shards > 0 {
            write!(out, " with {} shards", self.shards)?;
        }
        write!(out, " for {seconds} s on {cores} cores")?;
        if *machines > 1 {
            write!(out, " in {machines} machines")?;
        }
        write!(out, ", disks on {file_system}, links: {links}")
    }
}

/// A value, or that there is none.
pub fn measured(value: Option<f64>) -> String {
    value.map_or("no data".into(), figure)
}

/// What an expectation allows.
pub fn bounds(outcome: &Outcome) -> String {
    let min = outcome.min.map(|min| format!("min {}", figure(min)));
    let max = outcome.max.map(|max| format!("max {}", figure(max)));
    min.into_iter().chain(max).collect::<Vec<_>>().join(", ")
}

/// When and where an expectation was measured.
pub fn scope(outcome: &Outcome) -> String {
    let mut parts = vec![format!("{}-{} s", outcome.from, outcome.until)];
    parts.extend(outcome.load.clone());
    parts.extend(outcome.worst_node.map(|node| format!("node {node}")));
    parts.join(", ")
}
