//! A log as some mirrors report it, truly or not. The client's tests and the fuzzer use this too.

use std::ops::Range;
use std::sync::Arc;

use ed25519_dalek::{Signer as _, SigningKey};
use tidelog_core::*;

/// Its secret key is 32 bytes of its id.
pub fn attester(id: u8) -> Attester {
    let key = SigningKey::from_bytes(&[id; 32]).verifying_key().to_bytes();
    Attester { id: NodeId(id.into()), name: format!("mirror-{id}"), key }
}

pub fn attest(id: u8, verifier: &dyn Verifier, block: &Block, topics: Digest) -> Attestation {
    Attestation::sign(block, topics, |statement| {
        let message = statement.message(&verifier.cluster(), verifier.epoch());
        Signature(SigningKey::from_bytes(&[id; 32]).sign(&message.0).to_bytes())
    })
}

#[derive(Clone)]
pub struct Report {
    pub committee: Arc<Committee>,
    pub chain: ChainProof,
    /// Both by slot.
    pub leaves: Vec<Leaf>,
    pub batches: Vec<Batch>,
}

impl Report {
    /// Says that `batch` has counted at `slot`, or else that the batch there is invalid.
    pub fn lying(mut self, slot: usize, batch: Option<Batch>) -> Self {
        let leaf = &mut self.leaves[slot];
        leaf.kind = SlotKind::Counted(Account(0));
        leaf.contents = batch.as_ref().map(|it| Contents::of(it, leaf.kind, leaf.time));
        self.batches[slot] = batch.unwrap_or_default();
        self
    }

    pub fn attestation(&self, id: u8, block: &Block) -> Attestation {
        attest(id, &*self.committee, block, self.tree(block).root())
    }

    pub fn page(&self, topic: &str, slots: Range<usize>) -> AttestedPage {
        let (ChainProof { links, acks }, topic) = (&self.chain, topic.as_bytes());
        let part = |link: &ChainLink| {
            let own =
                Vec::from_iter(slots.clone().filter(|it| link.block.contains(Slot(*it as u64))));
            let prove = |at: &usize| {
                TopicIndex::of(&self.batches[*at], self.leaves[*at].kind, self.leaves[*at].time)
                    .prove(topic)
            };
            let first = Slot(*own.first()? as u64);
            BlockPart::new((link, &self.tree(&link.block)), first, topic, own.iter().map(prove))
        };
        let blocks = links.iter().map(|it| it.block).collect();
        AttestedPage { blocks, acks: acks.clone(), parts: links.iter().filter_map(part).collect() }
    }

    fn tree(&self, block: &Block) -> merkle::Tree {
        Attestation::tree(&self.leaves[block.first_slot.0 as usize..block.end_slot().0 as usize])
    }
}
