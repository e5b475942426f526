//! The page of metrics: the name, type, labels and help of all that a scrape shows.

use std::collections::{BTreeMap, BTreeSet};

use super::markdown::{heading, paragraph, table};

/// The labels with a fixed set of values, which the page lists.
const ENUMERATED: [&str; 6] = ["channel", "kind", "membership", "outcome", "stage", "state"];
/// It has samples only if a connection has happened to break, so its help names its labels.
const SPORADIC: &str = "tidelog_reconnects_total";

pub fn page(gateway: &str, validator: &str, mirror: &str) -> String {
    assert_eq!(describe(validator), describe(mirror), "the page has one table for both");
    paragraph("In each description, \"it\" is the process that was scraped.")
        + &heading(2, "Validators and mirrors")
        + &describe(validator)
        + &heading(2, "Gateways")
        + &paragraph(
            "A gateway that only reads has none of the gauges about its payments or its folder.",
        )
        + &describe(gateway)
}

fn describe(scrape: &str) -> String {
    let comments = |prefix| -> BTreeMap<_, _> {
        scrape.lines().filter_map(|line| line.strip_prefix(prefix)?.split_once(' ')).collect()
    };
    let types = comments("# TYPE ");
    let rows = comments("# HELP ").into_iter().map(|(name, help)| {
        [format!("`{name}`"), types[name].into(), labels(scrape, name), help.into()]
    });
    table(["metric", "type", "labels", "meaning"], rows)
}

fn labels(scrape: &str, metric: &str) -> String {
    let mut labels = BTreeMap::<_, BTreeSet<_>>::new();
    for (name, rest) in scrape.lines().filter_map(|line| line.split_once('{')) {
        // A histogram's count has all its labels but that of the bucket.
        if name != SPORADIC && (name == metric || name.strip_suffix("_count") == Some(metric)) {
            let pairs = rest.split_once("\"}").unwrap().0.split("\",");
            for (label, value) in pairs.map(|pair| pair.split_once("=\"").unwrap()) {
                labels.entry(label).or_default().insert(value);
            }
        }
    }
    let describe = |(label, values)| match ENUMERATED.contains(&label) {
        true => format!("`{label}`: {}", Vec::from_iter(values).join(", ")),
        false => format!("`{label}`"),
    };
    labels.into_iter().map(describe).collect::<Vec<_>>().join("; ")
}
