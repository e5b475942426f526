//! While entries wait for the time, only stale cuts bring a coin share forward, and only once the ticks have come (rule A5).

use tidelog_core::{Protocol, View};
use tidelog_protocol::wire::ViewMessage;
use tidelog_sim::{Cluster, Packet, Shape};

use crate::SECOND;
use crate::listening::Listen;
use crate::time::is_offer;

/// The log has lacked the minute for 7 s, since lock votes are lost. So many `entries` were sent before that.
fn lagging(leader_views: u8, entries: usize, held: fn(&Packet) -> bool) -> Cluster {
    let mut shape = Shape::of(4);
    (shape.rules.protocol, shape.rules.leader_views) = (Protocol::TIMED, leader_views);
    let mut cluster = Cluster::of(shape);
    cluster.run_until_on_time().run_for(10 * SECOND).lose(is_lock_vote).hold(held).overhear();
    (0..entries).for_each(|_| _ = cluster.submit_any(0, 100));
    // A minute begins 30 s after the founding.
    cluster.run_for(37 * SECOND - cluster.now());
    cluster
}

fn is_lock_vote(packet: &Packet) -> bool {
    packet.agreement().is_some_and(|it| matches!(it.body, ViewMessage::LockVote(_)))
}

/// Whether a share has left, although no proposer has a certificate.
fn has_released_a_share(cluster: &mut Cluster) -> bool {
    assert!(cluster.agreed_time() < Some(cluster.true_time()));
    let packets = cluster.overhear();
    let mut messages = packets.iter().filter_map(Listen::agreement);
    messages.any(|it| matches!(it.body, ViewMessage::CoinShare(_)))
}

#[test]
fn cuts_without_entries_release_no_share() {
    assert!(!has_released_a_share(&mut lagging(0, 0, |_| false)));
}

#[test]
fn cuts_with_entries_and_the_awaited_ticks_release_no_share() {
    let mut cluster = lagging(1, 1, |it| it.agreement().is_some());
    cluster.release().lose(is_lock_vote).run_for(5 * SECOND);
    assert_eq!(cluster.highest_view(), View(1));
    assert!(!has_released_a_share(&mut cluster));
}

#[test]
fn stale_cuts_release_a_share_only_once_the_ticks_have_come() {
    let mut cluster = lagging(0, 1, |it| it.from.0 > 1 && is_offer(it));
    assert!(!has_released_a_share(&mut cluster));
    assert!(has_released_a_share(cluster.release().lose(is_lock_vote).run_for(2 * SECOND)));
}
