//! A gateway calls no payment foreign and no payer unknown by what it happens to have.

use std::fs;

use serde_json::{Value, json};

use crate::gateway::harness::{App, insist, send, start, start_with};
use crate::harness::Cluster;

/// The keys of a page's entries, how many are unreadable, and the next slot.
async fn page(app: &App, query: &str) -> (Value, Value) {
    let (status, page) = insist(app.get(&format!("/v1/log?{query}"))).await;
    assert_eq!(status, 200, "{page}");
    let keys = Vec::from_iter(page["entries"].as_array().unwrap().iter().map(|it| &it["key"]));
    (json!([keys, page["unreadable"].as_array().unwrap().len()]), page)
}

#[tokio::test(flavor = "multi_thread")]
async fn view_keys_that_come_later_open_what_was_read_ahead_and_what_is_read_anew() {
    let mut cluster = Cluster::empty(4);
    let port = cluster.client_port(0).to_string();
    cluster.ok(&["dev", "--no-run", "--payers=4", "--base-port", &port]);
    fs::remove_file(cluster.path(".tidelog/view.keys")).unwrap();
    cluster.start_all();
    let ((_payer, payer), (_reader, reader)) = (start(&cluster, &[]), start_with(&cluster, 1, &[]));
    for (key, to) in [("a", 3), ("b", 1), ("c", 2)] {
        payer.pay(key, &format!("?to=payer-{to}"), "10").await;
    }
    let install = |payers: &[u8]| {
        let file = |it| cluster.path(&format!(".tidelog/payer-{it}/view.keys"));
        let text = String::from_iter(payers.iter().map(|it| fs::read_to_string(file(it)).unwrap()));
        fs::copy(file(&1), cluster.path(".tidelog/view.keys")).unwrap();
        fs::write(cluster.path(".tidelog/view.keys"), text).unwrap();
    };

    assert_eq!(page(&reader, "current=true").await.0, json!([[], 3]));
    let (_, first) = page(&reader, "limit=1").await;
    assert_eq!(first["no_view_keys"], true);
    install(&[1]);
    let (seen, second) = page(&reader, &format!("limit=1&from={}", first["next"])).await;
    assert_eq!(seen, json!([["b"], 0]));
    // A supervisor gets a further firm's keys, long after the last handover.
    install(&[1, 2]);
    assert_eq!(page(&reader, &format!("from={}", second["next"])).await.0, json!([["c"], 0]));
    install(&[1, 2, 3]);
    assert_eq!(page(&reader, "current=true").await.0, json!([["a", "b", "c"], 0]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_with_an_old_charter_calls_a_payer_unknown_only_after_it_has_proven_that() {
    let mut cluster = Cluster::running(4);
    fs::copy(cluster.path(".tidelog/cluster.toml"), cluster.path("old.toml")).unwrap();
    cluster.ok(&["found", "payer", "newco", "--dir", "newco"]);
    cluster.change_charter(&["--add-payer", "exchange/newco.payer"]);
    (0..4).for_each(|node| cluster.kill(node));
    drop(fs::remove_dir_all(cluster.path("state")));
    let (_gateway, app) = start_with(&cluster, 1, &["--cluster", "old.toml"]);
    assert_eq!(send(app.get("/v1/log?payer=newco")).await.0, 503);
    cluster.start_all();
    assert_eq!(insist(app.get("/v1/log?payer=newco")).await.0, 200);
    assert_eq!(insist(app.get("/v1/log?payer=nobody")).await.0, 400);
}
