//! The rounds whose writes are on their way to the disk. What a round shows to anybody waits here until its writes
//! are made, and those of all rounds before it. The machine goes on meanwhile.

use std::collections::VecDeque;
use std::future::pending;

use tidelog_chain::Action;
use tokio::task::{JoinHandle, spawn_blocking};

use super::messages::State;
use super::waiting::Waiting;
use crate::Error;
use crate::folder::Writes;

/// With more, a slow disk would have a long queue of small rounds, where few large ones need fewer syncs.
const MOST_ROUNDS: usize = 8;

/// Hands a result to its caller.
pub type Release = Box<dyn FnOnce() + Send>;

/// All that a round does beyond the process's memory and its folder.
pub struct Effects {
    pub actions: Vec<Action>,
    pub settled: Waiting,
    pub releases: Vec<Release>,
    pub state: State,
}

/// Oldest first, each with the task that makes its writes, until that has ended.
#[derive(Default)]
pub struct Rounds(VecDeque<(Option<Writing>, Effects)>);

type Writing = JoinHandle<Result<(), Error>>;

impl Rounds {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.0.len() >= MOST_ROUNDS
    }

    pub fn push(&mut self, writes: Option<Writes>, effects: Effects) {
        let Effects { actions, settled, releases, state } = &effects;
        let is_idle =
            writes.is_none() && actions.is_empty() && settled.is_empty() && releases.is_empty();
        match self.0.back_mut().filter(|_| is_idle) {
            Some((_, last)) => last.state = state.clone(),
            None => self.0.push_back((writes.map(|it| spawn_blocking(|| it.finish())), effects)),
        }
    }

    /// Waits until the oldest round may take effect. This may be cancelled without loss.
    pub async fn next(&mut self) -> Result<Effects, Error> {
        match self.0.front_mut() {
            Some((Some(writing), _)) => writing.await.map_err(|_| Error::Stopped)??,
            Some((None, _)) => {}
            None => pending().await,
        }
        Ok(self.0.pop_front().expect("it has a front").1)
    }
}
