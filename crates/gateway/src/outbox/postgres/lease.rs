//! When a gateway takes over another's payments, and the clock by which that is decided.
//!
//! A session renews two leases at each beat: one for being alive, and one for getting outcomes from the
//! log. Anybody adopts from a session that is not alive. From one that is alive but stalled, perhaps cut
//! off from the validators, only a gateway adopts that has been getting outcomes itself. Otherwise a spell
//! without a quorum would end with every gateway sending every payment.

use std::time::{Duration, Instant};

/// How often a session renews its leases, and looks for payments to adopt.
pub const BEAT: Duration = Duration::from_millis(500);
/// For how long it renews them.
pub const LEASE: Duration = Duration::from_secs(3);
/// A gateway that has payments to send, and gets no outcome for this long, is stalled.
const STALL: Duration = Duration::from_secs(5);

pub struct Lease {
    /// What the outbox's clock showed at the last beat, in milliseconds, and when that answer came.
    reading: (i64, Instant),
    progress: Instant,
    /// When this gateway was last stalled, or began.
    stalled: Instant,
}

impl Lease {
    pub fn new() -> Self {
        let now = Instant::now();
        Self { reading: (0, now), progress: now, stalled: now }
    }

    /// The least that the outbox's clock should show by now. Each gateway adds only time that has passed
    /// since it read the clock, so together they never make it run fast. A long pause is left out, for
    /// others may not have been able to renew their leases in it either.
    pub fn clock(&self) -> i64 {
        self.reading.0 + self.reading.1.elapsed().min(2 * BEAT).as_millis() as i64
    }

    pub fn set_clock(&mut self, clock: i64) {
        self.reading = (clock, Instant::now());
    }

    /// The courier has brought an outcome, or has nothing to do.
    pub fn note_progress(&mut self) {
        self.progress = Instant::now();
    }

    /// Whether to renew the lease for getting outcomes.
    pub fn check_moving(&mut self) -> bool {
        let is_moving = self.progress.elapsed() < STALL;
        if !is_moving {
            self.stalled = Instant::now();
        }
        is_moving
    }

    /// Whether to adopt from stalled gateways. Those that were stalled with this one get time to recover.
    pub fn may_relieve(&self) -> bool {
        self.stalled.elapsed() > LEASE
    }
}
