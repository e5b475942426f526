//! The payments of one `SubmitInOrder` stream, of which each may be paid only if all before it are its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// What the driver knows of such a stream. Clones share it.
#[derive(Clone, Default)]
pub struct Sequence(Arc<AtomicBool>);

impl Sequence {
    /// Makes it take no new key any more.
    pub fn stop(&self) {
        self.0.store(true, Ordering::Release);
    }

    pub fn is_stopped(&self) -> bool {
        self.0.load(Ordering::Acquire)
    }
}
