//! Sparing new reads the wait for a home that is silent.
//!
//! A gateway begins a read for each page that an application asks for. If each first waited for a hung home,
//! the application would get one page in 5 s. So whoever has served in its place is asked first for a while.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidelog_core::ValidatorId;
use tokio::time::Instant;

/// After this long, home is asked first again. Nothing lengthens it, so a liar cannot keep the readers.
const LENGTH: Duration = Duration::from_secs(20);

/// Clones share what they know.
#[derive(Clone, Default)]
pub struct Detour(Arc<Mutex<Option<(ValidatorId, Instant)>>>);

impl Detour {
    /// `validator` has served a read that had waited for home in vain.
    pub fn begin(&self, validator: ValidatorId) {
        *self.0.lock() = Some((validator, Instant::now()));
    }

    /// `validator` has failed a read, so no detour leads there any more.
    pub fn end(&self, validator: ValidatorId) {
        self.0.lock().take_if(|(to, _)| *to == validator);
    }

    /// Whom a new read asks before home.
    pub fn validator(&self) -> Option<ValidatorId> {
        self.0.lock().filter(|(_, began)| began.elapsed() < LENGTH).map(|(to, _)| to)
    }
}
