//! `tidelog dev`: a whole cluster on this machine, a process for each validator and mirror, and a gateway.
//!
//! Validator I serves clients on port base + I and peers on port base + n + I, and the gateway is on
//! base + 2n. Each mirror and then each shard takes the next two ports, for clients and for peers. A process that dies is left
//! dead, so that the user can watch the others carry on. SIGHUP is passed on to them all.

mod children;
mod cut_over;
mod members;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use tidelog_ceremony::charter::append_handovers;
use tidelog_client::{Client, Options, State};
use tidelog_core::{
    Addresses, Cluster, FileError, Mirror, Mirrors, NodeId, Parties, Payers, Protocol, Rules,
    ValidatorId, Verifier, read_text,
};
use tidelog_daemon::log::{STDERR, STDOUT};
use tidelog_node::config::{Listen, NodeFile};
use tidelog_node::found::{Dealt, DealtPayers, add_payers, add_view_keys, cannot_write, edit_file};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::signal::unix::{self, SignalKind, signal};
use tokio::task::spawn_blocking;

use self::children::{Child, Children};
use self::members::{Member, Role};
use crate::access::DEFAULT_CLUSTER_FILE;
use crate::key_retention;

const DEFAULT_NODES: u16 = 4;
const DEFAULT_PAYERS: u16 = 2;
const DEFAULT_BASE_PORT: u16 = 7400;

#[derive(clap::Args)]
pub struct Args {
    /// How many validators [default: 4]
    #[arg(long, value_parser = clap::value_parser!(u16).range(4..=1000))]
    nodes: Option<u16>,
    /// How many payers, each with one account. The gateway pays as the first [default: 2]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=Payers::MAX_ACCOUNTS.into()))]
    payers: Option<u16>,
    /// How many mirrors. With any, they serve all reads and validators only vote [default: 0]
    #[arg(long, value_parser = clap::value_parser!(u16).range(0..=Mirrors::MAX as i64))]
    mirrors: Option<u16>,
    /// How many shards each mirror has, which fetch and keep its batches [default: 0]
    #[arg(long, value_parser = clap::value_parser!(u16).range(0..=Mirror::MAX_SHARDS as i64))]
    shards: Option<u16>,
    /// How long gateways remember an idempotency key, which is the most that their --keep-hours may be [default: 24h]
    #[arg(long, value_name = "TIME", value_parser = key_retention::seconds)]
    key_retention: Option<u32>,
    /// The folder for the cluster's files and data
    #[arg(long, default_value = ".tidelog")]
    dir: PathBuf,
    /// The first of the ports, of which each validator, mirror or shard takes two and the gateway one [default: 7400]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// Only write the files
    // Gains a cluster's files without its processes. Off so that one command gives a running cluster. Turn it
    // on to edit the settings first, or to start each validator yourself. Its gain was not measured, and it
    // has no journal entry.
    #[arg(long)]
    no_run: bool,
}

impl Args {
    fn cluster_file(&self) -> PathBuf {
        self.dir.join("cluster.toml")
    }

    fn payer_folder(&self, name: &str) -> PathBuf {
        self.dir.join(name)
    }

    fn gateway(&self, cluster: &Cluster) -> Option<Child> {
        let payer = cluster.committee.rules().payers.iter().next()?;
        let folder = self.dir.join("dev-gateway");
        // Its account has had no other gateway, and its outbox is as old as the validators' folders.
        let word = ["--forget-earlier-keys".into()];
        let flags = [
            ("--cluster", self.cluster_file().into()),
            ("--listen", gateway_address(cluster)?.into()),
            ("--payer-key", self.payer_folder(&payer.name).join("payer.key").into()),
            ("--dir", folder.into()),
        ];
        let flags = flags.into_iter().flat_map(|(flag, value)| [flag.into(), value]);
        Some(Child {
            name: "the gateway".into(),
            arguments: ["gateway".into()].into_iter().chain(flags).chain(word).collect(),
            pid_file: self.dir.join("gateway.pid"),
        })
    }
}

/// Where the gateway of `cluster` listens, if that has the addresses of a cluster which `dev` made.
pub fn gateway_address(cluster: &Cluster) -> Option<String> {
    let base: usize =
        cluster.addresses[0].client.strip_prefix("http://127.0.0.1:")?.parse().ok()?;
    Some(format!("127.0.0.1:{}", base + 2 * cluster.addresses.len()))
}

pub async fn run(args: Args) -> Result<()> {
    let hangups = signal(SignalKind::hangup())?;
    let cluster = if args.cluster_file().try_exists()? { reopen(&args)? } else { create(&args)? };
    if args.no_run {
        println!("{}", args.cluster_file().display());
        let command =
            |role: Role| role.child("I", &role.folder(&args.dir, "I")).command(&program());
        eprintln!("Run validator I with: {}", command(Role::Validator));
        if cluster.mirrors.iter().next().is_some() {
            eprintln!("Run mirror I with: {}", command(Role::Mirror));
        }
        if cluster.mirrors.iter().any(|it| !it.shards.is_empty()) {
            eprintln!("Run shard I with: {}", command(Role::Shard));
        }
        return Ok(());
    }
    let stop = tidelog_node::stop_signal()?;
    let mut children = Children::default();
    let outcome = tokio::select! {
        biased;
        () = stop => Ok(()),
        outcome = supervise(&args, &cluster, &mut children, hangups) => outcome,
    };
    children.stop().await;
    outcome
}

fn create(args: &Args) -> Result<Cluster> {
    let n = args.nodes.unwrap_or(DEFAULT_NODES);
    let base = args.base_port.unwrap_or(DEFAULT_BASE_PORT);
    let (mirrors, shards) = (args.mirrors.unwrap_or(0), args.shards.unwrap_or(0));
    ensure!(shards == 0 || mirrors > 0, "shards belong to mirrors\nremedy: give --mirrors too");
    let nodes = n + mirrors * (1 + shards);
    ensure!(
        base.checked_add(2 * nodes).is_some(),
        "{nodes} nodes need {} ports from {base} on\nremedy: choose a lower --base-port",
        2 * nodes + 1
    );
    let at = |port| SocketAddr::from(([127, 0, 0, 1], port));
    let listen = |id| match id < n {
        true => Listen { clients: at(base + id), peers: at(base + n + id) },
        false => Listen { clients: at(base + 2 * id + 1), peers: at(base + 2 * id + 2) },
    };
    let addresses = |id| Addresses {
        peer: listen(id).peers.to_string(),
        client: format!("http://{}", listen(id).clients),
    };
    let (payers, parties) = create_payers(args)?;
    let mut rules = Rules { payers, parties, ..Rules::for_size(n.into()) };
    rules.key_retention.seconds = args.key_retention.unwrap_or(rules.key_retention.seconds);
    let dealt = Dealt::new((0..n).map(addresses).collect(), rules, rand::random())?
        .with_sharded_mirrors((n..nodes).map(addresses).collect(), shards.into())
        .map_err(|(problem, _)| anyhow!(problem))?;
    for id in (0..n).map(ValidatorId) {
        dealt.create_node(
            id,
            &Role::Validator.folder(&args.dir, id),
            &NodeFile::new(listen(id.0)),
        )?;
    }
    for id in (n..nodes).map(NodeId) {
        let role = if id.0 < n + mirrors { Role::Mirror } else { Role::Shard };
        dealt.create_mirror(id, &role.folder(&args.dir, id), &NodeFile::new(listen(id.0)))?;
    }
    tidelog_node::appoint_founders(&dealt, &args.cluster_file())?;
    dealt.write_cluster_file(&args.cluster_file())?;
    Ok(dealt.cluster)
}

/// Writes the payers' keys, for a cluster that lists none yet. Commands find all their view keys beside
/// the cluster file.
fn create_payers(args: &Args) -> Result<(Payers, Parties)> {
    let dealt = DealtPayers::new(args.payers.unwrap_or(DEFAULT_PAYERS), rand::random())?;
    let payers = dealt.list();
    for payer in payers.iter() {
        // A start that was killed may have left keys which no cluster file lists.
        let folder = args.payer_folder(&payer.name);
        if folder.try_exists()? {
            std::fs::remove_dir_all(&folder)?;
        }
        dealt.write(payer.account, &folder)?;
    }
    add_view_keys(&args.dir, dealt.view_keys())?;
    Ok((payers, dealt.parties()))
}

fn reopen(args: &Args) -> Result<Cluster> {
    let mut cluster = Cluster::load(&args.cluster_file())?;
    members::catch_up(&args.dir, &mut cluster)?;
    append_handovers(&args.cluster_file(), &cluster)?;
    if cluster.epoch() == 0 && cluster.committee.rules().payers.is_empty() {
        let (payers, parties) = create_payers(args)?;
        add_payers(&args.cluster_file(), &payers, &parties)?;
        cluster = Cluster::load(&args.cluster_file())?;
    }
    let payers = cluster.committee.rules().payers.iter().count();
    let mirrors = cluster
        .mirrors
        .iter()
        .filter(|it| Role::Mirror.folder(&args.dir, it.node.id).exists())
        .count();
    let shards = cluster.mirrors.iter().next().map_or(0, |it| it.shards.len());
    let (n, first) = (cluster.thresholds().n, &cluster.addresses[0].client);
    ensure!(
        args.nodes.is_none_or(|nodes| usize::from(nodes) == n)
            && args.payers.is_none_or(|wanted| usize::from(wanted) == payers)
            && args.mirrors.is_none_or(|wanted| usize::from(wanted) == mirrors)
            && args.shards.is_none_or(|wanted| usize::from(wanted) == shards)
            && args.base_port.is_none_or(|port| first.ends_with(&format!(":{port}"))),
        "{} already holds a cluster of {n} validators, the first at {first}, {mirrors} mirrors of {shards} shards and {payers} payers\n\
         remedy: leave out --nodes, --mirrors, --shards, --payers and --base-port to reopen it, or choose another --dir",
        args.dir.display()
    );
    if cluster.charter().terms().protocol < Protocol::CURRENT {
        cut_over::run(&args.dir, &args.cluster_file(), &mut cluster, args.key_retention)?;
    }
    let kept = cluster.charter().terms().settings().key_retention.seconds;
    ensure!(
        args.key_retention.is_none_or(|wanted| wanted == kept),
        "{} already holds a cluster that keeps idempotency keys for {}\n\
         remedy: leave out --key-retention to reopen it, and change that with `tidelog charter draft --key-retention`",
        args.dir.display(),
        humantime::format_duration(Duration::from_secs(kept.into()))
    );
    declare_rehearsal(&args.cluster_file())?;
    Ok(cluster)
}

/// An earlier release did not write that, and newcomers need it in their copies of the file.
fn declare_rehearsal(path: &Path) -> Result<(), FileError> {
    edit_file(path, || {
        let text = read_text(path).map_err(|error| cannot_write(path, error))?;
        let is_said = text.lines().any(|it| it.trim_start().starts_with("rehearsal"));
        Ok((!is_said).then(|| format!("rehearsal = true\n{text}")))
    })
}

/// Starts the processes, and returns only if a validator cannot start or all have ended, or if the
/// terminal is closed.
async fn supervise(
    args: &Args,
    cluster: &Cluster,
    children: &mut Children,
    mut hangups: unix::Signal,
) -> Result<()> {
    let mut numbers = Vec::new();
    for Member { number, child, .. } in members::find(&args.dir, cluster)? {
        children.start(child)?;
        numbers.extend(number);
    }
    let mut validators = cluster.thresholds().n;
    let holders = (0..).map(ValidatorId).zip(cluster.validators());
    for (seat, holder) in holders.filter(|(seat, _)| !numbers.contains(seat)) {
        let (name, dir) = (holder.operator.name, args.dir.display());
        STDERR.line(format_args!(
            "{name} holds seat {seat}. Run it yourself, or move its folder into {dir}"
        ));
        validators -= 1;
    }
    tokio::select! {
        ready = until_ready(cluster, &numbers) => ready?,
        Some((Child { name, .. }, status)) = children.next_exit() => {
            bail!("{name} could not start ({status}), for the reason above")
        }
    }
    // The validators are of use without it, so a gateway that cannot start is only reported.
    let mut gateway_said = None;
    if let Some(gateway) = args.gateway(cluster) {
        gateway_said = BufReader::new(children.start(gateway)?).lines().next_line().await?;
    }
    greet(args, cluster, gateway_said);
    loop {
        tokio::select! {
            Some((child, status)) = children.next_exit() => {
                let (name, command) = (&child.name, child.command(&program()));
                STDERR.line(format_args!("{name} ended ({status}). Restart it with: {command}"));
                validators -= usize::from(child.arguments[0] == "node");
                ensure!(validators > 0, "every validator has ended");
            }
            _ = hangups.recv() => {
                STDERR.line("SIGHUP: the validators reload their configuration");
                children.hang_up();
                // A terminal that closes sends SIGHUP too, and then that line cannot be written.
                spawn_blocking(|| STDERR.drain(Duration::from_secs(5))).await?;
                ensure!(!STDERR.has_failed(), "its terminal is closed");
            }
        }
    }
}

async fn until_ready(cluster: &Cluster, numbers: &[ValidatorId]) -> Result<()> {
    let client = Client::of(cluster.clone(), Options::default())?;
    for &id in numbers {
        // Asking only after a pause lets a validator whose port is taken fail first.
        let mut pause = Duration::from_millis(if id == numbers[0] { 300 } else { 0 });
        loop {
            tokio::time::sleep(pause).await;
            if let Ok(status) = client.status(id).await
                && (status.state() == State::Voting || status.is_ready_mirror())
            {
                break;
            }
            pause = Duration::from_millis(50);
        }
    }
    Ok(())
}

fn greet(args: &Args, cluster: &Cluster, gateway_said: Option<String>) {
    let (validators, mirrors) = (cluster.validators(), cluster.present_mirrors());
    let (n, first) = (validators.len(), &validators[0].addresses.client);
    let (tidelog, file) = (program(), args.cluster_file());
    STDOUT.line(format_args!("{n} validators are running. The first serves clients at {first}"));
    if let Some(first) = mirrors.iter().next() {
        let (count, first) = (mirrors.iter().count(), &first.node.addresses.client);
        STDOUT.line(format_args!("Reads go to the mirrors. The first of {count} is at {first}"));
    }
    if let shards @ 1.. = mirrors.iter().map(|it| it.shards.len()).sum::<usize>() {
        STDOUT.line(format_args!("{shards} shards fetch and keep the mirrors' batches"));
    }
    if let Some(said) = gateway_said {
        STDOUT.line(format_args!("{said}, for applications; docs/tutorial.md starts there"));
    }
    STDOUT.line("Try this in another terminal, in this folder:\n");
    if file != Path::new(DEFAULT_CLUSTER_FILE) {
        STDOUT.line(format_args!("  export TIDELOG_CLUSTER={}", file.display()));
    }
    STDOUT
        .line(format_args!("  {tidelog} submit \"pay alice 10\" --key invoice-1 --receipt r.json"));
    STDOUT.line(format_args!("  {tidelog} verify r.json"));
    STDOUT.line(format_args!("  {tidelog} read --from 0 --follow"));
    STDOUT.line(format_args!("  {tidelog} status"));
    STDOUT.line(format_args!("\nCtrl-C stops them. Their data stays in {}", args.dir.display()));
}

/// This program as it was called, which is not on the PATH after `cargo run`.
fn program() -> String {
    std::env::args_os().next().unwrap_or_default().to_string_lossy().into_owned()
}
