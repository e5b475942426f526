//! Tells an upload that has stalled from one on a thin link.

use std::time::Duration;

use axum::body::BodyDataStream;
use bytes::Bytes;
use futures::TryStreamExt;
use tokio::time::{Instant, timeout_at};

/// What must arrive in each period. If any byte would do, a trickle could hold its memory for days.
const STEP_BYTES: usize = 32 << 10;

/// A message has fallen behind its [`Pace`].
#[derive(Debug, thiserror::Error)]
#[error("less than {} KiB of an upload has arrived in {} s", STEP_BYTES >> 10, .0.as_secs())]
pub struct Stalled(Duration);

/// The slowest that one message may arrive.
pub struct Pace {
    period: Duration,
    deadline: Instant,
    bytes: usize,
}

impl Pace {
    /// From now on, each 32 KiB must come within `period`, and then the rest.
    pub fn new(period: Duration) -> Self {
        Self { period, deadline: Instant::now() + period, bytes: 0 }
    }

    /// What `body` gives next.
    pub async fn next(
        &mut self,
        body: &mut BodyDataStream,
    ) -> Result<Result<Option<Bytes>, axum::Error>, Stalled> {
        if self.bytes >= STEP_BYTES {
            *self = Self::new(self.period);
        }
        let part =
            timeout_at(self.deadline, body.try_next()).await.map_err(|_| Stalled(self.period))?;
        if let Ok(Some(part)) = &part {
            self.bytes += part.len();
        }
        Ok(part)
    }
}
