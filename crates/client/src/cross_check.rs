//! What a statement does where a signer has not been heard (rule X20).
//!
//! That signer may be the only honest one, and would then contradict the others. So a statement
//! waits for it, or else downloads those slots whole and compares their payments with the page's.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tidelog_core::{Effect, Meaning, Position, Slot};
use tokio::time::Instant;

use crate::read::{Scope, narrow};
use crate::validators::Validators;
use crate::{Error, Page, Read, Reader};

/// How long a statement waits for late signers, beside half of all its time. So one that attests
/// as slowly as it can at most doubles that time.
const PATIENCE: Duration = Duration::from_secs(3);

pub(crate) struct CrossCheck {
    /// With connections of their own, since the whole slots are not taken all the time.
    validators: Validators,
    topic: Bytes,
    /// The slot after the statement's last.
    end: Slot,
    /// It moves on by each pause, which earns no patience.
    began: Instant,
    paused_at: Option<Instant>,
    waited: Duration,
    /// The read that has served the last page, if that one needed it.
    whole: Option<WholeRead>,
    has_warned: bool,
}

struct WholeRead {
    reader: Reader,
    next: Slot,
    /// The topic's payments before `next` that no page was compared with yet.
    payments: VecDeque<(Position, Bytes)>,
}

impl CrossCheck {
    pub fn new(validators: &Validators, topic: Bytes, end: Slot) -> Self {
        let (validators, began) = (validators.separate(), Instant::now());
        let (paused_at, waited, whole, has_warned) = Default::default();
        Self { validators, topic, end, began, paused_at, waited, whole, has_warned }
    }

    /// Closes its request and its connections.
    pub fn pause(&mut self) {
        (self.whole, self.validators) = (None, self.validators.separate());
        self.paused_at.get_or_insert_with(Instant::now);
    }

    /// Succeeds once `page` needs no trust in the signers, or all of them attest to it. It is the
    /// last of `reader`, and has the `slots` that no earlier page had.
    pub async fn confirm(
        &mut self,
        reader: &mut Reader,
        slots: Range<Slot>,
        page: &Page,
    ) -> Result<(), Error> {
        self.began += self.paused_at.take().map_or(Duration::ZERO, |at| at.elapsed());
        let patience = (PATIENCE + self.began.elapsed() / 2).saturating_sub(self.waited);
        let asked = Instant::now();
        let is_unanimous = reader.hear_all(patience.min(PATIENCE)).await?;
        self.waited += asked.elapsed();
        if is_unanimous {
            self.whole = None;
            return Ok(());
        }
        if !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!(from = %slots.start, "a signer does not attest, so the statement downloads whole slots, which is slow; have it started, or name other signers");
        }
        let slots = slots.start..slots.end.min(self.end);
        let claimed = payments(page).filter(|(position, _)| slots.contains(&position.slot));
        if claimed.eq(self.true_payments(slots.clone()).await?) {
            return Ok(());
        }
        Err(Error::Misled(slots.start))
    }

    async fn true_payments(&mut self, slots: Range<Slot>) -> Result<Vec<(Position, Bytes)>, Error> {
        let whole = self.whole.get_or_insert_with(|| {
            let read = Read { from: Position { slot: slots.start, index: 0 }, ..Read::default() };
            let scope = Scope { until: Some(self.end), ..Scope::default() };
            let reader = Reader::new(self.validators.clone(), read, scope);
            WholeRead { reader, next: slots.start, payments: VecDeque::new() }
        });
        while whole.next < slots.end {
            let mut page = whole.reader.next().await.ok_or(Error::Stopped)??;
            narrow(&mut page, &self.topic);
            whole.payments.extend(payments(&page));
            whole.next = page.next;
        }
        let count = whole.payments.partition_point(|(position, _)| position.slot < slots.end);
        Ok(whole.payments.drain(..count).filter(|(it, _)| it.slot >= slots.start).collect())
    }
}

fn payments(page: &Page) -> impl Iterator<Item = (Position, Bytes)> {
    let payments = page.meanings().filter(|(.., meaning)| {
        matches!(meaning, Meaning::Payment(..) | Meaning::Sealed(.., Effect::Pays))
    });
    payments.map(|(position, transaction, _)| (position, transaction.clone()))
}
