//! The thread that owns the records, and commits in groups.
//!
//! It runs all calls that are waiting, syncs once, and only then hands out their results. So calls
//! with one key take turns, and nobody sees or sends what a power cut could undo. If the disk fails,
//! every call is refused, and the records are opened again from the disk once that works.
//!
//! A call to stamp runs last, and waits if there is nothing to stamp. So a busy gateway's payments are
//! accepted and stamped with one sync.

use std::time::{Duration, Instant};

use tidelog_core::{Payment, Validity};
use tokio::sync::{mpsc, oneshot, watch};

use super::records::Records;
use crate::outbox::usage::{Condition, Usage};
use crate::{Error, Refusal};

/// Calls that can wait for the thread, and so the most that share a sync.
const CALLS: usize = 1024;
const REOPEN_AFTER: Duration = Duration::from_secs(1);
/// How often an idle thread is woken, so that its keys grow old. No call to stamp waits longer.
const TICK: Duration = Duration::from_secs(1);

/// Hands the result of a call to its caller.
type Release = Box<dyn FnOnce()>;
type Reply<T> = oneshot::Sender<Result<T, Refusal>>;

enum Call {
    Now(Box<dyn FnOnce(&mut Records) -> Release + Send>),
    Stamp(Validity, Reply<Vec<Payment>>),
    Tick,
}

fn release<T: 'static>(reply: Reply<T>, result: Result<T, Refusal>) -> Release {
    Box::new(|| drop(reply.send(result)))
}

/// How the records were at their last sync.
struct Report {
    at: Instant,
    condition: Condition,
    has_unstamped: bool,
}

impl Report {
    fn of(records: &Records) -> Self {
        let (condition, has_unstamped) = (Ok(records.usage()), records.has_unstamped());
        Self { at: Instant::now(), condition, has_unstamped }
    }
}

/// The way to the records. The thread ends when this is gone.
pub struct Handle {
    calls: mpsc::Sender<Call>,
    report: watch::Receiver<Report>,
}

impl Handle {
    pub fn start(
        records: Records,
        reopen: impl Fn() -> Result<Records, Error> + Send + 'static,
    ) -> Result<Self, Error> {
        let (calls, mut waiting) = mpsc::channel(CALLS);
        let (reporter, report) = watch::channel(Report::of(&records));
        let work = move || {
            let mut opened = Ok(records);
            while let Err(error) = opened.and_then(|it| serve(it, &mut waiting, &reporter)) {
                let condition = Err(error.to_string());
                let is_news = reporter.borrow().condition != condition;
                reporter.send_replace(Report {
                    at: Instant::now(),
                    condition,
                    has_unstamped: false,
                });
                // The gateway ends with that error.
                if is_news && !matches!(error, Error::OldOrCopied(_)) {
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
        tokio::spawn(tick(calls.downgrade()));
        Ok(Self { calls, report })
    }

    /// Runs `call`, and returns once what it did is durable.
    pub async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Records) -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        self.ask(|reply| Call::Now(Box::new(|records| release(reply, call(records))))).await
    }

    /// The same for [`Records::stamp`], once that has something to do or at the next tick.
    pub async fn stamp(&self, validity: Validity) -> Result<Vec<Payment>, Refusal> {
        self.ask(|reply| Call::Stamp(validity, reply)).await
    }

    async fn ask<T>(&self, call: impl FnOnce(Reply<T>) -> Call) -> Result<T, Refusal> {
        let ((reply, result), halted) = (oneshot::channel(), || Refusal::halted(self.condition()));
        self.calls.send(call(reply)).await.map_err(|_| halted())?;
        result.await.map_err(|_| halted())?
    }

    /// Pending payments go on growing old while the thread hangs on its disk.
    pub fn condition(&self) -> Condition {
        let report = self.report.borrow();
        report.condition.clone().map(|usage| match usage.pending {
            0 => usage,
            _ => Usage { oldest_pending: usage.oldest_pending + report.at.elapsed(), ..usage },
        })
    }

    /// Also returns if the records are halted, so that the courier starts again with those on the disk.
    pub async fn until_unstamped(&self) {
        let mut report = self.report.clone();
        let _ = report.wait_for(|it| it.has_unstamped || it.condition.is_err()).await;
    }
}

/// Returns when the disk fails, or there are no more callers.
fn serve(
    mut records: Records,
    waiting: &mut mpsc::Receiver<Call>,
    reporter: &watch::Sender<Report>,
) -> Result<(), Error> {
    let (opened, mut calls, mut releases) = (Instant::now(), Vec::new(), Vec::<Release>::new());
    let mut stamp = None;
    loop {
        records.sync()?;
        reporter.send_replace(Report::of(&records));
        releases.drain(..).for_each(|release| release());
        if waiting.blocking_recv_many(&mut calls, CALLS) == 0 {
            return Ok(());
        }
        records.set_uptime(opened.elapsed());
        let mut has_ticked = false;
        for call in calls.drain(..) {
            match call {
                Call::Now(_) if records.has_failed() => {}
                Call::Now(call) => releases.push(call(&mut records)),
                Call::Stamp(validity, reply) => stamp = Some((validity, reply)),
                Call::Tick => has_ticked = true,
            }
        }
        // A courier that has begun again has already asked what is stamped, and would miss these.
        stamp.take_if(|(_, reply)| reply.is_closed() || records.has_failed());
        if let Some((validity, reply)) = stamp.take_if(|_| has_ticked || records.has_unstamped()) {
            releases.push(release(reply, records.stamp(validity)));
        }
    }
}

async fn tick(calls: mpsc::WeakSender<Call>) {
    while calls.upgrade().map(|calls| calls.try_send(Call::Tick)).is_some() {
        tokio::time::sleep(TICK).await;
    }
}

fn refuse_until(waiting: &mut mpsc::Receiver<Call>, end: Instant) {
    while Instant::now() < end {
        while waiting.try_recv().is_ok() {}
        std::thread::sleep(REOPEN_AFTER / 100);
    }
}
