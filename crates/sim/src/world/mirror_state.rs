//! One mirror's machine, and what travels to and from it.

use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{Epoch, NodeId, Peer, Slot};
use tidelog_node::reading::LogStores;
use tidelog_protocol::retrieval::Job;
use tidelog_protocol::wire::retrieval::Envelope;
use tidelog_protocol::wire::{FeedAnswer, FeedRequest};
use tidelog_protocol::{Ordering, Retrieving, Step};
use tidelog_store::MemoryDisk;

use super::alarm::Alarm;
use crate::Shape;
use crate::lies::Misbehaviour;
use crate::vault::Vault;

pub(crate) struct Mirror {
    pub id: NodeId,
    pub disk: Arc<MemoryDisk>,
    pub(super) keychain: Arc<Vault>,
    /// The newest epoch whose proofs that disk has, unless it has none.
    pub stored_epoch: Option<Epoch>,
    /// An old copy of the disk, to roll back to.
    pub backup: Option<MemoryDisk>,
    /// Where its log is to begin, if that is empty at its next start.
    pub from: Slot,
    /// `None` for an honest mirror.
    pub misbehaviour: Option<Misbehaviour>,
    /// The peers that it cannot reach.
    pub cut_off: Vec<Peer>,
    pub switched_on: bool,
    /// It rises at every stop.
    pub incarnation: u32,
    pub process: Option<MirrorProcess>,
}

pub(crate) struct MirrorProcess {
    pub stores: LogStores,
    /// The follower's.
    pub epoch: Epoch,
    pub follower: Box<dyn Ordering>,
    pub retriever: Box<dyn Retrieving>,
    pub(super) started: Duration,
    pub(super) alarm: Alarm,
    /// The steps that wait for the disk. While there are any, a sync is scheduled.
    pub(super) unsynced: Vec<Step>,
}

pub(super) enum MirrorTurn {
    Start,
    Poll,
    Sync,
    Job(Job),
    Maintenance,
}

impl Mirror {
    /// The mirrors of `shape`, with empty disks.
    pub(super) fn all(shape: &Shape, liars: &Misbehaviour) -> Vec<Self> {
        let vault = std::cell::LazyCell::new(|| Vault::new(shape));
        let mirror = |id: NodeId| {
            let seed = shape.seed ^ u64::from(id.0) << 48;
            Self {
                id,
                disk: Arc::new(MemoryDisk::new(seed)),
                keychain: vault.clone(),
                stored_epoch: None,
                backup: None,
                from: Slot(0),
                misbehaviour: shape.lying_mirrors.contains(&id).then(|| liars.accomplice(seed)),
                cut_off: Vec::new(),
                switched_on: false,
                incarnation: 0,
                process: None,
            }
        };
        shape.mirror_ids().map(mirror).collect()
    }

    pub fn epoch_number(&self) -> Option<u64> {
        self.process.as_ref().map(|it| it.epoch.number())
    }

    pub fn retrieved(&self) -> Slot {
        self.process.as_ref().map_or(Slot(0), |it| it.retriever.retrieved())
    }

    /// Whether it has all that it is to have of the slots before `end`, and knows of no damage.
    pub fn has_caught_up(&self, end: Slot) -> bool {
        self.process.as_ref().is_some_and(|MirrorProcess { stores, follower, .. }| {
            self.retrieved() >= end && stores.unrestored(&follower.summary(), self.retrieved()) == 0
        })
    }
}

#[derive(Clone, Debug)]
pub(super) enum MirrorPayload {
    /// These two come with their sender's epoch.
    Request(u64, FeedRequest),
    Answer(u64, FeedAnswer),
    Bulk(Envelope),
}

#[derive(Clone)]
pub(super) struct MirrorPacket {
    pub(super) from: Peer,
    pub(super) to: Peer,
    pub(super) connection: u32,
    pub(super) payload: MirrorPayload,
}

/// The bytes that one node has sent another, of which at least one is a mirror.
#[derive(Clone, Copy, Debug, Default)]
pub struct MirrorTraffic {
    /// Answers of the feed.
    pub feed: usize,
    /// Answers of retrieval.
    pub bulk: usize,
}
