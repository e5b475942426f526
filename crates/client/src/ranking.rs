//! What the reads of one client tell later ones about the sources.
//!
//! A gateway begins a read for each page that an application asks for. If each had to find out anew that a source
//! hangs or lags, the application would get one page in 2 s.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidelog_core::{NodeId, Slot};
use tokio::time::Instant;

/// After this long, home is asked first again. Only its silence renews that, so a liar cannot keep the readers.
const REPLACED_FOR: Duration = Duration::from_secs(20);
/// How often some read of a client checks, at a second source, that the log ends where the first says.
const CHECK_END_EVERY: Duration = Duration::from_secs(10);

/// Clones share what they know.
#[derive(Clone, Default)]
pub(crate) struct Ranking(Arc<Mutex<Known>>);

#[derive(Default)]
struct Known {
    delays: BTreeMap<NodeId, Duration>,
    replacement: Option<(NodeId, Instant)>,
    longest: Option<(Slot, NodeId)>,
    end_checked: Option<Instant>,
}

impl Ranking {
    /// An empty page does not count, or a source that withholds the log would be the quickest.
    pub fn on_first_slot(&self, source: NodeId, delay: Duration) {
        self.0.lock().delays.insert(source, delay);
    }

    /// `source` has failed, or another has done better.
    pub fn on_setback(&self, source: NodeId) {
        let mut known = self.0.lock();
        known.delays.insert(source, Duration::MAX);
        known.replacement.take_if(|(it, _)| *it == source);
    }

    /// How long `source` last took to answer. That is zero if it was never asked, so that each is tried once.
    pub fn delay(&self, source: NodeId) -> Duration {
        self.0.lock().delays.get(&source).copied().unwrap_or_default()
    }

    /// `source` has answered a read that had waited for home in vain.
    pub fn replace_home_by(&self, source: NodeId) {
        self.0.lock().replacement = Some((source, Instant::now()));
    }

    /// Whom a new read asks before home.
    pub fn replacement(&self) -> Option<NodeId> {
        let replacement = self.0.lock().replacement;
        replacement.filter(|(_, since)| since.elapsed() < REPLACED_FOR).map(|(source, _)| source)
    }

    /// `source` has proven that the log has this many `slots`.
    pub fn on_proven(&self, source: NodeId, slots: Slot) {
        let mut known = self.0.lock();
        known.longest = known.longest.max(Some((slots, source)));
    }

    /// The longest log that was proven, and by whom.
    pub fn longest(&self) -> Option<(Slot, NodeId)> {
        self.0.lock().longest
    }

    /// True once in [`CHECK_END_EVERY`].
    pub fn take_end_check(&self) -> bool {
        let mut known = self.0.lock();
        let checked = known.end_checked.get_or_insert_with(Instant::now);
        let is_due = checked.elapsed() >= CHECK_END_EVERY;
        if is_due {
            *checked = Instant::now();
        }
        is_due
    }
}
