//! `tidelog gateway`: the daemon through which a firm's applications pay and read.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use rustix::process::{Resource, getrlimit, setrlimit};
use tidelog_client::Options;
use tidelog_core::Validity;
use tidelog_database::Database;
use tidelog_gateway::outbox::Limits;
use tidelog_gateway::{Applications, Config, Gateway, Listen, Settings, Store};
use tokio::signal::unix::{SignalKind, signal};

use crate::access::{Access, MB};
use crate::daemon::Daemon;
use crate::read::MEMO_MB;

const OUTBOX_VARIABLE: &str = "TIDELOG_OUTBOX";
/// The most that a read takes to remember one payment.
const REMEMBERED_BYTES: u64 = 40;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    access: Access,
    /// Where applications reach it. Off loopback it needs --listen-identity and --applications
    #[arg(long, default_value = "127.0.0.1:7408", value_name = "ADDRESS", value_parser = resolve)]
    listen: SocketAddr,
    /// The folder of its outbox, which remembers every key
    #[arg(long, required_unless_present = "outbox", conflicts_with = "outbox")]
    dir: Option<PathBuf>,
    /// In place of that, a database that several gateways share, as postgresql://USER@HOST,HOST/NAME. Its
    /// replication must be synchronous
    #[arg(long, env = OUTBOX_VARIABLE, hide_env_values = true, value_name = "ADDRESS")]
    outbox: Option<String>,
    /// A file that holds that database's password; PGPASSWORD works too
    #[arg(long, value_name = "FILE", requires = "outbox")]
    outbox_password_file: Option<PathBuf>,
    /// The PEM certificates by which that database is trusted, instead of the system's
    #[arg(long, env = "PGSSLROOTCERT", value_name = "FILE")]
    outbox_ca: Option<PathBuf>,
    /// A PEM file that holds the certificate and the key to show that database
    #[arg(long, value_name = "FILE", requires = "outbox")]
    outbox_identity: Option<PathBuf>,
    /// Make the outbox, which does not exist yet. Give this at the first start only
    #[arg(long)]
    new: bool,
    /// A PEM file that holds the certificate chain and the key with which it serves TLS
    #[arg(long, value_name = "FILE")]
    listen_identity: Option<PathBuf>,
    /// A TOML file that lists the applications, each with its credential and its rights. SIGHUP reloads it
    #[arg(long, value_name = "FILE")]
    applications: Option<PathBuf>,
    /// In place of that, a file that holds one token, which gives every right
    #[arg(long, value_name = "FILE", conflicts_with = "applications")]
    listen_token_file: Option<PathBuf>,
    /// A file to which it appends who did what, before it does it. SIGHUP opens it again
    #[arg(long, value_name = "FILE")]
    audit_log: Option<PathBuf>,
    /// The disk for its outbox. A key takes 100 bytes of it, and recent receipts take what is left
    #[arg(long, default_value_t = 10_000, value_name = "MB")]
    #[arg(value_parser = clap::value_parser!(u32).range(4..))]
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
    /// The folder in which it keeps what its reads have looked back over, so that a restart does not repeat that
    /// [default: `memos` in --dir, or else its memory]
    #[arg(long, value_name = "DIR")]
    memos: Option<PathBuf>,
    /// How much it keeps there
    #[arg(long, default_value_t = MEMO_MB, value_name = "MB")]
    memo_mb: u32,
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
    // Until the port is open there is nothing to reload, and no reason to end.
    let _hangups = signal(SignalKind::hangup())?;
    let mut descriptors = getrlimit(Resource::Nofile);
    descriptors.current = descriptors.maximum;
    let _ = setrlimit(Resource::Nofile, descriptors);

    let cluster = args.access.load()?;
    let remembered_payments = (u64::from(args.read_mb) * MB / REMEMBERED_BYTES) as usize;
    let options = Options {
        remembered_payments,
        memo_bytes: u64::from(args.memo_mb) * MB,
        memo_folder: args.memos.or(args.dir.as_ref().map(|dir| dir.join("memos"))),
        ..Options::default()
    };
    let client = args.access.client(&cluster, options).await?;
    let applications = match (args.applications, args.listen_token_file) {
        (Some(list), _) => Applications::Listed(list),
        (None, Some(token)) => Applications::Token(token),
        (None, None) => Applications::Anybody,
    };
    let scheme = if args.listen_identity.is_some() { "https" } else { "http" };
    let store = match args.outbox {
        None => Store::Folder(args.dir.expect("one of the two is required")),
        Some(address) => Store::Postgres(Database {
            is_private: std::env::var(OUTBOX_VARIABLE).is_ok_and(|it| it == address),
            address,
            password_file: args.outbox_password_file,
            ca: args.outbox_ca,
            identity: args.outbox_identity,
            flag: "--outbox",
            application: "tidelog gateway",
        }),
    };
    let config = Config {
        store,
        new: args.new,
        listen: Listen {
            address: args.listen,
            identity: args.listen_identity,
            applications,
            audit_log: args.audit_log,
        },
        limits: Limits {
            pending_bytes: u64::from(args.pending_mb) * MB,
            disk_bytes: u64::from(args.disk_mb) * MB,
            keep: Duration::from_hours(args.keep_hours.into()),
        },
        settings: Settings { lifetime: args.lifetime },
    };
    // Opening waits for a database that is away, and must heed a stop meanwhile.
    let serve = async {
        let gateway = Gateway::open(&cluster.committee, client, config).await?;
        let _ = writeln!(io::stdout(), "The gateway serves at {scheme}://{}", gateway.address());
        // On a worker, so that a payment does not have to wake this thread too.
        Err(tokio::spawn(gateway.serve()).await?.into())
    };
    tokio::select! {
        () = stop => Ok(()),
        failure = serve => failure,
    }
}
