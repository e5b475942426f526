//! What the whole log remembers between two calls that change it.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidelog_core::Slot;

use super::{row::Row, tree::Edge};
use crate::format::Series;

/// The log as it was when its last segment began, or when it last adopted slots.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Closed {
    pub(super) len: Slot,
    /// The size of the segments before the last.
    pub(super) bytes: u64,
    pub(super) thinned_below: Slot,
}

/// What [appending](super::append) works on.
pub(super) struct Appender {
    pub series: Series<Closed>,
    pub edge: Edge,
    pub rows: Vec<(u64, Row)>,
}

/// How far [adopting](super::adopt) has come.
#[derive(Default)]
pub(super) struct Adoption {
    /// The archive has nothing of use outside these slots.
    pub left: Range<Slot>,
    /// Whether the last step failed. Retrieval does not wait for an archive that is down or full.
    pub has_failed: bool,
    /// The last slot that was found sound while the log had yet to reach it.
    pub resumes_at: Slot,
    pub gaps: u32,
}
