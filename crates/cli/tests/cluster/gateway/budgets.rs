//! Every credential at its limits at once, and requests whose work must not grow with their keys.

use std::fs;
use std::process::{Command, Stdio};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tidelog_gateway::api::{Payment, ReadRequest, State, SubmitRequest, VerifyRequest};
use tokio::time::timeout;
use tonic::{Code, Request};

use super::admission::{CA, start_locked};
use super::grpc::{payment, states};
use super::harness::*;
use super::proofs::{statement_path, verify};
use crate::harness::{Cluster, Process, TIMEOUT};

fn by<T>(name: &str, message: T) -> Request<T> {
    let mut request = Request::new(message);
    request.metadata_mut().insert("authorization", format!("Bearer {name}").parse().unwrap());
    request
}

fn of_size(key: String, bytes: usize) -> Payment {
    Payment { key, data: vec![7; bytes].into(), ..Payment::default() }
}

/// Their 384 followers alone would need more requests than a mirror allows the gateway, and more
/// descriptors than it has, if each had its own.
#[tokio::test(flavor = "multi_thread")]
async fn a_modest_application_pays_and_reads_while_all_others_are_at_their_limits() {
    timeout(TIMEOUT, hold_all_at_their_limits()).await.expect("a request is never answered");
}

async fn hold_all_at_their_limits() {
    let cluster = start_locked(Cluster::created_with_mirrors(4, 2), 6, "");
    let greedy = ["a", "b", "c", "d", "e", "f"];
    let list =
        greedy.iter().chain(&["books", "modest"]).map(|it| application(it, &["pay", "read"]));
    fs::write(cluster.path("list.toml"), String::from_iter(list)).unwrap();
    let (gateway, app) = start(&cluster, &[&CA[..], &["--applications", "list.toml"]].concat());
    let descriptors = Rlimit { current: Some(400), maximum: Some(400) };
    prlimit(Some(Pid::from_child(&gateway.0)), Resource::Nofile, descriptors).unwrap();
    let pay = async |key: &str, query: &str, bytes: usize| {
        let (status, answer) =
            insist(app.post(key, query, vec![7; bytes]).bearer_auth("modest")).await;
        assert_eq!(status, 200, "{answer}");
        answer
    };
    let mut paid = Vec::new();
    for key in 0..12 {
        paid.push(pay(&format!("large {key}"), "?topic=books", 900_000).await);
    }

    let (mut followers, mut streams) = (Vec::new(), Vec::new());
    for name in greedy {
        let (mut reads, mut payments) = (app.grpc(), app.grpc());
        let from = paid[11]["slot"].as_u64().unwrap() + 1;
        let follow =
            || ReadRequest { from, topic: "news".into(), follow: true, ..Default::default() };
        for number in 0..64 {
            followers.push(reads.read(by(name, follow())).await.unwrap().into_inner());
            let payments_of_stream = vec![of_size(format!("{name} {number}"), 10_000)];
            let requests = stream::iter([SubmitRequest { payments: payments_of_stream }]);
            streams
                .push(payments.submit(by(name, requests.chain(stream::pending()))).await.unwrap());
        }
        let refusal = reads.read(by(name, follow())).await.unwrap_err();
        assert_eq!(refusal.code(), Code::ResourceExhausted);
    }
    let path = statement_path("books", &paid[0], &paid[11]);
    let statements = join_all((0..64).map(|_| app.get(&path).bearer_auth("books").send()));
    let untaken = tokio::spawn(statements);

    for round in 0..2 {
        let key = format!("news {round}");
        let answer = pay(&key, "?topic=news", 10).await;
        let page = format!("/v1/log?topic=news&wait=30s&from={}", answer["slot"]);
        assert_eq!(insist(app.get(&page).bearer_auth("modest")).await.1["entries"][0]["key"], key);
        assert_eq!(insist(app.get("/v1/transactions/never").bearer_auth("modest")).await.0, 404);
        assert_eq!(insist(app.get("/readyz")).await.0, 200);
        let hearing = followers.iter_mut().map(async |pages| {
            while pages.message().await.unwrap().unwrap().entries.iter().all(|it| it.key != key) {}
        });
        timeout(TIMEOUT, join_all(hearing)).await.expect("a follower starves");
    }
    for responses in &mut streams {
        let response = responses.get_mut().message().await.unwrap().unwrap();
        assert_eq!(response.outcomes[0].state(), State::Saved);
    }
    // The reader of the statements can pay too, though those leave it no room for answers.
    let own = app.post("of books", "", vec![7; 100_000]).bearer_auth("books");
    assert_eq!(insist(own).await.0, 200);
    assert!(peak_mb(&gateway) < 700, "{} MB", peak_mb(&gateway));
    untaken.abort();
}

#[tokio::test(flavor = "multi_thread")]
async fn attempts_that_are_given_up_while_the_folder_hangs_leave_nothing_behind() {
    let cluster = Cluster::running(4);
    fs::write(cluster.path("disk.c"), include_str!("hanging_disk.c")).unwrap();
    let mut cc = Command::new("cc");
    cc.args(["-shared", "-fPIC", "-o", "disk.so", "disk.c"]).current_dir(cluster.path(""));
    assert!(cc.status().unwrap().success());
    let listen = format!("127.0.0.1:{}", cluster.spare_port());
    let mut command = cluster.command(&["gateway", "--listen", &listen, "--dir", "outbox"]);
    command.args(PAYER).arg("--stop-with-input").env("LD_PRELOAD", cluster.path("disk.so"));
    let gateway = Process(command.stdin(Stdio::piped()).spawn().unwrap());
    let app = App::at(format!("http://{listen}"));
    app.pay("first", "", "10").await;

    fs::write(cluster.path("disk-hangs"), "").unwrap();
    let attempts = stream::iter(0..400).for_each_concurrent(16, async |number: u32| {
        let attempt = app.post(&(number % 16).to_string(), "", vec![7; 900_000]);
        _ = attempt.timeout(Duration::from_millis(400)).send().await;
    });
    attempts.await;
    assert!(peak_mb(&gateway) < 250, "{} MB", peak_mb(&gateway));
    fs::remove_file(cluster.path("disk-hangs")).unwrap();
    app.pay("last", "", "10").await;
}

fn read_mb(gateway: &Process) -> u64 {
    let counts = fs::read_to_string(format!("/proc/{}/io", gateway.0.id())).unwrap();
    let bytes = counts.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap();
    bytes.parse::<u64>().unwrap() / 1_000_000
}

#[tokio::test(flavor = "multi_thread")]
async fn retries_that_differ_load_each_batch_once_whatever_their_order() {
    const BATCHES: usize = 50;
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    let retry = |batch, key| payment(&format!("{batch} {key}"), "10");
    for batch in 0..BATCHES {
        let first = |key| Payment { topics: vec!["dropped".into()], ..retry(batch, key) };
        let filler = of_size(format!("filler {batch}"), 700_000);
        let payments = Vec::from_iter((0..10).map(first).chain([filler]));
        assert_eq!(states(&app, [payments]).await, [[State::Saved; 11]]);
    }
    let retries = (0..10).flat_map(|key| (0..BATCHES).map(move |batch| (batch, key)));
    let retries = retries.map(|(batch, key)| Payment { topics: vec![], ..retry(batch, key) });
    let before = read_mb(&gateway);
    assert_eq!(states(&app, [retries.collect()]).await, [[State::Saved; 10 * BATCHES]]);
    assert!(read_mb(&gateway) - before < 2 * BATCHES as u64, "{} MB", read_mb(&gateway) - before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_verifies_a_statement_of_more_than_16_mb() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    let mut paid = Vec::new();
    for key in 0..15 {
        paid.push(app.pay(&key.to_string(), "?topic=day", &"x".repeat(900_000)).await);
    }
    let (_, statement) = insist(app.get(&statement_path("day", &paid[0], &paid[14]))).await;
    let statement = statement.as_str().unwrap();
    assert!(statement.len() > 16_000_000);
    let (status, verdict) = insist(verify(&app, "", statement)).await;
    assert_eq!((status, verdict.as_str().unwrap().lines().count()), (200, 16));
    let request = VerifyRequest { proof: statement.to_owned().into(), sealed: false };
    let over_grpc = app.grpc().max_decoding_message_size(64 << 20).verify(request).await;
    assert!(over_grpc.unwrap().into_inner().json_lines == verdict);

    assert_eq!(send(verify(&app, "?sealed=maybe", statement)).await.0, 400);
    // The sender of one that is false near its start is still sending when that is found.
    let (heading, rest) = statement.split_once('\n').unwrap();
    assert_eq!(send(verify(&app, "", &format!("{heading}\n{heading}\n{rest}"))).await.0, 422);
}
