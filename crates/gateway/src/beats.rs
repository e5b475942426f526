//! Proof of the log's beat for a gateway that waits for keys to expire (rule T6).
//!
//! A paying gateway learns the beat from its own order proofs. One that refuses new keys gets none.
//! A folder from before protocol 5 needs one fresh beat, from which its keys go on ageing. One whose
//! carriers have found its clock ahead needs the log's time, in case it was they who were wrong.

use std::convert::Infallible;
use std::time::Duration;

use tidelog_client::Client;

use crate::Refusal;
use crate::driver::Handle;

/// Each proof can take a barrier, whose slot every node keeps for good.
const INTERVAL: Duration = Duration::from_secs(5);
/// The driver's state changes with each group of payments, so to watch it would wake this task as often.
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Tells `driver` of recent beats whenever it waits for them.
pub async fn supply(driver: &Handle, client: &Client) -> Infallible {
    loop {
        if let Err(refusal) = supply_one(driver, client).await {
            tracing::debug!("the log's beat is unknown: {refusal}");
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

async fn supply_one(driver: &Handle, client: &Client) -> Result<(), Refusal> {
    while !driver.condition().map_err(Refusal::Halted)?.awaits_beats {
        tokio::time::sleep(LOOK_EVERY).await;
    }
    let head = client.chains().fetch_order(client.fresh_head().await?).await?;
    driver.note_block(head.block).await
}
