//! Reading the log.
//!
//! A reader knows the next slot that it needs, and asks each source for exactly that one. Several may be sending
//! at once ([`sources`](crate::sources)), and of each page it takes only what is new. So it never skips or
//! repeats anything.
//!
//! A current read ends at its barrier, unless it follows. A liar could keep a plain read going for as long as the
//! log grows, so one that lasts gets a barrier too.
//!
//! No payer has signed what the slots before the start of signing list, so a read by topic that rests on attestations
//! downloads those whole (rule X15). So it does while too few signers attest ([`fallbacks`](crate::fallbacks)).

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use tidelog_api::ReadRequest;
use tidelog_core::{Meaning, NodeId, Position, Slot, SlotKind, ValidatorId};
use tokio::time::{Instant, timeout};

use crate::fallbacks::Fallbacks;
use crate::page::Match;
use crate::page_stream::{PageStream, Served};
use crate::race::Race;
use crate::recent_head::fresh_head;
use crate::repeats::Repeats;
use crate::sources::Plan;
use crate::unserved::cause;
use crate::validators::Validators;
use crate::vetting::{Unheard, Vetting};
use crate::{Error, Page};

/// A plain read that lasts this long asks for a head to end at.
const LONG_READ: Duration = Duration::from_secs(10);
/// How often a read that waits looks whether its end is known, or its signers are ahead of it.
const END_CHECK: Duration = Duration::from_millis(250);
/// A follower gives a fallback up once no source has served it for this long.
const UNSERVED: Duration = Duration::from_secs(5);
/// Signers are back if they attest this soon. That is sooner than a read falls back again.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// What to read.
#[derive(Clone, Copy, Debug)]
pub struct Read {
    /// The first position. It need not exist yet.
    pub from: Position,
    /// The most transactions to return. Another read can go on from [`Page::next_position`].
    pub limit: Option<u64>,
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
    /// If false, the read is raw: it shows what the validator serves, true or not.
    pub verify: bool,
    /// Marks each transaction whose bytes are also in this many slots before its own, or earlier
    /// in its own. Those slots are read too, and remembered at 120 bytes a transaction.
    // Gains a view of plain bytes that were saved twice, which was not measured. Off because it reads and
    // remembers the earlier slots too, and misses a replay after them. Turn it on to audit retries; what must
    // count once should be a payment. See journal/decisions/gateway/exactly-once.md.
    pub mark_repeats: Option<u64>,
}

impl Default for Read {
    fn default() -> Self {
        Self {
            from: Position::default(),
            limit: None,
            follow: false,
            current: false,
            verify: true,
            mark_repeats: None,
        }
    }
}

/// How the library's own readers narrow a read. They use no limit, and start at the start of a slot.
#[derive(Clone, Default)]
pub(crate) struct Scope {
    /// Only the payments that are listed under this.
    pub topic: Option<Bytes>,
    /// Whether a topic needs checkpoints even if the client has signers.
    pub needs_checkpoints: bool,
    /// Whether the pages of a topic keep their proofs. [`Reader::hear_all`] must then follow each.
    pub keeps_evidence: bool,
    /// Whether it waits or fails while too few signers attest, and downloads no whole batches.
    pub never_falls_back: bool,
    /// The read ends before this slot, and not sooner.
    pub until: Option<Slot>,
    /// The log is proven to have these slots, so no source that lags ends the read sooner.
    pub at_least: Slot,
    /// Whether an application is given its pages, and so must be told if one is refuted.
    pub is_delivered: bool,
    /// Whom to ask first.
    pub first: Option<ValidatorId>,
    /// The read fails once no page has been on its way for this long, whoever is left to ask.
    pub longest_lull: Option<Duration>,
}

/// A read in progress.
pub struct Reader {
    validators: Validators,
    read: Read,
    scope: Scope,
    repeats: Option<Repeats>,
    /// `None` while no request is open.
    race: Option<Race<'static, Served>>,
    /// Likewise, and unless the read rests on attestations.
    vetting: Option<Arc<Vetting>>,
    /// Whether such a read is before the start of signing, or at an offline mirror.
    reads_whole: bool,
    /// While it downloads whole batches for lack of attestations: how long it has waited for the next page.
    fallback: Option<Duration>,
    /// The end of the slots that were proven to exist before the present requests.
    proven: Slot,
    /// The epoch in which those two were started.
    epoch: u64,
    /// How they have failed, until it is known whether a handover was the cause.
    failure: Option<Error>,
    next: Slot,
    remaining: u64,
    /// The earliest slot of a verified barrier.
    barrier: Option<Slot>,
    /// When the read began, or last failed to get a head.
    began: Instant,
    /// The head at which a plain read ends at the latest, once that has been asked for. It is `None` if none came.
    latest_end: Option<Arc<OnceLock<Option<Slot>>>>,
    /// An empty page that says where the log ends, while an older request may still show that it goes on.
    doubted: Option<Page>,
    has_given_page: bool,
    ended: bool,
}

impl Reader {
    pub(crate) fn new(validators: Validators, read: Read, scope: Scope) -> Self {
        Self {
            began: Instant::now(),
            latest_end: None,
            repeats: read.mark_repeats.map(Repeats::new),
            race: None,
            vetting: None,
            reads_whole: validators.options.offline.is_some(),
            fallback: None,
            proven: scope.at_least,
            epoch: validators.epochs.newest(),
            failure: None,
            next: read.from.slot.minus(read.mark_repeats.unwrap_or(0)),
            remaining: read.limit.unwrap_or(u64::MAX),
            barrier: None,
            doubted: None,
            has_given_page: false,
            ended: false,
            validators,
            read,
            scope,
        }
    }

    /// The next page, or `None` at the end and after an error. Cancelling this loses nothing.
    pub async fn next(&mut self) -> Option<Result<Page, Error>> {
        if self.ended {
            return None;
        }
        let page = self.receive_in_any_epoch().await.transpose();
        self.has_given_page = true;
        if !matches!(page, Some(Ok(_))) || self.remaining == 0 {
            (self.race, self.vetting, self.ended) = (None, None, true);
        }
        page.or(self.doubted.take().map(Ok))
    }

    /// Whether every signer that is not proven faulty attests to the last page within `patience`.
    pub(crate) async fn hear_all(&mut self, patience: Duration) -> Result<bool, Error> {
        let Some(vetting) = &self.vetting else { return Ok(false) };
        vetting.hear_all(patience).await
    }

    /// Takes note of the attestations that have come for the pages so far.
    pub(crate) fn review(&self) {
        drop(self.vetting.as_ref().map(|it| it.review()));
    }

    /// It looks in the order in which claims move, so that it misses none.
    pub(crate) fn first_unsettled(&self) -> Option<Slot> {
        let own = self.vetting.as_ref().and_then(|it| it.first_unsettled());
        own.into_iter().chain(self.validators.reviews.first_unsettled()).min()
    }

    /// Closes the streams, and forgets any failure. The next page is asked for anew.
    pub(crate) fn interrupt(&mut self) {
        (self.race, self.vetting, self.failure, self.ended) = (None, None, None, false);
        self.epoch = self.validators.epochs.newest();
    }

    /// Ends this read, and lets its requests go on until one has brought a new slot. The client then
    /// knows who has proven the log to be longer.
    pub(crate) fn finish_in_background(&mut self) {
        let fresh = Self::new(self.validators.clone(), self.read, self.scope.clone());
        let mut rest = std::mem::replace(self, Self { ended: true, ..fresh });
        tokio::spawn(async move {
            let from = rest.next;
            while rest.next().await.is_some_and(|it| it.is_ok_and(|page| page.next <= from)) {}
        });
    }

    async fn receive_in_any_epoch(&mut self) -> Result<Option<Page>, Error> {
        let validators = self.validators.clone();
        loop {
            if let Some(error) = &self.failure {
                if !validators.is_due_to_handover(self.epoch, error).await {
                    return Err(error.clone());
                }
                self.interrupt();
            }
            match validators.within(self.epoch, self.receive_vetted()).await {
                Some(Ok(page)) => return Ok(page),
                Some(Err(error)) => self.failure = Some(error),
                None => self.interrupt(),
            }
        }
    }

    async fn receive_vetted(&mut self) -> Result<Option<Page>, Error> {
        loop {
            let takes_signers = self.scope.topic.is_some()
                && self.read.verify
                && !self.scope.needs_checkpoints
                && self.validators.options.offline.is_none();
            let may_fall_back =
                takes_signers && !self.scope.keeps_evidence && !self.scope.never_falls_back;
            let falls_back = may_fall_back
                && fallbacks(&self.validators, |it| it.covers(self.next)).unwrap_or(false);
            if falls_back != self.fallback.is_some() {
                self.proven = self.proven_end().unwrap_or_default();
                (self.race, self.vetting) = (None, None);
                self.fallback = falls_back.then_some(Duration::ZERO);
            }
            if falls_back {
                match self.receive_whole().await {
                    Some(page) => return Ok(page),
                    None => continue,
                }
            }
            if takes_signers && self.vetting.is_none() {
                let unheard = match self.scope {
                    Scope { keeps_evidence: true, .. } => Unheard::Awaited,
                    Scope { is_delivered: true, .. } => Unheard::Reviewed,
                    _ => Unheard::Dropped,
                };
                self.vetting = Vetting::start(&self.validators, self.next, unheard)?;
            }
            let Some(vetting) = self.vetting.clone() else { return self.receive().await };
            let follows = self.read.follow;
            let page = tokio::select! {
                biased;
                page = self.receive() => page.map_err(|error| vetting.blame(error)),
                failure = vetting.failure(follows, may_fall_back) => {
                    let shortage = failure?;
                    fallbacks(&self.validators, |it| it.begin(self.next, shortage));
                    // An epoch without signers may have begun, which only the caller notices.
                    tokio::task::yield_now().await;
                    continue;
                }
            };
            vetting.advance_to(self.next);
            if matches!(page, Ok(None)) {
                // A dissent that has come since the last page must be judged before the read succeeds.
                vetting.hear_all(Duration::ZERO).await?;
            }
            return page;
        }
    }

    /// The next page of a fallback, or the read's end. `None` if it is time to look whether the fallback goes on.
    async fn receive_whole(&mut self) -> Option<Option<Page>> {
        let (from, began) = (self.next, Instant::now());
        if let Some(slot) = fallbacks(&self.validators, |it| it.take_probe(from)).flatten() {
            self.probe_signers(slot);
        }
        // This comes before the wait, which a caller with a short timeout always cancels.
        let race = self.race.as_ref().filter(|_| self.read.follow);
        let outcome = match race.and_then(|it| it.unserved_for(UNSERVED)) {
            Some(error) => Ok(Err(error)),
            None => timeout(END_CHECK, self.receive()).await,
        };
        let waited = self.fallback.replace(Duration::ZERO).unwrap_or_default() + began.elapsed();
        match outcome {
            Ok(Ok(Some(page))) => {
                let note =
                    |it: &mut Fallbacks| it.handle_page(from..self.next, page.retrieved, waited);
                if fallbacks(&self.validators, note) == Some(false) {
                    // The source may be what is slow, or may overstate the log's length.
                    self.validators.ranking.on_setback(NodeId(page.validator.0));
                    self.scope.first = None;
                }
                return Some(Some(page));
            }
            Ok(Ok(None)) => return Some(None),
            Ok(Err(error)) => {
                fallbacks(&self.validators, |it| it.handle_unserved(&cause(&error)));
                self.scope.never_falls_back = !self.read.follow;
            }
            Err(_) => self.fallback = Some(waited),
        }
        None
    }

    /// Ends the fallback if `slot` can soon be read with attestations, and else renews its reason.
    /// That goes on though this read ends.
    fn probe_signers(&self, slot: Slot) {
        let (topic, first) = (self.scope.topic.clone(), self.scope.first);
        let scope = Scope {
            topic,
            first,
            until: Some(slot.next()),
            never_falls_back: true,
            ..Scope::default()
        };
        let read = Read { from: Position { slot, index: 0 }, follow: true, ..Read::default() };
        let mut probe = Self::new(self.validators.beside_pages(), read, scope);
        tokio::spawn(async move {
            let read = async {
                while let Some(Ok(page)) = probe.next().await {
                    if page.next > slot {
                        fallbacks(&probe.validators, |it| it.handle_attested(slot));
                    }
                }
            };
            if timeout(PROBE_TIMEOUT, read).await.is_err()
                && let Some(shortage) = probe.vetting.as_ref().and_then(|it| it.shortage_of_page())
            {
                fallbacks(&probe.validators, |it| it.handle_unattested(slot, shortage));
            }
        });
    }

    async fn receive(&mut self) -> Result<Option<Page>, Error> {
        while self.end().is_none_or(|end| self.next < end) {
            let (request, validators) = (self.request(), &self.validators);
            let race = match &mut self.race {
                Some(race) => race,
                None => self.race.insert(Race::new(validators, &self.plan())),
            };
            let ask = |source, stub| {
                let vetting = self.vetting.clone().filter(|_| !self.reads_whole);
                let keeps_evidence = self.scope.keeps_evidence;
                PageStream::open(validators, source, stub, request.clone(), vetting, keeps_evidence)
            };
            // The end may become known while a liar holds the read.
            let Ok(answer) = timeout(END_CHECK, race.next(ask)).await else {
                if self.read.follow
                    && self.vetting.as_ref().is_some_and(|it| it.has_word_of(self.next))
                {
                    race.note_overdue();
                }
                continue;
            };
            let Some((source, Served { mut page, from, barrier })) = answer? else {
                // A source that lags does not end a read for which another has proven more.
                let Some(end) = self.proven_end() else { return Ok(None) };
                (self.scope.until, self.race, self.doubted) = (Some(end), None, None);
                continue;
            };
            // A statement covers only slots with a time, and none before the start of signing has one.
            let is_hearsay = self.vetting.is_some() && !self.reads_whole && page.is_before_cut_over;
            if is_hearsay && !self.scope.keeps_evidence {
                (self.reads_whole, self.race, self.scope.first) =
                    (true, None, Some(page.validator));
                continue;
            }
            if page.next > from {
                race.advance(source, page.next, page.retrieved);
                if let Some(quicker) = self.vetting.as_ref().and_then(|it| it.quicker_than(source))
                {
                    race.note_quicker(quicker);
                }
                if self.read.verify {
                    validators.ranking.on_proven(source, page.next);
                }
            }
            let is_doubted = !race.is_oldest(source) && !self.read.follow && barrier.is_none();
            if let Some(topic) = self.scope.topic.as_ref().filter(|_| self.reads_whole) {
                if validators.options.offline.is_none()
                    && page
                        .slots
                        .iter()
                        .any(|it| matches!(it.kind, SlotKind::Plain | SlotKind::Counted(_)))
                {
                    (self.reads_whole, self.race) = (false, None);
                }
                narrow(&mut page, topic);
            } else if let Some(topic) =
                self.scope.topic.as_ref().filter(|_| self.fallback.is_some())
            {
                narrow(&mut page, topic);
            }
            let earliest = self.barrier.into_iter().chain(barrier).min();
            let has_new_barrier = std::mem::replace(&mut self.barrier, earliest) != earliest;
            if page.next > self.next || has_new_barrier || !(self.has_given_page || is_doubted) {
                self.scope.first = Some(page.validator);
                return Ok(Some(self.take_new(page)));
            }
            if !self.has_given_page {
                self.doubted = Some(self.take_new(page));
            }
        }
        Ok(None)
    }

    fn plan(&self) -> Plan {
        let plan =
            self.validators.plan_of_read(self.scope.first.map(NodeId::founder), self.read.follow);
        Plan { patience: self.scope.longest_lull.or(plan.patience), ..plan }
    }

    /// The end of the slots that a page has proven to exist, if the read still waits for their attestations.
    fn proven_end(&self) -> Option<Slot> {
        let end = self.vetting.as_ref().map(|it| it.proven_end()).unwrap_or_default();
        Some(end.max(self.proven)).filter(|end| self.next < *end)
    }

    /// The slot before which the read ends, whatever a source goes on sending, if that is known.
    fn end(&mut self) -> Option<Slot> {
        if self.scope.until.is_some() || self.read.follow {
            return self.scope.until;
        }
        if (self.read.current && self.read.verify) || !self.validators.fails_over() {
            return self.barrier;
        }
        if self.latest_end.is_none() && self.race.is_some() && self.began.elapsed() > LONG_READ {
            let (end, validators) =
                (self.latest_end.insert(Arc::default()).clone(), self.validators.clone());
            tokio::spawn(async move { end.set(fresh_head(&validators).await.ok().map(|it| it.1)) });
        }
        let end = *self.latest_end.as_ref()?.get()?;
        if end.is_none() {
            // The log may have stood still for a while. Without a head, a liar could go on for ever.
            (self.latest_end, self.began) = (None, Instant::now());
        }
        end
    }

    fn request(&self) -> ReadRequest {
        // How much comes before `from` is unknown while slots are read only to find repeats.
        let limited = self.read.limit.is_some() && self.next >= self.read.from.slot;
        ReadRequest {
            from: self.next.0,
            limit: if limited {
                self.remaining.saturating_add(self.read.from.index.into())
            } else {
                0
            },
            follow: self.read.follow,
            proofs: self.read.verify,
            // One barrier is enough, however many sources it asks later. Another would need a quorum again.
            current: self.read.current && self.barrier.is_none(),
            topic: self
                .scope
                .topic
                .clone()
                .filter(|_| !self.reads_whole && self.fallback.is_none()),
            until: self
                .scope
                .until
                .or(self.barrier.filter(|_| !self.read.follow))
                .unwrap_or_default()
                .0,
            ..ReadRequest::default()
        }
    }

    /// What the read wants of `page`, and does not have yet.
    fn take_new(&mut self, mut page: Page) -> Page {
        let (had, start, mut cut_at) = (self.next, self.read.from, None);
        page.matches.retain(|it| it.position.slot >= had);
        self.next = had.max(page.next);
        for mut content in std::mem::take(&mut page.slots).into_iter().filter(|it| it.slot >= had) {
            let slot = content.slot;
            if let Some(repeats) = &mut self.repeats {
                repeats.mark(&mut content);
            }
            if slot >= start.slot {
                let first_index = if slot == start.slot { start.index } else { 0 };
                cut_at = content.trim(first_index, self.remaining);
                self.remaining -= content.entries().count() as u64;
                page.slots.push(content);
            }
            if self.remaining == 0 {
                self.next = slot.next();
                break;
            }
        }
        let retrieved = match self.barrier {
            // A liar could overstate its prefix, and keep whoever reads up to there waiting for ever.
            Some(barrier) if !self.read.follow => barrier,
            barrier => page.retrieved.max(barrier.max(self.proven_end()).unwrap_or_default()),
        };
        let current = page.current || self.barrier.is_some();
        let next = cut_at.unwrap_or(Position { slot: self.next, index: 0 }).max(start);
        Page { next: next.slot, next_index: next.index, retrieved, current, ..page }
    }
}

/// `None` for a client that has no signers.
fn fallbacks<T>(validators: &Validators, change: impl FnOnce(&mut Fallbacks) -> T) -> Option<T> {
    let findings = validators.epochs.members().findings.clone().ok()??;
    Some(findings.update(|it| change(&mut it.fallbacks)))
}

/// Turns a page of whole slots into one with what they list under `topic` (rule E5).
pub(crate) fn narrow(page: &mut Page, topic: &[u8]) {
    for content in std::mem::take(&mut page.slots) {
        for (position, bytes) in content.entries() {
            let is_listed = match Meaning::of(content.kind, content.time, bytes) {
                Some(Meaning::Unsigned(payment)) => payment.listed_under().any(|it| it == topic),
                Some(Meaning::Payment(_, payment) | Meaning::Expired(_, payment)) => {
                    payment.listed_under().any(|it| it == topic)
                }
                Some(Meaning::Sealed(_, sealed, _)) => sealed.listed_under().any(|it| it == topic),
                _ => false,
            };
            if is_listed {
                // A slice would keep the whole batch in memory.
                let transaction = Bytes::copy_from_slice(bytes);
                page.matches.push(Match { position, transaction, kind: content.kind });
            }
        }
    }
}
