//! Rule M5: honest peers send much only when they are invited to, and liars cannot have everybody invite them.

use std::collections::BTreeSet;

use tidelog_core::Signature;
use tidelog_protocol::wire::{DispersalMessage, LedgerMessage, Message, ViewMessage};
use tidelog_sim::{Cluster, Packet, Shape};

use crate::delays::REGIONS;
use crate::listening::Listen;
use crate::{MOMENT, SECOND};

const LIARS: std::ops::Range<u16> = 11..16;

fn keep_busy(cluster: &mut Cluster, seconds: u32) {
    for _ in 0..10 * seconds {
        [0].into_iter().chain(LIARS).for_each(|at| _ = cluster.submit_any(at, 100));
        cluster.run_for(MOMENT);
    }
}

fn invites(packet: &Packet) -> bool {
    packet.message().is_some_and(Message::invites)
}

fn is_large_answer(packet: &Packet) -> bool {
    use LedgerMessage::{Cut, Decided, Headers, RecentBlock, Slot};
    matches!(packet.ledger(), Some(Decided(..) | Cut(..) | Headers(..) | RecentBlock(_) | Slot(_)))
        || packet.agreement().is_some_and(|it| matches!(it.body, ViewMessage::Cut(..)))
}

fn is_forwarded(packet: &Packet) -> bool {
    matches!(packet.lane(), Some(DispersalMessage::Certified(it)) if it.header.lane != packet.from)
}

#[test]
fn answers_and_nearly_all_forwarded_certificates_go_to_a_validator_that_has_invited_them() {
    let mut cluster = Cluster::new(16);
    cluster.run_until_quiet().overhear();
    cluster.lose(|it| {
        LIARS.contains(&it.from.0) && it.to.0 < 5 && !it.is_lane_vote() && it.lane().is_some()
    });
    keep_busy(&mut cluster, 4);
    keep_busy(cluster.release().cut_off(9), 3);
    keep_busy(cluster.release(), 2);

    let (mut invited, mut answers, mut forwarded) = (BTreeSet::new(), [0; 2], [0; 2]);
    for packet in cluster.overhear() {
        invited.extend(invites(&packet).then_some((packet.to, packet.from)));
        let is_invited = usize::from(invited.contains(&(packet.from, packet.to)));
        answers[is_invited] += u32::from(is_large_answer(&packet));
        forwarded[is_invited] += u32::from(is_forwarded(&packet));
    }
    assert!(answers[0] == 0 && answers[1] > 0, "{answers:?}");
    assert!(10 * forwarded[0] < forwarded[1], "{forwarded:?}");
}

#[test]
fn liars_that_claim_a_newer_block_are_asked_for_proofs_by_all_and_invited_by_few() {
    let mut cluster = Cluster::of(LIARS.fold(Shape::of(16), Shape::with_liar));
    let claim = LedgerMessage::Newest(
        cluster.run_until_quiet().newest_block().plus(10_000),
        Signature([0; _]),
    );
    for (liar, to) in LIARS.flat_map(|liar| (0..LIARS.start).map(move |to| (liar, to))) {
        cluster.send(liar, to, claim.clone());
    }
    cluster.run_for(MOMENT).lose(|it| LIARS.contains(&it.from.0) && it.ledger().is_some());
    cluster.set_regions(REGIONS);
    // Blocks are further apart than the wait before a request for proofs.
    let mut pay_for_5_s = || {
        for _ in 0..20 {
            cluster.submit_any(0, 100);
            cluster.run_for(SECOND / 4);
        }
        cluster.overhear()
    };
    let [_, mut packets] = [pay_for_5_s(), pay_for_5_s()];
    packets.retain(|it| LIARS.contains(&it.to.0) && !LIARS.contains(&it.from.0));
    let senders = |which: fn(&Packet) -> bool| {
        BTreeSet::from_iter(packets.iter().filter(|it| which(it)).map(|it| it.from)).len()
    };
    assert_eq!(senders(|it| matches!(it.ledger(), Some(LedgerMessage::WantProofs(_)))), 11);
    assert!(senders(invites) <= 3, "{} have invited a liar", senders(invites));
}
