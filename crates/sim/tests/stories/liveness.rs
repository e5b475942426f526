//! Schedules that the liveness argument must survive.

use std::collections::BTreeMap;

use tidelog_core::{Ballot, BlockNumber, Statement, ValidatorId, View, Vote};
use tidelog_protocol::wire::{
    AgreementMessage, Cut, ElectedCertificate, Proposal, QuorumCertificate, ViewChangeCertificate,
    ViewMessage,
};
use tidelog_sim::{Cluster, Shape};

use crate::listening::Listen;
use crate::{FIRST, MOMENT, asynchronous};

/// A cut that orders nothing, and names validator 0 as both leaders.
fn empty_cut() -> Cut {
    Cut { tips: Vec::new(), leader: ValidatorId(0) }
}

/// Validator 0 as a leader that orders nothing and names itself. Where the others leave view 0, it
/// collects a lock certificate in view 1, and shows it to them only to open view 2.
#[derive(Default)]
struct Censor {
    votes: BTreeMap<(BlockNumber, View, u8), BTreeMap<ValidatorId, Vote>>,
    locks: BTreeMap<BlockNumber, QuorumCertificate>,
}

impl Censor {
    fn say(cluster: &mut Cluster, instance: BlockNumber, view: u32, body: ViewMessage) {
        for to in 1..4 {
            cluster.send(
                0,
                to,
                AgreementMessage { instance, view: View(view), body: body.clone() },
            );
        }
    }

    fn propose(
        cluster: &mut Cluster,
        instance: BlockNumber,
        new_view: Option<ViewChangeCertificate>,
    ) {
        let (view, compact) = (u32::from(new_view.is_some()), Some(empty_cut().compact()));
        let proposal = Proposal { cut: empty_cut().digest(), compact, new_view };
        Self::say(cluster, instance, view, ViewMessage::Propose(Box::new(proposal)));
    }

    /// Acts on the second honest vote of each kind, which makes a quorum with its own.
    fn hear(&mut self, cluster: &mut Cluster, from: ValidatorId, message: &AgreementMessage) {
        let AgreementMessage { instance, view, .. } = *message;
        let ballot = Ballot { instance, view, proposer: ValidatorId(0), cut: empty_cut().digest() };
        let view_change = |lock| Statement::ViewChange { instance, view, lock };
        let (kind, vote, statement) = match &message.body {
            ViewMessage::LockVote(vote) => (0, *vote, Statement::Lock(ballot)),
            ViewMessage::CommitVote(vote) => (1, *vote, Statement::Commit(ballot)),
            ViewMessage::ViewChange(it) if it.lock.is_none() && view.0 < 2 => {
                (2, it.vote, view_change(None))
            }
            _ => return,
        };
        let votes = self.votes.entry((instance, view, kind)).or_default();
        if votes.insert(from, vote).is_some() || votes.len() != 2 {
            return;
        }
        let honest = Vec::from_iter(votes.clone());
        let own = |statement| (ValidatorId(0), cluster.signer(0).vote(&statement));
        let aggregate = |votes: &[_]| cluster.verifier().aggregate(votes).unwrap();
        let votes = aggregate(&[own(statement), honest[0], honest[1]]);
        match (kind, view.0) {
            (0, 0) => Self::say(
                cluster,
                instance,
                0,
                ViewMessage::LockCertificate(QuorumCertificate { ballot, votes }),
            ),
            (1, 0) => Self::say(
                cluster,
                instance,
                0,
                ViewMessage::CommitCertificate(QuorumCertificate { ballot, votes }),
            ),
            (2, 0) => {
                let new_view = ViewChangeCertificate { votes: vec![(None, votes)], lock: None };
                Self::propose(cluster, instance, Some(new_view));
            }
            (0, 1) => _ = self.locks.insert(instance, QuorumCertificate { ballot, votes }),
            _ => {
                let lock = self
                    .locks
                    .remove(&instance)
                    .map(|it| ElectedCertificate { certificate: it, coin: None });
                let votes = match lock {
                    Some(_) => {
                        vec![
                            (None, aggregate(&honest)),
                            (Some(view), aggregate(&[own(view_change(Some(view)))])),
                        ]
                    }
                    None => vec![(None, votes)],
                };
                Self::say(
                    cluster,
                    instance,
                    2,
                    ViewMessage::NewView(Box::new(ViewChangeCertificate { votes, lock })),
                );
            }
        }
    }
}

#[test]
fn a_censor_gets_no_lock_votes_by_opening_the_second_leader_view_itself() {
    let mut shape = Shape::of(4);
    shape.rules.window = 1;
    let (mut cluster, mut censor) = (Cluster::of(shape), Censor::default());
    cluster.kill(0).overhear();
    // The censor is only a little faster than the honest view changes, which then come too late.
    cluster.lose(|packet| {
        let is_early =
            |it: &AgreementMessage| it.view.0 < 2 && matches!(it.body, ViewMessage::ViewChange(_));
        packet.to.0 != 0 && packet.agreement().is_some_and(is_early)
    });
    Censor::propose(&mut cluster, FIRST, None);

    let mut payment = None;
    while cluster.newest_block() < BlockNumber(500) && cluster.now() < 3000 * MOMENT {
        for packet in cluster.run_for(MOMENT / 20).overhear() {
            if let Some(message) = packet.agreement().filter(|_| packet.to.0 == 0) {
                censor.hear(&mut cluster, packet.from, message);
            }
        }
        if payment.is_none() && cluster.newest_block() >= FIRST {
            payment = Some(cluster.submit(2, "pay alice 10"));
        }
        if payment.is_some_and(|it| cluster.is_saved(it)) {
            return;
        }
    }
    panic!("{} blocks in {:?} left the payment out", cluster.newest_block(), cluster.now());
}

#[test]
fn a_certificate_that_was_lost_is_sent_again_though_blocks_keep_coming() {
    let (mut cluster, owner) = (Cluster::of(asynchronous(4)), 3);
    cluster.lose(move |it| it.from.0 == owner && (it.is_certificate() || it.agreement().is_some()));
    let payment = cluster.submit(owner, "pay alice 10");
    cluster
        .run_for_blocks(0, 5)
        .release()
        .lose(move |it| it.from.0 == owner && it.agreement().is_some());

    assert!(cluster.run_for_blocks(0, 300).is_saved(payment));
}
