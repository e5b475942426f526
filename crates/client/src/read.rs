//! Reading the log.
//!
//! A reader knows the next slot that it needs, and after any failure asks for exactly that one, of
//! the next validator if it may fail over. So it never skips or repeats anything.
//!
//! A liar could draw a read out with one slot every few seconds. So with failover, validators take turns at a
//! read that names its end, and any other read leaves a validator that is shown to be behind (`lag`).
//!
//! A current read sends a random challenge, and accepts only a barrier that was made from it. That
//! barrier's slot is after all that was saved before, and the read ends there, unless it follows.
//! A liar could also keep a plain read going for as long as the log grows. So one that lasts gets a barrier too.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use tidelog_api::{self as api, ReadRequest, digest, kind, present};
use tidelog_core::{Position, Slot, ValidatorId};
use tokio::time::Instant;
use tonic::Streaming;

use crate::audit::Auditor;
use crate::connection::Arrived;
use crate::error::Lie;
use crate::head::Head;
use crate::lag::TURN;
use crate::page::Match;
use crate::page_timer::{Interruption, PageTimer};
use crate::repeats::Repeats;
use crate::rotation::Rotation;
use crate::validators::{ATTEMPT_TIMEOUT, Validators, answered};
use crate::{Error, Page, SlotContent};

/// How long a reader that follows waits after a failure.
const PAUSE: Duration = Duration::from_millis(200);

/// What to read.
#[derive(Clone, Copy, Debug)]
pub struct Read {
    /// The first position. It need not exist yet.
    pub from: Position,
    /// The most transactions to return.
    pub limit: Option<u64>,
    /// Whether to wait for more at the end, and to outlast failures.
    // Gains each new slot without another request, which was not measured. Off so that a read ends. Turn it
    // on for a reader that stays running. See journal/bug-followers-that-ended.md.
    pub follow: bool,
    /// Whether to cover all that was saved before the read began, or else fail.
    // Gains a read that cannot be stale. Off because it takes about as long as saving, and a slow validator
    // refuses it: 323 of 323 were answered in steady-16, and 7 of 16 in third-slow-16. Its latency was not
    // measured. Turn it on to conclude that something is not in the log. See journal/read-barriers.md.
    pub current: bool,
    /// If false, the read is raw: it shows what the validator serves, true or not.
    pub verify: bool,
    /// Marks each transaction whose bytes are also in this many slots before its own, or earlier
    /// in its own. Those slots are read too, and remembered at 120 bytes a transaction.
    // Gains a view of plain bytes that were saved twice, which was not measured. Off because it reads and
    // remembers the earlier slots too, and misses a replay after them. Turn it on to audit retries; what must
    // count once should be a payment. See journal/exactly-once.md.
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
    /// The read ends before this slot, and not sooner.
    pub until: Option<Slot>,
    /// Whom to ask before home.
    pub first: Option<ValidatorId>,
    /// The read fails once no page has been on its way for this long, whoever is left to ask.
    pub longest_lull: Option<Duration>,
}

/// One request to one validator.
struct Answer {
    pages: Streaming<api::Page>,
    arrived: Arrived,
    challenge: [u8; 32],
    from: Slot,
    began: Instant,
    /// Only the first page may be empty, or a liar could hold the reader with empty ones for ever.
    first: bool,
}

/// A read in progress.
pub struct Reader {
    validators: Validators,
    read: Read,
    scope: Scope,
    auditor: Auditor,
    repeats: Option<Repeats>,
    rotation: Rotation,
    timer: PageTimer,
    answer: Option<Answer>,
    next: Slot,
    remaining: u64,
    /// The verified barrier's slot.
    barrier: Option<Slot>,
    /// When the read began, or last failed to get a head.
    began: Instant,
    /// The head at which a plain read ends at the latest, once that has been asked for, or why none came.
    latest_end: Option<Arc<OnceLock<Result<Slot, Error>>>>,
    /// Failures since the last slot was received.
    interruptions: u32,
    /// Whether home has let an attempt run out with no page, and nobody has given one since.
    was_home_silent: bool,
    ended: bool,
}

impl Reader {
    pub(crate) fn new(validators: Validators, read: Read, scope: Scope) -> Self {
        let mut candidates = validators.candidates();
        let detour = validators.detour.validator();
        candidates.sort_by_key(|it| (Some(*it) != scope.first, Some(*it) != detour));
        Self {
            rotation: Rotation::new(candidates, (!read.follow).then(|| validators.tries())),
            timer: PageTimer::new(validators.options.failover),
            began: Instant::now(),
            latest_end: None,
            auditor: Auditor::new(validators.committee.clone()),
            repeats: read.mark_repeats.map(Repeats::new),
            answer: None,
            next: read.from.slot.minus(read.mark_repeats.unwrap_or(0)),
            remaining: read.limit.unwrap_or(u64::MAX),
            barrier: None,
            interruptions: 0,
            was_home_silent: false,
            ended: false,
            validators,
            read,
            scope,
        }
    }

    /// The next page, or `None` at the end and after an error. Cancelling this loses nothing.
    pub async fn next(&mut self) -> Option<Result<Page, Error>> {
        let mut lull_began = Instant::now();
        while !self.ended {
            let (began, home) = (Instant::now(), self.validators.home());
            let error = match self.receive().await {
                Ok(page) => {
                    if let Some(page) = &page
                        && std::mem::take(&mut self.was_home_silent)
                        && page.validator != home
                    {
                        self.validators.detour.begin(page.validator);
                    }
                    self.ended = page.is_none() || self.remaining == 0;
                    return page.map(Ok);
                }
                Err(Interruption::Failed(error)) => error,
                Err(Interruption::CutOff) => {
                    (self.answer, lull_began) = (None, Instant::now());
                    self.rotation.cut_off(home);
                    continue;
                }
            };
            tracing::debug!(%error, "a read was interrupted");
            let had_begun = self.answer.as_ref().is_some_and(|answer| !answer.first);
            let advanced = self.answer.take().is_some_and(|answer| answer.from < self.next);
            let asked = self.rotation.present();
            self.validators.detour.end(asked);
            self.was_home_silent |=
                asked == home && !had_begun && began.elapsed() >= ATTEMPT_TIMEOUT;
            if !self.rotation.fail(&error, advanced) {
                self.ended = true;
                return Some(Err(error));
            }
            if self.scope.longest_lull.is_some_and(|it| lull_began.elapsed() >= it) {
                self.ended = true;
                let why = format!("slot {} is not proven in time", self.next);
                return Some(Err(Error::unavailable(asked, why)));
            }
            if matches!(error, Error::VoteOnly { .. }) && self.rotation.present() != asked {
                continue;
            }
            self.interruptions = self.interruptions.saturating_add(1);
            if self.read.follow {
                tokio::time::sleep(PAUSE).await;
            }
        }
        None
    }

    /// Closes the stream, and forgets any failure. The next page is asked for anew.
    pub(crate) fn interrupt(&mut self) {
        (self.answer, self.ended) = (None, false);
        self.rotation.forget_failures();
    }

    async fn receive(&mut self) -> Result<Option<Page>, Interruption> {
        if self.end().is_some_and(|end| self.next >= end) {
            return Ok(None);
        }
        self.end_turn();
        let validator = self.rotation.present();
        // An idle log looks the same as a validator that withholds it, so a reader with failover
        // moves on after a timeout. That grows with each failure, since its own link may be what is
        // slow.
        let limit = match (self.validators.options.failover, self.read.follow) {
            (true, _) => ATTEMPT_TIMEOUT * (1 + self.interruptions.min(3)),
            (false, true) => Duration::MAX,
            (false, false) => self.validators.options.timeout,
        };
        let limit = limit.min(self.scope.longest_lull.unwrap_or(limit));
        let answer = match &mut self.answer {
            Some(answer) => answer,
            None => {
                let challenge: [u8; 32] = rand::random();
                let (mut stub, request) =
                    (self.validators.stub(validator), self.request(&challenge));
                let response = answered(validator, limit, stub.read(request)).await?;
                let arrived: Arrived = response.extensions().get().cloned().unwrap_or_default();
                self.answer.insert(Answer {
                    arrived,
                    pages: response.into_inner(),
                    challenge,
                    from: self.next,
                    began: Instant::now(),
                    first: true,
                })
            }
        };
        let page =
            self.timer.wait(validator, limit, &answer.arrived, answer.pages.message()).await?;
        let (challenge, first) = (answer.challenge, std::mem::take(&mut answer.first));
        let from = self.next;
        Ok(match page {
            Some(page) => match self.accept(page, &challenge) {
                Ok(_) if self.next == from && !first => Err(Lie::Gap.by(validator)),
                accepted => accepted.map(Some).map_err(|lie| lie.by(validator)),
            },
            None if self.read.follow || self.scope.until.is_some() => {
                Err(Error::unavailable(validator, "it ended the stream"))
            }
            None if self.must_be_current() && self.barrier.is_none_or(|slot| self.next < slot) => {
                Err(Lie::Stale.by(validator))
            }
            // Or a liar could cut short what an honest validator was serving.
            None if self.rotation.end_stand_in() => return Err(Interruption::CutOff),
            None => Ok(None),
        }?)
    }

    /// The slot before which the read ends, whatever a validator goes on sending, if that is known.
    fn end(&mut self) -> Option<Slot> {
        if self.scope.until.is_some() || self.read.follow {
            return self.scope.until;
        }
        if self.must_be_current() || !self.validators.options.failover {
            return self.barrier;
        }
        if self.latest_end.is_none() && self.answer.is_some() && self.began.elapsed() > TURN {
            let (end, validators) =
                (self.latest_end.insert(Arc::default()).clone(), self.validators.clone());
            tokio::spawn(async move { end.set(Head::default().fresh(&validators).await) });
        }
        let end = self.latest_end.as_ref()?.get()?.as_ref().ok().copied();
        if end.is_none() {
            // The log may have stood still for a while. Without a head, a liar could go on for ever.
            (self.latest_end, self.began) = (None, Instant::now());
        }
        end
    }

    fn end_turn(&mut self) {
        let lead = self.validators.lead(self.rotation.present()).filter(|it| self.next < it.slots);
        let is_over = |answer: &Answer| answer.from < self.next && answer.began.elapsed() > TURN;
        let is_due = self.scope.until.is_some() || lead.is_some();
        let wanted = lead.filter(|_| self.scope.until.is_none()).map(|it| it.validator);
        if is_due && self.answer.as_ref().is_some_and(is_over) && self.rotation.turn_to(wanted) {
            self.answer = None;
        }
    }

    fn advance_to(&mut self, next: Slot) {
        (self.next, self.interruptions) = (next, 0);
        self.timer = PageTimer::new(self.validators.options.failover);
        self.rotation.forget_failures();
    }

    fn must_be_current(&self) -> bool {
        self.read.current && self.read.verify
    }

    fn request(&self, challenge: &[u8]) -> ReadRequest {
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
            current: self.read.current,
            challenge: Bytes::copy_from_slice(challenge),
            topic: self.scope.topic.clone(),
            until: self.scope.until.unwrap_or_default().0,
            ..ReadRequest::default()
        }
    }

    fn accept(&mut self, mut page: api::Page, challenge: &[u8]) -> Result<Page, Lie> {
        if self.must_be_current() {
            self.verify_barrier(&mut page, challenge)?;
        }
        let (slots, (matches, lists_legacy)) = match self.scope.topic.clone() {
            Some(topic) => (Vec::new(), self.accept_topic(&topic, &mut page)?),
            None => (self.accept_slots(&mut page)?, Default::default()),
        };
        // A liar could overstate its prefix, and keep whoever reads up to there waiting for ever.
        let proven = self.barrier.filter(|_| !self.read.follow);
        Ok(Page {
            is_before_cut_over: lists_legacy || slots.iter().any(|it| it.kind.is_legacy()),
            slots,
            matches,
            next: self.next.max(self.read.from.slot),
            retrieved: proven.unwrap_or(Slot(page.retrieved)),
            current: if self.read.verify { self.barrier.is_some() } else { page.current },
            validator: self.rotation.present(),
        })
    }

    /// What the page lists, and whether any of its slots is a legacy one.
    fn accept_topic(
        &mut self,
        topic: &[u8],
        page: &mut api::Page,
    ) -> Result<(Vec<Match>, bool), Lie> {
        let mut matches = Vec::new();
        let (next, has_legacy) = if self.read.verify {
            let Some(proof) = page.topic.take() else { return Ok((matches, false)) };
            let proven = self.auditor.topic(self.next, topic, proof)?;
            for (offset, slot) in (0..).zip(&proven.slots) {
                for (position, bytes) in slot.payments(self.next.plus(offset)) {
                    matches.push(Match { position, transaction: bytes.clone(), kind: slot.kind });
                }
            }
            let has_legacy = proven.slots.iter().any(|it| it.kind.is_legacy());
            (self.next.plus(proven.slots.len() as u64), has_legacy)
        } else {
            for it in page.matches.drain(..) {
                let position = Position { slot: Slot(it.slot), index: it.index };
                matches.push(Match { position, transaction: it.transaction, kind: kind(it.kind)? });
            }
            (Slot(page.next), page.before_cut_over)
        };
        if next > self.next {
            self.advance_to(next);
        }
        Ok((matches, has_legacy))
    }

    fn accept_slots(&mut self, page: &mut api::Page) -> Result<Vec<SlotContent>, Lie> {
        let contents = if self.read.verify {
            self.verify(page)?
        } else {
            page.slots.drain(..).map(unverified).collect::<Result<_, _>>()?
        };
        // Nothing fails from here on, so a page is taken whole or not at all.
        let mut slots = Vec::new();
        for mut content in contents {
            let slot = content.slot;
            if let Some(repeats) = &mut self.repeats {
                repeats.mark(&mut content);
            }
            self.advance_to(slot.next());
            if slot >= self.read.from.slot {
                let from = if slot == self.read.from.slot { self.read.from.index } else { 0 };
                content.trim(from, self.remaining);
                self.remaining -= content.entries().count() as u64;
                slots.push(content);
            }
            if self.remaining == 0 {
                break;
            }
        }
        Ok(slots)
    }

    fn verify_barrier(&mut self, page: &mut api::Page, challenge: &[u8]) -> Result<(), Lie> {
        let barrier = match self.barrier {
            Some(slot) => slot,
            None => self.auditor.barrier(page.barrier.take().ok_or(Lie::Stale)?, challenge)?,
        };
        self.barrier = Some(barrier);
        if page.retrieved < barrier.0 { Err(Lie::Stale) } else { Ok(()) }
    }

    fn verify(&mut self, page: &mut api::Page) -> Result<Vec<SlotContent>, Lie> {
        let verify = |(offset, content): (u64, api::SlotContent)| {
            let slot = self.next.plus(offset);
            if content.slot != slot.0 {
                return Err(Lie::Gap);
            }
            self.auditor.slot(slot, present(content.proof, "proof of a slot")?)
        };
        (0..).zip(page.slots.drain(..)).map(verify).collect()
    }
}

fn unverified(content: api::SlotContent) -> Result<SlotContent, Lie> {
    let (header, kind) = (digest(&content.header)?, kind(content.kind)?);
    Ok(SlotContent::new(Slot(content.slot), header, kind, content.valid, content.transactions))
}
