//! The requests that reads have at nodes, and the connections that carry them.
//!
//! A node counts the whole gateway as one client, which by default may have 256 requests. So a read
//! asks nodes only while it has one of [`TURNS`]. While no read waits, each keeps its turn for as
//! long as it likes. Otherwise a read closes its requests, and goes on at its next turn:
//!
//! - at once, if its application holds at least two turns more than one that waits;
//! - if it follows the log, after [`QUANTUM`] and its first page, so that every turn gets further.
//!
//! Paying has connections of its own, and a reserve at each node, and never needs a turn.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tidelog_client::Client;
use tokio::time::{Instant, sleep, timeout};

use super::{Application, Pool, Share};
use crate::Refusal;

/// A read has two requests at a mirror, for pages and for attestations. That leaves a quarter of
/// the 256 to short questions, and to the firm's other programs.
const TURNS: usize = 96;
/// Untaken pages hold up the others on their connection, so each application has its own set of
/// connections. Those beyond this many share them.
const CONNECTION_SETS: usize = 8;
const QUANTUM: Duration = Duration::from_millis(500);
/// How long a follower keeps a turn in which no page comes. That doubles each time, since the page
/// may be on its way over a thin link.
const FIRST_PATIENCE: Duration = Duration::from_secs(5);
/// How often a read looks whether it must make way, while another waits.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// How long a read waits for a turn, unless it follows.
const TURN_WAIT: Duration = Duration::from_secs(20);

/// One application's way to the nodes, for reading.
#[derive(Clone)]
pub struct Upstream {
    pub application: Application,
    pub client: Client,
    all: Arc<All>,
}

struct All {
    turns: Arc<Pool>,
    clients: [Client; CONNECTION_SETS],
    next_client: AtomicUsize,
}

impl Upstream {
    pub fn new(client: &Client) -> Self {
        let clients = std::array::from_fn(|_| client.separate());
        Self::of(Arc::new(All { turns: Pool::new(TURNS), clients, next_client: 0.into() }))
    }

    pub fn for_another_application(&self) -> Self {
        Self::of(self.all.clone())
    }

    fn of(all: Arc<All>) -> Self {
        let client = all.clients[all.next_client.fetch_add(1, Relaxed) % CONNECTION_SETS].clone();
        Self { application: Application::unique(), client, all }
    }

    /// The turns of a new read, which holds none yet.
    pub fn turn(&self) -> Turn {
        Turn { upstream: self.clone(), held: None, patience: FIRST_PATIENCE }
    }

    /// The outcome of `call`, which is made again if it loses its turn.
    pub async fn ask<F: Future>(&self, call: impl Fn() -> F) -> Result<F::Output, Refusal> {
        let mut turn = self.turn();
        loop {
            if let Some(outcome) = turn.run(false, call()).await? {
                return Ok(outcome);
            }
        }
    }

    /// Whether any application has been reading since the call that has left its `mark`.
    pub fn was_used_since(&self, mark: &mut u64) -> bool {
        self.all.turns.was_used_since(mark)
    }

    /// A turn that is never taken away.
    pub async fn hold(&self) -> Result<Share, Refusal> {
        let turn = timeout(TURN_WAIT, self.all.turns.take(self.application, 1));
        turn.await.map_err(|_| Refusal::Busy)
    }
}

/// The right of one read to have requests at nodes.
pub struct Turn {
    upstream: Upstream,
    held: Option<Held>,
    patience: Duration,
}

struct Held {
    share: Share,
    since: Instant,
    has_got_further: bool,
}

impl Turn {
    /// Waits for a turn unless it holds one, and then for a `step` of its read. That is `None` if
    /// the turn has ended first, and the caller must then close its requests.
    pub async fn run<F: Future>(
        &mut self,
        follows: bool,
        step: F,
    ) -> Result<Option<F::Output>, Refusal> {
        let Self { upstream, held, patience } = self;
        let turns = &upstream.all.turns;
        let turn = match held {
            Some(turn) => turn,
            None => {
                let share = match follows {
                    true => turns.take(upstream.application, 1).await,
                    false => upstream.hold().await?,
                };
                held.insert(Held { share, since: Instant::now(), has_got_further: false })
            }
        };
        let length = if turn.has_got_further { QUANTUM } else { *patience };
        let is_over = || follows && turn.since.elapsed() >= length && turn.share.is_awaited();
        let end = async {
            turns.contended().await;
            while !(turn.share.is_unfair() || is_over()) {
                sleep(LOOK_EVERY).await;
                turns.contended().await;
            }
        };
        tokio::select! {
            biased;
            () = end => {}
            outcome = step => {
                (turn.has_got_further, *patience) = (true, FIRST_PATIENCE);
                return Ok(Some(outcome));
            }
        }
        if turn.since.elapsed() >= *patience && !turn.has_got_further {
            *patience = patience.saturating_mul(2);
        }
        *held = None;
        Ok(None)
    }

    /// Its read has closed its requests.
    pub fn give_back(&mut self) {
        self.held = None;
    }

    pub fn application(&self) -> Application {
        self.upstream.application
    }
}
