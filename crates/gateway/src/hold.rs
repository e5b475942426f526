//! Tells the operator when keys wait long for the check that follows a start.
//!
//! That check reads every slot since the stop, so it can take long, and cannot end while old slots are
//! unreadable. This only reports. Keys are still taken, and those on the disk keep the
//! [lookout](crate::lookout) at its check, also if a load balancer sends no more requests.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidelog_core::Slot;
use tokio::time::timeout;

use crate::Refusal;
use crate::outbox::{Condition, Handle, Standing};

/// Far longer than the check takes after an ordinary restart, which must not look like a fault.
const REPORT_AFTER: Duration = Duration::from_secs(10);
/// How often the report learns how far the check has got.
const UPDATE_EVERY: Duration = Duration::from_secs(1);

/// Clones share what they know.
#[derive(Clone, Default)]
pub struct Hold {
    /// The first slot that the check has not read, while keys have waited too long for it.
    unread: Arc<Mutex<Option<Slot>>>,
}

impl Hold {
    pub fn check(&self) -> Result<(), Refusal> {
        self.unread.lock().map_or(Ok(()), |unread| Err(Refusal::Held(unread)))
    }

    pub async fn watch(&self, outbox: &Handle) -> Infallible {
        let mut condition = outbox.condition();
        loop {
            let _ = condition.wait_for(holds_keys).await;
            let mut wait = REPORT_AFTER;
            while timeout(wait, condition.wait_for(|it| !holds_keys(it))).await.is_err() {
                let Ok(unread) = outbox.call(|it, _| Ok(it.unread())).await else { break };
                let unread = unread.unwrap_or_default();
                if self.unread.lock().replace(unread).is_none() {
                    tracing::warn!("{}", Refusal::Held(unread));
                }
                wait = UPDATE_EVERY;
            }
            *self.unread.lock() = None;
        }
    }
}

/// Every other standing that holds keys, and a halt, has a report of its own.
fn holds_keys(condition: &Condition) -> bool {
    condition.as_ref().is_ok_and(|usage| usage.has_held && usage.standing == Standing::Checked)
}
