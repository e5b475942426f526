//! One poll: check the answers that have come, ask for what is missing, and answer peers.

use std::mem;
use std::ops::Range;
use std::time::Duration;

use tidelog_core::{Slot, ValidatorId};

use super::state::Retriever;
use crate::policy::parameters::retrieval::schedule::INSPECTION;
use crate::policy::retrieval::{Action, Needs, News};
use crate::retrieval::{Check, Event, Step, Storage, Task, Transfer};
use crate::timer::Timer;
use crate::wire::retrieval::{Answer, Form, Message, Question};

/// How many runs of damaged slots one inspection recalls. A failing disk leaves many short ones.
const DAMAGED_RUNS: usize = 128;

impl Retriever {
    pub(super) fn poll_all(&mut self, now: Duration, storage: &dyn Storage) -> Step {
        let timer = &mut Timer { now, next: None };
        while let Some((peer, question, answer)) = self.requests.take_answer() {
            if matches!(self.check_answer(now, peer, question, answer), Check::Failed) {
                self.policy.tell(now, News::Lie(peer));
            }
        }
        self.poll_log(now, storage);
        self.poll_recalls(now, storage);
        self.poll_downloads(storage, timer);
        self.poll_checkpoints(storage, timer);
        self.poll_policy(storage, timer);
        self.serving.poll(self.backlog.ordered(), timer, &mut self.step);
        self.requests.poll(&mut self.step);

        let whole = storage.first_whole()..self.buffer.retrieved();
        for (to, envelope) in &mut self.step.sends {
            debug_assert_ne!(*to, self.me, "messages to itself never leave a validator");
            envelope.whole = whole.clone();
        }
        for transfer in &mut self.step.transfers {
            if let Transfer::Upload { parts, .. } = transfer {
                parts.iter_mut().for_each(|envelope| envelope.whole = whole.clone());
            }
        }
        self.deadline = timer.next.map_or(self.inspect_at, |next| next.min(self.inspect_at));
        mem::take(&mut self.step)
    }

    /// Has an answer checked. Its question comes from the rules' record, not the policy's.
    fn check_answer(
        &mut self,
        now: Duration,
        peer: ValidatorId,
        question: Question,
        answer: Answer,
    ) -> Check {
        match question {
            Question::Batches { form: Form::Coded(_), slots, .. } => {
                let check = self.restoring.take_answer(&slots, answer);
                let done = slots.into_iter().filter(|slot| !self.restoring.is_wanted(*slot));
                done.for_each(|slot| self.policy.tell(now, News::Settled(slot)));
                check
            }
            Question::Batches { form, slots, .. } => {
                let check =
                    self.holdings.take_answer(&mut self.buffer, (peer, form), &slots, answer);
                self.tell_progress(now, &slots);
                check
            }
            Question::Blocks { last, .. } => {
                let check = self.backfill.handle_blocks(last, answer, &mut self.step);
                if matches!(check, Check::Passed) {
                    self.policy.tell(now, News::BlocksFound);
                }
                check
            }
            Question::BlockHash(number) => {
                self.backfill.handle_hash(peer, number, answer);
                Check::Unchecked
            }
            Question::Leaf { slot, .. } => match self.proofs.handle_leaf(slot, answer) {
                Ok(proof) => {
                    self.step.events.push(Event::Proved(proof));
                    Check::Passed
                }
                Err(check) => check,
            },
        }
    }

    /// Starts afresh if the whole log has been cut back. Any write can find that out, not only an append.
    /// So it does if the log has grown by slots that its archive had (rule S9).
    fn poll_log(&mut self, now: Duration, storage: &dyn Storage) {
        let durable = storage.durable();
        let has_adopted =
            storage.first_whole() > self.buffer.retrieved() && !self.buffer.is_appending();
        if durable < self.buffer.retrieved() || has_adopted {
            self.policy.tell(now, News::Unwanted(Slot(0)..Slot(u64::MAX)));
            self.buffer.restart_at(durable);
            self.backlog.forget_before(durable);
        }
    }

    /// Recalls what is damaged, and what readers want (rule R8).
    fn poll_recalls(&mut self, now: Duration, storage: &dyn Storage) {
        if now >= self.inspect_at {
            self.inspect_at = now + INSPECTION;
            self.announce_progress();
            self.backfill.look();
            for slot in self.restoring.begin_pass(&self.buffer) {
                self.policy.tell(now, News::Settled(slot));
            }
            for damaged in storage.damaged(DAMAGED_RUNS) {
                self.recall(now, damaged.start..damaged.end.min(self.buffer.retrieved()), storage);
            }
        }
        for slots in mem::take(&mut self.recalls) {
            self.recall(now, slots, storage);
        }
    }

    /// Peers that have not asked it for anything learn in this way that it has batches whole.
    fn announce_progress(&mut self) {
        if mem::replace(&mut self.announced, self.buffer.retrieved()) != self.announced {
            let peers = self.thresholds.validators().filter(|id| *id != self.me);
            peers
                .chain(self.mirrors.iter())
                .for_each(|peer| self.step.send(peer, Message::Progress));
        }
    }

    fn recall(&mut self, now: Duration, slots: Range<Slot>, storage: &dyn Storage) {
        let batches = self.buffer.recall(slots, storage);
        self.policy.tell(now, News::Wanted(&batches));
    }

    /// Shows the policy what is missing, and does what it decides.
    fn poll_policy(&mut self, storage: &dyn Storage, timer: &mut Timer) {
        let needs = Needs {
            retrieved: self.buffer.retrieved(),
            download_end: storage.download_end(),
            hash: self.backfill.poll(storage, timer),
            blocks: self.backfill.wanted(),
            leaves: self.proofs.leaves().collect(),
        };
        for action in self.policy.poll(timer.now, &needs) {
            match action {
                Action::Request(peer, request) => self.requests.open(peer, request, &mut self.step),
                Action::Cancel(peer, id) => self.requests.cancel(peer, id, &mut self.step),
                Action::LookUp(slots) => {
                    let with_header = |slot| Some((slot, *self.buffer.gathering(slot)?));
                    let wanted: Vec<_> = slots.iter().copied().filter_map(with_header).collect();
                    debug_assert_eq!(wanted.len(), slots.len(), "the policy knows what is wanted");
                    self.step.start(Task::LookUp(wanted));
                }
                Action::Rebuild(slots) => self.rebuild(&slots, storage, timer),
                Action::PostponeBlocks => self.backfill.retry_later(timer),
                Action::WakeAt(at) => timer.next = timer.next.into_iter().chain([at]).min(),
            }
        }
    }

    fn poll_downloads(&mut self, storage: &dyn Storage, timer: &mut Timer) {
        let ordered = self.backlog.ordered().min(storage.download_end());
        let batches = self.buffer.admit(ordered, self.policy.bytes_to_admit(), storage);
        self.policy.tell(timer.now, News::Wanted(&batches));
        self.buffer.poll(timer, &mut self.step);
        let owed = self.restoring.admit(&self.buffer, storage);
        self.policy.tell(timer.now, News::Owed(&owed));
        self.restoring.poll(&mut self.step);
    }

    /// Hands owed `slots` over to the download buffer, as far as that has room (rule S7).
    fn rebuild(&mut self, slots: &[Slot], storage: &dyn Storage, timer: &mut Timer) {
        for &slot in slots {
            if slot >= self.buffer.admitted() && !self.buffer.contains(slot) {
                let batches = self.buffer.recall_if_idle(slot, storage);
                if batches.is_empty() {
                    return;
                }
                self.policy.tell(timer.now, News::Wanted(&batches));
            }
            self.restoring.remove(slot);
            self.policy.tell(timer.now, News::Settled(slot));
            timer.next = Some(timer.now);
        }
    }

    fn poll_checkpoints(&mut self, storage: &dyn Storage, timer: &mut Timer) {
        let (ordered, retrieved) = (self.backlog.ordered(), self.buffer.retrieved());
        for (asker, checkpoint, signature) in self.signer.poll(retrieved, storage, timer) {
            self.step.send(asker, Message::Ack(checkpoint, signature));
        }
        self.checkpoints.poll(retrieved, timer, &mut self.step);
        self.proofs.cover(ordered, storage, &self.checkpoints);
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
}
