//! All that the orderer may tell the policy (`on_…`) or ask of it. The answers are times, sizes and
//! names of validators, and the rules are safe whatever they are.

use std::time::Duration;

use tidelog_core::{BatchId, BlockNumber, FullBlock, Header, Tip, ValidatorId, ValidatorSet, View};

use super::batch_limit::BatchLimit;
use super::batch_timer::BatchTimer;
use super::catch_up::{CatchUp, Lag};
use super::censorship::Censorship;
use super::leader_election::LeaderElection;
use super::links::Links;
use super::offers::{Offers, PlannedOffer, Votes};
use super::tuning::{Tuning, duration};
use super::view_timer::ViewTimer;
use crate::env::Env;
use crate::wire::Leaders;

pub(crate) struct Policy {
    links: Links,
    batch_timer: BatchTimer,
    batch_limit: BatchLimit,
    offers: Offers,
    view_timer: ViewTimer,
    censorship: Censorship,
    leader_election: LeaderElection,
    /// Who leads the instances to come. `None` if nobody does, and everybody proposes.
    leaders: Option<ValidatorSet>,
    catch_up: CatchUp,
}

/// A leader view in which this validator expects a decision.
#[derive(Clone, Copy)]
pub(crate) struct LeaderView {
    pub instance: BlockNumber,
    pub view: View,
    pub leader: ValidatorId,
}

impl Policy {
    pub fn new(env: &Env, tuning: Tuning) -> Self {
        Self {
            links: Links::new(env),
            batch_timer: BatchTimer::new(env, duration(tuning.batch_interval_ms)),
            batch_limit: BatchLimit::default(),
            offers: Offers::new(env),
            view_timer: ViewTimer::new(tuning),
            censorship: Censorship::default(),
            leader_election: LeaderElection::new(env),
            leaders: None,
            catch_up: CatchUp::default(),
        }
    }

    /// There is a new head, which `leader` proposed if a leader view decided it. It is `recent`
    /// unless this validator is catching up.
    pub fn on_block(
        &mut self,
        env: &Env,
        block: &FullBlock,
        leader: Option<ValidatorId>,
        recent: bool,
    ) {
        self.batch_timer.on_block(env, block);
        self.catch_up.on_block(block.block.number);
        let timeout = self.view_timer.timeout(env, &self.links);
        let delay = self.censorship.on_block(env, timeout, block, recent);
        self.view_timer.on_block();
        let (number, ms) = (block.block.number, delay.map(|delay| delay.as_millis()));
        tracing::debug!(block = %number, ?leader, slots = block.headers.len(), ms, "ordered");
        let Some(leader) = leader else { return };
        if self.sees_censorship(env) {
            self.leader_election.ban(env, leader, "it leaves out a certificate");
        } else if let Some(delay) = delay {
            let interval = self.view_timer.block_interval(env, &self.links);
            self.leader_election.on_ordered(env, &self.links, interval, (leader, delay));
        }
    }
}

/// Measuring the links.
impl Policy {
    /// Whether to ping everybody now.
    pub fn ping_is_due(&mut self, env: &mut Env, busy: bool) -> bool {
        self.links.ping_is_due(env, busy)
    }

    /// What to tell peers of its own quorum round trip as a leader, in microseconds.
    pub fn round_trip_as_leader(&self) -> Option<u32> {
        let measured = !self.links.quorum_round_trip().is_zero();
        measured.then_some(self.links.own_round_trip_as_leader().as_micros() as u32)
    }

    pub fn on_pong(
        &mut self,
        env: &Env,
        from: ValidatorId,
        ping: u64,
        clock: u64,
        as_leader: Option<u32>,
    ) {
        self.links.on_pong(env, from, ping, clock, as_leader);
    }

    /// `peer` may have restarted.
    pub fn on_connected(&mut self, peer: ValidatorId) {
        self.links.forget_clock(peer);
    }
}

/// The own lane: sealing batches.
impl Policy {
    /// How many submitted bytes may wait for a batch.
    pub fn queue_bytes(&self, env: &Env) -> usize {
        self.batch_limit.queue_bytes(env, &self.offers.uplink)
    }

    /// The estimate of what the own link can carry.
    pub fn link_bytes_per_s(&self) -> usize {
        self.offers.uplink.bytes_in(Duration::from_secs(1))
    }

    /// How long a submission may wait for a batch, while `queued` bytes do.
    pub fn longest_wait(&self, env: &Env, queued: usize) -> Duration {
        let full = self.batch_limit.batch_bytes(env, &self.offers.uplink);
        self.batch_timer.longest_wait(env, &self.links, queued, full)
    }

    /// Whether another batch could be dispersed at once.
    pub fn has_room(&self, votes: &impl Votes) -> bool {
        self.offers.has_room(votes)
    }

    /// How many of the `queued` bytes a batch may take, if one should be sealed now.
    pub fn batch_to_seal(&self, env: &mut Env, queued: usize) -> Option<usize> {
        let full = self.batch_limit.batch_bytes(env, &self.offers.uplink);
        self.batch_timer.is_due(env, &self.links, queued, full).then_some(full)
    }

    pub fn on_sealed(&mut self, env: &Env, header: &Header) {
        self.batch_timer.on_sealed(env, header);
    }
}

/// The own lane: dispersing batches.
impl Policy {
    pub fn on_launched(&mut self, env: &mut Env, votes: &impl Votes, header: &Header) {
        self.offers.on_launched(env, &self.links, votes, header);
    }

    pub fn next_offer(&mut self, env: &mut Env, votes: &impl Votes) -> Option<PlannedOffer> {
        self.offers.next(env, votes)
    }

    /// The offer has left, with a chunk and path of so many `bytes`.
    pub fn on_offered(&mut self, env: &mut Env, offer: PlannedOffer, bytes: usize) {
        self.offers.on_offered(env, &self.links, offer, bytes);
    }

    /// The offer of a batch to a peer arrived when the peer's clock showed `clock`.
    pub fn on_arrived(
        &mut self,
        env: &Env,
        votes: &impl Votes,
        offer: (ValidatorId, BatchId),
        clock: u64,
    ) {
        self.offers.on_arrived(env, &mut self.links, votes, offer, clock);
    }

    /// The batches for which to ask everybody again now.
    pub fn overdue_batches(&mut self, env: &mut Env, votes: &impl Votes) -> Vec<BatchId> {
        self.offers.hedge(env, votes)
    }

    /// The `silent` peers have no vote on an overdue batch, and so may lack their chunk.
    pub fn on_silent(&mut self, env: &Env, id: BatchId, silent: &ValidatorSet) {
        self.offers.offer_again(env, id, silent);
    }

    /// The offers to `peer` that were under way may be lost.
    pub fn on_offers_lost(&mut self, votes: &impl Votes, peer: ValidatorId) {
        self.offers.on_connected(votes, peer);
    }

    pub fn on_fence(&mut self, env: &Env) {
        self.offers.on_fence(env);
    }

    pub fn on_certified(&mut self, env: &Env, id: BatchId) {
        if let Some(dispersed) = self.offers.on_certified(env, &mut self.links, id) {
            self.batch_limit.learn(env, &self.links, dispersed);
        }
    }

    /// Who is in no hurry for a batch's certificate: those that neither propose nor need it to vouch.
    pub fn can_wait_for_certificate(&self, id: BatchId) -> ValidatorSet {
        let can_wait = |id: &ValidatorId| self.leaders.as_ref().is_some_and(|it| !it.contains(*id));
        self.offers.offered(id).iter().filter(can_wait).collect()
    }
}

/// Agreement.
impl Policy {
    /// Whether an instance that nobody waits for may start now.
    pub fn may_start_instance(&self, env: &mut Env) -> bool {
        self.view_timer.may_start(env)
    }

    /// The leaders to name in a proposal that is being made.
    pub fn nominate(&mut self, env: &Env, incumbent: ValidatorId) -> Leaders {
        self.view_timer.on_proposed(env, &self.links);
        self.leader_election.nominate(env, &self.links, incumbent)
    }

    /// The lanes whose certificates to forward to the coming `leaders` now. `certified` has the tips
    /// of all lanes with unordered certificates, by rising lane.
    pub fn lanes_to_forward(
        &mut self,
        env: &mut Env,
        leaders: &ValidatorSet,
        certified: &[Tip],
    ) -> ValidatorSet {
        self.leaders = Some(leaders.clone());
        let timeout = self.view_timer.timeout(env, &self.links);
        self.censorship.lanes_to_forward(env, timeout, certified)
    }

    /// Whether leaders keep leaving a certificate out, so that none should get a vote (rule V3).
    pub fn sees_censorship(&self, env: &Env) -> bool {
        self.censorship.is_detected(env)
    }

    pub fn on_failed_view(&mut self, env: &Env, leader: ValidatorId) {
        if self.leader_election.ban(env, leader, "its view failed") {
            self.view_timer.on_failed_view();
        }
    }

    /// Which of `views` to leave now. Only that of the `timed` instance can time out. The views of
    /// a banned or silent leader are left at once, so a dead leader costs one timeout and not one for
    /// each of its instances. While a certificate is censored, all are left (rule V3).
    pub fn views_to_leave(
        &mut self,
        env: &mut Env,
        views: &[LeaderView],
        timed: Option<BlockNumber>,
    ) -> Vec<BlockNumber> {
        let censored = self.sees_censorship(env);
        let has_failed = |leader| {
            let silent = || self.links.has_gone_silent(env, leader);
            leader != env.me && (self.leader_election.is_banned(env, leader) || silent())
        };
        let failed = views.iter().filter(|it| censored || has_failed(it.leader));
        let mut leave: Vec<_> = failed.map(|it| it.instance).collect();
        let timed = views.iter().find(|it| Some(it.instance) == timed);
        if self.view_timer.has_expired(env, &self.links, timed.map(|it| (it.instance, it.view))) {
            leave.extend(timed.map(|it| it.instance));
        }
        leave
    }
}

/// Catching up.
impl Policy {
    /// Whom to ask now for the next block's cut, or if it `has_cut`, for its headers.
    pub fn sources_of_block(&mut self, env: &mut Env, has_cut: bool) -> Option<Vec<ValidatorId>> {
        self.catch_up.sources_of_block(env, &self.links, has_cut)
    }

    /// While a peer is ahead: whom to ask now for the decisions after the head.
    pub fn sources_of_decisions(&mut self, env: &mut Env, lag: &Lag) -> Vec<ValidatorId> {
        self.catch_up.sources_of_decisions(env, &self.links, lag)
    }

    /// While a peer is ahead: the block to fast-forward to now, if any, and whom to ask for it.
    pub fn fast_forward(
        &mut self,
        env: &mut Env,
        lag: &Lag,
    ) -> Option<(BlockNumber, Vec<ValidatorId>)> {
        self.catch_up.fast_forward(env, &self.links, lag)
    }
}
