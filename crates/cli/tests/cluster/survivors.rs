//! `docs/runbooks/more-than-f-lost.md`, step by step.

use std::fs;
use std::process::Command;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::Value;

use crate::harness::{Cluster, TIMEOUT, until};
use crate::manual::Page;
use crate::runbooks::says;
use crate::storage::{caught_up_log, config, cramped, load};

const RUNBOOK: Page = Page("runbooks/more-than-f-lost.md");
const PAYMENTS: [&str; 3] = ["pay alice 10", "pay bob 20", "pay carol 30"];
/// How a complete export ends, and nothing else does.
const COMPLETE: &str = "cannot tell how far the log goes";
const INCOMPLETE: &str = "has yet to download";

/// One run of the command of step 2: what it has printed, and its error.
fn try_export(cluster: &Cluster, node: usize) -> [String; 2] {
    let read = cluster.run(&["read", "--node", &node.to_string(), "--json"], b"");
    [read.stdout, read.stderr].map(|it| String::from_utf8(it).unwrap())
}

/// Step 2: "After any other error, repeat it."
fn export(cluster: &Cluster, node: usize) -> String {
    let (mut printed, mut ending) = Default::default();
    until("the export is complete", || {
        [printed, ending] = try_export(cluster, node);
        ending.contains(COMPLETE)
    });
    printed
}

#[test]
fn the_survivors_of_more_than_f_lost_disks_export_the_log() {
    let mut cluster = Cluster::running(4);
    for (nth, payment) in PAYMENTS.into_iter().enumerate() {
        cluster.ok(&["submit", payment, "--timeout", "120", "--receipt", &format!("{nth}.json")]);
    }
    let survivors = [0, 1];
    for node in survivors {
        assert_eq!(cluster.log(node).len(), PAYMENTS.len());
    }
    for node in [2, 3] {
        cluster.kill(node);
        fs::remove_dir_all(cluster.data(node)).unwrap();
    }

    // 1. Stop all validators, and copy every surviving data folder and archive.
    for node in survivors {
        assert!(cluster.terminate(node).success());
        let (data, copy) = (cluster.data(node), cluster.path(&format!("copy-{node}")));
        assert!(Command::new("cp").arg("-a").args([data, copy]).status().unwrap().success());
    }

    // 2. Start the survivors again, and export the log.
    survivors.into_iter().for_each(|node| cluster.start(node));
    for node in survivors {
        until("it serves", || cluster.status(node)["ordered"].as_u64() > Some(0));
        assert_eq!(cluster.status(node)["state"], "starting");
    }
    let node = survivors.into_iter().min_by_key(|node| cluster.status(*node)["ordered"].as_u64());
    let [export, ending] = try_export(&cluster, node.unwrap());
    assert!(ending.contains(COMPLETE), "{ending}");
    assert_eq!(export.lines().count(), PAYMENTS.len());

    // 5. Hold that against the clients' receipts.
    for (nth, line) in export.lines().enumerate() {
        let file = format!("{nth}.json");
        cluster.ok(&["verify", &file]);
        let receipt = fs::read_to_string(cluster.path(&file)).unwrap();
        let [entry, receipt] =
            [line, &receipt].map(|it| serde_json::from_str::<Value>(it).unwrap());
        assert_eq!((&entry["slot"], &entry["index"]), (&receipt["slot"], &receipt["index"]));
        assert_eq!(entry["data"], receipt["transaction"]);
    }
}

#[tokio::test]
async fn the_export_of_a_survivor_that_is_still_downloading_does_not_pass_for_complete() {
    // Validator 1 orders all and downloads nothing, as if its link were slow.
    let mut cluster = cramped();
    cluster.edit(&config(1), "\ndata = ", "\nvote_only = true\ndata = ");
    cluster.start_all();
    PAYMENTS.into_iter().for_each(|payment| _ = cluster.submit(0, payment));
    assert_eq!(cluster.log(0).len(), PAYMENTS.len());
    let ordered = cluster.status(0)["ordered"].as_u64().unwrap();
    until("it has ordered all", || cluster.status(1)["ordered"].as_u64() >= Some(ordered));
    (0..4).for_each(|node| cluster.kill(node));
    says(RUNBOOK, "Start the survivors again, all with `vote_only = false`.");
    cluster.edit(&config(1), "vote_only = true", "vote_only = false");

    // The other survivor is slow to start, so that there is nothing to download from. Until it
    // does, only step 3 can be followed.
    cluster.start(1);
    until("it serves", || cluster.status(1)["ordered"].as_u64() > Some(0));
    let (texts, ending) = until_a_503(&cluster, 0).await;
    assert!(texts.is_empty() && !ending.contains(COMPLETE), "{ending}");
    says(&ending, INCOMPLETE);
    says(RUNBOOK, &format!("a complete export ends with the error \"{COMPLETE}\""));
    says(RUNBOOK, &format!("says that it \"{INCOMPLETE}\""));

    cluster.start(0);
    assert_eq!(export(&cluster, 1).lines().count(), PAYMENTS.len());
}

/// Stops all validators, and starts only validator 1, which has taken no transaction itself.
fn leave_one(cluster: &mut Cluster) {
    (0..4).for_each(|node| cluster.kill(node));
    cluster.start(1);
    until("it serves", || cluster.status(1)["retrieved"].as_u64() > Some(0));
    until("its port is open", || !cluster.get(1, "/v1/log?limit=1").1.contains("is starting"));
}

/// Step 3 at validator 1: the texts that it has from `slot` on.
async fn on_its_own_word(cluster: &Cluster, slot: u64) -> Vec<String> {
    let (texts, ending) = until_a_503(cluster, slot).await;
    assert!(ending.contains(COMPLETE), "{ending}");
    texts
}

/// The same, with what the 503 says.
async fn until_a_503(cluster: &Cluster, mut slot: u64) -> (Vec<String>, String) {
    let http = reqwest::Client::builder().no_proxy().timeout(TIMEOUT).build().unwrap();
    let mut texts = Vec::new();
    loop {
        let url = format!("http://127.0.0.1:{}/v1/log?limit=1&from={slot}", cluster.client_port(1));
        let answer = http.get(url).send().await.unwrap();
        let (status, body) = (answer.status(), answer.text().await.unwrap());
        if status != 200 {
            assert!(status == 503, "{body}");
            return (texts, body);
        }
        let page: Value = serde_json::from_str(&body).unwrap();
        for entry in page["entries"].as_array().unwrap() {
            let data = STANDARD.decode(entry["data"].as_str().unwrap()).unwrap();
            texts.push(String::from_utf8(data).unwrap());
        }
        slot = page["next"].as_u64().unwrap();
    }
}

#[tokio::test]
async fn a_lone_survivor_gives_the_log_on_its_own_word() {
    let mut cluster = Cluster::running(4);
    PAYMENTS.into_iter().for_each(|payment| _ = cluster.submit(0, payment));
    assert_eq!(caught_up_log(&cluster, 1).len(), PAYMENTS.len());
    leave_one(&mut cluster);
    assert_eq!(on_its_own_word(&cluster, 0).await, PAYMENTS);
}

#[tokio::test]
async fn and_all_after_the_slots_that_it_has_thinned() {
    let mut cluster = cramped();
    cluster.start_all();
    load(&cluster, 20);
    let saved = PAYMENTS.map(|payment| cluster.submit(0, payment));
    caught_up_log(&cluster, 1);
    until("it has thinned", || !cluster.data(1).join("log/0000000000").exists());
    leave_one(&mut cluster);
    let slot = saved[0].split_once('.').unwrap().0.parse().unwrap();
    assert_eq!(on_its_own_word(&cluster, slot).await, PAYMENTS);
}

#[test]
fn survivors_that_only_vote_give_what_lies_behind_a_slot_that_they_cannot_rebuild() {
    let mut cluster = cramped();
    (0..4).for_each(|node| cluster.edit(&config(node), "\ndata = ", "\nvote_only = true\ndata = "));
    cluster.start_all();
    // Of the survivors 0 and 3, only one has a chunk of the first payment, and both have one of the second.
    cluster.kill(3);
    cluster.submit(1, PAYMENTS[0]);
    cluster.start(3);
    cluster.until_voting(3);
    cluster.kill(2);
    let saved = cluster.submit(3, PAYMENTS[1]);
    [0, 1, 3].into_iter().for_each(|node| cluster.kill(node));

    says(RUNBOOK, "start the survivors again with `vote_only = true`");
    [0, 3].into_iter().for_each(|node| cluster.start(node));
    let slot = saved.split_once('.').unwrap().0;
    let ask = |index| cluster.get(3, &format!("/v1/receipts/{slot}/{index}"));
    let mut answer = Default::default();
    until("it has rebuilt the batch", || {
        answer = ask(0);
        answer.0 == 200
    });
    let receipt: Value = serde_json::from_str(&answer.1).unwrap();
    assert_eq!(receipt["transaction"], STANDARD.encode(PAYMENTS[1]));
    fs::write(cluster.path("receipt.json"), answer.1).unwrap();
    cluster.ok(&["verify", "receipt.json"]);
    until("it says where the batch ends", || ask(1).1.contains("holds 1 transactions"));
}
