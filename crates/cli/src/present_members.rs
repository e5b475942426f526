//! Asking the present members about a proof that retired keys could have forged (rule H9).

use anyhow::{Result, anyhow};
use tidelog_client::{Client, Error, Options, Right};
use tidelog_core::{Cluster, NodeId, StatementChecker};

use crate::access::{Access, with_remedy};

#[derive(clap::Args)]
pub struct PresentMembers {
    /// Trust a proof that retired keys of validators or mirrors could have forged, without asking the present members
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

    /// Why they must confirm a statement that has passed `checker` and is of `epoch`, if they must.
    pub fn doubt(&self, checker: &StatementChecker, epoch: u64) -> Option<Doubt> {
        let acks = self.must_confirm(checker.cluster(), epoch).then_some(Doubt::Epoch(epoch));
        acks.or(checker.retired_signer().filter(|_| !self.accept_retired_keys).map(Doubt::Signer))
    }

    /// A client whose epoch a barrier has proven to be the present one.
    pub async fn client(&self, cluster: &Cluster, options: Options) -> Result<Client> {
        let client = self.access.client(cluster, options, &[Right::Read], false).await?;
        client.look_for(|_| false).await.map_err(with_remedy)?;
        Ok(client)
    }
}

/// The retired keys on which a proof rests.
pub enum Doubt {
    Epoch(u64),
    Signer(NodeId),
}

/// What to say of the file `name` after asking them has failed with `error`.
pub fn unconfirmed(name: &str, doubt: Doubt, error: anyhow::Error) -> anyhow::Error {
    if let Some(forged @ Error::Forged(_)) = error.downcast_ref::<Error>() {
        return with_remedy(forged.clone());
    }
    let keys = match doubt {
        Doubt::Epoch(epoch) => {
            format!("the keys of epoch {epoch}, of which enough are retired to forge it")
        }
        Doubt::Signer(node) => {
            format!("the signer {node}, which has since left or got another key or name")
        }
    };
    anyhow!(
        "{name} rests on {keys}, and the present members have not confirmed it: {}\n\
         remedy: verify it where they can be reached; if you have had it since before those keys were retired, \
         add --accept-retired-keys",
        format!("{error:#}").lines().next().unwrap_or_default()
    )
}
