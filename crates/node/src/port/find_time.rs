//! Finding where the log's time reaches a minute (rule X16). It takes only blocks, so a validator that only votes can answer.

use std::time::Duration;

use tidelog_api::{FoundTime, TimeRequest};
use tidelog_core::{TimeProof, Timestamp};
use tokio::time::timeout;

use super::head::head;
use super::permit::Permit;
use super::rejection::Rejection;
use super::shared::Services;
use super::storage::off_runtime;

const TIMEOUT: Duration = Duration::from_secs(10);

pub async fn find_time(
    services: &Services,
    permit: &Permit,
    request: TimeRequest,
) -> Result<FoundTime, Rejection> {
    let time =
        Timestamp::try_from(request.time).map_err(|why| Rejection::Invalid(why.to_string()))?;
    if let Some(proof) = prove(services, permit, time).await? {
        return Ok(proof.into());
    }
    // Only a barrier shows that this node does not just lag. The time may have come by then.
    let barrier = Some(head(services, permit, &request.challenge).await?);
    let proof = prove(services, permit, time).await?;
    Ok(proof.map_or(FoundTime { barrier, ..FoundTime::default() }, Into::into))
}

/// `None` if the newest block here is earlier than `time`.
async fn prove(
    services: &Services,
    permit: &Permit,
    time: Timestamp,
) -> Result<Option<TimeProof>, Rejection> {
    let store = services.order.store.clone();
    let search = move || {
        let (blocks, newest) = (store.blocks(), store.blocks().newest().ok()?);
        let Some(newest) = newest.filter(|it| it.block.time() >= Some(time)) else {
            return Some(None);
        };
        Some(Some((blocks.around(time).ok()??, newest.block.number)))
    };
    let lacking =
        || Rejection::Unavailable(format!("this {} lacks the blocks of {time}", services.role()));
    let Some(([parent, block], newest)) = off_runtime(search).await?.ok_or_else(lacking)? else {
        return Ok(None);
    };
    let late =
        |_| Rejection::Unavailable(format!("too few validators answer this one to prove {time}"));
    let acks =
        timeout(TIMEOUT, services.order.acks.on(&block, newest, permit)).await.map_err(late)??;
    Ok(Some(TimeProof { parent, block, acks }))
}
