//! Merkle trees, hashed as in RFC 6962 (rule F2). The same shape commits to a batch's chunks, to
//! its transactions, to a block's slots and to the log.

use crate::{Digest, Hasher};

/// The hash of a leaf that holds `data`.
pub fn leaf(data: &[u8]) -> Digest {
    Hasher::new(&[0]).bytes(data).finish()
}

/// The hash of an inner node.
pub fn node(left: &Digest, right: &Digest) -> Digest {
    Hasher::new(&[1]).digest(left).digest(right).finish()
}

/// A tree with all its levels in memory, so that each path costs no hashing.
#[derive(Clone, Debug)]
pub struct Tree {
    /// Leaves first. A last node without a sibling is carried up unchanged.
    levels: Vec<Vec<Digest>>,
}

impl Tree {
    /// The tree over these leaf hashes.
    pub fn new(leaves: Vec<Digest>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let parent =
                |pair: &[Digest]| pair.get(1).map_or(pair[0], |right| node(&pair[0], right));
            levels.push(level.chunks(2).map(parent).collect());
        }
        Self { levels }
    }

    /// Its root. With no leaves, that is the hash of no bytes.
    pub fn root(&self) -> Digest {
        let top = self.levels.last().and_then(|level| level.first());
        top.copied().unwrap_or_else(|| Digest::of(&[]))
    }

    /// The siblings on the way from leaf `index` to the root.
    pub fn path(&self, index: usize) -> Vec<Digest> {
        let sibling =
            |(height, level): (usize, &Vec<Digest>)| level.get((index >> height) ^ 1).copied();
        self.levels.iter().enumerate().filter_map(sibling).collect()
    }
}

/// The root of a tree of `size` leaves that has `leaf` at `index`, if `path` has the one length
/// that fits them.
pub fn root_from_path(leaf: Digest, index: u64, size: u64, path: &[Digest]) -> Option<Digest> {
    if index >= size {
        return None;
    }
    let (mut hash, mut index, mut last) = (leaf, index, size - 1);
    let mut siblings = path.iter();
    while last > 0 {
        if index % 2 == 1 {
            hash = node(siblings.next()?, &hash);
        } else if index < last {
            hash = node(&hash, siblings.next()?);
        }
        index /= 2;
        last /= 2;
    }
    siblings.next().is_none().then_some(hash)
}
