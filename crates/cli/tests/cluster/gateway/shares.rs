//! What one application ties up at a gateway is bounded, and is not taken from another.

use std::fs;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tidelog_gateway::api::{Payment, ReadRequest, State, SubmitRequest};

use super::grpc::{payment, states};
use super::harness::*;
use super::strangers::allow_many_sockets;
use crate::harness::{Cluster, TIMEOUT};

#[tokio::test(flavor = "multi_thread")]
async fn one_applications_idle_streams_use_up_only_its_own() {
    let cluster = Cluster::running(4);
    let list = ["idle", "billing"].map(|name| application(name, &["pay"]));
    fs::write(cluster.path("list.toml"), list.concat()).unwrap();
    let (_gateway, app) = start(&cluster, &["--applications", "list.toml"]);
    let open = async |name: &str, requests: Vec<SubmitRequest>| {
        let mut call = tonic::Request::new(stream::iter(requests).chain(stream::pending()));
        call.metadata_mut().insert("authorization", format!("Bearer {name}").parse().unwrap());
        app.grpc().submit(call).await.map(tonic::Response::into_inner)
    };
    let idle = stream::iter(0..64).then(|_| open("idle", vec![]));
    let _idle: Vec<_> = idle.try_collect().await.unwrap();
    assert_eq!(open("idle", vec![]).await.unwrap_err().code(), tonic::Code::ResourceExhausted);

    let request = SubmitRequest { payments: vec![payment("invoice", "10")] };
    let response = open("billing", vec![request]).await.unwrap().message().await.unwrap();
    assert_eq!(response.unwrap().outcomes[0].state(), State::Saved);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_applications_backlog_leaves_room_for_anothers_payment_and_both_are_paid() {
    let mut cluster = Cluster::running(4);
    let list = ["flood", "modest"].map(|name| application(name, &["pay", "monitor"]));
    fs::write(cluster.path("list.toml"), list.concat()).unwrap();
    let (_gateway, mut app) =
        start(&cluster, &["--applications", "list.toml", "--pending-mb", "16"]);
    let headers = [(reqwest::header::AUTHORIZATION, "Bearer modest".parse().unwrap())];
    let client =
        reqwest::Client::builder().no_proxy().default_headers(headers.into_iter().collect());
    app.http = client.build().unwrap();
    assert_eq!(insist(app.get("/readyz")).await.0, 200);
    (0..4).for_each(|node| cluster.kill(node));

    let request = |number| {
        let payments = (0..30_000).map(|key| payment(&format!("{number} {key}"), "1")).collect();
        SubmitRequest { payments }
    };
    let mut call = tonic::Request::new(stream::iter(0..3).map(request));
    call.metadata_mut().insert("authorization", "Bearer flood".parse().unwrap());
    let responses = app.grpc().submit(call).await.unwrap().into_inner();
    let fill = async {
        while app.metric("pending_bytes").await <= app.metric("pending_limit_bytes").await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, fill).await.unwrap();
    let modest = tokio::spawn(send(app.post("modest", "", "10")));
    while send(app.get("/v1/transactions/modest")).await.0 != 200 {
        assert!(!modest.is_finished(), "{:?}", modest.await);
    }

    cluster.start_all();
    let responses: Vec<_> = responses.try_collect().await.unwrap();
    let outcomes = Vec::from_iter(responses.into_iter().flat_map(|it| it.outcomes));
    assert!(outcomes.len() == 90_000 && outcomes.iter().all(|it| it.state() == State::Saved));
    assert!(outcomes.is_sorted_by(|one, next| (one.slot, one.index) < (next.slot, next.index)));
    app.pay("modest", "", "10").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn questions_about_many_keys_at_once_hold_few_batches() {
    const BATCHES: usize = 100;
    const QUESTIONS: usize = 800;
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    for batch in 0..BATCHES {
        let data = vec![b'x'; 700_000].into();
        let filler = Payment { key: format!("filler {batch}"), data, ..Payment::default() };
        let payments = vec![payment(&batch.to_string(), "10"), filler];
        assert_eq!(states(&app, [payments]).await, [[State::Saved; 2]]);
    }
    drop(gateway);

    let (gateway, app) = start(&cluster, &[]);
    let keys = Vec::from_iter((0..QUESTIONS).map(|it| (it % BATCHES).to_string()));
    // The first round also opens the connections, which spreads its questions out.
    for _ in 0..2 {
        let answers = join_all(keys.iter().map(|key| app.state(key))).await;
        assert!(answers.iter().all(|it| it["state"] == "saved"));
    }
    assert!(peak_mb(&gateway) < 350, "{} MB", peak_mb(&gateway));
}

/// The bound adds up the table of docs/gateway.md for batches of 1 MB: 400 for an overloaded gateway, 32 for receipts,
/// 100 for bodies, 270 for answers, 768 for streams, and 600 for the pages of reads.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes a minute, and 3 GB"]
async fn all_kinds_of_request_at_their_limits_keep_to_the_documented_memory() {
    allow_many_sockets();
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    for key in 0..100 {
        app.pay(&key.to_string(), "", &"x".repeat(990_000)).await;
    }
    app.log(0, "").await;
    (2..4).for_each(|node| pause(cluster.process_id(node)));

    let reads = (0..64).map(async |_| app.grpc().read(ReadRequest::default()).await.unwrap());
    let _untaken = join_all(reads).await;
    let streams = (0..64).map(async |stream| {
        let request = move |number| {
            let tiny = |key| payment(&format!("{stream} {number} {key}"), "1");
            SubmitRequest { payments: (0..50_000).map(tiny).collect() }
        };
        app.grpc().submit(stream::iter(0..).map(request)).await.unwrap()
    });
    let _held = join_all(streams).await;
    for round in 0..3 {
        let request = |number: usize| match number % 20 {
            0 => app.post(&format!("{round} {number}"), "", vec![0; 990_000]),
            1..10 => app.post(&format!("{round} {number}"), "", vec![0; 16_000]),
            _ => app.get(&format!("/v1/transactions/{}", number % 97)),
        };
        join_all((0..3960).map(|number| send(request(number)))).await;
    }
    assert!(app.metric("pending_bytes").await > app.metric("pending_limit_bytes").await);
    println!("{} MB", peak_mb(&gateway));
    assert!(peak_mb(&gateway) < 2170);
}
