//! Which validators are near. TCP takes seconds to gather speed on a long way, and loses it with each lost
//! packet, so a chain that must leave home goes to a near carrier first.
//!
//! Now and then a writer asks some validators for advice, one at a time, and notes how long that takes. One that
//! fails it afterwards is struck off until the next survey, so near liars cannot keep it from the others. One
//! that merely did not answer is asked again sooner, since a whole region may have been away for a moment.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::ValidatorId;

use super::network::Network;
use super::parameters::{
    ANSWER_PATIENCE, ASK_ABSENT_AFTER, CANDIDATES, MUCH_NEARER, SURVEY_EVERY, SURVEYED,
};
use super::stream::Stream;
use crate::calls::CallId;

#[derive(Clone, Debug, Default)]
pub struct Survey {
    began_at: Option<Duration>,
    /// Those that are yet to be asked.
    waiting: Vec<ValidatorId>,
    /// Those that did not answer, and when they are asked again.
    absent: BTreeMap<ValidatorId, Duration>,
    /// Who is being asked, and since when.
    open: Option<(CallId, ValidatorId, Duration)>,
    latencies: BTreeMap<ValidatorId, Duration>,
}

impl Survey {
    /// Asks the next validator, if that is due.
    pub fn advance(&mut self, now: Duration, network: &mut Network) {
        if self.began_at.is_none_or(|at| at + SURVEY_EVERY <= now) {
            (self.began_at, self.waiting) = (Some(now), network.others().take(SURVEYED).collect());
            self.absent.clear();
        }
        if self.waiting.is_empty() {
            self.waiting.extend(self.absent.extract_if(.., |_, at| *at <= now).map(|it| it.0));
        }
        if let Some((call, ..)) = self.open.filter(|(.., at)| *at + ANSWER_PATIENCE <= now) {
            self.end(now, network, call, false);
        }
        if self.open.is_none() {
            self.open = self.waiting.pop().map(|it| (network.open(it), it, now));
        }
    }

    /// Ends `call`, if it is the survey's.
    pub fn end(&mut self, now: Duration, network: &mut Network, call: CallId, is_answered: bool) {
        let Some((_, validator, since)) = self.open.take_if(|it| it.0 == call) else { return };
        network.close(call);
        match is_answered {
            true => _ = self.latencies.insert(validator, now - since),
            false => self.note_absent(now, validator),
        }
    }

    /// Strikes off the validator of a `stream` that has broken or fallen silent.
    pub fn note_failure(&mut self, now: Duration, stream: &Stream) {
        if self.latencies.remove(&stream.validator).is_some() && stream.advice.is_none() {
            self.note_absent(now, stream.validator);
        }
    }

    fn note_absent(&mut self, now: Duration, validator: ValidatorId) {
        self.strike_off(validator);
        self.absent.insert(validator, now + ASK_ABSENT_AFTER);
    }

    pub fn strike_off(&mut self, validator: ValidatorId) {
        self.latencies.remove(&validator);
    }

    /// Those that have answered, nearest first.
    pub fn nearest(&self) -> impl Iterator<Item = ValidatorId> + use<> {
        let mut known = Vec::from_iter(self.latencies.iter().map(|(id, time)| (*time, *id)));
        known.sort();
        known.into_iter().map(|(_, id)| id)
    }

    /// Those that are not much further away than the nearest.
    pub fn neighbours(&self) -> Vec<ValidatorId> {
        let limit = self.latencies.values().min().map(|it| *it + MUCH_NEARER);
        self.nearest().take_while(|it| Some(self.latencies[it]) <= limit).collect()
    }

    /// Another validator than `carrier`. Further `tries` go ever further away, and then in turn.
    pub fn another(
        &self,
        now: Duration,
        network: &mut Network,
        carrier: ValidatorId,
        tries: usize,
    ) -> Option<ValidatorId> {
        network.choose(now, self.nearest().filter(|it| *it != carrier).nth(tries), &[carrier])
    }

    /// Some that are unlikely to fail together with `carrier` and each other, nearest first. Beyond the nearest
    /// two, each is much further away than the one before.
    pub fn scattered(&self, carrier: ValidatorId) -> Vec<ValidatorId> {
        let mut chosen = Vec::new();
        for next in self.nearest().filter(|it| *it != carrier) {
            let is_beyond = |it| self.latencies[it] + MUCH_NEARER < self.latencies[&next];
            if chosen.len() < 2 || (chosen.len() < CANDIDATES && chosen.iter().all(is_beyond)) {
                chosen.push(next);
            }
        }
        chosen
    }

    /// Whether one is much nearer than the validator of `stream`. The survey's own figure for that is
    /// preferred, since the stream may have been opened over a full link.
    pub fn knows_nearer(&self, stream: &Stream) -> bool {
        let present = self.latencies.get(&stream.validator).unwrap_or(&stream.latency);
        self.latencies.values().any(|latency| *latency + MUCH_NEARER < *present)
    }

    pub fn timeout(&self) -> Option<Duration> {
        self.open.map(|(.., at)| at + ANSWER_PATIENCE)
    }
}
