//! When to ask whether the chain has grown, and whom. That is how a standby keeps reading, and how a writer
//! learns why its batches are stale.

use std::time::Duration;

use tidelog_core::{ChainQuery, ValidatorId};

use super::network::Network;
use super::parameters::*;
use super::patience::Patience;
use crate::calls::{CallId, Question};

#[derive(Clone, Copy, Debug)]
struct Poll {
    id: CallId,
    validator: ValidatorId,
    sent_at: Duration,
}

#[derive(Clone, Debug)]
pub struct Polls {
    open: Vec<Poll>,
    patience: Patience,
    /// Who has last answered.
    usual: Option<ValidatorId>,
    sent: u64,
    sent_at: Option<Duration>,
    /// When the last poll was sent that has been answered.
    read_at: Option<Duration>,
    first_answer_at: Option<Duration>,
}

impl Polls {
    pub fn new(home: ValidatorId) -> Self {
        let (patience, usual) = (Patience::new(ANSWER_PATIENCE), Some(home));
        let (open, sent, sent_at, read_at, first_answer_at) = Default::default();
        Self { open, patience, usual, sent, sent_at, read_at, first_answer_at }
    }

    pub fn read_at(&self) -> Option<Duration> {
        self.read_at
    }

    /// Whether an empty folder has heard enough. One liar could otherwise make it read the whole chain.
    pub fn have_surveyed(&self, now: Duration) -> bool {
        self.first_answer_at.is_some_and(|at| self.open.is_empty() || at + FIRST_POLLS_WAIT <= now)
    }

    /// Turns to a validator that is known to answer.
    pub fn suggest(&mut self, validator: ValidatorId) {
        self.usual = Some(validator);
    }

    /// Sends `query` if a poll is due: regularly if the copy `is_idle`, and soon after a `failure_at`.
    pub fn advance(
        &mut self,
        now: Duration,
        network: &mut Network,
        query: ChainQuery,
        is_idle: bool,
        failure_at: Option<Duration>,
    ) {
        let patience = self.patience.get();
        while let Some(late) = self.open.iter().find(|it| it.sent_at + patience <= now) {
            self.fail(now, network, late.id);
            self.patience.grow((patience * 2).saturating_sub(self.patience.get()));
        }
        let is_urgent = self.read_at.is_none() || self.read_at < failure_at;
        let pause = if is_urgent { POLL_GAP } else { POLL_EVERY };
        let is_due = (is_urgent || is_idle) && self.sent_at.is_none_or(|at| at + pause <= now);
        // One that hangs must not hold up the next, so another validator is asked beside it.
        let is_free = self.open.iter().all(|it| it.sent_at + POLL_EVERY <= now);
        if !is_due || !is_free {
            return;
        }
        let wanted = if self.read_at.is_none() { FIRST_POLLS } else { self.open.len() + 1 };
        while self.open.len() < wanted.min(FIRST_POLLS) {
            let busy = Vec::from_iter(self.open.iter().map(|it| it.validator));
            // The carrier that has called a batch stale may be the one that hides why.
            let is_check = self.sent % POLLS_PER_CHECK == POLLS_PER_CHECK - 1
                || (is_urgent && self.sent % 2 == 1);
            let preferred = self.usual.filter(|_| !is_check);
            let Some(validator) = network.choose(now, preferred, &busy) else { return };
            let id = network.ask(validator, Question::List(query));
            self.open.push(Poll { id, validator, sent_at: now });
            (self.sent, self.sent_at) = (self.sent + 1, Some(now));
        }
    }

    /// Notes an answer to `call`. If that is a poll, it returns who has answered.
    pub fn answer(
        &mut self,
        now: Duration,
        home: ValidatorId,
        call: CallId,
    ) -> Option<ValidatorId> {
        let poll = self.open.extract_if(.., |it| it.id == call).next()?;
        self.patience.answered(now - poll.sent_at);
        self.read_at = self.read_at.max(Some(poll.sent_at));
        self.first_answer_at.get_or_insert(now);
        if self.usual.is_none() || poll.validator == home {
            self.usual = Some(poll.validator);
        }
        Some(poll.validator)
    }

    pub fn fail(&mut self, now: Duration, network: &mut Network, call: CallId) {
        for poll in self.open.extract_if(.., |it| it.id == call) {
            network.close(call);
            network.has_failed(now, poll.validator);
            self.usual.take_if(|it| *it == poll.validator);
        }
    }

    /// The times at which something may become due. Past ones are among them.
    pub fn timeouts(&self) -> impl Iterator<Item = Duration> {
        let late = self.open.iter().map(|it| it.sent_at + self.patience.get());
        let due = self.sent_at.into_iter().flat_map(|at| [at + POLL_GAP, at + POLL_EVERY]);
        late.chain(due).chain(self.first_answer_at.map(|at| at + FIRST_POLLS_WAIT))
    }
}
