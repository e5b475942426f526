//! Reading a topic on the word of signers that the reader has chosen (rules E8 and E9).
//!
//! A signer is a validator or a mirror. It *attests* to a block: it signs the block's hash with the Merkle
//! root of that block's leaves. That takes only the block's own batches, so a signer need not have the
//! history before it. The order is never taken on its word: that is proven by f + 1 order acks, as in any read.

use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize};

use crate::merkle::Branch;
use crate::{
    ChainLink, ChainProof, Committee, Digest, ProofError, Signature, Slot, Statement, TopicSlot,
};

/// One signer's word on what the slots of one block hold. It is no [`Ack`](crate::Ack), and no rule
/// that counts validators accepts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attestation {
    /// The block's hash.
    pub block: Digest,
    /// The Merkle root of its slots' leaves.
    pub root: Digest,
    /// The signature on those two.
    pub signature: Signature,
}

impl Attestation {
    /// Whether the holder of the Ed25519 key `key` has signed it, in the cluster of `committee`.
    pub fn is_by(&self, key: &[u8; 32], committee: &Committee) -> bool {
        let message = committee.message(&Statement::Leaves { block: self.block, root: self.root });
        let signature = ed25519_dalek::Signature::from_bytes(&self.signature.0);
        VerifyingKey::from_bytes(key)
            .and_then(|key| key.verify_strict(&message, &signature))
            .is_ok()
    }
}

/// All that some consecutive slots list under one topic, if the reader's signers agree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AttestedPage {
    /// The order of these slots and of later ones, unless the read's last chain covers them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub chain: Option<ChainProof>,
    /// The slots, of which there is at least one.
    pub slots: Vec<TopicSlot>,
    /// For each block in turn, the joint path of the page's leaves among those of that block.
    pub path: Vec<Digest>,
}

/// What the signers must attest to, for one block of a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockLeaves {
    /// The block's first slot, by which a signer is asked about it.
    pub first_slot: Slot,
    /// The block's hash.
    pub block: Digest,
    /// The root of its leaves, according to the page.
    pub root: Digest,
}

impl AttestedPage {
    /// The roots that the blocks have if these are the slots from `first` on, and all that they list under
    /// `topic`. The caller must have verified `chain`, and must find attestations of these very roots.
    pub fn roots(
        &self,
        chain: &ChainProof,
        first: Slot,
        topic: &[u8],
    ) -> Result<Vec<BlockLeaves>, ProofError> {
        let (mut roots, mut path) = (Vec::new(), self.path.iter());
        let (mut next, mut rest) = (first, &self.slots[..]);
        for ChainLink { block, .. } in &chain.links {
            if rest.is_empty() || !block.contains(next) {
                continue;
            }
            let room = block.end_slot().0 - next.0;
            let (here, later) = rest.split_at(rest.len().min(room as usize));
            let mut leaves = Vec::new();
            for slot in here {
                if chain.header(next) != Some(slot.header) {
                    return Err(ProofError::Elsewhere);
                }
                leaves.push(((next.0 - block.first_slot.0) as usize, slot.leaf(next, topic)?));
                next = next.next();
            }
            let branch = Branch::over(leaves, block.slot_count as usize, &mut path);
            let root = branch.ok_or(ProofError::Path("slots"))?.root();
            roots.push(BlockLeaves { first_slot: block.first_slot, block: block.hash(), root });
            rest = later;
        }
        let is_exact = !roots.is_empty() && rest.is_empty() && path.next().is_none();
        is_exact.then_some(roots).ok_or(ProofError::Path("slots"))
    }
}
