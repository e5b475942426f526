//! A small log, made by hand, with every kind of receipt for one of its transactions.

use std::sync::Arc;

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use tidelog_core::merkle::Tree;
use tidelog_core::*;

pub fn cluster(n: usize, seed: u64) -> (Arc<Committee>, Vec<Keyring>) {
    let mut rng = ChaCha20Rng::seed_from_u64(seed);
    // The published vectors do not follow the defaults.
    let rules =
        Rules { protocol: tidelog_core::Protocol::UNSIGNED, leader_views: 2, ..Rules::for_size(n) };
    let (committee, secrets) = deal(n, rules, &mut rng).unwrap();
    let committee = Arc::new(committee);
    let keys = secrets.iter().map(|it| Keyring::new(committee.clone(), it).unwrap()).collect();
    (committee, keys)
}

pub fn header_of(thresholds: Thresholds, batch: &Batch) -> (Header, Encoding) {
    let encoding = Encoding::of(thresholds, batch.bytes());
    let parent = Header::opening(ValidatorId(2), Generation(1)).tip();
    (Header::after(&parent, batch, encoding.commitment(), Digest::of(b"nonce")), encoding)
}

pub struct Log {
    pub committee: Arc<Committee>,
    pub batch: Batch,
    pub header: Header,
    pub encoding: Encoding,
    pub block: FullBlock,
    pub page_receipt: Receipt,
    pub compact_receipt: Receipt,
    /// With the batch, and with k chunks.
    pub whole_receipts: [Receipt; 2],
}

pub fn log() -> Log {
    let (committee, keys) = cluster(4, 1);
    let thresholds = committee.thresholds();
    let batch = Batch::of(["pay alice 10", "pay bob 20", &"carol ".repeat(30)]).unwrap();
    let (header, encoding) = header_of(thresholds, &batch);
    let opening = Header::opening(header.lane, header.generation);
    let genesis = FullBlock::genesis(thresholds);
    let mut tips = genesis.tips.clone();
    tips[2] = header.tip();
    let block = genesis.child(
        &Counting::NO_PAYERS,
        Digest::of(b"cut"),
        None,
        vec![opening, header],
        tips,
        Bytes::new(),
    );

    let acks = |statement| -> Vec<_> {
        keys[..2]
            .iter()
            .map(|key| Ack { signer: key.id(), signature: key.sign(&statement), epoch: 0 })
            .collect()
    };
    let receipt = |proof| Receipt {
        slot: Slot(1),
        index: 1,
        transaction: "pay bob 20".into(),
        proof,
        disclosure: None,
    };
    let order = block.prove(Slot(1), acks(block.block.statement())).unwrap();
    let leaves = [
        Leaf::new(Slot(0), &opening, SlotKind::Legacy, SlotTime::Unknown, &Ok(Batch::default())),
        Leaf::new(Slot(1), &header, SlotKind::Legacy, SlotTime::Unknown, &Ok(batch.clone())),
    ];
    let tree = Tree::new(leaves.iter().map(Leaf::hash).collect());
    let checkpoint = Checkpoint { slots: Slot(2), root: tree.root() };
    let acks = acks(checkpoint.statement());
    let log = CheckpointProof { checkpoint, acks, leaf: leaves[1], path: tree.path(1) };
    let chunks = [1, 3].map(ValidatorId).map(|id| (id, encoding.chunk(id)));
    let bodies = [WholeBatch::Batch(batch.bytes().clone()), WholeBatch::Chunks(chunks.into())];
    Log {
        whole_receipts: bodies.map(|body| receipt(Proof::Whole { order: order.clone(), body })),
        page_receipt: receipt(Proof::Pages {
            order,
            pages: Pages::of(thresholds, &batch).prove([1]).unwrap(),
        }),
        compact_receipt: receipt(Proof::Compact { log, path: batch.tree().path(1) }),
        committee,
        batch,
        header,
        encoding,
        block,
    }
}
