//! A shard's part of a page by topic, which the payee's library joins with the others (rule U8).

use tidelog_api::{TopicProofs, TopicProofsRequest};
use tidelog_core::{MAX_BATCH_BYTES, Slot};
use tidelog_listener::Charge;

use super::permit::Permit;
use super::read_rate::Bill;
use super::rejection::Rejection;
use super::shared::Shared;
use crate::reading::{Found, RELAY_SLOTS};

/// An answer ends with the proof that takes it past this size.
const ANSWER_BYTES: usize = 512 << 10;

pub async fn topic_proofs(
    shared: &Shared,
    permit: &Permit,
    bill: &Bill,
    TopicProofsRequest { topic, slots }: TopicProofsRequest,
) -> Result<(TopicProofs, Charge), Rejection> {
    let no_shard = || Rejection::Unavailable("this node is no shard, or is still starting".into());
    let stores = shared.shard.get().ok_or_else(no_shard)?;
    if slots.len() > RELAY_SLOTS {
        return Err(Rejection::Invalid(format!("ask for at most {RELAY_SLOTS} slots at once")));
    }
    let charge = bill.room(permit.answers(), ANSWER_BYTES + MAX_BATCH_BYTES).await;
    let slots = slots.into_iter().map(Slot).collect();
    let (found, is_cut) = stores.find(slots, Some(topic), ANSWER_BYTES).await;
    let proofs = found.into_iter().filter_map(|(slot, found)| match found {
        Found::Topic(proof) => Some((slot.0, proof.into())),
        Found::Whole(_) => None,
    });
    Ok((TopicProofs { proofs: proofs.collect(), is_cut }, charge))
}
