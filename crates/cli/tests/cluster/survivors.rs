//! "When more than f are lost" in `docs/operations.md`, step by step.

use std::fs;
use std::process::Command;

use serde_json::Value;

use crate::harness::{Cluster, until};

const PAYMENTS: [&str; 3] = ["pay alice 10", "pay bob 20", "pay carol 30"];

#[test]
fn the_survivors_of_more_than_f_lost_disks_export_the_log() {
    let mut cluster = Cluster::running(4);
    for (nth, payment) in PAYMENTS.into_iter().enumerate() {
        cluster.ok(&["submit", payment, "--timeout", "120", "--receipt", &format!("{nth}.json")]);
    }
    let survivors = [0, 1];
    for node in survivors {
        assert_eq!(cluster.log(node).len(), PAYMENTS.len());
    }
    for node in [2, 3] {
        cluster.kill(node);
        fs::remove_dir_all(cluster.data(node)).unwrap();
    }

    // 1. Stop all validators, and copy every surviving data folder and archive.
    for node in survivors {
        assert!(cluster.terminate(node).success());
        let (data, copy) = (cluster.data(node), cluster.path(&format!("copy-{node}")));
        assert!(Command::new("cp").arg("-a").args([data, copy]).status().unwrap().success());
    }

    // 2. Start the survivors again, and export the log.
    survivors.into_iter().for_each(|node| cluster.start(node));
    for node in survivors {
        until("it serves", || cluster.status(node)["ordered"].as_u64() > Some(0));
        assert_eq!(cluster.status(node)["state"], "starting");
    }
    let node = survivors.into_iter().min_by_key(|node| cluster.status(*node)["ordered"].as_u64());
    let read = cluster.run(&["read", "--node", &node.unwrap().to_string(), "--json"], b"");
    let [export, ending] = [read.stdout, read.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(ending.contains("cannot tell how far the log goes"), "{ending}");
    assert_eq!(export.lines().count(), PAYMENTS.len());

    // 3. Hold that against the clients' receipts.
    for (nth, line) in export.lines().enumerate() {
        let file = format!("{nth}.json");
        cluster.ok(&["verify", &file]);
        let receipt = fs::read_to_string(cluster.path(&file)).unwrap();
        let [entry, receipt] =
            [line, &receipt].map(|it| serde_json::from_str::<Value>(it).unwrap());
        assert_eq!((&entry["slot"], &entry["index"]), (&receipt["slot"], &receipt["index"]));
        assert_eq!(entry["data"], receipt["transaction"]);
    }
}
