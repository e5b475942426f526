//! `tidelog read`: prints entries, each after it has been checked against f + 1 acks.

use std::borrow::Cow;
use std::io::{self, BufWriter, IsTerminal, Write};

use anyhow::Result;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::json;
use tidelog_client::{Options, Page, Read};
use tidelog_core::Position;

use crate::access::{Access, with_remedy};

const ENCODED: &str = "base64:";

#[derive(clap::Args)]
pub struct Args {
    /// The first position
    #[arg(long, default_value = "0", value_name = "SLOT[.INDEX]")]
    from: Position,
    /// Stop after this many entries
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
    /// Wait for more at the end
    #[arg(long)]
    follow: bool,
    /// Cover all that was saved before now, or fail
    #[arg(long)]
    current: bool,
    /// Mark each entry whose bytes are also in the SLOTS slots before it
    #[arg(long, value_name = "SLOTS")]
    mark_repeats: Option<u64>,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let Args { from, limit, follow, current, mark_repeats, access } = args;
    let options = Options { failover: access.node.is_none(), ..Options::default() };
    let client = access.client(&access.load()?, options).await?;
    let mut reader = client.read(Read { from, limit, follow, current, mark_repeats, verify: true });
    let mut end = None;
    while let Some(page) = reader.next().await {
        let page = page.map_err(with_remedy)?;
        print(&page, access.json)?;
        end = Some((page.validator, page.retrieved));
    }
    if let Some((validator, retrieved)) = end.filter(|_| !current && io::stderr().is_terminal()) {
        eprintln!(
            "Validator {validator} holds {retrieved} slots. The log may be longer: see --current."
        );
    }
    Ok(())
}

fn print(page: &Page, json: bool) -> io::Result<()> {
    let mut out = BufWriter::new(io::stdout().lock());
    for content in &page.slots {
        for (position @ Position { slot, index }, data) in content.entries() {
            let repeat = content.repeat_of(index);
            if json {
                let mut entry =
                    json!({"slot": slot, "index": index, "data": STANDARD.encode(data)});
                if let Some(earlier) = repeat {
                    entry["repeat_of"] = json!(earlier);
                }
                writeln!(out, "{entry}")?;
            } else if let Some(earlier) = repeat {
                writeln!(out, "{position}={earlier} {}", printable(data))?;
            } else {
                writeln!(out, "{position} {}", printable(data))?;
            }
        }
    }
    out.flush()
}

/// Plain text as it is, and all else in base64, so that no transaction can pass for two entries or
/// send commands to a terminal.
pub fn printable(transaction: &[u8]) -> Cow<'_, str> {
    match str::from_utf8(transaction) {
        Ok(text) if !text.contains(char::is_control) && !text.starts_with(ENCODED) => text.into(),
        _ => format!("{ENCODED}{}", STANDARD.encode(transaction)).into(),
    }
}
