//! For how long each account has kept its idempotency keys before protocol 5, which its gateways
//! have stated in its chain. The charter of the cut-over proposes that (rule T6).

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tidelog_ceremony::charter::RetentionChange;
use tidelog_chain::retention_stated_by;
use tidelog_client::{Chains, Client};
use tidelog_core::{Account, ChainPage, ChainQuery, CountedBatch, Digest, Payer, Slot};

const ACCOUNTS_AT_ONCE: usize = 8;

/// Adds to `change` the stated retention of each account that it does not name.
pub async fn propose(client: &Client, change: &mut RetentionChange) -> Result<()> {
    let (cluster, chains) = (client.cluster(), &client.chains());
    let unnamed = Vec::from_iter(cluster.payers().iter().filter(|it| !change.names(it)));
    let read = async |Payer { account, name, .. }: &Payer| {
        let stated = stated_by(chains, *account).await.with_context(|| {
            format!(
                "cannot read for how long account {account} ({name}) keeps its idempotency keys\n\
                 remedy: repeat this while the cluster saves, or ask {name} and add --key-retention {account}=TIME"
            )
        })?;
        anyhow::Ok((*account, stated))
    };
    let all = stream::iter(unnamed).map(read).buffered(ACCOUNTS_AT_ONCE);
    for (account, stated) in all.try_collect::<Vec<_>>().await? {
        match stated {
            Some(stated) => change.keep_at_least(account, stated),
            None => eprintln!("Account {account} has stated no retention, and gets the default."),
        }
    }
    Ok(())
}

/// What the newest batch with payments says. A takeover is empty, and may say too little.
async fn stated_by(chains: &Chains, account: Account) -> Result<Option<Duration>> {
    let (mut end, mut oldest) = (chains.end(account).await?, None::<CountedBatch>);
    while end > Slot(0) {
        let batches = newest_batches(chains, account, end).await?;
        let goes_on = oldest.is_none_or(|it| it.before == batches[0].before);
        ensure!(goes_on, "a validator has named a false slot for one of its batches");
        if let Some(paying) = batches.iter().find(|it| it.header.count > 0) {
            return Ok(retention_stated_by(paying.header.part.term));
        }
        // Only its order proof shows a batch's slot, so the next page begins with the oldest again.
        oldest = batches.last().copied().filter(|it| it.before != Digest::ZERO);
        end = oldest.map_or(Slot(0), |it| it.slot.next());
    }
    Ok(None)
}

/// A page that begins with the batch just before `end`, and goes further back unless that is the first.
async fn newest_batches(chains: &Chains, account: Account, end: Slot) -> Result<Vec<CountedBatch>> {
    let (known, limit) = (Digest::ZERO, ChainPage::MAX_BATCHES);
    let query = ChainQuery { account, below: Some(end), known, limit };
    let mut failure = anyhow::anyhow!("no validator has listed its newest batches");
    for validator in chains.candidates() {
        match chains.list(validator, query).await {
            Ok(Some(page))
                if page.newest.slot.next() == end
                    && (!page.earlier.is_empty() || page.newest.before == Some(known)) =>
            {
                return Ok(page.batches().collect());
            }
            Ok(_) => {}
            Err(error) => failure = error.into(),
        }
    }
    Err(failure)
}
