//! The network between gateways and lanes, and a sketch of agreement.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidelog_core::*;

use super::firm::{Connection, Firm, Load, digest};
use super::lane::{Job, Lane, Progress};
use super::*;
use crate::calls::{Action, CallId};

/// A gateway signs and stores a batch.
const SIGNING: Duration = ms(15);

/// What the blocks have done with the batches of one account.
#[derive(Default)]
struct Chain {
    height: u64,
    /// The lane in which each has been taken.
    lanes: BTreeMap<u64, usize>,
    /// The length of each that is parked.
    parked: BTreeMap<u64, u32>,
    /// The sendings that wait for their batches to count.
    waiting: Vec<(usize, Job)>,
}

/// A batch that a lane has offered to its voters.
struct Offered {
    lane: usize,
    job: Job,
    /// When the leader can propose it, and when a quorum can vote for that.
    known_at: Duration,
    vouched_at: Duration,
}

pub struct World {
    now: Duration,
    rng: ChaCha8Rng,
    pub lanes: Vec<Lane>,
    firms: Vec<Firm>,
    chains: Vec<Chain>,
    room: Room,
    /// By when it arrives. Each stream keeps its order.
    news: BTreeMap<(Duration, u64), (usize, CallId, CarryEvent)>,
    told: (u64, BTreeMap<(usize, CallId), Duration>),
    offered: Vec<Offered>,
    /// Each with when it is decided.
    blocks: Vec<(Duration, Vec<Offered>)>,
    proposed_at: Duration,
    /// From a proposal to its block.
    pub rounds: Duration,
    /// What every voter is sent.
    chunks: Rate,
    /// Whether every quorum needs far or thin voters, so that early tips gain nothing.
    is_strained: bool,
    /// When each batch was ordered, in which lane, its bytes, and whether it was a repeat.
    ordered: Vec<(Duration, usize, f64, bool)>,
    blank: (SignedBatch, OrderProof),
}

/// What the payments of a period have met.
pub struct Figures {
    pub median: Duration,
    pub p99: Duration,
    pub longest: Duration,
    pub worst_firms_p99: Duration,
    /// The lanes that are used within 5 s, on average.
    pub lanes: usize,
    pub batches_per_s: usize,
    pub repeated_share: f64,
}

impl fmt::Display for Figures {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [median, p99, longest, worst] =
            [self.median, self.p99, self.longest, self.worst_firms_p99].map(|it| it.as_millis());
        let Self { lanes, batches_per_s, repeated_share, .. } = self;
        write!(out, "{median} / {p99} / {longest} ms, worst firm {worst}, {lanes} lanes, ")?;
        write!(out, "{batches_per_s} batches/s, repeats {repeated_share:.4}")
    }
}

/// A batch and a proof, of which the policy reads only the length, the lane and the mark.
fn blank() -> (SignedBatch, OrderProof) {
    let (thresholds, key) = (Thresholds::of(4), PayerKey { secret: [1; 32] });
    let keys = vec![NumberedKey { number: KeyNumber(0), public: key.public() }];
    let payers = Payers::new([Payer { account: Account(0), name: "acme".into(), keys }]).unwrap();
    let rules = Rules { payers, ..Rules::for_size(4) };
    let cluster = deal(4, rules, &mut ChaCha8Rng::seed_from_u64(0)).unwrap().0;
    let counting = Counting::of(&cluster);
    let placement = Placement::takeover(1, Digest::ZERO);
    let signed =
        PayerSigner::new(&counting, &key).unwrap().sign(&counting, placement, &Batch::default());
    let proof = OrderProof {
        block: FullBlock::genesis(thresholds).block,
        acks: Vec::new(),
        slot: Slot(0),
        header: Header::opening(ValidatorId(0), Generation(1)),
        path: Vec::new(),
        before: Some(Digest::ZERO),
    };
    (SignedBatch { bytes: vec![0; MAX_BATCH_BYTES].into(), ..signed }, proof)
}

impl World {
    pub fn new(seed: u64, loads: impl IntoIterator<Item = Load>) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let lanes = Vec::from_iter((0..N).map(|id| Lane::new(id, &mut rng)));
        let firms = Vec::from_iter(loads.into_iter().map(|it| Firm::new(it, &mut rng)));
        let all = Room::of_all(Thresholds::of(N), firms.len());
        Self {
            now: Duration::ZERO,
            rng,
            lanes,
            chains: firms.iter().map(|_| Chain::default()).collect(),
            room: Room {
                batches: all.batches / firms.len(),
                bytes: all.bytes / firms.len() as u64,
            },
            firms,
            news: BTreeMap::new(),
            told: Default::default(),
            offered: Vec::new(),
            blocks: Vec::new(),
            proposed_at: Duration::ZERO,
            rounds: ms(330),
            chunks: Rate::default(),
            is_strained: false,
            ordered: Vec::new(),
            blank: blank(),
        }
    }

    /// Runs until so many `seconds`, and lets `change` set the links at the start of each.
    pub fn run(&mut self, seconds: u64, change: impl Fn(u64, &mut Self)) {
        while self.now.as_secs() < seconds {
            if self.now.subsec_nanos() == 0 {
                change(self.now.as_secs(), self);
            }
            self.now += STEP;
            self.chunks.step();
            while let Some(first) = self.news.first_entry().filter(|it| it.key().0 <= self.now) {
                let news = first.remove();
                self.hear(news);
            }
            (0..self.firms.len()).for_each(|it| self.step_firm(it));
            self.move_bytes();
            self.agree();
        }
    }

    /// Those of the payments that came in a period.
    pub fn figures(&self, seconds: Range<u64>) -> Figures {
        self.figures_of(0..self.firms.len(), seconds)
    }

    /// The same for the waits of only some `firms`.
    pub fn figures_of(&self, firms: Range<usize>, seconds: Range<u64>) -> Figures {
        let period = ms(1000 * seconds.start)..ms(1000 * seconds.end);
        let firms = self.firms[firms].iter();
        let of = |firm: &Firm| Vec::from_iter(firm.waits_in(&period, self.now));
        let quantile = |waits: &mut Vec<(Duration, usize)>, share: f64| {
            waits.sort_unstable();
            let mut left = waits.iter().map(|it| it.1 as f64).sum::<f64>() * share;
            let is_reached = |it: &&(Duration, usize)| {
                left -= it.1 as f64;
                left <= 0.0
            };
            waits.iter().find(is_reached).map_or(Duration::ZERO, |it| it.0)
        };
        let mut all = Vec::from_iter(firms.clone().flat_map(of));
        let ordered = self.ordered.iter().filter(|it| period.contains(&it.0));
        let lanes = BTreeSet::from_iter(ordered.clone().map(|it| (it.0.as_secs() / 5, it.1)));
        let bytes =
            |repeats| ordered.clone().filter(|it| it.3 == repeats).map(|it| it.2).sum::<f64>();
        let length = (seconds.end - seconds.start) as usize;
        Figures {
            median: quantile(&mut all, 0.5),
            p99: quantile(&mut all, 0.99),
            longest: quantile(&mut all, 1.0),
            worst_firms_p99: firms.map(|it| quantile(&mut of(it), 0.99)).max().unwrap_or_default(),
            lanes: lanes.len() * 5 / length,
            batches_per_s: ordered.clone().count() / length,
            repeated_share: bytes(true) / bytes(false),
        }
    }

    fn hear(&mut self, (firm, call, event): (usize, CallId, CarryEvent)) {
        let it = &mut self.firms[firm];
        it.wakes_at = self.now;
        let is_open = it.carriers.hear(self.now, &mut it.network, call, &event);
        if let (Some(_), CarryEvent::Ordered(batch, proof)) = (is_open, event)
            && proof.before.is_some()
        {
            it.prove(self.now, [u64::from_le_bytes(*batch.0.first_chunk().unwrap())]);
        }
    }

    fn way(&self, firm: usize, lane: usize) -> Duration {
        let Load { home, link, .. } = self.firms[firm].load;
        let own = |id: usize| self.lanes[id].delay + self.lanes[id].queue_delay(self.chunks.0) / 2;
        match link {
            None if home == lane => Duration::ZERO,
            None => round_trip(home, lane) / 2 + own(home) + own(lane),
            Some(_) => round_trip(home, lane) / 2 + own(lane),
        }
    }

    /// Has a lane say `event` at some time.
    fn tell(
        &mut self,
        at: Duration,
        lane: usize,
        (firm, call): (usize, CallId),
        event: CarryEvent,
    ) {
        if !self.lanes[lane].hangs {
            self.told.0 += 1;
            let at = self.firms[firm].load.runs_at(at + self.way(firm, lane));
            self.news.insert((at, self.told.0), (firm, call, event));
        }
    }

    /// The interval that rule D4 advises an account.
    fn interval(&self, firm: usize) -> Duration {
        let weight = |it: &Firm| (it.load.per_s * (it.load.shape)(self.now)).sqrt();
        let busy = self.firms.iter().map(weight).filter(|it| *it > 0.0);
        let one_in = busy.clone().sum::<f64>() / weight(&self.firms[firm]);
        Duration::from_secs_f64(one_in.min(busy.count() as f64 / 0.75) / 280.0).max(ms(50))
    }

    fn step_firm(&mut self, id: usize) {
        let (now, firm) = (self.now, &mut self.firms[id]);
        firm.step(now, self.room, &self.blank.0);
        let is_owed = firm.carriers.awaits_proofs_until().is_some_and(|at| at <= now);
        let has_failed = firm.carriers.failure_at().is_some_and(|at| now <= at + STEP);
        if is_owed || has_failed || firm.carriers.awaits_proofs_until().is_none() && firm.has_gap()
        {
            firm.learns_at.get_or_insert(now + ms(100));
        }
        if firm.learns_at.take_if(|at| *at <= now).is_some() {
            firm.prove(now, firm.answered()..=self.chains[id].height);
        }
        while let Some(action) = self.firms[id].network.next_action() {
            self.act(id, action);
        }
        let is_due = |it: &Connection| it.advised_at <= now;
        let due = self.firms[id].connections.iter().filter(|(_, it)| is_due(it));
        for (call, lane) in Vec::from_iter(due.map(|(call, it)| (*call, it.validator))) {
            let advice = self.lanes[lane].advice(id, self.interval(id), self.chunks.0);
            let at = now + self.lanes[lane].lag(&mut self.rng);
            self.tell(at, lane, (id, call), CarryEvent::Advice(advice));
            self.firms[id].connections.get_mut(&call).unwrap().advised_at = now + ms(250);
            self.report((id, call));
        }
    }

    fn act(&mut self, firm: usize, action: Action) {
        match action {
            Action::Open(call, validator) => {
                let validator = validator.index();
                let advised_at = self.now + 5 * self.way(firm, validator);
                let (uploads, received, reported) = Default::default();
                let it =
                    Connection { validator, advised_at, uploads, received, reported, window: 14e3 };
                self.firms[firm].connections.insert(call, it);
            }
            Action::Send(call, batch) => {
                let (height, bytes) =
                    (self.firms[firm].height_of(&batch), batch.bytes.len() as f64);
                let way = self.way(firm, self.firms[firm].connections[&call].validator);
                // Sealing and coding take about 10 ns a byte.
                let at = self.now + SIGNING + Duration::from_secs_f64(bytes * 1e-8) + way;
                let uploads = &mut self.firms[firm].connections.get_mut(&call).unwrap().uploads;
                uploads.push_back((at, Job { firm, call, height, bytes }, 0.0));
            }
            Action::Close(call) => {
                let Some(it) = self.firms[firm].connections.remove(&call) else { return };
                self.lanes[it.validator].queue.retain(|(_, it)| (it.firm, it.call) != (firm, call));
            }
            Action::Ask(..) => unreachable!("carriers ask nothing"),
        }
    }

    fn report(&mut self, stream: (usize, CallId)) {
        let it = self.firms[stream.0].connections.get_mut(&stream.1).unwrap();
        let (lane, received) = (it.validator, it.received.round() as u64);
        if std::mem::replace(&mut it.reported, received) < received {
            self.tell(self.now, lane, stream, CarryEvent::Received(received));
        }
    }

    /// Every link is shared evenly by the uploads and the dispersal that use it.
    fn move_bytes(&mut self) {
        let (now, chunks) = (self.now, self.chunks.0);
        let (mut active, mut senders, mut receivers) = (Vec::new(), vec![0.0; N], vec![0.0; N]);
        let mut uploads = vec![0.0; self.firms.len()];
        for (id, firm) in self.firms.iter().enumerate() {
            for (call, it) in &firm.connections {
                if it.uploads.front().is_some_and(|it| it.0 <= now)
                    && !self.lanes[it.validator].hangs
                {
                    let is_local = firm.load.link.is_none() && firm.load.home == it.validator;
                    let share = f64::from(!is_local);
                    receivers[it.validator] += share;
                    uploads[id] += 1.0;
                    senders[firm.load.home] += share * f64::from(firm.load.link.is_none());
                    active.push((id, *call, it.validator, is_local));
                }
            }
        }
        let uplinks = Vec::from_iter(self.lanes.iter().zip(senders).map(|(lane, senders)| {
            lane.spare_uplink() / f64::max(senders + f64::from(lane.is_dispersing()), 1.0)
        }));
        for (id, call, lane, is_local) in active {
            let (load, way) = (self.firms[id].load, self.way(id, lane));
            let it = self.firms[id].connections.get_mut(&call).unwrap();
            let own = load.link.map_or(uplinks[load.home], |it| it / uploads[id]);
            let links = own.min(self.lanes[lane].spare_downlink(chunks) / receivers[lane]);
            let rate = if is_local { 1e9 } else { links.min(it.window / (2 * way).as_secs_f64()) };
            let (_, job, done) = it.uploads.front_mut().unwrap();
            let bytes = (rate * STEP.as_secs_f64()).min(job.bytes - *done);
            (*done, it.received, it.window) =
                (*done + bytes, it.received + bytes, it.window + bytes);
            if let Some((_, job, _)) = it.uploads.pop_front_if(|it| it.2 + 0.01 >= it.1.bytes) {
                self.report((id, call));
                self.receive(lane, job);
            }
        }
        // A chunk takes the thinnest downlinks of a quorum longer, the fuller those are.
        let mut links = Vec::from_iter(self.lanes.iter().map(|it| it.link));
        let thinnest = *links.select_nth_unstable_by(N - Q as usize, f64::total_cmp).1;
        self.is_strained = thinnest < 3.0 * chunks;
        let late = ms(100).mul_f64((chunks / thinnest).min(1.0)) * u32::from(self.is_strained);
        for (id, uplink) in uplinks.into_iter().enumerate() {
            match self.lanes[id].step((now, &mut self.rng), uplink, (chunks, late)) {
                Some(Progress::Dispersed(job)) => {
                    let at = now + self.lanes[id].lag(&mut self.rng) / 2;
                    self.tell(
                        at,
                        id,
                        (job.firm, job.call),
                        CarryEvent::Dispersed(digest(job.height)),
                    );
                }
                Some(Progress::Offered(job, certified_at, is_early)) => {
                    let certified = CarryEvent::Certified(digest(job.height));
                    self.tell(certified_at, id, (job.firm, job.call), certified);
                    self.chunks.add(job.bytes / K + 700.0);
                    let from = if is_early && !self.is_strained { now } else { certified_at };
                    let (known_at, vouched_at) =
                        (from + round_trip(id, 0) / 2, certified_at - ms(100));
                    self.offered.push(Offered { lane: id, job, known_at, vouched_at });
                }
                None => {}
            }
        }
    }

    fn receive(&mut self, lane: usize, job: Job) {
        if self.chains[job.firm].lanes.contains_key(&job.height) {
            self.chains[job.firm].waiting.push((lane, job));
            return self.answer(job.firm, job.height);
        }
        let checking =
            self.lanes[lane].lag(&mut self.rng) + Duration::from_secs_f64(job.bytes * 1e-8);
        self.lanes[lane].queue.push_back((self.now + checking, job));
    }

    fn agree(&mut self) {
        let now = self.now;
        if self.proposed_at + self.rounds * 2 / 7 <= now && self.blocks.len() < 4 {
            let mut late_lanes = BTreeSet::new();
            let is_known = |it: &mut Offered| {
                late_lanes.extend((it.known_at > now).then_some(it.lane));
                !late_lanes.contains(&it.lane)
            };
            let cut = Vec::from_iter(self.offered.extract_if(.., is_known));
            let vouched_at = cut.iter().map(|it| it.vouched_at).max().unwrap_or_default();
            let rounds = self.rounds + ms(60) * u32::from(self.is_strained);
            let rounds = rounds + noise(&mut self.rng, self.rounds / 13);
            let decided_at = (now + rounds).max(vouched_at + rounds / 2);
            self.blocks.push((decided_at, cut));
            self.proposed_at = now;
        }
        while self.blocks.first().is_some_and(|it| it.0 <= now) {
            for Offered { lane, job, .. } in self.blocks.remove(0).1 {
                self.take(lane, job);
            }
            let all = self.lanes.iter().map(|it| it.ordered.0).sum::<f64>().max(1.0);
            self.lanes.iter_mut().for_each(|it| it.share += (it.ordered.0 / all - it.share) / 25.0);
        }
    }

    fn take(&mut self, lane: usize, job: Job) {
        let chain = &mut self.chains[job.firm];
        let is_repeat = chain.lanes.contains_key(&job.height);
        let is_early = !is_repeat && job.height > chain.height + 1;
        let lengths = chain.parked.values().copied().chain([job.bytes as u32]);
        let is_stale = is_early && !self.room.holds(lengths);
        self.ordered.push((self.now, lane, job.bytes, is_repeat || is_stale));
        self.lanes[lane].ordered.add(job.bytes);
        if is_stale {
            let proof = Box::new(OrderProof { before: None, ..self.blank.1.clone() });
            let stale = CarryEvent::Ordered(digest(job.height), proof);
            return self.tell(self.now + ms(100), lane, (job.firm, job.call), stale);
        }
        chain.parked.insert(job.height, job.bytes as u32);
        chain.lanes.entry(job.height).or_insert(lane);
        while chain.lanes.contains_key(&(chain.height + 1)) {
            chain.height += 1;
        }
        chain.parked.retain(|height, _| *height > chain.height);
        chain.waiting.push((lane, job));
        self.answer(job.firm, job.height);
    }

    /// Gives the proofs of what has counted, and says so if the batch at `height` is parked.
    fn answer(&mut self, firm: usize, height: u64) {
        for (lane, job) in std::mem::take(&mut self.chains[firm].waiting) {
            let at = self.now + round_trip(lane, 0) / 4 + self.lanes[lane].lag(&mut self.rng);
            let (stream, batch) = ((firm, job.call), digest(job.height));
            if job.height <= self.chains[firm].height {
                let mut proof = Box::new(self.blank.1.clone());
                proof.header.lane = ValidatorId(self.chains[firm].lanes[&job.height] as u16);
                let last = self.told.1.entry(stream).or_default();
                *last = (at + ms(70)).max(*last);
                let at = *last;
                self.tell(at, lane, stream, CarryEvent::Ordered(batch, proof));
                continue;
            }
            if job.height == height {
                self.tell(at, lane, stream, CarryEvent::Parked(batch));
            }
            self.chains[firm].waiting.push((lane, job));
        }
    }
}
