//! What the clients of a run are given: a running cluster, a clock, and the other machines.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use crate::machines::{Machine, Rendezvous};
use crate::scenario::Scenario;

/// A cluster that is ready for its load.
pub struct Stage {
    /// What is to happen.
    pub scenario: Arc<Scenario>,
    /// The part of it that happens here.
    pub machine: Machine,
    /// The time since the start of the load.
    pub clock: Clock,
    /// Every validator's client port, past all shaping. The addresses are on loopback, even for
    /// validators on other machines.
    pub direct: Vec<SocketAddr>,
    /// The same ports, through each validator's link.
    pub remote: Vec<SocketAddr>,
    /// Where the machines wait for each other.
    pub rendezvous: Rendezvous,
}

/// Counts from the start of the load.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    start: Instant,
}

impl Clock {
    /// A clock for a load that starts at `start`.
    pub fn starting_at(start: Instant) -> Self {
        Self { start }
    }

    /// The time since the start; zero before it.
    pub fn now(&self) -> Duration {
        self.start.elapsed()
    }

    /// The instant at which this clock shows `time`.
    pub fn instant_at(&self, time: Duration) -> Instant {
        self.start + time
    }

    /// Waits until this clock shows `time`.
    pub async fn sleep_until(&self, time: Duration) {
        tokio::time::sleep_until(self.instant_at(time)).await;
    }
}
