//! `tidelog token`: a new token for one node's client port, which clients show to no other node.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Result;
use tidelog_core::{Cluster, Digest, read_toml};
use tidelog_daemon::log::STDERR;
use tidelog_node::config::{KeyFile, MirrorKey, NodeFile, proofs, read_secret};

#[derive(clap::Args)]
pub struct Args {
    /// The node.toml of the validator or mirror that is to admit the token
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

/// It loads no `Config`, which is refused before a charter lists the node and its port is locked.
pub fn run(Args { config }: Args) -> Result<()> {
    let file: NodeFile = read_toml(&config, "name the node's node.toml")?;
    let folder = config.parent().unwrap_or(Path::new(""));
    let mut cluster = Cluster::load(&folder.join(file.cluster))?;
    proofs::read(&folder.join(file.data), &mut cluster)?;
    let keys = folder.join(file.key);
    let key = match read_secret::<MirrorKey>(&keys) {
        Ok(mirror) => mirror.public(),
        Err(_) => KeyFile::read(&keys)?.present().member().signing_key,
    };
    let token = tidelog_client::new_token(&cluster, key);
    writeln!(io::stdout(), "{token}")?;
    let hash = Digest::of(token.as_bytes());
    STDERR.line(format_args!("list it in [[port.clients]] with token_sha256 = \"{hash}\""));
    Ok(())
}
