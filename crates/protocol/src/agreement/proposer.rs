//! A validator as a proposer in one view: its proposal, then its lock certificate, and then its
//! commit certificate (rules A2 to A4).

use std::collections::BTreeSet;
use std::time::Duration;

use tidelog_core::{Ballot, Statement, Tip, ValidatorId, ValidatorSet, Vote};

use crate::context::Context;
use crate::dispersal::Lanes;
use crate::env::Env;
use crate::tally::Tally;
use crate::wire::{
    AgreementMessage, AvailabilityCertificate, OwnProposal, Proposal, QuorumCertificate,
    ViewChangeCertificate, ViewMessage,
};

pub(super) struct Proposer {
    pub proposal: OwnProposal,
    /// The tips that it has proposed without their certificates (rule V5).
    early: Vec<Tip>,
    /// Those whose certificates it had, and has not verified.
    claimed: Vec<Tip>,
    /// The lanes of which the proposal therefore does not hold all certificates.
    unverified: ValidatorSet,
    proposed_at: Duration,
    lock_votes: Tally,
    /// Whether it has not shown itself the proposal, to spare itself the work of a vote (rule V8).
    pub spares_own_vote: bool,
    /// Since when its own lock vote would have made a quorum, until it casts that.
    one_short_since: Option<Duration>,
    lock_certificate: Option<QuorumCertificate>,
    commit_votes: Tally,
    commit_certificate: Option<QuorumCertificate>,
}

impl Proposer {
    pub fn new(cx: &Context, proposal: OwnProposal, claimed: Vec<Tip>) -> Self {
        let unproven = proposal.fresh.iter().flat_map(|(cut, shown)| uncertified(&cut.tips, shown));
        let early = Vec::from_iter(unproven.filter(|tip| !claimed.contains(tip)));
        Self {
            unverified: claimed.iter().chain(&early).map(|tip| tip.lane).collect(),
            early,
            claimed,
            proposed_at: cx.now(),
            lock_votes: Tally::new(Statement::Lock(proposal.ballot)),
            spares_own_vote: false,
            one_short_since: None,
            commit_votes: Tally::new(Statement::Commit(proposal.ballot)),
            proposal,
            lock_certificate: None,
            commit_certificate: None,
        }
    }

    /// Since when a proposal with tips that it cannot prove has been waiting for its lock votes.
    pub fn early_since(&self) -> Option<Duration> {
        let is_proven = self.early.is_empty() && self.claimed.is_empty();
        (self.lock_certificate.is_none() && !is_proven).then_some(self.proposed_at)
    }

    /// Once all its early tips have certificates, repeats the proposal to the validators that have
    /// not voted. Each then asks for just what it lacks, and is now answered. A tip whose claim
    /// proves false counts as an early one.
    pub fn certify_early_tips(
        &mut self,
        cx: &mut Context,
        lanes: &mut Lanes,
        new_view: &Option<ViewChangeCertificate>,
    ) {
        let claimed = std::mem::take(&mut self.claimed);
        self.early.extend(uncertified(&claimed, &lanes.certificates(cx, &lanes_of(&claimed))));
        self.early.retain(|tip| !lanes.is_ordered(tip));
        let certificates = lanes.certificates(cx, &lanes_of(&self.early));
        if uncertified(&self.early, &certificates).next().is_none() {
            self.early.clear();
            self.send_latest(cx, &cx.env.everyone(), new_view);
        }
    }

    /// Shows itself the proposal, if that lacks only its own vote and that `is_due`.
    pub fn cast_spared_vote(
        &mut self,
        cx: &mut Context,
        is_due: impl Fn(&mut Env, Duration, Duration) -> bool,
        new_view: &Option<ViewChangeCertificate>,
    ) {
        let is_due = |since: &mut Duration| is_due(&mut cx.env, self.proposed_at, *since);
        if self.one_short_since.take_if(is_due).is_some() {
            self.spares_own_vote = false;
            self.send_latest(cx, &ValidatorSet::from_iter([cx.me()]), new_view);
        }
    }

    fn message(&self, body: ViewMessage) -> AgreementMessage {
        let Ballot { instance, view, .. } = self.proposal.ballot;
        AgreementMessage { instance, view, body }
    }

    /// Sends its latest step to those of `to` that have not answered it.
    pub fn send_latest(
        &self,
        cx: &mut Context,
        to: &ValidatorSet,
        new_view: &Option<ViewChangeCertificate>,
    ) {
        let (to, body) = match (&self.commit_certificate, &self.lock_certificate) {
            (Some(commit), _) => (to.clone(), ViewMessage::CommitCertificate(commit.clone())),
            (_, Some(lock)) => {
                (self.commit_votes.missing(to), ViewMessage::LockCertificate(lock.clone()))
            }
            _ => {
                let proposal = Proposal {
                    cut: self.proposal.ballot.cut,
                    compact: self.proposal.fresh.as_ref().map(|(cut, _)| cut.compact()),
                    new_view: new_view.clone(),
                };
                (self.lock_votes.missing(to), ViewMessage::Propose(Box::new(proposal)))
            }
        };
        cx.send_to(to, self.message(body));
    }

    pub fn on_want_cut(
        &self,
        cx: &mut Context,
        lanes: &mut Lanes,
        voter: ValidatorId,
        asked: &ValidatorSet,
    ) {
        let Some((cut, stored)) = &self.proposal.fresh else { return };
        // For an early tip it has nothing to show, and the voter's chunk is most likely on its way.
        let early = lanes_of(&self.early);
        let can_help = asked.is_empty() || asked.iter().any(|lane| !early.contains(lane));
        if can_help && cx.may_answer(voter, 1) {
            // Most questions never come, so a claim is verified only now.
            let unverified = self.unverified.iter().filter(|lane| asked.contains(*lane)).collect();
            let mut late = lanes.certificates(cx, &unverified);
            late.retain(|it| {
                cut.tips.iter().any(|tip| tip.lane == it.header.lane && tip.id() >= it.header.id())
            });
            let stored = stored.iter().filter(|it| asked.contains(it.header.lane));
            let mut shown = Vec::from_iter(stored.filter(|it| !late.contains(it)).cloned());
            shown.append(&mut late);
            cx.answer(voter, self.message(ViewMessage::Cut(cut.clone(), shown)));
        }
    }

    pub fn on_lock_vote(&mut self, cx: &mut Context, voter: ValidatorId, vote: Vote) {
        if self.lock_certificate.is_none() {
            self.lock_certificate =
                certify(cx, self.proposal.ballot, &mut self.lock_votes, (voter, vote));
            let is_one_short = self.lock_votes.len() + 1 == cx.thresholds().q
                && !self.lock_votes.has(cx.me())
                && self.spares_own_vote;
            self.one_short_since = is_one_short.then(|| self.one_short_since.unwrap_or(cx.now()));
            if let Some(lock) = &self.lock_certificate {
                cx.broadcast(self.message(ViewMessage::LockCertificate(lock.clone())));
            }
        }
    }

    pub fn on_commit_vote(&mut self, cx: &mut Context, voter: ValidatorId, vote: Vote) {
        if self.commit_certificate.is_none() {
            self.commit_certificate =
                certify(cx, self.proposal.ballot, &mut self.commit_votes, (voter, vote));
            if let Some(commit) = &self.commit_certificate {
                cx.broadcast(self.message(ViewMessage::CommitCertificate(commit.clone())));
            }
        }
    }
}

fn lanes_of(tips: &[Tip]) -> ValidatorSet {
    tips.iter().map(|tip| tip.lane).collect()
}

fn uncertified(
    tips: &[Tip],
    certificates: &[AvailabilityCertificate],
) -> impl Iterator<Item = Tip> {
    let certified: BTreeSet<_> = certificates.iter().map(|it| it.header.tip()).collect();
    tips.iter().copied().filter(move |tip| !certified.contains(tip))
}

/// Adds a vote to `tally`, and returns the certificate if that completes a quorum.
fn certify(
    cx: &mut Context,
    ballot: Ballot,
    tally: &mut Tally,
    (voter, vote): (ValidatorId, Vote),
) -> Option<QuorumCertificate> {
    tally.add(voter, vote);
    let votes = tally.quorum(cx)?;
    tracing::debug!(instance = %ballot.instance, view = %ballot.view, "has a quorum of votes");
    Some(QuorumCertificate { ballot, votes })
}
