//! What an application may do.

use parking_lot::Mutex;
use serde::Deserialize;
use tidelog_listener::Role;

/// Something that an application may be allowed to do. None implies another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Right {
    /// Pay from the account, and get the state and the receipt of any of its keys.
    Pay,
    /// Read the log.
    Read,
    /// Get the metrics.
    Monitor,
}

impl Right {
    /// As the list of applications spells it.
    pub(crate) fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

/// Those of one application.
pub struct Rights(Mutex<Vec<Right>>);

impl Rights {
    pub fn new(rights: Vec<Right>) -> Self {
        Self(Mutex::new(rights))
    }

    pub fn all() -> Self {
        Self::new(vec![Right::Pay, Right::Read, Right::Monitor])
    }

    pub fn has(&self, right: Right) -> bool {
        self.0.lock().contains(&right)
    }
}

impl Role for Rights {
    /// This holds a `Submit` stream back before its tiniest requests have used up an application's room for frames.
    const STREAM_WINDOW_BYTES: u32 = 768 << 10;
    /// `h2` ends a connection once it has an unread small frame for each 512 bytes of this. Each application's
    /// budgets bound the memory instead (journal/bug-test-client-and-small-frames.md).
    const CONNECTION_WINDOW_BYTES: u32 = 256 << 20;

    fn update(&self, new: &Self) -> bool {
        let mut rights = self.0.lock();
        let keeps_all = rights.iter().all(|right| new.has(*right));
        if keeps_all {
            rights.clone_from(&new.0.lock());
        }
        keeps_all
    }
}
