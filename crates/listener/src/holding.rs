//! The connections of one client, and which of them goes first.
//!
//! A client with too many callers asks for that at each new connection, under the lock that every
//! request needs. So no step here may look at all of them.

use std::collections::BTreeSet;
use std::time::Instant;

/// It names connections by their numbers.
#[derive(Default)]
pub struct Holding {
    /// Those that have carried no request with priority come first.
    all: BTreeSet<(bool, u64)>,
    /// Those without an open request, each with the time from which it counts as unused.
    idle: BTreeSet<(Instant, u64)>,
}

impl Holding {
    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn add(&mut self, number: u64) {
        self.all.insert((false, number));
    }

    /// Notes that a connection has carried a request with priority.
    pub fn prefer(&mut self, number: u64) {
        if self.all.remove(&(false, number)) {
            self.all.insert((true, number));
        }
    }

    pub fn remove(&mut self, number: u64) {
        self.all.remove(&(false, number));
        self.all.remove(&(true, number));
    }

    /// Notes that a connection, which was unused from the time `before`, is now so from `after`.
    pub fn set_idle(&mut self, number: u64, before: Option<Instant>, after: Option<Instant>) {
        if let Some(at) = before {
            self.idle.remove(&(at, number));
        }
        self.idle.extend(after.map(|at| (at, number)));
    }

    /// The one that has been unused for longest.
    pub fn unused(&self, now: Instant) -> Option<u64> {
        self.idle.first().filter(|(at, _)| *at <= now).map(|(_, number)| *number)
    }

    /// One that is idle, or else the oldest that has carried no request with priority.
    pub fn dispensable(&self) -> Option<u64> {
        let ordinary = self.all.first().filter(|(has_priority, _)| !has_priority);
        self.idle.first().map(|it| it.1).or(ordinary.map(|it| it.1))
    }

    /// The same, or else any.
    pub fn first_to_go(&self) -> Option<u64> {
        self.dispensable().or(self.all.first().map(|it| it.1))
    }
}
