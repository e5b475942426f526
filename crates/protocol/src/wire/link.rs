//! What validators tell each other of their links and clocks. No rule believes any of it.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_core::{BlockNumber, Minute, Rules, ValidatorId};

/// Measuring links, and giving up on leaders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkMessage {
    /// Send this nonce back. These are the round trips that I have measured.
    Ping(u64, RoundTrips),
    /// Here it is.
    Pong {
        /// The nonce of a ping or an echo.
        nonce: u64,
    },
    /// I want these views left.
    Complaint(ComplaintReport),
    /// These bytes test my uplink, and mean nothing.
    Padding(Bytes),
    /// Send this nonce back. It comes behind the padding, or asks about your clock.
    Echo(u64),
}

/// What a validator says of its clock when it is asked about a minute (rule X16). The question is the nonce of an echo, and
/// the answer that of its pong. So this needs no version of the wire, and 0.3.0 answers by sending the nonce back.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ClockClaim {
    /// It has reached that minute, but may be in doubt. This is also the question.
    Reached(Minute),
    /// It has reached that minute, and is believed.
    Sure(Minute),
    /// It has only reached this earlier one.
    Behind(Minute),
}

impl ClockClaim {
    pub fn minute(self) -> Minute {
        let (Self::Reached(minute) | Self::Sure(minute) | Self::Behind(minute)) = self;
        minute
    }

    pub fn nonce(self) -> u64 {
        let tag = match self {
            Self::Reached(_) => b"time",
            Self::Sure(_) => b"sure",
            Self::Behind(_) => b"late",
        };
        u64::from(u32::from_be_bytes(*tag)) << 32 | u64::from(self.minute().number())
    }

    pub fn in_nonce(nonce: u64) -> Option<Self> {
        let minute = (nonce as u32).try_into().ok()?;
        let claims = [Self::Reached, Self::Sure, Self::Behind].map(|kind| kind(minute));
        claims.into_iter().find(|it| it.nonce() == nonce)
    }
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
