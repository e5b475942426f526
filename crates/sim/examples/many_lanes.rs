//! What agreement takes when gateways spread their batches over all lanes, in simulated time.
//!
//! The validators are on four continents, with uneven links and busy processors. The load begins at
//! once, before any link has been tested. Run it with `cargo run --example many_lanes -- --help`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use clap::Parser;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_core::{BlockNumber, View};
use tidelog_protocol::wire::Decision;
use tidelog_sim::{Cluster, Conditions, Machine, Request, Shape};

const REGIONS: [[u64; 4]; 4] =
    [[6, 93, 220, 115], [93, 4, 160, 204], [220, 160, 4, 328], [115, 204, 328, 3]];
const TICK: Duration = Duration::from_millis(1);
/// The load begins after this.
const IDLE: Duration = Duration::from_secs(5);
/// The meshes know the links this much later, and the gateways then prefer the fast ones.
const UNTESTED: Duration = Duration::from_millis(1500);
/// The load counts as steady after this much of it.
const START: Duration = Duration::from_secs(4);
const ACCOUNTS: usize = 40;
/// Every tenth percentile of the links of the main job, in Mbps.
const LINKS: [f64; 11] = [25., 45., 70., 105., 135., 170., 215., 260., 340., 450., 680.];
/// The same of the share of a machine's processors that other tenants took.
const STOLEN: [f64; 11] = [0.01, 0.04, 0.06, 0.09, 0.12, 0.14, 0.18, 0.24, 0.33, 0.43, 0.57];

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 64)]
    nodes: u16,
    #[arg(long, default_value_t = 280.0)]
    batches_per_s: f64,
    /// The usual size of a chunk. Payments of 250 bytes make 3,700, and those of 2 KB make 20,000.
    #[arg(long, default_value_t = 3700.0)]
    chunk_bytes: f64,
    /// How many times as long work takes because the machine's other threads compete with it.
    #[arg(long, default_value_t = 1.9)]
    crowding: f64,
    /// Scales all links, which stands for larger chunks at less cost.
    #[arg(long, default_value_t = 1.0)]
    link_share: f64,
    #[arg(long, default_value_t = 9)]
    seconds: u64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long)]
    window: Option<u8>,
}

fn draw(percentiles: [f64; 11], rng: &mut ChaCha8Rng) -> f64 {
    let place = rng.random_range(0..10);
    rng.random_range(percentiles[place]..percentiles[place + 1])
}

/// The cluster, and each validator's link in bytes a second.
fn found(arguments: &Arguments, rng: &mut ChaCha8Rng) -> (Cluster, Vec<(u16, f64)>) {
    let mut shape = Shape::of(arguments.nodes.into());
    (shape.seed, shape.sync_time) = (arguments.seed, Duration::from_millis(16));
    shape.vote_only = shape.thresholds().validators().collect();
    shape.rules.window = arguments.window.unwrap_or(shape.rules.window);
    // A lane does not hold a gateway's batch back.
    shape.tuning.batch_interval_ms = Some(1);
    let (mut cluster, latency) = (Cluster::starting(shape), Duration::from_millis(12));
    let conditions = Conditions { latency, stragglers: 0.002, ..Conditions::CALM };
    cluster.set_conditions(conditions).set_regions(REGIONS);
    let links = Vec::from_iter(
        (0..arguments.nodes).map(|id| (id, draw(LINKS, rng) * 125e3 * arguments.link_share)),
    );
    for &(id, bytes_per_s) in &links {
        let slowness = arguments.crowding / (1.0 - draw(STOLEN, rng));
        cluster.set_machine(id, Machine { bytes_per_s, slowness });
    }
    (cluster, links)
}

/// Hands a lane the transactions of one batch, and returns the last.
fn submit(cluster: &mut Cluster, lane: u16, bytes: usize) -> Request {
    const EACH: usize = 60_000;
    (0..bytes / EACH).for_each(|_| _ = cluster.submit_any(lane, EACH));
    cluster.submit_any(lane, bytes % EACH)
}

fn main() {
    let arguments = Arguments::parse();
    let rng = &mut ChaCha8Rng::seed_from_u64(arguments.seed);
    let (mut cluster, links) = found(&arguments, rng);
    let usual = arguments.chunk_bytes * cluster.verifier().thresholds().k as f64;
    let end = IDLE + Duration::from_secs(arguments.seconds);
    // One barrier in each lane stands for the gateways' first questions.
    cluster.run_for(IDLE - START / 4);
    links.iter().for_each(|(lane, _)| _ = cluster.read_current(*lane));
    cluster.run_for(START / 4);

    // An account's batch counts only after those before it (rule X21).
    let mut accounts = vec![VecDeque::new(); ACCOUNTS];
    let (mut first, mut steady, mut refused) = (Vec::new(), Vec::new(), 0);
    while cluster.now() < end || accounts.iter().any(|it| !it.is_empty()) {
        let now = cluster.now();
        if now == IDLE + UNTESTED {
            cluster.report_links();
        }
        if now < end && rng.random_bool(arguments.batches_per_s * TICK.as_secs_f64()) {
            let known = |it: &(u16, f64)| if now < IDLE + UNTESTED { 25e6 } else { it.1.min(50e6) };
            let carrier = links.choose_weighted(rng, known).expect("there are lanes");
            // Gateways begin with small batches, and then catch up.
            let growth = match (now - IDLE).as_millis() {
                ..400 => 0.4,
                400..1200 => 2.5,
                _ => 1.0,
            };
            let bytes = (usual * growth * rng.random_range(0.4..1.6)).min(known(carrier) * 0.08);
            let lane = carrier.0;
            let request = submit(&mut cluster, lane, bytes as usize);
            accounts[rng.random_range(0..ACCOUNTS)].push_back((request, now));
        }
        cluster.run_for(TICK);
        for account in &mut accounts {
            let is_refused = |it: &(Request, _)| cluster.outcome(it.0).refused.is_some();
            while let Some(it) = account.pop_front_if(|it| cluster.is_saved(it.0) || is_refused(it))
            {
                refused += usize::from(is_refused(&it));
                let waits = if it.1 < IDLE + START { &mut first } else { &mut steady };
                waits.push((now - it.1).as_millis());
            }
        }
    }
    steady.sort_unstable();
    let [p50, p99] = [50, 99].map(|share| steady[(steady.len() - 1) * share / 100]);
    let longest = first.iter().max().expect("there was load");
    print!("start {longest}, then p50 {p50}, p99 {p99} ms; {refused} refused; ");
    print_blocks(&cluster);
}

fn print_blocks(cluster: &Cluster) {
    let blocks = cluster.stores(0).store().blocks();
    let ballots: Vec<_> = (1..=cluster.summary(0).block.0)
        .filter_map(|number| Decision::of(&*blocks.get(BlockNumber(number)).ok()??))
        .map(|decision| *decision.proof.ballot())
        .collect();
    let mut led = BTreeMap::<u16, usize>::new();
    ballots.iter().for_each(|it| *led.entry(it.proposer.0).or_default() += 1);
    let late = ballots.iter().filter(|it| it.view > View(0)).count();
    println!("{late} of {} blocks took a later view; by leader: {led:?}", ballots.len());
}
