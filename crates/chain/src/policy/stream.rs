//! One stream to a carrier, and what that has said of the batches on it.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_core::{Advice, CarryEvent, Digest, SignedBatch, ValidatorId};

use super::network::Network;
use super::parameters::{LONGEST_INTERVAL, SLOWEST_UPLOAD, UPLOADS};
use super::upload_size::UploadSize;
use crate::calls::CallId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Uploading,
    Dispersed,
    /// The carrier says that it is stale or dropped, which proves nothing.
    Failed,
    /// It has failed, and is to be sent again.
    Unsent,
}

#[derive(Clone, Debug)]
struct Sending {
    digest: Digest,
    bytes: usize,
    state: State,
    first_sent_at: Duration,
    /// When it was first sent, or its upload last progressed. Sending it again does not count.
    waits_since: Duration,
    /// How many of the stream's bytes end with it.
    end: u64,
}

#[derive(Clone, Debug)]
pub struct Stream {
    pub id: CallId,
    pub validator: ValidatorId,
    pub opened_at: Duration,
    pub advice: Option<Advice>,
    /// What its first advice took, which stands for the time of an upload with no bytes.
    latency: Duration,
    size: UploadSize,
    /// In the order of the chain, as long as they may still count.
    sendings: VecDeque<Sending>,
    sent_bytes: u64,
    received_bytes: u64,
    last_upload_end: Duration,
}

impl Stream {
    pub fn open(now: Duration, network: &mut Network, validator: ValidatorId) -> Self {
        Self {
            id: network.open(validator),
            validator,
            opened_at: now,
            advice: None,
            latency: Duration::ZERO,
            size: UploadSize::default(),
            sendings: VecDeque::new(),
            sent_bytes: 0,
            received_bytes: 0,
            last_upload_end: now,
        }
    }

    pub fn send(&mut self, now: Duration, network: &mut Network, digest: Digest, it: &SignedBatch) {
        network.send(self.id, it);
        self.sent_bytes += it.bytes.len() as u64;
        let (bytes, state, end) = (it.bytes.len(), State::Uploading, self.sent_bytes);
        match self.sending(&digest) {
            Some(again) => (again.state, again.end) = (state, end),
            None => {
                let (first_sent_at, waits_since) = (now, now);
                self.sendings.push_back(Sending {
                    digest,
                    bytes,
                    state,
                    first_sent_at,
                    waits_since,
                    end,
                });
            }
        }
    }

    pub fn hear(&mut self, now: Duration, event: &CarryEvent) {
        match event {
            CarryEvent::Advice(advice) => {
                if self.advice.replace(*advice).is_none() {
                    self.latency = now - self.opened_at;
                }
            }
            CarryEvent::Received(bytes) => self.note_received(now, *bytes),
            CarryEvent::Dispersed(digest) => self.note_dispersed(now, digest),
            CarryEvent::Ordered(digest, _) | CarryEvent::Dropped(digest, _) => {
                // One that has counted is taken out before this is looked at.
                self.sending(digest).into_iter().for_each(|it| it.state = State::Failed);
            }
        }
    }

    /// An upload that progresses is not silence.
    fn note_received(&mut self, now: Duration, bytes: u64) {
        let before = std::mem::replace(&mut self.received_bytes, bytes);
        let mut allowed = Duration::ZERO;
        for sending in self.sendings.iter_mut().filter(|it| it.end > before && bytes > before) {
            allowed += Duration::from_secs_f64(sending.bytes as f64 / SLOWEST_UPLOAD);
            sending.waits_since = now.min(sending.first_sent_at + allowed).max(sending.waits_since);
        }
    }

    fn note_dispersed(&mut self, now: Duration, digest: &Digest) {
        let sending = self.sending(digest).filter(|it| it.state == State::Uploading);
        let Some(sending) = sending else { return };
        sending.state = State::Dispersed;
        let (bytes, sent_at) = (sending.bytes, sending.first_sent_at);
        let began = (sent_at + self.latency).max(std::mem::replace(&mut self.last_upload_end, now));
        self.size.measure(bytes, now.saturating_sub(began));
    }

    fn sending(&mut self, digest: &Digest) -> Option<&mut Sending> {
        self.sendings.iter_mut().find(|it| it.digest == *digest)
    }

    /// Forgets the batches that have counted or died.
    pub fn keep(&mut self, is_outstanding: impl Fn(&Digest) -> bool) {
        self.sendings.retain(|it| is_outstanding(&it.digest));
    }

    /// Whether the batch has been sent here, and is not to be sent again yet.
    pub fn carries(&self, digest: &Digest) -> bool {
        self.sendings.iter().any(|it| it.digest == *digest && it.state != State::Unsent)
    }

    pub fn sent_at(&self, digest: &Digest) -> Option<Duration> {
        self.sendings.iter().find(|it| it.digest == *digest).map(|it| it.first_sent_at)
    }

    /// Since when its oldest batch has waited.
    pub fn waits_since(&self) -> Option<Duration> {
        self.sendings.front().map(|it| it.waits_since)
    }

    pub fn uploads(&self) -> usize {
        self.sendings.iter().filter(|it| it.state == State::Uploading).count()
    }

    /// Whether a batch has failed, so that all later ones would be stale.
    pub fn has_failure(&self) -> bool {
        self.sendings.iter().any(|it| it.state == State::Failed)
    }

    pub fn has_room(&self) -> bool {
        self.uploads() < UPLOADS && !self.has_failure()
    }

    /// Lets the failed batches be sent again, once no later one is under way to come between them.
    pub fn retry(&mut self) {
        let from_first = self.sendings.iter().skip_while(|it| it.state != State::Failed);
        if from_first.clone().all(|it| matches!(it.state, State::Failed | State::Unsent)) {
            let failed = self.sendings.iter_mut().filter(|it| it.state == State::Failed);
            failed.for_each(|it| it.state = State::Unsent);
        }
    }

    pub fn interval(&self) -> Duration {
        self.advice.map_or(Duration::ZERO, |it| it.interval.min(LONGEST_INTERVAL))
    }

    /// The bytes and the count that the next batch should have at most.
    pub fn size(&self) -> Option<(usize, usize)> {
        let Advice { bytes, count, largest_bytes, .. } = self.advice?;
        Some((self.size.bytes().min(bytes.min(largest_bytes) as usize), count as usize))
    }

    /// The bytes a second that the carrier offers.
    pub fn advised_rate(&self) -> Option<f64> {
        let interval = self.advice?.interval.max(Duration::from_millis(1));
        Some(f64::from(self.advice?.bytes) / interval.as_secs_f64())
    }

    /// The bytes a second that the carrier and the way to it allow.
    pub fn rate(&self) -> Option<f64> {
        let advised = f64::from(self.advice?.bytes.max(1));
        Some(self.advised_rate()? * (self.size()?.0 as f64 / advised))
    }
}
