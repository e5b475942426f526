//! The bytes of a segment: a preamble, two marks, and frames.
//!
//! A mark says how much of the file had been synced when it was written. That is what tells damage
//! from a torn tail: a bad frame before the mark was once good, and one after it never counted.
//! The marks are overwritten in turn, so that a power cut can tear only one.
//!
//! A frame states its length twice. One flipped bit therefore costs at most one frame, and a scan
//! never searches for the next frame among bytes that a client may have chosen.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use tidelog_core::codec;

use super::{VERSION, strip_checksum, version_of, with_checksum};
use crate::{Error, Result, disk::Files};

pub(crate) const MAGIC: &[u8; 8] = b"tidelog\0";
pub(crate) const PREAMBLE: usize = 16;
const MARK: usize = 12;
const FIRST_FRAME: usize = PREAMBLE + 2 * MARK;
/// The payload's length and checksum, and a checksum of those.
const HEAD: usize = 12;

/// Where mark 0 or 1 lies, and the bytes with which it says that `synced` bytes are durable.
pub(super) fn mark(path: &str, which: usize, synced: u64) -> (u64, Vec<u8>) {
    let offset = (PREAMBLE + which * MARK) as u64;
    (offset, with_checksum(path, offset, &synced.to_le_bytes()))
}

/// All that comes before the first frame. The preamble is the same in every version to come.
pub(super) fn opening(path: &str, synced: u64) -> Vec<u8> {
    [preamble(version_of(path)), mark(path, 0, synced).1, mark(path, 1, synced).1].concat()
}

fn preamble(version: u32) -> Vec<u8> {
    with_checksum("", 0, &[&MAGIC[..], &version.to_le_bytes()].concat())
}

/// `file` with another `version` in its preamble.
pub(crate) fn with_version(file: &[u8], version: u32) -> Bytes {
    [&preamble(version), &file[PREAMBLE..]].concat().into()
}

fn heads_of(path: &str, offset: u64, payload: &[u8]) -> Vec<u8> {
    let fields = [payload.len() as u32, crc32fast::hash(payload)].map(u32::to_le_bytes);
    with_checksum(path, offset, fields.as_flattened()).repeat(2)
}

/// `file` as it should be, if it has *flaws* and nothing worse: damage to its preamble, a mark or a frame's head,
/// each of which can be made anew from the rest.
pub(crate) fn without_flaws(path: &str, file: &Bytes) -> Option<Bytes> {
    let scan = Scan::new(path, file).ok().filter(|it| !it.is_cut_short())?;
    let end = scan.end();
    // Behind the good mark, the other may have covered frames that now pass for a torn tail.
    let has_flaws =
        if scan.has_one_bad_mark { end == file.len() as u64 } else { scan.is_damaged() };
    let mut mended = has_flaws.then(|| opening(path, end))?;
    for frame in scan.untorn() {
        let payload = frame.payload.as_ref()?;
        mended.extend(heads_of(path, frame.offset, payload).iter().chain(payload));
    }
    Some(mended.into())
}

/// Frames on their way to a known place in a file.
pub(crate) struct Draft {
    pub(super) path: String,
    pub(super) start: u64,
    pub(super) bytes: Vec<u8>,
}

impl Draft {
    /// The size of a segment with no frames.
    pub const EMPTY: u64 = FIRST_FRAME as u64;

    /// The frames of a new file.
    pub fn new(path: &str) -> Self {
        Self { path: path.to_owned(), start: Self::EMPTY, bytes: Vec::new() }
    }

    /// How many bytes a frame of `value` takes.
    pub fn size_of(value: &impl Serialize) -> u64 {
        let payload = postcard::experimental::serialized_size(value);
        (2 * HEAD + payload.expect("stored types serialise")) as u64
    }

    /// Where the next frame will begin.
    pub fn end(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }

    /// Adds a frame.
    pub fn push(&mut self, value: &impl Serialize) {
        let (offset, at) = (self.end(), self.bytes.len());
        self.bytes.extend([0; 2 * HEAD]);
        postcard::to_io(value, &mut self.bytes).expect("stored types serialise");
        let (heads, payload) = self.bytes[at..].split_at_mut(2 * HEAD);
        heads.copy_from_slice(&heads_of(&self.path, offset, payload));
    }

    /// Writes the frames to their place, without a sync, and goes on behind them.
    pub fn write(&mut self, files: &Files) -> Result<()> {
        files.write(&self.path, self.start, &self.bytes)?;
        self.start = self.end();
        self.bytes.clear();
        Ok(())
    }

    /// The whole of a new file, for writing in a way that cannot tear.
    pub fn into_file(self) -> Bytes {
        [opening(&self.path, self.end()), self.bytes].concat().into()
    }
}

/// A frame as it was found.
pub(crate) struct Frame {
    pub offset: u64,
    pub size: u64,
    payload: Option<Bytes>,
    heads_agree: bool,
}

impl Frame {
    /// Parses the frame that `bytes` begin with, if at least its extent can be told.
    pub fn parse(path: &str, offset: u64, bytes: &Bytes) -> Option<Self> {
        let (first, second) = bytes.get(..2 * HEAD)?.split_at(HEAD);
        let fields =
            strip_checksum(path, offset, first).or_else(|| strip_checksum(path, offset, second))?;
        let length = u32::from_le_bytes(*fields.first_chunk()?) as usize;
        let sum = u32::from_le_bytes(*fields.last_chunk()?);
        let size = 2 * HEAD + length;
        let intact = crc32fast::hash(bytes.get(2 * HEAD..size)?) == sum;
        let payload = intact.then(|| bytes.slice(2 * HEAD..size));
        Some(Self { offset, size: size as u64, payload, heads_agree: first == second })
    }

    /// What the frame holds, unless it is damaged or torn.
    pub fn value<T: DeserializeOwned>(&self) -> Option<T> {
        postcard::from_bytes(self.payload.as_ref()?).ok()
    }

    /// Whether the frame is intact, and has just the bytes of `value`.
    pub fn holds(&self, value: &impl Serialize) -> bool {
        self.payload.as_ref().is_some_and(|it| *it == codec::encode(value))
    }

    fn is_flawless(&self) -> bool {
        self.payload.is_some() && self.heads_agree
    }
}

/// A whole segment as it was found.
pub(crate) struct Scan {
    /// Every frame whose extent could be told, good or bad, in order.
    pub frames: Vec<Frame>,
    /// How far the file is known to have been synced; `None` if both marks are lost.
    pub synced: Option<u64>,
    pub has_one_bad_mark: bool,
    pub(super) older_mark: usize,
    pub(super) has_preamble: bool,
}

impl Scan {
    /// Walks the content of a segment. The only error is a version that this program cannot read.
    pub fn new(path: &str, file: &Bytes) -> Result<Self> {
        let preamble = file.get(..PREAMBLE).and_then(|stored| strip_checksum("", 0, stored));
        let version = preamble.and_then(|bytes| bytes.strip_prefix(MAGIC)?.try_into().ok());
        let expected = version_of(path);
        let is_unknown = |found: &u32| !(VERSION..=expected).contains(found);
        if let Some(found) = version.map(u32::from_le_bytes).filter(is_unknown) {
            return Err(Error::Version { path: path.to_owned(), found, expected });
        }
        let marks = [PREAMBLE, PREAMBLE + MARK].map(|at| {
            let bytes = strip_checksum(path, at as u64, file.get(at..at + MARK)?)?;
            Some(u64::from_le_bytes(bytes.try_into().ok()?))
        });
        let (mut frames, mut at) = (Vec::new(), FIRST_FRAME.min(file.len()));
        while let Some(frame) = Frame::parse(path, at as u64, &file.slice(at..)) {
            at += frame.size as usize;
            frames.push(frame);
        }
        Ok(Self {
            frames,
            synced: marks[0].max(marks[1]),
            has_one_bad_mark: marks[0].is_some() != marks[1].is_some(),
            older_mark: usize::from(marks[1] < marks[0]),
            has_preamble: version.is_some(),
        })
    }

    /// Walks the first `size` bytes of a segment, which were synced, while more may be appended.
    pub fn of_first(files: &Files, path: &str, size: u64) -> Result<Self> {
        let scan = Self::new(path, &files.read(path, 0, size as usize)?)?;
        Ok(Self { synced: scan.synced.map(|_| size), ..scan })
    }

    /// Whether the preamble and at least one mark are good.
    pub fn has_opening(&self) -> bool {
        self.has_preamble && self.synced.is_some()
    }

    /// Whether a bad frame here would be damage rather than a tear.
    pub fn was_synced(&self, frame: &Frame) -> bool {
        self.synced.is_none_or(|synced| frame.offset < synced)
    }

    /// The frames before the torn tail.
    pub fn untorn(&self) -> impl Iterator<Item = &Frame> {
        self.frames.iter().take_while(|frame| self.was_synced(frame) || frame.is_flawless())
    }

    /// Where the torn tail begins.
    pub fn end(&self) -> u64 {
        self.untorn().last().map_or(Draft::EMPTY, |frame| frame.offset + frame.size)
    }

    /// Whether frames that were synced may be missing from the end.
    pub fn is_cut_short(&self) -> bool {
        self.synced.is_none_or(|synced| self.end() < synced)
    }

    /// Whether anything that was synced has changed since.
    pub fn is_damaged(&self) -> bool {
        !self.has_preamble || self.is_cut_short() || !self.untorn().all(Frame::is_flawless)
    }
}
