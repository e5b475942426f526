//! Validators are killed, paused, wiped and rolled back. What was saved stays where it was.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;

use rustix::process::Signal;
use serde_json::Value;
use tidelog_core::{BlockNumber, FullBlock};
use tidelog_store::{FolderDisk, Store};

use crate::harness::{Cluster, Process, until};

/// With `absent` killed, every quorum of the four needs `node`.
fn assert_full_member(cluster: &mut Cluster, node: usize, absent: usize, mut log: Vec<String>) {
    cluster.until_voting(node);
    cluster.kill(absent);
    log.push(cluster.submit(node, "needs its vote"));
    assert_eq!(cluster.log(node), log);
}

#[test]
fn the_log_goes_on_without_a_killed_validator_which_then_catches_up() {
    let mut cluster = Cluster::running(4);
    let before = cluster.submit(3, "before");
    cluster.kill(3);
    let during = cluster.submit(0, "during");
    assert!(cluster.ok(&["status"]).contains("unreachable"));
    cluster.start(3);
    assert_full_member(&mut cluster, 3, 0, vec![before, during]);
}

#[test]
fn a_client_moves_on_from_a_dead_validator() {
    let mut cluster = Cluster::running(4);
    cluster.kill(0);
    cluster.ok(&["submit", "pay alice 10"]);
    assert!(cluster.ok(&["read", "--current"]).contains("pay alice 10"));
}

#[test]
fn nothing_saved_is_lost_when_all_are_killed_under_load() {
    let mut cluster = Cluster::running(4);
    let mut saved = BTreeSet::new();
    for round in 0..3 {
        let mut submit = cluster.command(&["submit", "--lines", "-", "--json"]);
        submit.args(["--node", &round.to_string()]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut client = Process(submit.stderr(Stdio::null()).spawn().unwrap());
        let (mut input, output) = (client.0.stdin.take().unwrap(), client.0.stdout.take().unwrap());
        let load = std::thread::spawn(move || {
            for number in 0.. {
                std::thread::sleep(std::time::Duration::from_micros(100));
                if writeln!(input, "round {round} payment {number}").is_err() {
                    return;
                }
            }
        });
        for line in BufReader::new(&mut { output }).lines().take(3000) {
            let told: Value = serde_json::from_str(&line.unwrap()).unwrap();
            let (slot, index, number) = (&told["slot"], &told["index"], &told["number"]);
            saved.insert(format!("{slot}.{index} round {round} payment {number}"));
        }
        (0..4).for_each(|node| cluster.signal(node, Signal::KILL));
        (0..4).for_each(|node| cluster.kill(node));
        drop(client);
        load.join().unwrap();
        cluster.start_all();
    }

    assert_eq!(saved.len(), 9000);
    let logs: Vec<_> = (0..4).map(|node| cluster.log(node)).collect();
    for log in &logs {
        assert!(saved.is_subset(&log.iter().cloned().collect()));
        assert!(log.iter().zip(&logs[0]).all(|(one, other)| one == other));
    }
    assert!((0..4).all(|node| !cluster.logged(node).contains("recovering")));
}

#[test]
fn a_wiped_validator_recovers_in_an_idle_cluster_of_four() {
    let mut cluster = Cluster::running(4);
    let before = cluster.submit(2, "before");
    cluster.kill(2);
    fs::remove_dir_all(cluster.data(2)).unwrap();
    cluster.start(2);
    assert_full_member(&mut cluster, 2, 1, vec![before]);
    until("it logs that", || cluster.logged(2).contains("recovering"));
}

#[test]
fn a_validator_notices_that_its_disk_is_an_old_copy() {
    let mut cluster = Cluster::running(4);
    let first = cluster.submit(1, "first");
    cluster.kill(1);
    let copy = Command::new("cp").arg("-R").args([cluster.data(1), cluster.path("copy")]).status();
    assert!(copy.unwrap().success());
    cluster.start(1);
    cluster.until_voting(1);
    let forgotten: Vec<_> = (0..5).map(|i| cluster.submit(1, &format!("forgotten {i}"))).collect();

    cluster.kill(1);
    fs::remove_dir_all(cluster.data(1)).unwrap();
    fs::rename(cluster.path("copy"), cluster.data(1)).unwrap();
    // Only its peers can tell it now.
    cluster.say_moved(1);
    cluster.start(1);
    assert_full_member(&mut cluster, 1, 3, [vec![first], forgotten].concat());
    until("it logs that", || cluster.logged(1).contains("recovering"));
}

#[test]
fn without_a_quorum_nothing_is_saved_and_status_says_why() {
    let cluster = Cluster::running(4);
    [2, 3].into_iter().for_each(|node| cluster.signal(node, Signal::STOP));
    let refusal = cluster.refusal(&["submit", "patient", "--timeout", "1", "--no-failover"]);
    assert!(refusal.contains("the outcome is unknown"), "{refusal}");
    until("the halt is noticed", || cluster.status(0)["detail"].to_string().contains("quorum"));

    [2, 3].into_iter().for_each(|node| cluster.signal(node, Signal::CONT));
    let retried = cluster.submit(0, "patient");
    assert_eq!(cluster.log(3), [retried]);
}

#[test]
fn with_more_than_f_disks_gone_the_log_halts_and_the_survivors_can_export_it() {
    let mut cluster = Cluster::running(4);
    let saved = vec![cluster.submit(0, "pay alice 10")];
    (0..2).for_each(|node| assert_eq!(cluster.log(node), saved));
    (0..4).for_each(|node| cluster.kill(node));
    (2..4).for_each(|node| fs::remove_dir_all(cluster.data(node)).unwrap());
    (0..4).for_each(|node| cluster.start(node));

    let export = || cluster.run(&["read", "--node", "0"], b"").stdout;
    until("a survivor serves its log", || export().trim_ascii_end() == saved[0].as_bytes());
    cluster.refusal(&["submit", "too late", "--timeout", "3"]);
    assert!((2..4).all(|node| cluster.status(node)["state"] == "recovering"));
}

fn store_of(cluster: &Cluster, node: usize) -> Store {
    let config = tidelog_node::Config::load(&cluster.path(&cluster.config(node))).unwrap();
    let disk = Arc::new(FolderDisk::open(config.data()).unwrap());
    let archive = config.archive(disk.clone()).unwrap();
    Store::open(disk, archive, config.store_opening()).unwrap().0
}

fn first_block_of_epoch_1(cluster: &Cluster, node: usize) -> Arc<FullBlock> {
    let store = store_of(cluster, node);
    let mut blocks = (1..).map_while(|it| store.blocks().get(BlockNumber(it)).unwrap());
    blocks.find(|it| it.follows_handover()).unwrap()
}

/// The whole cluster is put back to before its first handover, witnesses included, so no peer has the proof.
#[test]
fn a_validator_that_has_the_first_block_of_epoch_1_votes_in_epoch_0_while_nobody_has_the_proof() {
    let (mut cluster, backup) = (Cluster::running(4), tempfile::tempdir().unwrap());
    let (folder, backup) = (cluster.path(""), backup.path());
    let copy = |from: &Path, to: &Path| {
        assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
    };
    cluster.submit(0, "pay alice 10");
    (0..4).for_each(|node| cluster.kill(node));
    copy(&folder, backup);
    (0..4).for_each(|node| cluster.start(node));
    fs::write(cluster.path("next.charter"), cluster.ok(&["charter", "draft"])).unwrap();
    for node in 0..3 {
        cluster.ok(&["charter", "approve", "next.charter", "--config", &cluster.config(node)]);
    }
    cluster.ok(&["charter", "submit", "next.charter", "approvals", "--timeout", "120s"]);
    cluster.submit(0, "pay bob 10");
    cluster.log(0);
    (0..4).for_each(|node| cluster.kill(node));
    let first_block = first_block_of_epoch_1(&cluster, 0);
    fs::remove_dir_all(&folder).unwrap();
    copy(backup, &folder);
    store_of(&cluster, 3).blocks().backfill(&[first_block]).unwrap();

    (0..4).for_each(|node| cluster.say_moved(node));
    (0..4).for_each(|node| cluster.start(node));
    cluster.until_voting(3);
}

/// A commit syncs its blocks before the journal, so a power cut can leave an epoch's first block without its proof.
/// If no validator has stored that proof, they must all sign it again.
#[test]
fn a_validator_whose_entry_into_an_epoch_was_cut_short_does_not_wait_for_the_proof() {
    let mut cluster = Cluster::running(4);
    cluster.kill(3);
    cluster.ok(&["charter", "rotate", "--config", &cluster.config(3)]);
    let draft = cluster.ok(&["charter", "draft", "--seat", "3=node-3.member"]);
    fs::write(cluster.path("next.charter"), draft).unwrap();
    for node in 0..3 {
        cluster.ok(&["charter", "approve", "next.charter", "--config", &cluster.config(node)]);
    }
    cluster.ok(&["charter", "submit", "next.charter", "approvals", "--timeout", "120s"]);
    let log = vec![cluster.submit(0, "pay alice 10")];
    (0..3).for_each(|node| _ = cluster.log(node));
    (0..3).for_each(|node| cluster.kill(node));

    let first_block = first_block_of_epoch_1(&cluster, 0);
    store_of(&cluster, 3).blocks().backfill(&[first_block]).unwrap();

    cluster.start(3);
    until("it misses its peers", || cluster.logged(3).contains("it needs a quorum"));
    assert!(!cluster.logged(3).contains("lost the handovers"));
    (0..3).for_each(|node| cluster.start(node));
    // It refuses current reads while it is far behind.
    until("it has caught up", || {
        cluster.run(&["read", "--current", "--node", "3"], b"").status.success()
    });
    assert_full_member(&mut cluster, 3, 0, log);
}
