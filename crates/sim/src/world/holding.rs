//! Rules S1 and S7, checked on the disks.
//!
//! An honest validator keeps its share of every batch that it voted for, unless the batch is void.
//! Once its disk is harmed it may lack some, but then it must not say that it is restored.

use tidelog_core::{Chunk, Header, Slot, ValidatorId};
use tidelog_protocol::Write;
use tidelog_store::{Held, Judged, Store};

use super::{Host, World};
use crate::network::HostId;

/// What one disk must hold.
#[derive(Default)]
pub(crate) struct Holding {
    /// The chunks that it has stored since it was last harmed, and still owes.
    chunks: Vec<Header>,
    /// The ordered batches that it voted for and then got whole, or whose chunks a harm may have hit.
    in_doubt: Vec<(Slot, Header)>,
    /// It was damaged while it ran, so what it writes now may be lost as well.
    pub writes_to_damaged_files: bool,
}

impl World {
    /// Notes the chunks among an honest host's durable `writes`.
    pub(super) fn note_chunks(&mut self, host: HostId, writes: &[Write]) {
        let Host { holding, witness, harmed, .. } = &mut self.hosts[host];
        for write in writes {
            match write {
                Write::Chunk(header, _) => {
                    self.truth.on_chunk(header);
                    holding.chunks.extend((!holding.writes_to_damaged_files).then_some(*header));
                }
                // It has found chunks lost, and withdraws all its lane votes so far (rule K6).
                Write::TakeOverLosses(_) if *harmed => witness.pardon_lanes(),
                _ => {}
            }
        }
    }

    /// Any of a host's chunks may be gone. For those that are not ordered, it can withdraw its votes.
    pub fn doubt_holding(&mut self, host: HostId) {
        let Holding { chunks, in_doubt, .. } = &mut self.hosts[host].holding;
        in_doubt.extend(chunks.drain(..).filter_map(|it| Some((self.truth.slot_of(&it)?, it))));
    }

    /// Looks up every chunk that a host still owes and that was not harmed. A read that fails proves nothing.
    pub fn check_holding(&mut self, host: HostId) {
        let (truth, host) = (&self.truth, &mut self.hosts[host]);
        let Some(store) = host.process.as_ref().map(|process| &process.store) else { return };
        let Holding { chunks, in_doubt, .. } = &mut host.holding;
        chunks.retain(|header| {
            let slot = truth.slot_of(header);
            let is_owed = match slot.map(|slot| store.log().judged(slot)) {
                Some(Ok(judged)) => judged.is_none(),
                Some(Err(_)) => return true,
                None => truth.is_unordered(&header.tip()),
            };
            assert!(
                !is_owed
                    || !store
                        .chunks(header, slot.unwrap_or_default())
                        .is_ok_and(|it| it.is_empty()),
                "validator {} has dropped its chunk of slot {slot:?}: {header:?}",
                host.id
            );
            in_doubt.extend(slot.filter(|_| !is_owed).map(|slot| (slot, *header)));
            is_owed
        });
    }

    /// Reads all that a harmed host owes, as its peers might. If anything is missing, it has now met
    /// the damage, and must know that it has something to restore.
    pub fn check_restored(&mut self, host: HostId) {
        let host = &self.hosts[host];
        let is_checked = host.harmed && host.misbehaviour.is_none();
        let Some(process) = host.process.as_ref().filter(|_| is_checked) else { return };
        let in_doubt = host.holding.in_doubt.iter();
        let is_clean = |slot| !self.audit.is_unclean(slot);
        let missing =
            in_doubt.filter(|(slot, it)| lacks(&process.store, *slot, it, is_clean(*slot)));
        let missing = Vec::from_iter(missing.map(|(slot, _)| slot.0));
        assert!(
            missing.is_empty() || !host.is_restored(),
            "validator {} says that it is restored, and has nothing for slots {missing:?}",
            host.id
        );
        // Chunks that were stored after the first harm are in no list, and later harm may have hit them.
        // Left unread, that damage would count against f beside the next phase's.
        for (slot, header) in self.truth.log(self.audit.ordered) {
            _ = process.store.chunk(&header, slot);
        }
    }
}

/// Whether the stores surely cannot give their share of a batch. A chunk without its second path will
/// do only if the batch `is_clean`.
fn lacks(store: &Store, slot: Slot, header: &Header, is_clean: bool) -> bool {
    let thresholds = store.thresholds();
    let counts = |(holder, chunk): &(ValidatorId, Chunk)| {
        let verified = chunk.clone().verify(thresholds, header, *holder);
        verified.is_some_and(|it| is_clean || it.verify_row(thresholds, header).is_some())
    };
    match (store.log().read(slot), store.log().judged(slot), store.chunks(header, slot)) {
        (Ok(Some(Held::Whole(_))), Ok(Some(Judged::Clean)), _) => false,
        (Ok(_), Ok(_), Ok(mut chunks)) if header.length > 0 => {
            chunks.retain(counts);
            chunks.len() < thresholds.k && chunks.iter().all(|(it, _)| *it != store.validator())
        }
        _ => false,
    }
}
