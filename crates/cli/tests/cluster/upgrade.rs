//! Clusters, outboxes, receipts and state files that earlier releases really wrote open whole.

mod cut_over;
mod earlier_keys;
mod sleeping_leaver;
mod unsigned_payments;

use std::fs;
use std::process::Command;
use std::sync::Arc;

use serde_json::{Map, Value};
use tidelog_core::{Payment, Slot, Validity};
use tidelog_store::{FolderDisk, RecordLog};

use crate::gateway::harness::{App, insist, position, send, start_in};
use crate::harness::{Cluster, Process};

const RELEASES: [&str; 2] = ["77a5a8b", "190bdfcc"];
const OUTBOX: &str = ".tidelog/dev-gateway";

fn unpack(cluster: &Cluster, archive: &str) {
    let archive = format!("{}/tests/releases/{archive}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let mut tar = Command::new("tar");
    tar.args(["--no-same-owner", "-xzf", &archive, "-C"]).arg(cluster.path(""));
    assert!(tar.status().unwrap().success());
}

/// The files of `release`, once `dev` has given them payers and cut them over.
pub fn unpacked(release: &str) -> Cluster {
    let cluster = as_stored(release);
    cluster.ok(&["dev", "--no-run"]);
    cluster
}

/// The files of `release` as it has left them, but on this test's ports.
pub fn as_stored(release: &str) -> Cluster {
    let mut cluster = Cluster::empty(4);
    unpack(&cluster, release);
    let file = tidelog_core::Cluster::load(&cluster.path(".tidelog/cluster.toml")).unwrap();
    cluster.make_room_for(file.mirrors.iter().count());
    // The new ports may overlap the old, so they are written with a mark that goes at the end.
    let mut names = vec![".tidelog/cluster.toml".to_owned()];
    let mirrors = file.mirrors.iter().map(|it| &it.node.addresses);
    for (node, addresses) in file.addresses.iter().chain(mirrors).enumerate() {
        names.push(cluster.config(node));
        let client = addresses.client.trim_start_matches("http://");
        for (old, port) in
            [(client, cluster.client_port(node)), (&addresses.peer, cluster.peer_port(node))]
        {
            for name in [&names[0], &names[node + 1]] {
                cluster.edit(name, old, &format!("HOST:{port}"));
            }
        }
    }
    names.iter().for_each(|name| cluster.edit(name, "HOST:", "127.0.0.1:"));
    cluster
}

fn upgraded(release: &str) -> Cluster {
    let mut cluster = unpacked(release);
    cluster.start_all();
    cluster
}

fn gateway(cluster: &Cluster) -> (Process, App) {
    start_in(cluster, OUTBOX, 0, &[])
}

fn earlier_answers(cluster: &Cluster) -> Map<String, Value> {
    serde_json::from_slice(&fs::read(cluster.path("answers.json")).unwrap()).unwrap()
}

async fn pay(app: &App, key: &str) -> Value {
    app.pay(key, "?topic=bob", &format!("pay {key}")).await
}

/// The keys of all payments that count, sorted, each with its payer if it has one.
fn counted(cluster: &Cluster) -> Vec<String> {
    let read = cluster.ok(&["read", "--current", "--json", "--unsigned", "--topic", "bob"]);
    let entries = read.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let name = |it: Value| {
        format!("{} {}", it["key"].as_str().unwrap(), it["payer"].as_str().unwrap_or("-"))
    };
    let mut names = Vec::from_iter(entries.map(name));
    names.sort();
    names
}

/// What [`counted`] must give once the pending keys have been retried.
fn each_once(cluster: &Cluster) -> Vec<String> {
    let settled = earlier_answers(cluster).into_iter().map(|(key, _)| format!("{key} -"));
    let pending = ["in-the-log -", "lost payer-0", "never-sent payer-0"].map(String::from);
    let mut names = Vec::from_iter(settled.chain(pending));
    names.sort();
    names
}

fn verify(cluster: &Cluster, answer: &Value) -> String {
    fs::write(cluster.path("receipt.json"), answer["receipt"].to_string()).unwrap();
    cluster.ok(&["verify", "receipt.json"])
}

#[tokio::test]
async fn every_key_of_an_earlier_outbox_is_answered_as_before_and_counts_once() {
    for release in RELEASES {
        let cluster = upgraded(release);
        let mut pending = Vec::new();
        for _start in 0..2 {
            let (_gateway, app) = assured_gateway(&cluster);
            for (key, answer) in earlier_answers(&cluster) {
                assert_eq!(pay(&app, &key).await, answer, "{release}");
                assert!(verify(&cluster, &answer).contains(&format!("pay {key}")));
            }
            for key in ["in-the-log", "lost", "never-sent"] {
                let answer = pay(&app, key).await;
                assert!(verify(&cluster, &answer).contains(&format!("pay {key}")));
                assert_eq!(position(&app.state(key).await), position(&answer));
                pending.push(position(&answer));
            }
            for key in ["settled", "in-the-log", "lost"] {
                assert_eq!(insist(app.post(key, "?topic=bob", "other data")).await.0, 422);
            }
            // An application that has since dropped the quotes still means that payment.
            let bare = app.pay("quoted", "?topic=bob", "pay \"quoted\"").await;
            assert_eq!(bare, earlier_answers(&cluster)["\"quoted\""]);
            assert_eq!(counted(&cluster), each_once(&cluster), "{release}");
        }
        assert_eq!(pending[..3], pending[3..]);
        assert!(cluster.ok(&["verify", "plain-receipt.json"]).contains("plain bytes"));
        assert!(cluster.log(3).iter().any(|entry| entry.ends_with(" plain bytes")));
    }
}

/// Even a true outbox may be a backup whose original has cancelled them.
#[tokio::test]
async fn the_pending_payments_of_an_earlier_outbox_wait_for_the_operators_word_and_a_retry() {
    for release in RELEASES {
        let cluster = upgraded(release);
        let (killed, app) = gateway(&cluster);
        for (key, answer) in earlier_answers(&cluster) {
            assert_eq!(pay(&app, &key).await, answer, "{release}");
        }
        earlier_keys::assert_lacks(&app, "lost").await;
        drop(killed);
        assert!(counted(&cluster).iter().all(|it| it.ends_with(" -")));
        assert_retries_count_once(&cluster).await;
        let refusal = cluster.refusal(&["read", "--current", "--topic", "bob"]);
        assert!(refusal.contains("--unsigned"), "{refusal}");
    }
}

#[tokio::test]
async fn an_import_that_began_with_no_validator_answers_settled_keys_and_ends_after_a_kill() {
    let mut cluster = unpacked("190bdfcc");
    let (killed, app) = gateway(&cluster);
    assert_eq!(pay(&app, "settled").await, earlier_answers(&cluster)["settled"]);
    assert_eq!(app.state("in-the-log").await["state"], "pending");
    drop(killed);

    cluster.start_all();
    let (_gateway, app) = assured_gateway(&cluster);
    for key in ["in-the-log", "lost", "never-sent"] {
        pay(&app, key).await;
    }
    assert_eq!(counted(&cluster), each_once(&cluster));
}

/// Puts empty logs in the place of some of the outbox's. They hold its lock.
fn emptied<const N: usize>(cluster: &Cluster, logs: [&'static str; N]) -> [RecordLog; N] {
    logs.iter().for_each(|log| fs::remove_dir_all(cluster.path(OUTBOX).join(log)).unwrap());
    let disk = Arc::new(FolderDisk::open(cluster.path(OUTBOX)).unwrap());
    logs.map(|log| RecordLog::open(disk.clone(), log, u64::MAX).unwrap())
}

/// A gateway that pays new keys although its outbox lacks some.
fn assured_gateway(cluster: &Cluster) -> (Process, App) {
    start_in(cluster, OUTBOX, 0, &["--forget-earlier-keys"])
}

async fn assert_settled_keys_are_found((_, app): &(Process, App), cluster: &Cluster) {
    for (key, answer) in earlier_answers(cluster) {
        assert_eq!(position(&pay(app, &key).await), position(&answer));
    }
}

/// What the log has needs no word of the operator's.
async fn assert_paid_keys_count_once(cluster: &Cluster) {
    let gateway = gateway(cluster);
    assert_settled_keys_are_found(&gateway, cluster).await;
    pay(&gateway.1, "in-the-log").await;
    let (counted, mut expected) = (counted(cluster), each_once(cluster));
    expected.retain(|it| it.ends_with(" -") || counted.contains(it));
    assert_eq!(counted, expected);
}

async fn assert_retries_count_once(cluster: &Cluster) {
    assert_paid_keys_count_once(cluster).await;
    let gateway = assured_gateway(cluster);
    assert_settled_keys_are_found(&gateway, cluster).await;
    let (_gateway, app) = gateway;
    for key in ["in-the-log", "lost", "never-sent"] {
        pay(&app, key).await;
    }
    assert_eq!(counted(cluster), each_once(cluster));
}

#[tokio::test]
async fn the_keys_that_an_earlier_outbox_has_lost_are_taken_from_the_log() {
    let cluster = upgraded("190bdfcc");
    emptied(&cluster, ["settled"]);
    assert_retries_count_once(&cluster).await;
}

#[tokio::test]
async fn a_backup_of_an_earlier_outbox_pays_no_key_again_and_none_unasked() {
    let cluster = upgraded("190bdfcc");
    let [_, mut pending] = emptied(&cluster, ["settled", "pending"]);
    // All that it holds is one draft, of which its original may have said since that it never counts.
    let draft = Payment::new(Validity::after(Slot(0), 1), b"expired", ["bob"], b"10").unwrap();
    let kind_of_drafts = 0_u32;
    pending.push(&(kind_of_drafts, vec![draft.bytes()])).unwrap();
    pending.sync().unwrap();
    drop(pending);
    assert_retries_count_once(&cluster).await;
}

#[tokio::test]
async fn a_backup_of_an_outbox_without_seals_pays_no_key_again() {
    let cluster = upgraded("77a5a8b");
    emptied(&cluster, ["settled", "pending"]);
    let (killed, app) = gateway(&cluster);
    earlier_keys::assert_lacks(&app, "never").await;
    drop(killed);
    assert_paid_keys_count_once(&cluster).await;
    let (killed, app) = assured_gateway(&cluster);
    assert_eq!(insist(app.get("/readyz")).await.0, 200);
    drop(killed);
    for _start in 0..2 {
        assert_retries_count_once(&cluster).await;
    }
}

/// To an outbox that does not know them, its original's payments are just what a stranger could have planted.
#[tokio::test]
async fn a_payment_in_the_name_of_an_outbox_without_seals_answers_for_nothing_else() {
    let cluster = upgraded("77a5a8b");
    emptied(&cluster, ["settled", "pending"]);
    let (_gateway, app) = assured_gateway(&cluster);
    assert_eq!(insist(app.get("/v1/transactions/never")).await.0, 404);
    let (status, answer) = send(app.get("/v1/transactions/settled")).await;
    assert_eq!(status, 503, "it is neither unknown nor known to be saved: {answer}");
    for (key, topics, data) in
        [("settled", "?topic=bob", "other data"), ("in-the-log", "?topic=carol", "pay in-the-log")]
    {
        assert!(verify(&cluster, &app.pay(key, topics, data).await).contains("paid by payer-0"));
    }
    assert_eq!(insist(app.post("settled", "?topic=bob", "pay settled")).await.0, 422);
}

#[tokio::test]
async fn of_such_a_payment_and_another_with_its_key_that_come_at_once_only_one_is_called_saved() {
    let cluster = upgraded("77a5a8b");
    emptied(&cluster, ["settled", "pending"]);
    let (_gateway, app) = assured_gateway(&cluster);
    for key in ["settled", "in-the-log"] {
        let post = async |data: String| insist(app.post(key, "?topic=bob", data)).await.0;
        let statuses = tokio::join!(post(format!("pay {key}")), post("other data".into()));
        assert!(matches!(statuses, (200, 422) | (422, 200)), "{statuses:?}");
    }
}

#[test]
fn submit_refuses_the_keys_in_an_earlier_state_folder() {
    for release in RELEASES {
        let cluster = upgraded(release);
        let _gateway = start_in(&cluster, "new-outbox", 0, &["--forget-earlier-keys"]);
        fs::write(cluster.path("lines"), "pay 2\npay 3\n").unwrap();
        for args in [
            &["pay 1", "--key", "single"][..],
            &["pay 3", "--key", "wages/1"],
            &["--lines", "lines", "--key", "wages"],
            &["--lines", "lines", "--key", "alone"],
        ] {
            let refusal = cluster.refusal(&[&["submit"], args].concat());
            assert!(refusal.contains("an earlier release has used the key"), "{refusal}");
        }
        cluster.ok(&["submit", "pay 5", "--key", "single/0", "--timeout", "120"]);
        assert_eq!(cluster.log(0).iter().filter(|entry| entry.contains("@payer-0/")).count(), 1);
    }
}
