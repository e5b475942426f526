//! Budgets, thinning, a full disk and a dead archive: each costs time, and none a saved transaction.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::thread;
use std::time::Instant;

use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::harness::{Cluster, until};

const BUDGET_MB: u64 = 18;

/// Four validators with the smallest budgets and the quota that those allow, not yet running.
pub fn cramped() -> Cluster {
    let cluster = Cluster::created(4);
    let path = cluster.path(".tidelog/cluster.toml");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(path, text.replace("unordered_bytes = 24000000", "unordered_bytes = 4000000"))
        .unwrap();
    for node in 0..4 {
        let path = cluster.path(&config(node));
        let limits = format!("chunk_store_mb = {BUDGET_MB}\nwhole_log_mb = {BUDGET_MB}");
        let text = fs::read_to_string(&path).unwrap();
        fs::write(path, text.replace("chunk_store_mb = 1024", &limits)).unwrap();
    }
    cluster
}

pub fn config(node: usize) -> String {
    format!(".tidelog/node-{node}/node.toml")
}

/// Saves `megabytes` of transactions through validator 0, ten of them at a time. Failing over could
/// put one in the log a second time, and at any later moment.
pub fn load(cluster: &Cluster, megabytes: usize) {
    for _ in 0..megabytes {
        let line = |_| format!("{:032x}", rand::random::<u128>()).repeat(3125) + "\n";
        let lines: String = (0..10).map(line).collect();
        let submit = ["submit", "--lines", "-", "--no-failover", "--timeout", "120"];
        cluster.piped(&submit, lines.as_bytes());
    }
}

fn first_entry(cluster: &Cluster, node: usize) -> String {
    cluster.ok(&["read", "--limit", "1", "--node", &node.to_string()]).trim_end().to_owned()
}

fn chunks_fit(cluster: &Cluster, node: usize) -> bool {
    let files = fs::read_dir(cluster.data(node).join("chunks")).unwrap();
    let sizes = files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len()));
    sizes.sum::<u64>() <= BUDGET_MB * 1_000_000
}

/// A validator that lags far refuses a current read.
pub fn caught_up_log(cluster: &Cluster, node: usize) -> Vec<String> {
    let ordered = cluster.status(0)["ordered"].as_u64();
    until("it has caught up", || cluster.status(node)["retrieved"].as_u64() >= ordered);
    cluster.log(node)
}

fn until_detail(cluster: &Cluster, node: usize, text: &str, is_there: bool) {
    until(&format!("\"{text}\" comes or goes"), || {
        cluster.status(node)["detail"].as_str().is_some_and(|it| it.contains(text) == is_there)
    });
}

#[test]
fn the_first_slot_is_read_after_every_validator_has_thinned_it_and_one_is_gone() {
    let mut cluster = cramped();
    cluster.start_all();
    // Longer than a chunk, so that no single validator's disk has all of it.
    let first = cluster.submit(3, &format!("{}.", "pay alice 10, ".repeat(20)));
    load(&cluster, 40);
    for node in 0..4 {
        until("the oldest segment is thinned", || {
            !cluster.data(node).join("log/0000000000").exists()
        });
        assert!(chunks_fit(&cluster, node));
        // One that lags may have skipped blocks, and `fsck` would miss those.
        let ordered = cluster.status(0)["ordered"].as_u64().unwrap();
        until("it has caught up", || cluster.status(node)["retrieved"].as_u64() >= Some(ordered));
    }

    (0..4).for_each(|node| cluster.kill(node));
    fs::remove_dir_all(cluster.data(3)).unwrap();
    for node in 0..3 {
        let report = cluster.ok(&["fsck", "--config", &config(node), "--json"]);
        assert!(!report.contains(r#""thinned_slots":0"#), "{report}");
        let mut grep = Command::new("grep");
        grep.args(["-rqF", first.split_once(' ').unwrap().1]).arg(cluster.data(node));
        assert_eq!(grep.status().unwrap().code(), Some(1), "validator {node} still has it whole");
        cluster.start(node);
    }
    (0..3).for_each(|node| cluster.until_voting(node));
    (0..3).for_each(|node| assert_eq!(first_entry(&cluster, node), first));
    until("it knows the size of its archive", || {
        cluster.status(0)["archive_bytes"].as_u64() > Some(0)
    });

    // The lost one gets the whole log back from nothing but thinned copies.
    cluster.start(3);
    cluster.until_voting(3);
    assert_eq!(caught_up_log(&cluster, 3).len(), 401);
}

/// A limit on file size fails writes as a full disk does, and needs no privilege.
fn limit_files(cluster: &Cluster, node: usize, current: Option<u64>) {
    let process = Pid::from_raw(cluster.process_id(node) as i32);
    prlimit(process, Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
}

#[test]
fn a_validator_that_can_start_again_but_not_store_chunks_stays_halted() {
    let cluster = Cluster::running(4);
    load(&cluster, 4);
    caught_up_log(&cluster, 3);
    limit_files(&cluster, 3, Some(1 << 20));
    let (start, mut halts, mut was_halted) = (Instant::now(), 0, false);
    until("it has been halted, and watched for a while", || {
        cluster.submit(0, &format!("pay {:?}", start.elapsed()));
        let is_halted = cluster.status(3)["state"] == "halted";
        halts += u64::from(is_halted && !was_halted);
        was_halted = is_halted;
        halts > 0 && start.elapsed().as_secs() >= 20
    });
    // Only a machine so busy that 5 s pass without a write may make it two halts more.
    assert!(halts <= 2 + 2 * (start.elapsed().as_secs() / 5), "it was halted {halts} times");

    limit_files(&cluster, 3, None);
    cluster.until_voting(3);
}

/// An alert needs that count, since each halt may be over before the next scrape.
#[test]
fn halts_that_are_far_apart_are_counted() {
    let cluster = Cluster::running(4);
    let halts = || cluster.status(3)["halts"].as_u64().unwrap();
    assert_eq!(halts(), 0);
    for round in 0..2 {
        let before = halts();
        limit_files(&cluster, 3, Some(0));
        cluster.submit(0, &format!("pay {round}"));
        until("the halt is counted", || halts() > before);
        limit_files(&cluster, 3, None);
        cluster.until_voting(3);
    }
    assert!(cluster.status(3)["disk_free_bytes"].as_u64() > Some(0));
}

#[test]
fn a_validator_that_cannot_write_says_so_serves_reads_and_resumes_by_itself() {
    let mut cluster = Cluster::running(4);
    let before = cluster.submit(3, "before");
    assert_eq!(cluster.log(3), std::slice::from_ref(&before));

    limit_files(&cluster, 3, Some(0));
    let during = cluster.submit(0, "during");
    until("it stops voting", || cluster.status(3)["state"] == "halted");
    until_detail(&cluster, 3, "cannot write", true);
    assert_eq!(first_entry(&cluster, 3), before);

    limit_files(&cluster, 3, None);
    cluster.until_voting(3);
    cluster.kill(0);
    let after = cluster.submit(3, "needs its vote");
    assert_eq!(cluster.log(3), [before, during, after]);
}

#[test]
fn a_dead_archive_raises_the_alarm_and_costs_only_time() {
    let mut cluster = cramped();
    let archive = cluster.data(3).join("archive");
    fs::write(&archive, "a file where the folder should be").unwrap();
    cluster.start_all();
    let first = cluster.submit(0, "pay alice 10");

    // Its whole log fills and its reading pauses, but the others' checkpoints release its chunks.
    load(&cluster, 30);
    until_detail(&cluster, 3, "the archive cannot", true);
    until("it logs that", || cluster.logged(3).contains("ERROR the archive cannot"));
    assert_eq!(first_entry(&cluster, 3), first);

    // Now neither a checkpoint nor a batch has a quorum without it.
    cluster.kill(2);
    thread::scope(|scope| {
        scope.spawn(|| load(&cluster, 30));
        until_detail(&cluster, 3, "too full to vote", true);
        let held = chunks_fit(&cluster, 3);
        until("the metric that pages is set", || {
            cluster.has_metric(3, "tidelog_chunk_store_full 1")
        });
        until("another firm's table shows that it does not vote", || {
            let table = cluster.run(&["status", "--via", "0"], b"").stdout;
            let is_full = |row: &str| row.split_whitespace().take(3).eq(["3*", "node-3", "full"]);
            String::from_utf8(table).unwrap().lines().any(is_full)
        });
        fs::remove_file(archive).unwrap();
        assert!(held);
    });
    until_detail(&cluster, 3, "the archive cannot", false);
    until("the page ends", || cluster.has_metric(3, "tidelog_chunk_store_full 0"));
    let logs = [3, 1].map(|node| caught_up_log(&cluster, node));
    assert_eq!([logs[0].len(), logs[1].len()], [601; 2]);
    assert!(logs[0] == logs[1], "the logs differ");
}

#[test]
fn fsck_finds_damage_that_the_validator_then_repairs_from_its_peers() {
    let mut cluster = Cluster::running(4);
    let log = ["pay alice 10", "pay bob 20"].map(|text| cluster.submit(0, text));
    assert_eq!(cluster.log(3), log);
    let fsck = ["fsck", "--config", &config(3)];
    assert!(cluster.refusal(&fsck).contains("another process holds the data folder"));
    cluster.terminate(3);
    assert!(cluster.ok(&fsck).starts_with("safety records  intact"));

    let segment = cluster.data(3).join("log/0000000000");
    let mut bytes = fs::read(&segment).unwrap();
    let amount = bytes.windows(8).position(|text| text == b"alice 10").unwrap() + 6;
    bytes[amount] = b'9';
    fs::write(segment, bytes).unwrap();
    let (found, slot) = (cluster.run(&fsck, b""), log[0].split('.').next().unwrap());
    assert_eq!(found.status.code(), Some(1));
    assert!(
        String::from_utf8(found.stdout).unwrap().contains(&format!("slots   {slot} to {slot}"))
    );

    cluster.start(3);
    cluster.until_voting(3);
    until("it has repaired the slot", || cluster.logged(3).contains("repaired the whole log"));
    assert_eq!(cluster.log(3), log);
    cluster.terminate(3);
    assert!(cluster.ok(&fsck).ends_with("repaired file   log/0000000000\n"));
}

#[test]
fn a_validator_that_has_lost_only_its_log_says_that_it_has_chunks_to_restore() {
    let mut cluster = Cluster::running(4);
    let first = cluster.submit(0, "pay alice 10");
    assert_eq!(cluster.log(3).len(), 1);
    let log = [first, cluster.submit(0, "pay bob 20")];
    assert_eq!(cluster.log(3), log);
    let held = cluster.status(3)["retrieved"].as_u64().unwrap();
    (0..4).for_each(|node| cluster.kill(node));
    fs::remove_dir_all(cluster.data(3).join("log")).unwrap();

    // With no peer to fetch from. The second start finds a log with nothing wrong but its length.
    let unrestored = |cluster: &Cluster| cluster.status(3)["unrestored_slots"].as_u64();
    for _ in 0..2 {
        cluster.start(3);
        until("it says what it lacks", || cluster.known_losses(3) > Some(0));
        cluster.kill(3);
    }
    cluster.start_all();
    until("it has restored all", || unrestored(&cluster) == Some(0));
    assert!(cluster.status(3)["retrieved"].as_u64() >= Some(held));
    assert_eq!(cluster.log(3), log);
}

fn spilled_objects(cluster: &Cluster, node: usize) -> Vec<PathBuf> {
    let files = fs::read_dir(cluster.data(node).join("archive/spilled/000000/000"));
    let paths = files.into_iter().flatten().map(|file| file.unwrap().path());
    paths.filter(|path| path.file_name().unwrap().to_str().unwrap().starts_with('0')).collect()
}

/// Nobody downloads, so the spilled chunks are all that there is of the oldest transactions.
#[test]
fn validators_that_only_vote_restore_spilled_chunks_that_they_lose_in_turn() {
    let mut cluster = cramped();
    (0..3).for_each(|node| cluster.edit(&config(node), "\ndata = ", "\nvote_only = true\ndata = "));
    // With validator 3 away, every certificate needs all the others. So each of them is sure to get a
    // chunk of every batch, and no chunk is to spare.
    (0..3).for_each(|node| cluster.start(node));
    (0..3).for_each(|node| cluster.until_voting(node));
    load(&cluster, 30);
    let ordered = cluster.status(0)["ordered"].as_u64();

    let unrestored = |cluster: &Cluster, node| cluster.status(node)["unrestored_slots"].as_u64();
    for node in 0..3 {
        until("it has spilled chunks", || spilled_objects(&cluster, node).len() > 2);
        (0..3).for_each(|node| cluster.kill(node));
        for object in spilled_objects(&cluster, node) {
            match node {
                1 => fs::remove_file(object).unwrap(),
                _ => fs::write(object, "what a bad disk made of it").unwrap(),
            }
        }
        // With no peer to ask for a chunk or to fetch from, it must find that by itself.
        cluster.start(node);
        until("it says what it lacks", || unrestored(&cluster, node) > Some(1));
        (0..3).filter(|other| *other != node).for_each(|other| cluster.start(other));
        until("it has restored them", || unrestored(&cluster, node) == Some(0));
    }

    // Validator 0 still keeps the batches that it accepted, so it must not help.
    cluster.kill(0);
    cluster.start(3);
    until("it has caught up", || cluster.status(3)["retrieved"].as_u64() >= ordered);
    assert_eq!(cluster.log(3).len(), 300);
}

#[test]
fn nobody_is_ready_while_more_than_f_are_connected_and_do_not_vote() {
    let mut cluster = Cluster::running(4);
    cluster.submit(0, "pay alice 10");
    let has_quorum =
        |cluster: &Cluster| cluster.run(&["status", "--node", "0"], b"").status.success();
    for node in [2, 3] {
        cluster.kill(node);
    }
    for node in [2, 3] {
        fs::rename(cluster.data(node), cluster.path(&format!("kept-{node}"))).unwrap();
        cluster.start(node);
    }
    until_detail(&cluster, 0, "that a quorum needs are voting", true);
    until("`status` fails", || !has_quorum(&cluster));

    for node in [2, 3] {
        cluster.kill(node);
        fs::remove_dir_all(cluster.data(node)).unwrap();
        fs::rename(cluster.path(&format!("kept-{node}")), cluster.data(node)).unwrap();
        cluster.start(node);
    }
    until_detail(&cluster, 0, "quorum", false);
    until("`status` passes", || has_quorum(&cluster));
}

#[test]
fn fsck_still_misses_lost_chunks_after_a_start_that_could_not_restore_them() {
    let mut cluster = Cluster::running(4);
    cluster.submit(3, "pay alice 10");
    (0..4).for_each(|node| _ = cluster.terminate(node));
    fs::remove_dir_all(cluster.data(3).join("chunks")).unwrap();
    let fsck = ["fsck", "--config", &config(3)];
    until("a start has moved the loss into the journal", || {
        cluster.start(3);
        until("it knows of the loss", || cluster.known_losses(3).is_some_and(|it| it > 0));
        cluster.terminate(3);
        let found = cluster.run(&fsck, b"");
        assert_eq!(found.status.code(), Some(1));
        String::from_utf8(found.stdout).unwrap().contains("MISSING chunks  of any slot")
    });
}
