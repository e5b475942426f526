//! What validators show each other in agreement, and when it is true.

use serde::{Deserialize, Serialize};
use tidelog_core::{
    Aggregate, Ballot, BlockNumber, Coin, Statement, Thresholds, ValidatorSet, Verifier, View,
};

use crate::message::Fits;

/// A ballot with q votes: a *lock* if they are lock votes, and a *finish* if commit votes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsed {
    /// What was voted on.
    pub ballot: Ballot,
    /// The votes.
    pub votes: Aggregate,
}

/// The lock or finish of a view's winner, with the proof that it won. A winner's finish is the
/// proof of a decision (rule A6).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Elected {
    /// The lock or finish.
    pub endorsed: Endorsed,
    /// The coin of its view. In a led view there is none: only the leader gets votes.
    pub coin: Option<Coin>,
}

impl Elected {
    /// The winner's ballot.
    pub fn ballot(&self) -> &Ballot {
        &self.endorsed.ballot
    }

    /// Whether it is a true lock of a winner. A loser's lock counts for nothing (rule A7).
    pub fn is_lock(&self, verifier: &dyn Verifier) -> bool {
        self.verify(verifier, Statement::Lock)
    }

    /// Whether it proves that its ballot's cut is decided.
    pub fn is_decision(&self, verifier: &dyn Verifier) -> bool {
        self.verify(verifier, Statement::Commit)
    }

    fn verify(&self, verifier: &dyn Verifier, kind: fn(Ballot) -> Statement) -> bool {
        let Ballot { instance, view, runner, .. } = *self.ballot();
        let won = |coin: Coin| {
            coin.winner(verifier.thresholds()) == runner
                && verifier.verify_coin(&Statement::Coin { instance, view }, &coin)
        };
        verifier.rules().is_led(view) == self.coin.is_none()
            && self.coin.is_none_or(won)
            && verifier.verify_quorum(kind(*self.ballot()), &self.endorsed.votes)
    }
}

/// q statuses of one view: the only way into the next (rule A8).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Justification {
    /// The statuses, added up by the view of the lock that they report, lowest first.
    pub statuses: Vec<(Option<View>, Aggregate)>,
    /// The highest lock that they report. Its cut is the only one that may be proposed.
    pub lock: Option<Elected>,
}

impl Justification {
    /// Whether it opens `view` of `instance`.
    pub fn opens(&self, verifier: &dyn Verifier, instance: BlockNumber, view: View) -> bool {
        let left = view.minus(1);
        let signers: ValidatorSet =
            self.statuses.iter().flat_map(|it| it.1.signers.iter()).collect();
        let highest = self.statuses.iter().filter_map(|(lock, _)| *lock).max();
        let claims = self
            .statuses
            .iter()
            .map(|(lock, votes)| (Statement::Status { instance, view: left, lock: *lock }, votes));
        view > left
            && signers.len() >= verifier.thresholds().q
            && highest <= Some(left)
            && highest == self.lock.as_ref().map(|lock| lock.ballot().view)
            && verifier.verify_aggregates(&claims.collect::<Vec<_>>())
            && self
                .lock
                .as_ref()
                .is_none_or(|it| it.ballot().instance == instance && it.is_lock(verifier))
    }
}

impl Fits for Endorsed {
    fn fits(&self, thresholds: Thresholds) -> bool {
        thresholds.contains(self.ballot.runner) && self.votes.fits(thresholds)
    }
}

impl Fits for Elected {
    fn fits(&self, thresholds: Thresholds) -> bool {
        self.endorsed.fits(thresholds)
    }
}

impl Fits for Justification {
    fn fits(&self, thresholds: Thresholds) -> bool {
        // Each sum costs a pairing to verify, so there is at most one for each view.
        self.statuses.len() <= thresholds.n
            && self.statuses.is_sorted_by(|a, b| a.0 < b.0)
            && self.statuses.iter().all(|(_, votes)| votes.fits(thresholds))
            && self.lock.fits(thresholds)
    }
}
