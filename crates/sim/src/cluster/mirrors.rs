//! What a story can do with mirrors. They are named by their node ids, which follow the numbers of the
//! validators and their twins.

use std::sync::Arc;

use rand::RngExt;
use tidelog_core::{Body, Digest, NodeId, Peer, Slot};
use tidelog_node::reading::LogStores;
use tidelog_protocol::retrieval::{self, Storage};
use tidelog_protocol::{Input, Summary};
use tidelog_store::{ArchiveCopy, FolderArchive, Inspection, LogEntry, MemoryDisk, Place, fsck};

use super::Cluster;
use crate::lies::Lie;
use crate::world::{Bucket, Mirror, MirrorProcess};
use crate::{MirrorTraffic, Request};

impl Cluster {
    /// Starts a mirror that is not running.
    pub fn start_mirror(&mut self, id: u16) -> &mut Self {
        self.world.start_mirror(NodeId(id));
        self
    }

    /// Cuts a mirror's power.
    pub fn kill_mirror(&mut self, id: u16) -> &mut Self {
        self.world.stop_mirror(NodeId(id));
        self.mirror_disk(id).power_cut();
        self
    }

    /// Kills a mirror, and gives it an empty disk on which its log is to begin `from` this slot.
    pub fn wipe_mirror(&mut self, id: u16, from: Slot) -> &mut Self {
        let empty = MemoryDisk::new(self.world.rng.random());
        self.world.mirror_mut(NodeId(id)).from = from;
        self.roll_back_mirror(id, empty)
    }

    /// Kills a mirror, and gives it back an old copy of its disk, which lacks all handover proofs.
    pub fn roll_back_mirror(&mut self, id: u16, copy: MemoryDisk) -> &mut Self {
        let mirror = self.world.mirror_mut(NodeId(id));
        (mirror.disk, mirror.stored_epoch) = (Arc::new(copy), None);
        self.kill_mirror(id)
    }

    /// A mirror's disk, to fill, to fail or to copy.
    pub fn mirror_disk(&self, id: u16) -> &MemoryDisk {
        &self.world.mirror(NodeId(id)).disk
    }

    /// From now on a mirror reaches all but these `peers`.
    pub fn cut_off_mirror(&mut self, id: u16, peers: Vec<Peer>) -> &mut Self {
        let before =
            std::mem::replace(&mut self.world.mirror_mut(NodeId(id)).cut_off, peers.clone());
        before.into_iter().chain(peers).for_each(|it| self.world.reconnect_mirror(NodeId(id), it));
        self
    }

    /// From now on one of the [`Shape::lying_mirrors`](crate::Shape::lying_mirrors) tells exactly these lies.
    pub fn mirror_lies(&mut self, id: u16, lies: impl IntoIterator<Item = Lie>) -> &mut Self {
        let misbehaviour = self.world.mirror(NodeId(id)).misbehaviour.as_ref();
        misbehaviour.expect("the shape names it as a liar").set_lies(lies.into_iter().collect());
        self
    }

    /// Begins a current read at a mirror, which has a validator order its barrier.
    pub fn read_current_at_mirror(&mut self, id: u16) -> Request {
        let request = self.world.audit.hand_in(Default::default(), None);
        let nonce = Digest(self.world.rng.random());
        self.world.tell_follower(NodeId(id), Input::Barrier { ticket: request.0, nonce });
        request
    }

    /// Asks a mirror for both kinds of proof of a slot. They are verified when they come.
    pub fn ask_mirror_for_proofs(&mut self, id: u16, slot: Slot) -> &mut Self {
        let id = NodeId(id);
        self.world.tell_mirrors_retriever(id, retrieval::Input::Prove(slot));
        if let Some(full) =
            self.world.mirror(id).process.as_ref().and_then(|it| it.stores.block_of(slot))
        {
            self.world.tell_follower(id, Input::Prove { slot, block: full.block.number });
        }
        self
    }

    /// Where the slots end that a mirror has given its readers.
    pub fn mirrored(&self, id: u16) -> Slot {
        self.world.mirror(NodeId(id)).retrieved()
    }

    /// A running mirror's stores.
    pub fn mirror_stores(&self, id: u16) -> &LogStores {
        &self.mirror_process(id).stores
    }

    /// A running mirror's summary.
    pub fn mirror_summary(&self, id: u16) -> Summary {
        self.mirror_process(id).follower.summary()
    }

    /// What `fsck` finds on a mirror's disk.
    pub fn inspect_mirror(&self, id: u16) -> Inspection {
        let disk = Arc::new(self.mirror_disk(id).snapshot());
        let archive = Arc::new(FolderArchive::new(disk.clone()));
        fsck(disk, archive, self.world.mirror_settings(NodeId(id)), |_, _| ())
            .expect("the disk works")
    }

    /// What has been sent to or by mirrors since the last call, by sender and receiver.
    pub fn take_mirror_traffic(&mut self) -> Vec<((Peer, Peer), MirrorTraffic)> {
        std::mem::take(&mut self.world.mirror_traffic).into_iter().collect()
    }

    /// Lets time pass until every running honest mirror can read its part of the log whole from its own disk.
    #[track_caller]
    pub fn run_until_mirrored(&mut self) -> &mut Self {
        let end = self.ordered();
        for id in self.honest_mirrors() {
            let mut next = Slot(0);
            self.run_until(&format!("mirror {id} to have the log"), |Cluster { world, .. }| {
                let mirror = world.mirror(NodeId(id));
                let Some(process) = mirror.process.as_ref().filter(|_| mirror.has_caught_up(end))
                else {
                    return false;
                };
                let stores = process.stores.clone();
                next = next.max(stores.first_slot());
                while let Some(entry) =
                    stores.read(next).filter(|_| stores.block_of(next).is_some())
                {
                    world.audit.on_entry(&entry);
                    next = next.next();
                }
                next >= end
            });
        }
        self.world.audit.check_saved();
        self
    }

    /// Lets time pass until a running mirror shows no gap, and then reads its bucket as an offline
    /// mirror would. Every slot must prove its own verdict.
    #[track_caller]
    pub fn run_until_bucket_is_whole(&mut self, id: u16) -> &mut Self {
        let end = self.run_until_mirrored().mirrored(id);
        let bucket = Bucket::on(self.world.mirror(NodeId(id)).disk.clone());
        let copy = || ArchiveCopy::new(vec![Place::Bucket(bucket.clone())]);
        self.run_until("its bucket to have no gap", |it| {
            it.mirror_stores(id).store().health().gaps.uncopied_slots == 0
                && copy().furthest().is_ok_and(|it| it >= end)
        });
        let (stores, copy) = (self.mirror_stores(id), copy());
        for slot in (stores.first_slot().0..end.0).map(Slot) {
            let (entry, code) =
                (stores.read(slot).expect("it is mirrored"), stores.store().sizes().at(slot));
            let judge = |LogEntry { bytes, chunks, .. }| {
                let body =
                    if chunks.is_empty() { Body::Batch(bytes) } else { Body::Chunks(chunks) };
                body.judge(code, slot, &entry.header).ok()
            };
            let verdict = copy.entry(slot, judge).expect("the disk works");
            assert!(verdict == Some(entry.batch), "the bucket cannot prove slot {slot}");
        }
        self
    }

    /// Those that are switched on.
    pub(crate) fn honest_mirrors(&self) -> Vec<u16> {
        let is_meant = |it: &&Mirror| it.switched_on && it.misbehaviour.is_none();
        self.world.mirrors.iter().filter(is_meant).map(|it| it.id.0).collect()
    }

    pub(super) fn describe_mirrors(&self) -> String {
        let describe = |it: &Mirror| {
            let state = it.process.as_ref().map(|MirrorProcess { stores, follower, .. }| {
                (
                    stores.first_slot(),
                    stores.first_gap(),
                    follower.summary(),
                    stores.store().health(),
                )
            });
            format!("  mirror {}: retrieved {}, {state:?}\n", it.id, it.retrieved())
        };
        self.world.mirrors.iter().map(describe).collect()
    }

    fn mirror_process(&self, id: u16) -> &MirrorProcess {
        self.world.mirror(NodeId(id)).process.as_ref().expect("the mirror is running")
    }
}
