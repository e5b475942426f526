//! How long transactions wait for their receipts on four continents, in simulated time.
//!
//! Links and processors have no limits here, so this shows what distance and the policy cost, and a
//! busy machine does not disturb it. Run it with `cargo run --example waits -- --help`.

use std::time::Duration;

use clap::{Parser, ValueEnum};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_core::{BlockNumber, View};
use tidelog_protocol::wire::{Channel, Decision};
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Conditions, Shape};

const REGIONS: [[u64; 4]; 4] =
    [[6, 93, 220, 115], [93, 4, 160, 204], [220, 160, 4, 328], [115, 204, 328, 3]];
/// One transaction is submitted in each.
const TICK: Duration = Duration::from_millis(4);
/// Nothing is counted before this, and the fault comes up to a second later.
const WARM_UP: Duration = Duration::from_secs(5);

#[derive(Parser)]
struct Arguments {
    /// What goes wrong.
    #[arg(value_enum)]
    fault: Option<Fault>,
    #[arg(long, default_value_t = 32)]
    nodes: u16,
    /// How many lanes have load. The first has most.
    #[arg(long, default_value_t = 10)]
    lanes: usize,
    #[arg(long, default_value_t = 8)]
    seconds: u64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The most that a message takes beyond its distance.
    #[arg(long, default_value_t = 5)]
    jitter_ms: u64,
    #[arg(long)]
    window: Option<u8>,
    #[arg(long)]
    block_interval_ms: Option<u32>,
    #[arg(long)]
    roll_calls: Option<bool>,
    #[arg(long)]
    relays: Option<bool>,
    /// Also lists who proposed each block, and in which view.
    #[arg(long)]
    blocks: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Fault {
    DeadLeader,
    DeadRegion,
    SlowLeaders,
    HiddenDecisions,
    FalseReports,
}

impl Fault {
    /// Whom it strikes, and what lie they tell unless they die.
    fn victims(self, n: u16) -> (Vec<u16>, Option<Lie>) {
        let liars = |lie| ((0..(n - 1) / 3).collect(), Some(lie));
        match self {
            Self::DeadLeader => (vec![0], None),
            Self::DeadRegion => ((0..n).step_by(REGIONS.len()).collect(), None),
            Self::SlowLeaders => liars(Lie::SlowLeader),
            Self::HiddenDecisions => liars(Lie::HideDecision),
            Self::FalseReports => liars(Lie::FalseReports),
        }
    }
}

fn found(arguments: &Arguments, liars: &[u16]) -> Cluster {
    let mut shape = liars.iter().copied().fold(Shape::of(arguments.nodes.into()), Shape::with_liar);
    shape.seed = arguments.seed;
    shape.vote_only = shape.thresholds().validators().collect();
    shape.rules.window = arguments.window.unwrap_or(shape.rules.window);
    shape.tuning.block_interval_ms = arguments.block_interval_ms;
    (shape.tuning.roll_calls, shape.tuning.relays) = (arguments.roll_calls, arguments.relays);
    let (mut cluster, latency) =
        (Cluster::starting(shape), Duration::from_millis(arguments.jitter_ms));
    cluster.set_conditions(Conditions { latency, ..Conditions::CALM }).set_regions(REGIONS);
    cluster
}

fn main() {
    let arguments = Arguments::parse();
    let (victims, lie) = arguments.fault.map(|it| it.victims(arguments.nodes)).unwrap_or_default();
    let mut cluster = found(&arguments, if lie.is_some() { &victims } else { &[] });
    let owners = (0..arguments.nodes).filter(|id| !victims.contains(id)).take(arguments.lanes);
    let owners: Vec<_> = owners.zip((1..).map(|rank| f64::from(rank).powf(-0.8))).collect();
    let mut rng = ChaCha8Rng::seed_from_u64(arguments.seed);
    let mut fault_at = Some(WARM_UP + Duration::from_millis(rng.random_range(0..1000)));
    let end = WARM_UP + Duration::from_secs(arguments.seconds);

    let (mut open, mut waits, mut bytes) = (Vec::new(), Vec::new(), Vec::new());
    let (mut last_saved, mut stall) = (WARM_UP, Duration::ZERO);
    while cluster.now() < end || !open.is_empty() {
        if fault_at.take_if(|at| cluster.now() >= *at).is_some() {
            for &id in &victims {
                _ = if lie.is_some() { cluster.lie(id, lie.clone()) } else { cluster.kill(id) };
            }
        }
        if cluster.now() < end {
            let owner = owners.choose_weighted(&mut rng, |it| it.1).expect("a lane has load").0;
            open.push((cluster.submit_any(owner, 100), cluster.now()));
        }
        let now = cluster.run_for(TICK).now();
        let packets = cluster.overhear().into_iter().filter(|_| (WARM_UP..end).contains(&now));
        bytes.extend(packets.filter_map(|it| {
            Some(it.message().filter(|it| it.channel() == Channel::Control)?.to_wire(0).len())
        }));
        open.retain(|it| cluster.outcome(it.0).refused.is_none());
        let saved = open.extract_if(.., |it| cluster.is_saved(it.0));
        for (_, since) in saved.filter(|_| now >= WARM_UP) {
            waits.push((now - since).as_millis());
            stall = stall.max(now - std::mem::replace(&mut last_saved, now));
        }
    }
    waits.sort_unstable();
    let [p50, p99, most] = [50, 99, 100].map(|share| waits[(waits.len() - 1) * share / 100]);
    let each = usize::from(arguments.nodes) * arguments.seconds as usize;
    print!(
        "p50 {p50}, p99 {p99}, most {most}, stall {} ms; each sends {} control messages and {} KB a second; ",
        stall.as_millis(),
        bytes.len() / each,
        bytes.iter().sum::<usize>() / each / 1000
    );
    print_blocks(&cluster, owners[0].0, arguments.blocks);
}

fn print_blocks(cluster: &Cluster, at: u16, in_full: bool) {
    let blocks = cluster.stores(at).store().blocks();
    let ballots: Vec<_> = (1..=cluster.summary(at).block.0)
        .filter_map(|number| Decision::of(&*blocks.get(BlockNumber(number)).ok()??))
        .map(|decision| (decision.proof.ballot().proposer, decision.proof.ballot().view))
        .collect();
    let late = ballots.iter().filter(|it| it.1 > View(0)).count();
    println!("{late} of {} blocks took a later view", ballots.len());
    if in_full {
        let runs = ballots.chunk_by(|a, b| a == b);
        let runs = runs.map(|run| format!("{} by {} in view {}", run.len(), run[0].0, run[0].1));
        println!("{}", Vec::from_iter(runs).join(", "));
    }
}
