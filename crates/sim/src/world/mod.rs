//! The clock, and everything that happens by it.
//!
//! Each thing that a real validator does on a thread of its own is an event here: a poll, a sync, a
//! slow task, maintenance. Events happen one at a time, in an order that only the seed decides.

mod alarm;
mod bucket;
mod epochs;
mod gateway_state;
mod gateways;
mod holding;
mod host;
mod host_state;
mod late_answer_state;
mod late_answers;
mod leavers;
mod mirror_state;
mod mirror_wires;
mod mirrors;
mod miscoded;
mod off_disk;
mod ordering;
mod ports;
mod reading;
mod tasks;
mod wires;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_core::{Epoch, NodeId, Peer, ValidatorId, Verifier};
use tidelog_protocol::StreamId;
use tidelog_protocol::retrieval::{Input, Job};
use tidelog_protocol::wire::WitnessStamp;

use self::gateway_state::{AtPort, Call, Gateway, Reply};
use self::host_state::HandingOn;
use self::mirror_state::{MirrorPacket, MirrorTurn};
use crate::Shape;
use crate::audit::Audit;
use crate::keys::Keys;
use crate::lies::Misbehaviour;
use crate::network::{HostId, Network, Packet};
use crate::scheduler::Scheduler;
use crate::truth::Truth;
use crate::witness::Watched;

pub use self::bucket::Bucket;
pub(crate) use self::gateway_state::GatewayId;
pub(crate) use self::host_state::Host;
pub(crate) use self::host_state::OffDisk;
pub(crate) use self::host_state::Stall;
pub(crate) use self::late_answer_state::LateAnswers;
pub use self::mirror_state::MirrorTraffic;
pub(crate) use self::mirror_state::{Mirror, MirrorProcess};

enum Happening {
    Arrival(Packet),
    /// For one incarnation of one host. It lapses if the host has restarted since.
    Turn(HostId, u32, Turn),
    /// The same two for mirrors.
    Seatless(Box<MirrorPacket>),
    AtMirror(NodeId, u32, MirrorTurn),
    /// On a call of this client.
    AtPort(u64, Box<AtPort>),
    Reply(GatewayId, Box<Reply>),
}

#[derive(Debug)]
enum Turn {
    Connected(ValidatorId),
    PollOrderer,
    Sync {
        attempt: u32,
    },
    Synced,
    Cover(WitnessStamp),
    Reopen,
    PollRetriever,
    /// Its outcome is given at once, or when it is to be `reported`.
    Job {
        job: Job,
        reported: Option<Duration>,
    },
    Done(Box<Input>),
    Maintenance,
    Witness,
    /// A leaver calls a client port, unless it still waits for what it has handed on there.
    Leave(Option<HandingOn>),
}

pub(crate) struct World {
    pub shape: Shape,
    pub now: Duration,
    pub rng: ChaCha8Rng,
    pub keys: Keys,
    /// The newest epoch that anybody has entered, if the cluster hands over.
    pub epoch: Option<Epoch>,
    pub hosts: Vec<Host>,
    pub mirrors: Vec<Mirror>,
    pub mirror_traffic: BTreeMap<(Peer, Peer), MirrorTraffic>,
    pub gateways: BTreeMap<GatewayId, Gateway>,
    /// What the liars share.
    pub liars: Misbehaviour,
    calls: BTreeMap<StreamId, Call>,
    /// How many clients there have been.
    clients: u64,
    pub network: Network,
    pub scheduler: Option<Scheduler>,
    pub late_answers: Option<LateAnswers>,
    /// How often a running validator has cut its whole log back.
    pub cut_backs: u64,
    /// How many slots validators have adopted from their archives.
    pub adopted: u64,
    pub audit: Audit,
    pub truth: Truth,
    /// Every packet that has left, if somebody listens.
    pub overheard: Option<Vec<Packet>>,
    pub events: u64,
    /// By time, then by order of scheduling, and last the place in `happenings`.
    agenda: BinaryHeap<Reverse<(u64, u64, usize)>>,
    happenings: Vec<Option<Happening>>,
    vacant: Vec<usize>,
    scheduled: u64,
    history: DefaultHasher,
}

impl World {
    pub fn new(shape: Shape) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(shape.seed);
        let keys = Keys::deal(shape.signatures, shape.n, shape.rules.clone(), shape.seed);
        let ids = shape.most_seats().validators().chain(shape.twins.iter().copied());
        let liars = Misbehaviour::new(shape.seed);
        let truth = Truth::new(&keys, &shape);
        let signer = |id| Watched::new(keys.signer(id), truth.signed.clone());
        let hosts: Vec<_> =
            ids.map(|id| Host::found(&shape, signer(id), &liars, rng.random())).collect();
        let audit = Audit::new(keys.verifier.clone(), shape.liars.iter().copied().collect());
        let mut world = Self {
            now: Duration::ZERO,
            network: Network::new(hosts.len() + shape.mirrors),
            mirrors: Mirror::all(&shape, &liars),
            mirror_traffic: BTreeMap::new(),
            gateways: BTreeMap::new(),
            calls: BTreeMap::new(),
            clients: 0,
            liars,
            scheduler: None,
            late_answers: None,
            cut_backs: 0,
            adopted: 0,
            overheard: None,
            events: 0,
            agenda: BinaryHeap::new(),
            happenings: Vec::new(),
            vacant: Vec::new(),
            scheduled: 0,
            history: DefaultHasher::new(),
            shape,
            rng,
            keys,
            epoch: None,
            hosts,
            audit,
            truth,
        };
        world.set_now(Duration::ZERO);
        world.hand_out_keys();
        (0..world.hosts.len()).for_each(|host| world.start(host));
        world.shape.mirror_ids().for_each(|id| world.start_mirror(id));
        world
    }

    pub fn verifier(&self) -> &dyn Verifier {
        &**self.newest_verifier()
    }

    /// The hosts that the promises are about.
    pub fn honest(&self) -> impl Iterator<Item = &Host> {
        let seats = self.verifier().thresholds();
        self.hosts.iter().filter(move |host| host.misbehaviour.is_none() && seats.contains(host.id))
    }

    /// Shows the model of the chains those blocks that honest validators have stored and never announced.
    pub fn complete_chains(&mut self) {
        let stored = |world: &Self, number| {
            world.honest().find_map(|host| host.stores()?.store().blocks().get(number).ok()?)
        };
        while let Some(full) = stored(self, self.audit.chains.next_block()) {
            self.audit.on_block(&full);
        }
    }

    /// A hash of when every event so far happened, and of the log.
    pub fn history(&self) -> u64 {
        let mut history = self.history.clone();
        self.audit.newest_block().hash(&mut history);
        history.finish()
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(&Reverse((nanos, order, place))) = self.agenda.peek()
            && Duration::from_nanos(nanos) <= end
        {
            self.agenda.pop();
            self.set_now(Duration::from_nanos(nanos));
            self.events += 1;
            self.history.write_u64(nanos ^ order.rotate_right(20));
            self.vacant.push(place);
            match self.happenings[place].take() {
                Some(Happening::Arrival(packet)) => self.arrive(packet),
                Some(Happening::Turn(host, incarnation, turn))
                    if self.hosts[host].incarnation == incarnation =>
                {
                    self.take_turn(host, turn);
                }
                Some(Happening::Seatless(packet)) => self.arrive_seatless(*packet),
                Some(Happening::AtMirror(id, incarnation, turn))
                    if self.mirror(id).incarnation == incarnation =>
                {
                    self.take_mirror_turn(id, turn);
                }
                Some(Happening::AtPort(client, what)) => self.at_port(client, *what),
                Some(Happening::Reply(gateway, reply)) => self.tell_gateway(gateway, *reply),
                _ => {}
            }
        }
        self.set_now(end);
    }

    pub fn set_now(&mut self, now: Duration) {
        (self.now, self.audit.clocks.now) = (now, now);
        self.truth.signed.set_time(self.audit.clocks.true_time());
    }

    fn take_turn(&mut self, host: HostId, turn: Turn) {
        let _span = tracing::info_span!("host", host, at = ?self.now).entered();
        match turn {
            Turn::Connected(peer) => {
                self.tell_orderer(host, tidelog_protocol::Input::Connected(peer));
                self.tell_retriever(host, Input::Connected(peer.into()));
            }
            Turn::PollOrderer => self.poll_orderer(host),
            Turn::Sync { attempt } => self.sync(host, attempt),
            Turn::Synced => self.end_sync(host),
            Turn::Cover(stamp) => self.cover(host, stamp),
            Turn::Reopen => self.reopen(host),
            Turn::PollRetriever => self.poll_retriever(host),
            Turn::Job { job, reported } => self.perform(host, job, reported),
            Turn::Done(done) => self.tell_retriever(host, *done),
            Turn::Maintenance => self.maintain(host),
            Turn::Leave(handing_on) => self.leave(host, handing_on),
            Turn::Witness => self.visit_witness(host),
        }
    }

    fn schedule(&mut self, at: Duration, happening: Happening) {
        let place = self.vacant.pop().unwrap_or_else(|| {
            self.happenings.push(None);
            self.happenings.len() - 1
        });
        self.happenings[place] = Some(happening);
        self.scheduled += 1;
        self.agenda.push(Reverse((at.as_nanos() as u64, self.scheduled, place)));
    }

    fn give_turn(&mut self, at: Duration, host: HostId, turn: Turn) {
        self.schedule(at, Happening::Turn(host, self.hosts[host].incarnation, turn));
    }

    /// A moment no more than `longest` from now.
    fn within(&mut self, longest: Duration) -> Duration {
        self.now + Duration::from_nanos(self.rng.random_range(0..=longest.as_nanos() as u64))
    }

    /// When a thread that was just woken gets to run. More input may reach it first.
    fn soon(&mut self) -> Duration {
        self.within(self.network.conditions.latency / 4)
    }
}
