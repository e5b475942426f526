//! The schedule of the own batches' offers (rules L2 and D1 to D3).
//!
//! Each batch goes first to the peers that its quorum needs, and then, as the uplink has time, to
//! the others. What is unsent when the certificate is made stays unsent. While the votes do not
//! come, it is offered to more peers, and in the end to everybody, again and again.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use tidelog_core::{BatchId, Header, ValidatorId, ValidatorSet};

use super::bursts::Bursts;
use super::links::Links;
use super::parameters::ordering::batch_limit::OFFER_FRAME_BYTES;
use super::parameters::ordering::offers::*;
use super::peer_selection::{PeerSelection, Plan};
use super::uplink::Uplink;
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

pub(super) struct Offers {
    /// Lowest first. The lane's quota bounds them.
    batches: VecDeque<Schedule>,
    pub peers: PeerSelection,
    /// Offers leave at the rate of the uplink, or the own votes would queue behind them (rule D1).
    pub uplink: Uplink,
    pub bursts: Bursts,
    /// Whether a crowded lane offers to fewer peers.
    spares_uplink: bool,
    /// Who is to lead the newest instance, if its chunk should go last.
    pub leader: Option<ValidatorId>,
    /// How often each peer's new connections may bring it its offers again.
    reconnects: Vec<RateLimiter>,
}

struct Schedule {
    id: BatchId,
    plan: Plan,
    offered: ValidatorSet,
    /// The peers whose offer has been repeated for a new connection.
    reconnected: ValidatorSet,
    /// Those of them that have connected yet again. They wait until no needed offer does.
    repeats: VecDeque<ValidatorId>,
    bytes: usize,
    launched_at: Duration,
    hedges: u32,
    /// When the votes of the needed peers that have their offer should all be in.
    due: Duration,
    again: Backoff,
    /// When it was launched, or last offered again to all that were silent.
    repeated_at: Duration,
}

/// The batches that need votes, each with how many it has.
fn uncertified<'a>(
    batches: &'a mut VecDeque<Schedule>,
    votes: &impl Votes,
) -> impl Iterator<Item = (&'a mut Schedule, usize)> {
    batches.iter_mut().filter_map(|batch| votes.count(batch.id).map(|count| (batch, count)))
}

impl Offers {
    pub fn new(env: &Env, spares_uplink: bool) -> Self {
        Self {
            batches: VecDeque::new(),
            peers: PeerSelection::new(env),
            uplink: Uplink::default(),
            bursts: Bursts::default(),
            spares_uplink,
            leader: None,
            reconnects: vec![RateLimiter::new(RECONNECTS_PER_S, RECONNECT_BURST); env.thresholds.n],
        }
    }

    /// Whether another batch could leave at once.
    pub fn has_room(&self, env: &Env, votes: &impl Votes) -> bool {
        let uncertified = || self.batches.iter().filter(|it| votes.count(it.id).is_some());
        let is_late = uncertified().any(|it| it.hedges > 0 || env.now >= it.due);
        let strain = self.peers.strain(env);
        let most = if is_late || strain > 1.0 { MOST_WHILE_LATE } else { MOST_IN_FLIGHT };
        (uncertified().count() as f64) < most as f64 / strain
            && uncertified().all(|it| it.plan.needed.is_empty())
    }

    pub fn on_launched(
        &mut self,
        env: &mut Env,
        links: &Links,
        votes: &impl Votes,
        header: &Header,
    ) {
        self.batches.retain(|batch| votes.is_unordered(batch.id));
        let each = header.length as usize / env.thresholds.k + OFFER_FRAME_BYTES as usize;
        self.bursts.on_launched(header.id());
        // A crowded uplink has no time for offers that nobody needs.
        let is_short =
            self.uplink.is_crowded_by(env.now, each * env.thresholds.n) && self.spares_uplink;
        // Without a chunk, the leader waits for the certificate. Its block would otherwise wait for it.
        let mut plan = self.peers.plan(env, links, self.leader.filter(|_| is_short));
        if is_short {
            plan.optional.append(&mut plan.reserve);
            plan.reserve = std::mem::take(&mut plan.optional);
        } else if let Some(leader) = self.leader {
            // The leader may propose the batch once it has its chunk (rule V5). Its voters are not the owner's
            // nearest, and the whole block waits until they have theirs.
            plan.needed.append(&mut plan.optional);
            let place = |id: &ValidatorId| (*id == leader, Reverse(links.round_trip(*id)));
            plan.needed.make_contiguous().sort_by_key(place);
        }
        self.batches.push_back(Schedule {
            id: header.id(),
            plan,
            offered: [env.me].into_iter().collect(),
            reconnected: ValidatorSet::default(),
            repeats: VecDeque::new(),
            bytes: header.length as usize,
            launched_at: env.now,
            hedges: 0,
            due: env.now,
            again: Backoff::new(env.now, OFFER_AGAIN),
            repeated_at: env.now,
        });
    }

    /// Plans further offers where the votes are late, and returns the batches that everybody has
    /// been offered in vain.
    pub fn hedge(&mut self, env: &mut Env, votes: &impl Votes) -> Vec<BatchId> {
        let waiting =
            uncertified(&mut self.batches, votes).filter(|it| it.0.plan.needed.is_empty());
        let peers = &self.peers;
        waiting
            .filter_map(|(batch, count)| batch.hedge(env, count, peers).then_some(batch.id))
            .collect()
    }

    /// Plans new offers to the `silent` peers, unless one may still be on its way.
    ///
    /// A peer reads no more than twice the lane's quota (rule M5), and a repeat that waits for that
    /// delays the next batch, which is then repeated too. So the batches share one quota for repeats.
    pub fn offer_again(
        &mut self,
        env: &Env,
        votes: &impl Votes,
        id: BatchId,
        silent: &ValidatorSet,
    ) {
        let sharing = uncertified(&mut self.batches, votes).count();
        let Some(batch) = self.batches.iter_mut().find(|batch| batch.id == id) else { return };
        let bytes_per_s = env.own_quota().bytes_per_s as f64;
        let wait = Duration::from_secs_f64((sharing * batch.bytes) as f64 / bytes_per_s);
        if env.now >= batch.repeated_at + wait {
            batch.repeated_at = env.now;
            let lost = silent.iter().filter(|peer| !self.peers.is_in_transit(env.now, *peer, id));
            batch.plan.needed.extend(lost);
        }
    }

    /// The next offer, if the uplink has room. Those that a quorum needs go first.
    pub fn next(&mut self, env: &mut Env, votes: &impl Votes) -> Option<PlannedOffer> {
        let ready_at = self.uplink.pace.ready_at();
        [true, false].into_iter().find_map(|needed| {
            uncertified(&mut self.batches, votes).find_map(|(batch, _)| {
                let queue = match needed {
                    true => &mut batch.plan.needed,
                    false if batch.plan.optional.is_empty() => &mut batch.repeats,
                    false => &mut batch.plan.optional,
                };
                let to = queue.pop_front_if(|_| env.reached(ready_at))?;
                Some(PlannedOffer { id: batch.id, to, needed })
            })
        })
    }

    /// The offer has left, with a chunk and path of so many `bytes`.
    pub fn on_offered(&mut self, env: &mut Env, links: &Links, offer: PlannedOffer, bytes: usize) {
        let PlannedOffer { id, to, needed } = offer;
        let Some(batch) = self.batches.iter_mut().find(|batch| batch.id == id) else { return };
        batch.offered.insert(to);
        let due_at = batch.launched_at.max(env.now.saturating_sub(LATENESS));
        self.uplink.pace.spend(due_at, bytes + OVERHEAD_BYTES);
        self.peers.on_offered(env.now, to, id);
        if needed {
            self.bursts.on_offered(env.now, id, to, bytes + OVERHEAD_BYTES);
            batch.due = batch.due.max(env.now + self.peers.expected_delay(links, to) + HEDGE_AFTER);
            env.wake_at(batch.due);
        }
    }

    /// Logs how long a batch took that has just had its last vote.
    pub fn on_certified(&self, env: &Env, links: &Links, id: BatchId) {
        let Some(batch) = self.batches.iter().find(|batch| batch.id == id) else { return };
        tracing::debug!(
            bytes = batch.bytes,
            ms = (env.now - batch.launched_at).as_millis(),
            offered = batch.offered.len(),
            quorum_round_trip_ms = links.quorum_round_trip().as_millis(),
            "certified"
        );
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
    pub fn on_connected(&mut self, env: &Env, votes: &impl Votes, peer: ValidatorId) {
        self.peers.on_connected(peer);
        let may_repeat = self.reconnects[peer.index()].ready_at() <= env.now;
        if may_repeat {
            self.reconnects[peer.index()].spend(env.now, 1);
        }
        for (batch, _) in uncertified(&mut self.batches, votes) {
            if !batch.offered.contains(peer) || votes.has_vote(batch.id, peer) {
                continue;
            }
            // It goes first only once, or a peer could delay the offers to others for ever.
            if batch.reconnected.insert(peer) {
                batch.offered.remove(peer);
                batch.plan.needed.push_back(peer);
            } else if may_repeat && !batch.repeats.contains(&peer) {
                batch.repeats.push_back(peer);
            }
        }
    }
}

/// Which batch to offer to whom.
#[derive(Clone, Copy)]
pub(crate) struct PlannedOffer {
    pub id: BatchId,
    pub to: ValidatorId,
    needed: bool,
}

impl Schedule {
    /// When the `votes` are late, plans offers to as many new peers as votes are missing, and to
    /// twice as many each further time: too many at once would add to the queues that made them
    /// late. When no new peers are left, says whether it is time to ask everybody again.
    fn hedge(&mut self, env: &mut Env, votes: usize, peers: &PeerSelection) -> bool {
        let Plan { needed, optional, reserve } = &mut self.plan;
        if optional.is_empty() && reserve.is_empty() {
            return self.again.due(env);
        }
        // With hardly any votes in, the trouble is on this side, and more offers would add to it.
        let wait = if votes > env.thresholds.f { Duration::ZERO } else { OFFER_AGAIN };
        if env.reached(self.due + wait) {
            let missing = env.thresholds.q.saturating_sub(votes).max(1);
            // Offers travel in order. One to a peer that is behind with earlier ones would only keep it behind.
            let (now, is_any_welcome) = (env.now, env.reached(self.due + OFFER_AGAIN));
            let may_help = |peer: &ValidatorId| is_any_welcome || !peers.is_behind(now, *peer);
            let others = optional.iter().chain(&*reserve).copied().filter(may_help);
            needed.extend(others.take(missing << self.hedges.min(10)));
            [optional, reserve].into_iter().for_each(|it| it.retain(|peer| !needed.contains(peer)));
            self.hedges += u32::from(!needed.is_empty());
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use tidelog_core::{Generation, Height, Rules, Thresholds};

    use super::*;

    struct NoVotes;

    impl Votes for NoVotes {
        fn is_unordered(&self, _: BatchId) -> bool {
            true
        }

        fn count(&self, _: BatchId) -> Option<usize> {
            Some(0)
        }

        fn has_vote(&self, _: BatchId, _: ValidatorId) -> bool {
            false
        }
    }

    /// Peers read no more than twice the quota (rule M5), so more would pile up ahead of the next batch.
    #[test]
    fn large_batches_of_a_small_lane_are_all_offered_again_but_no_faster_than_its_quota() {
        let (mut rules, peer) = (Rules::for_size(4), ValidatorId(1));
        rules.default_quota.bytes_per_s = 25_000;
        let env = &mut Env::new(ValidatorId(0), Thresholds::of(4), rules, Duration::ZERO, 0);
        let (links, mut offers) = (Links::new(env), Offers::new(env, true));
        for (height, length) in [(2, 1_000_000), (3, 1_000_000), (4, 0)] {
            let opening = Header::opening(env.me, Generation(1));
            let header = Header { height: Height(height), length, ..opening };
            offers.on_launched(env, &links, &NoVotes, &header);
        }

        let mut repeats = [-1; 3];
        while env.now < Duration::from_secs(400) {
            for id in offers.hedge(env, &NoVotes) {
                offers.offer_again(env, &NoVotes, id, &ValidatorSet::from_iter([peer]));
            }
            while let Some(offer) = offers.next(env, &NoVotes) {
                offers.on_offered(env, &links, offer, 0);
                repeats[offer.id.height.0 as usize - 2] += i32::from(offer.to == peer);
            }
            env.now += Duration::from_millis(100);
        }
        // The quota of that time is 10 MB.
        let [first, second, empty] = repeats;
        assert!(first + second <= 10 && first.min(second) >= 3 && empty >= 40, "{repeats:?}");
    }
}
