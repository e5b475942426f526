//! What a driver tells the orderer of its machine's clocks (rule X16).

use std::time::Duration;

/// One look at the wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockReading {
    /// The Unix time that it shows.
    pub time: Duration,
    /// That time less the machine's uptime. It changes only when the clock is set, and by as much.
    pub boot: Duration,
}
