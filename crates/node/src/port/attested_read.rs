//! Attestations, and the pages of a topic that rest on them (rule U5).
//!
//! Both take the leaves of a whole block, so a slot is served only once all of its block is retrieved. Neither
//! reads a batch for that, or waits for another node's download. Attestations are signed on demand, and not stored.

use std::ops::Range;

use bytes::Bytes;
use tidelog_core::merkle::Tree;
use tidelog_core::{
    Ack, Attestation, AttestedPage, Block, BlockPart, ChainLink, Slot, TopicIndex, TopicProof,
};
use tidelog_store::Store;

use super::order_proofs::Wanted;
use super::permit::Permit;
use super::rejection::Rejection;
use super::shared::Services;
use super::storage::wait_until_retrieved;
use crate::reading::LogStores;

/// The most attestations in one page.
pub const PAGE_BLOCKS: u64 = 256;
/// An unjoined page ends with the batch that takes its batches past this size, since the topic may fill them.
const UNJOINED_BYTES: usize = 16 << 20;
/// Each of its parts ends likewise at this size. A reader can join and verify a part by itself.
const PART_BYTES: usize = 1 << 20;

/// The attestations of 1 to `limit` blocks, from the one that holds `from`, and the epoch in which they are signed.
pub async fn attestations(
    services: &Services,
    from: Slot,
    limit: u64,
) -> Result<(Vec<Attestation>, u64), Rejection> {
    wait_until_retrieved(&services.log, from).await?;
    let first = services.order.block(from).await?;
    let retrieved = wait_until_retrieved(&services.log, first.end_slot().minus(1)).await?;
    let (epoch, attester) = services.epochs.attester()?;
    let work = move |stores: &LogStores| {
        let store = stores.store();
        let next = |block: &Block| Some(store.blocks().get(block.number.next()).ok()??.block);
        let blocks = std::iter::successors(Some(first), next)
            .take_while(|block| block.first_slot < retrieved && block.end_slot() <= retrieved)
            .filter(|block| block.slot_count > 0);
        let attest = |block| Some(attester.attest(&block, attested_tree(store, &block)?.root()));
        Vec::from_iter(blocks.take(limit.min(PAGE_BLOCKS) as usize).map_while(attest))
    };
    Some((services.log.on_index(from, work).await?, epoch))
        .filter(|it| !it.0.is_empty())
        .ok_or_else(|| unreadable(from))
}

/// The blocks that one read of a topic was last sent, or is about to be.
#[derive(Default)]
pub struct ProvenBlocks {
    blocks: Vec<Block>,
    /// The order acks on the last of them, until they are sent.
    unsent: Option<Vec<Ack>>,
}

impl ProvenBlocks {
    /// Unless the first `wanted` slot is among them, takes the next blocks and waits for their acks.
    pub async fn cover(
        &mut self,
        services: &Services,
        permit: &Permit,
        wanted: Wanted,
    ) -> Result<(), Rejection> {
        if self.from(wanted.from).is_empty() {
            let span = services.order.span(wanted, permit).await?;
            let (blocks, acks) = services.order.along(span, |full| full.block).await?;
            *self = Self { blocks, unsent: Some(acks) };
        }
        Ok(())
    }

    /// Waits until the block of `slot` is retrieved, and returns the end of those that are.
    pub async fn retrieved_until(
        &self,
        services: &Services,
        slot: Slot,
    ) -> Result<Slot, Rejection> {
        let mut ends = self.from(slot).iter().map(Block::end_slot);
        let first = ends.next().ok_or_else(|| unreadable(slot))?;
        let retrieved = wait_until_retrieved(&services.log, first.minus(1)).await?;
        Ok(ends.rfind(|end| *end <= retrieved).unwrap_or(first))
    }

    /// The page of `slots`, given the proof of `topic` in each.
    pub async fn page(
        &mut self,
        services: &Services,
        topic: Bytes,
        found: (Range<Slot>, Vec<TopicProof>),
    ) -> Result<AttestedPage, Rejection> {
        self.page_in_parts(services, topic, found, Vec::new()).await
    }

    /// The same, where a part also begins at each of the rising `cuts`.
    async fn page_in_parts(
        &mut self,
        services: &Services,
        topic: Bytes,
        (slots, proofs): (Range<Slot>, Vec<TopicProof>),
        cuts: Vec<Slot>,
    ) -> Result<AttestedPage, Rejection> {
        let Range { start, end } = slots;
        let touched = self.from(start).iter().filter(|it| it.first_slot < end && it.slot_count > 0);
        let touched = Vec::from_iter(touched.copied());
        let mut proofs = proofs.into_iter();
        let mut part = move |store: &Store, block: Block| {
            let link = ChainLink::of(&*store.blocks().get(block.number).ok()??);
            let (tree, mut first) = (attested_tree(store, &block)?, block.first_slot.max(start));
            let inside = first.next()..block.end_slot().min(end);
            let ends = cuts.iter().copied().filter(|it| inside.contains(it)).chain([inside.end]);
            let part = |end: Slot| {
                let own = proofs.by_ref().take((end.0 - first.0) as usize);
                BlockPart::new((&link, &tree), std::mem::replace(&mut first, end), &topic, own)
            };
            ends.map(part).collect()
        };
        let read = move |it: &LogStores| {
            touched.into_iter().map(|block| part(it.store(), block)).collect()
        };
        let parts: Option<Vec<Vec<_>>> = services.log.on_index(start, read).await?;
        let parts = parts.ok_or_else(|| unreadable(start))?.into_iter().flatten().collect();
        let unsent = self.unsent.take().map(|acks| (self.blocks.clone(), acks));
        let (blocks, acks) = unsent.unwrap_or_default();
        Ok(AttestedPage { blocks, acks, parts })
    }

    /// The page of the first of `slots` without the proofs that shards have, and where it ends (rule U8).
    pub async fn unjoined_page(
        &mut self,
        services: &Services,
        topic: Bytes,
        slots: Range<Slot>,
    ) -> Result<(tidelog_api::AttestedPage, Slot), Rejection> {
        let (start, leaves) = (slots.start, services.log.leaves(slots, UNJOINED_BYTES).await?);
        let end = leaves.last().ok_or_else(|| unreadable(start))?.0.slot.next();
        let empty = vec![TopicProof::default(); leaves.len()];
        let (mut cuts, mut bytes) = (Vec::new(), 0);
        for (leaf, length) in &leaves {
            bytes += length;
            if bytes >= PART_BYTES {
                cuts.push(leaf.slot.next());
                bytes = 0;
            }
        }
        let page = self.page_in_parts(services, topic, (start..end, empty), cuts).await?;
        let mut page = tidelog_api::AttestedPage::from(page);
        let mut lengths = leaves.iter().map(|(_, length)| *length as u64);
        for part in &mut page.parts {
            part.batch_bytes = lengths.by_ref().take(part.slots.len()).sum();
        }
        for (slot, (leaf, _)) in page.parts.iter_mut().flat_map(|it| &mut it.slots).zip(leaves) {
            if let Some(contents) = leaf.contents.filter(|it| it.topics != TopicIndex::empty_root())
            {
                let root = Bytes::copy_from_slice(&contents.topics.0);
                slot.signed.take_if(|signed| *signed == root);
                (slot.topic, slot.awaited) = (None, Some(root));
            }
        }
        Ok((page, end))
    }

    /// Those that end after `slot`.
    fn from(&self, slot: Slot) -> &[Block] {
        &self.blocks[self.blocks.partition_point(|it| it.end_slot() <= slot)..]
    }
}

fn attested_tree(store: &Store, block: &Block) -> Option<Tree> {
    let slots = (block.first_slot.0..block.end_slot().0).map(Slot);
    let leaves: Option<Vec<_>> = slots.map(|slot| store.log().leaf(slot).ok()?).collect();
    Some(Attestation::tree(&leaves?))
}

fn unreadable(slot: Slot) -> Rejection {
    Rejection::Unavailable(format!("the block of slot {slot} cannot be read here just now"))
}
