//! What must hold.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Node;

/// A bound on one metric over one window. At least one of `min` and `max` is set.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Expect {
    /// What is measured.
    pub metric: Metric,
    /// The name of the one load that counts; `None` for all.
    pub load: Option<String>,
    /// The nodes of which the worst is held to the bound; `None` for the honest ones.
    pub nodes: Option<Vec<Node>>,
    /// The start of the window.
    pub from: Duration,
    /// Its end.
    pub until: Duration,
    /// The least that passes.
    pub min: Option<f64>,
    /// The most that passes.
    pub max: Option<f64>,
}

/// Something that a run measures. It prints as the file spells it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Metric {
    /// Distinct transactions whose receipt verified in the window, a second.
    SavedTxPerS,
    /// The median time from due until saved.
    SavedP50Ms,
    /// Its 99th percentile.
    SavedP99Ms,
    /// Its maximum.
    SavedMaxMs,
    /// The 99th percentile of the worst-served clients, grouped by their first node.
    WorstNodeP99Ms,
    /// The share of saved transactions that are in the log more than once.
    RepeatedShare,
    /// The share of the payments with a deadline that have missed it.
    ExpiredShare,
    /// The longest time with no receipt at any client.
    LongestStallMs,
    /// The share of saved transactions whose receipt came from the client's first validator.
    HomeShare,
    /// The bytes that clients received, for each saved transaction.
    ReceiptBytesPerTx,
    /// The share of a node's current reads that it answered within five seconds.
    CurrentReadsAnswered,
    /// The 99th percentile of the time from due until a node's follower has the transaction.
    ReadableP99Ms,
    /// The same for the payments that a node's payee follows.
    PayeeP99Ms,
    /// The bytes that a node's payee received, for each byte of its payments.
    PayeeBytesRatio,
    /// The rate at which transaction bytes join a node's whole log.
    ReadMbps,
    /// That rate as a share of its downlink.
    ReadLinkShare,
    /// The age of the oldest ordered batch that a node has not retrieved, at the window's end.
    LagSeconds,
    /// A node's peak resident memory.
    RssMb,
    /// The peak size of its chunk store.
    ChunkStoreMb,
    /// The peak size of all its data, with the archive.
    DiskMb,
    /// Its mean use of processors.
    CpuCores,
    /// The batches that it marked invalid, a second.
    InvalidBatchesPerS,
    /// The connections to running peers that it had to make again.
    Reconnects,
    /// The TCP segments that were sent again from behind its link, a second.
    RetransmissionsPerS,
    /// The TCP timeouts there, a second.
    TcpTimeoutsPerS,
    /// What its uplink's queue dropped.
    UpDroppedMbps,
    /// What its downlink's queue dropped.
    DownDroppedMbps,
    /// The peak resident memory of the largest gateway that starts at a node.
    GatewayRssMb,
    /// The peak size of the largest outbox among them.
    GatewayDiskMb,
    /// The mean use of processors by the busiest of them.
    GatewayCpuCores,
    /// How many changes of the committee took effect, by the end of settling.
    ChangesDone,
    /// How many leavers said by then that they may be switched off, and were deleted.
    LeaversGone,
}

impl Metric {
    /// Every one of them.
    pub const ALL: [Self; 32] = [
        Self::SavedTxPerS,
        Self::SavedP50Ms,
        Self::SavedP99Ms,
        Self::SavedMaxMs,
        Self::WorstNodeP99Ms,
        Self::RepeatedShare,
        Self::ExpiredShare,
        Self::LongestStallMs,
        Self::HomeShare,
        Self::ReceiptBytesPerTx,
        Self::CurrentReadsAnswered,
        Self::ReadableP99Ms,
        Self::PayeeP99Ms,
        Self::PayeeBytesRatio,
        Self::ReadMbps,
        Self::ReadLinkShare,
        Self::LagSeconds,
        Self::RssMb,
        Self::ChunkStoreMb,
        Self::DiskMb,
        Self::CpuCores,
        Self::InvalidBatchesPerS,
        Self::Reconnects,
        Self::RetransmissionsPerS,
        Self::TcpTimeoutsPerS,
        Self::UpDroppedMbps,
        Self::DownDroppedMbps,
        Self::GatewayRssMb,
        Self::GatewayDiskMb,
        Self::GatewayCpuCores,
        Self::ChangesDone,
        Self::LeaversGone,
    ];

    /// Whether it is a time from due until saved.
    pub fn is_time_until_saved(self) -> bool {
        matches!(
            self,
            Self::SavedP50Ms | Self::SavedP99Ms | Self::SavedMaxMs | Self::WorstNodeP99Ms
        )
    }

    /// Whether it counts what became of the changes of the committee, and so has no window.
    pub fn counts_changes(self) -> bool {
        matches!(self, Self::ChangesDone | Self::LeaversGone)
    }

    /// Whether it is measured for each node, rather than over the clients.
    pub fn is_per_node(self) -> bool {
        !self.counts_changes()
            && !matches!(
                self,
                Self::SavedTxPerS
                    | Self::SavedP50Ms
                    | Self::SavedP99Ms
                    | Self::SavedMaxMs
                    | Self::WorstNodeP99Ms
                    | Self::RepeatedShare
                    | Self::ExpiredShare
                    | Self::LongestStallMs
                    | Self::HomeShare
                    | Self::ReceiptBytesPerTx
            )
    }
}

impl fmt::Display for Metric {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}
