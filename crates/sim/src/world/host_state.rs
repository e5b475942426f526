//! One validator's machine, and what lasts or runs on it.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{Digest, Epoch, Header, Signer, Slot, Timestamp, ValidatorId};
use tidelog_node::reading::LogStores;
use tidelog_node::{Appointment, Gate, Surroundings, ordering};
use tidelog_protocol::retrieval::Task;
use tidelog_protocol::wire::WitnessStamp;
use tidelog_protocol::{
    ClockMemory, Input, Ordering, Releases, Retrieving, Step, Summary, Testimony, VotingState,
};
use tidelog_store::{Error, FolderArchive, MemoryDisk, Store};

use super::alarm::Alarm;
use crate::lies::Misbehaviour;
use crate::vault::HeldKeys;
use crate::witness::{Watched, Witness};
use crate::{Request, Shape};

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
    /// It has been given an empty disk, and has not said yet that it is restored.
    pub restoring: bool,
    /// It has been started, though perhaps its disk has not let a process come up yet.
    pub switched_on: bool,
    /// How many orderers it has had. Each forgets what its clients were still waiting for.
    pub orderers: u32,
    /// Its key files and the epoch of its last orderer, if the cluster hands over.
    pub keychain: Option<Arc<HeldKeys>>,
    pub epoch: Option<Epoch>,
    /// What it has believed of its clock since its machine last had a power cut.
    pub clock_memory: Option<ClockMemory>,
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
            restoring: false,
            switched_on: false,
            orderers: 0,
            keychain: None,
            epoch: None,
            clock_memory: None,
            signer,
            incarnation: 0,
            process: None,
        }
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    /// To be called before its orderer ends. A liar's own clock shows anything, so it keeps none.
    pub(super) fn keep_clock_memory(&mut self) {
        let summary = self.summary().filter(|_| self.misbehaviour.is_none());
        self.clock_memory = summary.and_then(|it| it.clock_memory).or(self.clock_memory);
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

/// What one disk must hold.
#[derive(Default)]
pub(crate) struct Holding {
    /// The chunks that it has stored since it was last harmed.
    pub(super) chunks: Vec<Header>,
    /// The ordered batches that it voted for and then got whole, or whose chunks a harm may have hit.
    pub(super) in_doubt: Vec<(Slot, Header)>,
    /// The batches that it voted for and that were parked when a harm may have hit their chunks.
    pub(super) parked_in_doubt: Vec<Header>,
    /// It was damaged while it ran, so what it writes now may be lost as well.
    pub writes_to_damaged_files: bool,
    /// The prefix that it has signed for an earlier program's release, and whose verdicts it must keep.
    pub signed: Slot,
}

pub(crate) struct OffDisk {
    pub bucket: Arc<MemoryDisk>,
    pub is_reachable: bool,
}

impl OffDisk {
    /// The witness of a validator that has never run, as its operator has said.
    pub fn new(shape: &Shape, id: ValidatorId) -> Self {
        let new = Self { bucket: Arc::new(MemoryDisk::new(shape.seed)), is_reachable: true };
        new.gate(shape, id).appoint(Appointment::First).expect("a new bucket takes writes");
        new
    }

    pub fn gate(&self, shape: &Shape, id: ValidatorId) -> Gate {
        let archive = Arc::new(FolderArchive::new(self.bucket.clone()));
        let (owner, key) = (shape.settings(id).owner(), Shape::archive_key(id));
        Gate::new(tidelog_store::Witness::in_archive(archive, owner, key), Surroundings::default())
    }

    /// As with a folder, this fails if the witness is no longer the one that was read.
    pub(super) fn cover(&self, process: &mut Process, stamp: WitnessStamp) -> Result<(), Error> {
        let Process { store, gate, testimony, .. } = process;
        match gate {
            Some((gate, read)) if self.is_reachable && Arc::ptr_eq(read, &self.bucket) => {
                testimony.iter_mut().for_each(|it| it.is_lost = false);
                gate.cover(store, stamp)
            }
            _ => {
                (*gate, *testimony) = (None, None);
                Err(Error::Witness(io::ErrorKind::NotFound.into()))
            }
        }
    }
}

/// A time in which some of a host's threads are busy with other things.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stall {
    pub until: Duration,
    /// For each kind of task: the share that is late, and by how much at most.
    pub judging: (f64, Duration),
    pub writing: (f64, Duration),
    pub reading: (f64, Duration),
}

impl Stall {
    pub(super) fn lateness(&self, task: &Task) -> (f64, Duration) {
        match task {
            Task::Judge(_) => self.judging,
            Task::Append(_) | Task::Repair(_) | Task::KeepShares(_) | Task::Backfill(_) => {
                self.writing
            }
            Task::Serve(..) | Task::LookUp(_) | Task::Survey(..) | Task::FindBare(_) => {
                self.reading
            }
        }
    }
}

/// A left-over batch that another validator has been given.
#[derive(Debug)]
pub(super) struct HandingOn {
    pub(super) root: Digest,
    pub(super) request: Request,
    pub(super) until: Duration,
}

/// One orderer's steps on their way through the disk and the witness.
#[derive(Default)]
pub(super) struct Pipeline {
    /// The steps that wait for the disk. While there are any, a sync is scheduled or under way.
    pub unsynced: Vec<Step>,
    /// So many of those are written, and wait out the [time of their syncs](crate::Shape::time_of_each_sync).
    pub syncing: usize,
    pub releases: Releases,
    /// The stamp that is on its way to the witness.
    pub covering: Option<WitnessStamp>,
    /// What the orderer is to be told before its next poll, or at once if it `awaits_cover`.
    pub covered: Option<Input>,
    pub awaits_cover: bool,
}
