//! The report as one HTML page, with no script and no other file.

use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::breakdown;
use super::plots::Plot;
use super::table::{bounds, fitness_lines, measured, scope};
use crate::scenario::Metric;
use crate::verdict::{Run, Scope, Verdict};
use crate::words::{count, figure, nodes};

const STYLE: &str = include_str!("page.css");

/// The page for one run.
pub fn page(run: &Run, verdict: &Verdict, plots: &[Plot]) -> Markup {
    let outcome = if verdict.passed { "passed" } else { "failed" };
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (verdict.scenario) " " (outcome) " · Tidelog lab" }
                style { (PreEscaped(STYLE)) }
            }
            body {
                header {
                    p.kicker { "Tidelog lab" }
                    h1 { (verdict.scenario) " " span class={ "verdict " (outcome) } { (outcome) } }
                    p.about { (run.setting().about) }
                    p { (verdict.conditions) ", seed " (verdict.conditions.seed) }
                }
                (headline(verdict))
                @for accident in &verdict.accidents { p.notice.failed { (accident) } }
                @for bottleneck in &verdict.bottlenecks {
                    p.notice { b { "Bottleneck: " } (bottleneck) }
                }
                @for remark in &verdict.remarks { p.notice { (remark) } }
                (promises(verdict))
                @if !verdict.expect.is_empty() { (expectations(verdict)) }
                @if !verdict.lies.is_empty() { (lies(verdict)) }
                @if let Some(overall) = &verdict.breakdown { (breakdown::section(verdict, overall)) }
                h2 { "Machines and links" }
                p { "Means over the load. The highest is in brackets, with its machine or node." }
                ul { @for line in fitness_lines(&verdict.fitness) { li { (line) } } }
                @if let Some(gateways) = &verdict.gateways { h2 { "Gateways" } p { (gateways) "." } }
                h2 { "Over time" }
                p { "Events are violet. The time after the load, when all must settle, is grey." }
                @for plot in plots { figure id=(plot.name) { (plot.svg) } }
                (validators(run))
                @if !run.setting().marks.is_empty() { (events(run)) }
            }
        }
    }
}

fn headline(verdict: &Verdict) -> Markup {
    let stall = verdict.metrics.get(&Metric::LongestStallMs.to_string()).copied();
    let offered = format!("tx/s saved, of {}", figure(verdict.offered_tx_per_s));
    let figures = [
        (Some(verdict.saved_tx_per_s), &*offered),
        (verdict.saved_p50_ms, "ms until saved, median"),
        (verdict.saved_p99_ms, "ms, 99th percentile"),
        (stall, "ms, longest stall"),
    ];
    html! {
        section.headline {
            @for (value, label) in figures { div { strong { (measured(value)) } (label) } }
        }
        p {
            "Over the whole run, with its first seconds and its faults."
            @if verdict.unsaved > 0 {
                " " b.failed { (count(verdict.unsaved)) " transactions were never saved." }
            }
        }
    }
}

fn mark(held: bool) -> Markup {
    html! { @if held { td.mark.passed { "✓" } } @else { td.mark.failed { "✗" } } }
}

fn promises(verdict: &Verdict) -> Markup {
    html! {
        h2 { "Promises" }
        table {
            @for (name, finding) in verdict.findings.named() {
                tr {
                    @if let Some(held) = finding.held() { (mark(held)) } @else { td.mark.untested { "?" } }
                    td { code { (name) } }
                    td {
                        @if finding.held().is_none() { b.untested { "untested: " } }
                        (finding.covered)
                        @for breach in finding.breach_lines() { div.failed { (breach) } }
                    }
                }
            }
        }
    }
}

fn expectations(verdict: &Verdict) -> Markup {
    html! {
        h2 { "Expectations" }
        table {
            @for outcome in &verdict.expect {
                tr {
                    (mark(outcome.held))
                    td { code { (outcome.metric) } }
                    td.number { b { (measured(outcome.value)) } }
                    td { (bounds(outcome)) }
                    td { (scope(outcome)) }
                }
            }
        }
    }
}

fn lies(verdict: &Verdict) -> Markup {
    html! {
        h2 { "Lies told" }
        table {
            @for lie in &verdict.lies {
                tr {
                    (mark(lie.times > 0))
                    td { code { (lie.how) } }
                    td { "node " (lie.node) }
                    td.number { (count(lie.times)) " times" }
                }
            }
        }
    }
}

fn validators(run: &Run) -> Markup {
    let columns = [
        ("clients' p99, ms", Metric::WorstNodeP99Ms),
        ("reading, Mbps", Metric::ReadMbps),
        ("lag at the end, s", Metric::LagSeconds),
        ("reconnects", Metric::Reconnects),
        ("retransmissions/s", Metric::RetransmissionsPerS),
        ("dropped up, Mbps", Metric::UpDroppedMbps),
        ("dropped down, Mbps", Metric::DownDroppedMbps),
        ("cores", Metric::CpuCores),
        ("memory, MB", Metric::RssMb),
        ("chunks, MB", Metric::ChunkStoreMb),
        ("disk, MB", Metric::DiskMb),
    ];
    let setting = run.setting();
    let window = run.whole_load();
    html! {
        details open[setting.nodes <= 16] {
            summary { "Validators, over the whole load" }
            table.numbers {
                tr {
                    th { "node" }
                    @for (name, _) in columns { th { (name) } }
                }
                @for node in 0..setting.nodes {
                    @let scope = Scope { load: None, node: Some(node) };
                    tr {
                        td { @if !setting.is_honest(node) { "liar " } (node) }
                        @for (_, metric) in columns {
                            td { (measured(run.measure(metric, scope, window))) }
                        }
                    }
                }
            }
        }
    }
}

fn events(run: &Run) -> Markup {
    let marks = &run.setting().marks;
    html! {
        details open[marks.len() <= 16] {
            summary { "Events" }
            table {
                @for mark in marks {
                    tr {
                        td { (mark.from) "–" (mark.until) " s" }
                        td { code { (mark.kind) } }
                        td { "at " (nodes(&mark.nodes)) }
                        td { (mark.detail) }
                    }
                }
            }
        }
    }
}
