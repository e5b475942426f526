//! Real validators whose reads fail for a while, though their files are intact.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::symlink;

use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::harness::{Cluster, until};

fn fsck(cluster: &Cluster, node: usize, flags: &[&str]) -> (bool, String) {
    let config = format!(".tidelog/node-{node}/node.toml");
    let output = cluster.run(&[&["fsck", "--config", &config], flags].concat(), b"");
    (output.status.success(), String::from_utf8(output.stdout).unwrap())
}

/// Sends a request over a connection that is already open, and waits for the head of the answer.
fn ask(connection: &mut TcpStream, method: &str, path: &str, body: &str) {
    let head =
        format!("{method} {path} HTTP/1.1\r\nhost: localhost\r\ncontent-length: {}", body.len());
    write!(connection, "{head}\r\n\r\n{body}").unwrap();
    assert_ne!(connection.read(&mut [0; 4096]).unwrap(), 0);
}

#[test]
fn every_validator_runs_out_of_descriptors_for_a_while_and_nothing_is_lost() {
    let mut cluster = Cluster::running(4);
    let mut log = vec![cluster.submit(0, "before")];
    (0..4).for_each(|node| assert_eq!(cluster.log(node), log));
    let mut client = TcpStream::connect(("127.0.0.1", cluster.client_port(0))).unwrap();
    ask(&mut client, "GET", "/livez", "");

    // What is open stays open, so the mesh works and the stores can write, but no file can be read.
    let set_limit = |node, limit: fn(Option<u64>) -> Option<u64>| {
        let Rlimit { maximum, .. } = rustix::process::getrlimit(Resource::Nofile);
        let pid = Pid::from_raw(cluster.process_id(node) as i32);
        prlimit(pid, Resource::Nofile, Rlimit { current: limit(maximum), maximum }).unwrap();
    };
    (0..4).for_each(|node| set_limit(node, |_| Some(0)));
    ask(&mut client, "POST", "/v1/transactions?receipt=pages", "during");
    // Maintenance may fail to write a new file for the same reason, which raises no such alarm.
    let alarm = "Too many open files (os error 24); nothing is given up";
    for node in 0..4 {
        until("a read fails", || cluster.logged(node).contains(alarm));
    }
    (0..4).for_each(|node| set_limit(node, |maximum| maximum));

    for node in 0..4 {
        until("the alarm ends", || cluster.logged(node).contains("the disk can be read again"));
    }
    let after = cluster.submit(1, "after");
    log = cluster.log(0);
    assert!(log.len() == 3 && log[1].ends_with(" during") && log[2] == after, "{log:?}");
    (1..4).for_each(|node| assert_eq!(cluster.log(node), log));
    (0..4).for_each(|node| _ = cluster.terminate(node));
    for node in 0..4 {
        assert!(!cluster.logged(node).contains("damage"), "a failed read was taken for damage");
        let (is_clean, report) = fsck(&cluster, node, &[]);
        assert!(is_clean, "{report}");
    }
}

#[test]
fn a_start_that_cannot_read_waits_says_why_and_goes_on_with_its_journal() {
    let mut cluster = Cluster::running(4);
    let before = cluster.submit(3, "before");
    cluster.kill(3);

    // A link to itself fails every read as a broken device does, and needs no privilege.
    let (segment, hidden) = (cluster.data(3).join("own/0000000000"), cluster.path("hidden"));
    fs::rename(&segment, &hidden).unwrap();
    symlink(&segment, &segment).unwrap();
    assert!(!fsck(&cluster, 3, &[]).0);
    cluster.start(3);
    until("it says why it waits", || {
        let status = cluster.status(3);
        status["state"] == "halted"
            && status["detail"].as_str().is_some_and(|it| it.contains("own/0000000000"))
    });

    fs::rename(&hidden, &segment).unwrap();
    cluster.until_voting(3);
    assert_eq!(cluster.log(3), [before]);
    assert!(!cluster.data(3).join("set-aside").exists() && !cluster.logged(3).contains("recover"));
}

#[test]
fn fsck_fails_for_lost_indexes_and_rebuilds_them_when_asked() {
    let mut cluster = Cluster::running(4);
    let log = [cluster.submit(0, "pay alice 10")];
    assert_eq!(cluster.log(3), log);
    cluster.terminate(3);
    for derived in ["blocks/index", "blocks/manifest", "log/index", "log/tree", "log/manifest"] {
        fs::remove_file(cluster.data(3).join(derived)).unwrap();
    }

    let (is_clean, report) = fsck(&cluster, 3, &[]);
    assert!(!is_clean && report.contains("DAMAGED file    log/manifest"), "{report}");
    assert!(fsck(&cluster, 3, &["--rebuild"]).0 && fsck(&cluster, 3, &[]).0);
    cluster.start(3);
    cluster.until_voting(3);
    assert_eq!(cluster.log(3), log);
}

#[test]
fn fsck_passes_a_sound_leaver_and_checks_its_copy_of_the_handover_proofs() {
    let mut cluster = Cluster::running(4);
    cluster.submit(3, "pay alice 10");
    let port = cluster.spare_port();
    let (client, peer) = (format!("http://127.0.0.1:{port}"), format!("127.0.0.1:{}", port + 1));
    cluster.ok(&["charter", "enrol", "heir", "--peer", &peer, "--client", &client]);
    cluster.change_charter(&["--seat", "3=heir.member"]);
    let copy = cluster.data(3).join("handovers");
    until("it has left", || {
        copy.exists() && cluster.get(3, "/v1/status").1.contains(r#""epoch":1"#)
    });
    cluster.submit(0, "pay bob 20");
    cluster.terminate(3);
    let (is_clean, report) = fsck(&cluster, 3, &[]);
    assert!(is_clean, "{report}");

    let sound = fs::read(&copy).unwrap();
    for at in [0, sound.len() / 2, sound.len() - 1] {
        let mut damaged = sound.clone();
        damaged[at] ^= 1;
        fs::write(&copy, damaged).unwrap();
        let (is_clean, report) = fsck(&cluster, 3, &[]);
        assert!(!is_clean && report.contains("DAMAGED file    handovers"), "{report}");
        assert!(!report.contains("MISSING"), "{report}");
        assert!(fsck(&cluster, 3, &["--rebuild"]).0);
        assert!(fsck(&cluster, 3, &[]).0 && fs::read(&copy).unwrap().len() > sound.len() / 2);
    }
}
