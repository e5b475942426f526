//! Mirrors that are a coordinator and shards (rule U8).

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use rustix::process::Signal;
use tidelog_api::TopicProofsRequest;
use tidelog_api::tidelog_client::TidelogClient;
use tidelog_core::Position;
use tokio::runtime::Runtime;

use super::charters::{draft, pass, rotate};
use super::{json, log_at};
use crate::gateway::harness::{App, position, start};
use crate::harness::{Cluster, Process, get, until};

/// Four validators, mirrors with shards, and a gateway that pays bob.
struct Market {
    cluster: Cluster,
    app: App,
    paid: Vec<Position>,
    runtime: Runtime,
    _gateway: Process,
}

impl Market {
    fn new(mirrors: usize, shards: usize) -> Self {
        let (mut cluster, runtime) =
            (Cluster::created_with_shards(4, mirrors, shards), Runtime::new().unwrap());
        cluster.start_all();
        let (_gateway, app) = start(&cluster, &[]);
        Self { cluster, app, paid: Vec::new(), runtime, _gateway }
    }

    /// Pays bob in so many batches, in which others are paid too.
    fn pay(&mut self, batches: usize) {
        for _ in 0..batches {
            let (key, data) = (self.paid.len(), "10".repeat(2000));
            let keys = ["bob", "carol"].map(|to| (format!("{to}-{key}"), format!("?topic={to}")));
            let payments = keys.iter().map(|(key, query)| self.app.pay(key, query, &data));
            self.paid.push(position(&self.runtime.block_on(join_all(payments))[0]));
        }
    }

    /// Pays until the shard whose port this is has got a batch.
    fn pay_until_held_at(&mut self, port: u16) {
        until("the shard holds a batch", || {
            self.pay(1);
            !self.held_at(port).is_empty()
        });
    }

    fn slots(&self) -> BTreeSet<u64> {
        self.paid.iter().map(|it| it.slot.0).collect()
    }

    /// The slots with bob's payments that the shard with this port has itself.
    fn held_at(&self, port: u16) -> BTreeSet<u64> {
        let ask = async |slots: &[u64]| {
            let mut stub = TidelogClient::connect(format!("http://127.0.0.1:{port}")).await.ok()?;
            let request = TopicProofsRequest { topic: "nobody".into(), slots: slots.into() };
            Some(stub.get_topic_proofs(request).await.ok()?.into_inner().proofs.into_keys())
        };
        let slots = Vec::from_iter(self.slots());
        slots.chunks(256).filter_map(|it| self.runtime.block_on(ask(it))).flatten().collect()
    }

    fn until_all_are_held_at(&self, ports: &[u16]) {
        let held = || BTreeSet::from_iter(ports.iter().flat_map(|it| self.held_at(*it)));
        until("the shards hold every batch", || held() == self.slots());
    }

    fn ports<const N: usize>(&self, nodes: [usize; N]) -> [u16; N] {
        nodes.map(|it| self.cluster.client_port(it))
    }

    /// Requires that a verified read with these `flags` finds just bob's payments.
    fn assert_read(&self, flags: &[&str]) {
        let read = self.cluster.ok(&[&["read", "--topic", "bob", "--current"], flags].concat());
        let positions = Vec::from_iter(read.lines().map(|it| it.split('@').next().unwrap()));
        assert_eq!(positions, Vec::from_iter(self.paid.iter().map(ToString::to_string)));
    }

    /// Requires that the library, a simple reader and a reader of the whole log get all from `mirror`.
    fn assert_served_by(&self, mirror: usize) {
        let name = format!("mirror-{mirror}");
        self.assert_read(&["--mirror", &name, "--signers", &name]);
        self.assert_read(&["--via", &name, "--signers", &name]);
        assert_eq!(log_at(&self.cluster, mirror, 0).len(), 2 * self.paid.len());
    }

    /// What the coordinator `mirror` has had from its shards for its readers, in bytes.
    fn relayed_to(&self, mirror: usize) -> u64 {
        let (_, status) = json(&self.cluster, mirror, "/v1/status");
        status["channels"][1]["received_bytes"].as_u64().unwrap()
    }

    /// Adds the shard `name` to mirror 4 by a charter, and returns it with its client port.
    fn add_shard(&self, name: &str, port: u16) -> Process {
        let (client, peer) =
            (format!("http://127.0.0.1:{port}"), format!("127.0.0.1:{}", port + 1));
        let addresses = ["--peer", &peer, "--client", &client];
        self.cluster
            .ok(&[&["charter", "enrol", name, "--shard-of", "mirror-4"], &addresses[..]].concat());
        draft(&self.cluster, &["--add-shard", &format!("{name}.member")]);
        let shown = self.cluster.ok(&["charter", "show", "next.charter"]);
        assert!(shown.contains(&format!("The mirror mirror-4 gains the shard {name}")), "{shown}");
        // Its file stays, while the next draft replaces the other.
        let (config, charter) = (format!("{name}/node.toml"), format!("{name}.charter"));
        fs::copy(self.cluster.path("next.charter"), self.cluster.path(&charter)).unwrap();
        let mut shard =
            self.cluster.command(&["mirror", "--config", &config, "--charter", &charter]);
        let shard = Process(shard.spawn().unwrap());
        pass(&self.cluster);
        until("the shard is ready", || get(port, "/readyz").0 == 200);
        shard
    }
}

#[test]
fn every_kind_of_reader_is_served_and_a_payee_gets_its_payments_past_the_coordinator() {
    let (since, mut market) = (SystemTime::now() - Duration::from_secs(60), Market::new(3, 2));
    market.pay(20);
    market.ports([7, 8]).into_iter().for_each(|port| market.pay_until_held_at(port));
    market.until_all_are_held_at(&market.ports([7, 8]));
    let (cluster, paid_bytes) = (&market.cluster, 4000 * market.paid.len() as u64);
    // A busy machine can make a shard late, whose slots then do come through a coordinator.
    until("a read passes the coordinator by", || {
        let before = [4, 5, 6].map(|it| market.relayed_to(it)).iter().sum::<u64>();
        market.assert_read(&["--mirror", "mirror-4"]);
        [4, 5, 6].map(|it| market.relayed_to(it)).iter().sum::<u64>() < before + 4000
    });
    assert!(json(cluster, 4, "/v1/status").1["whole_log_bytes"].as_u64().unwrap() < paid_bytes);
    (4..7).for_each(|mirror| market.assert_served_by(mirror));

    let Position { slot, index } = market.paid[3];
    let (status, receipt) = cluster.get(5, &format!("/v1/receipts/{slot}/{index}"));
    assert_eq!(status, 200, "{receipt}");
    fs::write(cluster.path("receipt.json"), receipt).unwrap();
    cluster.ok(&["verify", "receipt.json", "--sealed"]);

    let [since, end] =
        [since, SystemTime::now()].map(|it| humantime::format_rfc3339_millis(it).to_string());
    let statement =
        cluster.ok(&["statement", "--topic", "bob", "--since", &since, "--until", &end]);
    fs::write(cluster.path("statement"), statement).unwrap();
    let verdict = cluster.ok(&["verify", "statement"]);
    assert!(verdict.contains(&format!("has {} payments", market.paid.len())), "{verdict}");

    let table = cluster.ok(&["status"]);
    assert!((7..13).all(|it| table.contains(&format!("shard-{it}"))), "{table}");
    assert!(cluster.get(7, "/v1/log").1.contains("this is a shard"));
}

#[test]
fn a_token_of_a_shard_is_refused_for_what_it_is_and_not_shown_to_the_coordinator() {
    let cluster = Cluster::created_with_shards(4, 1, 1);
    fs::write(cluster.path("token"), cluster.ok(&["token", "--config", &cluster.config(5)]))
        .unwrap();
    let refusal = cluster.refusal(&["read", "--via", "mirror-4", "--token-file", "token"]);
    assert!(refusal.contains("the token is for the shard shard-5"), "{refusal}");
}

#[test]
fn a_mirror_serves_all_while_a_shard_is_dead_or_hung_and_the_others_fetch_what_it_held() {
    let mut market = Market::new(1, 3);
    market.ports([5, 6]).into_iter().for_each(|port| market.pay_until_held_at(port));
    market.cluster.kill(5);
    market.pay(3);
    market.assert_served_by(4);
    market.cluster.signal(6, Signal::STOP);
    market.pay(3);
    market.assert_served_by(4);
    market.until_all_are_held_at(&market.ports([7]));

    market.cluster.signal(6, Signal::CONT);
    market.cluster.kill(7);
    market.pay(3);
    market.assert_served_by(4);
}

#[test]
fn a_payee_takes_the_slots_of_a_dead_shard_from_another_mirror() {
    let mut market = Market::new(2, 2);
    let ports = market.ports([6, 7]);
    ports.into_iter().for_each(|port| market.pay_until_held_at(port));
    // On a busy machine a late batch goes to both shards, and then the other mirror is not needed.
    until("the first shard alone holds a batch", || {
        market.pay(1);
        market.until_all_are_held_at(&ports);
        !market.held_at(ports[0]).is_subset(&market.held_at(ports[1]))
    });
    market.until_all_are_held_at(&market.ports([8, 9]));
    market.assert_read(&[]);
    let before = market.relayed_to(5);
    market.cluster.kill(6);
    market.assert_read(&["--mirror", "mirror-4"]);
    assert!(market.relayed_to(5) > before + 4000);
}

#[test]
fn fsck_finds_a_damaged_batch_of_a_shard_and_its_mirror_fetches_that_again() {
    let mut market = Market::new(1, 1);
    market.pay(3);
    market.until_all_are_held_at(&market.ports([5]));
    market.cluster.kill(5);
    let fsck = ["fsck", "--config", &market.cluster.config(5)];
    assert!(market.cluster.ok(&fsck).starts_with("intact slots"));

    let folder = market.cluster.path(&fsck[2].replace("node.toml", "data/slots"));
    let files = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let segment = files.max_by_key(|it| it.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(&segment).unwrap();
    bytes[5000] ^= 1;
    fs::write(&segment, &bytes).unwrap();
    assert!(market.cluster.refusal(&fsck).contains("has damaged data"));
    assert_eq!(fs::read(&segment).unwrap(), bytes);
    assert!(market.cluster.refusal(&[&fsck[..], &["--rebuild"]].concat()).contains("start it"));
    market.cluster.start(5);
    market.until_all_are_held_at(&market.ports([5]));
}

#[test]
fn what_a_wiped_shard_held_is_fetched_again() {
    let mut market = Market::new(1, 2);
    let ports = market.ports([5, 6]);
    ports.into_iter().for_each(|port| market.pay_until_held_at(port));
    for shard in [5, 6] {
        market.cluster.kill(shard);
        fs::remove_dir_all(market.cluster.data(shard)).unwrap();
        market.cluster.start(shard);
        market.pay(2);
        market.until_all_are_held_at(&ports);
    }
    until("nothing is unheld", || json(&market.cluster, 4, "/v1/status").1["unheld_slots"] == 0);
    market.assert_served_by(4);
}

#[test]
fn a_coordinator_goes_on_after_a_kill_and_gets_its_leaves_back_from_its_shards_after_a_wipe() {
    let mut market = Market::new(1, 2);
    market.pay(10);
    for is_wiped in [false, true] {
        market.assert_served_by(4);
        market.cluster.kill(4);
        if is_wiped {
            fs::remove_dir_all(market.cluster.data(4)).unwrap();
        }
        market.pay(3);
        market.cluster.start(4);
        market.cluster.until_ready(4);
    }
    market.assert_served_by(4);
    assert!(market.cluster.terminate(4).success() && market.cluster.terminate(5).success());
    market.cluster.ok(&["fsck", "--config", &market.cluster.config(4)]);
    market.cluster.ok(&["fsck", "--rebuild", "--config", &market.cluster.config(4)]);
    [4, 5].into_iter().for_each(|node| market.cluster.start(node));
    market.cluster.until_ready(4);
    market.assert_served_by(4);
}

#[test]
fn charters_give_a_mirror_its_first_shard_replace_that_and_take_the_last_away() {
    let mut market = Market::new(1, 0);
    let [first, second] = [4, 6].map(|it| market.cluster.spare_port() + it);
    market.pay(3);
    let before_shards = market.slots();
    let _first = market.add_shard("s1", first);
    market.pay_until_held_at(first);
    market.assert_served_by(4);

    let _second = market.add_shard("s2", second);
    rotate(&market.cluster, 0);
    market.pay_until_held_at(second);
    let held_by_first = market.held_at(first);
    draft(&market.cluster, &["--remove-shard", "s1"]);
    pass(&market.cluster);
    until("the other has its slots", || market.held_at(second).is_superset(&held_by_first));
    until("it has left", || get(first, "/v1/status").1.contains(r#""membership":"left""#));
    market.assert_served_by(4);
    assert!(market.held_at(second).is_disjoint(&before_shards));

    draft(&market.cluster, &["--remove-shard", "s2"]);
    pass(&market.cluster);
    market.pay(3);
    // A restart empties its memory, so that it finds which batches its disk lacks.
    market.cluster.kill(4);
    market.cluster.start(4);
    market.cluster.until_ready(4);
    market.assert_served_by(4);
    until("it repairs its log", || market.cluster.logged(4).contains("repaired the whole log"));
}

#[test]
fn no_status_or_metric_speaks_of_nodes_that_its_source_does_not_hear() {
    let mut cluster = Cluster::created_with_shards(4, 2, 1);
    cluster.start_all();
    let states = |via: &str| {
        let said = cluster.run(&["status", "--json", "--via", via], b"").stdout;
        let rows: Vec<serde_json::Value> = serde_json::from_slice(&said).unwrap_or_default();
        Vec::from_iter(rows.iter().map(|it| format!("{} {}", it["node"], it["state"])))
    };
    let shard = format!("http://127.0.0.1:{}", cluster.client_port(6));
    until("the shard shows only itself", || states(&shard) == [r#"6 "mirroring""#]);
    until("the other's shard is unknown", || states("4").contains(&r#"7 "unknown""#.into()));
    assert!(cluster.get(4, "/metrics").1.contains("tidelog_mirrors_needed"));
    assert!(!cluster.get(6, "/metrics").1.contains("tidelog_mirrors_needed"));

    cluster.change_charter(&["--remove-shard=shard-6"]);
    let own = || json(&cluster, 6, "/v1/status").1;
    until("it has left", || own()["membership"] == "left");
    until("it hears nobody", || own()["detail"].to_string().contains("does not hear"));
    assert_eq!(own()["stalled_ms"], 0);
}
