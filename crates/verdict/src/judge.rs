//! What the judging of receipts and of statements have in common.

use std::sync::Arc;

use anyhow::Result;
use tidelog_client::{Client, Error, ViewKeys};
use tidelog_core::{Cluster, NodeId, Signers};

/// What differs between the programs that judge.
pub trait Surroundings {
    /// Whether its client follows the handovers by itself. A receipt is then confirmed by the keys
    /// that a new one would be believed by, with no barrier to prove those the present ones.
    const KEEPS_UP: bool = false;

    /// A client that may read `cluster`.
    fn connect(&self, cluster: &Cluster) -> impl Future<Output = Result<Client>>;
    /// The nodes of `cluster` whose attestations count, unless those are its listed mirrors.
    fn signers(&self, cluster: &Cluster) -> Result<Option<Signers>>;
    /// `error` as this program's user should see it.
    fn explain(error: Error) -> anyhow::Error;
}

/// What the user has asked for.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    /// What messages call the proof.
    pub name: &'a str,
    /// What they call the cluster file.
    pub cluster_file: &'a str,
    /// With these it opens what lacks a disclosure, and finds what is broken for their party.
    pub view_keys: &'a ViewKeys,
    /// Whether a proof passes although one of its payments stays sealed.
    pub may_stay_sealed: bool,
    /// Whether it trusts what retired keys could have forged, without asking the present members.
    pub accepts_retired_keys: bool,
    /// Whether verdicts are JSON.
    pub json: bool,
}

/// The text is neither a receipt nor a statement.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Malformed(pub(crate) String);

/// The proof does not show what it claims. No other error says so, but for [`Error::Forged`].
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unproven(pub(crate) String);

/// The verdict needs what the judge lacks: an answer of the validators, or whose attestations count.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Undecided(pub(crate) String);

/// Judges proofs. Each of its errors has a line with the problem, and one with the remedy.
pub struct Judge<'a, S> {
    /// The newest that it knows.
    pub cluster: Arc<Cluster>,
    pub(crate) terms: Terms<'a>,
    pub(crate) surroundings: &'a S,
    client: Option<Client>,
}

/// The retired keys on which a proof rests.
pub(crate) enum Doubt {
    Epoch(u64),
    Signer(NodeId),
}

impl<'a, S: Surroundings> Judge<'a, S> {
    /// One that goes by `cluster`, and by the later handovers that it comes to learn.
    pub fn new(cluster: Arc<Cluster>, terms: Terms<'a>, surroundings: &'a S) -> Self {
        Self { cluster, terms, surroundings, client: None }
    }

    /// A client whose epoch a barrier has proven to be the present one.
    pub async fn present_client(&mut self) -> Result<Client> {
        if let Some(client) = &self.client {
            return Ok(client.clone());
        }
        let client = self.surroundings.connect(&self.cluster).await?;
        client.look_for(|_| false).await.map_err(S::explain)?;
        self.cluster = client.cluster();
        Ok(self.client.insert(client).clone())
    }

    /// Whether a proof of `epoch` counts only once the present members have confirmed it.
    pub fn must_confirm(&self, epoch: u64) -> bool {
        !self.terms.accepts_retired_keys
            && epoch < self.cluster.epoch()
            && self.cluster.retired_keys_can_forge(epoch)
    }

    /// What to say after asking them has failed with `error`.
    pub(crate) fn unconfirmed(&self, doubt: Doubt, error: &anyhow::Error) -> anyhow::Error {
        if let Some(forged @ Error::Forged(_)) = error.downcast_ref::<Error>() {
            return S::explain(forged.clone());
        }
        let keys = match doubt {
            Doubt::Epoch(epoch) => {
                format!("the keys of epoch {epoch}, of which enough are retired to forge it")
            }
            Doubt::Signer(node) => {
                format!("the signer {node}, which has since left or got another key or name")
            }
        };
        Undecided(format!(
            "{} rests on {keys}, and the present members have not confirmed it: {}\n\
             remedy: verify it where they can be reached; if you have had it since before those keys were retired, \
             add --accept-retired-keys",
            self.terms.name,
            format!("{error:#}").lines().next().unwrap_or_default()
        ))
        .into()
    }
}
