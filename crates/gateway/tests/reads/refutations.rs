//! What applications are told when a late signer refutes what a gateway has read (rule X15).

use std::time::Duration;

use serde_json::{Value, json};
use tidelog_client::{Client, Error, Select};
use tidelog_gateway::api::{self, gateway_client::GatewayClient};
use tidelog_gateway::{Config, Gateway, Listen};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};

use crate::mirrors::misled_client;
use crate::signed_log::TOPIC;

/// The URL of a gateway that only reads.
async fn serve(client: &Client) -> String {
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
#[should_panic(expected = "known issue")]
async fn a_follower_that_took_later_pages_at_another_gateway_is_told_to_discard() {
    let (client, gate) = misled_client(1);
    let url = serve(&client).await;
    assert_eq!(keys(&get(&url, "from=0&limit=2").await), ["1", "false"]);
    gate.send_replace(true);
    until_refuted(&client).await;
    // Another gateway has given it slot 3.
    assert_eq!(get(&url, "from=4").await.0, 409, "known issue");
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
