//! The validators of one machine: their folders, their processes, and the events that strike them.
//!
//! An honest validator is the real `tidelog node`. One that is to lie, or to find its disk full, is
//! the same code inside the lab's own program, where it can be told when to begin and to stop.

mod credentials;
mod disk;
mod founding;
mod misbehaving;
mod process;
mod supervisor;

use std::path::PathBuf;
use std::sync::atomic::{AtomicU32, Ordering};

use crate::scenario::Node;
pub use credentials::Authority;
pub use disk::Usage;
pub use founding::found;
pub use misbehaving::misbehave;
pub use supervisor::Supervisor;

/// Where one validator is, whether or not it runs just now.
pub struct Validator {
    /// Its index.
    pub node: Node,
    config: PathBuf,
    data: PathBuf,
    log: PathBuf,
    namespace: Option<PathBuf>,
    /// Zero while it does not run.
    pid: AtomicU32,
}

impl Validator {
    /// Its process, if it has one.
    pub fn pid(&self) -> Option<u32> {
        Some(self.pid.load(Ordering::Relaxed)).filter(|pid| *pid != 0)
    }

    /// How large its data is now.
    pub fn usage(&self) -> Usage {
        disk::usage(&self.data)
    }

    /// Cuts its log down to the last `bytes`.
    pub fn trim_log(&self, bytes: u64) -> std::io::Result<()> {
        std::fs::write(&self.log, disk::tail(&self.log, bytes)?)
    }
}
