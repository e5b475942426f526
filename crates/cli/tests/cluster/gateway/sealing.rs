//! Gateways in a cluster that lists parties (rules Y2 to Y4).

use std::fs;
use std::path::Path;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use futures::stream;
use rustix::process::Signal;
use serde_json::{Value, json};
use tidelog_core::{Receipt, Sealed, Verifier, codec};
use tidelog_gateway::api::{Payment, State, SubmitRequest, TransactionRequest};

use super::handovers::Load;
use super::harness::*;
use super::network::Network;
use super::thieves::steal;
use crate::harness::Cluster;

const KEYS: &str = ".tidelog/payer-0/view.keys";

fn holds(bytes: &[u8], text: &str) -> bool {
    bytes.windows(text.len()).any(|it| it == text.as_bytes())
}

fn is_under(path: &Path, text: &str) -> bool {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|it| is_under(&it.path(), text)),
        Err(_) => path.is_file() && fs::read(path).is_ok_and(|bytes| holds(&bytes, text)),
    }
}

fn receipt(answer: &Value) -> Receipt {
    serde_json::from_value(answer["receipt"].clone()).unwrap()
}

/// Makes a view key for `party` in `folder`, and returns the flags of a charter that lists it.
pub fn new_key(cluster: &Cluster, party: &str, folder: &str) -> [String; 2] {
    ["--party".into(), cluster.ok(&["view-key", "new", party, "--dir", folder]).trim().into()]
}

/// Passes a charter that lists a new view key of payer-0, which is written into `folder`.
fn rotate(cluster: &Cluster, folder: &str) {
    cluster.change_charter(&new_key(cluster, "payer-0", folder).each_ref().map(String::as_str));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_key_and_no_data_is_on_a_nodes_disk_in_a_log_line_or_in_a_neighbours_receipt() {
    let cluster = Cluster::mirrored(1);
    let (_gateway, app) = start(&cluster, &[]);
    app.pay("MARKER-1", "?to=payer-1&topic=VISIBLE", &"MARKER ".repeat(500)).await;
    let late = app.post("MARKER-2", "?to=payer-1", "MARKER");
    assert_eq!(insist(late.header("Tidelog-Not-After", "2020-01-01T00:00:00Z")).await.0, 410);
    let cancel = app.http.delete(format!("{}/v1/transactions/MARKER-3", app.address));
    assert_eq!(insist(cancel).await.1["state"], "cancelled");
    assert_eq!(insist(app.post("MARKER-1", "", "MARKER again")).await.0, 422);

    let payment = |key: &str| Payment {
        key: key.into(),
        data: format!("{key} pays").into(),
        to: vec!["payer-1".into()],
        ..Payment::default()
    };
    let payments = ["MARKER-4", "neighbour", "MARKER-5"].map(payment).into();
    let answers = app.grpc().submit(stream::iter([SubmitRequest { payments }])).await.unwrap();
    let outcomes = answers.into_inner().message().await.unwrap().unwrap().outcomes;
    assert!(outcomes.iter().all(|it| (it.state(), it.slot) == (State::Saved, outcomes[1].slot)));
    let (shown, hidden) = (app.state("neighbour").await, receipt(&app.state("MARKER-4").await));
    assert_eq!(proven(&committee(&cluster), &shown).data(), "neighbour pays");
    let shown = receipt(&shown);
    assert!(!holds(&codec::encode(&shown.proof), "MARKER"));
    let borrowed = Receipt { disclosure: shown.disclosure, ..hidden };
    assert!(borrowed.verify(&*committee(&cluster)).is_err());

    assert_eq!(app.log(0, "&topic=payer-1").await.len(), 4);
    assert!(is_under(&cluster.data(4), "VISIBLE") && is_under(&cluster.path("outbox"), "MARKER"));
    let logs =
        (0..5).map(|node| cluster.logged(node)).chain([logged(&cluster)]).collect::<String>();
    for marker in ["MARKER".into(), STANDARD.encode("MARKER")] {
        assert!(!is_under(&cluster.path(".tidelog"), &marker) && !logs.contains(&marker));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_names_its_readers_and_a_retry_gets_it_whatever_a_later_charter_refuses() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    let both = app.pay("both", "?to=payer-1&topic=payer-0/own&topic=other", "10").await;
    assert_eq!(both["readers"], json!(["payer-0", "payer-1"]));
    let unowned = app.pay("unowned", "?topic=other", "10").await;
    assert_eq!(unowned["readers"], json!(["payer-0"]));
    assert_eq!(app.pay("both", "?topic=payer-1", "10").await, both);
    let known = app.grpc().get_transaction(TransactionRequest { key: "both".into() }).await;
    assert_eq!(known.unwrap().into_inner().readers, ["payer-0", "payer-1"]);
    for query in ["?to=nobody", "?to=payer-1/own", "?to="] {
        assert_eq!(insist(app.post("refused", query, "10")).await.0, 400, "{query}");
    }
    let largest = "1".repeat(Sealed::MAX_ENVELOPE_BYTES - 12 - "large".len());
    assert_eq!(insist(app.post("large", "", largest.clone() + "1")).await.0, 413);
    app.pay("large", "", &largest).await;

    cluster.change_charter(&["--refuse-other-topics", "true"]);
    app.until_metric("epoch", 1).await;
    let (status, why) = insist(app.post("refused", "?topic=other", "10")).await;
    assert!(status == 400 && why["detail"].as_str().unwrap().contains("\"other\""), "{why}");
    assert_eq!(app.pay("unowned", "?topic=other", "10").await, unowned);
    app.pay("refused", "?to=payer-1", "10").await;
    assert_no_warning(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_party_that_is_struck_off_is_paid_nothing_new_and_a_retry_keeps_its_answer() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    cluster.change_charter(&new_key(&cluster, "bob", "bob").each_ref().map(String::as_str));
    let paid = app.pay("paid", "?to=bob", "10").await;
    cluster.change_charter(&["--strike-key", "bob=all"]);
    app.until_metric("epoch", 2).await;
    for query in ["?to=bob", "?to=payer-1&topic=bob/7"] {
        let (status, why) = insist(app.post("new", query, "10")).await;
        assert!(status == 400 && why.to_string().contains("struck off"), "{status}: {why}");
    }
    assert_eq!(app.pay("paid", "?to=bob", "10").await, paid);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_key_counts_once_while_view_keys_rotate_under_load_and_no_gateway_restarts() {
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    let (_standby, standby) = start_in(&cluster, "standby", 1, &[]);
    let load = Load::start(&app, "load");
    for epoch in 0..3 {
        app.pay(&format!("epoch-{epoch}"), "", "10").await;
        rotate(&cluster, ".tidelog/payer-0");
    }
    app.pay("epoch-3", "", "10").await;
    let paid = load.end().await;
    assert_no_warning(&cluster);
    drop(gateway);

    let (_empty, empty) = start_in(&cluster, "empty", 0, &[]);
    for (key, answer) in paid.iter().step_by(paid.len().div_ceil(20)) {
        for other in [&standby, &empty] {
            let again = other.pay(key, "?topic=bob", "10").await;
            assert_eq!(position(&again), position(answer), "{key}");
            assert_eq!(receipt(&again).disclosure, receipt(answer).disclosure);
        }
    }
    fs::copy(cluster.path(KEYS), cluster.path(".tidelog/view.keys")).unwrap();
    let counted = counted(&cluster, 0).await;
    assert!(paid.iter().all(|(key, answer)| counted[key] == Some(position(answer))));
    assert_eq!(counted.len(), paid.len() + 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_lacks_a_view_key_says_503_until_that_is_in_its_file() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    let first = app.pay("first", "", "10").await;
    rotate(&cluster, "elsewhere");
    let new_keys = fs::read_to_string(cluster.path("elsewhere/view.keys")).unwrap();
    let (_empty, empty) = start_in(&cluster, "empty", 1, &["--view-keys", "elsewhere/view.keys"]);

    // One lacks the present key, and the other the key of a payment that it must read.
    for (gateway, epoch, key) in [(&app, 1, "second"), (&empty, 0, "first")] {
        gateway.until_metric("epoch", 1).await;
        let known = direct(&cluster, 0).update().await.unwrap();
        let lacking = known.party_lists().changed_in(epoch).unwrap().get("payer-0").unwrap();
        let names_it = |why: &Value| why.to_string().contains(&lacking.view_key.to_string());
        let named = async {
            while !names_it(&send(gateway.get("/readyz")).await.1) {
                tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(crate::harness::TIMEOUT, named).await.unwrap();
        for request in [gateway.post(key, "", "10"), gateway.get("/v1/transactions/unknown")] {
            let (status, why) = send(request).await;
            assert!(status == 503 && names_it(&why), "{status}: {why}");
        }
    }
    assert_eq!(app.pay("first", "", "10").await, first);

    let all_keys = fs::read_to_string(cluster.path(KEYS)).unwrap() + &new_keys;
    for file in [KEYS, "elsewhere/view.keys", ".tidelog/view.keys"] {
        fs::write(cluster.path(file), &all_keys).unwrap();
    }
    app.pay("second", "", "10").await;
    assert_eq!(position(&empty.pay("first", "", "10").await), position(&first));
    assert_eq!(counted(&cluster, 0).await.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_thiefs_broken_payments_use_up_no_key_and_do_not_stop_the_spare() {
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    let before = app.pay("before", "?to=payer-1", "10").await;
    drop(gateway);
    let (_other, other) = start_in(&cluster, "other", 1, &OTHER_FIRM);
    let copied = receipt(&other.pay("copied", "?to=payer-0", "10").await).transaction;
    let own = receipt(&before).transaction;
    let broken = [copied, own.slice(..own.len() - 1), own.slice(..20)];
    assert!(broken.iter().all(|it| Sealed::parse(it.clone()).is_some()));
    let slot = steal(&cluster, vec![broken.into()]).await[0];

    for folder in ["outbox", "empty"] {
        let (_gateway, app) = start_in(&cluster, folder, 0, &SPARE);
        assert_eq!(position(&app.pay("before", "?to=payer-1", "10").await), position(&before));
        assert!(position(&app.pay("copied", "?to=payer-1", "11").await).slot > slot);
    }
    let read = other.log(0, "&topic=payer-1").await.into_iter().map(|(_, data)| data);
    assert_eq!(Vec::from_iter(read), ["10", "11"]);
}

pub fn remove_parties(cluster: &Cluster) {
    let file = cluster.path(".tidelog/cluster.toml");
    let mut founding: toml_edit::DocumentMut = fs::read_to_string(&file).unwrap().parse().unwrap();
    founding.remove("party").unwrap();
    fs::write(file, founding.to_string()).unwrap();
}

/// A running cluster whose founders list no parties.
fn in_the_clear() -> Cluster {
    let mut cluster = Cluster::created(4);
    remove_parties(&cluster);
    cluster.start_all();
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_has_missed_the_first_list_of_parties_sends_no_payment_in_the_clear() {
    let cluster = in_the_clear();
    fs::remove_file(cluster.path(KEYS)).unwrap();
    fs::remove_file(cluster.path(".tidelog/view.keys")).unwrap();
    let network = Network::new(&cluster, "relayed.toml").await;
    let (gateway, app) = start(&cluster, &["--cluster", "relayed.toml"]);
    app.pay("early", "", "VISIBLE").await;
    pause(gateway.0.id());
    let flags = ["payer-0", "payer-1"].map(|it| new_key(&cluster, it, &format!(".tidelog/{it}")));
    cluster.change_charter(&Vec::from_iter(flags.iter().flatten().map(String::as_str)));

    (0..4).for_each(|node| pause(cluster.process_id(node)));
    gateway.signal(Signal::CONT);
    let resume = async {
        app.until_metric("pending", 1).await;
        (0..4).for_each(|node| cluster.signal(node, Signal::CONT));
    };
    let (answer, ()) = tokio::join!(app.pay("late", "?topic=payer-1", "MARKER"), resume);
    assert_eq!(answer["readers"], json!(["payer-1"]));
    let was_sent = |text| network.sent().iter().any(|it| holds(it, text));
    assert!(was_sent("VISIBLE") && !was_sent("MARKER"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_pays_in_the_clear_seals_from_the_charter_that_lists_parties() {
    let cluster = in_the_clear();
    let (_gateway, app) = start(&cluster, &[]);
    let (stopped, other) = start_in(&cluster, "other", 1, &OTHER_FIRM);
    let first = app.pay("first", "?topic=bob", "10").await;
    assert!(first["readers"].is_null() && receipt(&first).disclosure.is_none());
    assert_eq!(insist(app.post("refused", "?to=payer-1", "10")).await.0, 400);
    other.pay("other", "", "10").await;
    drop(stopped);

    let load = Load::start(&app, "load");
    let names =
        committee(&cluster).rules().payers.iter().map(|it| it.name.clone()).collect::<Vec<_>>();
    let names = names.iter().map(String::as_str).chain(["bob"]);
    let flags =
        Vec::from_iter(names.flat_map(|it| new_key(&cluster, it, &format!(".tidelog/{it}"))));
    cluster.change_charter(&Vec::from_iter(flags.iter().map(String::as_str)));
    assert_eq!(app.pay("sealed", "?topic=bob", "MARKER").await["readers"], json!(["bob"]));
    let paid = load.end().await;
    let (_other, other) = start_in(&cluster, "other", 1, &OTHER_FIRM);
    other.pay("restarted", "?topic=bob", "MARKER").await;
    assert_eq!(app.pay("first", "?topic=bob", "10").await, first);

    let (_payee, payee) = start_with(&cluster, 2, &["--view-keys", ".tidelog/bob/view.keys"]);
    let read = payee.log(0, "&topic=bob").await;
    assert_eq!(read.len(), paid.len() + 3);
    assert!(paid.values().all(|answer| read.contains(&(position(answer), "10".into()))));
    assert!(!is_under(&cluster.path(".tidelog"), "MARKER"));
    assert_no_warning(&cluster);
}
