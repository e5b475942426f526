//! The package's `timeout` for reads: a call outlasts any outage that is shorter, and no longer one.
//!
//! The library has no such limit. Its single calls fail as soon as enough validators have, and its followers
//! wait for ever.

use std::pin::pin;
use std::time::Duration;

use pyo3::prelude::*;
use tidelog_client::{Client, Error, Read};
use tidelog_core::{Position, Slot};
use tokio::time::{Instant, sleep};

use crate::failure::{exception, unanswered};

const PAUSE: Duration = Duration::from_millis(200);
/// The library gives up at the same timeout, and knows why. It may need this much longer to rule out a handover.
const MOST_GRACE: Duration = Duration::from_secs(3);
/// An answer that comes more slowly than this is being held back, and not just on a thin link.
const THINNEST_BYTES_PER_SECOND: f64 = 4000.0;

/// A client, and how long its calls may get nowhere.
#[derive(Clone)]
pub struct Patience {
    pub client: Client,
    pub timeout: Duration,
}

impl Patience {
    /// Makes `call` again for as long as its sources are unavailable.
    pub async fn ask<T, F>(&self, call: impl Fn() -> F) -> PyResult<T>
    where
        F: Future<Output = Result<T, Error>>,
    {
        self.repeat(call, Error::may_pass).await
    }

    /// Waits for a follower's next `page`, for as long as anybody answers a read of nothing. That tells an
    /// idle log from an outage. For one that `has_topic`, a lack of attestations is an outage too.
    pub async fn follow<T>(
        &self,
        page: impl Future<Output = Option<Result<T, Error>>>,
        has_topic: bool,
    ) -> PyResult<T> {
        let from = Position { slot: Slot(u64::MAX), index: 0 };
        let nothing = Read { from, verify: false, ..Read::default() };
        let probe = || async {
            match self.client.alerts().waiting.filter(|_| has_topic) {
                Some(why) => Err(Error::Unattested(why)),
                None => self.client.read(nothing).next().await.transpose(),
            }
        };
        let outage = async {
            loop {
                sleep(self.timeout / 8).await;
                self.repeat(probe, |_| true).await?;
            }
        };
        tokio::select! {
            page = page => page.unwrap_or(Err(Error::Stopped)).map_err(exception),
            error = outage => error,
        }
    }

    async fn repeat<T, F>(&self, call: impl Fn() -> F, may_pass: fn(&Error) -> bool) -> PyResult<T>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let (began, mut silence, mut trouble) = (Instant::now(), pin!(self.silence()), None);
        while began.elapsed() < self.timeout {
            tokio::select! {
                result = call() => match result {
                    Err(error) if may_pass(&error) => trouble = Some(error),
                    result => return result.map_err(exception),
                },
                () = &mut silence => break,
            }
            sleep(PAUSE).await;
        }
        Err(unanswered(self.timeout, trouble))
    }

    /// Returns after a whole timeout in which no answer was arriving.
    async fn silence(&self) {
        let received = || self.client.traffic().iter().map(|it| it.received_bytes).sum::<u64>();
        let least = THINNEST_BYTES_PER_SECOND * self.timeout.as_secs_f64();
        loop {
            let before = received();
            sleep(self.timeout).await;
            if (received() - before) as f64 <= least {
                return sleep(MOST_GRACE.min(self.timeout / 4)).await;
            }
        }
    }
}
