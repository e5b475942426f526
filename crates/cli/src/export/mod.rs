//! `tidelog export`: copies the verified log into PostgreSQL, with each payment once and with its payer.
//!
//! The exporter needs nothing of its own. It takes its position from the database each time that it
//! connects, and every write is safe by itself (see [`table`]), so it may die at any moment. While one
//! write is under way it gathers the next. It writes only under a [`seal`], which only [`setup`] makes.
//! `docs/export.md` is the user's guide.

mod address;
mod copy;
mod database;
mod flaws;
mod frozen;
mod hosts;
mod names;
mod parties;
mod position;
mod seal;
pub mod setup;
mod table;
mod tls;
mod watch;

use std::io::{self, Write};
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::json;
use tidelog_client::{Client, Entries, EntryReader, Error, ForkWatch, Options, Right, Select};
use tidelog_core::{Envelope, Slot, Validity};
use tidelog_daemon::log::STDERR;
use tokio::sync::mpsc;
use tokio::task::{JoinSet, LocalSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_postgres::error::SqlState;

use crate::access::{self, Access};
use crate::daemon::{WARNINGS, start_log};
use crate::mirror_choice::MirrorChoice;
use crate::state;
use crate::view_key_choice::ViewKeyChoice;
use database::{Database, is_passing, state_of};
use names::Names;
use position::Unsealed;
use table::{Rows, Source, Table, Written};
use watch::{Patience, Watch};

/// A write gathers for this long, so that a busy log costs ten commits a second and not hundreds.
const GATHERING: Duration = Duration::from_millis(100);
/// It stops gathering at this size. With the write under way, that bounds the memory.
const WRITE_BYTES: usize = 16 << 20;
/// With nothing to write, the position is still looked at this often: a failover may have moved it back.
const IDLE_CHECK: Duration = Duration::from_secs(2);
/// With nothing to read, the last slot is proven again this often.
const FORK_CHECK: Duration = Duration::from_secs(10);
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
    let mut export = Export { client, table, unsigned, follow, rows: 0, has_opened: false };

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
}

impl Export<'_> {
    /// Whether `error` is what a restore looks like: the tables come back first, then their rows, triggers and rights.
    fn awaits_tables(&self, error: &anyhow::Error) -> bool {
        // The class of errors about missing objects and rights, also those that a trigger needs.
        let state = state_of(error);
        let is_of_schema = state.is_some_and(|it| it.code().starts_with("42"));
        // A table can go between any two statements, also after it was seen to exist.
        let is_gone = state == Some(&SqlState::UNDEFINED_TABLE);
        error.is::<Unsealed>() || is_gone || self.has_opened && is_of_schema
    }

    /// Exports until the log ends or something fails, and returns the table's position.
    async fn over(
        &mut self,
        connection: &mut tokio_postgres::Client,
        watch: Watch<'_>,
    ) -> Result<Slot> {
        let (first, position) = watch.over(self.table.open(connection)).await?;
        let from = position.next;
        self.has_opened = true;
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
            let near = rows.next..rows.next.plus(Validity::LONGEST.into());
            if !near.contains(&written.next) {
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
        let from = position.next;
        let topic = self.table.source.topic.clone().map(Into::into);
        let Self { follow, unsigned, .. } = *self;
        let select =
            Select { from, topic, follow, current: !follow, unsigned, ..Select::default() };
        let mut forks = self.client.fork_watch(position.landmark, follow);
        let mut reader = self.client.entries(select).needing_view_keys();
        let (sender, pages) = mpsc::channel(1);
        let _reader = JoinSet::from_iter([async move {
            while let Ok(room) = sender.reserve().await {
                room.send(next_page(&mut reader, &mut forks).await);
            }
        }]);
        Feed {
            pages,
            _reader,
            rows: Rows::none(from, self.client),
            client: self.client.clone(),
            bytes: 0,
            has_new_request: false,
            ended: false,
        }
    }
}

/// A page and whether another request has brought it than the one before, or `None` at the end of the read.
type NextPage = Result<Option<(Entries, bool)>, Error>;

async fn next_page(reader: &mut EntryReader, forks: &mut ForkWatch) -> NextPage {
    loop {
        match timeout(FORK_CHECK, reader.next()).await {
            Ok(Some(page)) => {
                let page = page?;
                return forks.admit(&page).await.map(|is_new_request| Some((page, is_new_request)));
            }
            Ok(None) => return Ok(None),
            Err(_) => forks.check().await?,
        }
    }
}

/// A read, and what it has brought since the last write began.
struct Feed {
    pages: mpsc::Receiver<NextPage>,
    /// It verifies pages on another thread, so that the database never waits for that. Dropping it ends the read.
    _reader: JoinSet<()>,
    client: Client,
    rows: Rows,
    bytes: usize,
    has_new_request: bool,
    ended: bool,
}

impl Feed {
    fn wants_more(&self) -> bool {
        !self.ended && self.bytes < WRITE_BYTES
    }

    async fn gather(&mut self) -> Result<()> {
        let page = self.pages.recv().await.context("the reader has stopped")?;
        let Some((page, is_new_request)) = page.map_err(access::with_remedy)? else {
            self.ended = true;
            return Ok(());
        };
        self.bytes +=
            page.entries.iter().map(|it| size_of_val(it) + it.transaction.len()).sum::<usize>();
        self.rows.entries.extend(page.entries);
        self.rows.parties.pass_over(&self.client, &page.unreadable);
        (self.rows.next, self.rows.landmark) = (page.next, page.landmark.or(self.rows.landmark));
        self.has_new_request |= is_new_request;
        Ok(())
    }

    /// What has been gathered, and whether that is the end.
    fn take(&mut self) -> (Rows, bool) {
        let empty = Rows::none(self.rows.next, &self.client);
        self.bytes = 0;
        (std::mem::replace(&mut self.rows, empty), self.ended)
    }
}
