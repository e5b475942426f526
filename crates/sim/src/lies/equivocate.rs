//! `equivocate`: different batches, proposals and votes to different peers.
//!
//! The orderer's message goes to some peers, and a rival of it to the rest. As a proposer the
//! strategy collects votes for the rival cut too, whether or not the view allows that cut. That cut
//! often has a rival batch, which it hopes will be vouched for by those who hold the true one. As a
//! voter it signs whatever it is shown, gives away its coin share at once, and reports that it
//! holds no lock. Some of its rival cuts have a timestamp that is false, missing or out of place.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::RngExt;
use tidelog_core::{
    Ballot, Batch, BlockNumber, CoinShare, Digest, Encoding, Header, HeaderPart, Height, Statement,
    Timestamp, Tip, ValidatorId, ValidatorSet, View, Vote,
};
use tidelog_protocol::wire::{
    AgreementMessage, AvailabilityCertificate, Cut, DispersalMessage, Message, Offer, Proposal,
    QuorumCertificate, SignedHeader, ViewMessage,
};
use tidelog_protocol::{Input, Outgoing};

use super::false_clock::any_timestamp;
use super::forger::Forger;
use super::pool::keep;
use super::strategy::{Context, Strategy};

/// How many rival proposals are remembered.
const RIVALS: usize = 16;

#[derive(Default)]
pub(super) struct Equivocate {
    rivals: BTreeMap<(BlockNumber, View), Rival>,
    /// The newest certificate of its own lane. Rival batches leave gaps below it.
    newest: Option<AvailabilityCertificate>,
    /// Its rival batches, newest first.
    forks: VecDeque<Header>,
}

/// A second proposal of the liar in one view, of a cut that moves only its own lane and names it as
/// leader.
struct Rival {
    ballot: Ballot,
    cut: Cut,
    certificates: Vec<AvailabilityCertificate>,
    recipients: ValidatorSet,
    lock_votes: BTreeMap<ValidatorId, Vote>,
    commit_votes: BTreeMap<ValidatorId, Vote>,
}

/// Who hears the rival of the thing that `subject` stands for: f peers, half of them, or all but f.
fn recipients(cx: &Context, subject: &Digest) -> ValidatorSet {
    let (peers, f) = (cx.thresholds.n - 1, cx.thresholds.f);
    let size = [f, f, peers / 2, peers - f][usize::from(subject.0[0] % 4)];
    let first = usize::from(u16::from_be_bytes([subject.0[1], subject.0[2]])) % peers;
    cx.peers().chain(cx.peers()).skip(first).take(size).collect()
}

/// Tips that are too low to count, and so need no vouching, all with a `borrowed` digest.
fn stale_tips(cx: &mut Context, borrowed: Digest) -> Vec<Tip> {
    let Context { ordered, me, rng, .. } = cx;
    let others = ordered.iter().filter(|tip| tip.lane != *me && tip.height > Height(0));
    let stale = |tip: &Tip| {
        let height = if rng.random() { Height(1) } else { tip.height };
        rng.random_bool(0.5).then_some(Tip { height, digest: borrowed, ..*tip })
    };
    others.filter_map(stale).collect()
}

fn say_in(ballot: &Ballot, body: ViewMessage) -> AgreementMessage {
    AgreementMessage { instance: ballot.instance, view: ballot.view, body }
}

impl Rival {
    /// Shows the cut to one who asks, or counts a vote and shows the certificate that it completes.
    fn hear(&mut self, cx: &mut Context, voter: ValidatorId, body: &ViewMessage) {
        let ballot = self.ballot;
        let (votes, vote, statement, shown): (_, _, _, fn(QuorumCertificate) -> ViewMessage) =
            match *body {
                ViewMessage::LockVote(_, it) => (
                    &mut self.lock_votes,
                    it,
                    Statement::Lock(ballot),
                    ViewMessage::LockCertificate,
                ),
                ViewMessage::CommitVote(_, it) => (
                    &mut self.commit_votes,
                    it,
                    Statement::Commit(ballot),
                    ViewMessage::CommitCertificate,
                ),
                _ => {
                    let shown = ViewMessage::Cut(self.cut.clone(), self.certificates.clone());
                    return cx.send([voter], say_in(&ballot, shown));
                }
            };
        votes.entry(cx.me).or_insert_with(|| cx.setup.signer.vote(&statement));
        if votes.insert(voter, vote).is_none() && votes.len() == cx.thresholds.q {
            let votes: Vec<_> = votes.iter().map(|(voter, vote)| (*voter, *vote)).collect();
            if let Some(votes) = cx.setup.verifier.aggregate(&votes) {
                cx.send(
                    self.recipients.iter(),
                    say_in(&ballot, shown(QuorumCertificate { ballot, votes })),
                );
            }
        }
    }
}

impl Equivocate {
    fn propose_rival(
        &mut self,
        cx: &mut Context,
        ballot: Ballot,
        told: &Proposal,
        to: &mut ValidatorSet,
    ) {
        let mut certificates = Vec::from_iter(self.newest.clone());
        let fork = self.forks.front().copied().filter(|_| cx.rng.random());
        certificates.extend(fork.and_then(|header| false_certificate(cx, header)));
        let own = fork.or(self.newest.as_ref().map(|it| it.header)).map(|header| header.tip());
        let mut tips = stale_tips(cx, own.map_or(Digest::ZERO, |tip| tip.digest));
        tips.extend(own);
        tips.sort_unstable();
        let timestamp = match cx.rng.random_range(0..8) {
            0 => Timestamp::NONE,
            1 | 2 => any_timestamp(cx),
            _ => cx.timestamp_in(ballot.view),
        };
        let (cut, subject) = (Cut { tips, leader: cx.me, timestamp }, Digest(cx.rng.random()));
        let rival = self.rivals.entry((ballot.instance, ballot.view)).or_insert_with(|| Rival {
            ballot: Ballot { cut: cut.digest(), ..ballot },
            cut,
            certificates,
            recipients: recipients(cx, &subject),
            lock_votes: BTreeMap::new(),
            commit_votes: BTreeMap::new(),
        });
        let mut new_view = told.new_view.clone();
        if let Some(new_view) = new_view.as_mut().filter(|_| cx.rng.random()) {
            new_view.lock = None;
        }
        let proposal =
            Proposal { cut: rival.ballot.cut, compact: Some(rival.cut.compact()), new_view };
        cx.send(rival.recipients.iter(), say_in(&ballot, ViewMessage::Propose(Box::new(proposal))));
        cx.count_lie();
        // Some hear both, in case they will vote twice.
        rival.recipients.iter().filter(|_| cx.rng.random()).for_each(|peer| to.remove(peer));
        if self.rivals.len() > RIVALS {
            self.rivals.pop_first();
        }
    }
}

/// Now and then, since a validator that catches it stops listening.
fn false_certificate(cx: &mut Context, header: Header) -> Option<AvailabilityCertificate> {
    let seed = cx.rng.random_ratio(1, 4).then(|| cx.rng.random())?;
    let pool = cx.pool.lock();
    Forger::new(&pool, &*cx.setup.verifier, seed).certificate_of(header, cx.fences.newest())
}

/// Offers some peers a rival of `told`, which may follow the rival before it. Returns its header.
fn offer_rival(
    cx: &mut Context,
    told: &Offer,
    forks: &VecDeque<Header>,
    to: &mut ValidatorSet,
) -> Header {
    let (digest, parent) = (told.signed.header.digest(), told.signed.header.parent_tip());
    let follows = |fork: &&Header| fork.id() == parent.id() && digest.0[3] % 2 == 0;
    let parent = forks.iter().find(follows).map_or(parent, |fork| fork.tip());
    let batch = Batch::of([digest.0]).expect("32 bytes are a transaction");
    let encoding = Encoding::of(cx.thresholds, batch.bytes());
    // The same rival is offered each time, so it has the timestamp of the true batch.
    let part = Some(HeaderPart::Plain(
        told.signed.header.timestamp().unwrap_or(Timestamp::at(Duration::ZERO)),
    ));
    let header = Header { part, ..Header::after(&parent, &batch, encoding.commitment(), digest) };
    for peer in recipients(cx, &digest).iter() {
        if to.contains(peer) {
            to.remove(peer);
            let signed = SignedHeader::new(header, &*cx.setup.signer);
            let offer = Offer { signed, chunk: encoding.chunk(peer), as_of: told.as_of };
            cx.send([peer], DispersalMessage::Offer(Box::new(offer)));
            cx.count_lie();
        }
    }
    header
}

impl Strategy for Equivocate {
    fn hear(&mut self, cx: &mut Context, input: Input) -> Option<Input> {
        let Input::Message { from, message } = &input else { return Some(input) };
        let (from, signer) = (*from, cx.setup.signer.clone());
        match message {
            Message::Dispersal(DispersalMessage::Offer(offer)) => {
                let (tip, as_of) = (offer.signed.header.tip(), offer.as_of);
                let vote = signer.vote(&Statement::Batch { tip, as_of });
                cx.send([from], DispersalMessage::vote(&tip, as_of, vote));
            }
            &Message::Agreement(AgreementMessage { instance, view, ref body }) => match body {
                ViewMessage::Propose(proposal) => {
                    let ballot = Ballot { instance, view, proposer: from, cut: proposal.cut };
                    let vote = signer.vote(&Statement::Lock(ballot));
                    cx.send([from], say_in(&ballot, ViewMessage::LockVote(ballot.cut, vote)));
                }
                ViewMessage::LockCertificate(QuorumCertificate { ballot, .. }) => {
                    let vote = signer.vote(&Statement::Commit(*ballot));
                    cx.send([from], say_in(ballot, ViewMessage::CommitVote(ballot.cut, vote)));
                }
                ViewMessage::LockVote(..)
                | ViewMessage::CommitVote(..)
                | ViewMessage::WantCut(_) => {
                    let rival = self.rivals.get_mut(&(instance, view));
                    if let Some(rival) = rival.filter(|rival| rival.recipients.contains(from)) {
                        rival.hear(cx, from, body);
                        return None;
                    }
                }
                _ => {}
            },
            _ => {}
        }
        Some(input)
    }

    fn say(&mut self, cx: &mut Context, mut outgoing: Outgoing) -> Option<Outgoing> {
        match &mut outgoing.message {
            Message::Dispersal(DispersalMessage::Offer(offer))
                if offer.signed.header.height > Height(1) =>
            {
                let rival = offer_rival(cx, offer, &self.forks, &mut outgoing.to);
                keep(&mut self.forks, rival);
            }
            &mut Message::Agreement(AgreementMessage { instance, view, ref mut body }) => {
                match body {
                    ViewMessage::Propose(proposal) => {
                        let ballot = Ballot { instance, view, proposer: cx.me, cut: proposal.cut };
                        self.propose_rival(cx, ballot, proposal, &mut outgoing.to);
                        let share = cx
                            .setup
                            .signer
                            .share(&Statement::Coin { instance, view })
                            .unwrap_or(CoinShare([0; 48]));
                        cx.send(cx.peers(), say_in(&ballot, ViewMessage::CoinShare(share)));
                    }
                    ViewMessage::ViewChange(view_change) if view_change.lock.is_some() => {
                        view_change.lock = None;
                        let statement = Statement::ViewChange { instance, view, lock: None };
                        view_change.vote = cx.setup.signer.vote(&statement);
                        cx.count_lie();
                    }
                    _ => {}
                }
            }
            Message::Dispersal(DispersalMessage::Certified(it)) if it.header.lane == cx.me => {
                self.newest = Some(it.clone());
            }
            _ => {}
        }
        Some(outgoing)
    }
}
