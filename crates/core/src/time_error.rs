//! Why a text or a number is no time of the log.

/// Why a text or a number is no time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TimeError {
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
