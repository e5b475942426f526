//! Fetching the batches that settle a dispute or a contest, for [`Payee`] to judge (rule X15).

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tidelog_core::{Claim, NodeId, Payee, Slot};
use tokio::time::sleep;

use crate::chains::{Chains, JudgedBatch};
use crate::findings::SharedFindings;
use crate::validators::Validators;

/// How soon a disputed batch is asked for again.
const PAUSE: Duration = Duration::from_millis(250);
/// How many batches of a contested block are fetched at once.
const FETCHED_AT_ONCE: usize = 8;

/// Has the batch at the disputed `slot` of `claim` judged, which `source` has served.
pub(crate) fn judge_batch(
    validators: &Validators,
    findings: &SharedFindings,
    (source, claim): (NodeId, Claim),
    slot: Slot,
) {
    fetch(validators, findings, vec![slot], move |payee, it| {
        payee.judge(source, &claim, slot, it.batch.as_ref())
    });
}

/// Has the batches of a block judged on which signers contradict each other, if there is one.
pub(crate) fn judge_block(validators: &Validators, findings: &SharedFindings) {
    let slots = findings.borrow().payee.contested_slots();
    fetch(validators, findings, slots, |payee, JudgedBatch { order, batch, .. }| {
        payee.judge_contested(order.slot, order.kind(), batch.as_ref());
    });
}

/// Gives `judge` the batch at each of `slots`, unless others are on their way. That goes on
/// though the read is paused or dropped.
fn fetch(
    validators: &Validators,
    findings: &SharedFindings,
    slots: Vec<Slot>,
    judge: impl Fn(&mut Payee, JudgedBatch) + Send + Sync + 'static,
) {
    if slots.is_empty() || findings.update(|it| std::mem::replace(&mut it.is_fetching, true)) {
        return;
    }
    let (chains, findings) = (Chains::new(validators.clone()), findings.clone());
    tokio::spawn(async move {
        let (chains, findings, judge) = (&chains, &findings, &judge);
        let fetch = |slot| async move {
            let fetched = chains.fetch_batch(slot).await.map_err(|error| {
                format!("slot {slot} is disputed, and its batch cannot be fetched ({error})")
            })?;
            findings.update(|it| judge(&mut it.payee, fetched));
            Ok(())
        };
        let fetches = stream::iter(slots).map(Ok).try_for_each_concurrent(FETCHED_AT_ONCE, fetch);
        let failure = fetches.await.err();
        if failure.is_some() {
            sleep(PAUSE).await;
        }
        findings.update(|it| (it.is_fetching, it.fetch_failure) = (false, failure));
    });
}
