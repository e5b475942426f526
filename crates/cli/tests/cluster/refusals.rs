//! Mistakes and garbage. Each gets a clear answer, and harms nothing.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;

use tidelog_core::{Committee, Membership};

use crate::harness::{Cluster, until};

const NODE_0: [&str; 3] = ["node", "--config", ".tidelog/node-0/node.toml"];

#[test]
fn a_wrong_configuration_is_refused_with_file_key_and_remedy() {
    let cluster = Cluster::created(4);
    let text = fs::read_to_string(cluster.path(NODE_0[2])).unwrap();
    fs::write(cluster.path(NODE_0[2]), text.replace("chunk_store_mb", "chunk_store")).unwrap();
    let refusal = cluster.refusal(&NODE_0);
    for named in ["node-0/node.toml", "`chunk_store`", "`chunk_store_mb`", "remedy: "] {
        assert!(refusal.contains(named), "{refusal}");
    }
}

#[test]
fn a_chunk_store_that_liars_could_fill_is_refused_with_a_budget_that_will_do() {
    let mut cluster = Cluster::created(4);
    let (path, key) = (cluster.path(NODE_0[2]), "chunk_store_mb = ");
    let text = fs::read_to_string(&path).unwrap();
    let set =
        |mb: &str| fs::write(&path, text.replace(&format!("{key}1024"), &format!("{key}{mb}")));
    set("20").unwrap();
    let refusal = cluster.refusal(&NODE_0);
    assert!(refusal.contains("`limits.chunk_store_mb` is only 20"), "{refusal}");

    let advice = refusal.split_once("at least ").and_then(|(_, rest)| rest.split_once(','));
    set(advice.expect("the remedy names a budget").0).unwrap();
    cluster.start_all();
}

#[test]
fn a_port_in_use_is_named_with_its_key() {
    for key in ["listen.peers", "listen.clients"] {
        // No port is needed again after it was squatted: a child that another test is spawning
        // holds a copy of the socket until its `exec`.
        let cluster = Cluster::created(4);
        let port =
            if key == "listen.peers" { cluster.peer_port(0) } else { cluster.client_port(0) };
        let _squatter = TcpListener::bind(("127.0.0.1", port)).unwrap();
        for refusal in [cluster.refusal(&NODE_0), cluster.refusal(&["dev"])] {
            assert!(refusal.contains(&port.to_string()) && refusal.contains(key), "{refusal}");
        }
    }
}

#[test]
fn a_data_folder_serves_one_process_and_one_validator() {
    let mut cluster = Cluster::running(4);
    assert!(cluster.refusal(&NODE_0).contains("another process holds the data folder"));

    (0..2).for_each(|node| cluster.kill(node));
    fs::remove_dir_all(cluster.data(0)).unwrap();
    fs::rename(cluster.data(1), cluster.data(0)).unwrap();
    assert!(cluster.refusal(&NODE_0).contains("belongs to another validator"));
}

#[test]
fn a_wrong_epoch_is_refused_and_harms_nothing() {
    let mut cluster = Cluster::created(4);
    let file = cluster.path(".tidelog/cluster.toml");
    let right = fs::read_to_string(&file).unwrap();
    let edited = right.replace("epoch = 0", "epoch = 1");
    // The same mistake, with a fingerprint that matches it.
    let mut other = tidelog_core::Cluster::load(&file).unwrap();
    let membership = Membership { epoch: 1, ..other.committee.membership().clone() };
    other.committee = Arc::new(Committee::new(membership).unwrap());
    let consistent = other.to_toml();

    let mut saved = Vec::new();
    for start in ["first", "second"] {
        for (text, named) in [(&edited, "`fingerprint`"), (&consistent, "data folder")] {
            fs::write(&file, text).unwrap();
            let refusal = cluster.refusal(&NODE_0);
            assert!(refusal.contains(named), "at the {start} start: {refusal}");
        }
        fs::write(&file, &right).unwrap();
        cluster.start_all();
        saved.push(cluster.submit(0, start));
        assert_eq!(cluster.log(0), saved);
        (0..4).for_each(|node| cluster.kill(node));
    }
}

#[test]
fn a_validator_with_a_quota_of_its_own_is_told_so_and_its_peers_too() {
    let mut cluster = Cluster::created(4);
    let text = fs::read_to_string(cluster.path(".tidelog/cluster.toml")).unwrap();
    let odd = text.replace("id = 2\n", "id = 2\nquota = { transactions_per_s = 50 }\n");
    fs::write(cluster.path(".tidelog/odd.toml"), odd).unwrap();
    cluster.edit(".tidelog/node-1/node.toml", "cluster.toml", "odd.toml");
    cluster.start_all();
    until("its status says so", || cluster.detail(1).contains("the quotas in its cluster file"));
    for node in 0..4 {
        until("each has warned", || cluster.logged(node).contains("a peer has other quotas"));
    }
    assert!(!cluster.detail(0).contains("quota"), "one peer that differs may be a liar");
}

#[test]
fn an_export_of_a_topic_that_no_payment_can_have_is_refused() {
    let cluster = Cluster::created(4);
    for topic in [String::new(), "x".repeat(65)] {
        let refusal =
            cluster.refusal(&["export", "--database", "host=/nowhere", "--topic", &topic]);
        assert!(refusal.contains("a topic"), "{refusal}");
    }
}

#[test]
fn a_bucket_that_cannot_be_used_is_reported_at_start_and_stops_nothing_unless_it_is_waited_for() {
    let mut cluster = Cluster::created(4);
    let archive = format!(
        "[archive]\nbucket = 's3://logs'\noptions = {{ endpoint = 'http://127.0.0.1:{}', \
         allow_http = 'true', access_key_id = 'test', secret_access_key = 'test' }}",
        cluster.spare_port()
    );
    cluster.edit(NODE_0[2], "[archive]", &archive);
    (0..4).for_each(|node| cluster.start(node));
    cluster.submit(1, "pay bob 10");
    until("its status says so", || cluster.detail(0).contains("`witness.wait = false`"));
    assert_eq!(cluster.status(0)["state"], "starting");

    cluster.kill(0);
    cluster.edit(NODE_0[2], "[archive]", "[witness]\nwait = false\n[archive]");
    cluster.start(0);
    cluster.until_voting(0);
    until("its status says so", || cluster.detail(0).contains("its bucket does not work"));
    cluster.submit(0, "pay alice 10");
}

#[test]
fn a_machine_without_certificates_uses_a_plain_bucket_and_names_them_for_any_other() {
    let cluster = Cluster::created(4);
    let archive = format!(
        "[archive]\nbucket = 's3://logs'\noptions = {{ endpoint = 'https://127.0.0.1:{}', \
         allow_http = 'true', access_key_id = 'test', secret_access_key = 'test' }}",
        cluster.spare_port()
    );
    cluster.edit(NODE_0[2], "[archive]", &archive);
    fs::write(cluster.path("none.pem"), "").unwrap();
    let mut node = cluster.command(&NODE_0);
    node.env("SSL_CERT_FILE", cluster.path("none.pem")).env_remove("SSL_CERT_DIR");
    let refusal = String::from_utf8(node.output().unwrap().stderr).unwrap();
    assert!(refusal.contains("install `ca-certificates`"), "{refusal}");

    cluster.edit(NODE_0[2], "endpoint = 'https", "endpoint = 'http");
    let _node = crate::harness::Process(node.spawn().unwrap());
    until("it tries its bucket", || cluster.detail(0).contains("`witness.wait = false`"));
}

#[test]
fn a_bucket_is_refused_while_the_archive_is_still_in_its_folder() {
    let cluster = Cluster::created(4);
    let folder = cluster.data(0).join("archive/log/000000/000");
    fs::create_dir_all(&folder).unwrap();
    fs::write(folder.join("0000000000000-0000000000009-00000000"), "a pack").unwrap();
    cluster.edit(NODE_0[2], "[archive]", "[archive]\nbucket = 's3://logs/node-0'");
    let refusal = cluster.refusal(&NODE_0);
    assert!(refusal.contains("data/archive s3://logs/node-0`, check the copy"), "{refusal}");
}

#[test]
fn dev_does_not_reopen_a_cluster_as_another_size() {
    let refusal = Cluster::created(4).refusal(&["dev", "--nodes", "7"]);
    assert!(refusal.contains("already holds a cluster of 4"), "{refusal}");
}

#[test]
fn clients_say_what_to_do_when_there_is_no_cluster() {
    let (missing, stopped) = (Cluster::empty(4), Cluster::created(4));
    for command in [&["status"][..], &["read"], &["submit", "pay alice 10"]] {
        assert!(missing.refusal(command).contains("`tidelog dev`"));
        assert!(stopped.refusal(command).contains("`tidelog dev`"));
    }
    assert!(stopped.refusal(&["status", "--node", "4"]).contains("they are 0 to 3"));
}

#[test]
fn garbage_at_either_port_harms_nobody() {
    let cluster = Cluster::running(4);
    let noise: Vec<u8> = (0..100_000).map(|_| rand::random()).collect();
    let openings: [&[u8]; 4] = [
        b"",
        b"\x16\x03\x01\xff\xff",
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
        b"POST /v1/transactions HTTP/1.1\r\ncontent-length: 99999999999999\r\n\r\n",
    ];
    for port in [cluster.peer_port(3), cluster.client_port(3)] {
        for opening in openings {
            let mut stranger = TcpStream::connect(("127.0.0.1", port)).unwrap();
            // The validator may hang up at any point.
            let _ = stranger.write_all(&[opening, &noise].concat());
            let _ = stranger.shutdown(Shutdown::Write);
            let _ = stranger.read_to_end(&mut Vec::new());
        }
    }
    let payment = cluster.submit(3, "pay alice 10");
    assert_eq!(cluster.log(3), [payment]);
    assert!(!cluster.logged(3).contains("WARN"), "strangers must not fill the log");
}

#[test]
fn a_client_says_how_to_trust_an_https_address() {
    let cluster = Cluster::created(4);
    let file = cluster.path(".tidelog/cluster.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("http://", "https://")).unwrap();
    assert!(cluster.refusal(&["status"]).contains("--ca"));
}
