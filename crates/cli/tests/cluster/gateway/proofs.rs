//! Receipts, statements and verdicts from a firm's own gateway.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::Duration;

use futures::future::join_all;
use reqwest::RequestBuilder;
use serde_json::Value;
use tidelog_gateway::api::{ReceiptRequest, StatementRequest, VerifyRequest};

use super::harness::*;
use crate::harness::Cluster;

pub fn verify(app: &App, query: &str, proof: &str) -> RequestBuilder {
    app.http.post(format!("{}/v1/verify{query}", app.address)).body(proof.to_owned())
}

/// The period from the answer `first` to just after the answer `last`.
fn period(first: &Value, last: &Value) -> [String; 2] {
    let end = humantime::parse_rfc3339(last["time"].as_str().unwrap()).unwrap();
    let until = humantime::format_rfc3339_millis(end + Duration::from_millis(1));
    [first["time"].as_str().unwrap().into(), until.to_string()]
}

pub fn statement_path(topic: &str, first: &Value, last: &Value) -> String {
    let [since, until] = period(first, last);
    format!("/v1/statements?topic={topic}&since={since}&until={until}")
}

async fn text(request: RequestBuilder) -> String {
    match insist(request).await {
        (200, Value::String(lines)) => lines,
        (200, object) => format!("{object}\n"),
        refusal => panic!("{refusal:?}"),
    }
}

fn verdict_of_the_command(cluster: &Cluster, proof: &str) -> String {
    fs::write(cluster.path("proof"), proof).unwrap();
    cluster.ok(&["verify", "--json", "proof"])
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payees_gateway_gives_proofs_that_open_and_a_rivals_gives_them_sealed() {
    let cluster = Cluster::running(4);
    let (_payer, payer) = start(&cluster, &[]);
    let (_payee, payee) = start_with(&cluster, 1, &["--view-keys", ".tidelog/payer-1/view.keys"]);
    cluster.ok(&["view-key", "new", "rival", "--dir", "rival"]);
    let (_rival, rival) = start_with(&cluster, 2, &["--view-keys", "rival/view.keys", "--sealed"]);
    let first = payer.pay("first", "?to=payer-1", "10").await;
    // These make a statement of several parts.
    payer.pay("second", "?to=payer-1", &"2".repeat(900_000)).await;
    let last = payer.pay("third", "?to=payer-1", &"3".repeat(900_000)).await;
    let receipt_path = format!("/v1/receipts/{}/{}", first["slot"], first["index"]);

    for (path, lines) in [(receipt_path, 1), (statement_path("payer-1", &first, &last), 4)] {
        let proof = text(payee.get(&path)).await;
        let verdict = verdict_of_the_command(&cluster, &proof);
        assert!(verdict.contains(r#""key":"first""#) && verdict.lines().count() == lines);
        for app in [&payee, &rival] {
            assert!(text(verify(app, "", &proof)).await == verdict);
        }
        let cut = proof[..proof.trim_end().rfind('\n').unwrap_or(9)].to_owned();
        assert_eq!(send(verify(&payee, "", &cut)).await.0, if lines == 1 { 400 } else { 422 });

        let sealed = text(rival.get(&path)).await;
        assert!(proof.contains("\"disclosure") && !sealed.contains("\"disclosure"));
        assert_eq!(send(verify(&rival, "", &sealed)).await.0, 422);
        let seen = text(verify(&rival, "?sealed=true", &sealed)).await;
        assert!(seen.contains("\"sealed\"") && !seen.contains("first"), "{seen}");
    }

    let (mut grpc, [since, until]) = (payee.grpc(), period(&first, &last));
    let request = StatementRequest { topic: "payer-1".into(), since, until };
    let (mut parts, mut stated) = (grpc.get_statement(request).await.unwrap().into_inner(), vec![]);
    while let Some(part) = parts.message().await.unwrap() {
        stated.extend(part.text);
    }
    let request = ReceiptRequest { slot: position(&first).slot.0, index: 0 };
    let receipt = grpc.get_receipt(request).await.unwrap().into_inner().json;
    for proof in [receipt, String::from_utf8(stated).unwrap()] {
        let expected = verdict_of_the_command(&cluster, &proof);
        let verdict = grpc.verify(VerifyRequest { proof: proof.into(), sealed: false }).await;
        assert!(verdict.unwrap().into_inner().json_lines == expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_application_with_all_the_reads_that_it_may_have_holds_up_no_other() {
    let cluster = Cluster::running(4);
    let list = [application("greedy", &["read"]), application("other", &["pay", "read"])];
    fs::write(cluster.path("list.toml"), list.concat()).unwrap();
    let (_gateway, app) = start(&cluster, &["--applications", "list.toml"]);
    let polls =
        (0..64).map(|_| insist(app.get("/v1/log?topic=end&wait=60s").bearer_auth("greedy")));
    let polls = tokio::spawn(join_all(polls));
    while send(verify(&app, "", "").bearer_auth("greedy")).await.0 != 429 {
        assert!(!polls.is_finished());
    }

    let (_, paid) = insist(app.post("k", "", "10").bearer_auth("other")).await;
    let receipt = app.get(&format!("/v1/receipts/{}/0", paid["slot"])).bearer_auth("other");
    assert_eq!(send(verify(&app, "", &text(receipt).await).bearer_auth("other")).await.0, 200);
    assert_eq!(insist(app.post("end", "?topic=end", "10").bearer_auth("other")).await.0, 200);
    for (_, page) in polls.await.unwrap() {
        assert_eq!(page["entries"][0]["key"], "end");
    }
}

#[test]
fn a_huge_proof_that_is_no_statement_is_refused_after_its_first_bytes() {
    let cluster = Cluster::created(4);
    let (_gateway, app) = start_with(&cluster, 0, &[]);
    let mut socket = TcpStream::connect(app.address.trim_start_matches("http://")).unwrap();
    let head = "Host: localhost\r\nContent-Length: 1000000000";
    write!(socket, "POST /v1/verify HTTP/1.1\r\n{head}\r\n\r\n{}", "x".repeat(64)).unwrap();
    let status = BufReader::new(socket).lines().next().unwrap().unwrap();
    assert!(status.starts_with("HTTP/1.1 413"), "{status}");
}
