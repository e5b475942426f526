//! Command lines that name a node which a charter has added or removed.

use std::fs;

use crate::gateway::harness::{application, logged, start};
use crate::harness::{Cluster, Process, until};
use crate::signing::{Writer, block_on, payment};

const READ: [&str; 4] = ["read", "--current", "--topic", "bob"];

fn read(cluster: &Cluster, flags: &[&str]) -> String {
    cluster.ok(&[&READ, flags].concat())
}

fn remove_seat_4(cluster: &Cluster) {
    resize(cluster, &["--remove-seat", "4"], None);
}

/// Passes a charter that keeps the first four seats, and needs a new coin.
fn resize(cluster: &Cluster, flags: &[&str], newcomer: Option<&str>) {
    let draft = cluster.ok(&[&["charter", "draft"], flags].concat());
    for step in ["deal", "check", "close", "finish"] {
        let founders = (0..4).map(|seat| format!(".tidelog/node-{seat}"));
        for folder in founders.chain(newcomer.map(String::from)) {
            fs::write(cluster.path("next.charter"), &draft).unwrap();
            cluster.ok(&["found", step, "--dir", &folder, "--charter", "next.charter"]);
        }
    }
    for seat in 0..4 + usize::from(newcomer.is_none()) {
        cluster.ok(&["charter", "approve", "next.charter", "--config", &cluster.config(seat)]);
    }
    assert!(cluster.submit_charter().0.wait().unwrap().success());
}

#[test]
fn a_gateway_and_a_reader_start_after_their_seat_is_removed() {
    let mut cluster = Cluster::running(5);
    remove_seat_4(&cluster);
    cluster.ok(&["charter", "update", ".tidelog/cluster.toml"]);
    cluster.kill(4);
    let (_gateway, app) = start(&cluster, &["--node", "4"]);
    block_on(app.pay("one", "?topic=bob", "10"));
    until("it warns", || logged(&cluster).contains("has left the cluster"));
    for flags in [["--node", "4"], ["--via", "4"], ["--via", "node-4"]] {
        assert!(read(&cluster, &flags).ends_with("/one 10\n"));
        until("`status` sees the quorum", || {
            cluster.run(&["status", flags[0], flags[1]], b"").status.success()
        });
    }

    // An idle client of the library hears of the next charter only by polling its home.
    let file = crate::gateway::harness::cluster_file(&cluster);
    let home = tidelog_core::ValidatorId(4);
    let options = tidelog_client::Options { home, ..Default::default() };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = tidelog_client::Client::of(file, options).unwrap();
    runtime.block_on(async { client.keep_up() });
    cluster.change_charter(&[]);
    until("the idle client has followed", || client.cluster().epoch() == 2);
}

#[test]
fn a_gateway_and_a_reader_start_after_their_mirror_is_removed() {
    let mut cluster = Cluster::mirrored(2);
    cluster.change_charter(&["--remove-mirror", "mirror-5", "--agree", "1"]);
    cluster.kill(5);
    cluster.ok(&["charter", "update", ".tidelog/cluster.toml"]);
    let (_gateway, app) = start(&cluster, &["--mirror", "mirror-5", "--signers", "mirror-5"]);
    block_on(app.pay("one", "?topic=bob", "10"));
    until("it warns", || logged(&cluster).contains("no longer lists mirror-5"));
    let signers = ["--signers", "mirror-4,mirror-5", "--agree", "1"];
    for flags in [&["--node", "5"][..], &["--via", "mirror-5"], &signers] {
        assert!(read(&cluster, flags).ends_with("/one 10\n"));
    }
    let refusal = cluster.refusal(&[&READ, &signers[..2]].concat());
    assert!(refusal.contains("2 of the signers must attest"), "{refusal}");
}

#[test]
fn a_damaged_stored_proof_does_not_make_a_seat_stand_for_its_leaver() {
    let mut cluster = Cluster::running(4);
    cluster.replace(3);
    let id = crate::gateway::harness::committee(&cluster).id();
    fs::create_dir_all(cluster.path("state/handovers")).unwrap();
    for via in ["3", "new-3"] {
        fs::write(cluster.path(&format!("state/handovers/{id}-1")), "damaged").unwrap();
        cluster.ok(&["submit", "hello", "--via", via]);
    }
}

#[test]
fn a_signer_that_was_taken_off_the_cluster_file_counts_as_gone() {
    let mut cluster = Cluster::mirrored(3);
    Writer::new(&cluster, 0).extend(&[payment("one", "bob", "10")]);
    cluster.ok(&["found", "set-mirrors", ".tidelog/cluster.toml", "--remove", "mirror-6"]);
    cluster.kill(6);
    for signers in ["4,5,6", "mirror-4,mirror-5,mirror-6"] {
        assert!(read(&cluster, &["--signers", signers, "--agree", "2"]).ends_with("/one 10\n"));
        let refusal = cluster.refusal(&[&READ[..], &["--signers", signers]].concat());
        assert!(refusal.contains("3 of the signers must attest"), "{refusal}");
    }
    assert!(read(&cluster, &["--via", "mirror-6"]).ends_with("/one 10\n"));
    for typo in [
        &["status", "--via=nod-2"][..],
        &["submit", "x", "--via=nod-2"],
        &["read", "--via=no:scheme"],
    ] {
        assert!(cluster.refusal(typo).contains("no validator or mirror is called"));
    }
}

#[test]
fn a_node_that_has_got_another_address_has_not_left() {
    let cluster = Cluster::running(4);
    let url = |host| format!("http://{host}:{}", cluster.client_port(1));
    cluster.change_charter(&[]);
    until("all have entered", || (0..4).all(|it| cluster.status(it)["epoch"] == 1));
    cluster.change_charter(&["--client", &format!("node-1={}", url("localhost"))]);
    until("the handover is known", || {
        cluster.ok(&["charter", "update", ".tidelog/cluster.toml"]) == "2\n"
    });
    let said = cluster.run(&["submit", "x", "--via", &url("127.0.0.1")], b"");
    assert!(
        said.status.success() && !String::from_utf8_lossy(&said.stderr).contains("has left"),
        "{said:?}"
    );
}

/// A follower, and a function that returns all that it has printed.
fn follow(cluster: &Cluster, name: &str, flags: &[&str]) -> (Process, impl Fn() -> String + use<>) {
    let path = cluster.path(name);
    let file = || fs::File::options().create(true).append(true).open(&path).unwrap();
    let mut command = cluster.command(&["read", "--follow"]);
    let process = Process(command.args(flags).stdout(file()).stderr(file()).spawn().unwrap());
    (process, move || fs::read_to_string(&path).unwrap())
}

#[test]
fn followers_whose_only_mirror_is_removed_say_so_and_go_on() {
    let cluster = Cluster::mirrored(2);
    let url = format!("http://127.0.0.1:{}", cluster.client_port(5));
    let choices =
        [("name", ["--via", "mirror-5"]), ("id", ["--node", "5"]), ("url", ["--via", &url])];
    let followers = choices.map(|(name, flags)| follow(&cluster, name, &flags));
    cluster.submit(0, "before");
    until("all follow", || followers.iter().all(|(_, said)| said().contains("before")));
    cluster.change_charter(&["--remove-mirror", "mirror-5", "--agree", "1"]);
    cluster.submit(0, "after");
    for text in [" after\n", "mirror-5 has left the cluster"] {
        until(text, || followers.iter().all(|(_, said)| said().contains(text)));
    }
    assert!(cluster.ok(&["read", "--current", "--via", &url]).ends_with(" after\n"));
}

#[test]
fn a_follower_that_nobody_serves_says_what_it_waits_for() {
    let cluster = Cluster::created(4);
    let (_follower, said) = follow(&cluster, "follower", &["--via", "2"]);
    until("it warns", || said().contains("waiting for the log: validator 2 is unavailable"));
}

#[test]
fn a_running_gateway_pays_on_after_its_only_seat_is_removed() {
    let mut cluster = Cluster::running(5);
    let (_gateway, app) = start(&cluster, &["--via", "4"]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(app.pay("one", "", "10"));
    remove_seat_4(&cluster);
    until("it warns", || logged(&cluster).contains("has left the cluster"));
    cluster.kill(4);
    runtime.block_on(app.pay("two", "", "20"));
}

#[test]
fn a_running_gateway_whose_only_validator_was_replaced_does_not_depend_on_the_newcomer() {
    let mut cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &["--via", "node-3"]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(app.pay("one", "", "10"));
    let leaver = cluster.take_process(3);
    cluster.replace(3);
    until("it warns", || logged(&cluster).contains("node-3 has left the cluster"));
    drop(leaver);
    cluster.kill(3);
    runtime.block_on(app.pay("two", "", "20"));
}

#[test]
fn a_gateway_that_was_paused_until_its_only_validator_was_destroyed_pays_on() {
    let mut cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &["--via", "node-3"]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(app.pay("one", "", "10"));
    crate::gateway::harness::pause(gateway.0.id());
    cluster.replace(3);
    gateway.signal(rustix::process::Signal::CONT);
    runtime.block_on(app.pay("two", "", "20"));
}

#[test]
fn a_mirrors_token_does_not_go_to_the_seat_that_gets_its_number() {
    let cluster = Cluster::mirrored(1);
    let founding = crate::gateway::harness::cluster_file(&cluster);
    let [client, peer] = [0, 1].map(|it| format!("127.0.0.1:{}", cluster.spare_port() + it));
    cluster.ok(&[
        "charter",
        "enrol",
        "fifth",
        "--peer",
        &peer,
        "--client",
        &format!("http://{client}"),
    ]);
    resize(&cluster, &["--add-seat", "fifth.member"], Some("fifth"));
    until("the handover is known", || {
        cluster.ok(&["charter", "update", ".tidelog/cluster.toml"]) == "1\n"
    });
    let stored = tidelog_client::ProofStore(cluster.path("state/handovers"));
    assert_eq!(
        [3, 4].map(|id| stored.leaves_in_place(&founding, tidelog_core::NodeId(id))),
        [true, false]
    );
    fs::write(cluster.path("token"), "secret").unwrap();
    for flag in ["--via", "--node"] {
        let refusal = cluster.refusal(&["read", flag, "4", "--token-file", "token"]);
        assert!(refusal.contains("both the seat of fifth and the id of the mirror"), "{refusal}");
    }
    cluster.ok(&[
        "charter",
        "update",
        ".tidelog/cluster.toml",
        "--via",
        "mirror-4",
        "--token-file",
        "token",
    ]);
}

#[test]
fn a_damaged_stored_proof_locks_no_token_out() {
    let mut cluster = Cluster::running(4);
    cluster.change_charter(&[]);
    fs::write(cluster.path("token"), "gateway").unwrap();
    let flags = ["--via", "2", "--token-file", "token"];
    let (gateway, app) = start(&cluster, &flags);
    block_on(app.pay("one", "?topic=bob", "10"));
    read(&cluster, &flags);
    drop(gateway);
    let folders = fs::read_dir(cluster.path("")).unwrap().flatten();
    for file in folders.flat_map(|it| fs::read_dir(it.path().join("handovers"))).flatten() {
        fs::write(file.unwrap().path(), "damaged").unwrap();
    }
    let listed = application("gateway", &["submit", "read"]).replace("application", "port.clients");
    for node in 0..4 {
        cluster.kill(node);
        let config = cluster.path(&cluster.config(node));
        fs::write(&config, fs::read_to_string(&config).unwrap() + &listed).unwrap();
    }
    let (_gateway, app) = start(&cluster, &flags);
    block_on(async {
        crate::gateway::harness::insist(app.get("/livez")).await;
        (0..4).for_each(|node| cluster.start(node));
        app.pay("two", "?topic=bob", "20").await;
    });
    assert!(read(&cluster, &flags).ends_with("/two 20\n"));
}

#[test]
fn the_founding_file_is_enough_to_name_a_mirror_that_a_charter_has_added() {
    let cluster = Cluster::created(4);
    let clocks = crate::clocks::Clocked::start(&cluster);
    clocks.reach(&cluster, "09:00");
    Writer::new(&cluster, 0).extend(&[payment("one", "bob", "10")]);
    let mirror = cluster.add_mirror();
    clocks.reach(&cluster, "09:01");
    until("the mirror serves", || cluster.run(&READ, b"").status.success());
    let without_proofs = |args: &[&str]| {
        drop(fs::remove_dir_all(cluster.path("state")));
        cluster.ok(&[args, &["--signers", "added"]].concat())
    };
    assert!(without_proofs(&[&READ[..], &["--mirror", "added"]].concat()).ends_with("/one 10\n"));
    for flags in [["--via", "added"], ["--node", "4"]] {
        assert!(without_proofs(&[&READ[..], &flags].concat()).ends_with("/one 10\n"));
    }
    assert!(cluster.refusal(&["read", "--via", "nobody"]).contains("is called nobody"));
    let end = crate::clocks::at("09:01");
    let period = ["statement", "--topic", "bob", "--since", "2027-01-08", "--until", &end];
    fs::write(cluster.path("statement"), without_proofs(&period)).unwrap();
    assert!(without_proofs(&["verify", "statement"]).contains("has 1 payment"));

    // Another mirror takes the name.
    cluster.change_charter(&["--remove-mirror", "added", "--agree", "0"]);
    drop(mirror);
    fs::remove_dir_all(cluster.path("added")).unwrap();
    fs::remove_file(cluster.path("added.member")).unwrap();
    let _namesake = cluster.add_mirror();
    cluster.ok(&["charter", "update", ".tidelog/cluster.toml"]);
    assert!(without_proofs(&["verify", "statement"]).contains("has 1 payment"));
    cluster.refusal(&["verify", "statement", "--signers", "5"]);
}

#[test]
fn a_read_by_topic_that_keeps_to_one_mirror_rests_on_the_listed_signers() {
    let cluster = Cluster::mirrored(2);
    Writer::new(&cluster, 0).extend(&[payment("one", "bob", "10")]);
    for flags in [["--via", "mirror-4"], ["--node", "5"]] {
        assert!(read(&cluster, &flags).ends_with("/one 10\n"));
    }
}
