//! How long transactions wait for their receipts on four continents, in simulated time.
//!
//! Links and processors have no limits here, so this shows what distance and the policy cost, and a
//! busy machine does not disturb it. Run it with `cargo run --example waits -- --help`.

use std::collections::BTreeMap;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_core::{Ballot, BlockNumber, Rules, ValidatorId, View};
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
    /// Puts the fault off, so that it meets another turn of the rotation.
    #[arg(long, default_value_t = 0)]
    fault_after_ms: u64,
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
    tight_clock: Option<bool>,
    /// The share of messages that take up to twenty times the jitter, as on machines that others use too.
    #[arg(long, default_value_t = 0.0)]
    stragglers: f64,
    #[arg(long)]
    relays: Option<bool>,
    /// Also lists who proposed each block, and in which view.
    #[arg(long)]
    blocks: bool,
}

impl Arguments {
    fn window(&self) -> u8 {
        self.window.unwrap_or(Rules::for_size(self.nodes.into()).window)
    }

    fn victims(&self) -> Vec<u16> {
        self.fault.map(|it| it.victims(self.nodes)).unwrap_or_default()
    }
}

#[derive(Clone, Copy, ValueEnum)]
enum Fault {
    DeadLeader,
    DeadRegion,
    SlowLeaders,
    HiddenDecisions,
    FalseReports,
    /// Slow leaders that also censor a fifth of the busy lanes.
    Censors,
    /// A third of the liars each hide decisions, censor and report falsely, as in `liars-128`.
    Liars,
}

impl Fault {
    /// Whom it strikes.
    fn victims(self, n: u16) -> Vec<u16> {
        match self {
            Self::DeadLeader => vec![0],
            Self::DeadRegion => (0..n).step_by(REGIONS.len()).collect(),
            _ => (0..(n - 1) / 3).collect(),
        }
    }

    /// What its victim `id` does. Without a lie, it dies.
    fn lies(self, arguments: &Arguments, id: u16) -> Vec<Lie> {
        let f = (arguments.nodes - 1) / 3;
        let victims = (f..).take(arguments.lanes.div_ceil(5)).map(ValidatorId).collect();
        let kinds = [Self::HiddenDecisions, Self::Censors, Self::FalseReports];
        match self {
            Self::DeadLeader | Self::DeadRegion => Vec::new(),
            Self::SlowLeaders => vec![Lie::SlowLeader],
            Self::HiddenDecisions => vec![Lie::HideDecision],
            Self::FalseReports => vec![Lie::FalseReports],
            Self::Censors => vec![Lie::SlowLeader, Lie::Censor { victims }],
            Self::Liars => kinds[usize::from(3 * id / f)].lies(arguments, id),
        }
    }
}

fn found(arguments: &Arguments, liars: &[u16]) -> Cluster {
    let mut shape = liars.iter().copied().fold(Shape::of(arguments.nodes.into()), Shape::with_liar);
    shape.seed = arguments.seed;
    shape.vote_only = shape.thresholds().validators().collect();
    shape.rules.window = arguments.window();
    shape.tuning.block_interval_ms = arguments.block_interval_ms;
    (shape.tuning.roll_calls, shape.tuning.relays) = (arguments.roll_calls, arguments.relays);
    shape.tuning.tight_clock = arguments.tight_clock;
    let (mut cluster, latency) =
        (Cluster::starting(shape), Duration::from_millis(arguments.jitter_ms));
    cluster
        .set_conditions(Conditions {
            latency,
            stragglers: arguments.stragglers,
            ..Conditions::CALM
        })
        .set_regions(REGIONS);
    cluster
}

fn main() {
    let arguments = Arguments::parse();
    let victims = arguments.victims();
    let lies = |id| arguments.fault.map(|it| it.lies(&arguments, id)).unwrap_or_default();
    let mut cluster = found(&arguments, if lies(0).is_empty() { &[] } else { &victims });
    let owners = (0..arguments.nodes).filter(|id| !victims.contains(id)).take(arguments.lanes);
    let owners: Vec<_> = owners.zip((1..).map(|rank| f64::from(rank).powf(-0.8))).collect();
    let mut rng = ChaCha8Rng::seed_from_u64(arguments.seed);
    let mut fault_at =
        Some(WARM_UP + Duration::from_millis(arguments.fault_after_ms + rng.random_range(0..1000)));
    let end = WARM_UP + Duration::from_secs(arguments.seconds);

    let (mut open, mut waits, mut bytes) = (Vec::new(), Vec::new(), Vec::new());
    let mut longest = BTreeMap::new();
    let (mut last_saved, mut stall) = (WARM_UP, Duration::ZERO);
    while cluster.now() < end || !open.is_empty() {
        if fault_at.take_if(|at| cluster.now() >= *at).is_some() {
            for &id in &victims {
                _ = if lies(id).is_empty() { cluster.kill(id) } else { cluster.lie(id, lies(id)) };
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
            let of_block = longest.entry(cluster.summary(owners[0].0).block).or_default();
            *of_block = (now - since, now).max(*of_block);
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
    print_blocks(&cluster, owners[0].0, &arguments, &longest);
}

/// `longest` has the longest wait that ended at each head, and when.
fn print_blocks(
    cluster: &Cluster,
    at: u16,
    arguments: &Arguments,
    longest: &BTreeMap<BlockNumber, (Duration, Duration)>,
) {
    let blocks = cluster.stores(at).store().blocks();
    let decisions: Vec<_> = (1..=cluster.summary(at).block.0)
        .filter_map(|number| Decision::of(&*blocks.get(BlockNumber(number)).ok()??))
        .map(|decision| (*decision.proof.ballot(), decision.cut.leader.0))
        .collect();
    let first = std::iter::repeat_n(0, arguments.window().into());
    let named = first.chain(decisions.iter().map(|it| it.1));
    let led: Vec<_> = decisions.iter().map(|it| it.0).zip(named).collect();
    let late = || led.iter().filter(|it| it.0.view > View(0));
    println!(
        "{} of {} blocks took a later view, {} of them after a sound leader",
        late().count(),
        led.len(),
        late().filter(|it| !arguments.victims().contains(&it.1)).count()
    );
    if !arguments.blocks {
        return;
    }
    for run in led.chunk_by(|a, b| (a.0.proposer, a.0.view, a.1) == (b.0.proposer, b.0.view, b.1)) {
        let (Ballot { instance, proposer, view, .. }, named) = run[0];
        let waits = longest.range(instance..instance.plus(run.len() as u64));
        let (wait, when) = waits.map(|it| *it.1).max().unwrap_or_default();
        println!(
            "from {instance}: {} for {named}, by {proposer} in view {view}; {wait:.1?} at {when:.1?}",
            run.len()
        );
    }
}
