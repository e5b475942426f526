//! Checkpoints (rule F10): a tree over a retrieved prefix, with a leaf a slot and the verdict in it.

use serde::{Deserialize, Serialize};

use crate::{
    Ack, Batch, Checkpoint, Digest, ExactTime, Header, ProofError, Slot, SlotKind, SlotTime,
    TopicIndex, Verdict, Verifier, merkle, verify_acks,
};

/// What a valid batch holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Contents {
    /// How many transactions.
    pub count: u32,
    /// The Merkle root of the transactions.
    pub root: Digest,
    /// The root of its topic index.
    pub topics: Digest,
}

impl Contents {
    /// Hashes every transaction of `batch`, which is in a slot of that `kind` and `time`.
    pub fn of(batch: &Batch, kind: SlotKind, time: SlotTime) -> Self {
        Self::with_index(batch, kind, time).0
    }

    fn with_index(batch: &Batch, kind: SlotKind, time: SlotTime) -> (Self, TopicIndex) {
        let leaves = batch.leaves();
        let index = TopicIndex::with_leaves(batch, kind, time, &leaves);
        let root = merkle::Tree::new(leaves).root();
        (Self { count: batch.count(), root, topics: index.root() }, index)
    }

    /// Checks that `transaction` is at `index`. An empty index holds none.
    pub fn verify(
        &self,
        index: u32,
        transaction: &[u8],
        path: &[Digest],
    ) -> Result<(), ProofError> {
        let leaf = merkle::leaf(transaction);
        let root = merkle::root_from_path(leaf, index.into(), self.count.into(), path);
        let holds = !transaction.is_empty() && root == Some(self.root);
        holds.then_some(()).ok_or(ProofError::Path("transaction"))
    }
}

/// One slot of the log, once it is retrieved and judged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Leaf {
    /// The slot, which is also the leaf's index.
    pub slot: Slot,
    /// The digest of the header there.
    pub header: Digest,
    /// What the batch holds, or `None` if it is invalid.
    pub contents: Option<Contents>,
    /// What the slot's block says of the batch.
    pub kind: SlotKind,
    /// The time of that block.
    pub time: SlotTime,
}

impl Leaf {
    /// The leaf of a judged batch.
    pub fn new(
        slot: Slot,
        header: &Header,
        kind: SlotKind,
        time: SlotTime,
        verdict: &Verdict,
    ) -> Self {
        Self::with_index(slot, header, kind, time, verdict).0
    }

    /// The same, with the batch's topic index, which then takes no more hashing.
    pub fn with_index(
        slot: Slot,
        header: &Header,
        kind: SlotKind,
        time: SlotTime,
        verdict: &Verdict,
    ) -> (Self, Option<TopicIndex>) {
        let (contents, index) =
            verdict.as_ref().ok().map(|it| Contents::with_index(it, kind, time)).unzip();
        (Self { slot, header: header.digest(), contents, kind, time }, index)
    }

    /// Its hash in the log's tree. Unless it is a legacy slot's, that covers a label and its kind too,
    /// so a verifier that knows no signed batches accepts nothing after the start of signing (rule X17).
    pub fn hash(&self) -> Digest {
        let Contents { count, root, topics } = self.contents.unwrap_or(Contents {
            count: 0,
            root: Digest::ZERO,
            topics: Digest::ZERO,
        });
        let valid = u64::from(self.contents.is_some());
        let [slot, valid, count] = [self.slot.0, valid, count.into()].map(u64::to_be_bytes);
        let mut fields = [&slot[..], &self.header.0, &valid, &count, &root.0, &topics.0].concat();
        let kind = u64::from(self.kind.number()).to_be_bytes();
        if let Some(ExactTime { time, checked }) = self.time.exact() {
            fields.extend([time.millis(), checked.into()].map(u64::to_be_bytes).as_flattened());
            return merkle::leaf(&[&b"tidelog/timed-slot/"[..], &kind, &fields].concat());
        }
        fields
            .extend(self.time.minute().iter().flat_map(|it| u64::from(it.number()).to_be_bytes()));
        if self.kind.is_legacy() {
            return merkle::leaf(&fields);
        }
        merkle::leaf(&[&b"tidelog/slot/"[..], &kind, &fields].concat())
    }
}

/// That a slot holds these contents, or is invalid, for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CheckpointProof {
    /// A checkpoint that covers the slot.
    pub checkpoint: Checkpoint,
    /// f + 1 checkpoint acks on it.
    pub acks: Vec<Ack>,
    /// The slot's leaf.
    pub leaf: Leaf,
    /// The leaf's path to the checkpoint's root.
    pub path: Vec<Digest>,
}

impl CheckpointProof {
    /// Checks the path and the acks.
    pub fn verify(&self, verifier: &dyn Verifier) -> Result<(), ProofError> {
        self.verify_path()?;
        verify_acks(verifier, &self.checkpoint.statement(), &self.acks)
    }

    /// Checks the path alone, for a caller that has already verified acks on this very checkpoint.
    pub fn verify_path(&self) -> Result<(), ProofError> {
        let Checkpoint { slots, root } = self.checkpoint;
        let found = merkle::root_from_path(self.leaf.hash(), self.leaf.slot.0, slots.0, &self.path);
        (found == Some(root)).then_some(()).ok_or(ProofError::Path("slot"))
    }
}
