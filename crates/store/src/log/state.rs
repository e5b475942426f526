//! What the whole log remembers between two calls that change it.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidelog_core::Slot;

use super::{row::Row, tree::Edge};
use crate::{format::Series, retry::Retry};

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

/// How far [copying](super::copy_ahead) has come.
#[derive(Default)]
pub(super) struct Copying {
    /// How many steps have passed since new slots were last copied.
    pub steps: u32,
    /// The gaps before this slot have had their turn in the round that is under way.
    pub filled_below: u64,
    /// When the next round is due, counted in copies. Some gaps can never be filled.
    pub retry: Retry,
    /// How many gaps the last round has left. Any change makes the next one due.
    pub gaps_left: u64,
}
