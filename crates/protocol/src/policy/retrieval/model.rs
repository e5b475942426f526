//! Three mirrors that download from 128 validators over links with limits, which the simulator lacks.
//!
//! The policy is the real one. Around it are the loads, links and regions of `scenarios/main-job`, and a sketch
//! of the retriever and of pacing. Chunks are only counted, so a run takes a few seconds.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_core::{
    Generation, Header, Height, NodeId, Peer, Sizes, Slot, Thresholds, ValidatorId, ValidatorSet,
};

use super::facade::RetrievalPolicy;
use super::interface::{Action, Reply};
use crate::policy::parameters::retrieval::prefetch::{LAG, NOTICE_GAP};
use crate::timer::Timer;
use crate::wire::retrieval::{BatchName, Form, PART_BYTES, Question, RequestId};

const N: usize = 128;
const MBPS: f64 = 125e3;
const MS: Duration = Duration::from_millis(1);
const STEP: Duration = Duration::from_millis(5);
const ROUND_TRIPS: [[u32; 4]; 4] =
    [[6, 93, 220, 115], [93, 4, 160, 204], [220, 160, 4, 328], [115, 204, 328, 3]];
const HUBS: [usize; 8] = [36, 46, 48, 85, 94, 96, 116, 118];
/// The first so many validators have light lanes.
const MEMBERS: usize = 32;
/// Some lane seals a batch this often.
const SEALING: Duration = Duration::from_millis(4);
/// When the trouble begins. Only what comes later is measured.
const ONSET: Duration = Duration::from_secs(8);
const END: Duration = Duration::from_secs(38);
const BUFFER_BYTES: usize = 256 << 20;

/// What happens from [`ONSET`] on.
#[derive(Clone, Copy, Debug, Default)]
pub struct Day {
    pub seed: u64,
    pub downlink_mbps: f64,
    /// The log doubles, to 730 Mbps.
    pub peak: bool,
    /// A third of the validators' links fall to 10 Mbps.
    pub drop: bool,
    /// f validators give notices, and hold each answer back for this long.
    pub liars_delay: Duration,
    /// The mirrors' links carry nothing for this long.
    pub outage: Duration,
}

#[derive(Debug)]
pub struct Outcome {
    /// What the mirrors received for each byte of the log.
    pub bytes: f64,
    /// The median and the 99th percentile from a block until its slots are retrieved, at the slowest mirror.
    pub delay_ms: [u128; 2],
    /// What a validator with a heavy lane gave the three mirrors.
    pub hub_mbps: f64,
    /// The requests and cancels of one mirror.
    pub messages_per_s: usize,
}

struct Batch {
    header: Header,
    name: BatchName,
    holders: ValidatorSet,
    ordered_at: Duration,
}

/// An answer that has not wholly left its source.
struct Upload {
    id: RequestId,
    left: usize,
    from: Duration,
    cancelled_at: Duration,
}

#[derive(Default)]
struct Connection {
    uploads: VecDeque<Upload>,
    /// The bytes that it may send, and its recent rate.
    allowance: f64,
    rate: f64,
    parts: VecDeque<(Duration, RequestId, Reply)>,
}

struct Mirror {
    region: usize,
    policy: RetrievalPolicy,
    connections: Vec<Connection>,
    notices: BTreeMap<Duration, Vec<(ValidatorId, BatchName)>>,
    lease: Duration,
    questions: BTreeMap<RequestId, Question>,
    chunks: BTreeMap<BatchName, ValidatorSet>,
    /// When its link will have passed all that has been sent to it.
    link_busy_until: Duration,
    ordered: usize,
    admitted: usize,
    /// One for each retrieved slot.
    delays: Vec<Duration>,
    received: usize,
    messages: usize,
}

fn one_way(a: usize, b: usize) -> Duration {
    ROUND_TRIPS[a % 4][b % 4] * MS / 2
}

fn round_up(time: Duration, unit: Duration) -> Duration {
    unit * time.as_micros().div_ceil(unit.as_micros()) as u32
}

impl Mirror {
    fn new(region: usize) -> Self {
        let me = Peer::Mirror(NodeId((N + region) as u16));
        let (notices, lease, questions, chunks, link_busy_until, delays) = Default::default();
        Self {
            region,
            policy: RetrievalPolicy::new(me, &Sizes::of(N)),
            connections: (0..N).map(|_| Connection::default()).collect(),
            notices,
            lease,
            questions,
            chunks,
            link_busy_until,
            ordered: 0,
            admitted: 0,
            delays,
            received: 0,
            messages: 0,
        }
    }

    /// Puts so many bytes on its link, and returns how long they queue.
    fn carry(&mut self, now: Duration, bytes: usize, day: &Day) -> Duration {
        let time = Duration::from_secs_f64(bytes as f64 / (day.downlink_mbps * MBPS));
        self.link_busy_until = self.link_busy_until.max(now) + time;
        self.received += if now >= ONSET { bytes } else { 0 };
        self.link_busy_until - now
    }

    fn has(&self, batch: &Batch) -> bool {
        self.chunks.get(&batch.name).is_some_and(|it| it.len() >= Thresholds::of(N).k)
    }

    fn take_chunk(&mut self, now: Duration, slot: Slot, from: ValidatorId, log: &[Batch]) {
        let batch = &log[slot.0 as usize];
        self.chunks.entry(batch.name).or_default().insert(from);
        self.policy.handle_chunk(slot, from, from);
        if self.has(batch) {
            self.policy.cancel(now, slot);
        }
    }

    fn take_answer(&mut self, now: Duration, from: ValidatorId, id: RequestId, log: &[Batch]) {
        match self.questions.remove(&id) {
            Some(Question::Unordered { names, .. }) => {
                for name in names {
                    let Some(slot) = self.policy.wants_prefetched(&name) else { continue };
                    self.policy.handle_prefetched(&name);
                    self.chunks.entry(name).or_default().insert(from);
                    slot.into_iter().for_each(|it| self.take_chunk(now, it, from, log));
                }
            }
            Some(Question::Batches { slots, form, .. }) => {
                for slot in slots {
                    let holders = log[slot.0 as usize].holders.iter();
                    let given = holders.filter(|it| *it == from || form == Form::Whole);
                    given.for_each(|it| self.take_chunk(now, slot, it, log));
                }
            }
            _ => {}
        }
    }

    fn receive(&mut self, now: Duration, log: &[Batch]) {
        for (from, name) in self.notices.extract_if(..=now, |_, _| true).flat_map(|it| it.1) {
            self.policy.handle_notice(now, from, &[name]);
        }
        for (from, connection) in (0..).map(ValidatorId).zip(&mut self.connections) {
            while let Some((_, id, reply)) = connection.parts.pop_front_if(|it| it.0 <= now) {
                self.policy.handle_reply(now, from.into(), id, reply);
            }
        }
        let block = log[self.ordered..].iter().take_while(|it| it.ordered_at <= now);
        let headers = Vec::from_iter(block.map(|it| it.header));
        if !headers.is_empty() {
            self.policy.handle_block(now, Slot(self.ordered as u64), &headers);
            self.ordered += headers.len();
        }
        self.policy.advance(now);
        while let Some((Peer::Validator(from), id)) = self.policy.next_answer() {
            self.take_answer(now, from, id, log);
        }
    }

    fn retrieve(&mut self, now: Duration, log: &[Batch]) {
        let length = |it: &Batch| it.header.length as usize;
        let held: usize = log[self.delays.len()..self.admitted].iter().map(length).sum();
        let mut room = self.policy.bytes_to_admit().min(BUFFER_BYTES.saturating_sub(held));
        while self.admitted < self.ordered && room > 0 {
            let (slot, batch) = (Slot(self.admitted as u64), &log[self.admitted]);
            (self.admitted, room) = (self.admitted + 1, room.saturating_sub(length(batch)));
            self.policy.want(now, &[(slot, batch.header)]);
            self.policy.handle_ordered(now, &batch.name, slot);
            let prefetched = self.chunks.remove(&batch.name).unwrap_or_default();
            prefetched.iter().for_each(|from| self.take_chunk(now, slot, from, log));
        }
        while let Some(batch) = log[..self.admitted].get(self.delays.len())
            && self.has(batch)
        {
            self.delays.push(now - batch.ordered_at);
        }
        if log.get(self.delays.len()).is_none_or(|it| now < it.ordered_at + LAG) {
            self.lease = now + 2500 * MS;
        }
        self.policy.fetch_batches(Slot(self.delays.len() as u64), &mut Timer { now, next: None });
    }

    fn act(&mut self, now: Duration, log: &[Batch]) {
        for action in self.policy.take_actions() {
            self.messages += usize::from(now >= ONSET && !matches!(action, Action::LookUp(_)));
            match action {
                Action::Request(Peer::Validator(to), request) => {
                    let (id, mut left) = (request.id, request.question.bytes());
                    if let Question::Batches { slots, form, .. } = &request.question {
                        let batches = slots.iter().map(|it| &log[it.0 as usize]);
                        for missing in batches.filter(|it| !it.holders.contains(to)) {
                            left -= form.weight(Thresholds::of(N), &missing.header) - 1;
                        }
                    }
                    let from = now + one_way(self.region, to.index());
                    let upload = Upload { id, left, from, cancelled_at: Duration::MAX };
                    self.connections[to.index()].uploads.push_back(upload);
                    self.questions.insert(id, request.question);
                }
                Action::Cancel(Peer::Validator(to), id) => {
                    let mut uploads = self.connections[to.index()].uploads.iter_mut();
                    if let Some(upload) = uploads.find(|it| it.id == id) {
                        upload.cancelled_at = now + one_way(self.region, to.index());
                    }
                }
                Action::LookUp(slots) => self.policy.handle_looked_up(&slots),
                _ => {}
            }
        }
    }
}

struct World {
    day: Day,
    now: Duration,
    rng: ChaCha8Rng,
    /// In Mbps: every validator's link in every second.
    trace: Vec<f64>,
    paused_until: [Duration; N],
    log: Vec<Batch>,
    mirrors: [Mirror; 3],
    from_hubs: usize,
}

impl World {
    fn link(&self, id: usize) -> f64 {
        let has_dropped = self.day.drop && self.now >= ONSET && id % 3 == 2 && !HUBS.contains(&id);
        let second = (self.now.as_secs() + 13 * self.day.seed) as usize;
        MBPS * if has_dropped { 10.0 } else { self.trace[(second * N + id) % self.trace.len()] }
    }

    fn lane(&self, id: usize) -> f64 {
        match HUBS.contains(&id) {
            true if self.day.peak && self.now >= ONSET => 67.6 * MBPS,
            true => 22.0 * MBPS,
            false if id < MEMBERS => 5.9 * MBPS,
            false => 0.0,
        }
    }

    fn seal(&mut self) {
        let turn = self.log.len() % (MEMBERS + HUBS.len());
        let owner = if turn % 5 == 4 { HUBS[turn / 5] } else { turn - turn / 5 };
        let header = Header {
            height: Height(self.log.len() as u64),
            length: (self.lane(owner) * SEALING.as_secs_f64()) as u32 * 40,
            ..Header::opening(ValidatorId(owner as u16), Generation(1))
        };
        let (name, mut holders) = (BatchName::of(&header), ValidatorSet::default());
        for voter in Thresholds::of(N).validators() {
            let id = voter.index();
            let left_out = if self.link(id) < 30.0 * MBPS { 0.4 } else { 0.02 };
            if id != owner && self.rng.random_bool(left_out) {
                continue;
            }
            holders.insert(voter);
            let stored = self.now + one_way(owner, id) + self.rng.random_range(20..80) * MS;
            for mirror in self.mirrors.iter_mut().filter(|it| self.now <= it.lease) {
                let queue = mirror.carry(self.now, 40, &self.day);
                let at = round_up(stored, NOTICE_GAP) + one_way(id, mirror.region) + queue;
                mirror.notices.entry(round_up(at, STEP)).or_default().push((voter, name));
            }
        }
        let ordered_at = round_up(self.now + 560 * MS, 100 * MS);
        self.log.push(Batch { header, name, holders, ordered_at });
    }

    /// Validator `id` sends what its lane leaves room for. A full uplink loses more packets.
    fn upload(&mut self, id: usize) {
        let (now, link, seconds) = (self.now, self.link(id), STEP.as_secs_f64());
        if self.rng.random_bool(0.05 * seconds) {
            self.paused_until[id] = now + self.rng.random_range(50..500) * MS;
        }
        let spare = (0.95 * link - 5.0 * MBPS - 3.0 * self.lane(id)).max(0.02 * link);
        let connections = || self.mirrors.iter().map(|it| &it.connections[id]);
        let total: f64 = connections().map(|it| it.rate).sum();
        let is_busy = |it: &&Connection| it.uploads.front().is_some_and(|it| it.from <= now);
        let even = 1.0 / connections().filter(is_busy).count().max(1) as f64;
        let loss = if total > 0.8 * spare { 0.03 } else { 0.0005 };
        let is_out = (ONSET..ONSET + self.day.outage).contains(&now);
        let lies = now >= ONSET && id % 3 == 2;
        let held_back = if lies { self.day.liars_delay } else { Duration::ZERO };
        for mirror in &mut self.mirrors {
            let mut it = std::mem::take(&mut mirror.connections[id]);
            let share = even.min(2.0 * (1.0 / N as f64 + it.rate / total.max(1e3)));
            it.allowance = it.allowance.min(0.0) + spare * share * seconds;
            it.rate *= 1.0 - 4.0 * seconds;
            it.uploads.retain(|upload| now < upload.cancelled_at);
            while let Some(upload) = it.uploads.front_mut()
                && now >= (upload.from + held_back).max(self.paused_until[id])
                && it.allowance > 0.0
                && mirror.link_busy_until < now + 150 * MS
                && !is_out
            {
                let bytes = upload.left.min(PART_BYTES);
                upload.left -= bytes;
                it.allowance -= bytes as f64;
                it.rate += 4.0 * bytes as f64;
                self.from_hubs += if now >= ONSET && HUBS.contains(&id) { bytes } else { 0 };
                let way = one_way(id, mirror.region);
                let resent = (2 * way + 50 * MS) * u32::from(self.rng.random_bool(loss));
                let at = now + way + resent + mirror.carry(now, bytes + 72, &self.day);
                let reply = if upload.left == 0 { Reply::Last(bytes) } else { Reply::Part(bytes) };
                it.parts.push_back((at, upload.id, reply));
                it.uploads.pop_front_if(|upload| upload.left == 0);
            }
            mirror.connections[id] = it;
        }
    }

    fn step(&mut self) {
        while SEALING * (self.log.len() as u32) < self.now.min(END) {
            self.seal();
        }
        // An odd stride visits everybody, and gives nobody the first call on a full link.
        let (first, stride) = (self.rng.random_range(0..N), self.rng.random_range(0..N) | 1);
        (0..N).for_each(|turn| self.upload((first + turn * stride) % N));
        if self.now.subsec_millis() == 0 {
            let links = Vec::from_iter((0..N).map(|id| Some(self.link(id).min(200.0 * MBPS))));
            self.mirrors.iter_mut().for_each(|it| it.policy.handle_links(self.now, &links));
        }
        for mirror in &mut self.mirrors {
            mirror.policy.handle_budget(1.2 * self.day.downlink_mbps * MBPS);
            mirror.receive(self.now, &self.log);
            mirror.retrieve(self.now, &self.log);
            mirror.act(self.now, &self.log);
        }
        self.now += STEP;
    }
}

impl Day {
    pub fn run(self) -> Outcome {
        let rows = include_str!("../../../../../scenarios/traces/tidewater-128.csv").lines();
        let mut world = World {
            day: self,
            now: Duration::ZERO,
            rng: ChaCha8Rng::seed_from_u64(self.seed),
            trace: rows.filter_map(|it| it.split(',').nth(2)?.parse().ok()).collect(),
            paused_until: [Duration::ZERO; N],
            log: Vec::new(),
            mirrors: [0, 1, 2].map(Mirror::new),
            from_hubs: 0,
        };
        while world.now <= END || world.mirrors.iter().any(|it| it.delays.len() < world.log.len()) {
            assert!(world.now < 3 * END, "a mirror has stalled");
            world.step();
        }
        let (first, seconds) = (ONSET.div_duration_f64(SEALING) as usize, (END - ONSET).as_secs());
        let logged: f64 = world.log[first..].iter().map(|it| f64::from(it.header.length)).sum();
        world.mirrors.iter_mut().for_each(|it| it.delays[first..].sort_unstable());
        let percentile = |share: usize| {
            let place = first + (world.log.len() - first) * share / 100;
            world.mirrors.iter().map(|it| it.delays[place].as_millis()).fold(0, u128::max)
        };
        let mean = |of: fn(&Mirror) -> usize| world.mirrors.iter().map(of).sum::<usize>() / 3;
        Outcome {
            bytes: mean(|it| it.received) as f64 / logged,
            delay_ms: [50, 99].map(percentile),
            hub_mbps: (world.from_hubs / HUBS.len()) as f64 / MBPS / seconds as f64,
            messages_per_s: mean(|it| it.messages) / seconds as usize,
        }
    }
}
