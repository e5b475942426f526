//! Whom to ask for the batches that a copy has missed, and how many at once. One validator, the *source*, gets all
//! questions until it fails one. Now and then a question that is slow is put to a *rival* too, which becomes the
//! source if it is much quicker. Otherwise a source that is just in time could keep a copy behind for ever.

use std::time::Duration;

use tidelog_core::ValidatorId;

use super::network::Network;
use super::parameters::{ANSWER_PATIENCE, LONGEST_RIVAL_PAUSE, MOST_FETCHES, RIVAL_AFTER};
use super::patience::Patience;
use crate::calls::{CallId, Question};

#[derive(Clone, Debug)]
pub struct Questions {
    /// Oldest first, each with the time at which it was sent.
    open: Vec<(CallId, Question, Duration)>,
    source: Option<ValidatorId>,
    /// For proofs and for batches. A quick proof says nothing about how long a batch takes on a thin link.
    patience: [Patience; 2],
    /// It grows with each answer, and begins again after a failure, since a thin link may be the cause.
    width: usize,
    rival: Option<Rival>,
    /// When the next rival may be asked, and the pause after that one. It doubles while rivals lose.
    rival_at: Duration,
    rival_pause: Duration,
}

#[derive(Clone, Copy, Debug)]
struct Rival {
    call: CallId,
    validator: ValidatorId,
    question: Question,
    asked_at: Duration,
}

impl Questions {
    pub fn new() -> Self {
        Self {
            open: Vec::new(),
            source: None,
            patience: [ANSWER_PATIENCE; 2].map(Patience::new),
            width: 2,
            rival: None,
            rival_at: Duration::ZERO,
            rival_pause: RIVAL_AFTER,
        }
    }

    /// For how many batches it asks at once.
    pub fn width(&self) -> usize {
        self.width
    }

    /// Turns to a validator that has shown a new batch, unless another is being asked.
    pub fn suggest(&mut self, validator: ValidatorId) {
        self.source = Some(validator).filter(|_| self.open.is_empty()).or(self.source);
    }

    /// Gives up on a source that is late, and says whether it has. With nobody else to ask, that would only begin a
    /// download anew. A connection that is dead fails by itself.
    pub fn expire(&mut self, now: Duration, network: &mut Network) -> bool {
        let is_late = network.len() > 1 && self.late_at().is_some_and(|at| at <= now);
        if is_late {
            let patience = &mut self.patience[kind(self.open[0].1)];
            patience.grow(patience.get());
            self.change_source(now, network);
        }
        is_late
    }

    /// Makes the `wanted` questions the open ones.
    pub fn advance(&mut self, now: Duration, network: &mut Network, wanted: &[Question]) {
        let unwanted = self.open.extract_if(.., |(_, question, _)| !wanted.contains(question));
        unwanted.for_each(|(id, ..)| network.close(id));
        self.rival
            .take_if(|it| !wanted.contains(&it.question))
            .inspect(|it| network.close(it.call));
        if self.open.is_empty() && !wanted.is_empty() {
            self.source = network.choose(now, self.source, &[]);
        }
        let Some(source) = self.source else { return };
        for question in wanted {
            if self.open.iter().all(|(_, open, _)| open != question) {
                self.open.push((network.ask(source, *question), *question, now));
            }
        }
        if let Some(&(_, question, _)) = self.open.first()
            && self.next_rival_at().is_some_and(|at| at <= now)
            && let Some(validator) = network.choose(now, None, &[source])
        {
            let call = network.ask(validator, question);
            self.rival = Some(Rival { call, validator, question, asked_at: now });
            self.rival_at = now + self.rival_pause;
            self.rival_pause = (self.rival_pause * 2).min(LONGEST_RIVAL_PAUSE);
        }
    }

    /// What `call` asks, if it is an open question.
    pub fn get(&self, call: CallId) -> Option<Question> {
        let open = self.open.iter().find(|(id, ..)| *id == call).map(|(_, question, _)| *question);
        open.or(self.rival.filter(|it| it.call == call).map(|it| it.question))
    }

    pub fn answered(&mut self, now: Duration, network: &mut Network, call: CallId) {
        for (_, question, sent_at) in self.open.extract_if(.., |(id, ..)| *id == call) {
            self.patience[kind(question)].answered(now - sent_at);
            self.width = (self.width + 1).min(MOST_FETCHES);
            self.source.inspect(|it| network.has_served(*it));
        }
        let Some(rival) = self.rival.take_if(|it| it.call == call) else { return };
        let beaten = self.open.iter().find(|(_, question, _)| *question == rival.question);
        if beaten.is_some_and(|(.., sent_at)| 2 * (now - rival.asked_at) <= now - *sent_at) {
            self.open.drain(..).for_each(|(id, ..)| network.close(id));
            (self.source, self.rival_pause) = (Some(rival.validator), RIVAL_AFTER);
        }
    }

    /// Gives up on whoever was asked in `call`, and says whether that is the source.
    pub fn fail(&mut self, now: Duration, network: &mut Network, call: CallId) -> bool {
        self.rival
            .take_if(|it| it.call == call)
            .inspect(|it| network.has_failed(now, it.validator));
        let is_source = self.get(call).is_some();
        if is_source {
            self.change_source(now, network);
        }
        is_source
    }

    fn change_source(&mut self, now: Duration, network: &mut Network) {
        self.open.drain(..).for_each(|(id, ..)| network.close(id));
        self.rival.take().inspect(|it| network.close(it.call));
        self.source.take().inspect(|it| network.has_failed(now, *it));
        self.width = 1;
    }

    fn oldest(&self) -> Option<Duration> {
        self.open.first().map(|(.., sent_at)| *sent_at)
    }

    fn late_at(&self) -> Option<Duration> {
        self.open
            .first()
            .map(|(_, question, sent_at)| *sent_at + self.patience[kind(*question)].get())
    }

    fn next_rival_at(&self) -> Option<Duration> {
        self.oldest()
            .filter(|_| self.rival.is_none())
            .map(|at| (at + RIVAL_AFTER).max(self.rival_at))
    }

    /// The times at which something may become due. Past ones are among them.
    pub fn timeouts(&self) -> impl Iterator<Item = Duration> {
        self.late_at().into_iter().chain(self.next_rival_at())
    }
}

/// Which patience applies to `question`.
fn kind(question: Question) -> usize {
    matches!(question, Question::Batch(_)).into()
}
