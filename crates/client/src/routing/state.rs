//! Where each unsaved transaction is: waiting here, or owed by some validators.

use std::ops::Range;
use std::time::Instant;

use tidelog_core::ValidatorId;

use super::parameters::STALE;
use super::route::Route;
use super::run::{Run, Runs};

/// The rank of the home validator.
pub(super) const HOME: usize = 0;

/// What the router asks of the network.
#[derive(Debug)]
pub enum Command {
    /// Open a stream, then call [`Router::opened`](super::Router::opened) or [`Router::broken`](super::Router::broken).
    Open(ValidatorId),
    /// Submit these transactions on the open stream.
    Send(ValidatorId, Run),
    /// Drop the stream, and report nothing more from it.
    Close(ValidatorId),
}

pub(super) struct State {
    /// The validators in the order in which they are tried, home first.
    pub validators: Vec<ValidatorId>,
    pub routes: Vec<Route>,
    /// Each with the time when it was submitted.
    pub unsaved: Runs<Instant>,
    /// Those of them that no validator is counted on for.
    pub waiting: Runs<Instant>,
    pub commands: Vec<Command>,
    /// Since the last poll: who has refused transactions, and when those were submitted.
    pub refusals: Vec<(usize, Instant)>,
}

impl State {
    pub fn new(now: Instant, validators: Vec<ValidatorId>) -> Self {
        let routes = validators.iter().map(|_| Route::new(now)).collect();
        let (unsaved, waiting, commands, refusals) = Default::default();
        Self { validators, routes, unsaved, waiting, commands, refusals }
    }

    pub fn is_pinned(&self) -> bool {
        self.routes.len() == 1
    }

    pub fn rank(&self, validator: ValidatorId) -> Option<usize> {
        self.validators.iter().position(|id| *id == validator)
    }

    pub fn route(&mut self, validator: ValidatorId) -> Option<&mut Route> {
        self.rank(validator).map(|rank| &mut self.routes[rank])
    }

    pub fn requeue(&mut self, numbers: Range<u64>) {
        for (run, submitted) in self.unsaved.get(numbers) {
            self.waiting.insert(run, submitted);
        }
    }

    /// Stops believing whoever has last refused a transaction that is stale by `now`.
    pub fn review_refusals(&mut self, now: Instant) {
        for (rank, submitted) in self.refusals.drain(..) {
            if now - submitted >= STALE {
                self.routes[rank].disbelieve(now);
            }
        }
    }

    pub fn open(&mut self, now: Instant, rank: usize) {
        self.routes[rank].open(now);
        self.commands.push(Command::Open(self.validators[rank]));
    }

    pub fn close(&mut self, rank: usize, until: Instant) {
        self.routes[rank].close(until);
        self.commands.push(Command::Close(self.validators[rank]));
    }

    /// Closes the stream, and expects nothing more of what was sent on it.
    pub fn take_back(&mut self, rank: usize, until: Instant) {
        for (run, _) in self.routes[rank].settle(0..u64::MAX).iter().filter(|it| !it.1.abandoned) {
            self.requeue(run.numbers());
        }
        self.close(rank, until);
    }

    pub fn send(&mut self, now: Instant, rank: usize, run: Run) {
        self.waiting.take(run.numbers());
        self.routes[rank].sent(now, run.clone());
        self.commands.push(Command::Send(self.validators[rank], run));
    }
}
