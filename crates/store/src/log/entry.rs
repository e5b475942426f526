//! One judged slot, as the disk and the archive have it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_core::{
    Body, Chunk, Contents, Encoding, Header, Leaf, Peer, Recoding, Sizes, Thresholds, ValidatorId,
    check,
};

/// One judged slot. Recovery decodes only the first two fields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    /// The slot and its verdict.
    pub leaf: Leaf,
    /// This validator's chunk of the batch coded afresh, if it is mended (rule S3).
    pub recoding: Option<Box<Recoding>>,
    /// The header that was ordered there.
    pub header: Header,
    /// The batch, or nothing if it is invalid or a shard has it.
    pub bytes: Bytes,
    /// The k chunks by which an unclean batch was judged, if it was judged by chunks. They prove the
    /// verdict to a reader (rule O7), and a validator drops them when the slot moves to the archive.
    pub chunks: Vec<(ValidatorId, Chunk)>,
    /// The batch's encoded [outline](tidelog_core::TopicOutline), if it has one. That is written behind
    /// the entry for [`topic`](crate::WholeLog::topic), and is neither read back with it nor archived.
    #[serde(skip)]
    pub outline: Bytes,
}

impl LogEntry {
    /// Whether it has only the leaf of a valid batch, whose bytes are with a shard (rule U8).
    pub(crate) fn is_bare(&self) -> bool {
        self.bytes.is_empty() && self.header.length > 0 && self.leaf.contents.is_some()
    }

    /// Whether its batch is unclean, and it does not have the chunks that show a reader so.
    pub(crate) fn lacks_chunks(&self) -> bool {
        let is_unclean = self.recoding.is_some() || self.leaf.contents.is_none();
        is_unclean && self.header.length > 0 && self.chunks.is_empty()
    }

    /// Whether a reader that has only its header can judge it (rule O7).
    pub(crate) fn proves_itself(&self) -> bool {
        !self.is_bare() && !self.lacks_chunks()
    }

    /// Whether the bytes give the leaf, and whatever chunks are kept with them say the same.
    pub(crate) fn is_sound(&self, me: Peer, sizes: &Sizes) -> bool {
        if self.is_bare() {
            return me.is_mirror();
        }
        let Self { leaf, recoding, header, bytes, chunks, .. } = self.clone();
        let code = sizes.at(leaf.slot);
        let root = recoding.as_ref().map_or(header.root, |recoding| recoding.root);
        let batch = leaf.contents.and_then(|_| check(code, &Header { root, ..header }, bytes).ok());
        leaf.contents == batch.as_ref().map(|batch| Contents::of(batch, leaf.kind, leaf.time))
            && recoding.is_none_or(|it| it.verify(code, &header, me.chunk_under(code)).is_some())
            && (chunks.is_empty()
                || Body::Chunks(chunks).judge(code, leaf.slot, &header) == Ok(batch))
    }
}

/// How a slot was judged (rule F6).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Judged {
    /// Its bytes code to its header's root, and so give every chunk back.
    Clean,
    /// It is valid, but its bytes code to another root.
    Mended,
    /// It has no bytes.
    Invalid,
}

impl Judged {
    pub(super) fn of(leaf: &Leaf, mended: bool) -> Self {
        match leaf.contents {
            None => Self::Invalid,
            Some(_) if mended => Self::Mended,
            Some(_) => Self::Clean,
        }
    }
}

/// What the whole log has of a slot.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "the large one is the usual one")]
pub enum Held {
    /// Everything.
    Whole(LogEntry),
    /// The leaf. The batch must be rebuilt from peers, since the archive has only this validator's
    /// chunk of it or does not answer. At a coordinator, a shard has it.
    Thinned(Leaf),
    /// Nothing that can be trusted, until [`repair`](crate::WholeLog::repair) is given the entry.
    Damaged,
}

/// A slot of the whole log as the archive has it.
#[derive(Serialize, Deserialize)]
pub(crate) enum Archived {
    Whole(LogEntry),
    Thinned { leaf: Leaf, header: Header, chunk: Chunk },
    Recoded { leaf: Leaf, header: Header, recoding: Box<Recoding> },
}

impl Archived {
    /// What is archived of `entry` by `me`, who may keep batches whole.
    pub fn of(entry: LogEntry, me: Peer, keeps_whole: bool, sizes: &Sizes) -> Self {
        let LogEntry { leaf, header, .. } = entry;
        let thinned = match entry.recoding.clone() {
            _ if keeps_whole || entry.bytes.is_empty() => None,
            Some(recoding) => Some(Self::Recoded { leaf, header, recoding }),
            None => own_chunk(&entry, me, sizes.at(leaf.slot)).map(|chunk| Self::Thinned {
                leaf,
                header,
                chunk,
            }),
        };
        // A mirror's archive must prove every verdict by itself (rule U9).
        let chunks = if me.is_mirror() { entry.chunks } else { Vec::new() };
        thinned.unwrap_or(Self::Whole(LogEntry { chunks, ..entry }))
    }

    pub fn is_whole(&self) -> bool {
        matches!(self, Self::Whole(_))
    }

    pub fn is_bare(&self) -> bool {
        matches!(self, Self::Whole(entry) if entry.is_bare())
    }

    pub fn proves_itself(&self) -> bool {
        matches!(self, Self::Whole(entry) if entry.proves_itself())
    }

    pub fn leaf(&self) -> Leaf {
        match self {
            Self::Whole(LogEntry { leaf, .. })
            | Self::Thinned { leaf, .. }
            | Self::Recoded { leaf, .. } => *leaf,
        }
    }

    pub fn header(&self) -> &Header {
        match self {
            Self::Whole(LogEntry { header, .. })
            | Self::Thinned { header, .. }
            | Self::Recoded { header, .. } => header,
        }
    }

    pub fn recoding(&self) -> Option<&Recoding> {
        match self {
            Self::Whole(entry) => entry.recoding.as_deref(),
            Self::Thinned { .. } => None,
            Self::Recoded { recoding, .. } => Some(recoding),
        }
    }

    /// Whether it fits its own header. A whole batch must give its leaf, and a chunk must be this validator's.
    pub fn is_sound(&self, me: Peer, sizes: &Sizes) -> bool {
        let (leaf, header) = (self.leaf(), self.header());
        let code = sizes.at(leaf.slot);
        let has_sound_bytes = match self {
            Self::Whole(entry) => entry.is_sound(me, sizes),
            Self::Thinned { chunk, .. } => {
                chunk.clone().verify(code, header, me.chunk_under(code)).is_some()
            }
            Self::Recoded { recoding, .. } => {
                recoding.clone().verify(code, header, me.chunk_under(code)).is_some()
            }
        };
        has_sound_bytes && leaf.header == header.digest()
    }

    /// The own chunk under the header's root, which only a clean batch gives.
    pub fn into_chunk(self, me: Peer, code: Thresholds) -> Option<Chunk> {
        match self {
            Self::Whole(LogEntry { recoding: Some(_), .. }) | Self::Recoded { .. } => None,
            Self::Whole(entry) => entry.leaf.contents.and_then(|_| own_chunk(&entry, me, code)),
            Self::Thinned { chunk, .. } => Some(chunk),
        }
    }
}

/// `None` if `code` is not the batch's, as in the moment after a start that has lost the list of codes.
fn own_chunk(entry: &LogEntry, me: Peer, code: Thresholds) -> Option<Chunk> {
    let encoding = Encoding::of(code, &entry.bytes);
    (encoding.root() == entry.header.root)
        .then(|| encoding.chunk_without_row_path(me.chunk_under(code)))
}
