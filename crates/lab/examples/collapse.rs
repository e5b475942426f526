//! Measures small messages on a link that falls from 200 to 10 Mbps while other connections fill
//! it, to hold the model of TCP against the kernel's. The latter needs root.
//!
//! ```sh
//! cargo build --release -p tidelog-lab --bins --example collapse
//! target/release/examples/collapse --links user --connections 10 --limit-mbps 5
//! ```

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use clap::Parser;
use nix::sched::{CloneFlags, setns};
use nix::sys::socket::setsockopt;
use socket2::SockRef;
use tidelog_lab::children::Programs;
use tidelog_lab::links::{Dialer, Kind, Links, Ports, Route, Setup};
use tidelog_lab::machines::Machine;
use tidelog_lab::scenario::{Node, Scenario};

const SCENARIO: &str = "nodes = 4
    seconds = 20
    network = { regions = ['a'], rtt_ms = [[100]], queue_ms = 50 }
    link = [{ mbps = 200 }]
    event = [{ at = 4, nodes = '0', do = 'throttle', mbps = 10 }]";
/// The second at which limits are set, and those between which messages are sent.
const LIMIT: u32 = 5;
const MEASURED: (u32, u32) = (6, 14);
const MESSAGE_BYTES: usize = 200;
const MESSAGES_APART: Duration = Duration::from_millis(20);

mod option {
    use nix::{libc, setsockopt_impl, sockopt_impl};

    sockopt_impl!(MaxPacingRate, SetOnly, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, u32);
}

#[derive(Parser)]
struct Options {
    #[arg(long)]
    links: Kind,
    /// How many connections fill the link.
    #[arg(long)]
    connections: u32,
    /// Fill the uplink, and not the downlink.
    #[arg(long)]
    up: bool,
    /// Limit those connections to this in all, a second after the fall.
    #[arg(long)]
    limit_mbps: Option<f64>,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let options = Options::parse();
    options.links.prepare()?;
    let file = tempfile::NamedTempFile::new()?;
    fs::write(&file, SCENARIO)?;
    let setup = Setup {
        scenario: &Arc::new(Scenario::load(file.path())?),
        file: file.path(),
        machine: Machine { index: 0, count: 1 },
        hosts: &[(Ports::of_this_process().ip, 9400).into()],
        run: 1,
        programs: &Programs { lab: std::env::current_exe()?.with_file_name("../tidelog-lab") },
    };
    let mut links = Links::build(options.links, &setup).await?;
    let (from, to) = if options.up { (0, 1) } else { (1, 0) };
    enter(&links, to)?;
    let listener = TcpListener::bind(links.listen(to).peers)?;
    enter(&links, from)?;
    let address = links.address(Route { from: Dialer::Peer(from), to });
    let connect = || -> Result<_> {
        // With the options that validators set.
        let sender = TcpStream::connect(address)?;
        sender.set_nodelay(true)?;
        SockRef::from(&sender).set_tcp_notsent_lowat(128 << 10)?;
        SockRef::from(&sender).set_tcp_congestion(b"bbr")?;
        Ok((Arc::new(sender), listener.accept()?.0))
    };
    let messages = connect()?;
    let floods = (0..options.connections).map(|_| connect()).collect::<Result<Vec<_>>>()?;

    links.begin(SystemTime::now()).await?;
    let senders = Vec::from_iter(floods.into_iter().map(|(sender, mut receiver)| {
        let flooding = sender.clone();
        thread::spawn(move || while (&*flooding).write_all(&[0; 1 << 16]).is_ok() {});
        thread::spawn(move || while let Ok(1..) = receiver.read(&mut [0; 1 << 16]) {});
        sender
    }));
    for _ in 0..LIMIT {
        links.next_tally().await?;
    }
    if let Some(mbps) = options.limit_mbps {
        let each = (mbps * 125e3) as u32 / options.connections;
        senders
            .iter()
            .try_for_each(|sender| setsockopt(&**sender, option::MaxPacingRate, &each))?;
    }
    for _ in LIMIT..MEASURED.0 {
        links.next_tally().await?;
    }
    let delays = thread::spawn(move || delays(messages));
    let (mut carried, mut dropped) = (0, 0);
    for _ in MEASURED.0..MEASURED.1 {
        for (_, link) in links.next_tally().await?.traffic.iter().filter(|(node, _)| *node == 0) {
            let way = if options.up { link.up } else { link.down };
            (carried, dropped) = (carried + way.bytes, dropped + way.dropped_bytes);
        }
    }
    let [carried, dropped] =
        [carried, dropped].map(|bytes| bytes as f64 / 125e3 / f64::from(MEASURED.1 - MEASURED.0));
    let delays = delays.join().expect("the connection stays open");
    let [p50, p90, p99] = [50, 90, 99].map(|share| delays[delays.len() * share / 100]);
    println!(
        "{carried:.1} Mbps carried, {dropped:.1} dropped; messages took {p50:.0?} (p50), \
         {p90:.0?} (p90) and {p99:.0?} (p99), of which 50ms is distance"
    );
    Ok(())
}

/// How long each message took, shortest first.
fn delays((sender, mut receiver): (Arc<TcpStream>, TcpStream)) -> Vec<Duration> {
    let count = (MEASURED.1 - MEASURED.0) * 1000 / MESSAGES_APART.as_millis() as u32;
    let start = Instant::now();
    let times = (0..count).map(move |index| start + MESSAGES_APART * index);
    let sending = times.clone();
    thread::spawn(move || {
        for time in sending {
            thread::sleep(time.saturating_duration_since(Instant::now()));
            (&*sender).write_all(&[0; MESSAGE_BYTES]).expect("the connection stays open");
        }
    });
    let mut delays = Vec::from_iter(times.map(|time| {
        receiver.read_exact(&mut [0; MESSAGE_BYTES]).expect("the connection stays open");
        time.elapsed()
    }));
    delays.sort();
    delays
}

/// Moves this thread to the member `node`, on links where members have networks of their own.
fn enter(links: &Links, node: Node) -> Result<()> {
    match links.namespace(Dialer::Peer(node)) {
        Some(namespace) => Ok(setns(File::open(namespace)?, CloneFlags::CLONE_NEWNET)?),
        None => Ok(()),
    }
}
