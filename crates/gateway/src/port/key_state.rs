//! Asking about a key and cancelling it, within the time that HTTP and gRPC both allow.

use std::time::Duration;

use tokio::time::timeout;

use crate::Refusal;
use crate::audit::Attempt;
use crate::payments::{Payments, Status};

/// How long a request about one key waits for its answer.
pub const ANSWER_WAIT: Duration = Duration::from_secs(15);

/// What has become of `key`, after its `cancellation` if one is attempted.
pub async fn state_of(
    payments: &Payments,
    key: &str,
    cancellation: Option<&Attempt>,
) -> Result<Status, Refusal> {
    let find = async {
        let Some(attempt) = cancellation else { return payments.status(key).await };
        attempt.receive([true]).await?;
        payments.cancel(key).await
    };
    let too_slow = |_| Refusal::Interrupted("the disk or the log has not answered in time".into());
    timeout(ANSWER_WAIT, find).await.map_err(too_slow)?
}
