//! What SIGHUP does: read the configuration again, and apply what can change while running.
//!
//! That is the `[port]` table with its certificate and key, the peers' names and addresses, the list of
//! mirrors, and new handover proofs. Files that are broken, that describe another node, or that rename one that a charter
//! lists, change nothing. Any other change is named, and waits for a restart. One of the witness or the archive is
//! checked as a start would, but only afterwards: a mount that is gone must not hold up the revocation of a client.
//! The outcome goes to the log, the status and the metrics.

use std::sync::Arc;

use tidelog_store::Disk;
use tokio::runtime::Handle;
use tokio::signal::unix::Signal;
use tokio::task::spawn_blocking;

use crate::epochs::Epochs;
use crate::port::Port;
use crate::status::{ReloadOutcome, StatusBoard};
use crate::{Config, Error, refusals};

/// The parts of a running node that a reload touches.
pub(crate) struct Reloader {
    /// What it was started with.
    pub started: Arc<Config>,
    pub port: Arc<Port>,
    pub epochs: Arc<Epochs>,
    pub disk: Arc<dyn Disk>,
    pub board: Arc<StatusBoard>,
}

impl Reloader {
    /// Reloads at each of `requests`, one at a time.
    pub async fn run(self: Arc<Self>, mut requests: Signal) {
        while requests.recv().await.is_some() {
            // Checking every key of a large cluster is too slow for the thread that carries votes.
            let reloader = self.clone();
            let result = spawn_blocking(move || reloader.apply()).await;
            self.report(result.unwrap_or(Err(Error::Crashed)));
        }
    }

    /// Returns the keys whose change needs a restart, or why that restart would be refused.
    fn apply(&self) -> Result<Result<Vec<String>, Error>, Error> {
        let new = self.started.load_again(&self.epochs.known().cluster)?;
        // This step comes first, since no other fails.
        self.port.reload(&new.file.port)?;
        _ = new.file.port.record_lock(self.started.data(), self.started.key_path());
        self.epochs.reload(new.cluster.clone());
        Ok(self.pending(&new))
    }

    fn pending(&self, new: &Config) -> Result<Vec<String>, Error> {
        let changed = self.started.needs_restart_for(new);
        // A fault of what is in use has its own alarm.
        if changed.iter().any(|key| ["`witness`", "`archive`"].contains(&&**key))
            || new.is_witness_local() != self.started.is_witness_local()
        {
            Handle::current().block_on(refusals::check(new, &self.disk))?;
        }
        Ok(changed)
    }

    fn report(&self, result: Result<Result<Vec<String>, Error>, Error>) {
        let (outcome, warning) = match result {
            Ok(Ok(keys)) if keys.is_empty() => {
                tracing::info!("reloaded the clients, the certificate and the peers' addresses");
                (ReloadOutcome::Applied, None)
            }
            Ok(Ok(keys)) => {
                let warning = format!("it needs a restart for the change to {}", keys.join(", "));
                tracing::warn!("reloaded, but {warning}");
                (ReloadOutcome::NeedsRestart, Some(warning))
            }
            Ok(Err(error)) => {
                let warning =
                    "it has reloaded its clients, but a start would refuse its witness or archive";
                tracing::error!("{warning}: {error}");
                (ReloadOutcome::Refused, Some(warning.into()))
            }
            Err(error) => {
                tracing::error!("refused to reload, and keeps its old settings: {error}");
                // The reason may quote the file, and every client can see the status.
                (
                    ReloadOutcome::Refused,
                    Some("it refused its last reload, and its log says why".into()),
                )
            }
        };
        self.board.set_warning("reload", warning);
        self.board.count_reload(outcome);
    }
}
