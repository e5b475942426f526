//! The rounds whose writes are on their way to the disk. What a round shows to anybody waits here until its writes
//! are made, and those of all rounds before it. The machine goes on meanwhile, and all that it does while the disk
//! is busy makes one round, with one sync of each file.

use std::collections::VecDeque;
use std::future::pending;

use tidelog_chain::{Action, Role};
use tidelog_core::Slot;
use tokio::task::{JoinHandle, spawn_blocking};

use super::messages::State;
use super::waiting::Waiting;
use crate::Error;
use crate::folder::Writes;

/// One is being written, and the next is ready for the disk. More would only add syncs.
const MOST_ROUNDS: usize = 2;

/// Hands a result to its caller.
pub type Release = Box<dyn FnOnce() + Send>;

/// All that a round does beyond the process's memory and its folder.
#[derive(Default)]
pub struct Effects {
    pub actions: Vec<Action>,
    pub settled: Waiting,
    pub releases: Vec<Release>,
    pub state: State,
}

impl Effects {
    fn has_only_state(&self) -> bool {
        self.actions.is_empty() && self.settled.is_empty() && self.releases.is_empty()
    }

    /// What callers wait for in the state. They only look at the rest.
    fn standing(&self) -> (Role, Slot) {
        (self.state.role, self.state.next_slot)
    }
}

#[derive(Default)]
pub struct Rounds {
    /// Oldest first, each with the task that makes its writes, until that has ended.
    waiting: VecDeque<(Option<Writing>, Effects)>,
    /// The standing of the last round that has taken effect.
    shown: Option<(Role, Slot)>,
}

type Writing = JoinHandle<Result<(), Error>>;

impl Rounds {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.waiting.len() >= MOST_ROUNDS
    }

    pub fn push(&mut self, writes: Option<Writes>, effects: Effects) {
        let is_idle = writes.is_none() && effects.has_only_state();
        match self.waiting.back_mut().filter(|_| is_idle) {
            Some((_, last)) => last.state = effects.state,
            None => {
                self.waiting.push_back((writes.map(|it| spawn_blocking(|| it.finish())), effects))
            }
        }
    }

    /// Whether to wait for the [`next`](Self::next) round. Most rounds only take keys in, and nobody waits for those.
    /// They take effect once the thread has woken for something else, which is at its next tick at the latest.
    pub fn is_worth_waking_for(&self) -> bool {
        // An exclusion ends all waits, so a stale one would end those that have begun since.
        let is_awaited = |it: &Effects| {
            !it.has_only_state()
                || Some(it.standing()) != self.shown
                || it.state.exclusion().is_some()
        };
        self.is_full()
            || self.waiting.front().is_some_and(|it| it.0.as_ref().is_none_or(Writing::is_finished))
            || self.waiting.iter().any(|(_, effects)| is_awaited(effects))
    }

    /// Waits until the oldest round may take effect. This may be cancelled without loss.
    pub async fn next(&mut self) -> Result<Effects, Error> {
        match self.waiting.front_mut() {
            Some((Some(writing), _)) => writing.await.map_err(|_| Error::Stopped)??,
            Some((None, _)) => {}
            None => pending().await,
        }
        let (_, effects) = self.waiting.pop_front().expect("it has a front");
        self.shown = Some(effects.standing());
        Ok(effects)
    }
}
