//! Merkle trees, hashed as in RFC 6962 (rule F2). The same shape commits to a batch's chunks, to
//! its transactions, to a block's slots and to the log.

use std::ops::Range;

use crate::{Digest, Hasher};

/// The hash of a leaf that holds `data`.
pub fn leaf(data: &[u8]) -> Digest {
    Hasher::new(&[0]).bytes(data).finish()
}

/// [`leaf`] of each item. On a validator, neighbours of one size are hashed side by side.
#[cfg(feature = "validator")]
pub(crate) fn leaves<'a>(mut items: impl Iterator<Item = &'a [u8]>) -> Vec<Digest> {
    use commonware_cryptography::{Hasher as _, Sha256};
    const LANES: usize = 16;

    let (mut hashes, mut marked) = (Vec::new(), [const { Vec::new() }; LANES]);
    loop {
        let mark = |(copy, item): (&mut Vec<u8>, &[u8])| {
            copy.clear();
            copy.reserve(1 + item.len());
            copy.push(0);
            copy.extend_from_slice(item);
        };
        let filled = marked.iter_mut().zip(&mut items).map(mark).count();
        let more = Sha256::hash_many(&marked[..filled], &commonware_parallel::Sequential);
        hashes.extend(more.into_iter().map(|hash| Digest(hash.0)));
        if filled < LANES {
            return hashes;
        }
    }
}

/// [`leaf`] of each item.
#[cfg(not(feature = "validator"))]
pub(crate) fn leaves<'a>(items: impl Iterator<Item = &'a [u8]>) -> Vec<Digest> {
    items.map(leaf).collect()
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
            levels.push(parents(level));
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

    /// One path for all the leaves in `range`: on each level, the sibling to the left of the range
    /// if it needs one, then the one to its right. For a single leaf this is its ordinary path.
    pub fn range_path(&self, range: Range<usize>) -> Vec<Digest> {
        let (mut first, mut last) = (range.start, range.end.saturating_sub(1));
        let mut path = Vec::new();
        for level in &self.levels {
            path.extend(level.get(first ^ 1).filter(|_| first % 2 == 1));
            path.extend(level.get(last ^ 1).filter(|_| last % 2 == 0));
            (first, last) = (first / 2, last / 2);
        }
        path
    }
}

/// The part of a tree that lies above consecutive leaves. It has the path of each of them.
#[derive(Clone, Debug)]
pub struct Branch {
    /// Leaves first: the index of a level's first known node, and its known nodes.
    levels: Vec<(usize, Vec<Digest>)>,
    root: Digest,
}

impl Branch {
    /// The branch over `leaves`, which start at index `first` of a tree of `size`, if `path` has
    /// the one length that [`Tree::range_path`] gives for them.
    pub fn new(
        mut first: usize,
        leaves: Vec<Digest>,
        mut size: usize,
        path: &[Digest],
    ) -> Option<Self> {
        if leaves.is_empty() || first.checked_add(leaves.len())? > size {
            return None;
        }
        let (mut level, mut levels, mut siblings) = (leaves, Vec::new(), path.iter());
        while size > 1 {
            if first % 2 == 1 {
                level.insert(0, *siblings.next()?);
                first -= 1;
            }
            if level.len() % 2 == 1 && first + level.len() < size {
                level.push(*siblings.next()?);
            }
            let above = parents(&level);
            levels.push((first, level));
            (level, first, size) = (above, first / 2, size.div_ceil(2));
        }
        siblings.next().is_none().then(|| Self { levels, root: level[0] })
    }

    /// The root of the whole tree.
    pub fn root(&self) -> Digest {
        self.root
    }

    /// The ordinary path of leaf `index` of the whole tree, which must be one of the branch's.
    pub fn path(&self, index: usize) -> Vec<Digest> {
        let sibling = |(height, (first, level)): (usize, &(usize, Vec<Digest>))| {
            level.get(((index >> height) ^ 1).checked_sub(*first)?).copied()
        };
        self.levels.iter().enumerate().filter_map(sibling).collect()
    }
}

fn parents(level: &[Digest]) -> Vec<Digest> {
    let parent = |pair: &[Digest]| pair.get(1).map_or(pair[0], |right| node(&pair[0], right));
    level.chunks(2).map(parent).collect()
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
