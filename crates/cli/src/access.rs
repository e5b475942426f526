//! The options that all client commands share: which cluster, which validator, and as whom.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use tidelog_client::{Client, Credentials, Error, Identity, Options};
use tidelog_core::{Cluster, ValidatorId};

pub const DEFAULT_CLUSTER_FILE: &str = ".tidelog/cluster.toml";

#[derive(clap::Args)]
pub struct Access {
    /// The cluster file
    #[arg(long, env = "TIDELOG_CLUSTER", default_value = DEFAULT_CLUSTER_FILE, value_name = "FILE")]
    pub cluster: PathBuf,
    /// The validator to ask
    #[arg(long, value_name = "I")]
    pub node: Option<u16>,
    /// Print JSON
    #[arg(long)]
    pub json: bool,
    /// A file that holds the token for validators' client ports
    #[arg(long, env = "TIDELOG_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// A PEM file that holds this client's certificate and its key
    #[arg(long, env = "TIDELOG_IDENTITY", value_name = "FILE")]
    identity: Option<PathBuf>,
    /// The PEM certificates by which https addresses are trusted
    #[arg(long, env = "TIDELOG_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
}

impl Access {
    pub fn load(&self) -> Result<Cluster> {
        Ok(Cluster::load(&self.cluster)?)
    }

    /// A client with `options`, but for its home and its credentials.
    pub fn client(&self, cluster: &Cluster, options: Options) -> Result<Client> {
        let read = |path: &PathBuf| {
            fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
        };
        ensure!(
            self.ca.is_some()
                || !cluster.addresses.iter().any(|it| it.client.starts_with("https:")),
            "{} has https addresses, and no certificate is trusted\n\
             remedy: name the ports' certificates, or their authorities, with --ca",
            self.cluster.display()
        );
        let token = self.token_file.as_ref().map(read).transpose()?;
        let identity = self.identity.as_ref().map(read).transpose()?;
        let credentials = Credentials {
            token: token.map(|token| token.trim().to_owned()),
            identity: identity.map(|pem| Identity::from_pem(&pem, &pem)),
            ca_pem: self.ca.as_ref().map(read).transpose()?.map(String::into_bytes),
        };
        let options = Options { home: ValidatorId(self.node.unwrap_or(0)), credentials, ..options };
        let addresses = cluster.addresses.iter().map(|addresses| addresses.client.clone());
        Ok(Client::new(cluster.committee.clone(), addresses.collect(), options)?)
    }
}

/// Adds what a user of the command line can do about `error`.
pub fn with_remedy(error: Error) -> anyhow::Error {
    let remedy = match error {
        Error::Denied { .. } => "ask its operator for a token, and name it with --token-file",
        // The TLS library's errors reach us only as text.
        Error::Unavailable { ref reason, .. } if reason.contains("invalid peer certificate") => {
            "the port's certificate must name its host, be no authority's, and be trusted by --ca"
        }
        Error::Unavailable { .. } | Error::Timeout { .. } => {
            "make sure that enough validators run; `tidelog dev` starts a local cluster"
        }
        Error::FalseAnswer { .. } => {
            "check that --cluster is this cluster's file, or try another --node"
        }
        Error::VoteOnly { .. } => {
            "leave --node out, or name one that `tidelog status` shows reading"
        }
        Error::Size(_) => "send at least one byte, and split what is larger",
        _ => return error.into(),
    };
    anyhow!("{error}\nremedy: {remedy}")
}
