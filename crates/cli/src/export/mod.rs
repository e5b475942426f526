//! `tidelog export`: copies the verified log into PostgreSQL, with each payment once and with its payer.
//!
//! The exporter needs nothing of its own. It takes its position from the database each time that it
//! connects, and every write is safe by itself (see [`table`]), so it may die at any moment. While one
//! write is under way it gathers the next. It writes only under a [`seal`], which only [`setup`] makes.
//! `docs/export.md` is the user's guide.

mod address;
mod copy;
mod database;
mod feed;
mod flaws;
mod frozen;
mod hosts;
mod memory;
mod names;
mod parties;
mod position;
mod seal;
pub mod setup;
mod table;
mod tail;
mod tls;
mod watch;

use std::io::{self, Write};
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, bail};
use serde_json::json;
use tidelog_client::{Client, Error, Options, Right, Select};
use tidelog_core::{Envelope, Slot, Validity};
use tidelog_daemon::log::STDERR;
use tokio::task::LocalSet;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_postgres::error::SqlState;

use crate::access::{self, Access};
use crate::daemon::{WARNINGS, start_log};
use crate::mirror_choice::MirrorChoice;
use crate::state;
use crate::view_key_choice::ViewKeyChoice;
use database::{Database, is_passing, state_of};
use feed::Feed;
use names::Names;
use position::{Refuted, Unsealed};
use table::{Source, Table, Written};
use tail::Verdict;
use watch::{Patience, Watch};

/// A write gathers for this long, so that a busy log costs ten commits a second and not hundreds.
const GATHERING: Duration = Duration::from_millis(100);
/// With nothing to write, the position is still looked at this often: a failover may have moved it back.
const IDLE_CHECK: Duration = Duration::from_secs(2);
const RECONNECT_PAUSE: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    database: Database,
    /// The table for the rows, which `tidelog export-tables create` has made
    #[arg(long, default_value = "tidelog", value_name = "[SCHEMA.]NAME")]
    table: Names,
    /// Export only the payments with this topic
    #[arg(long)]
    topic: Option<String>,
    /// Let the new table of a topic begin among the unsigned payments of releases before 0.3.0
    // Gains the history of a cluster that an earlier release founded. Off because any member can make such an
    // entry in another's name. Turn it on to read unsigned payments. See
    // journal/decisions/reading/reading-signed-payments.md.
    #[arg(long)]
    unsigned: bool,
    /// Refuse a table that does not begin here
    #[arg(long, value_name = "SLOT")]
    from: Option<u64>,
    /// Go on for ever and outlast failures, instead of ending with all that was saved before now
    // Gains a table that keeps up with the log, which was not measured against repeated runs. Off so that a
    // run ends, with an exit code that says whether the table is complete. Turn it on for a service. See
    // journal/decisions/clients/exporting-once.md and journal/bugs/reading/followers-that-ended.md.
    #[arg(long)]
    follow: bool,
    /// Where it keeps the proofs of handovers, and the progress of a long read among unsigned payments
    /// [default: $XDG_STATE_HOME/tidelog, or ~/.local/state/tidelog]
    #[arg(long, env = "TIDELOG_STATE", value_name = "DIR")]
    state: Option<PathBuf>,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    mirrors: MirrorChoice,
    #[command(flatten)]
    view_keys: ViewKeyChoice,
}

pub async fn run(args: Args) -> Result<()> {
    LocalSet::new().run_until(connect_and_export(args)).await
}

async fn connect_and_export(args: Args) -> Result<()> {
    let Args {
        database,
        table: names,
        topic,
        unsigned,
        from,
        follow,
        state,
        access,
        mirrors,
        view_keys,
    } = args;
    start_log(WARNINGS, false)?;
    topic.iter().try_for_each(|topic| Envelope::check_topic(topic.as_bytes()))?;
    let proofs = state::proofs(state.clone());
    let cluster = access.load_with(proofs.as_ref())?;
    let memos = state::folder(state).map(|folder| folder.join(state::MEMOS));
    let options = Options { failover: access.node.is_none(), memos, proofs, ..Options::default() };
    let options = view_keys.apply([&*access.cluster], options)?;
    let source = Source { cluster: cluster.committee.id(), topic, first: from.map(Slot) };
    let client = &mirrors.client(&access, &cluster, options, &[Right::Read], follow).await?;
    let table = Table { names: &names, source: &source, reader: client };
    let mut export =
        Export { client, table, unsigned, follow, rows: 0, has_opened: false, verdict: None };

    let (mut has_connected, mut reported) = (false, String::new());
    let (patience, mut given_up) = (&Patience::new(), Vec::new());
    let next = loop {
        let (passing, error) = match database.connect().await {
            Ok(mut session) => {
                has_connected = true;
                if !given_up.is_empty() {
                    patience.require_signs_of_work(&session, &given_up).await?;
                }
                let watch = Watch {
                    server: &session.server,
                    database: &database,
                    session: &session.name,
                    table: &names.rows,
                    patience,
                };
                match export.over(&mut session.client, watch).await {
                    Ok(next) => break next,
                    Err(error) => {
                        // A write may have been cut short, so the tables are told in a new session.
                        if let Some(verdict) = export.untold_verdict(&error) {
                            STDERR.line(format_args!("{error}"));
                            export.verdict = Some(verdict);
                            continue;
                        }
                        given_up.extend((!follow).then_some(session.name));
                        let is_awaited = export.awaits_tables(&error);
                        if !is_awaited {
                            reported.clear();
                        }
                        (is_awaited || is_passing(&error), error)
                    }
                }
            }
            // Settings that have worked are not to blame: a password may be being changed, say.
            Err(error) => (has_connected || is_passing(&error), error),
        };
        // A call that it has given up itself may only have needed longer, which it now gets.
        if !(passing && (follow || patience.take_growth())) {
            return Err(database::with_remedy(error));
        }
        if reported != format!("{error:#}") {
            reported = format!("{error:#}");
            STDERR.line(format_args!("waiting for the database: {reported}"));
        }
        sleep(RECONNECT_PAUSE).await;
    };
    let line = if access.json {
        json!({"rows": export.rows, "next": next}).to_string()
    } else {
        format!(
            "exported {} rows; {} holds the log up to before slot {next}",
            export.rows, names.rows
        )
    };
    Ok(writeln!(io::stdout(), "{line}")?)
}

struct Export<'a> {
    client: &'a Client,
    table: Table<'a>,
    unsigned: bool,
    follow: bool,
    /// How many this process knows that it has written.
    rows: u64,
    /// Whether the tables have once been fit for a write.
    has_opened: bool,
    /// Once it has one, all that is left is to tell the tables.
    verdict: Option<Verdict>,
}

impl Export<'_> {
    /// Its verdict on its signers, if that is news. An exporter that waits behind refuted rows
    /// can come to one too, and must not hold it against the rows that follow.
    fn untold_verdict(&self, error: &anyhow::Error) -> Option<Verdict> {
        let misled = match error.downcast_ref() {
            _ if self.verdict.is_some() => return None,
            Some(&Error::Misled(slot)) => Some(slot),
            _ if error.is::<Refuted>() => self.client.last_refuted(),
            _ => None,
        };
        misled.map(Verdict::Misled).or(self.client.signers_lost_at().map(Verdict::SignersLost))
    }

    /// Whether `error` is what a restore looks like: the tables come back first, then their rows, triggers and rights.
    fn awaits_tables(&self, error: &anyhow::Error) -> bool {
        // The class of errors about missing objects and rights, also those that a trigger needs.
        let state = state_of(error);
        let is_of_schema = state.is_some_and(|it| it.code().starts_with("42"));
        // A table can go between any two statements, also after it was seen to exist.
        let is_gone = state == Some(&SqlState::UNDEFINED_TABLE);
        // An exporter that has itself convicted signers may have too few left, so that one ends.
        let is_refuted = error.is::<Refuted>() && self.verdict.is_none();
        error.is::<Unsealed>() || is_refuted || is_gone || self.has_opened && is_of_schema
    }

    /// Exports until the log ends or something fails, and returns the table's position.
    async fn over(
        &mut self,
        connection: &mut tokio_postgres::Client,
        watch: Watch<'_>,
    ) -> Result<Slot> {
        if let Some(verdict @ (Verdict::Misled(slot) | Verdict::SignersLost(slot))) = self.verdict {
            watch.over(self.table.tell(connection, verdict)).await?;
            bail!(
                "signers have lied about slot {slot}, but no row of the table rests on that\n\
                 remedy: export with other --signers, and tell the members which mirrors have lied"
            );
        }
        let (first, position) = watch.over(self.table.open(connection)).await?;
        let from = position.next;
        self.has_opened = true;
        // The client has gone on hearing its signers while the database was away.
        self.client.delivery(&self.select(from)).check()?;
        // A table that has begun before the start of signing goes on across it.
        self.unsigned |= self.table.source.topic.is_none() || first < from;
        if self.follow {
            STDERR.line(format_args!("exporting to {} from slot {from}", self.table.names.rows));
        }
        let mut feed = self.feed(&position);
        loop {
            let start = Instant::now();
            if std::mem::take(&mut feed.has_new_request) {
                // Another exporter may have taken the table further than this read had got.
                let landmark = watch.over(self.table.find_position(connection)).await?.landmark;
                self.client
                    .fork_watch(landmark, self.follow)
                    .check()
                    .await
                    .map_err(access::with_remedy)?;
            }
            let (rows, last) = feed.take();
            let write = self.table.append(connection, &rows, || watch.patience.renew());
            let mut write = pin!(watch.over(write));
            let written = loop {
                tokio::select! {
                    written = &mut write => break written?,
                    gathered = feed.gather(), if feed.wants_more() => gathered?,
                }
            };
            self.rows += written.rows;
            if written.rows > 0 {
                watch.patience.reset();
            }
            // If another exporter is only a little ahead, reading on is cheaper than starting anew,
            // which before the start of signing has to look back for earlier copies of payments.
            let is_near = rows.next <= written.compared_at
                && rows.seen.slots().start <= written.resume
                && written.resume < rows.next.plus(Validity::LONGEST.into());
            feed.rows.seen.forget_before(written.resume);
            if !is_near {
                STDERR
                    .line(format_args!("the table's position has moved to slot {}", written.next));
                feed = self.feed(&written);
            } else if last {
                return Ok(written.next);
            }
            while feed.wants_more() {
                let wait = if feed.rows.next > feed.rows.from { GATHERING } else { IDLE_CHECK };
                tokio::select! {
                    () = sleep_until(start + wait) => break,
                    gathered = feed.gather() => gathered?,
                }
            }
        }
    }

    fn feed(&self, position: &Written) -> Feed {
        Feed::new(self.client, self.select(position.resume), position.next, position.landmark)
    }

    fn select(&self, from: Slot) -> Select {
        let topic = self.table.source.topic.clone().map(Into::into);
        let Self { follow, unsigned, .. } = *self;
        Select { from, topic, follow, current: !follow, unsigned, ..Select::default() }
    }
}
