//! Follows "A lost or damaged outbox" in docs/gateway.md, step by step.

use std::fs;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::Value;
use tidelog_core::{Slot, Validity};

use super::harness::*;
use crate::harness::Cluster;

const PAGE: &str = include_str!("../../../../../docs/gateway.md");
const PROVE_THE_HEAD: &str = "submit --file /proc/sys/kernel/random/uuid --json";
const LIFETIME: u16 = 200;

/// Runs a command, which the page must give in these words.
fn run(cluster: &Cluster, command: &str) -> Vec<Value> {
    assert!(PAGE.contains(&format!("`tidelog {command}`")), "the page lacks `{command}`");
    let printed = cluster.ok(&Vec::from_iter(command.split(' ')));
    serde_json::Deserializer::from_str(&printed).into_iter().map(Result::unwrap).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn after_the_loss_of_an_outbox_each_payment_in_doubt_is_made_exactly_once() {
    let cluster = Cluster::running(4);
    // Somebody has rehearsed the runbook before.
    run(&cluster, PROVE_THE_HEAD);
    // Another firm has the same key and data as one of those in doubt.
    let (_other_firm, other) = start_in(&cluster, "other", 1, &["--node", "1"]);
    other.pay("never-sent", "", "never-sent").await;
    let (old, app) = start(&cluster, &[]);
    let answered = app.pay("answered", "", "10").await;
    drop(old);

    let in_doubt = ["paid", "on-its-way", "never-sent"];
    let validity = Validity::after(direct(&cluster, 1).head().await.unwrap(), LIFETIME);
    let sent = killed_while_sending(&cluster, &in_doubt[..2], validity);
    direct(&cluster, 1).pay(&sent[0]).await.unwrap();
    // Its last start reaches no validator, and takes one more key.
    let file = fs::read_to_string(cluster.path(".tidelog/cluster.toml")).unwrap();
    fs::write(cluster.path("cut-off.toml"), file.replace("http://127.0.0.1", "http://127.0.0.2"))
        .unwrap();
    let (old, app) = start(&cluster, &["--cluster", "cut-off.toml"]);
    let unanswered = tokio::spawn(send(app.post("never-sent", "", "never-sent")));
    assert_eq!(app.state("never-sent").await["state"], "pending");
    unanswered.abort();

    // 1. The old gateway is disabled for good. If its machine starts it again, it finds no outbox.
    drop(old);
    fs::rename(cluster.path("outbox"), cluster.path("outbox.lost")).unwrap();
    assert!(PAGE.contains("**Disable the old gateway for good,**"));
    assert!(cluster.refusal(&["gateway", "--dir", "outbox"]).contains("holds no outbox"));
    // 3. A new gateway takes new payments.
    let (_new, app) = start_in(&cluster, "new", 0, &[]);
    // 4. and 5. A proven head, and a lifetime after it. What was on its way arrives meanwhile.
    let head = run(&cluster, PROVE_THE_HEAD)[0]["slot"].as_u64().unwrap();
    assert!(Slot(head) >= validity.first(), "slot {head} is an old one");
    direct(&cluster, 1).pay(&sent[1]).await.unwrap();
    pass(&cluster, Slot(head + u64::from(LIFETIME))).await;
    // 6. The whole log.
    let entries = run(&cluster, "read --current --json");
    // 2. Its own topic is the last one of a payment that it has answered.
    assert!(PAGE.contains("`tidelog read --from SLOT.INDEX --limit 1 --json`"));
    let from = format!("{}.{}", answered["slot"], answered["index"]);
    let printed = cluster.ok(&["read", "--from", &from, "--limit", "1", "--json"]);
    let known: Value = serde_json::from_str(&printed).unwrap();
    assert_eq!(position(&known), position(&answered));
    let topic = known["topics"].as_array().unwrap().last().unwrap();
    // 7. What the log lacks, with the key, the data and that topic, is paid anew.
    let is_paid = |key: &str| {
        entries.iter().any(|it| {
            let is_own = it["topics"].as_array().is_some_and(|all| all.contains(topic));
            is_own && it["key"] == key && it["data"] == STANDARD.encode(key)
        })
    };
    for key in in_doubt.into_iter().filter(|key| !is_paid(key)) {
        app.pay(key, "?topic=again", key).await;
    }

    assert_eq!(in_doubt.map(is_paid), [true, true, false]);
    assert_eq!(app.log(0, "&topic=again").await.len(), 1);
}
