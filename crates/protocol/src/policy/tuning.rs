//! What an operator may set in place of the policy's own choices.

use std::num::NonZeroU32;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Settings that affect only speed. What is left out follows from the size of the committee.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The usual time between two batches of this validator's lane. Heavy ones go in a third of it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub batch_interval_ms: Option<u32>,
    /// How many batches a second it assumes that all busy lanes share.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cluster_batches_per_s: Option<NonZeroU32>,
    /// Whether it sends all chunks farthest first, and the leader's last. It does unless this is `false`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub leader_last: Option<bool>,
    /// Whether it slows its offers down when their votes show a queue. It does unless this is `false`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pace_bursts: Option<bool>,
    /// Whether a crowded lane offers to few more than a quorum. It does unless this is `false`, which is for comparisons.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub spare_uplink: Option<bool>,
    /// The longest that a vote on a batch waits, to share a sync with others.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vote_delay_ms: Option<u32>,
    /// The least time between two agreement instances that it starts.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub block_interval_ms: Option<u32>,
    /// How long it waits for a leader before it leaves the view.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub view_timeout_ms: Option<u32>,
    /// Whether a single late certificate counts against a leader after that time, and not after twice as long. It does
    /// unless this is `false`, which is for comparisons.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tight_clock: Option<bool>,
    /// Whether it complains of a leader that sends no commit certificates. It does unless this is `false`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub watch_decisions: Option<bool>,
    /// Whether it calls the roll when a leader is quiet. It does unless this is `false`, which is for comparisons.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub roll_calls: Option<bool>,
    /// Whether it sends copies of its votes to a relay in each region. It does unless this is `false`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub relays: Option<bool>,
    /// Whether the mesh keeps restarting BBR for votes and chunks. It does unless this is `false`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restart_bbr: Option<bool>,
}

pub(super) fn duration(milliseconds: Option<u32>) -> Option<Duration> {
    milliseconds.map(|ms| Duration::from_millis(ms.into()))
}
