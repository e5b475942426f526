//! Asking the present members about a proof that retired keys could have forged (rule H9).

use anyhow::{Result, anyhow};
use tidelog_client::{Client, Error, Options, Right};
use tidelog_core::Cluster;

use crate::access::{Access, with_remedy};

#[derive(clap::Args)]
pub struct PresentMembers {
    /// Trust a proof of an epoch of which more than f keys are retired, without asking the present members
    // Gains a verdict with no network. Off because whoever has collected those keys can forge such a proof. Turn
    // it on for files that you have kept yourself since before the keys were retired. See
    // journal/bug-retired-keys-forge-a-receipt.md.
    #[arg(long)]
    accept_retired_keys: bool,
    #[command(flatten)]
    pub access: Access,
}

impl PresentMembers {
    /// Whether a proof of `epoch` counts only once they have confirmed it.
    pub fn must_confirm(&self, cluster: &Cluster, epoch: u64) -> bool {
        !self.accept_retired_keys
            && epoch < cluster.epoch()
            && cluster.retired_keys_can_forge(epoch)
    }

    /// A client whose epoch a barrier has proven to be the present one.
    pub async fn client(&self, cluster: &Cluster, options: Options) -> Result<Client> {
        let client = self.access.client(cluster, options, &[Right::Read], false).await?;
        client.look_for(|_| false).await.map_err(with_remedy)?;
        Ok(client)
    }
}

/// What to say of the file `name`, a proof of `epoch`, after asking them has failed with `error`.
pub fn unconfirmed(name: &str, epoch: u64, error: anyhow::Error) -> anyhow::Error {
    if let Some(forged @ Error::Forged(_)) = error.downcast_ref::<Error>() {
        return with_remedy(forged.clone());
    }
    anyhow!(
        "{name} rests on the keys of epoch {epoch}, of which enough are retired to forge it, and the present \
         members have not confirmed it: {}\n\
         remedy: verify it where they can be reached; if you have had it since before those keys were retired, \
         add --accept-retired-keys",
        format!("{error:#}").lines().next().unwrap_or_default()
    )
}
