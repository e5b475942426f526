//! `tidelog statement` prints all payments of a topic in a period with their proofs (rule X20).

use std::io::{self, BufWriter, Write};
use std::time::Duration;

use anyhow::Result;
use tidelog_client::{Error, Options, PeriodError};
use tidelog_core::{Envelope, Timestamp};
use tokio::time::{Instant, sleep};

use crate::access::{Access, with_remedy};
use crate::daemon::{WARNINGS, start_log};
use crate::mirror_choice::MirrorChoice;
use crate::offline_choice::OfflineChoice;
use crate::view_key_choice::ViewKeyChoice;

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
    /// The end of the period, which is not part of it. An end within the next minute is waited for
    #[arg(long, value_name = "TIME")]
    until: Timestamp,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    mirrors: MirrorChoice,
    #[command(flatten)]
    offline: OfflineChoice,
    #[command(flatten)]
    view_keys: ViewKeyChoice,
}

pub async fn run(
    Args { topic, since, until, access, mirrors, offline, view_keys }: Args,
) -> Result<()> {
    start_log(WARNINGS, false)?;
    Envelope::check_topic(topic.as_bytes())?;
    let options = view_keys.apply([&*access.cluster], Options::default())?;
    let client = offline.reader(&access, &mirrors, options, false).await?;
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
