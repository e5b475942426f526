//! Attacks that once worked. Each needs only what one liar can really say.

use std::time::Duration;

use tidelog_core::Height;
use tidelog_protocol::wire::{
    AvailabilityCertificate, DispersalMessage, RecoveryMessage, ViewMessage,
};
use tidelog_sim::{Cluster, Packet, Shape};

use crate::listening::Listen;
use crate::{FIRST, MOMENT, SECOND};

#[test]
fn a_liar_who_keeps_asking_for_its_chunk_does_not_keep_the_owner_from_asking_others() {
    let mut cluster = Cluster::of(Shape::of(4).with_liar(0));
    let liars_vote = |packet: &Packet| packet.from.0 == 0 && packet.is_lane_vote();
    cluster.run_for_blocks(1, 5).hold_messages_from(3).run_for_blocks(1, 5).run_for(3 * SECOND);
    // The owner plans this batch without validator 3, which is back a moment later.
    let payment = cluster.lose(liars_vote).submit(1, "pay alice 10");
    cluster.run_for(MOMENT).release().lose(liars_vote);

    for _ in 0..100 {
        cluster.send(0, 1, RecoveryMessage::Resend).run_for(MOMENT * 3 / 2);
    }
    assert!(cluster.is_saved(payment));
}

#[test]
fn a_certificate_that_is_shown_to_one_validator_does_not_turn_it_against_the_leader() {
    let (liar, victim) = (39, 20);
    let mut cluster = Cluster::of(Shape::of(40).with_liar(liar));
    cluster.lose(move |it| {
        let wanted = it.offer().is_some() || (it.is_certificate() && it.to.0 == victim);
        it.from.0 == liar && !wanted
    });
    cluster.overhear();
    for _ in 0..6 {
        cluster.submit_any(liar, 100);
        cluster.run_for_blocks(30, 20);
    }
    let gives_up = |it: &Packet| {
        it.agreement().is_some_and(|it| matches!(it.body, ViewMessage::ViewChange(_)))
    };
    assert!(!cluster.overhear().iter().any(|it| it.from.0 == victim && gives_up(it)));
    assert!(
        cluster.stores(victim).store().blocks().newest().unwrap().unwrap().tips[39].height
            > Height(1)
    );
}

/// The leader verifies a claim only once it has the batches below. If that claim kept out the
/// forwarded certificate, the lane would be overdue before the next forwarding (rule V3).
#[test]
fn a_false_claim_above_a_gap_does_not_make_the_leader_drop_the_forwarded_certificate() {
    const TIMEOUT: Duration = Duration::from_millis(358);
    let mut cluster = Cluster::of(Shape::of(4).with_liar(3));
    cluster.run_for_blocks(3, 2).run_until_quiet().overhear();
    cluster.lose(|it| {
        let is_false =
            matches!(it.lane(), Some(DispersalMessage::Certified(it)) if it.as_of == FIRST);
        (it.from.0, it.to.0) == (3, 0) && it.lane().is_some() && !is_false
    });
    for _ in 0..2 {
        cluster.submit_any(3, 100);
        cluster.run_for(MOMENT / 2);
    }
    let certificates = cluster.overhear().into_iter().filter_map(|it| match it.lane()? {
        DispersalMessage::Certified(certificate) => Some(certificate.clone()),
        _ => None,
    });
    let second = certificates.max_by_key(|it| it.header.height).unwrap();
    let height = second.header.height;
    let claim = AvailabilityCertificate { as_of: FIRST, ..second };
    cluster.send(3, 0, DispersalMessage::Certified(claim));
    assert_eq!(cluster.run_for(2 * TIMEOUT - MOMENT).summary(3).height, height);
}
