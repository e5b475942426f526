//! The unit of the log's time, and its text (rule X16).

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

/// A minute of UTC, counted from 1970 without leap seconds. Proofs have its number, and people see it in RFC 3339.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(try_from = "u32", into = "u32")]
pub struct Minute(u32);

/// Why a text or a number is no time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MinuteError {
    /// It is not in RFC 3339.
    #[error(
        "write a time with its zone, as in 2027-01-08T09:00:00Z or 2027-01-08T09:00+01:00, or a date for \
         its midnight in UTC"
    )]
    Malformed,
    /// RFC 3339 cannot write it.
    #[error("a time must be before the year 10000")]
    TooLate,
}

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
    type Error = MinuteError;

    fn try_from(number: u32) -> Result<Self, MinuteError> {
        (number <= Self::LAST.0).then_some(Self(number)).ok_or(MinuteError::TooLate)
    }
}

impl fmt::Display for Minute {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = (OffsetDateTime::UNIX_EPOCH + self.start()).format(&Rfc3339);
        f.write_str(&text.map_err(|_| fmt::Error)?)
    }
}

/// Reads the bound of a period, as the first minute that begins no earlier. So `since <= time < until` selects the
/// same entries before and after rounding.
impl FromStr for Minute {
    type Err = MinuteError;

    fn from_str(text: &str) -> Result<Self, MinuteError> {
        let text = text.trim();
        let mut whole = match text.split_at_checked("2027-01-08T09:00".len()) {
            None => format!("{text}T00:00:00Z"),
            Some((start, zone)) if !zone.starts_with(':') => format!("{start}:00{zone}"),
            Some(_) => text.to_owned(),
        };
        // PostgreSQL prints a zone as +01, and `strftime` as +0100.
        match whole.rsplit_once(['+', '-']).map(|(_, zone)| zone.as_bytes()) {
            Some([_, _]) => whole += ":00",
            Some([_, _, b'0'..=b'9', _]) => whole.insert(whole.len() - 2, ':'),
            _ => {}
        }
        let time = OffsetDateTime::parse(&whole, &Rfc3339).map_err(|_| MinuteError::Malformed)?;
        let nanoseconds = u128::try_from(time.unix_timestamp_nanos()).unwrap_or(0);
        let number = nanoseconds.div_ceil(Self::LENGTH.as_nanos());
        Ok(Self(number.min(Self::LAST.0.into()) as u32))
    }
}
