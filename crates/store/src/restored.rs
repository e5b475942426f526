//! How far the whole log has given back the chunks that may have been lost (rule S7).

use parking_lot::Mutex;
use tidelog_core::Slot;

use crate::{Judged, Result, WholeLog, losses::Losses};

/// How many leaves one piece of maintenance reads.
const LEAVES_AT_ONCE: u64 = 4096;

#[derive(Default)]
pub(crate) struct Restored {
    progress: Mutex<Progress>,
    /// The validator may have lost chunks of the slots below.
    owed_below: Mutex<Slot>,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    slot: Slot,
    /// The first unclean slot that it has gone past, and how many losses of chunks there had been.
    first_unclean: Option<(Slot, u64)>,
}

impl Progress {
    /// A later loss may have taken the chunk of an unclean slot that was found to be there.
    fn after(self, chunk_losses: u64) -> Self {
        match self.first_unclean {
            Some((slot, earlier)) if earlier != chunk_losses => {
                Self { slot: slot.min(self.slot), first_unclean: None }
            }
            _ => self,
        }
    }
}

impl Restored {
    /// Below this slot, each chunk is back, is released, or is on the list of losses.
    pub fn slot(&self, losses: &Losses) -> Slot {
        let progress = *self.progress.lock();
        progress.after(losses.chunk_losses()).slot
    }

    pub fn owe_below(&self, end: Slot) {
        *self.owed_below.lock() = end;
    }

    /// Retrieving a clean batch gives its chunk back. That of an unclean one goes on the list of
    /// losses, until it is found or has a [stand-in](crate::stand_ins). Says whether there is more to
    /// look at.
    pub fn advance(&self, log: &WholeLog, released: Slot, losses: &Losses) -> Result<bool> {
        let (retrieved, owed_below) = (log.len(), *self.owed_below.lock());
        let chunk_losses = losses.chunk_losses();
        let Progress { slot, mut first_unclean } = self.progress.lock().after(chunk_losses);
        let mut slot = slot.max(released).min(retrieved);
        let end = retrieved.min(slot.plus(LEAVES_AT_ONCE));
        while slot < end {
            match log.judged(slot)? {
                Some(Judged::Clean) => {}
                Some(Judged::Mended | Judged::Invalid) if slot < owed_below => {
                    losses.owe_chunks(slot..slot.next());
                    first_unclean.get_or_insert((slot, chunk_losses));
                }
                _ => break,
            }
            slot = slot.next();
        }
        *self.progress.lock() = Progress { slot, first_unclean };
        Ok(slot == end && end < retrieved)
    }
}
