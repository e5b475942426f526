//! The HTTP routes, on a cluster where nothing goes wrong.

use futures::future::join_all;
use serde_json::json;
use tidelog_core::{CarryEvent, SignedBatch, ValidatorId};

use super::harness::*;
use crate::harness::Cluster;

/// The first answer to `request` that is not a 504, which only says that its key is still pending.
async fn outwait(request: reqwest::RequestBuilder) -> (u16, serde_json::Value) {
    let start = std::time::Instant::now();
    loop {
        match send(request.try_clone().unwrap()).await {
            (504, why) => assert!(start.elapsed() < crate::harness::TIMEOUT, "gave up: {why}"),
            answer => return answer,
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_has_one_answer_also_after_a_restart_and_other_bytes_are_refused() {
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &["--node", "2"]);
    assert_eq!(send(app.get("/v1/transactions/a%2Fb%20c")).await.0, 404);
    let answers = join_all((0..20).map(|_| app.pay("a/b c", "", "pay alice 10"))).await;
    let first = &answers[0];
    assert!(answers.iter().all(|answer| answer == first));
    assert_eq!(proven(&committee(&cluster), first).data(), "pay alice 10");
    cluster.piped(&["verify", "-"], first["receipt"].to_string().as_bytes());

    drop(gateway);
    let (gateway, app) = start(&cluster, &[]);
    assert_eq!(&app.pay("a/b c", "", "pay alice 10").await, first);
    assert_eq!(insist(app.post("a/b c", "", "pay alice 11")).await.0, 422);
    assert_eq!(insist(app.post("a/b c", "?topic=bob", "pay alice 10")).await.0, 422);
    let mut saved = first.clone();
    saved["state"] = json!("saved");
    assert_eq!(app.state("a%2Fb%20c").await, saved);
    assert_eq!(app.log(0, "").await, [(position(first), "pay alice 10".into())]);

    assert_eq!(send(app.get("/livez")).await, (200, json!("alive\n")));
    assert_eq!(insist(app.get("/readyz")).await, (200, json!("ready\n")));
    let metrics = send(app.get("/metrics")).await.1;
    let counted = "tidelog_gateway_payments_total{outcome=\"conflict\"} 2\n";
    assert!(metrics.as_str().unwrap().contains(counted), "{metrics}");
    assert!(gateway.terminate().success());
    assert_no_warning(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_may_name_fewer_topics_while_its_key_is_pending_and_once_it_is_saved() {
    let (mut cluster, _gateway, app) = start_alone(&[]).await;
    tokio::spawn(send(app.post("k", "?topic=alice&topic=bob", "10")));
    app.state("k").await;
    let other = tokio::spawn(outwait(app.post("k", "?topic=carol", "10")));
    app.until_counted("conflict", 1).await;
    let (early, ()) = tokio::join!(app.pay("k", "?topic=bob", "10"), async { cluster.start_all() });
    assert_eq!(other.await.unwrap().0, 422);
    assert_eq!(app.pay("k", "", "10").await, early);
    assert_eq!(proven(&committee(&cluster), &early).topics().count(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_without_a_key_reads_and_refuses_to_pay() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    let paid = position(&app.pay("k", "", "10").await);
    let (_reader, reader) = start_with(&cluster, 1, &[]);
    assert_eq!(insist(reader.get("/readyz")).await.0, 200);
    assert_eq!(reader.log(0, "").await, [(paid, "10".into())]);
    for request in [reader.post("k", "", "10"), reader.get("/v1/transactions/k")] {
        let (status, problem) = send(request).await;
        assert!(status == 403 && problem.to_string().contains("--payer-key"), "{problem}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_shows_each_payment_once_from_any_slot_and_by_topic() {
    let cluster = Cluster::running(4);
    let all_keys = ["--view-keys", ".tidelog/view.keys"];
    let (_gateway, app) = start(&cluster, &all_keys);
    let (_other_gateway, other_firm) =
        start_in(&cluster, "other", 1, &[OTHER_FIRM, all_keys].concat());
    let plain = direct(&cluster, 3).submit("plain".into()).await.unwrap().position;
    let mut expected = vec![(plain, "plain".to_owned())];
    for (app, key, query, data) in [
        (&app, "1", "?topic=alice", "10"),
        (&other_firm, "1", "?topic=alice", "10"),
        (&app, "2", "?topic=bob&topic=alice", "10"),
        (&app, "3", "?topic=bob", "5"),
        (&app, "4", "", "7"),
    ] {
        let answer = app.pay(key, query, data).await;
        expected.push((position(&answer), data.into()));
    }
    // Anybody who has seen a payment can have its batch ordered again.
    for (position, _) in &expected[1..] {
        let chains = direct(&cluster, 3).chains();
        let judged = chains.batch(ValidatorId(3), position.slot).await.unwrap();
        let (header, batch) = (judged.order.header.payer().unwrap(), judged.batch.unwrap());
        let mut carrier = chains.carry(ValidatorId(3)).unwrap();
        carrier.send(SignedBatch { header, bytes: batch.bytes().clone() });
        while !matches!(carrier.next().await.unwrap(), CarryEvent::Ordered(..)) {}
    }

    for query in ["&unsigned=true", "&unsigned=true&limit=1", "&unsigned=true&limit=2"] {
        assert_eq!(app.log(0, query).await, expected);
    }
    assert_eq!(other_firm.log(expected[3].0.slot.0, "").await, expected[3..]);
    assert_eq!(app.log(0, "&topic=alice&limit=1").await, expected[1..4]);
    assert_eq!(app.log(0, "&topic=bob").await, expected[3..5]);
    assert_eq!(app.log(0, "&topic=nobody").await, []);
    let page = insist(app.get("/v1/log?topic=bob&limit=1&current=true")).await.1;
    assert_eq!(page["entries"].as_array().unwrap().len(), 1);
    assert_eq!(page["entries"][0]["topics"], json!(["alice", "bob"]));
    let beyond = insist(app.get("/v1/log?from=1000000")).await.1;
    assert_eq!((&beyond["entries"], &beyond["next"]), (&json!([]), &json!(1_000_000)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_request_gets_a_problem_document_and_takes_no_key() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    assert_eq!(insist(app.get("/readyz")).await.0, 200);
    let no_key = app.http.post(format!("{}/v1/transactions", app.address)).body("x");
    let nine_topics = (0..9).fold("?".to_owned(), |query, it| format!("{query}&topic={it}"));
    for (request, expected) in [
        (no_key, 400),
        (app.post("", "", "x"), 400),
        (app.post(&"k".repeat(256), "", "x"), 400),
        (app.post("k", "", ""), 400),
        (app.post("k", "?topic=", "x"), 400),
        (app.post("k", "?topik=a", "x"), 400),
        (app.post("k", &nine_topics, "x"), 400),
        (app.post("k", "", vec![b'x'; 999_988]), 413),
        (app.post("k", "", vec![b'x'; 999_586]), 413),
        (app.post("k", "", vec![b'x'; 9_000_000]), 413),
        (app.get("/v1/log?curent=true"), 400),
        (app.get("/v1/log?from=-1"), 400),
        (app.get("/v1/log?topic="), 400),
        (app.get("/v1/transactions"), 400),
        (app.http.put(format!("{}/v1/transactions", app.address)), 405),
        (app.get("/v2/log"), 404),
        (app.get("/v1/log").header("Host", "evil.example"), 403),
    ] {
        let (status, problem) = send(request).await;
        assert_eq!((status, &problem["status"]), (expected, &json!(expected)), "{problem}");
    }
    let largest = "x".repeat(999_585);
    app.pay("k", "", &largest).await;
    assert!(app.log(0, "").await.into_iter().map(|(_, data)| data).eq([largest]));
}

#[tokio::test(flavor = "multi_thread")]
async fn with_no_validator_payments_stay_pending_up_to_a_limit_and_are_saved_later() {
    let flags = ["--pending-mb", "1"];
    let (mut cluster, gateway, app) = start_alone(&flags).await;
    let data = "x".repeat(600_000);
    for key in ["1", "2"] {
        tokio::spawn(send(app.post(key, "", data.clone())));
        assert_eq!(app.state(key).await, json!({"state": "pending"}));
    }
    assert_eq!(send(app.post("3", "", "x")).await.0, 429);

    drop(gateway);
    let (_gateway, app) = start(&cluster, &flags);
    assert_eq!(send(app.get("/readyz")).await.0, 503);
    assert_eq!(send(app.get("/v1/log?current=true")).await.0, 503);
    assert_eq!(app.state("2").await, json!({"state": "pending"}));
    let other = tokio::spawn(outwait(app.post("2", "", "x")));
    app.until_counted("conflict", 1).await;
    cluster.start_all();
    assert_eq!(other.await.unwrap().0, 422);
    // Nobody asks for the first again.
    app.pay("2", "", &data).await;
    app.pay("3", "", "x").await;
    while app.state("1").await["state"] == "pending" {}
    assert!(counted(&cluster, 1).await.keys().eq(["1", "2", "3"]));
}
