//! Passing each input to the rules and the policy that it concerns.

use std::time::Duration;

use tidelog_core::{Slot, ValidatorId};

use super::state::Retriever;
use crate::policy::retrieval::{News, Reply};
use crate::retrieval::{Failed, Failure, Input, Outcome, Received, Ticket};
use crate::wire::retrieval::Message;

/// How many [`Input::Recall`]s and [`Input::Rebuild`]s one poll takes. Readers repeat theirs.
const RECALLS: usize = 16;

impl Retriever {
    pub(super) fn handle_input(&mut self, now: Duration, input: Input) {
        match input {
            Input::Message { from, envelope } if self.is_peer(from) => {
                self.policy.tell(now, News::Progress(from, envelope.whole));
                self.handle_message(now, from, envelope.message);
            }
            Input::Connected(peer) if self.is_peer(peer) => {
                self.policy.tell(now, News::Connected(peer));
                self.serving.cancel(peer, |_| true, &mut self.step);
                self.checkpoints.handle_connected(peer, &mut self.step);
                if self.thresholds.is_mirror(peer) {
                    self.mirrors.insert(peer);
                }
                if self.thresholds.is_mirror(self.me) || self.announced > Slot(0) {
                    self.step.send(peer, Message::Progress);
                }
            }
            Input::Message { .. } | Input::Connected(_) => {}
            Input::Uploaded(peer, tag) => self.serving.uploaded(peer, tag),
            Input::Budget(bytes_per_s) => self.policy.tell(now, News::Budget(bytes_per_s)),
            Input::Block(full) => {
                if full.block.first_slot > self.backlog.ordered() {
                    self.backfill.look();
                }
                self.backlog.handle_block(now, &full.block);
                self.policy.tell(now, News::Block(full.block.first_slot));
            }
            Input::Prove(slot) => self.proofs.want(slot),
            Input::Recall(_) | Input::Rebuild(_) if self.recalls.len() >= RECALLS => {}
            Input::Recall(slot) => self.recalls.push(slot..self.buffer.retrieved()),
            Input::Rebuild(slot) => {
                self.recalls.push(slot..slot.next().min(self.backlog.ordered()))
            }
            Input::Done(ticket, outcome) => self.handle_outcome(now, &ticket, outcome),
        }
    }

    fn is_peer(&self, id: ValidatorId) -> bool {
        id != self.me && (self.thresholds.contains(id) || self.thresholds.is_mirror(id))
    }

    pub(super) fn handle_message(&mut self, now: Duration, from: ValidatorId, message: Message) {
        match message {
            Message::Request(request) => {
                let is_urgent = self.policy.is_urgent(&request.question);
                self.serving.handle_request(now, from, request, is_urgent);
            }
            Message::Cancel(id) => self.serving.cancel(from, |it| it == id, &mut self.step),
            Message::Part(part) => {
                let (id, bytes) = (self.requests.masked(part.id), part.bytes.len());
                let reply = match self.requests.handle_part(from, part) {
                    Some(Received::Part) => Reply::Part(bytes),
                    Some(Received::Complete) => Reply::Last(bytes),
                    Some(Received::Malformed) => Reply::Malformed,
                    None => return,
                };
                self.policy.tell(now, News::Reply(from, id, reply));
            }
            Message::Progress => {}
            // A mirror's checkpoint ack would count for nothing.
            Message::WantAck { .. } if self.thresholds.is_mirror(self.me) => {}
            Message::WantAck { slots, oldest } => self.signer.handle_request(from, slots, oldest),
            Message::Ack(checkpoint, signature) => {
                self.checkpoints.handle_ack(from, checkpoint, signature);
            }
        }
    }

    fn handle_outcome(&mut self, now: Duration, ticket: &Ticket, outcome: Outcome) {
        match outcome {
            Outcome::Served(peer, answer) => {
                self.serving.served(ticket, peer, &answer, &mut self.step)
            }
            Outcome::LookedUp(holdings) => {
                let slots: Vec<_> = holdings.iter().map(|(slot, _)| *slot).collect();
                for (slot, holding) in holdings {
                    self.holdings.take_own(&mut self.buffer, slot, holding);
                }
                self.tell_progress(now, &slots);
                self.policy.tell(now, News::LookedUp(&slots));
            }
            Outcome::Judged(verdicts) => {
                for Failed { slot, header, failure } in
                    self.buffer.judged(ticket, verdicts, &mut self.step)
                {
                    let news = match failure {
                        Failure::FalseBytes(from) => News::FalseBytes(slot, header, from),
                        Failure::Unclean => News::Unclean(slot, header),
                    };
                    self.policy.tell(now, news);
                }
            }
            Outcome::Appended(durable) => {
                self.buffer.appended(now, ticket, durable, &mut self.step);
                self.backlog.forget_before(self.buffer.retrieved());
            }
            Outcome::Repaired(slots) => self.buffer.repaired(ticket, &slots),
            Outcome::Kept => self.restoring.kept(ticket),
            Outcome::Backfilled(stored) => self.backfill.stored(now, ticket, stored),
        }
    }
}
