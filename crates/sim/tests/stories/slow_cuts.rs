//! Voters that hold the ticks vote for no stale cut, however slowly the views follow each other (rule X16).

use tidelog_core::Protocol;
use tidelog_sim::{Cluster, Conditions, Shape};

use crate::SECOND;
use crate::time::{MINUTE, YEAR, time_when_saved};

/// All stop for 3 minutes. Then the first `running` start again, one of them with a `late` clock, and are sent an entry.
#[track_caller]
fn resume_on_time(mut shape: Shape, conditions: Conditions, running: u16, late: u16) {
    shape.rules.protocol = Protocol::TIMED;
    let (n, seed) = (shape.n as u16, shape.seed);
    let mut cluster = Cluster::of(shape);
    (0..n).fold(cluster.run_until_on_time().run_for(SECOND), Cluster::kill).skip_time(3 * MINUTE);
    (0..running).fold(cluster.set_conditions(conditions).set_clock(late, -YEAR), Cluster::start);
    let sent = cluster.true_time();
    let requests = Vec::from_iter((0..running).map(|id| cluster.submit_any(id, 100)));
    for request in requests {
        let time = time_when_saved(&mut cluster, request);
        assert!(time >= Some(sent), "seed {seed}, clock {late}: {time:?} for {sent}");
    }
}

#[test]
fn a_leader_with_a_late_clock_backdates_no_entry_however_long_the_view_timeout_is() {
    for seconds in [10, 30, 60] {
        for late in 0..4 {
            let mut shape = Shape::of(4);
            shape.tuning.view_timeout_ms = Some(1000 * seconds);
            resume_on_time(shape, Conditions::CALM, 4, late);
        }
    }
}

#[test]
fn a_late_clock_backdates_no_entry_on_slow_links() {
    for seed in 0..24 {
        let (n, running) = if seed & 2 == 0 { (4, 4) } else { (7, 5) };
        let mut shape = Shape { seed, ..Shape::of(n) };
        shape.rules.leader_views = if seed & 1 == 0 { 3 } else { 0 };
        let slow = Conditions { latency: 2 * SECOND, ..Conditions::CALM };
        resume_on_time(shape, slow, running, (seed % 3) as u16);
    }
}
