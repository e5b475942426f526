//! From an approved charter to the first block of its epoch (rules H3 to H6).

use std::sync::Arc;

use tidelog_core::{ApprovedCharter, Generation, Slot, Terms, ValidatorId};
use tidelog_protocol::wire::{Decision, DispersalMessage, HandoverMessage, LedgerMessage};
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Shape, Signatures};

use super::{all_save, blocks, founded, order, renew};
use crate::listening::Listen;
use crate::{MOMENT, SECOND};

#[test]
fn an_idle_cluster_hands_over_w_blocks_after_the_charter() {
    let mut cluster = founded(Shape { signatures: Signatures::Real, ..Shape::of(4) });
    let terms = Terms { first_leader: ValidatorId(3), ..cluster.draft() };
    all_save(cluster.hand_over(2, &terms), 0..4);

    let (blocks, first) = (blocks(&cluster, 0), cluster.epoch().first_block.clone());
    let ordered = blocks.iter().find(|it| it.headers.iter().any(|it| it.charter().is_some()));
    assert_eq!(first.block.number, ordered.unwrap().block.number.plus(4));
    assert!(first.tips.iter().all(|tip| tip.generation == Generation(1 << 32)));
    let second = Decision::of(&blocks[first.block.number.0 as usize]).unwrap();
    assert_eq!(second.proof.ballot().proposer, terms.first_leader);
    let fences = &blocks.last().unwrap().fences;
    assert!(
        fences.iter().all(|it| it == first.block.number),
        "a first opening has fenced: {fences:?}"
    );
}

#[test]
fn two_charters_that_race_under_lying_leaders_make_one_handover() {
    let mut both_were_ordered = 0;
    for window in 1..=8 {
        let mut shape = Shape { seed: window.into(), ..Shape::of(7).with_liar(0).with_liar(1) };
        shape.rules.window = window;
        let mut cluster = founded(shape);
        cluster.lie(0, [Lie::SlowLeader, Lie::Overstay]).lie(1, [Lie::Equivocate, Lie::Overstay]);
        for at in [2, 3] {
            let approved =
                cluster.approve(&Terms { first_leader: ValidatorId(at), ..cluster.draft() });
            cluster.propose(at, &approved);
        }
        cluster.hold(|it| it.is_handover_signature());
        for at in (2..7).cycle().take(100) {
            cluster.run_for(MOMENT).submit_any(at, 100);
        }
        cluster.release().run_until("the handover", |it| it.epoch().number() > 0);

        assert_eq!(all_save(&mut cluster, 2..7).run_for(10 * SECOND).epoch().number(), 1);
        let headers = blocks(&cluster, 2).into_iter().flat_map(|it| it.headers);
        both_were_ordered += usize::from(headers.filter_map(|it| it.charter()).count() == 2);
    }
    assert!(both_were_ordered >= 4);
}

#[test]
fn a_silent_leader_cannot_keep_an_idle_epoch_from_ending() {
    let mut cluster = founded(Shape::of(4));
    let last_heard = all_save(&mut cluster, [2]).run_for(SECOND).newest_block().next();
    cluster.lose(move |it| {
        it.from.0 == 0 && it.agreement().is_some_and(|it| it.instance > last_heard)
    });
    renew(&mut cluster, 2);
}

#[test]
fn validators_that_restart_or_fast_forward_find_the_last_block() {
    let mut cluster = founded(Shape::of(4));
    let terms = cluster.kill(3).run_for_blocks(0, 40).lose(|it| it.is_handover_signature()).draft();
    let last = order(&mut cluster, 0, &terms).newest_block();

    cluster
        .restart(0)
        .restart(1)
        .start(3)
        .run_until("it to catch up", |it| it.summary(3).block == last);
    let request = cluster.kill(2).submit_any(3, 100);
    assert_eq!(cluster.run_for(20 * SECOND).newest_block(), last);
    cluster.release().run_until("its void batch to be saved", |it| it.is_saved(request));
}

#[test]
fn a_charter_without_a_quorum_of_approvals_changes_nothing() {
    let mut cluster = founded(Shape::of(4));
    let mut short = ApprovedCharter::clone(&cluster.approve(&cluster.draft()));
    short.approvals.pop();
    let short = Arc::new(short);
    cluster.propose(0, &short).send(3, 1, HandoverMessage::Charter(short)).run_for(5 * SECOND);
    assert_eq!((cluster.newest_block().0, cluster.summary(1).ignored), (0, vec![ValidatorId(3)]));
}

#[test]
fn nobody_votes_for_a_charter_that_it_has_not_stored() {
    let mut cluster = founded(Shape::of(4));
    let terms = cluster.lose(|it| it.handover().is_some()).draft();
    let blocks = blocks(order(&mut cluster, 0, &terms), 0);
    assert!(blocks.iter().flat_map(|it| &it.headers).all(|it| it.charter().is_none()));
    cluster.release().run_until("the handover", |it| it.epoch().number() == 1);
}

/// Real validators are set up like these.
#[test]
fn validators_without_a_keychain_are_unmoved_by_a_true_charter_and_its_proof() {
    let shape = Shape { signatures: Signatures::Real, ..Shape::of(4).with_liar(3) };
    let mut rehearsal = founded(shape.clone());
    rehearsal.overhear();
    let sent = renew(&mut rehearsal, 3).run_for(SECOND).overhear();
    let proof = HandoverMessage::Proof(rehearsal.epoch().handovers[0].clone());

    let mut cluster = Cluster::of(shape);
    cluster.kill(3).signer(3);
    cluster.overhear();
    for it in sent.iter().filter(|it| it.from.0 == 3) {
        if it.handover().is_some() || it.offer().is_some() {
            cluster.send_in(it.epoch, 3, it.to.0, it.message().unwrap().clone()).run_for(MOMENT);
        }
    }
    cluster.send(3, 0, proof).send(3, 0, HandoverMessage::WantProof(0));
    let answers = cluster.run_for(SECOND).overhear();
    let has_a_vote = |height| {
        let is_on_it = |it| matches!(it, &DispersalMessage::Vote(id, ..) if id.height == height);
        answers.iter().filter_map(Listen::lane).any(is_on_it)
    };
    let mut offered = sent.iter().filter_map(|it| Some(it.offer()?.signed.header));
    let charter = offered.find(|it| it.charter().is_some()).unwrap().height;
    assert!(!has_a_vote(charter) && has_a_vote(charter.next()));
    assert!(answers.iter().all(|it| it.from.0 == 3 || it.handover().is_none()));
    assert_eq!(cluster.run_for_blocks(0, 10).summary(0).epoch, 0);
}

#[test]
fn the_voters_of_a_charter_keep_it_through_a_power_cut() {
    let mut cluster = founded(Shape::of(4));
    let terms = cluster.lose(|it| it.is_handover_signature()).draft();
    order(&mut cluster, 0, &terms).kill(0).restart(1).restart(2).restart(3);
    cluster.release().run_until("the handover", |it| it.epoch().number() == 1);
}

#[test]
fn liars_that_withhold_and_forge_proofs_keep_nobody_in_an_old_epoch() {
    for seed in 0..4 {
        let mut cluster =
            founded(Shape { seed, ..Shape::of(7).with_liar(0).with_liar(1) }.with_payers(1));
        let gateway = cluster.start_gateway(0, 2);
        cluster.run_until("an account in the table", |it| it.pay(gateway, 0));
        renew(renew(cluster.kill(6), 2), 3).hold(|it| it.to.0 == 6 && it.from.0 > 1);
        cluster.lie(0, [Lie::FalseHandovers]).lie(1, [Lie::FalseHandovers]).run_for(SECOND);

        assert_eq!(cluster.start(6).run_for(120 * SECOND).summary(6).epoch, 0);
        all_save(cluster.release(), 2..7);
    }
}

#[test]
fn receipts_and_barriers_that_are_under_way_outlast_the_epoch() {
    let mut cluster = founded(Shape::of(4));
    cluster.lose(|it| {
        let is_ack =
            matches!(it.ledger(), Some(LedgerMessage::Newest(..) | LedgerMessage::Ack(..)));
        it.epoch == 0 && (it.to.0 == 3 && is_ack || it.to.0 == 2 && it.is_lane_vote())
    });
    let requests =
        [cluster.submit_any(3, 100), cluster.submit_any(2, 100), cluster.read_current(2)];
    cluster.run_for(2 * SECOND);
    assert!(!requests.iter().any(|it| cluster.is_saved(*it)));

    renew(&mut cluster, 0)
        .run_until("all three", |cluster| requests.iter().all(|it| cluster.is_saved(*it)));
}

#[test]
fn a_batch_in_a_block_that_its_owner_skips_on_entering_is_not_sealed_again() {
    let mut cluster = founded(Shape::of(4));
    cluster.lose(|it| {
        it.epoch == 0 && it.to.0 == 3 && (it.agreement().is_some() || it.ledger().is_some())
    });
    let request = cluster.submit_any(3, 100);
    all_save(renew(cluster.run_for(SECOND), 0), [3]).run_until_quiet();
    assert!(cluster.is_saved(request) && cluster.positions_of(request).len() == 1);
}

#[test]
fn a_checkpoint_is_certified_though_its_signers_first_answer_in_the_epoch_before() {
    let mut cluster = founded(Shape::of(4));
    let terms = cluster
        .lose(|it| {
            it.to.0 != 0
                && it.handover().is_some_and(|it| !matches!(it, HandoverMessage::Charter(_)))
        })
        .draft();
    order(&mut cluster, 0, &terms).ask_for_proofs(0, Slot(0)).run_for(5 * SECOND);
    assert_eq!((cluster.summary(0).epoch, cluster.certified(0)), (1, Slot(0)));
    cluster.release().run_until("a checkpoint", |it| it.certified(0) > Slot(0));
}
