//! What leaves the gateways, and what the nodes keep, while charters change the parties (rule Y8).

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use futures::future::join_all;
use rustix::process::Signal;
use serde_json::Value;
use tidelog_core::{Account, Envelope, Receipt, Sealed, Slot, ViewKeyFile, ViewKeyring};
use tidelog_gateway::api::{Payment, SubmitRequest, TransactionRequest};
use tokio::time::Instant;

use super::harness::*;
use super::network::{Mode, Network};
use crate::harness::{Cluster, Process};

const PAYERS: [&str; 3] = ["payer-0", "payer-1", "payer-2"];
/// Every key begins so, and all keys have one length.
const MARK: &str = "SECRET-";

/// A key that tells in which `epoch` at the earliest its payment was asked for.
fn key(epoch: u64, payer: usize, number: usize) -> String {
    format!("{MARK}{epoch}-{payer}-{number:06}")
}

fn epoch_of(key: &str) -> u64 {
    key[MARK.len()..][..1].parse().unwrap()
}

/// Whether the answer about `key`, which is settled, says that it is exposed.
async fn is_exposed(app: &App, key: &str) -> bool {
    let answer = app.get(&format!("/v1/transactions/{key}")).send().await.unwrap();
    let answer = answer.error_for_status().unwrap();
    answer.headers().get("Tidelog-Exposed").is_some_and(|it| it == "true")
}

/// Its answer, with that header as a further field.
async fn pay(app: &App, key: String) -> (String, Value) {
    let mut answer = app.pay(&key, "?topic=bob", "10").await;
    answer["exposed"] = is_exposed(app, &key).await.into();
    (key, answer)
}

fn files_under(path: &Path) -> Vec<Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|it| files_under(&it.path())).collect(),
        Err(_) => Vec::from_iter(path.is_file().then(|| fs::read(path).ok()).flatten()),
    }
}

/// Has the view keys that bob had in epoch 1, and finds payments in any bytes.
struct Thief {
    cluster: Arc<tidelog_core::Cluster>,
    keys: ViewKeyring,
    /// Any sealed payment, since all begin alike and have one length.
    sample: Bytes,
}

impl Thief {
    /// The keys that it can read in `bytes`, each with the epoch for whose list it was sent.
    fn read(&self, bytes: &[u8]) -> BTreeSet<(String, u64)> {
        let places = |length, start: &[u8]| {
            let start = start.to_vec();
            BTreeSet::from_iter(bytes.windows(length).filter(|it| it.starts_with(&start)))
        };
        let parties = self.cluster.party_lists().changed_in(1).unwrap();
        let open = |text: &[u8]| {
            let sealed = Sealed::parse(Bytes::copy_from_slice(text))?;
            let open = |(payer, id)| self.keys.open(parties, payer, Account(id), &sealed).ok();
            PAYERS.into_iter().zip(0..).find_map(open).map(|it| it.envelope)
        };
        let text = |key: &[u8]| String::from_utf8_lossy(key).into_owned();
        let clear = places(key(0, 0, 0).len(), MARK.as_bytes()).into_iter().map(|it| (text(it), 0));
        let opened = places(self.sample.len(), &self.sample[..4]).into_iter().filter_map(open);
        clear.chain(opened.map(|it: Envelope| (text(it.key()), 1))).collect()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_payment_leaves_for_a_former_list_of_parties_beside_paused_and_cut_off_gateways() {
    let mut cluster = Cluster::empty(4);
    let port = cluster.client_port(0).to_string();
    cluster.ok(&[
        "dev",
        "--no-run",
        "--nodes=4",
        "--mirrors=0",
        "--payers=3",
        "--base-port",
        &port,
    ]);
    super::sealing::remove_parties(&cluster);
    cluster.start_all();
    let (mut networks, mut processes, mut apps) = (Vec::new(), Vec::new(), Vec::new());
    for (payer, port) in PAYERS.into_iter().zip(0..) {
        let (file, key) = (format!("{payer}.toml"), format!(".tidelog/{payer}/payer.key"));
        networks.push(Network::new(&cluster, &file).await);
        let (process, app) =
            start_in(&cluster, payer, port, &["--cluster", &file, "--payer-key", &key]);
        processes.push(process);
        apps.push(app);
    }
    let mut paid = BTreeMap::new();
    let (epoch, stops) = (Arc::new(AtomicU64::new(0)), Arc::new(AtomicBool::new(false)));
    let load = |payer: usize| {
        let (app, epoch, stops) = (apps[payer].clone(), epoch.clone(), stops.clone());
        tokio::spawn(async move {
            let mut paid = Vec::new();
            while !stops.load(SeqCst) {
                paid.push(pay(&app, key(epoch.load(SeqCst), payer, paid.len() + 1)).await);
            }
            paid
        })
    };
    paid.extend(join_all((0..3).map(|it| pay(&apps[it], key(0, it, 0)))).await);
    let loads = [0, 1, 2].map(load);

    // The first charter lists the parties, and the second retires bob's view key.
    let mut stolen = Vec::new();
    for (next, parties) in [(1, &[&PAYERS[..], &["bob"]].concat()), (2, &vec!["bob"])] {
        let new_key = |it: &&str| super::sealing::new_key(&cluster, it, &format!(".tidelog/{it}"));
        let flags = Vec::from_iter(parties.iter().flat_map(new_key));
        cluster.approve_charter(&Vec::from_iter(flags.iter().map(String::as_str)));
        if next == 1 {
            stolen = ViewKeyFile::read(&cluster.path(".tidelog/bob/view.keys")).unwrap().keys;
        }
        pause(processes[1].0.id());
        networks[1].mode.send_replace(Mode::Cut);
        networks[2].mode.send_replace(Mode::Lagging(Instant::now()));
        assert!(cluster.submit_charter().0.wait().unwrap().success());
        epoch.store(next, SeqCst);
        processes[1].signal(Signal::CONT);
        // This only gives the stale gateways time to do wrong.
        let post = |it: usize| apps[it].post(&key(next, it, 0), "?topic=bob", "10");
        join_all((0..3).map(|it| post(it).timeout(Duration::from_secs(2)).send())).await;
        networks.iter().for_each(|it| _ = it.mode.send_replace(Mode::Open));
        paid.extend(join_all((0..3).map(|it| pay(&apps[it], key(next, it, 0)))).await);
    }
    stops.store(true, SeqCst);
    paid.extend(join_all(loads).await.into_iter().flat_map(Result::unwrap));

    let known = direct(&cluster, 0).update().await.unwrap();
    let epoch_at = |slot| known.party_lists().at(slot).changed_in();
    let sample: Receipt = serde_json::from_value(paid[&key(2, 0, 0)]["receipt"].clone()).unwrap();
    let keys = ViewKeyring::new(known.committee.id(), stolen);
    let thief = Thief { cluster: known.clone(), keys, sample: sample.transaction };
    let traffic = Vec::from_iter(networks.iter().flat_map(Network::sent));
    let disks = Vec::from_iter((0..4).flat_map(|node| files_under(&cluster.data(node))));
    for (place, texts) in [("the traffic", traffic), ("a disk", disks)] {
        let found = BTreeSet::from_iter(texts.iter().flat_map(|it| thief.read(it)));
        assert!([0, 1].iter().all(|list| found.iter().any(|it| it.1 == *list)), "none in {place}");
        // A chunk may end inside a key.
        let found = Vec::from_iter(found.iter().filter(|(key, _)| paid.contains_key(key)));
        let late = Vec::from_iter(found.iter().filter(|(key, list)| epoch_of(key) > *list));
        assert!(late.is_empty(), "these are in {place} for the list of an earlier epoch: {late:?}");
        for (key, list) in found {
            let answer = &paid[key];
            let is_true = epoch_at(position(answer).slot) == *list || answer["exposed"] == true;
            assert!(is_true, "{key} is in {place} for the list of epoch {list}, unlike its answer");
        }
    }
    for (key, answer) in paid.iter().filter(|it| it.1["exposed"] == true) {
        assert!(epoch_of(key) < epoch_at(position(answer).slot), "{key} is called exposed");
    }
    for copy in cluster.ok(&["read", "--copies", "--sealed", "--current", "--json"]).lines() {
        let copy: Value = serde_json::from_str(copy).unwrap();
        let data = STANDARD.decode(copy["data"].as_str().unwrap_or_default()).unwrap();
        for (key, list) in thief.read(&data) {
            let slot = Slot(copy["slot"].as_u64().unwrap());
            assert_eq!(epoch_at(slot), list, "slot {slot} has {key} for a former list");
        }
    }
}

/// Leaves a folder with the keys `exposed` and `exposed-late` pending, which were sent for a former list of
/// parties. The second is past its deadline. `start` runs a gateway on that folder, with node 0 as its home.
pub async fn expose_payments(cluster: &mut Cluster, start: impl Fn(&Cluster) -> (Process, App)) {
    let (gateway, app) = start(cluster);
    app.pay("earlier", "", "10").await;
    (2..4).for_each(|node| cluster.kill(node));
    let payment = |(key, not_after_ms): (&str, _)| Payment {
        key: key.into(),
        data: "10".into(),
        not_after_ms,
        ..Payment::default()
    };
    let payments = [("exposed", 0), ("exposed-late", 1_000_000_000_000)].map(payment).into();
    let requests = futures::stream::iter([SubmitRequest { payments }]);
    let _answers = app.grpc().submit(requests).await.unwrap();
    app.until_metric("pending", 2).await;
    app.until_metric("unanswered_batches", 1).await;
    drop(gateway);
    (0..2).for_each(|node| cluster.kill(node));
    cluster.start_all();
    let party = super::sealing::new_key(cluster, "bob", "bob");
    cluster.change_charter(&party.each_ref().map(String::as_str));
}

async fn with_an_exposed_payment() -> Cluster {
    let mut cluster = Cluster::running(4);
    expose_payments(&mut cluster, |it| start(it, &["--node=0"])).await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_gateway_calls_exposed_what_it_had_sent_for_a_former_list() {
    let cluster = with_an_exposed_payment().await;
    let (_gateway, app) = start(&cluster, &[]);
    for (key, exposed) in [("exposed", true), ("earlier", false), ("later", false)] {
        app.pay(key, "", "10").await;
        let retry = app.post(key, "", "10").send().await.unwrap();
        assert_eq!(retry.headers().contains_key("Tidelog-Exposed"), exposed, "{key}");
        let known = app.grpc().get_transaction(TransactionRequest { key: key.into() }).await;
        assert_eq!(known.unwrap().into_inner().outcome.unwrap().exposed, exposed, "{key}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_still_calls_a_saved_payment_exposed_after_a_restart() {
    let cluster = with_an_exposed_payment().await;
    for round in ["before the restart", "after it"] {
        let (_gateway, app) = start(&cluster, &[]);
        app.pay("exposed", "", "10").await;
        assert!(is_exposed(&app, "exposed").await, "{round}");
    }
}
