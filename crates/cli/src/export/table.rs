//! The two tables: NAME has a row for each entry that is readable, and NAME_position one row that says how far those go.
//!
//! **NAME holds exactly the entries of the slots from `first_slot` to before `next_slot`**, but for those that
//! its owner has deleted and those of [other parties](super::parties). Every write keeps this true by itself: in one transaction it locks the position, copies
//! only the rows from there on, and moves it. So a write may be repeated, or be made by another exporter too.

use std::pin::pin;
use std::time::UNIX_EPOCH;

use anyhow::{Result, ensure};
use bytes::{BufMut, BytesMut};
use futures::SinkExt;
use tidelog_client::{Entry, Landmark};
use tidelog_core::{Digest, Slot};
use tidelog_verdict::lines::printable;
use tokio_postgres::types::{IsNull, ToSql, Type};
use tokio_postgres::{Client, Transaction};

use super::frozen::{Copiers, LIFT_LIMIT, LIMIT_WAIT, is_lock_timeout};
use super::names::Names;
use super::parties::Parties;
use super::position::{Position, VERSION, require_tables};
use super::seal::{Catalogue, PASS_GUARDS};

const COLUMN_NAMES: &str =
    "slot, index, key, topics, expiry, data, payer, time, account, not_after, disclosure";
const COLUMNS: [Type; 11] = [
    Type::INT8,
    Type::INT4,
    Type::BYTEA,
    Type::BYTEA_ARRAY,
    Type::INT8,
    Type::BYTEA,
    Type::TEXT,
    Type::TIMESTAMPTZ,
    Type::INT4,
    Type::TIMESTAMPTZ,
    Type::BYTEA,
];
/// What the rows of a binary `COPY` stand between.
const COPY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const COPY_TRAILER: i16 = -1;
/// So much is sent at once. The library's own writer sends 4 KB, which costs both ends more than the rows do.
const PIECE_BYTES: usize = 64 << 10;

/// What a table is a copy of.
pub struct Source {
    pub cluster: Digest,
    pub topic: Option<String>,
    /// Where the table must begin, if the user has said so.
    pub first: Option<Slot>,
}

/// All entries of the slots from `from` to before `next`.
pub struct Rows {
    pub from: Slot,
    pub next: Slot,
    pub entries: Vec<Entry>,
    /// What was proven at the end of those slots.
    pub landmark: Option<Landmark>,
    pub parties: Parties,
}

impl Rows {
    /// No rows, from an exporter that reads with `client`.
    pub fn none(at: Slot, client: &tidelog_client::Client) -> Self {
        let parties = Parties::of(client);
        Self { from: at, next: at, entries: Vec::new(), landmark: None, parties }
    }
}

/// What a write found and did.
pub struct Written {
    /// The table's position afterwards.
    pub next: Slot,
    pub landmark: Option<Landmark>,
    pub rows: u64,
}

pub struct Table<'a> {
    pub names: &'a Names,
    pub source: &'a Source,
    /// What reads the log, and holds the view keys.
    pub reader: &'a tidelog_client::Client,
}

impl Table<'_> {
    /// Fails unless rows can be written. Returns the tables' first slot, and their position.
    pub async fn open(&self, client: &mut Client) -> Result<(Slot, Written)> {
        require_tables(client, self.names).await?;
        let written = self.find_position(client).await?;
        // This writes nothing, but fails without the right to add rows.
        let (rows, values) = (&self.names.rows, ["NULL"; COLUMNS.len()].join(", "));
        client
            .batch_execute(&format!(
                "EXPLAIN INSERT INTO {rows} ({COLUMN_NAMES}) VALUES ({values})"
            ))
            .await?;
        Ok((Position::read(client, self.names, "").await?.first, written))
    }

    /// An empty write.
    pub async fn find_position(&self, client: &mut Client) -> Result<Written> {
        self.append(client, &Rows::none(Slot(0), self.reader), || ()).await
    }

    /// Adds those of `rows` that the table lacks, unless that would leave a gap. It calls `on_progress` as the connection takes them.
    pub async fn append(
        &self,
        client: &mut Client,
        rows: &Rows,
        on_progress: impl Fn(),
    ) -> Result<Written> {
        let mut copiers = Copiers::default();
        // No other failure is ever tried again on one connection. A `COPY` that fails at its start
        // leaves the library out of step with the server.
        loop {
            let transaction = client.transaction().await?;
            transaction.batch_execute(&format!("{LIMIT_WAIT}; {PASS_GUARDS}")).await?;
            match Position::read(&transaction, self.names, "FOR UPDATE").await {
                Err(error) if is_lock_timeout(&error) => {
                    transaction.rollback().await?;
                    copiers.end_frozen(client, &self.names.rows).await;
                }
                position => {
                    let write = self.write(transaction, position?, rows, &on_progress);
                    if let Some(written) = write.await? {
                        return Ok(written);
                    }
                }
            }
        }
    }

    /// Writes behind the `position` that `transaction` has locked. It returns `None`, and has added
    /// no row, if the tables' partitions or triggers have changed. The caller then tries again.
    async fn write(
        &self,
        transaction: Transaction<'_>,
        position: Position,
        rows: &Rows,
        on_progress: impl Fn(),
    ) -> Result<Option<Written>> {
        self.check_source(&position)?;
        transaction.batch_execute(LIFT_LIMIT).await?;
        let catalogue = Catalogue::read(&transaction, self.names).await?;
        let seal = position.seal.as_deref();
        ensure!(
            position.version == VERSION && catalogue.upholds(&transaction, seal).await?,
            position.unsealed(self.names)
        );
        // A write that is undone leaves a new partition no longer empty, so this is committed first.
        if seal != Some(&catalogue.seal())
            || position.triggers.as_ref() != Some(&catalogue.triggers)
        {
            if !catalogue.guard_new_partitions(&transaction, self.names, seal).await? {
                catalogue.store(&transaction, self.names).await?;
            }
            transaction.commit().await?;
            return Ok(None);
        }
        let Position { next, landmark, parties, .. } = position;
        let parties = parties.joined(&rows.parties, self.names)?;
        if !(rows.from..rows.next).contains(&next) {
            return Ok(Some(Written { next, landmark, rows: 0 }));
        }
        let new = &rows.entries[rows.entries.partition_point(|it| it.position.slot < next)..];
        let mut copied = 0;
        if !new.is_empty() {
            copied = self.copy(&transaction, new, on_progress).await?;
            // Only the `COPY` has locked the table of rows, which can have been replaced until then.
            if Catalogue::read(&transaction, self.names).await? != catalogue {
                transaction.rollback().await?;
                return Ok(None);
            }
        }
        let update = format!(
            "UPDATE {} SET next_slot = $1, landmark = $2, parties = $3, parties_left_out = $4,
                 moved_at = now()",
            self.names.position
        );
        let (end, landmark) = (i64::try_from(rows.next.0)?, rows.landmark.or(landmark));
        let text = landmark.as_ref().map(serde_json::to_string).transpose()?;
        let [held, left_out] = [parties.held, parties.left_out].map(Vec::from_iter);
        let values = [
            (&end as _, Type::INT8),
            (&text as _, Type::TEXT),
            (&held as _, Type::TEXT_ARRAY),
            (&left_out as _, Type::TEXT_ARRAY),
        ];
        transaction.execute_typed(&update, &values).await?;
        transaction.commit().await?;
        Ok(Some(Written { next: rows.next, landmark, rows: copied }))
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
            let [time, not_after] =
                [entry.time, entry.not_after()].map(|it| Some(UNIX_EPOCH + it?.unix_time()));
            let account = entry.account().map(|it| i32::from(it.0));
            let (data, disclosure) = (&entry.data()[..], entry.disclosure());
            let disclosure = disclosure.as_ref().map(|it| &it.0[..]);
            put_row(
                &mut piece,
                [
                    &slot,
                    &index,
                    &key,
                    &topics,
                    &expiry,
                    &data,
                    &payer,
                    &time,
                    &account,
                    &not_after,
                    &disclosure,
                ],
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

    /// It is checked at each write, since the tables may have been replaced meanwhile.
    fn check_source(&self, position: &Position) -> Result<()> {
        let (rows, source) = (&self.names.rows, self.source);
        let (cluster, topic, first) =
            (position.cluster.as_str(), position.topic.as_deref(), position.first);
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
        ensure!(
            source.first.is_none_or(|it| it == first),
            "the table {rows} begins at slot {first}\n\
             remedy: leave --from out, or name another table with --table"
        );
        Ok(())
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
