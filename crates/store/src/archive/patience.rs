//! How long a transfer to or from a bucket is waited for.
//!
//! An upload shows no progress, so only its age tells one that hangs from one that is slow. What counts
//! as too old follows the speed of the last large upload.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

/// How long a server may be silent when it is its turn.
pub(super) const SILENCE: Duration = Duration::from_secs(30);
/// The slowest transfer that is ever waited for.
const LEAST_BYTES_PER_S: u64 = 16_000;
/// An upload may be this many times slower than the last.
const SLOWDOWN: f64 = 8.0;
/// The time of a smaller upload is mostly that of its round trip.
const TELLING_BYTES: usize = 500_000;

/// The longest that any transfer of so many `bytes` is waited for.
pub(super) fn longest_wait(bytes: usize) -> Duration {
    wait_at(bytes, LEAST_BYTES_PER_S)
}

fn wait_at(bytes: usize, bytes_per_s: u64) -> Duration {
    SILENCE + Duration::from_secs(bytes as u64 / bytes_per_s.max(LEAST_BYTES_PER_S))
}

/// What is expected of the next upload.
#[derive(Default)]
pub(super) struct Patience {
    least_bytes_per_s: AtomicU64,
}

impl Patience {
    pub fn limit(&self, bytes: usize) -> Duration {
        wait_at(bytes, self.least_bytes_per_s.load(Relaxed))
    }

    /// Takes note of an upload that `took` so long, or that failed. After a failure the next gets the
    /// longest wait, since the link may have become slow.
    pub fn note(&self, bytes: usize, took: Option<Duration>) {
        if bytes >= TELLING_BYTES {
            let speed = took.map_or(0.0, |took| bytes as f64 / took.as_secs_f64());
            self.least_bytes_per_s.store((speed / SLOWDOWN) as u64, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACK: usize = 4_000_000;

    #[test]
    fn the_limit_follows_the_last_large_upload_and_is_longest_after_a_failure() {
        let patience = Patience::default();
        let limit_after = |bytes, seconds: Option<u64>| {
            patience.note(bytes, seconds.map(Duration::from_secs));
            patience.limit(PACK).as_secs()
        };
        assert_eq!(limit_after(50, Some(0)), 280);
        assert_eq!(limit_after(PACK, Some(1)), 38);
        assert_eq!(limit_after(50, Some(1)), 38);
        assert_eq!(limit_after(PACK, None), 280);
        assert_eq!(limit_after(PACK, Some(200)), 280);
        assert_eq!(limit_after(PACK, Some(0)), 30);
    }
}
