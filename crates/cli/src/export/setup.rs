//! `tidelog export-tables`: the only way in which tables come to be sealed.
//!
//! An empty database may be new, or about to be restored. Unsealed tables may be whole, or half
//! loaded. Only an operator knows, so each step here is run by one, once, and is one transaction.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Result, anyhow, bail, ensure};
use tidelog_core::{Cluster, Envelope, Slot};
use tidelog_verdict::lines::printable;
use tokio::task::LocalSet;
use tokio_postgres::Transaction;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::Type;

use super::database::{self, Database, state_of};
use super::flaws::{Flaw, require_firing_role};
use super::memory::Memory;
use super::names::Names;
use super::position::{Evidence, Position, Refuted, VERSION, require_tables};
use super::seal::{self, Catalogue, PASS_GUARDS};
use crate::access::DEFAULT_CLUSTER_FILE;

/// The columns that each table has gained since version 1, with the version that has added them.
const ADDED_TO_ROWS: &[(i32, &str)] = &[
    (2, "payer text"),
    (3, "time timestamptz"),
    (6, "account integer"),
    (6, "not_after timestamptz"),
    (7, "disclosure bytea"),
];
const ADDED_TO_POSITION: &[(i32, &str)] = &[
    (2, "version integer NOT NULL DEFAULT 1"),
    (4, "landmark text"),
    (5, "seal text"),
    (5, "triggers text[]"),
    (7, "parties text[]"),
    (7, "parties_left_out text[]"),
];

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create the two tables for a first export. Run it by hand, and never before each start
    Create(Create),
    /// Let the export go on in tables that were restored or replaced, or are an earlier release's
    Adopt(Adopt),
}

#[derive(clap::Args)]
struct Target {
    #[command(flatten)]
    database: Database,
    /// The table for the rows, beside which is NAME_position
    #[arg(long, default_value = "tidelog", value_name = "[SCHEMA.]NAME")]
    table: Names,
}

#[derive(clap::Args)]
pub struct Create {
    #[command(flatten)]
    target: Target,
    /// The file of the cluster whose log they will hold
    #[arg(long, env = "TIDELOG_CLUSTER", default_value = DEFAULT_CLUSTER_FILE, value_name = "FILE")]
    cluster: PathBuf,
    /// Let the tables hold only the payments with this topic
    #[arg(long)]
    topic: Option<String>,
    /// The slot at which the tables begin
    #[arg(long, default_value_t = 0, value_name = "SLOT")]
    from: u64,
}

#[derive(clap::Args)]
pub struct Adopt {
    #[command(flatten)]
    target: Target,
    /// The first slot that your books lack. The export goes on from there
    #[arg(long, value_name = "SLOT")]
    next_slot: u64,
    /// Go on although this trigger, which the tables have had, is gone. It can be repeated
    #[arg(long, value_name = "NAME")]
    without_trigger: Vec<String>,
    /// All triggers are back, although tables of 0.3.0 or earlier have lost a primary key
    #[arg(long)]
    triggers_checked: bool,
}

pub async fn run(command: Command) -> Result<()> {
    let step = async {
        match &command {
            Command::Create(create) => {
                let Create { target, cluster, topic, .. } = create;
                topic.iter().try_for_each(|topic| Envelope::check_topic(topic.as_bytes()))?;
                let cluster = Cluster::load(cluster)?;
                target.seal_after(async |it| create.apply(it, &cluster).await).await
            }
            Command::Adopt(adopt) => {
                adopt.target.seal_after(async |it| adopt.apply(it).await).await
            }
        }
    };
    let line = LocalSet::new().run_until(step).await.map_err(database::with_remedy)?;
    Ok(writeln!(io::stdout(), "{line}")?)
}

impl Target {
    /// Takes `step`, which returns the next slot and its evidence, and seals the tables. Returns
    /// what to tell the user.
    async fn seal_after(
        &self,
        step: impl AsyncFnOnce(&Transaction<'_>) -> Result<(Slot, Evidence)>,
    ) -> Result<String> {
        let mut session = self.database.connect().await?;
        let transaction = session.client.transaction().await?;
        transaction.batch_execute(PASS_GUARDS).await?;
        let (next, evidence) = step(&transaction).await?;
        seal::guard(&transaction, &self.table).await?;
        // This comes after every `ALTER`, which an owner's deferred trigger would otherwise forbid.
        let position = &self.table.position;
        let update = format!("UPDATE {position} SET version = {VERSION}, next_slot = {next}");
        transaction.batch_execute(&update).await?;
        evidence.store(&transaction, &self.table).await?;
        let catalogue = Catalogue::read(&transaction, &self.table).await?;
        require_firing_role(&transaction).await?;
        if let Some(flaw) = Flaw::find(&transaction, &catalogue, &self.table).await? {
            bail!(flaw.refusal);
        }
        let seal = Memory::new(&transaction, &catalogue, evidence.books).await?.seal(&catalogue)?;
        catalogue.store(&transaction, &self.table, &seal).await?;
        transaction.commit().await?;
        let triggers = list(&catalogue.triggers);
        Ok(format!(
            "{} is ready for an export from slot {next}; your triggers on it: {triggers}",
            self.table.rows
        ))
    }
}

impl Create {
    async fn apply(
        &self,
        transaction: &Transaction<'_>,
        cluster: &Cluster,
    ) -> Result<(Slot, Evidence)> {
        let Names { rows, position, .. } = &self.target.table;
        let first_version = format!(
            "CREATE TABLE {rows} (
                 slot bigint, index integer, key bytea, topics bytea[], expiry bigint,
                 data bytea NOT NULL, PRIMARY KEY (slot, index));
             CREATE TABLE {position} (
                 cluster text PRIMARY KEY, topic text, first_slot bigint NOT NULL,
                 next_slot bigint NOT NULL, moved_at timestamptz NOT NULL)"
        );
        transaction.batch_execute(&first_version).await.map_err(|error| {
            explain(error, &SqlState::DUPLICATE_TABLE, || {
                format!(
                    "the table {rows} or {position} exists already\n\
                     remedy: go on with `tidelog export`, or name another with --table"
                )
            })
        })?;
        let insert = format!("INSERT INTO {position} VALUES ($1, $2, $3, $3, now())");
        let (cluster, first) = (cluster.committee.id().to_string(), i64::try_from(self.from)?);
        transaction.execute(&insert, &[&cluster, &self.topic, &first]).await?;
        add_columns(transaction, &self.target.table, 1).await?;
        Ok((Slot(self.from), Evidence::default()))
    }
}

impl Adopt {
    async fn apply(&self, transaction: &Transaction<'_>) -> Result<(Slot, Evidence)> {
        let (names, next) = (&self.target.table, Slot(self.next_slot));
        let Names { rows, position, .. } = names;
        require_tables(transaction, names).await?;
        // This waits for every load that is under way. A later one meets the new guards.
        transaction.batch_execute(&format!("LOCK TABLE {position}, {rows}")).await?;
        let found = Position::read(transaction, names, "").await?;
        let catalogue = Catalogue::read(transaction, names).await?;
        // This comes first, since a foreign table takes no guard, and may seem to be sealed.
        if let Some(Flaw { breaks_seal: true, refusal }) =
            Flaw::find(transaction, &catalogue, names).await?
        {
            bail!(refusal);
        }
        // Repeated later with the same slot, the command would have deleted rows booked again.
        let seal = found.seal.as_deref();
        ensure!(
            found.version < VERSION
                || !catalogue.upholds(transaction, seal).await?
                || Memory::review(transaction, &catalogue, seal, names).await?.1.is_some(),
            "the table {rows} is sealed, and its export goes on from slot {}\n\
             remedy: none is needed. To move the position, first run: UPDATE {position} SET seal = NULL",
            found.next
        );

        if let Some(slot) = found.evidence.refuted_from.filter(|it| *it < next) {
            bail!(Refuted::new(names, slot));
        }

        // With no list to go by, the keys tell: a restore that has left them out has left out the
        // triggers.
        ensure!(
            found.triggers.is_some()
                || self.triggers_checked
                || has_keys(transaction, names).await?,
            "the table {rows} or {position} has lost its primary key, so its triggers may be missing \
             too. Its release did not list them, and it now has these: {}\n\
             remedy: finish the restore, and note that `pg_restore -t` brings back no trigger; \
             `pg_restore --list` names those of the dump. Once all are back, add --triggers-checked",
            list(&catalogue.triggers)
        );
        let mut missing = found.triggers.unwrap_or_default();
        missing.retain(|it| !catalogue.triggers.contains(it) && !self.without_trigger.contains(it));
        ensure!(
            missing.is_empty(),
            "the table {rows} still lacks the trigger {}\n\
             remedy: finish the restore, and note that `pg_restore -t` brings back no trigger; \
             only to go on without, name each with --without-trigger",
            list(&missing)
        );
        ensure!(
            next >= found.first,
            "the table {rows} begins at slot {}\nremedy: give that or a later --next-slot",
            found.first
        );
        let slot = i64::try_from(next.0)?;
        let select = format!("SELECT max(slot) FROM {rows} WHERE slot >= $1");
        let last = transaction.query_typed_one(&select, &[(&slot, Type::INT8)]).await?;
        if let Some(last) = last.try_get::<_, Option<i64>>(0)? {
            bail!(
                "the table {rows} has rows of slot {last}, which would be exported again\n\
                 remedy: give a later --next-slot, or delete the rows that your books lack"
            );
        }

        add_columns(transaction, names, found.version).await?;
        let unsettled = found.evidence.unsettled.filter(|it| it.from < next);
        // Nothing says which trigger has written which table, so the next rows must show that anew.
        let books = if self.without_trigger.is_empty() { found.evidence.books } else { Vec::new() };
        Ok((next, Evidence { unsettled, refuted_from: None, books, ..found.evidence }))
    }
}

async fn has_keys(transaction: &Transaction<'_>, names: &Names) -> Result<bool> {
    let select = "SELECT count(*) = 2 FROM pg_index
        WHERE indrelid IN ($1::regclass, $2::regclass) AND indisprimary";
    let tables = [(&names.rows as _, Type::TEXT), (&names.position as _, Type::TEXT)];
    Ok(transaction.query_typed_one(select, &tables).await?.try_get(0)?)
}

/// Gives tables of this `version` the present columns, and rewrites no row.
async fn add_columns(transaction: &Transaction<'_>, names: &Names, version: i32) -> Result<()> {
    let Names { rows, position, .. } = names;
    for (table, columns) in [(rows, ADDED_TO_ROWS), (position, ADDED_TO_POSITION)] {
        // An earlier release's row can have been loaded into this release's table, and either
        // table can have been restored alone. Any other column with one of these names is the owner's.
        let known = if seal::has_guard(transaction, table).await? { VERSION } else { version };
        for (since, column) in columns {
            let unless_there = if *since <= known { "IF NOT EXISTS" } else { "" };
            let alter = format!("ALTER TABLE {table} ADD {unless_there} {column}");
            transaction.batch_execute(&alter).await.map_err(|error| {
                explain(error, &SqlState::DUPLICATE_COLUMN, || {
                    format!(
                        "the table {table} needs the new column `{column}`\n\
                         remedy: rename your own column of that name, and run this again"
                    )
                })
            })?;
        }
    }
    Ok(())
}

/// Puts `message` in the place of an error with this `state`.
fn explain(
    error: tokio_postgres::Error,
    state: &SqlState,
    message: impl FnOnce() -> String,
) -> anyhow::Error {
    let error = error.into();
    if state_of(&error) == Some(state) { anyhow!(message()) } else { error }
}

fn list(triggers: &[String]) -> String {
    match triggers {
        [] => "none".into(),
        _ => printable(triggers.join(", ").as_bytes()).to_string(),
    }
}
