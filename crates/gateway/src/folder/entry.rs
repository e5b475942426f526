//! One entry of the journal.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_chain::{Change, Number, Predecessors, Signing};
use tidelog_core::{Slot, Timestamp};

use super::label::Owner;

/// Where a copy stands after one round of work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// No pending key has a lower number.
    pub first_pending: Number,
    /// The number of the next new key.
    pub next_number: Number,
    /// No batch before this slot has a pending key.
    pub absent_before: Slot,
}

#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub owner: Owner,
    pub clock: Duration,
    pub progress: Progress,
    /// The envelopes of the keys that were taken since the last entry. They have the highest numbers.
    pub taken: Vec<(Bytes, Predecessors)>,
    /// The wall clock when the newest pending key was taken.
    pub taken_by: Timestamp,
    /// How many changes all earlier entries have, which shows whether one of those is lost.
    pub changes_before: u64,
    pub changes: Vec<Change>,
    pub signings: Vec<Signing>,
}

pub fn warn_of_loss(path: &str) {
    tracing::warn!("{path} is damaged, so some pending keys are paid only when they are retried");
}
