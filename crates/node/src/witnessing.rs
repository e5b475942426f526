//! The `witness` thread: reads the witness once, and then keeps the newest stamp there (rule X18).
//!
//! It decides nothing. The orderer judges what was read, and only then hands out stamps to write.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{io, thread};

use tidelog_protocol::Testimony;
use tidelog_protocol::wire::WitnessStamp;
use tidelog_store::{Archive, Store, Witness};
use tokio::sync::watch;

use crate::Config;
use crate::status::StatusBoard;
use crate::trail::Trail;

/// How often a new stamp is written, and a failed call repeated.
const INTERVAL: Duration = Duration::from_secs(1);
/// How soon the first stamp after a start or a quiet time is noticed.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// How often a stamp is written again unchanged, in case the witness has lost it.
const REFRESH: Duration = Duration::from_secs(60);
/// A call to a mount whose server is gone never returns, so one counts as failed while it lasts longer.
const HANGS_AFTER: Duration = Duration::from_secs(10);
const TOPIC: &str = "witness";

/// The orderer's end of the witness. Dropping this writes the last stamp, and waits for that.
pub(crate) struct Witnessing {
    /// `None` while the orderer is to wait.
    pub testimony: watch::Receiver<Option<Testimony>>,
    /// Takes each stamp once the journal that it stands for is durable.
    pub stamps: watch::Sender<Option<WitnessStamp>>,
    thread: Option<(mpsc::Sender<()>, thread::JoinHandle<()>)>,
}

impl Witnessing {
    /// The witness is the folder that `config` names, or else the archive's `bucket`. With neither, the
    /// stamps are kept in a [`Trail`], and the orderer waits only while that cannot be read.
    pub fn start(
        config: &Config,
        bucket: Option<Arc<dyn Archive>>,
        store: &Arc<Store>,
        board: Arc<StatusBoard>,
    ) -> io::Result<Self> {
        let (owner, key) = (config.store_settings().owner(), config.archive_key());
        let (witness, archive_of) = match config.file.witness.folder.clone() {
            Some(folder) => (Some(Witness::in_folder(folder, owner, key)), Weak::new()),
            None => (bucket.map(|it| Witness::in_archive(it, owner, key)), Arc::downgrade(store)),
        };
        // Nothing is written to an archive before it names its owner.
        let claim = move || {
            archive_of.upgrade().map_or(Ok(()), |it| it.claim_archive()).map_err(io::Error::other)
        };
        let trail = Trail::new(config.data(), owner.cluster);
        let (testify, testimony) = watch::channel(match witness {
            Some(_) => (!config.file.witness.wait).then_some(Testimony::Waived),
            None => trail.newest().ok().map(Testimony::Trail),
        });
        let (stamps, newest) = watch::channel(None);
        let (stop, stopped) = mpsc::channel();
        let keeper = Keeper { board, stopped };
        let thread = thread::Builder::new().name("witness".into()).spawn(move || {
            let Some(witness) = witness else {
                if testify.borrow().is_none() {
                    let Some(stamp) = keeper.repeat("read", || trail.newest()) else { return };
                    testify.send_replace(Some(Testimony::Trail(stamp)));
                }
                // The store raises its own alarms about a disk that fails.
                return keeper.keep(newest, |stamp| trail.write(stamp).ok());
            };
            if let Some(stamp) = keeper.repeat("read", || witness.read()) {
                testify.send_replace(Some(Testimony::Read(stamp)));
                if keeper.repeat("write to", &claim).is_some() {
                    keeper.keep(newest, |it| keeper.attempt("write to", || witness.write(&it)));
                }
            }
        })?;
        Ok(Self { testimony, stamps, thread: Some((stop, thread)) })
    }
}

impl Drop for Witnessing {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.thread.take() {
            drop(stop);
            // A thread that panicked has said so already.
            let _ = thread.join();
        }
    }
}

struct Keeper {
    board: Arc<StatusBoard>,
    stopped: mpsc::Receiver<()>,
}

impl Keeper {
    /// Tries `call` until it succeeds, or the validator stops.
    fn repeat<T>(&self, action: &str, call: impl Fn() -> io::Result<T>) -> Option<T> {
        loop {
            let outcome = self.attempt(action, &call);
            if outcome.is_some() || self.stops_within(INTERVAL) {
                return outcome;
            }
        }
    }

    /// Writes the `newest` stamp whenever it has changed, and once more when the validator stops.
    fn keep(
        &self,
        newest: watch::Receiver<Option<WitnessStamp>>,
        write: impl Fn(WitnessStamp) -> Option<()>,
    ) {
        let (mut written, mut is_last) = (None, false);
        loop {
            let (began, stamp, mut pause) = (Instant::now(), *newest.borrow(), LOOK_EVERY);
            let is_there =
                |it| written.is_some_and(|(last, at)| last == it && began - at < REFRESH);
            if let Some(stamp) = stamp.filter(|it| !is_there(*it)) {
                written = write(stamp).map(|()| (stamp, began));
                pause = INTERVAL.saturating_sub(began.elapsed());
            }
            if is_last {
                return;
            }
            is_last = self.stops_within(pause);
        }
    }

    fn stops_within(&self, time: Duration) -> bool {
        self.stopped.recv_timeout(time) != Err(RecvTimeoutError::Timeout)
    }

    /// Makes `call`, and reports how it ends. Another thread reports meanwhile if it hangs.
    fn attempt<T>(&self, action: &str, call: impl FnOnce() -> io::Result<T>) -> Option<T> {
        let (board, (under_way, ended)) = (&*self.board, mpsc::channel::<()>());
        let watch = move || {
            if ended.recv_timeout(HANGS_AFTER) == Err(RecvTimeoutError::Timeout) {
                let silence = format!("it has not answered for {HANGS_AFTER:?}");
                report::<T>(board, action, Err(io::Error::other(silence)));
            }
        };
        let outcome = thread::scope(|scope| {
            let _under_way = under_way;
            thread::Builder::new().name("witness-watch".into()).spawn_scoped(scope, watch)?;
            call()
        });
        report(board, action, outcome)
    }
}

/// Has the status show a failure until the next success, and logs the beginning and the end of that.
fn report<T>(board: &StatusBoard, action: &str, outcome: io::Result<T>) -> Option<T> {
    let warning = outcome.is_err().then(|| format!("it cannot {action} its witness"));
    match (&outcome, board.set_warning(TOPIC, warning)) {
        (Err(error), false) => tracing::warn!("cannot {action} the witness: {error}"),
        (Ok(_), true) => tracing::info!("the witness works again"),
        _ => {}
    }
    outcome.ok()
}
