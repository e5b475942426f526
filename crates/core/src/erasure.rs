//! The Reed-Solomon code of rule F4, as its libraries compute it.

// A validator codes every batch of the log, and takes the faster library. A client takes one that
// gives the same bytes, and brings no C with it.
#[cfg(feature = "validator")]
use commonware_cryptography::reed_solomon::{Decoder, Encoder};
#[cfg(not(feature = "validator"))]
use reed_solomon_simd::{ReedSolomonDecoder as Decoder, ReedSolomonEncoder as Encoder};

use crate::Thresholds;
use crate::layout::GROUP_BYTES;

/// How much of all n chunks is decoded or checked at once. The decoder works in two to four times as much, which should stay in
/// the processor's cache (journal/decisions/gateway/costs-of-each-interface.md).
pub(crate) const STRIPE_BYTES: usize = 384 << 10;
/// With less of each chunk, the decoder's work for each stripe outweighs that.
const LEAST_STRIPE_WIDTH: usize = 2 << 10;

const SUPPORTED: &str = "the code supports every committee size and any whole number of groups";

/// Makes parity chunks, and keeps its memory from one time to the next.
pub(crate) struct Coder {
    thresholds: Thresholds,
    encoder: Option<Encoder>,
}

impl Coder {
    pub fn new(thresholds: Thresholds) -> Self {
        Self { thresholds, encoder: None }
    }

    /// Gives `take` the n − k parity chunks of `data`, which is k chunks of `size` bytes.
    pub fn parity<'a, T>(
        &mut self,
        size: usize,
        data: impl Iterator<Item = &'a [u8]>,
        take: impl FnOnce(Vec<&[u8]>) -> T,
    ) -> T {
        let Thresholds { n, k, .. } = self.thresholds;
        self.encoder.iter_mut().for_each(|it| it.reset(k, n - k, size).expect(SUPPORTED));
        let new = || Encoder::new(k, n - k, size).expect(SUPPORTED);
        let encoder = self.encoder.get_or_insert_with(new);
        data.for_each(|chunk| encoder.add_original_shard(chunk).expect(SUPPORTED));
        take(encoder.encode().expect(SUPPORTED).recovery_iter().collect())
    }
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
    if held[..k].iter().all(Option::is_some) {
        return Some(Vec::from_iter(chosen.iter().map(|(_, data)| *data)).concat());
    }
    // Each group of the chunks is coded by itself, so they can be decoded one stripe after another.
    let stripes = size.div_ceil((STRIPE_BYTES / n).max(LEAST_STRIPE_WIDTH));
    let width = size.div_ceil(stripes).next_multiple_of(GROUP_BYTES);
    let (mut bytes, mut decoder) =
        (vec![0; k * size], Decoder::new(k, n - k, width).expect(SUPPORTED));
    for start in (0..size).step_by(width) {
        let end = size.min(start + width);
        decoder.reset(k, n - k, end - start).expect(SUPPORTED);
        for (index, data) in &chosen {
            match index.checked_sub(k) {
                None => decoder.add_original_shard(*index, &data[start..end]),
                Some(parity) => decoder.add_recovery_shard(parity, &data[start..end]),
            }
            .expect(SUPPORTED);
        }
        let restored = decoder.decode().expect(SUPPORTED);
        #[cfg(feature = "validator")]
        let original = |index| restored.as_ref()?.original(index);
        #[cfg(not(feature = "validator"))]
        let original = |index| restored.restored_original(index);
        for (index, chunk) in bytes.chunks_mut(size).enumerate() {
            let stripe = held[index].map(|data| &data[start..end]).or_else(|| original(index))?;
            chunk[start..end].copy_from_slice(stripe);
        }
    }
    Some(bytes)
}
