//! A host's witness (rule X18): a bucket that outlives its disk, behind the real
//! [`Gate`](tidelog_node::Gate).

use std::time::Duration;

use tidelog_protocol::Input;

use super::host_state::{Host, OffDisk, Process};
use super::{Turn, World};
use crate::network::HostId;

const INTERVAL: Duration = Duration::from_secs(1);
/// The longest that the first read takes, so that it may come before or after the peers' answers.
const READ_TIME: Duration = Duration::from_millis(100);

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
