//! `tidelog read`: prints entries, each after it has been checked against f + 1 acks.

use std::borrow::Cow;
use std::io::{self, BufWriter, IsTerminal, Write};

use anyhow::Result;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use percent_encoding::{AsciiSet, CONTROLS, percent_encode};
use serde_json::{Value, json};
use tidelog_client::{Client, Entry, Options, Origin, Page, Read, Right, Select};
use tidelog_core::{
    Account, Envelope, Payers, Payment, Position, Slot, SlotKind, Timestamp, ValidatorId,
};

use crate::access::{Access, with_remedy};
use crate::daemon::{WARNINGS, start_log};
use crate::mirror_choice::MirrorChoice;
use crate::view_key_choice::ViewKeyChoice;

const ENCODED: &str = "base64:";
/// What is percent-encoded in a key, beside all that is not ASCII, so that it is one harmless word.
const NOT_IN_A_WORD: &AsciiSet = &CONTROLS.add(b' ').add(b'%');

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
    // when a person reads the output. See journal/agreed-time.md.
    #[arg(long)]
    times: bool,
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
    /// Print also what has no payer: plain transactions, and the payments from before the cut-over.
    /// A read without --topic always does
    // Gains the history of a cluster that an earlier release founded. Off because any member can make such an
    // entry in another's name. Turn it on to read across the cut-over. See journal/reading-signed-payments.md.
    #[arg(long)]
    unsigned: bool,
    /// Print the log as it is: every envelope, whether it counts or not
    // Gains the raw log, with its stale batches and cancellations. Off because a payee would count a resent
    // payment twice. Turn it on to audit the log. See journal/exactly-once.md.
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
    #[command(flatten)]
    mirrors: MirrorChoice,
    #[command(flatten)]
    view_keys: ViewKeyChoice,
}

/// Who served the last page, and how many slots it holds.
type End = Option<(ValidatorId, Slot)>;

pub async fn run(args: Args) -> Result<()> {
    start_log(WARNINGS, false)?;
    let cluster = args.access.load()?;
    let options = Options { failover: args.access.node.is_none(), ..Options::default() };
    let options = args.view_keys.apply([&*args.access.cluster], options)?;
    let client =
        args.mirrors.client(&args.access, &cluster, options, &[Right::Read], args.follow).await?;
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
    let Args { from, since, until, limit, follow, current, .. } = *args;
    args.topic.iter().try_for_each(|topic| Envelope::check_topic(topic.as_bytes()))?;
    let topic = args.topic.clone().map(Into::into);
    let unsigned = args.unsigned || args.topic.is_none();
    let select =
        Select { from: from.slot, since, until, topic, follow, current, unsigned, verify: true };
    let (mut reader, mut left, mut end) = (client.entries(select), limit.unwrap_or(u64::MAX), None);
    let mut may_hint = !args.view_keys.sealed;
    while left > 0
        && let Some(page) = reader.next().await
    {
        let page = page.map_err(with_remedy)?;
        let is_shut_out = !page.unreadable.is_empty() && !client.view_keys().has_a_party();
        if is_shut_out && std::mem::take(&mut may_hint) {
            eprintln!(
                "No view key was found, so every sealed payment is listed as foreign. To read your \
                 firm's, name its view.keys with --view-keys or TIDELOG_VIEW_KEYS."
            );
        }
        let (mut out, cluster) = (BufWriter::new(io::stdout().lock()), client.cluster());
        end = Some((page.validator, page.retrieved));
        for entry in page.into_all().iter().filter(|it| it.position >= from).take(left as usize) {
            print_entry(&mut out, entry, cluster.payers(), args.access.json, args.times)?;
            left -= 1;
        }
        out.flush()?;
    }
    Ok(end)
}

/// Without `json`, the payer and the key are joined to the position, where no data can imitate them.
/// So is the reason of an unreadable payment.
pub fn print_entry(
    out: &mut impl Write,
    entry: &Entry,
    payers: &Payers,
    json: bool,
    times: bool,
) -> io::Result<()> {
    let (position, data) = (entry.position, entry.data());
    print_time(out, entry.time, entry.not_after(), times && !json)?;
    if json {
        let mut line = in_json(position, entry.time, &data);
        match &entry.origin {
            Origin::Payer { name, account, envelope, disclosure } => {
                describe(name, *account, envelope, &mut line);
                disclosure.inspect(|it| line["disclosure"] = json!(it));
            }
            // It has none of the fields by which a script would book it.
            Origin::Unreadable { name, account, sealed, reason } => {
                let topics = Vec::from_iter(sealed.topics().map(printable));
                line.as_object_mut().map(|it| it.remove("data"));
                line["unreadable"] = json!({
                    "payer": **name, "account": account, "topics": topics, "reason": reason.name(),
                });
            }
            Origin::Unsigned(payment) => describe_unsigned(payment, &mut line),
            Origin::Plain => {}
        }
        writeln!(out, "{line}")
    } else if let Origin::Payer { name, account, envelope, .. } = &entry.origin {
        let (name, key) = (account_name(payers, name, *account), one_word(envelope.key()));
        writeln!(out, "{position}@{name}/{key} {}", printable(&data))
    } else if let Origin::Unreadable { name, account, sealed, reason } = &entry.origin {
        write!(out, "{position}!{} {}", reason.name(), account_name(payers, name, *account))?;
        sealed.topics().try_for_each(|topic| write!(out, " {}", one_word(topic)))?;
        writeln!(out)
    } else {
        writeln!(out, "{position} {}", printable(&data))
    }
}

async fn read_copies(client: &Client, args: &Args) -> Result<End> {
    let Args { from, limit, follow, current, mark_repeats, .. } = *args;
    let mut reader = client.read(Read { from, limit, follow, current, mark_repeats, verify: true });
    let mut end = None;
    while let Some(page) = reader.next().await {
        let page = page.map_err(with_remedy)?;
        print(&page, args.access.json, args.times)?;
        end = Some((page.validator, page.retrieved));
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

fn in_json(Position { slot, index }: Position, time: Option<Timestamp>, data: &[u8]) -> Value {
    let mut entry = json!({"slot": slot, "index": index, "data": STANDARD.encode(data)});
    time.inspect(|time| entry["time"] = time.to_string().into());
    entry
}

fn print_time(
    out: &mut impl Write,
    time: Option<Timestamp>,
    not_after: Option<Timestamp>,
    is_wanted: bool,
) -> io::Result<()> {
    match (time, not_after) {
        _ if !is_wanted => Ok(()),
        (Some(time), Some(not_after)) => write!(out, "{time}<={not_after} "),
        (Some(time), None) => write!(out, "{time} "),
        (None, _) => write!(out, "- "),
    }
}

/// What text calls an account of the payer `name`: that name for its first account, and
/// `NAME#ACCOUNT` for each further one. No name has a `#`.
pub fn account_name(payers: &Payers, name: &str, account: Account) -> String {
    match payers.iter().take_while(|it| it.account < account).any(|it| it.name == name) {
        true => format!("{name}#{}", account.0),
        false => name.into(),
    }
}

/// Adds a signed payment's payer, account, key, topics and deadline to a JSON object.
pub fn describe(payer: &str, account: Account, envelope: &Envelope, object: &mut Value) {
    object["payer"] = payer.into();
    object["account"] = account.0.into();
    envelope.not_after().inspect(|time| object["not_after"] = time.to_string().into());
    object["key"] = printable(envelope.key()).into();
    object["topics"] = envelope.topics().map(printable).collect();
}

/// Adds what is on the envelope of a payment from before the cut-over to a JSON object.
pub fn describe_unsigned(payment: &Payment, object: &mut Value) {
    object["key"] = printable(payment.key()).into();
    object["topics"] = payment.topics().map(printable).collect();
    object["expiry"] = payment.validity().expiry.0.into();
}

/// A key with no space in it, so that it cannot pass for what is printed after it.
pub fn one_word(key: &[u8]) -> Cow<'_, str> {
    percent_encode(key, NOT_IN_A_WORD).into()
}

/// Plain text as it is, and all else in base64, so that no transaction can pass for two entries or
/// send commands to a terminal.
pub fn printable(transaction: &[u8]) -> Cow<'_, str> {
    // Unicode's separators of lines and paragraphs end a line for many programs.
    let is_special = |it: char| it.is_control() || matches!(it, '\u{2028}' | '\u{2029}');
    match str::from_utf8(transaction) {
        Ok(text) if !text.contains(is_special) && !text.starts_with(ENCODED) => text.into(),
        _ => format!("{ENCODED}{}", STANDARD.encode(transaction)).into(),
    }
}
