//! `tidelog mirror`: one mirror, in this process. `tidelog mirror new` makes its folder first.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use tidelog_core::{Addresses, Cluster, Mirror, MirrorKey, Operator, ValidatorId, Verifier};
use tidelog_node::Hooks;
use tidelog_node::config::{Listen, NodeFile};
use tidelog_node::found::{create_mirror, write_file};

use crate::access::DEFAULT_CLUSTER_FILE;
use crate::daemon::Daemon;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    /// The mirror's node.toml
    #[arg(long, value_name = "FILE", required = true)]
    config: Option<PathBuf>,
    /// Log a JSON object a line
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    daemon: Daemon,
    #[command(subcommand)]
    step: Option<Step>,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Make a mirror's key and configuration, and print its table for the cluster file
    New(New),
}

#[derive(clap::Args)]
struct New {
    /// A name for this mirror, by which all members will know it
    name: String,
    /// Whom the members should call about it, such as "Acme Bank, +1 555 0100"
    #[arg(long, default_value = "", hide_default_value = true, value_name = "TEXT")]
    contact: String,
    /// Where validators will reach it
    #[arg(long, value_name = "HOST:PORT")]
    peer: String,
    /// Where clients will reach it
    #[arg(long, value_name = "URL")]
    client: String,
    /// The folder to make, for its key, its configuration and its data
    #[arg(long, default_value = "mirror")]
    dir: PathBuf,
    /// The cluster file, which the mirror will read too
    #[arg(long, env = "TIDELOG_CLUSTER", default_value = DEFAULT_CLUSTER_FILE, value_name = "FILE")]
    cluster: PathBuf,
}

pub fn run(Args { config, json, daemon, step }: Args) -> Result<()> {
    if let Some(Step::New(new)) = step {
        return announce(new);
    }
    daemon.start(json)?;
    let config = config.expect("it is required without a step");
    Ok(tidelog_node::run_mirror(&config, Hooks::default())?)
}

fn announce(New { name, contact, peer, client, dir, cluster }: New) -> Result<()> {
    let (addresses, operator) = (Addresses { peer, client }, Operator { name, contact });
    let malformed = |(key, remedy)| anyhow!("the mirror's `{key}` is malformed\nremedy: {remedy}");
    addresses.check().and(operator.check()).map_err(malformed)?;
    // The client port stays on loopback until its operator gives it a certificate and a list of clients.
    let port = |address: &str| address.rsplit(':').next()?.parse::<u16>().ok();
    let (peers, clients) = port(&addresses.peer).zip(port(&addresses.client)).context("no port")?;
    let listen = Listen {
        peers: SocketAddr::from((Ipv4Addr::UNSPECIFIED, peers)),
        clients: SocketAddr::from((Ipv4Addr::LOCALHOST, clients)),
    };
    let file = NodeFile { cluster: std::path::absolute(&cluster)?, ..NodeFile::new(listen) };
    let mirror = create(&Cluster::load(&cluster)?, &dir, &file, addresses, operator)?;
    println!("\n{}", mirror.to_toml().trim_end());
    eprintln!(
        "Add that table, which is also in {0}/mirror.toml, to the end of every copy of the cluster file, and \
         send each validator and mirror SIGHUP. Then run: tidelog mirror --config {0}/node.toml",
        dir.display()
    );
    Ok(())
}

/// Makes `folder` a mirror with a new key, and the first number that is free in `cluster`.
pub fn create(
    cluster: &Cluster,
    folder: &Path,
    file: &NodeFile,
    addresses: Addresses,
    operator: Operator,
) -> Result<Mirror> {
    let mut taken = cluster.operators.iter().chain(cluster.mirrors.iter().map(|it| &it.operator));
    ensure!(
        taken.all(|other| other.name != operator.name),
        "the cluster already has a node called {}\nremedy: choose another name",
        operator.name
    );
    let mut ids = cluster.committee.thresholds().mirror_ids().map(|id| ValidatorId(id as u16));
    let id = ids.find(|id| cluster.mirror(*id).is_none()).context(
        "the cluster has as many mirrors as it may\nremedy: take one out of the cluster file",
    )?;
    let key = MirrorKey { signing: rand::random() };
    let mirror = Mirror { id, signing_key: key.public(), addresses, operator };
    create_mirror(folder, file, &key)?;
    write_file(&folder.join("mirror.toml"), format!("\n{}", mirror.to_toml()))?;
    Ok(mirror)
}
