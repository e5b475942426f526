//! The conversions of a read by topic. As elsewhere, the way in checks only shapes.

use tidelog_core::{self as core, Slot};

use crate::fields::{bytes, read_acks, write_acks};
use crate::{
    Listed, Malformed, TopicLeaf, TopicPage, TopicProof, TopicSlot, digest, digests, kind, path,
};

impl From<core::TopicPage> for TopicPage {
    fn from(page: core::TopicPage) -> Self {
        Self {
            slots: page.slots.into_iter().map(write_slot).collect(),
            path: path(&page.path),
            checkpoint_slots: page.checkpoint.slots.0,
            checkpoint_root: bytes(&page.checkpoint.root),
            acks: write_acks(&page.acks),
        }
    }
}

impl TryFrom<TopicPage> for core::TopicPage {
    type Error = Malformed;

    fn try_from(page: TopicPage) -> Result<Self, Malformed> {
        let (slots, root) = (Slot(page.checkpoint_slots), digest(&page.checkpoint_root)?);
        Ok(Self {
            slots: page.slots.into_iter().map(read_slot).collect::<Result<_, _>>()?,
            path: digests(&page.path)?,
            checkpoint: core::Checkpoint { slots, root },
            acks: read_acks(page.acks)?,
        })
    }
}

fn write_slot(slot: core::TopicSlot) -> TopicSlot {
    let (header, kind) = (bytes(&slot.header), slot.kind.number());
    let (minute, exact) = crate::time_fields(slot.time);
    let Some(core::TopicContents { count, root, topic }) = slot.contents else {
        return TopicSlot { header, kind, minute, exact, ..TopicSlot::default() };
    };
    TopicSlot { header, count, root: bytes(&root), topic: Some(topic.into()), kind, minute, exact }
}

fn read_slot(slot: TopicSlot) -> Result<core::TopicSlot, Malformed> {
    let (header, kind) = (digest(&slot.header)?, kind(slot.kind)?);
    let time = crate::slot_time(slot.minute, slot.exact)?;
    let Some(topic) = slot.topic else {
        return Ok(core::TopicSlot { header, contents: None, kind, time });
    };
    let (root, topic) = (digest(&slot.root)?, topic.try_into()?);
    let contents = core::TopicContents { count: slot.count, root, topic };
    Ok(core::TopicSlot { header, contents: Some(contents), kind, time })
}

impl From<core::TopicProof> for TopicProof {
    fn from(proof: core::TopicProof) -> Self {
        let listed = |core::Listed { index, transaction }| Listed { index, transaction };
        let leaf = |core::TopicLeaf { topic, list }| TopicLeaf { topic, list: bytes(&list) };
        Self {
            payments: proof.payments.into_iter().map(listed).collect(),
            neighbours: proof.neighbours.into_iter().map(leaf).collect(),
            size: proof.size,
            first: proof.first,
            path: path(&proof.path),
        }
    }
}

impl TryFrom<TopicProof> for core::TopicProof {
    type Error = Malformed;

    fn try_from(proof: TopicProof) -> Result<Self, Malformed> {
        let listed = |Listed { index, transaction }| core::Listed { index, transaction };
        let leaf = |TopicLeaf { topic, list }| Ok(core::TopicLeaf { topic, list: digest(&list)? });
        Ok(Self {
            payments: proof.payments.into_iter().map(listed).collect(),
            neighbours: proof.neighbours.into_iter().map(leaf).collect::<Result<_, _>>()?,
            size: proof.size,
            first: proof.first,
            path: digests(&proof.path)?,
        })
    }
}
