//! A gateway whose charter, folder or view keys are out of date answers as any other, or with 503.

use std::fs;

use futures::future::join_all;
use futures::stream;
use reqwest::RequestBuilder;
use rustix::process::Signal;
use serde_json::{Value, json};
use tidelog_gateway::api::{Payment, State, SubmitRequest};

use super::cancellations::delete;
use super::harness::*;
use super::not_after::NOT_AFTER;
use crate::harness::Cluster;

const KEYS: &str = ".tidelog/payer-0/view.keys";
/// Each key with its topics. The first charter refuses the last, and the last charter the second.
const PAYMENTS: [(&str, &str, &str); 3] =
    [("usual", "to", "payer-1"), ("unowned", "topic", "other"), ("new-party", "to", "bolt")];

/// Every way to ask for the outcome of each key. No two `rounds` have the same deadline.
fn requests(app: &App, round: usize) -> Vec<RequestBuilder> {
    let ways = |(key, field, topic): (&str, &str, &str)| {
        let post = || app.post(key, &format!("?{field}={topic}"), "10");
        [
            post(),
            post().header(NOT_AFTER, format!("{}-01-01T00:00:00Z", 2100 + round)),
            app.get(&format!("/v1/transactions?key={key}")),
            delete(app, &format!("?key={key}")),
        ]
    };
    PAYMENTS.into_iter().flat_map(ways).collect()
}

/// All of an answer but the acks of its receipt, which each gateway collects for itself.
fn gist((status, answer): (u16, Value)) -> Value {
    let fields = ["slot", "index", "time", "readers", "detail"].map(|it| &answer[it]);
    json!([status, fields, answer["receipt"]["disclosure"]])
}

async fn streamed(app: &App) -> Vec<State> {
    let payment = |(key, field, topic): (&str, &str, &str)| {
        let mut payment = Payment { key: key.into(), data: "10".into(), ..Payment::default() };
        if field == "to" { &mut payment.to } else { &mut payment.topics }.push(topic.into());
        payment
    };
    let request = SubmitRequest { payments: PAYMENTS.map(payment).into() };
    let answer =
        async { app.grpc().submit(stream::iter([request])).await?.into_inner().message().await };
    match answer.await {
        Ok(response) => response.unwrap().outcomes.iter().map(|it| it.state()).collect(),
        Err(status) if status.code() == tonic::Code::Unavailable => Vec::new(),
        Err(status) => panic!("{status}"),
    }
}

async fn assert_same_or_503(name: &str, app: &App, round: usize, expected: &[Value]) {
    let (answers, states) =
        tokio::join!(join_all(requests(app, round).into_iter().map(send)), streamed(app));
    for (place, (answer, expected)) in answers.into_iter().zip(expected).enumerate() {
        // A retry makes its key pending at a gateway that has yet to read of it.
        if answer.0 != 503 && answer.1["state"] != "pending" {
            assert_eq!(gist(answer), *expected, "request {place} at the gateway that is {name}");
        }
    }
    let is_true = |it: &State| [State::Saved, State::Unavailable].contains(it);
    assert!(states.iter().all(is_true), "{states:?} at the gateway that is {name}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paid_key_gets_its_answer_or_503_with_an_old_charter_an_old_folder_or_no_view_key() {
    let cluster = Cluster::running(4);
    let (writer, app) = start(&cluster, &[]);
    let (standby, paused) = start_in(&cluster, "paused", 1, &[]);
    let (stopped, old) = start_in(&cluster, "old", 2, &[]);
    join_all([&app, &paused, &old].map(|it| it.until_metric("can_pay", 1))).await;
    pause(standby.0.id());
    drop(stopped);

    let party = cluster.ok(&["view-key", "new", "bolt", "--dir", "bolt"]);
    cluster.change_charter(&["--party", party.trim()]);
    for (key, field, topic) in PAYMENTS {
        app.pay(key, &format!("?{field}={topic}"), "10").await;
    }
    cluster.change_charter(&["--refuse-other-topics", "true"]);
    app.until_metric("epoch", 2).await;
    let expected = join_all(requests(&app, 0).into_iter().map(insist)).await;
    assert!(expected.iter().all(|it| it.0 == 200), "{expected:?}");
    let expected = Vec::from_iter(expected.into_iter().map(gist));
    drop(writer);
    // This folder has the newest charter, and none of the payments.
    copy_folder(&cluster, "old", "unread");
    copy_folder(&cluster, "outbox/handovers", "unread");
    // This one has the payments, and only the founding charter.
    copy_folder(&cluster, "outbox", "unchartered");
    fs::remove_dir_all(cluster.path("unchartered/handovers")).unwrap();

    let started = ["old", "unread", "unchartered"].into_iter().zip(2..);
    let started = Vec::from_iter(started.map(|(it, port)| (it, start_in(&cluster, it, port, &[]))));
    standby.signal(Signal::CONT);
    let stale = started.iter().map(|(name, (_, app))| (*name, app)).chain([("paused", &paused)]);
    join_all(stale.clone().map(|(name, app)| assert_same_or_503(name, app, 1, &expected))).await;
    for (name, app) in stale {
        let answers = join_all(requests(app, 2).into_iter().map(insist)).await;
        assert_eq!(Vec::from_iter(answers.into_iter().map(gist)), expected, "{name}");
        for query in ["?to=nobody", "?topic=other"] {
            assert_eq!(insist(app.post("unused", query, "10")).await.0, 400, "{name}");
        }
    }
    drop(started);

    for keys in [KEYS, ".tidelog/view.keys"] {
        fs::remove_file(cluster.path(keys)).unwrap();
    }
    let (_gateway, keyless) = start(&cluster, &[]);
    keyless.until_metric("epoch", 2).await;
    assert_same_or_503("without view keys", &keyless, 3, &expected).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_can_prove_no_charter_refuses_for_good_only_what_is_malformed() {
    let (_cluster, _gateway, app) = start_alone(&[]).await;
    let large = "1".repeat(tidelog_core::Sealed::MAX_ENVELOPE_BYTES);
    let requests = [("?to=nobody", "10"), ("", &large), ("?to=", "10"), ("?to=nobody", "")];
    let answers = join_all(requests.map(|(query, data)| send(app.post("k", query, data)))).await;
    assert_eq!(Vec::from_iter(answers.iter().map(|it| it.0)), [503, 503, 400, 400], "{answers:?}");
}
