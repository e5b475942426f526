//! Keeps the outbox within its budget, on a connection of its own so that no payment waits for it.
//!
//! Receipts get the room that keys leave. Keys are forgotten once they take half of the budget, and never
//! before they are [`Limits::keep`] old. Every gateway does this, and any step may be done twice or be cut off.

use std::convert::Infallible;
use std::time::Duration;

use tidelog_database::Database;
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_postgres::{Client, Error};

use super::setup;
use super::tables::{KEY_BYTES, Number, RUN_BYTES};
use super::worker::Report;
use crate::outbox::usage::Limits;

const PAUSE: Duration = Duration::from_secs(1);
/// The most receipts or outcomes that one statement deletes, and the most pages of keys that it reads.
const STEP: i64 = 1000;
/// To forget any keys, all must be read. So it waits until this part of `keep` is there to be forgotten.
const SWEEPS_PER_KEEP: i64 = 16;

const SURVEY: &str = "
    SELECT (keys - freed_key_bytes)::bigint, (receipts - freed_receipt_bytes)::bigint, clock,
        coalesce(clock - (SELECT settled FROM tidelog_outcomes ORDER BY first LIMIT 1), 0)
    FROM tidelog_outbox, (SELECT sum(key_bytes) AS keys, sum(receipt_bytes) AS receipts FROM tidelog_sessions) AS total";

/// Deletes about $1 bytes of the oldest receipts, but at most $2 of them, and says whether there were any.
const DROP_RECEIPTS: &str = "
    WITH oldest AS (
        SELECT id, sum(length(settlement)) OVER (ORDER BY id) - length(settlement) AS before
        FROM tidelog_receipts ORDER BY id LIMIT $2
    ), gone AS (
        DELETE FROM tidelog_receipts WHERE id <= (SELECT max(id) FROM oldest WHERE before < $1::bigint)
        RETURNING length(settlement) AS bytes
    )
    UPDATE tidelog_outbox SET freed_receipt_bytes = freed_receipt_bytes + (SELECT sum(bytes) FROM gone)
    WHERE EXISTS (SELECT FROM gone)";

/// The first number that is pending, or was settled after $1, or has not been given out. Then the pages of keys.
const HORIZON: &str = "
    SELECT least(
        (SELECT min(id) << 20 FROM tidelog_pending),
        (SELECT first FROM tidelog_outcomes WHERE settled > $1 ORDER BY first LIMIT 1),
        (SELECT first + count FROM tidelog_outcomes ORDER BY first DESC LIMIT 1)
    ), pg_relation_size('tidelog_keys') / current_setting('block_size')::bigint";

/// Deletes the keys below $1 in the $3 pages from $2 on. An index by number would take 22 bytes a key.
const FORGET_KEYS: &str = "
    WITH gone AS (
        DELETE FROM tidelog_keys WHERE number < $1
        AND ctid >= ('(' || $2::bigint || ',0)')::tid AND ctid < ('(' || $2 + $3::bigint || ',0)')::tid RETURNING true
    )
    UPDATE tidelog_outbox SET freed_key_bytes = freed_key_bytes + (SELECT count(*) FROM gone) * $4
    WHERE EXISTS (SELECT FROM gone)";

/// Deletes up to $2 outcomes below $1, and says whether there were any.
const FORGET_OUTCOMES: &str = "
    WITH gone AS (
        DELETE FROM tidelog_outcomes
        WHERE first = ANY(ARRAY(SELECT first FROM tidelog_outcomes WHERE first < $1 ORDER BY first LIMIT $2)) RETURNING true
    )
    UPDATE tidelog_outbox SET freed_key_bytes = freed_key_bytes + (SELECT count(*) FROM gone) * $3
    WHERE EXISTS (SELECT FROM gone)";

/// It works only while the gateway's own session does. So it leaves alone a database that the gateway has
/// rejected, and does not stay with a server that hangs.
pub async fn run(
    database: Database,
    limits: Limits,
    mut report: watch::Receiver<Report>,
) -> Infallible {
    let mut last_failure = String::new();
    loop {
        sleep(PAUSE).await;
        let failure = tokio::select! {
            biased;
            _ = report.wait_for(|it| it.condition.is_err()) => continue,
            Err(error) = keep_tidy(&database, limits) => error.to_string(),
        };
        if failure != last_failure {
            tracing::warn!(failure, "cannot delete old receipts and keys; trying again");
        }
        last_failure = failure;
    }
}

async fn keep_tidy(database: &Database, limits: Limits) -> Result<Infallible, crate::Error> {
    let client = setup::connect(database).await?;
    loop {
        tidy(&client, limits).await?;
        sleep(PAUSE).await;
    }
}

async fn tidy(client: &Client, limits: Limits) -> Result<(), Error> {
    let [keys, _, clock, oldest] = drop_receipts(client, limits).await?;
    let (budget, keep) = (limits.disk_bytes as i64, limits.keep.as_millis() as i64);
    let is_due = keys > budget / 2 && oldest > keep + keep / SWEEPS_PER_KEEP;
    if !(is_due || keys >= budget && oldest > keep) {
        return Ok(());
    }
    let row = client.query_one(HORIZON, &[&(clock - keep)]).await?;
    let (Some(horizon), pages) = (row.get::<_, Option<Number>>(0), row.get::<_, i64>(1)) else {
        return Ok(());
    };
    // The keys go first, so that none is left without its outcome.
    for page in (0..pages).step_by(STEP as usize) {
        client.execute(FORGET_KEYS, &[&horizon, &page, &STEP, &(KEY_BYTES as i64)]).await?;
        drop_receipts(client, limits).await?;
    }
    while client.execute(FORGET_OUTCOMES, &[&horizon, &STEP, &(RUN_BYTES as i64)]).await? > 0 {
        drop_receipts(client, limits).await?;
    }
    Ok(())
}

/// Deletes the receipts that do not fit, and returns the columns of [`SURVEY`].
async fn drop_receipts(client: &Client, limits: Limits) -> Result<[i64; 4], Error> {
    loop {
        let row = client.query_one(SURVEY, &[]).await?;
        let survey @ [keys, receipts, ..] = [0, 1, 2, 3].map(|at| row.get::<_, i64>(at));
        let excess = keys + receipts - limits.disk_bytes as i64;
        if excess <= 0 || client.execute(DROP_RECEIPTS, &[&excess, &STEP]).await? == 0 {
            return Ok(survey);
        }
    }
}
