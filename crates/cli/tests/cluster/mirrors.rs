//! Mirrors, as a firm adds, uses, loses and removes them.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Cluster, Process, until};

const CLUSTER_FILE: &str = ".tidelog/cluster.toml";

/// Four validators, of which those in `voters` do not download.
fn validators(voters: std::ops::Range<usize>) -> Cluster {
    let mut cluster = Cluster::created(4);
    for node in voters {
        let file = format!(".tidelog/node-{node}/node.toml");
        cluster.edit(&file, "[listen]", "vote_only = true\n[listen]");
        cluster.edit(&file, "[limits]", "[limits]\nwhole_log_mb = 64");
    }
    cluster.start_all();
    cluster
}

/// Makes the mirror `name`, on the client port `port` and the peer port after it, and lists it.
pub fn add(cluster: &Cluster, name: &str, port: u16) {
    let (peer, client) = (format!("127.0.0.1:{}", port + 1), format!("http://127.0.0.1:{port}"));
    let table =
        cluster.ok(&["mirror", "new", name, "--dir", name, "--peer", &peer, "--client", &client]);
    let file = fs::read_to_string(cluster.path(CLUSTER_FILE)).unwrap();
    fs::write(cluster.path(CLUSTER_FILE), file + &table).unwrap();
}

fn reload(cluster: &Cluster) {
    (0..4).for_each(|node| cluster.signal(node, Signal::HUP));
}

pub fn start(cluster: &Cluster, name: &str) -> Process {
    let config = format!("{name}/node.toml");
    let mut command = cluster.command(&["mirror", "--config", &config, "--stop-with-input"]);
    Process(command.stdin(Stdio::piped()).spawn().unwrap())
}

pub fn until_following(cluster: &Cluster, mirror: usize) {
    until("the mirror follows", || {
        let status = cluster.status(mirror);
        status["state"] == "mirroring" && status["peers"] == 4
    });
}

/// The bytes of downloads that `node` has sent.
fn uploaded(cluster: &Cluster, node: usize) -> u64 {
    let status = cluster.status(node);
    let is_bulk = |channel: &&Value| channel["name"] == "bulk";
    status["channels"].as_array().unwrap().iter().find(is_bulk).unwrap()["sent_bytes"]
        .as_u64()
        .unwrap()
}

#[test]
fn a_mirror_joins_a_running_cluster_in_which_nobody_downloads_and_serves_the_log() {
    let cluster = validators(0..4);
    let mut log = vec![cluster.submit(0, "before the mirror")];
    assert!(cluster.refusal(&["read"]).contains("--mirror"));

    add(&cluster, "acme", cluster.spare_port());
    let mirror = start(&cluster, "acme");
    until("the mirror is up", || cluster.status(4)["state"] == "mirroring");
    assert!(cluster.refusal(&["status", "--node", "4"]).contains("SIGHUP"));
    reload(&cluster);
    until_following(&cluster, 4);

    // Each is a verified current read, so it must show what was saved a moment before.
    for node in 0..4 {
        log.push(cluster.submit(node, &format!("payment {node}")));
        assert_eq!(cluster.log(4), log);
    }
    for way in [&["--mirror", "acme"][..], &["--via", "acme"], &["--via", "1", "--mirror", "4"]] {
        assert_eq!(cluster.ok(&[&["read", "--current"], way].concat()).lines().count(), log.len());
    }
    let refused = cluster.refusal(&["submit", "x", "--via", "acme", "--timeout", "2"]);
    assert!(refused.contains("mirror"), "{refused}");

    until("the validators show it", || {
        let table = cluster.ok(&["status", "--via", "0"]);
        table.lines().any(|row| row.contains("acme") && row.contains("mirroring"))
    });
    assert!(cluster.has_metric(2, "tidelog_mirror_heard{mirror=\"4\",name=\"acme\"} 1"));

    drop(mirror);
    fs::remove_dir_all(cluster.path("acme/data")).unwrap();
    log.push(cluster.submit(1, "while it has no disk"));
    let mirror = start(&cluster, "acme");
    until_following(&cluster, 4);
    assert_eq!(cluster.log(4), log);

    // It still lists itself, so it is the validators that end the connections.
    let file = fs::read_to_string(cluster.path(CLUSTER_FILE)).unwrap();
    fs::write(cluster.path("listed.toml"), &file).unwrap();
    fs::write(cluster.path(CLUSTER_FILE), file.split("[[mirror]]").next().unwrap()).unwrap();
    reload(&cluster);
    until("it is cut off", || {
        let args = ["status", "--json", "--node", "4", "--cluster", "listed.toml"];
        serde_json::from_slice::<Value>(&cluster.run(&args, b"").stdout).unwrap()[0]["peers"] == 0
    });
    assert!(mirror.terminate().success());
    fs::write(cluster.path(CLUSTER_FILE), file).unwrap();
    cluster.ok(&["fsck", "--config", "acme/node.toml"]);
}

#[test]
fn a_validator_that_is_behind_and_a_new_mirror_take_whole_batches_from_a_mirror() {
    let mut cluster = validators(1..4);
    add(&cluster, "first", cluster.spare_port());
    add(&cluster, "second", cluster.spare_port() + 2);
    reload(&cluster);
    let _first = start(&cluster, "first");
    until_following(&cluster, 4);
    cluster.kill(0);
    (0..40).for_each(|number| _ = cluster.submit(1, &format!("{number:0>50000}")));
    let log = cluster.log(4);

    // So little could all come as chunks before the connection to the mirror is up. So the validators are
    // frozen until it is.
    let catch_up = |cluster: &Cluster, node: usize, port: u16, before: u64| {
        let heard = "tidelog_mirror_heard{mirror=\"4\",name=\"first\"} 1";
        until("it is up", || cluster.status(node)["state"] != "unreachable");
        let offset = usize::from(port - cluster.client_port(0));
        until("it hears the mirror", || cluster.has_metric(offset, heard));
        (1..4).for_each(|node| cluster.signal(node, Signal::CONT));
        until("it has caught up", || cluster.status(node)["retrieved"].as_u64() > Some(40));
        assert!(cluster.log(node) == log);
        let given = uploaded(cluster, 4) - before;
        assert!(given > 40 * 50_000 / 2, "the mirror gave only {given}");
    };
    let freeze = |cluster: &Cluster| {
        (1..4).for_each(|node| cluster.signal(node, Signal::STOP));
        uploaded(cluster, 4)
    };
    let before = freeze(&cluster);
    cluster.start(0);
    catch_up(&cluster, 0, cluster.client_port(0), before);

    cluster.kill(0);
    let before = freeze(&cluster);
    let _second = start(&cluster, "second");
    catch_up(&cluster, 5, cluster.spare_port() + 2, before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_pays_through_validators_and_reads_its_topic_from_a_mirror() {
    let cluster = validators(0..4);
    add(&cluster, "acme", cluster.spare_port() + 1);
    reload(&cluster);
    let _mirror = start(&cluster, "acme");
    until_following(&cluster, 4);
    let flags = ["--via", "1", "--mirror", "acme", "--signers", "acme"];
    let (_gateway, app) = crate::gateway::harness::start(&cluster, &flags);
    app.pay("first", "?topic=alice", "10 for alice").await;
    app.pay("second", "?topic=bob", "5 for bob").await;
    let data = |log: Vec<_>| Vec::from_iter(log.into_iter().map(|(_, data)| data));
    assert_eq!(data(app.log(0, "&topic=bob").await), ["5 for bob"]);
    assert_eq!(data(app.log(0, "").await), ["10 for alice", "5 for bob"]);
}

#[test]
fn a_mirror_and_a_validator_cannot_be_started_as_each_other() {
    let cluster = Cluster::created(4);
    add(&cluster, "acme", cluster.spare_port());
    assert!(cluster.refusal(&["node", "--config", "acme/node.toml"]).contains("tidelog mirror"));
    let validator = ["mirror", "--config", ".tidelog/node-0/node.toml"];
    assert!(cluster.refusal(&validator).contains("is a validator's"));

    let file = fs::read_to_string(cluster.path(CLUSTER_FILE)).unwrap();
    let keys = Vec::from_iter(file.lines().filter(|line| line.starts_with("signing_key")));
    cluster.edit(CLUSTER_FILE, keys[4], keys[0]);
    assert!(cluster.refusal(&["status"]).contains("has the key of a validator"));
    fs::write(cluster.path(CLUSTER_FILE), file.replace("id = 4", "id = 3")).unwrap();
    assert!(cluster.refusal(&["status"]).contains("from 4 to 67"));
}

/// Each firm chooses its own name, and a reader trusts the key that it finds under a name or a number.
#[test]
fn no_node_can_take_the_name_or_the_number_by_which_readers_know_a_signer() {
    let cluster = Cluster::created(4);
    add(&cluster, "bolt", cluster.spare_port());
    add(&cluster, "acme", cluster.spare_port() + 2);
    let file = fs::read_to_string(cluster.path(CLUSTER_FILE)).unwrap();
    for (own, taken, why) in [
        ("bolt", "acme", "two nodes are called acme"),
        ("node-1", "acme", "two nodes are called acme"),
        ("node-1", "5", "not only digits"),
    ] {
        let name = |it| format!("name = \"{it}\"");
        fs::write(cluster.path(CLUSTER_FILE), file.replace(&name(own), &name(taken))).unwrap();
        let refusal = cluster.refusal(&["read", "--topic", "bob", "--signers", taken]);
        assert!(refusal.contains(why), "{refusal}");
    }
}

#[test]
fn a_payee_takes_the_word_of_the_mirrors_that_it_names_while_nobody_else_downloads() {
    let cluster = validators(0..4);
    add(&cluster, "acme", cluster.spare_port());
    add(&cluster, "away", cluster.spare_port() + 2);
    reload(&cluster);
    let _mirror = start(&cluster, "acme");
    until_following(&cluster, 4);
    for topic in ["alice", "bob"] {
        cluster.ok(&["submit", topic, "--key", topic, "--topic", topic, "--state", "keys"]);
    }
    let read = ["read", "--topic", "bob", "--current", "--via", "acme", "--signers", "away,acme"];
    let found = cluster.ok(&[&read[..], &["--agree", "1"]].concat());
    assert!(found.lines().count() == 1 && found.ends_with(" bob\n"), "{found}");

    let mut follower = cluster.command(&[&read[..], &["--follow"]].concat());
    let mut follower = Process(follower.stderr(Stdio::piped()).spawn().unwrap());
    let told = BufReader::new(follower.0.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(told.contains("1 of the 2 that must agree") && told.contains("signer 5"), "{told}");
}
