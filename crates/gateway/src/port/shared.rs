//! What all requests use.

use std::time::Duration;

use tidelog_client::Client;
use tidelog_core::Digest;
use tokio::time::timeout;

use crate::Refusal;
use crate::metrics::Metrics;
use crate::payments::Payments;
use crate::reads::Reads;

/// How long a probe waits for the cluster to order something.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Shared {
    payments: Option<Payments>,
    pub reads: Reads,
    pub metrics: Metrics,
    /// For probes, which no reader must hold up.
    client: Client,
}

impl Shared {
    /// Without `payments` the gateway only reads.
    pub fn new(payments: Option<Payments>, client: Client, metrics: Metrics) -> Self {
        Self { payments, reads: Reads::new(client.separate()), metrics, client }
    }

    pub fn payments(&self) -> Result<&Payments, Refusal> {
        self.payments.as_ref().ok_or(Refusal::OnlyReads)
    }

    /// Succeeds if there is proof that the log has moved in the last seconds, and a gateway that pays takes new keys.
    pub async fn readiness(&self) -> Result<(), Refusal> {
        self.payments.as_ref().map_or(Ok(()), Payments::readiness)?;
        let head = timeout(PROBE_TIMEOUT, self.client.head()).await;
        head.map_err(|_| Refusal::Cluster("no validator shows that the log moves".into()))??;
        Ok(())
    }

    /// The identity of the cluster in which it pays.
    pub fn cluster_id(&self) -> Digest {
        self.client.cluster().committee.id()
    }

    /// The newest epoch, and the tables that take a cluster file there from the epoch `after`.
    pub fn handovers(&self, after: u64) -> (u64, String) {
        let cluster = self.client.cluster();
        (cluster.epoch(), cluster.handover_tables(after))
    }

    pub fn render_metrics(&self) -> String {
        self.payments.iter().for_each(Payments::measure);
        self.metrics.render()
    }
}
