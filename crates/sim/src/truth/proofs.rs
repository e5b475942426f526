//! Whether a proof is true, judged a second time and without the validators' own checks: by who
//! really signed, and by the real coin.

use tidelog_core::{
    Ack, Aggregate, Ballot, BlockNumber, Coin, FullBlock, Statement, ValidatorSet, View,
};
use tidelog_protocol::wire::{
    AgreementMessage, AvailabilityCertificate, Decision, DispersalMessage, ElectedCertificate,
    LedgerMessage, Message, RecoveryMessage, SignedHeader, ViewChangeCertificate, ViewMessage,
};

use super::Truth;

impl Truth {
    /// Whether every proof in `message` is true, and proves what its place there calls for.
    pub(super) fn has_true_proofs(&mut self, message: &Message) -> bool {
        match message {
            Message::Dispersal(DispersalMessage::Certified(it)) => self.is_certificate(it),
            Message::Dispersal(DispersalMessage::Conflict(signed)) => self.is_signed(signed),
            Message::Agreement(message) => self.has_true_proofs_in_view(message),
            Message::Ledger(LedgerMessage::Decided(decision, _)) => self.is_decision(decision),
            Message::Ledger(LedgerMessage::RecentBlock(full)) => self.is_decided(full),
            Message::Recovery(RecoveryMessage::Newest(_, newest)) => {
                newest.decision.iter().all(|it| self.is_winners(it, Statement::Commit))
                    && newest.header.iter().all(|it| self.is_signed(it))
            }
            _ => true,
        }
    }

    fn has_true_proofs_in_view(&mut self, message: &AgreementMessage) -> bool {
        let AgreementMessage { instance, view, ref body } = *message;
        match body {
            ViewMessage::NewView(new_view) => self.opens(new_view, instance, view),
            ViewMessage::Propose(proposal) => match &proposal.new_view {
                Some(it) => {
                    self.opens(it, instance, view)
                        && it.lock.iter().all(|lock| lock.ballot().cut == proposal.cut)
                }
                None => view == View(0),
            },
            ViewMessage::Cut(_, certificates) => {
                certificates.iter().all(|it| self.is_certificate(it))
            }
            ViewMessage::LockCertificate(it) => {
                self.is_quorum(Statement::Lock(it.ballot), &it.votes)
            }
            ViewMessage::CommitCertificate(it) => {
                self.is_quorum(Statement::Commit(it.ballot), &it.votes)
            }
            ViewMessage::ViewChange(view_change) => {
                view_change.coin == self.coin(instance, view)
                    && view_change.lock.iter().all(|lock| self.is_lock_up_to(lock, instance, view))
            }
            _ => true,
        }
    }

    /// Whether a block holds the decision of its own instance, on its own cut.
    pub(super) fn is_decided(&mut self, full: &FullBlock) -> bool {
        Decision::of(full).is_some_and(|decision| {
            let Ballot { instance, cut, .. } = *decision.proof.ballot();
            (instance, cut) == (full.block.number, full.block.cut) && self.is_decision(&decision)
        })
    }

    /// Whether `acks` are those of f + 1 validators on `statement`.
    pub(super) fn are_acks(&self, statement: &Statement, acks: &[Ack]) -> bool {
        let mut signers = self.signed.by(statement);
        acks.len() > self.epochs.of_acks(acks).thresholds().f
            && acks.iter().all(|ack| {
                let is_new = signers.contains(ack.signer);
                signers.remove(ack.signer);
                is_new && self.epochs.of_acks(acks).verify(ack.signer, statement, &ack.signature)
            })
    }

    pub(super) fn is_quorum(&mut self, statement: Statement, votes: &Aggregate) -> bool {
        votes.signers.len() >= self.epochs.of_statement(&statement).thresholds().q
            && self.is_aggregate(statement, votes)
    }

    /// The coin of a view, unless it is a leader view.
    pub(super) fn coin(&mut self, instance: BlockNumber, view: View) -> Option<Coin> {
        let toss = || self.epochs.of_block(instance).coin(instance, view);
        (!self.rules(instance).has_leader(view))
            .then(|| *self.coins.entry((instance, view)).or_insert_with(toss))
    }

    /// In a leader view only one proposer gets votes, which [`Truth::see`] checks.
    pub(super) fn has_won(&mut self, ballot: &Ballot) -> bool {
        let coin = self.coin(ballot.instance, ballot.view);
        coin.is_none_or(|coin| coin.winner(self.thresholds(ballot.instance)) == ballot.proposer)
    }

    fn is_aggregate(&mut self, statement: Statement, votes: &Aggregate) -> bool {
        let claim = (statement, votes.clone());
        if self.true_aggregates.contains(&claim) {
            return true;
        }
        let signers = self.signed.by(&statement);
        votes.signers.iter().all(|id| signers.contains(id))
            && self.epochs.of_statement(&statement).verify_aggregates(&[(statement, votes)])
            && self.true_aggregates.insert(claim)
    }

    fn is_signed(&self, SignedHeader { header, signature }: &SignedHeader) -> bool {
        let statement = Statement::Header(header.tip());
        self.epochs.of_statement(&statement).verify(header.lane, &statement, signature)
    }

    fn is_certificate(&mut self, certificate: &AvailabilityCertificate) -> bool {
        self.is_quorum(certificate.statement(), &certificate.votes)
    }

    fn is_winners(&mut self, elected: &ElectedCertificate, kind: fn(Ballot) -> Statement) -> bool {
        let ballot = *elected.ballot();
        self.is_quorum(kind(ballot), &elected.certificate.votes)
            && elected.coin == self.coin(ballot.instance, ballot.view)
            && self.has_won(&ballot)
    }

    fn is_decision(&mut self, Decision { proof, cut }: &Decision) -> bool {
        cut.digest() == proof.ballot().cut && self.is_winners(proof, Statement::Commit)
    }

    fn is_lock_up_to(
        &mut self,
        lock: &ElectedCertificate,
        instance: BlockNumber,
        view: View,
    ) -> bool {
        lock.ballot().instance == instance
            && lock.ballot().view <= view
            && self.is_winners(lock, Statement::Lock)
    }

    fn opens(
        &mut self,
        new_view: &ViewChangeCertificate,
        instance: BlockNumber,
        view: View,
    ) -> bool {
        let (ViewChangeCertificate { votes, lock }, left) = (new_view, view.minus(1));
        let signers = votes.iter().flat_map(|(_, votes)| votes.signers.iter());
        let highest = votes.iter().map(|(lock, _)| *lock).max().flatten();
        view > left
            && signers.collect::<ValidatorSet>().len() >= self.thresholds(instance).q
            && highest == lock.as_ref().map(|lock| lock.ballot().view)
            && lock.iter().all(|lock| self.is_lock_up_to(lock, instance, left))
            && votes.iter().all(|(lock, votes)| {
                self.is_aggregate(
                    Statement::ViewChange { instance, view: left, lock: *lock },
                    votes,
                )
            })
    }
}
