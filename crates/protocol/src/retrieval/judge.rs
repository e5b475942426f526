//! From what was gathered for a slot to its entry in the log (rules F6 and R2).

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_core::{
    Batch, Body, Chunk, Digest, FingerprintedChunk, Header, Invalid, Leaf, Peer, Recoding, Slot,
    SlotKind, SlotTime, Thresholds, TopicOutline, ValidatorId, Verdict, VerifiedChunk, check, mend,
    rebuild,
};

/// One slot of the log, judged.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The header that was ordered there.
    pub header: Header,
    /// The slot and the verdict, as checkpoints commit to them.
    pub leaf: Leaf,
    /// The batch, or `None` if it is invalid or the entry is [bare](Self::is_bare).
    pub batch: Option<Batch>,
    /// The batch's encoded [`TopicOutline`], on its way to the disk. An entry that is read back has none.
    pub outline: Bytes,
    /// This validator's chunk of the batch coded afresh, if it is mended.
    pub recoding: Option<Box<Recoding>>,
    /// The proof of the verdict on an unclean batch, if this validator has the chunks for it.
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

    /// Whether it has only the leaf of a valid batch, whose bytes are with a shard (rule U8).
    pub fn is_bare(&self) -> bool {
        self.batch.is_none() && self.leaf.contents.is_some()
    }

    /// What proves its contents to a reader that has its header (rule O7). If it is unclean and its
    /// chunks are gone, nothing here does, and that takes a checkpoint.
    pub fn body(&self) -> Option<Body> {
        match (&self.evidence, &self.batch) {
            (Some(evidence), _) => Some(Body::Chunks(evidence.chunks.clone())),
            (None, Some(batch)) if self.recoding.is_none() => {
                Some(Body::Batch(batch.bytes().clone()))
            }
            (None, _) => None,
        }
    }

    /// The bytes of its batch and its evidence, whose paths can far outweigh a small batch.
    pub fn bytes(&self) -> usize {
        let chunks = self.evidence.iter().flat_map(|evidence| &evidence.chunks);
        let bytes = |(_, it): &(_, Chunk)| {
            it.data.len() + size_of::<Digest>() * (it.path.len() + it.row_path.len())
        };
        self.header.length as usize + chunks.map(bytes).sum::<usize>()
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
    pub(super) code: Thresholds,
    pub(super) kind: SlotKind,
    pub(super) time: SlotTime,
    pub(super) material: Material,
}

#[derive(Clone, Debug)]
pub(super) enum Material {
    /// k different chunks, or none for a batch of no bytes.
    Chunks(Vec<VerifiedChunk>),
    /// Bytes that a peer, or else the own disk, says are the batch.
    Whole(Bytes, Option<Peer>),
    /// k different chunks with both paths, of a batch that is thought to be unclean.
    Unclean(Vec<FingerprintedChunk>),
    /// What k validators say of a mended batch, and their chunks under that root.
    Recoded(Claim, Vec<VerifiedChunk>),
    /// f + 1 validators, or this one's own log, say that the batch is invalid.
    Invalid,
}

/// What a validator says of a batch that it has mended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    /// The root that its bytes code to.
    pub(super) root: Digest,
    /// The hash of its leaf.
    pub(super) leaf: Digest,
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
    FalseBytes(Option<Peer>),
    /// The batch is unclean, and chunks with both paths are needed.
    Unclean,
    /// The chunks under this root do not give this leaf. So an archive was forged, and its validator
    /// may be honest.
    FalseRecoding(Claim),
}

/// A verdict, by the way in which it was reached.
enum Found {
    Clean(Batch),
    /// With the chunks that show it, unless it rests on what validators have said.
    Unclean(Verdict, Option<Vec<FingerprintedChunk>>),
}

impl Material {
    fn bytes_from_peers(&self, own: Option<ValidatorId>, header: &Header) -> usize {
        let length = header.length as usize;
        let (chunks, has_own) = match self {
            Self::Chunks(chunks) | Self::Recoded(_, chunks) => {
                (chunks.len(), chunks.iter().any(|chunk| Some(chunk.holder()) == own))
            }
            Self::Unclean(chunks) => {
                (chunks.len(), chunks.iter().any(|chunk| Some(chunk.verified().holder()) == own))
            }
            Self::Whole(_, Some(_)) => return length,
            Self::Whole(_, None) | Self::Invalid => return 0,
        };
        length * (chunks - usize::from(has_own)) / chunks.max(1)
    }

    fn read(
        self,
        thresholds: Thresholds,
        slot: Slot,
        header: &Header,
        kind: SlotKind,
        time: SlotTime,
    ) -> Result<Found, Failure> {
        let clean = |verdict: Option<Verdict>| verdict.and_then(Result::ok).ok_or(Failure::Unclean);
        Ok(match self {
            Self::Whole(bytes, source) => Found::Clean(
                check(thresholds, header, bytes).map_err(|_| Failure::FalseBytes(source))?,
            ),
            Self::Chunks(chunks) => Found::Clean(clean(rebuild(thresholds, header, &chunks))?),
            Self::Unclean(chunks) => {
                // A clean batch is valid whatever its `prints` says, though mending could call it
                // invalid. So the verdict does not depend on why these chunks were fetched.
                let verified = chunks.iter().map(FingerprintedChunk::verified);
                if let Ok(batch) = clean(rebuild(thresholds, header, verified)) {
                    return Ok(Found::Clean(batch));
                }
                let verdict = mend(thresholds, header, &chunks).ok_or(Failure::Unclean)?;
                Found::Unclean(verdict, Some(chunks))
            }
            Self::Recoded(claim, chunks) => {
                let verdict = rebuild(thresholds, &Header { root: claim.root, ..*header }, &chunks);
                let gives_leaf =
                    |it: &Verdict| Leaf::new(slot, header, kind, time, it).hash() == claim.leaf;
                let verdict = verdict.filter(|it| it.is_ok() && gives_leaf(it));
                Found::Unclean(verdict.ok_or(Failure::FalseRecoding(claim))?, None)
            }
            Self::Invalid => Found::Unclean(Err(Invalid::Prints), None),
        })
    }
}

impl Gathered {
    /// Rebuilds and checks the batch at node `me`. This is most of retrieval's work for the
    /// processor.
    pub fn judge(self, me: Peer) -> Judgement {
        Judgement { slot: self.slot, entry: self.into_entry(me) }
    }

    fn into_entry(self, me: Peer) -> Result<Entry, Failure> {
        let Self { slot, header, code, kind, time, material } = self;
        let downloaded = material.bytes_from_peers(me.seat().map(|it| code.chunk_of(it)), &header);
        let (verdict, is_clean, chunks) = match material.read(code, slot, &header, kind, time)? {
            Found::Clean(batch) => (Ok(batch), true, None),
            Found::Unclean(verdict, chunks) => (verdict, false, chunks),
        };
        let evidence = chunks.map(|chunks| {
            let chunks = chunks.into_iter().map(|it| (it.verified().holder(), it.into_chunk()));
            Evidence { slot, header, chunks: chunks.collect() }
        });
        let (leaf, index) = Leaf::with_index(slot, &header, kind, time, &verdict);
        let outline = index.as_ref().map(TopicOutline::encode).unwrap_or_default();
        let batch = verdict.ok();
        let mended = batch.as_ref().filter(|_| !is_clean);
        let recoding =
            mended.map(|batch| Recoding::of(code, batch.bytes(), me.chunk_under(code)).into());
        Ok(Entry { header, leaf, batch, outline, recoding, evidence, downloaded })
    }
}
