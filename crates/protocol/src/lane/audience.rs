//! Whom to offer a batch to, and in which order (rules D2 and D3).
//!
//! A batch needs only a quorum, and takes the peers that should answer soonest. Any other peer gets
//! a share of the batches, which falls as soon as its chunks stand in a queue.
//!
//! If a quorum must hold some slow peers, each batch takes those that owe this owner the fewest
//! answers. So the batches spread over the slow peers, each of which gets them as fast as it answers.

use std::collections::VecDeque;

use std::time::Duration;

use rand::RngExt;
use tidelog_core::{BatchId, ValidatorId};

use super::uplink::{Departure, Passage};
use crate::context::Context;

/// Above this queue a peer's share falls. It is well below what a link holds before it drops,
/// because what no quorum needs must never cost another owner its quorum.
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
/// A peer with less than this share is slow.
const SLOW: f64 = 0.5;
/// A slow peer counts as this much later for being slow, and again for each answer that it owes.
const RELUCTANCE: Duration = Duration::from_millis(200);

pub(super) struct Audience {
    peers: Vec<Peer>,
    /// The delays of the latest offers. The low ones show this validator's own queue.
    delays: VecDeque<Duration>,

    planned_at: Duration,
}

#[derive(Clone, Default)]
struct Peer {
    unanswered: VecDeque<(BatchId, Departure)>,
    /// The fraction of batches that it is offered when no quorum needs it.
    share: f64,
    cut_at: Duration,
    /// How long its last offers stood in queues beyond this validator's own.
    queue: Duration,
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

impl Plan {
    pub fn queue(&mut self, needed: bool) -> &mut VecDeque<ValidatorId> {
        if needed { &mut self.needed } else { &mut self.extra }
    }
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

            planned_at: cx.now,
        }
    }

    pub fn plan(&mut self, cx: &mut Context) -> Plan {
        let (least, spare) = (cx.thresholds.q - 1, 1 + cx.thresholds.n / 32);
        let ranked = self.rank(cx);
        let mut plan = Plan::default();
        for (place, &(behind, id)) in ranked.iter().enumerate() {
            let share = self.peers[id.index()].share;
            let queue = if place < least || (!behind && place < least + spare && share >= SLOW) {
                &mut plan.needed
            } else if !behind && cx.rng.random_bool(share) {
                &mut plan.extra
            } else {
                &mut plan.reserve
            };
            queue.push_back(id);
        }

        // The farthest go first, so that all the votes come in together.
        plan.needed.make_contiguous().sort_by_key(|id| std::cmp::Reverse(cx.links.round_trip(*id)));
        plan
    }

    /// The peers, best first, each with whether it is behind.
    fn rank(&mut self, cx: &mut Context) -> Vec<(bool, ValidatorId)> {
        let passed = (cx.now - std::mem::replace(&mut self.planned_at, cx.now)).as_secs_f64();
        let mut ranked = Vec::new();
        for (id, peer) in cx.thresholds.validators().zip(&mut self.peers).filter(|it| it.0 != cx.me)
        {
            let round_trip = cx.links.round_trip(id);
            let behind = peer.age(cx.now, passed, round_trip)
                || !cx.links.answers(id, cx.now)
                || !cx.listens_to(id);
            let mut cost = round_trip + peer.queue;
            if peer.share < SLOW {
                // The jitter keeps owners from all turning to the same slow peer at once.
                cost += RELUCTANCE
                    .mul_f64(peer.unanswered.len() as f64 + cx.rng.random_range(0.5..1.5));
            }
            ranked.push((behind, cost, id));
        }
        ranked.sort_unstable();
        ranked.into_iter().map(|(behind, _, id)| (behind, id)).collect()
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

    /// An offer arrived when the peer's clock showed `clock`.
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

        peer.queue = (peer.queue * 3 + queue) / 4;
        if queue > QUEUE {
            peer.cut_share(cx.now, departure.at, queue);
        }
        Some((departure, delay))
    }
}
