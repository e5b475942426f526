//! What goes with an honest validator that gives up its seat (rules H5, H6 and H10).

use tidelog_core::ValidatorId;
use tidelog_sim::Shape;

use super::founded;
use crate::SECOND;
use crate::listening::Listen;

#[test]
#[should_panic(expected = "known issue")]
fn what_a_leaver_has_accepted_gets_into_the_log() {
    let mut cluster = founded(Shape::of(4));
    let mut terms = cluster.lose(|it| it.to.0 == 3 && it.is_lane_vote()).draft();
    let request = cluster.submit_any(3, 100);
    assert!(cluster.run_for(SECOND).outcome(request).accepted.is_some());

    cluster.enrol(3, &mut terms).hand_over(0, &terms).release().run_for(60 * SECOND);
    assert!(!cluster.positions_of(request).is_empty(), "known issue: nobody seals it again");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_leaver_that_has_missed_the_handover_accepts_nothing() {
    let mut cluster = founded(Shape::of(4));
    let mut terms = cluster.cut_off(3).draft();
    cluster.enrol(3, &mut terms).hand_over(0, &terms).run_for(SECOND).release();

    let request = cluster.run_for(60 * SECOND).submit_any(3, 100);
    let outcome = cluster.run_for(SECOND).outcome(request);
    assert!(outcome.accepted.is_none(), "known issue: no peer tells a former key anything");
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
