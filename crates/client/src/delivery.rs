//! How far a reader's application has got, and whether that still holds (rule X15).
//!
//! A client goes on learning after it has read a page: a signer is convicted, a claim is refuted,
//! or view keys come. What was only read ahead is then read again. What was delivered cannot be
//! taken back, so a refutation of it is an error for good.
//!
//! A new read may continue an earlier one, with pages from anywhere in between. So it fails too if it
//! begins after a refuted slot, unless its application has discarded what it was given.

use tidelog_core::{Culprit, Slot};
use tokio::time::timeout;

use crate::Error;
use crate::validators::Validators;

/// Every [`EntryReader`](crate::EntryReader) has one, unless its caller
/// [reads ahead](crate::Client::read_ahead) and therefore keeps it.
pub struct Delivery {
    validators: Validators,
    /// No other read rests on signers.
    is_by_topic: bool,
    /// The slot after all that the application has.
    next: Slot,
    /// How many of the client's refutations are known not to concern the application.
    cleared: usize,
    /// How many of those it has said to have discarded.
    discarded: usize,
    /// As it was before any undelivered page was read.
    knowledge: Knowledge,
}

/// All that can change what a client makes of a page.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Knowledge {
    view_keys: u64,
    refutations: usize,
    faulty_nodes: usize,
    is_contested: bool,
}

impl Delivery {
    pub(crate) fn new(validators: Validators, is_by_topic: bool, from: Slot) -> Self {
        let (cleared, discarded, knowledge) = Default::default();
        let mut it = Self { validators, is_by_topic, next: from, cleared, discarded, knowledge };
        it.knowledge = it.present_knowledge();
        it
    }

    /// Begins again for an application that has all before `from`, and may be another one. It holds
    /// nothing of the refutations up to that of the slot `discarded`.
    pub fn restart(&mut self, from: Slot, discarded: Option<Slot>) {
        let refutations = &self.validators.reviews.record.borrow().refutations;
        let last = refutations.iter().position(|it| Some(it.slot) == discarded);
        self.discarded = last.map_or(0, |at| at + 1);
        (self.next, self.cleared) = (from, self.discarded);
    }

    /// The read turns out to begin at `slot`, where its period does. Its application may have the
    /// periods before.
    pub fn begin_at(&mut self, slot: Slot) {
        if slot > self.next {
            (self.next, self.cleared) = (slot, self.discarded);
        }
    }

    /// What a later read of this application can [restart](Self::restart) with.
    pub fn discarded(&self) -> Option<Slot> {
        let last = self.cleared.checked_sub(1)?;
        Some(self.validators.reviews.record.borrow().refutations[last].slot)
    }

    /// Fails with [`Error::Misled`] if the application may hold something that has been refuted.
    pub fn check(&mut self) -> Result<(), Error> {
        if !self.is_by_topic {
            return Ok(());
        }
        self.validators.reviews.update(&self.validators.epochs.members());
        let refutations = &self.validators.reviews.record.borrow().refutations;
        let news = refutations[self.cleared..].iter().map(|it| it.slot);
        if let Some(slot) = news.filter(|it| *it < self.next).min() {
            return Err(Error::Misled(slot));
        }
        self.cleared = refutations.len();
        Ok(())
    }

    /// The same, and returns whether all undelivered pages must be read again. If one of them
    /// `has_unreadable` payments, it first looks whether the files of view keys have changed.
    pub fn review(&mut self, has_unreadable: bool) -> Result<bool, Error> {
        if has_unreadable {
            self.validators.view_keys.refresh(&self.validators.epochs.members().cluster)?;
        }
        // This comes first, so that whatever the check misses is news to the next review.
        let now = self.present_knowledge();
        self.check()?;
        Ok(std::mem::replace(&mut self.knowledge, now) != now)
    }

    /// As [`Self::check`], for a read that is about to succeed. It first waits until every contest
    /// has been judged, since that may refute what the read has delivered.
    pub async fn conclude(&mut self) -> Result<(), Error> {
        let validators = self.validators.clone();
        let judged = async {
            loop {
                let members = validators.epochs.members();
                let Ok(Some(findings)) = &members.findings else { return };
                validators.reviews.update(&members);
                let mut findings = findings.subscribe();
                let judged = async { drop(findings.wait_for(|it| !it.is_contested()).await) };
                if validators.within(members.epoch(), judged).await.is_some() {
                    return;
                }
            }
        };
        let is_open =
            self.is_by_topic && timeout(validators.options.timeout, judged).await.is_err();
        self.check()?;
        let why = "signers contradict each other about a block whose batches cannot be fetched";
        if is_open { Err(Error::Unattested(why.into())) } else { Ok(()) }
    }

    /// Ends once a claim has been refuted since the last review.
    pub fn refutation(&self) -> impl Future<Output = ()> + use<> {
        let mut record = self.validators.reviews.record.subscribe();
        let (known, is_by_topic) = (self.knowledge.refutations, self.is_by_topic);
        async move { drop(record.wait_for(|it| is_by_topic && it.refutations.len() > known).await) }
    }

    /// The application has been given all before `next`.
    pub fn advance(&mut self, next: Slot) {
        self.next = self.next.max(next);
    }

    fn present_knowledge(&self) -> Knowledge {
        let Validators { view_keys, reviews, epochs, .. } = &self.validators;
        let mut knowledge = Knowledge { view_keys: view_keys.revision(), ..Knowledge::default() };
        if self.is_by_topic {
            let members = epochs.members();
            if let Ok(Some(findings)) = &members.findings {
                let findings = findings.borrow();
                let culprits = findings.payee.culprits().iter();
                knowledge.faulty_nodes =
                    culprits.filter(|it| matches!(it.0, Culprit::Node(_))).count();
                knowledge.is_contested = findings.is_contested();
            }
            reviews.update(&members);
            knowledge.refutations = reviews.record.borrow().refutations.len();
        }
        knowledge
    }
}
