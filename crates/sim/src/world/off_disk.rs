//! A host's witness (rule X18): a bucket that outlives its disk, and is visited once a second.

use std::sync::Arc;
use std::time::Duration;

use tidelog_core::ValidatorId;
use tidelog_protocol::{Input, Testimony};
use tidelog_store::{FolderArchive, MemoryDisk, Witness};

use super::host::Host;
use super::{Turn, World};
use crate::Shape;
use crate::network::HostId;

const INTERVAL: Duration = Duration::from_secs(1);
/// The longest that the first read takes, so that it may come before or after the peers' answers.
const READ_TIME: Duration = Duration::from_millis(100);

pub(crate) struct OffDisk {
    pub bucket: Arc<MemoryDisk>,
    pub is_reachable: bool,
    /// The setting `witness.wait` of the next start.
    pub is_awaited: bool,
}

impl OffDisk {
    pub fn new(shape: &Shape) -> Self {
        Self { bucket: Arc::new(MemoryDisk::new(shape.seed)), is_reachable: true, is_awaited: true }
    }

    fn witness(&self, shape: &Shape, id: ValidatorId) -> Option<Witness> {
        let archive = Arc::new(FolderArchive::new(self.bucket.clone()));
        let (owner, key) = (shape.settings(id).owner(), Shape::archive_key(id));
        self.is_reachable.then(|| Witness::in_archive(archive, owner, key))
    }
}

impl World {
    pub(super) fn begin_witnessing(&mut self, host: HostId) {
        if self.hosts[host].off_disk.is_some() {
            let at = self.within(READ_TIME);
            self.give_turn(at, host, Turn::Witness);
        }
    }

    /// Reads the witness if this process has not yet, and otherwise writes the newest stamp.
    pub(super) fn visit_witness(&mut self, host: HostId) {
        self.give_turn(self.now + INTERVAL, host, Turn::Witness);
        let Host { id, off_disk: Some(off_disk), process: Some(process), .. } =
            &mut self.hosts[host]
        else {
            return;
        };
        let Some(witness) = off_disk.witness(&self.shape, *id) else { return };
        if let Some(stamp) = process.stamp.take() {
            witness.write(&stamp).expect("the bucket takes writes");
        } else if !matches!(process.testimony, Some(Testimony::Read(_))) {
            let testimony = Testimony::Read(witness.read().expect("the bucket can be read"));
            process.testimony = Some(testimony);
            self.tell_orderer(host, Input::Witness(testimony));
        }
    }
}
