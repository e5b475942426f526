//! Reading all that some slots list under a topic, as the import of an old outbox must (rules E4 and X17).
//!
//! A read by topic downloads least, but its proof waits until f + 1 validators have downloaded the slots (E7).
//! So while that is late, a scan reads the same slots whole. That needs only one validator that has
//! them (O7), and finds the same copies. It never takes mirrors' word, on which a key could be paid twice.

use std::future::ready;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use tidelog_api::{MAX_SMALL_RESPONSE_BYTES, StatusRequest};
use tidelog_core::{Position, Slot, ValidatorId};
use tokio::time::Instant;

use crate::connection::answered;
use crate::read::Scope;
use crate::validators::{ATTEMPT_TIMEOUT, Validators};
use crate::{Error, Page, Read, Reader};

/// For how long whole slots are read, before the topic is tried again for the sake of a thin link.
const WHOLE_FOR: Duration = Duration::from_secs(10);
/// The most by which the wait for a page to begin is multiplied.
const MOST_PATIENCE: u32 = 8;
/// How many validators are asked at once how much of the log they have, and how long each may take.
const ASKED_AT_ONCE: usize = 16;
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// A read of some slots, whose pages have at least every copy that is listed under a topic.
pub struct Scan {
    validators: Validators,
    topic: Bytes,
    /// The slots that are left.
    next: Slot,
    until: Slot,
    /// Who is thought to have them. It is asked first, since home may be cut off and wait for them in vain.
    witness: ValidatorId,
    reader: Option<Reader>,
    /// Since when whole slots are read, because the topic was late.
    whole_since: Option<Instant>,
    /// Multiplies the wait for a page to begin. It grows when neither kind comes, since the own link may be what is slow.
    patience: u32,
}

impl Scan {
    pub(crate) fn new(
        validators: Validators,
        topic: &[u8],
        Range { start: next, end: until }: Range<Slot>,
    ) -> Self {
        let (topic, witness) = (Bytes::copy_from_slice(topic), validators.home());
        Self {
            validators,
            topic,
            next,
            until,
            witness,
            reader: None,
            whole_since: None,
            patience: 1,
        }
    }

    /// The next page, or `None` at the end. After an error it can go on where it was.
    pub async fn next(&mut self) -> Result<Option<Page>, Error> {
        if self.next >= self.until {
            return Ok(None);
        }
        let page = self.next_page().await?;
        (self.next, self.witness) = (page.next, page.validator);
        Ok(Some(page))
    }

    async fn next_page(&mut self) -> Result<Page, Error> {
        if self.whole_since.take_if(|since| since.elapsed() > WHOLE_FOR).is_some() {
            self.reader = None;
        }
        let began = Instant::now();
        if self.whole_since.is_none() {
            match self.read(Some(self.topic.clone()), ATTEMPT_TIMEOUT).await {
                Ok(page) => return Ok(page),
                // The error is only the last validator's. One before it may have waited for the proof.
                Err(_) => self.whole_since = Some(Instant::now()),
            }
        }
        let page = self.read(None, self.validators.options.timeout).await;
        if page.is_err() && began.elapsed() >= ATTEMPT_TIMEOUT {
            self.patience = (2 * self.patience).min(MOST_PATIENCE);
        }
        page
    }

    /// A page with at least one slot. `limit` is for the wait, and not for a page that is arriving, which can
    /// take minutes on a thin link. After a failure the next read begins anew, where it is likelier to work.
    async fn read(&mut self, topic: Option<Bytes>, limit: Duration) -> Result<Page, Error> {
        let (from, witness) = (self.next, self.witness);
        let mut reader = self.reader.take().unwrap_or_else(|| {
            let read = Read { from: Position { slot: from, index: 0 }, ..Read::default() };
            let longest_lull = Some(limit.saturating_mul(self.patience));
            let scope = Scope {
                topic,
                needs_checkpoints: true,
                until: Some(self.until),
                first: Some(witness),
                longest_lull,
                ..Scope::default()
            };
            Reader::new(self.validators.clone(), read, scope)
        });
        let page = loop {
            match reader.next().await.unwrap_or(Err(Error::Stopped)) {
                Ok(page) if page.next <= from => {}
                page_or_error => break page_or_error,
            }
        };
        self.reader = page.is_ok().then_some(reader);
        if page.is_err() {
            self.witness = far_enough(&self.validators, self.until).await.unwrap_or(witness);
        }
        page
    }
}

/// A validator that says it has all slots before `until`. Liars can say so too, so it is a random one.
async fn far_enough(validators: &Validators, until: Slot) -> Option<ValidatorId> {
    let mut candidates = validators.candidates();
    candidates.shuffle(&mut rand::rng());
    let ask = |validator| {
        let mut stub =
            validators.stub(validator).max_decoding_message_size(MAX_SMALL_RESPONSE_BYTES);
        async move {
            let status = answered(validator, STATUS_TIMEOUT, stub.get_status(StatusRequest {}));
            let status = status.await.ok()?.into_inner();
            (!status.vote_only && status.retrieved >= until.0).then_some(validator)
        }
    };
    stream::iter(candidates).map(ask).buffered(ASKED_AT_ONCE).filter_map(ready).next().await
}
