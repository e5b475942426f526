//! A follower whose signers have attested to slots that its source does not send.

use std::time::Duration;

use tidelog_client::sources::{Action, Plan, Role, Sources};
use tidelog_core::{NodeId, Slot};

/// When a follower whose first mirror answers once and then hangs asks the others, in milliseconds.
fn asks(is_log_ahead: bool) -> Vec<u64> {
    let sources = (0..3).map(|it| (NodeId(it), Role::Mirror)).collect();
    let mut sources =
        Sources::new(&Plan { sources, liars: 0, retries: true, patience: None, deadline: None });
    assert_eq!(sources.poll(Duration::ZERO), Action::Ask(NodeId(0)));
    sources.handle_answer(Duration::ZERO, NodeId(0), Slot(1), Slot(1));
    let is_asking = |millis: &u64| {
        let now = Duration::from_millis(*millis);
        if is_log_ahead {
            sources.handle_overdue(now);
        }
        matches!(sources.poll(now), Action::Ask(_))
    };
    (250..=2250).step_by(250).filter(is_asking).collect()
}

#[test]
fn a_follower_asks_one_more_mirror_at_once_if_the_log_is_known_not_to_be_idle() {
    assert_eq!((asks(true), asks(false)), (vec![500], vec![2000]));
}

#[test]
fn a_follower_asks_the_mirror_that_is_ahead_of_its_source_but_liars_cannot_keep_it_asking() {
    let sources = (0..3).map(|it| (NodeId(it), Role::Mirror)).collect();
    let mut sources =
        Sources::new(&Plan { sources, liars: 0, retries: true, patience: None, deadline: None });
    assert_eq!(sources.poll(Duration::ZERO), Action::Ask(NodeId(0)));
    let mut asked = Vec::new();
    for tick in 1..20 {
        let (now, reach) = (Duration::from_millis(100 * tick), Slot(tick));
        sources.handle_answer(now, NodeId(0), reach, reach);
        sources.handle_quicker(now, NodeId(2));
        while let action @ (Action::Ask(_) | Action::Cancel(_)) = sources.poll(now) {
            asked.push((tick, action));
        }
        // It has nothing new after all.
        sources.handle_answer(now, NodeId(2), reach, reach);
    }
    assert_eq!(asked, [(1, Action::Ask(NodeId(2))), (2, Action::Cancel(NodeId(2)))]);
}
