//! Finding a view's winner (rule A5). The coin stays unknown until q runners have finished, so
//! that nobody can starve the winner in time. In a led view, the leader wins unopposed.

use std::collections::BTreeMap;

use tidelog_core::{BlockNumber, Coin, CoinShare, Statement, ValidatorId, View};

use super::{Elected, Endorsed};
use crate::context::Context;

pub(super) struct Election {
    statement: Statement,
    pub leader: Option<ValidatorId>,
    /// Each runner's finish, and whether it has been verified.
    finishes: BTreeMap<ValidatorId, (Endorsed, bool)>,
    shares: BTreeMap<ValidatorId, CoinShare>,
    /// This validator's share, once released.
    pub share: Option<CoinShare>,
    pub coin: Option<Coin>,
}

impl Election {
    pub fn new(instance: BlockNumber, view: View, leader: Option<ValidatorId>) -> Self {
        Self {
            statement: Statement::Coin { instance, view },
            leader,
            finishes: BTreeMap::new(),
            shares: BTreeMap::new(),
            share: None,
            coin: None,
        }
    }

    pub fn on_finish(&mut self, cx: &Context, finish: Endorsed) {
        let runner = finish.ballot.runner;
        self.finishes.entry(runner).or_insert((finish, runner == cx.me));
    }

    pub fn on_share(&mut self, from: ValidatorId, share: CoinShare) {
        if self.leader.is_none() {
            self.shares.entry(from).or_insert(share);
        }
    }

    /// Takes the coin of a peer's status. Returns whether it is the view's.
    pub fn on_status(&mut self, cx: &Context, coin: Option<Coin>) -> bool {
        coin.is_none() == self.leader.is_some() && coin.is_none_or(|coin| self.on_coin(cx, coin))
    }

    fn on_coin(&mut self, cx: &Context, coin: Coin) -> bool {
        if self.coin.is_none() && cx.verifier.verify_coin(&self.statement, &coin) {
            self.coin = Some(coin);
        }
        self.coin == Some(coin)
    }

    /// Releases this validator's share if the time for it has just come.
    pub fn release(&mut self, cx: &mut Context) -> Option<CoinShare> {
        if self.share.is_some() {
            return None;
        }
        // Of f + 1 shares one is honest, and so q runners have finished.
        let due = self.shares.len() > cx.thresholds.f || self.quorum_finished(cx);
        self.share = due.then(|| cx.signer.share(&self.statement));
        self.share
    }

    fn quorum_finished(&mut self, cx: &mut Context) -> bool {
        let q = cx.thresholds.q;
        if self.finishes.len() < q {
            return false;
        }
        let unverified = self.finishes.values().filter(|(_, verified)| !verified);
        let claims: Vec<_> =
            unverified.map(|(it, _)| (Statement::Commit(it.ballot), &it.votes)).collect();
        if claims.iter().all(|(_, votes)| votes.signers.len() >= q)
            && cx.verifier.verify_aggregates(&claims)
        {
            self.finishes.values_mut().for_each(|(_, verified)| *verified = true);
        }
        for runner in cx.thresholds.validators() {
            self.true_finish(cx, runner);
        }
        self.finishes.len() >= q
    }

    fn true_finish(&mut self, cx: &mut Context, runner: ValidatorId) -> Option<&Endorsed> {
        let (finish, verified) = self.finishes.remove(&runner)?;
        if !verified && !cx.verifier.verify_quorum(Statement::Commit(finish.ballot), &finish.votes)
        {
            cx.distrust(runner, "a false finish");
            return None;
        }
        Some(&self.finishes.entry(runner).or_insert((finish, true)).0)
    }

    /// Makes the coin, once q true shares are in.
    pub fn toss(&mut self, cx: &mut Context) {
        if self.coin.is_some() || self.shares.len() < cx.thresholds.q || self.combine(cx) {
            return;
        }
        self.shares.retain(|from, share| {
            let holds = cx.verifier.verify_share(*from, &self.statement, share);
            if !holds {
                cx.distrust(*from, "a false coin share");
            }
            holds
        });
        self.combine(cx);
    }

    fn combine(&mut self, cx: &Context) -> bool {
        let shares: Vec<_> =
            self.shares.iter().take(cx.thresholds.q).map(|it| (*it.0, *it.1)).collect();
        cx.verifier.combine(&shares).is_some_and(|coin| self.on_coin(cx, coin))
    }

    pub fn winner(&self, cx: &Context) -> Option<ValidatorId> {
        self.leader.or(self.coin.map(|coin| coin.winner(cx.thresholds)))
    }

    /// The winner's finish, if both are known.
    pub fn decision(&mut self, cx: &mut Context) -> Option<Elected> {
        let endorsed = self.true_finish(cx, self.winner(cx)?)?.clone();
        Some(Elected { endorsed, coin: self.coin })
    }
}
