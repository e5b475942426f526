//! A validator's **share** of a batch: what it keeps so that the batch lasts (rule H10).
//!
//! That is its own chunk with both paths, unless its whole log has the batch and found it clean. Nobody can
//! make such a chunk again if the batch is unclean, or if the owner has committed to false fingerprints. A
//! validator that has lost one then keeps a **full share**: k chunks, from which anybody reaches the verdict.
//!
//! Shares of either size are among the spilled chunks, where they are catalogued and scrubbed.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidelog_core::{BlockNumber, Chunk, Header, Slot, Thresholds, ValidatorId, rebuild};

use crate::{Result, Store, archive::packs::Section, chunks::Stored};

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

impl Store {
    /// The k chunks of its full share of the batch at `slot`, or none.
    pub fn full_share(&self, slot: Slot) -> Result<Vec<(ValidatorId, Chunk)>> {
        // Before the block is back, the peer that asks is left to tell whether they are of its batch.
        let block = self.blocks().containing(slot).ok().flatten();
        let ordered = block.as_ref().and_then(|full| full.header(slot));
        let found = self.packs.find_map(Section::Spilled, slot, |it: ShareFrame| {
            let fits = ordered.is_none_or(|header| *header == it.own.header);
            (fits && !it.own.is_chunk_of(&it.own.header)).then_some(it.chunks)
        })?;
        Ok(found.unwrap_or_default())
    }

    /// Whether the chunk store or the spilled chunks hold its share of the batch that has `header` and
    /// `slot`. If so, the loss of that share will show.
    pub(crate) fn holds_share(&self, slot: Slot, header: &Header) -> Result<bool> {
        // An eviction moves a chunk in the order in which it is looked for.
        Ok(header.length == 0
            || self.chunks.get(&header.digest())?.is_some()
            || self.packs.rely_on_spilled(slot, |it: &Stored| it.header == *header)?)
    }
}
