//! Verified reads, cut into pages: what HTTP and gRPC have in common.
//!
//! When a read ends its cursor is kept, so that an application that asks for the next page does not cause
//! slots to be downloaded again: those that were read ahead, and before the start of signing those in which the
//! reader has looked back for earlier copies.
//!
//! What a cursor has read ahead is reviewed whenever a page is cut from it, and is read again if the
//! client has learnt anything since that could change it.
//!
//! A page of a topic names its [`Tail`], which the application sends with its next request. So the
//! late check goes on at whichever gateway gets that, also if this one is gone.

use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidelog_client::{
    CROWDED_ENTRIES, Client, Delivery, Entries, Entry, EntryReader, Origin, Reached, Read, Seen,
    Select, Tail,
};
use tidelog_core::{Cluster, Envelope, Position, Sealed, Slot};
use tokio::time::{Instant, timeout_at};

use crate::budget::{Cache, Turn, Upstream};
use crate::forks::ReadWatch;
use crate::{Refusal, tails};

/// The memory of the cursors that are kept between reads.
const KEPT_BYTES: usize = 4_000_000 * REMEMBERED_BYTES;
/// That of the comparisons which are kept for a retry, and about what each takes for a slot.
const COMPARED_BYTES: usize = 32 << 20;
const SEEN_SLOT_BYTES: usize = 40;
/// About what a reader takes for each unsigned payment that it remembers.
const REMEMBERED_BYTES: usize = 40;
/// A page ends with the batch that takes it past this.
const PAGE_BYTES: usize = 8 << 20;
/// What an entry can take in protobuf beyond the bytes of its transaction: its position, tags and lengths.
const ENTRY_FRAME_BYTES: usize = 24;
/// What its time adds to that.
const TIME_BYTES: usize = 26;
/// What its account adds, and its deadline beyond the 8 bytes that the envelope has for that.
const ACCOUNT_BYTES: usize = 4;
const DEADLINE_BYTES: usize = TIME_BYTES - 8;
/// What its disclosure adds, in hex. A batch is filled by its sealed lengths, which cover that.
const DISCLOSURE_BYTES: usize = 66;
const _: () = assert!(DISCLOSURE_BYTES <= Sealed::OVERHEAD_BYTES);
// A payer's name has up to 40 bytes.
const _: () = assert!(
    ENTRY_FRAME_BYTES + TIME_BYTES + ACCOUNT_BYTES + DEADLINE_BYTES + 40
        <= tidelog_chain::GRPC_ENTRY_BYTES
);
/// For how long a validator's word on its prefix is passed on with entries that were read ahead.
const PREFIX_AGE: Duration = Duration::from_secs(1);
/// After this, a read that has found little so far is answered with that, unless it has yet to become current.
const SEARCH_TIME: Duration = Duration::from_secs(10);
/// A read from here has one empty page, which names the validator's prefix. It is the highest
/// slot that every language's JSON can hold.
const BEYOND_THE_LOG: Position = Position { slot: Slot((1 << 53) - 1), index: 0 };

/// Where a read begins.
#[derive(Clone, Copy)]
pub enum Start {
    At(Slot),
    /// With the first slot that the log holds.
    Oldest,
    /// After all that was saved before the request.
    Latest,
}

impl FromStr for Start {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "oldest" => Ok(Self::Oldest),
            "latest" => Ok(Self::Latest),
            _ => text.parse().map(Slot).map(Self::At).or(Err("give a slot, `oldest` or `latest`")),
        }
    }
}

/// Which entries an application asks for.
pub struct Wanted {
    pub select: Select,
    /// Only what this payer has signed.
    pub payer: Option<String>,
    /// That of the application's last page.
    pub discarded: Option<Slot>,
}

/// Consecutive entries.
pub struct Page {
    pub entries: Vec<Entry>,
    /// The sealed payments among them that the gateway cannot open. They count towards a page's limit.
    pub unreadable: Vec<Entry>,
    /// Its index is 0, unless the page ends inside a batch.
    pub next: Position,
    pub retrieved: Slot,
    pub current: bool,
    /// The slot of the newest refutation, of which the application is known to hold nothing.
    pub discarded: Option<Slot>,
    /// Only while a late signer can still refute what the application has.
    pub tail: Option<String>,
}

/// What a reader has returned, up to the slot `next`, and no page has had.
struct Ahead {
    /// The unreadable ones too.
    entries: Vec<Entry>,
    next: Slot,
    retrieved: Slot,
    current: bool,
    /// Whether `retrieved` is the end of the period. The reader can learn of that end without returning a page.
    is_period_over: bool,
}

impl Ahead {
    fn nothing(from: Slot) -> Self {
        let (entries, current, is_period_over) = Default::default();
        Self { entries, next: from, retrieved: from, current, is_period_over }
    }
}

/// Those of one application.
#[derive(Clone)]
pub struct Reads {
    pub(crate) upstream: Upstream,
    pub forks: ReadWatch,
    kept: Arc<Mutex<Cache<Cursor>>>,
    /// What requests have begun to compare. A retry goes on there, or might never get further.
    comparisons: Arc<Mutex<Cache<Comparison>>>,
}

pub struct Cursor {
    client: Client,
    /// What its reader is after, but for the slot.
    select: Select,
    reader: EntryReader,
    turn: Turn,
    delivery: Delivery,
    forks: ReadWatch,
    checked_request: Option<u64>,
    payer: Option<String>,
    /// The first position that no page has had.
    from: Position,
    ahead: Ahead,
    /// From its last page's tail to the end of what it has read.
    seen: Seen,
    /// The client's when it was opened. After another, what it has seen may be false.
    last_refuted: Option<Slot>,
    /// What its last request had discarded.
    discarded: Option<Slot>,
    /// Whether it has given a page since its read began.
    has_given_page: bool,
    /// When a validator last named its prefix.
    told_at: Instant,
    /// Whether the present read has reached its end, rather than being cut short.
    has_ended: bool,
}

/// A read of the slots of an application's tail.
struct Comparison {
    /// That tail's topic and first slot, and the client's last refutation when the read began.
    began: (Bytes, Slot, Option<Slot>),
    seen: Seen,
    /// Whether it has read all of that itself.
    is_first_hand: bool,
}

impl Reads {
    pub fn new(client: Client) -> Self {
        Self {
            upstream: Upstream::new(&client),
            forks: ReadWatch::new(client),
            kept: Arc::new(Mutex::new(Cache::new(KEPT_BYTES))),
            comparisons: Arc::new(Mutex::new(Cache::new(COMPARED_BYTES))),
        }
    }

    /// The same, with turns and connections of its own.
    pub fn for_another_application(&self) -> Self {
        Self { upstream: self.upstream.for_another_application(), ..self.clone() }
    }

    pub fn client(&self) -> &Client {
        &self.upstream.client
    }

    /// How far a node says that it has the log.
    pub async fn prefix(&self) -> Result<Slot, tidelog_client::Error> {
        let mut reader = self.client().read(Read { from: BEYOND_THE_LOG, ..Read::default() });
        Ok(reader.next().await.unwrap_or(Err(tidelog_client::Error::Stopped))?.retrieved)
    }

    /// Fails if nothing can be what is `wanted`, and otherwise has that begin at `start`. The latest
    /// slot is proven, since a node that named one too high could hide payments.
    pub async fn locate(&self, mut wanted: Wanted, start: Start) -> Result<Wanted, Refusal> {
        let checked = wanted.select.topic.as_deref().map_or(Ok(()), Envelope::check_topic);
        checked.map_err(|error| Refusal::Invalid(error.to_string()))?;
        // These continue no earlier read.
        if matches!(start, Start::Latest)
            || matches!(start, Start::At(it) if it >= BEYOND_THE_LOG.slot)
        {
            wanted.discarded = self.client().last_refuted();
        }
        wanted.select.from = match start {
            Start::At(slot) => slot,
            Start::Oldest => Slot(0),
            Start::Latest => self.upstream.ask(|| self.client().fresh_head()).await??,
        };
        // A mistyped name would otherwise seem to have paid nothing.
        if let Some(name) = &wanted.payer {
            let lists_it = |cluster: &Cluster| cluster.payers().iter().any(|it| it.name == *name);
            if !lists_it(&self.client().cluster())
                && !lists_it(&*self.upstream.ask(|| self.client().look_for(lists_it)).await??)
            {
                let problem = "`payer` must name a payer that a charter has listed";
                return Err(Refusal::Invalid(problem.into()));
            }
        }
        Ok(wanted)
    }

    /// Asks for the validator's prefix, if a kept cursor would fill this page and name an old one. An
    /// application may end its read there. The cursor stays kept meanwhile, since it may be crowded.
    ///
    /// A validator that has not caught up refuses that, and yet serves its slots. So then the cursor is dropped.
    /// It is also dropped unless its period is proven to be open still, since a prefix may end before a period does.
    pub async fn update_prefix(&self, wanted: &Wanted, limit: u64) {
        let select = &wanted.select;
        let is_meant = |cursor: &Cursor| {
            self.can_resume(cursor, wanted)
                && cursor.overflows(limit)
                && !cursor.ahead.is_period_over
        };
        if let Some(until) = select.until
            && self.kept.lock().iter().any(is_meant)
        {
            let found = self.upstream.ask(|| self.client().find_end(until)).await;
            let Ok(Ok(Reached::NotYet { end, .. })) = found else {
                return self.kept.lock().retain(|it| !is_meant(it));
            };
            for cursor in self.kept.lock().iter_mut().filter(|it| is_meant(it)) {
                cursor.ahead.retrieved = cursor.ahead.retrieved.max(end);
            }
        }
        let is_old = |it: &Cursor| is_meant(it) && it.told_at.elapsed() >= PREFIX_AGE;
        if select.current || !self.kept.lock().iter().any(is_old) {
            return;
        }
        let Ok(Ok(prefix)) = self.upstream.ask(|| self.prefix()).await else {
            return self.kept.lock().retain(|it| !is_old(it));
        };
        for cursor in self.kept.lock().iter_mut().filter(|it| is_meant(it)) {
            cursor.ahead.retrieved = cursor.ahead.retrieved.max(prefix);
            cursor.told_at = Instant::now();
        }
    }

    /// A cursor for a page of `limit` entries: one that was kept, if one fits, or else a [new](Self::open) one.
    pub fn resume(&self, wanted: Wanted, limit: u64) -> Result<Cursor, Refusal> {
        let current = wanted.select.current;
        // Entries that were read ahead could fill a page before anything shows it to be current.
        let fits = |it: &Cursor| self.can_resume(it, &wanted) && !(current && it.overflows(limit));
        let found = self.kept.lock().take(fits);
        let Some(mut cursor) = found else { return self.open(wanted, 0) };
        // The application had discarded that before this cursor's pages, and so still holds those.
        if wanted.discarded.is_some() && wanted.discarded == cursor.discarded {
            cursor.check_delivered()?;
        }
        cursor.delivery.restart(wanted.select.from, wanted.discarded);
        cursor.discarded = wanted.discarded;
        if cursor.last_refuted != self.client().last_refuted() {
            return self.open(wanted, 0);
        }
        (cursor.ahead.current, cursor.has_ended) = (false, false);
        cursor.review().map(|_| cursor)
    }

    fn can_resume(&self, cursor: &Cursor, wanted: &Wanted) -> bool {
        cursor.turn.application == self.upstream.application && cursor.is_at(wanted)
    }

    /// Fails unless this gateway finds the same as the `tail` that the application of `cursor` has
    /// sent. That takes a read of those slots, as far as no cursor has seen them.
    pub async fn compare(&self, cursor: &mut Cursor, tail: &str) -> Result<(), Refusal> {
        let topic = cursor.select.topic.clone();
        let Some((Tail { from, until, digest }, topic)) =
            tails::parse(tail, topic.as_deref())?.zip(topic)
        else {
            return Ok(());
        };
        let mut known = {
            let kept = self.kept.lock();
            let cursors = kept.iter().chain([&*cursor]);
            // An application may have been given a lie again after it has discarded that.
            let cursors = cursors.filter(|it| it.last_refuted == self.client().last_refuted());
            let seen =
                cursors.filter(|it| it.select.topic == cursor.select.topic).map(|it| &it.seen);
            seen.filter(|it| it.slots().contains(&from)).max_by_key(|it| it.slots().end).cloned()
        };
        // A gateway that knows no tails may have served the pages since, and the next tail must
        // cover those too.
        let is_near = cursor.from.slot.minus(from.0).0 <= tails::MOST_SLOTS;
        let end = if is_near { until.max(cursor.from.slot) } else { until };
        // What a cursor has seen may have been refuted since, so only a new read finds a difference.
        loop {
            let (began, known) =
                ((topic.clone(), from, self.client().last_refuted()), known.take());
            let begun = self.comparisons.lock().take(|it| it.began == began);
            let comparison = begun.unwrap_or_else(|| {
                let is_first_hand = known.is_none();
                Comparison { began, seen: known.unwrap_or(Seen::none(from)), is_first_hand }
            });
            let mut comparison = scopeguard::guard(comparison, |it| {
                let bytes = it.seen.slots().end.minus(from.0).0 as usize * SEEN_SLOT_BYTES;
                self.comparisons.lock().put(self.upstream.application, bytes, it);
            });
            let read = loop {
                let read = self.client().read_tail(topic.clone(), &mut comparison.seen, end);
                if let Some(read) = cursor.turn.run(false, read).await? {
                    break read;
                }
            };
            cursor.turn.give_back();
            cursor.check_delivered()?;
            // Those who have attested to the tail are then proven liars, and no retry could read it.
            if read.is_err() && self.client().signers_lost_at().is_some_and(|it| it < until) {
                break;
            }
            read?;
            let Comparison { mut seen, is_first_hand, .. } =
                scopeguard::ScopeGuard::into_inner(comparison);
            if seen.digest(from..until) == digest {
                seen.forget_before(from);
                cursor.seen.prepend(seen);
                return Ok(());
            }
            if is_first_hand {
                break;
            }
        }
        tracing::error!(slot = %from, "what an application has from this slot on rests on signers that have lied together with a payer");
        Err(Refusal::Misled(from))
    }

    pub fn keep(&self, mut cursor: Cursor) {
        cursor.stop_reading();
        cursor.turn = self.upstream.turn();
        self.kept.lock().put(self.upstream.application, cursor.bytes(), cursor);
    }

    /// A cursor that reads from `index` in the first slot that is `wanted`.
    pub fn open(&self, wanted: Wanted, index: u32) -> Result<Cursor, Refusal> {
        let (Wanted { select, payer, discarded }, client) = (wanted, self.client());
        let last_refuted = client.last_refuted();
        let (mut delivery, from) =
            (client.delivery(&select), Position { slot: select.from, index });
        delivery.restart(slot_after(from), discarded);
        delivery.check()?;
        Ok(Cursor {
            client: client.clone(),
            reader: client.read_ahead(select.clone()).keeping_tails(),
            turn: self.upstream.turn(),
            select,
            delivery,
            forks: self.forks.clone(),
            checked_request: None,
            payer,
            from,
            ahead: Ahead::nothing(from.slot),
            seen: Seen::none(from.slot),
            last_refuted,
            discarded,
            has_given_page: false,
            told_at: Instant::now(),
            has_ended: false,
        })
    }
}

/// The slot after all that has anything before `position`.
fn slot_after(position: Position) -> Slot {
    position.slot.plus((position.index > 0).into())
}

impl Cursor {
    fn is_at(&self, Wanted { select, payer, .. }: &Wanted) -> bool {
        let own = &self.select;
        self.payer == *payer
            && (self.from.slot, &own.topic, own.unsigned, own.since, own.until)
                == (select.from, &select.topic, select.unsigned, select.since, select.until)
    }

    fn read_on(&mut self, follow: bool, current: bool) {
        (self.select.follow, self.select.current) = (follow, current);
        self.reader.resume(follow, current);
        self.has_given_page = false;
    }

    /// Fails if the application may hold something that has been refuted.
    pub fn check_delivered(&mut self) -> Result<(), Refusal> {
        Ok(self.delivery().check()?)
    }

    /// Only the reader finds out where a period begins.
    fn delivery(&mut self) -> &mut Delivery {
        self.reader.found_start().into_iter().for_each(|it| self.delivery.begin_at(it));
        &mut self.delivery
    }

    /// The same at the end of a read, once every contest has been judged.
    pub async fn conclude(&mut self) -> Result<(), Refusal> {
        self.stop_reading();
        Ok(self.delivery().conclude().await?)
    }

    /// As [`Self::check_delivered`]. If what it has read ahead is in doubt, it drops that to read it again, and returns true.
    pub fn review(&mut self) -> Result<bool, Refusal> {
        let has_unreadable = self.ahead.entries.iter().any(|it| it.reason().is_some());
        let is_stale = self.delivery().review(has_unreadable)?;
        if is_stale {
            let from = self.from.slot;
            self.reader =
                self.client.read_ahead(Select { from, ..self.select.clone() }).keeping_tails();
            (self.ahead, self.has_ended) = (Ahead::nothing(from), false);
            self.has_given_page = false;
            self.seen.forget_from(from);
        }
        Ok(is_stale)
    }

    /// Reads on. It returns false at the end, and when a [review](Self::review) is due. Cancelling
    /// this loses nothing, and after a failure the cursor can be [kept](Reads::keep).
    pub async fn advance(&mut self) -> Result<bool, Refusal> {
        let refutation = self.delivery.refutation();
        let outcome = tokio::select! {
            biased;
            () = refutation => Ok(false),
            outcome = self.read_page() => outcome,
        };
        // Liars that are found out also leave too few signers, and the retry of that would hide this.
        self.check_delivered().and(outcome)
    }

    async fn read_page(&mut self) -> Result<bool, Refusal> {
        let (more, ahead) = (self.next_entries().await?, &mut self.ahead);
        let Some(more) = more else {
            // Whatever the validator claims to have, this is all that it gives.
            ahead.retrieved = ahead.retrieved.min(ahead.next);
            self.has_ended = true;
            return Ok(false);
        };
        ahead.is_period_over = self.reader.is_period_over();
        ahead.current =
            more.current || (ahead.current && self.select.follow && self.select.current);
        (ahead.next, ahead.retrieved) = (more.next, more.retrieved);
        let is_wanted = |it: &Entry| {
            it.position >= self.from
                && self.payer.as_ref().is_none_or(|name| it.payer() == Some(name))
        };
        ahead.entries.extend(more.into_all().into_iter().filter(is_wanted));
        (self.told_at, self.has_given_page) = (Instant::now(), true);
        Ok(true)
    }

    /// The reader's next page, in as many turns as that takes.
    async fn next_entries(&mut self) -> Result<Option<Entries>, Refusal> {
        let (follow, current, mut has_resumed) = (self.select.follow, self.select.current, false);
        loop {
            let step = async {
                let Some(page) = self.reader.peek().await.transpose()? else { return Ok(None) };
                self.forks.admit(page.provenance(), follow, &mut self.checked_request).await?;
                self.seen.add(page.stretch());
                Ok(Some(page.take()))
            };
            self.turn.is_at_tip = follow && self.ahead.next >= self.ahead.retrieved;
            match self.turn.run(follow, step).await? {
                Some(Ok(Some(page)))
                    if has_resumed
                        && self.has_given_page
                        && page.next == self.ahead.next
                        && !self.reader.is_period_over() => {}
                Some(outcome) => return outcome,
                // Only a new read says that there is nothing new, and so lets its next turn end.
                None if self.turn.is_at_tip => {
                    self.reader.follow_again(current && !self.ahead.current);
                    has_resumed = true;
                }
                None => self.reader.pause(),
            }
        }
    }

    /// Reads enough for a page of `limit` entries, waits up to `wait_until` for the first, and then
    /// closes its stream.
    pub async fn fill(
        &mut self,
        limit: u64,
        current: bool,
        wait_until: Instant,
    ) -> Result<(), Refusal> {
        self.read_on(false, current);
        let (mut has_read, end) = (false, Instant::now() + SEARCH_TIME);
        while !self.overflows(limit) {
            let may_end = if current { self.is_current() } else { self.has_advanced() };
            let more = if has_read && may_end {
                timeout_at(end, self.advance()).await.unwrap_or(Ok(false))?
            } else {
                self.advance().await?
            };
            has_read = true;
            if !more {
                break;
            }
        }
        self.wait_for_entries(wait_until).await?;
        self.stop_reading();
        Ok(())
    }

    /// Follows the log until it has an entry, its period is over, or it is `deadline`. A page that
    /// was current stays so.
    async fn wait_for_entries(&mut self, deadline: Instant) -> Result<(), Refusal> {
        if !self.ahead.entries.is_empty() || Instant::now() >= deadline {
            return Ok(());
        }
        let proven = self.ahead.current.then_some(self.ahead.retrieved);
        self.read_on(true, false);
        while self.ahead.entries.is_empty()
            && timeout_at(deadline, self.advance()).await.unwrap_or(Ok(false))?
        {}
        if let Some(proven) = proven {
            (self.ahead.current, self.ahead.retrieved) = (true, proven);
        }
        Ok(())
    }

    /// Closes its stream, which would hold up the others of its connection. It keeps what it has read.
    fn stop_reading(&mut self) {
        self.reader.resume(false, false);
        self.turn.give_back();
    }

    /// The same, but the read goes on as it was asked for. Returns the prefix that its source had named.
    pub fn pause(&mut self) -> Slot {
        self.reader.pause();
        self.turn.give_back();
        self.ahead.retrieved
    }

    /// Whether it has read all before `slot`.
    pub fn has_reached(&self, slot: Slot) -> bool {
        self.ahead.next >= slot
    }

    /// Whether it has read more than a page of `limit` entries can take, or too much to read on.
    fn overflows(&self, limit: u64) -> bool {
        self.is_crowded() || self.page_length(limit) < self.ahead.entries.len()
    }

    /// Whether it holds so many entries that its read must not wait for anything, or all reads could at once.
    pub fn is_crowded(&self) -> bool {
        self.ahead.entries.len() > CROWDED_ENTRIES
    }

    /// Whether it has read past the slot that it was at.
    pub fn has_advanced(&self) -> bool {
        self.from.slot < self.ahead.next
    }

    /// Whether part of a batch is behind it.
    pub fn is_inside_batch(&self) -> bool {
        self.from.index > 0
    }

    /// Whether it has read all that was saved before the request, with proof.
    fn is_current(&self) -> bool {
        self.ahead.current && self.ahead.next >= self.ahead.retrieved
    }

    /// The next page of about `limit` entries, in whole batches, from what has been read. It is
    /// `None` if that has not passed its [review](Self::review).
    pub fn page(&mut self, limit: u64) -> Result<Option<Page>, Refusal> {
        Ok((!self.review()?).then(|| self.take(self.page_length(limit))))
    }

    /// The same in at most `bytes` of protobuf, which must hold the largest entry. A batch that does not fit
    /// by itself is split if the application `takes_parts`, and else is a larger page.
    pub fn page_within(
        &mut self,
        limit: u64,
        bytes: usize,
        takes_parts: bool,
    ) -> Result<Option<Page>, Refusal> {
        if self.review()? {
            return Ok(None);
        }
        let (entries, mut total) = (&self.ahead.entries[..self.page_length(limit)], 0);
        let first_beyond = entries.iter().position(|entry| {
            total += framed_bytes(entry);
            total > bytes
        });
        Ok(Some(self.take(first_beyond.map_or(entries.len(), |beyond| {
            let slot = entries[beyond].position.slot;
            match entries.partition_point(|it| it.position.slot < slot) {
                0 if takes_parts => beyond,
                0 => entries.partition_point(|it| it.position.slot == slot),
                in_whole_batches => in_whole_batches,
            }
        }))))
    }

    fn take(&mut self, length: usize) -> Page {
        if self.has_advanced() {
            // These slots exist, also if they came from a validator that had more than the last one.
            self.ahead.retrieved = self.ahead.retrieved.max(self.ahead.next);
        }
        if !(self.has_ended || self.ahead.current || self.reader.is_period_over()) {
            // The last source may lag, and a page that was cut short must not look like the end.
            self.ahead.retrieved = self.ahead.retrieved.max(self.reader.proven_length());
        }
        let mut entries = Vec::from_iter(self.ahead.entries.drain(..length));
        self.ahead.entries.shrink_to_fit();
        let Ahead { next, retrieved, current, .. } = self.ahead;
        let following = self.ahead.entries.first().map(|it| it.position);
        let splits = |at: &Position| entries.last().is_some_and(|it| it.position.slot == at.slot);
        let inside = following.filter(splits);
        let between = Position { slot: following.map_or(next, |it| it.slot), index: 0 };
        self.from = self.from.max(inside.unwrap_or(between));
        self.delivery.advance(slot_after(self.from));
        let unreadable = entries.extract_if(.., |it| it.reason().is_some()).collect();
        Page {
            entries,
            unreadable,
            next: self.from,
            retrieved,
            current,
            discarded: self.delivery.discarded(),
            tail: self.cut_tail(),
        }
    }

    fn cut_tail(&mut self) -> Option<String> {
        let (seen, until) = (self.seen.slots(), slot_after(self.from));
        let tail =
            self.seen.tail(seen.start.max(until.minus(tails::MOST_SLOTS))..until.min(seen.end));
        self.seen.forget_before(tail.map_or(self.from.slot, |it| it.from));
        Some(tails::print(tail?, self.select.topic.as_ref()?))
    }

    /// The memory that it holds. What it has read ahead can be a batch of millions of tiny transactions.
    fn bytes(&self) -> usize {
        let ahead = self.ahead.entries.iter().map(|it| size_of::<Entry>() + it.transaction.len());
        self.reader.remembered() * REMEMBERED_BYTES + ahead.sum::<usize>()
    }

    fn page_length(&self, limit: u64) -> usize {
        let (mut length, mut bytes) = (0, 0);
        for batch in self.ahead.entries.chunk_by(|a, b| a.position.slot == b.position.slot) {
            if length as u64 >= limit || bytes >= PAGE_BYTES {
                break;
            }
            length += batch.len();
            bytes += batch.iter().map(framed_bytes).sum::<usize>();
        }
        length
    }
}

/// At least what `entry` takes in protobuf.
fn framed_bytes(entry: &Entry) -> usize {
    let beyond = match &entry.origin {
        Origin::Payer { name, envelope, disclosure, .. } => {
            let deadline = envelope.not_after().map_or(0, |_| DEADLINE_BYTES);
            let key = envelope.key_as_text().len() - envelope.key().len();
            name.len() + ACCOUNT_BYTES + deadline + key + disclosure.map_or(0, |_| DISCLOSURE_BYTES)
        }
        Origin::Unreadable { name, .. } => name.len() + ACCOUNT_BYTES,
        _ => 0,
    };
    entry.transaction.len() + ENTRY_FRAME_BYTES + beyond + entry.time.map_or(0, |_| TIME_BYTES)
}

/// The topics of `entry` that are text, which leaves out those that earlier gateways added for themselves.
pub fn topics(entry: &Entry) -> Vec<String> {
    let topics = entry.topics().into_iter();
    topics.filter_map(|topic| str::from_utf8(topic).ok()).map(String::from).collect()
}

/// Those of a signed payment. The key of an unsigned one proves nothing, and is not shown.
pub fn payer_and_key(entry: &Entry) -> Option<(String, String)> {
    let Origin::Payer { name, envelope, .. } = &entry.origin else { return None };
    Some((name.to_string(), envelope.key_as_text().into()))
}

/// Each of `entries` with its time in RFC 3339, which is formatted once for all that share it.
pub fn with_times(entries: &[Entry]) -> impl Iterator<Item = (&Entry, Option<String>)> {
    entries.chunk_by(|one, next| one.time == next.time).flat_map(|run| {
        let time = run[0].time.map(|it| it.to_string());
        run.iter().map(move |entry| (entry, time.clone()))
    })
}
