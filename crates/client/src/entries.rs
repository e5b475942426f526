//! Reading each payment once, with its payer (rule X14).
//!
//! A signed payment counts where it stands, so its reader remembers nothing and never looks back. Only the
//! unsigned payments of early releases have copies, and need the counter of rule E3.
//!
//! Only [`Peeked::take`] moves a reader on, and it cannot wait or fail. So whatever a caller cancels,
//! it gets every entry.
//!
//! A reader that is resumed again and again polls the log. A source that is cut off, or lies, could tell it for
//! ever that there is little or nothing new. So a read goes on at a second source when the first has ended it: if
//! the log was already proven to be longer, and in any case once in [`ATTEMPT_TIMEOUT`]. A new reader that finds
//! nothing does so at once, since it may stand in for one that has waited long. Otherwise a routine check
//! holds up no answer for long. It ends in the background, and the next read goes on at its source if that has more.

use std::collections::HashMap;
use std::future::pending;
use std::iter::empty;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tidelog_core::{
    Account, Effect, Meaning, NodeId, Opened, Payment, Slot, Timestamp, ValidatorId,
};
use tokio::time::{Instant, sleep, timeout_at};

use crate::counting::Counter;
use crate::members::numbered;
use crate::memos::Memos;
use crate::source::Source;
use crate::validators::{ATTEMPT_TIMEOUT, Validators};
use crate::{
    Delivery, Entry, Error, Landmark, Origin, Page, PeriodError, Reached, Read, Reader, Stretch,
    period,
};

/// More entries than this are not held while a read waits. A liar's batch can have 2 million, of 120 bytes each.
pub const CROWDED_ENTRIES: usize = 50_000;
/// A follower outlasts a file of view keys that is half written, for about ten seconds.
const KEY_FILE_TRIES: u32 = 20;
const KEY_FILE_PAUSE: Duration = Duration::from_millis(500);
/// How long a read waits for a second source that it asks only as a routine.
const ROUTINE_CHECK: Duration = Duration::from_secs(1);

/// Which entries to read.
#[derive(Clone, Debug)]
pub struct Select {
    /// The first slot. It need not exist yet.
    pub from: Slot,
    /// Only the entries of this time or a later one (rule T8).
    pub since: Option<Timestamp>,
    /// Only those of an earlier time. If it has passed, by the log's time or the reader's clock, the read has all of them or fails.
    /// A follower ends there.
    pub until: Option<Timestamp>,
    /// Only the payments of this topic, at little more than their size, and with proof that none is
    /// missing. Unless the read is raw, that waits until f + 1 validators have downloaded them, or until
    /// the client's [signers](crate::Options::signers) have attested to them.
    pub topic: Option<Bytes>,
    /// Whether to wait for more at the end, and to outlast failures.
    // Gains each new slot without another request, which was not measured. Off so that a read ends. Turn it
    // on for a reader that stays running. See journal/bugs/reading/followers-that-ended.md.
    pub follow: bool,
    /// Whether to cover all that was saved before the read began, or else fail.
    // Gains a read that cannot be stale. Off because it takes about as long as saving, and a slow validator
    // refuses it: 323 of 323 were answered in steady-16, and 7 of 16 in third-slow-16. Its latency was not
    // measured. Turn it on to conclude that something is not in the log. See
    // journal/decisions/reading/read-barriers.md.
    pub current: bool,
    /// Whether to give also what has no proven payer: plain transactions, and the unsigned payments of
    /// early releases. Without this, a read that begins among those fails with [`Error::BeforeSigning`].
    // Gains the history of a cluster that an earlier release founded. Off because any member can make such an
    // entry in another's name. Turn it on to read unsigned payments. See
    // journal/decisions/reading/reading-signed-payments.md.
    pub unsigned: bool,
    /// If false, the read is raw: the rule is applied to what the validator serves, true or not.
    pub verify: bool,
}

impl Default for Select {
    fn default() -> Self {
        Self {
            from: Slot(0),
            since: None,
            until: None,
            topic: None,
            follow: false,
            current: false,
            unsigned: false,
            verify: true,
        }
    }
}

/// What counts in some consecutive slots.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entries {
    /// In the log's order. There may be none.
    pub entries: Vec<Entry>,
    /// The sealed payments among them that the client's view keys do not open, likewise (rule Y5).
    pub unreadable: Vec<Entry>,
    /// The slot after those, from which another read can resume.
    pub next: Slot,
    /// How long the validator says that its prefix is. The log may be longer. In a verified current read
    /// that does not follow, it is the proven length instead, which `next` may pass. Once the log has
    /// reached [`Select::until`], it is the slot before which the read ends.
    pub retrieved: Slot,
    /// Whether that prefix holds all that was saved before the read began.
    pub current: bool,
    /// Who served it.
    pub validator: ValidatorId,
    /// What a verified read has proven at its furthest slot, if this has any slots.
    pub landmark: Option<Landmark>,
    /// Tells the request that has brought them from all others.
    pub stream: u64,
}

/// Where a page is from, which tells whether it continues the log of earlier ones.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "they are those of `Entries`")]
pub struct Provenance {
    pub validator: ValidatorId,
    pub landmark: Option<Landmark>,
    pub stream: u64,
}

/// A reader's next page. If this is dropped, the reader has not moved.
#[must_use]
pub struct Peeked<'a> {
    reader: &'a mut EntryReader,
    /// The slot after the page.
    next: Slot,
}

impl Peeked<'_> {
    /// Where it is from.
    pub fn provenance(&self) -> Provenance {
        let page = self.reader.unjudged.as_ref().expect("it was prepared");
        Provenance { validator: page.validator, landmark: page.landmark, stream: page.stream }
    }

    /// What it adds to a [tail](crate::Tail), if its reader [keeps those](EntryReader::keeping_tails).
    pub fn stretch(&self) -> Stretch {
        let mut stretch = self.reader.stretch.clone().unwrap_or_default();
        stretch.slots = self.reader.from..self.next;
        stretch
    }

    /// Moves the reader past the page.
    pub fn take(self) -> Entries {
        let Self { reader, next } = self;
        let page = reader.unjudged.as_mut().expect("it was prepared");
        let counter = &mut reader.counter;
        let entries = page.entries.extract_if(.., |entry| entry.position.slot < next);
        let entries =
            entries.filter(|it| copy(it).is_none_or(|(slot, it)| counter.counts(slot, it)));
        let unreadable = page.unreadable.extract_if(.., |it| it.position.slot < next).collect();
        let judged = Entries { entries: entries.collect(), unreadable, next, ..*page };
        counter.passed(next);
        (reader.from, reader.has_given_page) = (next, true);
        reader.unjudged.take_if(|page| page.next == next);
        reader.delivery.iter_mut().for_each(|it| it.advance(next));
        judged
    }
}

impl Entries {
    /// The entries and the unreadable payments together, in the log's order.
    pub fn into_all(self) -> Vec<Entry> {
        let mut all = self.entries;
        if !self.unreadable.is_empty() {
            all.extend(self.unreadable);
            all.sort_by_key(|it| it.position);
        }
        all
    }
}

/// A read of entries in progress. Every reader finds the same ones in a slot, wherever it started.
pub struct EntryReader {
    source: Source,
    reader: Reader,
    /// `None` if the caller keeps it.
    delivery: Option<Delivery>,
    unsigned: bool,
    needs_view_keys: bool,
    /// It passes over the sealed payments of earlier slots.
    first_opened: Slot,
    since: Option<Timestamp>,
    until: Option<Timestamp>,
    /// Whether the slots of those two have yet to be looked for.
    must_search: bool,
    /// Where it begins, once that takes `since` into account.
    found_start: Option<Slot>,
    has_given_page: bool,
    /// The name of each account that has paid so far.
    names: HashMap<Account, Arc<str>>,
    counter: Counter,
    /// The next slot to return.
    from: Slot,
    /// All transactions of the slots from there on that have been read.
    unjudged: Option<Entries>,
    /// That of the last page, if it keeps tails.
    stretch: Option<Stretch>,
    current: bool,
    failed: bool,
    /// When it had its first new slot, or has last asked a second source.
    checked_at: Option<Instant>,
    /// The longest log that was proven to this client when the read began, and by whom.
    longest: Option<(Slot, NodeId)>,
    is_at_second_source: bool,
    /// Until when it waits for that one's first new slot, if it asks only as a routine.
    checks_until: Option<Instant>,
    /// The first source of this read, if it has had no new slot. It loses its rank if the second has one.
    without_news: Option<NodeId>,
}

impl EntryReader {
    pub(crate) fn new(validators: Validators, select: Select, delivery: Option<Delivery>) -> Self {
        let Select { from, since, until, topic, follow, current, unsigned, verify } = select;
        let cluster = validators.epochs.members().committee.id();
        let memos = |folder| {
            Memos::new(folder, validators.options.memo_bytes, cluster, topic.as_deref(), verify)
        };
        let (memos, wanted) = (validators.options.memos.clone().map(memos), Box::new(|_: &_| true));
        let source = Source {
            validators,
            topic,
            verify,
            follow,
            end: None,
            at_least: Slot(0),
            wanted,
            witness: None,
            memos,
        };
        Self {
            reader: source.open(from, None, Read { follow, current, ..Read::default() }),
            counter: Counter::new(&source.validators, from),
            delivery,
            names: HashMap::new(),
            needs_view_keys: source.topic.is_some(),
            first_opened: Slot(0),
            unsigned,
            unjudged: None,
            stretch: None,
            since,
            until,
            must_search: since.or(until).is_some(),
            found_start: None,
            has_given_page: false,
            failed: false,
            checked_at: None,
            longest: source.validators.ranking.longest(),
            is_at_second_source: false,
            checks_until: None,
            without_news: None,
            current,
            source,
            from,
        }
    }

    /// Passes over the unsigned payments for which `wanted` is false, such as those that no known payer has signed.
    /// They cost no memory and no look back. Its answer must depend on the payment alone.
    #[must_use]
    pub fn keep_only(mut self, wanted: impl Fn(&Payment) -> bool + Send + Sync + 'static) -> Self {
        (self.source.wanted, self.source.memos) = (Box::new(wanted), None);
        self
    }

    /// Has it fail with [`Error::NoViewKeys`] where a read by topic would, for a reader that keeps
    /// nothing of unreadable payments and never comes back to them.
    #[must_use]
    pub fn needing_view_keys(self) -> Self {
        Self { needs_view_keys: true, ..self }
    }

    /// Has it pass over the sealed payments before `slot`, which then need no view key. They still
    /// count for a [tail](crate::Tail).
    #[must_use]
    pub fn opening_from(self, slot: Slot) -> Self {
        Self { first_opened: slot, ..self }
    }

    /// For a read that continues no other, and so is not told of what has been refuted before it.
    #[must_use]
    pub fn afresh(mut self) -> Self {
        let last =
            self.source.validators.reviews.record.borrow().refutations.last().map(|it| it.slot);
        self.delivery.iter_mut().for_each(|it| it.restart(self.from, last));
        self
    }

    /// Has it hash each payment for [`Peeked::stretch`], if it reads by topic. No other read rests on signers.
    #[must_use]
    pub fn keeping_tails(self) -> Self {
        Self { stretch: self.source.topic.is_some().then(Stretch::default), ..self }
    }

    /// The next entries, or `None` at the end and after an error. Cancelling this loses nothing.
    pub async fn next(&mut self) -> Option<Result<Entries, Error>> {
        Some(self.peek().await?.map(Peeked::take))
    }

    /// The same for a caller that has to wait for something else before it can keep the entries.
    pub async fn peek(&mut self) -> Option<Result<Peeked<'_>, Error>> {
        if self.failed {
            return None;
        }
        let (view_keys, mut tries) = (self.source.validators.view_keys.clone(), 0);
        let next = loop {
            let failures = view_keys.failed_reads();
            let next = self.prepare_and_review().await;
            let is_of_key_file =
                matches!(next, Err(Error::Setup(_))) && view_keys.failed_reads() > failures;
            tries += 1;
            if !(is_of_key_file && self.source.follow && tries < KEY_FILE_TRIES) {
                break next;
            }
            if let (1, Err(error)) = (tries, &next) {
                tracing::warn!("the read waits for its view keys: {error}");
            }
            self.reopen();
            sleep(KEY_FILE_PAUSE).await;
        };
        self.failed = next.is_err();
        Some(next.transpose()?.map(|next| Peeked { reader: self, next }))
    }

    /// Ends a read before its end. It fails if what it has given turns out to be refuted.
    pub async fn conclude(mut self) -> Result<(), Error> {
        self.reader.review();
        self.reader.interrupt();
        match &mut self.delivery {
            Some(delivery) => delivery.conclude().await,
            None => Ok(()),
        }
    }

    async fn prepare_and_review(&mut self) -> Result<Option<Slot>, Error> {
        loop {
            self.review()?;
            let refutation = self.delivery.as_ref().map(Delivery::refutation);
            let refutation =
                async { refutation.map_or(pending().left_future(), FutureExt::right_future).await };
            let next = tokio::select! {
                biased;
                next = self.prepare_in_period() => next,
                () = refutation => continue,
            };
            if self.review()? && next.is_ok() {
                continue;
            }
            if let (Ok(None), Some(delivery)) = (&next, &mut self.delivery) {
                delivery.conclude().await?;
            }
            return next;
        }
    }

    /// Fails if what it has given is refuted. If the client has learnt anything else that matters,
    /// it drops what it has read beyond that, and returns true.
    fn review(&mut self) -> Result<bool, Error> {
        self.reader.review();
        let has_unreadable = self.unjudged.as_ref().is_some_and(|it| !it.unreadable.is_empty());
        let Some(delivery) = &mut self.delivery else { return Ok(false) };
        let is_stale = delivery.review(has_unreadable)?;
        if is_stale {
            self.reopen();
        }
        Ok(is_stale)
    }

    /// The first slot that a late signer may yet refute, or has refuted, in any read of this client.
    /// An application that stops should read again from there, since only a running client hears one.
    pub fn first_unsettled(&self) -> Option<Slot> {
        self.reader.first_unsettled()
    }

    /// Starts a new read after the entries that were returned, also if this one has ended or failed. It
    /// keeps its memory, and so need not look back again. A look back that was cut short goes on.
    ///
    /// A period that was open may be over by now, so it asks again where that ends.
    pub fn resume(&mut self, follow: bool, current: bool) {
        (self.source.follow, self.current) = (follow, current);
        self.must_search |= self.until.is_some() && !self.is_period_over();
        self.reopen();
    }

    /// Resumes a follower that has had nothing new, and never follows for long enough to find out
    /// that its source is cut off. As a reader that polls, it goes to a second source if that is due.
    pub fn follow_again(&mut self, current: bool) {
        self.resume(true, current);
        if let Some(second) = self.second_source() {
            let read = Read { follow: true, ..Read::default() };
            self.reader = self.source.open(self.from, Some(numbered(second)), read);
            (self.checked_at, self.checks_until) = (Some(Instant::now()), None);
        }
    }

    /// Closes its requests, whose untaken pages count against this client at their sources. The read goes on at the
    /// next call. One that is not current may then end later, since the log has grown.
    pub fn pause(&mut self) {
        self.reader.interrupt();
    }

    fn reopen(&mut self) {
        let (follow, current) = (self.source.follow, self.current);
        self.reader =
            self.source.open(self.from, None, Read { follow, current, ..Read::default() });
        self.counter.interrupt();
        (self.has_given_page, self.checks_until) = (false, None);
        self.longest = self.source.validators.ranking.longest();
        (self.unjudged, self.is_at_second_source, self.failed) = (None, false, false);
    }

    /// The slot at which a read by time begins, once that is known.
    pub fn found_start(&self) -> Option<Slot> {
        self.found_start
    }

    /// Whether the log is known to have reached [`Select::until`], so that later slots do not matter.
    pub fn is_period_over(&self) -> bool {
        self.source.end.is_some()
    }

    /// A length that the log is proven to have, though no source may have served this read that far.
    pub fn proven_length(&self) -> Slot {
        self.source.validators.ranking.longest().map(|(slots, _)| slots).unwrap_or_default()
    }

    /// How many unsigned payments it remembers, at 20 to 40 bytes each.
    pub fn remembered(&self) -> usize {
        self.counter.remembered()
    }

    /// Narrows the read to the slots of its period, as far as the log has them yet.
    async fn search(&mut self) -> Result<(), Error> {
        if self.since.zip(self.until).is_some_and(|(since, until)| until <= since) {
            return Err(PeriodError::Empty.into());
        }
        let (validators, follow) = (&self.source.validators, self.source.follow);
        let find = |time: Option<Timestamp>, is_end| async move {
            match time {
                Some(time) if is_end && !follow => {
                    period::find_end(validators, time).await.map(Some)
                }
                Some(time) => period::find(validators, time, follow).await.map(Some),
                None => Ok(None),
            }
        };
        let since = self.since.filter(|_| self.found_start.is_none());
        let (start, end) = tokio::try_join!(find(since, false), find(self.until, true))?;
        if let Some(Reached::At(slot) | Reached::NotYet { end: slot, .. }) = start {
            self.from = self.from.max(slot);
            self.counter = Counter::new(validators, self.from);
        }
        match end {
            Some(Reached::At(slot)) => self.source.end = Some(slot),
            Some(Reached::NotYet { end, .. }) => self.source.at_least = end,
            None => {}
        }
        let start = *self.found_start.get_or_insert(self.from);
        self.delivery.iter_mut().for_each(|it| it.begin_at(start));
        self.must_search = false;
        self.reopen();
        Ok(())
    }

    /// As [`Self::prepare`], but a read that begins behind its period has one empty page.
    async fn prepare_in_period(&mut self) -> Result<Option<Slot>, Error> {
        if self.must_search {
            self.search().await?;
        }
        if let Some(retrieved) = self.source.end.filter(|end| self.from >= *end) {
            self.reader.interrupt();
            let (next, validator) = (self.from, self.source.validators.home());
            let last = Entries {
                entries: Vec::new(),
                unreadable: Vec::new(),
                next,
                retrieved,
                current: self.current,
                validator,
                landmark: None,
                stream: 0,
            };
            self.unjudged = (!self.has_given_page).then_some(last);
            return Ok((!self.has_given_page).then_some(next));
        }
        self.prepare().await
    }

    /// Gets an unjudged page, and returns before which of its slots the counter can judge it.
    async fn prepare(&mut self) -> Result<Option<Slot>, Error> {
        loop {
            if self.unjudged.is_none() {
                let page = self.next_page().await?;
                self.unjudged = page.map(|page| self.select(&page)).transpose()?;
            }
            let Some(page) = &self.unjudged else { return Ok(None) };
            self.source.witness = Some(page.validator);
            let (from, copies) = (self.from, page.entries.iter().filter_map(copy));
            let prepared = self.counter.prepare(&self.source, (from, page.next), copies);
            if let Some(next) = prepared.now_or_never() {
                return next.map(Some);
            }
            // The counter has to look back, which can take hours. Pages that were not taken meanwhile would
            // fill the connection's window, and stop the look back and every other read on it.
            self.reader.interrupt();
            if page.entries.len() + page.unreadable.len() <= CROWDED_ENTRIES {
                let copies = page.entries.iter().filter_map(copy);
                let prepared = self.counter.prepare(&self.source, (from, page.next), copies);
                return prepared.await.map(Some);
            }
            // A crowded page is read again after that.
            let read =
                Read { follow: self.source.follow, current: self.current, ..Read::default() };
            (self.reader, self.unjudged) =
                (self.source.open(from, self.source.witness, read), None);
            self.counter.prepare(&self.source, (from, from), empty()).await?;
        }
    }

    /// All of `page` that this read is about, with every copy of an unsigned payment.
    fn select(&mut self, page: &Page) -> Result<Entries, Error> {
        if page.is_before_cut_over && !self.unsigned {
            return Err(Error::BeforeSigning);
        }
        if self.stretch.is_some() {
            self.stretch = Some(Stretch::of(page, self.from, self.first_unsettled()));
        }
        let reached =
            page.times.iter().find(|(_, time)| self.until.is_some_and(|it| time.get() >= Some(it)));
        self.source.end = self.source.end.or(reached.map(|(slot, _)| *slot));
        let (mut entries, mut unreadable, end) = (Vec::new(), Vec::new(), self.source.end);
        let Validators { epochs, view_keys, .. } = &self.source.validators;
        let (members, view_keys) = (epochs.members(), view_keys.clone());
        let mut opener = view_keys.opener(&members.cluster);
        for (position, transaction, meaning) in page.meanings() {
            let time = page.time(position.slot);
            if (time.is_some() && time < self.since) || end.is_some_and(|end| position.slot >= end)
            {
                continue;
            }
            let origin = match meaning {
                Meaning::Payment(account, envelope) => {
                    Origin::Payer { name: self.name(account)?, account, envelope, disclosure: None }
                }
                Meaning::Sealed(account, sealed, Effect::Pays)
                    if position.slot >= self.first_opened =>
                {
                    let name = self.name(account)?;
                    let opened = match self.needs_view_keys {
                        true => opener.open_wanted(position, account, &sealed)?,
                        false => opener.open(position, account, &sealed)?,
                    };
                    match opened {
                        Ok(Opened { envelope, disclosure }) => {
                            Origin::Payer { name, account, envelope, disclosure: Some(disclosure) }
                        }
                        Err(reason) => Origin::Unreadable { name, account, sealed, reason },
                    }
                }
                Meaning::Unsigned(it) if self.unsigned && (self.source.wanted)(&it) => {
                    Origin::Unsigned(it)
                }
                Meaning::Plain if self.unsigned => Origin::Plain,
                _ => continue,
            };
            let (list, transaction) = match &origin {
                Origin::Payer { envelope, .. } => (&mut entries, envelope.bytes().clone()),
                Origin::Unreadable { .. } => (&mut unreadable, transaction.clone()),
                _ => (&mut entries, transaction.clone()),
            };
            list.push(Entry { position, time, transaction, origin });
        }
        // Callers count an entry's own bytes, and its page may be thousands of times as large.
        entries.iter_mut().chain(&mut unreadable).for_each(Entry::detach);
        let Page { next, retrieved, current, validator, landmark, stream, .. } = *page;
        let (next, retrieved) = end.map_or((next, retrieved), |end| (next.min(end), end));
        Ok(Entries { entries, unreadable, next, retrieved, current, validator, landmark, stream })
    }

    fn name(&mut self, account: Account) -> Result<Arc<str>, Error> {
        if let Some(name) = self.names.get(&account) {
            return Ok(name.clone());
        }
        let members = self.source.validators.epochs.members();
        let name = members.cluster.payers().name(account).ok_or(Error::UnknownPayer(account))?;
        Ok(self.names.entry(account).or_insert(name.into()).clone())
    }

    async fn next_page(&mut self) -> Result<Option<Page>, Error> {
        loop {
            let page = match self.checks_until {
                Some(at) => timeout_at(at, self.reader.next()).await.unwrap_or_else(|_| {
                    self.reader.finish_in_background();
                    None
                }),
                None => self.reader.next().await,
            };
            match page {
                Some(Ok(page)) => {
                    if page.next > self.from {
                        self.checks_until = None;
                        self.checked_at.get_or_insert_with(Instant::now);
                        if let Some(first) =
                            self.without_news.take().filter(|_| self.is_at_second_source)
                        {
                            self.source.validators.ranking.on_setback(first);
                        }
                    } else if !self.is_at_second_source {
                        self.without_news = Some(NodeId::founder(page.validator));
                    }
                    return Ok(Some(page));
                }
                // The second source has proven that the log goes on, and the signers do not attest to that.
                Some(Err(error @ Error::Unattested(_))) if self.from < self.proven_length() => {
                    return Err(error);
                }
                // The first source has answered this read, so it does not fail for the others' sake.
                _ if self.is_at_second_source => {
                    self.checked_at = Some(Instant::now());
                    return Ok(None);
                }
                Some(Err(error)) => return Err(error),
                None => {
                    let Some(second) = self.second_source() else { return Ok(None) };
                    let read = Read { follow: self.source.follow, ..Read::default() };
                    self.reader = self.source.open(self.from, Some(numbered(second)), read);
                    self.is_at_second_source = true;
                }
            }
        }
    }

    /// Whom to ask whether the log really ends here, if that is in doubt.
    fn second_source(&mut self) -> Option<NodeId> {
        if self.current {
            return None;
        }
        let validators = &self.source.validators;
        let first = NodeId::founder(self.source.witness.unwrap_or(validators.home()));
        if let Some((_, ahead)) = self.longest.filter(|it| self.from < it.0 && it.1 != first) {
            validators.ranking.on_setback(first);
            return Some(ahead);
        }
        let is_due = self.checked_at.is_none_or(|at| at.elapsed() >= ATTEMPT_TIMEOUT);
        let second = (is_due || validators.ranking.take_end_check())
            .then(|| validators.other_reader(first))??;
        // Only a verified read tells the client how long the log is.
        let is_routine = self.checked_at.is_some() && self.source.verify;
        self.checks_until = is_routine.then(|| Instant::now() + ROUTINE_CHECK);
        Some(second)
    }
}

fn copy(entry: &Entry) -> Option<(Slot, &Payment)> {
    Some((entry.position.slot, entry.unsigned_payment()?))
}
