//! What a gateway remembers of one validator as a carrier (rule X22).

use std::time::Duration;

use tidelog_core::LaneSpeed;

use super::parameters::*;
use super::patience::Patience;
use super::penalty::Penalty;

#[derive(Clone, Debug)]
pub struct Standing {
    /// The least that connecting and the first advice have taken, which is about three round trips.
    pub latency: Option<Duration>,
    /// When that should be measured again.
    pub survey_at: Duration,
    /// How long it may be silent.
    pub silence: Patience,
    /// The largest batch that its lane has had certified, since its stream last failed.
    pub certified_bytes: usize,
    /// What it has last said of its lane, and when.
    pub speed: Option<(LaneSpeed, Duration)>,
    /// When its quota will have paid for the batches that it has been sent.
    paid_at: Duration,
    pub penalty: Penalty,
    /// How often another lane has been compared with it since it was last blamed.
    pub comparisons: u32,
    /// Whether it has withheld a batch, and has ordered none since.
    pub is_suspect: bool,
    /// When a batch last counted in its lane.
    pub served_at: Option<Duration>,
    /// How long it was last left alone after its stream had failed, and until when.
    absence: (Duration, Duration),
}

impl Default for Standing {
    fn default() -> Self {
        Self {
            latency: None,
            survey_at: Duration::ZERO,
            silence: Patience::new(SILENCE),
            certified_bytes: 0,
            speed: None,
            paid_at: Duration::ZERO,
            penalty: Penalty::default(),
            comparisons: 0,
            is_suspect: false,
            served_at: None,
            absence: Default::default(),
        }
    }
}

impl Standing {
    /// Notes a `latency`. A first one, or one that is far above the least, may have met a busy moment
    /// or a full link, and is soon measured again.
    pub fn note_latency(&mut self, now: Duration, latency: Duration) {
        let is_settled = self.latency.is_some_and(|least| latency < least * 2 + AWAY);
        self.survey_at = now + if is_settled { SURVEY_EVERY } else { SURVEY_AGAIN_AFTER };
        self.latency = Some(self.latency.map_or(latency, |it| it.min(latency)));
    }

    /// The largest batch that meets no slow start of TCP, among so many `validators`. A third of
    /// their chunks make up a batch.
    pub fn warm_bytes(&self, validators: usize) -> usize {
        self.certified_bytes.max(FIRST_FLIGHT_BYTES * validators / 3).max(FIRST_DISPERSAL_BYTES)
    }

    /// Notes that it is sent a batch.
    pub fn note_sent(&mut self, now: Duration) {
        self.paid_at = self.paid_at.max(now) + self.pace();
    }

    pub fn pace(&self) -> Duration {
        self.speed.map_or(Duration::ZERO, |(it, _)| it.pace.min(LONGEST_INTERVAL))
    }

    /// From when a further batch would not wait for its quota.
    pub fn has_quota_at(&self) -> Duration {
        self.paid_at.saturating_sub(BURST)
    }

    /// Notes that its stream has failed. It is no spare for a while, which doubles with each failure.
    pub fn note_absent(&mut self, now: Duration) {
        let (last, until) = self.absence;
        let doubled = if now < until + LONGEST_ABSENCE { last * 2 } else { Duration::ZERO };
        let absence = doubled.clamp(ABSENCE, LONGEST_ABSENCE);
        self.absence = (absence, now + absence);
        // It may come back with new connections, and with much to catch up on.
        self.certified_bytes = 0;
        self.penalty.renew(now);
    }

    /// Whether a stream to it has ever failed.
    pub fn has_failed(&self) -> bool {
        !self.absence.0.is_zero()
    }

    pub fn is_absent(&self, now: Duration) -> bool {
        now < self.absence.1
    }
}
