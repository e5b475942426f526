//! Whatever a stall has left in a lane, the lane can bring the tick that entries wait for (rule X16).

use tidelog_core::Protocol;
use tidelog_sim::{Cluster, Shape};

use crate::SECOND;
use crate::listening::Listen;
use crate::time::{MINUTE, YEAR, time_when_saved};

/// Validator 3 is down, so the time needs the tick of each of the others.
fn bare_quorum(mut shape: Shape) -> Cluster {
    shape.rules.protocol = Protocol::TIMED;
    let mut cluster = Cluster::of(shape);
    cluster.run_until_on_time().kill(3).run_for(SECOND);
    cluster
}

/// Ends a stall by starting validator 2. An entry that is sent to validator `at` meanwhile gets the true time.
#[track_caller]
fn resume_on_time(cluster: &mut Cluster, at: u16) {
    let (sent, began, request) = (cluster.true_time(), cluster.now(), cluster.submit_any(at, 100));
    let time = time_when_saved(cluster.start(2), request);
    let took = cluster.now() - began;
    assert!(time >= Some(sent) && took < 30 * SECOND, "{time:?} for {sent}, after {took:?}");
}

#[test]
fn a_carrier_that_is_restarted_in_a_stall_ticks_again() {
    for seed in 0..8 {
        let mut cluster = bare_quorum(Shape { seed, ..Shape::of(4) }.with_payers(1));
        let gateway = cluster.start_gateway(0, 0);
        cluster.run_until("a payment", |it| it.pay(gateway, 0)).kill(2).pay(gateway, 1);
        // Its lane has a signed batch and a tick, so the restart makes it open a generation.
        cluster.run_for(3 * MINUTE).restart(0).run_for(20 * SECOND);
        resume_on_time(&mut cluster, 0);
    }
}

#[test]
fn a_lane_that_was_full_when_a_stall_began_ticks_again() {
    for seed in 0..8 {
        let mut shape = Shape { seed, ..Shape::of(4) };
        shape.rules.default_quota.batches_per_s = 8;
        shape.rules.leader_views = if seed & 1 == 0 { 3 } else { 0 };
        let mut cluster = bare_quorum(shape);
        // The order stands still first, so that the batches get their certificates.
        cluster.run_for(30 * SECOND).break_on(|it| it.agreement().is_some());
        let mut earlier =
            Vec::from_iter((0..200).map(|_| cluster.run_for(SECOND / 4).submit_any(0, 100)));
        cluster.kill(2).release().run_for(3 * MINUTE);
        resume_on_time(&mut cluster, 1);
        earlier.retain(|it| cluster.outcome(*it).refused.is_none());
        cluster.run_until_quiet();
        assert!(earlier.iter().all(|it| cluster.positions_of(*it).len() == 1), "seed {seed}");
    }
}

#[test]
fn a_full_lane_ticks_in_time_however_long_the_view_timeout_is() {
    for late in [0, 2, 3] {
        let mut shape = Shape::of(4);
        (shape.rules.protocol, shape.rules.default_quota.batches_per_s) = (Protocol::TIMED, 8);
        shape.tuning.view_timeout_ms = Some(60_000);
        let mut cluster = Cluster::of(shape);
        cluster.run_until_on_time().run_for(31 * SECOND).break_on(|it| it.agreement().is_some());
        (0..248).for_each(|_| _ = cluster.run_for(SECOND / 4).submit_any(1, 100));
        (0..4).fold(&mut cluster, Cluster::kill).release().skip_time(3 * MINUTE);
        (0..4).fold(cluster.set_clock(late, -YEAR), Cluster::start);
        let (sent, request) = (cluster.true_time(), cluster.submit_any(2, 100));
        // The opening and the tick may each wait for the leader views.
        let time = time_when_saved(cluster.run_for(5 * MINUTE), request);
        assert!(time >= Some(sent), "clock {late}: {time:?} for {sent}");
    }
}
