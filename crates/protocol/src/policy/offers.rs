//! The schedule of the own batches' offers (rules L2 and D1 to D3).
//!
//! Each batch goes first to the peers that its quorum needs, and then, as the uplink has time, to all
//! others that have room for it. So no single vote is waited for, and every voter can vouch for the
//! batch without its certificate. What is unsent when the certificate is made stays unsent. While the
//! votes do not come, it is offered to more peers, and in the end to everybody, again and again.

use std::collections::VecDeque;
use std::time::Duration;

use rand_chacha::ChaCha8Rng;
use tidelog_core::{BatchId, Header, ValidatorId, ValidatorSet};

use super::links::Links;
use super::parameters::ordering::batching::BATCH_TIME;
use super::parameters::ordering::offers::*;
use super::peer_selection::{PeerSelection, Plan, offer_bytes};
use crate::backoff::Backoff;
use crate::env::Env;
use crate::rate_limiter::RateLimiter;

/// What the policy may know of the votes on the own batches.
pub(crate) trait Votes {
    /// Whether the batch is still being dispersed. Its certificate may be spoilt until it is
    /// ordered.
    fn is_unordered(&self, id: BatchId) -> bool;

    /// How many votes it has, if it needs more.
    fn count(&self, id: BatchId) -> Option<usize>;

    fn has_vote(&self, id: BatchId, voter: ValidatorId) -> bool;
}

/// What to do next for one of the own batches.
pub(crate) enum Dispersal {
    /// Send this peer its chunk.
    Offer(BatchId, ValidatorId),
    /// Ask those that have their chunk for every vote of theirs that is missing.
    AskAgain(BatchId),
}

pub(super) struct Offers {
    /// Lowest first. The lane's quota bounds them.
    batches: VecDeque<Schedule>,
    pub peers: PeerSelection,
    /// Offers leave at the rate of the uplink, or the own votes would queue behind them (rule D1).
    pub uplink: RateLimiter,
}

struct Schedule {
    id: BatchId,
    offer_bytes: usize,
    plan: Plan,
    offered: ValidatorSet,
    /// The peers whose offer has been repeated for a new connection, and for a second. The offer and the
    /// vote take different connections, and either may be the last to come back.
    reconnected: [ValidatorSet; 2],
    hedges: u32,
    /// When the votes of the needed peers that have their offer should all be in.
    due: Duration,
    again: Backoff,
}

/// The batches that need votes, each with how many it has.
fn uncertified<'a>(
    batches: &'a mut VecDeque<Schedule>,
    votes: &impl Votes,
) -> impl Iterator<Item = (&'a mut Schedule, usize)> {
    batches.iter_mut().filter_map(|batch| votes.count(batch.id).map(|count| (batch, count)))
}

impl Offers {
    pub fn new(env: &Env, rng: ChaCha8Rng) -> Self {
        Self {
            batches: VecDeque::new(),
            peers: PeerSelection::new(env, rng),
            uplink: RateLimiter::new(FIRST_RATE, BURST),
        }
    }

    /// Whether another batch could leave at once.
    pub fn has_room(&self, votes: &impl Votes) -> bool {
        let uncertified = || self.batches.iter().filter(|it| votes.count(it.id).is_some());
        uncertified().count() < MOST_IN_FLIGHT && uncertified().all(|it| it.plan.needed.is_empty())
    }

    pub fn on_launched(&mut self, env: &Env, links: &Links, header: &Header) {
        let (mut plan, offer_bytes) = (self.peers.plan(env, links), offer_bytes(env, header));
        // An uplink that is slow for this batch has no time for offers that nobody needs.
        if offer_bytes * env.thresholds.n > self.uplink.amount_in(BATCH_TIME) {
            plan.optional.append(&mut plan.reserve);
            plan.reserve = std::mem::take(&mut plan.optional);
        }
        self.batches.push_back(Schedule {
            id: header.id(),
            offer_bytes,
            plan,
            offered: [env.me].into_iter().collect(),
            reconnected: Default::default(),
            hedges: 0,
            due: env.now,
            again: Backoff::new(env.now, OFFER_AGAIN),
        });
    }

    pub fn next(&mut self, env: &Env, links: &Links, votes: &impl Votes) -> Option<Dispersal> {
        self.batches.retain(|batch| votes.is_unordered(batch.id));
        for (batch, count) in uncertified(&mut self.batches, votes) {
            if batch.plan.needed.is_empty() && batch.hedge(env, count) {
                // A peer with no vote may lack its chunk, unless that is still on its way.
                let lacks = |peer: &ValidatorId| {
                    *peer != env.me
                        && !votes.has_vote(batch.id, *peer)
                        && !self.peers.is_in_transit(env, *peer, batch.id)
                };
                batch.plan.needed.extend(env.thresholds.validators().filter(lacks));
                return Some(Dispersal::AskAgain(batch.id));
            }
        }
        [true, false].into_iter().find_map(|is_needed| self.offer(env, links, votes, is_needed))
    }

    /// The next offer that a quorum needs, or that it does not, if the uplink has room.
    fn offer(
        &mut self,
        env: &Env,
        links: &Links,
        votes: &impl Votes,
        is_needed: bool,
    ) -> Option<Dispersal> {
        let (batch, to) = uncertified(&mut self.batches, votes).find_map(|(batch, _)| {
            let queue = if is_needed { &mut batch.plan.needed } else { &mut batch.plan.optional };
            queue.pop_front_if(|_| env.reached(self.uplink.ready_at())).map(|to| (batch, to))
        })?;
        batch.offered.insert(to);
        self.uplink.spend(env.now, batch.offer_bytes);
        self.peers.on_offered(env, to, batch.id);
        if is_needed {
            // A peer can make its own round trip as long as it likes, but not the quorum's.
            // Nor is an outage, however long, a reason to wait as long again.
            let common = batch.plan.votes_take.min(MEMORY);
            let expected = links.round_trip(to).clamp(common, common + OVERDUE)
                + self.peers.crossing(to, batch.offer_bytes);
            batch.due = batch.due.max(env.now + expected + HEDGE_AFTER);
        }
        Some(Dispersal::Offer(batch.id, to))
    }

    pub fn offered(&self, id: BatchId) -> ValidatorSet {
        let batch = self.batches.iter().find(|batch| batch.id == id);
        batch.map(|batch| batch.offered.clone()).unwrap_or_default()
    }

    /// Votes may have stopped counting, so there is no use in waiting before asking again.
    pub fn on_fence(&mut self, env: &Env) {
        self.batches.iter_mut().for_each(|it| it.again = Backoff::at_once(env.now, OFFER_AGAIN));
    }

    /// The offers to `peer` that were under way may be lost.
    pub fn on_connected(&mut self, peer: ValidatorId) {
        let lost = self.peers.on_connected(peer);
        for batch in self.batches.iter_mut().filter(|batch| lost.contains(&batch.id)) {
            // No more often, or a peer could delay the offers to others for ever by reconnecting.
            if batch.reconnected.iter_mut().any(|it| it.insert(peer)) {
                batch.offered.remove(peer);
                batch.plan.needed.push_back(peer);
            }
        }
    }
}

impl Schedule {
    /// When the `votes` are late, plans offers to as many new peers as votes are missing, and to
    /// twice as many each further time: too many at once would add to the queues that made them
    /// late. When no new peers are left, says whether it is time to ask everybody again.
    fn hedge(&mut self, env: &Env, votes: usize) -> bool {
        let Plan { needed, optional, reserve, .. } = &mut self.plan;
        if optional.is_empty() && reserve.is_empty() {
            return self.again.due(env);
        }
        // With hardly any votes in, the trouble is on this side, and more offers would add to it.
        let wait = if votes > env.thresholds.f { Duration::ZERO } else { OFFER_AGAIN };
        if env.reached(self.due + wait) {
            let missing = env.thresholds.q.saturating_sub(votes).max(1);
            let others =
                std::iter::from_fn(|| optional.pop_front().or_else(|| reserve.pop_front()));
            needed.extend(others.take(missing << self.hedges.min(10)));
            self.hedges += 1;
        }
        false
    }
}
