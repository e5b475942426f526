//! What a peer can make a validator store or send is charged to that peer.

use tidelog_core::{Batch, BlockNumber, Encoding, Header, ValidatorId};
use tidelog_protocol::wire::{DispersalMessage, LedgerMessage, Offer, SignedHeader};
use tidelog_sim::{Cluster, Conditions, Packet, Shape};

use crate::listening::Listen;
use crate::{MOMENT, SECOND, opening, plain_header};

const BATCH_BYTES: usize = 20_000;

/// Has all the `voters` store chunks of as many of `liar`'s batches as they will.
fn squat(cluster: &mut Cluster, liar: u16, voters: std::ops::Range<u16>) {
    let mut parent = opening(liar, 1).tip();
    for height in 0..40 {
        let batch = Batch::of([vec![height; BATCH_BYTES - Batch::LENGTH_BYTES]]).unwrap();
        let encoding = Encoding::of(cluster.verifier().thresholds(), batch.bytes());
        let header = plain_header(&parent, &batch, encoding.commitment());
        let (signed, as_of) = (SignedHeader::new(header, &*cluster.signer(liar)), BlockNumber(0));
        for voter in voters.clone() {
            let offer = Offer { signed, chunk: encoding.chunk(ValidatorId(voter)), as_of };
            cluster.send(liar, voter, DispersalMessage::Offer(Box::new(offer)));
        }
        parent = header.tip();
        cluster.run_for(MOMENT);
    }
}

#[test]
fn liars_cannot_fill_the_smallest_chunk_store_that_is_accepted() {
    let mut shape = Shape::of(7).with_liar(5).with_liar(6);
    shape.rules.default_quota.batches_per_s = 8;
    shape.rules.default_quota.unordered_bytes = 16 * BATCH_BYTES as u64;
    let mut cluster = Cluster::of(shape.with_least_chunk_budget());
    cluster.kill(5).kill(6);
    [5, 6].into_iter().for_each(|liar| squat(&mut cluster, liar, 0..5));

    for _ in 0..20 {
        (0..5).for_each(|at| _ = cluster.submit_any(at, 7 * BATCH_BYTES));
        cluster.run_until_quiet();
    }
}

#[test]
fn a_full_chunk_store_still_gives_the_votes_that_void_its_chunks() {
    let mut cluster = Cluster::of(Shape { chunk_budget: 300_000, ..Shape::of(4) });
    squat(cluster.kill(1).kill(2).kill(3), 1, 0..1);
    cluster.run_for(5 * SECOND).overhear();
    assert!(!cluster.stores(0).store().has_room_for_chunks());

    let batch = Batch::of([b"pay alice 10"]).unwrap();
    let [payment, nothing] =
        [batch.bytes(), &[][..]].map(|it| Encoding::of(cluster.verifier().thresholds(), it));
    let mut gets_vote = |header: Header, encoding: &Encoding| {
        let signed = SignedHeader::new(header, &*cluster.signer(header.lane.0));
        let offer = Offer { signed, chunk: encoding.chunk(ValidatorId(0)), as_of: BlockNumber(0) };
        cluster.send(header.lane.0, 0, DispersalMessage::Offer(Box::new(offer)));
        cluster.run_for(MOMENT).overhear().iter().any(Listen::is_lane_vote)
    };
    assert!(!gets_vote(plain_header(&opening(2, 1).tip(), &batch, payment.commitment()), &payment));
    assert!(gets_vote(opening(1, 2), &nothing));
}

#[test]
fn answers_are_charged_to_a_peer_that_has_overdrawn_its_budget_too() {
    let mut cluster = Cluster::of(Shape::of(4).with_liar(3));
    cluster.run_for_blocks(0, 20).run_until_quiet().kill(3).overhear();
    for _ in 0..10_000 {
        cluster.send(3, 0, LedgerMessage::WantDecisions(BlockNumber(1))).run_for(SECOND / 1000);
    }
    let is_block = |it: &&Packet| matches!(it.ledger(), Some(LedgerMessage::Decided(..)));
    let blocks = cluster.overhear().iter().filter(is_block).count();
    assert!(
        (400..600).contains(&blocks),
        "{blocks} blocks in ten seconds, and 50 a second are meant"
    );
}

#[test]
fn full_batches_keep_to_the_configured_interval() {
    let mut shape = Shape::of(4);
    shape.tuning.batch_interval_ms = Some(900);
    let mut cluster = Cluster::of(shape);
    cluster.run_for_blocks(0, 1).run_until_quiet();
    let before = cluster.summary(0).height;
    for _ in 0..20 {
        (0..5).for_each(|_| _ = cluster.submit_any(0, 1_000_000));
        cluster.run_for(MOMENT / 2);
    }
    // A full batch may go after a third of the interval.
    assert!((2..=4).contains(&(cluster.summary(0).height.0 - before.0)));
}

#[test]
fn a_slow_sync_does_not_close_the_smallest_chunk_store_for_good() {
    let mut shape = Shape::of(4).with_liar(3);
    shape.rules.default_quota.batches_per_s = 8;
    shape.rules.default_quota.unordered_bytes = 320_000;
    let mut cluster = Cluster::of(shape.with_least_chunk_budget());
    cluster.run_for_blocks(3, 2).run_until_quiet().slow_disk(0, 20 * SECOND);
    // The others go on ordering, so each lane's allowance is freed and used again within one
    // commit.
    for turn in 0..50 {
        let batch = Batch::of([vec![turn; 100_000]]).unwrap();
        let encoding = Encoding::of(cluster.verifier().thresholds(), batch.bytes());
        cluster.overhear();
        cluster.submit(3, vec![turn; 100_000]);
        let mut packets = Vec::new();
        cluster.run_until("an offer", |it| {
            packets.extend(it.overhear());
            packets
                .iter()
                .filter_map(Listen::offer)
                .any(|it| it.signed.header.root == encoding.root())
        });
        let mut offers = packets.iter().filter_map(Listen::offer);
        let offer = offers.find(|it| it.signed.header.root == encoding.root()).unwrap();
        let offer = Offer { chunk: encoding.chunk(ValidatorId(0)), ..offer.clone() };
        cluster.send(3, 0, DispersalMessage::Offer(Box::new(offer))).run_for(2 * MOMENT);
    }
    cluster.slow_disk(0, MOMENT / 50).run_for(60 * SECOND).run_until_quiet().kill(3);

    let payment = cluster.submit(1, "pay alice 10");
    cluster.run_until("a receipt", |it| it.is_saved(payment));
}

#[test]
fn votes_that_must_be_signed_again_are_charged_to_the_owner() {
    let mut cluster = Cluster::of(Shape::of(4).with_liar(3));
    cluster.run_for_blocks(0, 3).run_until_quiet().kill(3).overhear();
    cluster.set_conditions(Conditions {
        latency: SECOND / 100_000,
        stragglers: 0.0,
        unreliable: None,
    });
    let signed = SignedHeader::new(opening(3, 1), &*cluster.signer(3));
    let chunk = Encoding::of(cluster.verifier().thresholds(), &[]).chunk(ValidatorId(0));
    for turn in 0..10_000 {
        let offer = Offer { signed, chunk: chunk.clone(), as_of: BlockNumber(turn % 2) };
        cluster.send(3, 0, DispersalMessage::Offer(Box::new(offer))).run_for(SECOND / 10_000);
    }
    let as_of = |it: &Packet| match it.lane()? {
        DispersalMessage::Vote(_, as_of, ..) => Some(*as_of),
        _ => None,
    };
    let votes: Vec<_> = cluster.run_for(MOMENT).overhear().iter().filter_map(as_of).collect();
    let signatures = votes.chunk_by(|a, b| a == b).count();
    assert!(signatures <= 500, "{signatures} votes were signed in a second");
}
