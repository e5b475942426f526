//! A page of a read by topic that needs no checkpoint (rule U5).
//!
//! Order acks prove the blocks, and so each slot's mark. From each slot's [`TopicProof`] the reader computes a
//! topics root, and from those the root that signers attest to. Verifying a page thus leaves one [`Claim`] for each
//! block. Whether a claim is believed is for [`Payee`](crate::Payee) to say.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::mark::{marked_leaf, slot_leaf};
use crate::merkle::{self, Branch, Tree};
use crate::{
    Account, Ack, Attestation, Attester, Block, ChainLink, Digest, KeyNumber, Listed, NodeId,
    ProofError, Slot, SlotKind, TopicProof, Verifier, verify_acks,
};

/// All that some consecutive slots list under one topic.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AttestedPage {
    /// The blocks of these slots and perhaps of later ones, each the parent of the next. There are none if
    /// those of an earlier page of the stream cover the slots.
    pub blocks: Vec<Block>,
    /// f + 1 order acks on the last of them.
    pub acks: Vec<Ack>,
    /// The slots, block by block.
    pub parts: Vec<BlockPart>,
}

/// One or more consecutive slots of one block. If they are all of it, both paths are empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BlockPart {
    /// The slots.
    pub slots: Vec<AttestedSlot>,
    /// Their joint path to the block's `slots_root`.
    pub order_path: Vec<Digest>,
    /// Their joint path to the root that is attested.
    pub topics_path: Vec<Digest>,
}

/// A slot's leaf under `slots_root`, with what the slot lists under the topic.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub enum AttestedSlot {
    /// A slot with no mark.
    Unmarked {
        /// The digest of its header.
        header: Digest,
        /// Only before the start of signing: its unsigned payments.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        unsigned: Option<TopicProof>,
    },
    /// A signed batch that counts.
    Marked {
        /// [`Mark::counted`](crate::Mark::counted), which a payee need not open.
        counted: Digest,
        /// Who pays.
        account: Account,
        /// The key that signed.
        key: KeyNumber,
        /// The topics root that the payer signed, unless `proof` leads to that.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        signed: Option<Digest>,
        /// Its payments.
        proof: TopicProof,
    },
}

impl BlockPart {
    /// The slots of `link` from `first` on, of which each has one of `proofs` for `topic`. `attested` is the
    /// block's [`Attestation::tree`]. This is `None` if the block lacks one of the slots, or a proof is malformed.
    pub fn new(
        (link, attested): (&ChainLink, &Tree),
        first: Slot,
        topic: &[u8],
        proofs: impl IntoIterator<Item = TopicProof>,
    ) -> Option<Self> {
        let start = u32::try_from(first.0.checked_sub(link.block.first_slot.0)?).ok()?;
        let slot = |(at, proof): (u32, TopicProof)| {
            let header = *link.headers.get(at as usize)?;
            let Some(mark) = link.marks.get(&at) else {
                let unsigned = (proof.size > 0).then_some(proof);
                return Some(AttestedSlot::Unmarked { header, unsigned });
            };
            let signed = (proof.root(topic).ok()? != mark.topics).then_some(mark.topics);
            let (counted, account, key) = (mark.counted(&header), mark.account, mark.key);
            Some(AttestedSlot::Marked { counted, account, key, signed, proof })
        };
        let slots: Vec<_> = (start..).zip(proofs).map(slot).collect::<Option<_>>()?;
        let range = start as usize..start as usize + slots.len();
        let order_path = link.tree().range_path(range.clone());
        Some(Self { slots, order_path, topics_path: attested.range_path(range) })
    }

    /// Checks that these are the slots of `block` from `first` on.
    fn verify(self, block: &Block, first: Slot, topic: &[u8]) -> Result<Claim, ProofError> {
        let (mut ordered, mut attested) = (Vec::new(), Vec::new());
        let (mut slots, mut disputes) = (Vec::new(), Vec::new());
        for (slot, sent) in (0..).map(|offset| first.plus(offset)).zip(self.slots) {
            let (kind, claimed, proof) = match sent {
                AttestedSlot::Unmarked { header, unsigned } => {
                    ordered.push(slot_leaf(&header, None));
                    let kind = match (block.accounts_root, &unsigned) {
                        (None, _) => SlotKind::Legacy,
                        (Some(_), None) => SlotKind::Plain,
                        (Some(_), Some(_)) => return Err(ProofError::Uncounted),
                    };
                    let proof = unsigned.unwrap_or_default();
                    (kind, proof.root(topic)?, proof)
                }
                AttestedSlot::Marked { counted, account, key, signed, proof } => {
                    let claimed = proof.root(topic)?;
                    let signed = signed.unwrap_or(claimed);
                    ordered.push(marked_leaf(&counted, account, key, &signed));
                    if signed != claimed {
                        disputes.push(Dispute { slot, account, key, signed, claimed });
                    }
                    (SlotKind::Counted(account), claimed, proof)
                }
            };
            // No batch has such a list, and a reader's positions must rise whoever vouches for them.
            if !proof.payments.is_sorted_by(|one, next| one.index < next.index) {
                return Err(ProofError::Elsewhere);
            }
            attested.push(merkle::leaf(&claimed.0));
            slots.push(ClaimedSlot { slot, kind, payments: proof.payments });
        }
        let (start, size) = ((first.0 - block.first_slot.0) as usize, block.slot_count as usize);
        let root = |leaves, path| Some(Branch::new(start, leaves, size, path)?.root());
        if root(ordered, &self.order_path) != Some(block.slots_root) {
            return Err(ProofError::Path("marks"));
        }
        let root = root(attested, &self.topics_path).ok_or(ProofError::Path("topics"))?;
        let end = first.plus(slots.len() as u64);
        Ok(Claim { block: *block, slots, end, root, disputes, attested: BTreeMap::new() })
    }
}

/// Verifies the pages of one stream, and so remembers the blocks that were proven last.
#[derive(Clone, Debug, Default)]
pub struct AttestedStream {
    blocks: Vec<Block>,
}

impl AttestedStream {
    /// What `page` claims of the slots from `first` on. Their order and their marks are then proven, and their
    /// payments are not yet.
    pub fn verify(
        &mut self,
        verifier: &dyn Verifier,
        mut first: Slot,
        topic: &[u8],
        page: AttestedPage,
    ) -> Result<Vec<Claim>, ProofError> {
        if !page.blocks.is_empty() {
            verify_acks(verifier, &Block::last_of_chain(&page.blocks)?.statement(), &page.acks)?;
            self.blocks = page.blocks;
        }
        let claim = |part: BlockPart| {
            let block = self.blocks.get(self.blocks.partition_point(|it| it.end_slot() <= first));
            let block = block.filter(|it| it.contains(first)).ok_or(ProofError::Elsewhere)?;
            let end = first.plus(part.slots.len() as u64);
            part.verify(block, std::mem::replace(&mut first, end), topic)
        };
        page.parts.into_iter().map(claim).collect()
    }
}

/// What a page says that some slots of one block list, and who has attested to what for that block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claim {
    pub(crate) block: Block,
    slots: Vec<ClaimedSlot>,
    end: Slot,
    /// The root that signers attest to, if the page is true.
    pub(crate) root: Digest,
    pub(crate) disputes: Vec<Dispute>,
    pub(crate) attested: BTreeMap<NodeId, Digest>,
}

/// One slot of a claim.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClaimedSlot {
    /// The slot.
    pub slot: Slot,
    /// Who pays in it, by its mark. A stale slot cannot be told from others that have no mark.
    pub kind: SlotKind,
    /// What it lists under the topic, by rising index.
    pub payments: Vec<Listed>,
}

/// A slot for which a page has another topics root than its payer signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Dispute {
    pub slot: Slot,
    pub account: Account,
    pub key: KeyNumber,
    pub signed: Digest,
    pub claimed: Digest,
}

impl Claim {
    /// The block, which is proven.
    pub fn block(&self) -> &Block {
        &self.block
    }

    /// The slot after those that it covers.
    pub fn end(&self) -> Slot {
        self.end
    }

    /// The root that signers attest to, if the page is true.
    pub fn root(&self) -> Digest {
        self.root
    }

    /// Notes what `signer` attests to. It returns false if the signature does not hold for this block. Only a signer's
    /// first attestation counts, so that it is verified once.
    pub fn hear(&mut self, verifier: &dyn Verifier, signer: &Attester, word: &Attestation) -> bool {
        if !self.attested.contains_key(&signer.id) && word.is_by(signer, verifier, &self.block) {
            self.attested.insert(signer.id, word.topics);
        }
        self.attested.contains_key(&signer.id)
    }

    /// Whether it has an attestation of `signer`.
    pub fn has_heard(&self, signer: NodeId) -> bool {
        self.attested.contains_key(&signer)
    }

    /// Gives the signers that it has heard their `present` numbers, and forgets those that have none.
    pub fn renumber(&mut self, present: impl Fn(NodeId) -> Option<NodeId>) {
        let renumber = |(signer, root): (&NodeId, &Digest)| Some((present(*signer)?, *root));
        self.attested = self.attested.iter().filter_map(renumber).collect();
    }

    /// Takes out the slots, which are true once the claim is [accepted](crate::Ruling::Accept).
    pub fn take_slots(&mut self) -> Vec<ClaimedSlot> {
        std::mem::take(&mut self.slots)
    }
}
