//! What an earlier outbox says to a request, once it can.

use std::sync::Arc;
use std::time::Duration;

use tidelog_chain::Outbox;
use tidelog_client::Client;
use tidelog_core::{Envelope, Position, Receipt};
use tokio::sync::{Mutex, OwnedMutexGuard, watch};
use tokio::time::{Instant, timeout_at};

use super::keys::{Earlier, Fate, Known};
use crate::Refusal;
use crate::folder::Evidence;

/// How long a group of requests waits for the search.
const SEARCH_WAIT: Duration = Duration::from_secs(5);

/// An earlier outbox in a running gateway. Clones share it.
#[derive(Clone)]
pub struct Import {
    pub(super) earlier: Arc<Earlier>,
    pub(super) client: Client,
    evidence: Evidence,
    /// Is told when the search has ended.
    pub(super) searched: watch::Sender<()>,
    turns: Arc<Mutex<()>>,
}

/// What the requests of one group share.
#[derive(Default)]
pub struct Turn {
    /// Keeps other groups from the keys of strays. A caller holds it until the chain has taken its new keys,
    /// or one key could become both a stray's and a new payment's.
    strays: Option<OwnedMutexGuard<()>>,
    gives_up_at: Option<Instant>,
}

impl Import {
    pub fn new(earlier: Earlier, client: Client, evidence: Evidence) -> Self {
        Self {
            earlier: Arc::new(earlier),
            client,
            evidence,
            searched: watch::Sender::new(()),
            turns: Arc::default(),
        }
    }

    /// What the chain must know of it.
    pub fn outbox(&self) -> Outbox {
        self.earlier.outbox()
    }

    /// Whether the outbox has just this key, which today's rules may not allow.
    pub fn has_key(&self, key: &str) -> bool {
        self.earlier.has_key(key.as_bytes())
    }

    /// Whether only the log has a payment with this key in the outbox's name.
    pub fn has_stray(&self, key: &str) -> bool {
        self.earlier.has_stray(key.as_bytes())
    }

    /// Succeeds unless all new keys wait for the search.
    pub fn readiness(&self) -> Result<(), Refusal> {
        if self.needs_search() { Err(Refusal::Importing) } else { Ok(()) }
    }

    /// The payment with `key`, as far as is known now.
    pub async fn look_up(
        &self,
        key: &[u8],
        request: Option<&Envelope>,
    ) -> Result<Option<Known>, Refusal> {
        // Asked first, since the search may add the key at any moment.
        let readiness = self.readiness();
        if !self.earlier.may_know(key) {
            return readiness.map(|()| None);
        }
        let (key, request) = (key.to_vec(), request.cloned());
        let known = self.blocking(move |earlier| earlier.get(&key, request.as_ref())).await?;
        known.map_or_else(|| readiness.map(|()| None), |known| Ok(Some(known)))
    }

    /// The payment with the key of `request`. It waits briefly for the search if that has a say in it. A payment that
    /// only the log has stands for the key if it is the one that is asked for, and the key `is_unused` since.
    pub async fn decided(
        &self,
        request: &Envelope,
        is_unused: impl Future<Output = Result<bool, Refusal>>,
        turn: &mut Turn,
    ) -> Result<Option<Known>, Refusal> {
        let deadline = *turn.gives_up_at.get_or_insert_with(|| Instant::now() + SEARCH_WAIT);
        let mut known = self.after_search(request, deadline).await?;
        if known.is_none() && turn.strays.is_none() && self.earlier.has_stray(request.key()) {
            let lock = timeout_at(deadline, self.turns.clone().lock_owned());
            turn.strays = Some(lock.await.map_err(|_| Refusal::Busy)?);
            known = self.after_search(request, deadline).await?;
        }
        let strays = self.earlier.strays(request);
        // The chain gives that refusal only for a key that it does not have.
        let is_unused = async {
            match is_unused.await {
                Err(Refusal::LacksEarlier(_)) => Ok(true),
                other => other,
            }
        };
        if known.is_none() && !strays.is_empty() && is_unused.await? {
            for position in strays {
                let (stray, wanted) = (self.client.receipt(position).await?, request.clone());
                if self.blocking(move |earlier| earlier.adopt(stray, &wanted)).await? {
                    return self.after_search(request, deadline).await;
                }
            }
        }
        Ok(known)
    }

    async fn after_search(
        &self,
        request: &Envelope,
        deadline: Instant,
    ) -> Result<Option<Known>, Refusal> {
        let mut searched = self.searched.subscribe();
        loop {
            match self.look_up(request.key(), Some(request)).await {
                Ok(Some(Known { fate: Fate::Undecided, .. })) | Err(Refusal::Importing) => {}
                decided => return decided,
            }
            _ = timeout_at(deadline, searched.changed()).await.map_err(|_| Refusal::Importing)?;
        }
    }

    /// The receipt of a payment that is saved at `position`. One from the log is kept, so that it stays the same.
    pub async fn receipt(&self, known: Known, position: Position) -> Result<Receipt, Refusal> {
        let (thresholds, evidence) =
            (self.client.cluster().sizes().at(position.slot), self.evidence.clone());
        let stored = move |_: &_| match known.receipt(thresholds) {
            None => evidence.kept_receipt(position),
            own => Ok(own),
        };
        if let Some(receipt) = self.blocking(stored).await? {
            return Ok(receipt);
        }
        let (fetched, evidence) = (self.client.receipt(position).await?, self.evidence.clone());
        self.blocking(move |_| evidence.keep_receipt(fetched)).await
    }

    pub(super) async fn blocking<T: Send + 'static, E: ToString + Send + 'static>(
        &self,
        work: impl FnOnce(&Earlier) -> Result<T, E> + Send + 'static,
    ) -> Result<T, Refusal> {
        let earlier = self.earlier.clone();
        let done = tokio::task::spawn_blocking(move || work(&earlier)).await;
        let done = done.map_err(|_| Refusal::Interrupted("the gateway is stopping".into()))?;
        done.map_err(|error| Refusal::ReadFailed(error.to_string()))
    }
}
