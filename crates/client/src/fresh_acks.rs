//! Renewing a receipt whose keys are retired (rule H9). Only its acks are fetched, so no batch need be at hand.

use bytes::Bytes;
use tidelog_api::ReadRequest;
use tidelog_core::{CheckpointProof, Proof, ProofError, Receipt, Slot, TopicPage};

use crate::Error;
use crate::audit::Auditor;
use crate::chains::Chains;
use crate::connection::Stub;
use crate::error::Lie;
use crate::members::numbered;
use crate::race::first_answer;
use crate::validators::Validators;

/// Any topic will do, since only the page's path is used.
const TOPIC: Bytes = Bytes::from_static(b"-");

pub(crate) async fn renew(validators: &Validators, mut receipt: Receipt) -> Result<Receipt, Error> {
    let claimed = receipt.clone();
    match &mut receipt.proof {
        Proof::Pages { order, .. } | Proof::Whole { order, .. } => {
            *order = Chains::sharing(validators.clone(), Default::default())
                .fetch_order(receipt.slot)
                .await?;
        }
        Proof::Compact { log, .. } => {
            let TopicPage { path, checkpoint, acks, .. } =
                page_of(validators, receipt.slot).await?;
            *log = CheckpointProof { checkpoint, acks, path, leaf: log.leaf };
        }
    }
    let holds = validators.epochs.members().cluster.verify(&receipt).is_ok();
    if holds && agree(&claimed, &receipt) {
        Ok(receipt)
    } else {
        Err(Error::Forged(receipt.position()))
    }
}

/// Whether two receipts of one position say the same. A forger could also give a true transaction another payer or time,
/// or call its time checked, on which a payment with a deadline depends.
fn agree(one: &Receipt, other: &Receipt) -> bool {
    let said = |it: &Receipt| (it.transaction.clone(), it.kind(), it.slot_time());
    said(one) == said(other)
}

/// A topic's page of `slot` alone, whose path is thus that of the slot's leaf.
async fn page_of(validators: &Validators, slot: Slot) -> Result<TopicPage, Error> {
    let ask = |source, mut stub: Stub| async move {
        let (source, from, until) = (numbered(source), slot.0, slot.next().0);
        let request =
            ReadRequest { from, until, topic: Some(TOPIC), proofs: true, ..ReadRequest::default() };
        let failed = |status| Error::from_status(source, &status);
        let mut pages = stub.read(request).await.map_err(failed)?.into_inner();
        // Only the first page may be empty.
        for _ in 0..2 {
            if let Some(page) = pages.message().await.map_err(failed)?.and_then(|it| it.topic) {
                let page = Auditor::new(validators.epochs.committee()?).topic(
                    (slot, slot.next()),
                    &TOPIC,
                    page,
                );
                let alone = |(it, _): (TopicPage, _)| {
                    (it.slots.len() == 1).then_some(it).ok_or(ProofError::Elsewhere.into())
                };
                return page.and_then(alone).map_err(|lie: Lie| lie.by(source));
            }
        }
        Err(Error::unavailable(source, "it has no checkpoint of that slot"))
    };
    first_answer(validators, || validators.readers(None), ask).await
}
