//! Command lines that name a node which a charter has added or removed.

use std::fs;

use crate::gateway::harness::{logged, start};
use crate::harness::{Cluster, until};
use crate::signing::{Writer, block_on, payment};

const READ: [&str; 4] = ["read", "--current", "--topic", "bob"];

fn read(cluster: &Cluster, flags: &[&str]) -> String {
    cluster.ok(&[&READ, flags].concat())
}

fn remove_seat_4(cluster: &Cluster) {
    let draft = cluster.ok(&["charter", "draft", "--remove-seat", "4"]);
    for step in ["deal", "check", "close", "finish"] {
        for seat in 0..4 {
            fs::write(cluster.path("next.charter"), &draft).unwrap();
            let folder = format!(".tidelog/node-{seat}");
            cluster.ok(&["found", step, "--dir", &folder, "--charter", "next.charter"]);
        }
    }
    for seat in 0..5 {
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
#[should_panic(expected = "known issue")]
fn a_signer_that_was_taken_off_the_cluster_file_counts_as_gone() {
    let mut file = crate::gateway::harness::cluster_file(&Cluster::created_with_mirrors(4, 1));
    file.former_mirrors.insert(tidelog_core::NodeId(5));
    let signers = tidelog_core::Signers::named(&file, &["4", "5"], Some(1));
    assert!(signers.is_ok(), "known issue: {signers:?}");
}

#[test]
fn the_founding_file_is_enough_to_name_a_mirror_that_a_charter_has_added() {
    let cluster = Cluster::created(4);
    let clocks = crate::clocks::Clocked::start(&cluster);
    clocks.reach(&cluster, "09:00");
    Writer::new(&cluster, 0).extend(&[payment("one", "bob", "10")]);
    let _mirror = cluster.add_mirror();
    clocks.reach(&cluster, "09:01");
    until("the mirror serves", || cluster.run(&READ, b"").status.success());
    let without_proofs = |args: &[&str]| {
        drop(fs::remove_dir_all(cluster.path("state")));
        cluster.ok(&[args, &["--signers", "added"]].concat())
    };
    assert!(without_proofs(&[&READ[..], &["--mirror", "added"]].concat()).ends_with("/one 10\n"));
    let end = crate::clocks::at("09:01");
    let period = ["statement", "--topic", "bob", "--since", "2027-01-08", "--until", &end];
    fs::write(cluster.path("statement"), without_proofs(&period)).unwrap();
    assert!(without_proofs(&["verify", "statement"]).contains("has 1 payment"));
}

#[test]
fn a_read_by_topic_that_keeps_to_one_mirror_rests_on_the_listed_signers() {
    let cluster = Cluster::mirrored(2);
    Writer::new(&cluster, 0).extend(&[payment("one", "bob", "10")]);
    for flags in [["--via", "mirror-4"], ["--node", "5"]] {
        assert!(read(&cluster, &flags).ends_with("/one 10\n"));
    }
}
