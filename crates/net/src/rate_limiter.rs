//! The generic cell rate algorithm, in a form that may be overdrawn.
//!
//! An amount is given as the time that it takes at the allowed rate, so the rate may change between
//! calls. Only what was spent before decides a wait, so no amount is too large ever to pass.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Holds something to a rate.
pub struct RateLimiter {
    burst: Duration,
    /// When all that was spent so far would have ended at the allowed rate.
    paid_until: Mutex<Instant>,
}

impl RateLimiter {
    /// A limiter that lets its user run `burst` ahead of the rate.
    pub fn new(burst: Duration) -> Self {
        Self { burst, paid_until: Mutex::new(Instant::now()) }
    }

    /// Spends `cost`, unless the user is too far ahead already.
    pub fn try_spend(&self, cost: Duration) -> bool {
        let (mut paid_until, now) = (self.paid_until.lock(), Instant::now());
        let is_allowed = *paid_until <= now + self.burst;
        if is_allowed {
            *paid_until = now.max(*paid_until) + cost;
        }
        is_allowed
    }

    /// Spends `cost` in any case, and says how far ahead the user was before.
    pub fn overdraw(&self, cost: Duration) -> Duration {
        let (mut paid_until, now) = (self.paid_until.lock(), Instant::now());
        let ahead = paid_until.saturating_duration_since(now);
        *paid_until = now + ahead + cost;
        ahead
    }

    /// Spends `cost`, and waits until the rate allows that.
    pub async fn spend(&self, cost: Duration) {
        let ahead = self.overdraw(cost);
        if ahead > self.burst {
            tokio::time::sleep(ahead - self.burst).await;
        }
    }
}
