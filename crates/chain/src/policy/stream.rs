//! One stream to a carrier: what that advises, and how the uploads to it go.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_core::{Advice, SignedBatch, ValidatorId};

use super::network::Network;
use super::parameters::*;
use super::upload_times::UploadTimes;
use crate::calls::CallId;

/// A batch that the carrier has not received yet.
#[derive(Clone, Debug)]
struct Upload {
    /// How many of the stream's bytes end with it.
    end: u64,
    sent_at: Duration,
    /// The bytes that were on their way once it was sent. `None` if it also waited to connect.
    on_the_way: Option<usize>,
    /// What the distance and TCP's slow start take of its time.
    way: Duration,
    /// From then on it waits for more than the distance.
    late_at: Duration,
}

#[derive(Clone, Debug)]
pub struct Stream {
    pub id: CallId,
    pub validator: ValidatorId,
    pub is_home: bool,
    pub opened_at: Duration,
    pub advice: Option<Advice>,
    /// When the carrier last said anything, or else when the stream was opened.
    pub heard_at: Duration,
    /// Since when the carrier has not been silent.
    pub steady_since: Duration,
    /// When it was last given a batch.
    pub used_at: Option<Duration>,
    /// The shortest time that an upload or half a connection has taken.
    round_trip: Option<Duration>,
    uploads: VecDeque<Upload>,
    sent_bytes: u64,
    received_bytes: u64,
    /// The most bytes that have been on their way at once, and have arrived.
    pub warm_bytes: usize,
}

impl Stream {
    pub fn open(now: Duration, network: &mut Network, validator: ValidatorId) -> Self {
        Self {
            id: network.open(validator),
            validator,
            is_home: validator == network.home(),
            opened_at: now,
            advice: None,
            heard_at: now,
            steady_since: now,
            used_at: None,
            round_trip: None,
            uploads: VecDeque::new(),
            sent_bytes: 0,
            received_bytes: 0,
            warm_bytes: FIRST_FLIGHT_BYTES,
        }
    }

    /// Returns how many of the stream's bytes end with `batch`, and when it is clearly late. An
    /// upload may take its usual time, and as long as the `dispersal` that follows it.
    pub fn send(
        &mut self,
        now: Duration,
        network: &mut Network,
        batch: &SignedBatch,
        dispersal: Duration,
        times: &UploadTimes,
    ) -> (u64, Duration) {
        network.send(self.id, batch);
        let way = self.round_trip() * 3 / 2 + self.slow_start(batch.bytes.len());
        let usual = times.usual(self.on_the_way() + batch.bytes.len()).min(LONGEST_USUAL_UPLOAD);
        let late_at = now + way + usual + dispersal.min(UPLOAD_TIME);
        (self.sent_bytes, self.used_at) = (self.sent_bytes + batch.bytes.len() as u64, Some(now));
        if !batch.bytes.is_empty() {
            let (end, on_the_way) = (self.sent_bytes, self.advice.map(|_| self.on_the_way()));
            self.uploads.push_back(Upload { end, sent_at: now, on_the_way, way, late_at });
        }
        (self.sent_bytes, late_at + UPLOAD_SLACK)
    }

    /// The time that the way there and back takes at most, or zero if that is not known.
    pub fn round_trip(&self) -> Duration {
        self.round_trip.unwrap_or_default()
    }

    /// Notes that the way there and back takes no longer than `time`.
    pub fn note_round_trip(&mut self, time: Duration) {
        self.round_trip = Some(self.round_trip.map_or(time, |it| it.min(time)));
    }

    /// How long TCP may need to gather speed for so many more `bytes`.
    pub fn slow_start(&self, bytes: usize) -> Duration {
        self.round_trip() * doublings(self.warm_bytes, self.on_the_way() + bytes)
    }

    /// Notes that TCP starts slowly again if the stream has been idle.
    pub fn cool(&mut self, now: Duration) {
        if self.uploads.is_empty() && self.used_at.is_some_and(|at| at + COLD_AFTER <= now) {
            self.warm_bytes = FIRST_FLIGHT_BYTES;
        }
    }

    /// Whether the carrier is in another region.
    pub fn is_far(&self) -> bool {
        !self.is_home && self.round_trip() >= MUCH_FURTHER / 3
    }

    pub fn note_heard(&mut self, now: Duration) {
        if self.heard_at + SILENCE <= now {
            self.steady_since = now;
        }
        self.heard_at = now;
    }

    /// Notes that the carrier has so many `bytes` in all, and says whether that is news.
    pub fn note_received(&mut self, now: Duration, bytes: u64, times: &mut UploadTimes) -> bool {
        let bytes = bytes.min(self.sent_bytes);
        while let Some(upload) = self.uploads.pop_front_if(|it| it.end <= bytes) {
            if let Some(on_the_way) = upload.on_the_way {
                self.note_round_trip(now - upload.sent_at);
                let time = (now - upload.sent_at).saturating_sub(upload.way);
                if !times.has_paused_since(upload.sent_at) {
                    times.measure(now, self.validator, on_the_way, time);
                }
                self.warm_bytes = self.warm_bytes.max(on_the_way);
            }
        }
        let new = bytes.saturating_sub(self.received_bytes);
        self.received_bytes += new;
        if !self.is_home {
            times.note_arrived(now, new);
        }
        new > 0
    }

    pub fn on_the_way(&self) -> usize {
        (self.sent_bytes - self.received_bytes) as usize
    }

    /// When its oldest upload is clearly late.
    pub fn late_at(&self) -> Option<Duration> {
        self.uploads.front().map(|it| it.late_at + UPLOAD_SLACK)
    }

    /// Whether another upload would be of use, if batches have up to so many `bytes`. Keys that wait
    /// unsigned can still share a batch.
    pub fn has_room(&self, now: Duration, bytes: usize) -> bool {
        let is_backed_up = self.uploads.len() >= UPLOADS && self.uploads[0].late_at <= now;
        self.on_the_way() <= bytes.min(self.warm_bytes.max(FIRST_UPLOAD_BYTES)) && !is_backed_up
    }

    /// Whether the validator expects a handover to end or pause its lane (rule H14).
    pub fn has_given_notice(&self) -> bool {
        self.advice.is_some_and(|it| it.gives_notice)
    }

    pub fn interval(&self) -> Duration {
        self.advice.map_or(Duration::ZERO, |it| it.interval.min(LONGEST_INTERVAL))
    }
}

/// How often `from` must double to hold `to`, to the nearest whole number.
pub fn doublings(from: usize, to: usize) -> u32 {
    (to * 3 / 2 / from).checked_ilog2().unwrap_or(0)
}
