//! `DELETE` cancels a key unless it is saved (rule X10).

use std::time::Duration;

use futures::future::join_all;
use futures::{TryStreamExt, stream};
use reqwest::RequestBuilder;
use serde_json::json;
use tidelog_gateway::api::{Reason, State, SubmitRequest, TransactionRequest};

use super::grpc::payment;
use super::harness::*;
use super::not_after::{assert_unpaid, without_acks};
use crate::harness::Cluster;

/// `rest` is what follows `/v1/transactions`.
pub fn delete(app: &App, rest: &str) -> RequestBuilder {
    app.http.delete(format!("{}/v1/transactions{rest}", app.address))
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unknown_key_is_used_up_and_a_saved_one_stays_saved_at_every_gateway() {
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    let (_standby, standby) = start_in(&cluster, "standby", 1, &[]);
    app.pay("paid", "", "10").await;
    let saved = (200, app.state("paid").await);
    assert_eq!(insist(delete(&app, "/paid")).await, saved);
    let cancelled = insist(delete(&app, "?key=a%2Fb")).await;
    assert_unpaid(&cluster, &cancelled.1, "a/b", "cancellation");
    for rest in ["", "/", "/a/b", "/%20a"] {
        assert_eq!(insist(delete(&app, rest)).await.0, 400, "{rest}");
    }

    drop(gateway);
    let (_gateway, app) = start(&cluster, &[]);
    assert_eq!(insist(app.get("/v1/transactions/a%2Fb")).await, cancelled);
    for app in [&app, &standby] {
        for (rest, first) in [("/paid", &saved), ("/a%2Fb", &cancelled)] {
            assert_eq!(without_acks(insist(delete(app, rest)).await), without_acks(first.clone()));
        }
        let (status, gone) = insist(app.post("a/b", "", "10")).await;
        assert_eq!(status, 410);
        assert_unpaid(&cluster, &gone, "a/b", "cancellation");
    }
    let request = TransactionRequest { key: "over gRPC".into() };
    let answer = standby.grpc().cancel_transaction(request).await.unwrap().into_inner();
    let outcome = answer.outcome.unwrap();
    assert_eq!((outcome.state(), outcome.reason()), (State::Cancelled, Reason::Cancellation));
    assert!(cluster.piped(&["verify", "-"], answer.receipt.as_bytes()).starts_with("cancelled"));
    assert_eq!(counted(&cluster, 1).await.values().flatten().count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cancellation_that_is_called_pending_outlasts_a_crash_and_spares_other_payments() {
    let (mut cluster, gateway, app) = start_alone(&[]).await;
    for key in ["regretted", "wanted"] {
        tokio::spawn(send(app.post(key, "", "10")));
        app.state(key).await;
    }
    for answer in join_all(["/regretted", "/unknown"].map(|it| send(delete(&app, it)))).await {
        assert_eq!(answer, (200, json!({"state": "pending"})));
    }
    drop(gateway);
    cluster.start_all();
    let (_gateway, app) = start(&cluster, &[]);
    for key in ["regretted", "unknown"] {
        let (status, gone) = insist(app.post(key, "", "10")).await;
        assert_eq!(status, 410);
        assert_unpaid(&cluster, &gone, key, "cancellation");
    }
    app.until_metric("pending", 0).await;
    let log = counted(&cluster, 1).await;
    assert_eq!((log["regretted"], log["wanted"].is_some(), log.len()), (None, true, 3));
}

/// Cancels the middle of a list while only `running` validators are up, and returns its outcome.
async fn cancel_in_a_list(running: usize) -> State {
    let mut cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    app.pay("before", "", "10").await;
    (running..4).for_each(|node| cluster.kill(node));
    let payments = ["list/0", "list/1", "list/2"].map(|key| payment(key, "bob")).into();
    let list = app.grpc().submit_in_order(stream::iter([SubmitRequest { payments }])).await;
    app.state("list%2F2").await;
    if running > 0 {
        app.until_metric("unanswered_batches", 1).await;
    }
    assert_eq!(send(delete(&app, "?key=list/1")).await, (200, json!({"state": "pending"})));
    (running..4).for_each(|node| cluster.start(node));

    let outcomes = list.unwrap().into_inner().map_ok(|it| it.outcomes).try_concat().await.unwrap();
    until_caught_up(&cluster, 1).await;
    let log = counted(&cluster, 1).await;
    let expected = if log["list/1"].is_some() { State::Saved } else { State::Cancelled };
    assert!(outcomes.iter().map(|it| it.state()).eq([State::Saved, expected, State::Saved]));
    let middle = position(&app.state("list%2F1").await["receipt"]);
    assert!([log["list/0"].unwrap(), middle, log["list/2"].unwrap()].is_sorted());
    expected
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_of_a_list_is_cancelled_and_the_rest_is_paid_behind_it() {
    assert_eq!(cancel_in_a_list(0).await, State::Cancelled);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_list_that_a_validator_holds_keeps_its_order_whether_its_cancellation_wins_or_not() {
    cancel_in_a_list(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn payments_that_race_with_their_cancellations_get_one_outcome_each() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    app.pay("before", "", "10").await;
    let race = async |number: u64| {
        // The cancellation comes before, with or after its payment.
        let after = |ms| tokio::time::sleep(Duration::from_millis(number * 20 + ms));
        let pay = async {
            after(10).await;
            insist(app.post(&number.to_string(), "", "10")).await
        };
        let cancel = async {
            after((number % 10).pow(2)).await;
            insist(delete(&app, &format!("/{number}"))).await
        };
        tokio::join!(pay, cancel)
    };
    let answers = join_all((0..100).map(race)).await;
    let log = counted(&cluster, 1).await;
    for (number, ((status, paid), (_, state))) in answers.into_iter().enumerate() {
        let expected = log[&number.to_string()];
        assert_eq!(status, if expected.is_some() { 200 } else { 410 }, "{paid}");
        assert_eq!((status == 200).then(|| position(&paid)), expected);
        assert!(state["receipt"] == paid["receipt"] || state["state"] == "pending", "{state}");
    }
}
