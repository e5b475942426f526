//! Reading the log.
//!
//! A reader knows the next slot that it needs, and after any failure asks for exactly that one, of
//! the next validator if it may fail over. So it never skips or repeats anything.
//!
//! Somebody waits for a read that names its end, and a liar could draw it out with one slot every few seconds.
//! So with failover, validators take turns at such a read.
//!
//! A current read sends a random challenge, and accepts only a barrier that was made from it. That
//! barrier's slot is after all that was saved before, and the read does not end short of it.

use std::time::Duration;

use bytes::Bytes;
use tidelog_api::{self as api, ReadRequest, SIGNERS_ADVICE, digest, present};
use tidelog_core::{Position, Slot, TopicSlot, ValidatorId};
use tokio::time::Instant;
use tonic::Streaming;

use crate::audit::Auditor;
use crate::error::Lie;
use crate::repeats::Repeats;
use crate::signers::Heard;
use crate::validators::{ATTEMPT_TIMEOUT, Validators, answered};
use crate::{Error, Page, Signers, SlotContent};

/// How long a reader that follows waits after a failure.
const PAUSE: Duration = Duration::from_millis(200);
/// How long one validator serves a read that names its end.
const TURN: Duration = Duration::from_secs(10);
/// How long a validator serves a reader that has mirrors.
const AWAY_FROM_MIRRORS: Duration = Duration::from_secs(60);

/// What to read.
#[derive(Clone, Copy, Debug)]
pub struct Read {
    /// The first position. It need not exist yet.
    pub from: Position,
    /// The most transactions to return.
    pub limit: Option<u64>,
    /// Whether to wait for more at the end, and to outlast failures.
    pub follow: bool,
    /// Whether to cover all that was saved before the read began, or else fail.
    pub current: bool,
    /// If false, the read is raw: it shows what the validator serves, true or not.
    pub verify: bool,
    /// Marks each transaction whose bytes are also in this many slots before its own, or earlier
    /// in its own. Those slots are read too, and remembered at 120 bytes a transaction.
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
}

/// One request to one validator.
struct Answer {
    pages: Streaming<api::Page>,
    challenge: [u8; 32],
    from: Slot,
    began: Instant,
    /// Only the first page may be empty, or a liar could hold the reader with empty ones for ever.
    first: bool,
    /// Whether the validator has said that the next page waits for a checkpoint. It may say so once.
    awaits_checkpoint: bool,
    /// A page that waits for the signers. It is kept here, since that wait can be cancelled.
    unconfirmed: Option<api::Page>,
}

/// A read in progress.
pub struct Reader {
    validators: Validators,
    read: Read,
    scope: Scope,
    auditor: Auditor,
    heard: Vec<Heard>,
    /// Since when the next slot has waited for signers.
    unsigned_since: Option<Instant>,
    repeats: Option<Repeats>,
    /// Whom to ask, starting with the present one.
    candidates: Vec<ValidatorId>,
    answer: Option<Answer>,
    next: Slot,
    remaining: u64,
    /// The verified barrier's slot.
    barrier: Option<Slot>,
    /// Failures since the last slot was received: all, and those that count towards giving up.
    interruptions: u32,
    failures: usize,
    ended: bool,
}

impl Reader {
    pub(crate) fn new(validators: Validators, read: Read, scope: Scope) -> Self {
        let mut candidates = validators.sources();
        // Mirrors and signers have the log, while most others may only vote.
        let signers = || validators.options.signers.iter().flat_map(Signers::members);
        let is_likely =
            |id: &ValidatorId| validators.is_mirror(*id) || signers().any(|it| it.id == *id);
        candidates[1..].sort_by_key(|validator| !is_likely(validator));
        candidates.sort_by_key(|validator| Some(*validator) != scope.first);
        Self {
            auditor: Auditor::new(validators.committee.clone()),
            heard: Vec::new(),
            unsigned_since: None,
            repeats: read.mark_repeats.map(Repeats::new),
            candidates,
            answer: None,
            next: read.from.slot.minus(read.mark_repeats.unwrap_or(0)),
            remaining: read.limit.unwrap_or(u64::MAX),
            barrier: None,
            interruptions: 0,
            failures: 0,
            ended: false,
            validators,
            read,
            scope,
        }
    }

    /// The next page, or `None` at the end and after an error. Cancelling this loses nothing.
    pub async fn next(&mut self) -> Option<Result<Page, Error>> {
        while !self.ended {
            let error = match self.receive().await {
                Ok(page) => {
                    self.ended = page.is_none() || self.remaining == 0;
                    return page.map(Ok);
                }
                Err(error) => error,
            };
            tracing::debug!(%error, "a read was interrupted");
            // Any number of validators may only vote, so they do not count among the failures.
            if matches!(error, Error::VoteOnly { .. }) {
                self.answer = None;
                self.candidates.remove(0);
                if self.candidates.is_empty() {
                    self.ended = true;
                    return Some(Err(error));
                }
                continue;
            }
            // A validator closes the connection of a reader that has paused for long.
            let advanced = self.answer.take().is_some_and(|answer| answer.from < self.next);
            self.interruptions = self.interruptions.saturating_add(1);
            self.candidates.rotate_left(1);
            let hopeless = matches!(error, Error::Denied { .. } | Error::FalseAnswer { .. });
            match (hopeless, self.read.follow) {
                // A follower gives up only when all in turn lie or deny it, and not for one that does so again and again.
                (false, true) => self.failures = 0,
                _ => self.failures += usize::from(hopeless || !advanced),
            }
            let tries = if self.read.follow {
                self.candidates.len()
            } else {
                self.validators.source_tries()
            };
            // Asking others is of no use if it is the signers that are missing.
            let timeout = self.validators.options.timeout;
            let is_in_vain = self.unsigned_since.is_some_and(|since| since.elapsed() >= timeout)
                && matches!(error, Error::Unsigned(_));
            if self.failures >= tries || (is_in_vain && !self.read.follow) {
                self.ended = true;
                return Some(Err(error));
            }
            if self.read.follow {
                tokio::time::sleep(PAUSE).await;
            }
        }
        None
    }

    /// Closes the stream, and forgets any failure. The next page is asked for anew.
    pub(crate) fn interrupt(&mut self) {
        (self.answer, self.failures, self.ended) = (None, 0, false);
        self.unsigned_since = None;
        if self.candidates.is_empty() {
            self.candidates = self.validators.sources();
        }
    }

    async fn receive(&mut self) -> Result<Option<Page>, Error> {
        if self.scope.until.is_some_and(|until| self.next >= until) {
            return Ok(None);
        }
        self.end_turn();
        let validator = self.candidates[0];
        // An idle log looks the same as a validator that withholds it, so a reader with failover
        // moves on after a timeout. That grows with each failure, since its own link may be what is
        // slow.
        let limit = match (self.validators.options.failover, self.read.follow) {
            (true, _) => ATTEMPT_TIMEOUT * (1 + self.interruptions.min(3)),
            (false, true) => Duration::MAX,
            (false, false) => self.validators.options.timeout,
        };
        let answer = match &mut self.answer {
            Some(answer) => answer,
            None => {
                let challenge: [u8; 32] = rand::random();
                let (mut stub, request) =
                    (self.validators.stub(validator), self.request(&challenge));
                let pages =
                    self.validators.ask(validator, limit, stub.read(request)).await?.into_inner();
                self.answer.insert(Answer {
                    pages,
                    challenge,
                    from: self.next,
                    began: Instant::now(),
                    first: true,
                    awaits_checkpoint: false,
                    unconfirmed: None,
                })
            }
        };
        if answer.unconfirmed.is_none() {
            answer.unconfirmed = match answered(validator, limit, answer.pages.message()).await {
                Err(Error::Unavailable { .. }) if answer.awaits_checkpoint => {
                    return Err(no_checkpoint(self.next));
                }
                page => page?,
            };
        }
        let attested = answer.unconfirmed.as_ref().and_then(|page| page.attested.clone());
        let confirmed = self.confirm(validator, attested, limit).await?;
        let answer = self.answer.as_mut().expect("only an error drops it");
        let page = answer.unconfirmed.take();
        let awaits = page.as_ref().is_some_and(|it| it.awaits_checkpoint);
        let is_news = !std::mem::replace(&mut answer.awaits_checkpoint, awaits) && awaits;
        let (challenge, first) = (answer.challenge, std::mem::take(&mut answer.first));
        if awaits && !self.needs_checkpoints() {
            return Err(Lie::Gap.by(validator));
        } else if is_news {
            self.unsigned_since.get_or_insert_with(Instant::now);
            self.validators.warn(&no_checkpoint(self.next));
        }
        let from = self.next;
        match page {
            Some(page) => match self.accept(page, confirmed, &challenge) {
                Ok(_) if self.next == from && !first && !is_news => Err(Lie::Gap.by(validator)),
                accepted => accepted.map(Some).map_err(|lie| lie.by(validator)),
            },
            None if self.read.follow || self.scope.until.is_some() => {
                Err(Error::unavailable(validator, "it ended the stream"))
            }
            None if self.must_be_current() && self.barrier.is_none_or(|slot| self.next < slot) => {
                Err(Lie::Stale.by(validator))
            }
            None => Ok(None),
        }
    }

    /// The slots of a page, once the signers have attested to them. Only a read with signers has any.
    async fn confirm(
        &mut self,
        validator: ValidatorId,
        page: Option<api::AttestedPage>,
        limit: Duration,
    ) -> Result<Vec<TopicSlot>, Error> {
        let Validators { committee, options, to_signers, .. } = &self.validators;
        let (Some(signers), Some(topic), Some(page)) = (&options.signers, &self.scope.topic, page)
        else {
            return Ok(Vec::new());
        };
        let (slots, blocks) =
            self.auditor.attested(self.next, topic, page).map_err(|lie| lie.by(validator))?;
        self.unsigned_since.get_or_insert_with(Instant::now);
        let limit = if self.read.follow { limit.min(ATTEMPT_TIMEOUT) } else { limit };
        let asked = (&**committee, &to_signers[..]);
        let confirmed = signers.confirm(asked, &mut self.heard, (validator, &blocks), limit).await;
        if let Err(error @ Error::Unsigned(_)) = &confirmed {
            self.validators.warn(error);
        }
        confirmed.map(|()| slots)
    }

    fn needs_checkpoints(&self) -> bool {
        self.read.verify && self.scope.topic.is_some() && self.validators.options.signers.is_none()
    }

    /// The validator whose turn is over comes second, so that the read goes back to it if the next one fails.
    fn end_turn(&mut self) {
        // A reader that has left its mirrors goes back now and then, since a validator may lag for good.
        let is_long = |answer: &mut Answer| answer.began.elapsed() > AWAY_FROM_MIRRORS;
        if !self.validators.options.mirrors.is_empty()
            && !self.validators.is_mirror(self.candidates[0])
            && self.answer.take_if(is_long).is_some()
        {
            self.candidates = self.validators.sources();
        }
        let has_others = self.candidates.len().min(self.validators.tries()) > 1;
        let is_over =
            |answer: &mut Answer| answer.from < self.next && answer.began.elapsed() > TURN;
        if has_others && self.scope.until.is_some() && self.answer.take_if(is_over).is_some() {
            let next = rand::random_range(1..self.candidates.len());
            self.candidates[..=next].rotate_right(1);
        }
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
            attested: self.validators.options.signers.is_some(),
        }
    }

    fn accept(
        &mut self,
        mut page: api::Page,
        confirmed: Vec<TopicSlot>,
        challenge: &[u8],
    ) -> Result<Page, Lie> {
        if self.must_be_current() {
            self.verify_barrier(&mut page, challenge)?;
        }
        let (slots, matches) = match self.scope.topic.clone() {
            Some(topic) => (Vec::new(), self.accept_topic(&topic, &mut page, confirmed)?),
            None => (self.accept_slots(&mut page)?, Vec::new()),
        };
        Ok(Page {
            slots,
            matches,
            next: self.next.max(self.read.from.slot),
            retrieved: Slot(page.retrieved),
            current: if self.read.verify { self.barrier.is_some() } else { page.current },
            validator: self.candidates[0],
        })
    }

    fn accept_topic(
        &mut self,
        topic: &[u8],
        page: &mut api::Page,
        confirmed: Vec<TopicSlot>,
    ) -> Result<Vec<(Position, Bytes)>, Lie> {
        let (matches, next) = if self.read.verify {
            let slots = match page.topic.take().filter(|_| self.needs_checkpoints()) {
                Some(proof) => self.auditor.topic(self.next, topic, proof)?.slots,
                None => confirmed,
            };
            let payments = (0..).zip(&slots).flat_map(|(at, it)| it.payments(self.next.plus(at)));
            let matches = payments.map(|(at, bytes)| (at, bytes.clone()));
            (matches.collect(), self.next.plus(slots.len() as u64))
        } else {
            let read = |api::Match { slot, index, transaction }| {
                (Position { slot: Slot(slot), index }, transaction)
            };
            (page.matches.drain(..).map(read).collect(), Slot(page.next))
        };
        if next > self.next {
            (self.next, self.interruptions, self.failures) = (next, 0, 0);
            self.unsigned_since = None;
        }
        Ok(matches)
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
            (self.next, self.interruptions, self.failures) = (slot.next(), 0, 0);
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

fn no_checkpoint(slot: Slot) -> Error {
    Error::Unsigned(format!("slot {slot} has no checkpoint yet, since {SIGNERS_ADVICE}"))
}

fn unverified(content: api::SlotContent) -> Result<SlotContent, Lie> {
    let api::SlotContent { slot, header, valid, transactions, .. } = content;
    Ok(SlotContent::new(Slot(slot), digest(&header)?, valid, transactions))
}
