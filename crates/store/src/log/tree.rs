//! The RFC 6962 tree over the whole log, on disk.
//!
//! Only the roots of perfect subtrees are stored, since they never change. They lie in the order in
//! which they are completed, so the file only grows at its end. Any other node, of the tree at any
//! size, folds from at most 64 of them. A damaged node is computed again from its children.
//!
//! If the log [begins late](crate::late_start), so do the leaves. Such a tree proves nothing, and only keeps
//! their hashes for recovery.

use std::{ops::Range, sync::Arc};

use tidelog_core::{Digest, Slot, merkle};

use super::row::Rows;
use crate::{
    Result,
    format::Origin,
    index::{Index, Kind, Surroundings},
    losses::Losses,
};

pub(crate) struct Tree {
    pub nodes: Index<Digest, 32>,
    rows: Arc<Rows>,
    losses: Arc<Losses>,
    /// The slot of the first leaf, and the number of the first node.
    origin: Origin,
}

/// The right edge of the tree, which is all that appending needs.
#[derive(Clone)]
pub(crate) struct Edge {
    origin: u64,
    len: u64,
    /// The roots of the largest perfect subtrees, from left to right.
    peaks: Vec<Digest>,
    unwritten: Vec<(u64, Digest)>,
}

/// The row of the node `height` levels up whose leaves end before `end`.
fn place(end: u64, height: u32) -> u64 {
    2 * (end - 1) - u64::from((end - 1).count_ones()) + u64::from(height)
}

/// The largest perfect subtrees that make up `leaves`, from left to right, as (end, height).
fn peaks(leaves: Range<u64>) -> impl Iterator<Item = (u64, u32)> {
    let mut start = leaves.start;
    std::iter::from_fn(move || {
        let height = (leaves.end - start).checked_ilog2()?;
        start += 1 << height;
        Some((start, height))
    })
}

impl Edge {
    pub fn len(&self) -> Slot {
        Slot(self.origin + self.len)
    }

    pub fn push(&mut self, mut hash: Digest) {
        self.len += 1;
        self.unwritten.push((self.origin + place(self.len, 0), hash));
        let merged = self.peaks.len() - self.len.trailing_zeros() as usize;
        for (left, height) in self.peaks.drain(merged..).rev().zip(1..) {
            hash = merkle::node(&left, &hash);
            self.unwritten.push((self.origin + place(self.len, height), hash));
        }
        self.peaks.push(hash);
    }
}

impl Tree {
    pub(super) fn new(around: Surroundings, rows: Arc<Rows>, origin: Origin) -> Self {
        let nodes = Index::new(Kind::Tree, around, origin.clone());
        Self { nodes, rows, losses: around.losses.clone(), origin }
    }

    /// How many leaves come before that of `slot`.
    fn leaf(&self, slot: Slot) -> u64 {
        slot.minus(self.origin.get()).0
    }

    /// The edge over the slots whose nodes may have moved to the archive.
    pub fn first_edge(&self) -> Edge {
        let old = self.losses.look(|lost| lost.archived_rows.clone());
        let len = self.leaf(Slot(old.ends[Kind::Slots as usize]));
        Edge { len, peaks: if len > 0 { old.peaks } else { Vec::new() }, ..self.empty_edge() }
    }

    /// Where the nodes over the slots before `len` end, and the only ones that later slots need.
    pub fn summary(&self, len: Slot) -> Result<Option<(u64, Vec<Digest>)>> {
        let end = self.origin.get() + place(self.leaf(len) + 1, 0);
        Ok(self.edge(len)?.map(|edge| (end, edge.peaks)))
    }

    fn empty_edge(&self) -> Edge {
        Edge { origin: self.origin.get(), len: 0, peaks: Vec::new(), unwritten: Vec::new() }
    }

    /// The edge of the tree of the slots before `len`, unless it is damaged beyond repair.
    pub fn edge(&self, len: Slot) -> Result<Option<Edge>> {
        let len = self.leaf(len);
        Ok(self.peaks(0..len)?.map(|peaks| Edge { len, peaks, ..self.empty_edge() }))
    }

    /// Writes the nodes that `edge` has completed.
    pub fn write(&self, edge: &mut Edge) -> Result<()> {
        self.nodes.local.put(&std::mem::take(&mut edge.unwritten))
    }

    /// Builds the tree again from the leaves of `len` slots, and reports a stored node that differs.
    pub fn verify(&self, len: Slot) -> Result<()> {
        let mut edge = self.empty_edge();
        for slot in edge.origin..len.0 {
            let hash = match self.rows.get(slot)? {
                Some(row) => Some(row.leaf.hash()),
                None => self.leaf_hash(Slot(slot))?,
            };
            let Some(hash) = hash else { break };
            edge.push(hash);
            for (place, hash) in edge.unwritten.drain(..) {
                if self.nodes.get(place)? != Some(hash) {
                    self.nodes.local.report_damage();
                }
            }
        }
        Ok(())
    }

    /// Reads the nodes that `slot` completed, which repairs any that are damaged.
    pub fn scrub(&self, slot: Slot) -> Result<()> {
        let end = self.leaf(slot) + 1;
        for height in 0..=end.trailing_zeros() {
            let place = self.origin.get() + place(end, height);
            // A peak that the list of losses keeps needs its row again once that has higher peaks.
            if let Some(hash) = self.node(end, height)?
                && place < self.nodes.local_from()
                && self.nodes.get(place)?.is_none()
            {
                self.nodes.local.put(&[(place, hash)]).ok();
            }
        }
        Ok(())
    }

    /// Repairs the nodes over `slot`, whose row is back, in a tree of `len` leaves. The scrub may have passed
    /// them while it was lost. A node that needs another lost row is left until that is back too.
    pub fn mend_over(&self, slot: Slot, len: Slot) -> Result<()> {
        for height in 0..u64::BITS {
            let end = (self.leaf(slot) + 1).next_multiple_of(1 << height);
            if end > self.leaf(len) || self.node(end, height)?.is_none() {
                break;
            }
        }
        Ok(())
    }

    pub fn sync(&self) -> Result<()> {
        self.nodes.local.sync()
    }

    pub fn leaf_hash(&self, slot: Slot) -> Result<Option<Digest>> {
        self.node(self.leaf(slot) + 1, 0)
    }

    pub fn root(&self, size: Slot) -> Result<Option<Digest>> {
        self.fold(0..size.0)
    }

    /// The siblings from the leaf of `slot` up to the root of the tree of `size` leaves.
    pub fn path(&self, slot: Slot, size: Slot) -> Result<Option<Vec<Digest>>> {
        let (mut leaves, mut path) = (0..size.0, Vec::new());
        while leaves.end - leaves.start > 1 {
            let split = leaves.start + (1 << (leaves.end - leaves.start - 1).ilog2());
            let (left, right) = (leaves.start..split, split..leaves.end);
            let (towards, sibling) = if slot.0 < split { (left, right) } else { (right, left) };
            path.push(self.fold(sibling)?);
            leaves = towards;
        }
        path.reverse();
        Ok(path.into_iter().collect())
    }

    fn fold(&self, leaves: Range<u64>) -> Result<Option<Digest>> {
        let fold = |peaks: Vec<Digest>| {
            let root = peaks.into_iter().rev().reduce(|right, left| merkle::node(&left, &right));
            root.unwrap_or(Digest::of(&[]))
        };
        Ok(self.peaks(leaves)?.map(fold))
    }

    fn peaks(&self, leaves: Range<u64>) -> Result<Option<Vec<Digest>>> {
        peaks(leaves).map(|(end, height)| self.node(end, height)).collect()
    }

    fn node(&self, end: u64, height: u32) -> Result<Option<Digest>> {
        let place = self.origin.get() + place(end, height);
        if place < self.nodes.local_from() {
            let first = self.first_edge();
            let mut kept = peaks(0..first.len).zip(first.peaks);
            if let Some((_, hash)) = kept.find(|(peak, _)| *peak == (end, height)) {
                return Ok(Some(hash));
            }
        }
        if let Some(hash) = self.nodes.get(place)? {
            return Ok(Some(hash));
        }
        self.nodes.local.report_damage();
        let hash = match height.checked_sub(1) {
            None => self.rows.get(self.origin.get() + end - 1)?.map(|row| row.leaf.hash()),
            Some(below) => {
                let Some(left) = self.node(end - (1 << below), below)? else { return Ok(None) };
                self.node(end, below)?.map(|right| merkle::node(&left, &right))
            }
        };
        if let Some(hash) = hash {
            // If the repair cannot be written, the next reader computes it again.
            self.nodes.local.put(&[(place, hash)]).ok();
        }
        Ok(hash)
    }
}
