//! How an outbox tells the requests that wait for a payment what has become of it.

use std::sync::Arc;

use tokio::sync::SetOnce;

use super::settlement::Outcome;

/// The future outcome of a pending payment.
#[derive(Clone, Debug, Default)]
pub struct Promise(Arc<SetOnce<Option<Outcome>>>);

impl Promise {
    /// Waits until the outcome is durable. `None` if the store went away first.
    pub async fn outcome(&self) -> Option<Outcome> {
        *self.0.wait().await
    }
}

/// The outbox's end of a [`Promise`]. Dropping it tells those who wait to try again.
#[derive(Debug, Default)]
pub struct Pledge(Promise);

impl Pledge {
    /// The end for one more request.
    pub fn promise(&self) -> Promise {
        self.0.clone()
    }

    /// Tells all who wait the `outcome`, which must be durable.
    pub fn keep(self, outcome: Outcome) {
        let _ = self.0.0.set(Some(outcome));
    }
}

impl Drop for Pledge {
    fn drop(&mut self) {
        let _ = self.0.0.set(None);
    }
}
