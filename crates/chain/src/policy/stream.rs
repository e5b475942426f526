//! One stream to a carrier: what that advises, and how the uploads to it go.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_core::{Advice, SignedBatch, ValidatorId};

use super::network::Network;
use super::parameters::*;
use super::upload_window::UploadWindow;
use crate::calls::CallId;

/// A batch that the carrier has not received yet.
#[derive(Clone, Debug)]
struct Upload {
    /// How many of the stream's bytes end with it.
    end: u64,
    sent_at: Duration,
    /// The bytes that were on their way once it was sent. `None` if it also waited to connect.
    on_the_way: Option<usize>,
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
    pub window: UploadWindow,
    uploads: VecDeque<Upload>,
    sent_bytes: u64,
    received_bytes: u64,
    /// The most bytes that have been on their way at once, and have arrived.
    warm_bytes: usize,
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
            window: UploadWindow::default(),
            uploads: VecDeque::new(),
            sent_bytes: 0,
            received_bytes: 0,
            warm_bytes: FIRST_FLIGHT_BYTES,
        }
    }

    /// Returns how many of the stream's bytes end with `batch`, and when it is clearly late. An
    /// upload may take as long as the `dispersal` that follows it, since it then holds nothing up.
    pub fn send(
        &mut self,
        now: Duration,
        network: &mut Network,
        batch: &SignedBatch,
        dispersal: Duration,
    ) -> (u64, Duration) {
        network.send(self.id, batch);
        let way = self.window.round_trip() * 3 / 2 + self.slow_start(batch.bytes.len());
        let late_at = now + way + dispersal.min(UPLOAD_TIME);
        (self.sent_bytes, self.used_at) = (self.sent_bytes + batch.bytes.len() as u64, Some(now));
        if !batch.bytes.is_empty() {
            let (end, on_the_way) = (self.sent_bytes, self.advice.map(|_| self.on_the_way()));
            self.uploads.push_back(Upload { end, sent_at: now, on_the_way, late_at });
        }
        (self.sent_bytes, late_at + UPLOAD_SLACK)
    }

    /// How long TCP may need to gather speed for so many more `bytes`.
    pub fn slow_start(&self, bytes: usize) -> Duration {
        self.window.round_trip() * doublings(self.warm_bytes, self.on_the_way() + bytes)
    }

    /// Notes that TCP starts slowly again if the stream has been idle.
    pub fn cool(&mut self, now: Duration) {
        if self.uploads.is_empty() && self.used_at.is_some_and(|at| at + COLD_AFTER <= now) {
            self.warm_bytes = FIRST_FLIGHT_BYTES;
        }
    }

    /// Whether the carrier is in another region.
    pub fn is_far(&self) -> bool {
        !self.is_home && self.window.round_trip() >= MUCH_FURTHER / 3
    }

    pub fn note_heard(&mut self, now: Duration) {
        if self.heard_at + SILENCE <= now {
            self.steady_since = now;
        }
        self.heard_at = now;
    }

    /// Notes that the carrier has so many `bytes` in all, and says whether that is news.
    pub fn note_received(&mut self, now: Duration, bytes: u64) -> bool {
        let (bytes, interval) = (bytes.min(self.sent_bytes), self.interval());
        while let Some(upload) = self.uploads.pop_front_if(|it| it.end <= bytes) {
            if let Some(on_the_way) = upload.on_the_way {
                self.window.measure(on_the_way, now - upload.sent_at, interval);
                self.warm_bytes = self.warm_bytes.max(on_the_way);
            }
        }
        let is_news = bytes > self.received_bytes;
        self.received_bytes = self.received_bytes.max(bytes);
        is_news
    }

    fn on_the_way(&self) -> usize {
        (self.sent_bytes - self.received_bytes) as usize
    }

    /// When its oldest upload is clearly late.
    pub fn late_at(&self) -> Option<Duration> {
        self.uploads.front().map(|it| it.late_at + UPLOAD_SLACK)
    }

    /// Whether another upload would be of use. Keys that wait unsigned can still share a batch.
    pub fn has_room(&self, now: Duration) -> bool {
        let is_backed_up = self.uploads.len() >= UPLOADS && self.uploads[0].late_at <= now;
        self.window.has_room(self.on_the_way()) && !is_backed_up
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
