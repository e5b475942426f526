//! The right of one read to have requests at nodes.
//!
//! While no read waits, each keeps its turn for as long as it likes. Otherwise a read closes its
//! requests, and goes on at its next turn: at once if its application holds at least two turns more
//! than one that waits, and else after some time. **No turn ends before its first page,** unless
//! it has waited for that twice as long as the last one. So reads get on however thin the link is.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::{Application, Pool, Share};
use crate::Refusal;

/// How long a follower keeps a turn that is awaited, and how long any other read does. That one
/// loses what it has read ahead, and mostly ends by itself.
const FOLLOWERS_TIME: Duration = Duration::from_millis(500);
const READS_TIME: Duration = Duration::from_secs(5);
/// A read that is behind keeps it for so many times what its first page took, or a thin link would
/// carry mostly what is thrown away.
const FIRST_PAGES: u32 = 4;
/// How long a read keeps a turn in which no page comes. That doubles each time, since the page
/// may be on its way over a thin link.
const FIRST_PATIENCE: Duration = Duration::from_secs(5);
/// How often a read looks whether it must make way, while another waits.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// How long a request waits for its first turn, unless it follows.
pub const TURN_WAIT: Duration = Duration::from_secs(20);

pub struct Turn {
    turns: Arc<Pool>,
    pub application: Application,
    /// Whether its read follows, and has all that its source had.
    pub is_at_tip: bool,
    held: Option<Held>,
    has_begun: bool,
    patience: Duration,
}

struct Held {
    share: Share,
    since: Instant,
    /// How long its first page took.
    first_page: Option<Duration>,
}

impl Turn {
    /// For a new request, which holds none yet.
    pub fn among(turns: Arc<Pool>, application: Application) -> Self {
        Self {
            turns,
            application,
            is_at_tip: false,
            held: None,
            has_begun: false,
            patience: FIRST_PATIENCE,
        }
    }

    /// Waits for a turn unless it holds one, and then for a `step` of its read. That is `None` if
    /// the turn has ended first, and the caller must then close its requests.
    pub async fn run<F: Future>(
        &mut self,
        follows: bool,
        step: F,
    ) -> Result<Option<F::Output>, Refusal> {
        let Self { turns, application, is_at_tip, held, has_begun, patience } = self;
        let turn = match held {
            Some(turn) => turn,
            None => {
                let limit = if follows || *has_begun { Duration::MAX } else { TURN_WAIT };
                let share = timeout(limit, turns.take(*application, 1)).await;
                let share = share.map_err(|_| Refusal::Busy)?;
                *has_begun = true;
                held.insert(Held { share, since: Instant::now(), first_page: None })
            }
        };
        let is_over = || {
            let (share, time) = (&turn.share, turn.since.elapsed());
            match (turn.first_page, follows) {
                (Some(_), _) if share.is_unfair() => true,
                (Some(_), true) if *is_at_tip => time >= FOLLOWERS_TIME && share.is_awaited(),
                (Some(took), true) => {
                    time >= FOLLOWERS_TIME.max(FIRST_PAGES * took) && share.is_awaited()
                }
                (Some(took), false) => {
                    time >= READS_TIME.max(FIRST_PAGES * took) && share.is_awaited()
                }
                (None, true) => time >= *patience && share.is_awaited(),
                // It fails by itself if nothing arrives.
                (None, false) => time >= *patience && share.is_unfair(),
            }
        };
        let end = async {
            turns.contended().await;
            while !is_over() {
                sleep(LOOK_EVERY).await;
                turns.contended().await;
            }
        };
        tokio::select! {
            biased;
            () = end => {}
            outcome = step => {
                turn.first_page.get_or_insert(turn.since.elapsed());
                *patience = FIRST_PATIENCE;
                return Ok(Some(outcome));
            }
        }
        if turn.first_page.is_none() {
            *patience = patience.saturating_mul(2);
        }
        *held = None;
        Ok(None)
    }

    /// Its read has closed its requests.
    pub fn give_back(&mut self) {
        self.held = None;
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// How long a read takes for so many `pages`, each of which needs its turn for `time`.
    async fn read(mut turn: Turn, follows: bool, mut pages: u32, time: Duration) -> Duration {
        let began = Instant::now();
        while pages > 0 {
            pages -= u32::from(turn.run(follows, sleep(time)).await.unwrap().is_some());
        }
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn polls_cut_no_page_of_another_application_short() {
        let (turns, page) = (Pool::with_reserve(8, 6), Duration::from_secs(20));
        let [books, poller] = [(); 2].map(|()| Application::unique());
        let turn = |application| Turn::among(turns.clone(), application);
        let poll = async {
            loop {
                sleep(page / 200).await;
                read(turn(poller), false, 1, page / 200).await;
            }
        };
        tokio::select! {
            times = join_all((0..8).map(|_| read(turn(books), false, 3, page))) => {
                assert_eq!(times, [3 * page; 8]);
            }
            () = sleep(10 * page) => panic!("a read starves"),
            () = poll => {}
        }
    }

    #[tokio::test(start_paused = true)]
    async fn every_read_gets_its_pages_however_slow_they_are_and_a_modest_one_does_not_wait() {
        let second = Duration::from_secs(1);
        for (follows, time) in [(true, second / 10), (true, 100 * second), (false, second)] {
            let (turns, [modest, one, other]) =
                (Pool::with_reserve(8, 6), [(); 3].map(|()| Application::unique()));
            let turn = |application| Turn::among(turns.clone(), application);
            let greedy =
                [one, other].repeat(10).into_iter().map(|it| read(turn(it), follows, 30, time));
            let all = timeout(300 * time, join_all(greedy));
            let modest = async {
                sleep(second / 4).await;
                read(turn(modest), true, 20, second / 10).await
            };
            let (all, modest) = tokio::join!(all, modest);
            assert!(all.is_ok() && modest <= 2 * second + 2 * LOOK_EVERY, "{time:?}: {modest:?}");
        }
    }
}
