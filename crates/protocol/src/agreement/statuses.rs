//! Leaving a view: q statuses become the justification of the next (rules A7 and A8).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidelog_core::{BlockNumber, Coin, Statement, ValidatorId, View, Vote};

use super::{Elected, Justification};
use crate::context::Context;
use crate::tally::Tally;

/// "I have stopped voting in this view, and this is the highest winner's lock that I hold."
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The coin of an asynchronous view, which stops the receiver too.
    pub coin: Option<Coin>,
    /// The lock, from this view or an earlier one.
    pub lock: Option<Elected>,
    /// The signature over the instance, the view and the lock's view.
    pub vote: Vote,
}

pub(super) struct Statuses {
    instance: BlockNumber,
    view: View,
    /// By the view of the lock that they report.
    tallies: BTreeMap<Option<View>, Tally>,
    /// A true lock for each of those views. A view has one winner, and that one lock.
    locks: BTreeMap<View, Elected>,
}

impl Statuses {
    pub fn new(instance: BlockNumber, view: View) -> Self {
        Self { instance, view, tallies: BTreeMap::new(), locks: BTreeMap::new() }
    }

    pub fn len(&self) -> usize {
        self.tallies.values().map(Tally::len).sum()
    }

    pub fn statement(&self, lock: Option<&Elected>) -> Statement {
        let lock = lock.map(|lock| lock.ballot().view);
        Statement::Status { instance: self.instance, view: self.view, lock }
    }

    pub fn add(&mut self, cx: &mut Context, from: ValidatorId, status: Status) {
        if self.tallies.values().any(|tally| tally.has(from)) {
            return;
        }
        let statement = self.statement(status.lock.as_ref());
        let reported = status.lock.as_ref().map(|lock| lock.ballot().view);
        if let Some(lock) = status.lock.filter(|lock| !self.locks.contains_key(&lock.ballot().view))
        {
            let ballot = *lock.ballot();
            if ballot.instance != self.instance
                || ballot.view > self.view
                || !lock.is_lock(&*cx.verifier)
            {
                return cx.distrust(from, "a status with a false lock");
            }
            self.locks.insert(ballot.view, lock);
        }
        self.tallies
            .entry(reported)
            .or_insert_with(|| Tally::new(statement))
            .add(from, status.vote);
    }

    /// The way into the next view, once q true statuses are in.
    pub fn justification(&mut self, cx: &mut Context) -> Option<Justification> {
        if self.len() < cx.thresholds.q {
            return None;
        }
        let sums =
            self.tallies.iter_mut().filter_map(|(lock, tally)| Some((*lock, tally.sum(cx)?)));
        let statuses: Vec<_> = sums.collect();
        let lock = statuses.last()?.0.and_then(|view| self.locks.get(&view)).cloned();
        (self.len() >= cx.thresholds.q).then_some(Justification { statuses, lock })
    }
}
