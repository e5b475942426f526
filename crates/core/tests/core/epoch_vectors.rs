//! Makes `docs/vectors/epochs.json`. Run with `UPDATE_VECTORS=1` to write it anew.

use serde_json::{Value, json};
use tidelog_core::*;

use crate::epochs::*;

#[test]
fn the_formats_of_epochs_are_those_of_the_published_vectors() {
    let epochs = Epochs::new();
    let (founding, second, secrets) = (&epochs.founding, epochs.second(), epochs.second_secrets());
    let third = Charter::new(second.draft_next()).unwrap();
    let handovers = [
        handover(founding, &epochs.secrets[..3], &second),
        handover(&second, &secrets[1..], &third),
    ];
    let (verifier, block, leaves) = (committee(&second), handovers[1].block, Digest::of(b"leaves"));
    let acks = sign(&second, &secrets[2..], block.statement());
    let vectors = json!({
        "cluster_id": founding.hash(),
        "founders": founding.terms(),
        "charter_of_epoch_1": {
            "terms": second.terms(), "bytes": hex::encode(second.bytes()), "hash": second.hash(),
        },
        "approved": approved(founding, &epochs.secrets[1..], &second),
        "handovers": handovers,
        "signed_in_epoch_1": {
            "block_hash": block.hash(),
            "order_acks": acks,
            "order_acks_in_postcard": hex::encode(codec::encode(&acks)),
            "leaves": leaves,
            "attestations": ([4, 6].map(|id| attest(id, &*verifier, block.hash(), leaves))),
        },
    });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/vectors/epochs.json");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, format!("{vectors:#}\n")).unwrap();
    }
    assert_eq!(vectors, serde_json::from_slice::<Value>(&std::fs::read(path).unwrap()).unwrap());
}
