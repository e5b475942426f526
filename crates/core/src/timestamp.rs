//! The unit of the log's time, its text, and the time of a slot (rule T3).

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use crate::{Minute, TimeError};

/// Milliseconds since 1970 in UTC, without leap seconds. Proofs have the number, and people see it
/// in RFC 3339.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(try_from = "u64", into = "u64")]
pub struct Timestamp(u64);

const NANOS_PER_MILLI: u128 = 1_000_000;

impl Timestamp {
    /// What stands for no time in a field that every value of its type has.
    pub const NONE: Self = Self(0);
    /// The last of the year 9999. It fits into six bytes.
    pub const LAST: Self = Self(253_402_300_799_999);

    /// What a clock shows at `unix_time`, or the nearest timestamp that is not [`Self::NONE`].
    pub fn at(unix_time: Duration) -> Self {
        Self::nearest(unix_time.as_millis().max(1))
    }

    fn nearest(millis: u128) -> Self {
        Self(millis.min(Self::LAST.0.into()) as u64)
    }

    /// The time since 1970.
    pub fn unix_time(self) -> Duration {
        Duration::from_millis(self.0)
    }

    /// The number by which it is hashed, stored and sent.
    pub fn millis(self) -> u64 {
        self.0
    }

    /// The time `span` later, or [`Self::LAST`].
    pub fn plus(self, span: Duration) -> Self {
        Self::nearest(u128::from(self.0) + span.as_millis())
    }

    /// The time `span` earlier, or [`Self::NONE`].
    pub fn minus(self, span: Duration) -> Self {
        Self::nearest(u128::from(self.0).saturating_sub(span.as_millis()))
    }

    /// How much later than `earlier` it is, or zero.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }

    /// Itself, unless it is [`Self::NONE`].
    pub fn known(self) -> Option<Self> {
        (self != Self::NONE).then_some(self)
    }

    /// Reads a deadline, which must be whole RFC 3339. It rounds down, so that no payment counts
    /// after the time that was written.
    pub fn parse_deadline(text: &str) -> Result<Self, TimeError> {
        Ok(Self::nearest(unix_nanos(text.trim())? / NANOS_PER_MILLI))
    }
}

fn unix_nanos(rfc_3339: &str) -> Result<u128, TimeError> {
    let time = OffsetDateTime::parse(rfc_3339, &Rfc3339).map_err(|_| TimeError::Malformed)?;
    Ok(time.unix_timestamp_nanos().try_into().unwrap_or(0))
}

impl From<Timestamp> for u64 {
    fn from(time: Timestamp) -> Self {
        time.0
    }
}

impl TryFrom<u64> for Timestamp {
    type Error = TimeError;

    fn try_from(millis: u64) -> Result<Self, TimeError> {
        (millis <= Self::LAST.0).then_some(Self(millis)).ok_or(TimeError::TooLate)
    }
}

/// A minute's time is its start.
impl From<Minute> for Timestamp {
    fn from(minute: Minute) -> Self {
        Self::nearest(minute.start().as_millis())
    }
}

/// It always has three decimals, so that times sort as their texts do.
impl fmt::Display for Timestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = OffsetDateTime::UNIX_EPOCH + self.unix_time();
        let (hour, minute, second, milli) = time.to_hms_milli();
        write!(f, "{}T{hour:02}:{minute:02}:{second:02}.{milli:03}Z", time.date())
    }
}

/// Reads the bound of a period, as the first millisecond that begins no earlier. So
/// `since <= time < until` selects the same entries before and after rounding.
impl FromStr for Timestamp {
    type Err = TimeError;

    fn from_str(text: &str) -> Result<Self, TimeError> {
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
        Ok(Self::nearest(unix_nanos(&whole)?.div_ceil(NANOS_PER_MILLI)))
    }
}

/// What a block of protocol 5 tells its slots about the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExactTime {
    /// The block's time. It is [`Timestamp::NONE`] until the log has one.
    pub time: Timestamp,
    /// Whether voters have found that time to be recent. Otherwise it is only a lower bound.
    pub checked: bool,
}

/// The time of a slot, in the form that its block's protocol gives it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SlotTime {
    /// A slot from before protocol 5, when the log had no time.
    #[default]
    Unknown,
    /// A slot of protocol 3 or 4.
    Minute(Minute),
    /// A slot of protocol 5.
    Exact(ExactTime),
}

impl SlotTime {
    /// That of a leaf with these two fields, or `None` if it has both.
    pub fn of(minute: Option<Minute>, exact: Option<ExactTime>) -> Option<Self> {
        match (minute, exact) {
            (None, None) => Some(Self::Unknown),
            (Some(minute), None) => Some(Self::Minute(minute)),
            (None, Some(exact)) => Some(Self::Exact(exact)),
            (Some(_), Some(_)) => None,
        }
    }

    /// The time of the slot's entries, once the log has one.
    pub fn get(self) -> Option<Timestamp> {
        match self {
            Self::Unknown => None,
            Self::Minute(minute) => Timestamp::from(minute).known(),
            Self::Exact(exact) => exact.time.known(),
        }
    }

    /// The field `minute` of its leaf.
    pub fn minute(self) -> Option<Minute> {
        if let Self::Minute(minute) = self { Some(minute) } else { None }
    }

    /// The field `exact` of its leaf.
    pub fn exact(self) -> Option<ExactTime> {
        if let Self::Exact(exact) = self { Some(exact) } else { None }
    }
}
