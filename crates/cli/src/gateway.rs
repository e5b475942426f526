//! `tidelog gateway`: the daemon through which a firm's applications pay and read.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::FutureExt;
use rustix::process::{Resource, getrlimit, setrlimit};
use tidelog_client::{KeyHolder, MemberKeys, Options, Right};
use tidelog_core::{PayerKey, Protocol, Verifier};
use tidelog_daemon::log::STDOUT;
use tidelog_gateway::{Config, Gateway, Listen, Paying, SigningKey, prepare_cut_over};
use tidelog_hsm::Device;
use tidelog_node::config::read_secret;
use tokio::signal::unix::{SignalKind, signal};

use crate::access::Access;
use crate::charter::wait::until_protocol;
use crate::daemon::Daemon;
use crate::mirror_choice::MirrorChoice;
use crate::payer_key_choice::PayerKeyChoice;
use crate::state;
use crate::view_key_choice::ViewKeyChoice;

const MB: u64 = 1_000_000;
/// The most that a read takes to remember one payment.
const REMEMBERED_BYTES: u64 = 40;
/// Memos take at most this part of the folder.
const MEMO_SHARE: u64 = 16;
/// More would only wait for the one thread that writes the chain. Over HTTP, where each payment gets
/// a receipt, that thread has about a twelfth of the work.
const MOST_WORKERS: usize = 16;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    mirrors: MirrorChoice,
    #[command(flatten)]
    view_keys: ViewKeyChoice,
    /// Where applications reach it. Off loopback it needs --listen-identity, and --applications or --listen-token-file
    #[arg(long, default_value = "127.0.0.1:7408", value_name = "ADDRESS", value_parser = resolve)]
    listen: SocketAddr,
    /// The signing key of the account from which it pays: a file, or the pkcs11: URI of a key in an HSM. Without one it only reads
    #[arg(long, value_name = "FILE", requires = "dir", overrides_with = "payer_key")]
    payer_key: Option<PathBuf>,
    /// Its folder, in which it remembers idempotency keys. An empty one is filled from the log
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Cancel a payment once it has been pending for this long, such as 3s or 500ms. One that is on its
    /// way can still be saved later than that: for a limit that the log keeps, send `Tidelog-Not-After`
    // Gains a final "no" for a payment that is late. Off because only the application knows whether a late
    // payment is still wanted, and a takeover delays all others by one save. Turn it on where an answer is
    // due by a fixed time. See journal/decisions/gateway/gateway-chain.md.
    #[arg(long, value_name = "TIME", requires = "payer_key", value_parser = deadline)]
    deadline: Option<Duration>,
    /// A PEM file that holds the certificate chain and the key with which it serves TLS
    #[arg(long, value_name = "FILE")]
    listen_identity: Option<PathBuf>,
    /// A TOML file that lists each application's credential and rights. SIGHUP reloads it, the certificate and the token
    #[arg(long, value_name = "FILE")]
    applications: Option<PathBuf>,
    /// A file that holds one token with all rights
    #[arg(long, value_name = "FILE")]
    listen_token_file: Option<PathBuf>,
    /// Append a line of JSON to this file for each payment, refusal and failed login. While it cannot be written, nothing is paid
    // Gains a record of which application has paid what. Off because it needs a place and a rotation, and takes
    // about 500 bytes, 3 µs and a second sync for a payment. Turn it on wherever money is real. See
    // journal/decisions/gateway/an-audit-log.md.
    #[arg(long, value_name = "FILE")]
    audit_log: Option<PathBuf>,
    /// The most that its folder takes, beside an earlier release's outbox and the idempotency keys from before protocol 5. At the limit it deletes old batches first, and then expired idempotency keys
    #[arg(long, default_value_t = 50_000, value_name = "MB")]
    #[arg(value_parser = clap::value_parser!(u32).range(8..))]
    disk_mb: u32,
    /// For how long its applications may retry. It takes no new payment while the charter keeps the
    /// account's idempotency keys for a shorter time
    #[arg(long, value_name = "HOURS")]
    keep_hours: Option<u32>,
    /// In a cluster from before 0.3.0: declare that no application will retry an idempotency key of
    /// that time which this folder lacks
    #[arg(long, requires = "payer_key")]
    forget_earlier_keys: bool,
    /// The memory for payments that have no outcome yet
    #[arg(long, default_value_t = 256, value_name = "MB")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pending_mb: u32,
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

fn deadline(text: &str) -> Result<Duration> {
    let deadline = humantime::parse_duration(text)?;
    ensure!(!deadline.is_zero(), "no payment could meet it");
    Ok(deadline)
}

/// The threads that serve applications: one for each core that the process may use.
pub fn workers() -> usize {
    std::thread::available_parallelism().map_or(0, usize::from).clamp(2, MOST_WORKERS)
}

pub async fn run(args: Args) -> Result<()> {
    args.daemon.start(args.access.json)?;
    let mut stop = std::pin::pin!(tidelog_node::stop_signal()?);
    // A file that reaches the limit on its size is then an error of the disk, like any other.
    let _too_large = signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))?;
    let reloads = signal(SignalKind::hangup())?;
    let mut descriptors = getrlimit(Resource::Nofile);
    descriptors.current = descriptors.maximum;
    let _ = setrlimit(Resource::Nofile, descriptors);

    let proofs = state::proofs(args.dir.clone());
    let cluster = args.access.load_with(proofs.as_ref())?;
    let remembered_payments = (u64::from(args.read_mb) * MB / REMEMBERED_BYTES) as usize;
    let (mut key_file, mut key, mut device) = (None, None::<PayerKey>, None);
    let refused_pin = args.dir.as_ref().map(|dir| dir.join(state::REFUSED_PIN));
    match args.payer_key.as_deref().map(PayerKeyChoice::parse).transpose()? {
        Some(PayerKeyChoice::File(path)) => {
            (key, key_file) = (Some(read_secret(&path)?), Some(path))
        }
        Some(PayerKeyChoice::Device(uri)) => tokio::select! {
            () = &mut stop => return Ok(()),
            started = Device::start(uri, refused_pin) => device = Some(started?),
        },
        None => {}
    }
    let pays = args.payer_key.is_some();
    let memos = args.dir.as_ref().map(|dir| dir.join(state::MEMOS));
    let disk_bytes = u64::from(args.disk_mb) * MB;
    // Only unsigned payments need memos.
    let memo_bytes = match cluster.charters()[0].signers().rules().protocol.is_signed_only() {
        true => 0,
        false => Options::default().memo_bytes.min(disk_bytes / MEMO_SHARE),
    };
    let options = Options { remembered_payments, memos, memo_bytes, proofs, ..Options::default() };
    let beside = key_file.as_deref().into_iter().chain([&*args.access.cluster]);
    let options = args.view_keys.apply(beside, options)?;
    let holder = key.clone().map(|it| Arc::new(it) as Arc<dyn KeyHolder>);
    let holder = holder.or(device.as_ref().map(Device::holder));
    let keys = MemberKeys::new(holder, options.view_keys.clone(), options.view_key_files.clone());
    let access = args.access.with_keys(keys);
    let needs: &[Right] = if pays { &[Right::Submit, Right::Read] } else { &[Right::Read] };
    let client = tokio::select! {
        () = &mut stop => return Ok(()),
        client = args.mirrors.client(&access, &cluster, options, needs, true) => client?,
    };
    let paying = |(key, folder)| Paying {
        key,
        folder,
        disk_bytes: disk_bytes - memo_bytes,
        pending_bytes: u64::from(args.pending_mb) * MB,
        deadline: args.deadline,
        needed_retention: Duration::from_hours(args.keep_hours.unwrap_or(0).into()),
        forgets_earlier_keys: args.forget_earlier_keys,
    };
    if let Some(folder) = args.dir.clone().filter(|_| pays) {
        let prepare = async {
            let key = match &device {
                Some(device) => SigningKey::Device(device.key().await),
                None => SigningKey::InMemory(key.clone().expect("it is in a file or a device")),
            };
            prepare_cut_over(&client, paying((key, folder))).await
        };
        tokio::select! {
            biased;
            () = &mut stop => return Ok(()),
            _ = until_protocol(&client, Protocol::CURRENT) => {}
            Err(error) = prepare => return Err(error.into()),
        }
    }
    let listen = Listen {
        address: args.listen,
        identity: args.listen_identity,
        token_file: args.listen_token_file,
        applications: args.applications,
    };
    let scheme = if listen.identity.is_some() { "https" } else { "http" };
    let signers = args.mirrors.options(&client.cluster())?.signers;
    let config = |paying| Config {
        listen: listen.clone(),
        paying,
        signers: signers.clone(),
        audit_log: args.audit_log.clone(),
    };
    let announce = |gateway: &Gateway| {
        let url = format!("{scheme}://{}", gateway.address());
        match args.access.json {
            true => STDOUT.line(format_args!("{}", serde_json::json!({ "serves_at": url }))),
            false => STDOUT.line(format_args!("The gateway serves at {url}")),
        }
    };
    let mut key = key.map(SigningKey::InMemory);
    if let Some(device) = &device {
        let stand_in = async {
            let gateway = Gateway::open(client.clone(), config(None)).await?;
            announce(&gateway);
            let reloads = signal(SignalKind::hangup())?;
            anyhow::Ok(gateway.standing_in_for(device).serve(reloads).await)
        };
        tokio::select! {
            biased;
            () = &mut stop => return Ok(()),
            found = device.key() => key = Some(SigningKey::Device(found)),
            forked = stand_in => return Err(forked?.into()),
        }
    }
    let gateway = Gateway::open(client, config(key.zip(args.dir.clone()).map(paying))).await?;
    announce(&gateway);
    let wind_down = gateway.wind_down();
    tokio::select! {
        () = stop.then(|()| wind_down) => Ok(()),
        forked = gateway.serve(reloads) => Err(forked.into()),
    }
}
