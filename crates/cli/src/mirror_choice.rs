//! The options with which a command that reads the log chooses other mirrors than the cluster file does.

use anyhow::Result;
use tidelog_client::{Client, Options, Right};
use tidelog_core::{Cluster, Signers, SignersError};

use crate::access::Access;

#[derive(clap::Args)]
pub struct MirrorChoice {
    /// Read at this mirror first [default: the listed one that answers soonest]
    #[arg(long, env = "TIDELOG_MIRROR", value_name = "NAME")]
    mirror: Option<String>,
    #[command(flatten)]
    signers: SignerChoice,
}

#[derive(clap::Args)]
pub struct SignerChoice {
    /// Rely on the attestations of these mirrors or validators for reads by topic [default: the listed mirrors]
    #[arg(long, env = "TIDELOG_SIGNERS", value_delimiter = ',', value_name = "NAMES")]
    signers: Vec<String>,
    /// How many of --signers must attest [default: all]
    #[arg(long, env = "TIDELOG_AGREE", requires = "signers", value_name = "N")]
    agree: Option<usize>,
}

impl MirrorChoice {
    /// The client's default options, with this choice.
    pub fn options(&self, cluster: &Cluster) -> Result<Options> {
        Ok(Options {
            mirror: self.mirror.clone(),
            signers: self.signers.of(cluster)?,
            ..Options::default()
        })
    }

    /// As [`Access::client`], with this choice. A name that `cluster` lacks is looked for in later charters.
    pub async fn client(
        &self,
        access: &Access,
        cluster: &Cluster,
        options: Options,
        needs: &'static [Right],
        stays: bool,
    ) -> Result<Client> {
        let connect = async |cluster: &Cluster| {
            let Options { mirror, signers, .. } = self.options(cluster)?;
            access
                .client(cluster, Options { mirror, signers, ..options.clone() }, needs, stays)
                .await
        };
        if self.is_known_to(cluster) {
            return connect(cluster).await;
        }
        let search = async {
            let scout = access.client(cluster, options.clone(), needs, false).await?;
            anyhow::Ok(scout.look_for(|it| self.is_known_to(it)).await?)
        };
        match search.await {
            Ok(newest) => connect(&newest).await,
            Err(why) => connect(cluster).await.map_err(|error| {
                error.context(format!("cannot learn of later charters ({why:#})"))
            }),
        }
    }

    fn is_known_to(&self, cluster: &Cluster) -> bool {
        let is_known = |name| match Signers::named(cluster, &[name], None) {
            Ok(signer) => signer.unlisted().next().is_none(),
            Err(error) => !matches!(error, SignersError::Unknown(_)),
        };
        self.mirror.iter().chain(&self.signers.signers).all(is_known)
    }
}

impl SignerChoice {
    /// The nodes of `cluster` that it names, if it names any.
    pub fn of(&self, cluster: &Cluster) -> Result<Option<Signers>> {
        let signers =
            (!self.signers.is_empty()).then(|| Signers::named(cluster, &self.signers, self.agree));
        Ok(signers.transpose()?)
    }
}
