//! A validator as a voter in one view: one lock vote and one commit vote for each proposer
//! (rules A2 and A3). Each is on disk before it leaves, and a repeated request gets it again.

use std::collections::BTreeMap;

use tidelog_core::{Ballot, Digest, Statement, ValidatorId, ValidatorSet, Vote};

use super::records::Records;
use crate::context::Context;
use crate::dispersal::Lanes;
use crate::wire::{
    AgreementMessage, AvailabilityCertificate, CompactCut, Cut, QuorumCertificate, Record, Round,
    ViewMessage,
};

#[derive(Default)]
pub(super) struct Voter {
    /// The cut that each proposer got a lock vote for.
    lock_votes: BTreeMap<ValidatorId, (Digest, Option<Vote>)>,
    /// The lock certificate that each proposer got a commit vote for.
    commit_votes: BTreeMap<ValidatorId, (QuorumCertificate, Option<Vote>)>,
    /// The lock certificates that have come since the last poll, and are verified together.
    unverified: BTreeMap<ValidatorId, QuorumCertificate>,
    /// Fresh proposals with a tip that this validator cannot yet vouch for, or a timestamp that its
    /// clock does not allow. It keeps even those that are too old, since the others may decide one.
    waiting: BTreeMap<ValidatorId, Waiting>,
    /// The version of the lanes at which those were last tried.
    tried_at: u64,
    /// The proposers that have sent a full cut.
    answered: ValidatorSet,
    /// Whether a relay's lock certificate has had the commit vote, and the leader's has yet to come.
    is_ahead_of_leader: bool,
}

struct Waiting {
    ballot: Ballot,
    compact: CompactCut,
    cut: Option<Cut>,
    /// Whether it had no batch at all for some tip, at the last try.
    has_unknown_tip: bool,
    /// Whether only the clock was against it, at the last try.
    is_vouched: bool,
    /// Whether it last came so early that the vote must not wait for the clock alone.
    is_premature: bool,
}

fn reply(cx: &mut Context, ballot: &Ballot, body: ViewMessage) {
    cx.send(
        ballot.proposer,
        AgreementMessage { instance: ballot.instance, view: ballot.view, body },
    );
}

/// The cut with this `digest`, if `lanes` knows all the tips of its `compact` form.
fn expand(compact: &CompactCut, digest: &Digest, lanes: &Lanes) -> Option<Cut> {
    let tips = compact.tips.iter().map(|(lane, id)| lanes.likely_tip(*lane, *id));
    let CompactCut { leader, timestamp, .. } = *compact;
    let cut = Cut { tips: tips.collect::<Option<_>>()?, leader, timestamp };
    (cut.digest() == *digest).then_some(cut)
}

/// Whether a fresh `cut` may get a vote now (rule T2). A leader's must have a timestamp, or a liar
/// could lead for ever and check no block. Any other must have none, since refusing an old one
/// could stall an asynchronous view.
fn is_timely(cx: &mut Context, ballot: &Ballot, cut: &Cut, is_premature: bool) -> bool {
    let Context { clock, env, .. } = cx;
    match (env.rules.has_leader(ballot.view), cut.timestamp.known()) {
        (true, Some(timestamp)) if is_premature && clock.is_beyond_head(timestamp) => false,
        (true, Some(timestamp)) => clock.allows_cut(env, timestamp),
        (false, None) => true,
        _ => false,
    }
}

impl Voter {
    pub fn note_lock_vote(&mut self, ballot: &Ballot) {
        let earlier = self.lock_votes.insert(ballot.proposer, (ballot.cut, None));
        assert!(earlier.is_none(), "a proposer gets one lock vote in a view (rule A2)");
    }

    pub fn note_commit_vote(&mut self, certificate: QuorumCertificate) {
        let earlier = self.commit_votes.insert(certificate.ballot.proposer, (certificate, None));
        assert!(earlier.is_none(), "a proposer gets one commit vote in a view (rule A3)");
    }

    pub fn has_voted(&self) -> bool {
        !self.lock_votes.is_empty() || !self.commit_votes.is_empty()
    }

    pub fn lock_certificate(&self, proposer: ValidatorId) -> Option<&QuorumCertificate> {
        self.commit_votes.get(&proposer).map(|(certificate, _)| certificate)
    }

    /// The cut and the vote that it has sent the proposer in a `round`, since it was started.
    pub fn sent(&self, proposer: ValidatorId, round: Round) -> Option<(Digest, Vote)> {
        match round {
            Round::Lock => self.lock_votes.get(&proposer).and_then(|it| Some((it.0, it.1?))),
            Round::Commit => {
                self.commit_votes.get(&proposer).and_then(|it| Some((it.0.ballot.cut, it.1?)))
            }
        }
    }

    /// Whether the proposer has had its lock vote. If that was for this ballot, it gets it again.
    pub fn repeat_lock_vote(&mut self, cx: &mut Context, ballot: &Ballot) -> bool {
        let Some((cut, vote)) = self.lock_votes.get_mut(&ballot.proposer) else { return false };
        if *cut == ballot.cut {
            let vote = *vote.get_or_insert_with(|| cx.signer.vote(&Statement::Lock(*ballot)));
            reply(cx, ballot, ViewMessage::LockVote(ballot.cut, vote));
        }
        true
    }

    /// Casts the lock vote. A fresh cut is kept with it, to serve to whoever must apply it.
    pub fn vote(
        &mut self,
        cx: &mut Context,
        records: &mut Records,
        ballot: Ballot,
        fresh: Option<Cut>,
    ) {
        debug_assert!(fresh.as_ref().is_none_or(|cut| cut.digest() == ballot.cut));
        self.waiting.remove(&ballot.proposer);
        self.note_lock_vote(&ballot);
        records.add(cx, &Record::LockVote(ballot, fresh));
        self.repeat_lock_vote(cx, &ballot);
    }

    /// Votes for a fresh cut if it can vouch for every tip, and otherwise asks the proposer for the
    /// certificates that it lacks.
    pub fn on_fresh_cut(
        &mut self,
        cx: &mut Context,
        lanes: &mut Lanes,
        records: &mut Records,
        ballot: Ballot,
        compact: CompactCut,
    ) {
        let known = self.waiting.remove(&ballot.proposer).filter(|it| it.ballot == ballot);
        let is_premature = compact.timestamp.known().is_some_and(|it| cx.clock.is_premature(it));
        let mut proposal = known.unwrap_or(Waiting {
            ballot,
            compact,
            cut: None,
            has_unknown_tip: false,
            is_vouched: false,
            is_premature,
        });
        proposal.is_premature = is_premature;
        if let Some(lacking) = self.try_to_vote(cx, lanes, records, proposal) {
            reply(cx, &ballot, ViewMessage::WantCut(lacking));
        }
    }

    /// The cut with this `digest`, if that waits for its vote.
    pub fn waiting_cut(&self, digest: &Digest) -> Option<&Cut> {
        self.waiting.values().filter(|it| it.ballot.cut == *digest).find_map(|it| it.cut.as_ref())
    }

    /// Whether a proposal of this proposer waits for its vote.
    pub fn keeps_waiting(&self, proposer: ValidatorId) -> bool {
        self.waiting.contains_key(&proposer)
    }

    /// Whether any proposal does for lack of a batch.
    pub fn lacks_a_tip(&self) -> bool {
        self.waiting.values().any(|it| !it.is_vouched)
    }

    /// Takes a proposer's answer to `WantCut`. The first is free of charge (rule M5): an honest one
    /// can fall short, since the question named only the tips that were unknown.
    pub fn on_full_cut(
        &mut self,
        cx: &mut Context,
        lanes: &mut Lanes,
        records: &mut Records,
        proposer: ValidatorId,
        (cut, certificates): (Cut, Vec<AvailabilityCertificate>),
    ) {
        let Some(proposal) = self.waiting.get_mut(&proposer) else { return };
        let (ballot, is_repeat) = (proposal.ballot, !self.answered.insert(proposer));
        if (is_repeat && !cx.may_verify_for(proposer)) || cut.digest() != ballot.cut {
            return;
        }
        let Some((lacking, not_kept)) =
            lanes.unvouched(cx, ballot.instance, &cut.tips, &certificates)
        else {
            return cx.env.ignore(proposer, "a false availability certificate");
        };
        if lacking.is_empty() && is_timely(cx, &ballot, &cut, proposal.is_premature) {
            return self.vote(cx, records, ballot, Some(cut));
        }
        proposal.is_vouched = lacking.is_empty();
        if is_repeat {
            cx.verified_in_vain(proposer, not_kept);
        }
        // The next answer must be enough by itself, so it asks also for what it could not keep.
        if proposal.cut.is_none()
            && let Some((lacking, _)) = lanes.unvouched(cx, ballot.instance, &cut.tips, &[])
        {
            (proposal.cut, proposal.is_vouched) = (Some(cut), lacking.is_empty());
            if !proposal.is_vouched {
                reply(cx, &ballot, ViewMessage::WantCut(lacking));
            }
        }
    }

    /// Tries the waiting proposals again, if the lanes have learned anything since the last try,
    /// or their time has come.
    ///
    /// A leader does not answer a question about early tips alone (rule V5). So if those have come
    /// and something else turns out to be lacking, it asks again.
    pub fn retry(&mut self, cx: &mut Context, lanes: &mut Lanes, records: &mut Records) {
        let has_news = std::mem::replace(&mut self.tried_at, lanes.version()) != lanes.version();
        let is_due = |_: &_, it: &mut Waiting| {
            let vouched = it.cut.as_ref().filter(|_| it.is_vouched);
            has_news || vouched.is_some_and(|cut| is_timely(cx, &it.ballot, cut, it.is_premature))
        };
        for (_, proposal) in Vec::from_iter(self.waiting.extract_if(.., is_due)) {
            let (ballot, was_vouched) = (proposal.ballot, proposal.is_vouched);
            let had_no_answer = proposal.has_unknown_tip && proposal.cut.is_none();
            if let Some(lacking) = self.try_to_vote(cx, lanes, records, proposal)
                && (was_vouched
                    || (had_no_answer && !self.waiting[&ballot.proposer].has_unknown_tip))
            {
                reply(cx, &ballot, ViewMessage::WantCut(lacking));
            }
        }
    }

    /// Votes, or else keeps the proposal and returns the lanes that it cannot vouch for. It has nothing to ask if the
    /// cut waits only for the clock.
    fn try_to_vote(
        &mut self,
        cx: &mut Context,
        lanes: &mut Lanes,
        records: &mut Records,
        mut proposal: Waiting,
    ) -> Option<ValidatorSet> {
        let Waiting { ballot, compact, cut, is_premature, .. } = &mut proposal;
        *cut = cut.take().or_else(|| expand(compact, &ballot.cut, lanes));
        let lacking: ValidatorSet = match cut {
            // It gets no vote below, so a validator that is behind verifies nothing for it.
            Some(cut) if cut.timestamp.known().is_some_and(|it| cx.clock.is_stale(it)) => {
                ValidatorSet::default()
            }
            Some(cut) => lanes.unvouched(cx, ballot.instance, &cut.tips, &[])?.0,
            None => {
                let unknown =
                    compact.tips.iter().filter(|it| lanes.likely_tip(it.0, it.1).is_none());
                unknown.map(|(lane, _)| *lane).collect()
            }
        };
        let vouched = cut.as_ref().filter(|_| lacking.is_empty());
        let is_vouched = vouched.is_some();
        if vouched.is_some_and(|it| is_timely(cx, ballot, it, *is_premature)) {
            self.vote(cx, records, proposal.ballot, proposal.cut);
            return None;
        }
        proposal.has_unknown_tip = proposal.cut.is_none() && !lacking.is_empty();
        proposal.is_vouched = is_vouched;
        self.waiting.insert(proposal.ballot.proposer, proposal);
        (!is_vouched).then_some(lacking)
    }

    /// Takes a proposer's lock certificate, for [`Self::cast_commit_votes`].
    pub fn on_lock_certificate(&mut self, cx: &mut Context, certificate: QuorumCertificate) {
        let ballot = certificate.ballot;
        match self.commit_votes.contains_key(&ballot.proposer) {
            // The vote has crossed it on the way. If that was lost, the leader asks again.
            true if std::mem::take(&mut self.is_ahead_of_leader) => {}
            true => self.send_commit_vote(cx, ballot),
            false => _ = self.unverified.entry(ballot.proposer).or_insert(certificate),
        }
    }

    /// Takes the first lock certificate of a leader view, if a relay has made it. It has been verified.
    pub fn on_relayed_lock_certificate(
        &mut self,
        cx: &mut Context,
        records: &mut Records,
        certificate: QuorumCertificate,
    ) {
        self.is_ahead_of_leader = self.unverified.remove(&certificate.ballot.proposer).is_none();
        self.cast_commit_vote(cx, records, certificate);
    }

    /// Keeps the true lock certificates, and answers each with a commit vote. They are verified one
    /// by one only if they fail together.
    pub fn cast_commit_votes(&mut self, cx: &mut Context, records: &mut Records) {
        let (certificates, me) = (std::mem::take(&mut self.unverified), cx.me());
        let hold = |cx: &Context, these: &[&QuorumCertificate]| {
            let others = these.iter().filter(|it| it.ballot.proposer != me);
            let claims = Vec::from_iter(others.map(|it| (Statement::Lock(it.ballot), &it.votes)));
            claims.iter().all(|(_, votes)| votes.signers.len() >= cx.thresholds().q)
                && cx.verifier.verify_aggregates(&claims)
        };
        let all_hold = certificates.len() > 1 && hold(cx, &Vec::from_iter(certificates.values()));
        for certificate in certificates.into_values() {
            let ballot = certificate.ballot;
            if all_hold || hold(cx, &[&certificate]) {
                self.cast_commit_vote(cx, records, certificate);
            } else {
                cx.env.ignore(ballot.proposer, "a false lock certificate");
            }
        }
    }

    fn cast_commit_vote(
        &mut self,
        cx: &mut Context,
        records: &mut Records,
        certificate: QuorumCertificate,
    ) {
        let ballot = certificate.ballot;
        records.add(cx, &Record::CommitVote(certificate.clone()));
        self.note_commit_vote(certificate);
        self.send_commit_vote(cx, ballot);
    }

    fn send_commit_vote(&mut self, cx: &mut Context, ballot: Ballot) {
        if let Some((_, vote)) =
            self.commit_votes.get_mut(&ballot.proposer).filter(|it| it.0.ballot == ballot)
        {
            let vote = *vote.get_or_insert_with(|| cx.signer.vote(&Statement::Commit(ballot)));
            reply(cx, &ballot, ViewMessage::CommitVote(ballot.cut, vote));
        }
    }
}
