//! Agreement on cuts (rules A1 to A10): instance i decides one cut, which makes block i.
//!
//! In a view, each runner gets lock votes for its cut, shows them as a *lock* to get commit votes,
//! and shows those as a *finish*. Once q runners have finished, a coin picks the winner, and the
//! winner's finish decides. A validator that lacks it sends a *status* with the highest winner's
//! lock that it holds, and q statuses open the next view, in which that lock binds every runner.
//!
//! No step waits for a clock, and none needs a byte of any batch.
//!
//! The first two views are a shortcut (rules V1 to V4): each has one known runner, its *leader*,
//! and needs no coin. A validator leaves such a view when its patience runs out.

mod ballots;
mod cut;
mod election;
mod instance;
mod leaders;
mod papers;
mod patience;
mod proofs;
mod run;
mod statuses;
mod succession;
mod window;

use serde::{Deserialize, Serialize};
use tidelog_core::{BlockNumber, CoinShare, Digest, Thresholds, ValidatorSet, View, Vote};

use crate::lane::Certificate;
use crate::message::Fits;
pub use cut::{Cut, Outline};
pub use leaders::Leaders;
pub(crate) use papers::Progress;
pub use proofs::{Elected, Endorsed, Justification};
pub(crate) use run::OwnProposal;
pub use statuses::Status;
pub(crate) use window::Agreement;

/// One step of one view of one instance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgreementMessage {
    /// The instance.
    pub instance: BlockNumber,
    /// The view.
    pub view: View,
    /// What the sender says in it.
    pub says: Says,
}

/// The steps of a view, in their order. A runner speaks only for itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Says {
    /// Anybody: the view is open.
    Enter(Box<Justification>),
    /// A runner: vote for this cut.
    Propose(Box<Proposal>),
    /// To a runner: I cannot tell your cut from its outline, or cannot vouch for these lanes.
    WantCut(ValidatorSet),
    /// A runner: my cut in full, with the certificates that you asked for.
    Cut(Cut, Vec<Certificate>),
    /// To a runner: a lock vote on its ballot.
    LockVote(Vote),
    /// A runner: q lock votes.
    Lock(Endorsed),
    /// To a runner: a commit vote on its ballot.
    CommitVote(Vote),
    /// A runner: q commit votes.
    Finish(Endorsed),
    /// Anybody: my share of the view's coin.
    Share(CoinShare),
    /// Anybody: I have stopped voting in the view.
    Status(Box<Status>),
}

/// A runner's cut for a view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// The cut's digest.
    pub cut: Digest,
    /// The cut without its digests. A cut that a lock justifies needs none.
    pub outline: Option<Outline>,
    /// Why the view is open, after the first.
    pub justification: Option<Justification>,
}

impl Fits for AgreementMessage {
    fn fits(&self, thresholds: Thresholds) -> bool {
        match &self.says {
            Says::Enter(justification) => justification.fits(thresholds),
            Says::Propose(it) => it.outline.fits(thresholds) && it.justification.fits(thresholds),
            Says::WantCut(lanes) => lanes.fits(thresholds.n),
            Says::Cut(cut, certificates) => {
                cut.fits(thresholds)
                    && certificates.iter().all(|certificate| certificate.fits(thresholds))
            }
            Says::Lock(endorsed) | Says::Finish(endorsed) => endorsed.fits(thresholds),
            Says::Status(status) => status.lock.fits(thresholds),
            Says::LockVote(_) | Says::CommitVote(_) | Says::Share(_) => true,
        }
    }
}
