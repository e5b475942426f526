//! From `tidelog found` to a saved transaction, with no dealer.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;

use tidelog_core::{Account, KeyNumber, PayerKey, ValidatorId, Verifier};
use tidelog_node::config::read_secret;

use crate::harness::Cluster;

#[test]
fn seven_firms_found_a_cluster_without_one_who_sends_garbage_and_it_saves() {
    let mut cluster = Cluster::empty(7);
    let firms: Vec<_> = (0..7).map(|firm| format!("firm-{firm}")).collect();
    let step = |args: &[&str], firm: &str| cluster.ok(&[&["found", "--dir", firm], args].concat());
    for (place, firm) in firms.iter().enumerate() {
        let peer = format!("127.0.0.1:{}", cluster.peer_port(place));
        let client = format!("http://127.0.0.1:{}", cluster.client_port(place));
        let (contact, mb) = (format!("extension {place}"), (place + 1).to_string());
        let retention = if place == 2 { "--key-retention=3d" } else { "--key-retention=1h" };
        let terms = ["--contact", &contact, "--mb-per-s", &mb, "--tx-per-s", "1000", retention];
        step(&[&["enrol", firm, "--peer", &peer, "--client", &client], &terms[..]].concat(), firm);
    }
    step(&["payer", "acme"], "payer");
    let shown = cluster.run(&["found", "deal", "--dir", "firm-0"], b"").stderr;
    let shown = String::from_utf8(shown).unwrap();
    // The two largest quotas are 6 and 7 MB a second.
    assert!(
        shown.contains("add 1.12 TB and 172,800,000 transactions to the log in a day"),
        "{shown}"
    );
    let (peer, client) = (cluster.peer_port(3), cluster.client_port(3));
    assert!(shown.contains(&format!("127.0.0.1:{peer}, clients http://127.0.0.1:{client}")));
    firms.iter().for_each(|firm| drop(step(&["deal"], firm)));

    fs::write(cluster.path("exchange/firm-6.dealing"), [7; 500]).unwrap();
    assert!(cluster.refusal(&["found", "check", "--dir", "firm-0"]).contains("firm-6.dealing"));
    firms.iter().for_each(|firm| drop(step(&["check", "--without", "firm-6"], firm)));
    firms.iter().for_each(|firm| drop(step(&["close"], firm)));
    let fingerprints: BTreeSet<_> = firms.iter().map(|firm| step(&["finish"], firm)).collect();
    assert_eq!(fingerprints.len(), 1);
    for secret in ["firm-0/founding.key", "firm-0/node.key"] {
        let mode = fs::metadata(cluster.path(secret)).unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o600);
    }

    fs::create_dir(cluster.path(".tidelog")).unwrap();
    fs::copy(cluster.path("firm-3/cluster.toml"), cluster.path(".tidelog/cluster.toml")).unwrap();
    let file = tidelog_core::Cluster::load(&cluster.path(".tidelog/cluster.toml")).unwrap();
    let id = file.operators.iter().position(|it| it.name == "firm-4").unwrap();
    let spare: PayerKey = read_secret(&cluster.path("payer/spare-2.key")).unwrap();
    assert_eq!(
        file.committee.rules().payers.find(&spare.public()),
        Some((Account(0), KeyNumber(2)))
    );
    assert!(shown.contains("  acme\n"), "{shown}");
    assert!(shown.contains("each idempotency key for 3days"), "{shown}");
    assert_eq!(file.committee.rules().key_retention.seconds, 3 * 24 * 3600);
    assert_eq!(file.operators[id].contact, "extension 4");
    assert_eq!(file.committee.rules().quota(ValidatorId(id as u16)).bytes_per_s, 5_000_000);
    for (place, firm) in firms.iter().enumerate() {
        cluster.edit(&format!("{firm}/cluster.toml"), "version =", "rehearsal = true\nversion =");
        cluster.start_from(place, &format!("{firm}/node.toml"));
    }
    (0..7).for_each(|node| cluster.until_voting(node));
    let payment = cluster.submit(0, "pay alice 10");
    assert_eq!(cluster.log(6), [payment]);
}

#[test]
fn dev_founds_with_a_retention_of_keys_and_refuses_to_reopen_with_another() {
    let cluster = Cluster::empty(4);
    for malformed in ["0s", "1500ms", "200years", "72"] {
        let refused = cluster.run(&["dev", "--no-run", "--key-retention", malformed], b"");
        assert!(String::from_utf8(refused.stderr).unwrap().contains("invalid value"));
    }
    cluster.ok(&["dev", "--no-run", "--key-retention", "72h"]);
    let file = tidelog_core::Cluster::load(&cluster.path(".tidelog/cluster.toml")).unwrap();
    assert_eq!(file.committee.rules().key_retention.seconds, 72 * 3600);
    cluster.ok(&["dev", "--no-run"]);
    let refusal = cluster.refusal(&["dev", "--no-run", "--key-retention", "1h"]);
    assert!(refusal.contains("keeps idempotency keys for 3days"), "{refusal}");
}

/// A folder with a cluster file that lists no payers, and the files of three payers.
fn without_payers() -> Cluster {
    let cluster = Cluster::empty(4);
    cluster.ok(&["dev", "--no-run"]);
    let text = fs::read_to_string(cluster.path(".tidelog/cluster.toml")).unwrap();
    fs::write(cluster.path("cluster.toml"), text.split("[[payer]]").next().unwrap()).unwrap();
    cluster.ok(&["found", "payer", "Zenith", "--dir", "zenith"]);
    cluster.ok(&["found", "payer", "bolt", "--dir", "bolt", "--accounts", "2"]);
    cluster.ok(&["found", "payer", "acme", "--dir", "acme"]);
    cluster
}

const ADD_PAYERS: &[&str] = &["found", "add-payers", "cluster.toml"];

#[test]
fn a_cluster_without_payers_is_given_its_list_once_and_keeps_its_identity() {
    let cluster = without_payers();
    let load = || tidelog_core::Cluster::load(&cluster.path("cluster.toml")).unwrap().committee;
    let (id, fingerprint) = (load().id(), cluster.ok(ADD_PAYERS));
    let payers = load().rules().payers.clone();
    assert_eq!(
        (load().id(), fingerprint.trim()),
        (id, &*load().rules().payers_fingerprint().to_string())
    );
    assert_eq!(load().rules().parties.iter().count(), 3);
    assert_eq!(
        Vec::from_iter(payers.iter().map(|it| &it.name)),
        ["acme", "bolt", "bolt", "Zenith"]
    );
    let key: PayerKey = read_secret(&cluster.path("bolt/account-1/payer.key")).unwrap();
    assert_eq!(payers.find(&key.public()), Some((Account(2), KeyNumber(0))));

    assert_eq!(cluster.ok(ADD_PAYERS), fingerprint);
    cluster.ok(&["found", "payer", "late", "--dir", "late"]);
    assert!(cluster.refusal(ADD_PAYERS).contains("already lists other payers"));
    assert_eq!(load().rules().payers, payers);
}

#[test]
fn a_payers_file_that_was_renamed_or_given_another_spare_is_refused() {
    let cluster = without_payers();
    let (acme, renamed) =
        (cluster.path("exchange/acme.payer"), cluster.path("exchange/acne.payer"));
    fs::rename(&acme, &renamed).unwrap();
    assert!(cluster.refusal(ADD_PAYERS).contains("acne.payer: it is not signed"));
    fs::rename(&renamed, &acme).unwrap();

    let (text, stranger) =
        (fs::read_to_string(&acme).unwrap(), PayerKey { secret: [9; 32] }.public());
    fs::write(&acme, format!("{text}[[account.key]]\nnumber = 3\npublic = \"{stranger}\"\n"))
        .unwrap();
    assert!(cluster.refusal(ADD_PAYERS).contains("acme.payer: it is not signed"));
    fs::write(&acme, text).unwrap();

    cluster.ok(&["found", "payer", "ACME", "--dir", "twin"]);
    assert!(cluster.refusal(ADD_PAYERS).contains("payees could take it for"));
}
