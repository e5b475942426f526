//! Taking a stream of submissions across a handover without breaking it (rule H9).
//!
//! Breaking it would send everything that is unanswered again, and mostly to another validator. So a proof in a
//! later epoch is held until that epoch is proven, and one in a retired epoch is exchanged for a fresh one.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, Stream, StreamExt};
use tidelog_api::{self as api, BatchRequest, MAX_SMALL_RESPONSE_BYTES};
use tidelog_core::{Committee, NodeId, ValidatorId, Verifier};
use tokio::time::sleep;

use crate::Error;
use crate::connection::{Connection, Stub, answered};
use crate::members::Members;
use crate::validators::{ATTEMPT_TIMEOUT, Validators};

/// How many answers of a stream are renewed at once.
const AT_ONCE: usize = 8;
/// How soon a validator that is still in the old epoch is asked again.
const ASK_AGAIN: Duration = Duration::from_millis(50);

/// The part of an answer that has acks.
pub(crate) enum Acked<'a> {
    Order(&'a mut api::OrderProof),
    /// Acks for which there is no other question than the submission itself.
    Fixed(&'a [api::Ack]),
    /// It has none, but is a refusal that a later charter may explain.
    Doubt,
}

/// The connection of one stream to one validator.
#[derive(Clone)]
pub(crate) struct Renewal {
    validators: Validators,
    validator: ValidatorId,
    connection: Connection,
}

impl Renewal {
    pub fn new(validators: Validators, validator: ValidatorId, connection: Connection) -> Self {
        Self { validators, validator, connection }
    }

    pub fn stub(&self) -> Stub {
        self.validators.open_on(self.source(), self.connection.clone()).0
    }

    /// The `answers` in order, each with the committee that was the newest when its acks arrived. They end with
    /// an error, at the latest when the validator loses its seat.
    pub fn apply<T: Send>(
        self,
        answers: impl Stream<Item = tonic::Result<T>> + Send,
        acked: fn(&mut T) -> Option<Acked<'_>>,
    ) -> impl Stream<Item = Result<(T, Arc<Committee>), Error>> + Send {
        let (this, validator) = (Arc::new(self.clone()), self.validator);
        let is_replaced = async move {
            let (source, way) = (self.source(), self.connection.way());
            let has_left = |it: &Members| !it.lists(source) || it.connection(source).way() != way;
            self.validators.epochs.wait_for(has_left).await;
        };
        let renew = move |answer: tonic::Result<T>| {
            let this = this.clone();
            async move {
                let mut answer = answer.map_err(|it| Error::from_refusal(validator, &it))?;
                let committee = this.renew(acked(&mut answer)).await?;
                Ok((answer, committee))
            }
        };
        let end = async move { Err(Error::unavailable(validator, "it ended the stream")) };
        answers.map(renew).buffered(AT_ONCE).take_until(is_replaced).chain(stream::once(end))
    }

    async fn renew(&self, mut acked: Option<Acked<'_>>) -> Result<Arc<Committee>, Error> {
        let epochs = &self.validators.epochs;
        loop {
            let named = match &acked {
                Some(Acked::Order(order)) => order.acks.first(),
                Some(Acked::Fixed(acks)) => acks.first(),
                Some(Acked::Doubt) => {
                    _ = epochs.ask(self.source(), self.connection.clone()).await;
                    None
                }
                None => None,
            };
            let Some(named) = named.map(|ack| ack.epoch) else { return epochs.committee() };
            epochs.hear(self.source(), &self.connection, named).await;
            let committee = epochs.committee()?;
            match &mut acked {
                Some(Acked::Order(order)) if named < committee.epoch() => {
                    let fresh = Box::pin(self.order_after(named, order.slot));
                    **order = answered(self.validator, ATTEMPT_TIMEOUT, fresh).await?;
                }
                _ => return Ok(committee),
            }
        }
    }

    /// The validator's order proof of `slot`, once it gives one of a later epoch than the `retired` one.
    async fn order_after(&self, retired: u64, slot: u64) -> tonic::Result<api::OrderProof> {
        let mut stub = self.stub().max_decoding_message_size(MAX_SMALL_RESPONSE_BYTES);
        loop {
            let answer = stub.get_batch(BatchRequest { slot, ..BatchRequest::default() }).await?;
            let is_later =
                |it: &api::OrderProof| it.acks.first().is_some_and(|it| it.epoch > retired);
            match answer.into_inner().order.filter(is_later) {
                Some(order) => return Ok(order),
                None => sleep(ASK_AGAIN).await,
            }
        }
    }

    fn source(&self) -> NodeId {
        NodeId(self.validator.0)
    }
}
