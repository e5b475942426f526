//! One page of a read by topic (rule E7).
//!
//! With proofs, a page accounts for every slot that it covers, and waits for a checkpoint over them unless it is attested.
//! Without, it has only the payments, and waits for nobody.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tidelog_api::Match;
use tidelog_core::{CheckpointProof, Position, Slot, TopicPage, TopicProof, TopicSlot, merkle};
use tokio::time::Instant;

use super::permit::Permit;
use super::rejection::Rejection;
use super::shared::Services;
use crate::reading::LogStores;

/// A page ends with the slot that takes it past this size, which a thin link carries in a moment, or
/// past this time, so that a reader who has to share the disk sees that it gets on.
const PAGE_BYTES: usize = 256 << 10;
const PAGE_TIME: Duration = Duration::from_millis(500);
/// What a slot's proof and a payment's place add to a page, at most and roughly.
const SLOT_BYTES: usize = 512;
const PAYMENT_BYTES: usize = 32;

/// What some consecutive slots list under a topic.
pub struct Found {
    first: Slot,
    slots: Vec<TopicSlot>,
    pub payments: u64,
    pub bytes: usize,
}

impl Found {
    /// Looks through at least one slot of `range`, and ends with the one that has the `limit`th payment.
    pub async fn gather(
        services: &Services,
        permit: &Permit,
        topic: &[u8],
        range: Range<Slot>,
        limit: u64,
    ) -> Result<Self, Rejection> {
        let mut found = Self { first: range.start, slots: Vec::new(), payments: 0, bytes: 0 };
        let (deadline, is_relayed) = (Instant::now() + PAGE_TIME, services.log.has_shards());
        loop {
            let (rest, room) = (found.end()..range.end, PAGE_BYTES - found.bytes);
            for slot in services.topics.find(topic, rest, room, permit).await? {
                found.push(slot);
                // What shards have sent would have to be sent again for the next page.
                let is_full = found.bytes >= PAGE_BYTES && !is_relayed;
                if found.end() >= range.end || found.payments >= limit || is_full {
                    return Ok(found);
                }
            }
            if Instant::now() >= deadline || found.bytes >= PAGE_BYTES {
                return Ok(found);
            }
        }
    }

    fn push(&mut self, mut slot: TopicSlot) {
        self.bytes += SLOT_BYTES;
        for listed in slot.contents.iter_mut().flat_map(|it| &mut it.topic.payments) {
            // A shared slice would keep its whole batch in memory, and nobody is charged for that.
            listed.transaction = Bytes::copy_from_slice(&listed.transaction);
            self.bytes += PAYMENT_BYTES + listed.transaction.len();
            self.payments += 1;
        }
        self.slots.push(slot);
    }

    /// The slot after them.
    pub fn end(&self) -> Slot {
        self.first.plus(self.slots.len() as u64)
    }

    pub fn matches(&self) -> Vec<Match> {
        let mut matches = Vec::new();
        for (offset, it) in (0..).zip(&self.slots) {
            for (Position { slot, index }, bytes) in it.payments(self.first.plus(offset)) {
                let (transaction, kind) = (bytes.clone(), it.kind.number());
                let (minute, exact) = tidelog_api::time_fields(it.time);
                matches.push(Match { slot: slot.0, index, transaction, kind, minute, exact });
            }
        }
        matches
    }

    /// Whether any of the slots is before the start of signing.
    pub fn has_legacy(&self) -> bool {
        self.slots.iter().any(|it| it.kind.is_legacy())
    }

    /// The slots, with the proof of the topic in each. An invalid batch has that of an empty one.
    pub fn into_proofs(self) -> (Range<Slot>, Vec<TopicProof>) {
        let proof = |slot: TopicSlot| slot.contents.map(|it| it.topic).unwrap_or_default();
        (self.first..self.end(), self.slots.into_iter().map(proof).collect())
    }

    /// Waits until f + 1 validators have retrieved these slots.
    pub async fn prove(self, services: &Services) -> Result<TopicPage, Rejection> {
        let (first, last) = (self.first, self.end().minus(1));
        let CheckpointProof { checkpoint, acks, path, .. } = services.log.prove(last).await?;
        let path_of_first =
            move |it: &LogStores| it.store().log().path(first, first.next()).ok()?;
        let before = services.log.on_index(first, path_of_first).await?;
        let lost = || Rejection::Unavailable("the log's tree cannot be read here just now".into());
        let before = before.ok_or_else(lost)?;
        let path = merkle::join_paths((first.0, &before), (last.0, &path), checkpoint.slots.0);
        Ok(TopicPage { slots: self.slots, path, checkpoint, acks })
    }
}
