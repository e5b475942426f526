//! A table with a row for each peer.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use tidelog_core::NodeId;

/// Every id has a row, which is blank until it is written. So a call about a peer that has just been
/// removed is harmless.
#[derive(Default)]
pub(super) struct PerPeer<T> {
    rows: BTreeMap<NodeId, T>,
    blank: T,
}

impl<T> PerPeer<T> {
    pub fn remove(&mut self, peer: NodeId) {
        self.rows.remove(&peer);
    }

    /// The rows that have been written, in the order of ids.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (NodeId, &T)> {
        self.rows.iter().map(|(id, row)| (*id, row))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (NodeId, &mut T)> {
        self.rows.iter_mut().map(|(id, row)| (*id, row))
    }
}

impl<T> Index<NodeId> for PerPeer<T> {
    type Output = T;

    fn index(&self, peer: NodeId) -> &T {
        self.rows.get(&peer).unwrap_or(&self.blank)
    }
}

impl<T: Default> IndexMut<NodeId> for PerPeer<T> {
    fn index_mut(&mut self, peer: NodeId) -> &mut T {
        self.rows.entry(peer).or_default()
    }
}
