//! Each application's credential and rights, and reloading them and the certificate.

use std::fs;

use futures::stream;
use rustix::process::Signal;
use tidelog_core::Digest;
use tidelog_gateway::api::{ReadRequest, SubmitRequest, TransactionRequest};
use tonic::Code;

use super::harness::*;
use crate::harness::{Cluster, Process, TIMEOUT, until};

const LIST: [&str; 2] = ["--applications", "applications.toml"];

fn list(cluster: &Cluster, entries: &[String]) {
    fs::write(cluster.path(LIST[1]), entries.concat()).unwrap();
}

/// What the gateway logs about it.
fn reload(cluster: &Cluster, gateway: &Process) -> String {
    let before = logged(cluster).len();
    gateway.signal(Signal::HUP);
    let news = || logged(cluster).split_off(before);
    until("it reloads", || ["reloaded", "to reload"].iter().any(|it| news().contains(it)));
    news()
}

fn call<T>(token: &str, message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    request.metadata_mut().insert("authorization", format!("Bearer {token}").parse().unwrap());
    request
}

async fn scrape(app: &App, token: &str) -> (u16, String) {
    let (status, body) = send(app.get("/metrics").bearer_auth(token)).await;
    (status, body.to_string())
}

#[tokio::test(flavor = "multi_thread")]
async fn each_right_opens_only_its_own_routes_and_the_token_file_opens_all() {
    let cluster = Cluster::running(4);
    list(&cluster, &["pay", "read", "monitor"].map(|right| application(right, &[right])));
    fs::write(cluster.path("token"), "all\n").unwrap();
    let (_gateway, app) = start(&cluster, &[LIST, ["--listen-token-file", "token"]].concat());

    for token in ["all", "pay", "read", "monitor"] {
        let may = |right| token == right || token == "all";
        for (right, request) in [
            ("pay", app.post(token, "", "x".repeat(500_000))),
            ("pay", app.get("/v1/transactions/all")),
            ("read", app.get("/v1/log")),
            ("monitor", app.get("/metrics")),
        ] {
            let (status, body) = insist(request.bearer_auth(token)).await;
            assert_eq!(status, if may(right) { 200 } else { 403 }, "{token} wants to {right}");
            assert!(may(right) || body.to_string().contains(&format!("the right to {right};")));
        }
        let (mut grpc, key) = (app.grpc(), TransactionRequest { key: "all".into() });
        let nothing = || call(token, stream::empty::<SubmitRequest>());
        for (right, failure) in [
            ("pay", grpc.submit(nothing()).await.err()),
            ("pay", grpc.submit_in_order(nothing()).await.err()),
            ("pay", grpc.get_transaction(call(token, key)).await.err()),
            ("read", grpc.read(call(token, ReadRequest::default())).await.err()),
        ] {
            let expected = (!may(right)).then_some(Code::PermissionDenied);
            assert_eq!(failure.map(|it| it.code()), expected, "{token} wants to {right}");
        }
    }
    let (_, page) = insist(app.get("/v1/log?current=true").bearer_auth("all")).await;
    let keys = page["entries"].as_array().unwrap().iter().map(|entry| &entry["key"]);
    assert_eq!(Vec::from_iter(keys), ["all", "pay"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reload_ends_the_streams_of_those_who_lose_a_right_and_no_others() {
    let cluster = Cluster::running(4);
    list(&cluster, &["stays", "loses", "leaves"].map(|name| application(name, &["read"])));
    let (gateway, app) = start(&cluster, &LIST);
    let follow = async |token| {
        let request = call(token, ReadRequest { follow: true, ..ReadRequest::default() });
        app.grpc().read(request).await.unwrap().into_inner()
    };
    let streams = [follow("stays").await, follow("loses").await, follow("leaves").await];

    list(&cluster, &[application("stays", &["read", "pay"]), application("loses", &["monitor"])]);
    assert!(reload(&cluster, &gateway).contains("reloaded"));
    assert_eq!(insist(app.post("after", "", "10").bearer_auth("stays")).await.0, 200);
    for (mut pages, goes_on) in streams.into_iter().zip([true, false, false]) {
        let sees_payment = async {
            while let Ok(Some(page)) = pages.message().await {
                if !page.entries.is_empty() {
                    return true;
                }
            }
            false
        };
        assert_eq!(tokio::time::timeout(TIMEOUT, sees_payment).await, Ok(goes_on));
    }
    for (token, status) in [("stays", 200), ("loses", 403), ("leaves", 401)] {
        assert_eq!(insist(app.get("/v1/log").bearer_auth(token)).await.0, status);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bad_list_is_refused_with_its_cause_and_a_reload_keeps_the_old_one() {
    let (cluster, new) = (Cluster::created(4), application("new", &["monitor"]));
    list(&cluster, &[application("old", &["monitor"])]);
    let (gateway, app) = start_with(&cluster, 0, &LIST);
    for (text, cause) in [
        (new.repeat(2), "credential of an earlier one"),
        (new.clone() + &application("", &["pay"]), "empty credential"),
        (new.clone() + "requests = 0", "may have 0"),
        (new.replace("monitor", "submit"), "expected one of `pay`, `read`, `monitor`"),
        (new.replace("token_sha256", "token"), "unknown field `token`"),
        (new.replace("token_sha256", "# token_sha256"), "exactly one way"),
        (new.replace("token_", "certificate_"), "has no TLS"),
    ] {
        list(&cluster, &[text]);
        let at_start = cluster.refusal(&["gateway", "--listen", "127.0.0.1:0", LIST[0], LIST[1]]);
        for said in [at_start, reload(&cluster, &gateway)] {
            assert!([LIST[1], cause, "remedy"].iter().all(|it| said.contains(it)), "{said}");
        }
        assert!(scrape(&app, "old").await.1.contains("reload_refused 1\\n"));
        assert_eq!(scrape(&app, "new").await.0, 401);
    }

    // As PowerShell writes it.
    let hash = Digest::of(b"new").to_string();
    let text = format!("\u{feff}{new}").replace('\n', "\r\n").replace(&hash, &hash.to_uppercase());
    let bytes = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    fs::write(cluster.path(LIST[1]), bytes).unwrap();
    reload(&cluster, &gateway);
    let app = App::at(app.address);
    assert!(scrape(&app, "new").await.1.contains("reload_refused 0\\n"));
    assert_eq!(scrape(&app, "old").await.0, 401);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reload_changes_both_sides_certificates_and_the_token_together_or_not_at_all() {
    let cluster = Cluster::created(4);
    let [old, new, own] =
        [(); 3].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap());
    let pem =
        |it: &rcgen::CertifiedKey<rcgen::KeyPair>| it.cert.pem() + &it.signing_key.serialize_pem();
    let write = |name, text: &str| fs::write(cluster.path(name), text).unwrap();
    write("tls.pem", &pem(&old));
    write("token", "old");
    list(&cluster, &[application("other", &[])]);
    let flags = [LIST, ["--listen-identity", "tls.pem"], ["--listen-token-file", "token"]];
    let (gateway, app) = start_with(&cluster, 0, flags.as_flattened());
    let status = async |trusted: &rcgen::Certificate, token: Option<&str>| {
        let trusted = [reqwest::Certificate::from_der(trusted.der()).unwrap()];
        let mut http = reqwest::Client::builder().no_proxy().tls_certs_only(trusted);
        if token.is_none() {
            http = http.identity(reqwest::Identity::from_pem(pem(&own).as_bytes()).unwrap());
        }
        scrape(&App { http: http.build().unwrap(), ..app.clone() }, token.unwrap_or("none")).await.0
    };
    let statuses = async |trusted| {
        futures::future::join_all([Some("old"), Some("new"), None].map(|it| status(trusted, it)))
            .await
    };

    let hash = Digest::of(own.cert.der());
    let entry = format!("name = 'own'\ncertificate_sha256 = '{hash}'\nrights = ['monitor']");
    write(LIST[1], &format!("[[application]]\n{entry}"));
    write("token", "new");
    write("tls.pem", &(new.cert.pem() + &old.signing_key.serialize_pem()));
    assert!(reload(&cluster, &gateway).contains("certificate or key is unusable"));
    assert_eq!(statuses(&old.cert).await, [200, 401, 401]);

    write("tls.pem", &pem(&new));
    assert!(reload(&cluster, &gateway).contains("reloaded"));
    assert_eq!(statuses(&new.cert).await, [401, 200, 200]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_application_can_be_revoked_and_a_restart_admits_nobody_either() {
    let cluster = Cluster::created(4);
    list(&cluster, &[application("last", &["monitor"])]);
    let (gateway, app) = start_with(&cluster, 0, &LIST);
    assert_eq!(scrape(&app, "last").await.0, 200);
    list(&cluster, &[]);
    reload(&cluster, &gateway);
    assert_eq!(scrape(&App::at(app.address), "last").await.0, 401);
    drop(gateway);
    let (_gateway, app) = start_with(&cluster, 0, &LIST);
    assert_eq!(scrape(&app, "last").await.0, 401);
}
