//! The options with which a command reads at an offline mirror, while every validator may be off.

use anyhow::Result;
use tidelog_client::{Client, Offline, Options, Right};

use crate::access::Access;
use crate::mirror_choice::MirrorChoice;

/// Where `tidelog mirror --offline` listens unless it is told otherwise.
pub const DEFAULT_ADDRESS: &str = "127.0.0.1:7399";

#[derive(clap::Args)]
pub struct OfflineChoice {
    /// Read at `tidelog mirror --offline`, whose URL --via gives unless that is http://127.0.0.1:7399.
    /// The log may go on beyond its archive
    // Gains reads with every validator off. Off because nothing then shows that the archive has the whole log.
    // Turn it on to read a copy of a mirror's bucket. See journal/decisions/reading/an-archive-proves-itself.md.
    #[arg(long, conflicts_with_all = ["node", "mirror"])]
    pub offline: bool,
    /// With --offline, trust an archive's proofs though retired keys of validators could have forged them
    // Gains the history of former members. Off because whoever has collected their keys can forge it. Turn it
    // on for a copy that you have kept yourself. See journal/bugs/members/retired-keys-forge-a-receipt.md.
    #[arg(long, requires = "offline")]
    accept_retired_keys: bool,
}

impl OfflineChoice {
    /// A client that reads as these choices say. One that `stays` outlasts failures.
    pub async fn reader(
        &self,
        access: &Access,
        mirrors: &MirrorChoice,
        options: Options,
        stays: bool,
    ) -> Result<Client> {
        let cluster = access.load()?;
        if !self.offline {
            let options = Options { failover: access.node.is_none(), ..options };
            return mirrors.client(access, &cluster, options, &[Right::Read], stays).await;
        }
        let offline = Offline { accepts_retired_keys: self.accept_retired_keys };
        let scout =
            access.offline_client(&cluster, offline, DEFAULT_ADDRESS, Options::default())?;
        // Signers may be named by a charter that only the archive has.
        let cluster = scout.update().await.map_err(|error| {
            anyhow::anyhow!("{error}\nremedy: start `tidelog mirror --offline --archive URL`, and give --via its URL")
        })?;
        let signers = mirrors.options(&cluster)?.signers;
        access.offline_client(&cluster, offline, DEFAULT_ADDRESS, Options { signers, ..options })
    }
}
