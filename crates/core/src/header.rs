//! How a batch is named: by its header (rule F5), and by its place in a lane.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Batch, Beat, BlockNumber, Digest, Generation, Hasher, Height, Invalid, MAX_BATCH_BYTES, NodeId,
    PayerHeader, PayerPart, Timestamp, ValidatorId,
};

/// A batch's place in its lane. Generations order before heights.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct BatchId {
    /// The life of the lane.
    pub generation: Generation,
    /// The place in that life.
    pub height: Height,
}

/// The two roots with which a header commits to its batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Commitment {
    /// That of the n chunks.
    pub root: Digest,
    /// That of their n rows of fingerprints.
    pub prints: Digest,
}

impl Commitment {
    /// That of an empty batch.
    pub const EMPTY: Self = Self { root: Digest::ZERO, prints: Digest::ZERO };
}

/// What only some headers have (rule J4).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum HeaderPart {
    /// A payer made and signed the batch (rule X2).
    Payer(PayerPart),
    /// The batch is empty, and proposes the charter with this hash (rule H3).
    Charter(Digest),
    /// Its owner made the batch from plain transactions, or as a barrier, at this time by its clock (rule T1).
    Plain(Timestamp),
    /// The batch is empty, and names a beat (rule T5).
    Tick {
        /// The beat.
        beat: Beat,
        /// Its owner's clock, or [`Timestamp::NONE`] while the owner doubts that.
        timestamp: Timestamp,
    },
    /// The batch is empty, and its owner consents to a floor at this block. It means nothing under
    /// a charter that keeps the log for ever, as all do so far.
    Consent(BlockNumber),
}

impl HeaderPart {
    /// The signature is covered too, or an owner could show validators different ones and split them.
    fn hash_into(&self, hasher: Hasher) -> Hasher {
        match self {
            Self::Payer(part) => {
                let kind: u8 = if part.context.is_some() { 3 } else { 1 };
                part.hash_into(hasher.number(kind)).bytes(&part.signature.0)
            }
            Self::Charter(hash) => hasher.number(2u8).digest(hash),
            Self::Plain(timestamp) => hasher.number(4u8).number(*timestamp),
            Self::Tick { beat, timestamp } => hasher.number(5u8).number(beat.0).number(*timestamp),
            Self::Consent(floor) => hasher.number(6u8).number(floor.0),
        }
    }
}

/// What the nonce of a piece says, which a member has sealed for a leaver (rule H14).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lease {
    /// Whose piece it is.
    pub leaver: NodeId,
    /// The last block that may order it.
    pub last: BlockNumber,
}

impl Lease {
    /// No member seals a piece with fewer blocks left, since one that expires ends its lane's generation.
    pub const LEAST_BLOCKS: u64 = 64;
    const PREFIX: &[u8; 16] = b"tidelog/leavers/";

    /// The nonce that states it.
    pub fn nonce(self) -> Digest {
        let [leaver, last] = [self.leaver.0.into(), self.last.0].map(u64::to_be_bytes);
        let nonce = [&Self::PREFIX[..], &leaver, &last].concat();
        Digest(nonce.try_into().expect("the three parts have 32 bytes"))
    }

    /// The one that `nonce` states, if any.
    pub fn of(nonce: &Digest) -> Option<Self> {
        let ([leaver, last], _) = nonce.0.strip_prefix(Self::PREFIX)?.as_chunks() else {
            return None;
        };
        let leaver = NodeId(u64::from_be_bytes(*leaver).try_into().ok()?);
        Some(Self { leaver, last: BlockNumber(u64::from_be_bytes(*last)) })
    }
}

/// All that agreement needs to know about a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Header {
    /// Its owner.
    pub lane: ValidatorId,
    /// The life of the lane.
    pub generation: Generation,
    /// The place in that life.
    pub height: Height,
    /// The digest of the header one lower.
    pub parent: Digest,
    /// The batch's length in bytes, which also fixes the size of its chunks.
    pub length: u32,
    /// How many transactions it holds.
    pub count: u32,
    /// The Merkle root of its n chunks.
    pub root: Digest,
    /// The Merkle root of their n rows of fingerprints (rule P4).
    pub prints: Digest,
    /// A barrier's challenge, or else random, so that a new batch is never taken for an old one.
    pub nonce: Digest,
    /// What it has beyond that. An opening and an empty barrier have nothing, and nor has a batch
    /// of plain transactions from before protocol 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub part: Option<HeaderPart>,
}

impl Header {
    /// The first header of a generation of epoch 0.
    pub fn opening(lane: ValidatorId, generation: Generation) -> Self {
        Self::opening_after(Digest::ZERO, lane, generation)
    }

    /// The first header of a generation of the epoch with this [origin](crate::Epoch::origin). It is empty, and
    /// anybody can derive it (rule L8).
    pub fn opening_after(origin: Digest, lane: ValidatorId, generation: Generation) -> Self {
        Self {
            lane,
            generation,
            height: Height(1),
            parent: Digest::ZERO,
            length: 0,
            count: 0,
            root: Digest::ZERO,
            prints: Digest::ZERO,
            nonce: origin,
            part: None,
        }
    }

    /// The header that puts `batch`, which is coded to `commitment`, after `parent`.
    pub fn after(parent: &Tip, batch: &Batch, commitment: Commitment, nonce: Digest) -> Self {
        Self {
            lane: parent.lane,
            generation: parent.generation,
            height: parent.height.next(),
            parent: parent.digest,
            length: batch.bytes().len() as u32,
            count: batch.count(),
            root: commitment.root,
            prints: commitment.prints,
            nonce,
            part: None,
        }
    }

    /// The header that carries the signed batch of `payer` after `parent`.
    pub fn carrying(parent: &Tip, payer: &PayerHeader, nonce: Digest) -> Self {
        let PayerHeader { length, count, part, .. } = *payer;
        let empty = Self::after(parent, &Batch::default(), payer.commitment(), nonce);
        Self { length, count, part: Some(HeaderPart::Payer(part)), ..empty }
    }

    /// What a payer has fixed of it, if it is a signed batch's. The signature may be false.
    pub fn payer(&self) -> Option<PayerHeader> {
        let Some(HeaderPart::Payer(part)) = self.part else { return None };
        let Self { length, count, root, prints, .. } = *self;
        Some(PayerHeader { length, count, root, prints, part })
    }

    /// The hash of the charter that it proposes, if it proposes one.
    pub fn charter(&self) -> Option<Digest> {
        let Some(HeaderPart::Charter(hash)) = self.part else { return None };
        Some(hash)
    }

    /// Whether its batch can hold plain transactions: no payer signed it, and it has no other job.
    pub fn is_plain(&self) -> bool {
        matches!(self.part, None | Some(HeaderPart::Plain(_)))
    }

    /// The beat that it names, if it is a tick.
    pub fn beat(&self) -> Option<Beat> {
        let Some(HeaderPart::Tick { beat, .. }) = self.part else { return None };
        Some(beat)
    }

    /// What the clock of its payer or its owner showed, if it says (rule T1).
    pub fn timestamp(&self) -> Option<Timestamp> {
        match self.part? {
            HeaderPart::Payer(part) => part.context?.timestamp.known(),
            HeaderPart::Plain(timestamp) | HeaderPart::Tick { timestamp, .. } => timestamp.known(),
            HeaderPart::Charter(_) | HeaderPart::Consent(_) => None,
        }
    }

    /// Whether its sizes are possible, so that it may get a vote (rule P6). The bound on `count` keeps
    /// a batch of empty indices from costing its readers more than one of real transactions.
    pub fn is_well_formed(&self) -> bool {
        let least_bytes = (Batch::LENGTH_BYTES as u64 + 1) * u64::from(self.count);
        (least_bytes..=MAX_BATCH_BYTES as u64).contains(&self.length.into())
            && (self.length > 0 || [self.root, self.prints] == [Digest::ZERO; 2])
    }

    /// The hash of every field.
    pub fn digest(&self) -> Digest {
        let hasher = Hasher::new(b"tidelog/header/")
            .number(self.lane.0)
            .number(self.generation.0)
            .number(self.height.0)
            .digest(&self.parent)
            .number(self.length)
            .number(self.count)
            .digest(&self.root)
            .digest(&self.prints)
            .digest(&self.nonce);
        self.part.iter().fold(hasher, |hasher, part| part.hash_into(hasher)).finish()
    }

    /// Its place in its lane.
    pub fn id(&self) -> BatchId {
        BatchId { generation: self.generation, height: self.height }
    }

    /// The tip of a lane that ends with this header.
    pub fn tip(&self) -> Tip {
        let Self { lane, generation, height, .. } = *self;
        Tip { lane, generation, height, digest: self.digest() }
    }

    /// The tip that it claims to follow.
    pub fn parent_tip(&self) -> Tip {
        let Self { lane, generation, height, parent, .. } = *self;
        Tip { lane, generation, height: height.minus(1), digest: parent }
    }
}

/// The end of a lane, as certificates, cuts and blocks name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tip {
    /// Whose lane.
    pub lane: ValidatorId,
    /// The life of the lane.
    pub generation: Generation,
    /// The place in that life.
    pub height: Height,
    /// The digest of the header there.
    pub digest: Digest,
}

impl Tip {
    /// The end of a lane that has no batch yet.
    pub fn none(lane: ValidatorId) -> Self {
        Self { lane, generation: Generation(0), height: Height(0), digest: Digest::ZERO }
    }

    /// Its place in its lane.
    pub fn id(&self) -> BatchId {
        BatchId { generation: self.generation, height: self.height }
    }

    /// Adds every field to `hasher`.
    pub fn hash_into(&self, hasher: Hasher) -> Hasher {
        let Self { lane, generation, height, digest } = self;
        hasher.number(lane.0).number(generation.0).number(height.0).digest(digest)
    }
}

impl Batch {
    /// Reads `bytes` as the batch of `header`, which they are already known to be. For bytes from
    /// somebody else, use [`check`](crate::check).
    pub fn framed(header: &Header, bytes: Bytes) -> Result<Self, Invalid> {
        if !header.is_well_formed() {
            return Err(Invalid::Header);
        }
        let fits = bytes.len() == header.length as usize;
        fits.then_some(Self { bytes, count: header.count }).ok_or(Invalid::Length)
    }
}

impl PayerHeader {
    /// The two roots.
    pub fn commitment(&self) -> Commitment {
        Commitment { root: self.root, prints: self.prints }
    }
}
