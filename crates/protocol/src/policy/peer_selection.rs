//! Whom to offer a batch to, and in which order (rules D2 and D3).
//!
//! A batch needs only a quorum, and takes the peers whose votes have been coming soonest. That is
//! measured here, so a liar cannot look near without voting. The others get their chunk too if the
//! uplink has time, since the leader's voters need it for an early tip (rule V5). That also covers
//! a late vote, and spreads the downloads.
//!
//! A peer whose downlink is too thin for every chunk of the log is left out of enough batches. If a
//! quorum must hold some of those, each batch draws them at random, so that they share the load. All
//! that a peer can do by its word on its downlink is to be asked less. A few more of them than a
//! quorum needs get their chunk too, or each certificate would wait for the slowest of all the others.
//!
//! A peer whose votes were overdue is not counted on until it has voted again. When its delay has
//! been forgotten it is tried with one offer, beside a quorum of others and not in place of one.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
use tidelog_core::{BatchId, FullBlock, ValidatorId, ValidatorSet, chunk_size};

use super::links::Links;
use super::parameters::ordering::overload::EASY_QUEUE;
use super::parameters::ordering::peer_selection::*;
use crate::env::Env;

pub(super) struct PeerSelection {
    peers: Vec<Peer>,
    /// In bytes a second: the chunks of the whole log, as of `counted_at`.
    chunk_rate: f64,
    counted_at: Duration,
    planned_at: Duration,
    /// How long offers wait at the voters that a quorum needs, and when that was measured.
    queued: (Duration, Duration),
}

#[derive(Clone, Default)]
struct Peer {
    /// The offers that it has not voted on, each with when it left.
    unanswered: VecDeque<(BatchId, Duration)>,
    /// How much longer than a round trip its votes have been taking.
    delay: Duration,
    /// It has been overdue since its last vote.
    is_suspect: bool,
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
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fitness {
    HasRoom,
    /// It has room, and its votes are late, but no later than a quorum's.
    Late,
    /// It has no room for all chunks, but can take this one as a spare voter.
    Thin,
    TooThin,
    OnTrial,
    Overdue,
}

impl PeerSelection {
    pub fn new(env: &Env) -> Self {
        let peers = vec![Peer::default(); env.thresholds.n];
        Self {
            peers,
            chunk_rate: 0.0,
            counted_at: env.now,
            planned_at: env.now,
            queued: Default::default(),
        }
    }

    pub fn on_downlinks(&mut self, downlinks: &[Option<f64>]) {
        self.peers.iter_mut().zip(downlinks).for_each(|(peer, it)| peer.downlink = *it);
    }

    pub fn on_block(&mut self, env: &Env, block: &FullBlock) {
        let chunks = block.headers.iter().map(|it| chunk_size(env.thresholds, it.length));
        let added = chunks.sum::<usize>() as f64 / MEMORY.as_secs_f64();
        (self.chunk_rate, self.counted_at) = (self.chunk_rate(env.now) + added, env.now);
    }

    /// The bytes a second that one chunk of every batch has lately come to.
    pub fn chunk_rate(&self, now: Duration) -> f64 {
        self.chunk_rate * (-(now - self.counted_at).div_duration_f64(MEMORY)).exp()
    }

    /// The `shunned` peer comes after all others that are as fit.
    pub fn plan(&mut self, env: &mut Env, links: &Links, shunned: Option<ValidatorId>) -> Plan {
        let (least, spare) = (env.thresholds.q - 1, 1 + env.thresholds.n / 32);
        let mut plan = Plan::default();
        let mut ranked = self.rank(env, links);
        ranked.sort_by_key(|(fitness, id)| (*fitness, Some(*id) == shunned));
        for (place, (fitness, id)) in ranked.into_iter().enumerate() {
            let queue = match fitness {
                _ if place < least => &mut plan.needed,
                Fitness::OnTrial => &mut plan.needed,
                Fitness::HasRoom if place < least + spare => &mut plan.needed,
                Fitness::HasRoom => &mut plan.optional,
                Fitness::Thin if place < least + env.thresholds.n / THIN_SPARES => {
                    &mut plan.optional
                }
                _ => &mut plan.reserve,
            };
            queue.push_back(id);
        }
        // The farthest go first, so that all the votes come in together.
        plan.needed.make_contiguous().sort_by_key(|id| std::cmp::Reverse(links.round_trip(*id)));
        plan
    }

    /// How many times the chunks of the whole log fit in their share of a peer's downlink.
    fn room(&self, peer: ValidatorId) -> f64 {
        self.peers[peer.index()].downlink.map_or(1.0, |it| it * CHUNKS_SHARE / self.chunk_rate)
    }

    /// Whether q validators have room for every chunk of the log, and so are offered them all.
    pub fn has_quorum_with_room(&self, env: &Env) -> bool {
        let roomy = env.thresholds.validators().filter(|id| self.room(*id) >= 1.0);
        roomy.count() >= env.thresholds.q
    }

    /// How many times too much work the voters have, going by how long offers wait for them.
    pub fn strain(&self, env: &Env) -> f64 {
        // A full link delays offers too, but fewer and larger ones would not help that.
        if !env.is_overloaded() {
            return 1.0;
        }
        let (wait, at) = self.queued;
        let kept = (-(env.now - at).div_duration_f64(MEMORY)).exp();
        (wait.div_duration_f64(EASY_QUEUE) * kept).max(1.0)
    }

    /// How much longer than a round trip the votes of each peer take.
    pub fn measure_queues(&mut self, env: &Env, links: &Links) -> Vec<(Duration, ValidatorId)> {
        let passed = env.now - std::mem::replace(&mut self.planned_at, env.now);
        let (me, mut delays) = (env.me, Vec::new());
        let kept = (-passed.div_duration_f64(MEMORY)).exp();
        for (id, peer) in env.thresholds.validators().zip(&mut self.peers).filter(|it| it.0 != me) {
            // An offer that is given up counts as a very late vote.
            while peer.unanswered.pop_front_if(|(_, at)| env.now >= *at + LOST).is_some() {
                peer.delay = LOST;
            }
            peer.delay = peer.delay.mul_f64(kept);
            let waited = peer.unanswered.front().map_or(Duration::ZERO, |(_, at)| env.now - *at);
            delays.push((peer.delay.max(waited.saturating_sub(links.round_trip(id))), id));
        }
        self.queued = (delays.select_nth_unstable(env.thresholds.q - 2).1.0, env.now);
        delays
    }

    /// The peers, best first.
    fn rank(&mut self, env: &mut Env, links: &Links) -> Vec<(Fitness, ValidatorId)> {
        let (delays, mut ranked) = (self.measure_queues(env, links), Vec::new());
        // What delays nearly a quorum may be on this side, and is no reason to prefer a thin peer.
        let (common, _) = self.queued;
        for (delay, id) in delays {
            let expected = links.round_trip(id) + delay;
            let (draw, room) = (env.rng.random::<f64>(), self.room(id));
            let lot = draw / room.powi(2);
            let is_overdue = delay > common + OVERDUE;
            let is_absent = !links.is_present(env, id) || !env.listens_to(id);
            let peer = &mut self.peers[id.index()];
            peer.is_suspect |= is_overdue;
            let fitness = match () {
                _ if is_overdue || is_absent => Fitness::Overdue,
                _ if peer.is_suspect && peer.unanswered.is_empty() => Fitness::OnTrial,
                _ if peer.is_suspect => Fitness::Overdue,
                _ if draw > room * SPARE_ROOM => Fitness::TooThin,
                _ if lot > 1.0 => Fitness::Thin,
                _ if delay > OVERDUE => Fitness::Late,
                _ => Fitness::HasRoom,
            };
            let is_thin = matches!(fitness, Fitness::Thin | Fitness::TooThin);
            let key = if is_thin { lot } else { expected.as_secs_f64() };
            ranked.push((fitness, key, id));
        }
        ranked.sort_unstable_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
        ranked.into_iter().map(|(fitness, _, id)| (fitness, id)).collect()
    }

    /// How long the peer's vote may take before it is late. A peer can make its own round trip as
    /// long as it likes, but not the quorum's.
    pub fn expected_delay(&self, links: &Links, peer: ValidatorId) -> Duration {
        let expected = links.round_trip(peer) + self.peers[peer.index()].delay.min(OVERDUE);
        expected.min(links.quorum_round_trip() + OVERDUE)
    }

    pub fn on_offered(&mut self, now: Duration, to: ValidatorId, id: BatchId) {
        self.peers[to.index()].unanswered.push_back((id, now));
    }

    /// Whether an offer of `id` may still be on its way to the peer.
    pub fn is_in_transit(&self, now: Duration, to: ValidatorId, id: BatchId) -> bool {
        self.peers[to.index()].unanswered.iter().any(|(it, at)| *it == id && now < *at + LOST)
    }

    /// Whether the peer's vote on some offer is long overdue.
    pub fn is_behind(&self, now: Duration, peer: ValidatorId) -> bool {
        self.peers[peer.index()].unanswered.front().is_some_and(|(_, at)| now >= *at + OVERDUE)
    }

    /// These seats have new keys, and so no connections yet. Until they vote, no quorum counts on them.
    pub fn doubt(&mut self, seats: &ValidatorSet) {
        for (seat, peer) in (0..).map(ValidatorId).zip(&mut self.peers) {
            peer.is_suspect |= seats.contains(seat);
        }
    }

    pub fn on_connected(&mut self, peer: ValidatorId) {
        self.peers[peer.index()].unanswered.clear();
    }

    /// Offers travel in order, so a vote also answers for the earlier ones.
    pub fn on_vote(&mut self, env: &Env, links: &Links, from: ValidatorId, id: BatchId) {
        let peer = &mut self.peers[from.index()];
        let Some(place) = peer.unanswered.iter().position(|it| it.0 == id) else { return };
        let took = env.now - peer.unanswered[0].1;
        peer.unanswered.drain(..=place);
        peer.is_suspect = false;
        peer.delay = (peer.delay * 3 + took.saturating_sub(links.round_trip(from))) / 4;
    }
}

#[cfg(test)]
mod tests {
    use tidelog_core::{Generation, Height, Rules, Thresholds};

    use super::*;

    const BATCH: BatchId = BatchId { generation: Generation(1), height: Height(2) };

    /// Validator 0 of ten, whose last three peers are on thin links.
    fn owner() -> (Env, Links, PeerSelection) {
        let env =
            Env::new(ValidatorId(0), Thresholds::of(10), Rules::for_size(10), Duration::ZERO, 0);
        let (links, mut peers) = (Links::new(&env), PeerSelection::new(&env));
        peers.chunk_rate = 1e6;
        peers.on_downlinks(&[vec![Some(1e9); 7], vec![Some(1.0); 3]].concat());
        (env, links, peers)
    }

    #[test]
    fn every_peer_with_room_for_the_logs_chunks_gets_them_so_that_it_can_vouch_for_early_tips() {
        let (mut env, links, mut peers) = owner();
        peers.on_downlinks(&[Some(4.0 * peers.chunk_rate); 10]);
        let plan = peers.plan(&mut env, &links, None);
        assert_eq!(plan.needed.len() + plan.optional.len(), 9);
    }

    #[test]
    fn a_quorum_that_needs_a_thin_peer_has_spare_ones_within_their_share_of_the_chunks() {
        let rules = Rules::for_size(128);
        let env = &mut Env::new(ValidatorId(127), Thresholds::of(128), rules, Duration::ZERO, 0);
        let (links, mut peers) = (Links::new(env), PeerSelection::new(env));
        peers.chunk_rate = 1.5e6;
        peers.on_downlinks(&[vec![Some(1.25e6); 43], vec![Some(25e6); 85]].concat());
        let mut chunks = [0.0; 128];
        for _ in 0..1000 {
            let Plan { needed, optional, .. } = peers.plan(env, &links, None);
            assert!(needed.len() + optional.len() > env.thresholds.q);
            needed.iter().chain(&optional).for_each(|it| chunks[it.index()] += 1.5e3);
        }
        assert!(chunks[..43].iter().all(|it| (0.2e6..0.5e6).contains(it)), "{chunks:?}");
    }

    #[test]
    fn an_owner_whose_votes_are_all_late_does_not_turn_to_thin_peers() {
        let (mut env, links, mut peers) = owner();
        (1..7).for_each(|peer| peers.on_offered(env.now, ValidatorId(peer), BATCH));
        env.now += 2 * OVERDUE;
        assert!(peers.plan(&mut env, &links, None).needed.iter().all(|peer| peer.0 < 7));
    }

    #[test]
    fn a_peer_that_delays_its_pongs_does_not_put_off_the_offers_to_others() {
        let ((mut env, mut links, peers), liar) = (owner(), ValidatorId(1));
        let (_, nonce, _) = links.ping(&mut env, true, true).unwrap();
        (2..10).for_each(|peer| _ = links.on_pong(&mut env, ValidatorId(peer), nonce));
        env.now += LOST;
        links.on_pong(&mut env, liar, nonce);
        assert_eq!(peers.expected_delay(&links, liar), OVERDUE);
    }

    #[test]
    fn a_peer_that_never_votes_is_tried_again_but_not_counted_on() {
        let ((mut env, links, mut peers), mute) = (owner(), ValidatorId(1));
        peers.on_offered(env.now, mute, BATCH);
        env.now += 2 * OVERDUE;
        assert!(!peers.plan(&mut env, &links, None).needed.contains(&mute));
        env.now += LOST + 4 * MEMORY;
        let needed = peers.plan(&mut env, &links, None).needed;
        assert!(needed.contains(&mute) && needed.len() == env.thresholds.q, "{needed:?}");
    }
}
