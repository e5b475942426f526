//! The `cover` thread: gives the witness the newest durable stamp, and releases what waited for it.
//!
//! It writes while the `commit` thread syncs the next groups, so a slow witness holds up only what
//! must wait for it (rule K7).

use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidelog_protocol::wire::WitnessStamp;
use tidelog_protocol::{Releases, Step};
use tidelog_store::{Commit, Error, Store};
use tokio::sync::{OwnedSemaphorePermit, mpsc, watch};

use super::Outlet;
use crate::status::StatusBoard;
use crate::witnessing::Keeper;

/// A group's share of the room for waiting steps, which it keeps until all of it has left.
type Room = Vec<OwnedSemaphorePermit>;

/// A stamp that the witness has, and how long that write took.
pub(super) type Covered = (WitnessStamp, Duration);

/// A handle on that thread, which ends when the last handle is dropped or the witness has failed.
#[derive(Clone)]
pub(super) struct Cover {
    shared: Arc<Shared>,
    groups: mpsc::UnboundedSender<Room>,
}

struct Shared {
    /// Parts are released under this lock, so that two threads cannot change their order.
    releases: Mutex<Releases>,
    witness: Option<Arc<Keeper>>,
    outlet: Outlet,
}

impl Cover {
    /// Each stamp goes to `covered` once the witness has it, and all that waited for it has left.
    pub fn start(
        store: Arc<Store>,
        witness: Option<Arc<Keeper>>,
        outlet: Outlet,
        board: Arc<StatusBoard>,
        covered: watch::Sender<Option<Covered>>,
    ) -> io::Result<(Self, JoinHandle<Result<(), Error>>)> {
        let (groups, waiting) = mpsc::unbounded_channel();
        let shared = Arc::new(Shared { releases: Mutex::default(), witness, outlet });
        let cover = Self { shared: shared.clone(), groups };
        let run = move || shared.run(waiting, &store, &board, &covered);
        Ok((cover, thread::Builder::new().name("cover".into()).spawn(run)?))
    }

    /// Has `commit` tell the journal how far the witness has come.
    pub fn stage(&self, commit: &mut Commit) {
        commit.witnessed = self.shared.witness.as_ref().and_then(|it| it.witnessed());
    }

    /// Takes `steps` that are durable, and releases what need not wait for the witness.
    pub fn on_durable(&self, steps: Vec<Step>, room: Room) {
        let mut releases = self.shared.releases.lock();
        steps.into_iter().for_each(|step| releases.on_durable(step));
        self.shared.outlet.release(releases.take_due());
        if releases.uncovered().is_some() {
            // This fails only after the failure has been made known.
            drop(self.groups.send(room));
        }
    }

    /// Whether a write to the witness has failed. That shows before any room is given back.
    pub fn has_failed(&self) -> bool {
        self.groups.is_closed()
    }

    pub async fn failed(&self) {
        self.groups.closed().await;
    }
}

impl Shared {
    fn run(
        &self,
        mut waiting: mpsc::UnboundedReceiver<Room>,
        store: &Store,
        board: &StatusBoard,
        covered: &watch::Sender<Option<Covered>>,
    ) -> Result<(), Error> {
        let mut rooms = Vec::new();
        while waiting.blocking_recv_many(&mut rooms, usize::MAX) > 0 {
            let uncovered = self.releases.lock().uncovered();
            if let Some(stamp) = uncovered {
                let (timed, began) = (board.time_commit(), Instant::now());
                if let Some(Err(error)) = self.witness.as_ref().map(|it| it.cover(store, stamp)) {
                    waiting.close();
                    return Err(error);
                }
                let took = began.elapsed();
                drop(timed);
                let mut releases = self.releases.lock();
                releases.on_covered(stamp);
                self.outlet.release(releases.take_due());
                covered.send_replace(Some((stamp, took)));
            }
            rooms.clear();
        }
        Ok(())
    }
}
