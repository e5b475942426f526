//! The validators' client ports, as far as payers use them (rules X6, X9 and U7). The orderer, the retriever and
//! the walk along a chain are the real ones. A call lasts as long as the orderer that it found.
//!
//! A liar's port shortens lists or denies that there are any, and never sends a batch.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use tidelog_chain::{Action, Answer, CallId, Question};
use tidelog_core::{
    CarryEvent, ChainPage, ChainQuery, Counting, Digest, DropReason, OrderProof, PayerHeader,
    SignedBatch, Slot,
};
use tidelog_node::ordering::{find_counted, list_chain};
use tidelog_protocol::retrieval::{self, Entry};
use tidelog_protocol::{CarryNews, CheckedBatch, Event, Input, StreamId, VotingState};

use super::gateway_state::{AtPort, Call, Owed, Reply};
use super::{Happening, World};
use crate::network::HostId;

/// The way between a client and any validator. It is the same for all, so nothing overtakes.
const LATENCY: Duration = Duration::from_millis(5);
/// How often a stream is advised, and a proof or a batch is asked for again.
const TEND_EVERY: Duration = Duration::from_millis(250);

impl World {
    pub fn new_client(&mut self) -> u64 {
        self.clients += 1;
        self.clients
    }

    /// Sends off what `client` does. Liars learn of every batch, as they would once it is in the log.
    pub fn act_for(&mut self, client: u64, action: Action) {
        self.act_after(Duration::ZERO, client, action);
    }

    pub fn act_after(&mut self, delay: Duration, client: u64, action: Action) {
        if let Action::Send(_, batch) = &action {
            self.audit.chains.on_signed(batch.header);
            self.liars.overhear(batch);
        }
        self.schedule(
            self.now + delay + LATENCY,
            Happening::AtPort(client, Box::new(AtPort::Act(action))),
        );
    }

    pub fn has_call(&self, client: u64, call: CallId) -> bool {
        self.calls.contains_key(&StreamId { client, number: call.0 })
    }

    /// Whether an honest validator has called a batch parked that no longer is, and has not named its slot.
    pub fn owes_answer_for_released(&self) -> bool {
        let is_parked = |PayerHeader { part, .. }: &PayerHeader| {
            let place = part.context.map(|it| (part.account, it.height));
            self.truth.parked().iter().any(|it| Some((it.account, it.height)) == place)
        };
        let mut honest =
            self.calls.values().filter(|it| self.hosts[it.host].misbehaviour.is_none());
        honest.any(|call| {
            let header = |digest| call.headers.as_ref()?.get(digest);
            !call.parked.iter().filter_map(header).all(is_parked)
        })
    }

    pub(super) fn hang_up_all(&mut self, client: u64) {
        self.schedule(self.now + LATENCY, Happening::AtPort(client, Box::new(AtPort::Gone)));
    }

    pub(super) fn at_port(&mut self, client: u64, what: AtPort) {
        let id = |call: CallId| StreamId { client, number: call.0 };
        match what {
            AtPort::Act(Action::Open(call, at)) => {
                self.begin_call(id(call), at.index(), Some(BTreeMap::new()))
            }
            AtPort::Act(Action::Send(call, batch)) => self.take_batch(id(call), &batch),
            AtPort::Act(Action::Ask(call, at, question)) => {
                self.begin_call(id(call), at.index(), None);
                match question {
                    Question::List(query) => self.list(id(call), query),
                    Question::Order(slot) => self.owe(id(call), slot, Owed::Order),
                    Question::Batch(slot) => self.owe(id(call), slot, Owed::Batch(None)),
                }
            }
            AtPort::Act(Action::Close(call)) => self.end_call(id(call)),
            AtPort::Tend(call) => self.tend(id(call)),
            AtPort::Gone => {
                let own = self.calls.keys().copied().filter(|it| it.client == client);
                Vec::from_iter(own).into_iter().for_each(|id| self.end_call(id));
            }
        }
    }

    fn begin_call(
        &mut self,
        id: StreamId,
        host: HostId,
        headers: Option<BTreeMap<Digest, PayerHeader>>,
    ) {
        let orderer = self.hosts[host].orderers;
        self.calls.insert(
            id,
            Call { host, orderer, headers, parked: Vec::new(), received: 0, owed: Vec::new() },
        );
        self.tend(id);
    }

    fn end_call(&mut self, id: StreamId) {
        if let Some(Call { host, headers: Some(_), .. }) = self.calls.remove(&id) {
            self.tell_orderer(host, Input::HangUp(id));
        }
    }

    fn fail_call(&mut self, id: StreamId) {
        self.end_call(id);
        self.reply(id, Reply::Failure(CallId(id.number)));
    }

    fn reply(&mut self, id: StreamId, reply: Reply) {
        self.schedule(self.now + LATENCY, Happening::Reply(id.client, Box::new(reply)));
    }

    /// The host of a call that is still open. One whose orderer has gone is broken off. So is a stream
    /// of batches to a validator that has lost its seat, as the real port does.
    fn host_of(&mut self, id: StreamId) -> Option<HostId> {
        let &Call { host, orderer, ref headers, .. } = self.calls.get(&id)?;
        let has_left = self.hosts[host].epoch.as_ref().is_some_and(|it| it.signer.is_none());
        let is_served = !(has_left && headers.is_some());
        if self.hosts[host].orderers == orderer && self.hosts[host].has_orderer() && is_served {
            return Some(host);
        }
        self.fail_call(id);
        None
    }

    fn tend(&mut self, id: StreamId) {
        let Some(host) = self.host_of(id) else { return };
        let Call { headers, owed, .. } = &self.calls[&id];
        let (is_stream, slots) = (headers.is_some(), Vec::from_iter(owed.iter().map(|it| it.0)));
        if is_stream {
            self.tell_orderer(host, Input::Advise(id));
        }
        slots.into_iter().for_each(|slot| self.ask_about(host, slot));
        let again = Box::new(AtPort::Tend(CallId(id.number)));
        self.schedule(self.now + TEND_EVERY, Happening::AtPort(id.client, again));
    }

    fn take_batch(&mut self, id: StreamId, batch: &SignedBatch) {
        let Some(host) = self.host_of(id) else { return };
        let verifier = self.truth.epochs.keys(self.hosts[host].epoch_number()).verifier.clone();
        let counting = Counting::of(&*verifier);
        let digest = batch.header.digest(&counting);
        if let Some(Call { headers: Some(headers), received, .. }) = self.calls.get_mut(&id) {
            headers.insert(digest, batch.header);
            *received += batch.bytes.len() as u64;
            let event = CarryEvent::Received(*received);
            self.tell_stream(id, event);
        }
        match (
            CheckedBatch::new(&counting, batch),
            self.slot_that_counts(host, &batch.header, digest),
        ) {
            (Err(_), _) => self.tell_stream(id, CarryEvent::Dropped(digest, DropReason::Invalid)),
            (Ok(_), Some(slot)) => {
                self.audit.chains.note("resent-batch");
                self.owe(id, slot, Owed::Carried(digest));
            }
            (Ok(checked), None) => {
                self.audit.chains.on_handed(self.hosts[host].id, digest);
                self.tell_orderer(host, Input::Carry(id, Box::new(checked)));
            }
        }
    }

    fn slot_that_counts(&self, host: HostId, header: &PayerHeader, digest: Digest) -> Option<Slot> {
        find_counted(self.hosts[host].stores()?.at_hand(), self.verifier(), header, digest)
    }

    fn tell_stream(&mut self, id: StreamId, event: CarryEvent) {
        self.reply(id, Reply::Event(CallId(id.number), event));
    }

    fn answer(&mut self, id: StreamId, answer: Answer) {
        self.end_call(id);
        self.reply(id, Reply::Answer(CallId(id.number), answer));
    }

    fn list(&mut self, id: StreamId, query: ChainQuery) {
        let Some(host) = self.host_of(id) else { return };
        let Some(stores) = self.hosts[host].stores() else { return };

        let listed = Vec::from_iter(list_chain(stores.store(), self.verifier(), query));
        let is_voting =
            self.hosts[host].summary().is_some_and(|it| it.state == VotingState::Voting);
        if !is_voting || listed.first().is_some_and(Result::is_err) {
            return self.fail_call(id);
        }
        let mut batches = Vec::from_iter(listed.into_iter().flatten());
        if self.hosts[host].misbehaviour.is_some() {
            batches.truncate(self.rng.random_range(0..3));
        }
        match batches.split_first() {
            Some((newest, earlier)) => self.owe(id, newest.slot, Owed::List(earlier.to_vec())),
            None => self.answer(id, Answer::List(None)),
        }
    }

    fn owe(&mut self, id: StreamId, slot: Slot, owed: Owed) {
        let Some(call) = self.calls.get_mut(&id) else { return };
        call.owed.push((slot, owed));
        let host = call.host;
        self.ask_about(host, slot);
    }

    /// Has the orderer prove `slot`, and its batch fetched if a call waits for that.
    fn ask_about(&mut self, host: HostId, slot: Slot) {
        let Some(stores) = self.hosts[host].stores().cloned() else { return };
        let mut owed = self.calls.values().filter(|it| it.host == host).flat_map(|it| &it.owed);
        if owed.any(|(at, owed)| *at == slot && matches!(owed, Owed::Batch(Some(_)))) {
            match stores.read(slot).filter(|_| slot < self.hosts[host].retrieved()) {
                Some(entry) => self.port_has_entry(host, &entry),
                None => self.tell_retriever(host, retrieval::Input::Recall(slot..slot.next())),
            }
        }
        if let Ok(Some(full)) = stores.store().blocks().containing(slot) {
            self.tell_orderer(host, Input::Prove { slot, block: full.block.number });
        }
    }

    /// Takes what the calls at `host` are owed about `slot`, as far as it `is_ready`.
    fn take_owed(
        &mut self,
        host: HostId,
        slot: Slot,
        is_ready: fn(&Owed) -> bool,
    ) -> Vec<(StreamId, Owed)> {
        let calls = self.calls.iter_mut().filter(|(_, call)| call.host == host);
        let ready = calls.flat_map(|(id, call)| {
            call.owed
                .extract_if(.., move |(at, owed)| *at == slot && is_ready(owed))
                .map(|it| (*id, it.1))
        });
        ready.collect()
    }

    pub(super) fn port_has_entry(&mut self, host: HostId, entry: &Entry) {
        if self.hosts[host].misbehaviour.is_some() {
            return;
        }
        for (id, owed) in
            self.take_owed(host, entry.slot(), |it| matches!(it, Owed::Batch(Some(_))))
        {
            if let Owed::Batch(Some(proof)) = owed {
                let is_ahead = entry.slot() >= self.hosts[host].retrieved();
                self.audit.chains.note(if is_ahead {
                    "batch-ahead-of-log"
                } else {
                    "batch-from-log"
                });
                self.answer(id, Answer::Batch(proof, entry.batch.clone()));
            }
        }
    }

    pub(super) fn port_hears(&mut self, host: HostId, event: &Event) {
        match *event {
            Event::Saved(ref proof) => self.port_has_proof(host, proof),
            Event::Carried(id, news) if self.calls.contains_key(&id) => match news {
                CarryNews::Advice(advice) => self.tell_stream(id, CarryEvent::Advice(advice)),
                CarryNews::Dispersed(batch) => self.tell_stream(id, CarryEvent::Dispersed(batch)),
                CarryNews::Dropped(batch, why) => {
                    self.tell_stream(id, CarryEvent::Dropped(batch, why))
                }
                CarryNews::Certified(batch) => self.tell_stream(id, CarryEvent::Certified(batch)),
                CarryNews::Parked(batch) => {
                    self.calls.entry(id).and_modify(|it| it.parked.push(batch));
                    self.tell_stream(id, CarryEvent::Parked(batch))
                }
                CarryNews::Sealed(_) => {}
                CarryNews::Ordered(batch, slot) => {
                    self.calls.entry(id).and_modify(|it| {
                        it.parked.iter().position(|it| *it == batch).map(|at| it.parked.remove(at));
                        it.owed.push((slot, Owed::Carried(batch)));
                    });
                }
            },
            _ => {}
        }
    }

    fn port_has_proof(&mut self, host: HostId, proof: &OrderProof) {
        let owed = self.take_owed(host, proof.slot, |it| !matches!(it, Owed::Batch(Some(_))));
        // Only a liar's can be false, and its client would see that.
        if owed.is_empty() || proof.verify(self.signers_of(&proof.acks)).is_err() {
            return;
        }
        for (id, owed) in owed {
            let proof = Box::new(proof.clone());
            match owed {
                Owed::Carried(digest) => {
                    let header =
                        self.calls.get(&id).and_then(|it| it.headers.as_ref()?.get(&digest));
                    let stale = header.filter(|_| proof.before.is_none());
                    match stale.and_then(|it| self.slot_that_counts(host, it, digest)) {
                        Some(slot) => self.owe(id, slot, Owed::Carried(digest)),
                        None => self.tell_stream(id, CarryEvent::Ordered(digest, proof)),
                    }
                }
                Owed::List(earlier) => self.answer(
                    id,
                    Answer::List(Some(Box::new(ChainPage { newest: *proof, earlier }))),
                ),
                Owed::Order => self.answer(id, Answer::Order(proof)),
                Owed::Batch(_) => self.owe(id, proof.slot, Owed::Batch(Some(proof))),
            }
        }
    }
}
