//! What goes with an honest validator that gives up its seat (rules H5, H6, H10 and H14).

use tidelog_core::{Batch, Lease, NodeId, ValidatorId};
use tidelog_protocol::Refusal;
use tidelog_protocol::wire::HandoverMessage;
use tidelog_sim::{Cluster, Request, Shape};

use super::{all_save, founded, renew};
use crate::SECOND;
use crate::delays::REGIONS;
use crate::listening::Listen;

/// Validator 3 has accepted a transaction that gets no certificate, and then loses its seat.
fn leave_with_a_batch(cluster: &mut Cluster) -> Request {
    let mut terms = cluster.lose(|it| it.to.0 == 3 && it.is_lane_vote()).draft();
    let request = cluster.submit_any(3, 100);
    assert!(cluster.run_for(SECOND).outcome(request).accepted.is_some());
    cluster.enrol(3, &mut terms).hand_over(0, &terms);
    request
}

#[test]
fn what_a_leaver_has_accepted_gets_into_the_log() {
    let mut cluster = founded(Shape::of(4));
    let request = leave_with_a_batch(&mut cluster);
    assert_eq!(cluster.release().run_for(60 * SECOND).positions_of(request).len(), 1);
    assert!(cluster.has_handed_on(3) && cluster.restart(3).has_handed_on(3));
}

#[test]
fn a_leaver_that_reaches_nobody_keeps_what_it_has_accepted_through_a_power_cut() {
    let mut cluster = founded(Shape::of(4));
    let request = leave_with_a_batch(&mut cluster);
    cluster.run_until("it to leave", |it| it.summary(3).epoch == 1).cut_off(3).run_for(SECOND);
    assert!(!cluster.cut_power(3).start(3).run_for(60 * SECOND).has_handed_on(3));

    cluster.release().run_until("it to hand on", |it| it.has_handed_on(3));
    assert_eq!(cluster.kill(3).run_until_quiet().positions_of(request).len(), 1);
}

#[test]
fn a_leaver_that_has_missed_the_handover_accepts_nothing() {
    let mut cluster = founded(Shape::of(4));
    let mut terms = cluster.cut_off(3).draft();
    let unaware = cluster.enrol(3, &mut terms).hand_over(0, &terms).submit_any(3, 100);
    assert!(renew(&mut cluster, 0).run_for(SECOND).outcome(unaware).accepted.is_some());

    let request = cluster.release().run_for(60 * SECOND).submit_any(3, 100);
    assert_eq!(cluster.run_for(SECOND).outcome(request).refused, Some(Refusal::Unseated));
    assert_eq!(cluster.positions_of(unaware).len(), 1);
}

#[test]
fn a_busy_leaver_stops_accepting_in_time_to_have_nothing_left_over() {
    let mut cluster = founded(Shape::of(4));
    let mut terms = cluster.set_regions(REGIONS).draft();
    let approved = cluster.enrol(3, &mut terms).approve(&terms);
    for tick in 0..1000 {
        cluster.submit_any(3, 100);
        if tick == 300 {
            cluster.propose(0, &approved);
        }
        assert_eq!(cluster.run_for(SECOND / 100).summary(3).left_over, []);
    }
    assert!(cluster.has_handed_on(3));
}

#[test]
fn a_charter_that_is_shown_only_to_its_leaver_closes_that_lane_only_for_a_while() {
    let mut cluster = founded(Shape::of(4).with_liar(0));
    let mut terms = cluster.draft();
    let charter = HandoverMessage::Charter(cluster.enrol(3, &mut terms).approve(&terms));
    (0..15).for_each(|_| _ = cluster.send(0, 3, charter.clone()).run_for(SECOND));
    all_save(&mut cluster, [3]);
}

/// The leaver counts among the f, so with one more away this is beyond what the cluster must survive.
#[test]
fn a_newcomer_is_not_restored_while_a_batch_needs_its_leavers_chunk() {
    let vote_only = (0..4).map(ValidatorId).collect();
    let mut cluster = founded(Shape { vote_only, ..Shape::of(4) });
    let request = cluster.lose(|it| it.to.0 == 2 && it.offer().is_some()).submit_any(0, 5000);
    let mut terms = cluster.run_until("a receipt", |it| it.is_saved(request)).draft();

    cluster.kill(0).release().enrol(3, &mut terms).hand_over(1, &terms).run_for(SECOND);
    cluster.seat_newcomer(3, &terms).start(3).run_for(60 * SECOND);
    assert!(cluster.summary(3).epoch == 1 && !cluster.is_restored(3));
    cluster.start(0).run_until("it to be restored", |it| it.is_restored(3));
}

/// The member is heard again at each block around the end of its lease, with and without leaders.
#[test]
fn a_stalled_members_piece_is_ordered_within_its_lease_or_never_and_its_lane_goes_on() {
    let mut outcomes = std::collections::BTreeSet::new();
    for seed in 0..48 {
        let mut shape = Shape { seed, ..Shape::of(4) };
        shape.rules.leader_views = seed as u8 % 2 * 3;
        let mut cluster = founded(shape);
        all_save(&mut cluster, [3]).hold(|it| it.to.0 == 3 && it.is_lane_vote());
        let last = cluster.newest_block().plus(Lease::LEAST_BLOCKS + 10);
        let lease = Lease { leaver: NodeId(9), last };
        let piece = cluster.lease(3, Batch::of(["a leaver's"]).unwrap(), lease);
        let behind = cluster.run_for(SECOND / 10).submit_any(3, 100);
        for end in [last.minus(20).plus(seed / 2), last.plus(10)] {
            for _ in 0..10_000 {
                if cluster.newest_block() < end {
                    (0..3).for_each(|at| _ = cluster.submit_any(at, 100));
                    cluster.run_for(SECOND / 200);
                }
            }
            assert!(cluster.release().newest_block() >= end, "seed {seed} has stalled");
        }
        cluster.run_until("the lane to go on", |it| it.is_saved(behind)).run_until_quiet();
        let blocks = cluster.stores(0).store().blocks();
        let late = (last.0 + 1..=cluster.newest_block().0).map(tidelog_core::BlockNumber);
        let mut late = late.flat_map(|it| blocks.get(it).unwrap().unwrap().headers.clone());
        assert!(late.all(|it| it.nonce != lease.nonce()), "seed {seed}");
        outcomes.insert(cluster.outcome(piece).refused.is_some());
    }
    assert_eq!(outcomes.len(), 2);
}
