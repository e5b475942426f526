//! A mirror's key, as far as its client port may use it (rule U5).

use ed25519_dalek::{Signer, SigningKey};
use tidelog_core::{Attestation, Digest, NodeId, Signature, Statement, Verifier};

/// Signs attestations, and nothing else.
pub struct Attester {
    mirror: NodeId,
    key: SigningKey,
    cluster: Digest,
    epoch: u64,
}

impl Attester {
    /// For the cluster and the epoch of `verifier`.
    pub fn new(mirror: NodeId, key: SigningKey, verifier: &dyn Verifier) -> Self {
        Self { mirror, key, cluster: verifier.cluster(), epoch: verifier.epoch() }
    }

    /// States that the slots of `block` have these `leaves`.
    pub fn attest(&self, block: Digest, leaves: Digest) -> Attestation {
        let message = Statement::Attest { block, leaves }.message(&self.cluster, self.epoch);
        Attestation {
            mirror: self.mirror,
            signature: Signature(self.key.sign(&message.0).to_bytes()),
        }
    }
}
