//! The calls with which a payer reads its chain (rules X9 and U7). Each asks one validator once, and verifies
//! the answer. No validator has to keep up with the log for them.

use std::time::Duration;

use tidelog_api::{self as api, BatchRequest, ChainRequest, present};
use tidelog_core::{
    Batch, Body, ChainPage, ChainQuery, Counting, OrderProof, ProofError, Slot, SlotProof,
    ValidatorId, Verifier,
};

use crate::Error;
use crate::carrier::Carrier;
use crate::connection::{Connection, Stub};
use crate::error::Lie;
use crate::page_timer::{Interruption, PageTimer};
use crate::validators::Validators;

/// A validator that sends next to nothing for this long has failed.
const SILENCE: Duration = Duration::from_secs(30);

/// What one slot holds, as the client has judged it (rule F6).
#[derive(Clone, Debug)]
pub struct JudgedBatch {
    /// The slot's header and mark.
    pub order: OrderProof,
    /// The batch, or `None` if it is invalid.
    pub batch: Option<Batch>,
    /// What it was judged by. Page receipts can be cut from the batch if this is [`Body::Batch`].
    pub body: Body,
}

/// A payer's calls to single validators. Choosing a validator, and giving up on it, is left to the caller.
/// Clones share their connections, which no reader and no upload uses.
#[derive(Clone)]
pub struct Chains(Validators);

impl Chains {
    pub(crate) fn new(mut validators: Validators) -> Self {
        validators.connections = validators.connections.iter().map(Connection::separate).collect();
        Self(validators)
    }

    /// The validators that this client may use: home, and then the others in random order.
    pub fn candidates(&self) -> Vec<ValidatorId> {
        self.0.candidates()
    }

    /// Starts a stream of signed batches for `validator` to carry.
    pub fn carry(&self, validator: ValidatorId) -> Result<Carrier, Error> {
        self.0.require_member(validator)?;
        let stub = self.0.connections[validator.index()].transient();
        Ok(Carrier::new(validator, self.0.committee.clone(), stub))
    }

    /// Some of an account's chain. `None` is the validator's word that it knows no such batch.
    pub async fn list(
        &self,
        validator: ValidatorId,
        query: ChainQuery,
    ) -> Result<Option<ChainPage>, Error> {
        let query = ChainQuery { limit: query.limit.clamp(1, ChainPage::MAX_BATCHES), ..query };
        let (mut stub, request) = (self.stub(validator)?, ChainRequest::from(&query));
        let answer = self.wait(validator, stub.get_chain(request)).await?;
        self.verify_page(&query, answer).map_err(|lie| lie.by(validator))
    }

    /// The header at `slot`, with its mark if it has one.
    pub async fn order(&self, validator: ValidatorId, slot: Slot) -> Result<OrderProof, Error> {
        let (mut stub, request) =
            (self.stub(validator)?, BatchRequest { slot: slot.0, body: false });
        let answer = self.wait(validator, stub.get_batch(request)).await?;
        self.verify_order(slot, answer.order).map_err(|lie| lie.by(validator))
    }

    /// The same with the batch, which the validator rebuilds from its peers' chunks if it does not have it.
    /// This needs the right to read.
    pub async fn batch(&self, validator: ValidatorId, slot: Slot) -> Result<JudgedBatch, Error> {
        let (mut stub, request) =
            (self.stub(validator)?, BatchRequest { slot: slot.0, body: true });
        let answer = self.wait(validator, stub.get_batch(request)).await?;
        self.judge(slot, answer).map_err(|lie| lie.by(validator))
    }

    fn stub(&self, validator: ValidatorId) -> Result<Stub, Error> {
        self.0.require_member(validator)?;
        Ok(self.0.stub(validator))
    }

    async fn wait<T>(
        &self,
        validator: ValidatorId,
        call: impl Future<Output = tonic::Result<tonic::Response<T>>>,
    ) -> Result<T, Error> {
        let arrived = self.0.connections[validator.index()].arrived();
        match PageTimer::new(false).wait(validator, SILENCE, &arrived, call).await {
            Ok(answer) => Ok(answer.into_inner()),
            Err(Interruption::Failed(error)) => Err(error),
            Err(Interruption::CutOff) => {
                Err(Error::unavailable(validator, "it answers too slowly"))
            }
        }
    }

    fn verify_page(
        &self,
        query: &ChainQuery,
        page: api::ChainPage,
    ) -> Result<Option<ChainPage>, Lie> {
        let Some(page) = Option::<ChainPage>::try_from(page)? else { return Ok(None) };
        page.verify_links(&Counting::of(&*self.0.committee), query)?;
        page.newest.verify(&*self.0.committee)?;
        Ok(Some(page))
    }

    fn verify_order(&self, slot: Slot, order: Option<api::OrderProof>) -> Result<OrderProof, Lie> {
        let order = OrderProof::try_from(present(order, "order proof")?)?;
        order.verify(&*self.0.committee)?;
        (order.slot == slot).then_some(order).ok_or(ProofError::Elsewhere.into())
    }

    fn judge(&self, slot: Slot, answer: api::OrderedBatch) -> Result<JudgedBatch, Lie> {
        let order = self.verify_order(slot, answer.order)?;
        let body = SlotProof::try_from(present(answer.body, "batch")?)?.body;
        if let Body::Checkpoint { log, .. } = &body {
            log.verify(&*self.0.committee)?;
        }
        let batch = body.clone().judge(self.0.committee.thresholds(), slot, &order.header)?;
        Ok(JudgedBatch { order, batch, body })
    }
}
