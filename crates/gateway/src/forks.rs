//! Noticing that the validators contradict a position which this gateway has proof of (rule X12).
//!
//! That takes more than f faulty validators. The gateway then ends, and does not start on that folder again, since
//! payments that it has called saved are missing from the log.

use std::sync::Arc;
use std::time::Duration;

use tidelog_chain::Tip;
use tidelog_client::{Chains, Client};
use tidelog_core::{Account, CountedBatch};
use tidelog_store::Disk;

use crate::Error;

/// The file that marks such a folder.
const MARK: &str = "forked";
const CHECK_EVERY: Duration = Duration::from_secs(10);

pub struct ForkWatch {
    disk: Arc<dyn Disk>,
    client: Client,
    chains: Chains,
    account: Account,
}

impl ForkWatch {
    /// Fails if the folder on `disk` has shown a fork before.
    pub fn new(
        disk: Arc<dyn Disk>,
        client: Client,
        chains: Chains,
        account: Account,
    ) -> Result<Self, Error> {
        let names = disk.list("").map_err(|cause| Error::Disk { path: ".".into(), cause })?;
        if names.iter().any(|name| name == MARK) {
            return Err(Error::Forked);
        }
        Ok(Self { disk, client, chains, account })
    }

    /// Returns once the validators contradict what was the folder's `tip`.
    pub async fn run(self, tip: impl Fn() -> Option<Tip>) -> Error {
        loop {
            if let Some(tip) = tip().filter(|it| it.term.is_some())
                && self.is_contradicted(tip).await
            {
                let slot = tip.next_slot.minus(1);
                tracing::error!("the log has forked: it lacks this account's batch at slot {slot}");
                let mark = move || {
                    self.disk.write(MARK, 0, format!("slot {slot}\n").as_bytes())?;
                    self.disk.sync(MARK).and_then(|()| self.disk.sync_folder(""))
                };
                // Without the mark, the next start finds the fork again.
                drop(tokio::task::spawn_blocking(mark).await);
                return Error::Forked;
            }
            tokio::time::sleep(CHECK_EVERY).await;
        }
    }

    /// Only proofs count, so neither a liar nor a validator that lags can raise this alarm.
    async fn is_contradicted(&self, tip: Tip) -> bool {
        match self.chains.fetch_order(tip.next_slot.minus(1)).await {
            Ok(order) => {
                let cluster = self.client.cluster().charter().signers().clone();
                CountedBatch::of(&order).is_none_or(|it| it.after(&*cluster) != tip.hash)
            }
            // The log may have become shorter than that.
            Err(_) => self.chains.end(self.account).await.is_ok_and(|end| end < tip.next_slot),
        }
    }
}
