//! All that the orderer may tell the policy (`on_…`) or ask of it. The answers are times, sizes and
//! names of validators, and the rules are safe whatever they are.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use tidelog_core::{
    BatchId, Beat, BlockNumber, FullBlock, Header, LaneSpeed, Tip, ValidatorId, ValidatorSet, View,
};

use super::ack_schedule::AckSchedule;
use super::batch_limit::BatchLimit;
use super::batch_timer::{BatchTimer, shortest_interval};
use super::catch_up::{CatchUp, Lag};
use super::complaints::Complaints;
use super::early_tips::EarlyTips;
use super::hidden_decisions::HiddenDecisions;
use super::lane_use::{LaneUse, Link};
use super::leader_election::LeaderElection;
use super::links::Links;
use super::offers::{Offers, PlannedOffer, Votes};
use super::outage::Outage;
use super::overload::Overload;
use super::pace::Pace;
use super::parameters::ordering::overload::{RESPITE, STRAIN_WITHOUT_TRUST, VERIFIED_PER_LANE};
use super::parameters::ordering::views::{LEAD, VOTE_DELAY};
use super::proof_sources::ProofSources;
use super::ticker::Ticker;
use super::tuning::{Tuning, duration};
use super::turns::Turns;
use super::unfit::{OpenView, Unfit};
use super::unordered::Unordered;
use super::view_timer::ViewTimer;
use crate::carry::StreamId;
use crate::env::Env;
use crate::wire::{
    AgreementMessage, Complaint, ComplaintReport, Decision, LinkMessage, RoundTrips, ViewMessage,
};

pub(crate) struct Policy {
    links: Links,
    batch_timer: BatchTimer,
    batch_limit: BatchLimit,
    turns: Turns,
    lane_use: LaneUse,
    pub ticker: Ticker,
    offers: Offers,
    pace: Pace,
    view_timer: ViewTimer,
    unordered: Unordered,
    outage: Outage,
    overload: Overload,
    complaints: Complaints,
    leader_election: LeaderElection,
    hidden_decisions: HiddenDecisions,
    early_tips: EarlyTips,
    /// Who leads the instances to come. `None` if nobody does, and everybody proposes.
    leaders: Option<ValidatorSet>,
    acks: AckSchedule,
    catch_up: CatchUp,
    proof_sources: ProofSources,
    tuning: Tuning,
}

/// Whose batch to seal.
#[derive(Clone, Copy)]
pub(crate) enum Turn {
    /// The validator's own, with up to `limit` of the bytes that wait.
    Own { limit: usize },
    /// The next signed batch of this stream.
    Carried(StreamId),
}

impl Policy {
    pub fn new(env: &Env, tuning: Tuning) -> Self {
        Self {
            links: Links::new(env).with_roll_calls(tuning.roll_calls.unwrap_or(true)),
            batch_timer: BatchTimer::new(env, tuning),
            batch_limit: BatchLimit::default(),
            turns: Turns::default(),
            lane_use: LaneUse::default(),
            ticker: Ticker::default(),
            offers: Offers::new(env, tuning.spare_uplink.unwrap_or(true)),
            pace: Pace::new(tuning),
            view_timer: ViewTimer::new(tuning),
            unordered: Unordered::new(env, tuning.tight_clock.unwrap_or(true)),
            outage: Outage::default(),
            overload: Overload::new(env),
            complaints: Complaints::new(env),
            leader_election: LeaderElection::new(env),
            hidden_decisions: HiddenDecisions::new(env),
            early_tips: EarlyTips::new(env),
            leaders: None,
            acks: AckSchedule::new(env),
            catch_up: CatchUp::default(),
            proof_sources: ProofSources::default(),
            tuning,
        }
    }

    /// An epoch begins. What has been measured of the links and the load still holds, and nothing else does.
    pub fn on_epoch(&mut self, env: &Env, changed: &ValidatorSet) {
        let old = std::mem::replace(self, Self::new(env, self.tuning));
        (self.links, self.turns, self.lane_use) = (old.links, old.turns, old.lane_use);
        (self.batch_timer, self.batch_limit) = (old.batch_timer, old.batch_limit);
        self.offers.uplink = old.offers.uplink;
        self.links.on_epoch(env);
        self.offers.peers.doubt(changed);
    }

    /// There is a new head.
    pub fn on_block(&mut self, env: &Env, block: &FullBlock) {
        let has_only_ticks = block.headers.iter().map(|it| it.beat().is_some()).min();
        has_only_ticks.inspect(|only| self.links.on_ordered(env, *only));
        self.batch_timer.strain = self.strain(env);
        self.batch_timer.on_block(env, block, has_only_ticks == Some(true));
        self.offers.peers.on_block(env, block);
        self.acks.on_block(env, block);
        self.catch_up.on_block(env, &self.links, block.block.number);
        self.unordered.on_block(block);
        self.pace.on_block(env, block.block.number);
        if let Some(decision) = Decision::of(block) {
            self.leader_election.on_block(env, decision.proof.certificate);
        }
    }
}

/// Measuring the links.
impl Policy {
    pub fn on_witness_write(&mut self, took: Duration) {
        self.view_timer.on_witness_write(took);
    }

    /// The mesh's estimates of the own link and the peers' `downlinks`, in bytes a second.
    pub fn on_bandwidth(
        &mut self,
        env: &Env,
        [uplink, downlink]: [f64; 2],
        downlinks: &[Option<f64>],
    ) {
        // Whoever does not lead yet has not tested its uplink, so its downlink stands in for that.
        self.links.on_link_rate(env, uplink.min(downlink));
        self.offers.uplink.pace.set_rate(uplink);
        self.offers.peers.on_downlinks(downlinks);
        self.batch_limit.on_downlinks(env, downlinks);
        self.lane_use.downlink = Some(downlink);
    }

    /// A ping with what goes along, and whom to send those, if one is due.
    pub fn ping(
        &mut self,
        env: &mut Env,
        busy: bool,
        fit_to_lead: bool,
    ) -> Option<(ValidatorSet, Vec<LinkMessage>)> {
        let busy = busy || self.ticker.is_asking();
        let (to, nonce, report) = self.links.ping(env, busy, fit_to_lead)?;
        let word = self.overload.is_own(env).then_some(LinkMessage::Overloaded);
        Some((to, word.into_iter().chain([LinkMessage::Ping(nonce, report)]).collect()))
    }

    /// A new connection brings all repeats, and the pings on the old one may be lost.
    pub fn on_connected(&mut self, env: &mut Env, peer: ValidatorId) {
        self.ticker.on_connected(peer);
        self.links.on_connected(env, peer);
    }

    /// Whether `peer`, which has just answered a ping, is now to be sent the repeats that it has missed.
    pub fn has_caught_up(&mut self, env: &mut Env, peer: ValidatorId) -> bool {
        self.links.has_caught_up(env, peer)
    }

    /// This validator has had no idle moment for so long a `time`.
    pub fn on_busy(&mut self, env: &mut Env, time: Duration) {
        if self.overload.on_busy(env, time) {
            self.links.hurry(env);
        }
    }

    /// A peer says that it is short of processor time.
    pub fn on_overloaded(&mut self, env: &mut Env, from: ValidatorId) {
        self.overload.on_word(env, from);
    }

    /// Whether it is short of that too, and could as a leader get a quorum without its own vote.
    pub fn spares_own_vote(&self, env: &Env) -> bool {
        let answering = env.thresholds.validators().filter(|id| self.links.answers(*id, env.now));
        self.overload.is_own(env) && answering.count() > env.thresholds.q
    }

    /// Any message has come from a peer.
    pub fn on_heard(&mut self, env: &Env, from: ValidatorId) {
        self.links.on_heard(env, from);
    }

    pub fn on_report(&mut self, from: ValidatorId, report: RoundTrips) {
        self.links.on_report(from, report);
    }

    /// Returns how long the answer has taken, if it is one to a recent ping.
    pub fn on_pong(&mut self, env: &mut Env, from: ValidatorId, nonce: u64) -> Option<Duration> {
        self.links.on_pong(env, from, nonce)
    }

    /// The bytes a second that the uplink has just shown behind a queue, for the mesh's estimate.
    pub fn shown_uplink(&mut self, env: &Env) -> Option<f64> {
        let shown = self.offers.bursts.take_rate(env.now, self.vote_delay());
        shown.filter(|_| self.tuning.pace_bursts != Some(false))
    }
}

/// The own lane: sealing batches.
impl Policy {
    pub fn on_submitted(&mut self, transactions: &[Bytes]) {
        self.batch_limit.on_submitted(transactions);
    }

    /// How many submitted bytes may wait for a batch.
    pub fn queue_bytes(&self, env: &Env) -> usize {
        self.batch_limit.queue_bytes(env, &self.offers.uplink.pace)
    }

    /// How long a submission may wait for a batch, while `queued` bytes do.
    pub fn longest_wait(&self, env: &Env, queued: usize) -> Duration {
        let full = self.batch_limit.batch_bytes(env, &self.offers.uplink.pace);
        let others = shortest_interval(env) * self.turns.busy_streams();
        self.batch_timer.longest_wait(env, queued, full) + others
    }

    /// Whether another batch could be dispersed at once.
    pub fn has_room(&self, env: &Env, votes: &impl Votes) -> bool {
        self.offers.has_room(env, votes)
    }

    /// The beat to seal a tick for now, if the lane `may_tick`. `held` is the head's beat, with the
    /// time since which the head has had it.
    pub fn tick_due(
        &mut self,
        env: &mut Env,
        held: (Beat, Duration),
        may_tick: bool,
    ) -> Option<Beat> {
        let was_asking = self.ticker.is_asking();
        let due = self.ticker.due(env, held, may_tick);
        if self.ticker.is_asking() && !was_asking {
            self.links.hurry(env);
        }
        due
    }

    /// Whose batch to seal now, if anybody's. `own` has the bytes that wait, if the validator has a batch of its
    /// own to seal. Each of the `streams` has a signed batch waiting.
    pub fn next_turn(
        &mut self,
        env: &mut Env,
        own: Option<usize>,
        streams: impl Iterator<Item = StreamId>,
    ) -> Option<Turn> {
        let limit = self.batch_limit.batch_bytes(env, &self.offers.uplink.pace);
        let own = own.filter(|queued| self.batch_timer.is_due(env, &self.links, *queued, limit));
        let waiting = BTreeSet::from_iter(streams.map(Some).chain(own.map(|_| None)));
        let Some(stream) = self.turns.next(env.now, &waiting)? else {
            return Some(Turn::Own { limit });
        };
        self.batch_timer.may_carry(env).then_some(Turn::Carried(stream))
    }

    pub fn on_sealed(&mut self, env: &Env, turn: Turn, header: &Header) {
        let size = self.batch_limit.turns(env, &self.offers.uplink.pace, header);
        self.batch_timer.on_sealed(env, header);
        let stream = if let Turn::Carried(stream) = turn { Some(stream) } else { None };
        self.turns.on_sealed(env.now, stream, header.payer().map(|it| it.part.account), size);
        self.lane_use.on_sealed(env.now, stream, header);
        if stream.is_none() {
            self.batch_limit.on_sealed();
        }
    }

    /// The bytes and the transactions that a signed batch should have at most. Neither is 0.
    pub fn advised_size(&self, env: &Env) -> (usize, u64) {
        self.batch_limit.advised(env, &self.offers.uplink.pace)
    }

    /// How quickly the lane would carry the batches of `stream`.
    pub fn advised_speed(&self, env: &Env, stream: StreamId) -> LaneSpeed {
        let link = Link {
            uplink: self.offers.uplink.rate(),
            chunks: self.offers.peers.chunk_rate(env.now),
            quorum_round_trip: self.links.quorum_round_trip(),
        };
        self.lane_use.speed(env, link, Some(stream))
    }

    /// The time between two batches of the account that `stream` has lately brought.
    pub fn advised_interval(&self, env: &Env, stream: StreamId) -> Duration {
        self.batch_timer.advised(env, &self.links, self.turns.account(stream))
    }
}

/// The own lane: dispersing batches.
impl Policy {
    pub fn on_launched(&mut self, env: &mut Env, votes: &impl Votes, header: &Header) {
        self.offers.on_launched(env, &self.links, votes, header);
        self.batch_timer.strain = self.strain(env);
    }

    /// The voters' queues do not show the work of a leader that must verify every certificate.
    fn strain(&self, env: &Env) -> f64 {
        let burdens_leader = Overload::is_recent(env) && !self.trusts_claims(env);
        self.offers.peers.strain(env).max(if burdens_leader { STRAIN_WITHOUT_TRUST } else { 1.0 })
    }

    pub fn next_offer(&mut self, env: &mut Env, votes: &impl Votes) -> Option<PlannedOffer> {
        self.offers.next(env, votes)
    }

    /// The offer has left, with a chunk and path of so many `bytes`.
    pub fn on_offered(&mut self, env: &mut Env, offer: PlannedOffer, bytes: usize) {
        self.offers.on_offered(env, &self.links, offer, bytes);
    }

    pub fn has_offered_to_quorum(&self, env: &Env, id: BatchId) -> bool {
        self.offers.offered(id).len() >= env.thresholds.q
    }

    pub fn on_vote(&mut self, env: &Env, voter: ValidatorId, id: BatchId) {
        self.offers.peers.on_vote(env, &self.links, voter, id);
        self.offers.bursts.on_vote(env.now, id, voter, self.links.round_trip(voter));
    }

    /// A peer says that it has its chunk of a batch, which no longer needed its vote. If that is
    /// so, its word shows as well as a vote that the way to it is clear.
    pub fn on_too_late(&mut self, env: &Env, votes: &impl Votes, peer: ValidatorId, id: BatchId) {
        if votes.count(id).is_none() {
            self.offers.peers.on_vote(env, &self.links, peer, id);
        }
    }

    /// The batches for which to ask everybody again now.
    pub fn overdue_batches(&mut self, env: &mut Env, votes: &impl Votes) -> Vec<BatchId> {
        self.offers.hedge(env, votes)
    }

    /// The `silent` peers have no vote on an overdue batch, and so may lack their chunk.
    pub fn on_silent(&mut self, env: &Env, votes: &impl Votes, id: BatchId, silent: &ValidatorSet) {
        self.offers.offer_again(env, votes, id, silent);
    }

    /// The offers to `peer` that were under way may be lost.
    pub fn on_offers_lost(&mut self, env: &Env, votes: &impl Votes, peer: ValidatorId) {
        self.offers.on_connected(env, votes, peer);
    }

    pub fn on_fence(&mut self, env: &Env) {
        self.offers.on_fence(env);
    }

    pub fn on_certified(&mut self, env: &Env, id: BatchId) {
        self.offers.peers.measure_queues(env, &self.links);
        self.offers.on_certified(env, &self.links, id);
    }

    /// Who is in no hurry for a batch's certificate: those that neither propose nor need it to vouch.
    pub fn can_wait_for_certificate(&self, id: BatchId) -> ValidatorSet {
        let can_wait = |id: &ValidatorId| self.leaders.as_ref().is_some_and(|it| !it.contains(*id));
        self.offers.offered(id).iter().filter(can_wait).collect()
    }
}

/// Agreement.
impl Policy {
    /// How long a vote on a batch may wait for others. With early tips (rule V5) no block waits for it.
    pub fn vote_delay(&self) -> Duration {
        let longest = duration(self.tuning.vote_delay_ms).unwrap_or(VOTE_DELAY);
        longest.min(self.links.quorum_round_trip() / 8)
    }

    /// Whether a view that nobody waits for may start now, after so many `unproposed` instances.
    pub fn may_start(&self, env: &mut Env, view: (BlockNumber, View), unproposed: u32) -> bool {
        let timeout = self.view_timer.timeout(env, &self.links);
        self.pace.may_start(env, &self.links, view, unproposed, timeout)
    }

    /// Takes the batches that have this validator's vote and no certificate, with their lengths, by
    /// rising lane and height.
    pub fn on_uncertified(&mut self, env: &Env, batches: &[(Tip, u32)]) {
        self.early_tips.on_uncertified(env, batches, self.view_timer.timeout(env, &self.links));
    }

    /// Those of them that a first leader may propose now, at most one in each lane.
    pub fn early_tips(&self, env: &mut Env) -> Vec<Tip> {
        // Offers then wait at their voters, and so would a block that had their tips.
        if env.is_overloaded() {
            return Vec::new();
        }
        let needs_certificates = !self.offers.peers.has_quorum_with_room(env);
        self.early_tips
            .tips(env, needs_certificates.then(|| self.links.quorum_round_trip().mul_f64(LEAD)))
    }

    /// Whether a leader need not verify the certificates of batches that it
    /// has voted for.
    pub fn trusts_claims(&self, env: &Env) -> bool {
        self.early_tips.trusts_claims(env)
    }

    /// How many certificates a proposer that trusts none may verify at a time, if there is a limit.
    /// It is at least one for each lane.
    pub fn most_to_verify(&self, env: &Env) -> Option<usize> {
        Overload::is_recent(env).then_some(VERIFIED_PER_LANE * env.thresholds.n)
    }

    /// Whether the first leader is so late that the next should get ready.
    pub fn expects_view_change(&self, env: &Env) -> bool {
        let timeout = self.view_timer.timeout(env, &self.links);
        self.unordered.waited_since().is_some_and(|since| env.now >= since + timeout * 2 / 3)
    }

    /// Whether a proposal with early tips, which has lacked lock votes `since` then, needs help.
    pub fn votes_are_late(&mut self, env: &mut Env, since: Duration) -> bool {
        let timeout = self.view_timer.timeout(env, &self.links);
        // The help is to verify every certificate, for which an overloaded leader has no time.
        let respite =
            if self.spares_own_vote(env) { RESPITE.min(timeout / 4) } else { Duration::ZERO };
        self.early_tips.are_late(env, since + respite, timeout)
    }

    /// Whether a leader that has spared its own vote casts it now. Its proposal is from `proposed_at`,
    /// and has lacked only one vote `since` then. The next of a crowd's would come within a moment.
    pub fn casts_own_vote(&self, env: &mut Env, proposed_at: Duration, since: Duration) -> bool {
        env.reached(since + (since - proposed_at) / 8)
    }

    /// Whether to give such a proposal up, if there is no help.
    pub fn withdraws(&mut self, env: &mut Env, since: Duration) -> bool {
        let timeout = self.view_timer.timeout(env, &self.links);
        self.early_tips.withdraws(env, since.max(self.outage.held_at), timeout)
    }

    /// The same if the owner of such a tip has been caught lying, so that no help is to be expected.
    pub fn withdraws_refuted(&mut self, env: &mut Env, since: Duration) -> bool {
        let timeout = self.view_timer.timeout(env, &self.links);
        let is_late = self.early_tips.are_late(env, since.max(self.outage.held_at), timeout);
        is_late.then(|| self.early_tips.on_withdrawn(env)).is_some()
    }

    /// A fresh cut is being proposed in `view`. Returns the leader for it to name.
    pub fn nominate(&mut self, env: &Env, view: View, incumbents: &ValidatorSet) -> ValidatorId {
        self.pace.on_proposed(env, view);
        self.leader_election.nominate(env, &self.links, incumbents)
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
        self.pace.on_views(env, &self.links, views);
        if let Some(newest) = views.last().filter(|_| self.tuning.leader_last != Some(false)) {
            self.offers.leader = Some(newest.leaders[0]);
        }
        for it in views.iter().filter(|it| it.instance > self.outage.stale) {
            // A leader that withdraws in time is not at fault. Its successor proposes in the very
            // poll that opens its view, and must have lost its trust in owners by then.
            match self.complaints.covers(env, 0, it.instance) {
                true if it.view > View(0) => {
                    self.leader_election.on_failure(env, it.instance, it.leaders[0]);
                    self.early_tips.on_failure(env);
                }
                false if it.view > View(0) || it.has_stopped => self.early_tips.on_withdrawn(env),
                _ => {}
            }
        }
        let awaited = views.first().filter(|it| env.rules.has_leader(it.view));
        let awaited = awaited.map(|it| it.leaders[it.view.0 as usize]);
        self.links.wait_for(env, awaited.filter(|_| !certified.is_empty()));
        if let Some(leader) = awaited.filter(|it| self.links.has_gone_silent(env, *it)) {
            self.leader_election.on_silent(env, leader);
        }
        self.unordered.on_certified(env, certified);
        let is_held = self.outage.holds(env, &self.links, self.unordered.waited_since(), head);
        if is_held {
            self.unordered.restart(env.now);
            self.view_timer.forgive(env);
        }
        let unfit = Unfit {
            env,
            links: &self.links,
            election: &self.leader_election,
            hidden: &self.hidden_decisions,
            timeout: self.view_timer.timeout(env, &self.links),
        };
        // Who is missing now says little about who will be when the quorum is back.
        unfit.skip(&mut self.complaints, if is_held { &[] } else { views });
        let is_fit = |view: &usize| views.first().is_none_or(|it| !unfit.leads(it, *view));
        let last_fit = (1..env.rules.leader_views.into()).rfind(is_fit);
        let next = views.first().filter(|it| !env.rules.has_leader(it.view));
        self.view_timer.on_asynchronous_view(env, next.map(|it| (it.instance, it.view)));
        let timeout = self.view_timer.timeout(env, &self.links);
        let due = self.unordered.due(env, timeout);
        let passed_over = self.complaints.covers(env, 0, head.next());
        let upheld = self.complaints.upheld(env).0[0];
        let past_first = views.iter().filter(|it| it.view > View(0) || it.instance <= upheld);
        self.view_timer.on_first_views_over(env, head, past_first.map(|it| it.instance));
        let expired = self.view_timer.expired_views(env, timeout, (head, due), passed_over);
        if let Some(first) = views.first().filter(|it| expired == 1 && it.view == View(0)) {
            self.leader_election.on_late(env, first.leaders[0]);
        }
        // The last fit leader keeps the time of those after it, and is left only by refusing. If the
        // network is what is slow, what follows it is slower still, and a complaint would last.
        let expired = expired.min(last_fit.unwrap_or(1));
        // The cuts of the W open instances may be locked already, and they name the next W leaders.
        let last = head.plus(2 * env.window());
        // Nobody names the leaders of later views, and the next turn of the rotation deserves its try.
        let reach = |view| if view == 0 { last } else { head.plus(env.window()) };
        (0..expired).for_each(|view| self.complaints.make(env, view, reach(view)));
        let mut left = self.complaints.upheld(env);
        if self.outage.stale > head {
            // A quorum that seems missing may only be slow, and then it needs this validator's vote.
            self.complaints.make(env, 0, self.outage.stale);
            left.0[0] = left.0[0].max(self.outage.stale.min(self.complaints.joined(env).0[0]));
        }
        // Complaints can be delayed for ever, so in the end it refuses on its own (rule V3).
        match ViewTimer::refuses(env, timeout, due) {
            true => Complaint::of_all(last),
            false => left,
        }
    }

    /// Whom to send copies of the votes for a leader, and whom the certificates that such copies make.
    pub fn relays_and_neighbours(&self) -> (ValidatorSet, ValidatorSet) {
        let relays = self.tuning.relays.unwrap_or(true).then(|| self.links.relays.clone());
        (relays.unwrap_or_default(), self.links.neighbours.clone())
    }

    pub fn on_complaint(&mut self, env: &Env, from: ValidatorId, report: ComplaintReport) {
        self.complaints.add(env, from, report);
    }

    /// What to complain of to everybody now. Unless it is wanted `again`, only what is new.
    pub fn complaint(
        &mut self,
        env: &mut Env,
        head: BlockNumber,
        again: bool,
    ) -> Option<ComplaintReport> {
        self.complaints.take_due(env, &self.links, head, again)
    }

    /// Nothing has checked the `message`, so it may only count for or against its sender.
    pub fn on_agreement_message(
        &mut self,
        env: &Env,
        from: ValidatorId,
        message: &AgreementMessage,
    ) {
        match &message.body {
            ViewMessage::Propose(proposal) => {
                if let Some(cut) = &proposal.compact {
                    self.unordered.on_proposal(from, message.instance, &cut.tips);
                }
                if message.view == View(0) {
                    self.outage.on_proposal(env, message.instance);
                }
                if message.view == View(0) && self.tuning.watch_decisions != Some(false) {
                    self.hidden_decisions.on_proposal(env, from, message.instance);
                }
            }
            ViewMessage::CommitCertificate(_) => {
                self.hidden_decisions.on_commit_certificate(from, message.instance)
            }
            _ => {}
        }
    }

    /// The lanes whose certificates to forward to `leader` now.
    pub fn lanes_to_forward(&mut self, env: &mut Env, leader: ValidatorId) -> ValidatorSet {
        // Its proposals come late, and so seem to leave everything out. It is being replaced anyway.
        if self.links.is_too_thin_to_lead(leader) {
            return ValidatorSet::default();
        }
        let timeout = self.view_timer.timeout(env, &self.links);
        self.unordered.lanes_to_forward(env, timeout, leader)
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
        self.catch_up.sources_of_proofs(env, &self.links, lag)
    }

    /// While a peer is ahead: the block to fast-forward to now, if any, and whom to ask for it.
    pub fn fast_forward(
        &mut self,
        env: &mut Env,
        lag: &Lag,
    ) -> Option<(BlockNumber, Vec<ValidatorId>)> {
        self.catch_up.fast_forward(env, &self.links, lag)
    }

    /// Whom to ask now for the recent blocks that end with `target`, if anybody.
    pub fn sources_of_recent_blocks(
        &mut self,
        env: &mut Env,
        lag: &Lag,
        target: BlockNumber,
    ) -> Option<Vec<ValidatorId>> {
        self.catch_up.sources_of_recent_blocks(env, &self.links, lag, target)
    }

    /// A `peer` claims a later epoch. This validator `is_close` if it lacks only blocks and signatures that are due.
    pub fn on_later_epoch(&mut self, env: &Env, peer: ValidatorId, is_close: bool) {
        self.proof_sources.on_ahead(env, peer, is_close);
    }

    /// Whom to ask now for the proof that the epoch has ended.
    pub fn source_of_handover(&mut self, env: &mut Env) -> Option<ValidatorId> {
        self.proof_sources.next(env)
    }

    /// Whether several attempts in a row have brought no recent blocks.
    pub fn fast_forwards_in_vain(&self) -> bool {
        self.catch_up.fast_forwards_in_vain()
    }
}
