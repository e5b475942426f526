//! `tidelog read`: prints entries, each after it has been checked against f + 1 acks.

use std::borrow::Cow;
use std::io::{self, BufWriter, IsTerminal, Write};

use anyhow::Result;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::{Value, json};
use tidelog_client::{Client, Entry, Options, Page, Read, Right, Select};
use tidelog_core::{Payment, Position, Slot, ValidatorId};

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
    // Gains each new slot without another request, which was not measured. Off so that a read ends. Turn it
    // on for a reader that stays running. See journal/bug-followers-that-ended.md.
    #[arg(long)]
    follow: bool,
    /// Cover all that was saved before now, or fail
    // Gains a read that cannot be stale. Off because it takes about as long as saving, and a slow validator
    // refuses it: 323 of 323 were answered in steady-16, and 7 of 16 in third-slow-16. Its latency was not
    // measured. Turn it on to conclude that something is not in the log. See journal/read-barriers.md.
    #[arg(long)]
    current: bool,
    /// Download only the payments of this topic, with proof that none is missing
    #[arg(long, value_name = "T", conflicts_with_all = ["copies", "mark_repeats"])]
    topic: Option<String>,
    /// Print the log as it is: every copy of a payment, in its envelope, whether it counts or not
    // Gains the raw log, with no look back for earlier copies; the time saved was not measured. Off because a
    // payee would count a resent payment twice. Turn it on to audit the log. See journal/exactly-once.md.
    #[arg(long)]
    copies: bool,
    /// The same, and mark each entry whose bytes are also in the SLOTS slots before it
    // Gains a view of plain bytes that were saved twice, which was not measured. Off because it reads and
    // remembers the earlier slots too, and misses a replay after them. Turn it on to audit retries; what must
    // count once should be a payment. See journal/exactly-once.md.
    #[arg(long, value_name = "SLOTS")]
    mark_repeats: Option<u64>,
    #[command(flatten)]
    access: Access,
}

/// Who served the last page, and how many slots it holds.
type End = Option<(ValidatorId, Slot)>;

pub async fn run(args: Args) -> Result<()> {
    let options = Options { failover: args.access.node.is_none(), ..Options::default() };
    let client =
        args.access.client(&args.access.load()?, options, &[Right::Read], args.follow).await?;
    let end = if args.copies || args.mark_repeats.is_some() {
        read_copies(&client, &args).await?
    } else {
        read_entries(&client, &args).await?
    };
    if let Some((validator, slots)) = end.filter(|_| !args.current && io::stderr().is_terminal()) {
        eprintln!(
            "Validator {validator} holds {slots} slots. The log may be longer: see --current."
        );
    }
    Ok(())
}

async fn read_entries(client: &Client, args: &Args) -> Result<End> {
    let Args { from, limit, follow, current, .. } = *args;
    args.topic.iter().try_for_each(|topic| Payment::check_topic(topic.as_bytes()))?;
    let topic = args.topic.clone().map(Into::into);
    let select = Select { from: from.slot, topic, follow, current, verify: true };
    let (mut reader, mut left, mut end) = (client.entries(select), limit.unwrap_or(u64::MAX), None);
    while left > 0
        && let Some(page) = reader.next().await
    {
        let page = page.map_err(with_remedy)?;
        let mut out = BufWriter::new(io::stdout().lock());
        for entry in page.entries.iter().filter(|it| it.position >= from).take(left as usize) {
            let Entry { position, payment, .. } = entry;
            if args.access.json {
                let mut line = in_json(*position, &entry.data());
                payment.iter().for_each(|payment| describe(payment, &mut line));
                writeln!(out, "{line}")?;
            } else {
                writeln!(out, "{position} {}", printable(&entry.data()))?;
            }
            left -= 1;
        }
        out.flush()?;
        end = Some((page.validator, page.retrieved));
    }
    Ok(end)
}

async fn read_copies(client: &Client, args: &Args) -> Result<End> {
    let Args { from, limit, follow, current, mark_repeats, .. } = *args;
    let mut reader = client.read(Read { from, limit, follow, current, mark_repeats, verify: true });
    let mut end = None;
    while let Some(page) = reader.next().await {
        let page = page.map_err(with_remedy)?;
        print(&page, args.access.json)?;
        end = Some((page.validator, page.retrieved));
    }
    Ok(end)
}

fn print(page: &Page, json: bool) -> io::Result<()> {
    let mut out = BufWriter::new(io::stdout().lock());
    for content in &page.slots {
        for (position, data) in content.entries() {
            let repeat = content.repeat_of(position.index);
            if json {
                let mut entry = in_json(position, data);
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

fn in_json(Position { slot, index }: Position, data: &[u8]) -> Value {
    json!({"slot": slot, "index": index, "data": STANDARD.encode(data)})
}

/// Adds what is on the envelope of `payment` to a JSON object.
pub fn describe(payment: &Payment, object: &mut Value) {
    object["key"] = printable(payment.key()).into();
    object["topics"] = payment.topics().map(printable).collect();
    object["expiry"] = payment.validity().expiry.0.into();
}

/// Plain text as it is, and all else in base64, so that no transaction can pass for two entries or
/// send commands to a terminal.
pub fn printable(transaction: &[u8]) -> Cow<'_, str> {
    match str::from_utf8(transaction) {
        Ok(text) if !text.contains(char::is_control) && !text.starts_with(ENCODED) => text.into(),
        _ => format!("{ENCODED}{}", STANDARD.encode(transaction)).into(),
    }
}
