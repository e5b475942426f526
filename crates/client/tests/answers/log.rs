//! A log of six slots in a cluster of four, with true proofs of all that is in it.

use std::ops::Range;
use std::sync::{Arc, LazyLock};
use tidelog_core::Counting;
use tidelog_core::SlotKind;

use bytes::Bytes;
use ed25519_dalek::{Signer as _, SigningKey};
use tidelog_api as api;
use tidelog_core::merkle::{self, Tree};
use tidelog_core::*;

/// Slot 2 is invalid.
pub const SLOTS: [&[&str]; 6] =
    [&[], &["a", "b", "c", "d", "e"], &[], &["f", "a", "g"], &[], &["h"]];
pub const INVALID: usize = 2;
pub const BARRIER: usize = 4;
/// The length of another log, in which every slot is invalid.
pub const LONG: u64 = 1000;

/// The slots of each block.
const BLOCKS: [Range<usize>; 3] = [0..3, 3..3, 3..6];

/// That of the published vectors, with signing keys whose secrets are known here.
pub static COMMITTEE: LazyLock<Arc<Committee>> = LazyLock::new(|| {
    let vectors = include_str!("../../../../docs/vectors.json");
    let mut vectors: serde_json::Value = serde_json::from_str(vectors).unwrap();
    let mut membership: Membership = serde_json::from_value(vectors["charter"].take()).unwrap();
    for (id, member) in (0..).zip(&mut membership.members) {
        member.signing_key = key(id).verifying_key().to_bytes();
    }
    Arc::new(Committee::new(membership).unwrap())
});

pub fn key(id: u8) -> SigningKey {
    SigningKey::from_bytes(&[id; 32])
}

pub fn acks(statement: Statement) -> Vec<Ack> {
    let signature = |id| Signature(key(id).sign(&COMMITTEE.message(&statement)).to_bytes());
    [1, 2]
        .map(|id| Ack { signer: ValidatorId(id.into()), signature: signature(id), epoch: 0 })
        .into()
}

pub fn bytes(transactions: &[&'static str]) -> Vec<Bytes> {
    transactions.iter().map(|text| Bytes::from(*text)).collect()
}

pub fn batch(slot: usize) -> Batch {
    Batch::of(SLOTS[slot]).unwrap()
}

/// The proof that the last slot of the long log has nothing of any topic.
pub fn end_of_long_log() -> api::TopicPage {
    let leaf = |slot| {
        Leaf {
            time: SlotTime::Unknown,
            slot: Slot(slot),
            header: Digest::ZERO,
            contents: None,
            kind: SlotKind::Legacy,
        }
        .hash()
    };
    let tree = Tree::new((0..LONG).map(leaf).collect());
    let checkpoint = Checkpoint { slots: Slot(LONG), root: tree.root() };
    let slots = vec![TopicSlot {
        time: SlotTime::Unknown,
        header: Digest::ZERO,
        contents: None,
        kind: SlotKind::Legacy,
    }];
    let (path, acks) = (tree.path(LONG as usize - 1), acks(checkpoint.statement()));
    TopicPage { slots, path, checkpoint, acks }.into()
}

/// The receipt of `transaction` in a log that has nothing else.
pub fn receipt_of_only(transaction: &[u8]) -> api::Receipt {
    let batch = Batch::of([transaction]).unwrap();
    let (leaf, path) = (leaf_of(Slot(0), &batch), batch.tree().path(0));
    let checkpoint = Checkpoint { slots: Slot(1), root: Tree::new(vec![leaf.hash()]).root() };
    let acks = acks(checkpoint.statement());
    let log = CheckpointProof { checkpoint, acks, leaf, path: Vec::new() };
    let (transaction, proof) = (Bytes::copy_from_slice(transaction), Proof::Compact { log, path });
    Receipt { slot: Slot(0), index: 0, transaction, proof, disclosure: None }.into()
}

/// The page of `topic` for the first `slots` of a log of [`LONG`] slots, each of which holds `batch`.
pub fn page_of_topic(batch: &Batch, topic: &[u8], slots: usize) -> api::TopicPage {
    let leaf = leaf_of(Slot(0), batch);
    let tree = Tree::new((0..LONG).map(|slot| Leaf { slot: Slot(slot), ..leaf }.hash()).collect());
    let checkpoint = Checkpoint { slots: Slot(LONG), root: tree.root() };
    let (path, acks) = (tree.range_path(0..slots), acks(checkpoint.statement()));
    let slots = vec![
        TopicSlot::new(
            &leaf,
            &TopicIndex::of(batch, SlotKind::Legacy, tidelog_core::SlotTime::Unknown),
            topic
        );
        slots
    ];
    TopicPage { slots, path, checkpoint, acks }.into()
}

fn leaf_of(slot: Slot, batch: &Batch) -> Leaf {
    let commitment = Encoding::of(COMMITTEE.thresholds(), batch.bytes()).commitment();
    let header = Header::after(&Tip::none(ValidatorId(0)), batch, commitment, Digest::ZERO);
    Leaf::new(slot, &header, SlotKind::Legacy, tidelog_core::SlotTime::Unknown, &Ok(batch.clone()))
}

pub struct Log {
    pub headers: Vec<Header>,
}

impl Log {
    /// The log whose barrier answers `challenge` alone.
    pub fn new(challenge: &[u8]) -> Self {
        let header = |slot| {
            let (batch, parent) = (batch(slot), Tip::none(ValidatorId(slot as u16 % 4)));
            let commitment = Encoding::of(COMMITTEE.thresholds(), batch.bytes()).commitment();
            let nonce = if slot == BARRIER { merkle::leaf(challenge) } else { Digest::ZERO };
            Header::after(&parent, &batch, commitment, nonce)
        };
        Self { headers: (0..SLOTS.len()).map(header).collect() }
    }

    fn blocks(&self) -> Vec<FullBlock> {
        let mut head = FullBlock::genesis(COMMITTEE.thresholds());
        let child = |slots: Range<usize>| {
            let (headers, tips) = (self.headers[slots].to_vec(), head.tips.clone());
            head =
                head.child(&Counting::NO_PAYERS, Digest::ZERO, None, headers, tips, Bytes::new());
            head.clone()
        };
        BLOCKS.map(child).into()
    }

    pub fn order_proof(&self, slot: usize) -> api::OrderProof {
        let prove = |full: &FullBlock| full.prove(Slot(slot as u64), acks(full.block.statement()));
        (&self.blocks().iter().find_map(prove).unwrap()).into()
    }

    /// The chain of some of the three blocks.
    pub fn chain(&self, blocks: Range<usize>) -> api::ChainProof {
        let links: Vec<_> = self.blocks()[blocks].iter().map(ChainLink::of).collect();
        let acks = acks(links.last().unwrap().block.statement());
        (&ChainProof { links, acks }).into()
    }

    /// The proof of `slot` by the checkpoint of the first `slots`.
    pub fn checkpoint_proof(&self, slot: usize, slots: usize) -> api::CheckpointProof {
        let leaf = |slot| {
            let verdict = if slot == INVALID { Err(Invalid::Root) } else { Ok(batch(slot)) };
            Leaf::new(
                Slot(slot as u64),
                &self.headers[slot],
                SlotKind::Legacy,
                tidelog_core::SlotTime::Unknown,
                &verdict,
            )
        };
        let tree = Tree::new((0..slots).map(|slot| leaf(slot).hash()).collect());
        let checkpoint = Checkpoint { slots: Slot(slots as u64), root: tree.root() };
        let acks = acks(checkpoint.statement());
        (&CheckpointProof { checkpoint, acks, leaf: leaf(slot), path: tree.path(slot) }).into()
    }

    /// The body that shows only the leaf of `slot`.
    pub fn checkpointed(&self, slot: usize) -> api::slot_proof::Body {
        let log = Some(self.checkpoint_proof(slot, SLOTS.len()));
        api::slot_proof::Body::Checkpoint(api::Checkpointed { log, batch: Bytes::new() })
    }

    /// The rest of the log from slot `from` on.
    pub fn page(&self, from: u64) -> api::Page {
        let proof = |slot: usize| api::SlotProof {
            chain: (slot as u64 == from).then(|| self.chain(0..BLOCKS.len())),
            header: Some((&self.headers[slot]).into()),
            body: Some(match slot {
                INVALID => self.checkpointed(slot),
                _ => api::slot_proof::Body::Batch(batch(slot).bytes().clone()),
            }),
        };
        let content = |slot: usize| api::SlotContent {
            slot: slot as u64,
            proof: Some(proof(slot)),
            ..Default::default()
        };
        let barrier = api::BarrierProof {
            accounts: None,
            order: Some(self.order_proof(BARRIER)),
            index: 0,
            count: 1,
            path: Vec::new(),
        };
        api::Page {
            slots: (from as usize..SLOTS.len()).map(content).collect(),
            retrieved: SLOTS.len() as u64,
            current: true,
            barrier: Some(barrier),
            ..Default::default()
        }
    }
}
