//! One machine: its disk, which lasts, and its process, which does not.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use tidelog_core::{Epoch, Keychain, Signer, Slot, Timestamp, ValidatorId};
use tidelog_node::Gate;
use tidelog_node::ordering;
use tidelog_node::reading::LogStores;
use tidelog_protocol::retrieval;
use tidelog_protocol::wire::WitnessStamp;
use tidelog_protocol::{
    Input, Ordering, Releases, Retriever, Retrieving, Setup, Step, Summary, Testimony, VotingState,
};
use tidelog_store::{FolderArchive, Found, MemoryDisk, Store};

use super::holding::Holding;
use super::off_disk::OffDisk;
use super::tasks::Stall;
use super::{Alarm, Turn, World};
use crate::Shape;
use crate::lies::Misbehaviour;
use crate::machines::Load;
use crate::network::HostId;
use crate::vault::HeldKeys;
use crate::witness::{Watched, Witness};

/// How often a validator that cannot read or write tries its disk again.
const RETRY: Duration = Duration::from_millis(500);

pub(crate) struct Host {
    pub id: ValidatorId,
    pub disk: Arc<MemoryDisk>,
    pub off_disk: Option<OffDisk>,
    /// The longest that a sync takes.
    pub sync_time: Duration,
    /// How long a write to its witness takes.
    pub witness_time: Duration,
    pub stall: Option<Stall>,
    /// The setting with which it starts next, and with which it runs.
    pub vote_only: bool,
    /// `None` for an honest host.
    pub misbehaviour: Option<Misbehaviour>,
    pub witness: Witness,
    pub holding: Holding,
    /// Its disk has at some time been wiped, rolled back or damaged.
    pub harmed: bool,
    /// It has an old disk, and has not shown yet whether it will notice.
    pub rolled_back: bool,
    /// It has gone on from an old disk that no witness could expose, and so counts as a liar.
    pub has_missed_a_roll_back: bool,
    /// It has been given an empty disk, and has not said yet that it is restored.
    pub restoring: bool,
    /// It has been started, though perhaps its disk has not let a process come up yet.
    pub switched_on: bool,
    /// How many orderers it has had. Each forgets what its clients were still waiting for.
    pub orderers: u32,
    /// Its key files and the epoch of its last orderer, if the cluster hands over.
    pub keychain: Option<Arc<HeldKeys>>,
    pub epoch: Option<Epoch>,
    pub(super) signer: Arc<Watched>,
    /// The number of its incarnation, which rises at every stop.
    pub(super) incarnation: u32,
    pub(super) process: Option<Process>,
}

pub(super) struct Process {
    pub store: Arc<Store>,
    pub stores: LogStores,
    /// A process has a clock of its own, which starts at zero.
    pub started: Duration,
    /// `None` between a failed commit and the reopening.
    pub orderer: Option<Box<dyn Ordering>>,
    pub orderer_alarm: Alarm,
    /// The true time of the first input that the orderer has had since its last poll.
    pub woken_at: Option<Timestamp>,
    /// What its witness has said, if it has been read or there is none.
    pub testimony: Option<Testimony>,
    /// Its witness while that works, and the bucket that was read.
    pub gate: Option<(Gate, Arc<MemoryDisk>)>,
    pub pipeline: Pipeline,
    /// A harmed validator's state as of its last step. The orderer may have had input since.
    pub stepped_state: Option<VotingState>,
    pub retriever: Box<dyn Retrieving>,
    pub retriever_alarm: Alarm,
    /// The slot that readers must be given next.
    pub next_slot: Slot,
    /// The length of its newest checkpoint with f + 1 acks.
    pub certified: Slot,
    /// The slots that readers were given again, rebuilt from peers.
    pub recalled: BTreeSet<Slot>,
}

/// One orderer's steps on their way through the disk and the witness.
#[derive(Default)]
pub(super) struct Pipeline {
    /// The steps that wait for the disk. While there are any, a sync is scheduled or under way.
    pub unsynced: Vec<Step>,
    /// So many of those are written, and wait out the [time of their syncs](Shape::time_of_each_sync).
    pub syncing: usize,
    pub releases: Releases,
    /// The stamp that is on its way to the witness.
    pub covering: Option<WitnessStamp>,
    /// What the orderer is to be told before its next poll, or at once if it `awaits_cover`.
    pub covered: Option<Input>,
    pub awaits_cover: bool,
}

impl Host {
    pub(super) fn found(
        shape: &Shape,
        signer: Arc<Watched>,
        liars: &Misbehaviour,
        seed: u64,
    ) -> Self {
        let id = signer.id();
        let disk = Arc::new(MemoryDisk::new(seed));
        ordering::create(disk.clone(), &shape.settings(id)).expect("a new disk takes writes");
        Self {
            id,
            disk,
            off_disk: shape.has_witnesses.then(|| OffDisk::new(shape, id)),
            sync_time: shape.sync_time,
            witness_time: shape.witness_time,
            stall: None,
            vote_only: shape.vote_only.contains(&id),
            misbehaviour: shape.liars.contains(&id).then(|| liars.accomplice(seed)),
            witness: Witness::default(),
            holding: Holding::default(),
            harmed: false,
            rolled_back: false,
            has_missed_a_roll_back: false,
            restoring: false,
            switched_on: false,
            orderers: 0,
            keychain: None,
            epoch: None,
            signer,
            incarnation: 0,
            process: None,
        }
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub(super) fn has_orderer(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.orderer.is_some())
    }

    pub fn summary(&self) -> Option<Summary> {
        Some(self.process.as_ref()?.orderer.as_ref()?.summary())
    }

    pub fn is_restored(&self) -> bool {
        self.summary().zip(self.stores()).is_some_and(|(summary, stores)| {
            summary.state == VotingState::Voting
                && stores.unrestored(&summary, self.retrieved()) == 0
                && stores.lost_recent_block(&summary).is_none()
        })
    }

    pub fn retrieved(&self) -> Slot {
        self.process.as_ref().map_or(Slot(0), |process| process.next_slot)
    }

    pub fn certified(&self) -> Slot {
        self.process.as_ref().map_or(Slot(0), |process| process.certified)
    }

    pub(super) fn recalled(&self, slot: Slot) -> bool {
        self.process.as_ref().is_some_and(|process| process.recalled.contains(&slot))
    }

    pub fn stores(&self) -> Option<&LogStores> {
        self.process.as_ref().map(|process| &process.stores)
    }
}

impl World {
    /// Starts the host's process unless it runs. On a disk that fails, it keeps trying.
    pub fn start(&mut self, host: HostId) {
        self.hosts[host].switched_on = true;
        let Host { id, disk, process: None, misbehaviour, signer, vote_only, .. } =
            &self.hosts[host]
        else {
            return;
        };
        let archive = Arc::new(FolderArchive::new(disk.clone()));
        let (store, found) = match Store::open(disk.clone(), archive, self.shape.settings(*id)) {
            Ok((store, found)) => (Arc::new(store), found),
            Err(error) => return self.retry_disk(host, &error),
        };
        let next_slot = store.log().len();
        let retriever = Retriever::new(self.keys.verifier.clone(), signer.clone(), next_slot);
        self.hosts[host].process = Some(Process {
            stores: LogStores::new(store.clone()).with_vote_only(*vote_only),
            retriever: match misbehaviour {
                Some(misbehaviour) => {
                    misbehaviour.wrap_retriever(retriever, Some(self.keys.signer(*id)))
                }
                None => Box::new(retriever),
            },
            started: self.now,
            orderer: None,
            orderer_alarm: Alarm::default(),
            woken_at: None,
            testimony: self.hosts[host].off_disk.is_none().then(Testimony::default),
            gate: None,
            pipeline: Pipeline::default(),
            stepped_state: None,
            retriever_alarm: Alarm::default(),
            next_slot,
            certified: Slot(0),
            recalled: BTreeSet::new(),
            store,
        });
        self.begin_ordering(host, found);
        if self.hosts[host].misbehaviour.is_none() {
            self.read_unannounced(host);
        }
        self.give_turn(self.now, host, Turn::PollRetriever);
        self.give_turn(self.now, host, Turn::Maintenance);
        self.begin_witnessing(host);
        if self.shape.hands_over {
            self.give_turn(self.now, host, Turn::Leave(None));
        }
        (0..self.hosts.len()).for_each(|peer| self.reconnect(host, peer));
        let me = self.hosts[host].id.into();
        self.shape.mirror_ids().for_each(|mirror| self.reconnect_mirror(mirror, me));
    }

    /// Ends the host's process. What it wrote stays in the disk's cache, and what it sent travels
    /// on.
    pub fn stop(&mut self, host: HostId) {
        self.hosts[host].process = None;
        self.network.loads.entry(host).and_modify(|it| *it = Load::new(it.machine));
        self.hosts[host].switched_on = false;
        self.hosts[host].incarnation += 1;
    }

    pub(super) fn retry_disk(&mut self, host: HostId, error: &impl Display) {
        tracing::info!("the disk has failed: {error}");
        self.give_turn(self.now + RETRY, host, Turn::Reopen);
    }

    pub(super) fn reopen(&mut self, host: HostId) {
        match &self.hosts[host].process {
            None => self.start(host),
            Some(Process { orderer: Some(_), .. }) => {}
            Some(process) => match process.store.reopen() {
                Ok(found) => self.begin_ordering(host, found),
                Err(error) => self.retry_disk(host, &error),
            },
        }
    }

    fn begin_ordering(&mut self, host: HostId, found: Found) {
        let Host {
            id,
            signer,
            misbehaviour,
            harmed,
            holding,
            witness,
            keychain,
            process: Some(process),
            ..
        } = &mut self.hosts[host]
        else {
            return;
        };
        let mut setup = Setup {
            verifier: self.keys.verifier.clone(),
            signer: if misbehaviour.is_some() { self.keys.signer(*id) } else { signer.clone() },
            keychain: keychain.clone().map(|it| it as Arc<dyn Keychain>),
            tuning: self.shape.tuning,
            seed: self.rng.random(),
        };
        let now = self.now - process.started;
        let (mut orderer, newest) = match ordering::open(&process.store, found, &setup, now) {
            Ok((orderer, newest)) => (Box::new(orderer), newest),
            Err(error) => return self.retry_disk(host, &error),
        };
        let epoch = orderer.epoch().cloned();
        epoch.iter().for_each(|it| setup.enter(it));
        let has_given_up =
            matches!(orderer.summary().state, VotingState::Recovering { horizon: None });
        assert!(
            !has_given_up || *harmed || misbehaviour.is_some(),
            "validator {id} gives up a disk that was never harmed"
        );
        process.testimony.iter().for_each(|it| orderer.handle(now, Input::Witness(it.clone())));
        if misbehaviour.is_none() {
            self.audit.clocks.on_start(host, orderer.summary().beat);
        }
        witness.pardon_first_proposals();
        // Damage that struck while it ran takes effect now, with all that it has written since.
        if holding.writes_to_damaged_files {
            witness.pardon_lanes();
            if has_given_up {
                self.audit.excuse(*id);
            }
        }
        // A liar may forge its own disk, and checksums do not tell that from a sound one.
        let may_be_forged = *harmed && misbehaviour.is_some();
        let orderer = ordering::feed(orderer, epoch.clone(), &process.store, &setup);
        let mut orderer = match misbehaviour {
            Some(misbehaviour) => misbehaviour.wrap_orderer(orderer, &setup),
            None => orderer,
        };
        orderer.handle(now, Input::Clock(self.audit.clocks.shown_at(host)));
        process.orderer = Some(orderer);
        process.orderer_alarm = Alarm::default();
        if let Some(epoch) = epoch {
            self.enter(host, epoch.clone());
            self.tell_retriever(host, retrieval::Input::Epoch(epoch));
        }
        if let Some(newest) = newest {
            if !may_be_forged {
                self.audit.on_block(&newest);
                self.truth.on_block(&newest, &self.audit.clocks);
            }
            self.truth.on_head(setup.signer.id(), newest.block.number);
            // Its first stamp, which all its votes wait for, will cover that.
            self.truth.on_covered_head(setup.signer.id(), newest.block.number);
            self.tell_retriever(host, retrieval::Input::Block(newest));
        }
        self.hosts[host].orderers += 1;
        self.give_turn(self.now, host, Turn::PollOrderer);
    }
}
