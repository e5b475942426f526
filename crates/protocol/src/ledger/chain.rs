//! The newest blocks, the decisions that wait to follow them, and what peers may ask about either
//! (rules O2 to O5).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidelog_core::{
    Ack, BatchId, BlockNumber, Counting, FullBlock, Header, OrderProof, Parked, PayerHeader, Slot,
    Tip, ValidatorId, ValidatorSet,
};

use super::acks::Acks;
use super::fast_forward::{FastForward, recent_blocks};
use super::own_slots::OwnSlots;
use super::parked_headers::ParkedHeaders;
use super::pending::Pending;
use crate::agreement::Agreement;
use crate::context::Context;
use crate::dispersal::Lanes;
use crate::env::Env;
use crate::step::{Event, Storage, Unreadable, Write};
use crate::wire::{Decision, ElectedCertificate, LedgerMessage, Record};

/// Blocks that stay in memory, since they may not have reached the disk yet.
const RECENT: usize = 32;
/// Decisions are kept up to this many blocks beyond the head.
const MOST_AHEAD: u64 = 2 * LedgerMessage::DECISIONS;

pub(crate) struct Ledger {
    storage: Box<dyn Storage>,
    /// Consecutive, and never empty. The last is the head.
    recent: VecDeque<Arc<FullBlock>>,
    pending: BTreeMap<BlockNumber, Pending>,
    parked: ParkedHeaders,
    acks: Acks,
    fast_forward: Option<FastForward>,
    pub own_slots: OwnSlots,
}

impl Ledger {
    /// Opens at the block that the records name, or at the epoch's `first` if the disk has lost one of
    /// the last W blocks. In that case it also returns the head that it has lost.
    pub fn new(
        cx: &Context,
        records: &[Record],
        first: Arc<FullBlock>,
        storage: Box<dyn Storage>,
    ) -> Result<(Self, Option<BlockNumber>), Unreadable> {
        let head = records.iter().find_map(|record| match record {
            Record::Head(number) => Some(*number),
            _ => None,
        });
        let found: Option<VecDeque<_>> = recent_blocks(cx, head.unwrap_or_default())
            .map(|it| {
                Ok(storage
                    .block(it)?
                    .filter(|it| Decision::of_consistent(it, cx.thresholds()).is_some()))
            })
            .collect::<Result<_, _>>()?;
        let lost_head = head.filter(|_| found.is_none());
        let mut ledger = Self {
            storage,
            recent: found.filter(|blocks| !blocks.is_empty()).unwrap_or_else(|| [first].into()),
            pending: BTreeMap::new(),
            parked: ParkedHeaders::default(),
            acks: Acks::new(cx),
            fast_forward: None,
            own_slots: OwnSlots::default(),
        };
        ledger.acks.on_newest(cx.me(), ledger.number());
        ledger.load_parked_headers();
        Ok((ledger, lost_head))
    }

    pub fn storage(&self) -> &dyn Storage {
        &*self.storage
    }

    pub fn head(&self) -> &Arc<FullBlock> {
        self.recent.back().expect("there is always a head")
    }

    /// The newest blocks, oldest first: the last W at least, or all of this epoch.
    pub fn recent(&self) -> Vec<&FullBlock> {
        self.recent.iter().map(|block| &**block).collect()
    }

    fn number(&self) -> BlockNumber {
        self.head().block.number
    }

    /// A block up to the head, unless it lies in a gap or cannot be read just now. So `None` is a
    /// reason to ask again later, and for nothing else.
    pub fn block(&self, number: BlockNumber) -> Option<Arc<FullBlock>> {
        let age = self.number().0.checked_sub(number.0)?;
        let recent = self.recent.iter().rev().nth(usize::try_from(age).ok()?);
        recent.cloned().or_else(|| self.storage.block(number).ok()?)
    }

    /// The only block after `searched` that can give a slot to the batch `id` of `lane`, unless the
    /// search for it meets a gap.
    pub fn block_that_settles(
        &self,
        (lane, id): (ValidatorId, BatchId),
        searched: BlockNumber,
    ) -> Option<Arc<FullBlock>> {
        let range = (searched, self.number());
        FullBlock::first_after(range, |it| self.block(it), |it| it.has_settled(lane, id))
    }

    /// The copy of a signed batch that the head lists as parked, in whichever lane.
    pub fn parked_copy(&self, payer: &PayerHeader) -> Option<Parked> {
        let rival = self.head().parking.rival_of(payer)?;
        (self.parked.get(rival)?.payer()? == *payer).then_some(*rival)
    }

    fn load_parked_headers(&mut self) {
        let mut parked = std::mem::take(&mut self.parked);
        parked.load(self.head(), |number| self.block(number));
        self.parked = parked;
    }

    /// The newest block that at least one honest validator has.
    pub fn cluster_block(&self, cx: &Context) -> BlockNumber {
        self.acks.reached_by(cx.thresholds().f + 1).max(self.number())
    }

    pub fn has_decided(&self, instance: BlockNumber) -> bool {
        instance <= self.number() || self.pending.contains_key(&instance)
    }

    /// The newest block of each validator, by its own word.
    pub fn newest_of_each(&self) -> &[BlockNumber] {
        self.acks.newest()
    }

    /// Whether q others have named their newest block, which only those do that take part.
    pub fn hears_a_quorum_of_others(&self, cx: &Context) -> bool {
        self.acks.heard.len() > cx.thresholds().q
    }

    pub fn is_behind_a_peer(&self) -> bool {
        self.acks.reached_by(1) > self.number()
    }

    /// Asks `sources` for the blocks that end with `target`, and everybody for their ack on it.
    pub fn fast_forward(
        &mut self,
        cx: &mut Context,
        target: BlockNumber,
        sources: Vec<ValidatorId>,
    ) {
        self.fast_forward = Some(FastForward::start(cx, target, sources));
    }

    /// Takes a decision that is known to be true.
    pub fn decide(&mut self, cx: &mut Context, proof: ElectedCertificate) {
        debug_assert!(!self.has_decided(proof.ballot().instance));
        self.pending.insert(proof.ballot().instance, Pending::new(proof));
        cx.env.wake_at(cx.now());
    }

    /// Collects acks, for an [`Event::Saved`] about `slot`.
    pub fn prove(&mut self, cx: &mut Context, block: &Arc<FullBlock>, slot: Slot) {
        self.acks.want(cx, self.number(), block, slot);
    }

    pub fn send_newest(&self, cx: &mut Context, to: ValidatorSet) {
        if !to.is_empty() {
            let block = &self.head().block;
            cx.send_to(to, LedgerMessage::Newest(block.number, cx.signer.sign(&block.statement())));
        }
    }

    /// Puts the questions that receipts wait for to a `peer` that may have missed them (rule A10).
    pub fn ask(&self, cx: &mut Context, peer: ValidatorId) {
        self.acks.ask(cx, peer);
        self.own_slots.ask(cx, peer);
    }

    pub fn handle(
        &mut self,
        cx: &mut Context,
        lanes: &Lanes,
        agreement: &mut Agreement,
        from: ValidatorId,
        message: LedgerMessage,
    ) {
        let head = self.head().clone();
        match message {
            LedgerMessage::Newest(number, signature) | LedgerMessage::Ack(number, signature) => {
                if matches!(message, LedgerMessage::Newest(..)) && from != cx.me() {
                    self.acks.on_newest(from, number);
                }
                self.acks.on_ack(
                    cx,
                    head.block.number,
                    number,
                    Ack { signer: from, signature, epoch: cx.verifier.epoch() },
                );
                self.fast_forward.iter_mut().for_each(|it| it.on_ack(from, number, signature));
            }
            LedgerMessage::Decided(decision, headers) => {
                self.on_decided(cx, lanes, agreement, from, *decision, &headers)
            }
            LedgerMessage::Proofs(proofs) => {
                proofs.into_iter().for_each(|proof| self.on_proof(cx, agreement, from, proof));
            }
            LedgerMessage::Cut(number, cut) => {
                self.pending.get_mut(&number).into_iter().for_each(|it| it.offer_cut(&cut));
            }
            LedgerMessage::Headers(number, headers) => {
                self.parked.offer(&head, &headers);
                if let Some(pending) = self.pending.get_mut(&number) {
                    pending.offer_headers(cx, &head, lanes, &headers);
                }
            }
            LedgerMessage::RecentBlock(block) => {
                if let Some(fast_forward) = &mut self.fast_forward {
                    fast_forward.on_block(cx, from, *block);
                }
            }
            LedgerMessage::Slot(proof) => self.own_slots.on_answer(cx, from, *proof),
            LedgerMessage::WantSlot(id, searched) => {
                let reads = head.block.number.minus(searched.0).0.checked_ilog2().unwrap_or(0) + 2;
                if cx.may_answer(from, reads as usize)
                    && let Some(proof) = self.find_slot(cx, from, id, searched)
                {
                    cx.answer(from, LedgerMessage::Slot(Box::new(proof)));
                }
            }
            request => {
                if cx.may_answer(from, 1) {
                    for answer in self.answer(cx, lanes, agreement, &request) {
                        cx.answer(from, answer);
                    }
                }
            }
        }
    }

    fn on_proof(
        &mut self,
        cx: &mut Context,
        agreement: &mut Agreement,
        from: ValidatorId,
        proof: ElectedCertificate,
    ) {
        let instance = proof.ballot().instance;
        let is_wanted = !self.has_decided(instance) && instance <= self.number().plus(MOST_AHEAD);
        if is_wanted && cx.env.listens_to(from) {
            if !proof.is_decision(&*cx.verifier) {
                return cx.env.ignore(from, "a false decision");
            }
            agreement.on_decided(cx, &proof);
            self.decide(cx, proof);
        }
    }

    fn on_decided(
        &mut self,
        cx: &mut Context,
        lanes: &Lanes,
        agreement: &mut Agreement,
        from: ValidatorId,
        decision: Decision,
        headers: &[Header],
    ) {
        let (head, instance) = (self.head().clone(), decision.proof.ballot().instance);
        self.on_proof(cx, agreement, from, decision.proof);
        self.parked.offer(&head, headers);
        if let Some(pending) = self.pending.get_mut(&instance) {
            pending.offer_cut(&decision.cut);
            pending.offer_headers(cx, &head, lanes, headers);
        }
    }

    fn answer(
        &self,
        cx: &Context,
        lanes: &Lanes,
        agreement: &Agreement,
        request: &LedgerMessage,
    ) -> Vec<LedgerMessage> {
        let decided =
            |number| self.block(number).and_then(|block| Some((Decision::of(&block)?, block)));
        match request {
            LedgerMessage::WantAck(number) => Vec::from_iter(
                self.block(*number)
                    .map(|it| LedgerMessage::Ack(*number, cx.signer.sign(&it.block.statement()))),
            ),
            LedgerMessage::WantDecisions(first) => (0..LedgerMessage::DECISIONS)
                .map_while(|ahead| decided(first.plus(ahead)))
                .map(|(decision, block)| {
                    LedgerMessage::Decided(
                        Box::new(decision),
                        block.kept_headers().copied().collect(),
                    )
                })
                .collect(),
            LedgerMessage::WantProofs(first) => {
                let found = (0..2 * cx.env.window()).map_while(|ahead| decided(first.plus(ahead)));
                vec![LedgerMessage::Proofs(found.map(|(decision, _)| decision.proof).collect())]
            }
            LedgerMessage::WantCut(number, digest) => {
                let cut = agreement
                    .cut(*number, digest)
                    .cloned()
                    .or_else(|| Some(decided(*number)?.0.cut));
                Vec::from_iter(cut.map(|cut| LedgerMessage::Cut(*number, cut)))
            }
            LedgerMessage::WantHeaders(number, tips) => {
                let headers = self.headers(lanes, *number, tips);
                Vec::from_iter(
                    (!headers.is_empty()).then_some(LedgerMessage::Headers(*number, headers)),
                )
            }
            LedgerMessage::WantRecentBlocks(target) => recent_blocks(cx, *target)
                .map_while(decided)
                .map(|(_, block)| LedgerMessage::RecentBlock(Box::new((*block).clone())))
                .collect(),
            _ => Vec::new(),
        }
    }

    /// Where a block after `searched` has ordered a batch of `lane`, with this validator's ack.
    fn find_slot(
        &self,
        cx: &Context,
        lane: ValidatorId,
        id: BatchId,
        searched: BlockNumber,
    ) -> Option<OrderProof> {
        let block = self.block_that_settles((lane, id), searched)?;
        let slot = block.slot_of(lane, id)?;
        let signature = cx.signer.sign(&block.block.statement());
        block.prove(slot, vec![Ack { signer: cx.me(), signature, epoch: cx.verifier.epoch() }])
    }

    /// The headers behind `tips`: from the block if it has that, and else from its votes.
    fn headers(&self, lanes: &Lanes, number: BlockNumber, tips: &[Tip]) -> Vec<Header> {
        if let Some(block) = self.block(number) {
            let asked: ValidatorSet = tips.iter().map(|tip| tip.lane).collect();
            return block.kept_headers().filter(|it| asked.contains(it.lane)).copied().collect();
        }
        let chain =
            |tip| std::iter::successors(lanes.header(tip), |it| lanes.header(&it.parent_tip()));
        tips.iter().flat_map(chain).collect()
    }

    /// Applies the next block if it is ready, or else those of a fast-forward, and returns what it
    /// applied. If the next block lacks its cut, or has that and lacks headers, `sources` says whom
    /// to ask now, if anybody.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        lanes: &Lanes,
        agreement: &Agreement,
        sources: impl FnOnce(&mut Env, bool) -> Option<Vec<ValidatorId>>,
    ) -> Vec<Arc<FullBlock>> {
        let (head, next) = (self.head().clone(), self.number().next());
        if self.pending.contains_key(&next) {
            self.load_parked_headers();
        }
        let assembled = self.pending.get_mut(&next).and_then(|pending| {
            let ballot = *pending.proof.ballot();
            if let Some(cut) = agreement.cut(next, &ballot.cut) {
                pending.offer_cut(cut);
            }
            let assembly =
                pending.assemble(&Counting::of(&*cx.verifier), &head, lanes, &self.parked);
            let ask = |request| {
                if let Some(sources) = sources(&mut cx.env, pending.cut.is_some()) {
                    cx.send_now(sources.into_iter().chain([ballot.proposer]), request);
                }
            };
            assembly.map_err(ask).ok()
        });
        // Without the list of payers it would take every signed batch for stale (rule X1).
        let can_count = |block: &FullBlock| {
            !cx.rules().payers.is_empty() || block.headers.iter().all(|it| it.payer().is_none())
        };
        let blocks = assembled
            .filter(can_count)
            .map(|block| vec![block])
            .or_else(|| self.fast_forward.as_mut()?.drive(cx));
        let new = blocks.into_iter().flatten().filter(|it| it.block.number >= next);
        let blocks: Vec<_> = new.map(Arc::new).collect();
        blocks.iter().for_each(|block| self.apply(cx, block));
        if !blocks.is_empty() {
            cx.promise(&Record::Head(self.number()));
        }
        blocks
    }

    /// Goes on from the `first` block of an epoch, whatever it has missed of the one before (rule H7).
    pub fn enter(&mut self, cx: &mut Context, first: &Arc<FullBlock>) {
        (self.pending, self.fast_forward, self.own_slots) = Default::default();
        self.recent = [first.clone()].into();
        self.parked.on_head(first);
        self.acks.enter(cx, self.number());
        self.acks.on_newest(cx.me(), self.number());
        self.publish_head(cx);
        cx.promise(&Record::Head(self.number()));
    }

    /// Stores the head, and announces it.
    pub fn publish_head(&self, cx: &mut Context) {
        cx.write(Write::Block(self.head().clone()));
        cx.emit(Event::Block(self.head().clone()));
    }

    fn apply(&mut self, cx: &mut Context, block: &Arc<FullBlock>) {
        let number = block.block.number;
        assert!(number > self.number(), "a block is applied once, and never taken back");
        debug_assert!(block.is_consistent());
        if number != self.number().next() {
            tracing::info!(from = %self.number(), to = %number, "fast-forwarding to a recent block");
            self.recent.clear();
        } else if self.recent.len() >= RECENT {
            self.recent.pop_front();
        }
        self.recent.push_back(block.clone());
        self.parked.on_head(block);
        self.pending.retain(|instance, _| *instance > number);
        self.fast_forward.take_if(|it| it.target <= number);
        self.acks.on_newest(cx.me(), number);
        self.publish_head(cx);
    }

    /// Writes the blocks again that the disk has lost and that it still has in memory. A start needs
    /// the last W with their decisions, which backfilling does not bring (rule R7).
    pub fn rewrite_lost_blocks(&self, cx: &mut Context) {
        let lost = self.storage.lost_blocks();
        for block in self.recent.iter().filter(|it| lost.contains(&it.block.number)) {
            cx.write(Write::Block(block.clone()));
        }
    }

    /// Completes proofs.
    pub fn drive(&mut self, cx: &mut Context) {
        self.acks.drive(cx, self.number());
    }
}
