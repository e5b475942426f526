//! One agreement instance: which view a validator is in, and what moves it on (rules A2 to A10).

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::{Ballot, BlockNumber, Digest, Timestamp, Tip, ValidatorId, ValidatorSet, View};

use super::election::Election;
use super::proposer::Proposer;
use super::records::Records;
use super::relay::{Relay, Routes};
use super::view_changes::ViewChanges;
use super::voter::Voter;
use crate::backoff::Backoff;
use crate::context::Context;
use crate::dispersal::{Certified, Claims, Lanes};
use crate::env::Env;
use crate::wire::{
    AgreementMessage, Cut, ElectedCertificate, Leaders, OwnProposal, Proposal, QuorumCertificate,
    Record, Round, ViewChange, ViewChangeCertificate, ViewMessage, ViewState,
};

/// How long a view may last before its messages are sent again.
const RESEND_AFTER: Duration = Duration::from_millis(1500);

pub(super) struct Instance {
    number: BlockNumber,
    leaders: Leaders,
    state: ViewState,
    records: Records,
    current: CurrentView,
    /// The elections of the views that it has left. It may be the only honest holder of a winner's
    /// commit certificate, and learn the coin only later (rule A6).
    past_elections: BTreeMap<View, Election>,
}

/// The state of one view.
struct CurrentView {
    proposer: Option<Proposer>,
    voter: Voter,
    /// One for each round.
    relays: [Relay; 2],
    election: Election,
    view_changes: ViewChanges,
    /// Who has been sent its view change.
    told: ValidatorSet,
    resend: Backoff,
}

impl CurrentView {
    fn new(cx: &Context, instance: BlockNumber, leaders: Leaders, view: View) -> Self {
        let leader = cx.rules().has_leader(view).then(|| leaders[view.0 as usize]);
        Self {
            proposer: None,
            voter: Voter::default(),
            relays: Round::BOTH.map(Relay::new),
            election: Election::new(instance, view, leader),
            view_changes: ViewChanges::new(instance, view),
            told: ValidatorSet::default(),
            resend: Backoff::new(cx.now(), RESEND_AFTER),
        }
    }
}

impl Instance {
    /// Takes the instance up where its `stored` records leave it, or at the start if it has none.
    pub fn new(cx: &Context, number: BlockNumber, leaders: Leaders, stored: &[&Record]) -> Self {
        let state = stored.iter().find_map(|record| match record {
            Record::ViewState(_, state) => Some(state.clone()),
            _ => None,
        });
        let state = state.unwrap_or_default();
        let (view, mut records) = (state.view, Records::default());
        let mut current = CurrentView::new(cx, number, leaders, view);
        current.election.coin = state.coin;
        if !stored.is_empty() {
            // The restart may have lost its last messages, and the instance is not open yet when
            // the peers connect.
            current.resend = Backoff::at_once(cx.now(), RESEND_AFTER);
        }
        for record in stored {
            records.restore(record);
            match record {
                Record::Proposal(own) if own.ballot.view == view => {
                    current.proposer = Some(Proposer::new(cx, own.clone(), Vec::new()))
                }
                Record::LockVote(ballot, _) if ballot.view == view => {
                    current.voter.note_lock_vote(ballot)
                }
                Record::CommitVote(certificate) if certificate.ballot.view == view => {
                    current.voter.note_commit_vote(certificate.clone())
                }
                _ => {}
            }
        }
        Self { number, leaders, state, records, current, past_elections: BTreeMap::new() }
    }

    pub fn view(&self) -> View {
        self.state.view
    }

    /// The one proposer of the current view, if that is a leader view.
    pub fn leader(&self) -> Option<ValidatorId> {
        self.current.election.leader
    }

    /// Whether this validator has voted in it or has changed view.
    pub fn is_under_way(&self) -> bool {
        self.view() > View(0) || self.has_voted()
    }

    /// Whether it has sent its view change in the current view.
    pub fn has_stopped(&self) -> bool {
        self.state.stopped
    }

    /// Whether it has voted in the current view.
    pub fn has_voted(&self) -> bool {
        self.current.voter.has_voted()
    }

    /// Whether a proposal has been made or heard in the current view.
    pub fn has_proposal(&self) -> bool {
        let CurrentView { proposer, voter, .. } = &self.current;
        proposer.is_some()
            || voter.has_voted()
            || self.leader().is_some_and(|it| voter.keeps_waiting(it))
    }

    /// A fresh cut that has this validator's vote, waits for it, or is its own.
    pub fn cut(&self, digest: &Digest) -> Option<&Cut> {
        let own = self.current.proposer.as_ref().filter(|it| it.proposal.ballot.cut == *digest);
        let own = own.and_then(|it| Some(&it.proposal.fresh.as_ref()?.0));
        own.or(self.records.cut(digest)).or_else(|| self.current.voter.waiting_cut(digest))
    }

    /// The tips that this validator has proposed in the current view.
    pub fn proposed(&self) -> &[Tip] {
        let fresh = self.current.proposer.as_ref().and_then(|it| it.proposal.fresh.as_ref());
        fresh.map_or(&[], |(cut, _)| &cut.tips)
    }

    pub fn prune(self, cx: &mut Context) {
        self.records.prune(cx);
    }

    fn message(&self, body: ViewMessage) -> AgreementMessage {
        AgreementMessage { instance: self.number, view: self.view(), body }
    }

    fn ballot(&self, proposer: ValidatorId, cut: Digest) -> Ballot {
        Ballot { instance: self.number, view: self.view(), proposer, cut }
    }

    /// The cut that is dictated by the certificate with which it entered this view.
    pub fn dictated(&self) -> Option<Digest> {
        self.state.new_view.as_ref()?.dictated()
    }

    /// Enters a later view, if the message has a certificate that opens it.
    pub fn follow(&mut self, cx: &mut Context, from: ValidatorId, message: &AgreementMessage) {
        let new_view = match &message.body {
            ViewMessage::NewView(certificate) => Some(&**certificate),
            ViewMessage::Propose(proposal) => proposal.new_view.as_ref(),
            _ => None,
        };
        let Some(new_view) = new_view.filter(|_| message.view > self.view()) else { return };
        match new_view.opens(&*cx.verifier, self.number, message.view) {
            true => self.enter(cx, message.view, new_view.clone()),
            false => cx.env.ignore(from, "a false view-change certificate"),
        }
    }

    fn enter(&mut self, cx: &mut Context, view: View, new_view: ViewChangeCertificate) {
        assert!(view > self.view(), "a view is never entered twice (rule A9)");
        let next = CurrentView::new(cx, self.number, self.leaders, view);
        self.past_elections
            .insert(self.view(), std::mem::replace(&mut self.current, next).election);
        let locks = self.state.lock.take().into_iter().chain(new_view.lock.clone());
        let lock = locks.max_by_key(|lock| lock.ballot().view);
        debug_assert!(lock.as_ref().is_none_or(|lock| lock.ballot().view < view));
        self.state = ViewState { view, new_view: Some(new_view), stopped: false, coin: None, lock };
        self.records.add(cx, &Record::ViewState(self.number, self.state.clone()));
    }

    /// Takes what may still decide a view that it has left: a commit certificate, or the coin.
    pub fn handle_late(&mut self, cx: &mut Context, from: ValidatorId, message: AgreementMessage) {
        let Some(election) = self.past_elections.get_mut(&message.view) else { return };
        let is_own =
            |it: &Ballot| (it.instance, it.view, it.proposer) == (self.number, message.view, from);
        match message.body {
            ViewMessage::ViewChange(it) if !election.on_view_change(cx, it.coin) => {
                cx.env.ignore(from, "a false coin")
            }
            ViewMessage::CommitCertificate(it) if is_own(&it.ballot) => {
                election.on_commit_certificate(cx, it)
            }
            _ => {}
        }
    }

    /// Takes a message of the current view.
    pub fn handle(
        &mut self,
        cx: &mut Context,
        lanes: &mut Lanes,
        from: ValidatorId,
        body: ViewMessage,
    ) {
        use ViewMessage::{CommitCertificate, LockCertificate, Propose};
        let owner = self.leader().unwrap_or(from);
        if let LockCertificate(certificate) | CommitCertificate(certificate) = &body
            && certificate.ballot != self.ballot(owner, certificate.ballot.cut)
        {
            return cx.env.ignore(from, "a ballot that is neither its own nor its leader's");
        }
        match body {
            Propose(_) if from != owner => {
                cx.env.ignore(from, "a ballot in a view that it does not lead")
            }
            LockCertificate(it) if from != owner => self.on_relayed(cx, from, Round::Lock, it),
            CommitCertificate(it) if from != owner => self.on_relayed(cx, from, Round::Commit, it),
            ViewMessage::VoteCopy(round, cut, vote)
                if self.leader().is_some_and(|it| it != cx.me()) =>
            {
                let ballot = self.ballot(owner, cut);
                self.current.relays[round as usize].on_copy(from, ballot, vote)
            }
            _ => self.handle_direct(cx, lanes, from, body),
        }
    }

    /// Whether it has a use for its leader's certificate of this `round`. A leader goes by the votes
    /// that it was sent itself, since it hands over only to their senders (rule V4).
    fn wants_certificate(&self, cx: &Context, round: Round) -> bool {
        self.leader().filter(|it| *it != cx.me()).is_some_and(|leader| match round {
            Round::Lock => {
                !self.state.stopped && self.current.voter.lock_certificate(leader).is_none()
            }
            Round::Commit => !self.current.election.has_commit_certificate(leader),
        })
    }

    /// It is verified at once, so that a false one cannot take the place of the leader's.
    fn on_relayed(
        &mut self,
        cx: &mut Context,
        relay: ValidatorId,
        round: Round,
        it: QuorumCertificate,
    ) {
        if self.wants_certificate(cx, round) {
            match cx.verifier.verify_quorum(round.statement(it.ballot), &it.votes) {
                true => self.take_certificate(cx, round, it),
                false => cx.env.ignore(relay, "a false certificate of its leader's"),
            }
        }
    }

    fn take_certificate(&mut self, cx: &mut Context, round: Round, it: QuorumCertificate) {
        match round {
            Round::Lock => {
                self.current.voter.on_relayed_lock_certificate(cx, &mut self.records, it)
            }
            Round::Commit => self.current.election.on_true_commit_certificate(it),
        }
    }

    /// Sends the relays its new votes, and makes certificates of the copies that it has (rule V6).
    fn relay(&mut self, cx: &mut Context, routes: &Routes) {
        let Some(leader) = self.leader() else { return };
        for round in Round::BOTH {
            if let Some((cut, vote)) = self.current.voter.sent(leader, round)
                && !self.state.stopped
            {
                let ballot = self.ballot(leader, cut);
                self.current.relays[round as usize].send_copy(cx, routes, ballot, vote);
            }
            if self.wants_certificate(cx, round)
                && let Some(it) = self.current.relays[round as usize].certify(cx, routes)
            {
                self.take_certificate(cx, round, it);
            }
        }
    }

    /// Takes a message that has passed through no relay.
    fn handle_direct(
        &mut self,
        cx: &mut Context,
        lanes: &mut Lanes,
        from: ValidatorId,
        body: ViewMessage,
    ) {
        use ViewMessage::{CommitCertificate, LockCertificate, Propose};
        let (voting, records) = (!self.state.stopped, &mut self.records);
        let CurrentView { proposer, voter, election, view_changes, .. } = &mut self.current;
        match (body, proposer) {
            (Propose(proposal), _) if voting => self.on_proposal(cx, lanes, from, *proposal),
            (ViewMessage::Cut(cut, certificates), _) if voting => {
                voter.on_full_cut(cx, lanes, records, from, (cut, certificates));
            }
            (LockCertificate(it), _) if voting => voter.on_lock_certificate(cx, it),
            (ViewMessage::WantCut(asked), Some(own)) => own.on_want_cut(cx, lanes, from, &asked),
            // A vote for another cut may be honest, and answer a proposal that it has forgotten.
            (ViewMessage::LockVote(cut, vote), Some(own)) if cut == own.proposal.ballot.cut => {
                own.on_lock_vote(cx, from, vote)
            }
            (ViewMessage::CommitVote(cut, vote), Some(own)) if cut == own.proposal.ballot.cut => {
                own.on_commit_vote(cx, from, vote)
            }
            (CommitCertificate(commit), _) => election.on_commit_certificate(cx, commit),
            (ViewMessage::CoinShare(share), _) => election.on_share(from, share),
            (ViewMessage::ViewChange(it), _) => match election.on_view_change(cx, it.coin) {
                true => view_changes.add(cx, from, *it),
                false => cx.env.ignore(from, "a false coin"),
            },
            _ => {}
        }
    }

    fn on_proposal(
        &mut self,
        cx: &mut Context,
        lanes: &mut Lanes,
        proposer: ValidatorId,
        proposal: Proposal,
    ) {
        let ballot = self.ballot(proposer, proposal.cut);
        if self.current.voter.repeat_lock_vote(cx, &ballot) {
            return;
        }
        // A proposal is safe if any certificate for this view allows it. So the proposer's need not
        // be verified if this validator's own allows the same.
        let dictated = proposal.new_view.as_ref().and_then(ViewChangeCertificate::dictated);
        if dictated != self.dictated() {
            // Only a proposal that waits for its vote can bring the same work again.
            let is_repeat = self.current.voter.keeps_waiting(proposer);
            if is_repeat && !cx.may_verify_for(proposer) {
                return;
            }
            let opens =
                |it: &ViewChangeCertificate| it.opens(&*cx.verifier, self.number, ballot.view);
            if !proposal.new_view.as_ref().is_some_and(opens) {
                return cx.env.ignore(proposer, "a false view-change certificate");
            }
            cx.verified_in_vain(proposer, is_repeat.into());
        }
        let (voter, records) = (&mut self.current.voter, &mut self.records);
        match (dictated, proposal.compact) {
            (Some(cut), _) if cut == ballot.cut => voter.vote(cx, records, ballot, None),
            (None, Some(compact)) => voter.on_fresh_cut(cx, lanes, records, ballot, compact),
            _ => cx.env.ignore(proposer, "a cut that its view-change certificate forbids"),
        }
    }

    /// Does all that is due in the view, and returns the decision once there is one.
    pub fn drive(
        &mut self,
        cx: &mut Context,
        lanes: &mut Lanes,
        routes: &Routes,
    ) -> Option<ElectedCertificate> {
        self.relay(cx, routes);
        if let Some(share) = self.current.election.release_share(cx) {
            cx.broadcast(self.message(ViewMessage::CoinShare(share)));
        }
        self.current.election.make_coin(cx);
        let late = self.past_elections.values_mut().find_map(|election| election.decision(cx));
        if let Some(decision) = late.or_else(|| self.current.election.decision(cx)) {
            return Some(decision);
        }
        if !self.state.stopped {
            self.current.voter.cast_commit_votes(cx, &mut self.records);
        }
        // Once f + 1 have left a leader view, too few remain for its leader to get a quorum.
        let CurrentView { election, view_changes, .. } = &self.current;
        let is_withdrawn = election.leader.is_some_and(|leader| view_changes.has(leader));
        if election.coin.is_some() || view_changes.len() > cx.thresholds().f || is_withdrawn {
            // No complaint shows that a withdrawal has ended the view for all, so this must.
            self.leave_view(cx, is_withdrawn && !self.state.stopped);
        }
        if let Some(new_view) = self.current.view_changes.certificate(cx) {
            self.enter(cx, self.view().next(), new_view);
        }
        if !self.state.stopped {
            self.current.voter.retry(cx, lanes, &mut self.records);
            self.relay(cx, routes);
        }
        if self.current.resend.due(&mut cx.env) {
            let to = cx.env.repeat_to();
            self.resend(cx, &to);
        }
        None
    }

    /// Whether this validator is a proposer of the view, and has yet to propose.
    pub fn may_propose(&self, cx: &Context) -> bool {
        self.current.proposer.is_none()
            && !self.state.stopped
            && self.leader().is_none_or(|it| it == cx.me())
    }

    /// Whether its lock vote waits for a chunk or a certificate.
    pub fn lacks_a_tip(&self) -> bool {
        self.current.voter.lacks_a_tip()
    }

    /// Since when its own proposal with early tips has been waiting for lock votes (rule V5).
    pub fn early_since(&self) -> Option<Duration> {
        self.current.proposer.as_ref().filter(|_| !self.state.stopped)?.early_since()
    }

    /// Votes for its own proposal, if that lacks only this vote and that `is_due`.
    pub fn cast_spared_vote(
        &mut self,
        cx: &mut Context,
        is_due: impl Fn(&mut Env, Duration, Duration) -> bool,
    ) {
        if let Some(proposer) = self.current.proposer.as_mut().filter(|_| !self.state.stopped) {
            proposer.cast_spared_vote(cx, is_due, &self.state.new_view);
        }
    }

    /// Helps such a proposal on with the certificates, if they have all come.
    pub fn certify_early_tips(&mut self, cx: &mut Context, lanes: &mut Lanes) {
        let waiting = self.current.proposer.iter_mut().filter(|it| it.early_since().is_some());
        waiting.for_each(|proposer| proposer.certify_early_tips(cx, lanes, &self.state.new_view));
    }

    /// Proposes the dictated cut, or else what is certified and the `early` tips,
    /// with a `leader` to follow. `which` says what claims to verify first. A leader that doubts its clock has no fresh
    /// cut to offer, and leaves its view, which makes everybody leave it (rule T4).
    pub fn propose(
        &mut self,
        cx: &mut Context,
        lanes: &mut Lanes,
        (early, which): (&[Tip], Claims),
        leader: ValidatorId,
    ) {
        assert!(self.may_propose(cx), "a proposer has one proposal in a view (rule A2)");
        let (mut everyone, mut claimed) = (cx.env.everyone(), Vec::new());
        let (cut, fresh) = match self.dictated() {
            Some(cut) => (cut, None),
            None => {
                let timestamp = match (self.leader(), cx.clock.believed()) {
                    (None, _) => Timestamp::NONE,
                    (Some(_), Some(timestamp)) => timestamp,
                    (Some(_), None) => return self.leave_view(cx, true),
                };
                let Certified { tips: certified, certificates, unverified } =
                    lanes.certified(cx, &everyone, which);
                claimed.extend(certified.iter().filter(|tip| unverified.contains(tip.lane)));
                // A claim may just have proved false, and what follows it then has no way to the cut.
                let follows = |tip: &Tip| lanes.uncertified(tip.lane).any(|it| it.0 == *tip);
                let early = early.iter().copied().filter(follows);
                let tips: BTreeMap<_, _> =
                    certified.into_iter().chain(early).map(|tip| (tip.lane, tip)).collect();
                let cut = Cut { tips: tips.into_values().collect(), leader, timestamp };
                (cut.digest(), Some((cut, certificates)))
            }
        };
        // Its own vote would need those claims verified. It casts that if the others' are late.
        let skips_own_vote = which == Claims::None && !claimed.is_empty();
        let (number, view) = (self.number.0, self.view().0);
        tracing::debug!(target: "steps", "proposing {number} {view} {} {}", early.len(), claimed.len());
        let proposal = OwnProposal { ballot: self.ballot(cx.me(), cut), fresh };
        self.records.add(cx, &Record::Proposal(proposal.clone()));
        let proposer = self.current.proposer.insert(Proposer::new(cx, proposal, claimed));
        if skips_own_vote {
            proposer.spares_own_vote = true;
            everyone.remove(cx.me());
        }
        proposer.send_latest(cx, &everyone, &self.state.new_view);
    }

    /// Stops voting and sends its view change, if the view's winner is known. If the next view has
    /// a leader, only that one needs it, unless `everybody` is to learn of it.
    pub fn leave_view(&mut self, cx: &mut Context, everybody: bool) {
        let Some(winner) = self.current.election.winner(cx) else { return };
        if !self.state.stopped {
            self.stop(cx, winner);
            // The others must enter this view to leave it, and its leader may have told only some.
            if self.leader().is_some() {
                self.send_new_view(cx, &cx.env.everyone());
            }
        }
        let next = self.view().next();
        let mut to = match everybody || !cx.rules().has_leader(next) {
            true => cx.env.everyone(),
            false => [self.leaders[next.0 as usize], cx.me()].into_iter().collect(),
        };
        self.current.told.iter().for_each(|peer| to.remove(peer));
        if !to.is_empty() {
            self.current.told.extend(to.iter());
            self.send_view_change(cx, to);
        }
    }

    /// This comes first, so that it cannot vote on a lock certificate which its view change left
    /// out (rule A7).
    fn stop(&mut self, cx: &mut Context, winner: ValidatorId) {
        let coin = self.current.election.coin;
        if let Some(certificate) = self.current.voter.lock_certificate(winner) {
            self.state.lock = Some(ElectedCertificate { certificate: certificate.clone(), coin });
        }
        (self.state.stopped, self.state.coin) = (true, coin);
        self.records.add(cx, &Record::ViewState(self.number, self.state.clone()));
        self.current.resend = Backoff::new(cx.now(), RESEND_AFTER);
    }

    fn send_new_view(&self, cx: &mut Context, to: &ValidatorSet) {
        if let Some(new_view) = &self.state.new_view {
            cx.send_to(to.clone(), self.message(ViewMessage::NewView(Box::new(new_view.clone()))));
        }
    }

    fn send_view_change(&self, cx: &mut Context, to: ValidatorSet) {
        if self.state.stopped {
            let (coin, lock) = (self.state.coin, self.state.lock.clone());
            let vote = cx.signer.vote(&self.current.view_changes.statement(lock.as_ref()));
            let view_change = Box::new(ViewChange { coin, lock, vote });
            cx.send_to(to, self.message(ViewMessage::ViewChange(view_change)));
        }
    }

    /// Sends again all that `to` may need of this view. An asynchronous view has no timeout, so a
    /// lost message would otherwise stall it for good (rule A10).
    pub fn resend(&self, cx: &mut Context, to: &ValidatorSet) {
        self.send_new_view(cx, to);
        if let Some(proposer) = &self.current.proposer {
            proposer.send_latest(cx, to, &self.state.new_view);
        }
        if let Some(share) = self.current.election.share {
            cx.send_to(to.clone(), self.message(ViewMessage::CoinShare(share)));
        }
        self.send_view_change(cx, to.clone());
    }
}
