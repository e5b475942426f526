//! Taking turns to download the same handover proofs, so that a thin link carries them about once.
//!
//! One download **leads**, and goes on for as long as it needs. Its source may be a liar that sends
//! slowly, so the others are tried beside it, one at a time and for a moment each. One that is much
//! quicker takes the lead.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{Mutex as Turn, oneshot};
use tokio::time::sleep;

use crate::meter::Arrived;

/// For how long the leader is left alone, and for how long another is then tried.
const HEAD_START: Duration = Duration::from_secs(1);
const TRIAL: Duration = Duration::from_secs(2);
/// That one takes the lead if it has brought so many times as much meanwhile.
const QUICKER: u64 = 2;
/// A download is moving while each second brings this much.
const MOVING_BYTES: u64 = 2000;

#[derive(Default)]
pub(crate) struct Downloads {
    /// What has come for the leader, and the end of a channel that it holds. Whoever has the lock is next.
    leader: Turn<Option<(Arrived, oneshot::Sender<()>)>>,
    moves: AtomicU64,
}

impl Downloads {
    /// A number that grows while any download is moving.
    pub fn moves(&self) -> u64 {
        self.moves.load(Relaxed)
    }

    /// The outcome of a `download`, for which this has `arrived`.
    pub async fn run<T>(&self, arrived: &Arrived, download: impl Future<Output = T>) -> T {
        let mut download = pin!(download);
        loop {
            let before = arrived.bytes();
            tokio::select! {
                outcome = &mut download => return outcome,
                () = sleep(Duration::from_secs(1)) => {}
            }
            self.moves.fetch_add((arrived.bytes() >= before + MOVING_BYTES).into(), Relaxed);
        }
    }

    /// The same, once it is its turn. It is `None` if another download has done better.
    pub async fn run_in_turn<T>(
        &self,
        arrived: &Arrived,
        download: impl Future<Output = T>,
    ) -> Option<T> {
        let (mut leader, mut download) =
            (self.leader.lock().await, pin!(self.run(arrived, download)));
        if let Some((leaders, lead)) = &mut *leader
            && tokio::time::timeout(HEAD_START, lead.closed()).await.is_err()
        {
            let before = leaders.bytes();
            tokio::select! {
                outcome = &mut download => return Some(outcome),
                () = lead.closed() => return None,
                () = sleep(TRIAL) => {}
            }
            if arrived.bytes() <= QUICKER * leaders.bytes().saturating_sub(before) {
                return None;
            }
        }
        let (lead, lost) = oneshot::channel();
        *leader = Some((arrived.clone(), lead));
        drop(leader);
        tokio::select! {
            outcome = download => Some(outcome),
            _ = lost => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::Arc;

    use futures::future::{FutureExt, select_all};
    use tokio::time::Instant;

    use super::*;

    /// The seconds until one of some sources has sent 1 MB, over a link that all share evenly.
    /// Each is given by the most kB that it sends in a second.
    async fn seconds(link_kb: usize, sources: &[usize]) -> u64 {
        let (downloads, active, began) = (Downloads::default(), Cell::new(0), Instant::now());
        struct Active<'a>(&'a Cell<usize>);
        impl Drop for Active<'_> {
            fn drop(&mut self) {
                self.0.update(|it| it - 1);
            }
        }
        let fetch = async |kb: usize| loop {
            let arrived = Arrived::new(Arc::default(), Arc::default());
            let download = async {
                let _active = (active.update(|it| it + 1), Active(&active));
                while arrived.bytes() < 1_000_000 {
                    sleep(Duration::from_millis(100)).await;
                    arrived.add(100 * kb.min(link_kb / active.get()));
                }
            };
            if downloads.run_in_turn(&arrived, download).await.is_some() {
                break;
            }
        };
        select_all(sources.iter().map(|kb| fetch(*kb).boxed_local())).await;
        began.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn many_honest_sources_cost_a_thin_link_less_than_twice_the_time_of_one() {
        assert_eq!(seconds(50, &[1000]).await, 20);
        assert!(seconds(50, &[1000; 64]).await < 35);
    }

    #[tokio::test(start_paused = true)]
    async fn each_liar_that_hangs_or_trickles_costs_a_few_seconds() {
        assert!(seconds(50, &[0, 1, 3, 1000]).await < 45);
        assert!(seconds(5000, &[0, 1, 10, 1000]).await < 11);
    }
}
