//! What `--audit-log` records, and that nothing is paid without it.

use std::collections::BTreeMap;
use std::fs;
use std::time::Instant;

use futures::future::join_all;
use futures::{FutureExt, stream};
use rustix::process::Signal;
use serde_json::{Value, json};
use tidelog_core::Digest;
use tidelog_gateway::api::{Payment, SubmitRequest, SubmitResponse, TransactionRequest};
use tokio::task::{JoinSet, block_in_place};

use super::cancellations::delete;
use super::harness::*;
use super::not_after::NOT_AFTER;
use crate::harness::{Cluster, until};
use crate::small_disk::SmallDisk;

/// The lines of `file`, without the time and the address that each must have.
fn lines(cluster: &Cluster, file: &str) -> Vec<Value> {
    let parse = |line| {
        let Ok(Value::Object(mut fields)) = serde_json::from_str(line) else { panic!("{line}") };
        humantime::parse_rfc3339(fields.remove("time").unwrap().as_str().unwrap()).unwrap();
        assert!(fields["action"] == "audit" || fields.remove("address").unwrap() == "127.0.0.1");
        Value::Object(fields)
    };
    fs::read_to_string(cluster.path(file)).unwrap().lines().map(parse).collect()
}

fn call<T>(token: &str, message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    request.metadata_mut().insert("authorization", format!("Bearer {token}").parse().unwrap());
    request
}

async fn submit(app: &App, token: &str, keys: &[&str]) -> tonic::Result<SubmitResponse> {
    let payment =
        |key: &&str| Payment { key: (*key).into(), data: "SECRET".into(), ..Payment::default() };
    let request = SubmitRequest { payments: keys.iter().map(payment).collect() };
    let mut responses = app.grpc().submit(call(token, stream::iter([request]))).await?.into_inner();
    Ok(responses.message().await?.unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn each_payment_refusal_and_failed_login_has_a_line_and_no_line_has_data() {
    let cluster = Cluster::running(4);
    let list = [application("billing", &["pay", "monitor"]), application("viewer", &["read"])];
    fs::write(cluster.path("list.toml"), list.concat()).unwrap();
    let (_gateway, app) = start(&cluster, &["--applications=list.toml", "--audit-log=audit"]);
    let post = |key, data| app.post(key, "", data).bearer_auth("billing");
    let odd_key = "a\u{2028}\u{85}\"}{\\é";
    let (_, paid) = insist(post(odd_key, "SECRET")).await;
    insist(post(odd_key, "SECRET 2")).await;
    insist(post("late", "SECRET").header(NOT_AFTER, "2000-01-01T00:00:00Z")).await;
    insist(delete(&app, "/unwanted").bearer_auth("billing")).await;
    let unwanted = TransactionRequest { key: "unwanted".into() };
    app.grpc().cancel_transaction(call("billing", unwanted)).await.unwrap();
    let streamed = submit(&app, "billing", &["two\nlines", "streamed"]).await.unwrap().outcomes;
    send(app.post("k", "", "SECRET").bearer_auth("viewer")).await;
    send(app.post("k", "", "SECRET").bearer_auth("SECRET")).await;
    submit(&app, "SECRET", &["k"]).await.unwrap_err();

    let text = fs::read_to_string(cluster.path("audit")).unwrap();
    assert!(!text.contains("SECRET") && !text.contains(['\u{2028}', '\u{85}']), "{text}");
    let pay = |key: &str, data: &str, mut line: Value| {
        (line["application"], line["action"]) = ("billing".into(), "pay".into());
        (line["key"], line["hash"]) = (key.into(), json!(Digest::of(data.as_bytes())));
        line
    };
    let cancelled = json!({
        "application": "billing", "action": "cancel", "key": "unwanted", "outcome": "cancelled",
        "reason": "cancellation",
    });
    let refused = |application: Option<&str>, action, path, status| json!({"application": application, "action": action, "path": path, "outcome": "refused", "status": status});
    let expected = [
        pay(odd_key, "SECRET", json!({"outcome": "saved", "slot": paid["slot"], "index": 0})),
        pay(odd_key, "SECRET 2", json!({"outcome": "refused", "status": 422})),
        pay("late", "SECRET", json!({"outcome": "cancelled", "reason": "late"})),
        cancelled.clone(),
        cancelled,
        pay("two\nlines", "SECRET", json!({"outcome": "refused", "status": 400})),
        pay(
            "streamed",
            "SECRET",
            json!({"outcome": "saved", "slot": streamed[1].slot, "index": 0}),
        ),
        refused(Some("viewer"), "request", "/v1/transactions", 403),
        refused(None, "login", "/v1/transactions", 401),
        refused(None, "login", "/tidelog.gateway.v1.Gateway/Submit", 401),
    ];
    let all = lines(&cluster, "audit");
    let is_verdict = |it: &&Value| it["outcome"] != "received" && it["outcome"] != "unanswered";
    assert_eq!(Vec::from_iter(all.iter().filter(is_verdict).cloned()), expected);
    for key in [odd_key, "late", "unwanted", "streamed"] {
        assert_eq!(all.iter().find(|it| it["key"] == key).unwrap()["outcome"], "received");
    }
    let (_, metrics) = send(app.get("/metrics").bearer_auth("billing")).await;
    assert!(metrics.as_str().unwrap().contains("tidelog_gateway_failed_logins_total 2\n"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_rotated_while_payments_come_loses_no_line() {
    let cluster = Cluster::running(4);
    fs::write(cluster.path("audit"), "{\"torn").unwrap();
    let (_gateway, app) = start(&cluster, &["--audit-log=audit"]);
    app.pay("first", "", "10").await;
    let text = fs::read_to_string(cluster.path("audit")).unwrap();
    assert!(text.starts_with("{\"torn\n{"), "{text}");
    // This is logrotate's `copytruncate`.
    fs::write(cluster.path("audit"), "").unwrap();

    let pay = async |payer| {
        for round in 0..10 {
            app.pay(&format!("{payer}-{round}"), "", "10").await;
            if payer == 0 && round < 9 {
                fs::rename(cluster.path("audit"), cluster.path(&format!("audit.{round}"))).unwrap();
            }
        }
    };
    join_all((0..20).map(pay)).await;
    let files = (0..9).map(|round| format!("audit.{round}")).chain(["audit".into()]);
    let all = Vec::from_iter(files.flat_map(|file| lines(&cluster, &file)));
    for (key, position) in counted(&cluster, 0).await.into_iter().filter(|it| it.0 != "first") {
        let line = |outcome| all.iter().find(|it| it["key"] == key && it["outcome"] == outcome);
        assert!(line("received").is_some(), "{key}");
        assert_eq!(line("saved").map(super::harness::position), position, "{key}");
    }
    assert_eq!(all.iter().filter(|it| it["outcome"] == "saved").count(), 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn while_its_log_cannot_be_written_a_gateway_pays_nothing_and_then_it_goes_on_by_itself() {
    let cluster = Cluster::running(4);
    fs::create_dir(cluster.path("logs")).unwrap();
    let (_gateway, app) = start(&cluster, &["--audit-log=logs/audit"]);
    app.pay("before", "", "10").await;
    fs::rename(cluster.path("logs"), cluster.path("away")).unwrap();
    for request in [app.post("posted", "", "10"), delete(&app, "/deleted"), app.get("/readyz")] {
        let (status, problem) = send(request).await;
        assert!(status == 503 && problem["detail"].as_str().unwrap().contains("audit log"));
    }
    assert_eq!(submit(&app, "", &["streamed"]).await.unwrap_err().code(), tonic::Code::Unavailable);
    assert_eq!((app.metric("audit_log_failing").await, app.metric("can_pay").await), (1, 0));

    fs::rename(cluster.path("away"), cluster.path("logs")).unwrap();
    app.until_metric("audit_log_failing", 0).await;
    app.pay("after", "", "10").await;
    assert_eq!(Vec::from_iter(counted(&cluster, 0).await.into_keys()), ["after", "before"]);
    assert!(
        lines(&cluster, "logs/audit").contains(&json!({"action": "audit", "outcome": "resumed"}))
    );
}

/// The keys whose last line is `received`, once the file has such a line for `count` keys.
fn left_open(cluster: &Cluster, count: usize) -> Option<Vec<String>> {
    let text = fs::read_to_string(cluster.path("audit")).unwrap();
    let lines = text.lines().filter_map(|it| serde_json::from_str::<Value>(it).ok());
    let last = BTreeMap::from_iter(
        lines.filter_map(|it| Some((it["key"].as_str()?.to_owned(), it["outcome"] == "received"))),
    );
    (last.len() == count).then(|| last.into_iter().filter(|it| it.1).map(|it| it.0).collect())
}

/// Sends a key through each interface that pays or cancels, and waits until the log has them all.
async fn receive_in_every_way(cluster: &Cluster, app: &App) -> JoinSet<()> {
    let (mut requests, [streaming, cancelling]) = (JoinSet::new(), [(); 2].map(|()| app.clone()));
    requests.spawn(send(app.post("posted", "", "10")).map(drop));
    requests.spawn(send(delete(app, "/deleted")).map(drop));
    requests.spawn(async move { drop(submit(&streaming, "", &["streamed"]).await) });
    let cancelled = TransactionRequest { key: "cancelled".into() };
    requests.spawn(async move { drop(cancelling.grpc().cancel_transaction(cancelled).await) });
    block_in_place(|| until("four keys", || left_open(cluster, 4).is_some()));
    requests
}

#[tokio::test(flavor = "multi_thread")]
async fn what_the_log_has_received_is_carried_out_or_closed_though_its_application_hangs_up() {
    let cluster = Cluster::running(4);
    // A gateway that has yet to read its chain holds all requests between the log and the driver.
    (0..4).for_each(|node| pause(cluster.process_id(node)));
    let (_gateway, app) = start(&cluster, &["--audit-log=audit", "--node=0"]);
    receive_in_every_way(&cluster, &app).await.shutdown().await;
    (0..4).for_each(|node| cluster.signal(node, Signal::CONT));
    block_in_place(|| until("all outcomes", || left_open(&cluster, 4) == Some(Vec::new())));
    let counted = counted(&cluster, 0).await;
    for line in lines(&cluster, "audit").iter().filter(|it| it["outcome"] == "saved") {
        assert_eq!(counted[line["key"].as_str().unwrap()], Some(position(line)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stop_gives_all_that_the_log_has_received_its_last_line() {
    let (cluster, gateway, app) = start_alone(&["--audit-log=audit"]).await;
    let _requests = receive_in_every_way(&cluster, &app).await;
    assert!(block_in_place(|| gateway.terminate()).success());
    assert_eq!(left_open(&cluster, 4), Some(Vec::new()));
}

#[tokio::test(flavor = "multi_thread")]
async fn each_credentials_refusals_get_a_limited_number_of_lines() {
    let cluster = Cluster::running(4);
    let list = [("billing", "pay"), ("careless", "pay"), ("monitor", "monitor")];
    let list = list.map(|(name, right)| application(name, &[right]));
    fs::write(cluster.path("list.toml"), list.concat()).unwrap();
    let (_gateway, app) = start(&cluster, &["--applications=list.toml", "--audit-log=audit"]);
    let began = Instant::now();
    for _ in 0..7 {
        join_all((0..100).map(|_| send(app.get("/v1/log").bearer_auth("monitor")))).await;
    }
    submit(&app, "careless", &["two\nlines"; 5000]).await.unwrap();
    assert_eq!(send(app.get("/v1/log").bearer_auth("billing")).await.0, 403);
    let (all, most) =
        (lines(&cluster, "audit"), 600 * (1 + began.elapsed().as_secs() as usize / 50));
    let count = |name| all.iter().filter(|it| it["application"] == name).count();
    assert!(["monitor", "careless"].iter().all(|it| (600..=most).contains(&count(*it))));
    assert_eq!(count("billing"), 1);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs root and mount, for a small disk"]
async fn a_line_that_still_fits_does_not_end_the_alarm_of_a_list_that_does_not() {
    let cluster = Cluster::running(4);
    let disk = SmallDisk::at(&cluster.path("small"), 1);
    let (_gateway, app) = start(&cluster, &["--audit-log=small/audit"]);
    let keys = Vec::from_iter((0..10_000).map(|it| it.to_string()));
    let keys = Vec::from_iter(keys.iter().map(String::as_str));
    assert_eq!(submit(&app, "", &keys).await.unwrap_err().code(), tonic::Code::Unavailable);
    app.until_counted("refused", keys.len()).await;
    app.pay("small", "", "10").await;
    assert_eq!((app.metric("audit_log_failing").await, app.metric("can_pay").await), (1, 0));
    disk.grow(10);
    app.until_metric("audit_log_failing", 0).await;
    submit(&app, "", &keys).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs root and mount, for a small disk"]
async fn an_application_that_retries_without_end_does_not_stop_the_others() {
    let cluster = Cluster::running(4);
    let disk = SmallDisk::at(&cluster.path("small"), 8);
    let list = ["looping", "billing"].map(|name| application(name, &["pay", "monitor"]));
    fs::write(cluster.path("list.toml"), list.concat()).unwrap();
    let (_gateway, app) = start(&cluster, &["--applications=list.toml", "--audit-log=small/audit"]);
    let post = |name, key| app.post(key, "", "SECRET").bearer_auth(name);
    let is_alarmed = async || {
        let metrics = app.get("/metrics").bearer_auth("billing").send().await.unwrap();
        metrics.text().await.unwrap().contains("audit_log_rationed 1")
    };
    insist(post("looping", "again")).await;
    for count in [5000, 500, 50, 1] {
        while submit(&app, "looping", &vec!["again"; count]).await.is_ok() {}
    }
    assert_eq!(send(post("billing", "other")).await.0, 200);
    assert_eq!(send(app.get("/readyz")).await.0, 200);
    assert!(is_alarmed().await);

    disk.grow(100);
    assert_eq!(insist(post("looping", "again")).await.0, 200);
    assert!(!is_alarmed().await);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs root and mount, for a small disk"]
async fn the_refusals_of_a_rationed_application_leave_the_others_their_room() {
    let cluster = Cluster::running(4);
    let _disk = SmallDisk::at(&cluster.path("small"), 1);
    let list = ["looping", "billing"].map(|name| application(name, &["pay"]));
    fs::write(cluster.path("list.toml"), list.concat()).unwrap();
    let (_gateway, app) = start(&cluster, &["--applications=list.toml", "--audit-log=small/audit"]);
    let key = "k".repeat(100);
    let retry = || app.post(&key, "", "SECRET").bearer_auth("looping");
    insist(retry()).await;
    while submit(&app, "looping", &[key.as_str(); 10]).await.is_ok() {}
    for _ in 0..600 {
        send(retry()).await;
    }
    assert!(fs::metadata(cluster.path("small/audit")).unwrap().len() < 980_000);
    assert_eq!(insist(app.post("other", "", "SECRET").bearer_auth("billing")).await.0, 200);
}
