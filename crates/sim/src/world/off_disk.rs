//! A host's witness (rule X18): a bucket that outlives its disk, behind the real [`Gate`].

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::ValidatorId;
use tidelog_node::{Appointment, Gate, Surroundings};
use tidelog_protocol::Input;
use tidelog_protocol::wire::WitnessStamp;
use tidelog_store::{Error, FolderArchive, MemoryDisk, Witness};

use super::host::{Host, Process};
use super::{Turn, World};
use crate::Shape;
use crate::network::HostId;

const INTERVAL: Duration = Duration::from_secs(1);
/// The longest that the first read takes, so that it may come before or after the peers' answers.
const READ_TIME: Duration = Duration::from_millis(100);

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
        Gate::new(Witness::in_archive(archive, owner, key), Surroundings::default())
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

impl World {
    pub(super) fn begin_witnessing(&mut self, host: HostId) {
        if self.hosts[host].off_disk.is_some() {
            let at = self.within(READ_TIME);
            self.give_turn(at, host, Turn::Witness);
        }
    }

    /// Reads the witness, if this process has not since its start or its last failure to write there.
    pub(super) fn visit_witness(&mut self, host: HostId) {
        self.give_turn(self.now + INTERVAL, host, Turn::Witness);
        let Host {
            id,
            off_disk: Some(off_disk @ OffDisk { is_reachable: true, .. }),
            process: Some(process @ Process { gate: None, .. }),
            ..
        } = &mut self.hosts[host]
        else {
            return;
        };
        let mut gate = off_disk.gate(&self.shape, *id);
        // The bucket can be read, so this fails only while it waits for its operator.
        let Ok(testimony) = gate.consult(&process.store) else { return };
        (process.gate, process.testimony) =
            (Some((gate, off_disk.bucket.clone())), Some(testimony.clone()));
        self.tell_orderer(host, Input::Witness(testimony));
    }
}
