//! Receipts for payees, and receipts of the kind that was asked for.

use futures::TryStreamExt;
use serde_json::Value;
use tidelog_core::{Proof, Receipt};
use tidelog_gateway::api::{ReadRequest, ReceiptRequest, TransactionRequest};

use super::harness::*;
use crate::harness::Cluster;

/// Whether `receipt`, which `tidelog verify` must accept, is compact.
fn is_compact(cluster: &Cluster, receipt: &Value) -> bool {
    let said = cluster.piped(&["verify", "-"], receipt.to_string().as_bytes());
    assert!(said.contains("pay bob 10"), "{said}");
    matches!(
        serde_json::from_value::<Receipt>(receipt.clone()).unwrap().proof,
        Proof::Compact { .. }
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payee_gets_the_key_and_a_receipt_from_its_own_gateway_even_with_its_validator_dead() {
    let mut cluster = Cluster::running(4);
    let (_payers, payer) = start(&cluster, &[]);
    let (_payees, payee) = start_in(&cluster, "other", 1, &["--node", "2"]);
    payer.pay("invoice 17", "?topic=bob", "pay bob 10").await;
    let entry = insist(payee.get("/v1/log?topic=bob&current=true")).await.1["entries"][0].take();
    assert_eq!(entry["key"], "invoice 17");
    let read = ReadRequest { topic: "bob".into(), current: true, ..ReadRequest::default() };
    let pages = payee.grpc().read(read).await.unwrap().into_inner();
    assert_eq!(pages.map_ok(|it| it.entries).try_concat().await.unwrap()[0].key, "invoice 17");

    let at = position(&entry);
    assert_eq!(send(payee.get(&format!("/v1/receipts/{}/99", at.slot))).await.0, 404);
    assert_eq!(send(payee.get("/v1/receipts/one/0")).await.0, 400);
    cluster.kill(2);
    for (query, compact) in [("", false), ("?receipt=compact", true)] {
        let path = format!("/v1/receipts/{}/{}{query}", at.slot, at.index);
        let receipt = insist(payee.get(&path)).await.1;
        assert_eq!((position(&receipt), is_compact(&cluster, &receipt)), (at, compact));
        let asked = ReceiptRequest { slot: at.slot.0, index: at.index, compact };
        let json = payee.grpc().get_receipt(asked).await.unwrap().into_inner().json;
        assert_eq!(is_compact(&cluster, &serde_json::from_str(&json).unwrap()), compact);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payer_gets_the_kind_of_receipt_that_it_asks_for() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    for (query, compact) in [("?receipt=compact", true), ("?receipt=pages", false), ("", false)] {
        let asked = TransactionRequest { key: "1".into(), compact };
        let paid = app.pay("1", query, "pay bob 10").await;
        let known = app.state(&format!("1{query}")).await;
        let by_grpc = app.grpc().get_transaction(asked).await.unwrap().into_inner().receipt;
        for receipt in
            [&paid["receipt"], &known["receipt"], &serde_json::from_str(&by_grpc).unwrap()]
        {
            assert_eq!(
                (position(receipt), is_compact(&cluster, receipt)),
                (position(&paid), compact)
            );
        }
    }
    for query in ["receipt=small", "reciept=compact"] {
        assert_eq!(send(app.get(&format!("/v1/transactions/1?{query}"))).await.0, 400);
    }
}
