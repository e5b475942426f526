//! What applications are told when a late signer refutes what a gateway has read (rule X15).

use std::time::Duration;

use serde_json::{Value, json};
use tidelog_client::{Client, Error, Options, Select};
use tidelog_gateway::api::{self, gateway_client::GatewayClient};
use tidelog_gateway::{Config, Gateway, Listen};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};

use crate::mirrors::*;
use crate::signed_log::TOPIC;

/// The URL of a gateway that only reads.
pub async fn serve(client: &Client) -> String {
    let (identity, token_file, applications) = Default::default();
    let listen = Listen { address: ([127, 0, 0, 1], 0).into(), identity, token_file, applications };
    let config = Config { listen, paying: None, signers: None, audit_log: None };
    let gateway = Gateway::open(client.clone(), config).await.unwrap();
    let url = format!("http://{}", gateway.address());
    tokio::spawn(gateway.serve(signal(SignalKind::hangup()).unwrap()));
    url
}

async fn get(url: &str, query: &str) -> (u16, Value) {
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let answer = client.get(format!("{url}/v1/log?topic={TOPIC}&{query}")).send().await.unwrap();
    (answer.status().as_u16(), serde_json::from_str(&answer.text().await.unwrap()).unwrap())
}

fn keys((status, page): &(u16, Value)) -> Vec<&str> {
    assert_eq!(*status, 200, "{page}");
    page["entries"].as_array().unwrap().iter().map(|it| it["key"].as_str().unwrap()).collect()
}

async fn until_refuted(client: &Client) {
    let wait = async {
        while client.last_refuted().is_none() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(60), wait).await.expect("the late signer is never heard");
}

#[tokio::test]
async fn whoever_was_given_a_refuted_page_is_told_its_slot_until_it_has_read_that_again() {
    let (client, gate) = misled_client(1);
    let url = serve(&client).await;
    assert_eq!(keys(&get(&url, "from=0").await), ["1", "false", "3"]);
    let mut grpc = GatewayClient::connect(url.clone()).await.unwrap();
    let request =
        |from| api::ReadRequest { from, topic: TOPIC.into(), follow: true, ..Default::default() };
    let mut pages = grpc.read(request(0)).await.unwrap().into_inner();
    while pages.message().await.unwrap().unwrap().next < 4 {}

    gate.send_replace(true);
    for query in ["from=4&wait=60s", "from=4", "from=3&limit=1"] {
        let (status, problem) = get(&url, query).await;
        assert_eq!((status, &problem["slot"]), (409, &json!(2)), "{query}: {problem}");
    }
    for status in [pages.message().await.unwrap_err(), grpc.read(request(4)).await.unwrap_err()] {
        assert_eq!(status.code(), tonic::Code::DataLoss, "{status}");
        assert_eq!(status.metadata().get("tidelog-slot").unwrap(), "2");
    }

    let again = get(&url, "from=2&limit=1").await;
    assert_eq!(
        (keys(&again), &again.1["next"], &again.1["discarded"]),
        (vec!["2"], &json!(3), &json!(2))
    );
    // Another application stands at the same slot, and still holds the false payment.
    assert_eq!(get(&url, "from=3&limit=1").await.0, 409);
    assert_eq!(keys(&get(&url, "from=3&limit=1&discarded=2").await), ["3"]);
    let informed = api::ReadRequest { discarded: Some(2), ..request(3) };
    assert!(grpc.read(informed).await.unwrap().into_inner().message().await.is_ok());
}

#[tokio::test]
async fn a_follower_that_took_later_pages_at_another_gateway_is_told_to_discard() {
    let (client, gate) = misled_client(1);
    let url = serve(&client).await;
    assert_eq!(keys(&get(&url, "from=0&limit=2").await), ["1", "false"]);
    gate.send_replace(true);
    until_refuted(&client).await;
    // Another gateway has given it slot 3.
    assert_eq!(get(&url, "from=4").await.0, 409);
    // To ask where the log ends continues nothing.
    assert_eq!(get(&url, "from=9007199254740991").await.0, 200);
}

/// The request that follows `page`.
fn after((status, page): &(u16, Value)) -> String {
    assert_eq!(*status, 200, "{page}");
    format!("from={}&tail={}", page["next"], page["tail"].as_str().unwrap_or_default())
}

/// A gateway to which `agree` mirrors lie, and which never hears the honest one.
async fn serve_lie(agree: usize) -> String {
    let (client, gate) = misled_client(agree);
    // It would open if it were dropped.
    std::mem::forget(gate);
    serve(&client).await
}

/// A gateway to which two mirrors tell the truth, while the third is silent.
async fn serve_truth() -> String {
    let (log, _) = false_slot_2();
    let mirrors = [paged(&truth(&log)), paged(&truth(&log)), silent()];
    serve(&client(&log, mirrors, Options::default()).0).await
}

#[tokio::test]
async fn a_gateway_that_has_heard_no_lie_tells_whoever_holds_one_from_another() {
    let (misled, other) = (serve_lie(1).await, serve_truth().await);
    let mut page = get(&misled, "from=0&limit=1").await;
    // The first page is true, and so is let through.
    assert_eq!(keys(&get(&other, &after(&page)).await), ["2", "3"]);
    for key in ["false", "3"] {
        page = get(&misled, &format!("{}&limit=1", after(&page))).await;
        assert_eq!(keys(&page), [key]);
        let (status, problem) = get(&other, &after(&page)).await;
        assert!(status == 409 && problem["slot"].as_u64() <= Some(2), "{status}: {problem}");
    }

    let request = api::ReadRequest { topic: TOPIC.into(), ..Default::default() };
    let mut grpc = GatewayClient::connect(misled).await.unwrap();
    let mut pages = grpc.read(request.clone()).await.unwrap().into_inner();
    let api::Page { next: from, tail, .. } = pages.message().await.unwrap().unwrap();
    let mut grpc = GatewayClient::connect(other).await.unwrap();
    let status = grpc.read(api::ReadRequest { from, tail, ..request }).await.unwrap_err();
    assert_eq!(status.code(), tonic::Code::DataLoss, "{status}");
}

#[tokio::test]
async fn the_late_check_goes_on_through_any_number_of_restarts_beside_the_liars() {
    let mut request = "from=0&limit=2".to_string();
    for _ in 0..3 {
        request = after(&get(&serve_lie(1).await, &request).await);
    }
    assert_eq!(get(&serve_truth().await, &request).await.0, 409);

    let (client, gate) = misled_client(1);
    let url = serve(&client).await;
    request = after(&get(&url, &request).await);
    gate.send_replace(true);
    until_refuted(&client).await;
    let (status, problem) = get(&url, &request).await;
    assert_eq!((status, &problem["slot"]), (409, &json!(2)), "{problem}");
}

#[tokio::test]
async fn a_gateway_that_convicts_the_signers_of_a_tail_tells_whoever_holds_it() {
    let request = after(&get(&serve_lie(2).await, "from=0").await);
    let (client, gate) = misled_client(2);
    gate.send_replace(true);
    let url = serve(&client).await;
    // The liars may be quicker than the honest mirror, and then mislead this gateway too.
    let mut answer = get(&url, &request).await;
    while answer.0 == 200 {
        answer = get(&url, &request).await;
    }
    assert!(answer.0 == 409 && answer.1["slot"].as_u64() <= Some(2), "{answer:?}");
}

#[tokio::test]
async fn a_tail_that_has_missed_some_pages_is_carried_on() {
    let request = after(&get(&serve_lie(1).await, "from=0&limit=2").await);
    let (log, lying) = false_slot_2();
    let liars = client(&log, [paged(&lying), paged(&lying), silent()], Options::default()).0;
    let later = get(&serve(&liars).await, &request.replace("from=3", "from=4")).await;
    assert_eq!(get(&serve_truth().await, &after(&later)).await.0, 409);
}

#[tokio::test]
async fn an_application_that_is_given_a_lie_again_after_discarding_it_is_told_again() {
    let (client, gate) = misled_client(1);
    let url = serve(&client).await;
    let again = get(&url, "from=2&limit=1&discarded=2").await;
    assert_eq!(keys(&again), ["false"]);
    assert_eq!(keys(&get(&url, "from=2&limit=1").await), ["false"]);
    assert_eq!(keys(&get(&url, "from=2&limit=1&discarded=2").await), ["false"]);
    gate.send_replace(true);
    until_refuted(&client).await;
    // The first is told by the cursor that has served it, and the second by its tail.
    for request in [format!("from={}", again.1["next"]), after(&again)] {
        assert_eq!(get(&url, &format!("{request}&discarded=2")).await.0, 409, "{request}");
    }
}

#[tokio::test]
async fn a_tail_keeps_to_the_blocks_of_the_late_check_at_any_order_of_gateways() {
    let paid = |key: u64| batch(&key.to_string(), TOPIC, "1");
    let log = log_of((1..200).map(|key| (paid(key), paid(key))));
    let new = async || {
        let mirrors = [paged(&truth(&log)), paged(&truth(&log)), silent()];
        serve(&client(&log, mirrors, Options::default()).0).await
    };
    let (mut urls, mut request, mut read) = ([new().await, new().await], "from=0".to_string(), 0);
    for turn in 0..39 {
        if turn % 7 == 6 {
            urls[turn % 2] = new().await;
        }
        let page = get(&urls[usize::from(turn % 3 == 0)], &format!("{request}&limit=5")).await;
        assert_eq!(keys(&page), Vec::from_iter((1..=5).map(|it| (read + it).to_string())));
        (request, read) = (after(&page), read + 5);
        let slots = Vec::from_iter(request.split('.').filter_map(|it| it.parse::<u64>().ok()));
        let [from, until] = slots[..] else { panic!("{request}") };
        assert!(until == read + 1 && (read.min(60)..=66).contains(&(until - from)), "{request}");
    }
}

#[tokio::test]
async fn a_tail_that_is_garbled_or_of_another_topic_is_not_taken_for_a_lie() {
    let url = serve_truth().await;
    let request = after(&get(&url, "from=0&limit=2").await);
    let (start, rest) = request.split_once('.').unwrap();
    let of_another_topic = format!("{}00000000.{rest}", &start[..start.len() - 8]);
    for wrong in [&request[..request.len() - 1], &of_another_topic] {
        assert_eq!(get(&url, wrong).await.0, 400, "{wrong}");
    }
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_follower_that_sends_no_tail_is_told_by_a_gateway_that_has_heard_no_lie() {
    assert_eq!(keys(&get(&serve_lie(1).await, "limit=2").await), ["1", "false"]);
    assert_eq!(get(&serve_truth().await, "from=3").await.0, 409, "known issue");
}

#[tokio::test]
async fn a_statement_whose_signers_lie_is_refused_with_a_slot_and_has_no_line() {
    let url = serve_lie(2).await;
    let (since, until) = (time_of(1).to_string(), time_of(3).to_string());
    let query = format!("topic={TOPIC}&since={since}&until={until}");
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let answer = client.get(format!("{url}/v1/statements?{query}")).send().await.unwrap();
    let (status, text) = (answer.status(), answer.text().await.unwrap());
    assert_eq!(status, 409, "{text}");
    assert!(serde_json::from_str::<Value>(&text).unwrap()["slot"].as_u64().unwrap() <= 2);
}

#[tokio::test]
async fn a_refuted_page_that_was_only_read_ahead_is_read_again() {
    let (client, gate) = misled_client(1);
    let url = serve(&client).await;
    // Its one page has all the log, and the application is given only what comes before the lie.
    let first = get(&url, "limit=1").await;
    assert_eq!((keys(&first), &first.1["next"]), (vec!["1"], &json!(2)));
    gate.send_replace(true);
    until_refuted(&client).await;
    assert_eq!(keys(&get(&url, "from=2&limit=1").await), ["2"]);
}

#[tokio::test]
async fn a_read_that_is_ended_at_a_limit_fails_if_its_last_page_is_refuted() {
    let (client, gate) = misled_client(1);
    let mut reader = client.entries(Select { topic: Some(TOPIC.into()), ..Select::default() });
    while reader.next().await.unwrap().unwrap().next.0 < 3 {}
    reader.pause();
    gate.send_replace(true);
    until_refuted(&client).await;
    assert!(matches!(reader.conclude().await, Err(Error::Misled(slot)) if slot.0 == 2));
}
