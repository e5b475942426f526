//! The witness that the journal names, once the configuration names another (rule X18).
//!
//! It vouches for the disk until the new one has a stamp. It may hang, which may be just why it was replaced, so a
//! thread of its own reads it.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use tidelog_protocol::Testimony;
use tidelog_protocol::wire::WitnessStamp;
use tidelog_store::Store;

use super::gate::Gate;
use super::place::HANGS_AFTER;
use super::trailing::INTERVAL;

pub(super) struct Former {
    /// What each attempt to read it has found.
    answers: Receiver<Option<Testimony>>,
    said: Option<Testimony>,
    /// How long the first attempt is waited for, and nothing after that.
    patience: Duration,
    retire: Sender<(WitnessStamp, Sender<()>)>,
}

impl Former {
    /// Reads the witness behind `gate` until that vouches or is retired.
    pub fn ask(mut gate: Gate, store: &Arc<Store>) -> Self {
        let ((answer, answers), (retire, retired)) = (mpsc::channel(), mpsc::channel());
        let store = Arc::downgrade(store);
        thread::spawn(move || {
            let mut vouches = false;
            let (stamp, done): (_, Sender<()>) = loop {
                if !vouches {
                    let said = gate.consult(&*store.upgrade()?).ok();
                    vouches = said.as_ref().is_some_and(|it| !it.is_lost);
                    _ = answer.send(said);
                }
                match retired.recv_timeout(INTERVAL) {
                    Err(RecvTimeoutError::Timeout) => {}
                    order => break order.ok()?,
                }
            };
            gate.retire(stamp).ok().filter(|()| vouches).and_then(|()| done.send(()).ok())
        });
        Self { answers, said: None, patience: HANGS_AFTER, retire }
    }

    /// What it has last said.
    pub fn testimony(&mut self) -> Option<&Testimony> {
        let first = self.answers.recv_timeout(std::mem::take(&mut self.patience)).ok();
        let last = first.into_iter().chain(self.answers.try_iter()).flatten().last();
        self.said = last.or(self.said.take());
        self.said.as_ref()
    }

    /// See [`Gate::retire`].
    pub fn retire(self, stamp: WitnessStamp) {
        let (done, is_done) = mpsc::channel();
        _ = self.retire.send((stamp, done));
        if is_done.recv_timeout(HANGS_AFTER).is_err() {
            tracing::warn!(
                "cannot reach the note of its former witness: delete that if it still exists"
            );
        }
    }
}
