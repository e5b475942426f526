//! Leaving a session that will never answer.
//!
//! TCP notices only a machine that is gone. It does not notice a frozen server, or a proxy that has lost a
//! connection. Nor will a deadline do, since a trigger, a lock or a synchronous standby may hold up a write for any
//! length of time. So while a call is overdue, the exporter asks over a second connection what has become of the first.

use std::io;

use anyhow::Result;
use tokio::time::{sleep, timeout};

use super::database::{Database, SESSION_NAME, SILENCE, Session, is_passing, state_of};
use super::frozen::Copiers;

/// Watches over the calls of one session.
pub struct Watch<'a> {
    pub database: &'a Database,
    pub session: &'a str,
    pub table: &'a str,
}

impl Watch<'_> {
    /// The outcome of `call`, or a passing failure once it is clear that none will come.
    pub async fn over<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            outcome = call => outcome,
            () = self.until_lost() => {
                Err(io::Error::new(io::ErrorKind::TimedOut, "it has stopped answering").into())
            }
        }
    }

    async fn until_lost(&self) {
        let mut copiers = Copiers::default();
        loop {
            sleep(SILENCE).await;
            let is_lost = match self.database.connect().await {
                Ok(second) => {
                    timeout(SILENCE, self.is_lost(&second, &mut copiers)).await.unwrap_or(true)
                }
                // A server that refuses, say for want of connections, may be at work on the call.
                Err(error) => is_passing(&error) && state_of(&error).is_none(),
            };
            if is_lost {
                return;
            }
        }
    }

    /// Whether the primary has no such session, or has long been waiting for it to say something.
    async fn is_lost(&self, second: &Session, copiers: &mut Copiers) -> bool {
        // A `COPY` whose rows do not arrive counts as active, so it is ended like any other exporter's.
        copiers.end_frozen(&second.client, self.table).await;
        let at_work = format!(
            "SELECT FROM pg_stat_activity WHERE {SESSION_NAME} = $1
             AND (state = 'idle' AND state_change < now() - interval '{} s') IS NOT TRUE",
            SILENCE.as_secs() / 2
        );
        second.client.query(&at_work, &[&self.session]).await.is_ok_and(|rows| rows.is_empty())
    }
}
