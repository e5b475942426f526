//! An answer that a task makes part by part, while its application may be slow to take them.
//!
//! A stream is not polled while its application is slow, so only a task can notice that.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, stream};
use tidelog_listener::Charge;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::Refusal;

/// A read that has waited this long for its application closes its requests. Their untaken pages
/// would use up the gateway's room for answers at a node, which all applications share.
const PAUSE_AFTER: Duration = Duration::from_millis(250);

/// The outcome of `wait`, which depends on an application. If that is slow, `pause` is called.
pub async fn wait_or_pause<T>(wait: impl Future<Output = T>, pause: impl FnOnce()) -> T {
    let mut wait = pin!(wait);
    if let Ok(outcome) = timeout(PAUSE_AFTER, &mut wait).await {
        return outcome;
    }
    pause();
    wait.await
}

/// It holds one part at a time.
pub struct Outlet(mpsc::Sender<Result<(Bytes, Charge), Refusal>>);

impl Outlet {
    /// The parts that `make` sends, and then its error. Its task ends with the stream.
    pub fn stream<M, F>(make: M) -> impl Stream<Item = Result<Bytes, Refusal>> + use<M, F>
    where
        M: FnOnce(Self) -> F,
        F: Future<Output = Result<(), Refusal>> + Send + 'static,
    {
        let (sender, parts) = mpsc::channel(1);
        let making = make(Self(sender.clone()));
        let task = JoinSet::from_iter([async move {
            if let Err(refusal) = making.await {
                drop(sender.send(Err(refusal)).await);
            }
        }]);
        stream::unfold((parts, task), async |(mut parts, task)| {
            // The connection charges a part from here on.
            let part = parts.recv().await?.map(|(part, _charge)| part);
            Some((part, (parts, task)))
        })
    }

    /// Waits until the last part has been taken.
    pub async fn ready(&self) {
        drop(self.0.reserve().await);
    }

    pub async fn send(&self, part: (Bytes, Charge)) {
        drop(self.0.send(Ok(part)).await);
    }
}
