//! The calls with which a payer reads its chain (rules X9 and U7). Every answer is verified.
//! No validator has to keep up with the log for them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidelog_api::{self as api, BatchRequest, ChainRequest, present};
use tidelog_core::{
    Account, Batch, Block, BlockNumber, Body, ChainPage, ChainQuery, Committee, Digest, NodeId,
    OrderProof, ProofError, Slot, SlotProof, ValidatorId, Verifier, verify_acks,
};

use crate::Error;
use crate::carrier::Carrier;
use crate::connection::Stub;
use crate::epochs::Epochs;
use crate::error::Lie;
use crate::lease::Lease;
use crate::members::numbered;
use crate::race::first_answer;
use crate::recent_head::{Head, fresh_table};
use crate::renewal::Renewal;
use crate::sources::Plan;
use crate::sources::Role;
use crate::validators::Validators;

/// A validator that sends next to nothing for this long has failed.
const SILENCE: Duration = Duration::from_secs(30);
/// How many proven blocks are remembered.
const PROVEN_BLOCKS: usize = 4096;

/// The hashes of blocks that descendants have proven, by the epoch of the acks. It is held while
/// more are asked for.
pub(crate) type ProvenBlocks = Arc<tokio::sync::Mutex<BTreeMap<(u64, BlockNumber), Digest>>>;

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

/// A payer's calls. Those that name a validator ask it once, and leave it to the caller to try another.
/// Clones share their connections, which no reader and no upload uses.
#[derive(Clone)]
pub struct Chains {
    validators: Validators,
    proven: ProvenBlocks,
    head: Head,
}

impl Chains {
    pub(crate) fn new(validators: Validators) -> Self {
        let mut validators = validators.separate();
        validators.recent = Some(Arc::default());
        Self::sharing(validators, ProvenBlocks::default())
    }

    /// The same calls on the connections that `validators` has.
    pub(crate) fn sharing(validators: Validators, proven: ProvenBlocks) -> Self {
        Self { validators, proven, head: Head::for_paying() }
    }

    /// The validators that this client may use: home, and then the others in random order.
    pub fn candidates(&self) -> Vec<ValidatorId> {
        self.validators.candidates()
    }

    /// Starts a stream of signed batches for `validator` to carry.
    pub fn carry(&self, validator: ValidatorId) -> Result<Carrier, Error> {
        self.validators.require_member(validator)?;
        let connection = self.validators.lasting_connection(NodeId(validator.0)).separate();
        let renewal = Renewal::new(self.validators.clone(), validator, connection);
        Ok(Carrier::new(validator, self.validators.epochs.members().committee.clone(), renewal))
    }

    /// Starts a lease on the list of parties, on connections of its own. This needs a tokio runtime.
    pub fn lease(&self) -> Lease {
        Lease::start(self.validators.separate())
    }

    /// As [`Client::head`](crate::Client::head), from what a node reserves for paying.
    pub async fn head(&self) -> Result<Slot, Error> {
        self.head.recent(&self.validators).await
    }

    /// A slot below which `account` has all its batches that counted before this call. No validator can make
    /// it too low. It takes as long as saving, and asks as many validators as it must.
    pub async fn end(&self, account: Account) -> Result<Slot, Error> {
        let table = fresh_table(&self.validators).await?;
        Ok(table.get(account).map_or(Slot(0), |tip| tip.slot.next()))
    }

    /// Some of an account's chain. `None` is the validator's word that it knows no such batch.
    pub async fn list(
        &self,
        validator: ValidatorId,
        query: ChainQuery,
    ) -> Result<Option<ChainPage>, Error> {
        let query = ChainQuery { limit: query.limit.clamp(1, ChainPage::MAX_BATCHES), ..query };
        let request = &ChainRequest::from(&query);
        let call = |mut stub: Stub| async move {
            let answer = inner(validator, stub.get_chain(request.clone()).await)?;
            verify_page(&*self.validators.epochs.committee()?, &query, answer)
                .map_err(|lie| lie.by(validator))
        };
        self.ask(validator, call).await
    }

    /// The header at `slot`, with its mark if it has one.
    pub async fn order(&self, validator: ValidatorId, slot: Slot) -> Result<OrderProof, Error> {
        self.ask(validator, |stub| order(&self.validators.epochs, validator, stub, slot)).await
    }

    /// The same with the batch, which the validator rebuilds from its peers' chunks if it does not have it.
    /// This needs the right to read.
    pub async fn batch(&self, validator: ValidatorId, slot: Slot) -> Result<JudgedBatch, Error> {
        let epochs = &self.validators.epochs;
        self.ask(validator, |stub| judged_batch(epochs, validator, stub, slot)).await
    }

    /// Whether `node`, which has served some page, says that its log begins after `slot`. Nothing proves that.
    pub async fn begins_after(&self, node: ValidatorId, slot: Slot) -> bool {
        let source = NodeId(node.0);
        // A race would hide the kind of a mirror's error.
        let call = |_, stub| async move {
            match order(&self.validators.epochs, node, stub, slot).await {
                Err(Error::VoteOnly { .. }) => Ok(true),
                other => other.map(|_| false),
            }
        };
        self.validators.require_node(node).is_ok()
            && first_answer(&self.validators, || self.only(source), call).await.unwrap_or(false)
    }

    /// As [`Self::order`], from whichever validator answers first, or else from a mirror.
    pub async fn fetch_order(&self, slot: Slot) -> Result<OrderProof, Error> {
        let ask = |source, stub| order(&self.validators.epochs, numbered(source), stub, slot);
        first_answer(&self.validators, || self.validators_then_mirrors(), ask).await
    }

    /// As [`Self::batch`], from whichever validator answers first, or else from a mirror.
    pub async fn fetch_batch(&self, slot: Slot) -> Result<JudgedBatch, Error> {
        let epochs = &self.validators.epochs;
        let ask = |source, stub| judged_batch(epochs, numbered(source), stub, slot);
        first_answer(&self.validators, || self.validators_then_mirrors(), ask).await
    }

    /// As [`Self::batch`], for one of many batches. Its order proof is just as true, but has no acks if its block is old:
    /// the hashes of later blocks have proven that, with one set of acks for hundreds. No receipt can be cut from it then.
    pub async fn batch_among_many(
        &self,
        validator: ValidatorId,
        slot: Slot,
    ) -> Result<JudgedBatch, Error> {
        let request =
            BatchRequest { slot: slot.0, body: true, spare_acks: true, descendants: false };
        let answer = self.ask(validator, |stub| get_batch(validator, stub, request)).await?;
        let committee = self.validators.epochs.committee()?;
        let order = if answer.order.as_ref().is_some_and(|it| it.acks.is_empty()) {
            let order = read_order(slot, answer.order).map_err(|lie| lie.by(validator))?;
            self.prove_block(validator, &order).await?;
            Ok(order)
        } else {
            verify_order(&committee, slot, answer.order)
        };
        order
            .and_then(|order| judge(&committee, order, answer.body))
            .map_err(|lie| lie.by(validator))
    }

    /// The same from whichever node answers first.
    pub(crate) async fn fetch_batch_among_many(&self, slot: Slot) -> Result<JudgedBatch, Error> {
        let request =
            BatchRequest { slot: slot.0, body: true, spare_acks: true, descendants: false };
        let ask = |source, stub| async move {
            let answer = get_batch(numbered(source), stub, request).await?;
            let committee = self.validators.epochs.committee()?;
            let judged =
                read_order(slot, answer.order).and_then(|it| judge(&committee, it, answer.body));
            judged.map_err(|lie| lie.by(numbered(source)))
        };
        let judged = first_answer(&self.validators, || self.validators_then_mirrors(), ask).await?;
        match self.confirms(&judged.order).await? {
            true => Ok(judged),
            // That node has made its block up. With acks, a lie is found while others can still be asked.
            false => self.fetch_batch(slot).await,
        }
    }

    /// Succeeds only if the block of `order` is an ancestor of one that has f + 1 acks.
    async fn prove_block(&self, validator: ValidatorId, order: &OrderProof) -> Result<(), Error> {
        let ask = |stub| descendants(&self.validators.epochs, validator, stub, order.slot);
        let holds = self.has_block(order, self.ask(validator, ask)).await?;
        holds.then_some(()).ok_or_else(|| Lie::from(ProofError::BrokenChain).by(validator))
    }

    /// Whether the newest epoch's keys prove the block of `order`, by the word of whichever node
    /// answers first. One answer serves for hundreds of blocks.
    pub(crate) async fn confirms(&self, order: &OrderProof) -> Result<bool, Error> {
        let epochs = &self.validators.epochs;
        let ask = |source, stub| descendants(epochs, numbered(source), stub, order.slot);
        self.has_block(
            order,
            first_answer(&self.validators, || self.validators_then_mirrors(), ask),
        )
        .await
    }

    /// Whether the log has the block of `order`. It awaits the `descendants` of its slot only if
    /// that block is not proven yet.
    async fn has_block(
        &self,
        OrderProof { block, .. }: &OrderProof,
        descendants: impl Future<Output = Result<(u64, Vec<Block>), Error>>,
    ) -> Result<bool, Error> {
        let mut proven = self.proven.lock().await;
        let mut epoch = self.validators.epochs.newest();
        if !proven.contains_key(&(epoch, block.number)) {
            let blocks;
            (epoch, blocks) = descendants.await?;
            if proven.len() > PROVEN_BLOCKS {
                proven.clear();
            }
            proven.extend(blocks.iter().map(|it| ((epoch, it.number), it.hash())));
        }
        Ok(proven.get(&(epoch, block.number)) == Some(&block.hash()))
    }

    async fn ask<T, F>(&self, validator: ValidatorId, call: impl Fn(Stub) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>> + Send,
    {
        self.validators.require_member(validator)?;
        let plan = self.only(NodeId::founder(validator));
        first_answer(&self.validators, || plan.clone(), move |_, stub| call(stub)).await
    }

    fn validators_then_mirrors(&self) -> Plan {
        let mut plan = self.validators.readers(None);
        plan.sources.sort_by_key(|(_, role)| *role == Role::Mirror);
        asking_all(plan)
    }

    fn only(&self, source: NodeId) -> Plan {
        let (sources, patience) = (vec![(source, self.validators.role(source))], Some(SILENCE));
        Plan { sources, liars: 0, retries: false, patience, deadline: None }
    }
}

/// Asks `source` once for the block of `slot` and those after it. They come with the epoch of their acks.
async fn descendants(
    epochs: &Epochs,
    source: ValidatorId,
    stub: Stub,
    slot: Slot,
) -> Result<(u64, Vec<Block>), Error> {
    let request = BatchRequest { slot: slot.0, descendants: true, ..BatchRequest::default() };
    let answer = get_batch(source, stub, request).await?;
    let committee = epochs.committee()?;
    let blocks = verify_descendants(&committee, slot, answer).map_err(|lie| lie.by(source))?;
    Ok((committee.epoch(), blocks))
}

fn verify_descendants(
    committee: &Committee,
    slot: Slot,
    answer: api::OrderedBatch,
) -> Result<Vec<Block>, Lie> {
    let (blocks, acks) = answer.into_descendants()?;
    if blocks.len() > PROVEN_BLOCKS || !blocks.iter().any(|it| it.contains(slot)) {
        return Err(ProofError::BrokenChain.into());
    }
    verify_acks(committee, &Block::last_of_chain(&blocks)?.statement(), &acks)?;
    Ok(blocks)
}

fn verify_page(
    committee: &Committee,
    query: &ChainQuery,
    page: api::ChainPage,
) -> Result<Option<ChainPage>, Lie> {
    let Some(page) = Option::<ChainPage>::try_from(page)? else { return Ok(None) };
    page.verify_links(committee, query)?;
    page.newest.verify(committee)?;
    Ok(Some(page))
}

/// An honest validator may be unable to rebuild a batch that another can, so every source is asked if need be.
pub(crate) fn asking_all(plan: Plan) -> Plan {
    Plan { liars: plan.sources.len() - 1, ..plan }
}

pub(crate) async fn order(
    epochs: &Epochs,
    source: ValidatorId,
    stub: Stub,
    slot: Slot,
) -> Result<OrderProof, Error> {
    let request = BatchRequest { slot: slot.0, ..BatchRequest::default() };
    let answer = get_batch(source, stub, request).await?;
    verify_order(&*epochs.committee()?, slot, answer.order).map_err(|lie| lie.by(source))
}

/// Asks `source` once for the batch at `slot`.
async fn judged_batch(
    epochs: &Epochs,
    source: ValidatorId,
    stub: Stub,
    slot: Slot,
) -> Result<JudgedBatch, Error> {
    let request = BatchRequest { slot: slot.0, body: true, ..BatchRequest::default() };
    let answer = get_batch(source, stub, request).await?;
    let committee = &epochs.committee()?;
    let order = verify_order(committee, slot, answer.order);
    order.and_then(|order| judge(committee, order, answer.body)).map_err(|lie| lie.by(source))
}

async fn get_batch(
    source: ValidatorId,
    mut stub: Stub,
    request: BatchRequest,
) -> Result<api::OrderedBatch, Error> {
    inner(source, stub.get_batch(request).await)
}

fn inner<T>(source: ValidatorId, answer: tonic::Result<tonic::Response<T>>) -> Result<T, Error> {
    answer.map(tonic::Response::into_inner).map_err(|status| Error::from_status(source, &status))
}

fn verify_order(
    committee: &Committee,
    slot: Slot,
    order: Option<api::OrderProof>,
) -> Result<OrderProof, Lie> {
    let order = read_order(slot, order)?;
    verify_acks(committee, &order.block.statement(), &order.acks)?;
    Ok(order)
}

fn judge(
    committee: &Committee,
    order: OrderProof,
    body: Option<api::SlotProof>,
) -> Result<JudgedBatch, Lie> {
    let (slot, body) = (order.slot, SlotProof::try_from(present(body, "batch")?)?.body);
    if let Body::Checkpoint { log, .. } = &body {
        log.verify(committee)?;
    }
    let batch = body.clone().judge(committee.sizes().at(slot), slot, &order.header)?;
    Ok(JudgedBatch { order, batch, body })
}

/// The proof, if its header has `slot` in its block. Whether that block is true is left open.
fn read_order(slot: Slot, order: Option<api::OrderProof>) -> Result<OrderProof, Lie> {
    let order = OrderProof::try_from(present(order, "order proof")?)?;
    order.verify_path()?;
    (order.slot == slot).then_some(order).ok_or(ProofError::Elsewhere.into())
}
