//! The chunks of one batch, until they are enough for a verdict (rule R2).
//!
//! A batch is gathered in up to two passes. The first takes chunks with a path to the root, which is
//! all that a clean batch needs. The second begins once those have shown the batch to be unclean, and
//! takes only chunks with both paths.

use std::collections::BTreeMap;
use std::mem;

use tidelog_core::{FingerprintedChunk, Header, Thresholds, ValidatorId, VerifiedChunk};

use super::judge::Material;

pub(super) enum Chunks {
    FirstPass(BTreeMap<ValidatorId, VerifiedChunk>),
    SecondPass(BTreeMap<ValidatorId, FingerprintedChunk>),
}

impl Chunks {
    pub fn first_pass() -> Self {
        Self::FirstPass(BTreeMap::new())
    }

    pub fn second_pass() -> Self {
        Self::SecondPass(BTreeMap::new())
    }

    pub fn is_unclean(&self) -> bool {
        matches!(self, Self::SecondPass(_))
    }

    /// Keeps `chunk`, and says whether it has the paths that this pass needs.
    pub fn add(&mut self, thresholds: Thresholds, header: &Header, chunk: VerifiedChunk) -> bool {
        let holder = chunk.holder();
        match self {
            Self::FirstPass(chunks) => _ = chunks.insert(holder, chunk),
            Self::SecondPass(chunks) => match chunk.verify_row(thresholds, header) {
                Some(chunk) => _ = chunks.insert(holder, chunk),
                None => return false,
            },
        }
        true
    }

    /// All the chunks, once there are k.
    pub fn take_if_enough(&mut self, thresholds: Thresholds) -> Option<Material> {
        match self {
            Self::FirstPass(chunks) => take_if_k(thresholds, chunks).map(Material::Chunks),
            Self::SecondPass(chunks) => take_if_k(thresholds, chunks).map(Material::Unclean),
        }
    }
}

fn take_if_k<T>(thresholds: Thresholds, chunks: &mut BTreeMap<ValidatorId, T>) -> Option<Vec<T>> {
    (chunks.len() >= thresholds.k).then(|| mem::take(chunks).into_values().collect())
}
