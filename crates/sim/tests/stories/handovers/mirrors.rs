//! Mirrors follow handovers (rules U1 and U2).

use std::sync::Arc;

use tidelog_core::{Handover, Mirrors, Peer, Slot, ValidatorId};
use tidelog_protocol::wire::FeedAnswer;
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Shape, Signatures};

use super::{all_save, founded, renew};
use crate::SECOND;

const MIRROR: u16 = 4;

fn with_mirrors(shape: Shape) -> Cluster {
    let mut cluster = founded(Shape { mirrors: 2, ..shape });
    all_save(&mut cluster, 1..4).run_until_mirrored();
    cluster
}

fn rotate(cluster: &mut Cluster, seat: u16) -> &mut Cluster {
    let mut terms = cluster.draft();
    all_save(cluster.rotate(seat, &mut terms).hand_over(1, &terms), 1..4)
}

fn validators(seats: impl IntoIterator<Item = u16>) -> Vec<Peer> {
    seats.into_iter().map(|it| ValidatorId(it).into()).collect()
}

#[track_caller]
fn assert_current(cluster: &mut Cluster) {
    let read = cluster.read_current_at_mirror(MIRROR);
    cluster.run_until("a barrier", |it| it.is_saved(read)).run_until_mirrored();
    let summary = cluster.mirror_summary(MIRROR);
    assert_eq!((summary.epoch, summary.ignored), (cluster.epoch().number(), vec![]));
}

#[test]
fn a_mirror_follows_while_every_validator_gets_new_keys() {
    let mut cluster = with_mirrors(Shape { signatures: Signatures::Real, ..Shape::of(4) });
    (0..4).for_each(|seat| assert_current(rotate(&mut cluster, seat)));
}

#[test]
fn a_mirror_enters_within_a_second_though_a_liar_serves_false_proofs() {
    let mut cluster = with_mirrors(Shape::of(4).with_liar(0));
    cluster.lie(0, [Lie::FalseHandovers]);
    for epoch in 1..=5 {
        renew(&mut cluster, 1).run_for(SECOND);
        assert_eq!(cluster.mirror_summary(MIRROR).epoch, epoch);
    }
}

#[test]
fn a_mirror_that_slept_through_three_changes_gets_the_proofs_from_the_one_key_that_it_knows() {
    let mut cluster = with_mirrors(Shape::of(4));
    cluster.kill_mirror(MIRROR);
    (0..3).for_each(|seat| _ = rotate(&mut cluster, seat));
    assert_current(cluster.start_mirror(MIRROR));
}

#[test]
fn an_empty_mirror_begins_at_any_slot_of_an_earlier_epoch() {
    let mut cluster = with_mirrors(Shape::of(4));
    let middle = rotate(&mut cluster, 0).ordered();
    rotate(&mut cluster, 2);
    for from in [Slot(0), middle] {
        assert_current(cluster.wipe_mirror(MIRROR, from).start_mirror(MIRROR));
        assert_eq!(cluster.mirror_stores(MIRROR).store().first_slot(), from);
    }
}

#[test]
fn a_mirror_that_a_charter_drops_gets_nothing_of_the_new_epoch() {
    let mut cluster = with_mirrors(Shape::of(4));
    let mut terms = renew(&mut cluster, 1).draft();
    terms.mirrors = Mirrors::new(terms.mirrors.iter().take(1).cloned().collect(), 0).unwrap();
    all_save(cluster.hand_over(1, &terms), 0..4);
    let first_slot = cluster.run_for(5 * SECOND).epoch().first_block.block.first_slot;
    assert!(cluster.mirrored(MIRROR + 1) <= first_slot && first_slot < cluster.mirrored(MIRROR));
}

#[test]
fn a_mirror_takes_no_block_on_the_acks_of_retired_keys() {
    let mut cluster = with_mirrors(Shape::of(4));
    let retired = [0, 2].map(|seat| (seat, cluster.signer(seat)));
    assert_current(rotate(rotate(&mut cluster, 0), 2));
    cluster.cut_off_mirror(MIRROR, validators(0..4));
    let head = cluster.mirror_summary(MIRROR).block;
    let block = super::blocks(all_save(&mut cluster, [1]), 1).pop().unwrap();
    for (seat, key) in retired {
        let (number, hash) = (block.block.number, block.block.hash());
        cluster.feed(
            seat,
            MIRROR,
            FeedAnswer::Ack(number, hash, key.sign(&block.block.statement())),
        );
    }
    for seat in [0, 2] {
        cluster.run_for(SECOND).feed(seat, MIRROR, FeedAnswer::Block(block.clone().into()));
    }
    let summary = cluster.run_for(SECOND).mirror_summary(MIRROR);
    assert_eq!((summary.block, summary.ignored), (head, vec![ValidatorId(0), ValidatorId(2)]));
}

#[test]
fn a_mirror_enters_no_epoch_on_a_proof_that_lacks_a_signature() {
    let mut cluster = with_mirrors(Shape::of(4));
    renew(cluster.cut_off_mirror(MIRROR, validators(0..4)), 1);
    let whole = cluster.epoch().handovers[0].clone();
    let mut short = Handover::clone(&whole);
    short.proof.signatures.pop();
    for (proof, epoch) in [(Arc::new(short), 0), (whole, 1)] {
        cluster.feed(0, MIRROR, FeedAnswer::Entered(1)).run_for(SECOND);
        cluster.feed(0, MIRROR, FeedAnswer::Proof(proof)).run_for(SECOND);
        assert_eq!(cluster.mirror_summary(MIRROR).epoch, epoch);
    }
}
