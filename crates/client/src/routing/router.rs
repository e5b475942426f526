//! The router's inputs and outputs.

use std::ops::Range;
use std::time::{Duration, Instant};

use rand::Rng;
use rand::seq::SliceRandom;
use tidelog_api::Window;
use tidelog_core::ValidatorId;

use super::choice::Choice;
use super::comparison;
use super::loss_detection::{LossDetection, tend_streams};
use super::parameters::{LONGEST_BAN, RETRY_BUDGET_BYTES, REVIEW_EVERY};
use super::route::{Route, Stream};
use super::run::Run;
use super::state::{Command, State};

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
        Self::new(now, vec![home], RETRY_BUDGET_BYTES.0)
    }

    /// A router that prefers `home` among `n` validators. Each client tries the others in a random
    /// order, so that the clients of one failed validator do not all move to the same place.
    pub fn roaming(now: Instant, home: ValidatorId, n: u16, rng: &mut impl Rng) -> Self {
        let mut validators: Vec<_> = (0..n).map(ValidatorId).filter(|id| *id != home).collect();
        validators.shuffle(rng);
        validators.insert(0, home);
        Self::new(now, validators, RETRY_BUDGET_BYTES.0)
    }

    /// A router that prefers the first of `validators`, and then the others in order.
    pub(crate) fn new(now: Instant, validators: Vec<ValidatorId>, retry_bytes: usize) -> Self {
        let (state, choice) = (State::new(now, validators), Choice::new(now));
        Self { state, choice, loss_detection: LossDetection::new(retry_bytes), next_review: now }
    }

    /// Whether it has a route to `validator`.
    pub(crate) fn knows(&self, validator: ValidatorId) -> bool {
        self.state.rank(validator).is_some()
    }

    /// The seat `validator` is new, or has a new holder, which is not blamed for what the former one did.
    pub fn seated(&mut self, now: Instant, validator: ValidatorId) {
        if let Some(route) = self.state.route(validator) {
            route.ban_for(now, Duration::ZERO);
            route.disbelieved_until = now;
            if let Stream::Closed { until } = &mut route.stream {
                *until = now;
            }
        } else {
            self.state.validators.push(validator);
            self.state.routes.push(Route::new(now));
        }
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
        let Some(route) = self.state.route(validator) else { return };
        route.stream = Stream::Open { since: now };
        let again: Vec<_> = route.owed.iter().map(|(run, _)| run.clone()).collect();
        self.state.commands.extend(again.into_iter().map(|run| Command::Send(validator, run)));
    }

    /// The stream to `validator` ended, or could not be opened.
    pub fn broken(&mut self, now: Instant, validator: ValidatorId) {
        if let Some(route) = self.state.route(validator) {
            route.fail(now);
        }
    }

    /// `validator` sent something that no honest validator sends. Such proof needs no budget.
    pub fn lied(&mut self, now: Instant, validator: ValidatorId) {
        let Some(rank) = self.state.rank(validator) else { return };
        if self.state.is_pinned() {
            self.state.routes[rank].fail(now);
            return self.state.commands.push(Command::Close(validator));
        }
        self.state.routes[rank].ban_for(now, LONGEST_BAN);
        self.state.take_back(rank, now + LONGEST_BAN);
    }

    /// `validator` says how much it may be sent, and so that it is alive.
    pub fn window(&mut self, now: Instant, validator: ValidatorId, window: Window) {
        if let Some(route) = self.state.route(validator) {
            (route.window, route.heard, route.refusing) = (Some(window), Some(now), false);
        }
    }

    /// `validator` says that it has these transactions on disk.
    pub fn accepted(&mut self, now: Instant, validator: ValidatorId, numbers: Range<u64>) {
        if let Some(route) = self.state.route(validator) {
            route.accepted(now, numbers);
        }
    }

    /// `validator` will not put these transactions in the log. It is sent nothing more until its
    /// next window.
    pub fn refused(&mut self, validator: ValidatorId, numbers: Range<u64>) {
        let Some(rank) = self.state.rank(validator) else { return };
        let route = &mut self.state.routes[rank];
        route.refusing = true;
        for (run, _) in route.settle(numbers).iter().filter(|it| !it.1.abandoned) {
            let submitted = self.state.unsaved.get(run.numbers()).map(|(_, at)| (rank, at));
            self.state.refusals.extend(submitted);
            self.state.requeue(run.numbers());
        }
    }

    /// The transactions with these numbers, if `validator` owes an answer for all of them.
    pub fn owed(&self, validator: ValidatorId, numbers: Range<u64>) -> Option<Vec<Run>> {
        let route = &self.state.routes[self.state.rank(validator)?];
        let runs: Vec<_> = route.owed.get(numbers.clone()).map(|(run, _)| run).collect();
        let found: usize = runs.iter().map(|run| run.transactions().len()).sum();
        (found > 0 && found as u64 == numbers.end - numbers.start).then_some(runs)
    }

    /// How many bytes `validator` has been sent, and has neither accepted nor refused.
    pub(crate) fn unaccepted(&self, validator: ValidatorId) -> usize {
        self.state.rank(validator).map_or(0, |rank| self.state.routes[rank].unaccepted)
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
            for (run, attempt) in self.state.routes[rank].saved(now, numbers.clone()) {
                self.loss_detection.saved(now, &run, attempt);
            }
            self.state.waiting.take(numbers.clone());
            news.extend(self.state.unsaved.take(numbers).into_iter().map(|(run, _)| run));
        }
        news
    }

    /// What to do now. Call it after any input, and at the deadline.
    pub fn poll(&mut self, now: Instant) -> Vec<Command> {
        if now >= self.next_review {
            self.next_review = now + REVIEW_EVERY;
            self.loss_detection.review(&mut self.state, now);
            comparison::review(&mut self.state, now);
            tend_streams(&mut self.state, now);
        }
        self.state.review_refusals(now);
        self.choice.dispatch(&mut self.state, now);
        std::mem::take(&mut self.state.commands)
    }

    /// When [`poll`](Self::poll) is next due.
    pub fn deadline(&self) -> Option<Instant> {
        (!self.is_done()).then_some(self.next_review)
    }
}
