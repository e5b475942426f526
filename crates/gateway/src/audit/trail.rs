//! Which lines each request gets, from `received` until its outcome.

use std::borrow::Cow;
use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tidelog_core::FileError;
use tidelog_listener::{Budget, Caller, Charge};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::allowance::Allowance;
use super::file::LogFile;
use super::line::{Fate, Subject, lines};
use super::queue::{Kind, Owner, PATIENCE, Queue, Unwritten};
use super::room::{Promise, Room};
use crate::Refusal;
use crate::metrics::Metrics;

/// One application's requests that can go on after it has hung up. Beyond those it gets 429.
const ORPHANS: usize = 4096;
/// How long a stop waits for the outcomes of open attempts.
const STOP_WAIT: Duration = Duration::from_secs(3);

/// Clones share the file.
#[derive(Clone)]
pub struct AuditLog(Arc<Log>);

struct Log {
    queue: Queue,
    /// `None` if all applications are one, which may then have all of the disk.
    room: Option<Arc<Room>>,
    /// By the application's name. All strangers share one.
    shares: Mutex<HashMap<Option<Arc<str>>, Arc<Share>>>,
    open: watch::Sender<Open>,
    refused: Counter,
}

/// What one application may tie up.
struct Share {
    owner: Owner,
    refusals: Mutex<Allowance>,
    orphans: Arc<Budget>,
}

/// The attempts that may have a line `received`, and have no outcome yet.
#[derive(Default)]
struct Open {
    /// By their addresses.
    attempts: HashMap<usize, Weak<Subjects>>,
    is_stopping: bool,
}

impl AuditLog {
    /// Makes the file if it is missing. It `is_shared` if applications have credentials of their own.
    pub fn open(path: PathBuf, is_shared: bool, metrics: &Metrics) -> Result<Self, FileError> {
        let file = LogFile::open(path.clone()).map_err(|error| {
            let remedy = "name a regular file with --audit-log, in a folder where the gateway's user may write";
            FileError::new(&path, format!("cannot open it as the audit log: {error}"), remedy)
        })?;
        let room = is_shared.then(|| Room::new(metrics.audit_log_rationed.clone()));
        let (queue, (shares, open)) = (
            Queue::start(file, metrics.audit_log_failing.clone(), room.clone()),
            Default::default(),
        );
        Ok(Self(Arc::new(Log { queue, room, shares, open, refused: metrics.refused.clone() })))
    }

    pub fn readiness(&self) -> Result<(), Refusal> {
        (!self.0.queue.is_failing()).then_some(()).ok_or(Refusal::Unrecorded)
    }

    /// Lets no further attempt begin, gives each open one its last line, and syncs the file.
    pub async fn close(&self) {
        let Log { queue, open, .. } = &*self.0;
        open.send_modify(|it| it.is_stopping = true);
        let all_closed =
            async || drop(open.subscribe().wait_for(|it| it.attempts.is_empty()).await);
        _ = timeout(STOP_WAIT, all_closed()).await;
        let left = Vec::from_iter(open.borrow().attempts.values().cloned());
        left.iter().filter_map(Weak::upgrade).for_each(|it| it.abandon());
        // Other threads may be in the middle of making their last lines.
        _ = timeout(PATIENCE, all_closed()).await;
        let nothing = queue.force(&Owner::new(None), Vec::new());
        _ = queue.append(nothing, Kind::Received, Instant::now() + PATIENCE).await;
    }
}

/// Records the requests of one caller, if the gateway has an audit log.
#[derive(Clone)]
pub struct Trail {
    log: Option<(AuditLog, Arc<Share>)>,
    pub caller: Caller,
}

impl Trail {
    pub fn new(log: Option<AuditLog>, caller: Caller) -> Self {
        let new = || {
            Arc::new(Share {
                owner: Owner::new(caller.name.clone()),
                refusals: Mutex::new(Allowance::new()),
                orphans: Budget::new(ORPHANS),
            })
        };
        let log = log.map(|log| {
            let share = log.0.shares.lock().entry(caller.name.clone()).or_insert_with(new).clone();
            (log, share)
        });
        Self { log, caller }
    }

    pub fn is_recorded(&self) -> bool {
        self.log.is_some()
    }

    /// What `make` gives, unless nothing is recorded.
    pub fn subject(&self, make: impl FnOnce() -> Subject) -> Option<Subject> {
        self.is_recorded().then(make)
    }

    /// An attempt at `subjects`, which has no line yet.
    pub fn attempt(&self, subjects: impl IntoIterator<Item = Subject>) -> Attempt {
        let begin = || {
            Arc::new(Subjects {
                trail: self.clone(),
                all: Vec::from_iter(subjects),
                valid: Mutex::default(),
                promise: OnceLock::new(),
            })
        };
        Attempt(self.is_recorded().then(begin))
    }

    /// Counts a request that goes on after its application has hung up.
    pub fn orphan(&self) -> Option<Charge> {
        self.log.as_ref().map(|(_, share)| share.orphans.overdraw(1))
    }
}

/// One request's payments or cancellation. If the last clone is dropped between [`Self::receive`] and
/// [`Self::conclude`], they are recorded as unanswered.
#[derive(Clone)]
pub struct Attempt(Option<Arc<Subjects>>);

struct Subjects {
    trail: Trail,
    all: Vec<Subject>,
    /// Which of them may have a line `received`. It is empty before that, and after their outcomes.
    valid: Mutex<Vec<bool>>,
    promise: OnceLock<Promise>,
}

impl Attempt {
    /// Must succeed before any of its keys is given to the driver. Only those that `are_valid` will be.
    pub async fn receive(&self, are_valid: impl IntoIterator<Item = bool>) -> Result<(), Refusal> {
        let Some(subjects) = &self.0 else { return Ok(()) };
        let valid = Vec::from_iter(are_valid);
        let count = valid.iter().filter(|it| **it).count() as u64;
        if count == 0 {
            return Ok(());
        }
        subjects.receive(valid).await.inspect_err(|_| _ = subjects.log().0.refused.inc_by(count))
    }

    /// Must succeed before the application is told of these `fates`, one for each subject.
    pub async fn conclude(&self, fates: impl IntoIterator<Item = Fate>) -> Result<(), Refusal> {
        let Some(subjects) = &self.0 else { return Ok(()) };
        let ((Log { queue, .. }, share), deadline) = (subjects.log(), Instant::now() + PATIENCE);
        let valid = std::mem::take(&mut *subjects.valid.lock());
        let text = subjects.outcomes(&valid, fates);
        if text.is_empty() {
            return Ok(());
        }
        let written = if valid.is_empty() {
            let lines =
                queue.admit(&share.owner, text, deadline).await.ok_or(Refusal::Unrecorded)?;
            queue.append(lines, Kind::Refusal, deadline)
        } else {
            queue.append(queue.force(&share.owner, text), Kind::Outcome, deadline)
        };
        subjects.forget();
        written.await.map_err(|_| Refusal::Unrecorded)
    }
}

impl Subjects {
    fn log(&self) -> (&Log, &Share) {
        let (log, share) = self.trail.log.as_ref().expect("only a recorded attempt has subjects");
        (&log.0, share)
    }

    async fn receive(self: &Arc<Self>, valid: Vec<bool>) -> Result<(), Refusal> {
        let ((Log { queue, room, open, .. }, share), deadline) =
            (self.log(), Instant::now() + PATIENCE);
        drop(share.orphans.try_charge(0).ok_or(Refusal::Busy)?);
        let received = self.all.iter().zip(&valid).filter(|it| *it.1);
        let text = lines(&self.trail.caller, received.map(|(it, _)| (it, Fate::received())));
        if let Some(room) = room {
            // The lines of the outcomes are about as long again.
            let promise = room.promise(&self.trail.caller.name, 2 * text.len() as u64);
            _ = self.promise.set(promise.ok_or(Refusal::Rationed)?);
        }
        let lines = queue.admit(&share.owner, text, deadline).await.ok_or(Refusal::Unrecorded)?;
        let mut written = None;
        // Under that lock, so that a stop finds every attempt whose lines are queued.
        open.send_if_modified(|open| {
            if !open.is_stopping {
                *self.valid.lock() = valid;
                open.attempts.insert(self.address(), Arc::downgrade(self));
                written = Some(queue.append(lines, Kind::Received, deadline));
            }
            false
        });
        let written = written.ok_or(Refusal::Interrupted("the gateway is stopping".into()))?.await;
        if written == Err(Unwritten::Failed) {
            self.valid.lock().clear();
            self.forget();
        }
        written.map_err(|_| Refusal::Unrecorded)
    }

    /// The lines of `fates`. A subject that is not `valid` has only been refused, and gets one only
    /// within its caller's allowance, and its share of the disk.
    fn outcomes(&self, valid: &[bool], fates: impl IntoIterator<Item = Fate>) -> Vec<u8> {
        let told = self.all.iter().zip(fates).enumerate().filter_map(|(place, (subject, fate))| {
            if valid.get(place) == Some(&true) || fate.status.is_none() {
                return Some((Cow::Borrowed(subject), fate));
            }
            let ((log, share), caller) = (self.log(), &self.trail.caller);
            let omitted = share.refusals.lock().count()?;
            let subject = subject.after(Some(omitted).filter(|it| *it > 0));
            let bytes = || lines(caller, std::iter::once((&subject, fate))).len() as u64;
            if log.room.as_ref().is_some_and(|it| it.promise(&caller.name, bytes()).is_none()) {
                share.refusals.lock().omit(omitted);
                return None;
            }
            Some((Cow::Owned(subject), fate))
        });
        lines(&self.trail.caller, told)
    }

    fn abandon(&self) {
        let valid = std::mem::take(&mut *self.valid.lock());
        if !valid.is_empty() {
            let open = self.all.iter().zip(valid).filter(|it| it.1);
            let text = lines(&self.trail.caller, open.map(|(it, _)| (it, Fate::abandoned())));
            let (Log { queue, .. }, share) = self.log();
            drop(queue.append(queue.force(&share.owner, text), Kind::Outcome, Instant::now()));
            self.forget();
        }
    }

    fn forget(&self) {
        let forget =
            |it: &mut Open| it.attempts.remove(&self.address()).is_some() && it.is_stopping;
        self.log().0.open.send_if_modified(forget);
    }

    fn address(&self) -> usize {
        std::ptr::from_ref(self).addr()
    }
}

impl Drop for Subjects {
    fn drop(&mut self) {
        self.abandon();
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_stop_waits_for_outcomes_whose_lines_are_being_made() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let log = AuditLog::open(file.path().into(), false, &Metrics::new(true, |_| {})).unwrap();
        let caller = Caller { name: None, address: [127, 0, 0, 1].into() };
        let attempt = Trail::new(Some(log.clone()), caller).attempt([Subject::payment("k", b"1")]);
        attempt.receive([true]).await.unwrap();

        let (gate, runtime) =
            (Arc::new(std::sync::Barrier::new(2)), tokio::runtime::Handle::current());
        let makers_gate = gate.clone();
        let maker = std::thread::spawn(move || {
            let fate = std::iter::once_with(|| {
                makers_gate.wait();
                makers_gate.wait();
                Fate::refused(axum::http::StatusCode::GONE)
            });
            let _entered = runtime.enter();
            attempt.conclude(fate).now_or_never();
        });
        gate.wait();
        let mut close = pin!(log.close());
        assert!(timeout(STOP_WAIT + PATIENCE / 2, &mut close).await.is_err());
        gate.wait();
        maker.join().unwrap();
        close.await;
        let lines = std::fs::read_to_string(&file).unwrap();
        assert!(lines.contains("refused") && !lines.contains("unanswered"), "{lines}");
    }
}
