//! How far a carrier is believed about the speed of its lane (rule X22).
//!
//! One that calls itself slow is believed, since it can only lose batches by that. One that calls
//! itself quick gains little over the best third of the carriers, of whom some are honest.

use std::time::Duration;

use tidelog_core::LaneSpeed;

/// What the best third of the carriers say at least. A carrier that says nothing is taken to have that.
#[derive(Clone, Copy, Debug, Default)]
pub struct Speeds {
    bytes_per_s: Option<f64>,
    delay: Duration,
}

impl Speeds {
    pub fn among(stated: impl Iterator<Item = LaneSpeed>) -> Self {
        let (mut rates, mut delays): (Vec<_>, Vec<_>) =
            stated.map(|it| (it.bytes_per_s.get(), it.delay)).unzip();
        rates.sort_unstable_by(|a, b| b.cmp(a));
        delays.sort_unstable();
        Self {
            bytes_per_s: rates.get(rates.len() / 3).copied().map(f64::from),
            delay: delays.get(delays.len() / 3).copied().unwrap_or_default(),
        }
    }

    /// How long a lane of this `speed` takes to disperse so many `bytes`.
    pub fn dispersal(self, speed: Option<LaneSpeed>, bytes: usize) -> Duration {
        let good = self.bytes_per_s.unwrap_or(f64::INFINITY);
        let rate = speed.map_or(good, |it| f64::from(it.bytes_per_s.get()).min(2.0 * good));
        Duration::from_secs_f64(bytes as f64 / rate)
    }

    /// How much later than in a good lane its certificates come even for empty batches.
    pub fn lag(self, speed: Option<LaneSpeed>) -> Duration {
        speed.map_or(Duration::ZERO, |it| it.delay.saturating_sub(self.delay))
    }
}
