//! From what was fetched for a lost share to that share (rule H10).
//!
//! A rebuilt batch gives one if it was judged by its bytes or its chunks, and not on the word of peers.

use tidelog_core::{Chunk, Encoding, Slot, Thresholds, ValidatorId};

use super::judge::Entry;

/// What has been fetched for an owed share.
#[derive(Clone, Debug)]
pub struct Fetched(pub(super) Slot, pub(super) Source);

#[derive(Clone, Debug)]
pub(super) enum Source {
    /// This validator's chunk, with both paths.
    Helper(Chunk),
    Rebuilt(Box<Entry>),
}

impl Fetched {
    /// Whose share it is to be.
    pub fn slot(&self) -> Slot {
        self.0
    }

    /// The share of the seat that keeps chunk `me`: its own chunk with both paths, or else k chunks that give the verdict.
    /// It may have to code the batch.
    pub fn into_share(
        self,
        me: ValidatorId,
        thresholds: Thresholds,
    ) -> Option<Vec<(ValidatorId, Chunk)>> {
        let Entry { header, batch, recoding, evidence, .. } = match self.1 {
            Source::Helper(chunk) => return Some(vec![(me, chunk)]),
            Source::Rebuilt(entry) => *entry,
        };
        if let Some(evidence) = evidence {
            let own = evidence.chunks.iter().find(|(holder, _)| *holder == me).cloned();
            return Some(own.map_or(evidence.chunks, |own| vec![own]));
        }
        let encoding = Encoding::of(thresholds, batch.filter(|_| recoding.is_none())?.bytes());
        // A liar's batch can be clean, though its `prints` are not those of its chunks.
        Some(if encoding.commitment().prints == header.prints {
            vec![(me, encoding.chunk(me))]
        } else {
            let holders = thresholds.validators().take(thresholds.k);
            holders.map(|holder| (holder, encoding.chunk_without_row_path(holder))).collect()
        })
    }
}
