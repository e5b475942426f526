//! Charters add and remove mirrors, and mirrors follow the validators into each epoch.

use std::fs;
use std::io::Write;
use std::process::Stdio;

use super::{json, log_at, slot_of};
use crate::harness::{Cluster, Process, get, until};

/// Drafts a charter with these `changes`, as `next.charter`.
pub(super) fn draft(cluster: &Cluster, changes: &[&str]) {
    let text = cluster.ok(&[&["charter", "draft"], changes].concat());
    fs::write(cluster.path("next.charter"), text).unwrap();
}

/// Passes `next.charter`, and waits until every validator votes in its epoch.
pub(super) fn pass(cluster: &Cluster) {
    let _ = fs::remove_dir_all(cluster.path("approvals"));
    for node in 0..4 {
        cluster.ok(&["charter", "approve", "next.charter", "--config", &cluster.config(node)]);
    }
    let epoch = cluster.status(0)["epoch"].as_u64().unwrap() + 1;
    cluster.ok(&["charter", "submit", "next.charter", "approvals"]);
    for node in 0..4 {
        until("the next epoch", || cluster.status(node)["epoch"] == epoch);
        cluster.until_voting(node);
    }
}

pub(super) fn rotate(cluster: &Cluster, node: usize) {
    let member = cluster.ok(&["charter", "rotate", "--config", &cluster.config(node)]);
    draft(cluster, &["--seat", &format!("{node}={}", member.trim())]);
    pass(cluster);
}

/// Enrols the mirror m1, drafts a charter by which readers rely on it, and returns its client port.
fn enrol(cluster: &Cluster) -> u16 {
    let port = cluster.spare_port() + 2;
    let (client, peer) = (format!("http://127.0.0.1:{port}"), format!("127.0.0.1:{}", port + 1));
    cluster.ok(&["charter", "enrol", "m1", "--mirror", "--peer", &peer, "--client", &client]);
    draft(cluster, &["--add-mirror", "m1.member", "--agree", "1"]);
    port
}

fn start(cluster: &Cluster, flags: &[&str]) -> Process {
    let mut mirror =
        cluster.command(&["mirror", "--config", "m1/node.toml", "--charter", "next.charter"]);
    Process(
        mirror
            .args(flags)
            .stderr(fs::File::create(cluster.path("m1.log")).unwrap())
            .spawn()
            .unwrap(),
    )
}

/// A current read by topic at mirrors needs their attestations in the newest epoch, even if it finds nothing.
fn assert_attested(cluster: &Cluster, from: u64) {
    assert_eq!(
        cluster.ok(&["read", "--topic", "nobody", "--current", "--from", &from.to_string()]),
        ""
    );
}

#[test]
fn mirrors_serve_the_whole_log_after_all_keys_have_changed_though_one_has_slept_through_it() {
    let mut cluster = Cluster::mirrored(2);
    let mut log = vec![cluster.submit(0, "before")];
    cluster.kill(5);
    for node in 0..4 {
        rotate(&cluster, node);
        log.push(cluster.submit(node, &format!("after {node}")));
    }
    assert_eq!(log_at(&cluster, 4, 0), log);
    cluster.kill(4);
    for mirror in [4, 5] {
        cluster.start(mirror);
        cluster.until_ready(mirror);
        assert_eq!(log_at(&cluster, mirror, 0), log);
        let (_, receipt) = json(&cluster, mirror, &format!("/v1/receipts/{}/0", slot_of(&log[0])));
        assert_eq!(receipt["proof"]["pages"]["order"]["acks"][0]["epoch"], 4, "{receipt}");
    }
    assert_attested(&cluster, 0);
}

#[test]
fn validators_only_vote_from_the_charter_that_sets_agree_to_the_one_that_clears_it() {
    let cluster = Cluster::running(4);
    let mut log = vec![cluster.submit(0, "early"), cluster.submit(0, "late")];
    let (port, from) = (enrol(&cluster), slot_of(&log[1]));
    let _mirror = start(&cluster, &["--from", &from.to_string()]);
    until("the mirror to wait", || get(port, "/v1/log").1.contains("waits for the handover"));

    pass(&cluster);
    until("it to only vote", || cluster.status(0)["vote_only"] == true);
    let (status, refusal) = cluster.get(0, "/v1/log");
    assert!(status == 421 && refusal.contains("read at a mirror: m1"), "{refusal}");
    log.push(cluster.submit(1, "while they only vote"));
    until("the mirror to be ready", || get(port, "/readyz").0 == 200);
    let read = cluster.ok(&["read", "--current", "--via", "m1", "--from", &from.to_string()]);
    assert_eq!(Vec::from_iter(read.lines()), log[1..]);
    assert_attested(&cluster, from);
    assert!(cluster.status(0)["retrieved"].as_u64().unwrap() <= slot_of(&log[2]));

    draft(&cluster, &["--remove-mirror", "m1", "--agree", "0"]);
    pass(&cluster);
    until("it to download", || cluster.status(0)["vote_only"] == false);
    log.push(cluster.submit(2, "without the mirror"));
    assert_eq!(cluster.log(0), log);
    until("the mirror to have left", || {
        get(port, "/v1/status").1.contains(r#""membership":"left""#)
    });
    assert_eq!(get(port, "/readyz").0, 503);
    until("it to refuse", || {
        get(port, &format!("/v1/log?from={from}&proofs=true")).1.contains("does not list")
    });
    let status: serde_json::Value = serde_json::from_str(&get(port, "/v1/status").1).unwrap();
    assert!(status["ordered"].as_u64().unwrap() <= slot_of(&log[3]), "{status}");
}

#[test]
fn a_mirror_that_starts_two_epochs_after_its_charter_gets_the_whole_log() {
    let cluster = Cluster::running(4);
    let mut log = vec![cluster.submit(0, "before")];
    let port = enrol(&cluster);
    pass(&cluster);
    let its_charter = fs::read(cluster.path("next.charter")).unwrap();
    rotate(&cluster, 0);
    log.push(cluster.submit(0, "after"));
    fs::write(cluster.path("next.charter"), its_charter).unwrap();
    let _mirror = start(&cluster, &[]);
    until("the mirror to be ready", || get(port, "/readyz").0 == 200);
    assert_eq!(Vec::from_iter(cluster.ok(&["read", "--current", "--via", "m1"]).lines()), log);
    assert_attested(&cluster, 0);
}

#[test]
fn a_mirror_that_another_draft_gives_another_id_says_so_and_then_starts_with_that_draft() {
    let cluster = Cluster::running(4);
    let port = enrol(&cluster);
    let mut mirror = start(&cluster, &[]);
    until("the mirror to wait", || get(port, "/v1/log").1.contains("waits for the handover"));
    let (client, peer) =
        (format!("http://127.0.0.1:{}", port - 2), format!("127.0.0.1:{}", port - 1));
    cluster.ok(&["charter", "enrol", "m0", "--mirror", "--peer", &peer, "--client", &client]);
    draft(&cluster, &["--add-mirror", "m0.member", "--add-mirror", "m1.member"]);
    pass(&cluster);
    until("the mirror to stop", || mirror.0.try_wait().unwrap().is_some());
    let said = fs::read_to_string(cluster.path("m1.log")).unwrap();
    assert!(said.contains("start it again with the charter that was passed"), "{said}");
    let _mirror = start(&cluster, &[]);
    until("the mirror to be ready", || get(port, "/readyz").0 == 200);
}

#[test]
fn lines_get_receipts_from_the_founding_file_after_a_charter_has_set_agree() {
    let cluster = Cluster::running(4);
    fs::copy(cluster.path(".tidelog/cluster.toml"), cluster.path("founding.toml")).unwrap();
    let submit = ["submit", "--cluster=founding.toml", "--lines=-", "--timeout=120"];
    let mut feed = cluster.command(&[&submit[..], &["--receipt=during", "--no-failover"]].concat());
    let mut feed = Process(feed.stdin(Stdio::piped()).spawn().unwrap());
    let receipts =
        |name| fs::read_to_string(cluster.path(name)).unwrap_or_default().lines().count();
    feed.0.stdin.as_ref().unwrap().write_all(b"before\n").unwrap();
    until("the first line has its receipt", || receipts("during") == 1);
    enrol(&cluster);
    pass(&cluster);
    let _mirror = start(&cluster, &[]);
    until("validators only vote", || (0..4).all(|node| cluster.get(node, "/v1/log").0 == 421));
    let _ = fs::remove_dir_all(cluster.path("state"));
    cluster.piped(&[&submit[..], &["--receipt=after"]].concat(), b"a\nb\n");
    feed.0.stdin.take().unwrap().write_all(b"later\n").unwrap();
    assert!(feed.0.wait().unwrap().success());
    assert_eq!(["during", "after"].map(receipts), [2, 2]);
}

#[test]
fn a_mirror_and_a_shard_that_a_charter_has_added_fetch_the_proofs_that_they_have_lost() {
    let cluster = Cluster::running(4);
    let port = enrol(&cluster);
    let (client, peer) =
        (format!("http://127.0.0.1:{}", port + 2), format!("127.0.0.1:{}", port + 3));
    cluster.ok(&["charter", "enrol", "s1", "--shard-of=m1", "--peer", &peer, "--client", &client]);
    draft(&cluster, &["--add-mirror=m1.member", "--add-shard=s1.member", "--agree=1"]);
    pass(&cluster);
    let mut log = Vec::new();
    let mut run = |flags: &[&str]| {
        let _running = ["m1/node.toml", "s1/node.toml"].map(|config| {
            Process(cluster.command(&["mirror", "--config", config]).args(flags).spawn().unwrap())
        });
        log.push(cluster.submit(0, &format!("run {}", log.len())));
        until("both are ready", || [port, port + 2].iter().all(|it| get(*it, "/readyz").0 == 200));
        assert_eq!(Vec::from_iter(cluster.ok(&["read", "--current", "--via=m1"]).lines()), log);
        let copies = ["m1", "s1"].map(|it| cluster.path(&format!("{it}/data/handovers")));
        until("both have their copies", || copies.iter().all(|it| it.exists()));
        copies
    };
    for copy in run(&["--charter", "next.charter"]) {
        let mut bytes = fs::read(&copy).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        fs::write(copy, bytes).unwrap();
    }
    run(&[]).iter().for_each(|copy| fs::remove_file(copy).unwrap());
    fs::remove_file(&run(&[])[1]).unwrap();
    // Nothing now says that it is a shard, and it must not run as a mirror.
    fs::remove_dir_all(cluster.path("s1/data/slots")).unwrap();
    assert!(cluster.refusal(&["mirror", "--config=s1/node.toml"]).contains("charter update"));
}

#[test]
fn the_first_charter_is_not_drafted_from_a_file_that_lacks_the_mirrors_or_their_agree() {
    let cluster = Cluster::mirrored(2);
    let text = fs::read_to_string(cluster.path(".tidelog/cluster.toml")).unwrap();
    let text = text.replace("\nagree =", "\n# agree =");
    let founding = text.split("[[mirror]]").next().unwrap();
    for (text, named) in [(&*text, "`agree = "), (founding, "mirror-5")] {
        fs::write(cluster.path("founding.toml"), text).unwrap();
        let refusal = cluster.refusal(&["charter", "draft", "--cluster=founding.toml"]);
        assert!(refusal.contains(named), "{refusal}");
    }
    draft(&cluster, &["--remove-mirror=mirror-5", "--agree=0"]);
}
