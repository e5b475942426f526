//! Where bytes and time went, on the page: bars for the whole run, and areas over time.

use maud::{Markup, html};
use plotters::style::RGBColor;

use super::chart::{AMBER, BLUE, GREY, Line, RED, Style, TEAL, Timeline, VIOLET};
use super::table::spelled;
use crate::verdict::{Breakdown, Breakdowns, Verdict, Window};
use crate::words::{amount, count, figure};

fn colour(part: &str) -> RGBColor {
    match part {
        "votes" | "batching" => VIOLET,
        "chunks" | "dispersal" => TEAL,
        "download" | "useful_download" | "serving_downloads" | "agreement" => BLUE,
        "wasted_download" | "acks" => RED,
        "clients" | "receipt" => AMBER,
        _ => GREY,
    }
}

fn background(part: &str) -> String {
    let RGBColor(red, green, blue) = colour(part);
    format!("background:#{red:02x}{green:02x}{blue:02x}")
}

/// One area for each part of `breakdown`, stacked in their order, for a panel `width` wide.
pub fn areas(
    timeline: Timeline<'_>,
    width: u32,
    breakdown: impl Fn(Window) -> Option<Breakdown>,
) -> Vec<Line> {
    let whole = breakdown(Window { from: 0, until: timeline.seconds });
    let names = whole.iter().flat_map(Breakdown::with_rest).map(|(name, _)| name);
    let area = |(index, name)| {
        let line = timeline.line(name, colour(name), width, |window| {
            let parts = breakdown(window)?.with_rest();
            Some(parts.iter().take(index + 1).map(|(_, value)| value).sum())
        });
        Line { style: Style::Area, ..line }
    };
    names.enumerate().map(area).collect()
}

/// `link` with its useful and wasted download as one part. Bytes prove useful only some time after
/// they came, so in a short window the two are out of step.
pub fn with_one_download(mut link: Breakdown) -> Breakdown {
    link.parts.dedup_by(|next, part| {
        let are_downloads = (part.0, next.0) == ("useful_download", "wasted_download");
        if are_downloads {
            *part = ("download", part.1 + next.1);
        }
        are_downloads
    });
    link
}

/// The section of the page.
pub fn section(verdict: &Verdict, overall: &Breakdowns) -> Markup {
    let longest =
        [&overall.up_mbps, &overall.down_mbps].map(length).into_iter().fold(0.0, f64::max);
    html! {
        h2 { "Where the bytes went" }
        p {
            "The mean honest validator's link, over the whole load. The rest is what the link "
            "counted and nobody else did: packet headers, acknowledgements, retransmissions, "
            "handshakes, and bytes for connections that were already closed."
            @if let Some(share) = overall.wasted_download_share {
                " " b { (figure(100.0 * share)) "% of the download was wasted." }
            }
        }
        div.card {
            (row("Uplink", "Mbps", &overall.up_mbps, longest))
            (row("Downlink", "Mbps", &overall.down_mbps, longest))
        }
        (by_node(verdict, "Each uplink, Mbps", |it| Some(&it.up_mbps)))
        (by_node(verdict, "Each downlink, Mbps", |it| Some(&it.down_mbps)))
        @if let Some(time) = &overall.time_ms {
            h2 { "Where the time went" }
            p {
                "The mean saved transaction, from due until its receipt verified. Honest validators "
                "timed " (count(overall.timed_transactions)) " receipts. The rest passed outside the "
                "validator that gave the receipt: in the client, on the way there and back, and in "
                "attempts that came to nothing."
                @if verdict.unsaved > 0 {
                    " " b { (count(verdict.unsaved)) " were never saved, and are not in this mean." }
                }
            }
            div.card { (row("Until saved", "ms", time, length(time))) }
            (by_node(verdict, "Each validator's stages, ms", |it| it.time_ms.as_ref()))
        }
    }
}

/// How long its bar is. A negative part has no length.
fn length(breakdown: &Breakdown) -> f64 {
    breakdown.with_rest().iter().map(|(_, value)| value.max(0.0)).sum()
}

fn bar(breakdown: &Breakdown, longest: f64) -> Markup {
    html! {
        div.bar {
            @for (name, value) in breakdown.with_rest().into_iter().filter(|part| part.1 > 0.0) {
                @let percent = 100.0 * value / longest;
                i style=(format!("width:{percent:.1}%;{}", background(name))) {}
            }
        }
    }
}

fn label(name: &str) -> Markup {
    html! { i.swatch style=(background(name)) {} (spelled(name)) }
}

fn row(title: &str, unit: &str, breakdown: &Breakdown, longest: f64) -> Markup {
    html! {
        div.breakdown {
            b { (title) @if let Some(total) = breakdown.total { ": " (amount(total)) } " " (unit) }
            (bar(breakdown, longest))
            @for (name, value) in breakdown.with_rest() {
                span { (label(name)) " " b { (amount(value)) } }
            }
        }
    }
}

fn by_node(verdict: &Verdict, title: &str, which: fn(&Breakdowns) -> Option<&Breakdown>) -> Markup {
    let all = verdict.breakdown_by_node.iter();
    let rows: Vec<_> = all.filter_map(|(node, all)| Some((node, which(all)?))).collect();
    let longest = rows.iter().map(|(_, breakdown)| length(breakdown)).fold(0.0, f64::max);
    let Some((_, first)) = rows.first() else { return html! {} };
    html! {
        details.minor {
            summary { (title) }
            table.numbers {
                tr {
                    th { "node" } th.wide {}
                    @for (name, _) in first.with_rest() { th { (label(name)) } }
                    @if first.total.is_some() { th { "total" } }
                }
                @for (node, breakdown) in &rows {
                    tr {
                        td { (node) } td { (bar(breakdown, longest)) }
                        @for (_, value) in breakdown.with_rest() { td { (amount(value)) } }
                        @if let Some(total) = breakdown.total { td { b { (amount(total)) } } }
                    }
                }
            }
        }
    }
}
