//! Makes `docs/vectors/epochs.json`. Run with `UPDATE_VECTORS=1` to write it anew.

use serde_json::json;
use tidelog_core::*;

use crate::epochs::*;
use crate::report::attest;

#[test]
fn the_formats_of_epochs_are_those_of_the_published_vectors() {
    let epochs = Epochs::new();
    let (founding, second, secrets) = (&epochs.founding, epochs.second(), epochs.second_secrets());
    let third = Charter::new(second.draft_next()).unwrap();
    let handovers = [
        handover(founding, &epochs.secrets[..3], &second),
        handover(&second, &secrets[1..], &third),
    ];
    let (verifier, block, topics) = (committee(&second), handovers[1].block, Digest::of(b"leaves"));
    let acks = sign(&second, &secrets[2..], block.statement());
    let first = epochs.enter(0, &second).first_block;
    let vectors = json!({
        "cluster_id": founding.hash(),
        "founders": founding.terms(),
        "charter_of_epoch_1": {
            "terms": second.terms(), "bytes": hex::encode(second.bytes()), "hash": second.hash(),
        },
        "approved": approved(founding, &epochs.secrets[1..], &second),
        "handovers": handovers,
        "first_block_of_epoch_1": {
            "block": first.block, "hash": first.block.hash(), "tips": first.tips, "fences": first.fences,
        },
        "signed_in_epoch_1": {
            "block_hash": block.hash(),
            "order_acks": acks,
            "order_acks_in_postcard": hex::encode(codec::encode(&acks)),
                        "attestations_of_mirrors_4_and_6": ([4, 6].map(|id| attest(id, &*verifier, &block, topics))),
        },
    });
    crate::golden::assert_published("vectors/epochs.json", &vectors);
}
