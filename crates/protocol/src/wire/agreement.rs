//! What validators send each other in agreement.

use serde::{Deserialize, Serialize};
use tidelog_core::{
    Aggregate, Ballot, BlockNumber, Coin, CoinShare, Digest, Statement, Thresholds, ValidatorSet,
    View, Vote,
};

use super::cut::{CompactCut, Cut};
use super::dispersal::AvailabilityCertificate;
use super::fits::Fits;

/// One step of one view of one instance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgreementMessage {
    /// The instance.
    pub instance: BlockNumber,
    /// The view.
    pub view: View,
    /// The step.
    pub body: ViewMessage,
}

/// The steps of a view, in their order. A proposer sends only its own proposal and certificates. A
/// leader's certificates may also come from a relay (rule V6).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ViewMessage {
    /// From anybody: the view is open.
    NewView(Box<ViewChangeCertificate>),
    /// From a proposer: vote for this cut.
    Propose(Box<Proposal>),
    /// To a proposer: I cannot expand your compact cut, or cannot vouch for these lanes.
    WantCut(ValidatorSet),
    /// From a proposer: my cut in full, with the certificates that you asked for.
    Cut(Cut, Vec<AvailabilityCertificate>),
    /// To a proposer: a lock vote on its ballot with this cut, which it may have forgotten (rule K7).
    LockVote(Digest, Vote),
    /// From a proposer: q lock votes.
    LockCertificate(QuorumCertificate),
    /// To a proposer: a commit vote on its ballot with this cut.
    CommitVote(Digest, Vote),
    /// From a proposer: q commit votes.
    CommitCertificate(QuorumCertificate),
    /// From anybody: my share of the view's coin.
    CoinShare(CoinShare),
    /// From anybody: I have stopped voting in the view.
    ViewChange(Box<ViewChange>),
    /// To a relay: the vote that I have sent the leader, on its ballot with this cut.
    VoteCopy(Round, Digest, Vote),
}

/// The two rounds of votes on a ballot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Round {
    /// The first.
    Lock,
    /// The second.
    Commit,
}

impl Round {
    /// Both, in their order.
    pub const BOTH: [Self; 2] = [Self::Lock, Self::Commit];

    /// What a vote of this round signs.
    pub fn statement(self, ballot: Ballot) -> Statement {
        match self {
            Self::Lock => Statement::Lock(ballot),
            Self::Commit => Statement::Commit(ballot),
        }
    }

    /// The message that carries a quorum of such votes.
    pub fn certificate(self, certificate: QuorumCertificate) -> ViewMessage {
        match self {
            Self::Lock => ViewMessage::LockCertificate(certificate),
            Self::Commit => ViewMessage::CommitCertificate(certificate),
        }
    }
}

/// A proposer's cut for a view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// The cut's digest.
    pub cut: Digest,
    /// The cut without its digests. A cut that a lock dictates needs none.
    pub compact: Option<CompactCut>,
    /// What opens the view, after the first.
    pub new_view: Option<ViewChangeCertificate>,
}

/// A ballot with q votes: a *lock certificate* if they are lock votes, and a *commit certificate* if
/// they are commit votes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuorumCertificate {
    /// What was voted on.
    pub ballot: Ballot,
    /// The votes.
    pub votes: Aggregate,
}

/// A quorum certificate of a view's winner, with the proof that it won. The winner's lock
/// certificate is a *lock* (rule A7), and its commit certificate proves a decision (rule A6).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ElectedCertificate {
    /// The lock or commit certificate.
    pub certificate: QuorumCertificate,
    /// The coin of its view. In a leader view there is none, since only the leader gets votes.
    pub coin: Option<Coin>,
}

impl ElectedCertificate {
    /// The winner's ballot.
    pub fn ballot(&self) -> &Ballot {
        &self.certificate.ballot
    }
}

/// "I have stopped voting in this view, and this is the highest lock that I hold."
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewChange {
    /// The coin of an asynchronous view, which stops the receiver too.
    pub coin: Option<Coin>,
    /// The lock, from this view or an earlier one.
    pub lock: Option<ElectedCertificate>,
    /// The signature over the instance, the view and the lock's view.
    pub vote: Vote,
}

/// q view changes of one view: the only way into the next (rule A8).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewChangeCertificate {
    /// The view changes, aggregated by the view of the lock that they report, lowest first.
    pub votes: Vec<(Option<View>, Aggregate)>,
    /// The highest lock that they report. Its cut is the only one that may be proposed.
    pub lock: Option<ElectedCertificate>,
}

impl Fits for AgreementMessage {
    fn fits(&self, thresholds: Thresholds) -> bool {
        match &self.body {
            ViewMessage::NewView(certificate) => certificate.fits(thresholds),
            ViewMessage::Propose(it) => it.compact.fits(thresholds) && it.new_view.fits(thresholds),
            ViewMessage::WantCut(lanes) => lanes.fits(thresholds.n),
            ViewMessage::Cut(cut, certificates) => {
                cut.fits(thresholds) && certificates.iter().all(|it| it.fits(thresholds))
            }
            ViewMessage::LockCertificate(it) | ViewMessage::CommitCertificate(it) => {
                it.fits(thresholds)
            }
            ViewMessage::ViewChange(view_change) => view_change.lock.fits(thresholds),
            ViewMessage::LockVote(..)
            | ViewMessage::CommitVote(..)
            | ViewMessage::VoteCopy(..)
            | ViewMessage::CoinShare(_) => true,
        }
    }
}

impl Fits for QuorumCertificate {
    fn fits(&self, thresholds: Thresholds) -> bool {
        thresholds.contains(self.ballot.proposer) && self.votes.fits(thresholds)
    }
}

impl Fits for ElectedCertificate {
    fn fits(&self, thresholds: Thresholds) -> bool {
        self.certificate.fits(thresholds)
    }
}

impl Fits for ViewChangeCertificate {
    fn fits(&self, thresholds: Thresholds) -> bool {
        // Each aggregate costs a pairing to verify, so there is at most one for each view.
        self.votes.len() <= thresholds.n
            && self.votes.is_sorted_by(|a, b| a.0 < b.0)
            && self.votes.iter().all(|(_, votes)| votes.fits(thresholds))
            && self.lock.fits(thresholds)
    }
}
