//! The least that a validator keeps of a batch, so that any k of them can rebuild it (rule S1).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidelog_core::{Chunk, Header, ValidatorId};

use crate::Settings;

/// One validator's part of keeping a batch. That is one of three things:
///
/// - its own chunk with both paths, whatever the batch is;
/// - its own chunk with the path to the root, if it has judged the batch clean;
/// - any k chunks with both paths. No bytes code to the chunks of an unclean batch, so a validator that
///   lacks its own chunk of one keeps these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// The batch's header.
    pub header: Header,
    /// The chunks, each with its number.
    pub chunks: Vec<(ValidatorId, Chunk)>,
}

impl Share {
    /// The share that is the own `chunk` of validator `me`.
    pub fn own(header: Header, me: ValidatorId, chunk: Chunk) -> Self {
        Self { header, chunks: vec![(me, chunk)] }
    }

    /// Whether it is one of the three. That a batch was judged clean cannot be checked again.
    pub(crate) fn is_sound(&self, &Settings { thresholds, me, .. }: &Settings) -> bool {
        let holders = BTreeSet::from_iter(self.chunks.iter().map(|(holder, _)| *holder));
        let is_own = self.chunks.len() == 1 && holders.contains(&me);
        let verifies = |(holder, chunk): &(ValidatorId, Chunk)| {
            chunk.clone().verify(thresholds, &self.header, *holder).is_some_and(|verified| {
                is_own && chunk.row_path.is_empty()
                    || verified.verify_row(thresholds, &self.header).is_some()
            })
        };
        (is_own || holders.len() >= thresholds.k) && self.chunks.iter().all(verifies)
    }
}
