//! Whom to offer a batch to, and in which order (rules D2 and D3).
//!
//! The quorum is made of the nearest peers that do not owe a late vote. That is measured here, so a
//! liar cannot look near without voting. A peer whose vote is overdue gets one offer now and then,
//! beside a quorum of others, until it votes again.
//!
//! A peer whose downlink is too thin for every chunk of the log is left out of enough batches. If a
//! quorum must hold some of those, each batch draws them at random, so that they share the load. All
//! that a peer can do by its word on its downlink is to be asked less.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{BatchId, FullBlock, Header, ValidatorId, chunk_size};

use super::links::Links;
use super::parameters::ordering::offers::*;
use crate::env::Env;

pub(super) struct PeerSelection {
    rng: ChaCha8Rng,
    peers: Vec<Peer>,
    /// In bytes a second: one validator's offers of the whole log, as of `counted_at`.
    offer_rate: f64,
    counted_at: Duration,
}

#[derive(Clone, Default)]
struct Peer {
    /// The offers that it has not voted on, each with when it left: the oldest, and the newest few.
    unanswered: VecDeque<(BatchId, Duration)>,
    /// In bytes a second, by its own word.
    downlink: Option<f64>,
}

/// The peers, in the order in which one batch is offered to them.
#[derive(Default)]
pub(super) struct Plan {
    /// Enough for a quorum, and a few more if their links have room.
    pub needed: VecDeque<ValidatorId>,
    /// Those that get their chunk if the uplink has time for it.
    pub optional: VecDeque<ValidatorId>,
    /// Those that get it only if the votes do not come.
    pub reserve: VecDeque<ValidatorId>,
    /// How long the votes of a quorum are taking at present.
    pub votes_take: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fitness {
    HasRoom,
    /// Its votes are late, but no later than a quorum's.
    Late,
    Thin,
    OnTrial,
    Overdue,
}

/// What one offer of a batch takes on the wire.
pub(super) fn offer_bytes(env: &Env, header: &Header) -> usize {
    chunk_size(env.thresholds, header.length) + OVERHEAD_BYTES
}

impl PeerSelection {
    pub fn new(env: &Env, rng: ChaCha8Rng) -> Self {
        let peers = vec![Peer::default(); env.thresholds.n];
        Self { rng, peers, offer_rate: 0.0, counted_at: env.now }
    }

    pub fn on_downlinks(&mut self, downlinks: &[Option<f64>]) {
        self.peers.iter_mut().zip(downlinks).for_each(|(peer, it)| peer.downlink = *it);
    }

    pub fn on_block(&mut self, env: &Env, block: &FullBlock) {
        let bytes: usize = block.headers.iter().map(|it| offer_bytes(env, it)).sum();
        let passed = env.now - std::mem::replace(&mut self.counted_at, env.now);
        self.offer_rate *= (-passed.div_duration_f64(MEMORY)).exp();
        self.offer_rate += bytes as f64 / MEMORY.as_secs_f64();
    }

    pub fn plan(&mut self, env: &Env, links: &Links) -> Plan {
        let (ranked, votes_take) = self.rank(env, links);
        let mut plan = Plan { votes_take, ..Plan::default() };
        let spare = env.thresholds.n / 32;
        for (place, (fitness, id)) in ranked.into_iter().enumerate() {
            let queue = match fitness {
                _ if place + 1 < env.thresholds.q => &mut plan.needed,
                Fitness::HasRoom if place < env.thresholds.q + spare => &mut plan.needed,
                Fitness::HasRoom | Fitness::OnTrial => &mut plan.optional,
                Fitness::Late | Fitness::Thin | Fitness::Overdue => &mut plan.reserve,
            };
            queue.push_back(id);
        }
        // The farthest go first, so that all the votes come in together.
        plan.needed.make_contiguous().sort_by_key(|id| std::cmp::Reverse(links.round_trip(*id)));
        plan
    }

    /// The peers, best first, and how long the quickest quorum of them takes to vote.
    fn rank(&mut self, env: &Env, links: &Links) -> (Vec<(Fitness, ValidatorId)>, Duration) {
        let age = |offer: Option<&(BatchId, Duration)>| offer.map(|(_, at)| env.now - *at);
        let peers = env.thresholds.validators().zip(&self.peers).filter(|it| it.0 != env.me);
        let wait = |id, peer: &Peer| age(peer.unanswered.front()).max(Some(links.round_trip(id)));
        let mut waits: Vec<_> =
            peers.map(|(id, peer)| (wait(id, peer).unwrap_or_default(), id)).collect();
        // What delays nearly a quorum may be on this side, and is no reason to prefer a thin peer.
        let common = waits.select_nth_unstable(env.thresholds.q - 2).1.0;

        let mut ranked = Vec::new();
        for (wait, id) in waits {
            let peer = &self.peers[id.index()];
            let room = peer.downlink.map_or(1.0, |it| it * OFFERS_SHARE / self.offer_rate);
            let lot = self.rng.random::<f64>() / room.powi(2);
            let is_absent = !links.answers(id, env.now) || !env.listens_to(id);
            let (fitness, key) = match wait > common + OVERDUE {
                _ if is_absent => (Fitness::Overdue, f64::INFINITY),
                true if age(peer.unanswered.back()) < Some(OFFER_AGAIN) => {
                    (Fitness::Overdue, wait.as_secs_f64())
                }
                true => (Fitness::OnTrial, wait.as_secs_f64()),
                false if lot > 1.0 => (Fitness::Thin, lot),
                false if wait > OVERDUE => (Fitness::Late, wait.as_secs_f64()),
                false => (Fitness::HasRoom, wait.as_secs_f64()),
            };
            ranked.push((fitness, key, id));
        }
        ranked.sort_unstable_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
        (ranked.into_iter().map(|(fitness, _, id)| (fitness, id)).collect(), common)
    }

    /// How long an offer of so many `bytes` may take to cross the peer's downlink.
    pub fn crossing(&self, peer: ValidatorId, bytes: usize) -> Duration {
        let seconds = |downlink| bytes as f64 / (OFFERS_SHARE * downlink);
        let seconds = self.peers[peer.index()].downlink.map_or(0.0, seconds);
        Duration::from_secs_f64(seconds.min(OFFER_AGAIN.as_secs_f64()))
    }

    pub fn on_offered(&mut self, env: &Env, to: ValidatorId, id: BatchId) {
        let unanswered = &mut self.peers[to.index()].unanswered;
        if unanswered.len() > env.own_quota().unordered_batches() {
            unanswered.remove(1);
        }
        unanswered.push_back((id, env.now));
    }

    /// Whether an offer of `id` may still be on its way to the peer.
    pub fn is_in_transit(&self, env: &Env, to: ValidatorId, id: BatchId) -> bool {
        self.peers[to.index()].unanswered.iter().any(|(it, at)| *it == id && env.now < *at + MEMORY)
    }

    /// Returns the batches whose offers may have been lost with the old connection.
    pub fn on_connected(&mut self, peer: ValidatorId) -> Vec<BatchId> {
        self.peers[peer.index()].unanswered.drain(..).map(|(id, _)| id).collect()
    }

    /// Offers travel in order, so a vote also answers for the earlier ones.
    pub fn on_vote(&mut self, from: ValidatorId, id: BatchId) {
        let unanswered = &mut self.peers[from.index()].unanswered;
        if let Some(place) = unanswered.iter().position(|it| it.0 == id) {
            unanswered.drain(..=place);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use tidelog_core::{Generation, Height, Rules, Thresholds};

    use super::*;

    const BATCH: BatchId = BatchId { generation: Generation(1), height: Height(2) };

    /// Validator 0 of ten, whose last three peers are on thin links.
    fn owner() -> (Env, Links, PeerSelection) {
        let env =
            Env::new(ValidatorId(0), Thresholds::of(10), Rules::for_size(10), Duration::ZERO, 0);
        let rng = || ChaCha8Rng::seed_from_u64(0);
        let (links, mut peers) = (Links::new(&env, rng()), PeerSelection::new(&env, rng()));
        peers.offer_rate = 1e6;
        peers.on_downlinks(&[vec![Some(1e9); 7], vec![Some(1.0); 3]].concat());
        (env, links, peers)
    }

    #[test]
    fn an_owner_whose_votes_are_all_late_does_not_turn_to_thin_peers() {
        let (mut env, links, mut peers) = owner();
        (1..7).for_each(|peer| peers.on_offered(&env, ValidatorId(peer), BATCH));
        env.now += 2 * OVERDUE;
        assert!(peers.plan(&env, &links).needed.iter().all(|peer| peer.0 < 7));
    }

    #[test]
    fn a_peer_that_never_votes_is_tried_again_but_not_counted_on() {
        let ((mut env, links, mut peers), mute) = (owner(), ValidatorId(1));
        peers.on_offered(&env, mute, BATCH);
        env.now += 2 * OVERDUE;
        assert!(peers.plan(&env, &links).reserve.contains(&mute));
        env.now += 100 * MEMORY;
        let Plan { needed, optional, .. } = peers.plan(&env, &links);
        assert!(optional.contains(&mute) && needed.len() + 1 == env.thresholds.q, "{needed:?}");
    }
}
