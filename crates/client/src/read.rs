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
use tidelog_api::{self as api, ReadRequest, digest, present};
use tidelog_core::{Position, Slot, ValidatorId};
use tokio::time::Instant;
use tonic::Streaming;

use crate::audit::Auditor;
use crate::error::Lie;
use crate::repeats::Repeats;
use crate::validators::{ATTEMPT_TIMEOUT, Validators, answered};
use crate::{Error, Page, SlotContent};

/// How long a reader that follows waits after a failure.
const PAUSE: Duration = Duration::from_millis(200);
/// How long one validator serves a read that names its end.
const TURN: Duration = Duration::from_secs(10);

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
}

/// A read in progress.
pub struct Reader {
    validators: Validators,
    read: Read,
    scope: Scope,
    auditor: Auditor,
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
        let mut candidates = validators.candidates();
        candidates.sort_by_key(|validator| Some(*validator) != scope.first);
        Self {
            auditor: Auditor::new(validators.committee.clone()),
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
            self.failures += usize::from(hopeless || !(self.read.follow || advanced));
            let tries =
                if self.read.follow { self.candidates.len() } else { self.validators.tries() };
            if self.failures >= tries {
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
        if self.candidates.is_empty() {
            self.candidates = self.validators.candidates();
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
                let pages = answered(validator, limit, stub.read(request)).await?.into_inner();
                self.answer.insert(Answer {
                    pages,
                    challenge,
                    from: self.next,
                    began: Instant::now(),
                    first: true,
                })
            }
        };
        let page = answered(validator, limit, answer.pages.message()).await?;
        let (challenge, first) = (answer.challenge, std::mem::take(&mut answer.first));
        let from = self.next;
        match page {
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
            None => Ok(None),
        }
    }

    /// The validator whose turn is over comes second, so that the read goes back to it if the next one fails.
    fn end_turn(&mut self) {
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
        }
    }

    fn accept(&mut self, mut page: api::Page, challenge: &[u8]) -> Result<Page, Lie> {
        if self.must_be_current() {
            self.verify_barrier(&mut page, challenge)?;
        }
        let (slots, matches) = match self.scope.topic.clone() {
            Some(topic) => (Vec::new(), self.accept_topic(&topic, &mut page)?),
            None => (self.accept_slots(&mut page)?, Vec::new()),
        };
        // A liar could overstate its prefix, and keep whoever reads up to there waiting for ever.
        let proven = self.barrier.filter(|_| !self.read.follow);
        Ok(Page {
            slots,
            matches,
            next: self.next.max(self.read.from.slot),
            retrieved: proven.unwrap_or(Slot(page.retrieved)),
            current: if self.read.verify { self.barrier.is_some() } else { page.current },
            validator: self.candidates[0],
        })
    }

    fn accept_topic(
        &mut self,
        topic: &[u8],
        page: &mut api::Page,
    ) -> Result<Vec<(Position, Bytes)>, Lie> {
        let (matches, next) = if self.read.verify {
            let Some(proof) = page.topic.take() else { return Ok(Vec::new()) };
            let proven = self.auditor.topic(self.next, topic, proof)?;
            let matches = proven.payments(self.next).map(|(at, bytes)| (at, bytes.clone()));
            (matches.collect(), self.next.plus(proven.slots.len() as u64))
        } else {
            let read = |api::Match { slot, index, transaction }| {
                (Position { slot: Slot(slot), index }, transaction)
            };
            (page.matches.drain(..).map(read).collect(), Slot(page.next))
        };
        if next > self.next {
            (self.next, self.interruptions, self.failures) = (next, 0, 0);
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

fn unverified(content: api::SlotContent) -> Result<SlotContent, Lie> {
    let api::SlotContent { slot, header, valid, transactions, .. } = content;
    Ok(SlotContent::new(Slot(slot), digest(&header)?, valid, transactions))
}
