//! Leader views: a dead, slow or censoring leader costs time and nothing else.

use std::time::Duration;

use tidelog_core::{ValidatorId, View};
use tidelog_protocol::wire::{Decision, ViewMessage};
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Packet, Request, Shape};

use crate::listening::Listen;
use crate::{FIRST, MOMENT, SECOND};

/// How long `request` takes to be saved, while validator `busy` keeps the blocks coming.
fn wait_for(cluster: &mut Cluster, request: Request, busy: u16) -> Duration {
    let start = cluster.now();
    while !cluster.is_saved(request) && cluster.now() < start + 60 * SECOND {
        cluster.submit_any(busy, 100);
        cluster.run_for(MOMENT / 2);
    }
    cluster.now() - start
}

#[test]
fn a_calm_cluster_never_leaves_the_first_view() {
    let mut cluster = Cluster::new(7);
    assert_eq!(cluster.run_for_blocks(5, 50).highest_view(), View(0));
}

#[test]
fn a_dead_leader_costs_one_short_delay() {
    let mut cluster = Cluster::new(4);
    cluster.kill(0);
    let waits = [(); 20].map(|()| {
        let payment = cluster.submit_any(2, 100);
        wait_for(&mut cluster, payment, 3)
    });
    assert!(waits[0] < SECOND && waits[1..].iter().all(|wait| *wait < 3 * MOMENT), "{waits:?}");
}

/// Four of eleven far validators are down for 8 s, and start 0.1 s apart. Returns how long the oldest
/// transaction waits from the first start on, and the highest view that any instance has needed.
fn lose_the_quorum(seed: u64, loses_leader: bool) -> (Duration, View) {
    let vote_only = (0..11).map(ValidatorId).collect();
    let mut cluster = Cluster::of(Shape { seed, vote_only, ..Shape::of(11) });
    cluster.set_regions([[5, 130, 120], [130, 5, 190], [120, 190, 5]]).run_for_blocks(1, 60);
    let newest = cluster.stores(1).store().blocks().newest().unwrap().unwrap();
    let leader = Decision::of(&newest).unwrap().cut.leader.0;
    let others = [2, 8, 3, 6, 9].into_iter().filter(|id| *id != leader);
    let lost = Vec::from_iter(loses_leader.then_some(leader).into_iter().chain(others).take(4));
    let work = |cluster: &mut Cluster, moments| {
        for _ in 0..moments {
            [1, 4, 5, 7].into_iter().for_each(|id| _ = cluster.submit_any(id, 100));
            cluster.run_for(MOMENT);
        }
    };
    work(&mut cluster, 10);
    lost.iter().for_each(|id| _ = cluster.kill(*id));
    let oldest = cluster.submit_any(1, 100);
    work(&mut cluster, 80);
    assert!(!cluster.is_saved(oldest));
    lost.iter().for_each(|id| work(cluster.start(*id), 1));
    let wait = 4 * MOMENT + wait_for(&mut cluster, oldest, 1);
    (wait, cluster.run_for_blocks(1, 20).highest_view())
}

#[test]
fn the_return_of_a_lost_quorum_takes_little_over_a_second_and_no_asynchronous_view() {
    for (seed, loses_leader) in [(0, false), (1, false), (2, true), (3, true)] {
        let (wait, view) = lose_the_quorum(seed, loses_leader);
        assert!(wait < 14 * MOMENT && view <= View(2), "{seed}: {wait:?}, {view:?}");
    }
}

#[test]
fn with_a_view_timer_of_zero_the_asynchronous_views_decide() {
    let mut shape = Shape::of(4);
    shape.tuning.view_timeout_ms = Some(0);
    assert!(Cluster::of(shape).run_for_blocks(2, 20).highest_view() >= View(2));
}

#[test]
fn validators_that_decide_one_cut_in_different_views_agree_on_the_next_leader() {
    let mut shape = Shape::of(4);
    shape.rules.window = 1;
    let mut cluster = Cluster::of(shape);
    cluster.lose(|packet| {
        let is_commit = packet
            .agreement()
            .is_some_and(|it| matches!(it.body, ViewMessage::CommitCertificate(_)));
        packet.from.0 == 0 && (is_commit || packet.ledger().is_some())
    });
    cluster.submit(2, "pay alice 10");
    cluster.run_until("the others", |it| (0..4).all(|id| it.summary(id).block >= FIRST));
    cluster.run_for(MOMENT / 10);
    let won_by = |id| {
        let block = cluster.stores(id).store().blocks().get(FIRST).unwrap()?;
        Some(Decision::of(&block)?.proof.ballot().proposer.0)
    };
    assert_eq!([won_by(0), won_by(2)], [Some(0), Some(1)]);

    cluster.release().submit(2, "pay bob 10");
    cluster.run_for(SECOND);
    assert!((0..4).all(|id| cluster.summary(id).ignored.is_empty()));
    assert!((0..4).all(|id| cluster.summary(id).block > FIRST));
}

#[test]
fn a_leader_that_lacks_a_certificate_is_sent_it_and_keeps_its_place() {
    let mut cluster = Cluster::new(4);
    cluster.run_for_blocks(2, 10).run_until_quiet();
    let newest = cluster.stores(2).store().blocks().newest().unwrap().unwrap();
    let leader = Decision::of(&newest).unwrap().cut.leader;
    let (owner, busy) = ((leader.0 + 1) % 4, (leader.0 + 2) % 4);

    cluster.lose(move |it| it.from.0 == owner && it.to == leader && it.is_certificate());
    let payment = cluster.submit(owner, "pay alice 10");
    assert!(wait_for(&mut cluster, payment, busy) < 2 * SECOND);
    assert_eq!(cluster.highest_view(), View(0));
}

#[test]
fn a_needed_voter_that_hears_nothing_of_an_early_tip_is_helped_before_anything_is_resent() {
    let mut cluster = Cluster::new(4);
    cluster.run_for_blocks(2, 10).run_until_quiet();
    let newest = cluster.stores(2).store().blocks().newest().unwrap().unwrap();
    let leader = Decision::of(&newest).unwrap().cut.leader.0;
    let [owner, voter, mute] = [1, 2, 3].map(|it| (leader + it) % 4);
    cluster.run_for_blocks(owner, 3);

    cluster.lose(move |it| it.from.0 == owner && it.to.0 == voter && it.lane().is_some());
    cluster.lose(move |it| it.from.0 == mute && it.agreement().is_some());
    for _ in 0..5 {
        let payment = cluster.submit_any(owner, 100);
        assert!(wait_for(&mut cluster, payment, owner) < SECOND);
    }
    assert_eq!(cluster.highest_view(), View(0));
}

#[test]
fn leaders_that_censor_a_lane_and_name_each_other_are_passed_over() {
    let mut cluster = Cluster::of(Shape::of(7).with_liar(0).with_liar(1));
    let censor = || [Lie::Censor { victims: vec![ValidatorId(6)] }];
    cluster.lie(0, censor()).lie(1, censor());

    for _ in 0..30 {
        let payment = cluster.submit_any(6, 100);
        assert!(wait_for(&mut cluster, payment, 3) < 3 * SECOND);
    }
    assert!(cluster.lies_told()["censor"] > 0);
}

#[test]
fn a_voter_whose_chunks_have_once_come_after_their_blocks_is_offered_the_next_ones() {
    let mut cluster = Cluster::new(10);
    let is_offer = |it: &Packet| (it.from.0, it.to.0) == (1, 9) && it.offer().is_some();
    cluster.run_for_blocks(1, 3).hold(is_offer);
    let payment = cluster.submit_any(1, 100);
    wait_for(&mut cluster, payment, 1);
    cluster.run_for(2 * SECOND).release().run_for(MOMENT).overhear();

    for _ in 0..5 {
        let payment = cluster.submit_any(1, 100);
        assert!(cluster.run_for(3 * MOMENT).is_saved(payment));
        assert!(cluster.overhear().iter().any(is_offer));
    }
}

#[test]
fn early_tips_go_on_when_the_logs_chunks_take_a_sixth_of_every_downlink() {
    const REGIONS: [[u64; 4]; 4] =
        [[6, 93, 220, 115], [93, 4, 160, 204], [220, 160, 4, 328], [115, 204, 328, 3]];
    let vote_only = (0..16).map(ValidatorId).collect();
    let mut cluster = Cluster::of(Shape { vote_only, ..Shape::of(16) });
    // 50 transactions a second, of which each validator gets a sixth.
    let chunk_rate = 50.0 * 6000.0 / 6.0;
    (0..16).for_each(|id| _ = cluster.set_regions(REGIONS).throttle(id, 6.0 * chunk_rate));
    let (mut open, mut waits) = (Vec::new(), Vec::new());
    for step in 0..800 {
        open.push((cluster.submit_any(step % 4, 6000), cluster.now()));
        let now = cluster.run_for(MOMENT / 5).now();
        let saved = open.extract_if(.., |it| cluster.is_saved(it.0));
        waits.extend(saved.map(|(_, since)| now - since).filter(|_| step > 500));
    }
    waits.sort();
    // It is 640 ms if batches wait for their certificates.
    let median = waits[waits.len() / 2];
    assert!(median < 5 * MOMENT, "{median:?}");
}
