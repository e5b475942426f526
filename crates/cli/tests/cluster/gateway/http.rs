//! The HTTP routes, on a cluster where nothing goes wrong.

use futures::future::join_all;
use serde_json::json;

use super::harness::*;
use crate::harness::Cluster;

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
    assert_eq!(logged(&cluster), "");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_shows_each_payment_once_from_any_slot_and_by_topic() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    let (_other_gateway, other_firm) = start_in(&cluster, "other", 1, &["--node", "1"]);
    let plain = direct(&cluster, 3).submit("plain".into()).await.unwrap().position;
    let mut expected = vec![(plain, "plain".to_owned())];
    let mut envelopes = Vec::new();
    for (app, key, query, data) in [
        (&app, "1", "?topic=alice", "10"),
        (&other_firm, "1", "?topic=alice", "10"),
        (&app, "2", "?topic=bob&topic=alice", "10"),
        (&app, "3", "?topic=bob", "5"),
        (&app, "4", "", "7"),
    ] {
        let answer = app.pay(key, query, data).await;
        expected.push((position(&answer), data.into()));
        envelopes.push(proven(&committee(&cluster), &answer).bytes().clone());
    }
    // Anybody who has seen a payment can put it in the log again.
    for envelope in envelopes {
        direct(&cluster, 3).submit(envelope).await.unwrap();
    }

    for query in ["", "&limit=1", "&limit=2"] {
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
    let no_key = app.http.post(format!("{}/v1/transactions", app.address)).body("x");
    let eight_topics = (0..8).fold("?".to_owned(), |query, it| format!("{query}&topic={it}"));
    for (request, expected) in [
        (no_key, 400),
        (app.post("", "", "x"), 400),
        (app.post(&"k".repeat(256), "", "x"), 400),
        (app.post("k", "", ""), 400),
        (app.post("k", "?topic=", "x"), 400),
        (app.post("k", "?topik=a", "x"), 400),
        (app.post("k", &eight_topics, "x"), 400),
        (app.post("k", "", vec![b'x'; 999_969]), 413),
        (app.post("k", "", vec![b'x'; 9_000_000]), 413),
        (app.get("/v1/log?curent=true"), 400),
        (app.get("/v1/log?from=-1"), 400),
        (app.get("/v1/log?topic="), 400),
        (app.get("/v1/transactions"), 405),
        (app.get("/v2/log"), 404),
        (app.get("/v1/log").header("Host", "evil.example"), 403),
    ] {
        let (status, problem) = send(request).await;
        assert_eq!((status, &problem["status"]), (expected, &json!(expected)), "{problem}");
    }
    let largest = "x".repeat(999_968);
    app.pay("k", "", &largest).await;
    assert!(app.log(0, "").await.into_iter().map(|(_, data)| data).eq([largest]));
}

#[tokio::test(flavor = "multi_thread")]
async fn with_no_validator_payments_stay_pending_up_to_a_limit_and_are_saved_later() {
    let mut cluster = Cluster::created(4);
    let flags = ["--pending-mb", "1"];
    let (gateway, app) = start(&cluster, &flags);
    let data = "x".repeat(600_000);
    for key in ["1", "2"] {
        tokio::spawn(send(app.post(key, "", data.clone())));
        assert_eq!(app.state(key).await, json!({"state": "pending"}));
    }
    assert_eq!(send(app.post("3", "", "x")).await.0, 429);
    assert_eq!(send(app.post("1", "", "x")).await.0, 422);
    assert_eq!(send(app.get("/readyz")).await.0, 503);
    assert_eq!(send(app.get("/v1/log?current=true")).await.0, 503);

    drop(gateway);
    let (_gateway, app) = start(&cluster, &flags);
    assert_eq!(app.state("2").await, json!({"state": "pending"}));
    cluster.start_all();
    // Nobody asks for the first again.
    app.pay("2", "", &data).await;
    app.pay("3", "", "x").await;
    while app.state("1").await["state"] == "pending" {}
    assert!(copies(&cluster, 1).await.keys().eq(["1", "2", "3"]));
}
