//! Mirrors on what earlier releases really wrote beside a liar (rule H11). Those have deleted the chunks of its
//! first mended and invalid batches, so only their verdicts are left.

use std::fs;
use std::process::Stdio;
use std::time::{Duration, Instant};

use crate::harness::{Cluster, Process, TIMEOUT, get};
use crate::runbooks::until_the_cue;
use crate::upgrade::as_stored;

/// Lists a mirror on which readers rely, so that validators only vote.
fn list_mirror(cluster: &Cluster) {
    let port = cluster.spare_port();
    let (client, peer) = (format!("http://127.0.0.1:{port}"), format!("127.0.0.1:{}", port + 1));
    let (file, addresses) = (".tidelog/cluster.toml", ["--peer", &peer, "--client", &client]);
    cluster
        .ok(&[&["found", "mirror", "m", "--id", "4", "--cluster", file], &addresses[..]].concat());
    cluster.ok(&["found", "set-mirrors", file, "--add", "exchange/m.mirror", "--agree", "1"]);
}

/// Starts the mirror on an empty disk. It must serve all of `log`, with proofs.
fn assert_mirrored(cluster: &Cluster, log: &str) {
    _ = fs::remove_dir_all(cluster.path("mirror/data"));
    let mut mirror = cluster.command(&["mirror", "--config", "mirror/node.toml"]);
    let said = fs::File::create(cluster.path("mirror.log")).unwrap();
    mirror.arg("--stop-with-input").stdin(Stdio::piped()).stderr(said);
    let (_mirror, port) = (Process(mirror.spawn().unwrap()), cluster.spare_port());
    let start = Instant::now();
    while get(port, "/readyz").0 != 200 {
        let said =
            || fs::read_to_string(cluster.path("mirror.log")).unwrap() + &get(port, "/v1/status").1;
        assert!(start.elapsed() < TIMEOUT, "the mirror is not ready: {}", said());
        std::thread::sleep(Duration::from_millis(50));
    }
    assert!(cluster.ok(&["read", "--current", "--via", "m"]) == log, "its log differs");

    let page = get(port, "/v1/log?from=0&limit=60&proofs=true").1;
    let page: serde_json::Value = serde_json::from_str(&page).unwrap();
    let proofs = page["proofs"].as_array().unwrap().iter();
    let verdicts =
        Vec::from_iter(proofs.filter_map(|it| it["body"]["checkpoint"]["batch"].as_str()));
    let invalid = verdicts.iter().filter(|batch| batch.is_empty()).count();
    assert!(
        (1..verdicts.len()).contains(&invalid),
        "some are mended, and some invalid: {verdicts:?}"
    );
}

fn outlives_every_disk_and_every_founder(release: &str) {
    let mut cluster = as_stored(&format!("{release}-with-liar"));
    let mut log = fs::read_to_string(cluster.path("log.txt")).unwrap();
    for node in 0..4 {
        cluster.edit(&cluster.config(node), "chunk_store_mb = 16", "chunk_store_mb = 18");
    }
    list_mirror(&cluster);
    cluster.ok(&["dev", "--no-run"]);
    cluster.start_all();
    assert_mirrored(&cluster, &log);

    (0..4).for_each(|node| until_the_cue(&cluster, node));
    for node in 0..4 {
        cluster.kill(node);
        fs::remove_dir_all(cluster.data(node)).unwrap();
        cluster.start(node);
        until_the_cue(&cluster, node);
        log += &(cluster.submit(node, &format!("after disk {node}")) + "\n");
    }
    assert_mirrored(&cluster, &log);

    for seat in 0..4 {
        cluster.replace(seat);
        cluster.ok(&["charter", "update", ".tidelog/cluster.toml"]);
    }
    // The mirror knows none of the present keys.
    fs::copy(cluster.path(".tidelog/cluster.toml"), cluster.path("mirror/cluster.toml")).unwrap();
    cluster.kill(3);
    assert_mirrored(&cluster, &log);
}

#[test]
fn the_log_of_190bdfcc_outlives_every_disk_and_every_founder() {
    outlives_every_disk_and_every_founder("190bdfcc");
}

#[test]
fn the_log_of_77a5a8b_outlives_every_disk_and_every_founder() {
    outlives_every_disk_and_every_founder("77a5a8b");
}
