//! Each application has its own credential and rights, the audit log says who did what, and SIGHUP reloads.

use std::fs;

use futures::stream;
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, prlimit};
use serde_json::{Value, json};
use tidelog_core::Digest;
use tidelog_gateway::api::{
    Payment, ReadRequest, ReceiptRequest, State, SubmitRequest, TransactionRequest,
};
use tonic::Code;

use super::harness::*;
use crate::harness::{Cluster, Process, until};

const FLAGS: [&str; 4] = ["--applications", "applications.toml", "--audit-log", "audit.log"];
const PAYROLL: (&str, &str) = ("payroll", "rights = ['pay']\nkey_prefix = 'payroll/'");
const TREASURY: (&str, &str) = ("treasury", "rights = ['pay', 'read']");
const BOOKS: (&str, &str) = ("books", "rights = ['read']");

/// Writes `applications.toml`. Each one's token is its name.
pub fn list(cluster: &Cluster, applications: &[(&str, &str)]) {
    let entries = applications.iter().map(|(name, terms)| {
        let hash = Digest::of(name.as_bytes());
        format!("[[application]]\nname = '{name}'\ntoken_sha256 = '{hash}'\n{terms}\n")
    });
    fs::write(cluster.path("applications.toml"), String::from_iter(entries)).unwrap();
}

fn by<T>(name: &str, message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    request.metadata_mut().insert("authorization", format!("Bearer {name}").parse().unwrap());
    request
}

fn payments(keys: &[&str]) -> SubmitRequest {
    let payment = |key: &&str| Payment { key: (*key).into(), data: "10".into(), topics: vec![] };
    SubmitRequest { payments: keys.iter().map(payment).collect() }
}

/// The lines of an audit log, without their times, addresses and reasons.
fn audited(cluster: &Cluster, name: &str) -> Vec<Value> {
    let brief = |line: &str| {
        let mut line: serde_json::Map<_, _> = serde_json::from_str(line).ok()?;
        assert!(line.remove("time").unwrap().as_str().unwrap().ends_with('Z'));
        assert_eq!(line.remove("address").unwrap(), "127.0.0.1");
        assert_eq!(line.remove("reason").is_some(), line["action"] == "refused");
        Some(line.into())
    };
    fs::read_to_string(cluster.path(name)).unwrap().lines().filter_map(brief).collect()
}

fn reload(cluster: &Cluster, gateway: &Process, outcome: &str) {
    let times = || logged(cluster).matches(outcome).count();
    let before = times();
    gateway.signal(Signal::HUP);
    until("the reload is logged", || times() > before);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_application_does_only_what_it_may_and_the_log_says_who_did_what() {
    let cluster = Cluster::running(4);
    list(&cluster, &[PAYROLL, TREASURY, BOOKS]);
    let (_gateway, app) = start(&cluster, &FLAGS);
    let (status, paid) = insist(app.post("t1", "", "10").bearer_auth("treasury")).await;
    assert_eq!(status, 200);
    let (slot, index) = (&paid["slot"], &paid["index"]);
    let receipt = format!("/v1/receipts/{slot}/{index}");
    for (name, request, expected) in [
        ("payroll", app.post("t1", "", "10"), 403),
        ("payroll", app.get("/v1/transactions/t1"), 403),
        ("payroll", app.get("/v1/log"), 403),
        ("payroll", app.get(&receipt), 403),
        ("books", app.post("b1", "", "10"), 403),
        ("books", app.get("/v1/transactions/t1"), 403),
        ("books", app.get("/v1/log?from=1&topic=bob"), 200),
        ("books", app.get(&receipt), 200),
        ("treasury", app.post("t1", "", "11"), 422),
        ("treasury", app.get("/v1/transactions/t1"), 200),
        ("nobody", app.get("/v1/log"), 401),
        ("payroll", app.get("/metrics"), 200),
    ] {
        let (status, answer) = send(request.bearer_auth(name)).await;
        assert_eq!(status, expected, "{name}: {answer}");
    }
    let requests = stream::iter([payments(&["payroll/1", "t2", "payroll/2"])]);
    let mut responses = app.grpc().submit(by("payroll", requests)).await.unwrap().into_inner();
    let outcomes = responses.message().await.unwrap().unwrap().outcomes;
    assert!(outcomes.iter().map(|it| it.state()).eq([State::Saved, State::Invalid, State::Saved]));

    let expected = json!([
        {"application": "treasury", "action": "pay", "keys": ["t1"]},
        {"application": "payroll", "action": "refused", "keys": ["t1"]},
        {"application": "payroll", "action": "refused", "keys": ["t1"]},
        {"application": "payroll", "action": "refused"},
        {"application": "payroll", "action": "refused"},
        {"application": "books", "action": "refused"},
        {"application": "books", "action": "refused"},
        {"application": "books", "action": "read", "from": 1, "topic": "bob"},
        {"application": "books", "action": "receipt", "slot": slot, "index": index},
        {"application": "treasury", "action": "pay", "keys": ["t1"]},
        {"application": "treasury", "action": "refused", "keys": ["t1"]},
        {"application": "treasury", "action": "ask", "key": "t1"},
        {"application": null, "action": "refused"},
        {"application": "payroll", "action": "refused", "keys": ["t2"]},
        {"application": "payroll", "action": "pay", "keys": ["payroll/1", "payroll/2"]},
    ]);
    assert_eq!(json!(audited(&cluster, "audit.log")), expected);

    let (mut grpc, one) = (app.grpc(), || stream::iter([payments(&["b1"])]));
    let about_t1 = TransactionRequest { key: "t1".into(), compact: false };
    for denied in [
        grpc.pay(by("books", one())).await.map(drop),
        grpc.submit(by("books", one())).await.map(drop),
        grpc.get_transaction(by("payroll", about_t1)).await.map(drop),
        grpc.read(by("payroll", ReadRequest::default())).await.map(drop),
        grpc.get_receipt(by("payroll", ReceiptRequest::default())).await.map(drop),
    ] {
        assert_eq!(denied.unwrap_err().code(), Code::PermissionDenied);
    }
    assert!(copies(&cluster, 1).await.keys().eq(["payroll/1", "payroll/2", "t1"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reload_revokes_at_once_and_rotates_the_log_and_a_bad_file_changes_nothing() {
    let cluster = Cluster::running(4);
    list(&cluster, &[TREASURY, BOOKS]);
    let (gateway, app) = start(&cluster, &FLAGS);
    let follow = async |name| {
        let request = by(name, ReadRequest { follow: true, ..ReadRequest::default() });
        app.grpc().read(request).await.unwrap().into_inner()
    };
    let (mut staying, mut revoked) = (follow("treasury").await, follow("books").await);

    list(&cluster, &[TREASURY, PAYROLL]);
    fs::rename(cluster.path("audit.log"), cluster.path("audit.log.1")).unwrap();
    reload(&cluster, &gateway, "reloaded the applications and");
    assert_eq!(insist(app.post("payroll/1", "", "10").bearer_auth("payroll")).await.0, 200);
    while staying.message().await.unwrap().unwrap().entries.is_empty() {}
    while let Ok(page) = revoked.message().await {
        assert_eq!(page.unwrap().entries, []);
    }
    assert_eq!(audited(&cluster, "audit.log.1").len(), 2);
    assert_eq!(audited(&cluster, "audit.log")[0]["application"], "payroll");

    let good = fs::read_to_string(cluster.path("applications.toml")).unwrap();
    let says = async |sample: &str| {
        let metrics = send(app.get("/metrics").bearer_auth("payroll")).await.1;
        metrics.as_str().unwrap().contains(sample)
    };
    for (bad, reason) in [
        (String::new(), "it has no `[[application]]`"),
        (good.replace("'read'", "'write'"), "line 4: unknown variant `write`"),
        (format!("{good}token = 'hunter2'"), "unknown field `token`"),
        (good.repeat(2), "has the credential of an earlier one"),
        (good.replace("payroll/", "é"), "`key_prefix` that no key has"),
        (good.replace("token_sha256", "certificate_sha256"), "there is no TLS"),
    ] {
        fs::write(cluster.path("applications.toml"), bad).unwrap();
        reload(&cluster, &gateway, reason);
        assert!(says("tidelog_gateway_reload_refused 1\n").await);
        assert_eq!(send(app.get("/v1/log").bearer_auth("books")).await.0, 401);
    }
    assert!(!logged(&cluster).contains("hunter2"));
    fs::write(cluster.path("applications.toml"), good).unwrap();
    reload(&cluster, &gateway, "reloaded the applications and");
    assert!(says("tidelog_gateway_reload_refused 0\n").await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_is_renewed_by_a_reload_and_an_application_can_be_known_by_its_own() {
    let cluster = Cluster::created(4);
    let certify = |year| {
        let mut params = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
        params.not_after = rcgen::date_time_ymd(year, 1, 1);
        let key = rcgen::KeyPair::generate().unwrap();
        let certificate = params.self_signed(&key).unwrap();
        (certificate.pem() + &key.serialize_pem(), certificate, params.not_after.unix_timestamp())
    };
    let [own, old, new, expired] = [3000, 3000, 3001, 2020].map(certify);
    let hash = Digest::of(own.1.der());
    let entry =
        format!("[[application]]\nname = 'own'\ncertificate_sha256 = '{hash}'\nrights = []");
    fs::write(cluster.path("applications.toml"), entry).unwrap();
    fs::write(cluster.path("tls.pem"), &old.0).unwrap();
    let (gateway, app) = start(&cluster, &[FLAGS[0], FLAGS[1], "--listen-identity", "tls.pem"]);
    let metrics = async |trusted: &rcgen::Certificate, identity: &str| {
        let trusted = [reqwest::Certificate::from_der(trusted.der()).unwrap()];
        let http = reqwest::Client::builder().no_proxy().tls_certs_only(trusted);
        let http = http.identity(reqwest::Identity::from_pem(identity.as_bytes()).unwrap());
        send(http.build().unwrap().get(format!("{}/metrics", app.address))).await
    };
    let serves = async |(_, certificate, expiry): &(String, _, i64)| {
        let sample = format!("tidelog_gateway_certificate_expiry_timestamp_seconds {expiry}\n");
        metrics(certificate, &own.0).await.1.as_str().unwrap().contains(&sample)
    };
    assert!(serves(&old).await);
    assert_eq!(metrics(&old.1, &new.0).await.0, 401);

    fs::write(cluster.path("tls.pem"), &new.0).unwrap();
    reload(&cluster, &gateway, "reloaded the applications and");
    assert!(serves(&new).await && !serves(&old).await);
    for (bad, reason) in [(expired.0, "has expired"), (old.1.pem(), "no usable key")] {
        fs::write(cluster.path("tls.pem"), bad).unwrap();
        reload(&cluster, &gateway, reason);
        assert!(serves(&new).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_paid_without_its_line_and_strangers_cannot_fill_the_log() {
    let cluster = Cluster::running(4);
    list(&cluster, &[TREASURY]);
    // The outbox's files stay far below this size, so only the log reaches the limit.
    let full = 1 << 30;
    fs::File::create(cluster.path("audit.log")).unwrap().set_len(full).unwrap();
    let (gateway, app) = start(&cluster, &FLAGS);
    let (process, usual) = (Some(Pid::from_child(&gateway.0)), getrlimit(Resource::Fsize));
    prlimit(process, Resource::Fsize, Rlimit { current: Some(full), ..usual }).unwrap();
    let (status, problem) = send(app.post("1", "", "10").bearer_auth("treasury")).await;
    assert!(
        status == 503 && problem["detail"].as_str().unwrap().contains("audit log"),
        "{problem}"
    );

    fs::write(cluster.path("audit.log"), "").unwrap();
    assert_eq!(send(app.get("/v1/transactions/1").bearer_auth("treasury")).await.0, 404);
    assert!(logged(&cluster).contains("the audit log works again"));
    let start = std::time::Instant::now();
    for _ in 0..200 {
        assert_eq!(send(app.get("/v1/log")).await.0, 401);
    }
    let lines = audited(&cluster, "audit.log").len() as u64 - 1;
    assert!((1..=start.elapsed().as_secs() + 1).contains(&lines), "{lines} lines");
    let metrics = send(app.get("/metrics").bearer_auth("treasury")).await.1;
    for sample in ["stranger_requests_total 200\n", "audit_failures_total 1\n"] {
        assert!(metrics.as_str().unwrap().contains(sample), "{metrics}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn half_a_line_from_before_a_start_spoils_no_later_line() {
    let cluster = Cluster::running(4);
    list(&cluster, &[TREASURY]);
    fs::write(cluster.path("audit.log"), "{\"ti").unwrap();
    let (_gateway, app) = start(&cluster, &FLAGS);
    assert_eq!(send(app.post("1", "", "10").bearer_auth("treasury")).await.0, 200);
    let log = fs::read_to_string(cluster.path("audit.log")).unwrap();
    let line = log.strip_prefix("{\"ti\n").expect("the half line is ended");
    assert_eq!(serde_json::from_str::<Value>(line).unwrap()["keys"], json!(["1"]));
}
