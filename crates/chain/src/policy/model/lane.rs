//! One validator: its link, its estimate of that, its quota, and the batches that it disperses.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{Advice, LaneSpeed};

use super::*;
use crate::calls::CallId;

/// What the mesh assumes of a link that nothing has tested.
const UNTESTED: f64 = 200.0 * MBPS;
/// What votes and acks take of every uplink.
const VOTES: f64 = 3.0 * MBPS;
/// 90% of the default quota.
const QUOTA_BYTES: f64 = 14.4e6;

/// A batch that a gateway has given a lane.
#[derive(Clone, Copy)]
pub struct Job {
    pub firm: usize,
    pub call: CallId,
    pub height: u64,
    pub bytes: f64,
}

/// What has become of a job in one step.
pub enum Progress {
    Dispersed(Job),
    /// It has its certificate at that time, and perhaps is an early tip.
    Offered(Job, Duration, bool),
}

struct Dispersal {
    job: Job,
    /// The bytes of one offer, and how many have left and are planned.
    offer: f64,
    sent: f64,
    planned: f64,
    /// How far it has outrun the link.
    excess: f64,
}

pub struct Lane {
    id: usize,
    /// Each way, in bytes a second.
    pub link: f64,
    pub delay: Duration,
    /// The share of its processors that other tenants take.
    stolen: f64,
    pub hangs: bool,
    estimate: f64,
    overflows_for: Duration,
    /// Each with when it has been checked.
    pub queue: VecDeque<(Duration, Job)>,
    present: Option<Dispersal>,
    /// Its part of the bytes that are ordered, which earns it spare batches.
    pub share: f64,
    pub ordered: Rate,
    /// The batches and the bytes that its quota has left.
    tokens: (f64, f64),
    need: Rate,
    /// The batches and the bytes of each firm.
    clients: BTreeMap<usize, (Rate, Rate)>,
    /// The chunk that its connections send in one round trip.
    warm_chunk: f64,
    certified_at: Duration,
    /// Whether its last certificate was prompt, and the largest batch that such have shown.
    shown: Option<f64>,
}

impl Lane {
    pub fn new(id: usize, rng: &mut ChaCha8Rng) -> Self {
        /// Every tenth percentile on 128 rented machines.
        const STOLEN: [f64; 10] = [0.02, 0.05, 0.07, 0.1, 0.13, 0.16, 0.21, 0.28, 0.38, 0.5];
        Self {
            id,
            link: UNTESTED,
            delay: Duration::ZERO,
            stolen: STOLEN[rng.random_range(0..10)],
            hangs: false,
            estimate: UNTESTED,
            overflows_for: Duration::ZERO,
            queue: VecDeque::new(),
            present: None,
            share: 0.0,
            ordered: Rate::default(),
            tokens: (0.0, 0.0),
            need: Rate::default(),
            clients: BTreeMap::new(),
            warm_chunk: 14e3,
            certified_at: Duration::ZERO,
            shown: Some(0.0),
        }
    }

    /// How long its threads and its disk take for a step, on average.
    fn sluggishness(&self) -> Duration {
        ms(8) + ms(250).mul_f64(self.stolen * self.stolen)
    }

    pub fn lag(&self, rng: &mut ChaCha8Rng) -> Duration {
        self.delay + noise(rng, self.sluggishness())
    }

    /// What is left of its downlink beside the log's `chunks`.
    pub fn spare_downlink(&self, chunks: f64) -> f64 {
        (self.link - chunks).max(self.link / 4.0)
    }

    fn is_swamped(&self, chunks: f64) -> bool {
        self.link < chunks + VOTES
    }

    /// The queue in which all that it is sent waits.
    pub fn queue_delay(&self, chunks: f64) -> Duration {
        ms(40) * u32::from(self.is_swamped(chunks))
    }

    pub fn spare_uplink(&self) -> f64 {
        self.link - VOTES
    }

    pub fn is_dispersing(&self) -> bool {
        self.present.is_some() && !self.hangs
    }

    fn quorum_round_trip(&self, chunks: f64) -> Duration {
        ms([125, 170, 230, 215][self.id % 4]) + 2 * self.delay + self.queue_delay(chunks)
    }

    fn batches_per_s(&self) -> f64 {
        0.9 * (5.0 + (128.0 * self.share).min(10.0))
    }

    pub fn advice(&self, firm: usize, interval: Duration, chunks: f64) -> Advice {
        let others = self.clients.iter().filter(|(id, it)| **id != firm && it.0.0 > 0.2);
        let (count, weight) = (others.clone().count() as f64, |it: &(Rate, Rate)| it.1.0.sqrt());
        let own = self.clients.get(&firm).filter(|it| it.0.0 > 0.2).map(weight);
        let weights: f64 = others.clone().map(|it| weight(it.1)).sum();
        let share = own.map_or(1.0 / (count + 1.0), |own| own / (own + weights));
        let usable = (1.0 - 0.02 * count).max(0.8);
        let left = |all: f64, used: f64| (all * usable - used).max(all * usable * share);
        let (batches, bytes) =
            others.clone().fold((0.0, 0.0), |a, (_, b)| (a.0 + b.0.0, a.1 + b.1.0));
        // Only a downlink that has had a queue is known.
        let downlink =
            if self.link < 2.0 * chunks { self.link } else { UNTESTED.max(4.0 * chunks) };
        let rate = (self.estimate * K / N as f64).min((downlink - chunks).max(downlink / 8.0));
        let frames = Duration::from_secs_f64(N as f64 * 1000.0 / self.estimate);
        let speed = LaneSpeed {
            bytes_per_s: (left(rate.min(QUOTA_BYTES), bytes) as u32).try_into().unwrap(),
            pace: Duration::from_secs_f64(1.0 / left(self.batches_per_s(), batches)),
            delay: self.quorum_round_trip(chunks) + self.sluggishness() + frames,
        };
        Advice {
            interval,
            bytes: (self.estimate * 0.64 * K / Q).min(4e6) as u32,
            count: 80_000,
            largest_bytes: 8_000_000,
            gives_notice: false,
            speed: Some(speed),
        }
    }

    /// Spends so many bytes a second of its `uplink` for a step. All votes are `late` by so much.
    pub fn step(
        &mut self,
        (now, rng): (Duration, &mut ChaCha8Rng),
        uplink: f64,
        (chunks, late): (f64, Duration),
    ) -> Option<Progress> {
        let seconds = STEP.as_secs_f64();
        self.need.step();
        self.ordered.step();
        self.clients.values_mut().flat_map(|it| [&mut it.0, &mut it.1]).for_each(Rate::step);
        let rates = (self.batches_per_s(), QUOTA_BYTES);
        self.tokens.0 = (self.tokens.0 + rates.0 * seconds).min(rates.0);
        self.tokens.1 = (self.tokens.1 + rates.1 * seconds).min(rates.1);
        if self.estimate < UNTESTED.max(4.0 * self.need.0) {
            self.estimate *= 1.0 + 0.1 * seconds;
        }
        if self.hangs {
            return None;
        }
        let may_seal = self.present.is_none() && self.tokens.0 >= 0.0 && self.tokens.1 >= 0.0;
        if let Some((_, job)) = self.queue.pop_front_if(|(at, _)| may_seal && *at <= now) {
            self.seal(job);
        }
        let it = self.present.as_mut()?;
        let had_quorum = it.sent >= Q;
        it.sent += self.estimate.min(uplink) * seconds / it.offer;
        if self.estimate > 1.1 * uplink {
            it.excess += (1.0 - uplink / self.estimate) * seconds;
            self.overflows_for += STEP;
            if self.overflows_for > ms(300) {
                (self.estimate, self.overflows_for) = (0.95 * uplink, Duration::ZERO);
            }
        }
        if !had_quorum && it.sent >= Q {
            return Some(Progress::Dispersed(it.job));
        }
        let Dispersal { job, offer, planned, excess, .. } =
            self.present.take_if(|it| it.sent >= it.planned)?;
        let round_trip = self.quorum_round_trip(chunks);
        let doublings = (offer / self.warm_chunk).log2().ceil().max(0.0) as u32;
        self.warm_chunk = self.warm_chunk.max(2.0 * offer);
        // Lost packets come again after a round trip and a half.
        let loses = excess > 0.05 || self.is_swamped(chunks) || rng.random_bool(0.015);
        let mut votes = round_trip * (1 + doublings) + ms(25) + self.lag(rng) + late;
        votes += noise(rng, late / 2) + round_trip * 3 / 2 * u32::from(loses);
        self.certified_at = self.certified_at.max(now + votes);
        let is_early = planned > Q + 5.0 && self.shown.is_some_and(|it| job.bytes < it.max(1.5e5));
        let shown = self.shown.unwrap_or(0.0).max(2.0 * job.bytes);
        self.shown = (self.certified_at < now + ms(500)).then_some(shown);
        Some(Progress::Offered(job, self.certified_at, is_early))
    }

    fn seal(&mut self, job: Job) {
        let offer = job.bytes / K + 1000.0;
        self.tokens = (self.tokens.0 - 1.0, self.tokens.1 - job.bytes);
        let client = self.clients.entry(job.firm).or_default();
        client.0.add(1.0);
        client.1.add(job.bytes);
        self.need.add(offer * N as f64);
        let is_crowded =
            offer * N as f64 > 0.22 * self.estimate || self.need.0 > 0.75 * self.estimate;
        let planned = if is_crowded { Q + 5.0 } else { N as f64 };
        self.present = Some(Dispersal { job, offer, sent: 0.0, planned, excess: 0.0 });
    }
}
