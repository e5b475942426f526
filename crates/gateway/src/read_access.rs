//! Whether any validator lets the gateway read.
//!
//! Any payment may have to be sent twice, and only a [search](crate::searches) can settle it then. So a
//! gateway that may not read takes no new payment, which it could leave pending for good.

use std::convert::Infallible;
use std::time::Duration;

use prometheus_client::metrics::gauge::Gauge;
use tidelog_client::Client;
use tokio::time::{sleep, timeout};

use crate::Refusal;
use crate::metrics::Metrics;

const ASK_EVERY: Duration = Duration::from_secs(5);
/// How long a start waits for the first answer. It must not depend on a validator.
const FIRST_ANSWER: Duration = Duration::from_secs(1);

/// Clones share what they know.
#[derive(Clone)]
pub struct ReadAccess {
    client: Client,
    /// 1 while reads are refused. A validator that is away changes nothing.
    cannot_read: Gauge,
}

impl ReadAccess {
    pub fn new(client: Client, metrics: &Metrics) -> Self {
        Self { client, cannot_read: metrics.cannot_read.clone() }
    }

    pub fn check(&self) -> Result<(), Refusal> {
        if self.cannot_read.get() == 0 { Ok(()) } else { Err(Refusal::CannotRead) }
    }

    /// To be called before the first request is served.
    pub async fn look_first(&self) {
        let _ = timeout(FIRST_ANSWER, self.look()).await;
    }

    pub async fn watch(&self) -> Infallible {
        loop {
            sleep(ASK_EVERY).await;
            self.look().await;
        }
    }

    async fn look(&self) {
        let Ok(may_read) = self.client.may_read().await else { return };
        if self.cannot_read.set((!may_read).into()) == 0 && !may_read {
            tracing::error!("{}", Refusal::CannotRead);
        }
    }
}
