//! Keeps a gateway that has missed the first list of parties from paying in the clear (rule Y2).
//!
//! Such a batch would not count, but its carriers would have read it. A gateway that was paused or
//! cut off, or whose node lags, cannot tell that from the lack of news. So once its firm has made a
//! view key, it takes requests in the clear only under a **lease**: a recent proof that no charter
//! lists parties yet.

use std::time::Duration;

use tidelog_client::Client;
use tidelog_core::Cluster;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// For how long a proof holds, from when it was asked for. A save on bad links takes less.
const LEASE: Duration = Duration::from_secs(5);
/// The least time from one proof to the next. Each takes a slot, which every node keeps for good.
const INTERVAL: Duration = Duration::from_secs(1);

/// The way to a task that renews the lease while requests come.
#[derive(Clone)]
pub struct ClearLease {
    client: Client,
    wanted: watch::Sender<()>,
    ends_at: watch::Receiver<Instant>,
}

impl ClearLease {
    /// Starts the task, which ends when all clones are gone.
    pub fn start(client: &Client) -> Self {
        let ((wanted, mut is_wanted), (renewed, ends_at)) =
            (watch::channel(()), watch::channel(Instant::now()));
        let prover = client.clone();
        tokio::spawn(async move {
            while is_wanted.changed().await.is_ok() {
                let (began, keys) = (Instant::now(), prover.view_keys());
                let has_no_key =
                    keys.reload(&prover.cluster()).is_ok() && keys.keyring().is_empty();
                if has_no_key || prover.look_for(lists_parties).await.is_ok() {
                    renewed.send_replace(began + LEASE);
                }
                sleep_until(began + INTERVAL).await;
            }
        });
        Self { client: client.clone(), wanted, ends_at }
    }

    /// Returns once the client knows of parties, or the lease covers this call.
    pub async fn obtain(&self) {
        let (asked_at, mut ends_at) = (Instant::now(), self.ends_at.clone());
        while !lists_parties(&self.client.cluster()) {
            self.wanted.send_replace(());
            if *ends_at.borrow_and_update() > asked_at {
                return;
            }
            // A proof that has failed is tried again.
            _ = tokio::time::timeout(INTERVAL, ends_at.changed()).await;
        }
    }
}

fn lists_parties(cluster: &Cluster) -> bool {
    !cluster.party_lists().newest().is_empty()
}
