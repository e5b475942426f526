//! An outbox that fills up: receipts give way to keys, and the gateway says so before it refuses.

use futures::{TryStreamExt, stream};
use tidelog_gateway::api::{Payment, SubmitRequest};

use super::harness::*;
use crate::harness::{Cluster, until};

const BUDGET: [&str; 2] = ["--disk-mb", "4"];

/// Pays under 1,000 keys. False if they were refused.
async fn pay_many(app: &App, name: usize) -> bool {
    let payment =
        |it| Payment { key: format!("{name}-{it}"), data: vec![7; 100].into(), topics: vec![] };
    let request = SubmitRequest { payments: (0..1000).map(payment).collect() };
    let answers = app.grpc().submit(stream::iter([request])).await.unwrap().into_inner();
    answers.try_collect::<Vec<_>>().await.is_ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_key_gets_its_receipt_from_the_log_and_a_full_outbox_says_so() {
    let mut cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &BUDGET);
    let first = app.pay("first", "?topic=alice", "10").await;
    let (mut groups, mut warnings) = (0, 0);
    while pay_many(&app, groups).await {
        groups += 1;
        let (status, said) = send(app.get("/readyz")).await;
        warnings += usize::from(status == 200 && said.as_str().unwrap().contains("soon be full"));
    }
    assert!(groups >= 30 && warnings > 0, "{groups} {warnings}");
    let (status, problem) = send(app.get("/readyz")).await;
    assert!(status == 503 && problem.to_string().contains("is full"), "{problem}");
    until("it is in the log", || logged(&cluster).contains("new payments are refused"));
    assert_eq!(send(app.post("new", "", "10")).await.0, 429);

    drop(gateway);
    let (_gateway, app) = start(&cluster, &BUDGET);
    let again = app.pay("first", "?topic=alice", "10").await;
    let committee = committee(&cluster);
    assert_eq!(position(&again), position(&first));
    assert_eq!(proven(&committee, &again), proven(&committee, &first));
    assert_eq!(send(app.post("first", "?topic=alice", "11")).await.0, 422);

    // Without validators there is no receipt, and that must not look as if it had not been paid.
    (0..4).for_each(|node| cluster.kill(node));
    assert_eq!(send(app.post("first", "?topic=alice", "10")).await.0, 503);
    assert_eq!(send(app.get("/v1/transactions/first")).await.0, 503);
}
