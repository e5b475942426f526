//! Gateways and commands that have only the founding file, while the members and the payers change (rule H9).

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::join_all;
use serde_json::Value;
use tidelog_core::Receipt;
use tokio::task::JoinHandle;

use super::harness::*;
use crate::harness::{Cluster, until};

const FILE: &str = ".tidelog/cluster.toml";
const HANDOVERS: &str = "state/handovers";

/// Applications that each pay one key after another. A gateway that stays up may refuse none of them.
pub struct Load {
    stops: Arc<AtomicBool>,
    applications: Vec<JoinHandle<Vec<(String, Value)>>>,
}

impl Load {
    pub fn start(app: &App, name: &'static str) -> Self {
        let stops = Arc::<AtomicBool>::default();
        let application = |number| {
            let (app, stops, mut paid) = (app.clone(), stops.clone(), Vec::new());
            tokio::spawn(async move {
                while !stops.load(Relaxed) {
                    let key = format!("{name}-{number}-{}", paid.len());
                    let (status, answer) = loop {
                        match send(app.post(&key, "?topic=bob", "10")).await {
                            (504, _) => {}
                            answer => break answer,
                        }
                    };
                    assert_eq!(status, 200, "{answer}");
                    paid.push((key, answer));
                }
                paid
            })
        };
        Self { applications: (0..4).map(application).collect(), stops }
    }

    pub async fn end(self) -> BTreeMap<String, Value> {
        self.stops.store(true, Relaxed);
        join_all(self.applications).await.into_iter().flat_map(Result::unwrap).collect()
    }
}

fn receipt(answer: &Value) -> Receipt {
    serde_json::from_value(answer["receipt"].clone()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn each_payment_counts_once_while_every_founder_leaves_and_every_receipt_stays_true() {
    let mut cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    let (_reader, reader) = start_with(&cluster, 1, &["--dir", "reader"]);
    let first = app.pay("first", "?topic=bob", "10").await;
    let load = Load::start(&app, "load");
    for seat in 0..4 {
        cluster.replace(seat);
        app.pay(&format!("epoch-{seat}"), "?topic=bob", "10").await;
        reader.until_metric("epoch", seat as u64 + 1).await;
    }
    let paid = load.end().await;
    assert_no_warning(&cluster);

    // The gateway's folder is now the only way from the founding file to the present members.
    drop(gateway);
    let (_gateway, app) = start(&cluster, &[]);
    assert_eq!(app.pay("first", "?topic=bob", "10").await, first);
    assert_eq!(receipt(&app.pay("last", "?topic=bob", "10").await).epoch(), 4);
    assert!(cluster.refusal(&["read"]).contains("`tidelog charter update`"));

    let tables = insist(app.get("/v1/handovers")).await.1["tables"].take();
    let text = fs::read_to_string(cluster.path(FILE)).unwrap() + tables.as_str().unwrap();
    fs::write(cluster.path(FILE), text).unwrap();
    let (file, counted) = (cluster_file(&cluster), counted(&cluster, 0).await);
    for (key, answer) in &paid {
        assert_eq!(counted[key], Some(position(answer)), "{key}");
        assert_eq!(file.verify(&receipt(answer)), Ok(()), "{key}");
    }
    assert_eq!(counted.len(), paid.len() + 6);
    assert_eq!(reader.log(0, "&topic=bob").await.len(), counted.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn each_payment_counts_once_if_a_standby_takes_over_during_a_handover() {
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    let (_standby, standby) = start_in(&cluster, "standby", 1, &["--node", "1"]);
    app.pay("first", "", "10").await;
    cluster.approve_charter(&[]);
    let keys = Vec::from_iter((0..40).map(|it| it.to_string()));
    let mut submit = cluster.submit_charter();
    let before = tokio::spawn(join_all(keys.iter().map(|key| send(app.post(key, "", "10")))));
    app.state("39").await;
    drop(gateway);
    let after = join_all(keys.iter().map(|key| standby.pay(key, "", "10"))).await;
    assert!(submit.0.wait().unwrap().success());
    standby.until_metric("epoch", 1).await;
    assert_eq!(receipt(&standby.pay("last", "", "10").await).epoch(), 1);

    let counted = counted(&cluster, 2).await;
    for ((key, (status, before)), after) in keys.iter().zip(before.await.unwrap()).zip(after) {
        assert_eq!(counted[key], Some(position(&after)));
        assert!(status != 200 || position(&before) == position(&after), "{key}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_added_or_replaced_payer_key_pays_and_one_that_is_struck_off_says_so() {
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    let paid = app.pay("before", "", "10").await;
    for name in ["newco", "payer-0"] {
        cluster.ok(&["found", "payer", name, "--dir", name]);
    }
    let refusal = |key| {
        cluster.refusal(&[
            "gateway",
            "--dir",
            "outbox",
            "--listen",
            "127.0.0.1:0",
            "--payer-key",
            key,
        ])
    };
    assert!(refusal("newco/payer.key").contains("lists no payer with this key"));
    cluster.change_charter(&[
        "--add-payer",
        "exchange/newco.payer",
        "--payer-keys",
        "0=exchange/payer-0.payer",
    ]);

    app.until_metric("cut_off", 1).await;
    let (status, why) = send(app.post("after", "", "10")).await;
    assert!(status == 503 && why.to_string().contains("struck this gateway's key off"), "{why}");
    assert_eq!(app.pay("before", "", "10").await, paid);
    drop(gateway);
    assert!(refusal(PAYER[1]).contains("the charter of epoch 1 has struck this key off"));

    // The payer keeps its view key.
    let keys = ["--payer-key", "payer-0/payer.key", "--view-keys", ".tidelog/payer-0/view.keys"];
    let (_gateway, app) = start(&cluster, &keys);
    assert_eq!(app.pay("before", "", "10").await, paid);
    app.pay("after", "", "10").await;
    let (_added, added) = start_in(&cluster, "added", 1, &["--payer-key", "newco/payer.key"]);
    let said = cluster.ok(&["submit", "10", "--key", "new", "--json", "--gateway", &added.address]);
    let payer = |line: &str| serde_json::from_str::<Value>(line).unwrap()["payer"].take();
    assert_eq!(payer(&said), "newco");
    fs::remove_dir_all(cluster.path(HANDOVERS)).unwrap();
    let keys = ["--view-keys", ".tidelog/view.keys", "--view-keys", "newco/view.keys"];
    let log = cluster.ok(&[&["read", "--current", "--json"][..], &keys].concat());
    assert_eq!(Vec::from_iter(log.lines().map(payer)), ["payer-0", "payer-0", "newco"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_by_topic_move_to_the_mirror_that_a_charter_adds() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    app.pay("before", "?topic=bob", "1").await;
    assert_eq!(app.log(0, "&topic=bob").await.len(), 1);
    let _mirror = cluster.add_mirror();
    until("all only vote", || (0..4).all(|node| cluster.status(node)["vote_only"] == true));

    app.pay("after", "?topic=bob", "2").await;
    assert_eq!(app.log(0, "&topic=bob").await.len(), 2);
}

#[test]
fn verify_names_the_epoch_and_renews_the_acks_of_retired_keys() {
    let mut cluster = Cluster::running(4);
    cluster.ok(&["submit", "old", "--receipt", "pages.json"]);
    cluster.piped(&["submit", "--lines", "-", "--receipt", "compact.json"], b"a\nb\n");
    cluster.change_charter(&[]);
    until("all are in epoch 1", || (0..4).all(|node| cluster.status(node)["epoch"] == 1));
    cluster.ok(&["submit", "new", "--receipt", "new.json"]);
    fs::remove_dir_all(cluster.path(HANDOVERS)).unwrap();
    assert!(cluster.ok(&["verify", "new.json"]).ends_with("acks of epoch 1: new\n"));

    for kind in ["pages", "compact"] {
        let file = &format!("{kind}.json");
        assert!(cluster.ok(&["verify", file]).contains("of epoch 0, whose keys are retired"));
        cluster.ok(&["verify", "--renew", file]);
        assert!(
            fs::read_to_string(cluster.path(file))
                .unwrap()
                .contains(&format!(r#""proof":{{"{kind}""#))
        );
    }
    (0..4).for_each(|node| cluster.kill(node));
    for (file, count) in [("pages.json", 1), ("compact.json", 2)] {
        assert_eq!(cluster.ok(&["verify", file]).matches("acks of epoch 1: ").count(), count);
    }
    fs::remove_dir_all(cluster.path(HANDOVERS)).unwrap();
    assert!(cluster.refusal(&["verify", "new.json"]).contains("run `tidelog charter update`"));
}
