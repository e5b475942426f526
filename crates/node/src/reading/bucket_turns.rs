//! How much of a full downlink the scrub of a bucket may take.
//!
//! Nothing paces a read from a bucket: it fills the link while it lasts, and the mesh's estimate of the
//! link falls. So while the link is in demand, each read is followed by a rest in which the estimate
//! recovers and the download catches up. The rest is a multiple of the time that the read took, so a
//! thin link slows the scrub and never stops it.

use std::time::{Duration, Instant};

use tidelog_net::Mesh;
use tidelog_store::Turns;

/// The link is in demand for so long after the mesh has last seen a queue on it.
const IN_DEMAND_FOR: Duration = Duration::from_secs(10);
/// Reads then take one part in so many of the time.
const PARTS: u32 = 10;
/// A read that hung says little about the link, and must not put the next off for long.
const LONGEST_REST: Duration = Duration::from_secs(60);
/// Rests are put off until they add up to this, since maintenance cannot pause for less.
const SHORTEST_REST: Duration = Duration::from_millis(200);

pub(super) struct BucketTurns {
    mesh: Mesh,
    rest: Rest,
}

impl BucketTurns {
    pub fn new(mesh: Mesh) -> Self {
        Self { mesh, rest: Rest { until: Instant::now() } }
    }
}

impl Turns for BucketTurns {
    fn is_open(&self) -> bool {
        self.rest.is_over(Instant::now())
    }

    fn take(&mut self, read: &mut dyn FnMut()) {
        let began = Instant::now();
        read();
        self.rest.add(began, began.elapsed(), self.mesh.since_downlink_was_full());
    }
}

struct Rest {
    until: Instant,
}

impl Rest {
    fn is_over(&self, now: Instant) -> bool {
        self.until <= now + SHORTEST_REST
    }

    fn add(&mut self, began: Instant, took: Duration, since_full: Duration) {
        if since_full < IN_DEMAND_FOR {
            self.until = self.until.max(began) + took + (took * (PARTS - 1)).min(LONGEST_REST);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many reads that each take `took` begin within ten minutes, with a look every 100 ms.
    fn reads(took: Duration, since_full: Duration) -> u32 {
        let start = Instant::now();
        let (mut rest, mut now, mut reads) = (Rest { until: start }, start, 0);
        while now < start + Duration::from_secs(600) {
            if rest.is_over(now) {
                rest.add(now, took, since_full);
                (now, reads) = (now + took, reads + 1);
            } else {
                now += Duration::from_millis(100);
            }
        }
        reads
    }

    #[test]
    fn reads_take_a_tenth_of_the_time_while_the_link_is_full() {
        for took in [5, 100, 2000].map(Duration::from_millis) {
            let seconds = (took * reads(took, Duration::ZERO)).as_secs();
            assert!((59..=62).contains(&seconds), "{seconds} s in reads of {took:?}");
        }
    }

    #[test]
    fn they_never_rest_on_a_link_that_is_not_in_demand() {
        assert_eq!(reads(Duration::from_secs(2), IN_DEMAND_FOR), 300);
    }

    #[test]
    fn one_that_hung_puts_the_next_off_for_a_minute_at_most() {
        assert_eq!(reads(Duration::from_secs(41), Duration::ZERO), 6);
    }
}
