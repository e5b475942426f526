//! Each kind of right is taken away in each way, and its holder then tries a validator's port and a mirror's.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use rustix::process::Signal;
use tidelog_core::Digest;
use tidelog_node::config::KeyFile;

use crate::harness::{Cluster, get, until};

/// A validator and a mirror.
const LOCKED: [usize; 2] = [2, 4];

/// The status of the answer to `request`, or 0 if none came.
fn ask(port: u16, token: &str, request: &str) -> u16 {
    let answer = || {
        let (mut stream, mut head) = (TcpStream::connect(("127.0.0.1", port)).ok()?, [0; 12]);
        let headers = format!("Authorization: Bearer {token}\r\nContent-Length: 0");
        stream.write_all(format!("{request} HTTP/1.0\r\n{headers}\r\n\r\n").as_bytes()).ok()?;
        stream.read_exact(&mut head).ok()?;
        str::from_utf8(&head[9..]).ok()?.parse().ok()
    };
    answer().unwrap_or(0)
}

fn assert_out(cluster: &Cluster, node: usize, token: &str) {
    let port = cluster.client_port(node);
    for request in ["GET /v1/status", "GET /metrics", "GET /v1/log", "POST /v1/transactions"] {
        assert_eq!(ask(port, token, request), 401, "{token} at node {node}: {request}");
    }
    fs::write(cluster.path("token"), token).unwrap();
    let via = format!("http://127.0.0.1:{port}");
    let by_grpc = cluster.refusal(&["status", "--via", &via, "--token-file", "token"]);
    assert!(by_grpc.contains("Bearer TOKEN"), "{by_grpc}");
}

/// A token for `node` that stays the same for each client's `name`.
fn token_at(cluster: &Cluster, node: usize, name: &str) -> String {
    let made = cluster.ok(&["token", "--config", &cluster.config(node)]);
    format!("{}.{name}", made.split_once('.').unwrap().0)
}

fn assert_out_also_after_a_restart(cluster: &mut Cluster, names: &[&str]) {
    for node in LOCKED {
        let tokens = Vec::from_iter(names.iter().map(|name| token_at(cluster, node, name)));
        for token in &tokens {
            until("it is out", || ask(cluster.client_port(node), token, "GET /v1/status") == 401);
            assert_out(cluster, node, token);
        }
        until("the proofs are stored", || cluster.data(node).join("handovers").exists());
        assert!(cluster.terminate(node).success());
        cluster.start(node);
        cluster.until_ready(node);
        tokens.iter().for_each(|token| assert_out(cluster, node, token));
    }
}

#[test]
fn whoever_is_revoked_is_out_at_validators_and_mirrors_and_after_restarts() {
    let mut cluster = Cluster::created_with_mirrors(4, 2);
    let entry = |cluster: &Cluster, node, name: &str| {
        let member =
            name.strip_prefix("of-").map(|it| format!("member = '{it}'")).unwrap_or_default();
        let hash = Digest::of(token_at(cluster, node, name).as_bytes());
        format!(
            "\n[[port.clients]]\nname = '{name}'\n{member}\ntoken_sha256 = '{hash}'\nrights = ['submit', 'read']\n"
        )
    };
    let by_charter = ["node-3", "of-node-3", "mirror-5", "of-mirror-5", "payer-0", "of-payer-0"];
    let all = [&by_charter[..], &["auditor", "last"]].concat();
    for node in LOCKED {
        let path = cluster.path(&cluster.config(node));
        let list = String::from_iter(all.iter().map(|it| entry(&cluster, node, it)));
        fs::write(&path, fs::read_to_string(&path).unwrap() + &list).unwrap();
    }
    cluster.start(2);
    until("it listens", || cluster.get(2, "/livez").0 == 200);
    assert!(cluster.get(2, "/readyz").1.contains("tells its clients why"));
    [0, 1, 3, 4].into_iter().for_each(|node| cluster.start(node));
    (0..5).for_each(|node| cluster.until_ready(node));
    for (node, name) in LOCKED.into_iter().flat_map(|node| all.iter().map(move |it| (node, it))) {
        let token = token_at(&cluster, node, name);
        assert_eq!(ask(cluster.client_port(node), &token, "GET /v1/status"), 200, "{token}");
    }

    let port = cluster.spare_port();
    let (peer, url) = (format!("127.0.0.1:{}", port + 1), format!("http://127.0.0.1:{port}"));
    cluster.ok(&["charter", "enrol", "bank", "--peer", &peer, "--client", &url]);
    cluster.change_charter(&[
        "--seat=3=bank.member",
        "--expel=node-3",
        "--remove-mirror=mirror-5",
        "--agree=1",
        "--strike-key=payer-0=all",
    ]);
    assert_out_also_after_a_restart(&mut cluster, &by_charter);

    for revoked in [&all[..7], &all[7..]] {
        for node in LOCKED {
            revoked.iter().for_each(|name| {
                cluster.edit(&cluster.config(node), &entry(&cluster, node, name), "")
            });
            cluster.signal(node, Signal::HUP);
        }
        assert_out_also_after_a_restart(&mut cluster, &revoked[revoked.len() - 1..]);
    }
    cluster.kill(4);
    fs::remove_dir_all(cluster.data(4)).unwrap();
    cluster.start(4);
    until("it listens on a new disk", || cluster.get(4, "/livez").0 == 200);
    assert_out(&cluster, 4, &token_at(&cluster, 4, "last"));
}

/// Drafts `next.charter` with a new coin and no key of `payer-0`, and has all four validators approve it.
fn approve_new_coin(cluster: &Cluster) {
    let draft = cluster.ok(&["charter", "draft", "--strike-key=payer-0=all"]);
    for step in ["deal", "check", "close", "finish"] {
        for node in 0..4 {
            fs::write(cluster.path("next.charter"), &draft).unwrap();
            let dir = format!(".tidelog/node-{node}");
            cluster.ok(&["found", step, "--dir", &dir, "--charter", "next.charter"]);
        }
    }
    for node in 0..4 {
        cluster.ok(&["charter", "approve", "next.charter", "--config", &cluster.config(node)]);
    }
}

/// Locks the port of `node`, with one client of this `name`, whose token is "token".
fn admit_only(cluster: &Cluster, node: usize, name: &str) {
    let (path, hash) = (cluster.path(&cluster.config(node)), Digest::of(b"token"));
    let entry =
        format!("\n[[port.clients]]\nname = '{name}'\ntoken_sha256 = '{hash}'\nrights = []\n");
    fs::write(&path, fs::read_to_string(&path).unwrap() + &entry).unwrap();
}

#[test]
fn a_revoked_client_is_out_while_the_handover_waits_for_the_key_file() {
    let mut cluster = Cluster::created(4);
    admit_only(&cluster, 2, "payer-0");
    (0..4).for_each(|node| cluster.start(node));
    (0..4).for_each(|node| cluster.until_ready(node));
    let status = || ask(cluster.client_port(2), "token", "GET /v1/status");
    assert_eq!(status(), 200);

    approve_new_coin(&cluster);
    let (key, away) = (cluster.path(".tidelog/node-2/node.key"), cluster.path("away"));
    fs::rename(&key, &away).unwrap();
    assert!(cluster.submit_charter().0.wait().unwrap().success());
    until("the handover waits", || cluster.logged(2).contains("once it can read its keys"));
    until("the client is out", || status() == 401);

    fs::rename(&away, &key).unwrap();
    until("the proofs are stored", || cluster.data(2).join("handovers").exists());
    assert_out(&cluster, 2, "token");
}

#[test]
fn the_secret_that_a_validator_dealt_for_a_coin_is_deleted_once_that_is_in_force() {
    let cluster = Cluster::running(4);
    approve_new_coin(&cluster);
    let has_seed =
        |node| cluster.path(&format!(".tidelog/node-{node}/coin-1/dealing.key")).exists();
    assert!((0..4).all(has_seed));
    assert!(cluster.submit_charter().0.wait().unwrap().success());
    until("the seeds are gone", || !(0..4).any(has_seed));
}

#[test]
fn a_contact_can_be_changed_after_the_first_charter() {
    let cluster = Cluster::running(4);
    cluster.change_charter(&[]);
    cluster.edit(".tidelog/cluster.toml", "name = \"node-1\"", "name = 'node-1'\ncontact = 'Dana'");
    cluster.ok(&["charter", "update", ".tidelog/cluster.toml"]);
    assert_eq!(cluster.status(1)["contact"], "Dana");
    cluster.change_charter(&["--contact=node-1=Eli"]);
    cluster.ok(&["charter", "update", ".tidelog/cluster.toml"]);
    until("the charter's contact counts", || cluster.status(1)["contact"] == "Eli");
}

#[test]
fn a_mirror_that_has_lost_its_proofs_waits_for_those_of_its_blocks() {
    let mut cluster = Cluster::mirrored(1);
    cluster.change_charter(&[]);
    cluster.submit(0, "in epoch 1");
    until("the mirror has that", || cluster.get(4, "/v1/log").1.contains("aW4gZXBvY2ggMQ"));
    until("the proofs are stored", || cluster.data(4).join("handovers").exists());
    assert!(cluster.terminate(4).success());
    (0..4).for_each(|node| cluster.kill(node));
    fs::write(cluster.data(4).join("handovers"), "damaged").unwrap();
    cluster.start(4);
    until("it waits", || {
        cluster.get(4, "/v1/status").1.contains("lost the handovers up to epoch 1")
    });
    (0..4).for_each(|node| cluster.start(node));
    cluster.until_ready(4);
}

#[test]
fn a_client_with_the_name_of_a_mirror_is_out_once_set_mirrors_removes_that() {
    let mut cluster = Cluster::created_with_mirrors(4, 3);
    admit_only(&cluster, 0, "mirror-6");
    cluster.ok(&["found", "set-mirrors", ".tidelog/cluster.toml", "--remove=mirror-6"]);
    cluster.start(0);
    until("it listens", || cluster.get(0, "/livez").0 == 200);
    assert_eq!(ask(cluster.client_port(0), "token", "GET /v1/status"), 401);
}

#[test]
fn a_new_token_opens_its_own_node_and_is_refused_for_any_other() {
    let mut cluster = Cluster::mirrored(1);
    let make = |cluster: &Cluster, config: &str| {
        let made = cluster.run(&["token", "--config", config], b"");
        fs::write(cluster.path("token"), made.stdout).unwrap();
        String::from_utf8(made.stderr).unwrap().split_once(" with ").unwrap().1.to_owned()
    };
    let status = |via| ["status", "--via", via, "--token-file", "token"];
    let forget_handovers = |cluster: &Cluster| drop(fs::remove_dir_all(cluster.path("state")));

    cluster.replace(3);
    make(&cluster, "new-3/node.toml");
    forget_handovers(&cluster);
    for via in ["3", "node-3"] {
        assert!(cluster.refusal(&status(via)).contains("a node that the cluster file lacks"));
    }
    until("it answers", || cluster.run(&status("new-3"), b"").status.success());

    for data in ["new-3/data".into(), cluster.data(0), cluster.data(1), cluster.data(2)] {
        until("the proofs are stored", || cluster.path("").join(&data).join("handovers").exists());
    }
    let present_key =
        || KeyFile::read(&cluster.path(".tidelog/node-2/node.key")).unwrap().present().signing;
    let first_key = present_key();
    cluster.ok(&["charter", "rotate", "--config", &cluster.config(2), "--out", "."]);
    cluster.change_charter(&["--seat=2=node-2.member"]);
    until("the first key is gone", || present_key() != first_key);
    for (node, name) in [(2, "node-2"), (4, "mirror-4")] {
        let hash = make(&cluster, &cluster.config(node));
        let entry = format!("[[port.clients]]\nname = 'ops'\nrights = ['read']\n{hash}[listen]");
        cluster.edit(&cluster.config(node), "[listen]", &entry);
        cluster.signal(node, Signal::HUP);
        until("it is locked", || cluster.get(node, "/v1/status").0 == 401);
        forget_handovers(&cluster);
        until("it answers", || cluster.run(&status(name), b"").status.success());
        assert!(cluster.refusal(&status("1")).contains(&format!("the token is for {name}")));
        let other = format!("http://127.0.0.1:{}/", cluster.client_port(1));
        let by_url = ["status", "--via", &other, "--token-file", "token"];
        assert!(cluster.refusal(&by_url).contains("the token is not for node-1"));
    }
}

#[test]
fn a_newcomer_and_a_mirror_refuse_a_listed_token_that_another_node_can_have_been_shown() {
    let mut cluster = Cluster::mirrored(1);
    // A client with the founders' file shows the first two to the leaver.
    let others = ["bare".into(), token_at(&cluster, 3, "leaver"), token_at(&cluster, 0, "founder")];
    cluster.replace(3);
    let newcomer = "new-3/node.toml";
    for (node, config, port) in [
        (0, cluster.config(0), cluster.client_port(0)),
        (3, newcomer.into(), cluster.newcomer_port(3)),
        (4, cluster.config(4), cluster.client_port(4)),
    ] {
        let own = cluster.ok(&["token", "--config", &config]).trim().to_owned();
        let list = String::from_iter(others.iter().chain([&own]).map(|token| {
            let hash = Digest::of(token.as_bytes());
            format!("[[port.clients]]\nname = 'ops'\nrights = ['read']\ntoken_sha256 = '{hash}'\n")
        }));
        cluster.edit(&config, "[listen]", &(list + "[listen]"));
        cluster.signal(node, Signal::HUP);
        until("it is locked", || get(port, "/v1/status").0 == 401);
        assert_eq!(ask(port, &own, "GET /v1/status"), 200);
        for token in &others {
            let is_founder = node == 0;
            assert_eq!(ask(port, token, "GET /v1/status"), if is_founder { 200 } else { 401 });
        }
    }
    cluster.kill(4);
    cluster.start(4);
    until("it listens", || cluster.get(4, "/livez").0 == 200);
    assert_out(&cluster, 4, "bare");
}

#[test]
fn no_error_quotes_a_password_in_via() {
    let cluster = Cluster::created(4);
    let via = format!("http://me:hunter2@127.0.0.1:{}", cluster.client_port(0));
    let refusal = cluster.refusal(&["status", "--via", &via]);
    assert!(!refusal.contains("hunter2"), "{refusal}");
}
