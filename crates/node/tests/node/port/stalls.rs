//! Callers that take no answers, or finish no requests.

use std::net::SocketAddr;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{join_all, select_all};
use futures::stream::FuturesUnordered;
use prost::Message;
use tidelog_api::SubmitRequest;
use tidelog_client::{Credentials, Options, Read};
use tidelog_core::MAX_TRANSACTION_BYTES;
use tidelog_node::port::ClientEntry;

use super::raw::{Caller, client, listing, small_port, soon};
use crate::cluster::{Cluster, eventually, own_address, pinned, read, save};

const MB: usize = MAX_TRANSACTION_BYTES;
const REFLECTION: &str = "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo";
/// A request to that service. To the health service it is an empty one, with an unknown field.
const LIST_SERVICES: &[u8] = &[0, 0, 0, 0, 2, 7 << 3 | 2, 0];

/// A cluster with `megabytes` in its log, whose validator 0 knows "teller" and `other`.
async fn start(other: ClientEntry, megabytes: u8) -> (Cluster, SocketAddr) {
    let cluster = Cluster::start_at(own_address(), listing([client("teller"), other]), None);
    let transactions: Vec<Bytes> = (0..megabytes).map(|byte| vec![byte; MB].into()).collect();
    save(&cluster.pinned(1), &transactions).await;
    let (teller, current) =
        (library(&cluster, "teller"), Read { current: true, ..Read::default() });
    eventually(async || read(&teller, current).await.ok()).await;
    let address = cluster.addresses[0].parse().unwrap();
    (cluster, address)
}

fn library(cluster: &Cluster, token: &str) -> tidelog_client::Client {
    let credentials = Credentials { token: Some(token.into()), ..Credentials::default() };
    cluster.client(Options { credentials, ..pinned(0) })
}

#[tokio::test]
async fn a_stranger_can_leave_only_a_few_answers_waiting_whatever_it_asks_for() {
    let (_cluster, address) = start(client("auditor"), 0).await;
    let asks = [
        ("GET", "/openapi.json"),
        ("GET", "/status.js"),
        ("GET", "/livez"),
        ("GET", "/metrics"),
        ("GET", "/nowhere"),
        ("POST", "/grpc.health.v1.Health/Watch"),
        ("POST", REFLECTION),
    ];
    for (method, path) in asks {
        let stranger = Caller::stalled(address, "guess").await;
        let mut answers = Vec::new();
        for _ in 0..100 {
            let (answer, mut body) = stranger.begin(method, path).await;
            // A GET has ended already.
            let _ = body.send_data(LIST_SERVICES.into(), true);
            answers.push(soon(answer).await);
        }
        let waiting = answers.iter().flatten().count();
        assert!((1..=8).contains(&waiting), "{waiting} answers wait at {path}");
    }
}

#[tokio::test]
async fn an_answer_counts_as_an_open_request_until_its_stalled_reader_is_cut_off() {
    let (_cluster, address) =
        start(ClientEntry { requests: Some(2), ..client("auditor") }, 1).await;
    let mut stalled = Caller::stalled(address, "auditor").await;
    let held = [stalled.open("/v1/log").await, stalled.open("/metrics").await];
    assert!(held.iter().all(|answer| answer.status() == 200));

    let second = Caller::new(address, "auditor").await;
    assert_eq!(second.get("/v1/log").await, 429);
    assert_eq!(second.get("/livez").await, 200);
    stalled.until_closed().await;
    eventually(async || (second.get("/v1/log").await == 200).then_some(())).await;
}

#[tokio::test]
async fn a_stalled_reader_has_only_its_budget_of_answers_built_and_holds_up_nobody_else() {
    let (cluster, address) = start(client("auditor"), 4).await;
    let mut stalled = Caller::stalled(address, "auditor").await;
    let mut answers = Vec::new();
    for _ in 0..200 {
        answers.push(stalled.begin("GET", "/v1/log").await.0);
    }
    let others = async {
        let teller = library(&cluster, "teller");
        teller.submit("pay alice".into()).await.unwrap();
        assert_eq!(
            read(&teller, Read { current: true, ..Read::default() }).await.unwrap().len(),
            5
        );
    };
    let (answers, ()) = tokio::join!(soon(join_all(answers)), others);
    let length = |answer: &hyper::Response<_>| -> usize {
        answer.headers()["content-length"].to_str().unwrap().parse().unwrap()
    };
    let built: usize = answers.iter().flatten().map(length).sum();
    assert!((4 * MB..100 * MB).contains(&built), "{built} bytes were built");

    stalled.until_closed().await;
    assert_eq!(Caller::new(address, "auditor").await.get("/v1/log").await, 200);
}

/// A connection whose unread pages fill the budget of "gateway" for answers, with more in the queue.
async fn stall_reads(address: SocketAddr) -> (Caller, impl Sized) {
    let stalled = Caller::stalled(address, "gateway").await;
    let mut waiting = FuturesUnordered::new();
    for _ in 0..100 {
        waiting.push(stalled.begin("GET", "/v1/log").await.0);
    }
    let (mut built, mut unread) = (0, Vec::new());
    while built < 64 << 20 {
        let page = soon(waiting.next()).await.unwrap().unwrap();
        built += page.headers()["content-length"].to_str().unwrap().parse::<usize>().unwrap();
        unread.push(page);
    }
    (stalled, (waiting, unread))
}

#[tokio::test]
async fn a_client_s_unread_pages_do_not_hold_up_its_receipts() {
    let (cluster, address) = start(client("gateway"), 4).await;
    let (mut stalled, _pages) = stall_reads(address).await;
    let payments = async {
        library(&cluster, "gateway").submit("pay alice".into()).await.unwrap();
        let caller = Caller::new(address, "gateway").await;
        for kind in ["pages", "compact"] {
            let path = format!("/v1/transactions?receipt={kind}");
            let (answer, mut body) = caller.begin("POST", &path).await;
            body.send_data(kind.into(), true).unwrap();
            assert_eq!(answer.await.unwrap().status(), 200);
        }
    };
    tokio::select! {
        biased;
        () = stalled.until_closed() => panic!("the receipts waited until the reader was cut off"),
        () = payments => {}
    }
}

#[tokio::test]
async fn unread_receipts_do_not_pile_up_beside_unread_pages() {
    let gateway = ClientEntry { submit_bytes_per_s: Some(u64::MAX), ..client("gateway") };
    let (_cluster, address) = start(gateway, 4).await;
    let _pages = stall_reads(address).await;
    let stalled = Caller::stalled(address, "gateway").await;
    let mut answers = Vec::new();
    for _ in 0..10 {
        let (answer, mut body) = stalled.begin("POST", "/v1/transactions").await;
        body.send_data(vec![b'x'; MB].into(), true).unwrap();
        answers.push(answer);
    }
    let answers = soon(join_all(answers)).await;
    let built = answers.iter().flatten().filter(|answer| answer.status() == 200).count();
    assert!((1..=2).contains(&built), "{built} receipts of over 1 MB were built");
}

#[tokio::test]
async fn unfinished_requests_are_charged_and_then_timed_out() {
    let (cluster, address) = start(client("intern"), 0).await;
    let mut announcement = vec![0];
    announcement.extend((MB as u32).to_be_bytes());
    let intern = Caller::new(address, "intern").await;
    let (mut answers, mut bodies) = (Vec::new(), Vec::new());
    for path in ["/v1/transactions", "/tidelog.v1.Tidelog/Submit"].repeat(40) {
        let (answer, mut body) = intern.begin("POST", path).await;
        body.send_data(announcement.clone().into(), false).unwrap();
        bodies.push(body);
        answers.push(Box::pin(async move {
            let (head, mut body) = answer.await.unwrap().into_parts();
            match head.status.as_u16() {
                200 => {
                    // Windows come before the status.
                    while body.data().await.is_some() {}
                    body.trailers().await.unwrap().unwrap()["grpc-status"] == "8"
                }
                status => status == 429,
            }
        }));
    }
    let (over_limit, _, rest) = soon(select_all(answers)).await;
    assert!(over_limit);
    library(&cluster, "teller").submit("pay alice".into()).await.unwrap();

    let timed_out = soon(join_all(rest)).await.iter().filter(|over_limit| !**over_limit).count();
    assert_eq!(timed_out, (64usize << 20).div_ceil(MB));
    library(&cluster, "intern").submit("pay bob".into()).await.unwrap();
}

#[tokio::test]
async fn a_reader_of_the_library_that_pauses_until_it_is_cut_off_goes_on_where_it_was() {
    let (cluster, address) =
        start(ClientEntry { requests: Some(1), ..client("auditor") }, 40).await;
    let mut reader = library(&cluster, "auditor").read(Read::default());
    let mut entries = reader.next().await.unwrap().unwrap().entries().count();
    let second = Caller::new(address, "auditor").await;
    assert_eq!(second.get("/v1/status").await, 429);
    eventually(async || (second.get("/v1/status").await == 200).then_some(())).await;
    while let Some(page) = reader.next().await {
        entries += page.unwrap().entries().count();
    }
    assert_eq!(entries, 40);
}

#[tokio::test]
async fn input_that_no_handler_takes_is_read_only_while_its_client_has_room() {
    let port = small_port(&listing([client("hog"), client("teller")])).await.unwrap();
    // Reflection reads a request only when its last answer has left, so these pile up.
    let pile_up = async |token, bytes: usize| {
        let caller = Caller::stalled(port.address(), token).await;
        let (answer, mut body) = caller.begin("POST", REFLECTION).await;
        let answer = soon(answer).await.unwrap();
        body.send_data(LIST_SERVICES.repeat(bytes / LIST_SERVICES.len()).into(), false).unwrap();
        (caller, answer, body)
    };
    let upload = async |caller: &Caller| {
        let (answer, mut body) = caller.begin("POST", "/v1/transactions").await;
        body.send_data(vec![1; MB].into(), true).unwrap();
        answer.await
    };
    let mut hogs = Vec::new();
    for _ in 0..20 {
        hogs.push(pile_up("hog", 4 * MB).await);
    }
    let metrics = reqwest::Client::builder().no_proxy().build().unwrap();
    let received = async || {
        let request = metrics.get(format!("http://{}/metrics", port.address()));
        let page = request.bearer_auth("teller").send().await.ok()?.text().await.ok()?;
        let count =
            |line: &str| line.strip_prefix("tidelog_client_received_bytes_total ")?.parse().ok();
        page.lines().find_map(count).filter(|bytes: &usize| *bytes > 64 << 20)
    };
    eventually(received).await;

    let (teller, late) = (pile_up("teller", MB).await, pile_up("hog", 2 * MB).await);
    soon(upload(&teller.0)).await.unwrap();
    let cut_off = select_all(hogs.iter_mut().map(|(hog, ..)| Box::pin(hog.until_closed())));
    tokio::select! {
        biased;
        _ = cut_off => {}
        Ok(_) = upload(&late.0) => panic!("it was read from while it had no room"),
    }
}

#[tokio::test]
async fn scattered_retries_cost_more_than_one_run_of_as_many_transactions() {
    // With the default rate, that limit would be met first.
    let intern = ClientEntry { submit_transactions_per_s: Some(u64::MAX), ..client("intern") };
    let (mut cluster, address) = start(intern, 0).await;
    (1..4).for_each(|id| cluster.stop(id));
    // Each is a retry of the first, and so needs a notice and a Merkle path of its own.
    let request = SubmitRequest { transactions: vec!["x".into(); 300_000], ..Default::default() };
    let request = request.encode_to_vec();
    let message = [&[0][..], &(request.len() as u32).to_be_bytes(), &request].concat();
    let intern = Caller::new(address, "intern").await;
    let (answers, mut body) = intern.begin("POST", "/tidelog.v1.Tidelog/Submit").await;
    body.send_data(message.into(), false).unwrap();

    let mut answers = soon(answers).await.unwrap().into_body();
    while let Some(answer) = soon(answers.data()).await {
        if String::from_utf8_lossy(&answer.unwrap()).contains("too many transactions waiting") {
            return;
        }
    }
    panic!("the stream ended");
}
