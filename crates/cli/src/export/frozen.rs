//! Getting past an exporter that is frozen in a `COPY`, and so holds the position's lock.
//!
//! No timeout of the server's ends that session: it is not idle, its machine still answers, and a statement
//! cannot be cancelled while it waits for its client. So the exporter that waits ends it. That is always safe, since
//! its transaction is undone. It takes PostgreSQL 14, and the same role or the right to see and signal it.

use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use super::database::state_of;

/// A write waits this long for the position's lock, and then looks whether its holder has moved since the last look.
pub const LIMIT_WAIT: &str = "SET LOCAL lock_timeout = '15s'";
/// For any other lock, as that of an index which is being built, it waits as long as that takes.
pub const LIFT_LIMIT: &str = "SET LOCAL lock_timeout = 0";

/// How long to wait for a session to be gone, so that the next look does not find it.
const ENDING_MS: u32 = 10_000;

/// Each session that waits for its client in a `COPY` into the table, and a text that changes if that moves.
const COPIERS: &str = "
    SELECT pid, concat_ws(' ', pid, query_start, bytes_processed) AS progress
    FROM pg_stat_progress_copy JOIN pg_stat_activity USING (pid, datid)
    WHERE relid = to_regclass($1) AND pg_stat_activity.datname = current_database()
      AND command = 'COPY FROM' AND wait_event = 'ClientRead'";

/// Their progress at the last look.
#[derive(Default)]
pub struct Copiers(Vec<String>);

impl Copiers {
    /// Ends those that have not moved since the last call. If it may not, the exporter goes on waiting.
    pub async fn end_frozen(&mut self, client: &Client, table: &str) {
        let end = format!(
            "SELECT progress, CASE WHEN progress = ANY($2) THEN pg_terminate_backend(pid, {ENDING_MS}) END
             FROM ({COPIERS}) AS copiers"
        );
        let found = client.query(&end, &[&table, &self.0]).await.unwrap_or_default();
        self.0 = found.iter().filter_map(|row| row.try_get(0).ok()).collect();
    }
}

pub fn is_lock_timeout(error: &anyhow::Error) -> bool {
    state_of(error) == Some(&SqlState::LOCK_NOT_AVAILABLE)
}
