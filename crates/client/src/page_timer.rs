//! How long a reader waits for one page. A receipt is waited for in the same way.
//!
//! A page can hold a whole batch, which takes minutes on a thin link. So it is silence that fails a
//! validator. But a liar could send a page just fast enough not to be silent. So with failover a page
//! that is still arriving is cut off too, which counts against nobody, and the next attempt gets longer.

use std::pin::pin;
use std::time::Duration;

use tidelog_api::MAX_RESPONSE_BYTES;
use tidelog_core::ValidatorId;
use tokio::time::{Instant, timeout};

use crate::Error;
use crate::connection::Arrived;

/// A page that comes more slowly than this is being held back, and not just on a thin link.
const THINNEST_BYTES_PER_SECOND: u64 = 4000;
/// At that rate the largest answer has come by then. Whatever still arrives is something else.
const LONGEST: Duration =
    Duration::from_secs(MAX_RESPONSE_BYTES as u64 / THINNEST_BYTES_PER_SECOND + 1);
/// How much longer each attempt may take. It does not double, or a few liars in a row could take hours.
const GROWTH: Duration = Duration::from_secs(30);

/// Why no page came.
pub enum Interruption {
    Failed(Error),
    /// The attempt is over, through no fault of the validator.
    CutOff,
}

impl From<Error> for Interruption {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

pub struct PageTimer {
    /// For how long a page may keep arriving.
    allowed: Duration,
}

impl PageTimer {
    /// Without failover there is nobody else to ask, so nothing is cut off.
    pub fn new(failover: bool) -> Self {
        Self { allowed: if failover { Duration::ZERO } else { Duration::MAX } }
    }

    /// Waits for `page`, unless next to nothing has `arrived` from `validator` in a time of `silence`.
    pub async fn wait<T>(
        &mut self,
        validator: ValidatorId,
        silence: Duration,
        arrived: &Arrived,
        page: impl Future<Output = tonic::Result<T>>,
    ) -> Result<T, Interruption> {
        let (mut page, start) = (pin!(page), Instant::now());
        loop {
            let before = arrived.bytes();
            if let Ok(page) = timeout(silence, &mut page).await {
                return Ok(page.map_err(|status| Error::from_status(validator, &status))?);
            }
            if arrived.bytes() - before <= THINNEST_BYTES_PER_SECOND * silence.as_secs().max(1) {
                let why = format!("no answer within {silence:?}");
                return Err(Error::unavailable(validator, why).into());
            }
            if start.elapsed() >= LONGEST {
                return Err(Error::unavailable(validator, "its answer does not end").into());
            }
            if start.elapsed() >= self.allowed {
                self.allowed += GROWTH;
                return Err(Interruption::CutOff);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// All that comes from a validator counts towards its receipt, and it can send frames that mean nothing.
    #[tokio::test(start_paused = true)]
    async fn bytes_that_never_make_an_answer_do_not_hold_a_pinned_client_for_ever() {
        let (arrived, second) = (Arrived::default(), Duration::from_secs(1));
        let noise = async {
            for _ in 0..2 * LONGEST.as_secs() {
                arrived.add(&[0; 2 * THINNEST_BYTES_PER_SECOND as usize]);
                tokio::time::sleep(second).await;
            }
            Ok(())
        };
        let end = PageTimer::new(false).wait(ValidatorId(0), 30 * second, &arrived, noise).await;
        assert!(matches!(end, Err(Interruption::Failed(_))));
    }
}
