//! `tidelog statement` prints all payments of a topic in a period with their proofs, and `verify` checks that file (rule X20).

use std::io::{self, BufRead, BufWriter, Read, Write};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use serde_json::json;
use tidelog_client::{Entry, Error, Options, Origin, PeriodError, Right, Select, text};
use tidelog_core::{
    Cluster, Digest, Envelope, Hasher, Heading, Signers, StatedPayment, StatementChecker,
    StatementError, StatementLine, Timestamp, codec, decode_text,
};
use tokio::time::{Instant, sleep};

use crate::access::{Access, with_remedy};
use crate::daemon::{WARNINGS, start_log};
use crate::mirror_choice::{MirrorChoice, SignerChoice};
use crate::present_members::{PresentMembers, unconfirmed};
use crate::read::{one_word, print_entry, printable};
use crate::strict_json::parse;

/// How long it waits for the end of a period, and how often it asks meanwhile.
const LONGEST_WAIT: Duration = Duration::from_secs(90);
const SHORTEST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// The topic whose payments it lists
    #[arg(long, value_name = "T")]
    topic: String,
    /// The start of the period, as in 2027-01-08T09:00:00.000Z, or a date in UTC
    #[arg(long, value_name = "TIME")]
    since: Timestamp,
    /// Its end, which is not part of it. An end within the next minute is waited for
    #[arg(long, value_name = "TIME")]
    until: Timestamp,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    mirrors: MirrorChoice,
}

pub async fn run(Args { topic, since, until, access, mirrors }: Args) -> Result<()> {
    start_log(WARNINGS, false)?;
    Envelope::check_topic(topic.as_bytes())?;
    let cluster = access.load()?;
    let options = Options { failover: access.node.is_none(), ..Options::default() };
    let client = mirrors.client(&access, &cluster, options, &[Right::Read], false).await?;
    let (deadline, mut has_waited) = (Instant::now() + LONGEST_WAIT, false);
    let mut statement = loop {
        match client.statement(topic.clone().into(), since..until).await {
            // The log's time can be a moment behind the clock by which the period was named.
            Err(Error::Period(PeriodError::Open(now)))
                if until.since(now) <= Duration::from_mins(2) && Instant::now() < deadline =>
            {
                if until.since(now) > LONGEST_PAUSE && !std::mem::replace(&mut has_waited, true) {
                    eprintln!("waiting until the log's time is {until}");
                }
                sleep(until.since(now).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
            }
            started => break started.map_err(with_remedy)?,
        }
    };
    let mut out = BufWriter::new(io::stdout());
    while let Some(line) = statement.next().await.map_err(with_remedy)? {
        writeln!(out, "{}", serde_json::to_string(&line)?)?;
    }
    Ok(out.flush()?)
}

/// Whether a file that begins with `start` is meant as a statement.
pub fn is_statement(start: &[u8]) -> bool {
    let mut text = Vec::new();
    // Reading from memory cannot fail.
    let _ = decode_text(start).read_to_end(&mut text);
    let rest = text.trim_ascii_start().strip_prefix(b"{");
    rest.is_some_and(|it| it.trim_ascii_start().starts_with(b"\"statement\""))
}

/// Prints each payment of the statement called `name` once it is proven, and at the end that they are all.
pub async fn verify(
    name: &str,
    mut text: impl BufRead,
    cluster: Cluster,
    signers: &SignerChoice,
    members: &PresentMembers,
) -> Result<()> {
    let json = members.access.json;
    let unproven = |error: StatementError| {
        let remedy = match error {
            StatementError::NoSigners
            | StatementError::Unattested(_)
            | StatementError::Signers(_) => {
                "name the --signers that you rely on, and have the statement made with the same"
            }
            _ => {
                "if --cluster is the right cluster's file, do not rely on this statement, and ask for a new one"
            }
        };
        anyhow!("{name} is not a true and complete statement: {error}\nremedy: {remedy}")
    };
    let Some(StatementLine::Statement(heading)) = next_line(name, &mut text)? else {
        return Err(unproven(StatementError::Misplaced));
    };
    // The handovers at its start may have added the signers.
    let mut lines = std::iter::from_fn(|| next_line(name, &mut text).transpose()).peekable();
    let mut checker = StatementChecker::new(cluster, None, heading.clone()).map_err(unproven)?;
    while let Some(line) = lines.next_if(|it| matches!(it, Ok(StatementLine::Handover(_)))) {
        checker.take(line?).map_err(unproven)?;
    }
    let chosen = signers.of(checker.cluster())?;
    checker.choose(chosen.clone());
    let (mut out, mut count, mut stated) = (BufWriter::new(io::stdout()), 0_u64, Digest::ZERO);
    for line in lines {
        for StatedPayment { position, time, account, envelope } in
            checker.take(line?).map_err(unproven)?
        {
            let name =
                checker.cluster().payers().name(account).ok_or(Error::UnknownPayer(account))?;
            let transaction = envelope.bytes().clone();
            let origin = Origin::Payer { name: name.into(), account, envelope };
            let entry = Entry { position, time, transaction, origin };
            print_entry(&mut out, &entry, checker.cluster().payers(), json, true)?;
            stated = add_to_digest(stated, &entry);
            count += 1;
        }
    }
    let (epoch, cluster) = (checker.finish().map_err(unproven)?, checker.cluster());
    if let Some(doubt) = members.doubt(&checker, epoch) {
        let read = read_again(members, cluster, chosen, &heading);
        ensure!(
            read.await.map_err(|error| unconfirmed(name, doubt, error))? == stated,
            "the log has other payments in that period, so {name} is forged\n\
             remedy: do not count any of its payments; retired keys have leaked"
        );
    }
    let Heading { topic, since, until, .. } = heading;
    let retired = epoch < checker.cluster().epoch();
    if json {
        let (topic, since, until) = (printable(&topic), since.to_string(), until.to_string());
        let verdict = json!({
            "valid": true, "topic": topic, "since": since, "until": until, "payments": count, "epoch": epoch,
            "retired": retired,
        });
        writeln!(out, "{verdict}")?;
    } else {
        let keys = match retired {
            true => {
                format!(", by the retired keys of epoch {epoch} (a new statement has fresh acks)")
            }
            false => String::new(),
        };
        let (topic, noun) = (one_word(&topic), if count == 1 { "payment" } else { "payments" });
        writeln!(
            out,
            "valid and complete: the topic {topic} has {count} {noun} from {since} until {until}{keys}"
        )?;
    }
    Ok(out.flush()?)
}

/// The digest of the payments that the present members prove for the topic and the period of `heading`.
async fn read_again(
    members: &PresentMembers,
    cluster: &Cluster,
    chosen: Option<Signers>,
    heading: &Heading,
) -> Result<Digest> {
    let (topic, since, until) =
        (Some(heading.topic.clone()), Some(heading.since), Some(heading.until));
    let mut client = members.client(cluster, Options::default()).await?;
    if let Some(chosen) = chosen {
        client =
            client.confirming(&Vec::from_iter(chosen.iter().map(|it| it.id)), chosen.agree())?;
    }
    let (mut reader, mut digest) =
        (client.entries(Select { topic, since, until, ..Select::default() }), Digest::ZERO);
    while let Some(page) = reader.next().await {
        digest = page?.entries.iter().fold(digest, add_to_digest);
    }
    ensure!(reader.is_period_over(), "the period is not over");
    Ok(digest)
}

fn add_to_digest(before: Digest, entry: &Entry) -> Digest {
    let fields = codec::encode(&(entry.position, entry.time, entry.account(), entry.payer()));
    Hasher::new(&before.0).bytes(&fields).bytes(&entry.transaction).finish()
}

/// The next line that is not blank.
fn next_line(name: &str, text: &mut impl BufRead) -> Result<Option<StatementLine>> {
    let malformed = |problem: &dyn std::fmt::Display| {
        let problem = text::reason(&problem.to_string());
        anyhow!(
            "{name} is not a statement: {problem}\nremedy: name a file that `statement` printed, unchanged"
        )
    };
    let mut line = String::new();
    while line.trim_ascii().is_empty() {
        line.clear();
        let length = text
            .take(StatementLine::MAX_BYTES as u64 + 1)
            .read_line(&mut line)
            .map_err(|it| malformed(&it))?;
        ensure!(length <= StatementLine::MAX_BYTES, malformed(&"a line has more than 64 MiB"));
        if length == 0 {
            return Ok(None);
        }
    }
    parse(&line).map(Some).map_err(|it| malformed(&it))
}
