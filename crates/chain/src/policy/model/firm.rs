//! One gateway: its load, its batches, and the real policy.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{Digest, PayerHeader, Room, SignedBatch, ValidatorId};

use super::lane::Job;
use super::*;
use crate::policy::{Carriers, Network, Outstanding, Unsigned};
use crate::window::WINDOW;

/// What one firm brings.
#[derive(Clone, Copy)]
pub struct Load {
    pub home: usize,
    /// Its payments a second at each time, and the bytes of each in a batch.
    pub per_s: f64,
    pub shape: fn(Duration) -> f64,
    pub bytes: usize,
    /// That of its own link. Without one, it shares its home's.
    pub link: Option<f64>,
    /// For how long its machine stands still, once in each second.
    pub stall: Duration,
}

impl Load {
    /// When it notices what comes `at` some time.
    pub fn runs_at(&self, at: Duration) -> Duration {
        at.max(Duration::from_secs(at.as_secs()) + self.stall)
    }
}

/// A stream, as the network sees it.
pub struct Connection {
    pub validator: usize,
    pub advised_at: Duration,
    /// Each with when it begins to arrive, and how much of it has.
    pub uploads: VecDeque<(Duration, Job, f64)>,
    pub received: f64,
    pub reported: u64,
    /// TCP's window.
    pub window: f64,
}

pub struct Firm {
    pub load: Load,
    pub carriers: Carriers,
    pub network: Network,
    pub connections: BTreeMap<crate::calls::CallId, Connection>,
    /// The payments that have no proof, by when they came, and how many of those are signed.
    pending: VecDeque<(Duration, usize)>,
    unsigned: VecDeque<(Duration, usize)>,
    fraction: f64,
    /// Those that are unanswered, from the height `answered` + 1 on.
    batches: VecDeque<(Digest, SignedBatch)>,
    answered: u64,
    proven: BTreeSet<u64>,
    /// When the policy next has something to do.
    pub wakes_at: Duration,
    /// When the answer to its question about the chain comes.
    pub learns_at: Option<Duration>,
    /// For each group of payments: when it came, how long it waited, and how many it has.
    pub waits: Vec<(Duration, Duration, usize)>,
}

pub fn digest(height: u64) -> Digest {
    let mut digest = Digest::ZERO;
    digest.0[..8].copy_from_slice(&height.to_le_bytes());
    digest
}

impl Firm {
    pub fn new(load: Load, rng: &mut ChaCha8Rng) -> Self {
        let mut validators = Vec::from_iter((0..N as u16).map(ValidatorId));
        validators.shuffle(rng);
        validators.sort_by_key(|it| it.index() != load.home);
        Self {
            load,
            carriers: Carriers::default(),
            network: Network::new(validators, Digest(rng.random())),
            connections: BTreeMap::new(),
            pending: VecDeque::new(),
            unsigned: VecDeque::new(),
            fraction: 0.0,
            batches: VecDeque::new(),
            answered: 0,
            proven: BTreeSet::new(),
            wakes_at: Duration::ZERO,
            learns_at: None,
            waits: Vec::new(),
        }
    }

    pub fn height_of(&self, batch: &SignedBatch) -> u64 {
        u64::from_le_bytes(*batch.header.root.0.first_chunk().expect("a digest is longer"))
    }

    /// The waits of the payments that came in `period`, with those that still go on.
    pub fn waits_in(
        &self,
        period: &Range<Duration>,
        now: Duration,
    ) -> impl Iterator<Item = (Duration, usize)> {
        let open = self.pending.iter().map(move |(at, count)| (*at, now - *at, *count));
        let all = self.waits.iter().copied().chain(open);
        all.filter(|it| period.contains(&it.0)).map(|(_, wait, count)| (wait, count))
    }

    /// Takes the proofs of the batches at these `heights`.
    pub fn prove(&mut self, now: Duration, heights: impl IntoIterator<Item = u64>) {
        self.wakes_at = now;
        self.proven.extend(heights.into_iter().filter(|it| *it > self.answered));
        while self.proven.remove(&(self.answered + 1)) {
            self.answered += 1;
            let (_, batch) = self.batches.pop_front().expect("it was signed");
            let saved = take(&mut self.pending, batch.header.count as usize);
            self.waits.extend(saved.into_iter().map(|(at, count)| (at, now - at, count)));
        }
    }

    /// Whether a later batch has its proof, and an earlier one has not.
    pub fn has_gap(&self) -> bool {
        !self.proven.is_empty()
    }

    pub fn answered(&self) -> u64 {
        self.answered
    }

    fn advance(&mut self, now: Duration, room: Room) {
        let counted = self.proven.last().map_or(0, |newest| newest - self.answered - 1) as usize;
        let open = (self.answered + 1..).zip(&self.batches);
        let open = open.filter(|(height, _)| !self.proven.contains(height));
        let batches = Vec::from_iter(open.map(|(_, (digest, batch))| (*digest, batch)));
        let counted = counted - self.proven.len().saturating_sub(1);
        let outstanding = Outstanding { batches, is_takeover: false, counted, room };
        self.carriers.advance(now, &mut self.network, &outstanding, Some(now));
        let timeouts = self.carriers.timeouts(None).chain(self.network.timeouts());
        self.wakes_at = timeouts.filter(|at| *at > now).min().unwrap_or(now);
    }

    /// Takes the payments of one step, and signs and sends what is due. `blank` lends its bytes.
    pub fn step(&mut self, now: Duration, room: Room, blank: &SignedBatch) {
        self.fraction += self.load.per_s * (self.load.shape)(now) * STEP.as_secs_f64();
        let count = self.fraction as usize;
        self.fraction -= count as f64;
        if count > 0 {
            self.pending.push_back((now, count));
            self.unsigned.push_back((now, count));
        }
        if now < self.load.runs_at(now) {
            return;
        }
        if self.wakes_at <= now {
            self.advance(now, room);
        }
        let Some(&(since, _)) = self.unsigned.front().filter(|_| self.batches.len() < WINDOW)
        else {
            return;
        };
        let (count, mean_bytes) = (self.unsigned.iter().map(|it| it.1).sum(), self.load.bytes);
        let unsigned = Unsigned { since, count, mean_bytes };
        let Some((bytes, most)) = self.carriers.choose(now, &self.network, &unsigned) else {
            return;
        };
        let count = count.min(most).min(bytes / mean_bytes).max(1);
        take(&mut self.unsigned, count);
        let (root, length) =
            (digest(self.answered + self.batches.len() as u64 + 1), count * mean_bytes);
        let header =
            PayerHeader { length: length as u32, count: count as u32, root, ..blank.header };
        self.batches.push_back((root, SignedBatch { header, bytes: blank.bytes.slice(..length) }));
        self.advance(now, room);
    }
}

/// Takes out the oldest `count` payments.
fn take(groups: &mut VecDeque<(Duration, usize)>, mut count: usize) -> Vec<(Duration, usize)> {
    let mut taken = Vec::new();
    while let Some((at, left)) = groups.front_mut().filter(|_| count > 0) {
        let part = count.min(*left);
        taken.push((*at, part));
        (count, *left) = (count - part, *left - part);
        groups.pop_front_if(|it| it.1 == 0);
    }
    taken
}
