//! The router's inputs and outputs.

use std::ops::Range;
use std::time::Instant;

use rand::Rng;
use rand::seq::SliceRandom;
use tidelog_api::Window;
use tidelog_core::ValidatorId;

use super::choice::Choice;
use super::loss_detection::{LossDetection, tend_streams};
use super::parameters::{PAUSE, REVIEW_EVERY};
use super::route::Stream;
use super::run::Run;
use super::state::{Command, HOME, State};

/// The submission policy of one client.
pub struct Router {
    state: State,
    choice: Choice,
    loss_detection: LossDetection,
    next_review: Instant,
}

impl Router {
    /// A router that keeps to one validator, however slow.
    pub fn pinned(now: Instant, home: ValidatorId) -> Self {
        Self::new(now, vec![home])
    }

    /// A router that prefers `home` among `n` validators. Each client tries the others in a random
    /// order, so that the clients of one failed validator do not all move to the same place.
    pub fn roaming(now: Instant, home: ValidatorId, n: u16, rng: &mut impl Rng) -> Self {
        let mut validators: Vec<_> = (0..n).map(ValidatorId).filter(|id| *id != home).collect();
        validators.shuffle(rng);
        validators.insert(0, home);
        Self::new(now, validators)
    }

    fn new(now: Instant, validators: Vec<ValidatorId>) -> Self {
        let (state, choice) = (State::new(now, validators), Choice::new(now));
        Self { state, choice, loss_detection: LossDetection::default(), next_review: now }
    }

    /// Takes on transactions whose numbers are new. They are sent in no larger runs than this.
    pub fn submit(&mut self, now: Instant, run: Run) {
        self.state.unsaved.insert(run.clone(), now);
        self.state.waiting.insert(run, now);
    }

    /// Whether everything submitted has been saved.
    pub fn is_done(&self) -> bool {
        self.state.unsaved.is_empty()
    }

    /// The stream to `validator` is open. It is sent again what it owes, which it will recognise.
    pub fn opened(&mut self, now: Instant, validator: ValidatorId) {
        let Some(rank) = self.state.rank(validator) else { return };
        let route = &mut self.state.routes[rank];
        (route.stream, route.moved) = (Stream::Open, now);
        let again = route.owed.iter().map(|(run, _)| Command::Send(validator, run.clone()));
        self.state.commands.extend(again);
    }

    /// The stream to `validator` ended, or could not be opened.
    pub fn broken(&mut self, now: Instant, validator: ValidatorId) {
        let Some(rank) = self.state.rank(validator) else { return };
        self.state.routes[rank].close(now + PAUSE);
        self.state.routes[rank].broken = true;
    }

    /// `validator` sent something that no honest validator sends.
    pub fn lied(&mut self, now: Instant, validator: ValidatorId) {
        let Some(rank) = self.state.rank(validator) else { return };
        if self.state.is_pinned() {
            return self.state.close(rank, now + PAUSE);
        }
        let until = self.state.routes[rank].ban(now, true);
        self.state.give_up(rank, until);
    }

    /// `validator` says how much it may be sent, and so that it is alive.
    pub fn window(&mut self, now: Instant, validator: ValidatorId, window: Window) {
        let Some(rank) = self.state.rank(validator) else { return };
        let route = &mut self.state.routes[rank];
        (route.window, route.heard, route.refusing, route.broken) =
            (Some(window), now, false, false);
    }

    /// `validator` says that it has these transactions on disk.
    pub fn accepted(&mut self, now: Instant, validator: ValidatorId, numbers: Range<u64>) {
        let Some(rank) = self.state.rank(validator) else { return };
        self.state.routes[rank].accepted(now, numbers);
    }

    /// `validator` will not put these transactions in the log. It is sent nothing more until its
    /// next window. A spare is also banned, or liars could pass a transaction to and fro for ever.
    pub fn refused(&mut self, now: Instant, validator: ValidatorId, numbers: Range<u64>) {
        let Some(rank) = self.state.rank(validator) else { return };
        self.state.take_back(rank, numbers);
        self.state.routes[rank].refusing = true;
        if rank != HOME {
            self.state.routes[rank].ban(now, false);
        }
    }

    /// The transactions with these numbers, if `validator` owes an answer for all of them.
    pub fn owed(&self, validator: ValidatorId, numbers: Range<u64>) -> Option<Vec<Run>> {
        let route = &self.state.routes[self.state.rank(validator)?];
        let runs: Vec<_> = route.owed.get(numbers.clone()).map(|(run, _)| run).collect();
        let found: usize = runs.iter().map(|run| run.transactions().len()).sum();
        (found > 0 && found as u64 == numbers.end - numbers.start).then_some(runs)
    }

    /// One verified answer of `validator` proves all these transactions saved. Returns those for
    /// which that is news.
    pub fn saved(
        &mut self,
        now: Instant,
        validator: ValidatorId,
        numbers: impl IntoIterator<Item = Range<u64>>,
    ) -> Vec<Run> {
        let Some(rank) = self.state.rank(validator) else { return Vec::new() };
        let mut news = Vec::new();
        for numbers in numbers {
            let route = &mut self.state.routes[rank];
            for (run, attempt) in route.settle(numbers.clone()) {
                route.proven |= self.loss_detection.saved(now, attempt.sent, run.bytes())
                    && !route.is_banned(now);
                route.delivered.add(now, run.bytes());
                (route.heard, route.delay, route.overtaken) = (now, Some(now - attempt.sent), None);
            }
            self.state.last_saved = now;
            self.state.waiting.take(numbers.clone());
            news.extend(self.state.unsaved.take(numbers).into_iter().map(|(run, _)| run));
        }
        news
    }

    /// What to do now. Call it after any input, and at the deadline.
    pub fn poll(&mut self, now: Instant) -> Vec<Command> {
        if now >= self.next_review {
            self.next_review = now + REVIEW_EVERY;
            if !self.state.is_pinned() {
                self.loss_detection.review(&mut self.state, now);
                self.choice.review(&mut self.state, now);
            }
            tend_streams(&mut self.state, now);
        }
        self.choice.dispatch(&mut self.state, now);
        std::mem::take(&mut self.state.commands)
    }

    /// When [`poll`](Self::poll) is next due.
    pub fn deadline(&self) -> Option<Instant> {
        (!self.is_done()).then_some(self.next_review)
    }
}
