//! What the peers say about one of this validator's queues, and how far to believe them.
//!
//! The queue is what nearly all of the newest samples show: the value a third of the way up, with
//! one sample a peer. That is quick, and a few peers on slow links do not move it. But liars can
//! always be the newest, and by claiming a long queue they could stop retrieval altogether. So there
//! is only a little *credit* for queues that most peers contradict. While it is low, peers that have
//! not been heard are asked, and once it is gone the majority caps what is believed.

use std::cmp::Reverse;
use std::time::Duration;

use tidelog_core::{Thresholds, ValidatorId};

/// Samples count together with the newest if they are at most this much older.
pub(super) const FRESH: Duration = Duration::from_millis(120);
/// After this, a sample says nothing about the present.
pub(super) const STALE: Duration = Duration::from_millis(700);
/// In seconds: for how long a doubtful queue is believed, and how much of that comes back in each.
const CREDIT: f64 = 2.0;
const REFILL: f64 = 0.03;
/// A queue shorter than this slows nothing down, so it is not worth doubting.
const HARMLESS: f64 = 0.030;
/// Peers are asked no more often than this, all together.
const ASKING: Duration = Duration::from_millis(30);

#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub at: Duration,
    pub seconds: f64,
}

#[derive(Clone, Copy)]
struct Testimony {
    last: Sample,
    /// The longest wait within [`Witnesses::memory`].
    peak: Sample,
}

pub(super) struct Witnesses {
    me: ValidatorId,
    testimonies: Vec<Option<Testimony>>,
    credit: f64,
    judged: Duration,
    in_doubt: bool,
    /// Who was asked last, and when.
    asked: (usize, Duration),
}

impl Witnesses {
    pub fn new(me: ValidatorId, thresholds: Thresholds) -> Self {
        let (testimonies, judged) = (vec![None; thresholds.n], Duration::ZERO);
        Self {
            me,
            testimonies,
            credit: CREDIT,
            judged,
            in_doubt: false,
            asked: (me.index(), judged),
        }
    }

    pub fn hear(&mut self, peer: ValidatorId, last: Sample) {
        let stands =
            |peak: &Sample| peak.seconds > last.seconds && last.at < peak.at + self.memory();
        let peak = self.testimonies[peer.index()].map(|it| it.peak).filter(stands).unwrap_or(last);
        self.testimonies[peer.index()] = Some(Testimony { last, peak });
    }

    pub fn last(&self, peer: ValidatorId) -> Option<Sample> {
        self.testimonies[peer.index()].map(|testimony| testimony.last)
    }

    /// The queue in seconds, if there is news. Older samples make up their number to `least`.
    pub fn queue(&mut self, now: Duration, least: usize) -> Option<f64> {
        let passed = (now - std::mem::replace(&mut self.judged, now)).as_secs_f64();
        self.credit = (self.credit + REFILL * passed).min(CREDIT);
        self.in_doubt = false;
        let claimed = self.newest(now, least)?;
        if claimed < HARMLESS {
            return Some(claimed);
        }
        // Less the jitter, and with room for bursts that most samples miss.
        let cap = self.majority(now).map(|seconds| 3.0 * (seconds - 0.005).max(0.0));
        self.in_doubt = cap.is_none_or(|cap| claimed > cap);
        if self.in_doubt {
            self.credit = (self.credit - passed.min(0.1)).max(0.0);
        }
        Some(cap.filter(|_| self.credit == 0.0).map_or(claimed, |cap| cap.min(claimed)))
    }

    /// A peer to ask for a sample, if a doubt calls for one.
    pub fn next_witness(&mut self, now: Duration) -> Option<ValidatorId> {
        let (last, at) = self.asked;
        if !self.in_doubt || self.credit > CREDIT / 2.0 || now < at + ASKING {
            return None;
        }
        let n = self.testimonies.len();
        let is_unheard = |peer: &usize| {
            *peer != self.me.index()
                && self.testimonies[*peer].is_none_or(|it| now > it.last.at + self.memory() / 3)
        };
        let peer = (1..=n).map(|step| (last + step) % n).find(is_unheard)?;
        self.asked = (peer, now);
        Some(ValidatorId(peer as u16))
    }

    fn newest(&self, now: Duration, least: usize) -> Option<f64> {
        let samples = self.testimonies.iter().flatten().map(|testimony| testimony.last);
        let mut samples: Vec<_> = samples.filter(|sample| now < sample.at + STALE).collect();
        samples.sort_by_key(|sample| Reverse(sample.at));
        let newest = samples.first()?.at;
        let fresh = samples.partition_point(|sample| newest < sample.at + FRESH);
        let recent = samples.partition_point(|sample| newest < sample.at + 2 * FRESH);
        samples.truncate(fresh.max(least).min(recent));
        samples.sort_by(|a, b| a.seconds.total_cmp(&b.seconds));
        Some(samples[(samples.len() - 1) / 3].seconds)
    }

    /// The wait that more than half of all peers have not exceeded lately, if so many were heard.
    fn majority(&self, now: Duration) -> Option<f64> {
        let heard = self.testimonies.iter().flatten().filter(|it| now < it.last.at + self.memory());
        let mut peaks: Vec<_> = heard.map(|testimony| testimony.peak.seconds).collect();
        peaks.sort_by(f64::total_cmp);
        peaks.get((self.testimonies.len() - 1) / 2).copied()
    }

    /// Long enough to ask everybody twice.
    fn memory(&self) -> Duration {
        Duration::from_secs(2) + ASKING * 2 * self.testimonies.len() as u32
    }
}
