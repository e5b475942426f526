//! Connects to the database, and makes sure that it holds the outbox that is meant.

use std::io;
use std::time::Duration;

use anyhow::anyhow;
use tidelog_core::{Digest, Slot, codec};
use tidelog_database::Database;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::Error;
use crate::outbox::identity::Identity;

const FORMAT: i32 = 1;
/// How long a statement may take before the database counts as away. An HTTP request waits longer.
const PATIENCE: Duration = Duration::from_secs(10);

/// A commit must wait for the standby, whatever the defaults of the user are. Tables that were nearly empty
/// when a statement was planned must still be read by their indexes once they are large. And while commits
/// hang, each attempt to connect must give up by itself, or they would use up the server's connections.
const SETTINGS: &str = "
    SELECT set_config('synchronous_commit', 'on', false) WHERE current_setting('synchronous_commit') <> 'remote_apply';
    SET enable_seqscan = off; SET enable_bitmapscan = off; SET jit = off; SET lock_timeout = '5s'";

/// What the database says of its outbox.
#[derive(Clone, Copy)]
pub struct Label {
    pub identity: Identity,
    /// The last slot that it knows the log to have.
    pub slot: Slot,
}

/// The result of `statement`, if that comes in time.
pub async fn in_time<T>(
    statement: impl Future<Output = Result<T, tokio_postgres::Error>>,
) -> Result<T, Error> {
    let late = "it does not answer, or its commits wait for a synchronous standby that is away";
    match tokio::time::timeout(PATIENCE, statement).await {
        Ok(result) => Ok(result?),
        Err(_) => Err(Error::Database(io::Error::new(io::ErrorKind::TimedOut, late).into())),
    }
}

impl From<tokio_postgres::Error> for Error {
    fn from(error: tokio_postgres::Error) -> Self {
        match error.code() {
            Some(&SqlState::UNDEFINED_TABLE) => Self::NoOutbox,
            _ => Self::Database(error.into()),
        }
    }
}

/// A connection to the primary. A standby is never used.
pub async fn connect(database: &Database) -> Result<Client, Error> {
    let client = database.connect().await.map_err(Error::Database)?;
    in_time(client.batch_execute(SETTINGS)).await?;
    Ok(client)
}

/// Makes the outbox, and says whether it did. Of gateways that try at the same time, one does.
pub async fn create(client: &mut Client, cluster: Digest) -> Result<bool, Error> {
    in_time(async {
        let transaction = client.transaction().await?;
        transaction
            .batch_execute("SELECT pg_advisory_xact_lock(hashtext('tidelog_outbox'))")
            .await?;
        let is_missing = "SELECT to_regclass('tidelog_outbox') IS NULL";
        if !transaction.query_one(is_missing, &[]).await?.get::<_, bool>(0) {
            return Ok(false);
        }
        transaction.batch_execute(include_str!("sql/schema.sql")).await?;
        let (insert, identity) =
            ("INSERT INTO tidelog_outbox VALUES ($1, $2, $3)", codec::encode(&Identity::random()));
        transaction.execute(insert, &[&FORMAT, &&cluster.0[..], &&identity[..]]).await?;
        transaction.commit().await.map(|()| true)
    })
    .await
}

/// The label of the outbox, which must be that of `cluster`.
pub async fn label(client: &Client, cluster: Digest) -> Result<Label, Error> {
    let format = in_time(client.query_opt("SELECT format FROM tidelog_outbox", &[])).await?;
    match format.ok_or(Error::NoOutbox)?.get(0) {
        FORMAT => {}
        other => return Err(Error::Format(other as u32)),
    }
    let select =
        "SELECT cluster, identity, is_old, (SELECT coalesce(max(slot), 0) FROM tidelog_sessions)
                  FROM tidelog_outbox";
    let row = in_time(client.query_one(select, &[])).await?;
    let damaged = || Error::Database(anyhow!("the row in tidelog_outbox is damaged"));
    let found = Digest(row.get::<_, &[u8]>(0).try_into().map_err(|_| damaged())?);
    if found != cluster {
        return Err(Error::Foreign { found, expected: cluster });
    }
    if row.get(2) {
        return Err(Error::OldDatabase);
    }
    let identity = codec::decode(row.get(1)).map_err(|_| damaged())?;
    Ok(Label { identity, slot: Slot(row.get::<_, i64>(3) as u64) })
}

/// Warns of a server that can lose commits. It is not refused, for its disk may be mirrored by other means.
pub async fn warn_of_risks(client: &Client) -> Result<(), Error> {
    let select = "SELECT current_setting('synchronous_standby_names') = '', current_setting('fsync') = 'off'";
    let row = in_time(client.query_one(select, &[])).await?;
    if row.get(0) {
        tracing::warn!(
            "the outbox's database has no synchronous standby, and to promote any other can pay keys \
             twice; set synchronous_standby_names"
        );
    }
    if row.get(1) {
        tracing::warn!("the outbox's database has fsync off, so a power cut can pay keys twice");
    }
    Ok(())
}
