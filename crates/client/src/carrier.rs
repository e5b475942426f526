//! One stream of signed batches to one validator (rule X6). It resends nothing and never moves: that is for
//! whoever owns the chain to decide (rule X7).

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, channel::mpsc, stream};
use tidelog_api::carry_response::Event;
use tidelog_api::{CarryRequest, CarryResponse, MAX_SMALL_RESPONSE_BYTES};
use tidelog_core::{
    CarryEvent, Committee, Counting, Digest, DropReason, SignedBatch, ValidatorId, Verifier,
};

use crate::Error;
use crate::audit::Auditor;
use crate::error::Lie;
use crate::renewal::{Acked, Renewal};

/// A stream of signed batches, on a connection of its own. Dropping it closes that, and the validator
/// then drops the batches that it has not sealed.
pub struct Carrier {
    validator: ValidatorId,
    committee: Arc<Committee>,
    auditor: Auditor,
    batches: mpsc::UnboundedSender<SignedBatch>,
    answers: BoxStream<'static, Result<(CarryResponse, Arc<Committee>), Error>>,
    /// How many sendings of each batch are unanswered.
    unanswered: BTreeMap<Digest, usize>,
    /// The `parties` that its first batch with payments has named.
    parties: Option<u64>,
    sent_bytes: u64,
    received_bytes: u64,
}

impl Carrier {
    pub(crate) fn new(validator: ValidatorId, committee: Arc<Committee>, renewal: Renewal) -> Self {
        let (batches, queue) = mpsc::unbounded();
        let pieces = queue.flat_map(|batch| stream::iter(CarryRequest::pieces(batch)));
        let mut stub = renewal.stub().max_decoding_message_size(MAX_SMALL_RESPONSE_BYTES);
        let call = async move { stub.carry(pieces).await.map(tonic::Response::into_inner) };
        Self {
            validator,
            auditor: Auditor::new(committee.clone()),
            committee,
            batches,
            answers: renewal.apply(stream::once(call).try_flatten(), acked).boxed(),
            unanswered: BTreeMap::new(),
            parties: None,
            sent_bytes: 0,
            received_bytes: 0,
        }
    }

    /// Who carries.
    pub fn validator(&self) -> ValidatorId {
        self.validator
    }

    /// Sends `batch` after those before it. This never waits, so the caller bounds what is unanswered.
    pub fn send(&mut self, batch: SignedBatch) {
        let digest = batch.header.digest(&Counting::of(&*self.committee));
        *self.unanswered.entry(digest).or_default() += 1;
        let context = batch.header.part.context.filter(|_| batch.header.length > 0);
        self.parties = self.parties.or(context.map(|it| it.parties));
        self.sent_bytes += batch.bytes.len() as u64;
        // If the stream has broken, `next` says why.
        let _ = self.batches.unbounded_send(batch);
    }

    /// The next news. An order proof is verified, and all news is about a batch that is unanswered on this
    /// stream. The first call connects. It has no time limit, and may be cancelled without loss.
    ///
    /// After an error the stream is of no more use, and the outcome of its unanswered batches is unknown.
    pub async fn next(&mut self) -> Result<CarryEvent, Error> {
        let validator = self.validator;
        let answer = self.answers.next().await;
        let (answer, committee) = answer.unwrap_or(Err(Error::Stopped))?;
        // A batch's name depends on the number of seats, on which the two ends may differ for a moment (rule H12).
        let resized = || Error::unavailable(validator, "the number of validators has changed");
        if committee.thresholds() != self.committee.thresholds() {
            return Err(resized());
        }
        let may_lag =
            committee.sizes().changes() > 0 && matches!(answer.event, Some(Event::Dropped(_)));
        let is_outdated =
            self.parties.is_some_and(|it| it < committee.rules().parties.changed_in());
        self.auditor.enter(committee);
        match self.verify(answer) {
            // That is nobody's fault (rule Y2).
            Ok(CarryEvent::Dropped(_, DropReason::Invalid)) if is_outdated => {
                Err(Error::unavailable(validator, "the parties have changed"))
            }
            event => event.map_err(|lie| if may_lag { resized() } else { lie.by(validator) }),
        }
    }

    fn verify(&mut self, answer: CarryResponse) -> Result<CarryEvent, Lie> {
        let mut event = answer.event(&Counting::of(&*self.committee))?;
        let is_owed = match &mut event {
            CarryEvent::Advice(_) => true,
            CarryEvent::Received(bytes) => {
                let before = std::mem::replace(&mut self.received_bytes, *bytes);
                before < *bytes && *bytes <= self.sent_bytes
            }
            CarryEvent::Dispersed(batch)
            | CarryEvent::Certified(batch)
            | CarryEvent::Parked(batch) => self.unanswered.contains_key(batch),
            CarryEvent::Ordered(batch, proof) => {
                self.auditor.verify_order(proof)?;
                self.answer(batch)
            }
            CarryEvent::Dropped(batch, _) => self.answer(batch),
        };
        is_owed.then_some(event).ok_or(Lie::Unasked)
    }

    /// Notes that one sending of `batch` is answered. False if none was open.
    fn answer(&mut self, batch: &Digest) -> bool {
        let Some(open) = self.unanswered.remove(batch) else { return false };
        self.unanswered.extend((open > 1).then_some((*batch, open - 1)));
        true
    }
}

fn acked(answer: &mut CarryResponse) -> Option<Acked<'_>> {
    match answer.event.as_mut()? {
        Event::Ordered(order) => Some(Acked::Order(order)),
        // Its payments must not go on to other validators as they were sealed, or in the clear.
        Event::Dropped(it) if it.reason() == tidelog_api::DropReason::Invalid => Some(Acked::Doubt),
        _ => None,
    }
}
