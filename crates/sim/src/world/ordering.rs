//! A host's orderer, its disk and its witness. The sync and the witness's write are events of their
//! own, so that each runs ahead of the next as in a real validator, and a crash can fall between.

use std::mem;
use std::rc::Rc;
use std::time::Duration;

use tidelog_core::{NodeId, Peer, chunk_size};
use tidelog_node::ordering::stage;
use tidelog_protocol::wire::{Message, WitnessStamp};
use tidelog_protocol::{CarryNews, Event, Input, Outgoing, Step, VotingState, Write, retrieval};
use tidelog_store::{Commit, Error};

use super::host_state::{Host, Process};
use super::mirror_state::MirrorPayload;
use super::{Turn, World};
use crate::machines::{cost, cost_of, costing};
use crate::network::{HostId, Packet, Payload};

/// How often a commit is tried while the chunk store is full, and how many times in all.
const RETRY: Duration = Duration::from_millis(50);
const ATTEMPTS: u32 = 40;

impl World {
    pub fn tell_orderer(&mut self, host: HostId, input: Input) {
        self.handle_input(host, input);
        self.wake_orderer(host);
    }

    /// A host with a processor of limited speed handles a message only when that has the time.
    pub(super) fn hand_to_orderer(&mut self, host: HostId, packet: Packet) {
        match self.network.loads.get_mut(&host) {
            Some(load) => load.inbox.push((NodeId(packet.from.0), packet.channel()), packet),
            None => self.handle_packet(host, packet),
        }
        self.wake_orderer(host);
    }

    fn handle_packet(&mut self, host: HostId, Packet { from, payload, .. }: Packet) {
        if let Payload::Order(message) = payload {
            self.handle_input(host, Input::Message { from, message: Rc::unwrap_or_clone(message) });
        }
    }

    fn handle_input(&mut self, host: HostId, input: Input) {
        let Some(Process { orderer: Some(orderer), started, woken_at, .. }) =
            &mut self.hosts[host].process
        else {
            return;
        };
        woken_at.get_or_insert(self.audit.clocks.true_time());
        let reading = match &input {
            Input::Message { message, .. } => cost_of(message, cost::RECEIVING),
            Input::Busy(_) => Duration::ZERO,
            _ => cost::RECEIVING,
        };
        let ((), spent) = costing(|| orderer.handle(self.now - *started, input));
        if let Some(load) = self.network.loads.get_mut(&host) {
            load.work(self.now, reading + spent);
        }
    }

    fn wake_orderer(&mut self, host: HostId) {
        if let Some(Process { orderer: Some(_), orderer_alarm, .. }) = &mut self.hosts[host].process
            && orderer_alarm.wake()
        {
            let soon = self.soon();
            self.give_turn(soon, host, Turn::PollOrderer);
        }
    }

    pub(super) fn poll_orderer(&mut self, host: HostId) {
        let Some(load) = self.network.loads.get_mut(&host) else { return self.poll_now(host) };
        let is_free = load.busy_until <= self.now;
        if is_free {
            if load.busy_until == self.now {
                let busy_for = self.now - load.busy_since;
                self.handle_input(host, Input::Busy(busy_for));
            }
            while let Some(packet) =
                self.network.loads.get_mut(&host).and_then(|it| it.next_message(self.now))
            {
                if self.is_heard(&packet) {
                    self.handle_packet(host, packet);
                }
            }
            self.poll_now(host);
        }
        if let Some(load) = self.network.loads.get_mut(&host)
            && (!is_free || !load.inbox.is_empty())
            && load.poll_at <= self.now
        {
            let at = load.busy_until;
            load.poll_at = at;
            self.give_turn(at, host, Turn::PollOrderer);
        }
    }

    fn poll_now(&mut self, host: HostId) {
        let Host { process: Some(process), harmed, misbehaviour, .. } = &mut self.hosts[host]
        else {
            return;
        };
        let Process { orderer: Some(orderer), orderer_alarm, started, pipeline, stores, .. } =
            process
        else {
            return;
        };
        if let Some(covered) = pipeline.covered.take() {
            orderer.handle(self.now - *started, covered);
        }
        let (mut step, spent) = costing(|| orderer.poll(self.now - *started));
        if let Some(load) = self.network.loads.get_mut(&host) {
            let chunks = cost::CHUNK * step.stored_chunks().count() as u32;
            load.work(self.now, cost::POLLING_EACH * self.shape.n as u32 + chunks + spent);
        }
        let since = process.woken_at.take().unwrap_or(self.audit.clocks.true_time());
        for event in step.events.iter().filter(|_| misbehaviour.is_none()) {
            if let Event::Block(full) = event {
                self.audit.clocks.on_head(host, full.block.beat(), since);
            }
        }
        let state = harmed.then(|| orderer.summary().state);
        let states = [mem::replace(&mut process.stepped_state, state), state];
        let is_lost = states == [Some(VotingState::Recovering { horizon: None }); 2];
        let spoken_in = step.messages().filter_map(|it| match &it.message {
            Message::Agreement(it) if misbehaviour.is_none() => Some(it.instance),
            _ => None,
        });
        let spoken_in = spoken_in.min();
        let alarm = orderer_alarm.set(self.now, *started + orderer.deadline());
        if stores.is_vote_only() {
            stores.note_summary(&orderer.summary());
        }
        let (at_once, epoch, entered) =
            (mem::take(&mut step.now), step.epoch, step.entered.clone());
        pipeline.awaits_cover = step.awaits_cover;
        let disk_is_idle = pipeline.unsynced.is_empty();
        let is_durable = step.writes.is_empty() && disk_is_idle;
        match is_durable {
            true => pipeline.releases.on_durable(step),
            false => pipeline.unsynced.push(step),
        }
        entered.into_iter().for_each(|it| self.enter(host, it));
        if self.hosts[host].rolled_back {
            self.see_if_it_noticed(host);
        }
        if let Some(instance) = spoken_in {
            self.hosts[host].witness.see_made(self.hosts[host].id, instance, is_lost);
        }
        self.see_if_it_recovers(host);
        self.post(host, epoch, at_once);
        if is_durable {
            self.release_what_is_due(host);
        } else if disk_is_idle {
            self.begin_sync(host);
        }
        if let Some(at) = alarm {
            self.give_turn(at, host, Turn::PollOrderer);
        }
    }

    /// With no witness, a roll-back that no answering peer can show counts as one of the f, so what the
    /// validator signed before it no longer binds it. No other excuses anything in agreement.
    fn see_if_it_noticed(&mut self, host: HostId) {
        let host = &mut self.hosts[host];
        match host.summary().map(|summary| summary.state) {
            None | Some(VotingState::Checking) => {}
            Some(VotingState::Recovering { horizon: None }) => {
                host.rolled_back =
                    host.process.as_ref().is_some_and(|it| !it.pipeline.unsynced.is_empty());
            }
            Some(_) if host.off_disk.is_some() => {
                host.rolled_back = false;
                host.witness.on_memory_back();
            }
            Some(_) => {
                tracing::info!("its roll-back has gone unnoticed");
                (host.witness, host.rolled_back) = Default::default();
            }
        }
    }

    /// Once all its steps are durable, so is the knowledge that it has lost its memory.
    fn see_if_it_recovers(&mut self, host: HostId) {
        let host = &mut self.hosts[host];
        let Some(process) = host.process.as_ref().filter(|_| host.misbehaviour.is_none()) else {
            return;
        };
        match process.stepped_state {
            Some(VotingState::Recovering { horizon: None })
                if process.pipeline.unsynced.is_empty() =>
            {
                host.rolled_back = false;
                host.witness.on_recovering()
            }
            Some(VotingState::Recovering { horizon: Some(it) }) => {
                self.truth.on_horizon(host.id, host.epoch_number(), it)
            }
            _ => {}
        }
    }

    fn begin_sync(&mut self, host: HostId) {
        let done = self.within(self.hosts[host].sync_time);
        self.give_turn(done, host, Turn::Sync { attempt: 0 });
    }

    pub(super) fn sync(&mut self, host: HostId, attempt: u32) {
        let Host { process: Some(process), disk, .. } = &mut self.hosts[host] else { return };
        let Process { store, gate, pipeline, .. } = process;
        // The witness may have ended the orderer that this sync was for.
        if pipeline.unsynced.is_empty() || pipeline.syncing > 0 {
            return;
        }
        let (mut commit, syncs) = (Commit::default(), disk.syncs());
        for step in &pipeline.unsynced {
            step.writes.iter().for_each(|write| stage(&mut commit, write.clone()));
        }
        commit.stamp = pipeline.unsynced.iter().rev().find_map(|it| Some(it.stamp?.counter));
        commit.witnessed = gate.as_ref().and_then(|(gate, _)| gate.witnessed());
        match store.commit(&commit) {
            Ok(()) => {
                pipeline.syncing = pipeline.unsynced.len();
                match self.shape.time_of_each_sync * (disk.syncs() - syncs) as u32 {
                    Duration::ZERO => self.end_sync(host),
                    time => self.give_turn(self.now + time, host, Turn::Synced),
                }
            }
            Err(Error::ChunksFull { .. }) if attempt < ATTEMPTS => {
                self.give_turn(self.now + RETRY, host, Turn::Sync { attempt: attempt + 1 })
            }
            Err(error) => self.halt(host, &error),
        }
    }

    pub(super) fn end_sync(&mut self, host: HostId) {
        let Some(Process { pipeline, .. }) = &mut self.hosts[host].process else { return };
        let steps = Vec::from_iter(pipeline.unsynced.drain(..mem::take(&mut pipeline.syncing)));
        let stored = Vec::from_iter(steps.iter().flat_map(Step::stored_chunks));
        steps.into_iter().for_each(|step| pipeline.releases.on_durable(step));
        if !pipeline.unsynced.is_empty() {
            self.begin_sync(host);
        }
        // Without mirrors nobody hears of them, and a poll for each would only take time.
        if !self.mirrors.is_empty() {
            for header in stored {
                self.tell_retriever(host, retrieval::Input::Stored(header.into()));
            }
        }
        self.release_what_is_due(host);
        self.see_if_it_recovers(host);
    }

    /// Also begins the witness's next write, unless one is under way.
    fn release_what_is_due(&mut self, host: HostId) {
        let Some(Process { pipeline, .. }) = &mut self.hosts[host].process else { return };
        let next = pipeline.releases.uncovered().filter(|_| pipeline.covering.is_none());
        pipeline.covering = pipeline.covering.or(next);
        pipeline.releases.take_due().into_iter().for_each(|step| self.release(host, step));
        match (next, self.hosts[host].witness_time) {
            (None, _) => {}
            (Some(stamp), Duration::ZERO) => self.cover(host, stamp),
            (Some(stamp), time) => self.give_turn(self.now + time, host, Turn::Cover(stamp)),
        }
    }

    pub(super) fn cover(&mut self, host: HostId, stamp: WitnessStamp) {
        let Host { process: Some(process), off_disk, witness_time, .. } = &mut self.hosts[host]
        else {
            return;
        };
        if process.pipeline.covering.take_if(|it| *it == stamp).is_none() {
            return;
        }
        if let Some(Err(error)) = off_disk.as_ref().map(|it| it.cover(process, stamp)) {
            return self.halt(host, &error);
        }
        let pipeline = &mut process.pipeline;
        pipeline.releases.on_covered(stamp);
        pipeline.covered = Some(Input::Covered(stamp, *witness_time));
        let due_now = pipeline.covered.take_if(|_| pipeline.awaits_cover);
        due_now.into_iter().for_each(|it| self.tell_orderer(host, it));
        self.release_what_is_due(host);
        if !self.hosts[host].witness_time.is_zero() {
            self.see_if_it_recovers(host);
        }
    }

    fn halt(&mut self, host: HostId, error: &Error) {
        self.hosts[host].keep_clock_memory();
        if let Some(process) = &mut self.hosts[host].process {
            (process.orderer, process.pipeline) = Default::default();
        }
        self.retry_disk(host, error);
    }

    fn release(&mut self, host: HostId, step: Step) {
        if let Host { id, misbehaviour: None, .. } = self.hosts[host] {
            self.note_chunks(host, &step.writes);
            for write in &step.writes {
                if let Write::Block(full) = write {
                    self.truth.on_covered_head(id, full.block.number);
                }
            }
            for event in &step.events {
                if let Event::Carried(_, CarryNews::Sealed(batch)) = event {
                    self.audit.chains.on_sealed(id, *batch, step.epoch);
                }
                if let Event::Block(full) = event
                    && full.block.number > self.truth.reached(id).next()
                    && full
                        .parking
                        .list()
                        .iter()
                        .any(|it| it.block > self.truth.reached(id) && it.block < full.block.number)
                {
                    self.audit.chains.note("fast-forward-while-parked");
                }
                self.truth.on_event(id, event, &self.audit.clocks);
                self.audit.on_event(&self.truth.epochs, id, event);
            }
        }
        self.post(host, step.epoch, step.after_sync);
        self.post(host, step.epoch, step.after_witness);
        for (to, answer) in step.to_mirrors {
            self.send_seatless(
                self.hosts[host].id.into(),
                Peer::Mirror(to),
                MirrorPayload::Answer(step.epoch, answer),
            );
        }
        step.entered
            .into_iter()
            .for_each(|it| self.tell_retriever(host, retrieval::Input::Epoch(it)));
        for event in step.events {
            tracing::debug!("{event:?}");
            self.port_hears(host, &event);
            if let Event::Block(full) = event {
                self.tell_retriever(host, retrieval::Input::Block(full));
            }
        }
    }

    fn post(&mut self, host: HostId, epoch: u64, sends: Vec<Outgoing>) {
        for Outgoing { to, message, .. } in sends {
            let sender = &mut self.hosts[host];
            if sender.misbehaviour.is_none() {
                sender.witness.see(&sender.signer, &message);
                self.truth.see(&sender.signer, epoch, &message, &self.audit.clocks);
            }
            self.send_order(host, epoch, &to, message);
        }
    }

    /// An honest validator is never taken for a liar, unless it has lost its memory.
    pub fn check_trust(&self) {
        for host in self.honest() {
            for peer in host.summary().map(|summary| summary.ignored).unwrap_or_default() {
                let Host { misbehaviour, harmed, .. } = &self.hosts[peer.index()];
                assert!(misbehaviour.is_some() || *harmed, "validator {} ignores {peer}", host.id);
            }
        }
    }

    /// Whatever liars send, an honest validator holds at most each lane's allowance of unordered
    /// chunks, and keeps its chunk store within its budget.
    pub fn check_bounds(&self) {
        let (thresholds, quota) = (self.verifier().thresholds(), self.shape.rules.largest_quota());
        let padding = (quota.unordered_batches() + 1) * chunk_size(thresholds, 1);
        let allowance = chunk_size(thresholds, quota.unordered_bytes as u32) + padding;
        for host in self.honest() {
            let held = host.summary().map_or(0, |summary| summary.unordered_chunk_bytes);
            let id = host.id;
            assert!(held <= thresholds.n * allowance, "{id} holds {held} unordered chunk bytes");
            let files = host.disk.files();
            let chunks = files.iter().filter(|(path, _)| path.starts_with("chunks/"));
            let stored: u64 = chunks.map(|(_, size)| size).sum();
            assert!(
                stored <= self.shape.chunk_budget,
                "{id} has {stored} bytes in its chunk store"
            );
        }
    }
}
