//! Payments count once, through `submit --key`, a gateway, `read` and `verify`.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::Value;

use crate::gateway::harness::{App, send, start, start_in};
use crate::harness::{Cluster, Process, until};
use crate::signing::block_on;

fn read(cluster: &Cluster, more: &[&str]) -> Vec<Value> {
    let read = cluster.ok(&[&["read", "--current", "--json"], more].concat());
    read.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// The data of each entry.
fn paid(cluster: &Cluster) -> Vec<String> {
    cluster.log(0).iter().map(|entry| entry.split_once(' ').unwrap().1.into()).collect()
}

/// A run through the lines of standard input.
fn lines(key: &str) -> [&str; 7] {
    ["submit", "--lines", "-", "--timeout", "120", "--key", key]
}

fn refusal_of(cluster: &Cluster, args: &[&str], input: &[u8]) -> String {
    let output = cluster.run(args, input);
    assert_eq!(output.status.code(), Some(1));
    String::from_utf8(output.stderr).unwrap()
}

#[tokio::test]
async fn lines_count_once_though_their_gateway_and_its_validator_die_with_them_under_way() {
    let mut cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    let submit = [&lines("run-1")[..], &["--topic", "alice"]].concat();
    let mut payer = Process(cluster.command(&submit).stdin(Stdio::piped()).spawn().unwrap());
    let mut input = payer.0.stdin.take().unwrap();
    input.write_all(b"pay alice 10\n").unwrap();
    until("the first line counts", || read(&cluster, &[]).len() == 1);
    (1..3).for_each(|node| cluster.signal(node, Signal::STOP));
    input.write_all("pay alice 10\n".repeat(4999).as_bytes()).unwrap();
    drop(input);
    assert_eq!(app.state("run-1%2F4999").await["state"], "pending");
    drop(gateway);
    cluster.kill(0);
    (1..3).for_each(|node| cluster.signal(node, Signal::CONT));
    let _replacement = start_in(&cluster, "an-empty-folder", 0, &[]);
    assert!(payer.0.wait().unwrap().success());
    cluster.start(0);

    let counted = read(&cluster, &["--node", "1"]);
    let keys: BTreeSet<_> = counted.iter().map(|entry| entry["key"].as_str().unwrap()).collect();
    assert_eq!((counted.len(), keys.len()), (5000, 5000));
    assert_eq!(read(&cluster, &["--topic", "alice", "--node", "1"]), counted);
}

#[test]
fn a_line_and_a_single_payment_under_its_key_are_one_payment() {
    let cluster = Cluster::running(4);
    let _gateway = start(&cluster, &[]);
    let alone = |key| cluster.ok(&["submit", "pay 2", "--timeout", "120", "--key", key]);
    for _ in 0..2 {
        cluster.piped(&lines("first"), b"pay 1\npay 2\n");
        alone("first/1");
        alone("second/1");
        cluster.piped(&lines("second"), b"pay 1\npay 2\n");
    }
    assert_eq!(paid(&cluster), ["pay 1", "pay 2", "pay 2", "pay 1"]);
}

#[test]
fn the_same_command_pays_once_and_a_key_serves_one_payment() {
    let cluster = Cluster::running(4);
    let _gateway = start(&cluster, &[]);
    let pay = || {
        let terms = ["--key", "17", "--topic", "bob", "--topic", "alice", "--timeout", "120"];
        let args = [&["submit", "pay alice 10", "--json", "--receipt", "r.json"], &terms[..]];
        serde_json::from_str::<Value>(&cluster.ok(&args.concat())).unwrap()
    };
    let (first, again) = (pay(), pay());
    assert_eq!(first["receipt"], again["receipt"]);
    assert_eq!((&first["payer"], &first["key"]), (&"payer-0".into(), &"17".into()));
    assert!(cluster.ok(&["verify", "r.json"]).contains("payer-0"));
    let refusal = cluster.refusal(&["submit", "pay alice 99", "--key", "17", "--timeout", "120"]);
    assert!(refusal.contains("the key 17 was used for other data"), "{refusal}");

    let [entry] = &read(&cluster, &[])[..] else { panic!("one payment counts") };
    assert_eq!((&entry["slot"], &entry["topics"][1]), (&first["slot"], &"bob".into()));
    assert_eq!(read(&cluster, &["--topic", "bob"]), std::slice::from_ref(entry));
    assert_eq!(cluster.ok(&["read", "--current", "--topic", "carol"]), "");
}

#[test]
fn lines_that_have_moved_since_the_last_run_are_not_paid_again() {
    let cluster = Cluster::running(4);
    let _gateway = start(&cluster, &[]);
    let text = String::from_iter((0..5000).map(|number| format!("pay {number}\n")));
    cluster.piped(&lines("wages"), text.as_bytes());
    for (before, key) in [("pay 0\n", "wages/0"), ("pay 4999\n", "wages/4999")] {
        let edited = text.replacen(before, &format!("pay carol\n{before}"), 1);
        let refusal = refusal_of(&cluster, &lines("wages"), edited.as_bytes());
        assert!(refusal.contains(&format!("{key} was used for other data")), "{refusal}");
    }
    cluster.piped(&lines("wages"), format!("{text}pay carol\n").as_bytes());
    assert_eq!(paid(&cluster), Vec::from_iter(text.lines().chain(["pay carol"])));
}

#[test]
fn runs_with_other_lines_at_once_pay_no_line_twice_through_one_gateway_or_two() {
    for has_two in [false, true] {
        let cluster = Cluster::running(4);
        let (gateway, own) = start(&cluster, &[]);
        let (_copy, other) = start_in(&cluster, "copy", 1, &[]);
        let mut first =
            Process(cluster.command(&lines("k")).stdin(Stdio::piped()).spawn().unwrap());
        let mut input = first.0.stdin.take().unwrap();
        input.write_all(b"pay a\n").unwrap();
        until("the first line counts", || paid(&cluster) == ["pay a"]);

        // A gateway that is held up takes the first run's lines before it learns of the second's.
        if has_two {
            gateway.signal(Signal::STOP);
        }
        let address = if has_two { &other.address } else { &own.address };
        cluster.piped(&[&lines("k")[..], &["--gateway", address]].concat(), b"pay a\npay c\n");
        input.write_all(b"pay b\npay c\n").unwrap();
        drop(input);
        if has_two {
            (0..4).for_each(|node| cluster.signal(node, Signal::STOP));
            gateway.signal(Signal::CONT);
            let status =
                || block_on(send(App::at(own.address.clone()).get("/v1/transactions/k%2F2")));
            until("the moved line is pending", || status().1["state"] == "pending");
            (0..4).for_each(|node| cluster.signal(node, Signal::CONT));
        }
        assert_eq!(first.0.wait().unwrap().code(), Some(1));
        cluster.ok(&["submit", "last", "--key", "last", "--timeout", "120"]);
        assert_eq!(paid(&cluster), ["pay a", "pay c", "last"]);
    }
}

#[test]
fn a_run_with_fewer_topics_is_a_retry_and_pays_the_lines_that_it_adds() {
    let cluster = Cluster::running(4);
    let _gateway = start(&cluster, &[]);
    cluster.piped(&[&lines("k")[..], &["--topic", "alice"]].concat(), b"pay a\n");
    cluster.piped(&lines("k"), b"pay a\npay b\n");
    assert_eq!(paid(&cluster), ["pay a", "pay b"]);
}

#[test]
fn lines_as_windows_and_editors_save_them_are_the_same_payments() {
    let cluster = Cluster::running(4);
    let _gateway = start(&cluster, &[]);
    let windows = "\u{feff}pay \u{e9} 1\r\npay b 2\r\n\r\n";
    let utf16 = |unit: fn(u16) -> [u8; 2]| Vec::from_iter(windows.encode_utf16().flat_map(unit));
    let files = [
        windows.into(),
        utf16(u16::to_le_bytes),
        utf16(u16::to_be_bytes),
        "\n \t\npay \u{e9} 1\n\u{feff}pay b 2".into(),
    ];
    let with_receipts = [&lines("k")[..], &["--json", "--receipt", "receipts"]].concat();
    let said = BTreeSet::from(files.each_ref().map(|file| cluster.piped(&with_receipts, file)));
    assert_eq!((said.len(), paid(&cluster)), (1, vec!["pay \u{e9} 1".into(), "pay b 2".into()]));
    assert_eq!(fs::read_to_string(cluster.path("receipts")).unwrap().lines().count(), 2);

    for (file, cause) in [
        (&files[1][2..], "line 1 is not text in UTF-8"),
        (b"pay \xe9 1\n", "line 1 is not text in UTF-8"),
        (b"pay a 1\rpay b 2\r", "line 1 has a carriage return"),
    ] {
        for args in [&lines("other")[..], &lines("")[..5]] {
            let refusal = refusal_of(&cluster, args, file);
            assert!(refusal.contains(cause), "{refusal}");
        }
    }
    assert_eq!(paid(&cluster).len(), 2);
}

#[test]
fn a_payment_with_no_gateway_says_where_it_looked_and_that_it_may_be_repeated() {
    let cluster = Cluster::created(4);
    let refusal = cluster.refusal(&["submit", "pay", "--key", "k", "--timeout", "1"]);
    let address = format!("the gateway at http://127.0.0.1:{}", cluster.spare_port());
    assert!(
        refusal.contains(&address) && refusal.contains("run the same command again"),
        "{refusal}"
    );
}

#[test]
fn a_payment_reaches_a_locked_gateway_and_its_token_never_travels_in_the_clear() {
    let cluster = Cluster::running(4);
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let identity = made.cert.pem() + &made.signing_key.serialize_pem();
    for (name, text) in
        [("identity", &*identity), ("ca", &made.cert.pem()), ("token", "secret\r\n")]
    {
        fs::write(cluster.path(name), text).unwrap();
    }
    let (_gateway, app) =
        start(&cluster, &["--listen-identity", "identity", "--listen-token-file", "token"]);
    let pay = ["submit", "pay", "--key", "k", "--timeout", "120", "--gateway-ca", "ca"];
    let with = |more: &[&'static str], url| [&pay[..], more, &["--gateway", url]].concat();
    let refusal = cluster.refusal(&with(&[], &app.address));
    assert!(refusal.contains("refuses") && refusal.contains("token"), "{refusal}");
    let token = ["--gateway-token-file", "token"];
    assert!(cluster.refusal(&with(&token, "http://gateway.invalid:1")).contains("in the clear"));
    cluster.ok(&with(&token, &app.address));
    assert_eq!(paid(&cluster), ["pay"]);
}
