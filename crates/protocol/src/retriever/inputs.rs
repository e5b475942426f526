//! Passing each input to the rules and the policy that it concerns.

use std::time::Duration;

use tidelog_core::Peer;

use super::state::Retriever;
use crate::policy::retrieval::Reply;
use crate::retrieval::{Failed, Failure, Input, Outcome, Received, Ticket};
use crate::wire::dealing::Report;
use crate::wire::retrieval::Message;

/// How many recalls of each kind one poll takes. Readers repeat theirs.
const RECALLS: usize = 32;

impl Retriever {
    pub(super) fn handle_input(&mut self, now: Duration, input: Input) {
        match input {
            Input::Message { from, envelope } if self.is_peer(from) => {
                self.policy.handle_progress(from, envelope.whole);
                self.handle_message(now, from, envelope.message);
            }
            Input::Connected(peer) if self.is_peer(peer) => {
                self.policy.handle_connected(now, peer);
                self.act();
                self.serving.cancel(peer, |_| true, &mut self.step);
                self.step.send(peer, Message::Progress);
                if let (Some(dealer), Peer::Mirror(shard)) = (&mut self.dealer, peer) {
                    dealer.handle_connected(shard);
                }
                if let Peer::Validator(seat) = peer {
                    self.checkpoints.handle_connected(seat, &mut self.step);
                }
            }
            Input::Message { .. } | Input::Connected(_) => {}
            Input::Uploaded(peer, tag) => self.serving.uploaded(peer, tag),
            Input::Budget(bytes_per_s) => self.policy.handle_budget(bytes_per_s),
            Input::Links(rates) => self.policy.handle_links(now, &rates),
            Input::RoundTrips(all) => self.policy.handle_round_trips(&all),
            Input::Stored(header) => self.duties.iter_mut().for_each(|it| it.notices.add(&header)),
            Input::Block(full) => {
                if full.block.first_slot > self.backlog.ordered() {
                    self.backfill.look();
                }
                self.backlog.handle_block(now, &full.block);
                self.policy.handle_block(now, full.block.first_slot, &full.headers);
            }
            Input::Epoch(epoch) => {
                if *epoch.verifier.sizes() != self.sizes {
                    self.resize(now, epoch.verifier.clone());
                    self.take_up_shards(now);
                }
                self.epoch = epoch.number();
                self.checkpoints.set_verifier(epoch.verifier);
                self.proofs.uncover();
                if let Some((duties, signer)) = self.duties.as_mut().zip(epoch.signer) {
                    duties.signer.set_signer(signer);
                }
                // Entering may have skipped blocks that have no slots.
                self.backfill.look();
            }
            Input::NewHolders(seats) => {
                for seat in seats.iter() {
                    self.buffer.forget_words_of(seat);
                    self.backfill.0.iter_mut().for_each(|it| it.forget_words_of(seat));
                }
            }
            Input::Shards(shards) => {
                self.shards = shards;
                self.take_up_shards(now);
            }
            Input::FromLeaver(seat, shares) => {
                let slots = Vec::from_iter(shares.iter().map(|(slot, _)| *slot));
                for (slot, chunk) in shares {
                    self.holdings.take_leavers(&mut self.buffer, slot, seat, chunk);
                }
                self.tell_progress(now, &slots);
            }
            Input::Prove(slot) => self.proofs.want(slot),
            Input::Forget(slots) => {
                for slot in slots {
                    if self.buffer.forget(slot) {
                        self.policy.cancel(now, slot);
                    }
                }
                self.act();
            }
            Input::Recall(slots) if self.recalls.len() < RECALLS => self.recalls.push(slots),
            Input::RecallEvidence(slot) if self.evidence_recalls.len() < RECALLS => {
                self.evidence_recalls.push(slot)
            }
            Input::Recall(_) | Input::RecallEvidence(_) => {}
            Input::Done(ticket, outcome) => self.handle_outcome(now, &ticket, outcome),
        }
    }

    fn is_peer(&self, id: Peer) -> bool {
        id != self.me && id.seat().is_none_or(|seat| self.thresholds.contains(seat))
    }

    pub(super) fn handle_message(&mut self, now: Duration, from: Peer, message: Message) {
        match message {
            Message::Request(request) => {
                let is_urgent = self.policy.is_urgent(&request.question);
                self.serving.handle_request(now, from, request, is_urgent);
            }
            Message::Cancel(id) => self.serving.cancel(from, |it| it == id, &mut self.step),
            Message::Part(part) => {
                let (id, bytes) = (part.id, part.bytes.len());
                let reply = match self.requests.handle_part(from, part) {
                    Some(Received::Part) => Reply::Part(bytes),
                    // Bytes buy time only once, or a liar could begin again for ever.
                    Some(Received::Again) => Reply::Part(0),
                    Some(Received::Complete) => Reply::Last(bytes),
                    Some(Received::Malformed) => Reply::Malformed,
                    None => return,
                };
                self.policy.handle_reply(now, from, id, reply);
                self.act();
            }
            Message::Progress => {}
            Message::WantNotices => {
                if let (Some(duties), Peer::Mirror(mirror)) = (&mut self.duties, from)
                    && !self.shards.contains_key(&mirror)
                {
                    duties.notices.subscribe(now, mirror);
                }
            }
            Message::Notice(names) => {
                match (from.seat().filter(|_| self.takes_notices()), &mut self.dealer) {
                    (Some(seat), Some(dealer)) => dealer.handle_notice(now, seat, &names),
                    (Some(seat), None) => self.policy.handle_notice(now, seat, &names),
                    (None, _) => {}
                }
            }
            Message::Deals(deals) if Some(from) == self.coordinator() => {
                deals.into_iter().for_each(|deal| self.handle_deal(now, deal));
                self.act();
            }
            Message::Deals(_) => {}
            Message::Reports(reports) => {
                if let Peer::Mirror(shard) = from {
                    self.handle_reports(now, shard, reports);
                }
            }
            Message::WantAck { slots, oldest } => {
                if let Some(duties) = &mut self.duties {
                    duties.signer.handle_request(from, slots, oldest);
                }
            }
            Message::Ack(checkpoint, signature) => {
                if let Peer::Validator(signer) = from {
                    self.checkpoints.handle_ack(signer, checkpoint, signature);
                }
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
                self.policy.handle_looked_up(&slots);
            }
            Outcome::Judged(verdicts) => {
                for Failed { slot, header, failure } in
                    self.buffer.judged(ticket, verdicts, &mut self.step)
                {
                    match failure {
                        Failure::FalseBytes(from) => {
                            self.policy.want_again(now, slot, header, from)
                        }
                        Failure::Unclean | Failure::FalseRecoding(_) => {
                            self.policy.want_unclean(now, slot, header)
                        }
                    }
                }
            }
            Outcome::Appended(durable) => {
                self.buffer.appended(now, ticket, durable, &mut self.step);
                self.backlog.forget_before(self.buffer.retrieved());
            }
            Outcome::Repaired(slots) => {
                self.buffer.repaired(ticket, &slots);
                self.is_repair_due = true;
            }
            Outcome::Kept(slots, leaves) => {
                self.buffer.repaired(ticket, &slots);
                self.reports.extend(leaves.into_iter().map(Report::Kept));
            }
            Outcome::Surveyed(slots, leaves, with_leaves) => {
                let held = leaves.iter().map(|it| it.slot).collect();
                self.reports.extend(leaves.into_iter().filter(|_| with_leaves).map(Report::Kept));
                self.reports.push(Report::Holds(slots, held));
            }
            Outcome::FoundBare(batches, is_complete) => {
                self.dealer.iter_mut().for_each(|it| it.want_again(now, &batches, is_complete));
            }
            Outcome::KeptShares(slots) => {
                self.duties.iter_mut().for_each(|it| it.restoring.kept(&slots))
            }
            Outcome::Backfilled(stored) => {
                self.backfill.0.iter_mut().for_each(|it| it.stored(now, ticket, stored))
            }
        }
    }
}
