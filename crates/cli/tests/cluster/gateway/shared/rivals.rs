//! Two gateways' outboxes on one database agree, and neither uses what a failover could undo.

use std::time::Duration;

use rustix::process::Signal;
use tidelog_gateway::Refusal;
use tokio::time::timeout;

use super::fixture::*;
use crate::harness::until;

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs PostgreSQL: run checks/all"]
async fn of_two_that_are_offered_the_same_keys_in_opposite_orders_one_takes_each() {
    let place = Place::database();
    let (left, right) = tokio::join!(place.open(), place.open());
    assert_eq!(left.identity().topic(), right.identity().topic());
    for keys in (0..5).map(|round| round * 5000..(round + 1) * 5000) {
        let (up, down) = tokio::join!(offer(&*left, keys.clone()), offer(&*right, keys.rev()));
        for (one, other) in up.unwrap().iter().zip(down.unwrap().iter().rev()) {
            assert!(matches!((word(one), word(other)), ("new", "pending") | ("pending", "new")));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs PostgreSQL: run checks/all"]
async fn when_a_stalled_gateway_is_relieved_the_first_stamp_and_the_first_outcome_win() {
    let place = Place::database();
    let (stalled, other) = (place.open().await, place.open().await);
    let here = promises(offer(&*stalled, 0..6).await);
    let there = promises(offer(&*other, 0..6).await);
    let sent = to_send(&*other, 10, 6).await;
    assert_eq!(to_send(&*stalled, 20, 6).await, sent);
    assert_eq!(sent[0].validity(), validity(10));

    other.settle(vec![settlement(&sent[2..4], at(11, 0))]).await.unwrap();
    stalled.settle(vec![settlement(&sent[..5], at(12, 100))]).await.unwrap();
    other
        .settle(vec![settlement(&sent[..2], at(13, 0)), settlement(&sent[4..], at(13, 2))])
        .await
        .unwrap();
    let expected = [at(12, 100), at(12, 101), at(11, 0), at(11, 1), at(12, 104), at(13, 3)];
    assert_eq!([kept(&here).await, kept(&there).await], [expected; 2]);
    for (key, expected) in (0..).zip(expected) {
        assert_eq!(outcome(&*stalled, key).await, Some(expected));
    }
    assert_eq!(place.server().query("SELECT count(*) FROM tidelog_pending"), "0");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs PostgreSQL: run checks/all"]
async fn a_stamp_whose_wait_for_the_standby_is_cancelled_is_not_sent() {
    let place = Place::database();
    let standby = place.server().synchronous_standby(place.cluster.spare_port() + 1);
    // Nor may a user's defaults switch that wait off.
    place.server().query("ALTER USER postgres SET synchronous_commit = local");
    let outbox = place.open().await;
    offer(&*outbox, 0..3).await.unwrap();

    standby.signal(Signal::STOP);
    let stamp = tokio::spawn(async move { (outbox.stamp(validity(10)).await, outbox) });
    until("the stamp has ended", || {
        let cancel =
            "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
        place.server().query(cancel);
        stamp.is_finished()
    });
    standby.signal(Signal::CONT);
    let (stamp, outbox) = stamp.await.unwrap();
    assert!(matches!(stamp, Err(Refusal::Halted(_))), "{stamp:?}");
    until("it is back", || outbox.condition().is_ok());
    assert_eq!(to_send(&*outbox, 20, 3).await.len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs PostgreSQL: run checks/all"]
async fn an_outcome_that_is_visible_but_not_yet_on_the_standby_is_told_to_nobody() {
    let place = Place::database();
    let standby = place.server().synchronous_standby(place.cluster.spare_port() + 1);
    let (owner, asked) = (place.open().await, place.open().await);
    // Several times, since a beat that happens to wait for the standby also holds back the answer.
    for key in 0..4 {
        offer(&*owner, [key]).await.unwrap();
        let waiting = promises(offer(&*asked, [key]).await);
        standby.signal(Signal::STOP);
        // As another gateway's cancelled commit leaves it.
        place.server().query(
            "SET synchronous_commit = local;
             INSERT INTO tidelog_outcomes SELECT max(number), 0, 0, 7, 0, 1 FROM tidelog_keys",
        );
        let told = async {
            tokio::select! {
                Ok(_) = status(&*asked, key) => {}
                Some(_) = waiting[0].outcome() => {}
            }
        };
        let told = timeout(Duration::from_millis(300), told).await;
        standby.signal(Signal::CONT);
        assert!(told.is_err());
        assert_eq!(kept(&waiting).await, [at(7, 0)]);
    }
}
