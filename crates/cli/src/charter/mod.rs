//! `tidelog charter`: changing the members, keys, payers, mirrors or protocol of a running cluster.

mod draft;
mod health;
mod stated_retention;
mod submit;
pub mod wait;

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use tidelog_ceremony::charter::{
    self, Enrolment, NewRole, NodeFiles, Proposal, cautions, differences,
};
use tidelog_client::{Client, Options, Overview, Right};
use tidelog_core::{Addresses, Cluster, Operator, Protocol};
use tokio::task::spawn_blocking;

use crate::access::{Access, DEFAULT_CLUSTER_FILE, with_remedy};
use crate::{state, witness};

/// How long these commands wait for one answer of a validator.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make new keys for a validator, and write NAME.member
    Rotate {
        /// The validator's node.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The folder for the .member file
        #[arg(long, value_name = "DIR")]
        out: Option<PathBuf>,
    },
    /// Make the folder of a new validator, mirror or shard, and write NAME.member
    Enrol(Enrol),
    /// Print the next charter, with the changes that the options name
    #[command(mut_arg("json", |it| it.hide(true)))]
    Draft(draft::Args),
    /// Say what a charter changes, and print the hash to compare
    Show {
        /// The .charter file
        charter: PathBuf,
        /// The cluster file
        #[arg(long, env = "TIDELOG_CLUSTER", default_value = DEFAULT_CLUSTER_FILE, value_name = "FILE")]
        cluster: PathBuf,
    },
    /// Sign a charter with a validator's key, and write NAME.approval
    #[command(mut_arg("json", |it| it.hide(true)), mut_arg("cluster", |it| it.hide(true)))]
    Approve {
        /// The .charter file
        charter: PathBuf,
        /// The validator's node.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The folder for the .approval file
        #[arg(long, default_value = "approvals", value_name = "DIR")]
        out: PathBuf,
        #[command(flatten)]
        access: Access,
    },
    /// Give a new validator the share of the coin that is in its leaver's approval
    Inherit {
        /// The .charter file
        charter: PathBuf,
        /// The .approval files, or folders of them
        #[arg(required = true)]
        approvals: Vec<PathBuf>,
        /// The new validator's node.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Have an approved charter ordered, and wait until its epoch has begun
    #[command(mut_arg("json", |it| it.hide(true)))]
    Submit(submit::Args),
    /// Wait for the proof that a protocol is in force, and append it to the cluster file
    #[command(mut_arg("json", |it| it.hide(true)))]
    Wait(wait::Args),
    /// Append the proofs of all later handovers to a cluster file
    #[command(mut_arg("json", |it| it.hide(true)), mut_arg("cluster", |it| it.hide(true)))]
    Update {
        /// The cluster file
        file: PathBuf,
        #[command(flatten)]
        access: Access,
    },
}

#[derive(clap::Args)]
pub struct Enrol {
    /// A name for the node, by which all members will know it
    name: String,
    /// Where validators will reach it
    #[arg(long, value_name = "HOST:PORT")]
    peer: String,
    /// Where clients will reach it
    #[arg(long, value_name = "URL")]
    client: String,
    /// Make a mirror
    #[arg(long)]
    mirror: bool,
    /// Make a shard of the mirror with this name
    #[arg(long, value_name = "MIRROR", conflicts_with = "mirror")]
    shard_of: Option<String>,
    /// Whom the members should call about it
    #[arg(long, default_value = "", hide_default_value = true, value_name = "TEXT")]
    contact: String,
    /// The cluster file, of which the node gets a copy [default: .tidelog/cluster.toml, if there is one]
    #[arg(long, env = "TIDELOG_CLUSTER", value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// The node's own folder, which holds its secrets [default: NAME]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The folder for the .member file
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Rotate { config, out } => {
            introduce(&charter::rotate(&config, &out.unwrap_or_default())?);
            eprintln!(
                "The validator changes to that key by itself when the charter's epoch begins."
            );
        }
        Command::Enrol(args) => enrol(args)?,
        Command::Draft(args) => {
            let (access, mut change) = args.try_into()?;
            let mut cluster = access.load()?;
            let mut overview = Err(anyhow::anyhow!("no validator could be asked"));
            match newest(&access, &cluster).await {
                Ok(newest) => {
                    cluster.catch_up_with(&newest);
                    overview = ask_overview(&access, &cluster).await;
                }
                Err(error) => eprintln!(
                    "warning: this draft is of no use if epoch {} is over, and no validator could \
                     be asked: {error:#}",
                    cluster.epoch()
                ),
            }
            if let Ok(overview) = &overview {
                health::require_known_mirrors(&cluster, change.agree, overview)?;
            }
            if cluster.charter().terms().protocol < Protocol::CURRENT && change.is_cut_over() {
                let client = access.client(&cluster, options(), &[], true).await?;
                stated_retention::propose(&client, &mut change.key_retention).await?;
            }
            let proposal = charter::draft(&cluster, &access.cluster, &change)?;
            health::judge(&proposal, &overview)?;
            io::stdout().write_all(proposal.text().as_bytes())?;
            eprint!("{}", summary(&proposal));
        }
        Command::Show { charter, cluster } => {
            let mut cluster = Cluster::load(&cluster)?;
            state::proofs(None).inspect(|it| _ = it.load(&mut cluster));
            let proposal = Proposal::open(&charter, cluster)?;
            io::stdout().write_all(summary(&proposal).as_bytes())?;
        }
        Command::Approve { charter, config, out, access } => {
            approve(&charter, &config, &out, access).await?;
        }
        Command::Inherit { charter, approvals, config } => {
            let node = NodeFiles::open(&config)?;
            charter::inherit(&Proposal::open(&charter, node.cluster.clone())?, &node, &approvals)?;
            eprintln!(
                "The validator's key file has its share of the coin. Back that file up. If the \
                 validator votes already, restart it."
            );
        }
        Command::Submit(args) => {
            let (proposal, approved) = args.check()?;
            if let Some(approved) = approved {
                let client = connect(&args.access, &proposal.cluster, &[Right::Submit]).await?;
                args.propose(&client, &approved, proposal.next.terms().epoch).await?;
            }
            eprintln!("The charter is in force. Its epoch is:");
            println!("{}", proposal.next.terms().epoch);
        }
        Command::Wait(args) => wait::run(args, options()).await?,
        Command::Update { file, mut access } => {
            let cluster = Cluster::load(&file)?;
            access.cluster.clone_from(&file);
            let newest = newest(&access, &cluster).await?;
            charter::append_handovers(&file, &newest)?;
            eprintln!("{} knew epoch {}, and now knows epoch:", file.display(), cluster.epoch());
            println!("{}", newest.epoch());
        }
    }
    Ok(())
}

fn enrol(
    Enrol { name, peer, client, mirror, shard_of, contact, cluster, dir, out }: Enrol,
) -> Result<()> {
    let cluster = cluster.or(Some(DEFAULT_CLUSTER_FILE.into()).filter(|it: &PathBuf| it.exists()));
    let dir = dir.unwrap_or_else(|| name.clone().into());
    let node = (Operator { name, contact }, Addresses { peer, client });
    let role = shard_of
        .map_or(if mirror { NewRole::Mirror } else { NewRole::Validator }, NewRole::ShardOf);
    let mirror = !matches!(role, NewRole::Validator);
    let made = charter::enrol(&dir, &out.unwrap_or_default(), cluster.as_deref(), node, role)?;
    introduce(&made);
    if cluster.is_none() {
        eprintln!("Copy the cluster file to {}.", dir.join("cluster.toml").display());
    }
    if !mirror {
        eprintln!(
            "Take the leaver's share of the coin: tidelog charter inherit next.charter approvals/ --config {}",
            made.config.display()
        );
        eprintln!(
            "Name its witness, and run once: tidelog witness --config {} --charter next.charter --first",
            made.config.display()
        );
    }
    eprintln!(
        "Start it before the charter is submitted: tidelog {} --config {} --charter next.charter",
        if mirror { "mirror" } else { "node" },
        made.config.display()
    );
    Ok(())
}

fn introduce(Enrolment { file, signing_key, .. }: &Enrolment) {
    println!("{}", file.display());
    eprintln!(
        "Give that file to whoever drafts the charter, and back up the node's key file. Tell every \
         member the new public key, by another way than the file takes:\n{signing_key}"
    );
}

async fn approve(charter: &Path, config: &Path, out: &Path, access: Access) -> Result<()> {
    let node = &NodeFiles::open(config)?;
    let mut proposal = Proposal::open(charter, node.cluster.clone())?;
    let mut warning = None;
    if proposal.is_in_force() == Ok(false) {
        let seat = node.seat(&proposal.present)?;
        if proposal.next.terms().protocol > proposal.present.terms().protocol {
            let config = config.to_owned();
            spawn_blocking(move || witness::require_fit_for_cut_over(&config)).await??;
        }
        if let Some(url) = health::plain_port(&node.settings) {
            let id = proposal.present.terms().seats[seat.index()].node.id;
            proposal.cluster.redirect(id, |it| it.client = url);
        }
        let overview = ask_overview(&access.or_via(seat), &proposal.cluster).await;
        health::require_shares(&proposal, seat, &overview)?;
        warning = health::judge(&proposal, &overview)?;
    }
    let file = charter::approve(&proposal, node, out)?;
    eprint!("{}", summary(&proposal));
    warning.iter().for_each(|it| eprintln!("warning: {it}"));
    println!("{}", file.display());
    eprintln!(
        "Give that file to whoever submits. Once you have, only another charter can cancel it."
    );
    Ok(())
}

fn summary(proposal: &Proposal) -> String {
    let (terms, thresholds) = (proposal.next.terms(), proposal.thresholds());
    let state = match proposal.is_in_force() {
        Ok(true) => "That epoch has begun.".into(),
        _ => format!("It needs {} of the {} validators' approvals.", thresholds.q, thresholds.n),
    };
    let head = format!("The charter of epoch {} of the cluster {}", terms.epoch, terms.cluster);
    let mut changes = differences(proposal);
    if changes.is_empty() {
        changes.push("It changes nothing, and so only cancels all other drafts.".into());
    }
    let hash = vec![
        "Compare its hash with the other members, by another way than the file took:".into(),
        proposal.next.hash().to_string(),
    ];
    let parts = [vec![head, state], changes, cautions(proposal), hash];
    let parts = parts.iter().filter(|it| !it.is_empty()).map(|lines| lines.join("\n") + "\n");
    Vec::from_iter(parts).join("\n")
}

async fn connect(access: &Access, cluster: &Cluster, needs: &'static [Right]) -> Result<Client> {
    access.client(cluster, options(), needs, false).await
}

async fn ask_overview(access: &Access, cluster: &Cluster) -> Result<Overview> {
    let client = connect(access, cluster, &[]).await?;
    Ok(client.overview(client.home()).await?)
}

fn options() -> Options {
    Options { timeout: PATIENCE, ..Options::default() }
}

async fn newest(access: &Access, cluster: &Cluster) -> Result<std::sync::Arc<Cluster>> {
    connect(access, cluster, &[]).await?.update().await.map_err(with_remedy)
}
