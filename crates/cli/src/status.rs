//! `tidelog status`: a row for each validator, with what it reports, which cannot be verified.

use std::io::{self, Write};

use anyhow::Result;
use futures::{StreamExt, stream};
use indicatif::DecimalBytes;
use serde_json::json;
use tidelog_client::{Client, Error, Options, Status};
use tidelog_core::{ValidatorId, Verifier};

use crate::access::{Access, with_remedy};

/// Connections open at once, well within the usual limit of 1,024 descriptors.
const AT_ONCE: usize = 256;
const HEADINGS: [&str; 10] =
    ["NODE", "STATE", "ORDERED", "RETRIEVED", "LAG", "UP", "DOWN", "PEERS", "DISK", "NOTE"];

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    access: Access,
}

pub type Answer = (ValidatorId, Result<Status, Error>);

pub async fn run(Args { access }: Args) -> Result<()> {
    let cluster = access.load()?;
    let client = access.client(&cluster, Options::default())?;
    let all = cluster.committee.thresholds().validators();
    let answers = ask(&client, all.filter(|id| access.node.is_none_or(|node| node == id.0))).await;
    let text = if access.json {
        json!(answers.iter().map(as_json).collect::<Vec<_>>()).to_string()
    } else {
        table(&answers)
    };
    writeln!(io::stdout(), "{text}")?;
    total_failure(answers).map_or(Ok(()), |error| Err(with_remedy(error)))
}

pub async fn ask(client: &Client, validators: impl Iterator<Item = ValidatorId>) -> Vec<Answer> {
    let ask = |id| async move { (id, client.status(id).await) };
    stream::iter(validators).map(ask).buffered(AT_ONCE).collect().await
}

/// The first error, if there is nothing else.
pub fn total_failure(answers: Vec<Answer>) -> Option<Error> {
    let errors: Option<Vec<_>> = answers.into_iter().map(|(_, answer)| answer.err()).collect();
    errors?.into_iter().next()
}

fn as_json((id, answer): &Answer) -> serde_json::Value {
    match answer {
        Ok(status) => json!(Status { validator: id.0.into(), ..status.clone() }),
        Err(error) => json!({"validator": id, "state": "unreachable", "detail": error.to_string()}),
    }
}

fn table(answers: &[Answer]) -> String {
    let mut rows = vec![HEADINGS.map(String::from)];
    rows.extend(answers.iter().map(row));
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let widths: [usize; HEADINGS.len()] = std::array::from_fn(width);
    let line = |row: &[String; HEADINGS.len()]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

fn row((id, answer): &Answer) -> [String; HEADINGS.len()] {
    let mbps = |bits: u64| format!("{:.1} Mbps", bits as f64 / 1e6);
    match answer {
        Ok(status) => {
            let disk = [status.chunk_store_bytes, status.whole_log_bytes, status.archive_bytes];
            let if_reading = |cell| if status.vote_only { "-".into() } else { cell };
            [
                id.to_string(),
                status.state().name().into(),
                status.ordered.to_string(),
                if_reading(status.retrieved.to_string()),
                if_reading(format!("{:.1} s", status.lag_ms as f64 / 1e3)),
                mbps(status.up_bits_per_s),
                mbps(status.down_bits_per_s),
                status.peers.to_string(),
                DecimalBytes(disk.into_iter().fold(0, u64::saturating_add)).to_string(),
                harmless(&notes(status)),
            ]
        }
        Err(error) => std::array::from_fn(|column| match HEADINGS[column] {
            "NODE" => id.to_string(),
            "STATE" => "unreachable".into(),
            "NOTE" => harmless(&error.to_string()),
            _ => "-".into(),
        }),
    }
}

fn notes(status: &Status) -> String {
    let Status { detail, accused, unrestored_slots, stalled_ms, .. } = status;
    let notes = [
        status.vote_only.then(|| "vote-only".into()),
        (!detail.is_empty()).then(|| detail.clone()),
        (*stalled_ms >= 5000).then(|| format!("no progress for {} s", stalled_ms / 1000)),
        (*unrestored_slots > 0).then(|| format!("{unrestored_slots} slots of chunks to restore")),
        (!accused.is_empty()).then(|| format!("holds proof against validators {accused:?}")),
    ];
    notes.into_iter().flatten().collect::<Vec<_>>().join("; ")
}

/// Text from a validator must not be able to forge a row or send commands to the terminal.
fn harmless(text: &str) -> String {
    text.chars().take(300).map(|c| if c.is_control() { ' ' } else { c }).collect()
}
