//! What a payment costs at each interface. The gateway has some cores to itself, and four validators have the others.
//!
//! `cargo bench -p tidelog --bench gateway -- [--http] [--read] [--bytes 250] [--rate 50000] [--seconds 20]`
//!
//! With a rate, payments are offered on a schedule, and latency counts from when one was due. Without one, each answer
//! makes room for the next request. Afterwards every answer is compared with the log.

#![allow(dead_code, reason = "the harnesses serve the tests too")]

#[path = "../../tests/cluster/gateway/harness.rs"]
mod gateway;
#[path = "../../tests/cluster/harness.rs"]
mod harness;
mod load;
mod paying;
#[path = "../../tests/cluster/port_claims.rs"]
mod port_claims;
#[path = "../../tests/cluster/export/postgres.rs"]
mod postgres;
mod reading;
mod usage;

use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use clap::Parser;
use futures::FutureExt;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tempfile::TempDir;
use tidelog_core::Position;
use tokio::task::JoinHandle;

use crate::gateway::App;
use crate::harness::{Cluster, Process};
use crate::load::Load;
use crate::paying::ANSWERED;
use crate::postgres::Postgres;
use crate::reading::Expected;
use crate::usage::{Spender, Stopwatch};

const RECEIPTS_CHECKED: usize = 20;

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    load: Load,
    /// So many of the first seconds are left out. A validator takes about 5 to find that its link has over 200 Mbps
    #[arg(long, default_value_t = 6.0)]
    warm_up: f64,
    /// Post each payment by itself, and take its receipt, instead of using gRPC
    #[arg(long, group = "interface")]
    http: bool,
    /// Pay with `tidelog submit --lines`
    #[arg(long, group = "interface")]
    submit: bool,
    /// Submit plain bytes with the Rust library, and use no gateway
    #[arg(long, group = "interface", conflicts_with_all = ["read", "export"])]
    library: bool,
    /// Afterwards, time the other ways of reading the whole log too
    #[arg(long)]
    read: bool,
    /// Afterwards, time the export. POSTGRES_BIN must name the folder of PostgreSQL's programs
    #[arg(long)]
    export: bool,
    /// The gateway's
    #[arg(long, default_value_t = 4)]
    cores: usize,
    /// Where the gateway's folder goes. Those of the validators go in TMPDIR
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
    /// Have the gateway keep an audit log in its folder
    #[arg(long)]
    audit_log: bool,
    /// Which cargo passes
    #[arg(long, hide = true)]
    bench: bool,
}

struct Bench {
    args: Args,
    gateway: Process,
    app: App,
    folder: TempDir,
    cluster: Cluster,
}

fn main() {
    let bench = Bench::start(Args::parse());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        assert_eq!(gateway::insist(bench.app.get("/readyz")).await.0, 200);
        if bench.args.library {
            let warm = bench.after_warm_up(Spender::Process(std::process::id()));
            paying::library(&bench.cluster, bench.args.load).await;
            let (watch, early) = warm.await.unwrap();
            println!("saved by the library: {}", watch.report(ANSWERED.load(Relaxed) - early));
        } else {
            let positions = bench.pay().await;
            bench.check_receipts(&positions).await;
            bench.read(&positions).await;
        }
        println!("all answers are right");
    });
}

impl Bench {
    fn start(args: Args) -> Self {
        // A process and a thread start on the processors of the thread that makes them.
        let (mut own, mut others) = (CpuSet::new(), sched_getaffinity(None).unwrap());
        let cores = (0..CpuSet::MAX_CPU).filter(|core| others.is_set(*core));
        for core in Vec::from_iter(cores.take(args.cores)) {
            own.set(core);
            others.unset(core);
        }
        let (mut cluster, file) = (Cluster::created(4), ".tidelog/cluster.toml");
        cluster.edit(file, "transactions_per_s = 128000", "transactions_per_s = 2000000");
        cluster.edit(file, "bytes_per_s = 32000000", "bytes_per_s = 500000000");
        let folder = TempDir::new_in(&args.dir).unwrap();
        sched_setaffinity(None, &own).unwrap();
        let dir = folder.path().to_str().unwrap();
        let audit_log = args.audit_log.then(|| format!("--audit-log={dir}/audit.jsonl"));
        let (gateway, app) = gateway::start_in(&cluster, dir, 0, audit_log.as_deref().as_slice());
        sched_setaffinity(None, &others).expect("it needs more processors than --cores");
        cluster.start_all();
        Self { args, gateway, app, folder, cluster }
    }

    async fn pay(&self) -> Vec<Position> {
        let Self { args, gateway, app, folder, cluster } = self;
        let (warm, commands) =
            (self.after_warm_up(self.spender()), Stopwatch::start(Spender::Commands));
        let (positions, mut latencies) = match args {
            Args { http: true, .. } => paying::http(app, args.load).await,
            Args { submit: true, .. } => paying::command(cluster, app, args.load).await,
            _ => paying::grpc(app, args.load).await,
        };
        let (count, (busiest, thread)) = (positions.len(), usage::busiest_thread(gateway.0.id()));
        let (watch, early) = warm.await.unwrap();
        print!(
            "saved {}, {:.2} on {thread}, ",
            watch.report(count - early),
            1e6 * busiest / count as f64
        );
        if args.submit {
            print!("{:.2} more in the command, ", commands.cost(count));
        } else {
            latencies.drain(..early / args.load.group);
            latencies.sort();
            let [p50, p99] = [50, 99].map(|it| latencies[latencies.len() * it / 100].as_millis());
            print!("p50 {p50} ms, p99 {p99} ms, ");
        }
        let disk = usage::folder_bytes(folder.path()) / count as u64;
        println!("{} MB at the peak, {disk} bytes of disk each", gateway::peak_mb(gateway));
        positions
    }

    async fn check_receipts(&self, positions: &[Position]) {
        let committee = gateway::committee(&self.cluster);
        for number in (0..RECEIPTS_CHECKED).map(|_| rand::random_range(0..positions.len())) {
            let answer = self.app.state(&load::key(number).replace('/', "%2F")).await;
            assert_eq!(gateway::position(&answer), positions[number]);
            assert_eq!(gateway::proven(&committee, &answer).data(), self.args.load.data(number));
        }
    }

    async fn read(&self, positions: &[Position]) {
        let Self { args, app, cluster, .. } = self;
        let (expected, count) = (|| Expected::new(args.load, positions), positions.len());
        let watch = Stopwatch::start(Spender::Process(std::process::id()));
        reading::library(cluster, expected()).await;
        println!("read by the library: {}", watch.report(count));
        if args.read {
            let watch = Stopwatch::start(self.spender());
            reading::grpc(app, expected()).await;
            println!("read over gRPC: {}", watch.report(count));
            let watch = Stopwatch::start(self.spender());
            reading::http(app, expected()).await;
            println!("read over HTTP: {}", watch.report(count));
            let watch = Stopwatch::start(Spender::Commands);
            reading::command(cluster, expected());
            println!("read by the command: {}", watch.report(count));
        }
        if args.export {
            let postgres = Postgres::running(cluster.spare_port() + 1);
            cluster.ok(&["export-tables", "create", "--database", &postgres.address()]);
            let watch = Stopwatch::start(Spender::Commands);
            cluster.ok(&["export", "--database", &postgres.address()]);
            println!("exported: {}", watch.report(count));
            reading::check_table(&postgres, expected());
            let file = format!("'{}/rows' BINARY", postgres.query("SHOW data_directory"));
            postgres.query(&format!(
                "COPY tidelog TO {file}; CREATE TABLE same (LIKE tidelog INCLUDING ALL); CHECKPOINT"
            ));
            let watch = Stopwatch::start(Spender::Commands);
            postgres.query(&format!("COPY same FROM {file}"));
            println!("PostgreSQL alone, from a file: {}", watch.report(count));
        }
    }

    /// A stopwatch that starts when the warm-up ends, and how many payments were answered before that.
    fn after_warm_up(&self, spender: Spender) -> JoinHandle<(Stopwatch, usize)> {
        assert!(self.args.warm_up < self.args.load.seconds, "--seconds must exceed --warm-up");
        let warm_up = tokio::time::sleep(Duration::from_secs_f64(self.args.warm_up));
        tokio::spawn(warm_up.map(move |()| (Stopwatch::start(spender), ANSWERED.load(Relaxed))))
    }

    fn spender(&self) -> Spender {
        Spender::Process(self.gateway.0.id())
    }
}
