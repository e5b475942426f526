//! The calls with which a payer reads its chain (rules X9 and U7). Each asks one validator once, and verifies
//! the answer. No validator has to keep up with the log for them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidelog_api::{self as api, BatchRequest, ChainRequest, present};
use tidelog_core::{
    Batch, BlockNumber, Body, ChainPage, ChainQuery, Counting, Digest, OrderProof, ProofError,
    Slot, SlotProof, ValidatorId, Verifier, verify_acks,
};

use crate::Error;
use crate::carrier::Carrier;
use crate::connection::{Connection, Stub};
use crate::error::Lie;
use crate::page_timer::{Interruption, PageTimer};
use crate::validators::Validators;

/// A validator that sends next to nothing for this long has failed.
const SILENCE: Duration = Duration::from_secs(30);
/// How many connections stay open, beside the one to home.
const CONNECTIONS: usize = 4;
/// How many proven blocks are remembered.
const PROVEN_BLOCKS: usize = 4096;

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
pub struct Chains {
    validators: Validators,
    /// The connections that were used last, newest first.
    recent: Arc<parking_lot::Mutex<VecDeque<(ValidatorId, Stub)>>>,
    /// The hashes of blocks that descendants have proven. It is held while more are asked for.
    proven: Arc<tokio::sync::Mutex<BTreeMap<BlockNumber, Digest>>>,
}

impl Chains {
    pub(crate) fn new(mut validators: Validators) -> Self {
        validators.connections = validators.connections.iter().map(Connection::separate).collect();
        Self { validators, recent: Arc::default(), proven: Arc::default() }
    }

    /// The validators that this client may use: home, and then the others in random order.
    pub fn candidates(&self) -> Vec<ValidatorId> {
        self.validators.candidates()
    }

    /// Starts a stream of signed batches for `validator` to carry.
    pub fn carry(&self, validator: ValidatorId) -> Result<Carrier, Error> {
        self.validators.require_member(validator)?;
        let stub = self.validators.connections[validator.index()].transient();
        Ok(Carrier::new(validator, self.validators.committee.clone(), stub))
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
            (self.stub(validator)?, BatchRequest { slot: slot.0, ..BatchRequest::default() });
        let answer = self.wait(validator, stub.get_batch(request)).await?;
        self.verify_order(slot, answer.order).map_err(|lie| lie.by(validator))
    }

    /// The same with the batch, which the validator rebuilds from its peers' chunks if it does not have it.
    /// This needs the right to read.
    pub async fn batch(&self, validator: ValidatorId, slot: Slot) -> Result<JudgedBatch, Error> {
        let (mut stub, request) = (
            self.stub(validator)?,
            BatchRequest { slot: slot.0, body: true, ..BatchRequest::default() },
        );
        let answer = self.wait(validator, stub.get_batch(request)).await?;
        let order = self.verify_order(slot, answer.order);
        order.and_then(|order| self.judge(order, answer.body)).map_err(|lie| lie.by(validator))
    }

    /// The same for one of many batches. Its order proof is just as true, but has no acks if its block is old:
    /// the hashes of later blocks have proven that, with one set of acks for hundreds. No receipt can be cut from it then.
    pub async fn batch_among_many(
        &self,
        validator: ValidatorId,
        slot: Slot,
    ) -> Result<JudgedBatch, Error> {
        let request =
            BatchRequest { slot: slot.0, body: true, spare_acks: true, descendants: false };
        let answer = self.wait(validator, self.stub(validator)?.get_batch(request)).await?;
        let order = if answer.order.as_ref().is_some_and(|it| it.acks.is_empty()) {
            let order = read_order(slot, answer.order).map_err(|lie| lie.by(validator))?;
            self.prove_block(validator, &order).await?;
            Ok(order)
        } else {
            self.verify_order(slot, answer.order)
        };
        order.and_then(|order| self.judge(order, answer.body)).map_err(|lie| lie.by(validator))
    }

    /// Succeeds only if the block of `order` is an ancestor of one that has f + 1 acks.
    async fn prove_block(&self, validator: ValidatorId, order: &OrderProof) -> Result<(), Error> {
        let mut proven = self.proven.lock().await;
        if !proven.contains_key(&order.block.number) {
            let request =
                BatchRequest { slot: order.slot.0, descendants: true, ..BatchRequest::default() };
            let answer = self.wait(validator, self.stub(validator)?.get_batch(request)).await?;
            let blocks = self.verify_descendants(answer).map_err(|lie| lie.by(validator))?;
            if proven.len() > PROVEN_BLOCKS {
                proven.clear();
            }
            proven.extend(blocks);
        }
        let holds = proven.get(&order.block.number) == Some(&order.block.hash());
        holds.then_some(()).ok_or_else(|| Lie::from(ProofError::BrokenChain).by(validator))
    }

    fn verify_descendants(
        &self,
        answer: api::OrderedBatch,
    ) -> Result<Vec<(BlockNumber, Digest)>, Lie> {
        let (blocks, acks) = answer.into_descendants()?;
        let is_chain =
            blocks.len() <= PROVEN_BLOCKS && blocks.is_sorted_by(|a, b| a.hash() == b.parent);
        let last = blocks.last().filter(|_| is_chain).ok_or(ProofError::BrokenChain)?;
        verify_acks(&*self.validators.committee, &last.statement(), &acks)?;
        Ok(blocks.iter().map(|it| (it.number, it.hash())).collect())
    }

    fn stub(&self, validator: ValidatorId) -> Result<Stub, Error> {
        self.validators.require_member(validator)?;
        if validator == self.validators.home() {
            return Ok(self.validators.stub(validator));
        }
        let mut recent = self.recent.lock();
        let known =
            recent.iter().position(|(it, _)| *it == validator).and_then(|at| recent.remove(at));
        let stub = known.map_or_else(|| self.validators.stub(validator), |(_, stub)| stub);
        recent.truncate(CONNECTIONS - 1);
        recent.push_front((validator, stub.clone()));
        Ok(stub)
    }

    async fn wait<T>(
        &self,
        validator: ValidatorId,
        call: impl Future<Output = tonic::Result<tonic::Response<T>>>,
    ) -> Result<T, Error> {
        let arrived = self.validators.connections[validator.index()].arrived();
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
        page.verify_links(&Counting::of(&*self.validators.committee), query)?;
        page.newest.verify(&*self.validators.committee)?;
        Ok(Some(page))
    }

    fn verify_order(&self, slot: Slot, order: Option<api::OrderProof>) -> Result<OrderProof, Lie> {
        let order = read_order(slot, order)?;
        verify_acks(&*self.validators.committee, &order.block.statement(), &order.acks)?;
        Ok(order)
    }

    fn judge(&self, order: OrderProof, body: Option<api::SlotProof>) -> Result<JudgedBatch, Lie> {
        let (slot, body) = (order.slot, SlotProof::try_from(present(body, "batch")?)?.body);
        if let Body::Checkpoint { log, .. } = &body {
            log.verify(&*self.validators.committee)?;
        }
        let batch =
            body.clone().judge(self.validators.committee.thresholds(), slot, &order.header)?;
        Ok(JudgedBatch { order, batch, body })
    }
}

/// The proof, if its header has `slot` in its block. Whether that block is true is left open.
fn read_order(slot: Slot, order: Option<api::OrderProof>) -> Result<OrderProof, Lie> {
    let order = OrderProof::try_from(present(order, "order proof")?)?;
    order.verify_path()?;
    (order.slot == slot).then_some(order).ok_or(ProofError::Elsewhere.into())
}
