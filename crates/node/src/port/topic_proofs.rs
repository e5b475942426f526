//! A shard's part of a page by topic, which the payee's library joins with the others (rule U8).
//!
//! A coordinator gives what all its shards have, to the payees of another mirror whose shard is late.

use tidelog_api::{TopicProofs, TopicProofsRequest};
use tidelog_core::{MAX_BATCH_BYTES, Slot};
use tidelog_listener::Charge;

use super::permit::Permit;
use super::read_rate::Bill;
use super::rejection::Rejection;
use super::shared::Shared;
use crate::reading::{Found, RELAY_BYTES, RELAY_SLOTS};

/// A shard's answer ends with the proof that takes it past this size.
const ANSWER_BYTES: usize = 512 << 10;

pub async fn topic_proofs(
    shared: &Shared,
    permit: &Permit,
    bill: &Bill,
    TopicProofsRequest { topic, slots }: TopicProofsRequest,
) -> Result<(TopicProofs, Charge), Rejection> {
    if slots.len() > RELAY_SLOTS {
        return Err(Rejection::Invalid(format!("ask for at most {RELAY_SLOTS} slots at once")));
    }
    let slots = slots.into_iter().map(Slot).collect();
    let Some(stores) = shared.shard.get() else {
        let no_shards = || Rejection::Unavailable("this node is no shard, and has none".into());
        let services = Some(shared.services()?).filter(|it| it.log.has_shards());
        let services = services.ok_or_else(no_shards)?;
        let charge = bill.room(permit.answers(), RELAY_BYTES + MAX_BATCH_BYTES).await;
        let (proofs, is_cut) = services.log.relay_proofs(&topic, slots).await?;
        let proofs = proofs.into_iter().map(|(slot, proof)| (slot.0, proof.into())).collect();
        return Ok((TopicProofs { proofs, is_cut }, charge));
    };
    let charge = bill.room(permit.answers(), ANSWER_BYTES + MAX_BATCH_BYTES).await;
    let (found, is_cut) = stores.find(slots, Some(topic), ANSWER_BYTES).await;
    let proofs = found.into_iter().filter_map(|(slot, found)| match found {
        Found::Topic(proof) => Some((slot.0, proof.into())),
        Found::Whole(_) => None,
    });
    Ok((TopicProofs { proofs: proofs.collect(), is_cut }, charge))
}
