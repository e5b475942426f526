//! `tidelog gateway`: the daemon through which a firm's applications pay and read.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Resource, getrlimit, setrlimit};
use tidelog_client::{Options, Right};
use tidelog_core::{Validity, read_text};
use tidelog_daemon::log::STDOUT;
use tidelog_gateway::outbox::{Assurance, Limits};
use tidelog_gateway::{Config, Gateway, Listen, Settings};
use tokio::signal::unix::{SignalKind, signal};

use crate::access::Access;
use crate::daemon::Daemon;
use crate::state;

const MB: u64 = 1_000_000;
/// What is stamped and not yet saved. The rest of what is pending does not age.
const PIPELINE_BYTES: u32 = 32 << 20;
/// The most that a read takes to remember one payment.
const REMEMBERED_BYTES: u64 = 40;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    access: Access,
    /// Where applications reach it. Off loopback it needs --listen-identity and --listen-token-file
    #[arg(long, default_value = "127.0.0.1:7408", value_name = "ADDRESS", value_parser = resolve)]
    listen: SocketAddr,
    /// The folder of its outbox, which remembers every key
    #[arg(long)]
    dir: PathBuf,
    /// Make an outbox if there is none. Only for the first start: a new outbox knows no key
    // Gains an empty outbox, so there is nothing to measure. Off because a gateway whose disk is not mounted
    // would forget every key and pay it again. Turn it on for the first start, and never in a service file.
    // See journal/bug-old-and-copied-outboxes.md.
    #[arg(long)]
    new: bool,
    /// Vouch that an earlier release last ran on this very folder, and not on a copy. Only for one start
    // Spares a converted outbox 32,768 slots without new payments, which took 18 minutes in one run of four
    // idle validators. Off because on a backup it can pay a key twice. Turn it on for the one start that
    // upgrades the folder in use. See journal/bug-backup-from-before-seals.md.
    #[arg(long, conflicts_with = "new")]
    upgrade: bool,
    /// Vouch also that the payments in its name which it does not know are a stranger's
    // Lets a converted outbox pay although a stranger has imitated it; there is nothing to measure. Off
    // because those payments may be its original's, and would be made again. Turn it on only when the gateway
    // has stopped for them, and your own records show that they are not yours. See
    // journal/bug-backup-from-before-seals.md.
    #[arg(long, requires = "upgrade")]
    ignore_imitations: bool,
    /// A PEM file that holds the certificate chain and the key with which it serves TLS
    #[arg(long, value_name = "FILE")]
    listen_identity: Option<PathBuf>,
    /// A file that holds the token that applications must present
    #[arg(long, value_name = "FILE")]
    listen_token_file: Option<PathBuf>,
    /// The disk for its records. When they reach it, the oldest keys are forgotten
    #[arg(long, default_value_t = 10_000, value_name = "MB")]
    #[arg(value_parser = clap::value_parser!(u32).range(64..))]
    disk_mb: u32,
    /// No key is forgotten sooner; new payments are refused instead
    #[arg(long, default_value_t = 24, value_name = "HOURS")]
    keep_hours: u32,
    /// The memory for payments that have no outcome yet
    #[arg(long, default_value_t = 128, value_name = "MB")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pending_mb: u32,
    /// For how many slots a payment is valid, from when it is first sent
    #[arg(long, default_value_t = Validity::LONGEST, value_name = "SLOTS")]
    lifetime: u16,
    /// The memory in which all reads together remember payments. Beyond it they get slower
    #[arg(long, default_value_t = 2560, value_name = "MB")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    read_mb: u32,
    #[command(flatten)]
    daemon: Daemon,
}

fn resolve(address: &str) -> io::Result<SocketAddr> {
    // Where `localhost` has two addresses, applications that name 127.0.0.1 must find it too.
    let addresses = std::net::ToSocketAddrs::to_socket_addrs(address)?;
    addresses.min_by_key(SocketAddr::is_ipv6).ok_or(io::ErrorKind::AddrNotAvailable.into())
}

pub async fn run(args: Args) -> Result<()> {
    args.daemon.start(args.access.json)?;
    let stop = tidelog_node::stop_signal()?;
    // A file that reaches the limit on its size is then an error of the disk, like any other.
    let _too_large = signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))?;
    // There is nothing to reload, and no reason to end.
    let _hangups = signal(SignalKind::hangup())?;
    let mut descriptors = getrlimit(Resource::Nofile);
    descriptors.current = descriptors.maximum;
    let _ = setrlimit(Resource::Nofile, descriptors);

    let cluster = args.access.load()?;
    let remembered_payments = (u64::from(args.read_mb) * MB / REMEMBERED_BYTES) as usize;
    let memos = Some(args.dir.join(state::MEMOS));
    let options = Options {
        pipeline_bytes: PIPELINE_BYTES,
        remembered_payments,
        memos,
        ..Options::default()
    };
    let client = args.access.client(&cluster, options, &[Right::Submit, Right::Read], true).await?;
    let read =
        |path: PathBuf| read_text(&path).with_context(|| format!("cannot read {}", path.display()));
    let tls_pem = args.listen_identity.map(read).transpose()?;
    let token = args.listen_token_file.map(read).transpose()?.map(|it| it.trim().to_owned());
    let scheme = if tls_pem.is_some() { "https" } else { "http" };
    let assurance = match (args.upgrade, args.ignore_imitations) {
        (false, _) => Assurance::None,
        (true, false) => Assurance::Latest,
        (true, true) => Assurance::Imitated,
    };
    let config = Config {
        folder: args.dir,
        new: args.new,
        assurance,
        listen: Listen { address: args.listen, tls_pem, token },
        limits: Limits {
            pending_bytes: u64::from(args.pending_mb) * MB,
            disk_bytes: u64::from(args.disk_mb) * MB,
            keep: Duration::from_hours(args.keep_hours.into()),
        },
        settings: Settings { lifetime: args.lifetime },
    };
    let gateway = Gateway::open(&cluster.committee, client, config).await?;
    STDOUT.line(format_args!("The gateway serves at {scheme}://{}", gateway.address()));
    tokio::select! {
        () = stop => Ok(()),
        never = gateway.serve() => match never {},
    }
}
