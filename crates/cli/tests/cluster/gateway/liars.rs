//! The gateway's own validator lies to it.

use std::time::Duration;

use futures::future::join_all;
use tidelog_core::Position;
use tidelog_sim::lies::{Lie, Misbehaviour};

use super::harness::*;
use crate::harness::Cluster;

/// Pays five more keys, each a little after the other, so that several batches are under way.
async fn pay_some(cluster: &Cluster, app: &App, paid: &mut Vec<(Position, String)>) {
    let first = paid.len() as u64;
    let payments = (0..5).map(async |place| {
        tokio::time::sleep(Duration::from_millis(10 * place)).await;
        let key = (first + place).to_string();
        let answer = app.pay(&key, "?topic=alice", &key).await;
        assert_eq!(proven(&committee(cluster), &answer).data(), key);
        (position(&answer), key)
    });
    paid.extend(join_all(payments).await);
    paid.sort();
}

async fn assert_counted_once(cluster: &Cluster, paid: &[(Position, String)]) {
    let answered = paid.iter().map(|(position, key)| (key.clone(), Some(*position)));
    assert_eq!(counted(cluster, 1).await, answered.collect());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_that_boasts_and_carries_nothing_stops_no_payment() {
    let (misbehaviour, mut paid) = (Misbehaviour::new(0), Vec::new());
    let (cluster, _liar) = hooked(Cluster::created(4), misbehaviour.hooks());
    misbehaviour.set_lies(vec![Lie::Lure]);
    while misbehaviour.told().values().sum::<u64>() < 10 {
        let (_gateway, app) = start(&cluster, &[]);
        pay_some(&cluster, &app, &mut paid).await;
    }
    assert_counted_once(&cluster, &paid).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn false_receipts_and_false_pages_do_not_reach_an_application() {
    let misbehaviour = Misbehaviour::new(0);
    misbehaviour.set_lies(vec![Lie::CheatClients]);
    let (cluster, _liar) = hooked(Cluster::created(4), misbehaviour.hooks());

    let (lies, mut expected) = (|| misbehaviour.told().values().sum::<u64>(), Vec::new());
    let (_standby, standby) = start_in(&cluster, "standby", 2, &["--via", "0"]);
    while let unplayed @ [_, ..] = &misbehaviour.unplayed_tricks()[..] {
        assert!(expected.len() < 1000, "the liar gets no chance for {unplayed:?}");
        // It leaves a validator that it has caught, and a new process goes back there at once.
        let (_gateway, app) = start(&cluster, &[]);
        pay_some(&cluster, &app, &mut expected).await;
        // An empty folder reads the chain from the liar first.
        let (_copy, copy) = start_in(&cluster, &format!("empty-{}", expected.len()), 1, &[]);
        for (paid, key) in expected.iter().rev().take(5).chain(expected.first()) {
            let answer = copy.pay(key, "?topic=alice", key).await;
            assert_eq!(proven(&committee(&cluster), &answer).data(), key);
            assert_eq!(position(&answer), *paid);
        }
    }
    // This one has had nobody but the liar to read from, and must have kept nothing false.
    misbehaviour.set_lies(Vec::new());
    for (paid, key) in &expected {
        assert_eq!(position(&standby.state(key).await), *paid);
    }
    misbehaviour.set_lies(vec![Lie::CheatClients]);
    assert_counted_once(&cluster, &expected).await;

    let (_honest_gateway, honest) = start_with(&cluster, 1, &["--node", "1"]);
    let ((_gateway, app), before) = (start(&cluster, &[]), lies());
    while lies() < before + 30 {
        assert_eq!(app.log(0, "&topic=alice").await, expected);
        for query in ["", "&limit=3"] {
            let log = app.log(0, query).await;
            assert!(honest.log(0, "").await.starts_with(&log));
            assert!(expected.iter().all(|payment| log.contains(payment)));
        }
    }
}
