//! The Reed-Solomon code of rule F4, as its libraries compute it.

// A validator codes every batch of the log, and takes the faster library. A client takes one that
// gives the same bytes, and brings no C with it.
#[cfg(feature = "validator")]
use commonware_cryptography::reed_solomon::{Decoder, Encoder};
#[cfg(not(feature = "validator"))]
use reed_solomon_simd::{ReedSolomonDecoder as Decoder, ReedSolomonEncoder as Encoder};

use crate::Thresholds;

const SUPPORTED: &str = "the code supports every committee size and any whole number of groups";

/// Gives `take` each of the n − k parity chunks of `data`, which is k chunks of `size` bytes.
pub(crate) fn parity<'a>(
    Thresholds { n, k, .. }: Thresholds,
    size: usize,
    data: impl Iterator<Item = &'a [u8]>,
    take: impl FnMut(&[u8]),
) {
    let mut encoder = Encoder::new(k, n - k, size).expect(SUPPORTED);
    data.for_each(|chunk| encoder.add_original_shard(chunk).expect(SUPPORTED));
    encoder.encode().expect(SUPPORTED).recovery_iter().for_each(take);
}

/// The k data chunks, joined, of the codeword through k of `held`, which has a place for each of the n
/// chunks. It prefers those that need no arithmetic.
pub(crate) fn decode(
    Thresholds { n, k, .. }: Thresholds,
    size: usize,
    held: &[Option<&[u8]>],
) -> Option<Vec<u8>> {
    let present = held.iter().enumerate().filter_map(|(index, data)| Some((index, (*data)?)));
    let chosen: Vec<_> = present.take(k).collect();
    if chosen.len() < k {
        return None;
    }
    let mut bytes = Vec::with_capacity(k * size);
    if held[..k].iter().all(Option::is_some) {
        chosen.iter().for_each(|(_, data)| bytes.extend_from_slice(data));
        return Some(bytes);
    }
    let mut decoder = Decoder::new(k, n - k, size).expect(SUPPORTED);
    for (index, data) in chosen {
        match index.checked_sub(k) {
            None => decoder.add_original_shard(index, data),
            Some(parity) => decoder.add_recovery_shard(parity, data),
        }
        .expect(SUPPORTED);
    }
    let restored = decoder.decode().expect(SUPPORTED);
    #[cfg(feature = "validator")]
    let original = |index| restored.as_ref()?.original(index);
    #[cfg(not(feature = "validator"))]
    let original = |index| restored.restored_original(index);
    for (index, data) in held[..k].iter().enumerate() {
        bytes.extend_from_slice(data.or_else(|| original(index))?);
    }
    Some(bytes)
}
