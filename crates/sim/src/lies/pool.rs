//! What liars that collude have in common: their keys, and the true signatures that they have
//! heard.
//!
//! In the simulator all liars share one pool. A real process has one to itself. What they have
//! heard is kept newest first, and only so much of it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidelog_core::{
    ApprovedCharter, Ballot, BlockNumber, Coin, Digest, Header, PayerHeader, PayerSigner,
    Signature, SignedBatch, Signer, Statement, ValidatorId, ValidatorSet, View, Vote,
};
use tidelog_protocol::Outgoing;
use tidelog_protocol::wire::{
    AgreementMessage, AvailabilityCertificate, DispersalMessage, ElectedCertificate, LedgerMessage,
    Message, QuorumCertificate, ViewChangeCertificate, ViewMessage,
};

use super::miscoding::Miscoding;

const KEPT: usize = 64;

#[derive(Default)]
pub(super) struct Pool {
    /// All liars, also those whose keys are not here.
    pub liars: ValidatorSet,
    pub signers: BTreeMap<ValidatorId, Arc<dyn Signer>>,
    /// The instance and view that the last message of agreement was about.
    pub last_view: (BlockNumber, View),
    pub collections: VecDeque<Collection>,
    pub quorum_certificates: VecDeque<(Role, QuorumCertificate)>,
    pub coins: VecDeque<((BlockNumber, View), Coin)>,
    /// Each with the instance and view that it opens.
    pub new_views: VecDeque<((BlockNumber, View), ViewChangeCertificate)>,
    pub certificates: VecDeque<AvailabilityCertificate>,
    pub order_acks: VecDeque<Signature>,
    /// The headers that the liars have offered, on both sides of any fork, each with the block as
    /// of which they wanted votes.
    pub offered: VecDeque<(Header, BlockNumber)>,
    /// True certificates of the liars' lanes that nobody else has seen.
    pub withheld: Vec<AvailabilityCertificate>,
    /// The newest that gateways have sent, and the keys of theirs that the liars have.
    pub signed_batches: VecDeque<SignedBatch>,
    pub stolen: Vec<PayerSigner>,
    /// The one forgery that a test wants.
    pub planted: Option<(PayerHeader, Arc<Miscoding>)>,
    /// The newest charters that operators have approved, whether or not they submitted them.
    pub charters: VecDeque<Arc<ApprovedCharter>>,
    /// All batches of `miscode`, by their headers' digests. Only the simulator tells that lie.
    pub miscoded: BTreeMap<Digest, Arc<Miscoding>>,
}

/// What the votes on a ballot are.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Role {
    Lock,
    Commit,
}

impl Role {
    pub fn statement(self, ballot: Ballot) -> Statement {
        match self {
            Self::Lock => Statement::Lock(ballot),
            Self::Commit => Statement::Commit(ballot),
        }
    }
}

/// Single votes on one statement, from which an aggregate of any size can be made.
pub(super) struct Collection {
    pub statement: Statement,
    /// Who was asked to sign it. A vote does not say what it is on, so this tells forks apart.
    asked: ValidatorSet,
    pub votes: BTreeMap<ValidatorId, Vote>,
}

pub(super) fn keep<T: PartialEq>(list: &mut VecDeque<T>, entry: T) {
    if !list.contains(&entry) {
        list.push_front(entry);
        list.truncate(KEPT);
    }
}

impl Pool {
    pub fn coin(&self, instance: BlockNumber, view: View) -> Option<Coin> {
        self.coins.iter().find(|(of, _)| *of == (instance, view)).map(|(_, coin)| *coin)
    }

    /// The honest validators' votes on `statement`.
    pub fn votes(&self, statement: Statement) -> impl Iterator<Item = (ValidatorId, Vote)> {
        let collection = self.collections.iter().find(|it| it.statement == statement);
        collection.into_iter().flat_map(|it| &it.votes).map(|(voter, vote)| (*voter, *vote))
    }

    /// Notes what a liar asks others to sign.
    pub fn note_request(&mut self, liar: ValidatorId, Outgoing { to, message, .. }: &Outgoing) {
        let statement = match message {
            Message::Dispersal(DispersalMessage::Offer(offer)) => {
                keep(&mut self.offered, (offer.signed.header, offer.as_of));
                Statement::Batch { tip: offer.signed.header.tip(), as_of: offer.as_of }
            }
            &Message::Agreement(AgreementMessage { instance, view, ref body }) => match body {
                ViewMessage::Propose(it) => {
                    Statement::Lock(Ballot { instance, view, proposer: liar, cut: it.cut })
                }
                ViewMessage::LockCertificate(lock) => Statement::Commit(lock.ballot),
                _ => return,
            },
            _ => return,
        };
        let collection = self.collection(statement);
        to.iter().for_each(|peer| _ = collection.asked.insert(peer));
    }

    /// Notes a message that `liar` has from an honest validator, or from its own orderer.
    pub fn note(&mut self, liar: ValidatorId, from: ValidatorId, message: &Message) {
        match message {
            Message::Dispersal(DispersalMessage::Vote(id, of, vote, _)) => self.note_vote(from, *vote, |asked| {
                matches!(asked, Statement::Batch { tip, as_of } if (tip.lane, tip.id(), as_of) == (liar, *id, of))
            }),
            Message::Dispersal(DispersalMessage::Certified(it)) => keep(&mut self.certificates, it.clone()),
            Message::Agreement(message) => self.note_in_view(liar, from, message),
            Message::Ledger(LedgerMessage::Decided(decision, _)) => {
                self.note_elected(Role::Commit, &decision.proof);
            }
            Message::Ledger(LedgerMessage::Newest(_, ack)) => keep(&mut self.order_acks, *ack),
            _ => {}
        }
    }

    fn note_in_view(&mut self, liar: ValidatorId, from: ValidatorId, message: &AgreementMessage) {
        let AgreementMessage { instance, view, ref body } = *message;
        self.last_view = (instance, view);
        let is_own = |it: &Ballot| (it.instance, it.view, it.proposer) == (instance, view, liar);
        match body {
            ViewMessage::NewView(new_view) => self.note_new_view(new_view),
            ViewMessage::Propose(it) => it.new_view.iter().for_each(|it| self.note_new_view(it)),
            ViewMessage::LockVote(_, vote) => {
                self.note_vote(from, *vote, |it| matches!(it, Statement::Lock(it) if is_own(it)));
            }
            ViewMessage::CommitVote(_, vote) => {
                self.note_vote(from, *vote, |it| matches!(it, Statement::Commit(it) if is_own(it)));
            }
            ViewMessage::LockCertificate(lock) => {
                keep(&mut self.quorum_certificates, (Role::Lock, lock.clone()))
            }
            ViewMessage::CommitCertificate(commit) => {
                keep(&mut self.quorum_certificates, (Role::Commit, commit.clone()))
            }
            ViewMessage::ViewChange(view_change) => {
                view_change
                    .coin
                    .into_iter()
                    .for_each(|coin| keep(&mut self.coins, (self.last_view, coin)));
                view_change.lock.iter().for_each(|lock| self.note_elected(Role::Lock, lock));
                let lock = view_change.lock.as_ref().map(|lock| lock.ballot().view);
                if !self.signers.contains_key(&from) {
                    let collection =
                        self.collection(Statement::ViewChange { instance, view, lock });
                    collection.votes.insert(from, view_change.vote);
                }
            }
            ViewMessage::WantCut(_)
            | ViewMessage::VoteCopy(..)
            | ViewMessage::Cut(..)
            | ViewMessage::CoinShare(_) => {}
        }
    }

    /// Notes the winner's lock or commit certificate, with its coin.
    pub fn note_elected(&mut self, role: Role, elected: &ElectedCertificate) {
        let Ballot { instance, view, .. } = *elected.ballot();
        elected.coin.into_iter().for_each(|coin| keep(&mut self.coins, ((instance, view), coin)));
        keep(&mut self.quorum_certificates, (role, elected.certificate.clone()));
    }

    fn note_new_view(&mut self, new_view: &ViewChangeCertificate) {
        keep(&mut self.new_views, (self.last_view, new_view.clone()));
        new_view.lock.iter().for_each(|lock| self.note_elected(Role::Lock, lock));
    }

    fn note_vote(&mut self, from: ValidatorId, vote: Vote, fits: impl Fn(&Statement) -> bool) {
        let answered = |it: &&mut Collection| it.asked.contains(from) && fits(&it.statement);
        if let Some(collection) = self.collections.iter_mut().find(answered) {
            collection.votes.entry(from).or_insert(vote);
        }
    }

    fn collection(&mut self, statement: Statement) -> &mut Collection {
        let known = self.collections.iter().position(|it| it.statement == statement);
        if known.is_none() {
            let (asked, votes) = Default::default();
            self.collections.push_front(Collection { statement, asked, votes });
            self.collections.truncate(KEPT);
        }
        &mut self.collections[known.unwrap_or(0)]
    }
}
