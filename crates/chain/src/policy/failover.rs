//! When to leave a carrier that has fallen silent, and for whom (rule X7).
//!
//! The fault may be the gateway's own link, so it leaves early only for a validator that does answer. The carrier's
//! neighbours may have failed with it, so *candidates* at several distances are asked at once.

use std::time::Duration;

use tidelog_core::ValidatorId;

use super::network::Network;
use super::parameters::{CANDIDATES, RECONNECT_AFTER, SAVE_PATIENCE_STEP, SILENCE};
use super::patience::Patience;
use super::stream::Stream;
use super::survey::Survey;

pub enum Verdict {
    Stay,
    MoveTo(Box<Stream>),
    /// Nobody answers, so the carrier's connection may be what is dead.
    Reconnect,
}

#[derive(Clone, Debug)]
pub struct Failover {
    patience: Patience,
    /// When the carrier last gave advice.
    advised_at: Duration,
    /// The start of the silence for which candidates were last asked.
    asked_for: Option<Duration>,
    /// Nearest first.
    pub candidates: Vec<Stream>,
}

impl Failover {
    pub fn new(now: Duration) -> Self {
        let patience = Patience::new(SILENCE);
        Self { patience, advised_at: now, asked_for: None, candidates: Vec::new() }
    }

    /// Notes a heartbeat of the carrier.
    pub fn note_advice(&mut self, now: Duration) {
        self.patience.answered(now - std::mem::replace(&mut self.advised_at, now));
    }

    pub fn advance(
        &mut self,
        now: Duration,
        network: &mut Network,
        survey: &mut Survey,
        carrier: &Stream,
    ) -> Verdict {
        let Some([_, move_at, reconnect_at]) = self.timeouts(carrier).filter(|it| it[0] <= now)
        else {
            self.close(network);
            return Verdict::Stay;
        };
        if std::mem::replace(&mut self.asked_for, carrier.silent_since()) != self.asked_for {
            self.ask(now, network, survey, carrier.validator);
        }
        let verdict = match self.candidates.iter().position(|it| it.advice.is_some()) {
            Some(place) if move_at <= now => {
                self.candidates.drain(place + 1..).for_each(|it| network.close(it.id));
                Verdict::MoveTo(self.candidates.remove(place).into())
            }
            _ if reconnect_at <= now => Verdict::Reconnect,
            _ => return Verdict::Stay,
        };
        self.candidates.iter().chain([carrier]).for_each(|it| survey.note_failure(now, it));
        self.close(network);
        self.patience.grow(SAVE_PATIENCE_STEP);
        verdict
    }

    fn ask(&mut self, now: Duration, network: &mut Network, survey: &Survey, carrier: ValidatorId) {
        self.close(network);
        let (mut known, mut busy) = (survey.scattered(carrier).into_iter(), vec![carrier]);
        while self.candidates.len() < CANDIDATES
            && let Some(validator) = network.choose(now, known.next(), &busy)
        {
            busy.push(validator);
            self.candidates.push(Stream::open(now, network, validator));
        }
    }

    pub fn close(&mut self, network: &mut Network) {
        self.candidates.drain(..).for_each(|it| network.close(it.id));
    }

    /// If `carrier` stays silent: when to ask candidates, when to move, and when to reconnect.
    pub fn timeouts(&self, carrier: &Stream) -> Option<[Duration; 3]> {
        let (since, patience) = (carrier.silent_since()?, self.patience.get());
        Some([patience * 2 / 3, patience, patience + RECONNECT_AFTER].map(|wait| since + wait))
    }
}
