//! `tidelog read`: prints entries, each after it has been checked against f + 1 acks.

use std::fmt;
use std::io::{self, BufWriter, IsTerminal, Write};

use anyhow::Result;
use serde_json::json;
use tidelog_client::{Client, Error, Options, Page, Read, Select};
use tidelog_core::{Envelope, Position, Slot, SlotKind, Timestamp, ValidatorId};
use tidelog_verdict::lines::{in_json, print_entry, print_time, printable};

use crate::access::{Access, with_remedy};
use crate::daemon::{WARNINGS, start_log};
use crate::mirror_choice::MirrorChoice;
use crate::offline_choice::OfflineChoice;
use crate::view_key_choice::ViewKeyChoice;

#[derive(clap::Args)]
pub struct Args {
    /// The first position
    #[arg(long, default_value = "0", value_name = "SLOT[.INDEX]")]
    from: Position,
    /// Print only the entries of this time or later, as in 2027-01-08T09:00:00Z, or a date in UTC
    #[arg(long, value_name = "TIME", conflicts_with_all = ["copies", "mark_repeats"])]
    since: Option<Timestamp>,
    /// Print only those before this time. If it has passed, that is all of them
    #[arg(long, value_name = "TIME", conflicts_with_all = ["copies", "mark_repeats"])]
    until: Option<Timestamp>,
    /// Begin each line with its entry's time, or with - if it has none. A payment that has
    /// kept a deadline shows TIME<=DEADLINE. JSON always has both
    // Gains the time in plain text. Off because scripts take a line's first word for its position. Turn it on
    // when a person reads the output. See journal/decisions/time/agreed-time.md.
    #[arg(long)]
    times: bool,
    /// Stop after this many entries
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
    /// Wait for more at the end
    // Gains each new slot without another request, which was not measured. Off so that a read ends. Turn it
    // on for a reader that stays running. See journal/bugs/reading/followers-that-ended.md.
    #[arg(long, conflicts_with = "offline")]
    follow: bool,
    /// Cover all that was saved before now, or fail
    // Gains a read that cannot be stale. Off because it takes about as long as saving, and a slow validator
    // refuses it: 323 of 323 were answered in steady-16, and 7 of 16 in third-slow-16. Its latency was not
    // measured. Turn it on to conclude that something is not in the log. See
    // journal/decisions/reading/read-barriers.md.
    #[arg(long, conflicts_with = "offline")]
    current: bool,
    /// Download only the payments of this topic, with proof that none is missing
    #[arg(long, value_name = "T", conflicts_with_all = ["copies", "mark_repeats"])]
    topic: Option<String>,
    /// Print also what has no payer: plain transactions, and the unsigned payments of releases before 0.3.0.
    /// A read without --topic always does
    // Gains the history of a cluster that an earlier release founded. Off because any member can make such an
    // entry in another's name. Turn it on to read unsigned payments. See
    // journal/decisions/reading/reading-signed-payments.md.
    #[arg(long)]
    unsigned: bool,
    /// Print the log as it is: every envelope, whether it counts or not
    // Gains the raw log, with its stale batches and cancellations. Off because a payee would count a resent
    // payment twice. Turn it on to audit the log. See journal/decisions/gateway/exactly-once.md.
    #[arg(long)]
    copies: bool,
    /// Like --copies, and mark each entry whose bytes are also in the SLOTS slots before it
    // Gains a view of plain bytes that were saved twice, which was not measured. Off because it reads and
    // remembers the earlier slots too, and misses a replay after them. Turn it on to audit retries; what must
    // count once should be a payment. See journal/decisions/gateway/exactly-once.md.
    #[arg(long, value_name = "SLOTS")]
    mark_repeats: Option<u64>,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    mirrors: MirrorChoice,
    #[command(flatten)]
    offline: OfflineChoice,
    #[command(flatten)]
    view_keys: ViewKeyChoice,
}

/// Marks the error of a read whose output is refuted from this slot on.
#[derive(Debug)]
pub struct Discard(Slot);

impl Discard {
    /// No other failure has it, so a supervisor can be told not to start the read again.
    pub const EXIT_CODE: u8 = 3;
}

impl fmt::Display for Discard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "discard_from={}", self.0)
    }
}

/// What the last page says.
struct End {
    validator: ValidatorId,
    /// How many slots that validator holds.
    retrieved: Slot,
    /// The slot after those that were read.
    next: Slot,
}

pub async fn run(args: Args) -> Result<()> {
    start_log(WARNINGS, false)?;
    let options = args.view_keys.apply([&*args.access.cluster], Options::default())?;
    let client = args.offline.reader(&args.access, &args.mirrors, options, args.follow).await?;
    let end = if args.copies || args.mark_repeats.is_some() {
        read_copies(&client, &args).await?
    } else {
        read_entries(&client, &args).await?
    };
    let Some(End { validator, retrieved, next }) = end else { return Ok(()) };
    if args.offline.offline {
        // An offline mirror can end a read anywhere, so only what was verified is told.
        if args.until.is_none() {
            eprintln!(
                "This read has ended before slot {next}. The log may be longer: with --until, a read is whole or fails."
            );
        }
    } else if !args.current && io::stderr().is_terminal() {
        eprintln!(
            "Validator {validator} holds {retrieved} slots. The log may be longer: see --current."
        );
    }
    Ok(())
}

async fn read_entries(client: &Client, args: &Args) -> Result<Option<End>> {
    let Args { from, since, until, limit, follow, current, .. } = *args;
    args.topic.iter().try_for_each(|topic| Envelope::check_topic(topic.as_bytes()))?;
    let topic = args.topic.clone().map(Into::into);
    let unsigned = args.unsigned || args.topic.is_none();
    let select =
        Select { from: from.slot, since, until, topic, follow, current, unsigned, verify: true };
    let (mut reader, mut left, mut end) = (client.entries(select), limit.unwrap_or(u64::MAX), None);
    let explain = |error| match error {
        Error::Misled(slot) => with_remedy(error).context(Discard(slot)),
        error => with_remedy(error),
    };
    let mut may_hint = true;
    while left > 0
        && let Some(page) = reader.next().await
    {
        let page = page.map_err(explain)?;
        let is_shut_out = !page.unreadable.is_empty() && client.view_keys().is_shut_out();
        if is_shut_out && std::mem::take(&mut may_hint) {
            eprintln!(
                "No view key was found, so every sealed payment is listed as foreign. To read your \
                 firm's, name its view.keys with --view-keys or TIDELOG_VIEW_KEYS."
            );
        }
        let (mut out, cluster) = (BufWriter::new(io::stdout().lock()), client.cluster());
        end = Some(End { validator: page.validator, retrieved: page.retrieved, next: page.next });
        for entry in page.into_all().iter().filter(|it| it.position >= from).take(left as usize) {
            print_entry(&mut out, entry, cluster.payers(), args.access.json, args.times)?;
            left -= 1;
        }
        out.flush()?;
    }
    reader.conclude().await.map_err(explain)?;
    Ok(end)
}

async fn read_copies(client: &Client, args: &Args) -> Result<Option<End>> {
    let Args { from, limit, follow, current, mark_repeats, .. } = *args;
    let mut reader = client.read(Read { from, limit, follow, current, mark_repeats, verify: true });
    let mut end = None;
    while let Some(page) = reader.next().await {
        let page = page.map_err(with_remedy)?;
        print(&page, args.access.json, args.times)?;
        end = Some(End { validator: page.validator, retrieved: page.retrieved, next: page.next });
    }
    Ok(end)
}

fn print(page: &Page, json: bool, times: bool) -> io::Result<()> {
    let mut out = BufWriter::new(io::stdout().lock());
    for content in &page.slots {
        for (position, data) in content.entries() {
            let repeat = content.repeat_of(position.index);
            print_time(&mut out, content.time.get(), None, times && !json)?;
            if json {
                let mut entry = in_json(position, content.time.get(), data);
                if matches!(content.kind, SlotKind::Stale | SlotKind::Counted(_)) {
                    entry["kind"] = json!(content.kind);
                }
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
