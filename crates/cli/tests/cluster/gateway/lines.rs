//! What `submit --lines --key` pays, and what it says about that.

use std::fs;
use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::process::Stdio;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use serde_json::Value;

use super::harness::*;
use crate::harness::{Cluster, Process, until};
use crate::signing::{Writer, cancellation, payment};

const FEED: [&str; 6] = ["submit", "--lines", "-", "--key", "feed", "--json"];

fn assert_nothing_was_paid(cluster: &Cluster) {
    cluster.ok(&["submit", "last", "--key", "last", "--timeout", "120"]);
    assert_eq!(cluster.log(0).len(), 1, "{:?}", cluster.log(0));
}

#[test]
fn a_gateway_of_another_cluster_pays_nothing() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    cluster.ok(&["dev", "--no-run", "--dir", "other"]);
    fs::write(cluster.path("day"), "pay bob 1\npay carol 2\n").unwrap();
    let flags =
        ["submit", "--cluster", "other/cluster.toml", "--gateway", &app.address, "--key", "k"];
    for source in ["--lines=day", "pay alice 10"] {
        let refusal = cluster.refusal(&[&flags[..], &[source]].concat());
        assert!(refusal.contains("meant for another cluster"), "{refusal}");
    }
    assert_nothing_was_paid(&cluster);
}

#[test]
fn a_retry_with_fewer_topics_describes_the_payment_that_counts() {
    let cluster = Cluster::running(4);
    let _gateway = start(&cluster, &[]);
    fs::write(cluster.path("day"), "pay bob 1\npay bob 2\n").unwrap();
    for source in ["--lines=day", "pay bob 10"] {
        let run = |topics: &[&str]| {
            let said =
                cluster
                    .ok(&[&["submit", source, "--key=k", "--json", "--timeout=120"], topics]
                        .concat());
            let lines = said.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
            Vec::from_iter(lines.map(|it| [it["id"].clone(), it["topics"].clone()]))
        };
        assert_eq!(run(&["--topic=bob", "--topic=audit"]), run(&["--topic=bob"]));
    }
}

#[test]
fn a_paid_line_that_has_moved_to_a_cancelled_key_is_not_to_be_sent_again() {
    let cluster = Cluster::running(4);
    Writer::new(&cluster, 0).extend(&[cancellation("day/0"), payment("day/1", "t", "pay bob 20")]);
    let _gateway = start(&cluster, &[]);
    for (lines, advice) in
        [("pay alice 10\npay bob 20\n", "under a new --key"), ("pay bob 20\n", "had more lines")]
    {
        fs::write(cluster.path("day"), lines).unwrap();
        let refusal = cluster.refusal(&["submit", "--lines=day", "--key=day", "--timeout=120"]);
        assert!(refusal.contains(advice), "{refusal}");
    }
}

#[test]
fn no_line_of_a_file_is_paid_if_some_of_it_cannot_be_decoded() {
    let cluster = Cluster::running(4);
    let _gateway = start(&cluster, &[]);
    let wide = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    let start = wide("\u{feff}pay alice 10\r\npay carol 10");
    let (cut, half_a_pair) =
        ([&start[..], b"0"].concat(), [start, vec![0x42, 0xd8], wide("\n")].concat());
    let files = [cut, half_a_pair, b"pay alice 10\npay \xe9 5".to_vec()];
    for file in files {
        fs::write(cluster.path("day"), file).unwrap();
        let refusal = cluster.refusal(&["submit", "--lines=day", "--key=day", "--timeout=120"]);
        assert!(refusal.contains("line 2 is not text"), "{refusal}");
    }
    assert_nothing_was_paid(&cluster);
}

#[test]
fn new_lines_do_not_put_the_timeout_off() {
    let cluster = Cluster::created(4);
    let mut command = cluster.command(&FEED);
    let mut submit = Process(command.arg("--timeout=2").stdin(Stdio::piped()).spawn().unwrap());
    let mut input = submit.0.stdin.take().unwrap();
    until("it gives up", || input.write_all(b"pay\n").is_err());
    assert_eq!(submit.0.wait().unwrap().code(), Some(1));
}

/// Copies from one socket to another, as a link across half the world does.
fn carry_far(mut from: TcpStream, mut to: TcpStream) {
    let (sender, under_way) = mpsc::channel();
    thread::spawn(move || {
        let mut buffer = [0; 1 << 16];
        while let Ok(count @ 1..) = std::io::Read::read(&mut from, &mut buffer) {
            _ = sender
                .send((Instant::now() + Duration::from_millis(200), buffer[..count].to_vec()));
        }
    });
    thread::spawn(move || {
        under_way.iter().try_for_each(|(arrival, bytes)| {
            thread::sleep(arrival.saturating_duration_since(Instant::now()));
            to.write_all(&bytes)
        })
    });
}

#[test]
fn lines_that_come_faster_than_a_round_trip_are_reported() {
    let cluster = Cluster::running(4);
    let _gateway = start(&cluster, &[]);
    let relay = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut command = cluster.command(&FEED);
    command.args(["--timeout=120", &format!("--gateway=http://{}", relay.local_addr().unwrap())]);
    command.stdin(Stdio::piped()).stdout(fs::File::create(cluster.path("said")).unwrap());
    let mut submit = Process(command.spawn().unwrap());
    let (mut input, port) = (submit.0.stdin.take().unwrap(), cluster.spare_port());
    thread::spawn(move || {
        let (near, far) =
            (relay.accept().unwrap().0, TcpStream::connect(("127.0.0.1", port)).unwrap());
        carry_far(near.try_clone().unwrap(), far.try_clone().unwrap());
        carry_far(far, near);
    });
    until("a line is reported", || {
        input.write_all(b"pay\n").unwrap();
        fs::read_to_string(cluster.path("said")).unwrap().contains("slot")
    });
}

#[test]
fn a_gateway_that_is_named_for_plain_bytes_is_not_passed_over_in_silence() {
    let (cluster, url) = (Cluster::running(4), "http://127.0.0.1:1");
    let refusal = cluster.refusal(&["submit", "pay bob 10", "--gateway", url]);
    assert!(refusal.contains("add --key"), "{refusal}");

    // The variables also stand in the shells of those who send plain bytes.
    let mut plain = cluster.command(&["submit", "note", "--timeout", "120"]);
    plain.env("TIDELOG_GATEWAY_TOKEN_FILE", "token").env("TIDELOG_GATEWAY_CA", "ca.pem");
    assert!(plain.env("TIDELOG_GATEWAY", url).output().unwrap().status.success());
    assert_eq!(cluster.log(0).len(), 1);
}

#[test]
fn a_flag_that_repeats_the_variable_names_a_gateway_too() {
    let cluster = Cluster::created(4);
    for (flag, variable, value) in [
        ("--gateway", "TIDELOG_GATEWAY", "http://127.0.0.1:1"),
        ("--gateway-token-file", "TIDELOG_GATEWAY_TOKEN_FILE", "token"),
        ("--gateway-ca", "TIDELOG_GATEWAY_CA", "ca.pem"),
    ] {
        let mut submit = cluster.command(&["submit", "pay bob 10", flag, value, "--timeout", "1"]);
        let alone = submit.output().unwrap().stderr;
        let beside_the_variable = submit.env(variable, value).output().unwrap().stderr;
        for said in [alone, beside_the_variable].map(|it| String::from_utf8(it).unwrap()) {
            assert!(said.contains("add --key"), "{flag}: {said}");
        }
    }
}

#[test]
fn a_cancelled_line_gets_its_remedy_though_the_next_key_would_be_too_long() {
    let (cluster, key) = (Cluster::running(4), "k".repeat(253));
    Writer::new(&cluster, 0).extend(&[cancellation(&format!("{key}/0"))]);
    let _gateway = start(&cluster, &[]);
    fs::write(cluster.path("day"), "pay bob 1\n".repeat(10)).unwrap();
    let refusal = cluster.refusal(&["submit", "--lines=day", "--key", &key, "--timeout=120"]);
    assert!(refusal.contains("under a new --key"), "{refusal}");
}
