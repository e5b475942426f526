//! A host's retriever and its maintenance.

use std::time::Duration;

use tidelog_core::Slot;
use tidelog_protocol::retrieval::{Certified, Event, Input, Transfer};
use tidelog_store::Maintenance;

use super::{Host, Turn, World};
use crate::network::HostId;

const CHORES_EVERY: Duration = Duration::from_millis(400);

impl World {
    pub fn tell_retriever(&mut self, host: HostId, input: Input) {
        let Some(process) = &mut self.hosts[host].process else { return };
        process.retriever.handle(self.now - process.started, input);
        if process.retriever_alarm.wake() {
            let soon = self.soon();
            self.give_turn(soon, host, Turn::PollRetriever);
        }
    }

    pub(super) fn poll_retriever(&mut self, host: HostId) {
        let Host { process: Some(process), .. } = &mut self.hosts[host] else {
            return;
        };
        let step = process.retriever.poll(self.now - process.started, &process.stores);
        let deadline = process.started + process.retriever.deadline();
        if let Some(at) = process.retriever_alarm.set(self.now, deadline) {
            self.give_turn(at, host, Turn::PollRetriever);
        }
        for (peer, envelope) in step.sends {
            if self.hosts[host].misbehaviour.is_none() {
                self.check_second_pass(host, &envelope.message);
            }
            self.send_bulk(host, peer, envelope);
        }
        // The simulated network has no capacity to share, so an upload leaves at once.
        for transfer in step.transfers {
            if let Transfer::Upload { to, tag, parts, .. } = transfer {
                parts.into_iter().for_each(|envelope| self.send_bulk(host, to, envelope));
                self.tell_retriever(host, Input::Uploaded(to, tag));
            }
        }
        step.jobs.into_iter().for_each(|job| self.begin_job(host, job));
        if self.hosts[host].misbehaviour.is_none() {
            step.events.into_iter().for_each(|event| self.read(host, event));
            self.follow_cut_back(host);
            self.follow_adoption(host);
        }
    }

    /// Readers are given slots again if the whole log has lost them, which only harm to the disk explains.
    fn follow_cut_back(&mut self, host: HostId) {
        let Host { id, harmed, process: Some(process), .. } = &mut self.hosts[host] else { return };
        let retrieved = process.retriever.retrieved();
        if retrieved < process.next_slot {
            tracing::info!("its log is cut back from {} to {retrieved} slots", process.next_slot);
            assert!(*harmed, "validator {id} cuts back a log that was never harmed");
            process.next_slot = retrieved;
            self.cut_backs += 1;
        }
    }

    /// Readers are not given the slots that come back from the archive, so the audit is shown their leaves.
    fn follow_adoption(&mut self, host: HostId) {
        let Host { id, process: Some(process), .. } = &mut self.hosts[host] else { return };
        let (first, end, log) =
            (process.next_slot, process.retriever.retrieved(), process.store.log());
        if first < end {
            tracing::info!("its log grows from {first} to {end} slots out of its archive");
            assert!(end <= log.thinned_below(), "validator {id} skips slots that are not archived");
            let leaves = (first.0..end.0).filter_map(|slot| log.leaf(Slot(slot)).ok().flatten());
            leaves.for_each(|leaf| self.audit.on_leaf(leaf));
            process.next_slot = end;
            self.adopted += end.0 - first.0;
            self.read_unannounced(host);
        }
    }

    pub(super) fn maintain(&mut self, host: HostId) {
        if let Some((summary, stores)) = self.hosts[host].summary().zip(self.hosts[host].stores()) {
            stores.note_summary(&summary);
        }
        let Some(process) = &self.hosts[host].process else { return };
        let [chunks, scrub, archive, shares, blocks, ..] =
            Maintenance::ALL.map(|job| process.store.maintain(job).unwrap_or(false));
        if chunks {
            self.check_holding(host);
        }
        let machine = &mut self.hosts[host];
        if machine.restoring && machine.is_restored() {
            machine.restoring = false;
            self.truth.signed.on_restored(machine.id);
            self.check_restored(host);
        }
        let next = self.within(if chunks || scrub || archive || shares || blocks {
            CHORES_EVERY / 100
        } else {
            CHORES_EVERY
        });
        self.give_turn(next, host, Turn::Maintenance);
    }

    /// Shows the audit what a reader of this host would be given.
    fn read(&mut self, host: HostId, event: Event) {
        self.truth.on_retrieval(self.hosts[host].id, &event);
        if let Event::Retrieved(entries) | Event::Recalled(entries) = &event {
            for entry in entries {
                self.check_miscoded(entry);
                self.port_has_entry(host, entry);
            }
        }
        let Some(process) = &mut self.hosts[host].process else { return };
        match event {
            Event::Retrieved(entries) => {
                for entry in entries {
                    assert_eq!(entry.slot(), process.next_slot, "prefix: host {host} skips");
                    process.next_slot = process.next_slot.next();
                    self.audit.on_entry(&entry);
                }
            }
            Event::Recalled(entries) => {
                for entry in entries {
                    process.recalled.insert(entry.slot());
                    self.audit.on_entry(&entry);
                }
            }
            Event::Certified(certified) => {
                process.certified = certified.checkpoint.slots;
                self.check_compact_proof(host, &certified);
            }
            Event::Proved(proof) => {
                assert_eq!(
                    proof.verify(self.signers_of(&proof.acks)),
                    Ok(()),
                    "host {host} has a false proof"
                );
                self.audit.on_leaf(proof.leaf);
            }
            Event::Coordinator(_) | Event::Unheld(_) => unreachable!("a validator has no shards"),
        }
    }

    fn check_compact_proof(&mut self, host: HostId, certified: &Certified) {
        let Some(last) = certified.checkpoint.slots.0.checked_sub(1) else { return };
        let stores = self.hosts[host].stores();
        if let Some(proof) = stores.and_then(|stores| stores.prove(Slot(last), certified)) {
            assert_eq!(
                proof.verify(self.signers_of(&proof.acks)),
                Ok(()),
                "host {host} has a false checkpoint"
            );
            self.audit.on_leaf(proof.leaf);
        }
    }

    /// Shows the audit the slots that a host's last incarnation made durable and never announced.
    /// It may be the only host that downloads. Those that it lacks whole, it is asked to get back.
    pub(super) fn read_unannounced(&mut self, host: HostId) {
        let retrieved = self.hosts[host].retrieved();
        let slots = (0..retrieved.0).map(Slot);
        for slot in Vec::from_iter(slots.filter(|slot| !self.audit.has_read(*slot))) {
            match self.hosts[host].stores().and_then(|stores| stores.read(slot)) {
                Some(entry) => self.audit.on_entry(&entry),
                None => self.tell_retriever(host, Input::Recall(slot..retrieved)),
            }
        }
    }

    /// Reads a host's log back from its disk, from `from` to the first slot that it lacks whole,
    /// which it is asked to get back. Returns that slot.
    pub fn read_back(&mut self, host: HostId, from: Slot) -> Slot {
        let (mut slot, retrieved) = (from, self.hosts[host].retrieved());
        while let Some(stores) = self.hosts[host].stores().filter(|_| slot < retrieved) {
            match stores.read(slot) {
                Some(entry) => self.audit.on_entry(&entry),
                None if self.hosts[host].recalled(slot) => {}
                None => {
                    self.tell_retriever(host, Input::Recall(slot..retrieved));
                    break;
                }
            }
            slot = slot.next();
        }
        slot
    }
}
