//! One poll: check the answers that have come, ask for what is missing, and answer peers.

use std::mem;
use std::time::Duration;

use tidelog_core::{Peer, Slot};

use super::state::{Duties, Retriever};
use crate::policy::parameters::retrieval::schedule::{INSPECTION, MANY_SHARES, MORE_SHARES};
use crate::policy::retrieval::Dealer;
use crate::retrieval::{Check, Event, STRETCHES, Step, Storage, Transfer};
use crate::timer::Timer;
use crate::wire::retrieval::{Answer, Envelope, Message, Question, RequestId};

impl Retriever {
    pub(super) fn poll_all(&mut self, now: Duration, storage: &dyn Storage) -> Step {
        let timer = &mut Timer { now, next: None };
        self.follow_cut_back(now, storage.durable());
        self.follow_adoption(now, storage.first_whole().min(storage.durable()));
        self.policy.advance(now);
        self.act();
        while let Some((peer, id)) = self.policy.next_answer() {
            if matches!(self.check_answer(now, peer, id), Check::Failed) {
                self.policy.handle_lie(now, peer);
            }
        }
        self.poll_recalls(now, storage);
        if self.more_shares_at.is_some_and(|at| timer.reached(at)) {
            self.inspect_duties(now, storage);
            self.more_shares_at.inspect(|at| _ = timer.reached(*at));
        }
        self.poll_shares(now, storage);
        self.poll_backfill(storage, timer);
        self.poll_downloads(storage, timer);
        self.poll_checkpoints(storage, timer);
        self.duties.iter_mut().for_each(|it| it.notices.poll(timer, &mut self.step));
        self.poll_reports(storage, timer);
        self.serving.poll(self.backlog.ordered(), timer, &mut self.step);
        self.policy.set_timer(timer);
        self.requests.poll(&mut self.step);

        // A mirror's archive has its batches whole too.
        let first = if self.me.is_mirror() { storage.first_slot() } else { storage.first_whole() };
        let end = if self.dealer.is_some() { first } else { self.buffer.retrieved() };
        let address = |it: &mut Envelope| it.whole = first..end;
        for (to, envelope) in &mut self.step.sends {
            debug_assert_ne!(*to, self.me, "messages to itself never leave a validator");
            address(envelope);
        }
        for transfer in &mut self.step.transfers {
            if let Transfer::Upload { parts, .. } = transfer {
                parts.iter_mut().for_each(address);
            }
        }
        self.deadline = timer.next.map_or(self.inspect_at, |next| next.min(self.inspect_at));
        mem::take(&mut self.step)
    }

    /// Any write can find the end of the whole log damaged: a repair or a thinning as well as an append.
    fn follow_cut_back(&mut self, now: Duration, durable: Slot) {
        if durable < self.buffer.retrieved() {
            self.policy.cancel_all(now);
            self.buffer.start_afresh(durable);
            self.dealer.iter_mut().for_each(Dealer::forget_slots);
        }
    }

    /// The whole log also grows by the slots that its archive has kept (rule S10), or that it skips (rule U3).
    fn follow_adoption(&mut self, now: Duration, first_whole: Slot) {
        // What is being appended can be thinned before the outcome is here, and must still be announced.
        if first_whole > self.buffer.retrieved() && !self.buffer.is_appending() {
            self.policy.cancel_all(now);
            self.buffer.start_afresh(first_whole);
            self.dealer.iter_mut().for_each(Dealer::forget_slots);
            self.backlog.forget_before(first_whole);
        }
    }

    /// Has an answer checked. Its question comes from the rules' record, not the policy's.
    fn check_answer(&mut self, now: Duration, peer: Peer, id: RequestId) -> Check {
        let Some((question, answer)) = self.requests.take_answer(peer, id) else {
            return Check::Unchecked;
        };
        match question {
            Question::Batches { form, slots, .. } => {
                let check =
                    self.holdings.take_answer(&mut self.buffer, (peer, form), &slots, answer);
                self.tell_progress(now, &slots);
                check
            }
            Question::Shares { slots, .. } => {
                let Some(Duties { restoring, .. }) = &mut self.duties else {
                    return Check::Unchecked;
                };
                let wanted = restoring.wanted().len();
                let check = restoring.take_answer(&slots, answer);
                if restoring.wanted().len() < wanted {
                    self.policy.handle_shares(peer);
                }
                check
            }
            Question::Unordered { names, .. } => match peer {
                Peer::Validator(seat) => self.take_unordered(now, seat, &names, answer),
                Peer::Mirror(_) => Check::Unchecked,
            },
            Question::Blocks { first, last } => {
                let is_full = answer.has_all_blocks_that_fit(first);
                let Some(place) = self.backfill.place_of(last) else { return Check::Unchecked };
                let check = self.backfill.0[place].handle_blocks(last, answer, &mut self.step);
                if let (Check::Passed, Peer::Validator(seat)) = (&check, peer) {
                    self.policy.handle_blocks(now, place, seat, is_full);
                    self.backfill.look();
                }
                check
            }
            Question::BlockHash(number) => {
                if let (Peer::Validator(seat), Answer::BlockHash(_)) = (peer, &answer) {
                    let searches = self.backfill.0.iter_mut();
                    searches.for_each(|it| it.handle_hash(seat, number, answer.clone()));
                }
                Check::Unchecked
            }
            Question::Leaf { slot, slots } => match self.proofs.handle_leaf(slot, slots, answer) {
                Ok(proof) => {
                    self.step.events.push(Event::Proved(proof));
                    Check::Passed
                }
                Err(check) => check,
            },
        }
    }

    /// Recalls what is damaged, and what readers want (rule R8).
    fn poll_recalls(&mut self, now: Duration, storage: &dyn Storage) {
        if now >= self.inspect_at {
            self.inspect_at = now + INSPECTION;
            self.announce_progress();
            self.renew_notices(now);
            let retrieved = storage.first_slot()..self.buffer.retrieved();
            self.step
                .events
                .extend(self.dealer.as_ref().map(|it| Event::Unheld(it.unheld(retrieved))));
            self.prefetched.expire(now);
            self.backfill.look();
            (self.is_repair_due, self.repair_from) = (true, Slot(0));
            self.inspect_duties(now, storage);
        }
        // Searches for evidence and shares use the repair's budget, so it has the first call on any room.
        let has_rivals = !self.evidence_recalls.is_empty()
            || self.duties.as_ref().is_some_and(|it| !it.restoring.wanted().is_empty());
        if mem::take(&mut self.is_repair_due) || has_rivals {
            self.recall_damaged(now, storage);
        }
        for slots in mem::take(&mut self.recalls) {
            if let Some(entry) = self.buffer.judged_entry(slots.start) {
                self.step.events.push(Event::Recalled(vec![entry.clone()]));
            }
            let batches = self.buffer.recall_for_readers(slots, storage);
            self.policy.want_recalled(now, &batches);
        }
        for slot in mem::take(&mut self.evidence_recalls) {
            if let Some(header) = self.buffer.recall_evidence(slot, storage) {
                self.policy.want_unclean(now, slot, header);
            }
        }
    }

    fn inspect_duties(&mut self, now: Duration, storage: &dyn Storage) {
        let Some(Duties { restoring, .. }) = &mut self.duties else { return };
        let unwanted = restoring.want(storage.wanted_shares());
        let is_busy = self.policy.want_shares(restoring.wanted()) >= MANY_SHARES;
        self.more_shares_at = is_busy.then_some(now + MORE_SHARES);
        unwanted.into_iter().for_each(|slot| self.cancel_share(now, slot));
    }

    /// Between inspections it only moves forward, so a repair that fails or is undone cannot spin.
    fn recall_damaged(&mut self, now: Duration, storage: &dyn Storage) {
        if let Some(damaged) = storage.first_damaged().filter(|run| run.start >= self.repair_from) {
            let batches = self.buffer.recall(damaged, storage);
            self.repair_from = batches.last().map_or(self.repair_from, |(slot, _)| slot.next());
            self.policy.want_recalled(now, &batches);
        }
    }

    /// Hands the fetched shares to the stores, and asks helpers for the others or rebuilds them (rule S7).
    fn poll_shares(&mut self, now: Duration, storage: &dyn Storage) {
        let Some(Duties { restoring, .. }) = &mut self.duties else { return };
        for event in &self.step.events {
            if let Event::Recalled(entries) = event {
                entries.iter().for_each(|entry| restoring.take_entry(entry));
            }
        }
        for slot in restoring.poll(&mut self.step) {
            self.cancel_share(now, slot);
        }
        self.policy.fetch_shares(now);
        let mut batches = Vec::new();
        while self.buffer.has_room_to_recall()
            && let Some(slot) = self.policy.next_to_rebuild()
        {
            batches.extend(self.buffer.recall_share(slot, storage).map(|header| (slot, header)));
        }
        // They are named from the newest on, and the policy takes them rising.
        batches.reverse();
        self.policy.want_recalled(now, &batches);
    }

    fn cancel_share(&mut self, now: Duration, slot: Slot) {
        self.policy.cancel_share(slot);
        if self.buffer.forget_share(slot) {
            self.policy.cancel(now, slot);
        }
    }

    /// Peers that have not asked it for anything learn in this way what its envelopes say.
    fn announce_progress(&mut self) {
        let progress = self.buffer.retrieved();
        if mem::replace(&mut self.announced, progress) != progress {
            self.policy.peers().for_each(|peer| self.step.send(peer, Message::Progress));
        }
    }

    fn poll_backfill(&mut self, storage: &dyn Storage, timer: &mut Timer) {
        let may_widen = self.policy.are_blocks_quick();
        for place in 0..STRETCHES {
            if let Some(number) = self.backfill.poll((place, may_widen), storage, timer) {
                self.policy.fetch_hash(timer.now, number);
            }
            if let Some(blocks) = self.backfill.0[place].wanted()
                && !self.policy.fetch_blocks(place, blocks, timer)
            {
                self.backfill.0[place].retry_later(timer);
            }
        }
    }

    fn poll_downloads(&mut self, storage: &dyn Storage, timer: &mut Timer) {
        let ordered = self.backlog.ordered().min(storage.download_end());
        let batches = self.buffer.admit(ordered, self.policy.bytes_to_admit(), storage);
        if self.dealer.is_some() {
            self.poll_dealer(&batches, storage, timer);
        } else {
            self.policy.want(timer.now, &batches);
            if self.me.is_mirror() {
                self.use_prefetched(timer.now, &batches);
            }
        }
        self.policy.fetch_batches(self.buffer.retrieved(), timer);
        self.act();
        self.buffer.poll(timer, &mut self.step);
    }

    fn poll_checkpoints(&mut self, storage: &dyn Storage, timer: &mut Timer) {
        let (ordered, retrieved) = (self.backlog.ordered(), self.buffer.retrieved());
        let acks = self.duties.iter_mut().flat_map(|it| it.signer.poll(retrieved, storage, timer));
        for (asker, checkpoint, signature) in acks {
            self.step.send(asker, Message::Ack(checkpoint, signature));
        }
        // A log that begins late has no paths to a checkpoint, so it asks for them all.
        let provable = if storage.first_slot() == Slot(0) { retrieved } else { Slot(0) };
        self.checkpoints.poll(provable, timer, &mut self.step);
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
}
