//! What every kind of links is told: where it runs, and when the load starts.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Instant, SystemTime};

use crate::children::Programs;
use crate::machines::Machine;
use crate::scenario::Scenario;

/// What the links of one machine are built from.
pub struct Setup<'a> {
    /// The scenario.
    pub scenario: &'a Arc<Scenario>,
    /// The file that it came from.
    pub file: &'a Path,
    /// This machine.
    pub machine: Machine,
    /// Every machine's address and first port.
    pub hosts: &'a [SocketAddr],
    /// The same on all machines of one run.
    pub run: u64,
    /// What starts the shapers.
    pub programs: &'a Programs,
}

/// The wall clock's `time`, on the clock that never jumps. A time that is past becomes now.
pub(crate) fn instant(time: SystemTime) -> Instant {
    Instant::now() + time.duration_since(SystemTime::now()).unwrap_or_default()
}
