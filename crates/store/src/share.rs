//! A validator's **share** of a batch: what it keeps so that the batch lasts (rule H10).
//!
//! That is its own chunk with both paths, unless its whole log has the batch and found it clean. Nobody can
//! make such a chunk again if the batch is unclean, or if the owner has committed to false fingerprints. A
//! validator that has lost one then keeps a **full share**: k chunks, from which anybody reaches the verdict.
//!
//! Shares of either size are among the spilled chunks, where they are catalogued and scrubbed.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidelog_core::{BlockNumber, Chunk, Header, Thresholds, ValidatorId, rebuild};

use crate::chunks::Stored;

/// The frame of a restored share. It begins like that of an evicted chunk, which has no more.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ShareFrame {
    own: Stored,
    /// The chunks of a full share, or none.
    chunks: Vec<(ValidatorId, Chunk)>,
}

impl ShareFrame {
    /// The share of validator `me` that consists of these `chunks`.
    pub fn new(me: ValidatorId, header: Header, chunks: Vec<(ValidatorId, Chunk)>) -> Self {
        match &chunks[..] {
            [(holder, chunk)] if *holder == me => {
                let own = Stored { header, unordered_at: BlockNumber(0), chunk: chunk.clone() };
                Self { own, chunks: Vec::new() }
            }
            _ => Self { own: Stored::without_chunk(header), chunks },
        }
    }

    pub fn header(&self) -> Header {
        self.own.header
    }

    /// Its k chunks, if it is a full share, and of the `ordered` batch where that is known.
    pub fn into_full_share(self, ordered: Option<&Header>) -> Option<Vec<(ValidatorId, Chunk)>> {
        let fits = ordered.is_none_or(|header| *header == self.own.header);
        (fits && !self.own.is_chunk_of(&self.own.header)).then_some(self.chunks)
    }

    /// Whether it has only true chunks, and enough for a verdict. Only a clean batch needs no second paths.
    pub fn is_full_share(&self, thresholds: Thresholds) -> bool {
        let header = &self.own.header;
        let verify = |(holder, chunk): (_, Chunk)| chunk.verify(thresholds, header, holder);
        let chunks: Option<Vec<_>> = self.chunks.iter().cloned().map(verify).collect();
        chunks.is_some_and(|chunks| {
            BTreeSet::from_iter(chunks.iter().map(|it| it.holder())).len() >= thresholds.k
                && (chunks.iter().all(|it| it.clone().verify_row(thresholds, header).is_some())
                    || matches!(rebuild(thresholds, header, &chunks), Some(Ok(_))))
        })
    }
}
