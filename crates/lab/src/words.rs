//! Numbers and sets, written for people.

use crate::scenario::{Change, Node};

/// A whole number with its thousands set apart: `14,980`.
pub fn count(value: u64) -> String {
    match value {
        0..1000 => value.to_string(),
        _ => format!("{},{:03}", count(value / 1000), value % 1000),
    }
}

/// A measurement, whole from 100 on and to three digits below: `14,980`, `4.25`, `0.0001`.
pub fn figure(value: f64) -> String {
    if value < 0.0 {
        format!("-{}", figure(-value))
    } else if value.is_infinite() {
        "∞".into()
    } else if value >= 100.0 || value == 0.0 {
        count(value.round() as u64)
    } else {
        let decimals = (2.0 - value.log10().floor()) as usize;
        format!("{value:.decimals$}").trim_end_matches('0').trim_end_matches('.').into()
    }
}

/// A part of a breakdown, to no finer than a hundredth: smaller ones would only be noise.
pub fn amount(value: f64) -> String {
    figure((value * 100.0).round() / 100.0)
}

/// A percentage, rounded down so that `100%` means all.
pub fn share(part: u64, whole: u64) -> String {
    format!("{}%", (part * 100).checked_div(whole).unwrap_or(0))
}

/// A sorted set of nodes as a scenario would write it: `1,5,8..12`.
pub fn nodes(nodes: &[Node]) -> String {
    let runs = nodes.chunk_by(|a, b| a + 1 == *b).map(|run| match run {
        [first, .., last] => format!("{first}..{}", last + 1),
        _ => run[0].to_string(),
    });
    runs.collect::<Vec<_>>().join(",")
}

/// To six decimals, which is finer than anything is measured and spares readers the noise.
pub fn rounded(value: f64) -> f64 {
    (value * 1e6).round() / 1e6
}

/// What a change of the committee does, such as `0,1 leave; 7,8 join`.
pub fn change(Change { leave, join, rekey, .. }: &Change) -> String {
    let parts = [(leave, "leave"), (join, "join"), (rekey, "get new keys")];
    let parts = parts.iter().filter(|(who, _)| !who.is_empty());
    Vec::from_iter(parts.map(|(who, what)| format!("{} {what}", nodes(who)))).join("; ")
}
