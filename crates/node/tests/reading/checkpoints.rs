//! Who signs which checkpoint, and what that proves.

use tidelog_core::{Checkpoint, Digest, Signature, Slot, ValidatorId};
use tidelog_protocol::retrieval::Input;
use tidelog_protocol::wire::retrieval::{Answer, Message};

use crate::cluster::{Cluster, seconds};
use crate::validator::Manner;

#[test]
fn validators_that_read_at_different_paces_sign_the_same_checkpoint() {
    let mut cluster = Cluster::new(7);
    for index in 0..7 {
        cluster.network.down[index].mbps = 1.0 + 0.4 * index as f64;
    }
    let slot = cluster.grow(50, 50_000)[0].retrieved();
    cluster.tell(0, Input::Prove(slot)).grow(25, 50_000);

    let prefixes: Vec<_> = (0..7).map(|index| cluster[index].retrieved()).collect();
    assert!(prefixes[0] < prefixes[3] && prefixes[3] < prefixes[6] && prefixes[6] < cluster.end());
    let certified = cluster[0].certified.as_ref().expect("no f + 1 acks match");
    let proof = cluster[0].stores.prove(slot, certified).expect("no f + 1 new acks match");
    assert_eq!(proof.verify(&*cluster.committee), Ok(()));
}

#[test]
fn a_checkpoint_tells_an_invalid_batch_from_a_valid_one() {
    let mut cluster = Cluster::new(4);
    let (valid, invalid) = (cluster.disperse(0, 100), cluster.disperse_garbage(1));
    cluster.order();
    cluster.tell(0, Input::Prove(invalid)).run_for(seconds(2));

    let prove = |slot| cluster[0].stores.prove(slot, cluster[0].certified.as_ref().unwrap());
    let (valid, mut invalid) = (prove(valid).unwrap(), prove(invalid).unwrap());
    assert!(valid.leaf.contents.is_some() && invalid.leaf.contents.is_none());
    assert_eq!(invalid.verify(&*cluster.committee), Ok(()));
    invalid.leaf.contents = valid.leaf.contents;
    assert!(invalid.verify(&*cluster.committee).is_err());
}

#[test]
fn nothing_is_retrieved_or_signed_before_it_is_durable() {
    let mut cluster = Cluster::new(4);
    cluster.disperse(0, 1000);
    cluster.order();
    cluster[1].disk.set_full(true);
    cluster.tell(0, Input::Prove(Slot(0))).run_for(seconds(5));
    assert_eq!((cluster[1].retrieved(), cluster[1].acks_sent), (Slot(0), 0));

    cluster[1].disk.set_full(false);
    cluster.run_for(seconds(1)).assert_has_log(1);
}

#[test]
fn a_validator_that_lags_gets_the_proof_of_a_slot_from_its_peers() {
    let mut cluster = Cluster::new(7);
    cluster[0].stuck_appends = Some(Vec::new());
    for nearest in [4, 1] {
        cluster[nearest].manner = Manner::Lying(|answer| {
            if let Answer::Leaf(leaf, _) = answer {
                leaf.contents = None;
            }
        });
    }
    cluster.grow(5, 1000).tell(0, Input::Prove(Slot(13))).run_for(seconds(2));

    let proof = &cluster[0].proofs[&Slot(13)];
    assert_eq!(proof.verify(&*cluster.committee), Ok(()));
    assert_eq!(proof.leaf.header, cluster.log[13].0.digest());
}

#[test]
fn a_checkpoint_is_certified_by_f_plus_one_signers_and_no_fewer() {
    let mut cluster = Cluster::new(7);
    cluster.grow(1, 1000).run_for(seconds(5));
    (2..7).for_each(|index| cluster[index].manner = Manner::Away);
    cluster.tell(0, Input::Prove(Slot(0))).run_for(seconds(10));

    let slots = cluster.end();
    for (from, root) in
        [(5, cluster[0].store().log().root(slots).unwrap().unwrap()), (6, Digest::ZERO)]
    {
        let envelope = Message::Ack(Checkpoint { slots, root }, Signature([1; 64])).into();
        cluster.tell(0, Input::Message { from: ValidatorId(from).into(), envelope });
    }
    assert_eq!(cluster.run_for(seconds(1))[0].certified, None, "forged acks counted");
    assert!(cluster.bring_back(4).run_for(seconds(3))[0].certified.is_some());
}

#[test]
fn an_idle_cluster_falls_silent() {
    let mut cluster = Cluster::new(7);
    cluster.tell(0, Input::Prove(Slot(7))).grow(2, 1000).run_for(seconds(10));
    let before = cluster.network.messages;
    assert_eq!(cluster.run_for(seconds(60)).network.messages, before);
}

#[test]
fn only_a_prefix_that_ends_with_a_block_is_signed() {
    let mut cluster = Cluster::new(4);
    cluster.grow(2, 1000).run_for(seconds(10));
    for (slots, acks) in [(0, 0), (3, 0), (4, 1), (5, 0), (8, 1)] {
        let (before, slots) = (cluster[0].acks_sent, Slot(slots));
        let envelope = Message::WantAck { slots, oldest: slots }.into();
        cluster
            .tell(0, Input::Message { from: ValidatorId(1).into(), envelope })
            .run_for(seconds(1));
        assert_eq!(cluster[0].acks_sent - before, acks, "for {slots} slots");
    }
}
