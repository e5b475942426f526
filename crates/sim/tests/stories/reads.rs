//! Receipts and current reads.

use std::collections::BTreeSet;

use bytes::Bytes;
use tidelog_core::{
    Ack, Batch, Invalid, Layout, PageProof, Proof, ProofError, Receipt, Slot, ValidatorId,
};
use tidelog_protocol::wire::{AvailabilityCertificate, DispersalMessage, Offer, SignedHeader};
use tidelog_sim::lies::{Flaws, Miscoding};
use tidelog_sim::{Cluster, Shape};

use crate::listening::Listen;
use crate::{MOMENT, SECOND, opening, plain_header};

#[test]
fn a_validator_that_is_cut_off_passes_no_barrier() {
    let mut cluster = Cluster::new(4);
    cluster.run_for_blocks(3, 2).run_until_quiet().cut_off(3);
    let payment = cluster.submit(0, "pay alice 10");
    cluster.run_until("the payment", |cluster| cluster.is_saved(payment));

    let read = cluster.read_current(3);
    assert!(!cluster.run_for(30 * SECOND).is_saved(read));
    cluster.release().run_until("the read", |cluster| cluster.is_saved(read));
    assert!(cluster.outcome(read).saved > cluster.outcome(payment).saved);
}

#[test]
fn a_batch_that_was_sealed_before_a_read_is_no_barrier_for_it() {
    let mut cluster = Cluster::new(4);
    cluster.run_for_blocks(3, 2).run_until_quiet();
    cluster.hold(|packet| packet.to.0 == 3 && packet.lane().is_none());
    cluster.submit(3, "ordered, and its owner does not know");
    cluster.run_for(2 * SECOND);
    let payment = cluster.submit(0, "pay alice 10");
    cluster.run_until("the payment", |cluster| cluster.is_saved(payment));

    let read = cluster.read_current(3);
    cluster.release().run_until("the read", |cluster| cluster.is_saved(read));
    assert!(cluster.outcome(read).saved > cluster.outcome(payment).saved);
}

#[test]
fn a_batch_that_a_rolled_back_validator_makes_again_is_no_barrier_either() {
    let mut cluster = Cluster::new(4);
    cluster.lose(|packet| {
        matches!(packet.recovery(), Some(tidelog_protocol::wire::RecoveryMessage::Stamp(_)))
    });
    cluster.run_for_blocks(3, 2).run_until_quiet();
    let copy = cluster.disk(3).snapshot();
    let first = cluster.read_current(3);
    cluster.run_until("the first read", |cluster| cluster.is_saved(first));
    cluster.run_for_blocks(0, 2).roll_back(3, copy);

    // It seals an empty batch at the same height, and only the nonce tells the two apart.
    cluster.hold(|packet| packet.to.0 == 3 && packet.recovery().is_none()).start(3);
    let second = cluster.read_current(3);
    cluster.run_for(SECOND).release();
    cluster.run_until("the second read", |cluster| cluster.is_saved(second));
    assert!(cluster.outcome(second).saved > cluster.outcome(first).saved);
}

#[test]
fn validators_that_never_catch_up_with_each_other_still_sign_the_same_checkpoints() {
    let mut cluster = Cluster::new(4);
    (0..4).for_each(|id| _ = cluster.slow_disk(id, MOMENT * (1 + u32::from(id))));
    let (mut checkpoints, mut is_close) = (BTreeSet::new(), Vec::new());
    for at in (0..4).cycle().take(1500) {
        checkpoints.insert(cluster.certified(0));
        is_close.push(cluster.certified(0).plus(30) > cluster.retrieved(0));
        cluster.submit_any(at, 100);
        cluster.ask_for_proofs(0, cluster.retrieved(0)).run_for(MOMENT / 5);
    }
    assert!(checkpoints.len() > 30, "fewer than one a second: {checkpoints:?}");
    // A slow sync leaves it further behind for a moment, so no single one can be judged.
    let close_behind = is_close.iter().filter(|it| **it).count();
    assert!(close_behind > 1125, "it was within 30 slots at only {close_behind} of 1,500 moments");
    assert!(is_close[1450..].contains(&true), "it has fallen behind for good");
}

#[test]
fn a_reader_does_not_wait_for_a_row_of_dead_holders_one_by_one() {
    let mut cluster = Cluster::new(64);
    (10..31).for_each(|id| _ = cluster.kill(id));
    let start = cluster.now();
    cluster.run_for_blocks(0, 1).run_until_quiet();
    assert!(cluster.now() - start < 10 * SECOND, "{:?}", cluster.now() - start);
}

#[test]
fn true_order_acks_on_a_miscoded_batch_are_no_receipt() {
    let mut cluster = Cluster::of(Shape::of(4).with_liar(3));
    let thresholds = cluster.kill(3).verifier().thresholds();
    let batch = Batch::of(["pay alice 10"]).unwrap();
    // Only the liar's own chunk is spoiled, so any k of the honest chunks decode to the payment.
    let flaws = Flaws { spoiled: [ValidatorId(3)].into_iter().collect(), ..Flaws::default() };
    let coding = Miscoding::of(thresholds, &batch, &flaws);
    let header = plain_header(&opening(3, 1).tip(), &batch, coding.commitment());
    let signed = SignedHeader::new(header, &*cluster.signer(3));
    let as_of = tidelog_core::BlockNumber(0);

    cluster.overhear();
    for voter in 0..3 {
        let offer = Offer { signed, chunk: coding.chunk(ValidatorId(voter)), as_of };
        cluster.send(3, voter, DispersalMessage::Offer(Box::new(offer)));
    }
    let vote = |packet: &tidelog_sim::Packet| match packet.lane()? {
        DispersalMessage::Vote(_, _, vote, _) => Some((packet.from, *vote)),
        _ => None,
    };
    let votes: Vec<_> = cluster.run_for(MOMENT).overhear().iter().filter_map(vote).collect();
    let votes = cluster.verifier().aggregate(&votes).unwrap();
    cluster.send(
        3,
        0,
        DispersalMessage::Certified(AvailabilityCertificate { header, as_of, votes }),
    );
    cluster.run_for(SECOND).run_until_quiet();
    assert_eq!(cluster.invalid_slots(), [Slot(1)]);

    let full = cluster.stores(0).store().blocks().containing(Slot(1)).unwrap().unwrap();
    let ack = |id| Ack {
        signer: ValidatorId(id),
        signature: cluster.signer(id).sign(&full.block.statement()),
        epoch: 0,
    };
    let order = full.prove(Slot(1), vec![ack(0), ack(1)]).unwrap();
    assert_eq!(order.verify(cluster.verifier()), Ok(()));
    // The pages are the true ones under `root`, and only `prints` gives the batch away.
    let layout = Layout::new(thresholds, header.length);
    assert!(header.length as usize <= layout.span(0).len(), "the first page is all there is");
    let (bytes, path) = (batch.bytes().slice(..3), coding.chunk(ValidatorId(0)).path);
    let pages = PageProof { bytes, path, fingerprints: Bytes::new() };
    let (transaction, proof) = (Bytes::from("pay alice 10"), Proof::Pages { order, pages });
    let receipt = Receipt { slot: Slot(1), index: 0, transaction, proof, disclosure: None };
    assert_eq!(receipt.verify(cluster.verifier()), Err(ProofError::Batch(Invalid::Prints)));
}
