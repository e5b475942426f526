//! The first seconds of the faults of `liars-128` and `drop-128`, in simulated time.
//!
//! The validators are on four continents, and their links and processors have limits. Each seed
//! puts the fault at another turn of the rotation. Run it with
//! `cargo run --example first_seconds -- --help`.

use std::collections::BTreeMap;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_core::{BlockNumber, ValidatorId};
use tidelog_protocol::wire::Decision;
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Conditions, Machine, Shape};
use tracing_subscriber::EnvFilter;

const REGIONS: [[u64; 4]; 4] =
    [[6, 93, 220, 115], [93, 4, 160, 204], [220, 160, 4, 328], [115, 204, 328, 3]];
const TICK: Duration = Duration::from_millis(2);
/// The fault comes after this, and up to `SPREAD` later.
const WARM_UP: Duration = Duration::from_secs(3);
const SPREAD: Duration = Duration::from_secs(8);
/// In bytes a second, among 128. In a smaller cluster links and processors are slower in proportion.
const LINK: f64 = 25e6;
const FALLEN_LINK: f64 = 1.25e6;
/// The bytes of chunks that each validator among 128 gets in a second.
const CHUNK_RATE: f64 = 1e6;

#[derive(Parser)]
struct Arguments {
    #[arg(value_enum)]
    fault: Fault,
    #[arg(long, default_value_t = 128)]
    nodes: u16,
    #[arg(long, default_value_t = 100.0)]
    batches_per_s: f64,
    /// How many times as long work takes as on a processor that nobody else uses, among 128.
    #[arg(long, default_value_t = 2.0)]
    slowness: f64,
    /// For how long the load goes on after the fault.
    #[arg(long, default_value_t = 12)]
    seconds: u64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Also lists each block after the fault.
    #[arg(long)]
    blocks: bool,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Fault {
    /// The first f validators begin to lie.
    Liars,
    /// The links of the first f + 1 fall to a twentieth.
    Drop,
    /// The first f stop.
    Deaths,
}

impl Arguments {
    fn f(&self) -> u16 {
        (self.nodes - 1) / 3
    }

    fn share(&self) -> f64 {
        f64::from(self.nodes) / 128.0
    }

    fn machine(&self, link: f64) -> Machine {
        Machine { bytes_per_s: link * self.share(), slowness: self.slowness / self.share().sqrt() }
    }

    fn found(&self) -> Cluster {
        let liars = (0..self.f()).filter(|_| self.fault == Fault::Liars);
        let mut shape = liars.fold(Shape::of(self.nodes.into()), Shape::with_liar);
        (shape.seed, shape.sync_time) = (self.seed, Duration::from_millis(16));
        shape.vote_only = shape.thresholds().validators().collect();
        // A lane does not hold a gateway's batch back.
        shape.tuning.batch_interval_ms = Some(1);
        let (mut cluster, latency) = (Cluster::starting(shape), Duration::from_millis(10));
        let conditions = Conditions { latency, stragglers: 0.002, ..Conditions::CALM };
        cluster.set_conditions(conditions).set_regions(REGIONS);
        (0..self.nodes).for_each(|id| _ = cluster.set_machine(id, self.machine(LINK)));
        cluster.report_links();
        cluster
    }

    fn strike(&self, cluster: &mut Cluster) {
        let f = self.f();
        let victims = Vec::from_iter((f..).take(usize::from(self.nodes / 16)).map(ValidatorId));
        for id in 0..f + u16::from(self.fault == Fault::Drop) {
            match (self.fault, 3 * id / f) {
                (Fault::Drop, _) => cluster.set_machine(id, self.machine(FALLEN_LINK)),
                (Fault::Deaths, _) => cluster.kill(id),
                (Fault::Liars, 0) => cluster.lie(id, [Lie::HideDecision, Lie::Replay]),
                (Fault::Liars, 1) => {
                    cluster.lie(id, [Lie::SlowLeader, Lie::Censor { victims: victims.clone() }])
                }
                (Fault::Liars, _) => cluster.lie(id, [Lie::FalseReports, Lie::Withhold]),
            };
        }
    }
}

fn main() {
    let arguments = Arguments::parse();
    let log = tracing_subscriber::fmt().with_env_filter(EnvFilter::from_env("TIDELOG_LOG"));
    log.without_time().with_ansi(false).init();
    let rng = &mut ChaCha8Rng::seed_from_u64(arguments.seed);
    let mut cluster = arguments.found();
    let fault_at = WARM_UP + TICK * rng.random_range(0..SPREAD.div_duration_f64(TICK) as u32);
    let end = fault_at + Duration::from_secs(arguments.seconds);
    let owners = Vec::from_iter(arguments.f() + 1..arguments.nodes);
    let k = cluster.verifier().thresholds().k as f64;
    let bytes = CHUNK_RATE * arguments.share() * k / arguments.batches_per_s;

    let (mut open, mut waits, mut blocks) = (Vec::new(), Vec::new(), BTreeMap::new());
    while cluster.now() < end || !open.is_empty() {
        let now = cluster.now();
        if now == fault_at {
            arguments.strike(&mut cluster);
        }
        // A mesh needs about that long to measure a link that has fallen.
        if now == fault_at + Duration::from_millis(700) {
            cluster.report_links();
        }
        // Until shortly before the fault, the load only has to keep the blocks coming.
        let share = if now + WARM_UP < fault_at { 0.2 } else { 1.0 };
        if now < end && rng.random_bool(share * arguments.batches_per_s * TICK.as_secs_f64()) {
            let owner = *owners.choose(rng).expect("there are lanes");
            (0..bytes as usize / 60_000).for_each(|_| _ = cluster.submit_any(owner, 60_000));
            open.push((cluster.submit_any(owner, bytes as usize % 60_000), now));
        }
        let now = cluster.run_for(TICK).now();
        open.retain(|it| cluster.outcome(it.0).refused.is_none());
        let saved = open.extract_if(.., |it| cluster.is_saved(it.0));
        waits.extend(saved.filter(|_| now > fault_at).map(|it| (now - it.1).as_millis()));
        blocks.entry(cluster.newest_block()).or_insert(now);
    }
    waits.sort_unstable();
    let [p50, p90, most] = [50, 90, 100].map(|share| waits[(waits.len() - 1) * share / 100]);
    let [late, later] = [1500, 2500].map(|bound| {
        let count = waits.iter().filter(|it| **it > bound).count();
        count as f64 / arguments.batches_per_s
    });
    println!(
        "seed {}, fault at {fault_at:.2?}: p50 {p50}, p90 {p90}, most {most} ms; \
         {late:.1} s of load waited over 1.5 s, and {later:.1} s over 2.5 s",
        arguments.seed
    );
    let store = cluster.stores(arguments.nodes - 1).store().blocks();
    let block = |number: BlockNumber| store.get(number).ok()?;
    for (number, at) in blocks.into_iter().filter(|it| arguments.blocks && it.1 > fault_at) {
        let Some(block) = block(number) else { continue };
        let Some(decision) = Decision::of(&block) else { continue };
        let (ballot, named) = (decision.proof.ballot(), decision.cut.leader);
        println!(
            "{:.2?}: block {number} by {} in view {} has {} batches, and names {named}",
            at - fault_at,
            ballot.proposer,
            ballot.view,
            block.headers.len()
        );
    }
}
