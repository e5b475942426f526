//! The pages of the batches whose receipts were last asked for.
//!
//! Pages come from coding a whole batch, and whoever wants one receipt often wants its neighbours too.

use std::num::NonZeroUsize;
use std::sync::{Arc, OnceLock};

use clru::CLruCache;
use parking_lot::Mutex;
use tidelog_core::{Pages, Slot};

/// That is at most 64 MB of batches.
const KEPT: NonZeroUsize = NonZeroUsize::new(8).unwrap();

/// A liar's batch has no pages.
type Coded = Arc<OnceLock<Option<Arc<Pages>>>>;

/// Clones share what is kept.
#[derive(Clone)]
pub struct CodedSlots(Arc<Mutex<CLruCache<Slot, Coded>>>);

impl CodedSlots {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(CLruCache::new(KEPT))))
    }

    /// The pages of `slot`, for which it may `code` the batch. It blocks while another request does so.
    pub fn pages(&self, slot: Slot, code: impl FnOnce() -> Option<Pages>) -> Option<Arc<Pages>> {
        let coded =
            self.0.lock().put_or_modify(slot, |_, ()| Coded::default(), |_, _, ()| {}, ()).clone();
        coded.get_or_init(|| code().map(Arc::new)).clone()
    }
}
