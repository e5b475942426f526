//! The room that pending keys will take, and do not take yet.
//!
//! A key that has been taken cannot be refused any more. So all that will be written for it is
//! reserved first: its entry in the journal, and then its part of a batch, of a link and of the index.

use std::collections::VecDeque;

use tidelog_chain::{Number, Request};
use tidelog_core::Sealed;

use super::parity;

/// The most that a key takes in the journal beside its envelope, with its place in a list.
const JOURNAL_BYTES: usize = 32;
/// The most that it takes in a batch, a link and the index, beside its envelope.
const HISTORY_BYTES: u64 = 100;

#[derive(Default)]
pub struct Reserved {
    /// For the journal's next entry.
    journal_bytes: u64,
    /// For the history, of all keys.
    history_bytes: u64,
    /// The part of that for the keys which were taken since the last commit.
    newest_bytes: u64,
    /// The other parts, oldest first, each with a number that is above those of its keys.
    parts: VecDeque<(Number, u64)>,
}

/// The most that will be written for `request`, if its key is new.
pub fn room_for(request: &Request) -> u64 {
    in_journal(request) + in_history(request)
}

fn in_journal(request: &Request) -> u64 {
    parity::with_parity(request.envelope().bytes().len() + JOURNAL_BYTES) as u64
}

/// A charter may have it sealed before it is signed.
fn in_history(request: &Request) -> u64 {
    Sealed::most_bytes(request.envelope()) as u64 + HISTORY_BYTES
}

impl Reserved {
    /// For the `requests` that a journal has.
    pub fn of_backlog(requests: &[(Number, Request)]) -> Self {
        let parts = VecDeque::from_iter(requests.iter().map(|(at, it)| (at + 1, in_history(it))));
        Self { history_bytes: parts.iter().map(|(_, bytes)| bytes).sum(), parts, ..Self::default() }
    }

    pub fn bytes(&self) -> u64 {
        self.journal_bytes + self.history_bytes
    }

    pub fn take(&mut self, request: &Request) {
        let bytes = in_history(request);
        self.journal_bytes += in_journal(request);
        self.history_bytes += bytes;
        self.newest_bytes += bytes;
    }

    /// Notes that the journal has all keys below `next`, and that those below `first_pending` are settled.
    pub fn commit(&mut self, first_pending: Number, next: Number) {
        self.journal_bytes = 0;
        if self.newest_bytes > 0 {
            self.parts.push_back((next, std::mem::take(&mut self.newest_bytes)));
        }
        while let Some((_, bytes)) = self.parts.pop_front_if(|(end, _)| *end <= first_pending) {
            self.history_bytes -= bytes;
        }
    }
}
