//! `Tidelog-Not-After`: a payment counts by its own deadline, or never (rule T7).

use std::time::{Duration, UNIX_EPOCH};

use futures::{TryStreamExt, stream};
use reqwest::RequestBuilder;
use rustix::process::Signal;
use serde_json::{Value, json};
use tidelog_ceremony::charter::Proposal;
use tidelog_core::{Charter, Terms, Timestamp};
use tidelog_gateway::api::{Outcome, Payment, Reason, State, SubmitRequest, TransactionRequest};

use super::grpc::payment;
use super::harness::*;
use crate::harness::Cluster;

pub const NOT_AFTER: &str = "Tidelog-Not-After";
const HOUR: Duration = Duration::from_hours(1);

fn now() -> Timestamp {
    Timestamp::at(UNIX_EPOCH.elapsed().unwrap())
}

fn post_by(app: &App, key: &str, not_after: Timestamp) -> RequestBuilder {
    app.post(key, "?topic=bob", "10").header(NOT_AFTER, not_after.to_string())
}

fn time(answer: &Value, name: &str) -> Timestamp {
    Timestamp::parse_deadline(answer[name].as_str().expect(name)).unwrap()
}

fn verified(cluster: &Cluster, answer: &Value) -> Value {
    let receipt = answer["receipt"].to_string();
    serde_json::from_str(&cluster.piped(&["verify", "--json", "-"], receipt.as_bytes())).unwrap()
}

/// Asserts that `answer` says that `key` pays nothing for this `reason`, and proves it.
pub fn assert_unpaid(cluster: &Cluster, answer: &Value, key: &str, reason: &str) {
    let proven = verified(cluster, answer);
    assert_eq!([&answer["state"], &answer["reason"]], ["cancelled", reason]);
    assert_eq!([&proven["key"], &proven["reason"]], [key, reason]);
    assert_eq!((&proven["cancelled"], &answer["slot"]), (&json!(true), &Value::Null));
    assert_eq!(proven["time"], answer["time"]);
}

/// An answer but for who has signed its receipt, in which gateways may differ.
pub fn without_acks((status, mut answer): (u16, Value)) -> (u16, Value) {
    assert!(answer["receipt"]["proof"]["pages"]["order"]["acks"].take().is_array(), "{answer}");
    (status, answer)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_deadline_of_a_key_holds_for_every_retry_at_every_gateway() {
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    let (_standby, standby) = start_in(&cluster, "standby", 1, &[]);
    let (past, distant) = (now().minus(HOUR), now().plus(HOUR));
    let paid = insist(post_by(&app, "punctual", distant)).await;
    assert_eq!((paid.0, time(&paid.1, "not_after")), (200, distant), "{}", paid.1);
    assert!((distant.minus(HOUR)..distant).contains(&time(&paid.1, "time")));
    assert_eq!(verified(&cluster, &paid.1)["not_after"], paid.1["not_after"]);
    let late = insist(post_by(&app, "late", past)).await;
    assert_eq!((late.0, time(&late.1, "not_after")), (410, past), "{}", late.1);
    assert_unpaid(&cluster, &late.1, "late", "late");
    assert_eq!(app.metric("settled_total{outcome=\"expired\"}").await, 1);

    drop(gateway);
    let (_gateway, app) = start(&cluster, &[]);
    let (_empty, empty) = start_in(&cluster, "empty", 2, &[]);
    for (key, first) in [("punctual", paid.clone()), ("late", late)] {
        assert_eq!(insist(app.post(key, "", "10")).await, first);
        for app in [&app, &standby, &empty] {
            assert_eq!(app.state(key).await["time"], first.1["time"]);
            for retry in [post_by(app, key, past), post_by(app, key, distant.plus(HOUR))] {
                assert_eq!(without_acks(insist(retry).await), without_acks(first.clone()));
            }
        }
    }
    assert_eq!(insist(app.post("punctual", "", "11")).await.0, 422);
    assert_eq!(empty.log(0, "&topic=bob").await, [(position(&paid.1), "10".into())]);
    assert_no_warning(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stall_gives_no_verdict_and_then_expires_only_the_deadlines_that_have_passed() {
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    let (_standby, standby) = start_in(&cluster, "standby", 1, &[]);
    app.pay("before", "", "10").await;
    (0..4).for_each(|node| pause(cluster.process_id(node)));
    let (soon, distant) = (now().plus(Duration::from_secs(1)), now().plus(HOUR));
    let requests = [
        post_by(&app, "soon", soon),
        post_by(&app, "distant", distant),
        app.post("never late", "?topic=bob", "10"),
    ];
    for (status, why) in futures::future::join_all(requests.map(send)).await {
        assert_eq!(status, 504, "{why}");
    }
    drop(gateway);
    let (_gateway, app) = start(&cluster, &[]);
    assert_eq!(app.state("soon").await, json!({"state": "pending"}));

    (0..4).for_each(|node| cluster.signal(node, Signal::CONT));
    app.until_metric("pending", 0).await;
    until_caught_up(&cluster, 1).await;
    let log = counted(&cluster, 1).await;
    for app in [&app, &standby] {
        assert_unpaid(&cluster, &app.state("soon").await, "soon", "late");
        for key in ["distant", "never late"] {
            assert_eq!(Some(position(&app.state(key).await)), log[key]);
        }
    }
    assert_eq!((log["soon"], standby.log(0, "&topic=bob").await.len()), (None, 2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_malformed_deadline_is_refused_and_takes_no_key() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    let twice = post_by(&app, "k", now().plus(HOUR)).header(NOT_AFTER, now().to_string());
    let texts = ["", "5s", "2999-01-01", "2999-01-01T00:00:00", "1893456000000"];
    let malformed = texts.map(|text| app.post("k", "", "10").header(NOT_AFTER, text));
    for request in malformed.into_iter().chain([twice]) {
        let (status, why) = insist(request).await;
        assert!(status == 400 && why["detail"].as_str().unwrap().contains(NOT_AFTER), "{why}");
    }
    assert_eq!(insist(app.get("/v1/transactions/k")).await.0, 404);
    let zoned = app.post("k", "", "10").header(NOT_AFTER, "2999-01-01T01:00:00.0019+01:00");
    assert_eq!(insist(zoned).await.1["not_after"], "2999-01-01T00:00:00.001Z");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_charter_without_leader_views_takes_no_new_deadline_and_still_answers_retries() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    let distant = now().plus(HOUR);
    let paid = insist(post_by(&app, "before", distant)).await;

    // No flag of `charter draft` changes that rule.
    let (founded, present) = (cluster_file(&cluster), cluster_file(&cluster).charter().clone());
    let next = Charter::new(Terms { leader_views: 0, ..present.draft_next() }).unwrap();
    let draft = Proposal { cluster: founded, present, next }.text();
    std::fs::write(cluster.path("next.charter"), draft).unwrap();
    for seat in 0..4 {
        cluster.charter(&["approve", "next.charter", "--config", &cluster.config(seat)]);
    }
    assert!(cluster.submit_charter().0.wait().unwrap().success());
    app.pay("after", "", "10").await;
    app.until_metric("epoch", 1).await;

    let (status, why) = insist(post_by(&app, "new", distant)).await;
    assert!(status == 400 && why["detail"].as_str().unwrap().contains("leader views"), "{why}");
    assert_eq!(insist(post_by(&app, "before", distant)).await, paid);
    app.pay("new", "", "10").await;
}

async fn outcomes(app: &App, in_order: bool, payments: Vec<Payment>) -> Vec<Outcome> {
    let requests = stream::iter([SubmitRequest { payments }]);
    let call = match in_order {
        true => app.grpc().submit_in_order(requests).await,
        false => app.grpc().submit(requests).await,
    };
    call.unwrap().into_inner().map_ok(|it| it.outcomes).try_concat().await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn grpc_gives_the_same_verdicts_and_takes_no_deadline_in_a_list() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    let by = |key, not_after_ms| Payment { not_after_ms, ..payment(key, "bob") };
    let distant = now().plus(HOUR);
    let payments = vec![by("a", distant.millis()), by("b", 1), by("a", 1), by("c", u64::MAX)];
    let got = outcomes(&app, false, payments).await;
    let got = Vec::from_iter(got.iter().map(|it| (it.state(), it.reason(), it.differs)));
    let none = Reason::Unspecified;
    let expected = [
        (State::Saved, none, false),
        (State::Cancelled, Reason::Late, false),
        (State::Saved, none, true),
        (State::Invalid, none, false),
    ];
    assert_eq!(got, expected);
    for key in ["a", "b"] {
        let request = TransactionRequest { key: key.into() };
        let known = app.grpc().get_transaction(request).await.unwrap().into_inner();
        let over_http = app.state(key).await;
        assert_eq!([&over_http["time"], &over_http["not_after"]], [&known.time, &known.not_after]);
        assert_eq!(serde_json::from_str::<Value>(&known.receipt).unwrap(), over_http["receipt"]);
    }

    let list = vec![by("list/0", 0), by("list/1", distant.millis()), by("list/2", 0)];
    let states = Vec::from_iter(outcomes(&app, true, list).await.iter().map(Outcome::state));
    assert_eq!(states, [State::Saved, State::Invalid, State::Unavailable]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_list_takes_nothing_behind_a_key_that_is_pending_with_a_deadline() {
    let (mut cluster, _gateway, app) = start_alone(&[]).await;
    let request = app.post("list/0", "?topic=to%20bob", "bob");
    tokio::spawn(send(request.header(NOT_AFTER, now().plus(HOUR).to_string())));
    app.state("list%2F0").await;
    let list = vec![payment("list/0", "bob"), payment("list/1", "bob")];
    let lister = app.clone();
    let answers = tokio::spawn(async move { outcomes(&lister, true, list).await });
    app.until_counted("refused", 1).await;
    cluster.start_all();
    let states = Vec::from_iter(answers.await.unwrap().iter().map(Outcome::state));
    assert_eq!(states, [State::Saved, State::Unavailable]);
}

#[test]
fn submit_pays_by_a_deadline_or_prints_the_proof_that_it_has_not() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    let submit = |key: &str, not_after: Timestamp| {
        let flags =
            ["--gateway", &app.address, "--key", key, "--not-after", &not_after.to_string()];
        let output = cluster.run(&[&["submit", "--json", "10"], &flags[..]].concat(), b"");
        let said = String::from_utf8_lossy(&output.stderr).into_owned();
        (
            output.status.success(),
            serde_json::from_slice::<Value>(&output.stdout).expect(&said),
            said,
        )
    };
    let distant = now().plus(HOUR);
    for not_after in [distant, now().minus(HOUR)] {
        let (is_saved, line, _) = submit("punctual", not_after);
        assert!(is_saved && time(&line, "time") < distant && time(&line, "not_after") == distant);
    }
    let (is_saved, line, said) = submit("late", now().minus(HOUR));
    assert!(!is_saved && said.contains("has missed its deadline"), "{said}");
    assert_eq!([&line["reason"], &verified(&cluster, &line)["reason"]], ["late"; 2]);

    let by = ["submit", "--not-after", "2999-01-01T00:00:00Z"];
    for others in [&["10"][..], &["--key", "k", "--lines", "-"]] {
        assert_eq!(cluster.run(&[&by, others].concat(), b"").status.code(), Some(2), "{others:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn submit_sends_no_deadline_to_a_gateway_whose_schema_has_none() {
    let cluster = Cluster::created(4);
    let socket = tonic::transport::server::TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{}", socket.local_addr().unwrap());
    let schema = tonic_reflection::server::Builder::configure().build_v1().unwrap();
    tokio::spawn(tonic::transport::Server::builder().serve_with_incoming(schema, socket));
    let command =
        ["submit", "10", "--key=k", "--not-after=2027-01-09T23:14:12.000Z", "--gateway", &url];
    let said = tokio::task::block_in_place(|| cluster.refusal(&command));
    assert!(said.contains("nothing was sent") && said.contains("knows no deadlines"), "{said}");
}
