//! A validator that has left under an earlier protocol, and has slept through the cut-over.

use std::fs;
use std::sync::Arc;

use tidelog_ceremony::charter::append_handovers;
use tidelog_core::{
    Ack, BlockNumber, Charter, Cluster as ClusterFile, FullBlock, Handover, HandoverProof, NodeId,
    Protocol, Signer, Statement, Terms,
};
use tidelog_node::config::KeyFile;

use crate::earlier_log::EarlierLog;
use crate::gateway::harness::cluster_file;
use crate::harness::{Cluster, until};

/// Has the first three founders end the newest epoch of `file`, as an earlier release would have.
fn hand_over(cluster: &Cluster, file: &mut ClusterFile, change: impl FnOnce(&mut Terms)) {
    let present = file.charter();
    let mut terms = present.draft_next();
    change(&mut terms);
    let (next, mut block) =
        (Charter::new(terms).unwrap(), FullBlock::genesis(file.thresholds()).block);
    block.number = BlockNumber(2 * file.epoch());
    let statement = Statement::Handover { block: block.hash(), charter: next.hash() };
    let sign = |node| {
        let keys = KeyFile::read(&cluster.path(&format!(".tidelog/node-{node}/node.key"))).unwrap();
        let keyring = keys.keyring(&present).unwrap();
        Ack { signer: keyring.id(), signature: keyring.sign(&statement), epoch: file.epoch() }
    };
    let signatures = (0..3).map(sign).collect();
    let proof = HandoverProof { block, charter: next.bytes().clone(), signatures };
    file.follow(Arc::new(Handover { proof, accounts: Default::default() })).unwrap();
}

#[test]
fn a_leaver_gets_the_proofs_up_to_the_cut_over() {
    let (mut cluster, strangers) =
        (EarlierLog::under(Protocol::TIMED).cluster, Cluster::created(4));
    let (mut file, keys) = (cluster_file(&cluster), cluster_file(&strangers).charter());
    hand_over(&cluster, &mut file, |terms| {
        let seat = &mut terms.seats[3];
        (seat.keys, seat.node.id) = (keys.terms().seats[3].keys.clone(), NodeId(4));
        (seat.node.operator.name, seat.node.addresses.peer) = ("heir".into(), "127.0.0.1:1".into());
        terms.last_node = NodeId(4);
    });
    hand_over(&cluster, &mut file, |_| {});
    hand_over(&cluster, &mut file, |terms| terms.amend(Protocol::CURRENT, |_| {}));
    let newest = cluster.path("newest.toml");
    fs::copy(cluster.path(".tidelog/cluster.toml"), &newest).unwrap();
    append_handovers(&newest, &file).unwrap();
    cluster.edit(&cluster.config(0), "../cluster.toml", "../../newest.toml");

    [0, 3].into_iter().for_each(|node| cluster.start(node));
    until("it has entered the epoch of the cut-over", || cluster.status(3)["epoch"] == 3);
    assert_eq!(cluster.status(3)["membership"], "leaving");
}
