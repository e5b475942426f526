//! No read ends, and nothing is denied, on the word of a node that lags.

use std::fs;

use rustix::process::Signal;
use tidelog_client::{Client, Error, Options, Reached};

use crate::clocks::{Clocked, FAR_END, at};
use crate::earlier_log::EarlierLog;
use crate::gateway::harness::{cluster_file, direct, insist, start_with};
use crate::harness::{Cluster, until};
use crate::signing::{Writer, block_on, payment};

/// Passes a charter while validator 3 is down, and then leaves only that one running.
fn strand_validator_3(cluster: &mut Cluster, charter: &[&str]) {
    cluster.approve_charter(charter);
    cluster.kill(3);
    assert!(cluster.submit_charter().0.wait().unwrap().success());
    (0..3).for_each(|node| cluster.kill(node));
    cluster.start(3);
    until("it serves its proofs", || block_on(async { direct(cluster, 3).update().await }).is_ok());
}

#[test]
fn a_validator_that_missed_a_charter_cannot_deny_that_the_log_has_time() {
    let log = EarlierLog::new();
    let founders = std::fs::read(log.cluster.path(".tidelog/cluster.toml")).unwrap();
    let mut cluster = log.cut_over();
    std::fs::write(cluster.path(".tidelog/cluster.toml"), founders).unwrap();
    cluster.start(3);
    until("it answers", || cluster.get(3, "/v1/status").0 == 200);
    let options = Options { timeout: std::time::Duration::from_secs(2), ..Options::default() };
    let client = Client::of(cluster_file(&cluster), options).unwrap();
    let found = block_on(client.find_time(at("09:00").parse().unwrap()));
    assert!(matches!(found, Err(Error::Unavailable { .. })), "{found:?}");
}

#[test]
fn a_validator_that_missed_a_charter_cannot_deny_its_payer() {
    let mut cluster = Cluster::running(4);
    cluster.ok(&["found", "payer", "bolt"]);
    strand_validator_3(&mut cluster, &["--add-payer", "exchange/bolt.payer"]);
    let listen = format!("127.0.0.1:{}", cluster.spare_port());
    let gateway =
        ["gateway", "--dir", "bolt", "--payer-key", "payer/payer.key", "--listen", &listen];
    let refusal = cluster.refusal(&gateway);
    assert!(refusal.contains("whether a later charter does"), "{refusal}");
}

#[test]
fn a_validator_that_missed_a_charter_cannot_pass_old_acks_as_fresh() {
    let mut cluster = Cluster::running(4);
    cluster.ok(&["submit", "old", "--receipt", "old.json"]);
    strand_validator_3(&mut cluster, &[]);
    let refusal = cluster.refusal(&["verify", "--renew", "old.json"]);
    assert!(refusal.contains("cannot learn the present epoch"), "{refusal}");
}

#[test]
fn a_page_that_a_gateway_read_ahead_names_the_end_of_a_period_that_is_now_over() {
    let cluster = Cluster::created(4);
    let clocks = Clocked::start(&cluster);
    clocks.reach(&cluster, "09:00");
    let mut acme = Writer::new(&cluster, 0);
    for key in ["one", "two", "three"] {
        acme.extend(&[payment(key, "bob", "10")]);
    }
    (0..4).for_each(|node| drop(cluster.log(node)));
    let (_gateway, app) = start_with(&cluster, 0, &[]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let path = format!("/v1/log?until={FAR_END}&limit=1");
    let first = runtime.block_on(insist(app.get(&path))).1;

    acme.extend(&[payment("four", "bob", "10")]);
    clocks.pass_far_end(&cluster);
    let second = runtime.block_on(insist(app.get(&format!("{path}&from={}", first["next"])))).1;
    let end = runtime.block_on(direct(&cluster, 0).find_time(FAR_END.parse().unwrap()));
    let Ok(Reached::At(end)) = end else { panic!("{end:?}") };
    assert_eq!(
        (&second["entries"][0]["key"], &second["retrieved"]),
        (&"two".into(), &end.0.into())
    );
}

#[test]
fn a_full_page_does_not_hide_that_a_mirror_has_not_caught_up() {
    let mut cluster = Cluster::mirrored(1);
    // Nine of these fill a page. A tick or a barrier after the last would end that page before the prefix.
    let mut slots = Vec::<u64>::new();
    loop {
        fs::write(cluster.path("large"), vec![b'a' + slots.len() as u8; 1_000_000]).unwrap();
        let saved = cluster.ok(&["submit", "--file", "large", "--no-failover", "--timeout", "120"]);
        let slot = saved.split([' ', '.']).nth(2).unwrap().parse().unwrap();
        slots.push(slot);
        if slots.len() < 9 {
            continue;
        }
        // Asking for its status would have a barrier ordered.
        until("the mirror has it", || {
            cluster.get(4, &format!("/v1/log?from={slot}")).1.len() > 1_000_000
        });
        cluster.terminate(4);
        (0..4).for_each(|node| cluster.signal(node, Signal::STOP));
        cluster.start(4);
        until("it serves its slots", || cluster.get(4, "/v1/log?limit=1").0 == 200);
        if cluster.status(4)["retrieved"] == slot + 1 {
            break;
        }
        (0..4).for_each(|node| cluster.signal(node, Signal::CONT));
        cluster.until_ready(4);
    }
    assert_eq!(cluster.get(4, &format!("/v1/log?from={}", slots[slots.len() - 9])).0, 503);
}
