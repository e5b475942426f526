//! Rates and round trips as real sockets find them, held against the file's.
//!
//! These tests use the real clock, since that is their subject. Other work on the machine can only
//! make a link slower, so they judge the best round trip and the middle second of several.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use nix::sched::{CloneFlags, setns, unshare};
use tidelog_lab::children::Programs;
use tidelog_lab::links::wire::{Dialer, Route};
use tidelog_lab::links::{Kind, Links, Ports, Setup};
use tidelog_lab::machines::Machine;
use tidelog_lab::scenario::{Node, Scenario};

/// Eight fast nodes have several shapers, so that some of these connections cross a trunk.
const SCENARIO: &str = "nodes = 8
    seconds = 100
    network = { regions = ['a', 'b'], rtt_ms = [[30, 80], [80, 30]] }
    link = [{ mbps = 1000 }, { nodes = '0', up_mbps = 10 }, { nodes = '5', down_mbps = 100 }]";
/// A link of 1,500-byte packets carries this share as payload.
const PAYLOAD: f64 = 1448.0 / 1500.0;

/// Does `work` where `node` would.
fn at<T: Send>(links: &Links, node: Node, work: impl FnOnce() -> T + Send) -> T {
    let namespace = links.namespace(node);
    let work = || {
        if let Some(path) = namespace {
            setns(File::open(path).unwrap(), CloneFlags::CLONE_NEWNET).unwrap();
        }
        work()
    };
    thread::scope(|scope| scope.spawn(work).join().unwrap())
}

fn connect(links: &Links, from: Node, to: Node) -> (TcpStream, TcpStream) {
    let (port, address) =
        (links.peer_port(to), links.address(Route { from: Dialer::Peer(from), to }));
    let listener = at(links, to, || TcpListener::bind(port).unwrap());
    let caller = at(links, from, || TcpStream::connect(address).unwrap());
    (caller, listener.accept().unwrap().0)
}

fn round_trip_ms((mut caller, called): (TcpStream, TcpStream)) -> f64 {
    thread::spawn(move || io::copy(&mut &called, &mut &called));
    let trips = (0..80).map(|trip| {
        // Busy cores wake a thread only at a tick, so start each trip at another distance from one.
        let pause = Instant::now() + Duration::from_micros(50) * trip;
        while Instant::now() < pause {}
        let start = Instant::now();
        caller.write_all(&[0]).unwrap();
        caller.read_exact(&mut [0]).unwrap();
        start.elapsed()
    });
    trips.min().unwrap().as_secs_f64() * 1e3
}

fn mbps((mut caller, mut called): (TcpStream, TcpStream)) -> f64 {
    thread::spawn(move || while caller.write_all(&[0; 1 << 16]).is_ok() {});
    let mut seconds = Vec::from_iter((0..7).map(|_| {
        let (start, mut bytes, mut buffer) = (Instant::now(), 0, [0; 1 << 16]);
        while start.elapsed() < Duration::from_secs(1) {
            bytes += called.read(&mut buffer).unwrap();
        }
        bytes as f64 * 8e-6 / start.elapsed().as_secs_f64()
    }));
    // The first two are for slow start.
    seconds[2..].sort_by(f64::total_cmp);
    seconds[4] / PAYLOAD
}

async fn measure(kind: Kind) {
    let _alone = crate::CORES.write().await;
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("links.toml");
    fs::write(&file, SCENARIO).unwrap();
    let setup = Setup {
        scenario: &Arc::new(Scenario::load(&file).unwrap()),
        file: &file,
        machine: Machine { index: 0, count: 1 },
        hosts: &[(Ports::of_this_process().ip, 9400).into()],
        run: 1,
        programs: &Programs { lab: env!("CARGO_BIN_EXE_tidelog-lab").into() },
    };
    let links = Links::build(kind, &setup).await.unwrap();

    type Probe = fn((TcpStream, TcpStream)) -> f64;
    let mut probes: Vec<(Node, Node, Probe, f64)> = vec![(0, 1, mbps, 10.0), (2, 5, mbps, 100.0)];
    if !links.description().contains("no delays") {
        probes.extend([(3, 4, round_trip_ms as Probe, 80.0), (4, 6, round_trip_ms, 30.0)]);
    }
    let running = probes.into_iter().map(|(from, to, probe, expected)| {
        let connection = connect(&links, from, to);
        (thread::spawn(move || probe(connection)), expected)
    });
    for (probe, expected) in Vec::from_iter(running) {
        let measured = probe.join().unwrap();
        println!("{kind:?}: measured {measured:.2} where the file has {expected}");
        assert!((measured / expected - 1.0).abs() <= 0.05, "{measured} is not about {expected}");
    }
}

#[tokio::test]
async fn links_in_user_space_are_within_five_percent_of_the_file() {
    measure(Kind::User).await;
}

#[tokio::test]
async fn links_in_the_kernel_are_within_five_percent_of_the_file() {
    let may_unshare = thread::spawn(|| unshare(CloneFlags::CLONE_NEWNET)).join().unwrap().is_ok();
    if !may_unshare || std::process::Command::new("tc").arg("-V").output().is_err() {
        return eprintln!("skipped: kernel links need root and iproute2");
    }
    measure(Kind::Kernel).await;
}
