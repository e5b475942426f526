//! The requests that reads have at nodes, and the connections that carry them.
//!
//! A node counts the whole gateway as one client, which by default may have 256 requests. So a read
//! asks nodes only during its [`Turn`].
//!
//! Paying has connections of its own, and a reserve at each node, and never needs a turn.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tidelog_client::Client;

use super::{Application, Pool, Turn};
use crate::Refusal;

/// A read has up to two requests at a mirror, for pages and for attestations.
const TURNS: usize = 96;
/// For applications with few reads, whose polls would otherwise cut the others' downloads short.
const RESERVED_TURNS: usize = 24;
/// Untaken pages hold up the others on their connection, so each application has its own set of
/// connections. Those beyond this many share them.
const CONNECTION_SETS: usize = 8;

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
        Self::of(Arc::new(All {
            turns: Pool::with_reserve(TURNS, RESERVED_TURNS),
            clients,
            next_client: 0.into(),
        }))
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
        Turn::among(self.all.turns.clone(), self.application)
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
}
