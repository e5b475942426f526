//! Only a cluster that says it is a rehearsal drops its guards, and no address makes it one.

use std::fs;

use crate::harness::Cluster;

const SAYS_SO: &str = "rehearsal = true\n";
const CLUSTER_FILE: &str = ".tidelog/cluster.toml";

#[test]
fn a_validator_whose_peers_are_all_on_loopback_needs_a_witness_unless_it_is_told_to_rehearse() {
    let cluster = Cluster::created(4);
    let start = ["node", "--config", &cluster.config(0)];
    // A folder of `dev` that is moved to real machines has its guards.
    let [local, remote] =
        ["127.0.0.1", "bank.example"].map(|it| format!("{it}:{}", cluster.peer_port(0)));
    cluster.edit(CLUSTER_FILE, &local, &remote);
    assert!(cluster.refusal(&start).contains("has no witness"));

    cluster.edit(CLUSTER_FILE, &remote, &local);
    let listed = fs::read_to_string(cluster.path(CLUSTER_FILE)).unwrap();
    for node in 1..4 {
        let peer = format!("127.0.0.1:{}", cluster.peer_port(node));
        cluster.edit(CLUSTER_FILE, &peer, &format!("bank-{node}.example:1"));
    }
    let tunnels = "[dial]\n1 = '127.0.0.1:1'\n2 = '127.0.0.1:2'\n3 = '127.0.0.1:3'\n[limits]";
    cluster.edit(&cluster.config(0), "[limits]", tunnels);
    assert!(cluster.refusal(&start).contains("has no witness"));
    cluster.edit(&cluster.config(0), tunnels, "[limits]");
    fs::write(cluster.path(CLUSTER_FILE), listed).unwrap();

    // A firm with tunnels has only its own keys.
    cluster.edit(CLUSTER_FILE, SAYS_SO, "");
    (2..4).for_each(|it| fs::remove_dir_all(cluster.path(&format!(".tidelog/node-{it}"))).unwrap());
    assert!(cluster.refusal(&start).contains("has no witness"));
}

#[test]
fn a_folder_that_an_earlier_dev_has_made_is_still_a_rehearsal() {
    let mut cluster = Cluster::created(4);
    cluster.edit(CLUSTER_FILE, SAYS_SO, "");
    cluster.start_all();
    cluster.kill(0);
    for node in [1, 2] {
        cluster.ok(&["charter", "rotate", "--config", &cluster.config(node), "--out", "."]);
    }
    // It sleeps through two changes of keys, after which only their files tell whose those are.
    for node in [1, 2] {
        let file = format!(".tidelog/node-{node}/node.key");
        let keys = fs::read_to_string(cluster.path(&file)).unwrap();
        let (_, next) = keys.split_once("[[next]]").unwrap();
        let holder = format!("[holder]\nnode = {node}\nseat = {node}\n");
        fs::write(cluster.path(&file), format!("{next}{holder}")).unwrap();
    }
    cluster.start(0);
    cluster.until_voting(0);
    let payment = cluster.submit(0, "pay alice 10");
    assert_eq!(cluster.log(0), [payment]);
    cluster.ok(&["dev", "--no-run"]);
    assert!(fs::read_to_string(cluster.path(CLUSTER_FILE)).unwrap().starts_with(SAYS_SO));
}
