//! The receipt of any position.
//!
//! A node that has the log cuts it, and sends about 10 KB. Where readers rely on mirrors, validators only vote, and
//! yet no receipt may need a mirror (rule U7). So such a validator is asked for the batch, and the client cuts it.

use tidelog_api::ReceiptRequest;
use tidelog_core::{
    Committee, Meaning, NodeId, Pages, Position, Proof, Receipt, ValidatorId, Verifier,
};

use crate::chains::{JudgedBatch, judged_batch};
use crate::connection::Stub;
use crate::race::first_answer;
use crate::validators::{Validators, numbered};
use crate::{Error, audit};

pub(crate) async fn fetch(
    validators: &Validators,
    first: Option<ValidatorId>,
    position: Position,
) -> Result<Receipt, Error> {
    let request = ReceiptRequest { slot: position.slot.0, index: position.index };
    let ask = |source, mut stub: Stub| async move {
        let (source, committee) = (numbered(source), &*validators.committee);
        match stub.get_receipt(request).await.map_err(|it| Error::from_status(source, &it)) {
            Ok(it) => {
                audit::receipt(committee, position, it.into_inner()).map_err(|it| it.by(source))
            }
            Err(Error::VoteOnly { .. }) if validators.options.mirrors.agree().is_some() => {
                let batch = judged_batch(committee, source, stub, position.slot).await?;
                cut(committee, batch, position).map_err(|why| Error::NotFound {
                    validator: source,
                    reason: format!("{position} has no receipt, since {why}"),
                })
            }
            Err(error) => Err(error),
        }
    };
    first_answer(validators, validators.readers(first.map(NodeId::founder)), ask).await
}

fn cut(
    committee: &Committee,
    JudgedBatch { order, batch, .. }: JudgedBatch,
    Position { slot, index }: Position,
) -> Result<Receipt, &'static str> {
    let batch = batch.ok_or("its batch is invalid")?;
    let transaction = batch.transactions().nth(index as usize).filter(|it| !it.is_empty());
    let transaction = transaction.ok_or("its batch has no such index")?.to_vec().into();
    Meaning::of(order.kind(), &transaction).ok_or("it does not count there")?;
    let pages = Pages::under(committee.thresholds(), &order.header, &batch);
    let pages = pages.and_then(|it| it.prove([index])).ok_or("a liar has miscoded its batch")?;
    Ok(Receipt { slot, index, transaction, proof: Proof::Pages { order, pages } })
}
