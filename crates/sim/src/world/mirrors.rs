//! A mirror: the real follower, retriever and stores. All that an honest one shows its readers is
//! held against what the validators have decided.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{Epoch, FullBlock, NodeId, Peer};
use tidelog_node::ordering::{follow, stage};
use tidelog_node::reading::LogStores;
use tidelog_protocol::retrieval::{self, Job, Task, Transfer};
use tidelog_protocol::{Event, Input, Ordering, Retriever, Retrieving};
use tidelog_store::{Commit, Maintenance, Settings, Store};

use super::mirror_state::{Mirror, MirrorPayload, MirrorProcess, MirrorTurn};
use super::{Bucket, Happening, World};

/// How long after its disk has failed a mirror is started again.
const RETRY: Duration = Duration::from_millis(500);
const CHORES_EVERY: Duration = Duration::from_millis(400);

impl World {
    pub fn mirror(&self, id: NodeId) -> &Mirror {
        &self.mirrors[usize::from(id.0) - self.hosts.len()]
    }

    pub fn mirror_mut(&mut self, id: NodeId) -> &mut Mirror {
        &mut self.mirrors[usize::from(id.0) - self.hosts.len()]
    }

    pub fn mirror_settings(&self, id: NodeId) -> Settings {
        let me = Peer::Mirror(id);
        Settings { me, first_slot: Some(self.mirror(id).from), ..self.shape.settings(me.chunk()) }
    }

    /// Starts the mirror unless it runs. On a disk that fails, it keeps trying.
    pub fn start_mirror(&mut self, id: NodeId) {
        self.mirror_mut(id).switched_on = true;
        if self.mirror(id).process.is_some() {
            return;
        }
        let Some(process) = self.open_mirror(id) else {
            return self.give_mirror_turn(self.now + RETRY, id, MirrorTurn::Start);
        };
        self.mirror_mut(id).process = Some(process);
        self.give_mirror_turn(self.now, id, MirrorTurn::Poll);
        self.give_mirror_turn(self.now, id, MirrorTurn::Maintenance);
        self.peers().into_iter().for_each(|peer| self.reconnect_mirror(id, peer));
    }

    fn open_mirror(&self, id: NodeId) -> Option<MirrorProcess> {
        let Mirror { disk, misbehaviour, keychain, stored_epoch, .. } = self.mirror(id);
        let epoch = stored_epoch.clone().unwrap_or_else(|| Epoch::founding(&**keychain));
        let archive = Bucket::on(disk.clone());
        let store = Arc::new(Store::open(disk.clone(), archive, self.mirror_settings(id)).ok()?.0);
        store.log().set_has_shards(false);
        let (follower, newest) = follow(&store, keychain.clone(), epoch.clone(), id).ok()?;
        let mut retriever = Retriever::at_mirror(epoch.verifier.clone(), id, store.log().len());
        if let Some(newest) = newest {
            retriever.handle(Duration::ZERO, retrieval::Input::Block(newest));
        }
        let (follower, retriever): (Box<dyn Ordering>, Box<dyn Retrieving>) = match misbehaviour {
            Some(it) => (it.wrap_follower(Box::new(follower)), it.wrap_retriever(retriever, None)),
            None => (Box::new(follower), Box::new(retriever)),
        };
        let (stores, started, (alarm, unsynced)) =
            (LogStores::new(store), self.now, Default::default());
        Some(MirrorProcess { stores, epoch, follower, retriever, started, alarm, unsynced })
    }

    pub fn stop_mirror(&mut self, id: NodeId) {
        let mirror = self.mirror_mut(id);
        (mirror.process, mirror.switched_on) = (None, false);
        mirror.incarnation += 1;
    }

    pub fn tell_follower(&mut self, id: NodeId, input: Input) {
        self.wake_mirror(id, |process, now| process.follower.handle(now, input));
    }

    pub fn tell_mirrors_retriever(&mut self, id: NodeId, input: retrieval::Input) {
        self.wake_mirror(id, |process, now| process.retriever.handle(now, input));
    }

    fn wake_mirror(&mut self, id: NodeId, tell: impl FnOnce(&mut MirrorProcess, Duration)) {
        let now = self.now;
        let Some(process) = &mut self.mirror_mut(id).process else { return };
        tell(process, now - process.started);
        if process.alarm.wake() {
            let soon = self.soon();
            self.give_mirror_turn(soon, id, MirrorTurn::Poll);
        }
    }

    fn give_mirror_turn(&mut self, at: Duration, id: NodeId, turn: MirrorTurn) {
        self.schedule(at, Happening::AtMirror(id, self.mirror(id).incarnation, turn));
    }

    pub(super) fn take_mirror_turn(&mut self, id: NodeId, turn: MirrorTurn) {
        let _span = tracing::info_span!("mirror", id = id.0, at = ?self.now).entered();
        match turn {
            MirrorTurn::Start => self.start_mirror(id),
            MirrorTurn::Poll => self.poll_mirror(id),
            MirrorTurn::Sync => self.sync_mirror(id),
            MirrorTurn::Job(job) => self.perform_at_mirror(id, job),
            MirrorTurn::Maintenance => {
                let Some(process) = &self.mirror(id).process else { return };
                let more = Maintenance::ALL.map(|it| process.stores.store().maintain(it));
                let has_more = more.iter().any(|it| matches!(it, Ok(true)));
                let next = self.within(CHORES_EVERY / if has_more { 100 } else { 1 });
                self.give_mirror_turn(next, id, MirrorTurn::Maintenance);
            }
        }
    }

    fn poll_mirror(&mut self, id: NodeId) {
        let (me, now) = (Peer::Mirror(id), self.now);
        let Some(MirrorProcess { stores, follower, retriever, started, alarm, unsynced, .. }) =
            &mut self.mirror_mut(id).process
        else {
            return;
        };
        let (mut step, retrieval) =
            (follower.poll(now - *started), retriever.poll(now - *started, stores));
        let wake = alarm.set(now, *started + follower.deadline().min(retriever.deadline()));
        let (requests, epoch, entered) =
            (mem::take(&mut step.to_feeds), step.epoch, step.entered.clone());
        let has_news = !step.events.is_empty() || entered.is_some();
        let begins_sync = unsynced.is_empty() && has_news;
        unsynced.extend(has_news.then_some(step));
        if let Some(entered) = entered {
            let begun = self.epoch.as_ref().map_or(0, Epoch::number);
            assert!(epoch <= begun, "mirror {id} is in {entered:?}, which has not begun");
            self.audit.chains.note("mirror-enters");
            self.reconnect_mirrors_after(|world| {
                world.mirror_mut(id).process.as_mut().expect("it was just polled").epoch = entered
            });
        }
        if begins_sync {
            let done = self.within(self.shape.sync_time);
            self.give_mirror_turn(done, id, MirrorTurn::Sync);
        }
        wake.into_iter().for_each(|at| self.give_mirror_turn(at, id, MirrorTurn::Poll));
        for (to, request) in requests {
            self.send_seatless(me, to.into(), MirrorPayload::Request(epoch, request));
        }
        self.carry_out_retrieval(id, retrieval);
    }

    fn carry_out_retrieval(&mut self, id: NodeId, step: retrieval::Step) {
        let mut sends = step.sends;
        for transfer in step.transfers {
            if let Transfer::Upload { to, tag, parts, .. } = transfer {
                sends.extend(parts.into_iter().map(|part| (to, part)));
                self.tell_mirrors_retriever(id, retrieval::Input::Uploaded(to, tag));
            }
        }
        for (to, envelope) in sends {
            self.send_seatless(Peer::Mirror(id), to, MirrorPayload::Bulk(envelope));
        }
        for job in step.jobs {
            let soon = self.within(self.shape.sync_time);
            self.give_mirror_turn(soon, id, MirrorTurn::Job(job));
        }
        if self.mirror(id).misbehaviour.is_none() {
            step.events.into_iter().for_each(|event| self.check_mirrors_reading(id, event));
        }
    }

    /// A failed write ends the process, and its supervisor starts it again.
    fn sync_mirror(&mut self, id: NodeId) {
        let Some(process) = &mut self.mirror_mut(id).process else { return };
        let (mut commit, mut events, mut entered) = (Commit::default(), Vec::new(), None);
        for step in mem::take(&mut process.unsynced) {
            step.writes.into_iter().for_each(|write| stage(&mut commit, write));
            let began_in = step.epoch - u64::from(step.entered.is_some());
            events.extend(step.events.into_iter().map(|event| (began_in, event)));
            entered = step.entered.or(entered);
        }
        if process.stores.store().commit(&commit).is_err() {
            self.stop_mirror(id);
            self.mirror_mut(id).switched_on = true;
            return self.give_mirror_turn(self.now + RETRY, id, MirrorTurn::Start);
        }
        if let Some(epoch) = entered {
            self.mirror_mut(id).stored_epoch = Some(epoch.clone());
            self.tell_mirrors_retriever(id, retrieval::Input::Epoch(epoch));
        }
        for (epoch, event) in events {
            if self.mirror(id).misbehaviour.is_none() {
                self.check_mirrors_order(id, epoch, &event);
            }
            if let Event::Block(full) = event {
                self.tell_mirrors_retriever(id, retrieval::Input::Block(full));
            }
        }
    }

    fn perform_at_mirror(&mut self, id: NodeId, job: Job) {
        if let (Task::Backfill(blocks), None) = (job.task(), &self.mirror(id).misbehaviour) {
            blocks.iter().for_each(|full| self.check_mirrors_block(id, full));
        }
        let Some(process) = &self.mirror(id).process else { return };
        let done = job.run(|task| process.stores.perform(task));
        self.tell_mirrors_retriever(id, done);
    }

    fn check_mirrors_block(&mut self, id: NodeId, full: &FullBlock) {
        assert!(
            full.is_consistent() && full.decision.is_empty(),
            "prefix: mirror {id} takes a false block: {full:?}"
        );
        self.audit.on_block(full);
    }

    fn check_mirrors_order(&mut self, id: NodeId, epoch: u64, event: &Event) {
        match event {
            Event::Block(full) => self.check_mirrors_block(id, full),
            Event::Saved(proof) => {
                assert!(proof.acks[0].epoch >= epoch, "mirror {id} proves with former keys");
                assert_eq!(
                    proof.verify(self.signers_of(&proof.acks)),
                    Ok(()),
                    "mirror {id} has a false proof"
                );
                self.audit.chains.note("mirror-proves-order");
            }
            _ => self.audit.on_event(&self.truth.epochs, Peer::Mirror(id).chunk(), event),
        }
    }

    fn check_mirrors_reading(&mut self, id: NodeId, event: retrieval::Event) {
        match event {
            retrieval::Event::Retrieved(entries) | retrieval::Event::Recalled(entries) => {
                for entry in &entries {
                    self.check_miscoded(entry);
                    self.audit.on_entry(entry);
                }
            }
            retrieval::Event::Proved(proof) => {
                assert_eq!(
                    proof.verify(self.signers_of(&proof.acks)),
                    Ok(()),
                    "mirror {id} has a false proof"
                );
                self.audit.on_leaf(proof.leaf);
                self.audit.chains.note("mirror-proves-leaf");
            }
            retrieval::Event::Certified(_) => {}
            retrieval::Event::Coordinator(_) | retrieval::Event::Unheld(_) => {}
        }
    }
}
