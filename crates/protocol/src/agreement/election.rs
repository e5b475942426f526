//! Electing a view's winner (rule A5).
//!
//! The coin stays unknown until q proposers have a commit certificate, so the adversary learns the
//! winner too late to hold it back. In a leader view the leader wins, with no coin.

use std::collections::BTreeMap;

use tidelog_core::{BlockNumber, Coin, CoinShare, Statement, ValidatorId, ValidatorSet, View};

use crate::context::Context;
use crate::wire::{ElectedCertificate, QuorumCertificate};

pub(super) struct Election {
    statement: Statement,
    pub leader: Option<ValidatorId>,
    /// Each proposer's commit certificate, and whether it has been verified.
    commits: BTreeMap<ValidatorId, (QuorumCertificate, bool)>,
    shares: BTreeMap<ValidatorId, CoinShare>,
    /// Whose shares have been verified, so that no false one makes it verify them again.
    true_shares: ValidatorSet,
    /// This validator's share, once released.
    pub share: Option<CoinShare>,
    pub coin: Option<Coin>,
}

impl Election {
    pub fn new(instance: BlockNumber, view: View, leader: Option<ValidatorId>) -> Self {
        Self {
            statement: Statement::Coin { instance, view },
            leader,
            commits: BTreeMap::new(),
            shares: BTreeMap::new(),
            true_shares: ValidatorSet::default(),
            share: None,
            coin: None,
        }
    }

    pub fn on_commit_certificate(&mut self, cx: &Context, commit: QuorumCertificate) {
        let proposer = commit.ballot.proposer;
        self.commits.entry(proposer).or_insert((commit, proposer == cx.me()));
    }

    /// The same for one that has been verified.
    pub fn on_true_commit_certificate(&mut self, commit: QuorumCertificate) {
        self.commits.insert(commit.ballot.proposer, (commit, true));
    }

    pub fn has_commit_certificate(&self, proposer: ValidatorId) -> bool {
        self.commits.contains_key(&proposer)
    }

    pub fn on_share(&mut self, from: ValidatorId, share: CoinShare) {
        if self.leader.is_none() {
            self.shares.entry(from).or_insert(share);
        }
    }

    /// Takes the coin in a peer's view change. Returns whether it is the view's.
    pub fn on_view_change(&mut self, cx: &Context, coin: Option<Coin>) -> bool {
        coin.is_none() == self.leader.is_some() && coin.is_none_or(|coin| self.on_coin(cx, coin))
    }

    fn on_coin(&mut self, cx: &Context, coin: Coin) -> bool {
        if self.coin.is_none() && cx.verifier.verify_coin(&self.statement, &coin) {
            self.coin = Some(coin);
        }
        self.coin == Some(coin)
    }

    /// Returns this validator's share, once, when it may be released.
    pub fn release_share(&mut self, cx: &mut Context) -> Option<CoinShare> {
        if self.share.is_some() {
            return None;
        }
        // One of f + 1 shares is honest, and so q proposers have a commit certificate.
        let due = self.shares.len() > cx.thresholds().f || self.has_quorum_of_commits(cx);
        self.share = due.then(|| cx.signer.share(&self.statement)).flatten();
        self.share
    }

    /// Verifies the commit certificates all at once, and one by one only if that fails.
    fn has_quorum_of_commits(&mut self, cx: &mut Context) -> bool {
        let q = cx.thresholds().q;
        if self.commits.len() < q {
            return false;
        }
        let unverified = self.commits.values().filter(|(_, verified)| !verified);
        let claims: Vec<_> =
            unverified.map(|(it, _)| (Statement::Commit(it.ballot), &it.votes)).collect();
        if claims.iter().all(|(_, votes)| votes.signers.len() >= q)
            && cx.verifier.verify_aggregates(&claims)
        {
            self.commits.values_mut().for_each(|(_, verified)| *verified = true);
        }
        for proposer in cx.thresholds().validators() {
            self.verified_commit(cx, proposer);
        }
        self.commits.len() >= q
    }

    fn verified_commit(
        &mut self,
        cx: &mut Context,
        proposer: ValidatorId,
    ) -> Option<&QuorumCertificate> {
        let (commit, verified) = self.commits.remove(&proposer)?;
        if !verified && !cx.verifier.verify_quorum(Statement::Commit(commit.ballot), &commit.votes)
        {
            cx.env.ignore(proposer, "a false commit certificate");
            return None;
        }
        Some(&self.commits.entry(proposer).or_insert((commit, true)).0)
    }

    /// Makes the coin, once q true shares are in. Shares are verified only if their coin is false.
    pub fn make_coin(&mut self, cx: &mut Context) {
        if self.coin.is_some() || self.shares.len() < cx.thresholds().q || self.combine(cx) {
            return;
        }
        self.shares.retain(|from, share| {
            let is_true = self.true_shares.contains(*from)
                || cx.verifier.verify_share(*from, &self.statement, share);
            match is_true {
                true => _ = self.true_shares.insert(*from),
                false => cx.env.ignore(*from, "a false coin share"),
            }
            is_true
        });
        self.combine(cx);
    }

    fn combine(&mut self, cx: &Context) -> bool {
        let shares: Vec<_> =
            self.shares.iter().take(cx.thresholds().q).map(|it| (*it.0, *it.1)).collect();
        cx.verifier.combine(&shares).is_some_and(|coin| self.on_coin(cx, coin))
    }

    pub fn winner(&self, cx: &Context) -> Option<ValidatorId> {
        debug_assert!(self.leader.is_none() || self.coin.is_none(), "a leader view has no coin");
        self.leader.or(self.coin.map(|coin| coin.winner(cx.thresholds())))
    }

    /// The winner's commit certificate, if both are known.
    pub fn decision(&mut self, cx: &mut Context) -> Option<ElectedCertificate> {
        let certificate = self.verified_commit(cx, self.winner(cx)?)?.clone();
        Some(ElectedCertificate { certificate, coin: self.coin })
    }
}
