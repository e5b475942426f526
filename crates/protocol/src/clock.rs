//! What a driver tells the orderer of its machine's clocks (rule X16).

use std::time::Duration;

use tidelog_core::Minute;

/// One look at the wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockReading {
    /// The Unix time that it shows.
    pub time: Duration,
    /// That time less the machine's uptime. It changes only when the clock is set, and by as much.
    pub boot: Duration,
    /// When the validator was set up, if that is known. It stands in for the log's time until there is one.
    pub founded: Option<Minute>,
}
