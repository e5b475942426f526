//! The headers of the batches that the head lists as parked (rules X21 and O2).
//!
//! A block needs one only when it gives that batch its slot. The block that has parked the batch
//! keeps its header, but a fast-forward may have skipped that block. The header then comes from a
//! peer, and is recognised by its digest in the list.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidelog_core::{BlockNumber, FullBlock, Header, Parked, Tip};

/// It has no header that the head does not list.
#[derive(Default)]
pub(super) struct ParkedHeaders(BTreeMap<Tip, Header>);

impl ParkedHeaders {
    pub fn get(&self, batch: &Parked) -> Option<Header> {
        self.0.get(&batch.tip).copied()
    }

    pub fn on_head(&mut self, head: &FullBlock) {
        let kept = |it: &Parked| self.0.remove_entry(&it.tip);
        self.0 = head.parking.list().iter().filter_map(kept).collect();
        self.offer(head, &head.parked);
    }

    /// Keeps those of `headers` that `head` lists.
    pub fn offer(&mut self, head: &FullBlock, headers: &[Header]) {
        if self.0.len() < head.parking.list().len() {
            self.0.extend(
                headers.iter().filter_map(|it| Some((head.parking.entry_of(it)?.tip, *it))),
            );
        }
    }

    /// Reads what it lacks from the blocks that have parked it, as far as `block` has those.
    pub fn load(
        &mut self,
        head: &FullBlock,
        block: impl Fn(BlockNumber) -> Option<Arc<FullBlock>>,
    ) {
        let lacking = head.parking.list().iter().filter(|it| !self.0.contains_key(&it.tip));
        for full in BTreeSet::from_iter(lacking.map(|it| it.block)).into_iter().filter_map(block) {
            self.offer(head, &full.parked);
        }
    }
}
