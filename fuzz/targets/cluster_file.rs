//! A bent cluster file is refused, or else loads as something that can be written and read again.
#![no_main]

use std::sync::LazyLock;

use tempfile::NamedTempFile;
use tidelog_core::{Addresses, Cluster, Rules, Verifier};
use tidelog_fuzz::{Edit, bend};
use tidelog_node::found::{Dealt, DealtPayers};
use tidelog_protocol::wire::Channel;

/// It has payers, parties, and two mirrors with a shard each.
static TEXT: LazyLock<String> = LazyLock::new(|| {
    let at = |id| Addresses { peer: format!("host-{id}:1"), client: format!("http://host-{id}:2") };
    let payers = DealtPayers::new(2, [1; 32]).unwrap();
    let rules = Rules { payers: payers.list(), parties: payers.parties(), ..Rules::for_size(4) };
    let dealt = Dealt::new((0..4).map(at).collect(), rules, [1; 32]).unwrap();
    dealt.with_sharded_mirrors((4..8).map(at).collect(), 1).unwrap().cluster.to_toml()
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
