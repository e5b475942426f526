//! One stream to a carrier, and what that has said of the batches on it.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_core::{Advice, CarryEvent, Digest, SignedBatch, ValidatorId};

use super::network::Network;
use super::parameters::{
    LONGEST_INTERVAL, MOST_QUEUED, SAVE_PATIENCE, SHORTEST_INTERVAL, SLOWEST_UPLOAD, UPLOADS,
};
use super::upload_window::UploadWindow;
use crate::calls::CallId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Sent,
    Dispersed,
    Counted,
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
    /// When it was first sent, its upload last progressed, or the one before it was dispersed. Sending it again does not count.
    waits_since: Duration,
    /// How many of the stream's bytes end with it.
    end: u64,
    /// Until it is received: when it was sent, and the bytes that were then on their way.
    upload: Option<(Duration, usize)>,
}

#[derive(Clone, Debug)]
pub struct Stream {
    pub id: CallId,
    pub validator: ValidatorId,
    pub opened_at: Duration,
    pub advice: Option<Advice>,
    /// What connecting and the first advice took.
    pub latency: Duration,
    heard_at: Duration,
    window: UploadWindow,
    /// When it last sent a batch that left no room in the window.
    link_full_at: Option<Duration>,
    /// In the order of the chain, as long as they may still count.
    sendings: VecDeque<Sending>,
    sent_bytes: u64,
    received_bytes: u64,
}

impl Stream {
    pub fn open(now: Duration, network: &mut Network, validator: ValidatorId) -> Self {
        Self {
            id: network.open(validator),
            validator,
            opened_at: now,
            advice: None,
            latency: Duration::ZERO,
            heard_at: now,
            window: UploadWindow::default(),
            link_full_at: None,
            sendings: VecDeque::new(),
            sent_bytes: 0,
            received_bytes: 0,
        }
    }

    pub fn send(&mut self, now: Duration, network: &mut Network, digest: Digest, it: &SignedBatch) {
        network.send(self.id, it);
        self.sent_bytes += it.bytes.len() as u64;
        let (bytes, state, end) = (it.bytes.len(), State::Sent, self.sent_bytes);
        // Before the first advice, an upload also waits for the connection.
        let upload = self.advice.map(|_| (now, self.on_the_way() + bytes));
        match self.sending(&digest) {
            Some(again) => (again.state, again.end, again.upload) = (state, end, upload),
            None => {
                let (first_sent_at, waits_since) = (now, now);
                let sending =
                    Sending { digest, bytes, state, first_sent_at, waits_since, end, upload };
                self.sendings.push_back(sending);
            }
        }
        if !self.window.has_room(self.on_the_way()) {
            self.link_full_at = Some(now);
        }
    }

    pub fn hear(&mut self, now: Duration, event: &CarryEvent) {
        self.heard_at = now;
        match event {
            CarryEvent::Advice(advice) => {
                if self.advice.replace(*advice).is_none() {
                    self.latency = now - self.opened_at;
                    self.window.note_round_trip(self.latency);
                }
            }
            CarryEvent::Received(bytes) => self.note_received(now, *bytes),
            CarryEvent::Dispersed(digest)
            | CarryEvent::Certified(digest)
            | CarryEvent::Parked(digest) => self.note_state(now, digest, State::Dispersed),
            CarryEvent::Ordered(digest, proof) if proof.before.is_some() => {
                self.note_state(now, digest, State::Counted);
            }
            CarryEvent::Ordered(digest, _) | CarryEvent::Dropped(digest, _) => {
                self.note_state(now, digest, State::Failed);
            }
        }
    }

    fn note_received(&mut self, now: Duration, bytes: u64) {
        let (before, interval) = (self.received_bytes, self.interval());
        self.received_bytes = bytes.max(before);
        let mut allowed = Duration::ZERO;
        for sending in self.sendings.iter_mut().filter(|it| it.end > before && bytes > before) {
            // An upload that progresses is not late.
            allowed += Duration::from_secs_f64(sending.bytes as f64 / SLOWEST_UPLOAD);
            sending.waits_since = now.min(sending.first_sent_at + allowed).max(sending.waits_since);
            if let Some((sent_at, on_the_way)) = sending.upload.take_if(|_| sending.end <= bytes) {
                self.window.measure(on_the_way, now - sent_at, interval);
            }
        }
    }

    /// Notes how far a batch has got, which also shows that it was received.
    fn note_state(&mut self, now: Duration, digest: &Digest, state: State) {
        let Some(sending) = self.sending(digest) else { return };
        let (end, leaves_queue) = (sending.end, sending.state == State::Sent);
        if state != State::Dispersed || leaves_queue {
            sending.state = state;
        }
        // The time behind the stream's own batches is not the carrier's fault, and a rival would be spared it.
        if state == State::Dispersed
            && leaves_queue
            && let Some(next) = self.sendings.iter_mut().find(|it| it.end > end)
        {
            next.waits_since = now;
        }
        self.note_received(now, end);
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

    pub fn unanswered(&self) -> usize {
        self.sendings.len()
    }

    pub fn sent_at(&self, digest: &Digest) -> Option<Duration> {
        self.sendings.iter().find(|it| it.digest == *digest).map(|it| it.first_sent_at)
    }

    /// Since when its oldest batch has waited.
    pub fn waits_since(&self) -> Option<Duration> {
        self.sendings.front().map(|it| it.waits_since)
    }

    /// Since when the carrier has said nothing although it owes an answer. Its advice is a heartbeat.
    pub fn silent_since(&self) -> Option<Duration> {
        let owed_since = self.sendings.front().map(|it| it.first_sent_at);
        let owed_since = if self.advice.is_some() { owed_since? } else { self.opened_at };
        Some(owed_since.max(self.heard_at))
    }

    /// Whether the batch was sent here, and no proof that it counts has come back.
    pub fn owes_proof(&self, digest: &Digest) -> bool {
        self.sendings.iter().any(|it| it.digest == *digest && it.state != State::Counted)
    }

    /// Whether the validator expects a handover to end or pause its lane.
    pub fn has_given_notice(&self) -> bool {
        self.advice.is_some_and(|it| it.bytes_per_s == 0)
    }

    /// Whether it has a batch that may still come to count there.
    pub fn awaits_order(&self) -> bool {
        let first = self.sendings.iter().find(|it| it.state != State::Counted);
        first.is_some_and(|it| matches!(it.state, State::Sent | State::Dispersed))
    }

    /// Whether a batch has yet to be dispersed.
    pub fn is_uploading(&self) -> bool {
        self.sendings.iter().any(|it| it.state == State::Sent)
    }

    /// Its oldest batch and the length of that, if the carrier has not dispersed it.
    pub fn stuck_upload(&self) -> Option<(Digest, usize)> {
        let oldest = self.sendings.front().filter(|it| it.state == State::Sent)?;
        Some((oldest.digest, oldest.bytes))
    }

    fn on_the_way(&self) -> usize {
        let missing = |it: &Sending| it.end.saturating_sub(self.received_bytes) as usize;
        self.sendings.iter().map(|it| missing(it).min(it.bytes)).sum()
    }

    /// Whether the way to the carrier, and not the carrier, has held batches back of late.
    pub fn is_link_full(&self, now: Duration) -> bool {
        self.link_full_at.is_some_and(|at| now < at + SAVE_PATIENCE)
    }

    /// Whether a batch has failed, so that all later ones would be stale.
    pub fn has_failure(&self) -> bool {
        self.sendings.iter().any(|it| it.state == State::Failed)
    }

    pub fn has_room(&self) -> bool {
        let is_queued = |it: &&Sending| it.state == State::Sent && it.end <= self.received_bytes;
        let queued = self.sendings.iter().filter(is_queued).count();
        queued < MOST_QUEUED && self.window.has_room(self.on_the_way()) && !self.has_failure()
    }

    /// Whether enough batches are late on their way to keep the link busy. If the carrier hangs, each further one
    /// would take a turn of the next carrier's lane, where its keys could have shared one.
    pub fn is_backed_up(&self, now: Duration) -> bool {
        let mut uploads = self.sendings.iter().filter_map(|it| it.upload);
        uploads.clone().count() >= UPLOADS
            && uploads.any(|(sent_at, _)| self.window.is_late(now - sent_at))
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
        Some((self.window.batch_bytes().min(bytes.min(largest_bytes) as usize), count as usize))
    }

    /// The bytes a second that the carrier offers for payments of `mean_bytes`. Its sizes must bear its rate out.
    pub fn advised_rate(&self, mean_bytes: Option<usize>) -> Option<f64> {
        let Advice { bytes, count, largest_bytes, bytes_per_s, .. } = self.advice?;
        let by_count = mean_bytes.map_or(f64::INFINITY, |each| each as f64 * f64::from(count));
        let size = by_count.min(bytes.min(largest_bytes).into());
        Some((size / self.interval().max(SHORTEST_INTERVAL).as_secs_f64()).min(bytes_per_s as f64))
    }

    pub fn is_crowded(&self) -> bool {
        self.advice.is_some_and(|it| it.is_crowded)
    }

    /// What the carrier's link and quota allow. A stall does not lower it.
    pub fn capacity(&self) -> f64 {
        self.advice.map_or(u64::MAX, |it| it.bytes_per_s) as f64
    }

    /// The bytes a second that it has been sent, on average.
    pub fn sent_rate(&self, now: Duration) -> f64 {
        self.sent_bytes as f64 / (now - self.opened_at).max(LONGEST_INTERVAL).as_secs_f64()
    }
}
