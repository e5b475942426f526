//! From what was gathered for a slot to its entry in the log (rules F6 and R2).
//!
//! A judgement is a pure function of the header and the material in hand. It believes nothing about
//! earlier attempts: chunks are always read as a clean batch first, whichever pass gathered them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_core::{
    Batch, Body, Chunk, Digest, FingerprintedChunk, Header, Leaf, Slot, Thresholds, ValidatorId,
    Verdict, VerifiedChunk, check, mend, rebuild,
};

/// One slot of the log, judged.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The header that was ordered there.
    pub header: Header,
    /// The slot and the verdict, as checkpoints commit to them.
    pub leaf: Leaf,
    /// The batch, or `None` if it is invalid.
    pub batch: Option<Batch>,
    /// The batch's [outline](tidelog_core::TopicIndex::outline) if it has just been judged, to be stored with it.
    pub outline: Bytes,
    /// The proof of the verdict, if the batch is unclean.
    pub evidence: Option<Evidence>,
    /// How many of the bytes from which it has just been rebuilt came from peers. Padding, Merkle
    /// paths and surplus chunks are left out, so this is never more than the batch's length.
    pub downloaded: usize,
}

impl Entry {
    /// Its slot.
    pub fn slot(&self) -> Slot {
        self.leaf.slot
    }

    /// Whether its batch is mended or invalid.
    pub fn is_unclean(&self) -> bool {
        self.evidence.is_some()
    }

    /// What proves its contents to a reader that has its header (rule O7).
    pub fn body(&self) -> Body {
        match &self.evidence {
            Some(evidence) => Body::Chunks(evidence.chunks.clone()),
            None => Body::Batch(self.batch.clone().unwrap_or_default().bytes().clone()),
        }
    }

    /// The bytes of its batch and its evidence, whose paths can far outweigh a small batch.
    pub fn bytes(&self) -> usize {
        let size = |(_, chunk): &(ValidatorId, Chunk)| {
            chunk.data.len() + size_of::<Digest>() * (chunk.path.len() + chunk.row_path.len())
        };
        let chunks = self.evidence.iter().flat_map(|evidence| &evidence.chunks);
        self.header.length as usize + chunks.map(size).sum::<usize>()
    }
}

/// Chunks that show a batch to be unclean. With the block that orders the header at `slot`, it
/// shows anybody that the lane's owner lied, since nobody votes for a header that it did not sign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// Where the batch is in the log.
    pub slot: Slot,
    /// Its header.
    pub header: Header,
    /// k of its chunks, each with its holder.
    pub chunks: Vec<(ValidatorId, Chunk)>,
}

impl Evidence {
    /// Whether the chunks are the header's, and decode to bytes that do not code to its root.
    pub fn holds(&self, thresholds: Thresholds) -> bool {
        let verify = |(holder, chunk): &(ValidatorId, Chunk)| {
            chunk.clone().verify(thresholds, &self.header, *holder)
        };
        let chunks: Vec<_> = self.chunks.iter().filter_map(verify).collect();
        matches!(rebuild(thresholds, &self.header, &chunks), Some(Err(_)))
    }
}

/// Enough to judge one slot.
#[derive(Clone, Debug)]
pub struct Gathered {
    pub(super) slot: Slot,
    pub(super) header: Header,
    pub(super) material: Material,
}

#[derive(Clone, Debug)]
pub(super) enum Material {
    /// k different chunks, or none for a batch of no bytes.
    Chunks(Vec<VerifiedChunk>),
    /// Bytes that a peer, or else the own disk, says are the batch.
    Whole(Bytes, Option<ValidatorId>),
    /// k different chunks with both paths, of a batch that is thought to be unclean.
    Unclean(Vec<FingerprintedChunk>),
}

/// What some material showed of its slot. Only [`Gathered::judge`] makes one.
#[derive(Clone, Debug)]
pub struct Judgement {
    pub(super) slot: Slot,
    pub(super) entry: Result<Entry, Failure>,
}

/// Why some material gave no verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The bytes from this peer, or else the own disk, are not the batch. That proves nothing more.
    FalseBytes(Option<ValidatorId>),
    /// The batch is unclean, and chunks with both paths are needed.
    Unclean,
}

impl Material {
    fn bytes_from_peers(&self, me: ValidatorId, header: &Header) -> usize {
        let length = header.length as usize;
        let (chunks, has_own) = match self {
            Self::Chunks(chunks) => (chunks.len(), chunks.iter().any(|chunk| chunk.holder() == me)),
            Self::Unclean(chunks) => {
                (chunks.len(), chunks.iter().any(|chunk| chunk.verified().holder() == me))
            }
            Self::Whole(_, Some(_)) => return length,
            Self::Whole(_, None) => return 0,
        };
        length * (chunks - usize::from(has_own)) / chunks.max(1)
    }
}

/// A verdict, by the way in which it was reached.
enum Found {
    Clean(Batch),
    /// It comes with the chunks that show it.
    Unclean(Verdict, Vec<FingerprintedChunk>),
}

impl Material {
    fn read(self, thresholds: Thresholds, header: &Header) -> Result<Found, Failure> {
        let clean = |verdict: Option<Verdict>| verdict.and_then(Result::ok);
        match self {
            Self::Whole(bytes, source) => check(thresholds, header, bytes)
                .map(Found::Clean)
                .map_err(|_| Failure::FalseBytes(source)),
            Self::Chunks(chunks) => clean(rebuild(thresholds, header, &chunks))
                .map(Found::Clean)
                .ok_or(Failure::Unclean),
            Self::Unclean(chunks) => {
                // A clean batch is valid whatever its `prints` says. Mending would call it invalid.
                let verified = chunks.iter().map(FingerprintedChunk::verified);
                if let Some(batch) = clean(rebuild(thresholds, header, verified)) {
                    return Ok(Found::Clean(batch));
                }
                let verdict = mend(thresholds, header, &chunks).ok_or(Failure::Unclean)?;
                Ok(Found::Unclean(verdict, chunks))
            }
        }
    }
}

impl Gathered {
    /// Rebuilds and checks the batch at validator `me`. This is most of retrieval's work for the
    /// processor.
    pub fn judge(self, me: ValidatorId, thresholds: Thresholds) -> Judgement {
        Judgement { slot: self.slot, entry: self.into_entry(me, thresholds) }
    }

    fn into_entry(self, me: ValidatorId, thresholds: Thresholds) -> Result<Entry, Failure> {
        let Self { slot, header, material } = self;
        let downloaded = material.bytes_from_peers(me, &header);
        let (verdict, chunks) = match material.read(thresholds, &header)? {
            Found::Clean(batch) => (Ok(batch), None),
            Found::Unclean(verdict, chunks) => (verdict, Some(chunks)),
        };
        let evidence = chunks.map(|chunks| {
            let chunks = chunks.into_iter().map(|it| (it.verified().holder(), it.into_chunk()));
            Evidence { slot, header, chunks: chunks.collect() }
        });
        let (leaf, outline) = Leaf::with_outline(slot, &header, &verdict);
        Ok(Entry { header, leaf, batch: verdict.ok(), outline, evidence, downloaded })
    }
}
