//! What a mirror's port serves, and what it and a validator's send elsewhere.

use std::fs;

use super::{json, log_at, slot_of};
use crate::gateway::harness::{App, send};
use crate::harness::{Cluster, until};

#[tokio::test(flavor = "multi_thread")]
async fn mirrors_serve_reads_and_validators_take_submissions() {
    let cluster = Cluster::mirrored(2);
    let log = Vec::from_iter((0..4).map(|node| cluster.submit(node, &format!("pay {node}"))));
    assert_eq!([log_at(&cluster, 4, 0), log_at(&cluster, 5, 0)], [log.clone(), log.clone()]);
    assert_eq!(Vec::from_iter(cluster.ok(&["read", "--current"]).lines()), log);

    let (status, receipt) = cluster.get(4, &format!("/v1/receipts/{}/0", slot_of(&log[1])));
    assert_eq!(status, 200, "{receipt}");
    fs::write(cluster.path("receipt.json"), receipt).unwrap();
    cluster.ok(&["verify", "receipt.json"]);

    let (status, refusal) = cluster.get(0, "/v1/log");
    assert!(status == 421 && refusal.contains("read at a mirror: mirror-4, mirror-5"), "{refusal}");
    assert!(cluster.refusal(&["read", "--node", "0"]).contains("mirror-4, mirror-5"));
    assert!(cluster.refusal(&["submit", "pay", "--node", "4"]).contains("node 4 is a mirror"));
    assert!(cluster.logged(0).contains("set `archive.bucket`"));
    let mirror = App::at(format!("http://127.0.0.1:{}", cluster.client_port(4)));
    let submission = mirror.http.post(format!("{}/v1/transactions", mirror.address)).body("pay");
    let (status, refusal) = send(submission).await;
    assert!(status == 421 && refusal.to_string().contains("submit at a validator"), "{refusal}");
}

#[test]
fn a_validator_that_is_told_to_download_does_so_beside_mirrors() {
    let mut cluster = Cluster::created_with_mirrors(4, 1);
    cluster.edit(".tidelog/node-1/node.toml", "\ndata = ", "\nvote_only = false\ndata = ");
    cluster.start_all();
    cluster.submit(0, "pay");
    let (status, page) = json(&cluster, 1, "/v1/log?current=true");
    assert_eq!((status, page["entries"].as_array().map(Vec::len)), (200, Some(1)), "{page}");
}

#[test]
fn a_mirror_that_starts_late_refuses_earlier_slots_and_another_start() {
    let mut cluster = Cluster::created_with_mirrors(4, 1);
    (0..4).for_each(|node| cluster.start(node));
    (0..4).for_each(|node| cluster.until_voting(node));
    let log = Vec::from_iter((0..6).map(|it| cluster.submit(0, &format!("pay {it}"))));
    let [early, first, late] = [1, 3, 5].map(|it| slot_of(&log[it]));
    let config = cluster.config(4);
    cluster.start_with(4, &["mirror", "--config", &config, "--from", &first.to_string()]);
    cluster.until_ready(4);
    assert_eq!(log_at(&cluster, 4, first), log[3..]);
    let (status, refusal) = cluster.get(4, &format!("/v1/log?from={early}"));
    assert!(status == 421 && refusal.contains("log begins at slot"), "{refusal}");
    assert_eq!(cluster.get(4, &format!("/v1/receipts/{early}/0")).0, 200);
    let refusal = cluster.refusal(&["read", "--node", "4"]);
    assert!(refusal.contains("mirror-4") && refusal.contains("log begins at slot"), "{refusal}");
    assert!(cluster.ok(&["status"]).contains("its log begins at slot"));

    assert!(cluster.terminate(4).success());
    for other in [0, early, late] {
        let refusal =
            cluster.refusal(&["mirror", "--config", &config, "--from", &other.to_string()]);
        assert!(refusal.contains("leave out --from"), "{refusal}");
    }
    cluster.ok(&["fsck", "--config", &config]);
    cluster.ok(&["fsck", "--rebuild", "--config", &config]);
    for flags in [&["--from", &first.to_string()][..], &[]] {
        cluster.start_with(4, &[&["mirror", "--config", &config], flags].concat());
        cluster.until_ready(4);
        assert_eq!(log_at(&cluster, 4, first), log[3..]);
        assert_eq!(cluster.get(4, &format!("/v1/log?from={early}")).0, 421);
        cluster.kill(4);
    }
}

#[test]
fn a_late_mirror_sends_elsewhere_for_a_receipt_whose_block_it_will_never_have() {
    let mut cluster = Cluster::created_with_mirrors(4, 1);
    (0..4).for_each(|node| cluster.start(node));
    (0..4).for_each(|node| cluster.until_voting(node));
    // Each takes a block, and a mirror fetches a few dozen before its first.
    let log = Vec::from_iter((0..100).map(|it| cluster.submit(0, &format!("pay {it}"))));
    let ([early, first], config) = ([0, 99].map(|it| slot_of(&log[it])), cluster.config(4));
    cluster.start_with(4, &["mirror", "--config", &config, "--from", &first.to_string()]);
    cluster.until_ready(4);
    let (status, refusal) = cluster.get(4, &format!("/v1/receipts/{early}/0"));
    assert!(status == 421 && refusal.contains("log begins at slot"), "{refusal}");
}

#[test]
fn operators_see_each_mirror_and_when_too_few_keep_up() {
    let mut cluster = Cluster::mirrored(2);
    until("a validator hears both", || cluster.has_metric(0, "tidelog_mirrors_ready 2"));
    assert!(
        cluster.has_metric(0, "tidelog_mirrors_needed 2")
            && cluster.has_metric(4, "tidelog_mirror 1")
    );
    let state_of = |table: &str, name| {
        let row = table.lines().find(|row| row.contains(name)).unwrap();
        row.split_whitespace().nth(2).unwrap().to_owned()
    };
    let url = format!("http://localhost:{}", cluster.client_port(4));
    for flags in [&[][..], &["--via", "node-1"], &["--via", "mirror-4"], &["--via", &url]] {
        let table = cluster.ok(&[&["status"], flags].concat());
        assert!(
            state_of(&table, "mirror-5") == "mirroring" && !table.contains("by topic"),
            "{table}"
        );
    }

    cluster.kill(5);
    until("a validator misses one", || {
        cluster.has_metric(0, r#"tidelog_mirror_ready{mirror="5",name="mirror-5"} 0"#)
    });
    let table = cluster.ok(&["status"]);
    assert_eq!(state_of(&table, "mirror-5"), "unreachable");
    assert!(table.contains("Reads by topic need 2 mirrors, and only 1"), "{table}");
}
