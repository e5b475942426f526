//! Which payments were uploaded under one list of parties, and have counted only under a later one.
//!
//! The lease keeps an upload from beginning after such a change, but none can be called back. Its
//! carriers may have the payment in the clear or for a retired view key, and the log does not show
//! that. So only the gateway that has sent it can tell its application (rule Y8), and it keeps
//! that in its folder.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tidelog_chain::{KeyHash, Link, Number, Pending};
use tidelog_core::{Position, Slot};

use crate::Error;
use crate::folder::Folder;

/// Clones share what they know.
#[derive(Clone, Default)]
pub struct Exposure(Arc<Mutex<Notes>>);

#[derive(Default)]
struct Notes {
    /// The list for which batches were last sent, and the end of the numbers that were in them.
    sent: (u64, Number),
    /// The pending keys that were sent for a former list, by the last such list.
    pending: BTreeMap<u64, HashSet<KeyHash>>,
    counted: Counted,
}

/// The exposed indices of each slot. Those payments are the oldest, and so lie side by side.
type Counted = BTreeMap<Slot, (u32, u32)>;

impl Exposure {
    /// Whether the payment that has counted at `position` is exposed.
    pub fn has(&self, Position { slot, index }: Position) -> bool {
        self.0.lock().counted.get(&slot).is_some_and(|it| (it.0..=it.1).contains(&index))
    }

    /// A batch that names these `parties`, and has keys up to the number `end`, is being uploaded.
    /// False if it must not be, since the keys that were sent for that list are noted already.
    pub(super) fn note_upload(&self, parties: u64, end: Number) -> bool {
        let sent = &mut self.0.lock().sent;
        *sent = (parties, end).max(*sent);
        sent.0 == parties
    }

    /// The key with the number `from` has become the newest, with the number `to`.
    pub(super) fn note_postponed(&self, from: Number, to: Number) {
        let (_, end) = &mut self.0.lock().sent;
        if from < *end {
            *end = to + 1;
        }
    }

    /// Adds what the `folder` has, in which these keys are `pending`.
    pub(super) fn recall(&self, folder: &Folder, pending: &Pending) -> Result<(), Error> {
        let (sent, counted): (BTreeMap<u64, Vec<KeyHash>>, Counted) =
            folder.exposed()?.unwrap_or_default();
        let notes = &mut *self.0.lock();
        for (former, keys) in sent {
            let keys = keys.into_iter().filter(|it| pending.number_of(*it).is_some());
            notes.pending.entry(former).or_default().extend(keys);
        }
        notes.counted.extend(counted);
        Ok(())
    }

    /// These are now the `parties`. It must be told before any link of a slot that has them.
    pub(super) fn follow(&self, parties: u64, pending: &Pending, folder: &mut Folder) {
        let notes = &mut *self.0.lock();
        let (former, end) = notes.sent;
        if former < parties {
            let keys = (pending.first_number()..end).filter_map(|it| pending.get(it));
            notes.pending.entry(former).or_default().extend(keys.map(|it| it.key()));
            notes.sent = (parties, 0);
        }
        notes.pending.retain(|_, keys| !keys.is_empty());
        if !(notes.pending.is_empty() && notes.counted.is_empty()) {
            folder.keep_exposed(&(&notes.pending, &notes.counted));
        }
    }

    /// The next batch of the chain has counted, and has yet to be added to the `folder`.
    pub(super) fn note_link(&self, link: &Link, folder: &mut Folder) {
        let Notes { pending, counted, .. } = &mut *self.0.lock();
        let context = link.proof.header.payer().and_then(|it| it.part.context);
        let (parties, slot) = (context.map_or(0, |it| it.parties), link.proof.slot);
        pending.retain(|former, keys| {
            for record in link.keys.iter().filter(|it| keys.remove(&it.key) && *former < parties) {
                let (first, last) = counted.entry(slot).or_insert((record.index, record.index));
                (*first, *last) = (record.index.min(*first), record.index.max(*last));
            }
            !keys.is_empty()
        });
        if let Some((first, last)) = counted.get(&slot) {
            folder.keep_exposed(&(&*pending, &*counted));
            tracing::info!(
                "the payments at the indices {first} to {last} of slot {slot} were on their way when \
                 the parties changed, so validators may also have them as the former list had them"
            );
        }
    }
}
