//! The conversions of attestations and attested pages (rule U5). As elsewhere, the way in checks only shapes.

use tidelog_core::{self as core, Slot};

use crate::fields::{bytes, key_number, read_acks, signature, write_acks};
use crate::{
    Attestation, AttestedPage, AttestedSlot, BlockPart, Malformed, account, digest, digests, path,
    present,
};

impl From<core::Attestation> for Attestation {
    fn from(core::Attestation { end, topics, signature }: core::Attestation) -> Self {
        Self { end: end.0, topics: bytes(&topics), signature: signature.0.to_vec().into() }
    }
}

impl TryFrom<Attestation> for core::Attestation {
    type Error = Malformed;

    fn try_from(it: Attestation) -> Result<Self, Malformed> {
        Ok(Self {
            end: Slot(it.end),
            topics: digest(&it.topics)?,
            signature: signature(&it.signature)?,
        })
    }
}

impl From<core::AttestedPage> for AttestedPage {
    fn from(page: core::AttestedPage) -> Self {
        let part = |part: core::BlockPart| BlockPart {
            slots: part.slots.into_iter().map(write_slot).collect(),
            order_path: path(&part.order_path),
            topics_path: path(&part.topics_path),
            batch_bytes: 0,
        };
        Self {
            blocks: page.blocks.iter().map(Into::into).collect(),
            acks: write_acks(&page.acks),
            parts: page.parts.into_iter().map(part).collect(),
        }
    }
}

impl TryFrom<AttestedPage> for core::AttestedPage {
    type Error = Malformed;

    fn try_from(page: AttestedPage) -> Result<Self, Malformed> {
        let part = |part: BlockPart| {
            Ok(core::BlockPart {
                slots: part.slots.into_iter().map(read_slot).collect::<Result<_, _>>()?,
                order_path: digests(&part.order_path)?,
                topics_path: digests(&part.topics_path)?,
            })
        };
        Ok(Self {
            blocks: page.blocks.into_iter().map(TryInto::try_into).collect::<Result<_, _>>()?,
            acks: read_acks(page.acks)?,
            parts: page.parts.into_iter().map(part).collect::<Result<_, _>>()?,
        })
    }
}

fn write_slot(slot: core::AttestedSlot) -> AttestedSlot {
    match slot {
        core::AttestedSlot::Unmarked { header, unsigned } => AttestedSlot {
            digest: bytes(&header),
            topic: unsigned.map(Into::into),
            ..AttestedSlot::default()
        },
        core::AttestedSlot::Marked { counted, account, key, signed, proof } => AttestedSlot {
            digest: bytes(&counted),
            account: Some(account.0.into()),
            key: key.0.into(),
            signed: signed.as_ref().map(bytes),
            topic: Some(proof.into()),
            awaited: None,
        },
    }
}

fn read_slot(slot: AttestedSlot) -> Result<core::AttestedSlot, Malformed> {
    let (first, proof) = (digest(&slot.digest)?, slot.topic.map(TryInto::try_into).transpose()?);
    let Some(number) = slot.account else {
        return Ok(core::AttestedSlot::Unmarked { header: first, unsigned: proof });
    };
    Ok(core::AttestedSlot::Marked {
        counted: first,
        account: account(number)?,
        key: key_number(slot.key)?,
        signed: slot.signed.as_deref().map(digest).transpose()?,
        proof: present(proof, "proof of the topic")?,
    })
}
