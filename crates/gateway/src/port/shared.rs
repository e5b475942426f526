//! What all requests use.

use std::sync::Arc;
use std::time::Duration;

use tidelog_client::Client;
use tidelog_listener::Budget;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::Refusal;
use crate::hold::Hold;
use crate::payments::Payments;
use crate::reads::Reads;

/// The bytes of large HTTP bodies that are on their way to the outbox.
const BODY_BYTES: usize = 32 << 20;
/// Open streams of submissions. Each can hold a request that waits for room.
const STREAMS: usize = 64;
/// How long a probe waits for the cluster to order something.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Shared {
    pub payments: Payments,
    pub reads: Reads,
    pub hold: Hold,
    pub bodies: Arc<Budget>,
    pub streams: Arc<Semaphore>,
    /// The one that pays, so that it and the probes share what they know of the head.
    client: Client,
}

impl Shared {
    pub fn new(payments: Payments, client: Client) -> Self {
        Self {
            payments,
            reads: Reads::new(client.separate()),
            hold: Hold::default(),
            bodies: Budget::new(BODY_BYTES),
            streams: Semaphore::new(STREAMS).into(),
            client,
        }
    }

    /// Succeeds if the outbox takes new payments, reads are not refused, there is proof that the
    /// log has moved in the last seconds, and no key has waited long for the check after a start.
    pub async fn readiness(&self) -> Result<(), Refusal> {
        let usage = self.payments.outbox.condition().borrow().clone().map_err(Refusal::Halted)?;
        usage.obstacle().map_or(Ok(()), |obstacle| Err(Refusal::NotReady(obstacle.into())))?;
        self.payments.read_access.check()?;
        let head = timeout(PROBE_TIMEOUT, self.client.head()).await;
        head.map_err(|_| Refusal::Cluster("no validator shows that the log moves".into()))??;
        // Last, since a log that has stopped holds keys too, and is then the better reason.
        self.hold.check().map_err(|held| Refusal::NotReady(held.into()))
    }
}
