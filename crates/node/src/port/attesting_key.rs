//! A node's key, as far as its client port may use it (rule U5).

use ed25519_dalek::{Signer, SigningKey};
use tidelog_core::{Attestation, Block, Digest, Signature, Verifier};

/// Signs attestations, and nothing else.
pub struct AttestingKey {
    key: SigningKey,
    cluster: Digest,
    epoch: u64,
}

impl AttestingKey {
    /// For the cluster and the epoch of `verifier`.
    pub fn new(key: SigningKey, verifier: &dyn Verifier) -> Self {
        Self { key, cluster: verifier.cluster(), epoch: verifier.epoch() }
    }

    /// States that the [tree](Attestation::tree) of `block` has the root `topics`.
    pub fn attest(&self, block: &Block, topics: Digest) -> Attestation {
        Attestation::sign(block, topics, |statement| {
            Signature(self.key.sign(&statement.message(&self.cluster, self.epoch).0).to_bytes())
        })
    }
}
