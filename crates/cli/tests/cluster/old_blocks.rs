//! Blocks that have moved to the archive still serve readers, and peers that have lost their disks (rule S11).

use std::fs;

use crate::harness::{Cluster, until};
use crate::storage::caught_up_log;

#[test]
fn a_wiped_validator_and_a_new_mirror_get_the_whole_log_from_peers_whose_old_blocks_are_archived() {
    let mut cluster = Cluster::created_with_mirrors(4, 1);
    for node in 0..5 {
        cluster.edit(&cluster.config(node), "[limits]", "[limits]\nblocks_mb = 1");
    }
    (0..4).for_each(|node| cluster.start(node));
    (0..4).for_each(|node| cluster.until_voting(node));
    let mut log = vec![cluster.submit(0, "first")];
    // Each barrier takes a block, and leaves no entry.
    let has_moved = |node| {
        !cluster.data(node).join("blocks/0000000003").exists()
            && cluster.data(node).join("archive/blocks").exists()
    };
    std::thread::scope(|threads| {
        for node in 0..4 {
            let cluster = &cluster;
            threads.spawn(move || {
                while !(0..4).all(has_moved) {
                    assert_ne!(cluster.get(node, "/v1/head").0, 0, "validator {node} has ended");
                }
            });
        }
    });
    log.push(cluster.submit(1, "last"));
    cluster.kill(3);
    fs::remove_dir_all(cluster.data(3)).unwrap();
    [3, 4].into_iter().for_each(|node| cluster.start(node));
    cluster.until_voting(3);
    until("its shares are restored", || cluster.status(3)["unrestored_slots"] == 0);
    cluster.kill(0);
    cluster.until_ready(4);
    cluster.start(0);
    cluster.until_voting(0);
    assert_eq!(caught_up_log(&cluster, 4), log);
    let position = log[0].split(' ').next().unwrap();
    for node in 0..5 {
        let receipt = cluster.ok(&["receipt", position, "--node", &node.to_string()]);
        assert!(cluster.piped(&["verify", "-"], receipt.as_bytes()).contains("first"));
        until("the blocks keep their budget", || {
            cluster.status(node)["block_bytes"].as_u64() < Some(1_000_000)
        });
    }
    (0..5).for_each(|node| _ = cluster.terminate(node));
    (0..5).for_each(|node| _ = cluster.ok(&["fsck", "--config", &cluster.config(node)]));
}
