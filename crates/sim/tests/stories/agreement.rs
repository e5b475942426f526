//! Agreement in a whole cluster: lost messages, the window, and a hostile scheduler.

use tidelog_core::{BlockNumber, View};
use tidelog_protocol::VotingState;
use tidelog_protocol::wire::{LedgerMessage, ViewMessage};
use tidelog_sim::{Cluster, Foresight, Packet, Shape};

use crate::listening::Listen;
use crate::{MOMENT, SECOND, asynchronous};

#[test]
fn what_a_broken_connection_lost_is_sent_again_at_once() {
    let mut cluster = Cluster::of(asynchronous(4));
    cluster.kill(3).break_on(|packet| packet.to.0 == 1 && packet.agreement().is_some());
    let payment = cluster.submit(0, "pay alice 10");
    cluster.run_for(3 * MOMENT);
    assert!(!cluster.is_saved(payment));

    cluster.release().run_for(7 * MOMENT);
    assert!(cluster.is_saved(payment), "the slow tick is not needed");
}

#[test]
fn what_is_lost_without_a_trace_is_sent_again_on_a_slow_tick() {
    let mut cluster = Cluster::of(asynchronous(4));
    cluster.lose(|packet| packet.agreement().is_some());
    let payment = cluster.submit(0, "pay alice 10");
    cluster.run_for(10 * SECOND).release().run_until_quiet();
    assert_eq!(cluster.positions_of(payment).len(), 1);
}

#[test]
fn a_validator_that_missed_a_decision_is_given_its_proof() {
    let mut cluster = Cluster::of(asynchronous(4));
    let is_jump = |it: &LedgerMessage| matches!(it, LedgerMessage::RecentBlock(_));
    cluster.lose(move |it| {
        it.to.0 == 3 && (it.agreement().is_some() || it.ledger().is_some_and(is_jump))
    });
    cluster.run_for_blocks(0, 3).run_until_quiet();
    assert_eq!(cluster.summary(3).block, cluster.newest_block());
}

#[test]
fn headers_that_a_validator_was_never_sent_are_fetched_from_the_voters() {
    let mut cluster = Cluster::of(asynchronous(4));
    let keeps_3_in_the_dark = |it: &Packet| {
        let is_shortcut =
            matches!(it.ledger(), Some(LedgerMessage::RecentBlock(_) | LedgerMessage::Decided(..)));
        let has_certificates =
            it.agreement().is_some_and(|it| matches!(it.body, ViewMessage::Cut(..)));
        it.to.0 == 3 && (it.lane().is_some() || is_shortcut || has_certificates)
    };
    cluster.lose(keeps_3_in_the_dark).hold(|packet| packet.agreement().is_some());

    for _ in 0..5 {
        cluster.submit_any(0, 100);
        cluster.run_for(MOMENT);
    }
    cluster.release().lose(keeps_3_in_the_dark).run_until_quiet();
    assert_eq!(cluster.summary(3).ordered, cluster.ordered());
}

#[test]
fn a_horizon_covers_all_that_a_validator_said_while_it_alone_had_the_newest_blocks() {
    let mut shape = Shape::of(4);
    shape.rules.window = 2;
    let mut cluster = Cluster::of(shape);
    // The leader keeps its decisions to itself, and so gets W instances ahead of everybody.
    cluster.lose(|packet| {
        let is_commit = packet
            .agreement()
            .is_some_and(|it| matches!(it.body, ViewMessage::CommitCertificate(_)));
        packet.from.0 == 0 && (is_commit || packet.ledger().is_some())
    });
    cluster.overhear();
    for _ in 0..5 {
        cluster.submit_any(1, 100);
        cluster.run_for(MOMENT / 2);
    }
    let sent = cluster.overhear().into_iter().filter(|packet| packet.from.0 == 0);
    let furthest = sent.filter_map(|packet| Some(packet.agreement()?.instance)).max();
    assert_eq!((cluster.summary(1).block, furthest), (BlockNumber(0), Some(BlockNumber(4))));

    cluster.hold(|packet| packet.agreement().is_some()).wipe(0).start(0).run_for(SECOND);
    assert_eq!(cluster.summary(0).state, VotingState::Recovering { horizon: furthest });
    cluster.release().run_until_quiet();
}

#[test]
fn a_scheduler_that_learns_each_coin_as_early_as_it_can_does_not_stop_the_log() {
    let mut cluster = Cluster::of(asynchronous(7));
    cluster.target_winners(Foresight::Earliest).run_for_blocks(0, 50);
}

#[test]
fn a_scheduler_that_foresees_the_coin_forces_a_sixth_view_and_still_one_cut_is_decided() {
    let highest_view = |seed, leader_views| {
        let mut shape = Shape { seed, ..asynchronous(4) };
        shape.rules.leader_views = leader_views;
        let mut cluster = Cluster::of(shape);
        cluster.target_winners(Foresight::Until(View(5)));
        for at in (0..4).cycle().take(200) {
            cluster.submit_any(at, 100);
            cluster.run_for(MOMENT);
        }
        cluster.release().run_until_quiet().highest_view()
    };
    for leader_views in 0..=3 {
        assert!((0..20).map(|seed| highest_view(seed, leader_views)).max() >= Some(View(5)));
    }
}
