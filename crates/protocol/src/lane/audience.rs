//! Whom to offer a batch to, and in which order (rules D2 and D3).
//!
//! A batch needs only a quorum. So a peer whose chunks stand in a queue gets a smaller share of the
//! batches, until the queue is gone. If a quorum needs some such peers, each owner takes them in turn,
//! by their shares, and so every one of them sees only a few of the batches.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
use tidelog_core::{BatchId, ValidatorId, ValidatorSet};

use super::uplink::{Departure, Passage};
use crate::context::Context;

/// Above this queue a peer's share falls, and below half of it the share rises. It is well above
/// what retrieval causes, so that retrieval gives way first.
const QUEUE: Duration = Duration::from_millis(130);
/// A peer is behind when an offer is this much later than its round trip.
const OVERDUE: Duration = Duration::from_millis(500);
/// An offer that is unanswered for this long is taken as lost.
const LOST: Duration = Duration::from_secs(5);
const LEAST_SHARE: f32 = 0.02;
/// A peer that the last batch needed is taken again, unless another is this much nearer.
const LOYALTY: Duration = Duration::from_millis(40);

pub(super) struct Audience {
    peers: Vec<Peer>,
    /// The delays of the latest offers. The low ones show this validator's own queue.
    delays: VecDeque<Duration>,
    last_needed: ValidatorSet,
}

#[derive(Clone)]
struct Peer {
    unanswered: VecDeque<(BatchId, Departure)>,
    /// The fraction of batches that it is offered when a quorum does not need it.
    share: f32,
    /// Earns `share` with each batch, and pays one for each that it is offered.
    credit: f32,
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
    /// Whether the quorum needs peers that cannot take every batch.
    pub strained: bool,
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
        let peer =
            Peer { unanswered: VecDeque::new(), share: 1.0, credit: 0.0, cut_at: Duration::ZERO };
        Self {
            peers: vec![peer; cx.thresholds.n],
            delays: VecDeque::new(),
            last_needed: ValidatorSet::default(),
        }
    }

    pub fn plan(&mut self, cx: &mut Context) -> Plan {
        let (mut calm, mut slow, mut behind) = (Vec::new(), Vec::new(), Vec::new());
        for (id, peer) in cx.thresholds.validators().zip(&mut self.peers).filter(|it| it.0 != cx.me)
        {
            peer.unanswered.retain(|(_, departure)| cx.now < departure.at + LOST);
            let due = cx.links.round_trip(id) + OVERDUE;
            if let Some(&(_, oldest)) = peer.unanswered.front().filter(|it| cx.now > it.1.at + due)
            {
                peer.cut_share(cx.now, oldest.at);
                behind.push(id);
            } else if !cx.links.answers(id, cx.now) || !cx.listens_to(id) {
                behind.push(id);
            } else {
                peer.share = (peer.share + 0.01).min(1.0);
                // The jitter keeps owners from all turning to the same slow peer at once.
                peer.credit = (peer.credit + peer.share * cx.rng.random_range(0.5..1.5)).min(2.0);
                if peer.share == 1.0 { calm.push(id) } else { slow.push(id) }
            }
        }
        let loyalty = |id| if self.last_needed.contains(id) { Duration::ZERO } else { LOYALTY };
        calm.sort_by_key(|id| cx.links.round_trip(*id) + loyalty(*id));
        slow.sort_by(|a, b| self.peers[b.index()].credit.total_cmp(&self.peers[a.index()].credit));

        let (least, spare) = (cx.thresholds.q - 1, 1 + cx.thresholds.n / 32);
        let strained = calm.len() < least;
        let healthy = if strained { calm.len() + slow.len() } else { calm.len() };
        let mut ranked: VecDeque<_> = calm.into_iter().chain(slow).collect();
        let willing = ranked.len();
        ranked.extend(&behind);
        let count = (least + spare).min(healthy).max(least);
        let mut needed: Vec<_> = ranked.drain(..count).collect();
        // The farthest go first, so that all the votes come in together.
        needed.sort_by_key(|id| std::cmp::Reverse(cx.links.round_trip(*id)));
        let has_turn = |(place, id): &(usize, ValidatorId)| {
            let peer = &self.peers[id.index()];
            count + place < willing && (peer.share == 1.0 || peer.credit >= 1.0)
        };
        let (extra, reserve): (Vec<_>, Vec<_>) = ranked.into_iter().enumerate().partition(has_turn);
        let ids = |places: Vec<(usize, ValidatorId)>| places.into_iter().map(|it| it.1).collect();
        self.last_needed = needed.iter().copied().collect();
        Plan { needed: needed.into(), extra: ids(extra), reserve: ids(reserve), strained }
    }

    pub fn on_offered(&mut self, to: ValidatorId, id: BatchId, departure: Departure) {
        let peer = &mut self.peers[to.index()];
        peer.credit = (peer.credit - 1.0).max(-2.0);
        peer.unanswered.push_back((id, departure));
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
        match delay.saturating_sub(own_queue) {
            queue if queue > QUEUE => peer.cut_share(cx.now, departure.at),
            queue if queue < QUEUE / 2 => peer.share = (peer.share + 0.04).min(1.0),
            _ => {}
        }
        was_calm.then_some((departure, delay))
    }
}
