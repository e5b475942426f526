//! Notes that no vote waits for: the trail, and a bucket beside a witness in a folder (rule X18).
//!
//! They are up to a second behind, so they vouch for nothing. But they can expose a disk that was put back
//! together with its witness.

use std::io;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use tidelog_protocol::wire::WitnessStamp;
use tidelog_store::{Marked, Store, Witness};
use tokio::sync::watch;

use super::trail::Trail;
use crate::status::StatusBoard;

/// How often a new stamp is written, and a failed call repeated.
pub(super) const INTERVAL: Duration = Duration::from_secs(1);
/// Some buckets take only one write a second to an object, so a note keeps a little below that.
const SLACK: Duration = Duration::from_millis(100);
/// How soon the first stamp after a start or a quiet time is noticed.
pub(super) const LOOK_EVERY: Duration = Duration::from_millis(50);

pub(super) enum Note {
    Trail(Trail),
    Bucket(Witness, Weak<Store>),
}

impl Note {
    /// Reads the note, and says what was `found`. Then writes the `newest` stamp whenever that has changed, and once
    /// more when the validator has `stopped`.
    pub fn keep(
        mut self,
        found: impl FnOnce(Vec<WitnessStamp>),
        newest: watch::Receiver<Option<Marked<WitnessStamp>>>,
        board: Arc<StatusBoard>,
        stopped: Receiver<()>,
    ) {
        loop {
            match self.attempt(&board, "read", Self::read) {
                Some(stamps) => break found(stamps),
                None if stops_within(&stopped, INTERVAL) => return,
                None => {}
            }
        }
        let (mut written, mut is_last) = (None, false);
        loop {
            let (began, stamp, mut pause) = (Instant::now(), *newest.borrow(), LOOK_EVERY);
            if let Some(stamp) = stamp.filter(|it| written != Some(*it)) {
                written = self.attempt(&board, "write", |it| it.write(stamp)).map(|()| stamp);
                let slack = if matches!(self, Self::Bucket(..)) { SLACK } else { Duration::ZERO };
                pause = (INTERVAL + slack).saturating_sub(began.elapsed());
            }
            if is_last {
                return;
            }
            is_last = stops_within(&stopped, pause);
        }
    }

    fn read(&mut self) -> io::Result<Vec<WitnessStamp>> {
        match self {
            Self::Trail(trail) => trail.stamps(),
            Self::Bucket(witness, _) => witness.read(),
        }
    }

    fn write(&mut self, note: Marked<WitnessStamp>) -> io::Result<()> {
        match self {
            // The store raises its own alarms about a disk that fails.
            Self::Trail(trail) => trail.write(note.stamp).or(Ok(())),
            Self::Bucket(witness, store) => {
                // Nothing is written to an archive before it names its owner.
                store
                    .upgrade()
                    .map_or(Ok(()), |it| it.claim_archive())
                    .map_err(io::Error::other)?;
                witness.write_marked(&note).or_else(|_| {
                    witness.read::<WitnessStamp>()?;
                    witness.write_marked(&note)
                })
            }
        }
    }

    /// Has the status show a failure until the next success, and logs the beginning and the end of that.
    fn attempt<T>(
        &mut self,
        board: &StatusBoard,
        action: &str,
        call: impl FnOnce(&mut Self) -> io::Result<T>,
    ) -> Option<T> {
        let outcome = call(self);
        let name = if matches!(self, Self::Trail(_)) { "trail" } else { "note in the bucket" };
        let warning = outcome.is_err().then(|| format!("it cannot {action} its {name}"));
        match (&outcome, board.set_warning(name, warning)) {
            (Err(error), false) => tracing::warn!("cannot {action} its {name}: {error}"),
            (Ok(_), true) => tracing::info!("its {name} works again"),
            _ => {}
        }
        outcome.ok()
    }
}

pub(super) fn stops_within(stopped: &Receiver<()>, time: Duration) -> bool {
    stopped.recv_timeout(time) != Err(RecvTimeoutError::Timeout)
}
