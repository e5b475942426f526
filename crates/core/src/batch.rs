//! Batches (rule F3): a table of lengths, and then the transactions' bodies.
//!
//! The table comes first so that a receipt can locate a transaction without the bodies before it. Any
//! bytes are a batch, since the holder of a receipt sees too few of them to rule out a fault elsewhere.
//! An index whose length is impossible is *empty*, and the others are not affected.

use std::ops::Range;

use bytes::{BufMut, Bytes};

use crate::Digest;
use crate::merkle::{self, Tree};

/// The largest transaction. The smallest is one byte.
pub const MAX_TRANSACTION_BYTES: usize = 1_000_000;
/// The largest batch that any cluster allows.
pub const MAX_BATCH_BYTES: usize = 8_000_000;

/// Bytes, and the number of lengths that they start with.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    pub(crate) bytes: Bytes,
    pub(crate) count: u32,
}

impl Batch {
    /// The bytes that a batch spends on each transaction's length.
    pub const LENGTH_BYTES: usize = 3;

    /// A batch of `transactions`, or `None` if one of them is empty or too large.
    pub fn of<T: AsRef<[u8]>>(transactions: impl IntoIterator<Item = T>) -> Option<Self> {
        let transactions: Vec<T> = transactions.into_iter().collect();
        let bodies = transactions.iter().map(T::as_ref);
        let size = bodies.clone().map(|body| Self::LENGTH_BYTES + body.len()).sum();
        let mut bytes = Vec::with_capacity(size);
        for body in bodies.clone() {
            if !(1..=MAX_TRANSACTION_BYTES).contains(&body.len()) {
                return None;
            }
            bytes.put_uint(body.len() as u64, Self::LENGTH_BYTES);
        }
        bodies.for_each(|body| bytes.put_slice(body));
        Some(Self { bytes: bytes.into(), count: transactions.len() as u32 })
    }

    /// The batch that [`Batch::of`] wrote as `bytes`, if it can have. That is for a validator's own
    /// batches. Another's need not be so regular, and takes [`Batch::framed`].
    pub fn parse(bytes: Bytes) -> Option<Self> {
        let (mut lengths, mut size, mut count) = (lengths(&bytes), 0, 0);
        while size < bytes.len() {
            let length = lengths.next().filter(|it| (1..=MAX_TRANSACTION_BYTES).contains(it))?;
            size += Self::LENGTH_BYTES + length;
            count += 1;
        }
        drop(lengths);
        (size == bytes.len()).then_some(Self { bytes, count })
    }

    /// All of it, as it is coded and stored.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// How many indices it has, empty ones included.
    pub fn count(&self) -> u32 {
        self.count
    }

    /// The transaction at each index, with no bytes for an empty one.
    /// `batch.bytes().slice_ref(t)` shares one without a copy.
    pub fn transactions(&self) -> impl Iterator<Item = &[u8]> {
        let spans = spans(&self.bytes, self.count, self.bytes.len());
        spans.map(|span| span.map_or(&[][..], |span| &self.bytes[span]))
    }

    /// The Merkle tree over the transactions, which compact receipts have a path in.
    pub fn tree(&self) -> Tree {
        Tree::new(self.leaves())
    }

    pub(crate) fn leaves(&self) -> Vec<Digest> {
        merkle::leaves(self.transactions())
    }
}

/// Where each index lies in a batch of `count` indices and `size` bytes, or `None` if it is empty, for
/// as many as have their length in `table`.
pub(crate) fn spans(
    table: &[u8],
    count: u32,
    size: usize,
) -> impl Iterator<Item = Option<Range<usize>>> {
    let mut end = Batch::LENGTH_BYTES * count as usize;
    lengths(table).take(count as usize).map(move |length| {
        let start = end;
        end = start.saturating_add(length);
        ((1..=MAX_TRANSACTION_BYTES).contains(&length) && end <= size).then_some(start..end)
    })
}

fn lengths(table: &[u8]) -> impl Iterator<Item = usize> {
    let length = |&[high, middle, low]: &[u8; 3]| u32::from_be_bytes([0, high, middle, low]);
    table.as_chunks().0.iter().map(move |bytes| length(bytes) as usize)
}

/// Why bytes are not the batch that a header names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    /// No honest validator votes for such a header, so it is in no log.
    #[error("the batch's header is not well formed")]
    Header,
    /// Too few or too many bytes.
    #[error("the batch does not have its header's length")]
    Length,
    /// The bytes code to other chunks.
    #[error("the batch does not code to its header's root")]
    Root,
    /// The header's `prints` is not over a codeword of rows.
    #[error("the batch does not have its header's fingerprints")]
    Prints,
}
