//! What validators tell each other of their links and clocks. No rule believes any one of
//! them.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_core::{Beat, BlockNumber, Rules, Timestamp, ValidatorId};

/// Measuring links, and giving up on leaders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkMessage {
    /// Send this nonce back. These are the round trips that I have measured.
    Ping(u64, RoundTrips),
    /// Here it is.
    Pong {
        /// The nonce of a ping.
        nonce: u64,
        /// What my clock says.
        clock: ClockReport,
    },
    /// I want these views left.
    Complaint(ComplaintReport),
    /// I am short of processor time. This goes with my pings while it lasts (rule V8).
    Overloaded,
}

/// What a validator says of its clock in answer to a ping (rules T4 and T5).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReport {
    /// What its wall clock shows, if something has vouched for that since its machine booted.
    pub time: Option<Timestamp>,
    /// The highest beat that it would vote for.
    pub beat: Beat,
}

/// Where a validator stands on leaving leader views (rule V2).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComplaintReport {
    /// What it complains of.
    pub made: Complaint,
    /// What it knows a quorum to complain of.
    pub upheld: Complaint,
}

impl ComplaintReport {
    /// Of a validator that upholds `complaint`.
    pub fn upholding(complaint: Complaint) -> Self {
        Self { made: complaint, upheld: complaint }
    }
}

/// For each leader view, the last instance in which it should be left (rule V2).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Complaint(pub [BlockNumber; Rules::LEADER_VIEWS]);

impl Complaint {
    /// Of all leader views up to instance `last`.
    pub fn of_all(last: BlockNumber) -> Self {
        Self([last; Rules::LEADER_VIEWS])
    }

    /// Of all that either is of.
    pub fn join(self, other: Self) -> Self {
        Self(std::array::from_fn(|view| self.0[view].max(other.0[view])))
    }
}

/// The sender's round trip to each validator, in a byte each. Its own entry is what its uplink would
/// add if it were the leader, and is unknown if it is not fit to lead.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundTrips(pub(super) Bytes);

impl RoundTrips {
    /// Any longer time is reported as this.
    pub const LONGEST: Duration = Duration::from_millis((Self::UNKNOWN as u64 - 1) * Self::UNIT_MS);
    const UNIT_MS: u64 = 4;
    const UNKNOWN: u8 = u8::MAX;

    /// The entry for `id`, if it is known.
    pub fn get(&self, id: ValidatorId) -> Option<Duration> {
        let units = self.0.get(id.index()).filter(|units| **units != Self::UNKNOWN)?;
        Some(Duration::from_millis(u64::from(*units) * Self::UNIT_MS))
    }
}

impl FromIterator<Option<Duration>> for RoundTrips {
    fn from_iter<T: IntoIterator<Item = Option<Duration>>>(times: T) -> Self {
        let units =
            |time: Duration| (time.min(Self::LONGEST).as_millis() as u64 / Self::UNIT_MS) as u8;
        Self(times.into_iter().map(|time| time.map_or(Self::UNKNOWN, units)).collect())
    }
}
