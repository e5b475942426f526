//! What a gateway remembers of one validator as a carrier (rule X22).

use std::time::Duration;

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
    /// The largest batch that its lane has had certified. A larger one meets TCP's slow start.
    pub warm_bytes: usize,
    /// Its last two times from *received* to *dispersed*, and when the last ended.
    service: Option<([Duration; 2], Duration)>,
    pub penalty: Penalty,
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
            warm_bytes: FIRST_DISPERSAL_BYTES,
            service: None,
            penalty: Penalty::default(),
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

    pub fn note_service(&mut self, now: Duration, time: Duration) {
        let before = self.service.map_or(time, |([last, _], _)| last);
        self.service = Some(([time, before], now));
    }

    /// How long it has lately taken to disperse a batch. One slow time may be chance, and a very
    /// long one a stall of the whole cluster.
    pub fn service(&self, now: Duration) -> Option<Duration> {
        let ([last, before], _) = self.service.filter(|(_, at)| now < *at + MEMORY)?;
        Some(last.min(before).min(LONGEST_SERVICE))
    }

    /// Notes that its stream has failed. It is no spare for a while, which doubles with each failure.
    pub fn note_absent(&mut self, now: Duration) {
        let (last, until) = self.absence;
        let doubled = if now < until + LONGEST_ABSENCE { last * 2 } else { Duration::ZERO };
        let absence = doubled.clamp(ABSENCE, LONGEST_ABSENCE);
        self.absence = (absence, now + absence);
    }

    pub fn is_absent(&self, now: Duration) -> bool {
        now < self.absence.1
    }
}
