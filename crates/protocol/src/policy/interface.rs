//! All that the orderer may tell the policy (`on_…`) or ask of it. The answers are times, sizes and
//! names of validators, and the rules are safe whatever they are.

use std::time::Duration;

use bytes::Bytes;
use tidelog_core::{BatchId, BlockNumber, FullBlock, Header, Tip, ValidatorId, ValidatorSet, View};

use super::ack_schedule::AckSchedule;
use super::batch_limit::BatchLimit;
use super::batch_timer::BatchTimer;
use super::catch_up::{CatchUp, Lag};
use super::complaints::Complaints;
use super::leader_election::LeaderElection;
use super::links::Links;
use super::offers::{Offers, PlannedOffer, Votes};
use super::tuning::{Tuning, duration};
use super::unordered::Unordered;
use super::view_timer::ViewTimer;
use crate::env::Env;
use crate::wire::{Complaint, Leaders, RoundTrips};

pub(crate) struct Policy {
    links: Links,
    batch_timer: BatchTimer,
    batch_limit: BatchLimit,
    offers: Offers,
    view_timer: ViewTimer,
    unordered: Unordered,
    complaints: Complaints,
    leader_election: LeaderElection,
    /// Who leads the instances to come. `None` if nobody does, and everybody proposes.
    leaders: Option<ValidatorSet>,
    acks: AckSchedule,
    catch_up: CatchUp,
}

/// The view that an undecided instance is in.
#[derive(Clone, Copy)]
pub(crate) struct OpenView {
    pub instance: BlockNumber,
    pub view: View,
    pub leaders: Leaders,
}

impl Policy {
    pub fn new(env: &Env, tuning: Tuning) -> Self {
        Self {
            links: Links::new(env),
            batch_timer: BatchTimer::new(env, duration(tuning.batch_interval_ms)),
            batch_limit: BatchLimit::default(),
            offers: Offers::new(env),
            view_timer: ViewTimer::new(tuning),
            unordered: Unordered::new(env),
            complaints: Complaints::new(env),
            leader_election: LeaderElection::new(env),
            leaders: None,
            acks: AckSchedule::new(env),
            catch_up: CatchUp::default(),
        }
    }

    /// There is a new head.
    pub fn on_block(&mut self, env: &Env, block: &FullBlock) {
        self.batch_timer.on_block(env, block);
        self.offers.peers.on_block(env, block);
        self.acks.on_block(env, block);
        self.catch_up.on_block(block.block.number);
        self.unordered.on_block(block);
    }
}

/// Measuring the links.
impl Policy {
    /// The mesh's estimates of the own `uplink` and the peers' `downlinks`, in bytes a second.
    pub fn on_bandwidth(&mut self, uplink: f64, downlinks: &[Option<f64>]) {
        self.links.on_uplink_rate(uplink);
        self.offers.uplink.set_rate(uplink);
        self.offers.peers.on_downlinks(downlinks);
    }

    /// The nonce and the report of a ping to everybody, if one is due.
    pub fn ping(
        &mut self,
        env: &mut Env,
        busy: bool,
        fit_to_lead: bool,
    ) -> Option<(u64, RoundTrips)> {
        self.links.ping(env, busy, fit_to_lead)
    }

    pub fn on_report(&mut self, from: ValidatorId, report: RoundTrips) {
        self.links.on_report(from, report);
    }

    pub fn on_pong(&mut self, env: &Env, from: ValidatorId, nonce: u64) {
        self.links.on_pong(env, from, nonce);
    }
}

/// The own lane: sealing batches.
impl Policy {
    pub fn on_submitted(&mut self, transactions: &[Bytes]) {
        self.batch_limit.on_submitted(transactions);
    }

    /// How many submitted bytes may wait for a batch.
    pub fn queue_bytes(&self, env: &Env) -> usize {
        self.batch_limit.queue_bytes(env, &self.offers.uplink)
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
        self.batch_limit.on_sealed();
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

    pub fn on_vote(&mut self, env: &Env, voter: ValidatorId, id: BatchId) {
        self.offers.peers.on_vote(env, &self.links, voter, id);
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
        if let Some(dispersed) = self.offers.on_certified(env, &self.links, id) {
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

    /// The leader to name in a proposal that is being made.
    pub fn nominate(&mut self, env: &Env, incumbent: ValidatorId) -> ValidatorId {
        self.view_timer.on_proposed(env, &self.links);
        self.leader_election.nominate(env, &self.links, incumbent)
    }

    /// Judges the `leaders` of the coming instances, and returns the views to give no vote in.
    /// `certified` has the tips of all lanes with unordered certificates, by rising lane.
    pub fn watch_leaders(
        &mut self,
        env: &mut Env,
        head: BlockNumber,
        views: &[OpenView],
        leaders: ValidatorSet,
        certified: &[Tip],
    ) -> Complaint {
        self.leaders = Some(leaders);
        for it in views.iter().filter(|it| it.view > View(0)) {
            self.leader_election.on_failure(env, it.instance, it.leaders[0]);
        }
        let leader_views = env.rules.leader_views.into();
        for view in 0..leader_views {
            // A complaint covers all earlier instances, so it must stop at the first live leader.
            let is_over = |it: &&OpenView| {
                // The rotation may come round to a leader that has failed before it is known to be silent.
                let has_failed = view > 0 && self.leader_election.is_banned(env, it.leaders[view]);
                it.view.0 as usize > view
                    || has_failed
                    || self.links.has_gone_silent(env, it.leaders[view])
            };
            let silent = views.iter().take_while(is_over).filter(|it| it.view.0 as usize <= view);
            if let Some(last) = silent.last() {
                self.complaints.add(env, env.me, view, last.instance);
            }
        }
        let next = views.first().filter(|it| !env.rules.has_leader(it.view));
        self.view_timer.on_asynchronous_view(env, next.map(|it| (it.instance, it.view)));
        self.unordered.on_certified(env, certified);

        let timeout = self.view_timer.timeout(env, &self.links);
        let due = self.unordered.due(env, timeout);
        let passed_over = self.complaints.covers(env, head.next());
        let expired = self.view_timer.expired_views(env, timeout, due, passed_over);
        // The cuts of the W open instances may be locked already, and they name the next W leaders.
        let last = head.plus(2 * env.window());
        (0..expired).for_each(|view| self.complaints.add(env, env.me, view, last));
        // Complaints can be delayed for ever, so in the end it refuses on its own (rule V3).
        match ViewTimer::refuses(env, timeout, due) {
            true => Complaint::of_all(last),
            false => self.complaints.upheld(),
        }
    }

    pub fn on_complaint(&mut self, env: &Env, from: ValidatorId, complaint: Complaint) {
        for (view, last) in complaint.0.into_iter().enumerate() {
            self.complaints.add(env, from, view, last);
        }
    }

    /// What to complain of to everybody now. Unless it is wanted `again`, only what is new.
    pub fn complaint(&mut self, env: &Env, head: BlockNumber, again: bool) -> Option<Complaint> {
        self.complaints.take_due(env, head, again)
    }

    /// The lanes whose certificates to forward to the leaders now.
    pub fn lanes_to_forward(&mut self, env: &mut Env) -> ValidatorSet {
        let timeout = self.view_timer.timeout(env, &self.links);
        self.unordered.lanes_to_forward(env, timeout)
    }
}

/// Acks, and catching up.
impl Policy {
    /// A peer has asked for an order ack.
    pub fn on_ack_wanted(&mut self, env: &Env, from: ValidatorId) {
        self.acks.on_request(env, from);
    }

    /// Whom to send the ack on the newest block now.
    pub fn acks_due(&mut self, env: &mut Env) -> ValidatorSet {
        self.acks.take_due(env)
    }

    /// Whom to ask now for the next block's cut, or if it `has_cut`, for its headers.
    pub fn sources_of_block(&mut self, env: &mut Env, has_cut: bool) -> Option<Vec<ValidatorId>> {
        self.catch_up.sources_of_block(env, &self.links, has_cut)
    }

    /// While a peer is ahead: whom to ask now for the decisions after the head.
    pub fn sources_of_decisions(&mut self, env: &mut Env, lag: &Lag) -> Vec<ValidatorId> {
        self.catch_up.sources_of_decisions(env, &self.links, lag)
    }

    /// The same for only the proofs of those decisions.
    pub fn sources_of_proofs(&mut self, env: &mut Env, lag: &Lag) -> Vec<ValidatorId> {
        self.catch_up.sources_of_proofs(env, lag)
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
