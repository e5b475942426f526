//! The HTTP/JSON side of the port.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use reqwest::{Method, Response, StatusCode};
use serde_json::Value;
use tidelog_core::{Digest, MAX_TRANSACTION_BYTES, Receipt};

use crate::cluster::{Cluster, eventually, payments, save};

async fn send(cluster: &Cluster, method: Method, path: &str, body: &[u8]) -> Response {
    let url = format!("http://{}{path}", cluster.addresses[0]);
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    client.request(method, url).body(body.to_vec()).send().await.unwrap()
}

pub async fn get(cluster: &Cluster, path: &str) -> Response {
    send(cluster, Method::GET, path, &[]).await
}

pub async fn post(cluster: &Cluster, path: &str, body: &[u8]) -> Response {
    send(cluster, Method::POST, path, body).await
}

pub async fn json(response: Response) -> Value {
    serde_json::from_slice(&response.bytes().await.unwrap()).unwrap()
}

#[tokio::test]
async fn a_posted_transaction_comes_back_with_a_receipt_file() {
    let cluster = Cluster::start();
    let mut positions = Vec::new();
    for (query, kind) in
        [("", "pages"), ("?receipt=compact", "compact"), ("?receipt=pages", "pages")]
    {
        let path = format!("/v1/transactions{query}");
        let saved = json(send(&cluster, Method::POST, &path, b"pay alice").await).await;
        assert_eq!(saved["id"], Digest::of(b"pay alice").to_string());
        assert!(saved["receipt"]["proof"][kind].is_object());
        let receipt: Receipt = serde_json::from_str(&saved["receipt"].to_string()).unwrap();
        assert_eq!(receipt.verify(&*cluster.committee), Ok(()));
        assert_eq!((&saved["slot"], &saved["index"]), (&receipt.slot.0.into(), &0.into()));
        positions.push(receipt.position());
    }
    assert_eq!(positions, [positions[0]; 3]);

    let later = get(&cluster, &format!("/v1/receipts/{}/0", positions[0].slot)).await;
    let receipt: Receipt = serde_json::from_slice(&later.bytes().await.unwrap()).unwrap();
    assert_eq!(receipt.verify(&*cluster.committee), Ok(()));
}

#[tokio::test]
async fn following_next_pages_through_the_log_in_whole_batches() {
    let cluster = Cluster::start();
    for round in 0..4 {
        save(&cluster.pinned(1), &payments(5 * round..5 * round + 5)).await;
    }
    let (mut from, mut data) = (Value::from(0), Vec::new());
    loop {
        let page =
            json(get(&cluster, &format!("/v1/log?from={from}&limit=3&current=true")).await).await;
        let entries = page["entries"].as_array().unwrap();
        assert!([0, 5].contains(&entries.len()) && page["current"] == true, "{page}");
        data.extend(
            entries.iter().map(|entry| STANDARD.decode(entry["data"].as_str().unwrap()).unwrap()),
        );
        from = page["next"].clone();
        if from == page["retrieved"] {
            break;
        }
    }
    assert_eq!(data, payments(0..20));
    assert_eq!(json(get(&cluster, "/v1/log").await).await["current"], false);
}

#[tokio::test]
async fn every_mistake_gets_a_problem_document() {
    let cluster = Cluster::start();
    let oversized = vec![0; MAX_TRANSACTION_BYTES + 1];
    let mistakes: [(_, _, &[u8], _); 11] = [
        (Method::POST, "/v1/transactions", b"", 400),
        (Method::POST, "/v1/transactions", &oversized, 413),
        (Method::POST, "/v1/transactions?receipt=gilded", b"x", 400),
        (Method::GET, "/v1/transactions", b"", 405),
        (Method::GET, "/v1/log?from=-1", b"", 400),
        (Method::GET, "/v1/log?curent=true", b"", 400),
        (Method::POST, "/v1/transactions?reciept=compact", b"x", 400),
        (Method::GET, "/v1/status?current=true", b"", 400),
        (Method::GET, "/v1/receipts/0/0?receipt=compact", b"", 400),
        (Method::GET, "/v1/receipts/one/two", b"", 400),
        (Method::GET, "/v2/log", b"", 404),
    ];
    for (method, path, body, status) in mistakes {
        let response = send(&cluster, method, path, body).await;
        assert_eq!(response.status(), status, "{path}");
        assert_eq!(response.headers()["content-type"], "application/problem+json");
        assert_eq!(json(response).await["status"], status);
    }
}

#[tokio::test]
async fn a_validator_without_a_quorum_is_alive_but_not_ready() {
    let mut cluster = Cluster::start();
    assert_eq!(get(&cluster, "/readyz").await.status(), StatusCode::OK);
    cluster.stop(2);
    cluster.stop(3);
    let unready = async || Some(get(&cluster, "/readyz").await).filter(|it| it.status() == 503);
    assert_eq!(eventually(unready).await.headers()["retry-after"], "1");
    assert_eq!(get(&cluster, "/livez").await.status(), StatusCode::OK);
}

#[tokio::test]
async fn metrics_count_what_was_submitted() {
    let cluster = Cluster::start();
    save(&cluster.pinned(0), &payments(0..7)).await;
    save(&cluster.pinned(0), &payments(0..3)).await;
    let metrics = get(&cluster, "/metrics").await.text().await.unwrap();
    assert!(metrics.contains("tidelog_transactions_total{outcome=\"accepted\"} 7\n"), "{metrics}");
    assert!(metrics.contains("tidelog_transactions_total{outcome=\"recognised\"} 3\n"));
    assert!(metrics.lines().all(|line| line.starts_with('#') || line.starts_with("tidelog_")));
}

#[tokio::test]
async fn the_openapi_document_describes_routes_that_exist() {
    let cluster = Cluster::start();
    let document = json(get(&cluster, "/openapi.json").await).await;
    let paths = document["paths"].as_object().unwrap();
    assert!(paths.contains_key("/v1/transactions") && paths.contains_key("/v1/log"));
    for path in paths.keys() {
        assert_ne!(get(&cluster, path).await.status(), StatusCode::NOT_FOUND, "{path}");
    }
}
