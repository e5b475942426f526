//! Rules H10 and H11, checked on the disks: an honest validator can produce every chunk that it voted for,
//! unless the batch is void, or is clean and in its whole log, or an earlier program has released it.
//! Once its disk is harmed it may lack some shares, but then it must not say that it is restored (rule S7).

use tidelog_core::{BlockNumber, Header, Slot};
use tidelog_protocol::Write;
use tidelog_store::{Held, Judged, Store};

use super::World;
use super::host_state::{Holding, Host};
use crate::network::HostId;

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
                Write::TakeOverLosses(_) if *harmed && holding.writes_to_damaged_files => {
                    witness.pardon_lanes();
                }
                _ => {}
            }
        }
    }

    /// Any of a host's chunks may be gone. For those that are not ordered, it can withdraw its votes.
    pub fn doubt_holding(&mut self, host: HostId) {
        let Holding { chunks, in_doubt, parked_in_doubt, .. } = &mut self.hosts[host].holding;
        parked_in_doubt.extend(chunks.iter().filter(|it| self.truth.is_parked(&it.tip())));
        let ordered = chunks.drain(..).filter_map(|it| Some((self.truth.slot_of(&it)?, it)));
        in_doubt.extend(ordered);
    }

    /// Looks up every chunk that a host still owes. A read that fails proves nothing.
    pub fn check_holding(&mut self, host: HostId) {
        let (truth, host) = (&self.truth, &mut self.hosts[host]);
        let Some(store) = host.process.as_ref().map(|process| &process.store) else { return };
        let (Holding { chunks, in_doubt, .. }, released) = (&mut host.holding, store.released());
        chunks.retain(|header| {
            let slot = truth.slot_of(header);
            let is_whole = |slot| matches!(store.log().judged(slot), Ok(Some(Judged::Clean)));
            let is_owed = match slot {
                Some(slot) => slot >= released && !is_whole(slot),
                None => truth.is_unordered(&header.tip()) || truth.is_parked(&header.tip()),
            };
            assert!(
                !is_owed
                    || !matches!(store.chunk(header, slot.unwrap_or_default()), Ok(None))
                    || (slot.is_none() && is_voided_after(truth.newest_block(), store, header)),
                "validator {} has dropped its chunk of slot {slot:?}: {header:?}",
                host.id
            );
            let slot = slot.filter(|_| !is_owed);
            in_doubt.extend(slot.map(|slot| (slot, *header)));
            is_owed
        });
    }

    /// A host that says that it is restored must have its share of each batch that was parked when its disk
    /// was harmed, whether that batch has a slot by now or not (rule K6).
    pub fn check_parked_shares(&mut self, host: HostId) {
        let host = &self.hosts[host];
        let Some(process) = host.process.as_ref().filter(|_| host.is_restored()) else { return };
        for header in &host.holding.parked_in_doubt {
            let is_missing = match self.truth.slot_of(header) {
                Some(slot) => lacks(&process.store, slot, header),
                None => matches!(process.store.chunk(header, Slot(0)), Ok(None)),
            };
            assert!(
                !is_missing || !host.is_restored(),
                "validator {} says that it is restored, and has nothing for {header:?}",
                host.id
            );
            self.audit.chains.note("restored-after-parking");
        }
    }

    /// A host that says that it is restored must have a share of every batch that has another code than today's (rule H12).
    pub fn check_resized(&self, host: &Host) {
        let Some(process) = host.process.as_ref().filter(|_| host.is_restored()) else { return };
        let sizes = process.store.sizes();
        for slot in (excused_below(&process.store).0..self.audit.ordered.0).map(Slot) {
            let header = self
                .truth
                .header_at(slot)
                .filter(|it| it.length > 0 && sizes.at(slot) != sizes.newest());
            assert!(
                !header.is_some_and(|it| lacks(&process.store, slot, it) && host.is_restored()),
                "validator {} says that it is restored, and has nothing for slot {slot}",
                host.id
            );
        }
    }

    /// Reads all that a host owes and may have lost, as its peers might. If anything is missing, it has
    /// now met the damage, and must know that it has something to restore.
    pub fn check_restored(&self, host: HostId) {
        let host = &self.hosts[host];
        let Some(process) = &host.process else { return };
        let (retrieved, released) = (process.store.log().len(), excused_below(&process.store));
        assert!(
            retrieved >= host.holding.signed.max(process.store.legacy_end().unwrap_or_default())
                || !host.is_restored(),
            "validator {} says that it is restored, and lacks verdicts that a release rests on",
            host.id
        );
        let in_doubt = host.holding.in_doubt.iter().filter(|(slot, _)| *slot >= released);
        let missing = in_doubt.filter(|(slot, header)| lacks(&process.store, *slot, header));
        let missing = Vec::from_iter(missing.map(|(slot, _)| slot.0));
        assert!(
            missing.is_empty() || !host.is_restored(),
            "validator {} says that it is restored, and has nothing for slots {missing:?}",
            host.id
        );
    }
}

/// Whether the blocks on this disk after the `known` one pass `header`, and neither park it nor give it a slot.
/// A block settles a batch as soon as it is on the disk, which is before anybody announces it.
fn is_voided_after(known: BlockNumber, store: &Store, header: &Header) -> bool {
    let newest = store.blocks().newest_number().unwrap_or(known);
    let read = |number| store.blocks().get(BlockNumber(number)).ok().flatten();
    let Some(blocks) = (known.0 + 1..=newest.0).map(read).collect::<Option<Vec<_>>>() else {
        return false;
    };
    blocks.iter().all(|full| full.slots().all(|(_, ordered)| ordered != header))
        && blocks.last().is_some_and(|full| {
            full.tip(header.lane).id() >= header.id() && full.parking.entry_of(header).is_none()
        })
}

/// The slots that are released, or whose place in the whole log stands for a share (rule H11).
fn excused_below(store: &Store) -> Slot {
    store.legacy_end().unwrap_or_default().min(store.log().len()).max(store.released())
}

/// Whether the stores surely can neither give the chunk of a batch nor code it again, and have no full share.
fn lacks(store: &Store, slot: Slot, header: &Header) -> bool {
    let can_code = |held| match held {
        Some(Held::Whole(entry)) => entry.leaf.contents.is_some() && entry.recoding.is_none(),
        _ => false,
    };
    matches!(store.chunk(header, slot), Ok(None))
        && store.log().read(slot).is_ok_and(|held| !can_code(held))
        && store.full_share(slot).is_ok_and(|chunks| chunks.is_empty())
}
