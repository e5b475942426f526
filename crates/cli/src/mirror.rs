//! `tidelog mirror`: one mirror, or one shard of a mirror, in this process. SIGHUP makes it reload its configuration.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use tidelog_core::{Cluster, Slot};
use tidelog_node::port::offline::{self, Archives};
use tidelog_node::{Hooks, stop_signal};
use tidelog_store::{BucketArchive, Place};

use crate::access::DEFAULT_CLUSTER_FILE;
use crate::daemon::Daemon;
use crate::offline_choice::DEFAULT_ADDRESS;

#[derive(clap::Args)]
pub struct Args {
    /// The node.toml of the mirror or the shard
    #[arg(long, value_name = "FILE", default_value = "node.toml")]
    config: PathBuf,
    /// The charter that is to make this newcomer a member. Once that has been passed, leave this out
    #[arg(long, value_name = "FILE")]
    charter: Option<PathBuf>,
    /// On an empty data folder, begin with the block that holds this slot, and never serve earlier ones
    // Gains a mirror that serves at once, without first downloading the whole log. Off because a reader of old
    // slots needs `agree` mirrors that have them. Give it when payees wait for a replacement. See
    // journal/decisions/reading/running-mirrors.md.
    #[arg(long, value_name = "SLOT")]
    from: Option<u64>,
    /// Only serve a copy of a mirror's bucket, to readers that give --offline. It needs no key and
    /// no peer, and writes nothing
    // Gains reads, receipts and statements with every validator off. Off because it follows no log. Turn it on
    // to audit an archive. See journal/decisions/reading/an-archive-proves-itself.md.
    #[arg(long, requires = "archive", conflicts_with_all = ["config", "charter", "from"])]
    pub offline: bool,
    /// With --offline: s3://BUCKET/PREFIX, or a folder with a copy of that. Repeat it for each of the
    /// mirror's shards. The AWS_* variables say how to reach a bucket
    #[arg(long, value_name = "URL", requires = "offline")]
    archive: Vec<String>,
    /// With --offline: the cluster file
    #[arg(long, env = "TIDELOG_CLUSTER", default_value = DEFAULT_CLUSTER_FILE, value_name = "FILE")]
    cluster: PathBuf,
    /// With --offline: the address on loopback at which it serves
    #[arg(long, default_value = DEFAULT_ADDRESS, value_name = "ADDRESS", requires = "offline")]
    listen: SocketAddr,
    /// Log a JSON object a line
    // As for `tidelog node`.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    daemon: Daemon,
}

pub fn run(args: Args) -> Result<()> {
    args.daemon.start(args.json)?;
    Ok(tidelog_node::run_mirror(
        &args.config,
        args.charter.as_deref(),
        args.from.map(Slot),
        Hooks::default(),
    )?)
}

pub async fn run_offline(Args { archive, cluster, listen, json, daemon, .. }: Args) -> Result<()> {
    let stop = stop_signal()?;
    daemon.start(json)?;
    let open = move || {
        let place = |url: String| {
            let bucket = url.contains("://").then(|| BucketArchive::new(&url, []));
            let bucket = bucket.transpose().context("cannot use --archive")?;
            let place =
                bucket.map_or(Place::Folder((&url).into()), |it| Place::Bucket(Arc::new(it)));
            Ok((url, place))
        };
        let places = archive.into_iter().map(place).collect::<Result<_>>()?;
        anyhow::Ok(Archives::open(Cluster::load(&cluster)?, places)?)
    };
    let serve = async {
        let archives = tokio::task::spawn_blocking(open).await??;
        anyhow::Ok(offline::serve(archives, listen).await?)
    };
    tokio::select! {
        () = stop => Ok(()),
        outcome = serve => outcome,
    }
}
