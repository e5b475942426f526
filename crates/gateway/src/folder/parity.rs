//! Records that outlast slight damage, for the journal. The log has a copy of all else in a folder.
//!
//! A record has its head twice, then its body, and then the XOR of the body's [`PIECES`]. So it is
//! read whole if the damage is within one head or one piece. Its checksum shows which piece that is.

use std::borrow::Cow;

use serde::Serialize;
use tidelog_core::codec;

use super::frames::{HEAD_BYTES, head, intact, parse_head};

const PIECES: usize = 16;
/// The heads are sealed for these offsets beyond the record's, so none passes for a plain frame's.
const SALTS: [u64; 2] = [1 << 62, 1 << 63];

/// What a body of this `length` takes with its parity.
pub fn with_parity(length: usize) -> usize {
    length + piece_bytes(length)
}

fn piece_bytes(length: usize) -> usize {
    length.div_ceil(PIECES).max(1)
}

fn parity_of(body: &[u8]) -> Vec<u8> {
    let mut parity = vec![0; piece_bytes(body.len())];
    body.chunks(parity.len()).for_each(|piece| add(&mut parity, piece));
    parity
}

fn add(sum: &mut [u8], bytes: &[u8]) {
    sum.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
}

/// The bytes of a record that is to lie at `offset` of `path`.
pub fn encode(path: &str, offset: u64, record: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(2 * HEAD_BYTES + with_parity(codec::length(record)));
    bytes.resize(2 * HEAD_BYTES, 0);
    codec::append(&mut bytes, record);
    let (heads, body) = bytes.split_at_mut(2 * HEAD_BYTES);
    let (sum, parity) = (crc32fast::hash(body), parity_of(body));
    heads.copy_from_slice(&SALTS.map(|it| head(path, offset + it, body.len(), sum)).concat());
    bytes.extend(parity);
    bytes
}

/// The bodies of the records in the `bytes` of a file. One that has been repaired is owned, and one
/// that is beyond repair is `None`. The walk ends where not even a length can be read.
pub fn bodies<'a>(path: &str, bytes: &'a [u8]) -> impl Iterator<Item = Option<Cow<'a, [u8]>>> {
    let mut offset = 0;
    std::iter::from_fn(move || {
        let (heads, rest) = bytes[offset..].split_at_checked(2 * HEAD_BYTES)?;
        let mut heads = heads.chunks(HEAD_BYTES).zip(SALTS);
        let (length, sum) =
            heads.find_map(|(it, salt)| parse_head(path, offset as u64 + salt, it))?;
        let (body, parity) = rest.get(..with_parity(length))?.split_at(length);
        offset += 2 * HEAD_BYTES + with_parity(length);
        Some(intact(body, sum).map(Cow::from).or_else(|| repair(body, parity, sum).map(Cow::from)))
    })
}

fn repair(body: &[u8], parity: &[u8], sum: u32) -> Option<Vec<u8>> {
    let mut damage = parity_of(body);
    add(&mut damage, parity);
    (0..body.len()).step_by(damage.len()).find_map(|start| {
        let mut repaired = body.to_vec();
        add(&mut repaired[start..], &damage);
        intact(&repaired, sum).is_some().then_some(repaired)
    })
}
