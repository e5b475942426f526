//! What all requests use.

use std::time::Duration;

use tidelog_client::{Client, Key};
use tidelog_core::{Position, Receipt};
use tokio::time::timeout;

use super::caller::Caller;
use crate::Refusal;
use crate::outbox::Room;
use crate::payments::{Payments, Status};
use crate::reads::Reads;

/// How long a probe waits for the cluster to order something.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Shared {
    pub payments: Payments,
    pub reads: Reads,
    /// The one that pays, so that it and the probes share what they know of the head.
    client: Client,
}

impl Shared {
    pub fn new(payments: Payments, client: Client) -> Self {
        Self { payments, reads: Reads::new(client.separate()), client }
    }

    /// What has become of `key`, for a caller that asks about it.
    pub async fn ask(&self, caller: &Caller, key: Key, compact: bool) -> Result<Status, Refusal> {
        caller.may_ask(&key).await?;
        let _making = caller.permit.role().receipts.acquire().await;
        self.status(caller, key, compact).await
    }

    /// The same for a caller that has just paid under `key`.
    pub async fn status(
        &self,
        caller: &Caller,
        key: Key,
        compact: bool,
    ) -> Result<Status, Refusal> {
        let mut status = self.payments.status(key).await?;
        if let (Status::Saved(receipt), true) = (&mut status, compact) {
            // Whatever a validator says, this key is saved. So no error here may become a 404.
            **receipt = self.reads.client.compact_receipt(receipt.position()).await?;
        }
        caller.room_for_answer().await;
        Ok(status)
    }

    /// The verified receipt of any position.
    pub async fn receipt(
        &self,
        caller: &Caller,
        at: Position,
        compact: bool,
    ) -> Result<Receipt, Refusal> {
        caller.may_have_receipt(at).await?;
        let (_making, client) = (caller.permit.role().receipts.acquire().await, &self.reads.client);
        let receipt =
            if compact { client.compact_receipt(at).await } else { client.receipt(at).await };
        caller.room_for_answer().await;
        receipt.map_err(|error| match error {
            tidelog_client::Error::NotFound { .. } => Refusal::UnknownPosition(error.to_string()),
            error => error.into(),
        })
    }

    /// Succeeds if the outbox takes payments, and there is proof that the log has moved in the last seconds.
    pub async fn readiness(&self) -> Result<(), Refusal> {
        if self.payments.room()? == Room::Full {
            return Err(Refusal::Unready(Refusal::Full.to_string()));
        }
        let head = timeout(PROBE_TIMEOUT, self.client.head()).await;
        head.map_err(|_| Refusal::Cluster("no validator shows that the log moves".into()))??;
        Ok(())
    }
}
