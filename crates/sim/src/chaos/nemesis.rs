//! The faults of one phase. Each phase has only a few kinds of them, since a cluster that suffers
//! all at once mostly stands still, and shows little.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use tidelog_core::View;
use tidelog_store::MemoryDisk;

use super::draw::{self, Theme, one_of};
use super::topics::Topic;
use crate::lies::Lie;
use crate::network::{Fate, ObstacleId};
use crate::{Cluster, Foresight};

/// A flood can queue an hour's worth of messages at a throttle. Once the faults have ended they take
/// this long at most, which leaves the cluster a third of its time to converge.
const LONGEST_QUEUE: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    PowerCut,
    /// The power goes in the middle of some later write or sync.
    TornWrite,
    Blackout,
    FullDisk,
    FailedSync,
    /// Reads fail for a while, perhaps from a start on. No byte is harmed.
    FailedReads,
    SlowDisk,
    Wipe,
    WipeAnybody,
    RollBack,
    FlipBits,
    Partition,
    OneWayPartition,
    /// One validator does not send, or does not hear, some kinds of message.
    DropTopics,
    /// One validator votes on lanes and hears of no decision, so it has to fast-forward. Perhaps it
    /// cannot fill the gap either.
    FallBehind,
    Reconnect,
    Starve,
    NewLies,
    /// A validator restarts, and stops or begins to download the log.
    SwitchVoteOnly,
}

/// The faults that any phase can have, with their names.
const FAULTS: [(Fault, &str); 18] = [
    (Fault::Kill, "kill"),
    (Fault::PowerCut, "power-cut"),
    (Fault::TornWrite, "torn-write"),
    (Fault::Blackout, "blackout"),
    (Fault::FullDisk, "full-disk"),
    (Fault::FailedSync, "failed-sync"),
    (Fault::FailedReads, "failed-reads"),
    (Fault::SlowDisk, "slow-disk"),
    (Fault::Wipe, "wipe"),
    (Fault::RollBack, "roll-back"),
    (Fault::FlipBits, "flip-bits"),
    (Fault::Partition, "partition"),
    (Fault::OneWayPartition, "one-way-partition"),
    (Fault::DropTopics, "drop-topics"),
    (Fault::Reconnect, "reconnect"),
    (Fault::Starve, "starve"),
    (Fault::NewLies, "new-lies"),
    (Fault::SwitchVoteOnly, "switch-vote-only"),
];

#[derive(Debug)]
enum Remedy {
    Start(u16),
    Restart(u16),
    FreeDisk(u16),
    MendReads(u16),
    SpeedUp(u16),
    Lift(ObstacleId),
}

pub(super) struct Nemesis<'a> {
    pub cluster: &'a mut Cluster,
    pub rng: &'a mut ChaCha8Rng,
    struck: &'a mut BTreeMap<&'static str, u64>,
    faults: Vec<(Fault, &'static str)>,
    /// The chance of a fault in each moment.
    odds: f64,
    /// The honest validators whose disks may be harmed, each with an old copy.
    harmable: BTreeMap<u16, MemoryDisk>,
    laggard: u16,
    remedies: Vec<(Duration, Remedy)>,
}

impl<'a> Nemesis<'a> {
    pub fn new(
        cluster: &'a mut Cluster,
        rng: &'a mut ChaCha8Rng,
        struck: &'a mut BTreeMap<&'static str, u64>,
        theme: Theme,
    ) -> Self {
        let (kinds, main_fault) = match theme {
            Theme::Mixed => (1..=6, None),
            Theme::Laggard => (0..=1, Some((Fault::FallBehind, "fall-behind"))),
            Theme::Replacements => (0..=2, None),
            Theme::Ailing => (0..=1, None),
            Theme::TooManyWipes => (1..=6, Some((Fault::WipeAnybody, "wipe-anybody"))),
        };
        let kinds = rng.random_range(kinds);
        let spare = cluster.world.shape.thresholds().f - cluster.world.shape.liars.len();
        let spare = if theme == Theme::Replacements { 0 } else { spare };
        let harmable = cluster.world.honest().map(|host| host.id.0).sample(rng, spare);
        let nemesis = Self {
            faults: FAULTS.sample(rng, kinds).copied().chain(main_fault).collect(),
            odds: match theme {
                Theme::Replacements | Theme::Ailing => one_of(rng, [0.005, 0.02, 0.06]),
                _ => one_of(rng, [0.02, 0.06, 0.15, 0.4]),
            },
            harmable: harmable.into_iter().map(|id| (id, cluster.disk(id).snapshot())).collect(),
            laggard: rng.random_range(0..cluster.world.shape.n as u16),
            remedies: Vec::new(),
            cluster,
            rng,
            struck,
        };
        for liar in nemesis.liars() {
            let mut lies = draw::lies(&nemesis.cluster.world.shape, nemesis.rng);
            // Only a laggard can be given false recent blocks.
            lies.extend((theme == Theme::Laggard).then_some(Lie::Replay));
            tracing::info!("host {liar} will tell {lies:?}");
            nemesis.cluster.lie(liar, lies).start(liar);
        }
        let spoiled = Foresight::Until(View(nemesis.rng.random_range(1..=7)));
        if let Some(it) =
            one_of(nemesis.rng, [None, None, Some(Foresight::Earliest), Some(spoiled)])
            && matches!(theme, Theme::Mixed | Theme::TooManyWipes)
        {
            tracing::info!("the scheduler targets winners with foresight {it:?}");
            nemesis.cluster.target_winners(it);
        }
        nemesis
    }

    pub fn count(&mut self, fault: &'static str) {
        *self.struck.entry(fault).or_default() += 1;
        let while_parked = match fault {
            _ if self.cluster.parked().is_empty() => return,
            "wipe" | "replace-disk" => "wipe-while-parked",
            "power-cut" | "blackout" => "power-cut-while-parked",
            "flip-bits" | "roll-back" => "damage-while-parked",
            _ => return,
        };
        *self.struck.entry(while_parked).or_default() += 1;
    }

    /// An honest validator, and whether its disk may be harmed. It may if anybody's may.
    pub fn patient(&mut self) -> (u16, bool) {
        let harmable = self.harmable.keys().copied().choose(self.rng);
        let honest = self.cluster.world.honest().map(|host| host.id.0);
        let patient = harmable.or_else(|| honest.choose(self.rng)).expect("most are honest");
        (patient, harmable.is_some())
    }

    /// The liars, and the validators whose disks may be harmed.
    pub fn counted_as_faulty(&self) -> Vec<u16> {
        self.harmable.keys().copied().chain(self.liars()).collect()
    }

    pub fn liars(&self) -> Vec<u16> {
        let hosts = (0..).zip(&self.cluster.world.hosts);
        hosts.filter(|(_, host)| host.misbehaviour.is_some()).map(|(host, _)| host).collect()
    }

    /// Ends the faults whose time is up, and perhaps begins one.
    pub fn step(&mut self, moment: Duration) {
        let now = self.cluster.now();
        for (_, remedy) in self.remedies.extract_if(.., |it| it.0 <= now).collect::<Vec<_>>() {
            self.apply(remedy);
        }
        if let Some(&(fault, name)) = self.faults.choose(self.rng)
            && self.rng.random_bool(self.odds)
        {
            let lasts = match fault {
                Fault::FallBehind => moment * one_of(self.rng, [20, 60, 160]),
                _ => moment * one_of(self.rng, [0, 0, 1, 3, 10, 40]),
            };
            let Some(remedies) = self.strike(fault, moment) else { return };
            tracing::info!(at = ?now, "{name}, then after {lasts:?} {remedies:?}");
            self.count(name);
            self.remedies.extend(remedies.into_iter().map(|remedy| (now + lasts, remedy)));
        }
    }

    /// Returns what will end the fault, or `None` if there is nobody whom it may strike.
    fn strike(&mut self, fault: Fault, moment: Duration) -> Option<Vec<Remedy>> {
        let liars = self.liars();
        let (cluster, rng) = (&mut *self.cluster, &mut *self.rng);
        let hosts = cluster.world.hosts.len();
        let host = match fault {
            Fault::Wipe | Fault::RollBack | Fault::FlipBits => {
                self.harmable.keys().chain(&liars).copied().choose(rng)?
            }
            // Each phase has one laggard, or nobody would be left to get ahead.
            Fault::FallBehind => self.laggard,
            Fault::NewLies => *liars.choose(rng)?,
            _ => rng.random_range(0..hosts as u16),
        };
        let witness_time = cluster.world.shape.witness_time;
        let remedy = match fault {
            // Beside a slow witness, most crashes also lose the last writes that were durable.
            Fault::Kill | Fault::PowerCut | Fault::Blackout
                if !witness_time.is_zero() && rng.random_ratio(2, 3) =>
            {
                let is_all = matches!(fault, Fault::Blackout);
                let struck = Vec::from_iter((0..hosts as u16).filter(|it| is_all || *it == host));
                cluster.put_back_to_witness(&struck, witness_time * 99 / 100);
                self.count("put-back-to-witness");
                return Some(struck.into_iter().map(Remedy::Start).collect());
            }
            Fault::Kill => {
                cluster.kill(host);
                Remedy::Start(host)
            }
            Fault::SwitchVoteOnly => {
                cluster.set_vote_only(host, !cluster.world.hosts[usize::from(host)].vote_only);
                Remedy::Start(host)
            }
            Fault::PowerCut => {
                cluster.cut_power(host);
                Remedy::Start(host)
            }
            Fault::TornWrite => {
                cluster.disk(host).cut_power_after(rng.random_range(0..12));
                cluster.run_for(moment);
                Remedy::Restart(host)
            }
            Fault::Blackout => {
                let everybody = 0..hosts as u16;
                everybody.clone().for_each(|host| _ = cluster.cut_power(host));
                return Some(everybody.map(Remedy::Start).collect());
            }
            Fault::FullDisk => {
                cluster.disk(host).set_full(true);
                Remedy::FreeDisk(host)
            }
            Fault::FailedSync => {
                cluster.disk(host).fail_sync_after(rng.random_range(0..6));
                return Some(Vec::new());
            }
            Fault::FailedReads => {
                cluster.disk(host).fail_reads(Some(draw::read_fault(rng)));
                if cluster.world.hosts[usize::from(host)].switched_on && rng.random() {
                    cluster.kill(host).start(host);
                }
                Remedy::MendReads(host)
            }
            Fault::SlowDisk => {
                cluster.slow_disk(host, 10 * moment);
                Remedy::SpeedUp(host)
            }
            Fault::Wipe | Fault::WipeAnybody => {
                cluster.wipe(host);
                Remedy::Start(host)
            }
            Fault::RollBack => {
                let copy = self.harmable.insert(host, cluster.disk(host).snapshot())?;
                cluster.roll_back(host, copy);
                Remedy::Start(host)
            }
            Fault::FlipBits => {
                let folder = one_of(rng, ["", "", "safety", "own", "chunks", "blocks", "log"]);
                cluster.corrupt(host, folder, one_of(rng, [1, 3, 30]));
                Remedy::Start(host)
            }
            Fault::Partition | Fault::OneWayPartition => {
                let share = one_of(rng, [0.0, 0.25, 0.5]);
                let mut inside: Vec<_> = (0..hosts).map(|_| rng.random_bool(share)).collect();
                inside[usize::from(host)] = true;
                let (both_ways, out) = (matches!(fault, Fault::Partition), rng.random_bool(0.5));
                let fate = one_of(rng, [Fate::Held, Fate::Broken]);
                Remedy::Lift(cluster.world.network.obstruct(fate, move |packet| {
                    let (from, to) = (inside[packet.hosts.0], inside[packet.hosts.1]);
                    from != to && (both_ways || from == out)
                }))
            }
            Fault::DropTopics => {
                let topics: Vec<_> =
                    Topic::ALL.into_iter().filter(|_| rng.random_ratio(1, 3)).collect();
                let (sent, fate) = (rng.random(), one_of(rng, [Fate::Held, Fate::Broken]));
                Remedy::Lift(cluster.world.network.obstruct(fate, move |packet| {
                    let end = if sent { packet.from } else { packet.to };
                    end.0 == host && topics.contains(&Topic::of(packet))
                }))
            }
            Fault::FallBehind => {
                let mut topics = vec![Topic::Agreement, Topic::Decisions];
                topics.extend(rng.random_ratio(1, 2).then_some(Topic::Retrieval));
                Remedy::Lift(cluster.world.network.obstruct(Fate::Broken, move |packet| {
                    packet.to.0 == host && topics.contains(&Topic::of(packet))
                }))
            }
            Fault::Reconnect => {
                cluster.world.reconnect(host.into(), rng.random_range(0..hosts));
                return Some(Vec::new());
            }
            Fault::Starve => {
                cluster.world.network.lag[usize::from(host)] = moment * one_of(rng, [0, 2, 8, 30]);
                cluster.world.network.unthrottle(host.into());
                cluster.throttle(host, one_of(rng, [4e3, 1e9]));
                Remedy::SpeedUp(host)
            }
            Fault::NewLies => {
                cluster.lie(host, draw::lies(&cluster.world.shape, rng));
                return Some(Vec::new());
            }
        };
        Some(vec![remedy])
    }

    fn apply(&mut self, remedy: Remedy) {
        let cluster = &mut *self.cluster;
        match remedy {
            Remedy::Start(host) => _ = cluster.start(host),
            Remedy::Restart(host) => _ = cluster.restart(host),
            Remedy::FreeDisk(host) => cluster.disk(host).set_full(false),
            Remedy::MendReads(host) => cluster.disk(host).fail_reads(None),
            Remedy::SpeedUp(host) => {
                cluster.slow_disk(host, cluster.world.shape.sync_time);
                cluster.world.network.lag[usize::from(host)] = Duration::ZERO;
                cluster.world.network.unthrottle(host.into());
                cluster.world.report_links();
            }
            Remedy::Lift(obstacle) => cluster.world.lift(obstacle),
        }
    }

    /// Ends every fault. The liars fall silent, or else go on lying.
    pub fn heal(mut self) {
        for (_, remedy) in std::mem::take(&mut self.remedies) {
            self.apply(remedy);
        }
        self.cluster.release().world.drain_queues(LONGEST_QUEUE);
        if self.rng.random_ratio(2, 3) {
            tracing::info!("the liars fall silent");
            self.liars().into_iter().for_each(|liar| _ = self.cluster.cut_power(liar));
        }
    }
}
