//! A gateway that was killed after sending: what the log holds decides, however long it was down.

use serde_json::json;
use tidelog_core::{Payment, Validity};

use super::harness::*;
use crate::harness::Cluster;

const KEYS: [&str; 5] = ["0", "1", "2", "3", "4"];

async fn sent_just_now(cluster: &Cluster, lifetime: u16) -> Vec<Payment> {
    let head = direct(cluster, 1).head().await.unwrap();
    killed_while_sending(cluster, &KEYS, Validity::after(head, lifetime))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_is_in_the_log_twice_is_answered_with_the_copy_that_readers_see() {
    let cluster = Cluster::running(4);
    let payments = sent_just_now(&cluster, Validity::LONGEST).await;
    let first = direct(&cluster, 1).submit(payments[2].bytes().clone()).await.unwrap();

    let (_gateway, app) = start(&cluster, &[]);
    let mut answers = Vec::new();
    for (key, payment) in KEYS.into_iter().zip(payments) {
        let answer = app.pay(key, "", key).await;
        assert_eq!(proven(&committee(&cluster), &answer), payment);
        answers.push((position(&answer), key.to_owned()));
    }
    assert_eq!(answers[2].0, first.position);
    assert_eq!(copies(&cluster, 1).await["2"].len(), 2);
    answers.sort();
    assert_eq!(app.log(0, "").await, answers);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_copy_is_given_once_one_validator_has_downloaded_it_and_no_other_before() {
    let mut cluster = Cluster::created(4);
    let config = |node| format!(".tidelog/node-{node}/node.toml");
    for node in 0..4 {
        cluster.edit(&config(node), "\ndata = ", "\nvote_only = true\ndata = ");
        cluster.edit(&config(node), "[limits]", "[limits]\nwhole_log_mb = 1024");
    }
    cluster.start_all();
    let payments = sent_just_now(&cluster, Validity::LONGEST).await;
    let first = direct(&cluster, 1).submit(payments[2].bytes().clone()).await.unwrap();
    // So this start has no seals to read before it pays, and only the search needs a download.
    let mut outbox = opened(&cluster);
    outbox.inspect(&[], first.position.slot.plus(1000)).unwrap();
    outbox.advance(60).unwrap();
    outbox.sync().unwrap();
    drop(outbox);

    let (_gateway, app) = start(&cluster, &[]);
    let (status, answer) = send(app.post("2", "", "2")).await;
    assert_eq!(
        status, 504,
        "it counts at {}, and the answer is {}",
        first.position, answer["slot"]
    );
    app.pay("new", "", "a payment that is sent once waits for no download").await;

    cluster.kill(1);
    cluster.edit(&config(1), "vote_only = true", "vote_only = false");
    cluster.start(1);
    assert_eq!(position(&app.pay("2", "", "2").await), first.position);
}

#[tokio::test(flavor = "multi_thread")]
async fn past_their_expiry_payments_that_had_arrived_are_saved_and_the_others_expire_for_good() {
    let cluster = Cluster::running(4);
    let payments = sent_just_now(&cluster, 20).await;
    let elsewhere = direct(&cluster, 1);
    let arrived = elsewhere.submit(payments[2].bytes().clone()).await.unwrap().position;
    let expiry = payments[0].validity().expiry;
    pass(&cluster, expiry).await;

    for _ in 0..2 {
        let (_gateway, app) = start(&cluster, &[]);
        let answer = app.pay("2", "", "2").await;
        assert_eq!(position(&answer), arrived);
        assert_eq!(proven(&committee(&cluster), &answer), payments[2]);
        for key in ["0", "1", "3", "4"] {
            assert_eq!(insist(app.post(key, "", key)).await.0, 410);
            assert_eq!(app.state(key).await, json!({"state": "expired"}));
        }
        assert_eq!(app.log(expiry.next().0 + 1, "").await, []);
    }
}
