//! A new disk gets its shares from shards, and rebuilds only what no running shard has (rule S7).

use std::fs;

use crate::harness::{Cluster, until};

const BATCHES: u64 = 40;
const BATCH_BYTES: u64 = 300_000;

/// Gives validator 0 an empty disk, and returns how many bytes it has downloaded once that is restored.
fn replace_disk(cluster: &mut Cluster) -> u64 {
    cluster.kill(0);
    fs::remove_dir_all(cluster.data(0)).unwrap();
    cluster.start(0);
    cluster.until_voting(0);
    until("its shares are restored", || cluster.status(0)["unrestored_slots"] == 0);
    cluster.status(0)["channels"][2]["received_bytes"].as_u64().unwrap()
}

#[test]
fn a_new_disk_downloads_about_its_own_share_from_shards() {
    // Three chunks give a batch. The coordinator is node 7.
    let mut cluster = Cluster::created_with_shards(7, 1, 4);
    cluster.start_all();
    for batch in 0..BATCHES {
        let line = format!("{batch:06}").repeat(BATCH_BYTES as usize / 6);
        cluster.piped(&["submit", "--node", "1", "--file", "-"], line.as_bytes());
    }
    let ordered = cluster.status(1)["ordered"].as_u64();
    until("the shards have all", || cluster.status(7)["retrieved"].as_u64() >= ordered);
    let (log, bytes) = (BATCHES * BATCH_BYTES, replace_disk(&mut cluster));
    assert!((log / 3..log * 2 / 3).contains(&bytes), "{bytes} bytes for a log of {log}");

    [7, 8].into_iter().for_each(|node| cluster.kill(node));
    assert!(replace_disk(&mut cluster) >= log / 3);
    cluster.terminate(0);
    cluster.ok(&["fsck", "--config", &cluster.config(0)]);
}
