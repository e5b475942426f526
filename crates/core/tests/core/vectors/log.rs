//! A log of two blocks, with a slot for each thing that a batch can be.

use std::sync::Arc;

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use serde_json::{Value, json};
use tidelog_core::merkle::Tree;
use tidelog_core::*;

use crate::fixture::header_of;
use crate::reads::{self, disperse};

pub const OPENING: usize = 0;
pub const SMALL: usize = 1;
pub const MENDED: usize = 2;
/// Its chunks have several pages at every n, and the last of them is short.
pub const LARGE: usize = 3;
pub const INVALID: usize = 4;
pub const FALSE_PRINTS: usize = 5;
/// Index 1 has the length 0, and index 3 would end beyond the batch.
pub const GAPS: usize = 6;
/// Its `count` is too high for its length. No honest validator would vote for it.
pub const ILL_FORMED: usize = 7;
pub const ILL_FORMED_BYTES: &[u8] = b"\0\0\x01\0\0\0x";
pub const ONE_BYTE: usize = 8;
/// One short transaction, whose last parity chunk is garbage.
pub const FALSE_PARITY: usize = 9;
/// Indices 0 and 1 are valid here, 2 to 4 are not, and 5 is plain.
pub const PAYMENTS: usize = 10;
pub const BARRIER: usize = 11;
/// Its `count` is 1, but its bytes can also be read as a second length and a second transaction.
pub const UNCOUNTED: usize = 12;
pub const CHALLENGES: [Digest; 3] = [Digest([1; 32]), Digest([2; 32]), Digest([3; 32])];

pub struct Stored {
    pub header: Header,
    pub batch: Batch,
    /// Those of a miscoded batch.
    pub chunks: Vec<(ValidatorId, Chunk)>,
}

pub struct Log {
    pub committee: Arc<Committee>,
    pub slots: Vec<Stored>,
    pub blocks: [FullBlock; 2],
    pub checkpoint: Checkpoint,
    pub tree: Tree,
    secrets: Vec<SecretKeys>,
    keys: Vec<Keyring>,
    leaves: Vec<Leaf>,
}

impl Log {
    pub fn new(n: usize) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(n as u64);
        let rules = Rules {
            protocol: tidelog_core::Protocol::UNSIGNED,
            window: 4,
            leader_views: 2,
            ..Rules::for_size(n)
        };
        let (committee, secrets) = deal(n, rules, &mut rng).unwrap();
        let (committee, thresholds) = (Arc::new(committee), Thresholds::of(n));
        let slots = slots(thresholds, &mut rng);

        let genesis = FullBlock::genesis(thresholds);
        let child = |parent: &FullBlock, slots: &[Stored]| {
            let headers = slots.iter().map(|it| it.header).collect();
            parent.child(
                &Counting::NO_PAYERS,
                Digest::of(b"cut"),
                None,
                headers,
                genesis.tips.clone(),
                Bytes::new(),
            )
        };
        let first = child(&genesis, &slots[..LARGE]);
        let second = child(&first, &slots[LARGE..]);

        let leaf = |(slot, stored): (usize, &Stored)| Leaf {
            time: SlotTime::Unknown,
            slot: Slot(slot as u64),
            header: stored.header.digest(),
            kind: SlotKind::Legacy,
            contents: (![INVALID, ILL_FORMED].contains(&slot))
                .then(|| Contents::of(&stored.batch, SlotKind::Legacy, SlotTime::Unknown)),
        };
        let leaves: Vec<_> = slots.iter().enumerate().map(leaf).collect();
        let tree = Tree::new(leaves.iter().map(Leaf::hash).collect());
        let checkpoint = Checkpoint { slots: Slot(leaves.len() as u64), root: tree.root() };
        let keys = keyrings(&committee, &secrets);
        Self { committee, slots, blocks: [first, second], checkpoint, secrets, keys, leaves, tree }
    }

    pub fn thresholds(&self) -> Thresholds {
        self.committee.thresholds()
    }

    /// f + 1 acks. The last validator is never among the signers.
    pub fn acks(&self, statement: &Statement) -> Vec<Ack> {
        acks(&self.keys, statement)
    }

    pub fn ack_of_the_last_validator(&self, statement: &Statement) -> Ack {
        ack(self.keys.last().unwrap(), statement)
    }

    /// The acks of the same keys, in a cluster that differs only in its epoch.
    pub fn acks_of_the_next_epoch(&self, statement: &Statement) -> Vec<Ack> {
        let mut membership = self.committee.membership().clone();
        membership.epoch += 1;
        acks(&keyrings(&Arc::new(Committee::new(membership).unwrap()), &self.secrets), statement)
    }

    pub fn order(&self, slot: usize) -> OrderProof {
        let block = &self.blocks[usize::from(slot >= LARGE)];
        block.prove(Slot(slot as u64), self.acks(&block.block.statement())).unwrap()
    }

    pub fn checkpointed(&self, slot: usize) -> CheckpointProof {
        let (checkpoint, leaf) = (self.checkpoint, self.leaves[slot]);
        let acks = self.acks(&checkpoint.statement());
        CheckpointProof { checkpoint, acks, leaf, path: self.tree.path(slot) }
    }

    /// The page proof that an honest owner of the batch would give.
    pub fn pages(&self, slot: usize, indices: impl IntoIterator<Item = u32>) -> PageProof {
        Pages::of(self.thresholds(), &self.slots[slot].batch).prove(indices).unwrap()
    }

    /// k chunks of a miscoded batch: data and parity both, and not the first, which is the false one.
    pub fn chunks(&self, slot: usize) -> Vec<(ValidatorId, Chunk)> {
        let held = self.slots[slot].chunks.iter().skip(1).step_by(2);
        held.take(self.thresholds().k).cloned().collect()
    }

    pub fn transaction(&self, slot: usize, index: u32) -> &[u8] {
        self.slots[slot].batch.transactions().nth(index as usize).unwrap()
    }

    /// The slot, the index and the id of each of these transactions.
    pub fn entries(&self, slot: usize, indices: impl IntoIterator<Item = u32>) -> Value {
        let entry = |index| json!([slot, index, Digest::of(self.transaction(slot, index))]);
        indices.into_iter().map(entry).collect()
    }
}

fn keyrings(committee: &Arc<Committee>, secrets: &[SecretKeys]) -> Vec<Keyring> {
    secrets.iter().map(|it| Keyring::new(committee.clone(), it).unwrap()).collect()
}

fn ack(key: &Keyring, statement: &Statement) -> Ack {
    Ack { signer: key.id(), signature: key.sign(statement), epoch: 0 }
}

fn acks(keys: &[Keyring], statement: &Statement) -> Vec<Ack> {
    let signers = keys.iter().step_by(2).take(Thresholds::of(keys.len()).f + 1);
    signers.map(|key| ack(key, statement)).collect()
}

fn slots(thresholds: Thresholds, rng: &mut ChaCha20Rng) -> Vec<Stored> {
    let mut random = |count: usize| {
        let transaction =
            |i: usize| Vec::from_iter((0..1 + 37 * (i + 1) % 400).map(|_| rng.random::<u8>()));
        Batch::of((0..count).map(transaction)).unwrap()
    };
    let honest = |batch| Stored { header: header_of(thresholds, &batch).0, batch, chunks: vec![] };
    let miscoded = |batch, flaws| {
        let (header, chunks) = disperse(thresholds.n, &batch, flaws);
        Stored { header, batch, chunks }
    };
    let opening = Header::opening(ValidatorId(2), Generation(1));
    let gaps = [&[0, 0, 5, 0, 0, 0, 0, 0, 3, 0, 0, 9][..], b"alice", b"bob", b"carol"].concat();
    let frame = Header { length: gaps.len() as u32, count: 4, ..opening };
    let mut ill_formed = honest(Batch::default());
    let Commitment { root, prints } = Encoding::of(thresholds, ILL_FORMED_BYTES).commitment();
    ill_formed.header = Header { length: 7, count: 2, root, prints, ..ill_formed.header };
    let pay = |expiry: usize, lifetime, topics: &[&str]| {
        let validity = Validity { expiry: Slot(expiry as u64), lifetime };
        Payment::new(validity, b"invoice-17", topics, b"pay 10").unwrap().bytes().to_vec()
    };
    let mut too_long = pay(PAYMENTS, Validity::LONGEST, &["frank"]);
    too_long[17] = 1;
    let payments = [
        pay(PAYMENTS, 5, &["alice", "bob"]),
        pay(PAYMENTS + 32_767, Validity::LONGEST, &[]),
        pay(PAYMENTS - 1, 5, &["bob"]),
        pay(PAYMENTS + 5, 5, &["bob", "dave"]),
        too_long,
        b"plain".into(),
    ];
    let mut barrier = honest(Batch::default());
    barrier.header.nonce = Tree::new(CHALLENGES.map(|it| merkle::leaf(&it.0)).into()).root();
    let uncounted = Bytes::from_static(b"\0\0\x03\0\0\x01x");
    let uncounted = Batch::framed(&Header { length: 7, count: 1, ..opening }, uncounted).unwrap();
    vec![
        Stored { header: opening, batch: Batch::default(), chunks: vec![] },
        honest(random(7)),
        miscoded(random(6), reads::MENDED),
        honest(random(333)),
        miscoded(random(5), reads::INVALID),
        miscoded(random(4), reads::FALSE_PRINTS),
        honest(Batch::framed(&frame, gaps.into()).unwrap()),
        ill_formed,
        honest(Batch::of(["x"]).unwrap()),
        with_false_parity(thresholds, Batch::of(["pay alice 10"]).unwrap()),
        honest(Batch::of(payments).unwrap()),
        barrier,
        honest(uncounted),
    ]
}

fn with_false_parity(thresholds: Thresholds, batch: Batch) -> Stored {
    let (header, encoding) = header_of(thresholds, &batch);
    let layout = Layout::new(thresholds, header.length);
    let codeword = Vec::from_iter(thresholds.validators().map(|id| encoding.chunk(id).data));
    let mut chunks = Vec::from_iter(codeword.iter().map(|chunk| &chunk[..]));
    chunks[thresholds.n - 1] = &[0xff; 64];
    let tree = chunk_tree(&layout, &chunks);
    let fingerprinter = Fingerprinter::new(&layout, &tree.root());
    let rows = Vec::from_iter(codeword.iter().map(|chunk| fingerprinter.row(chunk)));
    let header = Header { root: tree.root(), prints: row_tree(&rows).root(), ..header };
    let first = Chunk { path: tree.path(0), ..encoding.chunk(ValidatorId(0)) };
    Stored { header, batch, chunks: vec![(ValidatorId(0), first)] }
}
