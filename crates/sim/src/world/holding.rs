//! Rule S1, checked on the disks: an honest validator can produce every chunk that it voted for,
//! until the batch is void, or is clean and in its whole log, or a checkpoint of q releases it.

use tidelog_core::{Header, Slot};
use tidelog_protocol::Write;
use tidelog_store::Judged;

use super::World;
use crate::network::HostId;

/// What one disk must hold.
#[derive(Default)]
pub(crate) struct Holding {
    chunks: Vec<Header>,
    /// The longest prefix that it was ever released from.
    released: Slot,
}

impl Holding {
    pub(super) fn release(&mut self, slots: Slot) {
        self.released = self.released.max(slots);
    }
}

impl World {
    /// Notes the chunks among an honest host's durable `writes`.
    pub(super) fn note_chunks(&mut self, host: HostId, writes: &[Write]) {
        for write in writes {
            if let Write::Chunk(header, _) = write {
                self.truth.on_chunk(header);
                self.hosts[host].holding.chunks.push(*header);
            }
        }
    }

    /// Looks up every chunk that a host still owes. A read that fails proves nothing.
    pub fn check_holding(&mut self, host: HostId) {
        let (truth, host) = (&self.truth, &mut self.hosts[host]);
        let Some(store) = host.process.as_ref().map(|process| &process.store) else { return };
        let Holding { chunks, released } = &mut host.holding;
        chunks.retain(|header| {
            let slot = truth.slot_of(header);
            let is_whole = |slot| matches!(store.log().judged(slot), Ok(Some(Judged::Clean)));
            let is_owed = match slot {
                Some(slot) => slot >= *released && !is_whole(slot),
                None => truth.is_unordered(&header.tip()),
            };
            assert!(
                !is_owed || !matches!(store.chunk(header, slot.unwrap_or_default()), Ok(None)),
                "validator {} has dropped its chunk of slot {slot:?}: {header:?}",
                host.id
            );
            is_owed
        });
    }
}
