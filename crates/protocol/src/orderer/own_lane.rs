//! The own lane, at the pace that the policy sets (rules D1 to D5 and X6).

use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{Advice, BatchId, BlockNumber, FullBlock, ValidatorId, Vote};

use crate::carry::{CarryNews, StreamId};
use crate::clock::WAIT_FOR_TRIAL;
use crate::context::Context;
use crate::dispersal::{Disperser, Launch, Owner, largest_carried};
use crate::handover::Epochs;
use crate::ledger::Ledger;
use crate::policy::{Policy, Turn, Votes};
use crate::step::{Event, Refusal};
use crate::wire::HandoverMessage;

/// How many skipped blocks one poll searches for own batches, and how soon the search goes on.
const SEARCH_BLOCKS: usize = 64;
const SEARCH_EVERY: Duration = Duration::from_millis(100);

impl Votes for Disperser {
    fn is_unordered(&self, id: BatchId) -> bool {
        self.contains(id)
    }

    fn count(&self, id: BatchId) -> Option<usize> {
        self.votes(id)
    }

    fn has_vote(&self, id: BatchId, voter: ValidatorId) -> bool {
        self.has_vote(id, voter)
    }
}

pub(super) struct OwnLane<'a> {
    pub cx: &'a mut Context,
    pub policy: &'a mut Policy,
    pub owner: &'a mut Owner,
    pub ledger: &'a mut Ledger,
    pub epochs: Option<&'a Epochs>,
}

impl OwnLane<'_> {
    pub fn on_vote(&mut self, voter: ValidatorId, id: BatchId, as_of: BlockNumber, vote: Vote) {
        self.policy.on_vote(&self.cx.env, voter, id);
        if self.owner.disperser.on_vote(self.cx, voter, (id, as_of), vote) {
            self.announce(id);
            self.policy.on_certified(&self.cx.env, id);
        }
    }

    pub fn on_block(&mut self, block: &Arc<FullBlock>) {
        self.owner.on_ordered_tip(self.cx, block.tip(self.cx.me()));
        if let Some(certified) = self.owner.disperser.on_fences(self.cx, &block.fences) {
            self.policy.on_fence(&self.cx.env);
            certified.into_iter().for_each(|id| self.announce(id));
        }
        self.settle(block);
        self.owner.note_passed(self.cx, block);
    }

    /// Seals and disperses what is due, and refuses what has waited too long. If `blocks_wanted`,
    /// it seals batches even if they are empty.
    pub fn drive(&mut self, blocks_wanted: bool) {
        self.drive_by(|lane| lane.launch(blocks_wanted));
    }

    /// The same while chunk stores are [clogged](super::clog). It seals one empty batch after another.
    pub fn drive_without_chunks(&mut self) {
        self.owner.leave_if_it_has_bytes(self.cx);
        self.drive_by(|Self { cx, policy, owner, ledger, .. }| {
            let head = ledger.head();
            let header = owner.resume(cx, head, true).or_else(|| owner.seal_filler(cx, head));
            header.inspect(|it| policy.on_launched(&mut cx.env, &owner.disperser, it)).is_some()
        });
    }

    fn drive_by(&mut self, launch: impl Fn(&mut Self) -> bool) {
        self.search_skipped_blocks();
        self.search_for_released();
        self.ask_for_slots();
        self.owner.limit_doubt(self.cx);
        self.owner.drop_void_carried(self.cx);
        self.owner.carried.drop_far_ahead(self.cx);
        self.owner.leave_if_far_ahead(self.cx);
        self.send_offers();
        while self.policy.has_room(&self.cx.env, &self.owner.disperser) && launch(self) {
            self.send_offers();
        }
        self.shed();
    }

    /// Seals a tick if one is due and the lane `is_open` to it, after whatever must come first. It
    /// takes no turn of the lane, so no client waits for it.
    pub fn tick(&mut self, is_open: bool) {
        let Self { cx, policy, owner, ledger, .. } = self;
        let head = ledger.head();
        let may_tick = is_open && owner.chain().all(|it| it.beat() <= Some(head.block.beat()));
        let Some(beat) = policy.tick_due(&mut cx.env, cx.clock.beat(), may_tick) else { return };
        while policy.has_room(&cx.env, &owner.disperser)
            && let Some(header) =
                owner.resume(cx, head, true).or_else(|| owner.seal_tick(cx, head, beat))
        {
            policy.on_launched(&mut cx.env, &owner.disperser, &header);
            if header.beat() == Some(beat) {
                return policy.ticker.on_sealed(&cx.env);
            }
        }
    }

    /// Starts on the lane's next batch. False if there is none, or it must wait.
    fn launch(&mut self, blocks_wanted: bool) -> bool {
        let Self { cx, policy, owner, ledger, .. } = self;
        let resumed = owner.resume(cx, ledger.head(), blocks_wanted).map(Launch::Sealed);
        if let Some(launch) = resumed.or_else(|| owner.seal_for_handover(cx, ledger.head())) {
            if let Launch::Sealed(header) = launch {
                policy.on_launched(&mut cx.env, &owner.disperser, &header);
            }
            return true;
        }
        let own = owner.has_own_to_seal(blocks_wanted).then(|| owner.pending.bytes());
        let streams = owner.due_streams(cx);
        let Some(turn) = policy.next_turn(&mut cx.env, own, streams.into_iter()) else {
            return false;
        };
        let launch = match turn {
            Turn::Own { limit } => owner.seal_own(cx, ledger.head(), limit),
            Turn::Carried(stream) => owner.seal_carried(cx, ledger.head(), stream),
        };
        if let Some(Launch::Sealed(header)) = &launch {
            policy.on_sealed(&cx.env, turn, header);
            policy.on_launched(&mut cx.env, &owner.disperser, header);
        }
        launch.is_some()
    }

    /// Tells `stream` how to send.
    pub fn advise(&mut self, stream: StreamId) {
        let (largest_bytes, largest_count) = largest_carried(self.cx.env.own_quota());
        let (bytes, count) = self.policy.advised_size(&self.cx.env);
        let advice = Advice {
            interval: self.policy.advised_interval(&self.cx.env, stream),
            bytes: bytes.min(largest_bytes as usize) as u32,
            count: count.min(largest_count) as u32,
            largest_bytes,
            gives_notice: self.epochs.is_some_and(|it| it.is_unsteady(self.cx.now())),
            speed: Some(self.policy.advised_speed(&self.cx.env, stream)),
        };
        self.cx.emit(Event::Carried(stream, CarryNews::Advice(advice)));
    }

    fn send_offers(&mut self) {
        let Self { cx, policy, owner, epochs, .. } = self;
        for id in policy.overdue_batches(&mut cx.env, &owner.disperser) {
            let silent = owner.disperser.ask_again(cx, id);
            policy.on_silent(&cx.env, &owner.disperser, id, &silent);
        }
        while let Some(offer) = policy.next_offer(&mut cx.env, &owner.disperser) {
            let mut bytes = 0;
            if let Some(it) =
                owner.disperser.charter(offer.id).and_then(|it| (*epochs)?.charter(&it))
            {
                bytes += it.charter.len() + size_of_val(&it.approvals[..]);
                cx.send(offer.to, HandoverMessage::Charter(it.clone()));
            }
            bytes += owner.disperser.offer(cx, offer.id, offer.to);
            policy.on_offered(&mut cx.env, offer, bytes);
            if policy.has_offered_to_quorum(&cx.env, offer.id) {
                owner.on_dispersed(cx, offer.id);
            }
        }
    }

    fn announce(&mut self, id: BatchId) {
        self.owner.on_certified(self.cx, id);
        self.owner.disperser.announce(self.cx, id, self.policy.can_wait_for_certificate(id));
    }

    /// Refuses the submissions that are better off at another validator (rule D5).
    fn shed(&mut self) {
        let Self { cx, policy, owner: Owner { pending, .. }, .. } = self;
        let longest_wait = policy.longest_wait(&cx.env, pending.bytes());
        // The wait for a clock's trial is no sign of overload, so ages count from its end.
        let (since, longest_wait, why) = match cx.clock.is_on_trial() {
            true => (None, longest_wait.max(WAIT_FOR_TRIAL), Refusal::ClockInDoubt),
            false => (cx.clock.tried_until, longest_wait, Refusal::Overloaded),
        };
        let stale = Some(cx.now().saturating_sub(longest_wait)).filter(|it| Some(*it) > since);
        while let Some(ticket) = pending.shed(stale.unwrap_or_default(), usize::MAX) {
            cx.emit(Event::Refused { ticket, why });
        }
        while let Some(ticket) = pending.shed(Duration::ZERO, 2 * policy.queue_bytes(&cx.env)) {
            cx.emit(Event::Refused { ticket, why: Refusal::Overloaded });
        }
        if let Some(oldest) = pending.oldest() {
            let since = oldest.max(since.unwrap_or_default());
            cx.env.wake_at(since + longest_wait + Duration::from_millis(10));
        }
    }

    fn settle(&mut self, block: &Arc<FullBlock>) {
        for slot in self.owner.settle(self.cx, block, |it| self.ledger.parked_copy(it)) {
            self.ledger.prove(self.cx, block, slot);
        }
    }

    /// Settles the batches whose slots the peers have proved, while their blocks are still missing.
    fn ask_for_slots(&mut self) {
        for proof in self.ledger.own_slots.drive(self.cx, self.owner.batches_in_doubt()) {
            self.owner.settle_batch(self.cx, proof.slot, &proof.header);
            self.cx.emit(Event::Saved(proof));
        }
    }

    /// Looks for a parked batch that a skipped block has released, once backfilling has brought that.
    fn search_for_released(&mut self) {
        let Some((tip, listed_in)) = self.owner.parked.in_doubt(self.ledger.head()) else { return };
        if let Some(block) = self.ledger.block_that_settles((tip.lane, tip.id()), listed_in) {
            self.settle(&block);
        }
        self.cx.env.wake_at(self.cx.now() + SEARCH_EVERY);
    }

    fn search_skipped_blocks(&mut self) {
        for _ in 0..SEARCH_BLOCKS {
            let Some(number) = self.owner.block_in_doubt() else { return };
            let Some(block) = self.ledger.block(number) else { break };
            self.settle(&block);
        }
        self.cx.env.wake_at(self.cx.now() + SEARCH_EVERY);
    }
}
