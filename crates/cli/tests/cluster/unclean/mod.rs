//! A liar's batches hold up no reader and no receipt, although no checkpoint is ever signed (rules O7, P9
//! and P10).

mod fixture;
mod lying_mirror;

use std::fs;

use serde_json::json;
use tidelog_client::Error;
use tidelog_core::{Digest, Proof};

use crate::gateway::harness::{self as gateway, insist};
use crate::harness::until;
use crate::outsiders;
use crate::postgres::Postgres;
use fixture::{Fixture, Kind, MIRROR, Sample};

async fn assert_receipts(fixture: &Fixture, node: u16) {
    let client = fixture.client(node);
    for Sample { kind, position, transaction } in &fixture.samples {
        match (kind, client.receipt(*position).await) {
            (Kind::Invalid, Err(Error::NotFound { .. })) => {}
            (Kind::FalsePrints | Kind::Mended, Ok(receipt)) => {
                assert_eq!(receipt.transaction, transaction);
                assert!(matches!(receipt.proof, Proof::Whole { .. }));
            }
            (_, other) => panic!("{kind:?} at node {node}: {other:?}"),
        }
    }
    let (position, honest) = fixture.log.last().unwrap();
    let receipt = client.receipt(*position).await.unwrap();
    assert!(receipt.transaction == honest && matches!(receipt.proof, Proof::Pages { .. }));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_library_and_the_commands_read_past_them_at_a_mirror_and_get_receipts_anywhere() {
    let mut fixture = Fixture::with_mirror().await;
    assert_eq!(fixture.read(MIRROR).await.unwrap(), fixture.log);
    let read = fixture.cluster.ok(&["read", "--via", "acme", "--current"]);
    let shown = read.lines().map(|line| line.split(' ').next().unwrap().parse().unwrap());
    assert!(Vec::from_iter(shown).starts_with(&fixture.positions()));
    assert_receipts(&fixture, MIRROR).await;

    fixture.mirror = None;
    assert_receipts(&fixture, 0).await;
    assert_eq!(fixture.cluster.status(0)["retrieved"], 0);
    fixture.cluster.piped(&["submit", "--lines", "-", "--receipt", "lines.json"], b"one\ntwo\n");
    assert_eq!(fixture.cluster.ok(&["verify", "lines.json"]).lines().count(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_one_validator_that_downloads_still_proves_them_once_they_are_in_its_archive() {
    let mut fixture = Fixture::with_one_reader().await;
    for byte in 0..24 {
        fixture.client(1).submit(vec![byte; 1_000_000].into()).await.unwrap();
    }
    until("it has thinned its log", || {
        let status = fixture.cluster.status(0);
        status["archive_bytes"].as_u64() > Some(0) && status["retrieved"] == status["ordered"]
    });
    // This empties its caches.
    fixture.cluster.kill(0);
    fixture.cluster.start(0);
    fixture.cluster.until_voting(0);
    assert_eq!(fixture.read(0).await.unwrap(), fixture.log);
    assert_receipts(&fixture, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_reads_past_them_and_gives_a_payee_their_receipts_with_the_mirror_gone() {
    let mut fixture = Fixture::with_mirror().await;
    let (_gateway, app) = gateway::start(&fixture.cluster, &["--via", "1", "--mirror", "acme"]);
    let read = Vec::from_iter(app.log(0, "").await.into_iter().map(|(position, _)| position));
    assert!(read.starts_with(&fixture.positions()));

    fixture.mirror = None;
    for Sample { kind, position, transaction } in &fixture.samples {
        let path = format!("/v1/receipts/{}/{}", position.slot, position.index);
        let (status, receipt) = insist(app.get(&path)).await;
        if *kind == Kind::Invalid {
            assert_eq!(status, 404, "{receipt}");
            continue;
        }
        fs::write(fixture.cluster.path("receipt.json"), receipt.to_string()).unwrap();
        let verified = fixture.cluster.ok(&["verify", "--json", "receipt.json"]);
        assert!(verified.contains(&Digest::of(transaction).to_string()), "{verified}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs PostgreSQL: run checks/all"]
async fn the_export_reads_past_them() {
    let fixture = Fixture::with_mirror().await;
    let mut postgres = Postgres::created(fixture.cluster.spare_port());
    postgres.start();
    fixture.cluster.ok(&["export", "--database", &postgres.address(), "--via", "acme"]);
    let rows = postgres.query("SELECT slot || '.' || index FROM tidelog ORDER BY slot, index");
    let exported = Vec::from_iter(rows.lines().map(|row| row.parse().unwrap()));
    assert!(exported.starts_with(&fixture.positions()), "{rows}");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Python packages: run checks/all"]
async fn the_python_package_reads_past_them_and_verifies_their_receipts() {
    let fixture = Fixture::with_mirror().await;
    let log = fixture.log.iter().map(|(at, bytes)| json!([at.slot, at.index, Digest::of(bytes)]));
    let samples = fixture.samples.iter().map(|Sample { kind, position, .. }| {
        json!([format!("{kind:?}"), position.slot, position.index])
    });
    let expected = json!({ "log": Vec::from_iter(log), "samples": Vec::from_iter(samples) });
    let mut pytest =
        outsiders::pytest(&fixture.cluster, "crates/cli/tests/outsiders/test_unclean.py");
    outsiders::run(pytest.env("EXPECTED", expected.to_string()));
}
