//! What a payment costs a gateway that has some cores to itself, with four validators on the others.
//!
//! `cargo bench -p tidelog --bench gateway -- [--http] [--bytes 250] [--rate 50000] [--seconds 20]`
//!
//! Payments have a random key and a topic. With a rate they are offered on a schedule, and latency counts from when
//! one was due. Without one, each answer makes room for the next request. Afterwards every answer is compared with the log.

#![allow(dead_code, reason = "the harnesses serve the tests too")]

#[path = "../tests/cluster/gateway/harness.rs"]
mod gateway;
#[path = "../tests/cluster/harness.rs"]
mod harness;

use std::fs;
use std::path::Path;
use std::time::Duration;

use clap::Parser;
use futures::{Stream, StreamExt, stream};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tidelog_core::{Digest, Position, Slot};
use tidelog_gateway::api::{Payment, State, SubmitRequest};
use tokio::time::{Instant, sleep_until};

use crate::gateway::App;
use crate::harness::Cluster;

/// Linux counts a process's time in hundredths of a second.
const TICKS_PER_S: f64 = 100.0;
const RECEIPTS_CHECKED: usize = 100;

#[derive(Clone, Copy, Parser)]
struct Args {
    /// Payments a second. Without it, as many as are answered
    #[arg(long)]
    rate: Option<f64>,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// The data of a payment
    #[arg(long, default_value_t = 250)]
    bytes: usize,
    /// Post each payment by itself, and take its receipt
    #[arg(long)]
    http: bool,
    /// Payments in a gRPC request
    #[arg(long, default_value_t = 100, default_value_if("http", "true", "1"))]
    #[arg(conflicts_with = "http")]
    group: usize,
    /// The most requests that are unanswered
    #[arg(long, default_value_t = 1000)]
    open: usize,
    /// The gateway's
    #[arg(long, default_value_t = 4)]
    cores: usize,
    /// Which cargo passes
    #[arg(long, hide = true)]
    bench: bool,
}

fn key(number: usize) -> String {
    Digest::of(&number.to_be_bytes()).to_string()[..32].into()
}

fn payment(number: usize, bytes: usize) -> Payment {
    let (key, topics) = (key(number), vec![format!("firm-{}", number % 40)]);
    let mut data = key.repeat(bytes.div_ceil(key.len()));
    data.truncate(bytes);
    Payment { key, data: data.into(), topics }
}

/// The payments of each request once that is due, and when it was.
fn requests(args: Args) -> impl Stream<Item = (Instant, Vec<Payment>)> {
    let (start, Args { rate, seconds, bytes, group, .. }) = (Instant::now(), args);
    let all = stream::iter((0..).step_by(group)).then(move |first| async move {
        let scheduled = |rate| start + Duration::from_secs_f64(first as f64 / rate);
        let due = rate.map_or_else(Instant::now, scheduled);
        if due > Instant::now() {
            sleep_until(due).await;
        }
        (due, (first..first + group).map(|number| payment(number, bytes)).collect())
    });
    all.take_until(sleep_until(start + Duration::from_secs(seconds)))
}

/// The position of each payment, and the latency of each request.
async fn stream_all(app: &App, args: Args) -> (Vec<Position>, Vec<Duration>) {
    let (sender, mut unanswered) = tokio::sync::mpsc::channel(args.open);
    let offered = requests(args).zip(stream::repeat(sender)).then(|(request, sender)| async move {
        sender.send(request.0).await.unwrap();
        SubmitRequest { payments: request.1 }
    });
    let mut responses = app.grpc().submit(offered).await.unwrap().into_inner();
    let (mut positions, mut latencies) = (Vec::new(), Vec::new());
    while let Some(response) = responses.message().await.unwrap() {
        latencies.push(unanswered.recv().await.unwrap().elapsed());
        for outcome in response.outcomes {
            assert_eq!(outcome.state(), State::Saved);
            positions.push(Position { slot: Slot(outcome.slot), index: outcome.index });
        }
    }
    assert!(unanswered.is_empty() && positions.len() == latencies.len() * args.group);
    (positions, latencies)
}

/// The same over HTTP/1, with a connection for each unanswered request.
async fn post_all(app: &App, args: Args) -> (Vec<Position>, Vec<Duration>) {
    #[derive(serde::Deserialize)]
    struct Saved {
        slot: Slot,
        index: u32,
    }

    let answers = requests(args).map(|(due, mut payments)| {
        let Payment { key, data, topics } = payments.remove(0);
        let request = app.post(&key, &format!("?topic={}", topics[0]), data);
        tokio::spawn(async move {
            let body = request.send().await.unwrap().error_for_status().unwrap().bytes().await;
            let Saved { slot, index } = serde_json::from_slice(&body.unwrap()).unwrap();
            (Position { slot, index }, due.elapsed())
        })
    });
    answers.buffered(args.open).map(Result::unwrap).unzip().await
}

async fn check(cluster: &Cluster, app: &App, positions: &[Position], bytes: usize) {
    let counted = gateway::counted(cluster, 1).await;
    assert_eq!(counted.len(), positions.len());
    assert!(positions.iter().enumerate().all(|(number, at)| counted[&key(number)] == Some(*at)));
    let committee = gateway::committee(cluster);
    for number in (0..RECEIPTS_CHECKED).map(|_| rand::random_range(0..positions.len())) {
        let answer = app.state(&key(number)).await;
        assert_eq!(gateway::position(&answer), positions[number]);
        assert_eq!(gateway::proven(&committee, &answer).data(), payment(number, bytes).data);
    }
}

fn folder_bytes(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(it) if it.is_dir() => folder_bytes(&entry.path()),
        file => file.map_or(0, |it| it.len()),
    };
    fs::read_dir(folder).unwrap().flatten().map(size).sum()
}

/// The seconds of processor time and the name of the process or thread that has this `folder` in /proc.
fn usage(folder: &Path) -> Option<(f64, String)> {
    let stat = fs::read_to_string(folder.join("stat")).ok()?;
    let (name, fields) = stat.split_once('(')?.1.rsplit_once(") ")?;
    let ticks: f64 = fields.split(' ').skip(11).take(2).flat_map(str::parse::<f64>).sum();
    Some((ticks / TICKS_PER_S, name.into()))
}

/// The files of four validators, whose quotas are no limit.
fn unlimited() -> Cluster {
    let (cluster, file) = (Cluster::created(4), ".tidelog/cluster.toml");
    cluster.edit(file, "transactions_per_s = 128000", "transactions_per_s = 2000000");
    cluster.edit(file, "bytes_per_s = 32000000", "bytes_per_s = 500000000");
    cluster
}

fn main() {
    let args = Args::parse();
    // A process and a thread start on the processors of the thread that makes them.
    let (mut own, mut others) = (CpuSet::new(), sched_getaffinity(None).unwrap());
    let cores = (0..CpuSet::MAX_CPU).filter(|core| others.is_set(*core));
    for core in Vec::from_iter(cores.take(args.cores)) {
        own.set(core);
        others.unset(core);
    }
    let mut cluster = unlimited();
    sched_setaffinity(None, &own).unwrap();
    let (process, app) = gateway::start(&cluster, &[]);
    sched_setaffinity(None, &others).expect("it needs more processors than --cores");
    cluster.start_all();

    tokio::runtime::Runtime::new().unwrap().block_on(async {
        assert_eq!(gateway::insist(app.get("/readyz")).await.0, 200);
        let start = Instant::now();
        let (positions, mut latencies) =
            if args.http { post_all(&app, args).await } else { stream_all(&app, args).await };
        let (seconds, count) = (start.elapsed().as_secs_f64(), positions.len() as f64);
        let folder = Path::new("/proc").join(process.0.id().to_string());
        let threads = fs::read_dir(folder.join("task")).unwrap().flatten();
        let busiest = threads.filter_map(|it| usage(&it.path())).max_by(|a, b| a.0.total_cmp(&b.0));
        let ((all, _), (busiest, thread)) = (usage(&folder).unwrap(), busiest.unwrap());
        let memory = gateway::peak_mb(&process);
        let disk = folder_bytes(&cluster.path("outbox")) / positions.len() as u64;
        check(&cluster, &app, &positions, args.bytes).await;

        latencies.sort();
        let [p50, p99] = [50, 99].map(|it| latencies[latencies.len() * it / 100].as_millis());
        let [all, busiest] = [all, busiest].map(|it| 1e6 * it / count);
        println!(
            "saved {:.0} tx/s, p50 {p50} ms, p99 {p99} ms, {all:.2} µs a payment, {busiest:.2} of them on \
             the thread {thread}, {memory} MB at the peak, {disk} bytes of disk a payment; all answers are right",
            count / seconds,
        );
    });
}
