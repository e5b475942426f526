//! The thread that owns the outbox, and commits in groups.
//!
//! It runs all calls that are waiting, syncs once, and only then hands out their results. So calls
//! with one key take turns, and nobody sees or sends what a power cut could undo. If the disk fails,
//! every call is refused, and the outbox is opened again from the disk once that works.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use prometheus_client::metrics::counter::Counter;
use tokio::sync::{mpsc, oneshot, watch};

use super::state::Outbox;
use super::usage::Usage;
use crate::{Error, Refusal};

/// Calls that can wait for the thread, and so the most that share a sync.
const CALLS: usize = 1024;
const REOPEN_AFTER: Duration = Duration::from_secs(1);
/// How often an idle outbox is told the time.
const TICK: Duration = Duration::from_secs(1);

/// Hands the result of a call to its caller.
type Release = Box<dyn FnOnce()>;
type Call = Box<dyn FnOnce(&mut Outbox, u64) -> Release + Send>;

/// The outbox's usage as of its last sync, or why it is halted.
pub type Condition = Result<Usage, String>;

/// The way to the outbox. The thread ends when all clones are gone.
#[derive(Clone)]
pub struct Handle {
    calls: mpsc::Sender<Call>,
    condition: watch::Receiver<Condition>,
}

impl Handle {
    /// Adds to `halts` whenever an outbox that seemed to work fails.
    pub fn start(
        outbox: Outbox,
        halts: Counter,
        reopen: impl Fn() -> Result<Outbox, Error> + Send + 'static,
    ) -> Result<Self, Error> {
        let (calls, mut waiting) = mpsc::channel(CALLS);
        let (report, condition) = watch::channel(Ok(outbox.usage()));
        let work = move || {
            let mut opened = Ok(outbox);
            while let Err(error) = opened.and_then(|it| serve(it, &mut waiting, &report)) {
                let reason = Err(error.to_string());
                let before = report.send_replace(reason.clone());
                halts.inc_by(before.is_ok().into());
                if before != reason {
                    tracing::error!(%error, "the outbox is halted, and is opened again when it can be");
                }
                refuse_until(&mut waiting, Instant::now() + REOPEN_AFTER);
                if waiting.is_closed() {
                    return;
                }
                opened = reopen();
            }
        };
        std::thread::Builder::new().name("outbox".into()).spawn(work).map_err(Error::Thread)?;
        Ok(Self { calls, condition })
    }

    /// Runs `call` with [the outbox's time](Outbox::time), and returns once what it did is durable.
    pub async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Outbox, u64) -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let (sender, result) = oneshot::channel();
        let call: Call = Box::new(|outbox, now| {
            let result = call(outbox, now);
            Box::new(|| drop(sender.send(result)))
        });
        self.calls.send(call).await.map_err(|_| self.halted())?;
        result.await.map_err(|_| self.halted())?
    }

    /// What to tell somebody whose call or payment the thread has dropped.
    pub fn halted(&self) -> Refusal {
        let reason = match &*self.condition.borrow() {
            Ok(usage) => usage.standing.doubt(),
            Err(reason) => Some(Refusal::Halted(reason.clone())),
        };
        reason.unwrap_or_else(|| Refusal::Halted("its disk has just failed".into()))
    }

    /// Lets keys age while nobody calls, so that a full outbox becomes ready again by itself.
    pub async fn keep_time(&self) -> Infallible {
        loop {
            tokio::time::sleep(TICK).await;
            let _ = self.call(Outbox::advance).await;
        }
    }

    pub fn condition(&self) -> watch::Receiver<Condition> {
        self.condition.clone()
    }
}

/// Returns when the disk fails, or there are no more callers.
fn serve(
    mut outbox: Outbox,
    waiting: &mut mpsc::Receiver<Call>,
    report: &watch::Sender<Condition>,
) -> Result<(), Error> {
    let (mut calls, mut releases) = (Vec::new(), Vec::<Release>::new());
    let (opened, opened_at, mut obstacle) = (Instant::now(), outbox.time(), None);
    loop {
        outbox.sync()?;
        let usage = outbox.usage();
        if std::mem::replace(&mut obstacle, usage.obstacle()) != obstacle {
            announce(obstacle.as_ref());
        }
        let condition = Ok(usage);
        report.send_if_modified(|old| std::mem::replace(old, condition.clone()) != condition);
        releases.drain(..).for_each(|release| release());
        if waiting.blocking_recv_many(&mut calls, CALLS) == 0 {
            return Ok(());
        }
        let now = opened_at + opened.elapsed().as_secs();
        for call in calls.drain(..) {
            if !outbox.has_failed() {
                releases.push(call(&mut outbox, now));
            }
        }
    }
}

fn announce(obstacle: Option<&Refusal>) {
    match obstacle {
        None => tracing::info!("the outbox takes new payments"),
        Some(moved @ Refusal::Moved) => tracing::info!("{moved}"),
        Some(converted @ Refusal::Converted) => tracing::info!("{converted}"),
        Some(other) => tracing::error!("{other}"),
    }
}

fn refuse_until(waiting: &mut mpsc::Receiver<Call>, end: Instant) {
    while Instant::now() < end {
        while waiting.try_recv().is_ok() {}
        std::thread::sleep(REOPEN_AFTER / 100);
    }
}
