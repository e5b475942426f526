//! Proof of where the account's chain ends, without which no key is called unknown (rule X9).

use std::sync::Arc;
use std::time::Instant;

use tidelog_client::{Chains, Error};
use tidelog_core::{Account, Slot};
use tokio::sync::Mutex;

/// Clones take turns, so a gateway orders one barrier at a time however many keys are asked about.
#[derive(Clone)]
pub struct ChainEnd {
    chains: Chains,
    account: Account,
    /// The last answer, and when it was asked for.
    last: Arc<Mutex<Option<(Instant, Slot)>>>,
}

impl ChainEnd {
    pub fn new(chains: Chains, account: Account) -> Self {
        Self { chains, account, last: Arc::default() }
    }

    /// A slot below which the chain has all that counted before this call.
    pub async fn fresh(&self) -> Result<Slot, Error> {
        let called = Instant::now();
        let mut last = self.last.lock().await;
        if let Some((_, end)) = last.filter(|(asked, _)| *asked > called) {
            return Ok(end);
        }
        Ok(last.insert((Instant::now(), self.chains.end(self.account).await?)).1)
    }
}
