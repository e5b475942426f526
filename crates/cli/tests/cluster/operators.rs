//! What the operator of one validator can do, and is told.

use std::fs;
use std::process::{Command, Stdio};
use std::sync::Arc;

use rustix::process::Signal;
use serde_json::Value;
use tidelog_core::Digest;
use tidelog_node::Config;
use tidelog_store::{FolderArchive, FolderDisk, Store};

use crate::harness::{Cluster, Process, until};

const CLUSTER_FILE: &str = ".tidelog/cluster.toml";

/// Four validators of which the second is Acme's, not yet running.
fn with_acme() -> Cluster {
    let cluster = Cluster::created(4);
    cluster.edit(
        CLUSTER_FILE,
        "name = \"node-1\"",
        "name = 'acme'\ncontact = 'Dana, extension 12'",
    );
    cluster
}

/// The row of `node` in the table that `status` prints with `options`, whether or not it fails.
fn row(cluster: &Cluster, options: &[&str], node: usize) -> String {
    let table = cluster.run(&[&["status"], options].concat(), b"").stdout;
    String::from_utf8(table).unwrap().lines().nth(1 + node).unwrap_or_default().into()
}

fn admit_only(cluster: &Cluster, node: usize, token: &str) {
    let hash = Digest::of(token.as_bytes());
    let client = format!(
        "[[port.clients]]\nname = 'ops'\ntoken_sha256 = '{hash}'\nrights = ['submit', 'read']"
    );
    let file = format!(".tidelog/node-{node}/node.toml");
    cluster.edit(&file, "[listen]", &format!("{client}\n[listen]"));
}

fn acme_metric(name: &str) -> String {
    format!("tidelog_member_{name}{{validator=\"1\",name=\"acme\"}} 1")
}

#[test]
fn a_token_for_one_validator_is_enough_to_submit_read_and_see_them_all() {
    let mut cluster = Cluster::created(7);
    for node in 0..7 {
        admit_only(&cluster, node, &format!("token of {node}"));
        cluster.start(node);
    }
    fs::write(cluster.path("token"), "token of 5").unwrap();
    let url = format!("http://127.0.0.1:{}", cluster.client_port(5));
    let ways = [["--via", "5"], ["--via", "node-5"], ["--via", &url]];
    for (earlier, way) in ways.into_iter().enumerate() {
        let command =
            |args: &[&str]| cluster.run(&[args, &way, &["--token-file", "token"]].concat(), b"");
        until("all are seen to vote", || {
            let status = command(&["status"]);
            status.status.success()
                && String::from_utf8_lossy(&status.stdout).matches("voting").count() == 7
        });
        let rows: Value = serde_json::from_slice(&command(&["status", "--json"]).stdout).unwrap();
        assert_eq!((&rows[0]["heard_by"], &rows[5]["heard_by"]), (&5.into(), &Value::Null));
        for payment in 0..10 {
            let saved =
                command(&["submit", &format!("payment {earlier}.{payment}"), "--timeout", "120"]);
            let said = String::from_utf8(saved.stderr).unwrap();
            assert!(saved.status.success(), "{said}");
        }
        let log = String::from_utf8(command(&["read", "--current"]).stdout).unwrap();
        assert_eq!(log.lines().count(), 10 * (earlier + 1));
    }
    cluster.kill(2);
    until("it is missed", || {
        row(&cluster, &["--via", "5", "--token-file", "token"], 2).contains("unreachable")
    });
}

#[test]
fn status_passes_on_nothing_that_a_validator_said_before_it_was_stopped() {
    let cluster = Cluster::running(4);
    until("it is heard to vote", || row(&cluster, &["--via", "0"], 1).contains("voting"));
    // Like a machine that is switched off, a frozen process closes no connection.
    cluster.signal(1, Signal::STOP);
    cluster.submit(0, "by now, all that it has sent has arrived");
    let row = row(&cluster, &["--via", "0"], 1);
    assert!(row.contains("unreachable"), "{row}");
}

#[test]
fn a_validator_that_lacks_old_blocks_says_so_in_the_figures_that_its_peers_get() {
    let mut cluster = Cluster::running(4);
    for payment in 0..5 {
        cluster.submit(3, &format!("payment {payment}"));
    }
    assert_eq!(cluster.log(3).len(), 5);
    (0..4).for_each(|node| cluster.kill(node));
    let open = |node| {
        let config = Config::load(&cluster.path(&format!(".tidelog/node-{node}/node.toml")));
        let disk = Arc::new(FolderDisk::open(cluster.data(node)).unwrap());
        let archive = Arc::new(FolderArchive::new(disk.clone()));
        Store::open(disk, archive, config.unwrap().store_settings()).unwrap().0
    };
    // It has lost its blocks, and has been given only the newest, as by a fast-forward.
    let newest = (0..4).filter_map(|node| open(node).blocks().newest().unwrap());
    let newest = newest.max_by_key(|full| full.block.number).unwrap();
    let missing = newest.block.number.0 - 1;
    fs::remove_dir_all(cluster.data(3).join("blocks")).unwrap();
    cluster.refusal(&["fsck", "--rebuild", "--config", ".tidelog/node-3/node.toml"]);
    open(3).blocks().backfill(&[newest]).unwrap();

    cluster.start(3);
    until("it counts them", || cluster.known_losses(3) == Some(missing));
    assert!(cluster.detail(3).contains(&format!("it is fetching blocks 1 to {missing}")));
}

#[test]
fn without_a_quorum_status_fails_and_the_survivors_log_who_is_missing() {
    let mut cluster = with_acme();
    cluster.start_all();
    cluster.kill(1);
    until("it is missed", || row(&cluster, &[], 1).contains("call Dana, extension 12"));
    cluster.ok(&["status"]);
    assert!(!cluster.logged(0).contains("WARN"));

    // A frozen process keeps its connections.
    cluster.signal(2, Signal::STOP);
    until("it is logged", || cluster.logged(0).contains("nothing can be saved here"));
    until("it logs that", || cluster.logged(0).contains("it does not hear acme"));
    for options in [&[][..], &["--via", "0"], &["--node", "0"], &["--json"]] {
        assert!(cluster.refusal(&[&["status"], options].concat()).contains("no quorum"));
    }
    cluster.signal(2, Signal::CONT);
    until("the end is logged", || cluster.logged(0).contains("it has a quorum again"));
    until("status succeeds", || cluster.run(&["status"], b"").status.success());
}

#[test]
fn a_second_process_with_one_key_is_reported_by_the_owner_and_its_peers_and_restarts_are_not() {
    let mut cluster = with_acme();
    cluster.start_all();
    for _ in 0..3 {
        cluster.kill(1);
        cluster.start(1);
        until("it is back", || cluster.status(1)["peers"] == 3);
    }
    assert!((0..4).all(|node| cluster.status(node)["keys_used_twice"] == Value::Array(Vec::new())));

    let elsewhere =
        "cluster = 'cluster.toml'\nkey = 'node-1/node.key'\ndata = 'stolen'\n[listen]\n";
    let ports = format!("peers = '127.0.0.1:{}'\nclients = '127.0.0.1:0'", cluster.spare_port());
    fs::write(cluster.path(".tidelog/thief.toml"), format!("{elsewhere}{ports}")).unwrap();
    let mut thief = cluster.command(&["node", "--config", ".tidelog/thief.toml"]);
    let thief = Process(thief.stderr(Stdio::null()).spawn().unwrap());
    // The thief can dial only the higher ids.
    for node in 1..4 {
        until("it is reported", || cluster.has_metric(node, &acme_metric("key_used_twice")));
    }
    drop(thief);
    until("the owner logs it", || {
        cluster.logged(1).contains("a second process with this validator's key")
    });
    until("a peer logs it", || cluster.logged(2).contains("the key of validator 1 (acme: Dana"));
    assert!(row(&cluster, &[], 3).contains("two processes use the key of acme"));
}

#[test]
fn a_key_that_was_used_while_its_owner_was_down_is_reported_when_the_owner_returns() {
    let mut cluster = with_acme();
    cluster.start_all();
    cluster.kill(1);
    assert!(
        Command::new("cp")
            .arg("-a")
            .args([".tidelog/node-1", ".tidelog/thief"].map(|it| cluster.path(it)))
            .status()
            .unwrap()
            .success()
    );
    cluster.start_from(1, ".tidelog/thief/node.toml");
    cluster.until_voting(1);
    (0..3).for_each(|payment| drop(cluster.submit(1, &format!("pay mallory {payment}"))));
    assert!(cluster.has_metric(1, "tidelog_disk_was_old 0"));
    cluster.kill(1);
    cluster.start(1);
    until("it says so", || row(&cluster, &[], 1).contains("promises that its disk did not know"));
    assert!(cluster.has_metric(1, "tidelog_disk_was_old 1"));
}

/// Gives Acme a small quota, and submits far more to it with `options` until the others name it.
fn overload_acme(cluster: &mut Cluster, options: &[&str]) {
    cluster.edit(
        CLUSTER_FILE,
        "name = 'acme'",
        "name = 'acme'\nquota = { transactions_per_s = 200 }",
    );
    (0..4).for_each(|node| cluster.start(node));
    until("Acme votes", || row(cluster, &["--via", "3"], 1).contains("voting"));
    let lines: String = (0..40_000).map(|number| format!("{number}\n")).collect();
    fs::write(cluster.path("lines"), lines).unwrap();
    let mut submit =
        cluster.command(&["submit", "--lines", "lines", "--via", "acme", "--timeout", "120"]);
    let _submit = Process(submit.args(options).stdout(Stdio::null()).spawn().unwrap());
    until("a peer logs it", || {
        cluster.logged(0).contains("(acme: Dana, extension 12) is at its quota")
    });
    until("status shows it", || {
        row(cluster, &["--via", "3"], 1).contains("at its quota; call Dana")
    });
}

#[test]
fn a_lane_at_its_quota_keeps_its_client_waiting_and_is_named_by_the_others() {
    let mut cluster = with_acme();
    overload_acme(&mut cluster, &[]);
    assert!(
        cluster.has_metric(0, "tidelog_member_quota_used_ratio{validator=\"2\",name=\"node-2\"} 0")
    );
    // All the lines in one batch would have stopped the lane for minutes.
    assert!(cluster.status(1)["lane_height"].as_u64().unwrap() >= 20);
}

#[test]
fn a_lane_whose_only_client_is_held_to_the_default_rate_counts_as_at_its_quota() {
    let mut cluster = with_acme();
    admit_only(&cluster, 1, "sesame");
    fs::write(cluster.path("token"), "sesame").unwrap();
    overload_acme(&mut cluster, &["--token-file", "token"]);
}

#[test]
fn a_new_name_takes_a_reload_and_no_restart() {
    let mut cluster = Cluster::created(4);
    cluster.start_all();
    cluster.edit(CLUSTER_FILE, "node-1", "acme");
    cluster.signal(0, Signal::HUP);
    until("it is used", || cluster.has_metric(0, &acme_metric("heard")));
}

#[test]
fn status_claims_nothing_that_the_one_node_it_asks_has_not_told_it() {
    let mut cluster = with_acme();
    cluster.start_all();
    let status = |cluster: &Cluster| {
        String::from_utf8(cluster.run(&["status", "--via", "0"], b"").stdout).unwrap()
    };
    let releases = format!(
        "that 4 of 4 nodes speak.\nRelease {} runs at 1 of 4. The release of 3 is unknown",
        env!("CARGO_PKG_VERSION")
    );
    until("it has heard all its peers", || status(&cluster).contains(&releases));

    cluster.kill(0);
    let table = status(&cluster);
    assert!(table.contains("node-0  unreachable") && !table.contains("Dana"), "{table}");
}
