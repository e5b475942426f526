//! Leaving a view: q view changes make the certificate that opens the next (rules A7 and A8).

use std::collections::BTreeMap;

use tidelog_core::{BlockNumber, Statement, ValidatorId, View};

use crate::context::Context;
use crate::tally::Tally;
use crate::wire::{ElectedCertificate, ViewChange, ViewChangeCertificate};

pub(super) struct ViewChanges {
    instance: BlockNumber,
    view: View,
    /// By the view of the lock that they report.
    tallies: BTreeMap<Option<View>, Tally>,
    /// A true lock for each of those views. A view has one winner, which has one lock certificate.
    locks: BTreeMap<View, ElectedCertificate>,
}

impl ViewChanges {
    pub fn new(instance: BlockNumber, view: View) -> Self {
        Self { instance, view, tallies: BTreeMap::new(), locks: BTreeMap::new() }
    }

    pub fn len(&self) -> usize {
        self.tallies.values().map(Tally::len).sum()
    }

    pub fn has(&self, sender: ValidatorId) -> bool {
        self.tallies.values().any(|tally| tally.has(sender))
    }

    /// What a view change signs that reports `lock`.
    pub fn statement(&self, lock: Option<&ElectedCertificate>) -> Statement {
        let lock = lock.map(|lock| lock.ballot().view);
        Statement::ViewChange { instance: self.instance, view: self.view, lock }
    }

    pub fn add(&mut self, cx: &mut Context, from: ValidatorId, view_change: ViewChange) {
        if self.has(from) {
            return;
        }
        let ViewChange { lock, vote, .. } = view_change;
        let statement = self.statement(lock.as_ref());
        let reported = lock.as_ref().map(|lock| lock.ballot().view);
        if let Some(lock) = lock.filter(|lock| !self.locks.contains_key(&lock.ballot().view)) {
            let ballot = *lock.ballot();
            if ballot.instance != self.instance
                || ballot.view > self.view
                || !lock.is_lock(&*cx.verifier)
            {
                return cx.env.ignore(from, "a view change with a false lock");
            }
            self.locks.insert(ballot.view, lock);
        }
        self.tallies.entry(reported).or_insert_with(|| Tally::new(statement)).add(from, vote);
    }

    /// The certificate for the next view, once q true view changes are in.
    pub fn certificate(&mut self, cx: &mut Context) -> Option<ViewChangeCertificate> {
        let q = cx.thresholds().q;
        if self.len() < q {
            return None;
        }
        let aggregate =
            |(lock, tally): (&Option<View>, &mut Tally)| Some((*lock, tally.aggregate(cx)?));
        let votes: Vec<_> = self.tallies.iter_mut().filter_map(aggregate).collect();
        let lock = votes.last()?.0.and_then(|view| self.locks.get(&view)).cloned();
        // Aggregating has thrown out the false ones.
        (self.len() >= q).then_some(ViewChangeCertificate { votes, lock })
    }
}
