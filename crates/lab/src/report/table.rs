//! The short table. It ends with the figures and the verdict, for whoever sees only a log's tail.

use std::fmt;

use crate::verdict::{Conditions, Outcome, Verdict};
use crate::words::{count, figure};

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
            writeln!(out, "{} {name:<14} {}", mark(finding.held()), finding.covered)?;
            for breach in &finding.breaches {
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
        for outcome in &verdict.expect {
            let (mark, metric) = (mark(outcome.held), outcome.metric.to_string());
            let (value, bounds) = (measured(outcome.value), bounds(outcome));
            writeln!(out, "{mark} {metric:<22} {value:>8}  {bounds:<11} {}", scope(outcome))?;
        }
        for bottleneck in &verdict.bottlenecks {
            writeln!(out, "slow {bottleneck}")?;
        }
        writeln!(
            out,
            "{} saved {} of {} tx/s, p50 {} ms, p99 {} ms",
            if verdict.passed { "PASSED" } else { "FAILED" },
            figure(verdict.saved_tx_per_s),
            figure(verdict.offered_tx_per_s),
            measured(verdict.saved_p50_ms),
            measured(verdict.saved_p99_ms)
        )
    }
}

impl fmt::Display for Conditions {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { nodes, seconds, machines, cores, file_system, links, .. } = self;
        write!(out, "{nodes} validators for {seconds} s on {cores} cores")?;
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
