//! Where each unsaved transaction is: waiting here, or owed by a validator.

use std::ops::Range;
use std::time::Instant;

use tidelog_core::ValidatorId;

use super::parameters::MARGIN;
use super::route::{Route, Stream};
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
    /// When anything was last sent, and saved.
    pub last_sent: Instant,
    pub last_saved: Instant,
    pub commands: Vec<Command>,
}

impl State {
    pub fn new(now: Instant, validators: Vec<ValidatorId>) -> Self {
        let mut routes: Vec<_> = validators.iter().map(|_| Route::new(now)).collect();
        routes[HOME].proven = true;
        let (unsaved, waiting, commands) = Default::default();
        Self { validators, routes, unsaved, waiting, last_sent: now, last_saved: now, commands }
    }

    pub fn is_pinned(&self) -> bool {
        self.routes.len() == 1
    }

    /// Whether something is owed, and nothing has been saved for a while.
    pub fn is_stalled(&self, now: Instant) -> bool {
        now - self.last_saved > MARGIN && self.routes.iter().any(|route| !route.owed.is_empty())
    }

    pub fn rank(&self, validator: ValidatorId) -> Option<usize> {
        self.validators.iter().position(|id| *id == validator)
    }

    /// Counts no longer on a validator for these `numbers`. They wait again, unless they are saved or
    /// another validator owes them too: one that was sent a transaction twice would answer twice.
    pub fn take_back(&mut self, rank: usize, numbers: Range<u64>) {
        for (owed, _) in self.routes[rank].settle(numbers) {
            for (run, submitted) in self.unsaved.get(owed.numbers()) {
                self.waiting.insert(run, submitted);
            }
            for (run, _) in self.routes.iter().flat_map(|route| route.owed.get(owed.numbers())) {
                self.waiting.take(run.numbers());
            }
        }
    }

    /// Takes back all that a validator owes, and hangs up on it. That also drops what has yet to
    /// leave for it, so a copy does not share a thin link with its original.
    pub fn give_up(&mut self, rank: usize, until: Instant) {
        self.take_back(rank, 0..u64::MAX);
        self.close(rank, until);
    }

    pub fn open(&mut self, rank: usize) {
        self.routes[rank].stream = Stream::Opening;
        // What a spare showed on an earlier stream may be out of date.
        self.routes[rank].proven &= rank == HOME;
        self.commands.push(Command::Open(self.validators[rank]));
    }

    pub fn close(&mut self, rank: usize, until: Instant) {
        self.routes[rank].close(until);
        self.commands.push(Command::Close(self.validators[rank]));
    }

    pub fn send(&mut self, now: Instant, rank: usize, run: Run) {
        self.last_sent = now;
        self.waiting.take(run.numbers());
        self.routes[rank].sent(now, run.clone());
        self.commands.push(Command::Send(self.validators[rank], run));
    }
}
