//! The four shapes that bytes take on the disk. `docs/internals/storage.md` has the layouts.
//!
//! - A **segment** is a file of checksummed frames that knows how much of it was synced.
//! - A **note** is a segment that holds one small value twice, and is replaced whole.
//! - A **series** is a folder of numbered segments, with a note that says which must exist.
//! - A **table** is an array of checksummed rows: an index, which a series can rebuild.

mod frame;
pub(crate) mod note;
mod runs;
mod segment;
mod series;
mod table;

pub(crate) use frame::{Draft, Frame, MAGIC, PREAMBLE, Scan, with_version, without_flaws};
pub(crate) use runs::Runs;
pub(crate) use segment::{Reopen, Segment};
use serde::{Deserialize, Deserializer};
pub use series::Location;
pub(crate) use series::{Manifest, Series, segment_path, segments_in};
pub(crate) use table::{Origin, PIECE_ROWS, Table};

/// The version of everything that this crate writes, but for the name of the owner.
const VERSION: u32 = 2;

/// The version that the file at `path` is written with. Every release reads the owner's name first, so a higher
/// one there keeps out those that would take today's journal, packs, headers or blocks for lost.
fn version_of(path: &str) -> u32 {
    if path == "owner" { 5 } else { VERSION }
}

/// What earlier releases have written ends early. Any other failure to decode is one of the whole value.
pub(crate) fn default_if_absent<'de, D, T>(rest: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Default + Deserialize<'de>,
{
    // The type of the error is not known here, so only its text can be compared.
    let is_end =
        |it: &D::Error| it.to_string() == postcard::Error::DeserializeUnexpectedEnd.to_string();
    T::deserialize(rest).or_else(|error| if is_end(&error) { Ok(T::default()) } else { Err(error) })
}

/// A checksum that also covers where the bytes belong, so that a write or a file in the wrong place
/// counts as damage.
fn checksum(path: &str, place: u64, bytes: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(path.as_bytes());
    hasher.update(&place.to_le_bytes());
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}

/// `bytes`, and their checksum after them.
fn with_checksum(path: &str, place: u64, bytes: &[u8]) -> Vec<u8> {
    [bytes, &checksum(path, place, bytes)].concat()
}

/// What [`with_checksum`] was given, if it is unchanged.
fn strip_checksum<'a>(path: &str, place: u64, stored: &'a [u8]) -> Option<&'a [u8]> {
    let (bytes, sum) = stored.split_last_chunk()?;
    (checksum(path, place, bytes) == *sum).then_some(bytes)
}
