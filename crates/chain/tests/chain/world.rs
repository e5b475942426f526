//! Time, the gateway's link, and validators in front of the log.

use std::num::NonZeroU32;
use std::time::Duration;

use tidelog_chain::{Answer, CallId, Config, Question, Role};
use tidelog_core::{
    Advice, CarryEvent, DropReason, LaneSpeed, SignedBatch, Timestamp, ValidatorId,
};

use crate::copy::{Copy, Stream, today};
use crate::log::{Fate, Log, counting};

pub const TICK: Duration = Duration::from_millis(50);

pub const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// What a validator does with the batches that it is sent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conduct {
    Honest,
    /// It says nothing and does nothing, though what it has had certified is still ordered.
    Hangs,
    /// It orders nothing, and claims to have taken so many of these steps: dispersed, certified, parked.
    Withholds(usize),
    /// It claims a certificate at once, and orders the batch so much later than it could.
    Dawdles(Duration),
    Drops(DropReason),
}

#[derive(Clone, Copy)]
pub struct Validator {
    pub conduct: Conduct,
    /// Unless this has a speed, it states its true one.
    pub advice: Advice,
    /// The round trip to it.
    pub latency: Duration,
    /// Its wall clock, which stands still.
    pub clock: Timestamp,
    /// How long it keeps its proofs back.
    pub proof_delay: Duration,
    /// The bytes of batches that it receives in a second, and that its lane disperses.
    pub downlink: f64,
    pub lane_rate: f64,
    /// The least time between two batches of its lane.
    pub pace: Duration,
    /// The largest batch that its connections send without slow start, which doubles that in each
    /// round trip of 0.2 s.
    pub warm_bytes: usize,
    free_at: Duration,
    certified_at: Duration,
}

/// A batch that a lane has sealed.
struct Sealed {
    lane: ValidatorId,
    /// For which stream of which copy.
    stream: (usize, CallId),
    batch: SignedBatch,
    certified_at: Duration,
    /// `None` once a block has taken it.
    ordered_at: Option<Duration>,
    is_called_parked: bool,
}

pub struct World {
    pub now: Duration,
    pub log: Log,
    /// How long a validator takes to order a batch that it has dispersed. A certificate takes half
    /// of that, and at most a quarter of a second.
    pub save: Duration,
    /// Until then no block is decided.
    pub stalls_until: Duration,
    pub validators: Vec<Validator>,
    /// The rate of the link that all uploads share evenly.
    pub link_bytes_per_s: f64,
    /// Whether validator 0 is beside the gateway, and disperses 1.5 times each batch over that link.
    pub home_shares_link: bool,
    /// A proxy ends each stream that would have more bytes than this.
    pub most_stream_bytes: u64,
    /// How long a new stream waits for a device to sign its proof of the payer's key (rule Y7).
    pub admission: Duration,
    /// What a validator does to its answers.
    pub tamper: fn(ValidatorId, Question, &mut Answer),
    sealed: Vec<Sealed>,
}

impl World {
    pub fn new() -> Self {
        Self::of(4)
    }

    pub fn of(validators: usize) -> Self {
        let advice = Advice {
            interval: TICK,
            bytes: 100_000,
            count: 3,
            largest_bytes: 8_000_000,
            gives_notice: false,
            speed: None,
        };
        let validator = Validator {
            conduct: Conduct::Honest,
            advice,
            latency: Duration::ZERO,
            clock: today(),
            proof_delay: Duration::ZERO,
            downlink: f64::INFINITY,
            lane_rate: f64::INFINITY,
            pace: Duration::ZERO,
            warm_bytes: usize::MAX,
            free_at: Duration::ZERO,
            certified_at: Duration::ZERO,
        };
        Self {
            now: seconds(1),
            log: Log::new(),
            save: 4 * TICK,
            stalls_until: Duration::ZERO,
            validators: vec![validator; validators],
            link_bytes_per_s: f64::INFINITY,
            home_shares_link: false,
            most_stream_bytes: u64::MAX,
            admission: Duration::ZERO,
            tamper: |_, _, _| (),
            sealed: Vec::new(),
        }
    }

    /// Changes every validator.
    pub fn set_all(&mut self, change: impl Fn(&mut Validator)) {
        self.validators.iter_mut().for_each(change);
    }

    /// A copy on an empty folder that has read the chain.
    pub fn start(&mut self, config: Config) -> Copy {
        let mut copy = Copy::new(self.now, config);
        self.run_until(&mut copy, |it| it.payer.role() != Role::Starting);
        copy
    }

    /// One that has also paid a key, and has been idle for a second.
    pub fn start_writer(&mut self, config: Config) -> Copy {
        let mut copy = self.start(config);
        self.pay(&mut copy, "first");
        self.run_for(&mut copy, seconds(1));
        copy
    }

    /// Pays `key`, and waits for its outcome.
    pub fn pay(&mut self, copy: &mut Copy, key: &str) -> Duration {
        copy.pay(self.now, key, "data");
        self.run_until(copy, |it| it.outcome(key).is_some())
    }

    /// Offers so many keys at once.
    pub fn burst(&self, copy: &mut Copy, name: &str, count: usize) {
        (0..count).for_each(|number| _ = copy.pay(self.now, &format!("{name} {number}"), "data"));
    }

    /// Returns how long it took.
    #[track_caller]
    pub fn run_until(&mut self, copy: &mut Copy, is_done: impl Fn(&Copy) -> bool) -> Duration {
        let began = self.now;
        while !is_done(copy) {
            assert!(self.now < began + seconds(3600), "it never happens");
            self.tick(&mut [copy]);
        }
        self.now - began
    }

    pub fn run_for(&mut self, copy: &mut Copy, time: Duration) {
        (0..time.div_duration_f64(TICK).round() as u32).for_each(|_| self.tick(&mut [copy]));
    }

    /// Lets the log run, while no copy does.
    pub fn idle(&mut self, time: Duration) {
        (0..time.div_duration_f64(TICK) as u32).for_each(|_| self.tick(&mut []));
    }

    /// Loses what validators have taken and not yet ordered.
    pub fn void_lanes(&mut self) {
        self.sealed.retain(|it| it.ordered_at.is_none());
    }

    /// Serves these copies for a moment. A copy is told the time only if it has asked for that.
    pub fn tick(&mut self, copies: &mut [&mut Copy]) {
        self.now += TICK;
        for copy in copies.iter_mut() {
            let is_within = |at: &Duration| self.now - TICK < *at && *at < self.now;
            while let Some(at) = copy.payer.poll_timeout().filter(is_within) {
                copy.payer.handle_timeout(at);
                copy.drain();
            }
        }
        let now = self.now;
        self.log.advance(now);
        self.order();
        for (place, copy) in copies.iter_mut().enumerate() {
            copy.follow(now, &self.log);
            self.carry(place, copy);
            let hangs = |id: &ValidatorId| self.validators[id.index()].conduct == Conduct::Hangs;
            let asked = Vec::from_iter(copy.questions.extract_if(.., |_, (id, _)| !hangs(id)));
            for (call, (validator, question)) in asked {
                let mut answer = self.log.answer(question).unwrap();
                (self.tamper)(validator, question, &mut answer);
                copy.payer.handle_answer(now, call, answer);
            }
            if copy.payer.awaits_beats() {
                copy.payer.handle_beat(now, self.log.beat());
            }
            if copy.payer.poll_timeout().is_none_or(|at| at <= now) {
                copy.payer.handle_timeout(now);
            }
            copy.drain();
            copy.serve_signatures(now);
        }
        let is_awaited = |it: &Sealed| {
            copies.get(it.stream.0).is_some_and(|copy| copy.streams.contains_key(&it.stream.1))
        };
        self.sealed.retain(|it| it.ordered_at.is_some() || is_awaited(it));
    }

    fn order(&mut self) {
        let (now, validators) = (self.now, &self.validators);
        let hangs = |it: &Sealed| validators[it.lane.index()].conduct == Conduct::Hangs;
        self.sealed.retain(|it| !hangs(it) || it.certified_at < now);
        for sealed in self.sealed.iter_mut().filter(|_| self.stalls_until <= now) {
            if sealed.ordered_at.take_if(|at| *at <= now).is_some() {
                self.log.take(sealed.lane, now, &sealed.batch);
            }
        }
    }

    fn carry(&mut self, place: usize, copy: &mut Copy) {
        let now = self.now;
        let ended = copy.streams.extract_if(.., |_, stream| {
            let waiting = stream.batches.iter().map(|it| it.bytes.len() as u64);
            stream.received - stream.partly + waiting.sum::<u64>() > self.most_stream_bytes
        });
        ended.for_each(|(call, _)| copy.payer.handle_failure(now, call));
        let share = self.share_of_link(copy);
        if self.home_shares_link {
            self.validators[0].lane_rate = share / 1.5;
        }
        for (call, stream) in &mut copy.streams {
            let validator = self.validators[stream.validator.index()];
            if validator.conduct == Conduct::Hangs {
                continue;
            }
            // Connecting takes two more round trips.
            let opened_at = *stream.opened_at.get_or_insert(now);
            if now < opened_at + 2 * validator.latency + self.admission {
                continue;
            }
            // A lane wants batches that it can disperse in 0.2 s.
            let bytes = validator.advice.bytes.min((validator.lane_rate / 5.0) as u32);
            let bytes_per_s = validator.lane_rate.min(validator.downlink) as u32;
            let speed = NonZeroU32::new(bytes_per_s).map(|bytes_per_s| LaneSpeed {
                bytes_per_s,
                pace: validator.pace,
                delay: Duration::ZERO,
            });
            let speed = validator.advice.speed.or(speed);
            let advice = CarryEvent::Advice(Advice { bytes, speed, ..validator.advice });
            stream.news.push((now + validator.latency, advice));
            let is_local = self.home_shares_link && stream.validator.0 == 0;
            let rate = if is_local { f64::INFINITY } else { share.min(validator.downlink) };
            self.receive(stream, (rate * TICK.as_secs_f64()) as u64);
            self.seal((place, *call), stream);
            self.answer((place, *call), stream);
            for (_, event) in stream.news.extract_if(.., |(at, _)| *at < now + TICK / 2) {
                copy.payer.handle_event(now, *call, event);
            }
        }
    }

    /// The rate that a connection can have of the gateway's link in this tick.
    fn share_of_link(&self, copy: &Copy) -> f64 {
        let demand = |it: &Stream| {
            let validator = &self.validators[it.validator.index()];
            let waiting =
                it.batches.iter().map(|it| it.bytes.len() as u64).sum::<u64>() - it.partly;
            match validator.conduct {
                Conduct::Hangs => 0.0,
                _ if self.home_shares_link && it.validator.0 == 0 => {
                    let is_busy =
                        waiting > 0 || !it.queue.is_empty() || validator.free_at > self.now;
                    if is_busy { f64::MAX } else { 0.0 }
                }
                _ => (waiting as f64 / TICK.as_secs_f64()).min(validator.downlink),
            }
        };
        let mut demands = Vec::from_iter(copy.streams.values().map(demand));
        demands.sort_by(f64::total_cmp);
        let mut left = self.link_bytes_per_s;
        for (place, demand) in demands.iter().enumerate() {
            let share = left / (demands.len() - place) as f64;
            if *demand > share {
                return share;
            }
            left -= demand;
        }
        self.link_bytes_per_s
    }

    /// Moves at most so many `bytes` of `stream` to its validator.
    fn receive(&self, stream: &mut Stream, bytes: u64) {
        let waiting = stream.batches.iter().map(|it| it.bytes.len() as u64).sum::<u64>();
        let bytes = bytes.min(waiting - stream.partly);
        (stream.received, stream.partly) = (stream.received + bytes, stream.partly + bytes);
        while let Some(batch) =
            stream.batches.pop_front_if(|it| it.bytes.len() as u64 <= stream.partly)
        {
            stream.partly -= batch.bytes.len() as u64;
            stream.queue.push_back(batch);
        }
        let at = self.now + self.validators[stream.validator.index()].latency;
        stream.news.extend((bytes > 0).then_some((at, CarryEvent::Received(stream.received))));
    }

    /// Disperses the batches of `stream` for which the lane has time in this tick.
    fn seal(&mut self, id: (usize, CallId), stream: &mut Stream) {
        let (now, lane) = (self.now, stream.validator);
        let validator = &mut self.validators[lane.index()];
        while let Some(batch) = stream.queue.pop_front_if(|_| validator.free_at < now + TICK) {
            let (digest, bytes) = (batch.header.digest(&counting()), batch.bytes.len());
            let mut tell = |at: Duration, event| stream.news.push((at + validator.latency, event));
            let signed_at = batch.header.part.context.map(|it| it.timestamp);
            let is_ahead = signed_at > Some(validator.clock.plus(seconds(5)));
            let mut delay = Duration::ZERO;
            match validator.conduct {
                _ if is_ahead => {
                    tell(now, CarryEvent::Dropped(digest, DropReason::Ahead(validator.clock)));
                    continue;
                }
                Conduct::Drops(why) => {
                    tell(now, CarryEvent::Dropped(digest, why));
                    continue;
                }
                Conduct::Withholds(steps) => {
                    let claims = [CarryEvent::Dispersed, CarryEvent::Certified, CarryEvent::Parked];
                    claims[..steps].iter().for_each(|claim| tell(now, claim(digest)));
                    continue;
                }
                Conduct::Dawdles(time) => {
                    tell(now, CarryEvent::Certified(digest));
                    delay = time;
                }
                Conduct::Honest | Conduct::Hangs => {}
            }
            let (mut certified_at, mut ordered_at) = (Duration::ZERO, None);
            if !matches!(self.log.fate(&batch), Some(Fate::Counted(_) | Fate::Parked)) {
                let began = validator.free_at.max(now);
                let dispersed_at =
                    began + Duration::from_secs_f64(bytes as f64 / validator.lane_rate);
                validator.free_at = dispersed_at.max(began + validator.pace);
                let rounds = (bytes / validator.warm_bytes).checked_ilog2().unwrap_or(0);
                validator.warm_bytes = validator.warm_bytes.max(bytes);
                let votes = (self.save / 2).min(5 * TICK);
                certified_at =
                    (dispersed_at + 4 * TICK * rounds + votes).max(validator.certified_at);
                validator.certified_at = certified_at;
                ordered_at = Some(certified_at + self.save - votes + delay);
                tell(dispersed_at, CarryEvent::Dispersed(digest));
                tell(certified_at, CarryEvent::Certified(digest));
            }
            let is_called_parked = false;
            self.sealed.push(Sealed {
                lane,
                stream: id,
                batch,
                certified_at,
                ordered_at,
                is_called_parked,
            });
        }
    }

    /// Tells `stream` what blocks have done with its batches.
    fn answer(&mut self, id: (usize, CallId), stream: &mut Stream) {
        let validator = self.validators[stream.validator.index()];
        let at = self.now + validator.latency;
        self.sealed.retain_mut(|sealed| {
            if sealed.stream != id || sealed.ordered_at.is_some() {
                return true;
            }
            let digest = sealed.batch.header.digest(&counting());
            if let Some(Fate::Counted(proof) | Fate::Stale(proof)) = self.log.fate(&sealed.batch) {
                stream.news.push((at + validator.proof_delay, CarryEvent::Ordered(digest, proof)));
                return false;
            }
            if !std::mem::replace(&mut sealed.is_called_parked, true) {
                stream.news.push((at, CarryEvent::Parked(digest)));
            }
            true
        });
    }
}
