//! A *piece* is a part of a leaver's accepted batch, which a member seals as a batch of its own (rule H14).

use serde::{Deserialize, Serialize};
use tidelog_core::{
    Batch, Commitment, Digest, Encoding, Hasher, Header, Lease, NodeId, Quota, Thresholds,
};

/// A piece is no larger, unless it is one transaction. So it holds up the member's lane only for a moment.
const MOST_BYTES: usize = 250_000;
const MOST_TRANSACTIONS: usize = 1000;
/// What a piece counts for at least. One with the most transactions is never shorter.
const LEAST_CHARGE: usize = MOST_TRANSACTIONS * (Batch::LENGTH_BYTES + 1);

/// How much one member takes from one leaver, ever. An honest leaver holds at most its lane's allowance, and
/// half as much in doubt. The rest covers short pieces.
pub(super) fn limit(quota: Quota) -> u64 {
    2 * quota.unordered_bytes
}

/// What `piece` takes of that limit, unless it is no piece.
pub(super) fn charge(piece: &Batch) -> Option<u64> {
    let (count, bytes) = (piece.count() as usize, piece.bytes().len());
    fits(count, bytes).then_some(bytes.max(LEAST_CHARGE) as u64)
}

fn fits(count: usize, bytes: usize) -> bool {
    count == 1 || ((2..=MOST_TRANSACTIONS).contains(&count) && bytes <= MOST_BYTES)
}

/// The same batch always gives the same pieces, so a member recognises them after the leaver's restart.
pub(super) fn split(batch: &Batch) -> Vec<Batch> {
    let (mut pieces, mut bytes) = (Vec::<Vec<_>>::new(), 0);
    for transaction in batch.transactions() {
        let size = Batch::LENGTH_BYTES + transaction.len();
        bytes += size;
        match pieces.last_mut().filter(|it| fits(it.len() + 1, bytes)) {
            Some(piece) => piece.push(transaction),
            None => {
                pieces.push(vec![transaction]);
                bytes = size;
            }
        }
    }
    pieces.into_iter().filter_map(Batch::of).collect()
}

/// Names `leaver` in the [`Contents`] of its pieces. Members tell it of no other batch, or it could read by guessing.
pub(super) fn nonce(leaver: NodeId) -> Digest {
    Hasher::new(b"tidelog/leaver/").number(leaver.0).finish()
}

/// All that decides what readers find in a slot, and whose piece that is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Contents {
    chunks: usize,
    length: u32,
    count: u32,
    root: Digest,
    prints: Digest,
    /// A piece has its leaver's [`nonce`] here, whatever its lease.
    pub nonce: Digest,
}

impl Contents {
    pub fn of_slot(header: &Header, code: Thresholds) -> Self {
        let Header { length, count, root, prints, nonce, .. } = *header;
        let nonce = Lease::of(&nonce).map_or(nonce, |it| self::nonce(it.leaver));
        Self { chunks: code.n, length, count, root, prints, nonce }
    }

    pub fn of_piece(piece: &Batch, leaver: NodeId, code: Thresholds) -> Self {
        let Commitment { root, prints } = Encoding::of(code, piece.bytes()).commitment();
        let (length, count) = (piece.bytes().len() as u32, piece.count());
        Self { chunks: code.n, length, count, root, prints, nonce: nonce(leaver) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn batch_of(sizes: impl IntoIterator<Item = usize>) -> Batch {
        Batch::of((0..=255).cycle().zip(sizes).map(|(byte, size)| vec![byte; size])).unwrap()
    }

    fn charge_of(batch: &Batch) -> u64 {
        let pieces = split(batch);
        assert!(pieces.iter().flat_map(Batch::transactions).eq(batch.transactions()));
        pieces.iter().map(|it| charge(it).unwrap()).sum()
    }

    #[test]
    fn one_member_takes_the_most_that_an_honest_leaver_can_hold_under_the_least_allowance() {
        let quota = Quota {
            unordered_bytes: Quota::LEAST_UNORDERED_BYTES,
            batches_per_s: 10_000,
            ..Quota::for_size(4)
        };
        let short = 3 * quota.unordered_batches() as u64 / 2 * charge_of(&batch_of([1]));
        for sizes in [vec![1_000_000; 6], vec![1; 1_500_000], [1, MOST_BYTES].repeat(24)] {
            assert!(short + charge_of(&batch_of(sizes)) <= limit(quota));
        }
    }

    #[test]
    fn an_empty_or_an_oversized_batch_is_no_piece() {
        for sizes in [vec![], vec![1; MOST_TRANSACTIONS + 1], vec![1, MOST_BYTES]] {
            assert_eq!(charge(&batch_of(sizes)), None);
        }
    }
}
