//! Merkle trees, hashed as in RFC 6962 (rule F2). The same shape commits to a batch's chunks, to
//! its transactions, to a block's slots and to the log.

use std::ops::Range;

use crate::{Digest, Hasher};

/// The hash of a leaf that holds `data`.
pub fn leaf(data: &[u8]) -> Digest {
    Hasher::new(&[0]).bytes(data).finish()
}

/// [`leaf`] of each item.
pub(crate) fn leaves<'a>(items: impl Iterator<Item = &'a [u8]>) -> Vec<Digest> {
    hash_all(0, items)
}

/// The hash of each item with the byte `mark` before it. Items of one length are hashed 16 at a time.
#[cfg(feature = "validator")]
fn hash_all<'a>(mark: u8, items: impl Iterator<Item = &'a [u8]>) -> Vec<Digest> {
    use commonware_cryptography::{Hasher as _, Sha256};
    const LANES: usize = 16;

    let mut items = Vec::from_iter(items.enumerate());
    items.sort_by_key(|(_, item)| item.len());
    let (mut hashes, mut marked) = (vec![Digest::ZERO; items.len()], Vec::new());
    let alike = items.chunk_by(|one, other| one.1.len() == other.1.len());
    for group in alike.flat_map(|it| it.chunks(LANES)) {
        // Idle lanes cost as much as busy ones, so a few items are not worth copying.
        if group.len() < LANES / 2 {
            group.iter().for_each(|(at, it)| hashes[*at] = Hasher::new(&[mark]).bytes(it).finish());
            continue;
        }
        marked.clear();
        for (_, item) in group {
            marked.push(mark);
            marked.extend_from_slice(item);
        }
        let messages = Vec::from_iter(marked.chunks(marked.len() / group.len()));
        let made = Sha256::hash_many(&messages, &commonware_parallel::Sequential);
        group.iter().zip(made).for_each(|((at, _), hash)| hashes[*at] = Digest(hash.0));
    }
    hashes
}

/// The hash of each item with the byte `mark` before it.
#[cfg(not(feature = "validator"))]
fn hash_all<'a>(mark: u8, items: impl Iterator<Item = &'a [u8]>) -> Vec<Digest> {
    items.map(|it| Hasher::new(&[mark]).bytes(it).finish()).collect()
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

/// The part of a tree that lies above some of its leaves. It has the path of each of them.
#[derive(Clone, Debug)]
pub struct Branch {
    /// Leaves first, and without the root: a level's known nodes, by rising index.
    levels: Vec<Vec<(usize, Digest)>>,
    size: usize,
    root: Digest,
}

impl Branch {
    /// The branch over `leaves`, which start at index `first` of a tree of `size`, if `path` has
    /// the one length that [`Tree::range_path`] gives for them.
    pub fn new(first: usize, leaves: Vec<Digest>, size: usize, path: &[Digest]) -> Option<Self> {
        let (indices, mut path) = (first..first.checked_add(leaves.len())?, path.iter());
        Self::over(indices.zip(leaves), size, &mut path).filter(|_| path.next().is_none())
    }

    /// The branch over `leaves`, each with its index in a tree of `size`, which must rise. It takes
    /// their [joint path](Self::joint_path) from the start of `path`.
    pub fn over<'a>(
        leaves: impl IntoIterator<Item = (usize, Digest)>,
        size: usize,
        path: &mut impl Iterator<Item = &'a Digest>,
    ) -> Option<Self> {
        let (mut known, mut levels, mut width) = (Vec::from_iter(leaves), Vec::new(), size);
        if known.last()?.0 >= size || !known.is_sorted_by(|one, next| one.0 < next.0) {
            return None;
        }
        while width > 1 {
            let (mut level, mut above) = (Vec::with_capacity(known.len() + 2), Vec::new());
            for pair in known.chunk_by(|one, next| one.0 / 2 == next.0 / 2) {
                let (start, (index, _)) = (level.len(), pair[0]);
                level.extend_from_slice(pair);
                if pair.len() == 1 && index ^ 1 < width {
                    level.insert(start + (index ^ 1) % 2, (index ^ 1, *path.next()?));
                }
                let (left, right) = (level[start].1, level.get(start + 1));
                above.push((index / 2, right.map_or(left, |(_, right)| node(&left, right))));
            }
            levels.push(level);
            (known, width) = (above, width.div_ceil(2));
        }
        Some(Self { levels, size, root: known[0].1 })
    }

    /// The root of the whole tree.
    pub fn root(&self) -> Digest {
        self.root
    }

    /// The root of the tree that ends with `leaf`, which must be the branch's at `index`.
    pub fn root_up_to(&self, index: usize, leaf: Digest) -> Digest {
        let left_siblings = (0..).zip(&self.levels).filter_map(|(height, level)| {
            let above: usize = index >> height;
            level.iter().find(|(at, _)| above % 2 == 1 && at + 1 == above)
        });
        left_siblings.fold(leaf, |right, (_, left)| node(left, &right))
    }

    /// The ordinary path of leaf `index` of the whole tree, which must be one of the branch's.
    pub fn path(&self, index: usize) -> Vec<Digest> {
        self.joint_path([index]).unwrap_or_default()
    }

    /// One path for the leaves at `indices`, which rise: level by level from the leaves up, and from left
    /// to right, each sibling that cannot be computed from them. `None` if the branch lacks one.
    pub fn joint_path(&self, indices: impl IntoIterator<Item = usize>) -> Option<Vec<Digest>> {
        let (mut known, mut path, mut width) = (Vec::from_iter(indices), Vec::new(), self.size);
        for level in &self.levels {
            for pair in known.chunk_by(|one, next| one / 2 == next / 2) {
                if pair.len() == 1 && pair[0] ^ 1 < width {
                    let found = level.binary_search_by_key(&(pair[0] ^ 1), |(index, _)| *index);
                    path.push(level[found.ok()?].1);
                }
            }
            known.iter_mut().for_each(|index| *index /= 2);
            known.dedup();
            width = width.div_ceil(2);
        }
        Some(path)
    }
}

impl From<&Tree> for Branch {
    fn from(tree: &Tree) -> Self {
        let below_root = tree.levels.iter().filter(|level| level.len() > 1);
        let levels = below_root.map(|level| level.iter().copied().enumerate().collect()).collect();
        Self { levels, size: tree.levels[0].len(), root: tree.root() }
    }
}

fn parents(level: &[Digest]) -> Vec<Digest> {
    let (pairs, odd) = level.as_chunks();
    let pairs = Vec::from_iter(pairs.iter().map(|[left, right]| [left.0, right.0]));
    let mut parents = hash_all(1, pairs.iter().map(|pair| pair.as_flattened()));
    parents.reserve_exact(odd.len());
    parents.extend(odd);
    parents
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

/// The [joint path](Tree::range_path) of the leaves `first` to `last` in a tree of `size`, put together
/// from two ordinary paths: that of `first` in the tree that ends with it, and that of `last` in this one.
pub fn join_paths(
    (first, before): (u64, &[Digest]),
    (last, last_path): (u64, &[Digest]),
    size: u64,
) -> Vec<Digest> {
    let (mut before, mut siblings, mut path) = (before.iter(), last_path.iter(), Vec::new());
    let (mut first, mut last, mut end) = (first, last, size.saturating_sub(1));
    while end > 0 {
        if first % 2 == 1 {
            path.extend(before.next());
        }
        if last % 2 == 1 {
            siblings.next();
        } else if last < end {
            path.extend(siblings.next());
        }
        (first, last, end) = (first / 2, last / 2, end / 2);
    }
    path
}
