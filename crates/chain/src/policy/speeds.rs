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
        Duration::from_secs_f64(bytes as f64 / self.rate(speed))
    }

    /// The way through a lane of this `speed`, whose carrier receives a byte in so many seconds.
    pub fn way(self, speed: Option<LaneSpeed>, upload: f64) -> Way {
        Way { upload, dispersal: upload.max(1.0 / self.rate(speed)) }
    }

    fn rate(self, speed: Option<LaneSpeed>) -> f64 {
        let good = self.bytes_per_s.unwrap_or(f64::INFINITY);
        speed.map_or(good, |it| f64::from(it.bytes_per_s.get()).min(2.0 * good))
    }

    /// How much later than in a good lane its certificates come even for empty batches.
    pub fn lag(self, speed: Option<LaneSpeed>) -> Duration {
        speed.map_or(Duration::ZERO, |it| it.delay.saturating_sub(self.delay))
    }
}

/// The seconds that a byte needs to reach a carrier, and to leave it. A link that is thin one way
/// mostly is so both ways, and no lane goes on dispersing more than it receives.
#[derive(Clone, Copy, Debug)]
pub struct Way {
    upload: f64,
    dispersal: f64,
}

impl Way {
    pub fn upload(self, bytes: usize) -> Duration {
        Duration::from_secs_f64(self.upload * bytes as f64)
    }

    pub fn dispersal(self, bytes: usize) -> Duration {
        Duration::from_secs_f64(self.dispersal * bytes as f64)
    }

    /// The bytes for which both together take that `time`.
    pub fn bytes_in(self, time: Duration) -> usize {
        (time.as_secs_f64() / (self.upload + self.dispersal)) as usize
    }
}
