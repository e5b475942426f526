//! Whom to ask for the batches that a copy has missed, and how many at once. One validator gets all
//! questions until it fails one.

use std::time::Duration;

use tidelog_core::ValidatorId;

use super::network::Network;
use super::parameters::{ANSWER_PATIENCE, MOST_FETCHES};
use super::patience::Patience;
use crate::calls::{CallId, Question};

#[derive(Clone, Debug)]
pub struct Questions {
    /// Oldest first, each with the time at which it was sent.
    open: Vec<(CallId, Question, Duration)>,
    source: Option<ValidatorId>,
    patience: Patience,
    /// It grows with each answer, and begins again after a failure, since a thin link may be the cause.
    width: usize,
}

impl Questions {
    pub fn new() -> Self {
        Self { open: Vec::new(), source: None, patience: Patience::new(ANSWER_PATIENCE), width: 2 }
    }

    /// For how many batches it asks at once.
    pub fn width(&self) -> usize {
        self.width
    }

    /// Turns to a validator that has shown a new batch, unless another is being asked.
    pub fn suggest(&mut self, validator: ValidatorId) {
        self.source = Some(validator).filter(|_| self.open.is_empty()).or(self.source);
    }

    /// Gives up on a source that is late, and says whether it has.
    pub fn expire(&mut self, now: Duration, network: &mut Network) -> bool {
        let is_late = self.timeout().is_some_and(|at| at <= now);
        if is_late {
            self.patience.grow(self.patience.get());
            self.change_source(now, network);
        }
        is_late
    }

    /// Makes the `wanted` questions the open ones.
    pub fn advance(&mut self, now: Duration, network: &mut Network, wanted: &[Question]) {
        let unwanted = self.open.extract_if(.., |(_, question, _)| !wanted.contains(question));
        unwanted.for_each(|(id, ..)| network.close(id));
        if self.open.is_empty() && !wanted.is_empty() {
            self.source = network.choose(now, self.source, &[]);
        }
        let Some(source) = self.source else { return };
        for question in wanted {
            if self.open.iter().all(|(_, open, _)| open != question) {
                self.open.push((network.ask(source, *question), *question, now));
            }
        }
    }

    /// What `call` asks, if it is an open question.
    pub fn get(&self, call: CallId) -> Option<Question> {
        self.open.iter().find(|(id, ..)| *id == call).map(|(_, question, _)| *question)
    }

    pub fn answered(&mut self, now: Duration, network: &mut Network, call: CallId) {
        for (.., sent_at) in self.open.extract_if(.., |(id, ..)| *id == call) {
            self.patience.answered(now - sent_at);
            self.width = (self.width + 1).min(MOST_FETCHES);
            self.source.inspect(|it| network.has_served(*it));
        }
    }

    pub fn change_source(&mut self, now: Duration, network: &mut Network) {
        self.open.drain(..).for_each(|(id, ..)| network.close(id));
        self.source.take().inspect(|it| network.has_failed(now, *it));
        self.width = 1;
    }

    pub fn timeout(&self) -> Option<Duration> {
        self.open.first().map(|(.., sent_at)| *sent_at + self.patience.get())
    }
}
