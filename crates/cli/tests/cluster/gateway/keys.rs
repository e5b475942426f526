//! One alphabet of keys holds in HTTP, gRPC and the command line. Python's tests use the same list.

use futures::stream;
use serde_json::Value;
use tidelog_gateway::api::{Outcome, Payment, State, SubmitRequest, TransactionRequest};

use super::harness::*;
use crate::harness::Cluster;

fn examples(kind: &str) -> Vec<String> {
    let mut all: Value = serde_json::from_str(include_str!("keys.json")).unwrap();
    serde_json::from_value(all[kind].take()).unwrap()
}

fn path_of(key: &str) -> String {
    key.bytes().fold("/v1/transactions/".into(), |path, byte| format!("{path}%{byte:02x}"))
}

/// A key that begins as a structured field does must travel inside one.
fn header_of(key: &str) -> String {
    let encoded = String::from_iter(key.bytes().map(|byte| format!("%{byte:02x}")));
    if key.starts_with('"') || key.starts_with("%\"") {
        format!("%\"{encoded}\"")
    } else {
        key.into()
    }
}

async fn pay_by_grpc(app: &App, key: &str) -> Outcome {
    let payments = vec![Payment { key: key.into(), data: "10".into(), ..Payment::default() }];
    let responses = app.grpc().submit(stream::iter([SubmitRequest { payments }])).await;
    responses.unwrap().into_inner().message().await.unwrap().unwrap().outcomes.remove(0)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_was_paid_in_one_way_is_known_in_all() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    let keys = examples("keys");
    for key in &keys {
        let paid = position(&app.pay(&header_of(key), "", "10").await);
        assert_eq!(position(&send(app.get(&path_of(key))).await.1), paid, "{key}");
        assert_eq!(pay_by_grpc(&app, key).await.slot, paid.slot.0, "{key}");
    }
    assert_eq!(counted(&cluster, 0).await.len(), keys.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn what_some_way_would_change_is_refused_in_all_and_never_called_unknown() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    for text in examples("not_keys") {
        assert_eq!(pay_by_grpc(&app, &text).await.state(), State::Invalid, "{text:?}");
        let asked = app.grpc().get_transaction(TransactionRequest { key: text.clone() }).await;
        assert_eq!(asked.unwrap_err().code(), tonic::Code::InvalidArgument, "{text:?}");
        assert_eq!(send(app.get(&path_of(&text))).await.0, 400, "{text:?}");
        if !text.contains('\0') {
            let refusal = cluster.refusal(&["submit", "10", "--key", &text]);
            assert!(refusal.contains("key must have"), "{refusal}");
        }
    }
    // The HTTP library takes these out of the path.
    for key in [".", ".."] {
        assert_eq!(send(app.get(&path_of(key))).await.0, 400, "{key}");
    }
    for request in [app.post("a\tb", "", "10"), app.post("k", "?topic=M%FCller", "10")] {
        assert_eq!(send(request).await.0, 400);
    }
    assert_eq!(send(app.get("/v1/log?topic=M%F6ller")).await.0, 400);
    assert!(counted(&cluster, 0).await.is_empty());
}
