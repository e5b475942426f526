//! The unit of the log's time in protocols 3 and 4 (rule X16).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::TimeError;

/// A minute of UTC, counted from 1970 without leap seconds.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(try_from = "u32", into = "u32")]
pub struct Minute(u32);

impl Minute {
    /// What a lane has until it names a minute, and a block until most lanes have.
    pub const UNKNOWN: Self = Self(0);
    /// The last of the year 9999.
    pub const LAST: Self = Self(4_223_371_679);
    /// How long each is.
    pub const LENGTH: Duration = Duration::from_secs(60);

    /// The one that a clock shows at `unix_time`, or the nearest that a lane can name.
    pub fn at(unix_time: Duration) -> Self {
        Self((unix_time.as_secs() / Self::LENGTH.as_secs()).clamp(1, Self::LAST.0.into()) as u32)
    }

    /// When it begins, in Unix time.
    pub fn start(self) -> Duration {
        Self::LENGTH * self.0
    }

    /// The number by which it is hashed, stored and sent.
    pub fn number(self) -> u32 {
        self.0
    }
}

impl From<Minute> for u32 {
    fn from(minute: Minute) -> Self {
        minute.0
    }
}

impl TryFrom<u32> for Minute {
    type Error = TimeError;

    fn try_from(number: u32) -> Result<Self, TimeError> {
        (number <= Self::LAST.0).then_some(Self(number)).ok_or(TimeError::TooLate)
    }
}
