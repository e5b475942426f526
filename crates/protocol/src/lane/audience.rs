//! Whom to offer a batch to, and in which order (rules D2 and D3).
//!
//! A batch needs only a quorum. The peers that answer soonest are its *core*, and get every batch.
//! Any other peer gets a share of the batches, which falls while its chunks stand in a queue.
//!
//! If the core must hold some slow peers, an owner keeps to the same ones, so that its batches can
//! follow each other without waiting for certificates. It leaves one whose queue grows, after a
//! random while and for a random other. So the owners spread out over the slow peers.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
use tidelog_core::{BatchId, ValidatorId, ValidatorSet};

use super::uplink::{Departure, Passage};
use crate::context::Context;

/// Above this queue a peer's share falls, and below half of it the share rises. It is above
/// what retrieval causes, so that retrieval gives way first.
const QUEUE: Duration = Duration::from_millis(90);
/// A peer is behind when an offer is this much later than its round trip.
const OVERDUE: Duration = Duration::from_millis(500);
/// An offer that is unanswered for this long is taken as lost.
const LOST: Duration = Duration::from_secs(5);
const LEAST_SHARE: f32 = 0.02;
/// A peer of the core is taken again unless another is this much better, at least and at most.
const LOYALTY_MS: std::ops::Range<u64> = 40..400;
/// A peer with no share counts as this much farther away.
const RELUCTANCE: Duration = Duration::from_millis(400);

pub(super) struct Audience {
    peers: Vec<Peer>,
    /// The delays of the latest offers. The low ones show this validator's own queue.
    delays: VecDeque<Duration>,
    /// The cores of the last two batches, the later first.
    cores: [ValidatorSet; 2],
}

#[derive(Clone)]
struct Peer {
    unanswered: VecDeque<(BatchId, Departure)>,
    /// The fraction of batches that it is offered outside the core.
    share: f32,
    /// How long its last offers stood in queues beyond this validator's own.
    queue: Duration,
    cut_at: Duration,
}

/// The peers, in the order in which one batch is offered to them.
#[derive(Default)]
pub(super) struct Plan {
    /// Enough for a quorum, and a few more.
    pub needed: VecDeque<ValidatorId>,
    /// Those that get their chunk if the uplink has time for it.
    pub extra: VecDeque<ValidatorId>,
    /// Those that get it only if the votes do not come.
    pub reserve: VecDeque<ValidatorId>,
}

impl Peer {
    fn cut_share(&mut self, now: Duration, offered_at: Duration) {
        if offered_at >= self.cut_at {
            self.share = (self.share * 0.6).max(LEAST_SHARE);
            self.cut_at = now;
        }
    }
}

impl Audience {
    pub fn new(cx: &Context) -> Self {
        let peer = Peer {
            unanswered: VecDeque::new(),
            share: 1.0,
            queue: Duration::ZERO,
            cut_at: Duration::ZERO,
        };
        Self {
            peers: vec![peer; cx.thresholds.n],
            delays: VecDeque::new(),
            cores: Default::default(),
        }
    }

    pub fn plan(&mut self, cx: &mut Context) -> Plan {
        let me = cx.me;
        let peers = cx.thresholds.validators().filter(|id| *id != me);
        let mut ranked: Vec<_> = peers.map(|id| (self.rank(cx, id), id)).collect();
        ranked.sort_unstable();
        let (least, spare) = (cx.thresholds.q - 1, 1 + cx.thresholds.n / 32);
        let mut plan = Plan::default();
        for (place, &((behind, _), id)) in ranked.iter().enumerate() {
            let share = self.peers[id.index()].share;
            // A newcomer can vote only once the batches in flight are certified, and until then
            // the peer that it replaces stays.
            let leaving = self.cores.iter().any(|core| core.contains(id));
            let queue = if place < least
                || (!behind && (leaving || (place < least + spare && share == 1.0)))
            {
                &mut plan.needed
            } else if !behind && cx.rng.random_bool(share.into()) {
                &mut plan.extra
            } else {
                &mut plan.reserve
            };
            queue.push_back(id);
        }
        self.cores =
            [ranked[..least].iter().map(|it| it.1).collect(), std::mem::take(&mut self.cores[0])];
        // The farthest go first, so that all the votes come in together.
        plan.needed.make_contiguous().sort_by_key(|id| std::cmp::Reverse(cx.links.round_trip(*id)));
        plan
    }

    /// Whether the peer is behind, and otherwise how dear its vote is. Lower is better.
    fn rank(&mut self, cx: &mut Context, id: ValidatorId) -> (bool, Duration) {
        let (peer, round_trip) = (&mut self.peers[id.index()], cx.links.round_trip(id));
        peer.unanswered.retain(|(_, departure)| cx.now < departure.at + LOST);
        let overdue = peer
            .unanswered
            .front()
            .map(|it| it.1.at)
            .filter(|at| cx.now > *at + round_trip + OVERDUE);
        match overdue {
            Some(offered_at) => peer.cut_share(cx.now, offered_at),
            None => peer.share = (peer.share + 0.005).min(1.0),
        }
        let loyalty = if self.cores[0].contains(id) { 0 } else { cx.rng.random_range(LOYALTY_MS) };
        let behind = overdue.is_some() || !cx.links.answers(id, cx.now) || !cx.listens_to(id);
        (behind, round_trip + RELUCTANCE.mul_f32(1.0 - peer.share) + Duration::from_millis(loyalty))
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
        let own_queue = *latest.select_nth_unstable(self.delays.len() / 4).1;
        let was_calm = peer.share == 1.0;
        let queue = delay.saturating_sub(own_queue);
        peer.queue = (peer.queue + queue) / 2;
        match queue {
            queue if queue > QUEUE => peer.cut_share(cx.now, departure.at),
            queue if queue < QUEUE / 2 => peer.share = (peer.share + 0.02).min(1.0),
            _ => {}
        }
        was_calm.then_some((departure, delay))
    }
}
