//! Reading each payment once (rule E3).
//!
//! Whether a copy counts depends on the slots since its validity began, which may lie before the read's
//! start. So before a page is judged, the reader *looks back* as far as that page's payments call for. An
//! honest payer's validity begins seconds before its payment is ordered, and nobody's begins more than
//! [`Validity::LONGEST`] slots before. Copies have the same topics, so a reader of one topic looks
//! back through that topic alone.
//!
//! A reader that is resumed again and again polls the log, and a home that is cut off would tell it for ever
//! that there is nothing new. So once home has had no new slot for [`ATTEMPT_TIMEOUT`], a read that finds
//! none there goes on at another validator. If that has none either, the log is idle, and the wait begins anew.

use bytes::Bytes;
use tidelog_core::{Deduplicator, Digest, Payment, Position, Slot, ValidatorId, Validity};
use tokio::time::Instant;

use crate::read::Scope;
use crate::validators::{ATTEMPT_TIMEOUT, Validators};
use crate::{Error, Page, Read, Reader};

/// Which entries to read.
#[derive(Clone, Debug)]
pub struct Select {
    /// The first slot. It need not exist yet.
    pub from: Slot,
    /// Only the payments of this topic, at little more than their size, and with proof that none is
    /// missing. Unless the read is raw, that waits until f + 1 validators have downloaded them.
    pub topic: Option<Bytes>,
    /// Whether to wait for more at the end, and to outlast failures.
    pub follow: bool,
    /// Whether to cover all that was saved before the read began, or else fail.
    pub current: bool,
    /// If false, the read is raw: the rule is applied to what the validator serves, true or not.
    pub verify: bool,
}

impl Default for Select {
    fn default() -> Self {
        Self { from: Slot(0), topic: None, follow: false, current: false, verify: true }
    }
}

/// A transaction that counts: a plain one, or the first valid copy of a payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Where it is.
    pub position: Position,
    /// Its bytes in the log.
    pub transaction: Bytes,
    /// The same bytes as a payment, unless they are plain.
    pub payment: Option<Payment>,
}

impl Entry {
    /// What the application sent: the bytes without their envelope.
    pub fn data(&self) -> Bytes {
        self.payment.as_ref().map_or_else(|| self.transaction.clone(), Payment::data)
    }
}

/// What counts in some consecutive slots.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entries {
    /// In the log's order. There may be none.
    pub entries: Vec<Entry>,
    /// The slot after those, from which another read can resume.
    pub next: Slot,
    /// How long the validator says that its prefix is. The log may be longer.
    pub retrieved: Slot,
    /// Whether that prefix holds all that was saved before the read began.
    pub current: bool,
    /// Who served it.
    pub validator: ValidatorId,
}

/// A read of entries in progress. Every reader finds the same ones in a slot, wherever it started.
pub struct EntryReader {
    validators: Validators,
    /// Its `from` is the next slot to return.
    select: Select,
    reader: Reader,
    seen: Deduplicator,
    start: Slot,
    /// The copies in all slots from here to the next have been shown to `seen`.
    known_from: Slot,
    /// A page that waits for the look back, with all its transactions.
    unjudged: Option<Entries>,
    /// The read of the slots from this one up to `known_from`.
    look_back: Option<(Slot, Reader)>,
    wanted: Box<dyn Fn(&Payment) -> bool + Send + Sync>,
    failed: bool,
    /// When home last had a new slot, or another validator had none either.
    home_trusted_at: Instant,
    /// Where this read has turned from home to another validator, if it has.
    left_home_at: Option<Slot>,
}

impl EntryReader {
    pub(crate) fn new(validators: Validators, select: Select) -> Self {
        Self {
            reader: open(&validators, &select, Scope::default()),
            seen: Deduplicator::new(Digest(rand::random())),
            start: select.from,
            known_from: select.from,
            unjudged: None,
            look_back: None,
            wanted: Box::new(|_| true),
            failed: false,
            home_trusted_at: Instant::now(),
            left_home_at: None,
            validators,
            select,
        }
    }

    /// Passes over the payments for which `wanted` is false, such as those that no known payer has signed.
    /// They cost no memory and no look back. Its answer must depend on the payment alone.
    #[must_use]
    pub fn keep_only(self, wanted: impl Fn(&Payment) -> bool + Send + Sync + 'static) -> Self {
        Self { wanted: Box::new(wanted), ..self }
    }

    /// The next entries, or `None` at the end and after an error. Cancelling this loses nothing.
    pub async fn next(&mut self) -> Option<Result<Entries, Error>> {
        if self.failed {
            return None;
        }
        let entries = self.advance().await;
        self.failed = entries.is_err();
        entries.transpose()
    }

    /// Starts a new read after the entries that were returned, also if this one has ended or failed. It
    /// keeps its memory, and so need not look back again.
    pub fn resume(&mut self, follow: bool, current: bool) {
        (self.select.follow, self.select.current) = (follow, current);
        self.reader = open(&self.validators, &self.select, Scope::default());
        self.left_home_at = None;
        (self.unjudged, self.look_back, self.failed) = (None, None, false);
    }

    /// How many payments it remembers, at 20 to 40 bytes each.
    pub fn remembered(&self) -> usize {
        self.seen.remembered()
    }

    async fn advance(&mut self) -> Result<Option<Entries>, Error> {
        if self.unjudged.is_none() {
            let Some(page) = self.next_page().await? else { return Ok(None) };
            let page = parse(&page, &self.wanted);
            self.look_back = self.reach(&page).map(|from| {
                let select = Select { from, current: false, ..self.select.clone() };
                let (until, first) = (Some(self.known_from), Some(page.validator));
                (from, open(&self.validators, &select, Scope { until, first, ..Scope::default() }))
            });
            self.unjudged = Some(page);
        }
        loop {
            let most = self.validators.options.remembered_payments;
            if self.seen.remembered() > most {
                return Err(Error::TooManyPayments(most));
            }
            let Some((from, reader)) = &mut self.look_back else { break };
            let Some(page) = reader.next().await.transpose()? else {
                (self.known_from, self.look_back) = (*from, None);
                continue;
            };
            for Entry { position, payment, .. } in parse(&page, &self.wanted).entries {
                // A liar can send more than was asked for, and so copies that are yet to be judged.
                if let Some(payment) = payment.filter(|_| position.slot < self.known_from) {
                    self.seen.counts(position.slot, &payment);
                }
            }
        }
        let Some(mut page) = self.unjudged.take() else { return Ok(None) };
        page.entries.retain(|Entry { position, payment, .. }| {
            payment.as_ref().is_none_or(|payment| self.seen.counts(position.slot, payment))
        });
        self.seen.forget_before(page.next);
        self.select.from = page.next;
        Ok(Some(page))
    }

    async fn next_page(&mut self) -> Result<Option<Page>, Error> {
        loop {
            let Select { from, current, .. } = self.select;
            match (self.reader.next().await, self.left_home_at) {
                (Some(Ok(page)), _) => {
                    if page.next > from && page.validator == self.validators.options.home {
                        self.home_trusted_at = Instant::now();
                    }
                    return Ok(Some(page));
                }
                (Some(Err(error)), None) => return Err(error),
                // Home has answered this read, so it does not fail for the others' sake.
                (_, Some(left_at)) => {
                    if left_at == from {
                        self.home_trusted_at = Instant::now();
                    }
                    return Ok(None);
                }
                (None, None) => {
                    let is_in_doubt = !current && self.home_trusted_at.elapsed() >= ATTEMPT_TIMEOUT;
                    let other = self.validators.candidates().get(1).copied();
                    let first @ Some(_) = other.filter(|_| is_in_doubt) else { return Ok(None) };
                    let scope = Scope { first, ..Scope::default() };
                    self.reader = open(&self.validators, &self.select, scope);
                    self.left_home_at = Some(from);
                }
            }
        }
    }

    /// How far back to look before `page` can be judged, if at all. Each look at least doubles the
    /// distance, so that a liar's payments cannot call for thousands of short ones.
    fn reach(&self, page: &Entries) -> Option<Slot> {
        let first = |Entry { position, payment, .. }: &Entry| {
            let validity = payment.as_ref()?.validity();
            validity.contains(position.slot).then(|| validity.first())
        };
        let needed = page.entries.iter().filter_map(first).min()?;
        let doubled = self.known_from.minus(self.start.0 - self.known_from.0);
        let furthest = self.select.from.minus(Validity::LONGEST.into());
        (needed < self.known_from).then(|| needed.min(doubled.max(furthest)))
    }
}

fn open(validators: &Validators, select: &Select, scope: Scope) -> Reader {
    let Select { from, follow, current, verify, ref topic } = *select;
    let from = Position { slot: from, index: 0 };
    let read = Read { from, follow, current, verify, ..Read::default() };
    Reader::new(validators.clone(), read, Scope { topic: topic.clone(), ..scope })
}

fn parse(page: &Page, wanted: &dyn Fn(&Payment) -> bool) -> Entries {
    let entry = |(position, bytes): (_, &Bytes)| Entry {
        position,
        transaction: bytes.clone(),
        payment: Payment::parse(bytes.clone()),
    };
    let Page { next, retrieved, current, validator, .. } = *page;
    let entries = page.entries().map(entry).filter(|it| it.payment.as_ref().is_none_or(wanted));
    Entries { entries: entries.collect(), next, retrieved, current, validator }
}
