//! How long bytes have lately taken to reach carriers, beyond their distance (rule X22).
//!
//! A slow upload is the first sign of a thin link, and often the only one, since a link that nothing
//! has tested states 200 Mbps. It comes before the lane has sealed anything, and no carrier can
//! say that it has more bytes than it was sent.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidelog_core::ValidatorId;

use super::parameters::*;

/// The seconds that a byte has taken to one carrier.
#[derive(Clone, Copy, Debug)]
struct Measured {
    last: f64,
    /// The lesser of the last two. One slow upload may have met a stall of either machine.
    least: f64,
    at: Duration,
}

#[derive(Clone, Debug, Default)]
pub struct UploadTimes {
    measured: BTreeMap<ValidatorId, Measured>,
    /// In seconds a byte, among the carriers other than home, which may be on the same machine.
    usual: f64,
    quickest: Option<f64>,
    reviewed_at: Duration,
    /// The bytes that those have lately received, and when they said so.
    arrivals: VecDeque<(Duration, u64)>,
    /// When any carrier was last heard, and when that last ended a silence of all.
    heard_at: Duration,
    resumed_at: Duration,
}

impl UploadTimes {
    pub fn note_heard(&mut self, now: Duration) {
        if self.heard_at + HEARD_EVERY < now {
            self.resumed_at = now;
        }
        self.heard_at = now;
    }

    /// Whether no carrier at all was heard for a while after `time`. The gateway's own machine has
    /// then stood still, and an upload of that time shows nothing of any link.
    pub fn has_paused_since(&self, time: Duration) -> bool {
        time < self.resumed_at
    }

    /// Notes that so many `bytes` have needed some `time` to reach `validator`.
    pub fn measure(&mut self, now: Duration, validator: ValidatorId, bytes: usize, time: Duration) {
        if bytes < LEAST_MEASURED_BYTES {
            return;
        }
        let seconds = time.saturating_sub(UPLOAD_NOISE).as_secs_f64();
        let last = seconds / bytes.max(SMALL_BATCH_BYTES) as f64;
        let former = self.measured.get(&validator).filter(|it| now < it.at + RECENT_UPLOADS);
        let least = former.map_or(last, |it| it.last.min(last));
        self.measured.insert(validator, Measured { last, least, at: now });
    }

    /// Notes that a carrier other than home has so many more `bytes`.
    pub fn note_arrived(&mut self, now: Duration, bytes: u64) {
        while self.arrivals.pop_front_if(|(at, _)| *at + OWN_QUEUE <= now).is_some() {}
        self.arrivals.push_back((now, bytes));
    }

    /// Finds the usual and the quickest time anew. Both fade while no upload is timed.
    pub fn review(&mut self, now: Duration, home: ValidatorId) {
        let within = |age: Duration| {
            let others =
                self.measured.iter().filter(move |(id, it)| **id != home && now < it.at + age);
            others.map(|(_, it)| it.least)
        };
        let mut times = Vec::from_iter(within(MEMORY));
        times.sort_unstable_by(f64::total_cmp);
        let kept = kept_after(now - self.reviewed_at);
        let former = self.quickest.map(|it| it * kept);
        self.quickest = within(RECENT_UPLOADS).min_by(f64::total_cmp).or(former);
        self.usual = times.get(times.len() / 2).copied().unwrap_or(self.usual * kept);
        self.reviewed_at = now;
    }

    /// Whether any upload has been timed that has passed the gateway's own link.
    pub fn is_link_known(&self) -> bool {
        self.quickest.is_some()
    }

    /// How long so many `bytes` take to most carriers.
    pub fn usual(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(self.usual * bytes as f64)
    }

    /// The seconds that a byte will take to `validator`. What it has shown fades, until it counts as
    /// one that is untried. Those are thin more often than the ones that have been kept.
    pub fn seconds_per_byte(&self, now: Duration, validator: ValidatorId) -> f64 {
        let untried = self.usual * UNTRIED_UPLOAD;
        self.measured.get(&validator).map_or(untried, |it| {
            let kept = kept_after(now - it.at);
            it.least * kept + untried * (1.0 - kept)
        })
    }

    /// How many bytes may wait for the gateway's own link. That is at least as quick as any upload,
    /// and as all of them together. One that is far quicker than usual was a burst, or badly timed.
    pub fn own_queue_bytes(&self, now: Duration) -> f64 {
        let recent = self.arrivals.iter().filter(|(at, _)| now < *at + OWN_QUEUE);
        let first = (UPLOADS * FIRST_UPLOAD_BYTES) as f64;
        let by_one =
            self.quickest.map_or(first, |it| OWN_QUEUE.as_secs_f64() / it.max(self.usual / 2.0));
        by_one.max(recent.map(|(_, bytes)| *bytes as f64).sum())
    }
}

/// The share of a measured time that still counts at this `age`.
fn kept_after(age: Duration) -> f64 {
    (-age.div_duration_f64(MEMORY)).exp2()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_lucky_upload_on_a_collapsed_link_makes_no_room_for_a_second_stream() {
        let (mut times, now) = (UploadTimes::default(), Duration::from_secs(20));
        let uploads = [(110_000, 339), (78_000, 761), (36_000, 12)];
        for (validator, (bytes, ms)) in (1..).map(ValidatorId).zip(uploads) {
            times.measure(now, validator, bytes, Duration::from_millis(ms));
        }
        times.review(now, ValidatorId(0));
        assert!(times.own_queue_bytes(now) < 2.0 * STREAM_BYTES as f64);
    }
}
