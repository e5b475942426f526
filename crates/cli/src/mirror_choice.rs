//! The options with which a command that reads the log chooses other mirrors than the cluster file does.

use anyhow::Result;
use tidelog_client::Options;
use tidelog_core::{Cluster, Signers};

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
}

impl SignerChoice {
    /// The nodes of `cluster` that it names, if it names any.
    pub fn of(&self, cluster: &Cluster) -> Result<Option<Signers>> {
        let signers =
            (!self.signers.is_empty()).then(|| Signers::named(cluster, &self.signers, self.agree));
        Ok(signers.transpose()?)
    }
}
