//! Noticing that the validators contradict a position which this gateway has proof of (rule X12).
//!
//! That takes more than f faulty validators. The gateway then serves no more, and does not start on that folder again,
//! since payments that it has called saved, or shown to a reader, are missing from the log.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidelog_chain::Tip;
use tidelog_client::{Chains, Client, Landmark, Provenance};
use tidelog_core::{Account, CountedBatch, Slot};
use tidelog_store::Disk;
use tokio::sync::SetOnce;

use crate::{Error, Refusal};

/// The file that marks such a folder.
const MARK: &str = "forked";
const CHECK_EVERY: Duration = Duration::from_secs(10);
/// How long a read that needs no checkpoint waits for one.
const ROOT_WAIT: Duration = Duration::from_secs(2);

/// Watches the furthest slot that any read has proven. Clones share it.
#[derive(Clone)]
pub struct ReadWatch {
    client: Client,
    furthest: Arc<Mutex<Option<Landmark>>>,
    /// One that reads have passed before its root was proven again, which takes f + 1 validators that download.
    passed: Arc<Mutex<Option<Landmark>>>,
    contradicted: Arc<SetOnce<Slot>>,
    /// Why a read could not go beyond it, until it is proven again.
    doubt: Arc<Mutex<Option<Refusal>>>,
}

impl ReadWatch {
    pub fn new(client: Client) -> Self {
        Self {
            client,
            furthest: Arc::default(),
            passed: Arc::default(),
            contradicted: Arc::default(),
            doubt: Arc::default(),
        }
    }

    pub fn readiness(&self) -> Result<(), Refusal> {
        self.doubt.lock().clone().map_or(Ok(()), Err)
    }

    /// Fails if `page` goes beyond that slot in another log. All pages of one request are of one log, so a read has
    /// to remember only which of its requests is `checked`.
    pub async fn admit(
        &self,
        page: Provenance,
        follows: bool,
        checked: &mut Option<u64>,
    ) -> Result<(), Refusal> {
        let slot = |landmark: Option<Landmark>| landmark.map(|it| it.slot);
        let is_beyond = |furthest| slot(page.landmark) > slot(furthest);
        if *checked != Some(page.stream) && is_beyond(*self.furthest.lock()) {
            if let Err(error) = self.check_for(page, follows).await {
                return Err(self
                    .doubt
                    .lock()
                    .insert(Refusal::Unconfirmed(error.to_string()))
                    .clone());
            }
            *checked = Some(page.stream);
        }
        let mut furthest = self.furthest.lock();
        if is_beyond(*furthest) {
            *furthest = page.landmark;
        }
        Ok(())
    }

    /// Returns that slot once the validators contradict it.
    pub async fn run(&self) -> Slot {
        loop {
            match tokio::time::timeout(CHECK_EVERY, self.contradicted.wait()).await {
                Ok(slot) => return *slot,
                Err(_) => drop(tokio::join!(self.check(false), self.check_passed())),
            }
        }
    }

    /// As [`Self::check`], but gives that slot up if the mirror that has served `page` begins behind it, and no
    /// validator can be asked. The only other way out would be a restart, which gives it up as well.
    async fn check_for(
        &self,
        page: Provenance,
        follows: bool,
    ) -> Result<(), tidelog_client::Error> {
        use tidelog_client::Error::{Denied, Forked, Unserved};
        loop {
            let Some(last @ Landmark { slot, .. }) = *self.furthest.lock() else { return Ok(()) };
            let check = async |follows| match page.landmark.and_then(|it| it.root) {
                Some(_) => self.check(follows).await,
                None => self.check_order(last, follows).await,
            };
            let Err(error) = check(false).await else { return Ok(()) };
            if matches!(error, Unserved(_) | Denied { .. })
                && self.client.chains().begins_after(page.validator, slot).await
            {
                tracing::warn!("reads go on without a check for a fork at slot {slot}: {error}");
                *self.doubt.lock() = None;
                return Ok(());
            }
            if !follows || matches!(error, Forked(_)) {
                return Err(error);
            }
            // The mirror may come back without that slot while a follower waits.
            if let Ok(checked) = tokio::time::timeout(CHECK_EVERY, check(true)).await {
                return checked;
            }
        }
    }

    async fn check(&self, follows: bool) -> Result<(), tidelog_client::Error> {
        let furthest = *self.furthest.lock();
        self.prove(furthest, follows).await.inspect(|()| *self.doubt.lock() = None)
    }

    /// As [`Self::check`], but if no checkpoint soon proves the root of `last`, that is left for later.
    async fn check_order(
        &self,
        last: Landmark,
        follows: bool,
    ) -> Result<(), tidelog_client::Error> {
        self.prove(Some(Landmark { root: None, ..last }), follows).await?;
        if last.root.is_some() {
            match tokio::time::timeout(ROOT_WAIT, self.prove(Some(last), false)).await {
                Ok(told @ (Ok(()) | Err(tidelog_client::Error::Forked(_)))) => told?,
                _ => _ = self.passed.lock().get_or_insert(last),
            }
        }
        *self.doubt.lock() = None;
        Ok(())
    }

    async fn check_passed(&self) {
        let passed = *self.passed.lock();
        if passed.is_some() && self.prove(passed, false).await.is_ok() {
            *self.passed.lock() = None;
        }
    }

    async fn prove(
        &self,
        landmark: Option<Landmark>,
        follows: bool,
    ) -> Result<(), tidelog_client::Error> {
        self.client.fork_watch(landmark, follows).check().await.inspect_err(|error| {
            if let tidelog_client::Error::Forked(slot) = error {
                _ = self.contradicted.set(*slot);
            }
        })
    }
}

/// Watches the tip of a paying gateway's folder.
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

    /// Returns the slot of what was the folder's `tip`, once the validators contradict that.
    pub async fn run(&self, tip: impl Fn() -> Option<Tip>) -> Slot {
        loop {
            if let Some(tip) = tip().filter(|it| it.term.is_some())
                && self.is_contradicted(tip).await
            {
                return tip.next_slot.minus(1);
            }
            tokio::time::sleep(CHECK_EVERY).await;
        }
    }

    /// Keeps a gateway from starting on the folder.
    pub async fn mark(self, slot: Slot) {
        let mark = move || {
            self.disk.write(MARK, 0, format!("slot {slot}\n").as_bytes())?;
            self.disk.sync(MARK).and_then(|()| self.disk.sync_folder(""))
        };
        if let Ok(Err(error)) = tokio::task::spawn_blocking(mark).await {
            tracing::error!("cannot mark the folder, so do not start on it again: {error}");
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
