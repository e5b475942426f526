//! Votes that take a shorter way than through their leader (rule V6).
//!
//! A certificate is true whoever makes it. So in a leader view, voters also send copies of their
//! votes to a few *relays*, and each of those gives its neighbours the certificates. The leader
//! still does all that it would do alone, so a relay that fails or lies costs only the gain.

use std::collections::BTreeMap;

use tidelog_core::{Ballot, Digest, ValidatorId, ValidatorSet, Vote};

use crate::context::Context;
use crate::tally::Tally;
use crate::wire::{AgreementMessage, QuorumCertificate, Round, ViewMessage};

/// Whom the policy wants such votes and certificates sent to.
#[derive(Default)]
pub(crate) struct Routes {
    pub relays: ValidatorSet,
    pub neighbours: ValidatorSet,
}

/// One round of votes of one leader view.
pub(super) struct Relay {
    round: Round,
    has_sent_copy: bool,
    /// Each has one copy counted, which bounds the tallies.
    voters: ValidatorSet,
    /// By cut, since a leader that lies can make honest validators vote for different ones.
    tallies: BTreeMap<Digest, (Ballot, Tally)>,
}

fn message(ballot: &Ballot, body: ViewMessage) -> AgreementMessage {
    AgreementMessage { instance: ballot.instance, view: ballot.view, body }
}

impl Relay {
    pub fn new(round: Round) -> Self {
        let (voters, tallies) = Default::default();
        Self { round, has_sent_copy: false, voters, tallies }
    }

    /// Sends the relays this validator's `vote`, once.
    pub fn send_copy(&mut self, cx: &mut Context, routes: &Routes, ballot: Ballot, vote: Vote) {
        if !std::mem::replace(&mut self.has_sent_copy, true) {
            let mut to = routes.relays.clone();
            to.remove(ballot.proposer);
            cx.send_to(to, message(&ballot, ViewMessage::VoteCopy(self.round, ballot.cut, vote)));
        }
    }

    pub fn on_copy(&mut self, voter: ValidatorId, ballot: Ballot, vote: Vote) {
        if self.voters.insert(voter) {
            let begin = || (ballot, Tally::new(self.round.statement(ballot)));
            self.tallies.entry(ballot.cut).or_insert_with(begin).1.add(voter, vote);
        }
    }

    /// Once the copies make a certificate, sends it to the neighbours and returns it.
    pub fn certify(&mut self, cx: &mut Context, routes: &Routes) -> Option<QuorumCertificate> {
        let certificate = self.tallies.values_mut().find_map(|(ballot, tally)| {
            Some(QuorumCertificate { ballot: *ballot, votes: tally.quorum(cx)? })
        })?;
        self.tallies.clear();
        let (ballot, mut to) = (certificate.ballot, routes.neighbours.clone());
        to.remove(ballot.proposer);
        cx.send_to(to, message(&ballot, self.round.certificate(certificate.clone())));
        Some(certificate)
    }
}
