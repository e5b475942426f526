//! A bent cluster file is refused, or else loads as something that can be written and read again.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/core/tests/core/fixture.rs"]
mod fixture;

use std::sync::LazyLock;

use tempfile::NamedTempFile;
use tidelog_core::{Addresses, Cluster, Operator, Verifier};
use tidelog_fuzz::{Edit, bend};
use tidelog_protocol::wire::Channel;

static TEXT: LazyLock<String> = LazyLock::new(|| {
    let addresses = Addresses { peer: "host:1".into(), client: "http://host:2".into() };
    let operator = Operator { name: "acme".into(), contact: "Acme Bank".into() };
    let (addresses, operators) = (vec![addresses; 4], vec![operator; 4]);
    Cluster::new(fixture::cluster(4, 1).0, addresses, operators).to_toml()
});

fn load(text: &[u8]) -> Option<Cluster> {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    Cluster::load(file.path()).ok()
}

libfuzzer_sys::fuzz_target!(|edits: Vec<Edit>| {
    let Some(cluster) = load(&bend(TEXT.as_bytes(), &edits)) else { return };
    let committee = &cluster.committee;
    Channel::Chunks.largest_message(committee.thresholds(), committee.rules().largest_quota());
    assert_eq!(load(cluster.to_toml().as_bytes()).unwrap().committee.id(), committee.id());
});
