//! Proof of where the account's chain ends, without which no key is called unknown (rule X9).

use std::time::Duration;

use tidelog_core::Slot;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// The least time from one barrier to the next. Each takes a slot, which every node keeps for good.
const INTERVAL: Duration = Duration::from_millis(100);

/// The way to a task that orders one barrier at a time, for all who have asked until then.
///
/// No caller's timeout cancels a barrier. If it did, then after a stall each would be begun by the caller who
/// has waited longest, and none would ever end.
#[derive(Clone)]
pub struct ChainEnd {
    /// How many calls there have been.
    calls: watch::Sender<u64>,
    /// The newest answer, and how many calls there had been when it was asked for.
    newest: watch::Receiver<(u64, Option<Slot>)>,
}

impl ChainEnd {
    /// Starts the task, which ends when all clones are gone.
    pub fn start<F>(prove: impl Fn() -> F + Send + 'static) -> Self
    where
        F: Future<Output = Option<Slot>> + Send,
    {
        let ((calls, mut called), (answers, newest)) =
            (watch::channel(0), watch::channel((0, None)));
        tokio::spawn(async move {
            while called.changed().await.is_ok() {
                let (began, covered) = (Instant::now(), *called.borrow_and_update());
                answers.send_replace((covered, prove().await));
                sleep_until(began + INTERVAL).await;
            }
        });
        Self { calls, newest }
    }

    /// A slot below which the chain has all that counted before this call, unless no validator proves one.
    pub async fn fresh(&self) -> Option<Slot> {
        let mut earlier = 0;
        self.calls.send_modify(|calls| earlier = std::mem::replace(calls, *calls + 1));
        self.newest.clone().wait_for(|(covered, _)| *covered > earlier).await.ok()?.1
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use futures::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    /// What calls get that come every 10 ms for 30 s and wait for 5 s, if the log stands still for `stall_ms`
    /// and a barrier then takes `save_ms`. A slot stands for the millisecond at which its barrier was asked for.
    async fn answers(stall_ms: u64, save_ms: u64) -> Vec<(u64, Option<Slot>)> {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let end = &ChainEnd::start(move || async move {
            let asked = start.elapsed();
            sleep_until(start + asked.max(ms(stall_ms)) + ms(save_ms)).await;
            Some(Slot(asked.as_millis() as u64))
        });
        join_all((0..30_000).step_by(10).map(|at| async move {
            sleep(ms(at)).await;
            (at, timeout(ms(5000), end.fresh()).await.ok().flatten())
        }))
        .await
    }

    #[tokio::test(start_paused = true)]
    async fn every_call_after_a_stall_gets_an_end_that_is_no_older_than_itself() {
        for (at, end) in answers(7000, 500).await {
            assert!(end.map_or(at < 7000, |end| end >= Slot(at)), "{end:?} at {at} ms");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn calls_add_at_most_ten_slots_a_second_to_a_quick_log() {
        let ends = BTreeSet::from_iter(answers(0, 1).await.into_iter().map(|it| it.1.unwrap()));
        assert!(ends.len() <= 301, "{}", ends.len());
    }
}
