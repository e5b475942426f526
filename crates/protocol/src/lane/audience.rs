//! Whom to offer a batch to, and in which order (rules D2 and D3).
//!
//! A batch needs only a quorum. The peers that answer soonest are the *core*, and get every batch.
//! Any other peer gets a share of the batches, which falls as soon as its chunks stand in a queue.
//!
//! If the core must hold some slow peers, an owner keeps to the same ones, so that its batches can
//! follow each other without waiting for certificates. It leaves one whose queue grows, after a
//! random while and for a random other. So the owners spread out over the slow peers.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use tidelog_core::{BatchId, ValidatorId, ValidatorSet};

use super::uplink::{Departure, Passage};
use crate::context::Context;

/// Above this queue a peer's share falls. It is well below what a link holds before it drops,
/// because what is sent outside the core must never cost another owner its quorum.
const QUEUE: Duration = Duration::from_millis(60);
const LEAST_SHARE: f64 = 0.02;
/// A share grows by this much a second, and by this much of itself: from the least to all in 12 s.
const SHARE_GROWTH: (f64, f64) = (0.01, 0.25);
/// A peer's queue is half forgotten after this long without an offer.
const HALF_LIFE_S: f64 = 8.0;
/// A peer is behind when an offer is this much later than its round trip.
const OVERDUE: Duration = Duration::from_millis(600);
/// An offer that is unanswered for this long is taken as lost.
const LOST: Duration = Duration::from_secs(5);
/// How often a core whose peers all keep up is chosen anew.
const REVIEW_MS: Range<u64> = 700..2500;
/// How much better than a peer of the core another must be to replace it then.
const LOYALTY_MS: Range<u64> = 50..150;

pub(super) struct Audience {
    peers: Vec<Peer>,
    /// The delays of the latest offers. The low ones show this validator's own queue.
    delays: VecDeque<Duration>,
    core: ValidatorSet,
    planned_at: Duration,
    review_at: Duration,
}

#[derive(Clone, Default)]
struct Peer {
    unanswered: VecDeque<(BatchId, Departure)>,
    /// The fraction of batches that it is offered outside the core.
    share: f64,
    cut_at: Duration,
    /// How long its last offers stood in queues beyond this validator's own.
    queue: Duration,
    /// After it leaves the core, it is still needed until then. Its replacement can vote only once
    /// the batches that were in flight are certified.
    stays_until: Duration,
}

/// The peers, in the order in which one batch is offered to them.
#[derive(Default)]
pub(super) struct Plan {
    /// Enough for a quorum, and a few more if they can afford it.
    pub needed: VecDeque<ValidatorId>,
    /// Those that get their chunk if the uplink has time for it.
    pub extra: VecDeque<ValidatorId>,
    /// Those that get it only if the votes do not come.
    pub reserve: VecDeque<ValidatorId>,
}

impl Peer {
    fn cut_share(&mut self, now: Duration, offered_at: Duration, queue: Duration) {
        if offered_at >= self.cut_at {
            let severity = QUEUE.div_duration_f64(queue).min(0.6);
            self.share = (self.share * severity).max(LEAST_SHARE);
            self.cut_at = now;
        }
    }

    /// Lets `passed` seconds go by, and says whether the peer is behind.
    fn age(&mut self, now: Duration, passed: f64, round_trip: Duration) -> bool {
        self.unanswered.retain(|(_, departure)| now < departure.at + LOST);
        let oldest = self.unanswered.front().map(|(_, departure)| departure.at);
        let overdue = oldest.filter(|offered_at| now > *offered_at + round_trip + OVERDUE);
        if let Some(offered_at) = overdue {
            self.cut_share(now, offered_at, OVERDUE);
        } else {
            self.share =
                (self.share + passed * (SHARE_GROWTH.0 + SHARE_GROWTH.1 * self.share)).min(1.0);
            self.queue = self.queue.div_f64(1.0 + passed / HALF_LIFE_S);
        }
        overdue.is_some()
    }
}

impl Audience {
    pub fn new(cx: &Context) -> Self {
        Self {
            peers: vec![Peer { share: 1.0, ..Peer::default() }; cx.thresholds.n],
            delays: VecDeque::new(),
            core: ValidatorSet::default(),
            planned_at: cx.now,
            review_at: cx.now,
        }
    }

    pub fn plan(&mut self, cx: &mut Context) -> Plan {
        let (least, spare) = (cx.thresholds.q - 1, 1 + cx.thresholds.n / 32);
        let ranked = self.rank(cx);
        let mut plan = Plan::default();
        for (place, &(behind, id)) in ranked.iter().enumerate() {
            let peer = &mut self.peers[id.index()];
            if place >= least && self.core.contains(id) {
                peer.stays_until = cx.now + cx.links.reach();
            }
            let spared = place < least + spare && peer.share > 0.5;
            let queue = if place < least || (!behind && (spared || cx.now < peer.stays_until)) {
                &mut plan.needed
            } else if !behind && cx.rng.random_bool(peer.share) {
                &mut plan.extra
            } else {
                &mut plan.reserve
            };
            queue.push_back(id);
        }
        self.core = ranked[..least].iter().map(|(_, id)| *id).collect();
        // The farthest go first, so that all the votes come in together.
        plan.needed.make_contiguous().sort_by_key(|id| std::cmp::Reverse(cx.links.round_trip(*id)));
        plan
    }

    /// The peers, best first, each with whether it is behind.
    fn rank(&mut self, cx: &mut Context) -> Vec<(bool, ValidatorId)> {
        let passed = (cx.now - std::mem::replace(&mut self.planned_at, cx.now)).as_secs_f64();
        let review = cx.now >= self.review_at;
        if review {
            self.review_at = cx.now + Duration::from_millis(cx.rng.random_range(REVIEW_MS));
        }
        let mut ranked = Vec::new();
        for (id, peer) in cx.thresholds.validators().zip(&mut self.peers).filter(|it| it.0 != cx.me)
        {
            let round_trip = cx.links.round_trip(id);
            let behind = peer.age(cx.now, passed, round_trip)
                || !cx.links.answers(id, cx.now)
                || !cx.listens_to(id);
            let outsider = !self.core.contains(id);
            let loyalty = if outsider { cx.rng.random_range(LOYALTY_MS) } else { 0 };
            let cost = round_trip + 2 * peer.queue + Duration::from_millis(loyalty);
            ranked.push((behind, outsider && !review, cost, id));
        }
        ranked.sort_unstable();
        ranked.into_iter().map(|(behind, .., id)| (behind, id)).collect()
    }

    /// How long the peer's vote may take before it is late.
    pub fn expects(&self, cx: &Context, peer: ValidatorId) -> Duration {
        cx.links.round_trip(peer) + 2 * self.peers[peer.index()].queue.min(OVERDUE)
    }

    pub fn on_offered(&mut self, to: ValidatorId, id: BatchId, departure: Departure) {
        self.peers[to.index()].unanswered.push_back((id, departure));
    }

    /// Whether an offer of `id` may still be on its way to the peer.
    pub fn is_in_transit(&self, now: Duration, to: ValidatorId, id: BatchId) -> bool {
        self.peers[to.index()].unanswered.iter().any(|it| it.0 == id && now < it.1.at + LOST)
    }

    pub fn on_connected(&mut self, peer: ValidatorId) {
        self.peers[peer.index()].unanswered.clear();
    }

    /// An offer arrived when the peer's clock showed `clock`. Returns its passage if that says
    /// something about the uplink, which it does not for a peer that is slow itself.
    pub fn on_arrived(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        id: BatchId,
        clock: u64,
    ) -> Option<Passage> {
        let peer = &mut self.peers[from.index()];
        let place = peer.unanswered.iter().position(|it| it.0 == id)?;
        let (_, departure) = peer.unanswered.drain(..=place).next_back()?;
        let delay = cx.links.queueing(from, departure.at, clock);
        self.delays.push_front(delay);
        self.delays.truncate((cx.thresholds.n / 2).max(3));
        let mut latest = Vec::from(self.delays.clone());
        let queue = delay.saturating_sub(*latest.select_nth_unstable(self.delays.len() / 4).1);
        let was_calm = peer.queue < QUEUE;
        peer.queue = (peer.queue * 3 + queue) / 4;
        if queue > QUEUE {
            peer.cut_share(cx.now, departure.at, queue);
        }
        was_calm.then_some((departure, delay))
    }
}
