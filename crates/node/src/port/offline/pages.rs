//! One read of an offline mirror, page by page.
//!
//! It has whole slots, or else the lines of a statement. Either rests on a **chain** of blocks whose
//! acks are all of one epoch, and comes from batches that were judged against their headers here.

use std::collections::{BTreeSet, VecDeque};
use std::iter::successors;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use tidelog_api::{Page, ReadRequest, SlotContent};
use tidelog_core::{
    Account, Attestation, AttestedPage, BlockPart, ChainLink, ChainProof, KeyNumber, MirrorList,
    NodeId, Slot, SlotProof, StatementLine, TopicIndex, TopicProof,
};
use tidelog_store::ProvenBlock;

use super::history::History;
use crate::port::read_stream::PAGE_BYTES;
use crate::port::rejection::Rejection;

/// A chain ends with the block that takes it to this many blocks or slots.
const CHAIN_BLOCKS: usize = 256;
const CHAIN_SLOTS: u64 = 8192;
/// A page of a statement ends with the block that takes its batches past this size, so that its
/// reader sees that it gets on.
const SEARCHED_BYTES: usize = 64 << 20;
/// How many blocks after a statement's last are searched for the list of mirrors. Each put has one.
const SEARCHED_BLOCKS: usize = 16_384;

pub(super) struct Pages {
    history: Arc<History>,
    /// Only for a statement.
    topic: Option<Bytes>,
    next: Slot,
    end: Slot,
    /// Whether the reader named that end, so that the read must not end sooner.
    is_end_named: bool,
    is_first: bool,
    /// What is left of the chain, and whether its blocks and acks have yet to be sent.
    chain: VecDeque<ProvenBlock>,
    is_chain_new: bool,
    has_sent_mirrors: bool,
    faulty: BTreeSet<(Account, KeyNumber)>,
    unsent: VecDeque<StatementLine>,
}

impl Pages {
    pub fn open(history: Arc<History>, request: ReadRequest) -> Result<Self, Rejection> {
        let ReadRequest { from, until, topic, .. } = request;
        let refusal = match () {
            () if request.current || request.follow => "cannot tell how far the log goes now",
            () if !request.proofs || request.attestations => "serves only verified reads",
            () if topic.is_some() && until == 0 => "serves a topic only to readers with --offline",
            () => "",
        };
        if !refusal.is_empty() {
            return Err(Rejection::Invalid(format!("this mirror is offline, and {refusal}")));
        }
        Ok(Self {
            end: if until == 0 { history.furthest } else { Slot(until) },
            history,
            topic,
            next: Slot(from),
            is_end_named: until > 0,
            is_first: true,
            chain: VecDeque::new(),
            is_chain_new: false,
            has_sent_mirrors: false,
            faulty: BTreeSet::new(),
            unsent: VecDeque::new(),
        })
    }

    /// The next page. Only the first may be empty. It waits for the archive.
    pub fn next(&mut self) -> Result<Option<Page>, Rejection> {
        let (is_first, from) = (std::mem::take(&mut self.is_first), self.next);
        let mut page = Page::default();
        let filled = match self.topic.clone() {
            Some(topic) => Ok(self.fill_with_line(&topic, &mut page)?),
            None => self.fill_with_slots(&mut page),
        };
        let is_empty = self.next == from && page.statement_line.is_empty();
        match filled {
            // What was read before the failure is sent first.
            Err(_) if !is_empty => {}
            Err(Rejection::NotFound(_))
                if !self.is_end_named && self.history.is_empty_from(from) => {}
            Err(Rejection::NotFound(why)) if from > self.history.slots.start => {
                let remedy = "a period that ends earlier can be read with --until";
                return Err(Rejection::NotFound(format!("{why}; {remedy}")));
            }
            outcome => outcome?,
        }
        let (retrieved, epoch) = (self.history.slots.end.0, self.history.cluster.epoch());
        Ok((is_first || !is_empty).then_some(Page { next: self.next.0, retrieved, epoch, ..page }))
    }

    /// Has the chain begin with the block of the next slot.
    fn cover_next(&mut self) -> Result<(), Rejection> {
        while self.chain.front().is_some_and(|it| it.full.block.end_slot() <= self.next) {
            self.chain.pop_front();
        }
        if !self.chain.is_empty() {
            return Ok(());
        }
        let mut last = self.block_of(self.next)?;
        let end = self.end.min(self.next.plus(CHAIN_SLOTS));
        // An empty block has no proof here, and so ends a chain.
        while last.full.block.end_slot() < end
            && self.chain.len() + 1 < CHAIN_BLOCKS
            && let Ok(next) = self.block_of(last.full.block.end_slot())
            && next.full.block.parent == last.full.block.hash()
            && next.epoch() == last.epoch()
        {
            self.chain.push_back(std::mem::replace(&mut last, next));
        }
        self.chain.push_back(last);
        self.is_chain_new = true;
        Ok(())
    }

    fn fill_with_slots(&mut self, page: &mut Page) -> Result<(), Rejection> {
        let mut bytes = 0;
        while self.next < self.end && bytes < PAGE_BYTES {
            self.cover_next()?;
            let (full, slot) = (self.chain[0].full.clone(), self.next);
            let header = *full.header(slot).expect("a consistent block has each slot's header");
            let (body, _) = self.history.judge(slot, &header)?;
            let chain = std::mem::take(&mut self.is_chain_new).then(|| ChainProof {
                links: self.chain.iter().map(|it| ChainLink::of(&it.full)).collect(),
                acks: self.chain[self.chain.len() - 1].acks.clone(),
            });
            let proof = Some((&SlotProof { chain, header, body }).into());
            let content = SlotContent { slot: slot.0, proof, ..SlotContent::default() };
            bytes += content.encoded_len();
            page.slots.push(content);
            self.next = slot.next();
        }
        Ok(())
    }

    fn fill_with_line(&mut self, topic: &[u8], page: &mut Page) -> Result<(), Rejection> {
        if self.unsent.is_empty() && self.next < self.end {
            self.make_lines(topic)?;
        }
        if let Some(line) = self.unsent.pop_front() {
            page.statement_line = serde_json::to_vec(&line).expect("a line is plain data").into();
        }
        Ok(())
    }

    /// Makes the next lines, up to the end of some block of the chain.
    fn make_lines(&mut self, topic: &[u8]) -> Result<(), Rejection> {
        self.cover_next()?;
        if self.chain[0].epoch() == 0 && !std::mem::replace(&mut self.has_sent_mirrors, true) {
            self.unsent.extend(self.mirror_list().map(StatementLine::Mirrors));
        }
        let (mut line, mut searched) = (Line::from(self.next), 0);
        if std::mem::take(&mut self.is_chain_new) {
            line.page.blocks = self.chain.iter().map(|it| it.full.block).collect();
            line.page.acks.clone_from(&self.chain[self.chain.len() - 1].acks);
        }
        let mut lines = Vec::new();
        while searched < SEARCHED_BYTES
            && lines.is_empty()
            && let Some(proven) = self.chain.pop_front()
        {
            let (link, block) = (ChainLink::of(&proven.full), proven.full.block);
            let proofs = self.topic_proofs(&proven, topic)?;
            let tree = Attestation::tree_of(
                proofs.iter().map(|it| it.root(topic).expect("it was just made")),
            );
            searched += proven.full.headers.iter().map(|it| it.length as usize).sum::<usize>();
            let wanted = proofs.into_iter().skip((self.next.0 - block.first_slot.0) as usize);
            let mut wanted = wanted.take((self.end.0 - self.next.0) as usize).peekable();
            while wanted.peek().is_some() {
                let mut has_room = |proof: &TopicProof| {
                    let weight =
                        proof.payments.iter().map(|it| it.transaction.len() + 32).sum::<usize>();
                    let fits = line.bytes < PAGE_BYTES;
                    line.bytes += weight + 512;
                    fits
                };
                let own = Vec::from_iter(std::iter::from_fn(|| wanted.next_if(&mut has_room)));
                let first = self.next;
                self.next = first.plus(own.len() as u64);
                line.page.parts.extend(BlockPart::new((&link, &tree), first, topic, own));
                line.attestations.push(proven.attestations.clone());
                if line.bytes >= PAGE_BYTES {
                    lines.push(std::mem::replace(&mut line, Line::from(self.next)));
                }
            }
        }
        lines.extend((!line.page.parts.is_empty()).then_some(line));
        self.unsent.extend(lines.into_iter().map(|Line { first, page, attestations, .. }| {
            StatementLine::Attested { first, page, attestations }
        }));
        Ok(())
    }

    /// The proof of `topic` in each slot of a block. A payer's key that has signed a false topics
    /// root there gets the line which convicts it (rule X15).
    fn topic_proofs(
        &mut self,
        ProvenBlock { full, acks, .. }: &ProvenBlock,
        topic: &[u8],
    ) -> Result<Vec<TopicProof>, Rejection> {
        let mut proofs = Vec::new();
        for (slot, header) in full.slots() {
            let (body, batch) = self.history.judge(slot, header)?;
            let kind = full.kind(slot).expect("it is one of the block's slots");
            let index = batch.map(|it| TopicIndex::of(&it, kind, full.block.slot_time()));
            let root = index.as_ref().map_or_else(TopicIndex::empty_root, TopicIndex::root);
            let false_mark = full.mark(slot).filter(|it| it.topics != root);
            if false_mark.is_some_and(|it| self.faulty.insert((it.account, it.key))) {
                let chain =
                    Some(ChainProof { links: vec![ChainLink::of(full)], acks: acks.clone() });
                let proof = Box::new(SlotProof { chain, header: *header, body });
                self.unsent.push_back(StatementLine::Faulty { slot, proof });
            }
            let mut proof = index.map(|it| it.prove(topic)).unwrap_or_default();
            // A shared slice would keep its whole batch in memory.
            proof
                .payments
                .iter_mut()
                .for_each(|it| it.transaction = it.transaction.to_vec().into());
            proofs.push(proof);
        }
        Ok(proofs)
    }

    /// The first list of the mirrors of epoch 0 that is from the time of the last slot or later.
    /// The founders sign none after their epoch, and an earlier one proves nothing (rule X20).
    fn mirror_list(&self) -> Option<MirrorList> {
        let history = &self.history;
        let handover = history.cluster.handovers().first().map(|it| it.proof.block.end_slot());
        let of_epoch_0 = |slot: Slot| {
            handover.is_none_or(|end| slot < end).then(|| history.founders_block_of(slot).ok())?
        };
        let last = of_epoch_0(self.end.minus(1));
        let later = successors(last, |it| of_epoch_0(it.full.block.end_slot()));
        later.take(SEARCHED_BLOCKS).find_map(|it| it.mirrors)
    }

    fn block_of(&self, slot: Slot) -> Result<ProvenBlock, Rejection> {
        match self.topic {
            Some(_) => self.history.attested_block_of(slot),
            None => self.history.block_of(slot),
        }
    }
}

/// An attested line in the making.
struct Line {
    first: Slot,
    page: AttestedPage,
    attestations: Vec<Vec<(NodeId, Attestation)>>,
    bytes: usize,
}

impl From<Slot> for Line {
    fn from(first: Slot) -> Self {
        Self { first, page: AttestedPage::default(), attestations: Vec::new(), bytes: 0 }
    }
}
