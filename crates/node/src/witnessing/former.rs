//! A witness that the configuration no longer names (rule X18).
//!
//! It vouches for the disk until the new one has a stamp, and it stays [listed](Gate::former) until it is retired. It may
//! hang, which may be just why it was replaced, so a thread of its own calls it.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tidelog_protocol::Testimony;
use tidelog_protocol::wire::WitnessStamp;
use tidelog_store::{Site, Store};

use super::gate::Gate;
use super::place::HANGS_AFTER;
use super::trailing::INTERVAL;

pub(super) struct Former {
    pub site: Site,
    /// What each attempt to read it has found.
    answers: Receiver<Option<Testimony>>,
    said: Option<Testimony>,
    has_waited: bool,
    /// How long the first attempt to read it, and that to retire it, is waited for.
    patience: Duration,
    /// A stamp to retire it with, and a channel that closes after the first attempt.
    retire: Sender<(WitnessStamp, Sender<()>)>,
    /// It ends once the witness is retired, or this is dropped.
    thread: JoinHandle<()>,
}

impl Former {
    /// Reads the witness behind `gate` until it is told to retire that, and tries that until it succeeds.
    pub fn ask(mut gate: Gate, store: &Arc<Store>) -> Self {
        let ((answer, answers), (retire, orders)) = (mpsc::channel(), mpsc::channel());
        let (site, was_last, store) = (gate.site(), gate.is_that_of(store), Arc::downgrade(store));
        let thread = thread::spawn(move || {
            let (mut stamp, mut first_attempt, mut vouches) = (None, None::<Sender<()>>, false);
            loop {
                match stamp {
                    Some(stamp) if gate.retire(stamp).unwrap_or(false) => return,
                    None if !vouches => {
                        let said = store.upgrade().and_then(|it| gate.consult(&it).ok());
                        let said =
                            said.map(|it| Testimony { is_lost: it.is_lost || !was_last, ..it });
                        vouches = said.as_ref().is_some_and(|it| !it.is_lost);
                        _ = answer.send(said);
                    }
                    Some(_) if first_attempt.take().is_some() => tracing::warn!(
                        "finds no note at its former witness, {:?}: delete that note if it still exists",
                        gate.site()
                    ),
                    _ => {}
                }
                match orders.recv_timeout(INTERVAL) {
                    Ok((new, attempt)) => (stamp, first_attempt) = (Some(new), Some(attempt)),
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return,
                }
            }
        });
        // One that has been out of reach before must not hold up every start.
        let patience = if was_last { HANGS_AFTER } else { INTERVAL };
        Self { site, answers, said: None, has_waited: false, patience, retire, thread }
    }

    /// What it has last said.
    pub fn testimony(&mut self) -> Option<&Testimony> {
        let has_waited = std::mem::replace(&mut self.has_waited, true);
        let first =
            self.answers.recv_timeout(if has_waited { Duration::ZERO } else { self.patience });
        let last = first.into_iter().chain(self.answers.try_iter()).flatten().last();
        self.said = last.or(self.said.take());
        self.said.as_ref()
    }

    /// Begins to [retire](Gate::retire) it, and waits for the first attempt.
    pub fn retire(&self, stamp: WitnessStamp) {
        let (attempt, is_over) = mpsc::channel();
        _ = self.retire.send((stamp, attempt));
        _ = is_over.recv_timeout(self.patience);
    }

    /// Where it is, unless it is retired.
    pub fn unretired(&self) -> Option<Site> {
        (!self.thread.is_finished()).then(|| self.site.clone())
    }
}
