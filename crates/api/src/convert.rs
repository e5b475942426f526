//! Protobuf lets any field be missing and any digest have any length. The way in therefore checks
//! the shape of what it is given. Whether it is also true is for `tidelog-core` to say.

use std::ops::Range;

use bytes::Bytes;
use tidelog_core::{self as core, BlockNumber, Generation, Height, Slot, ValidatorId};

use crate::fields::{
    Malformed, account, bytes, digest, digests, key_number, kind, path, present, read_acks,
    signature, validator, write_acks,
};
use crate::header::Part;
use crate::slot_proof::Body;
use crate::{
    Block, ChainLink, ChainProof, CheckpointProof, Checkpointed, Chunk, Chunks, Contents, Header,
    Mark, Numbers, OrderProof, PageProof, PayerPart, SlotProof,
};

impl Numbers {
    /// The numbers as a range.
    pub fn range(&self) -> Range<u64> {
        self.first..self.first.saturating_add(self.count.into())
    }
}

impl From<&core::PayerPart> for PayerPart {
    fn from(part: &core::PayerPart) -> Self {
        Self {
            account: part.account.0.into(),
            key: part.term.key.0.into(),
            counter: part.term.counter,
            previous: bytes(&part.previous),
            elapsed: part.elapsed,
            topics: bytes(&part.topics),
            signature: Bytes::copy_from_slice(&part.signature.0),
            context: part.context.map(|core::BatchContext { timestamp, height, parties }| {
                crate::BatchContext { timestamp: timestamp.millis(), height, parties }
            }),
        }
    }
}

impl TryFrom<PayerPart> for core::PayerPart {
    type Error = Malformed;

    fn try_from(part: PayerPart) -> Result<Self, Malformed> {
        let context = |crate::BatchContext { timestamp, height, parties }| {
            Ok(core::BatchContext { timestamp: crate::timestamp(timestamp)?, height, parties })
        };
        Ok(Self {
            account: account(part.account)?,
            term: core::Term { key: key_number(part.key)?, counter: part.counter },
            previous: digest(&part.previous)?,
            elapsed: part.elapsed,
            topics: digest(&part.topics)?,
            signature: signature(&part.signature)?,
            context: part.context.map(context).transpose()?,
        })
    }
}

impl From<&core::Header> for Header {
    fn from(header: &core::Header) -> Self {
        Self {
            lane: header.lane.0.into(),
            generation: header.generation.0,
            height: header.height.0,
            parent: bytes(&header.parent),
            length: header.length,
            count: header.count,
            root: bytes(&header.root),
            prints: bytes(&header.prints),
            nonce: bytes(&header.nonce),
            part: header.part.as_ref().map(|part| match part {
                core::HeaderPart::Payer(part) => Part::Payer(part.into()),
                core::HeaderPart::Charter(hash) => Part::Charter(bytes(hash)),
                core::HeaderPart::Plain(timestamp) => Part::Plain(timestamp.millis()),
                core::HeaderPart::Tick { beat, timestamp } => {
                    Part::Tick(crate::Tick { beat: beat.0, timestamp: timestamp.millis() })
                }
                core::HeaderPart::Consent(floor) => Part::Consent(floor.0),
            }),
        }
    }
}

impl TryFrom<Header> for core::Header {
    type Error = Malformed;

    fn try_from(header: Header) -> Result<Self, Malformed> {
        Ok(Self {
            lane: validator(header.lane)?,
            generation: Generation(header.generation),
            height: Height(header.height),
            parent: digest(&header.parent)?,
            length: header.length,
            count: header.count,
            root: digest(&header.root)?,
            prints: digest(&header.prints)?,
            nonce: digest(&header.nonce)?,
            part: match header.part {
                None => None,
                Some(Part::Payer(part)) => Some(core::HeaderPart::Payer(part.try_into()?)),
                Some(Part::Charter(hash)) => Some(core::HeaderPart::Charter(digest(&hash)?)),
                Some(Part::Plain(millis)) => {
                    Some(core::HeaderPart::Plain(crate::timestamp(millis)?))
                }
                Some(Part::Tick(tick)) => Some(core::HeaderPart::Tick {
                    beat: core::Beat(tick.beat),
                    timestamp: crate::timestamp(tick.timestamp)?,
                }),
                Some(Part::Consent(floor)) => Some(core::HeaderPart::Consent(BlockNumber(floor))),
            },
        })
    }
}

impl From<&core::Block> for Block {
    fn from(block: &core::Block) -> Self {
        Self {
            number: block.number.0,
            parent: bytes(&block.parent),
            first_slot: block.first_slot.0,
            slot_count: block.slot_count,
            slots_root: bytes(&block.slots_root),
            tips_root: bytes(&block.tips_root),
            cut: bytes(&block.cut),
            accounts_root: block.accounts_root.as_ref().map(bytes),
            minute: block.minute.map(Into::into),
            timing: block.timing.map(Into::into),
        }
    }
}

impl TryFrom<Block> for core::Block {
    type Error = Malformed;

    fn try_from(block: Block) -> Result<Self, Malformed> {
        Ok(Self {
            number: BlockNumber(block.number),
            parent: digest(&block.parent)?,
            first_slot: Slot(block.first_slot),
            slot_count: block.slot_count,
            slots_root: digest(&block.slots_root)?,
            tips_root: digest(&block.tips_root)?,
            cut: digest(&block.cut)?,
            accounts_root: block.accounts_root.as_deref().map(digest).transpose()?,
            minute: crate::time::minute(block.minute)?,
            timing: block.timing.map(TryInto::try_into).transpose()?,
        })
    }
}

impl From<&core::OrderProof> for OrderProof {
    fn from(proof: &core::OrderProof) -> Self {
        Self {
            block: Some((&proof.block).into()),
            acks: write_acks(&proof.acks),
            slot: proof.slot.0,
            header: Some((&proof.header).into()),
            path: path(&proof.path),
            before: proof.before.as_ref().map(bytes),
        }
    }
}

impl TryFrom<OrderProof> for core::OrderProof {
    type Error = Malformed;

    fn try_from(proof: OrderProof) -> Result<Self, Malformed> {
        Ok(Self {
            block: present(proof.block, "block")?.try_into()?,
            acks: read_acks(proof.acks)?,
            slot: Slot(proof.slot),
            header: present(proof.header, "header")?.try_into()?,
            path: digests(&proof.path)?,
            before: proof.before.as_deref().map(digest).transpose()?,
        })
    }
}

impl From<core::PageProof> for PageProof {
    fn from(proof: core::PageProof) -> Self {
        Self { path: path(&proof.path), bytes: proof.bytes, fingerprints: proof.fingerprints }
    }
}

impl TryFrom<PageProof> for core::PageProof {
    type Error = Malformed;

    fn try_from(proof: PageProof) -> Result<Self, Malformed> {
        let PageProof { bytes, path, fingerprints } = proof;
        Ok(Self { bytes, path: digests(&path)?, fingerprints })
    }
}

impl From<&core::CheckpointProof> for CheckpointProof {
    fn from(proof: &core::CheckpointProof) -> Self {
        let contents = |of: core::Contents| Contents {
            count: of.count,
            root: bytes(&of.root),
            topics: bytes(&of.topics),
        };
        let (minute, exact) = crate::time_fields(proof.leaf.time);
        Self {
            checkpoint_slots: proof.checkpoint.slots.0,
            checkpoint_root: bytes(&proof.checkpoint.root),
            acks: write_acks(&proof.acks),
            slot: proof.leaf.slot.0,
            header: bytes(&proof.leaf.header),
            contents: proof.leaf.contents.map(contents),
            kind: proof.leaf.kind.number(),
            minute,
            exact,
            path: path(&proof.path),
        }
    }
}

impl TryFrom<CheckpointProof> for core::CheckpointProof {
    type Error = Malformed;

    fn try_from(proof: CheckpointProof) -> Result<Self, Malformed> {
        let contents = |of: Contents| {
            Ok(core::Contents {
                count: of.count,
                root: digest(&of.root)?,
                topics: digest(&of.topics)?,
            })
        };
        Ok(Self {
            checkpoint: core::Checkpoint {
                slots: Slot(proof.checkpoint_slots),
                root: digest(&proof.checkpoint_root)?,
            },
            acks: read_acks(proof.acks)?,
            leaf: core::Leaf {
                slot: Slot(proof.slot),
                header: digest(&proof.header)?,
                contents: proof.contents.map(contents).transpose()?,
                kind: kind(proof.kind)?,
                time: crate::slot_time(proof.minute, proof.exact)?,
            },
            path: digests(&proof.path)?,
        })
    }
}

fn write_mark((&index, mark): (&u32, &core::Mark)) -> Mark {
    let (account, key) = (mark.account.0.into(), mark.key.0.into());
    Mark { index, before: bytes(&mark.before), account, key, topics: bytes(&mark.topics) }
}

fn read_mark(mark: Mark) -> Result<(u32, core::Mark), Malformed> {
    let (before, topics) = (digest(&mark.before)?, digest(&mark.topics)?);
    let (account, key) = (account(mark.account)?, key_number(mark.key)?);
    Ok((mark.index, core::Mark { before, account, key, topics }))
}

impl From<&core::ChainProof> for ChainProof {
    fn from(chain: &core::ChainProof) -> Self {
        let link = |link: &core::ChainLink| ChainLink {
            block: Some((&link.block).into()),
            headers: path(&link.headers),
            marks: link.marks.iter().map(write_mark).collect(),
        };
        Self { links: chain.links.iter().map(link).collect(), acks: write_acks(&chain.acks) }
    }
}

impl TryFrom<ChainProof> for core::ChainProof {
    type Error = Malformed;

    fn try_from(chain: ChainProof) -> Result<Self, Malformed> {
        let link = |link: ChainLink| {
            let block = present(link.block, "block")?.try_into()?;
            let marks = link.marks.into_iter().map(read_mark).collect::<Result<_, _>>()?;
            Ok(core::ChainLink { block, headers: digests(&link.headers)?, marks })
        };
        let links = chain.links.into_iter().map(link).collect::<Result<_, _>>()?;
        Ok(Self { links, acks: read_acks(chain.acks)? })
    }
}

pub(crate) fn write_chunks(chunks: &[(ValidatorId, core::Chunk)]) -> Vec<Chunk> {
    let write = |(holder, chunk): &(ValidatorId, core::Chunk)| Chunk {
        holder: holder.0.into(),
        data: chunk.data.clone(),
        path: path(&chunk.path),
        row_path: path(&chunk.row_path),
    };
    chunks.iter().map(write).collect()
}

pub(crate) fn read_chunks(
    chunks: Vec<Chunk>,
) -> Result<Vec<(ValidatorId, core::Chunk)>, Malformed> {
    let read = |Chunk { holder, data, path, row_path }| {
        let (path, row_path) = (digests(&path)?, digests(&row_path)?);
        Ok((validator(holder)?, core::Chunk { data, path, row_path }))
    };
    chunks.into_iter().map(read).collect()
}

impl From<&core::SlotProof> for SlotProof {
    fn from(proof: &core::SlotProof) -> Self {
        let body = match &proof.body {
            core::Body::Batch(bytes) => Body::Batch(bytes.clone()),
            core::Body::Chunks(chunks) => Body::Chunks(Chunks { chunks: write_chunks(chunks) }),
            core::Body::Checkpoint { log, batch } => {
                Body::Checkpoint(Checkpointed { log: Some(log.into()), batch: batch.clone() })
            }
        };
        Self {
            chain: proof.chain.as_ref().map(Into::into),
            header: Some((&proof.header).into()),
            body: Some(body),
        }
    }
}

impl TryFrom<SlotProof> for core::SlotProof {
    type Error = Malformed;

    fn try_from(proof: SlotProof) -> Result<Self, Malformed> {
        Ok(Self {
            chain: proof.chain.map(TryInto::try_into).transpose()?,
            header: present(proof.header, "header")?.try_into()?,
            body: match present(proof.body, "batch")? {
                Body::Batch(bytes) => core::Body::Batch(bytes),
                Body::Chunks(Chunks { chunks }) => core::Body::Chunks(read_chunks(chunks)?),
                Body::Checkpoint(Checkpointed { log, batch }) => core::Body::Checkpoint {
                    log: present(log, "checkpoint proof")?.try_into()?,
                    batch,
                },
            },
        })
    }
}

impl crate::OrderedBatch {
    /// The answer to a request for descendants.
    pub fn of_descendants(blocks: &[core::Block], acks: &[core::Ack]) -> Self {
        let descendants = blocks.iter().map(Block::from).collect();
        Self { descendants, descendant_acks: write_acks(acks), ..Self::default() }
    }

    /// Its descendants, and the acks on the last.
    pub fn into_descendants(self) -> Result<(Vec<core::Block>, Vec<core::Ack>), Malformed> {
        let blocks = self.descendants.into_iter().map(core::Block::try_from);
        Ok((blocks.collect::<Result<_, _>>()?, read_acks(self.descendant_acks)?))
    }
}
