//! The witness that the journal names, once the configuration names another (rule X18).
//!
//! It vouches for the disk until the new one has a stamp. It may hang, which may be just why it was replaced, so a
//! thread of its own reads it.

use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Instant;

use tidelog_protocol::Testimony;
use tidelog_store::Store;

use super::gate::Gate;
use super::place::HANGS_AFTER;
use super::trailing::{INTERVAL, stops_within};

pub(super) struct Former {
    answers: Receiver<(Gate, Testimony)>,
    answer: Option<(Gate, Testimony)>,
    /// It is closed once the first attempt has ended.
    has_tried: Receiver<()>,
    awaited_until: Instant,
    _stop: mpsc::Sender<()>,
}

impl Former {
    /// Reads the witness behind `gate` until that succeeds, or this is dropped.
    pub fn ask(mut gate: Gate, store: &Arc<Store>) -> Self {
        let ((answer, answers), (_stop, stopped)) = (mpsc::channel(), mpsc::channel());
        let store: Weak<_> = Arc::downgrade(store);
        let (tried, has_tried) = mpsc::channel::<()>();
        thread::spawn(move || {
            let mut tried = Some(tried);
            loop {
                if let Ok(said) = gate.consult(&*store.upgrade()?) {
                    return answer.send((gate, said)).ok();
                }
                drop(tried.take());
                if stops_within(&stopped, INTERVAL) {
                    return None;
                }
            }
        });
        Self {
            answers,
            answer: None,
            has_tried,
            awaited_until: Instant::now() + HANGS_AFTER,
            _stop,
        }
    }

    /// What it has said. This waits for the first attempt, unless that hangs.
    pub fn testimony(&mut self) -> Option<&Testimony> {
        _ = self
            .has_tried
            .recv_timeout(self.awaited_until.saturating_duration_since(Instant::now()));
        self.answer = self.answer.take().or_else(|| self.answers.try_recv().ok());
        self.answer.as_ref().map(|(_, said)| said)
    }

    /// Deletes its note, which would vouch for a backup from the day of the change.
    pub fn retire(self) {
        let answer = self.answer.or_else(|| self.answers.try_recv().ok());
        if answer.is_none_or(|(gate, _)| gate.retire().is_err()) {
            tracing::warn!(
                "cannot delete the note of its former witness: do that if it still exists"
            );
        }
    }
}
