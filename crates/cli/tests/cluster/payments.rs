//! Payments count once, through `submit --key`, `read` and `verify`.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Cluster, Process, until};

fn has_accepted(cluster: &Cluster, node: usize, count: usize) -> bool {
    let mut port = TcpStream::connect(("127.0.0.1", cluster.client_port(node))).unwrap();
    port.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let mut metrics = String::new();
    port.read_to_string(&mut metrics).unwrap();
    metrics.contains(&format!("transactions_total{{outcome=\"accepted\"}} {count}\n"))
}

fn read(cluster: &Cluster, more: &[&str]) -> Vec<Value> {
    let read = cluster.ok(&[&["read", "--current", "--json"], more].concat());
    read.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn a_thousand_payments_count_once_though_their_validator_dies_after_accepting_them() {
    let mut cluster = Cluster::running(4);
    let submit =
        ["submit", "--lines", "-", "--key", "run-1", "--topic", "alice", "--timeout", "120"];
    // With no lines this only fixes the expiry, which takes a quorum.
    cluster.ok(&submit);
    (1..3).for_each(|node| cluster.signal(node, Signal::STOP));
    let mut payer = Process(cluster.command(&submit).stdin(Stdio::piped()).spawn().unwrap());
    let lines = "pay alice 10\n".repeat(1000);
    payer.0.stdin.take().unwrap().write_all(lines.as_bytes()).unwrap();
    until("all are accepted", || has_accepted(&cluster, 0, 1000));
    cluster.kill(0);
    (1..3).for_each(|node| cluster.signal(node, Signal::CONT));
    assert!(payer.0.wait().unwrap().success());
    cluster.start(0);
    until("each is in the log twice", || read(&cluster, &["--copies"]).len() >= 2000);

    let counted = read(&cluster, &[]);
    let keys: BTreeSet<_> = counted.iter().map(|entry| entry["key"].as_str().unwrap()).collect();
    assert_eq!((counted.len(), keys.len()), (1000, 1000));
    assert_eq!(read(&cluster, &["--topic", "alice", "--node", "0"]), counted);
    let after = (counted[999]["slot"].as_u64().unwrap() + 1).to_string();
    assert_eq!(read(&cluster, &["--from", &after]), [] as [Value; 0]);
}

#[test]
fn a_line_is_not_paid_again_under_its_own_key_nor_the_other_way_round() {
    let cluster = Cluster::running(4);
    fs::write(cluster.path("lines"), "pay 1\npay 2\n").unwrap();
    let lines = |key| ["submit", "--lines", "lines", "--key", key];
    let alone = |key| ["submit", "pay 2", "--key", key];
    for _ in 0..2 {
        cluster.ok(&lines("first"));
        assert!(cluster.refusal(&alone("first/1")).contains("nothing was sent"));
        cluster.ok(&alone("second/1"));
        assert!(cluster.refusal(&lines("second")).contains("nothing was sent"));
    }
    assert_eq!(read(&cluster, &[]).len(), 3);
}

#[test]
fn the_same_command_pays_once_and_a_key_serves_one_payment() {
    let cluster = Cluster::running(4);
    let pay = |node| {
        let terms = ["--key", "17", "--topic", "bob", "--topic", "alice"];
        cluster.ok(&[&["submit", "pay alice 10", "--node", node], &terms[..]].concat())
    };
    let position = pay("0").split(' ').nth(2).unwrap().to_owned();
    pay("1");
    let plain = cluster.submit(2, "plain");
    let paid = format!("{position} pay alice 10");
    assert_eq!(cluster.log(3), [paid.clone(), plain]);
    assert_eq!(cluster.ok(&["read", "--current", "--topic", "bob"]), paid + "\n");
    assert_eq!(cluster.ok(&["read", "--current", "--topic", "carol"]), "");
    assert_eq!(read(&cluster, &["--limit", "1"])[0]["topics"][1], "bob");

    let refusal = cluster.refusal(&["submit", "pay alice 99", "--key", "17"]);
    assert!(refusal.contains("nothing was sent"), "{refusal}");
    assert_eq!(read(&cluster, &["--copies"]).len(), 3);
}

#[test]
fn after_the_expiry_a_run_tells_what_counts_and_a_late_receipt_is_refused() {
    let cluster = Cluster::running(4);
    let submit =
        |node| ["submit", "--lines", "-", "--key", "k", "--lifetime", "20", "--node", node];
    cluster.piped(&submit("0"), b"in time\n");
    let [counted] = &read(&cluster, &[])[..] else { panic!("one payment counts") };
    (0..20).for_each(|tick| drop(cluster.submit(0, &format!("tick {tick}"))));

    let again = cluster.run(&[&submit("1")[..], &["--json"]].concat(), b"in time\ntoo late\n");
    let said: Vec<Value> =
        serde_json::Deserializer::from_slice(&again.stdout).into_iter().flatten().collect();
    assert_eq!((&said[0]["slot"], &said[1]["expired"]), (&counted["slot"], &true.into()));
    assert!(String::from_utf8_lossy(&again.stderr).contains("1 expired"));
    assert_eq!(again.status.code(), Some(1));

    let late = read(&cluster, &["--copies"]).pop().unwrap();
    let data = late["data"].as_str().unwrap();
    let bytes = base64::Engine::decode(&base64::engine::general_purpose::STANDARD, data).unwrap();
    cluster.piped(&["submit", "-", "--receipt", "late.json"], &bytes);
    assert!(cluster.refusal(&["verify", "late.json"]).contains("does not count"));
    cluster.ok(&["submit", "pay bob 5", "--key", "5", "--receipt", "good.json"]);
    assert!(cluster.ok(&["verify", "good.json"]).contains("pay bob 5"));
}

#[test]
fn lines_that_have_moved_since_the_last_run_are_not_paid_again() {
    let cluster = Cluster::running(4);
    let submit = ["submit", "--lines", "-", "--key", "wages"];
    cluster.piped(&submit, b"pay alice 10\npay bob 20\n");
    let edited = cluster.run(&submit, b"pay carol 5\npay alice 10\npay bob 20\n");
    assert_eq!(read(&cluster, &[]).len(), 2);
    assert!(String::from_utf8_lossy(&edited.stderr).contains("wages/0 was used for another line"));
    assert_eq!(edited.status.code(), Some(1));

    cluster.piped(&submit, b"pay alice 10\npay bob 20\npay carol 5\n");
    assert_eq!(read(&cluster, &[]).len(), 3);
}

#[test]
#[ignore = "needs Linux and a C compiler: run checks/all"]
fn the_expiry_of_a_key_is_synced_with_all_folders_above_it_at_every_run() {
    let cluster = Cluster::running(4);
    let library = cluster.path("note_syncs.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/note_syncs.c");
    let built = Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status();
    assert!(built.unwrap().success());
    // The second run cannot know that the first was not killed before its syncs.
    for is_first_run in [true, false] {
        let mut submit = cluster.command(&["submit", "pay", "--key", "k", "--state", "a/new/one"]);
        let output = submit.env("LD_PRELOAD", &library).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{said}");
        let state = cluster.path("a/new/one").canonicalize().unwrap();
        assert!(!is_first_run || said.contains(&format!("synced {}/", state.display())), "{said}");
        for folder in state.ancestors().take(4) {
            assert!(said.contains(&format!("synced {}\n", folder.display())), "{folder:?}: {said}");
        }
    }
}

/// The file with the hashes of the lines, of the only key that was used.
fn hashes_of_lines(cluster: &Cluster) -> PathBuf {
    file_of_key(cluster, "sent")
}

/// The same, as earlier releases keep it.
fn earlier_hashes(cluster: &Cluster) -> PathBuf {
    file_of_key(cluster, "lines")
}

fn file_of_key(cluster: &Cluster, extension: &str) -> PathBuf {
    let mut files = fs::read_dir(cluster.path("state")).unwrap().map(|it| it.unwrap().path());
    files.find(|path| path.extension().is_some_and(|it| it == extension)).unwrap()
}

/// Leaves the mark of a run that ended while it wrote the hashes of the two lines after the first.
fn interrupt_after_one_line(cluster: &Cluster) {
    let mark = [&1_u64.to_le_bytes()[..], &3_u64.to_le_bytes(), &[0]].concat();
    fs::write(hashes_of_lines(cluster).with_extension("writing"), mark).unwrap();
}

/// Leaves the key's files as an earlier release has them.
fn as_of_an_earlier_release(cluster: &Cluster) {
    let key = hashes_of_lines(cluster).with_extension("");
    fs::write(&key, fs::read_to_string(&key).unwrap().trim_start_matches("lines ")).unwrap();
    fs::remove_file(key.with_extension("writing")).unwrap();
    fs::rename(hashes_of_lines(cluster), key.with_extension("lines")).unwrap();
}

#[test]
fn garbage_that_a_power_cut_leaves_for_lines_that_were_not_sent_does_not_stop_the_next_run() {
    let cluster = Cluster::running(4);
    let submit = ["submit", "--lines", "-", "--key", "wages"];
    cluster.piped(&submit, b"pay alice 10\n");
    let mut hashes = File::options().append(true).open(hashes_of_lines(&cluster)).unwrap();
    interrupt_after_one_line(&cluster);
    hashes.write_all(b"rubbish for two.").unwrap();

    cluster.piped(&submit, b"pay alice 10\npay bob 20\npay carol 5\n");
    let edited = cluster.run(&submit, b"pay alice 10\npay carol 5\n");
    assert!(String::from_utf8_lossy(&edited.stderr).contains("wages/1 was used for another line"));
    assert_eq!(read(&cluster, &[]).len(), 3);
}

#[test]
fn lines_that_an_earlier_release_has_sent_and_not_counted_are_still_known() {
    let cluster = Cluster::running(4);
    let submit = ["submit", "--lines", "-", "--key", "wages"];
    cluster.piped(&submit, b"pay alice 10\npay bob 20\n");
    as_of_an_earlier_release(&cluster);
    let edited = cluster.run(&submit, b"pay alice 10\npay carol 5\npay bob 20\n");
    assert!(String::from_utf8_lossy(&edited.stderr).contains("wages/1 was used for another line"));
    assert_eq!(read(&cluster, &[]).len(), 2);
}

/// One line is sent. An earlier release, which keeps only hashes, adds two. Is a line that has moved then refused?
fn knows_what_an_earlier_release_adds(in_between: impl Fn(&Cluster)) -> bool {
    let cluster = Cluster::running(4);
    let submit = ["submit", "--lines", "-", "--key", "wages"];
    cluster.piped(&submit, b"pay alice 10\n");
    as_of_an_earlier_release(&cluster);
    in_between(&cluster);
    let mut hashes = File::options().append(true).open(earlier_hashes(&cluster)).unwrap();
    hashes.write_all(b"bob's...carol's.").unwrap();
    let edited = cluster.run(&submit, b"pay alice 10\npay carol 5\n");
    String::from_utf8_lossy(&edited.stderr).contains("wages/1 was used for another line")
}

#[test]
fn so_are_lines_that_an_earlier_release_has_added_since() {
    assert!(knows_what_an_earlier_release_adds(|_| {}));
}

#[test]
fn and_those_that_it_has_added_after_an_interrupted_write() {
    // One release marked a write by the length of this file.
    let mark = |it: &Cluster| fs::write(earlier_hashes(it).with_extension("mark"), [0; 2]);
    assert!(knows_what_an_earlier_release_adds(|cluster| mark(cluster).unwrap()));
}

#[test]
fn no_earlier_release_adds_lines_once_this_one_has_used_the_key() {
    let cluster = Cluster::running(4);
    let submit = ["submit", "--lines", "-", "--key", "wages"];
    cluster.piped(&submit, b"pay alice 10\n");
    let key = hashes_of_lines(&cluster).with_extension("");
    // Each of them refuses a key whose file does not begin with a number.
    let keeps_them_out =
        || fs::read_to_string(&key).unwrap().split(' ').next().unwrap().parse::<u64>().is_err();
    assert!(keeps_them_out());

    as_of_an_earlier_release(&cluster);
    assert!(!keeps_them_out());
    cluster.piped(&submit, b"pay alice 10\npay bob 20\n");
    assert!(keeps_them_out());
    assert_eq!(read(&cluster, &[]).len(), 2);
}

#[test]
fn nor_does_one_that_is_running_already() {
    let cluster = Cluster::running(4);
    let submit = ["submit", "--lines", "-", "--key", "wages"];
    cluster.piped(&submit, b"pay alice 10\n");
    as_of_an_earlier_release(&cluster);
    let of_running = File::open(earlier_hashes(&cluster)).unwrap();

    cluster.piped(&submit, b"pay alice 10\n");
    // It sends its second line only if it finds no other hash there.
    let mut second = [0; 8];
    of_running.read_at(&mut second, 8).unwrap();
    assert_ne!(second, [0; 8]);
    cluster.piped(&submit, b"pay alice 10\npay bob 20\n");
    assert_eq!(read(&cluster, &[]).len(), 2);
}
