//! Where a read begins, whose payments it has, and how it waits for them.

use serde_json::Value;
use tidelog_gateway::api::{ReadRequest, Start};

use super::harness::*;
use crate::harness::Cluster;

fn keys(page: &Value) -> Vec<&str> {
    page["entries"].as_array().unwrap().iter().map(|it| it["key"].as_str().unwrap()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_poll_from_the_latest_slot_waits_for_the_next_payment_of_its_topic() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    app.pay("before", "?topic=t", "1").await;
    let (status, idle) = insist(app.get("/v1/log?from=latest&topic=t&wait=200ms")).await;
    assert_eq!((status, keys(&idle)), (200, vec![]));

    let path = format!("/v1/log?from={}&topic=t&wait=60s&current=true", idle["next"]);
    let poll = tokio::spawn(insist(app.get(&path)));
    for key in ["other-1", "other-2"] {
        app.pay(key, "?topic=other", "2").await;
    }
    assert!(!poll.is_finished());
    let paid = app.pay("after", "?topic=t", "3").await;
    let (_, page) = poll.await.unwrap();
    assert_eq!((keys(&page), &page["current"]), (vec!["after"], &Value::Bool(true)));
    assert!(page["next"].as_u64() > paid["slot"].as_u64());

    let (_, all) = insist(app.get("/v1/log?from=oldest&topic=t&current=true&wait=60s")).await;
    assert_eq!(keys(&all), ["before", "after"]);
    for wrong in ["wait=61s", "wait=5", "from=newest", "from=-1", "payer=nobody"] {
        assert_eq!(send(app.get(&format!("/v1/log?{wrong}"))).await.0, 400, "{wrong}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_by_payer_has_only_that_payers_payments_and_hides_none_from_other_reads() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    let (_other, other) = start_in(&cluster, "other", 1, &OTHER_FIRM);
    let first = app.pay("a", "?to=payer-1", "own 1").await;
    other.pay("b", "?to=payer-0", "theirs").await;
    app.pay("c", "?to=payer-1", "own 2").await;
    let data = async |from, query| {
        Vec::from_iter(app.log(from, query).await.into_iter().map(|(_, data)| data))
    };
    assert_eq!(data(0, "&payer=payer-0").await, ["own 1", "own 2"]);
    assert_eq!(data(0, "&payer=payer-1").await, ["theirs"]);

    // The gateway keeps this read, which has passed over the other payer's payment.
    let (_, page) = insist(app.get("/v1/log?payer=payer-0&limit=1&current=true")).await;
    assert_eq!(keys(&page), ["a"]);
    assert_eq!(data(position(&first).slot.0 + 1, "").await, ["theirs", "own 2"]);

    let read = async |start: Start| {
        let (start, payer) = (start.into(), "payer-1".into());
        let request = ReadRequest { start, payer, current: true, ..ReadRequest::default() };
        let (mut pages, mut keys) = (app.grpc().read(request).await.unwrap().into_inner(), vec![]);
        while let Some(page) = pages.message().await.unwrap() {
            keys.extend(page.entries.into_iter().map(|it| it.key));
        }
        keys
    };
    assert_eq!(read(Start::Oldest).await, ["b"]);
    assert_eq!(read(Start::Latest).await, [""; 0]);
}
