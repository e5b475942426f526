//! What a mirror runs in place of an orderer (rule U1).
//!
//! It is given no key, and writes nothing but blocks and their codes. So it promises nothing, and can start from any
//! disk, an empty or an old one too. It counts only the acks of its own epoch, and leaves that by a handover proof.
//!
//! More than f faulty validators can fork the log. It never writes a block of another history than its own: one that is
//! not its head's child waits until the validators have acked that head again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{
    Ack, BlockNumber, Digest, Epoch, FullBlock, Generation, Height, Keychain, NodeId, Protocol,
    Slot, Thresholds, ValidatorId,
};

use super::acks::{Acked, Acks};
use super::barriers::Barriers;
use super::blocks::Blocks;
use super::epochs::Epochs;
use crate::step::{Event, Input, Ordering, Refusal, Step, Storage, Summary, VotingState, Write};
use crate::timer::Timer;
use crate::wire::{FeedAnswer, FeedRequest};

/// How often it renews its lease with every validator.
const RENEW: Duration = Duration::from_secs(3);
/// Acks on new blocks come by themselves. It asks for them only after this long without a block.
const PATIENCE: Duration = Duration::from_secs(1);
/// The blocks that stay in memory, where barriers are looked for.
const RECENT: usize = 64;

/// Learns the order from the validators' acks, without taking part in it. See [`Ordering`].
pub struct Follower {
    thresholds: Thresholds,
    epochs: Epochs,
    storage: Box<dyn Storage>,
    acks: Acks,
    blocks: Blocks,
    barriers: Barriers,
    /// Rising, and never empty. The last is the head.
    recent: VecDeque<Arc<FullBlock>>,
    /// Acked blocks after a gap, in rising order. They wait for new acks on the head.
    beyond_gap: Vec<Arc<FullBlock>>,
    /// When the validators have contradicted one of its blocks. It takes nothing from them after that.
    forked_at: Option<Duration>,
    /// The slots whose proofs wait for acks, by their blocks.
    to_prove: BTreeMap<BlockNumber, BTreeSet<Slot>>,
    /// The block that it last asked about because it was behind.
    target: BlockNumber,
    renew_at: Duration,
    /// Since when it has known of a newer block than its head, without getting one.
    behind_since: Option<Duration>,
    now: Duration,
    deadline: Duration,
    step: Step,
}

impl Follower {
    /// The follower of mirror `me`, which goes on in `epoch` from the `newest` block in `storage`.
    pub fn new(
        keys: Arc<dyn Keychain>,
        epoch: Epoch,
        me: NodeId,
        storage: Box<dyn Storage>,
        newest: Option<Arc<FullBlock>>,
    ) -> Self {
        let (verifier, first) = (epoch.verifier.clone(), epoch.first_block.clone());
        let thresholds = verifier.thresholds();
        let writes = Vec::from_iter(Write::sizes(&epoch));
        let mut follower = Self {
            thresholds,
            epochs: Epochs::new(keys, epoch),
            storage,
            acks: Acks::new(verifier),
            blocks: Blocks::new(thresholds),
            barriers: Barriers::new(me, thresholds),
            recent: [newest.unwrap_or_else(|| Arc::new(FullBlock::genesis(thresholds)))].into(),
            beyond_gap: Vec::new(),
            forked_at: None,
            to_prove: BTreeMap::new(),
            target: BlockNumber(0),
            renew_at: Duration::ZERO,
            behind_since: None,
            now: Duration::ZERO,
            deadline: Duration::ZERO,
            step: Step { writes, ..Step::default() },
        };
        follower.offer(first);
        follower
    }

    fn epoch(&self) -> u64 {
        self.epochs.present().number()
    }

    /// A release that does not speak its epoch's protocol could misjudge batches, so it only follows proofs.
    fn is_outdated(&self) -> bool {
        !Protocol::KNOWN.contains(&self.epochs.present().charter.terms().protocol)
    }

    /// The proof gives the `epoch` its first block, and retrieval fills any gap before that (rules H6 and R7).
    fn enter(&mut self, epoch: Epoch) {
        tracing::info!(epoch = epoch.number(), block = %epoch.first_block.block.number, "entering an epoch");
        self.thresholds = epoch.verifier.thresholds();
        self.step.writes.extend(Write::sizes(&epoch));
        (self.acks, self.blocks) =
            (Acks::new(epoch.verifier.clone()), Blocks::new(self.thresholds));
        self.to_prove.keys().for_each(|number| self.acks.want(*number, self.now));
        self.barriers.enter(self.thresholds);
        self.renew_at = self.now;
        self.beyond_gap.clear();
        self.offer(epoch.first_block.clone());
        self.step.entered = Some(epoch);
    }

    fn head(&self) -> Arc<FullBlock> {
        self.recent.back().expect("there is always a head").clone()
    }

    fn send(&mut self, to: impl IntoIterator<Item = ValidatorId>, request: FeedRequest) {
        self.step.to_feeds.extend(to.into_iter().map(|validator| (validator, request)));
    }

    fn receive(&mut self, from: ValidatorId, answer: FeedAnswer) {
        match answer {
            _ if self.forked_at.is_some() => {}
            FeedAnswer::Entered(epoch) => self.epochs.handle_claim(from, epoch),
            FeedAnswer::Proof(handover) => self.epochs.handle_answer(from, handover),
            _ if self.is_outdated() => {}
            FeedAnswer::Ack(number, hash, signature) => {
                let ack = Ack { signer: from, signature, epoch: self.epoch() };
                if let Some(acked) = self.acks.add(self.now, number, hash, ack) {
                    self.on_acked(number, &acked);
                } else if self.blocks.asks_early(self.now, self.head().block.number, from, number) {
                    self.send([from], FeedRequest::Abridged(number, self.head().block.end_slot()));
                }
            }
            FeedAnswer::Block(full) => {
                self.blocks.handle_block(self.now, &self.head(), from, *full)
            }
            FeedAnswer::NoBlock(number) => self.blocks.handle_refusal(self.now, from, number),
            FeedAnswer::Barrier(barrier) => self.barriers.handle_answer(from, barrier),
        }
    }

    fn on_acked(&mut self, number: BlockNumber, acked: &Acked) {
        if number > self.head().block.number {
            self.blocks.want(self.now, &self.head(), number, acked);
        } else if self.is_contradicted(number, acked.hash) {
            return;
        } else if number == self.head().block.number {
            mem::take(&mut self.beyond_gap).into_iter().for_each(|full| self.apply(full));
        }
        for slot in self.to_prove.remove(&number).into_iter().flatten() {
            self.announce_saved(slot, number, acked);
        }
    }

    fn announce_saved(&mut self, slot: Slot, number: BlockNumber, acked: &Acked) {
        let full = self.storage.block(number).ok().flatten();
        let proof = full.and_then(|full| full.prove(slot, acked.acks.clone()));
        self.step.events.extend(proof.map(Event::Saved));
    }

    fn prove(&mut self, slot: Slot, number: BlockNumber) {
        if let Some(acked) = self.acks.on(number).cloned() {
            return self.announce_saved(slot, number, &acked);
        }
        self.acks.want(number, self.now);
        self.to_prove.entry(number).or_default().insert(slot);
        self.to_prove.retain(|number, _| self.acks.is_wanted(*number));
    }

    /// Whether the log has forked, given that the validators have this `hash` for the block with that `number`.
    fn is_contradicted(&mut self, number: BlockNumber, hash: Digest) -> bool {
        let recent = self.recent.iter().rfind(|it| it.block.number == number).cloned();
        // Block 0 of an empty disk is only a stand-in, which depends on the number of seats.
        let own =
            recent.or_else(|| self.storage.block(number).ok()?).filter(|_| number > BlockNumber(0));
        if self.forked_at.is_none() && own.is_some_and(|it| it.block.hash() != hash) {
            tracing::error!(
                block = %number,
                "the log has forked: the validators contradict a block of this mirror, so it follows them no more; \
                 keep its folder, and tell their operators"
            );
            self.forked_at = Some(self.now);
        }
        self.forked_at.is_some()
    }

    /// Takes a proven block, unless the disk is ahead of it.
    fn offer(&mut self, full: Arc<FullBlock>) {
        let (head, number) = (self.head().block.number, full.block.number);
        if head == BlockNumber(0) || number <= head.next() {
            return self.apply(full);
        }
        self.acks.want_anew(head, self.now);
        self.beyond_gap.push(full);
    }

    fn apply(&mut self, full: Arc<FullBlock>) {
        let (head, number) = (self.head().block.number, full.block.number);
        let is_child = number == head.next();
        if number <= head
            || self.forked_at.is_some()
            || (is_child && self.is_contradicted(head, full.block.parent))
        {
            return;
        }
        self.step.writes.push(Write::Block(full.clone()));
        self.step.events.push(Event::Block(full.clone()));
        self.recent.push_back(full);
        if self.recent.len() > RECENT {
            self.recent.pop_front();
        }
        self.behind_since = None;
    }

    /// Validators that are far apart ack different blocks. Then it names one for all to ack.
    fn catch_up(&mut self, timer: &mut Timer) {
        let (head, cluster_block) = (self.head().block.number, self.acks.cluster_block());
        if cluster_block <= head {
            self.behind_since = None;
            return;
        }
        let since = *self.behind_since.get_or_insert(self.now);
        let has_target = self.target > head && self.acks.is_wanted(self.target);
        if timer.reached(since + PATIENCE) && !has_target && !self.blocks.is_busy() {
            self.target = cluster_block;
            self.acks.want(cluster_block, self.now);
        }
    }
}

impl Ordering for Follower {
    fn handle(&mut self, now: Duration, input: Input) {
        self.now = now;
        let mut refuse = |ticket, why| self.step.events.push(Event::Refused { ticket, why });
        match input {
            Input::FromFeed { from, answer } if self.thresholds.contains(from) => {
                self.receive(from, answer)
            }
            Input::Connected(peer) if self.thresholds.contains(peer) => {
                self.send([peer], FeedRequest::Follow)
            }
            Input::Submit { ticket, .. } => refuse(ticket, Refusal::Mirror),
            Input::Barrier { ticket, nonce } => {
                let displaced = self.barriers.add(ticket, nonce);
                displaced.into_iter().for_each(|it| refuse(it, Refusal::Overloaded))
            }
            Input::Prove { slot, block } => self.prove(slot, block),
            Input::Handover(handover) => self.epochs.take(handover),
            _ => {}
        }
    }

    fn poll(&mut self, now: Duration) -> Step {
        self.now = now;
        let timer = &mut Timer { now, next: None };
        if self.beyond_gap.is_empty() {
            while let Some(full) = self.blocks.take(now) {
                self.offer(full);
            }
        }
        if let Some(epoch) = self.epochs.advance() {
            self.enter(epoch);
        }
        if now >= self.renew_at {
            self.renew_at = now + RENEW;
            self.send(self.thresholds.validators(), FeedRequest::Follow);
        }
        self.catch_up(timer);
        let ordered = self.head().block.end_slot();
        let nonce_at = |slot| self.recent.iter().find_map(|full| Some(full.header(slot)?.nonce));
        self.step.events.extend(self.barriers.check(ordered, nonce_at));

        for (number, to) in self.acks.poll(timer) {
            self.send(to.iter(), FeedRequest::Ack(number));
        }
        self.step.to_feeds.extend(self.blocks.poll(ordered, timer));
        if let Some((challenge, to)) = self.barriers.poll(timer) {
            self.send(to.iter(), FeedRequest::Barrier(challenge));
        }
        let source = self.epochs.poll(timer);
        self.send(source, FeedRequest::WantProof(self.epoch()));
        self.deadline = timer.next.map_or(self.renew_at, |next| next.min(self.renew_at));
        Step { epoch: self.epoch(), ..mem::take(&mut self.step) }
    }

    fn deadline(&self) -> Duration {
        self.deadline
    }

    fn summary(&self) -> Summary {
        let head = self.head().block;
        Summary {
            origin: tidelog_core::Digest::ZERO,
            has_ended: false,
            left_over: Vec::new(),
            epoch: self.epoch(),
            state: VotingState::Mirroring,
            disk_was_old: 0,
            awaits_witness: false,
            is_only_a_copy: false,
            awaited_peers: Vec::new(),
            block: head.number,
            first_needed_block: BlockNumber(u64::MAX),
            time: head.time(),
            beat: head.beat(),
            clock_doubt: None,
            clock_ahead_ms: 0,
            clock_memory: Default::default(),
            restore_block: Some(BlockNumber(0)),
            ordered: head.end_slot(),
            restore_to: Slot(0),
            chunk_losses: self.storage.chunk_losses(),
            cluster_block: self.acks.cluster_block().max(head.number),
            generation: Generation(0),
            height: Height(0),
            queued_bytes: 0,
            queue_limit_bytes: 0,
            unordered_chunk_bytes: 0,
            stalled: self
                .forked_at
                .or(self.behind_since)
                .map_or(Duration::ZERO, |since| self.now - since),
            accused: Vec::new(),
            ignored: self.acks.ignored(self.now),
        }
    }
}
