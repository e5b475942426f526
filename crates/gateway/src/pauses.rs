//! Notices that the gateway has stood still, so that it reads the log before it stamps again.
//!
//! While a machine hangs or is suspended, its operator may start a copy of the outbox elsewhere. When it
//! wakes up, retries of what that copy has paid can reach it sooner than the seals do. So the next stamping
//! waits for the [lookout](crate::lookout), but not for ever: a running gateway must pay with no download.
//!
//! A wrong clock can only cause that wait. A pause that no clock shows is missed.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use tokio::time::sleep;

/// How often the clocks are read.
const TICK: Duration = Duration::from_millis(250);
/// A longer time between two readings is a pause.
const LONGEST_GAP: Duration = Duration::from_secs(2);
/// 30 s, in which the lookout can turn from a dead connection, and from the topic to whole slots.
/// Another pause renews them, since it calls for another look.
const PATIENCE_TICKS: u32 = 120;

/// Clones share what they know.
#[derive(Clone)]
pub struct Pauses(Arc<Mutex<Readings>>);

struct Readings {
    instant: Instant,
    /// Unlike `instant`, this goes on while the machine is suspended.
    date: SystemTime,
    /// All pauses so far, and how many of them have been waited for.
    pauses: u64,
    cleared: u64,
}

impl Readings {
    fn add(&mut self, instant: Instant, date: SystemTime) {
        let by_date = date.duration_since(self.date).unwrap_or_default();
        self.pauses += u64::from(by_date.max(instant - self.instant) > LONGEST_GAP);
        (self.instant, self.date) = (instant, date);
    }
}

impl Pauses {
    pub fn new() -> Self {
        let (instant, date) = (Instant::now(), SystemTime::now());
        Self(Arc::new(Mutex::new(Readings { instant, date, pauses: 0, cleared: 0 })))
    }

    pub async fn watch(&self) -> Infallible {
        loop {
            sleep(TICK).await;
            self.count();
        }
    }

    /// It reads the clocks itself, since after a pause it may run before [`watch`](Self::watch) does.
    fn count(&self) -> u64 {
        let mut readings = self.0.lock();
        readings.add(Instant::now(), SystemTime::now());
        readings.pauses
    }

    /// Whether the gateway may stamp, since no pause is left to [`clear`](Self::clear).
    pub fn are_cleared(&self) -> bool {
        let count = self.count();
        count == self.0.lock().cleared
    }

    /// After a pause, waits for a `look` at the log that began after the latest one, or until patience ends.
    pub async fn clear<F: Future<Output = ()>>(&self, look: impl Fn() -> F) {
        let looks = async {
            while !self.are_cleared() {
                let before = self.count();
                look().await;
                self.0.lock().cleared = before;
            }
        };
        let patience = async {
            let (mut count, mut ticks) = (self.count(), 0);
            while ticks < PATIENCE_TICKS {
                sleep(TICK).await;
                let before = std::mem::replace(&mut count, self.count());
                ticks = if count == before { ticks + 1 } else { 0 };
            }
            tracing::warn!(
                "the gateway has stood still, and has not read the log since; it pays all the same"
            );
            self.0.lock().cleared = count;
        };
        tokio::select! {
            biased;
            () = looks => {}
            () = patience => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::{pending, ready};

    use super::*;

    /// As after a suspension, in which only the date goes on.
    fn suspend(pauses: &Pauses) {
        pauses.0.lock().date -= 2 * LONGEST_GAP;
    }

    #[test]
    fn a_gap_by_either_clock_is_a_pause_and_a_date_that_is_set_back_is_none() {
        let (instant, date, long) = (Instant::now(), SystemTime::now(), 2 * LONGEST_GAP);
        let pauses_at = |later, then| {
            let mut readings = Readings { instant, date, pauses: 0, cleared: 0 };
            readings.add(instant + later, then);
            readings.pauses
        };
        assert_eq!([pauses_at(TICK, date + TICK), pauses_at(TICK, date - long)], [0, 0]);
        assert_eq!([pauses_at(TICK, date + long), pauses_at(long, date - long)], [1, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_look_that_a_pause_has_interrupted_is_made_again() {
        let (pauses, looks) = (Pauses::new(), Cell::new(0));
        suspend(&pauses);
        let look = || {
            if looks.replace(looks.get() + 1) == 0 {
                suspend(&pauses);
            }
            ready(())
        };
        pauses.clear(look).await;
        assert!(looks.get() >= 2);
    }

    #[tokio::test(start_paused = true)]
    async fn another_pause_renews_the_wait() {
        let (pauses, began) = (Pauses::new(), tokio::time::Instant::now());
        suspend(&pauses);
        let late = TICK * (PATIENCE_TICKS - 2);
        let again = async {
            sleep(late).await;
            suspend(&pauses);
        };
        tokio::join!(pauses.clear(pending), again);
        assert!(began.elapsed() >= late + TICK * PATIENCE_TICKS);
    }

    #[tokio::test(start_paused = true)]
    async fn the_wait_ends_though_no_look_does() {
        let pauses = Pauses::new();
        suspend(&pauses);
        pauses.clear(pending).await;
        assert!(pauses.0.lock().cleared > 0);
    }
}
