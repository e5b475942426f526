//! Retrieval's messages, which travel on the Bulk channel.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_core::{
    BlockNumber, Checkpoint, Chunk, Digest, FullBlock, Hasher, Header, Leaf, Recoding, Signature,
    Slot, Thresholds, ValidatorId, chunk_size, codec,
};

use super::abridged::abridge;
pub use super::batch_name::BatchName;
use super::dealing::{Deal, MESSAGE_ITEMS, Report};

/// The most that one request may ask for, unless a single chunk or block is larger.
pub const ANSWER_BYTES: usize = 512 << 10;
/// The most slots that one request may name.
pub const REQUEST_SLOTS: usize = 1024;
/// An answer about blocks ends with the one that takes it to this many bytes.
pub const FULL_BLOCKS_BYTES: usize = ANSWER_BYTES / 2;
/// So it has no more blocks than this, since each has over 128 bytes of hashes.
const ANSWER_BLOCKS: usize = FULL_BLOCKS_BYTES / 128;
/// The most bytes of an answer that travel in one message. Even a slow link is soon free again.
pub const PART_BYTES: usize = 8 << 10;
/// How many requests a validator may have in flight to one peer.
pub const OPEN_REQUESTS: usize = 16;
/// The most batches that one notice or request may name. They take less room than a part.
pub const NAMES: usize = 128;
/// For how long after a [`Message::WantNotices`] a mirror is sent notices.
pub const NOTICE_LEASE: Duration = Duration::from_secs(3);
/// The most that a mirror holds of batches that have no slot yet.
pub const PREFETCH_BYTES: usize = 256 << 20;
/// For how long it holds such a batch.
pub const PREFETCH_TIME: Duration = Duration::from_secs(10);
/// What the encoding of a [`Holding`] adds to its contents.
const HOLDING_BYTES: usize = 9;

/// No honest validator sends a larger [`Envelope`].
pub const ENVELOPE_BYTES: usize = 2 * PART_BYTES;

/// One message as it goes on the wire.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    /// The slots whose batches the sender has whole.
    pub whole: Range<Slot>,
    /// The content.
    pub message: Message,
}

impl From<Message> for Envelope {
    fn from(message: Message) -> Self {
        Self { whole: Range::default(), message }
    }
}

/// All that one validator's retrieval says to another's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Asks for something that the peer stores.
    Request(Request),
    /// The next piece of an encoded [`Answer`].
    Part(Part),
    /// The answer to this request is no longer wanted.
    Cancel(RequestId),
    /// Has no content. It is sent for the envelope, on a new connection and when that has changed.
    Progress,
    /// Asks for a checkpoint ack, to be sent as soon as the peer can sign it (rule C2).
    WantAck {
        /// The length of the prefix.
        slots: Slot,
        /// Acks on prefixes shorter than this are no longer wanted.
        oldest: Slot,
    },
    /// The sender's checkpoint ack.
    Ack(Checkpoint, Signature),
    /// A mirror asks for notices, for a [while](NOTICE_LEASE).
    WantNotices,
    /// The sender has just stored its chunks of these batches (rule U4).
    Notice(#[serde(deserialize_with = "codec::at_most::<NAMES, _, _>")] Vec<BatchName>),
    /// From a coordinator to one of its shards (rule U8).
    Deals(#[serde(deserialize_with = "codec::at_most::<MESSAGE_ITEMS, _, _>")] Vec<Deal>),
    /// From a shard to its coordinator.
    Reports(#[serde(deserialize_with = "codec::at_most::<MESSAGE_ITEMS, _, _>")] Vec<Report>),
}

impl BatchName {
    /// An upper bound on the encoded size of a [`Holding::Chunk`] of this batch.
    pub fn weight(&self, thresholds: Thresholds) -> usize {
        HOLDING_BYTES + chunk_size(thresholds, self.length) + path_bytes(thresholds)
    }
}

/// Names a request among those that its sender has made since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestId(pub u64);

/// A question, and its name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// What the parts of the answer will carry.
    pub id: RequestId,
    /// What is wanted.
    pub question: Question,
}

/// What a validator can be asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// The batch at each of these slots, or its own chunk of it.
    Batches {
        /// Which of the two.
        form: Form,
        /// The slots, rising.
        #[serde(deserialize_with = "codec::at_most::<REQUEST_SLOTS, _, _>")]
        slots: Vec<Slot>,
        /// Their [`Form::weight`] together. The answer is no heavier.
        bytes: u32,
    },
    /// Blocks from `last` back towards `first`, as many as fit one answer.
    Blocks {
        /// The oldest that is wanted.
        first: BlockNumber,
        /// The newest, with which the answer begins.
        last: BlockNumber,
    },
    /// The hash of a block.
    BlockHash(BlockNumber),
    /// A slot's leaf, with its path in the tree of a prefix.
    Leaf {
        /// The slot.
        slot: Slot,
        /// The length of the prefix.
        slots: Slot,
    },
    /// One seat's chunk of each of these batches with both paths, coded from the whole batch (rule S7).
    Shares {
        /// Whose chunks.
        seat: ValidatorId,
        /// The slots, rising.
        #[serde(deserialize_with = "codec::at_most::<REQUEST_SLOTS, _, _>")]
        slots: Vec<Slot>,
        /// Their [`share_weight`] together, or less for a shard, which has only some. The answer is no heavier.
        bytes: u32,
    },
    /// The own chunk of each of these batches, of which the peer has given [notice](Message::Notice).
    Unordered {
        /// The batches.
        #[serde(deserialize_with = "codec::at_most::<NAMES, _, _>")]
        names: Vec<BatchName>,
        /// Their [`BatchName::weight`] together. The answer is no heavier.
        bytes: u32,
    },
}

impl Question {
    /// The hash by which an answer names it.
    pub fn digest(&self) -> Digest {
        Hasher::new(b"tidelog/question/").bytes(&codec::encode(self)).finish()
    }

    /// About how long the answer is.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Batches { bytes, .. }
            | Self::Shares { bytes, .. }
            | Self::Unordered { bytes, .. } => *bytes as usize,
            Self::Blocks { first, last } => {
                let blocks = last.next().minus(first.0).0;
                blocks.saturating_mul(4096).min(ANSWER_BYTES as u64) as usize
            }
            Self::BlockHash(_) => 64,
            Self::Leaf { .. } => 2232,
        }
    }
}

/// A piece of an encoded [`Answer`]. Answers are cut up so that they can be paced and withdrawn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The request that is answered.
    pub id: RequestId,
    /// The [digest](Question::digest) of its question. Ids begin again when the asker restarts, so
    /// this alone says which batches the answer is about (rule R10).
    pub question: Digest,
    /// Tells the answer from all others of its sender, so that pieces of two are never joined.
    pub serial: u64,
    /// How many bytes came before.
    pub offset: u32,
    /// Whether the answer ends here.
    pub last: bool,
    /// The piece.
    pub bytes: Bytes,
}

/// What a peer claims to store. None of it is believed before it is checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// One holding for each slot that was named.
    Holdings(#[serde(deserialize_with = "codec::at_most::<REQUEST_SLOTS, _, _>")] Vec<Holding>),
    /// Consecutive blocks, newest first. All but the oldest may lack the rows of accounts that they
    /// have not changed.
    Blocks(#[serde(deserialize_with = "codec::at_most::<ANSWER_BLOCKS, _, _>")] Vec<FullBlock>),
    /// The hash of the block.
    BlockHash(Digest),
    /// The leaf and its path.
    Leaf(Leaf, Vec<Digest>),
    /// The peer does not have what was asked for.
    Nothing,
}

/// How the encoding of an [`Answer`] begins: with its kind, and the length of its list.
#[derive(Deserialize)]
enum Opening {
    Holdings(usize),
    Blocks(u64),
    BlockHash,
    Leaf,
    Nothing,
}

impl Answer {
    /// As many of these consecutive `blocks`, newest first, as fit. Unless the asker `can_complete`
    /// them, each has its whole table of accounts.
    pub fn of_blocks(blocks: impl Iterator<Item = Arc<FullBlock>>, can_complete: bool) -> Self {
        let (mut blocks, mut answer, mut bytes) = (blocks.peekable(), Vec::new(), 0);
        while let Some(full) = blocks.next() {
            let abridged =
                abridge(&full, if can_complete { full.block.first_slot } else { Slot(0) });
            bytes += codec::encode(&abridged).len();
            if bytes >= FULL_BLOCKS_BYTES || blocks.peek().is_none() {
                answer.push(abridge(&full, Slot(0)));
                return Self::Blocks(answer);
            }
            answer.push(abridged);
        }
        Self::Nothing
    }

    /// The answer in `bytes`. Nothing is allocated unless its kind and its count fit the `question`.
    pub(crate) fn decode(bytes: &[u8], question: &Question) -> Option<Self> {
        let fits = match (codec::decode_start(bytes).ok()?, question) {
            (
                Opening::Holdings(count),
                Question::Batches { slots, .. } | Question::Shares { slots, .. },
            ) => count == slots.len(),
            (Opening::Holdings(count), Question::Unordered { names, .. }) => count == names.len(),
            (Opening::Blocks(count), Question::Blocks { first, last }) => {
                count <= last.next().minus(first.0).0
            }
            (Opening::BlockHash, Question::BlockHash(_))
            | (Opening::Leaf, Question::Leaf { .. })
            | (Opening::Nothing, _) => true,
            _ => false,
        };
        fits.then(|| codec::decode(bytes).ok())?
    }

    /// Whether it is what a peer gives that has all the blocks back to `first`: as many as fit, and
    /// without their decisions, which no hash covers and which could be padding.
    pub(crate) fn has_all_blocks_that_fit(&self, first: BlockNumber) -> bool {
        let Self::Blocks(blocks) = self else { return false };
        blocks.iter().all(|full| full.decision.is_empty())
            && (blocks.last().is_some_and(|oldest| oldest.block.number == first)
                || codec::encode(blocks).len() >= FULL_BLOCKS_BYTES)
    }
}

/// What a validator has of one batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holding {
    /// Nothing that it can read now. It may be asked again.
    Missing,
    /// Its own chunk, or the one that it was asked to code.
    Chunk(Chunk),
    /// All its bytes.
    Whole(Bytes),
    /// It has judged the batch invalid. With that comes the chunk that it voted for, if it has it.
    Invalid(Option<Chunk>),
    /// The same for a mended batch. For [`Form::Unclean`], it adds its chunk of the mended bytes.
    Mended(Option<Chunk>, Option<Box<Recoded>>),
    /// The chunk of this validator, out of a full share.
    FullShare(ValidatorId, Chunk),
}

/// A validator's chunk of a mended batch's own bytes, and what those bytes must give (rule R6).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recoded {
    /// The hash of the slot's leaf. The sender has it on its disk, where no forger of its archive can reach.
    pub leaf: Digest,
    /// The chunk and its root, which may come from that archive.
    pub recoding: Recoding,
}

/// The ways to be given a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Form {
    /// The own chunk, from each of k validators, if it is stored.
    Chunk,
    /// The chunk of this validator, also if it must be coded again from the batch, which is k times
    /// the work. So one holder of the whole batch can stand in for any voters that are gone.
    ChunkOf(ValidatorId),
    /// All of it, from one.
    Whole,
    /// All that a validator has of an unclean batch: the chunk that it voted for with both paths, and
    /// its chunk of the mended bytes (rule R6).
    Unclean,
    /// The chunk at this place among the k of a full share, or of those by which it has judged an unclean
    /// batch (rule H10).
    FullShare(u16),
}

impl Form {
    /// Whose chunk is meant when `peer` is asked.
    pub fn owner(self, peer: ValidatorId) -> ValidatorId {
        if let Self::ChunkOf(owner) = self { owner } else { peer }
    }

    /// An upper bound on the encoded size of a [`Holding`] of this batch.
    pub fn weight(self, thresholds: Thresholds, header: &Header) -> usize {
        let path = path_bytes(thresholds);
        let chunk = chunk_size(thresholds, header.length) + path;
        HOLDING_BYTES
            + match self {
                Self::Chunk | Self::ChunkOf(_) => chunk,
                Self::Unclean => 2 * chunk + path + 2 * size_of::<Digest>() + 6,
                Self::FullShare(_) => chunk + path + 6,
                Self::Whole => header.length as usize,
            }
    }
}

/// An upper bound on the encoded size of a chunk of this batch with both paths.
pub fn share_weight(thresholds: Thresholds, header: &Header) -> usize {
    Form::FullShare(0).weight(thresholds, header)
}

/// What a reader may download for an unclean batch however short it is, in both passes (rule R2). That is
/// 47 KB at 128 validators, nearly all of it paths.
pub(crate) fn unclean_overhead(thresholds: Thresholds) -> usize {
    thresholds.k * (3 * chunk_size(thresholds, 1) + 4 * path_bytes(thresholds))
}

/// The most bytes of either path of a chunk.
pub(crate) fn path_bytes(thresholds: Thresholds) -> usize {
    thresholds.n.next_power_of_two().ilog2() as usize * size_of::<Digest>()
}
