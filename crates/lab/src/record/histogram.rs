//! Waiting times in whole milliseconds: exact up to 255, and at most 0.8% too high beyond.
//!
//! A run keeps one histogram for each second of each group of clients, so that any window can be
//! judged afterwards. That makes tens of thousands, each of them narrow, so only the buckets
//! between the shortest and the longest wait are stored.

use serde::{Deserialize, Serialize};

/// The bits of a wait that are kept below its highest one.
const PRECISION: u32 = 7;

/// Counts of waiting times.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    first: usize,
    counts: Vec<u64>,
    longest: u32,
    total_ms: u64,
}

impl Histogram {
    /// Counts one wait.
    pub fn record(&mut self, ms: u32) {
        let shift = ms.checked_ilog2().unwrap_or(0).saturating_sub(PRECISION);
        *self.bucket(((shift << PRECISION) + (ms >> shift)) as usize) += 1;
        self.longest = self.longest.max(ms);
        self.total_ms += u64::from(ms);
    }

    /// Counts all the waits of `other`.
    pub fn merge(&mut self, other: &Self) {
        for (offset, count) in other.counts.iter().enumerate() {
            *self.bucket(other.first + offset) += count;
        }
        self.longest = self.longest.max(other.longest);
        self.total_ms += other.total_ms;
    }

    /// How many waits were counted.
    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// The exact mean of the waits that were counted, if any were.
    pub fn mean(&self) -> Option<f64> {
        (self.count() > 0).then(|| self.total_ms as f64 / self.count() as f64)
    }

    /// The time within which `share` of `begun` waits ended. Those that were never counted have
    /// not ended, and are infinite. `None` if none began.
    pub fn quantile(&self, share: f64, begun: u64) -> Option<f64> {
        if begun == 0 {
            return None;
        }
        let rank = (share * begun as f64).ceil().max(1.0) as u64;
        let mut ended = 0;
        let offset = self.counts.iter().position(|count| {
            ended += count;
            ended >= rank
        });
        Some(offset.map_or(f64::INFINITY, |offset| {
            upper_edge(self.first + offset).min(self.longest.into()) as f64
        }))
    }

    fn bucket(&mut self, bucket: usize) -> &mut u64 {
        if self.counts.is_empty() {
            self.first = bucket;
        } else if bucket < self.first {
            self.counts.splice(0..0, std::iter::repeat_n(0, self.first - bucket));
            self.first = bucket;
        }
        super::grown(&mut self.counts, bucket - self.first)
    }
}

fn upper_edge(bucket: usize) -> u64 {
    let shift = (bucket as u64 >> PRECISION).saturating_sub(1);
    ((bucket as u64 - (shift << PRECISION) + 1) << shift) - 1
}
