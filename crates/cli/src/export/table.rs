//! The two tables: NAME has a row for each entry, and NAME_position one row that says how far those go.
//!
//! **NAME holds exactly the entries of the slots from `first_slot` to before `next_slot`**, but for those that
//! its owner has deleted. Every write keeps this true by itself: in one transaction it locks the position, copies
//! only the rows from there on, and moves it. So a write may be repeated, or be made by another exporter too.

use std::cell::RefCell;
use std::fmt;
use std::pin::pin;
use std::str::FromStr;
use std::time::UNIX_EPOCH;

use anyhow::{Result, anyhow, bail, ensure};
use bytes::{BufMut, BytesMut};
use futures::SinkExt;
use tidelog_client::{Entry, Landmark};
use tidelog_core::{Digest, Slot};
use tokio_postgres::error::SqlState;
use tokio_postgres::types::{IsNull, ToSql, Type};
use tokio_postgres::{Client, GenericClient, Transaction};

use super::frozen::{Copiers, LIFT_LIMIT, LIMIT_WAIT, is_lock_timeout};
use super::restores;
use crate::read::printable;

const SUFFIX: &str = "_position";
/// PostgreSQL cuts a longer name short, without an error.
const MAX_NAME_BYTES: usize = 63;
/// The advisory lock under which tables are created: "tidelog" in ASCII.
const CREATION_LOCK: i64 = 0x74_69_64_65_6c_6f_67;
/// That of the tables' columns. Version 1 names none, 2 has added `payer`, 3 `time`, 4 `landmark`, and 5 `seal` and `triggers`.
const VERSION: i32 = 5;
const COLUMN_NAMES: &str = "slot, index, key, topics, expiry, data, payer, time";
const COLUMNS: [Type; 8] = [
    Type::INT8,
    Type::INT4,
    Type::BYTEA,
    Type::BYTEA_ARRAY,
    Type::INT8,
    Type::BYTEA,
    Type::TEXT,
    Type::TIMESTAMPTZ,
];
/// What the rows of a binary `COPY` stand between.
const COPY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const COPY_TRAILER: i16 = -1;
/// So much is sent at once. The library's own writer sends 4 KB, which costs both ends more than the rows do.
const PIECE_BYTES: usize = 64 << 10;

/// The names of the two tables, quoted for SQL.
#[derive(Clone)]
pub struct Names {
    pub rows: String,
    pub position: String,
}

impl FromStr for Names {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let most = MAX_NAME_BYTES - SUFFIX.len();
        let plain = |part: &str| {
            (1..=most).contains(&part.len())
                && part.bytes().all(|it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        };
        if !name.splitn(2, '.').all(plain) {
            return Err(format!(
                "write NAME or SCHEMA.NAME, each with up to {most} of a-z, 0-9 and _"
            ));
        }
        let name = name.replace('.', "\".\"");
        Ok(Self { rows: format!("\"{name}\""), position: format!("\"{name}{SUFFIX}\"") })
    }
}

/// What a table is a copy of.
pub struct Source {
    pub cluster: Digest,
    pub topic: Option<String>,
    /// If it is left open, a new table begins at slot 0, and an old one where it did.
    pub first: Option<Slot>,
}

/// All entries of the slots from `from` to before `next`.
pub struct Rows {
    pub from: Slot,
    pub next: Slot,
    pub entries: Vec<Entry>,
    /// What was proven at the end of those slots.
    pub landmark: Option<Landmark>,
}

impl Rows {
    pub fn none(at: Slot) -> Self {
        Self { from: at, next: at, entries: Vec::new(), landmark: None }
    }
}

/// What a write found and did.
pub struct Written {
    /// The table's position afterwards.
    pub next: Slot,
    pub landmark: Option<Landmark>,
    pub rows: u64,
}

/// The one row of NAME_position.
struct Position {
    first: Slot,
    next: Slot,
    landmark: Option<Landmark>,
    version: i32,
}

/// A table or the position is missing.
#[derive(Debug)]
pub struct Incomplete(String);

impl fmt::Display for Incomplete {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&self.0)
    }
}

pub struct Table<'a> {
    pub names: &'a Names,
    pub source: &'a Source,
    /// See [`restores::check`].
    pub triggers: RefCell<Vec<String>>,
}

impl Table<'_> {
    /// Creates the tables if neither exists and this process `is_new` to them, or migrates those of an earlier release.
    /// Returns their first slot, and their position.
    pub async fn open(&self, client: &mut Client, is_new: bool) -> Result<(Slot, Written)> {
        let Names { rows, position } = self.names;
        let transaction = client.transaction().await?;
        transaction.execute("SELECT pg_advisory_xact_lock($1)", &[&CREATION_LOCK]).await?;
        let exist = "SELECT to_regclass($1) IS NOT NULL, to_regclass($2) IS NOT NULL";
        let exist = transaction.query_one(exist, &[rows, position]).await?;
        match (exist.try_get(0)?, exist.try_get(1)?) {
            (true, true) => {}
            (false, false) if is_new => {
                if let Some(doubt) = restores::connected(&transaction, &["pg_restore"]).await? {
                    bail!(
                        "a restore may be about to bring {rows}, so it is not created: {doubt}\n\
                         remedy: run this again once no restore runs, with a role that may read pg_stat_activity"
                    );
                }
                self.create(&transaction).await?;
            }
            (false, false) => bail!(Incomplete(format!(
                "the tables {rows} and {position} have gone\n\
                 remedy: restore them, or restart the exporter to export everything again"
            ))),
            (true, false) => bail!(Incomplete(format!(
                "the table {rows} exists, but {position} does not, so it is unknown what it holds\n\
                 remedy: name another with --table, or drop it"
            ))),
            (false, true) => bail!(Incomplete(format!(
                "the table {rows} is gone, but {position} is still there\n\
                 remedy: restore both from the same backup, or drop that too to export everything again"
            ))),
        }
        // Waiting for another exporter's write must not hold up those of other tables.
        transaction.commit().await?;
        let first = self.migrate(client).await?;
        // This writes nothing, but fails without the right to add rows.
        let values = ["NULL"; COLUMNS.len()].join(", ");
        client
            .batch_execute(&format!(
                "EXPLAIN INSERT INTO {rows} ({COLUMN_NAMES}) VALUES ({values})"
            ))
            .await?;
        if is_new {
            restores::adopt(client, self.names).await?;
        }
        Ok((first, self.find_position(client).await?))
    }

    /// An empty write, which changes nothing but the seal.
    pub async fn find_position(&self, client: &mut Client) -> Result<Written> {
        self.append(client, &Rows::none(Slot(0)), || ()).await
    }

    /// Adds the columns that the table of an earlier release lacks, and returns the first slot. The rows stay as
    /// they are, since a release without a column could read no entry that has a value for it.
    ///
    /// `version` tells which columns are there. Any other `payer` or `time` is the table's owner's own.
    async fn migrate(&self, client: &mut Client) -> Result<Slot> {
        let Names { rows, position } = self.names;
        let found = self.position(client, "").await?;
        if found.version >= VERSION {
            return Ok(found.first);
        }
        let transaction = client.transaction().await?;
        transaction.batch_execute(&format!("LOCK TABLE {position}")).await?;
        // Another exporter may have been first.
        let version = self.position(&transaction, "").await?.version;
        if version < VERSION {
            let alter = match version {
                ..=1 => format!(
                    "ALTER TABLE {position} ADD version integer NOT NULL DEFAULT {VERSION}; \
                     ALTER TABLE {rows} ADD payer text, ADD time timestamptz"
                ),
                2 => format!(
                    "UPDATE {position} SET version = {VERSION}; ALTER TABLE {rows} ADD time timestamptz"
                ),
                _ => format!("UPDATE {position} SET version = {VERSION}"),
            };
            // This release's tables have them all, even if an earlier one's rows were restored into them.
            let has_all = "SELECT count(*) = 3 FROM pg_attribute
                WHERE attrelid = $1::regclass AND attname IN ('landmark', 'seal', 'triggers')";
            let has_all = transaction.query_typed_one(has_all, &[(position, Type::TEXT)]).await?;
            let alter = if has_all.try_get(0)? {
                alter
            } else {
                let landmark = if version < 4 { "ADD landmark text, " } else { "" };
                format!(
                    "ALTER TABLE {position} {landmark}ADD seal text, ADD triggers text[]; {alter}"
                )
            };
            transaction.batch_execute(&alter).await.map_err(|error| {
                let remedy = match error.code() {
                    Some(&SqlState::INSUFFICIENT_PRIVILEGE) => {
                        format!("have its owner run: {alter}")
                    }
                    Some(&SqlState::DUPLICATE_COLUMN) => {
                        "rename your own column `payer`, `time`, `version`, `landmark`, `seal` or `triggers`, and run this again"
                            .into()
                    }
                    _ => return error.into(),
                };
                anyhow!("{rows} is an earlier release's, and needs new columns\nremedy: {remedy}")
            })?;
        }
        transaction.commit().await?;
        Ok(found.first)
    }

    async fn create(&self, transaction: &Transaction<'_>) -> Result<()> {
        let (Names { rows, position }, Source { cluster, topic, first }) =
            (self.names, self.source);
        let tables = format!(
            "CREATE TABLE {rows} (
                 slot bigint, index integer, key bytea, topics bytea[], expiry bigint, data bytea NOT NULL,
                 payer text, time timestamptz, PRIMARY KEY (slot, index));
             CREATE TABLE {position} (
                 cluster text PRIMARY KEY, topic text, first_slot bigint NOT NULL, next_slot bigint NOT NULL,
                 moved_at timestamptz NOT NULL, version integer NOT NULL DEFAULT {VERSION}, landmark text,
                 seal text, triggers text[])"
        );
        transaction.batch_execute(&tables).await?;
        let first = i64::try_from(first.unwrap_or_default().0)?;
        let insert = format!("INSERT INTO {position} VALUES ($1, $2, $3, $3, now())");
        transaction.execute(&insert, &[&cluster.to_string(), topic, &first]).await?;
        Ok(())
    }

    /// Adds those of `rows` that the table lacks, unless that would leave a gap. It calls `on_progress` as the connection takes them.
    pub async fn append(
        &self,
        client: &mut Client,
        rows: &Rows,
        on_progress: impl Fn(),
    ) -> Result<Written> {
        let mut copiers = Copiers::default();
        // Only this is ever tried again on one connection. A `COPY` that fails at its start leaves the
        // library out of step with the server.
        let (transaction, Position { next, landmark, version, .. }) = loop {
            let transaction = client.transaction().await?;
            transaction.batch_execute(LIMIT_WAIT).await?;
            match self.position(&transaction, "FOR UPDATE").await {
                Err(error) if is_lock_timeout(&error) => transaction.rollback().await?,
                found => break (transaction, found?),
            }
            copiers.end_frozen(client, &self.names.rows).await;
        };
        // The next opening migrates them.
        ensure!(version >= VERSION, Incomplete("an earlier release's tables are back".into()));
        let seal = restores::check(&transaction, self.names, &self.triggers).await?;
        let (suffix, triggers) =
            ((&seal.suffix as _, Type::TEXT), (&seal.triggers as _, Type::TEXT_ARRAY));
        let reseal = format!(
            "UPDATE {} SET seal = txid_current() || $1, triggers = $2",
            self.names.position
        );
        if !(rows.from..rows.next).contains(&next) {
            if !seal.is_current {
                transaction.execute_typed(&reseal, &[suffix, triggers]).await?;
                transaction.commit().await?;
            }
            return Ok(Written { next, landmark, rows: 0 });
        }
        transaction.batch_execute(LIFT_LIMIT).await?;
        let new = &rows.entries[rows.entries.partition_point(|it| it.position.slot < next)..];
        let copied =
            if new.is_empty() { 0 } else { self.copy(&transaction, new, on_progress).await? };
        let update = format!("{reseal}, next_slot = $3, landmark = $4, moved_at = now()");
        let (end, landmark) = (i64::try_from(rows.next.0)?, rows.landmark.or(landmark));
        let text = landmark.as_ref().map(serde_json::to_string).transpose()?;
        transaction
            .execute_typed(&update, &[suffix, triggers, (&end, Type::INT8), (&text, Type::TEXT)])
            .await?;
        transaction.commit().await?;
        Ok(Written { next: rows.next, landmark, rows: copied })
    }

    async fn copy(
        &self,
        transaction: &Transaction<'_>,
        entries: &[Entry],
        on_progress: impl Fn(),
    ) -> Result<u64> {
        let rows = &self.names.rows;
        let copy = format!("COPY {rows} ({COLUMN_NAMES}) FROM STDIN BINARY");
        let (mut sink, mut piece) =
            (pin!(transaction.copy_in(&copy).await?), BytesMut::from(COPY_HEADER));
        for entry in entries {
            let (slot, index) =
                (i64::try_from(entry.position.slot.0)?, i32::try_from(entry.position.index)?);
            let (payer, key) = (entry.payer(), entry.key());
            let topics = key.map(|_| entry.topics());
            // That of a payment which counts is near its slot.
            let expiry = entry
                .unsigned_payment()
                .map(|it| i64::try_from(it.validity().expiry.0))
                .transpose()?;
            let time = entry.time.map(|it| UNIX_EPOCH + it.unix_time());
            put_row(
                &mut piece,
                [&slot, &index, &key, &topics, &expiry, &&entry.data()[..], &payer, &time],
            )?;
            if piece.len() >= PIECE_BYTES {
                sink.send(piece.split()).await?;
                on_progress();
            }
        }
        piece.put_i16(COPY_TRAILER);
        sink.send(piece).await?;
        on_progress();
        Ok(sink.finish().await?)
    }

    /// The position, read with the clause `lock`. The source is checked each time, since the table may have been replaced meanwhile.
    async fn position(&self, client: &impl GenericClient, lock: &str) -> Result<Position> {
        let (Names { rows, position }, source) = (self.names, self.source);
        let select = format!("SELECT * FROM {position} {lock}");
        let [row] = &client.query_typed(&select, &[]).await?[..] else {
            bail!(Incomplete(format!(
                "{position} must have exactly one row\nremedy: restore it and {rows} from the same backup, or drop both"
            )));
        };
        let slot = |column: &str| anyhow::Ok(Slot(row.try_get::<_, i64>(column)?.try_into()?));
        let (cluster, topic): (&str, Option<&str>) =
            (row.try_get("cluster")?, row.try_get("topic")?);
        ensure!(
            cluster == source.cluster.to_string(),
            "the table {rows} is a copy of another cluster, whose fingerprint is {cluster}\n\
             remedy: name that cluster's file with --cluster, or another table with --table"
        );
        ensure!(
            topic == source.topic.as_deref(),
            "the table {rows} holds {}\nremedy: ask for the same, or name another table with --table",
            topic.map_or("the whole log".into(), |it| format!(
                "only the topic {}",
                printable(it.as_bytes())
            ))
        );
        let first = slot("first_slot")?;
        ensure!(
            source.first.is_none_or(|it| it == first),
            "the table {rows} begins at slot {first}\n\
             remedy: leave --from out, or name another table with --table"
        );
        let has_version = row.columns().iter().any(|it| it.name() == "version");
        let version = if has_version { row.try_get("version")? } else { 1 };
        let landmark: Option<&str> = if version >= 4 { row.try_get("landmark")? } else { None };
        let landmark = landmark.map(serde_json::from_str).transpose()?;
        Ok(Position { first, next: slot("next_slot")?, landmark, version })
    }
}

/// Adds a row in the format of a binary `COPY`.
fn put_row(piece: &mut BytesMut, values: [&dyn ToSql; COLUMNS.len()]) -> Result<()> {
    const NULL: i32 = -1;
    piece.put_i16(COLUMNS.len() as i16);
    for (value, column) in values.into_iter().zip(&COLUMNS) {
        piece.put_i32(NULL);
        let start = piece.len();
        if let IsNull::No =
            value.to_sql_checked(column, piece).map_err(anyhow::Error::from_boxed)?
        {
            let length = i32::try_from(piece.len() - start)?.to_be_bytes();
            piece[start - length.len()..start].copy_from_slice(&length);
        }
    }
    Ok(())
}
