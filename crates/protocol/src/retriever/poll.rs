//! One poll: check the answers that have come, ask for what is missing, and answer peers.

use std::mem;
use std::ops::Range;
use std::time::Duration;

use tidelog_core::Slot;

use super::state::Retriever;
use crate::policy::parameters::retrieval::schedule::INSPECTION;
use crate::policy::retrieval::Grade;
use crate::retrieval::{Check, Event, Step, Storage};
use crate::timer::Timer;
use crate::wire::retrieval::{Message, Question, RequestId};

impl Retriever {
    pub(super) fn poll_all(&mut self, now: Duration, storage: &dyn Storage) -> Step {
        let timer = &mut Timer { now, next: None };
        self.policy.advance(now);
        while let Some(answer) = self.policy.next_answer() {
            let grade = match self.check_answer(now, answer.id()) {
                Check::Passed { missing } => Grade::True { missing },
                Check::Failed => Grade::False,
                Check::Unchecked => Grade::Unknown,
            };
            self.policy.grade(now, answer, grade);
        }
        self.poll_recalls(now, storage);
        self.poll_backfill(storage, timer);
        self.poll_downloads(storage, timer);
        self.poll_checkpoints(storage, timer);
        self.poll_serving(timer);
        self.policy.finish(timer);
        self.act();

        let whole = storage.first_whole()..self.buffer.retrieved();
        for (to, envelope) in &mut self.step.sends {
            debug_assert_ne!(*to, self.me, "messages to itself never leave a validator");
            envelope.whole = whole.clone();
            envelope.timestamp = Some(self.policy.timestamp(now, *to));
        }
        self.deadline = timer.next.map_or(self.inspect_at, |next| next.min(self.inspect_at));
        mem::take(&mut self.step)
    }

    /// Has an answer checked. Its sender and question come from the rules' record, not the policy's.
    fn check_answer(&mut self, now: Duration, id: RequestId) -> Check {
        let Some((peer, question, answer)) = self.requests.take_answer(id) else {
            return Check::Unchecked;
        };
        match question {
            Question::Batches { form, slots, .. } => {
                let check =
                    self.holdings.take_answer(&mut self.buffer, (peer, form), &slots, answer);
                self.tell_progress(now, &slots);
                check
            }
            Question::Blocks { last, .. } => {
                self.backfill.handle_blocks(last, answer, &mut self.step)
            }
            Question::BlockHash(number) => {
                self.backfill.handle_hash(peer, number, answer);
                Check::Unchecked
            }
            Question::Leaf { slot, .. } => match self.proofs.handle_leaf(slot, answer) {
                Ok(proof) => {
                    self.step.events.push(Event::Proved(proof));
                    Check::Passed { missing: 0 }
                }
                Err(check) => check,
            },
        }
    }

    /// Recalls what is damaged, and what readers want (rule R8).
    fn poll_recalls(&mut self, now: Duration, storage: &dyn Storage) {
        if now >= self.inspect_at {
            self.inspect_at = now + INSPECTION;
            self.policy.trace();
            self.backfill.look();
            if let Some(damaged) = storage.first_damaged() {
                self.recall(now, damaged, storage);
            }
        }
        for slot in mem::take(&mut self.recalls) {
            self.recall(now, slot..self.buffer.retrieved(), storage);
        }
    }

    fn recall(&mut self, now: Duration, slots: Range<Slot>, storage: &dyn Storage) {
        let batches = self.buffer.recall(slots, storage);
        self.policy.want_recalled(now, &batches);
    }

    fn poll_backfill(&mut self, storage: &dyn Storage, timer: &mut Timer) {
        if let Some(number) = self.backfill.poll(storage, timer) {
            self.policy.fetch_hash(timer.now, number);
        }
        if let Some(blocks) = self.backfill.wanted()
            && !self.policy.fetch_blocks(blocks, timer)
        {
            self.backfill.retry_later(timer);
        }
    }

    fn poll_downloads(&mut self, storage: &dyn Storage, timer: &mut Timer) {
        let ordered = self.backlog.ordered().min(storage.download_end());
        if self.buffer.has_room_before(ordered) && self.policy.may_admit(timer) {
            let batches = self.buffer.admit(ordered, storage);
            self.policy.want_new(timer.now, &batches);
        }
        self.policy.fetch_batches(self.buffer.retrieved(), timer);
        self.act();
        self.buffer.poll(timer, &mut self.step);
    }

    fn poll_checkpoints(&mut self, storage: &dyn Storage, timer: &mut Timer) {
        let (ordered, retrieved) = (self.backlog.ordered(), self.buffer.retrieved());
        for (asker, checkpoint, signature) in self.signer.poll(retrieved, storage, timer) {
            self.step.send(asker, Message::Ack(checkpoint, signature));
        }
        self.checkpoints.poll(ordered, retrieved, timer, &mut self.step);
        self.proofs.cover(ordered, storage, &self.checkpoints);
        self.policy.fetch_leaves(self.proofs.leaves(), timer);
        self.act();
        self.proofs.collect(&mut self.checkpoints, timer, &mut self.step);

        // This validator asks itself for acks like any other, but needs no network for it.
        let own: Vec<_> = self.step.sends.extract_if(.., |(to, _)| *to == self.me).collect();
        if !own.is_empty() {
            timer.next = Some(timer.now);
        }
        for (_, envelope) in own {
            self.handle_message(timer.now, self.me, envelope.message);
        }
    }

    fn poll_serving(&mut self, timer: &mut Timer) {
        while let Some((peer, length)) = self.policy.next_part(timer, |to| self.serving.ready(to)) {
            self.serving.send_part(peer, length, &mut self.step);
            if self.serving.is_idle(peer) {
                self.policy.handle_served(peer);
            }
        }
        self.serving.poll(self.backlog.ordered(), timer, &mut self.step);
    }
}
