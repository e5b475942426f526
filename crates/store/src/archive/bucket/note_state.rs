//! What the writes of a note have shown so far, and the pause between two tries.

use std::time::Duration;

use bytes::Bytes;
use object_store::PutMode;

use crate::archive::NoteTrouble;

/// So many more throttled writes than free ones show a limit on the object's rate.
pub(super) const THROTTLED_WRITES: u32 = 4;
/// Between two attempts, but for the first two.
pub(super) const PAUSE: Duration = Duration::from_millis(100);

/// What the writes of notes so far have shown of the server.
#[derive(Default)]
pub(super) struct Notes {
    /// The note that was last written, and the condition that it is still there.
    pub(super) last: Option<(String, Bytes, PutMode)>,
    pub(super) limit: Duration,
    pub(super) throttled: u32,
    pub(super) has_versions: bool,
}

impl Notes {
    pub fn trouble(&self) -> Option<NoteTrouble> {
        let throttled = (self.throttled >= THROTTLED_WRITES).then_some(NoteTrouble::Throttled);
        throttled.or(self.has_versions.then_some(NoteTrouble::Versioned))
    }
}
