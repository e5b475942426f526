//! How many payments a gateway on two cores carries over gRPC, with four validators on the others.
//!
//! `cargo bench -p tidelog --bench gateway -- [--rate 50000] [--seconds 60]`
//!
//! Payments have 250 bytes, a random key and a topic. They are offered on a schedule, and latency
//! counts from when one was due. Afterwards every answer is compared with the log.

#![allow(dead_code, reason = "the harnesses serve the tests too")]

#[path = "../tests/cluster/gateway/harness.rs"]
mod gateway;
#[path = "../tests/cluster/harness.rs"]
mod harness;

use std::fs;
use std::path::Path;
use std::time::Duration;

use clap::Parser;
use futures::{StreamExt, stream};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tidelog_core::{Digest, Position, Slot};
use tidelog_gateway::api::{Payment, State, SubmitRequest};
use tokio::time::{Instant, sleep_until};

use crate::gateway::App;
use crate::harness::Cluster;

/// Linux counts a process's time in hundredths of a second.
const TICKS_PER_S: f64 = 100.0;
const RECEIPTS_CHECKED: usize = 1000;

#[derive(Clone, Copy, Parser)]
struct Args {
    /// Payments a second
    #[arg(long, default_value_t = 50_000)]
    rate: usize,
    #[arg(long, default_value_t = 60)]
    seconds: usize,
    /// Payments in a request
    #[arg(long, default_value_t = 100)]
    group: usize,
    /// Which cargo passes
    #[arg(long, hide = true)]
    bench: bool,
}

fn key(number: usize) -> String {
    Digest::of(&number.to_be_bytes()).to_string()[..32].into()
}

fn payment(number: usize) -> Payment {
    let topics = vec![format!("firm-{}", number % 40)];
    Payment { key: key(number), data: format!("{number:0250}").into(), topics }
}

/// The position of each payment, and the latency of each request.
async fn load(
    app: &App,
    Args { rate, seconds, group, .. }: Args,
) -> (Vec<Position>, Vec<Duration>) {
    let (start, requests) = (Instant::now(), rate * seconds / group);
    let due =
        move |request| start + Duration::from_secs_f64((request * group) as f64 / rate as f64);
    let offered = stream::iter(0..requests).then(move |request| async move {
        if due(request) > Instant::now() {
            sleep_until(due(request)).await;
        }
        SubmitRequest { payments: (request * group..).take(group).map(payment).collect() }
    });
    let mut responses = app.grpc().submit(offered).await.unwrap().into_inner();
    let (mut positions, mut latencies) = (Vec::new(), Vec::new());
    while let Some(response) = responses.message().await.unwrap() {
        latencies.push(due(latencies.len()).elapsed());
        for outcome in response.outcomes {
            assert_eq!(outcome.state(), State::Saved);
            positions.push(Position { slot: Slot(outcome.slot), index: outcome.index });
        }
    }
    assert_eq!(positions.len(), requests * group);
    (positions, latencies)
}

async fn check(cluster: &Cluster, app: &App, positions: &[Position]) {
    let counted = gateway::counted(cluster, 1).await;
    assert_eq!(counted.len(), positions.len());
    assert!(positions.iter().enumerate().all(|(number, at)| counted[&key(number)] == Some(*at)));
    let committee = gateway::committee(cluster);
    for number in (0..RECEIPTS_CHECKED).map(|_| rand::random_range(0..positions.len())) {
        let answer = app.state(&key(number)).await;
        assert_eq!(gateway::position(&answer), positions[number]);
        assert_eq!(gateway::proven(&committee, &answer).data(), payment(number).data);
    }
}

fn folder_bytes(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(it) if it.is_dir() => folder_bytes(&entry.path()),
        file => file.map_or(0, |it| it.len()),
    };
    fs::read_dir(folder).unwrap().flatten().map(size).sum()
}

/// The seconds of processor time of a process, and its peak memory.
fn usage(process: u32) -> (f64, String) {
    let read = |name| fs::read_to_string(format!("/proc/{process}/{name}")).unwrap();
    let ticks: f64 = read("stat").split(' ').skip(13).take(2).flat_map(str::parse::<f64>).sum();
    let peak = read("status").lines().find_map(|it| Some(it.strip_prefix("VmHWM:")?.trim().into()));
    (ticks / TICKS_PER_S, peak.unwrap())
}

fn main() {
    let args = Args::parse();
    // A process and a thread start on the processors of the thread that makes them.
    let (mut two, mut others) = (CpuSet::new(), sched_getaffinity(None).unwrap());
    for core in Vec::from_iter((0..CpuSet::MAX_CPU).filter(|core| others.is_set(*core)).take(2)) {
        two.set(core);
        others.unset(core);
    }
    let mut cluster = Cluster::created(4);
    sched_setaffinity(None, &two).unwrap();
    let (process, app) = gateway::start(&cluster, &[]);
    sched_setaffinity(None, &others).expect("it needs more than two processors");
    cluster.start_all();

    tokio::runtime::Runtime::new().unwrap().block_on(async {
        assert_eq!(gateway::insist(app.get("/readyz")).await.0, 200);
        let start = Instant::now();
        let (positions, mut latencies) = load(&app, args).await;
        let (seconds, (processor, memory)) = (start.elapsed().as_secs_f64(), usage(process.0.id()));
        let disk = folder_bytes(&cluster.path("outbox")) / positions.len() as u64;
        check(&cluster, &app, &positions).await;

        latencies.sort();
        let [p50, p99] = [50, 99].map(|it| latencies[latencies.len() * it / 100].as_millis());
        println!(
            "offered {} tx/s, saved {:.0} tx/s, p50 {p50} ms, p99 {p99} ms, {:.2} cores, \
             {memory} at the peak, {disk} bytes of disk a payment; all answers are right",
            args.rate,
            positions.len() as f64 / seconds,
            processor / seconds,
        );
    });
}
