//! Waiting times in whole milliseconds: exact up to 255, and at most 0.8% too high beyond.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Counts of waiting times. A run keeps one for each second of each group of clients.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Histogram {
    #[serde(serialize_with = "write_counts", deserialize_with = "read_counts")]
    counts: Counts,
    longest: u32,
    total_ms: u64,
}

type Counts = hdrhistogram::Histogram<u32>;

impl Default for Histogram {
    fn default() -> Self {
        Self { counts: Counts::new(2).expect("two digits are allowed"), longest: 0, total_ms: 0 }
    }
}

impl Histogram {
    /// Counts one wait.
    pub fn record(&mut self, ms: u32) {
        self.counts += u64::from(ms);
        self.longest = self.longest.max(ms);
        self.total_ms += u64::from(ms);
    }

    /// Counts all the waits of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.counts += &other.counts;
        self.longest = self.longest.max(other.longest);
        self.total_ms += other.total_ms;
    }

    /// How many waits were counted.
    pub fn count(&self) -> u64 {
        self.counts.len()
    }

    /// The exact mean of the waits that were counted, if any were.
    pub fn mean(&self) -> Option<f64> {
        (self.count() > 0).then(|| self.total_ms as f64 / self.count() as f64)
    }

    /// The time within which `share` of `begun` waits ended. Those that were never counted have
    /// not ended, and are infinite. `None` if none began.
    pub fn quantile(&self, share: f64, begun: u64) -> Option<f64> {
        let (rank, ended) = ((share * begun as f64).ceil().max(1.0), self.count() as f64);
        let ms = self.counts.value_at_quantile((rank - 0.5) / ended).min(self.longest.into());
        (begun > 0).then_some(if rank <= ended { ms as f64 } else { f64::INFINITY })
    }
}

/// Writes the shortest wait, and the counts from there on. That packs far better than pairs do.
fn write_counts<S: Serializer>(counts: &Counts, serializer: S) -> Result<S::Ok, S::Error> {
    let all = counts.iter_all().map(|it| it.count_at_value()).skip_while(|count| *count == 0);
    (counts.min(), Vec::from_iter(all)).serialize(serializer)
}

fn read_counts<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Counts, D::Error> {
    let (mut ms, all) = <(u64, Vec<u32>)>::deserialize(deserializer)?;
    let mut counts = Histogram::default().counts;
    for count in all {
        if count > 0 {
            counts.record_n(ms, count).map_err(serde::de::Error::custom)?;
        }
        ms = counts.next_non_equivalent(ms);
    }
    Ok(counts)
}
