//! A validator that can be told to lie, or to find its disk full.
//!
//! It reads its [`Orders`] from standard input, and writes how many more lies it has told to
//! standard output, each as a line of JSON. The lies themselves are the simulator's.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::thread;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_core::ValidatorId;
use tidelog_sim::lies::{Lie, Misbehaviour};

use crate::scenario::{Fault, How, Lies, Node, Scenario};

/// Lies that were told since the last count are lost if the process is killed.
const COUNT_EVERY: Duration = Duration::from_millis(100);

/// All that the validator is to do wrong from now on.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Orders {
    lies: Vec<Lie>,
    #[serde(default)]
    accomplices: Vec<ValidatorId>,
    is_disk_full: bool,
}

impl Orders {
    /// The orders that `faults` add up to, in a run of `scenario`.
    pub fn of(faults: &[&Fault], scenario: &Scenario) -> Self {
        let events = faults.iter().filter_map(|fault| match fault {
            Fault::Lie(lies) => Some(lies),
            _ => None,
        });
        let seats =
            |nodes: &[Node]| nodes.iter().filter_map(|it| scenario.membership.seat(*it)).collect();
        let lies = events
            .flat_map(|lies| lies.how.iter().map(|how| lie(*how, lies, seats(&lies.victims))));
        let is_disk_full = faults.contains(&&Fault::FillDisk);
        Self { lies: lies.collect(), accomplices: seats(&scenario.liars), is_disk_full }
    }
}

fn lie(
    how: How,
    &Lies { batches_per_s, batch_bytes, .. }: &Lies,
    victims: Vec<ValidatorId>,
) -> Lie {
    match how {
        How::BadEncoding => Lie::BadEncoding { batches_per_s, batch_bytes },
        How::Equivocate => Lie::Equivocate,
        How::Withhold => Lie::Withhold,
        How::BadChunks => Lie::BadChunks,
        How::Censor => Lie::Censor { victims },
        How::Stall => Lie::Stall,
        How::Flood => Lie::Flood,
        How::Replay => Lie::Replay,
        How::HideDecision => Lie::HideDecision,
        How::SlowLeader => Lie::SlowLeader,
        How::FalseReports => Lie::FalseReports,
        How::Leech => Lie::Leech,
        How::Junk => Lie::Junk,
        How::CheatClients => Lie::CheatClients,
        How::Lure => Lie::Lure,
        How::Downpour => Lie::Downpour { victims, is_stray: false },
        How::StrayDownpour => Lie::Downpour { victims, is_stray: true },
        How::Gloom => Lie::Gloom,
        How::Tarpit => Lie::Tarpit,
        How::MendedJunk => Lie::MendedJunk,
        How::Recertify => Lie::Recertify { victims },
    }
}

/// The main function of such a validator's process. `seed` fixes the random choices of its lies.
pub fn misbehave(
    config: &Path,
    charter: Option<&Path>,
    seed: u64,
    is_mirror: bool,
) -> anyhow::Result<()> {
    tracing_subscriber::fmt().with_writer(io::stderr).with_ansi(false).with_target(false).init();
    let misbehaviour = Misbehaviour::new(seed);
    let (obeying, counting) = (misbehaviour.clone(), misbehaviour.clone());
    thread::spawn(move || obey(&obeying));
    thread::spawn(move || count(&counting));
    Ok(match is_mirror {
        true => tidelog_node::run_mirror(config, None, None, misbehaviour.hooks()),
        false => tidelog_node::run(config, charter, misbehaviour.hooks()),
    }?)
}

fn obey(misbehaviour: &Misbehaviour) {
    for orders in serde_json::Deserializer::from_reader(io::stdin()).into_iter() {
        let Orders { lies, accomplices, is_disk_full } =
            orders.expect("the lab writes whole orders");
        misbehaviour.set_accomplices(accomplices);
        misbehaviour.set_lies(lies);
        misbehaviour.set_disk_full(is_disk_full);
    }
}

fn count(misbehaviour: &Misbehaviour) {
    let mut before = BTreeMap::new();
    loop {
        thread::sleep(COUNT_EVERY);
        let told = misbehaviour.told();
        if told != before {
            let more = told.iter().map(|(lie, count)| (lie, count - before.get(lie).unwrap_or(&0)));
            println!("{}", serde_json::json!(more.collect::<BTreeMap<_, _>>()));
            before = told;
        }
    }
}
