//! The gRPC service.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::{StreamExt, TryStreamExt, stream};
use prost::Message;
use serde_json::Value;
use tidelog_gateway::api::*;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;

use super::harness::{App, counted, position, send, start, start_alone};
use crate::harness::Cluster;

pub fn payment(key: &str, data: &str) -> Payment {
    Payment {
        key: key.into(),
        data: data.to_owned().into(),
        topics: vec![format!("to {data}")],
        ..Payment::default()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_request_is_answered_in_order_and_as_over_http() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    let follow = ReadRequest { topic: "to bob".into(), follow: true, ..ReadRequest::default() };
    let mut follower = app.grpc().read(follow).await.unwrap().into_inner();

    let requests = [
        vec![payment("1", "alice"), payment("", "alice"), payment("2", "bob")],
        vec![],
        vec![payment("1", "bob"), payment("2", "bob")],
    ];
    let requests = stream::iter(requests.map(|payments| SubmitRequest { payments }));
    let responses = app.grpc().submit(requests).await.unwrap().into_inner();
    let responses: Vec<_> = responses.map_ok(|it| it.outcomes).try_collect().await.unwrap();
    let states = responses.iter().map(|it| Vec::from_iter(it.iter().map(Outcome::state)));
    let (saved, invalid, conflict) = (State::Saved, State::Invalid, State::Conflict);
    assert!(states.eq([vec![saved, invalid, saved], vec![], vec![conflict, saved]]));
    let bob = &responses[0][2];
    assert_eq!(bob, &responses[2][1]);

    let over_http = app.pay("2", "?topic=to%20bob", "bob").await;
    assert_eq!((position(&over_http).slot.0, position(&over_http).index), (bob.slot, bob.index));
    let ask = |key: &str| TransactionRequest { key: key.into() };
    let known = app.grpc().get_transaction(ask("2")).await.unwrap().into_inner();
    assert_eq!(known.outcome.as_ref(), Some(bob));
    assert_eq!(serde_json::from_str::<Value>(&known.receipt).unwrap(), over_http["receipt"]);
    cluster.piped(&["verify", "-"], known.receipt.as_bytes());
    let unknown = app.grpc().get_transaction(ask("3")).await.unwrap_err();
    assert_eq!(unknown.code(), tonic::Code::NotFound);

    let followed = loop {
        if let Some(entry) = follower.message().await.unwrap().unwrap().entries.pop() {
            break entry;
        }
    };
    assert_eq!((followed.slot, followed.index), (bob.slot, bob.index));
    let pages = app.grpc().read(ReadRequest { current: true, ..ReadRequest::default() }).await;
    let entries = pages.unwrap().into_inner().map_ok(|page| page.entries).try_concat().await;
    assert!(entries.unwrap().iter().map(|entry| &entry.data).eq(["alice", "bob"]));

    let health = HealthClient::new(app.channel()).check(HealthCheckRequest::default()).await;
    assert_eq!(health.unwrap().get_ref().status(), ServingStatus::Serving);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_that_outruns_the_cluster_is_held_back_and_loses_nothing() {
    /// Payments of 100 KB.
    const OFFERED: usize = 400;
    /// The limit, a group that passes it, one that waits, and the buffers of HTTP/2 and TCP.
    const HELD: usize = 150;
    let (mut cluster, _gateway, app) = start_alone(&["--pending-mb", "2"]).await;
    let taken = Arc::new(AtomicUsize::new(0));
    let counter = taken.clone();
    let requests = stream::iter(0..OFFERED).map(move |number| {
        counter.fetch_add(1, Relaxed);
        let (key, data) = (number.to_string(), vec![b'x'; 100_000].into());
        SubmitRequest { payments: vec![Payment { key, data, ..Payment::default() }] }
    });
    let mut responses = app.grpc().submit(requests).await.unwrap().into_inner();
    app.state("19").await;
    assert_eq!(send(app.post("over HTTP", "", "x")).await.0, 429);

    cluster.start_all();
    for answered in 0..OFFERED {
        assert!(app.metric("pending_bytes").await < 3_300_000);
        let settled = app.metric("settled_total{outcome=\"saved\"}");
        assert!(taken.load(Relaxed) <= settled.await as usize + HELD, "after {answered} answers");
        assert_eq!(responses.message().await.unwrap().unwrap().outcomes[0].state(), State::Saved);
    }
    assert_eq!(counted(&cluster, 1).await.len(), OFFERED);
}

/// Each request has a frame of its own, as most of gRPC's libraries send them.
#[tokio::test(flavor = "multi_thread")]
async fn a_stream_of_very_many_tiny_requests_is_held_back() {
    const OFFERED: usize = 80_000;
    /// They fit in the window of HTTP/2, and in no buffer before it.
    const UNREAD: usize = 20_000;
    let mut cluster = Cluster::created(4);
    let (_gateway, app) = start(&cluster, &["--pending-mb", "1"]);
    let (counter, mut sent) = tokio::sync::watch::channel(0);
    let requests = stream::iter(0..OFFERED).then(move |number| {
        counter.send_replace(number);
        let (key, data) = (number.to_string(), vec![b'x'; 20].into());
        let request = SubmitRequest { payments: vec![Payment { key, data, ..Payment::default() }] };
        async { (tokio::task::yield_now().await, request).1 }
    });
    let responses = app.grpc().submit(requests).await;
    _ = sent.wait_for(|it| *it >= UNREAD).await;
    cluster.start_all();
    let all = async { responses?.into_inner().try_collect::<Vec<_>>().await };
    assert_eq!(all.await.expect("the stream broke").len(), OFFERED);
}

/// The states in the response to each of `requests`, which go on one stream.
pub async fn states<const N: usize>(app: &App, requests: [Vec<Payment>; N]) -> Vec<Vec<State>> {
    let requests = stream::iter(requests.map(|payments| SubmitRequest { payments }));
    let responses = app.grpc().submit(requests).await.unwrap().into_inner();
    let states = |response: SubmitResponse| response.outcomes.iter().map(Outcome::state).collect();
    responses.map_ok(states).try_collect().await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stock_client_takes_the_response_to_the_most_payments_that_are_all_refused() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    app.pay("1", "", "alice").await;
    let payments = (0..50_000).map(|_| payment("1", "bob")).collect();
    assert!(states(&app, [payments]).await == [[State::Conflict; 50_000]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_malformed_request_does_not_fail_the_requests_before_it() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    let valid = SubmitRequest { payments: vec![payment("1", "alice")] }.encode_to_vec();
    let frame = |bytes: &[u8]| [&[0][..], &(bytes.len() as u32).to_be_bytes(), bytes].concat();
    // Both are in one small body, so the gateway finds both waiting.
    let submit = app.http.post(format!("{}/tidelog.gateway.v1.Gateway/Submit", app.address));
    let submit = submit.header("content-type", "application/grpc");
    let answer = submit.body([frame(&valid), frame(&[0xff])].concat()).send().await.unwrap();
    let answer = answer.bytes().await.unwrap();
    let first = answer.get(frame(&[]).len()..).expect("the valid request got no response");
    assert_eq!(SubmitResponse::decode(first).unwrap().outcomes[0].state(), State::Saved);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_question_about_a_key_whose_batch_no_validator_sends_ends_as_unavailable() {
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    app.pay("paid", "", "10").await;
    drop(gateway);
    std::fs::remove_dir_all(cluster.path("outbox/batches")).unwrap();
    (0..4).for_each(|node| super::harness::pause(cluster.process_id(node)));
    let (_gateway, app) = start(&cluster, &["--node=0"]);
    let (mut asking, mut cancelling) = (app.grpc(), app.grpc());
    let key = || TransactionRequest { key: "paid".into() };
    let answers = tokio::join!(asking.get_transaction(key()), cancelling.cancel_transaction(key()));
    for refusal in [answers.0.unwrap_err(), answers.1.unwrap_err()] {
        assert!(refusal.message().contains("has not answered in time"), "{refusal}");
    }
}
