//! A pipeline that takes one transaction at a time, and gives the results in the same order.
//!
//! The *backlog* bounds all queues here. A transaction counts from [`Intake::give`] until [`Intake::free`].

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use pyo3::prelude::*;
use tidelog_client::{Error, Saved, Saves, Sender};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout};

use crate::failure::{exception, in_doubt};
use crate::patience::Patience;
use crate::results::{Outlet, Results};
use crate::runtime::{ProcessLocal, runtime};

/// Half of a validator's retry cache, so that what is sent again after a reconnect is still in it.
pub const BACKLOG_BYTES: usize = 32 << 20;
/// About what Python needs to keep track of a transaction.
const OVERHEAD_BYTES: usize = 300;
/// The least time between two groups, each of which costs a message.
const GATHER: Duration = Duration::from_millis(2);
const REVIEW_EVERY: Duration = Duration::from_millis(100);

pub fn start(py: Python<'_>, patience: Patience) -> PyResult<(Intake, Results)> {
    let (queue, given) = mpsc::unbounded_channel();
    let results = Results::of(py, |outlet| async move {
        let ((sender, saves), sent) = (patience.client.pipeline(), AtomicU64::new(0));
        let delivering = deliver(saves, &sent, patience.timeout, outlet);
        tokio::try_join!(gather(given, sender, &sent), delivering).map(drop)
    })?;
    Ok((Intake(ProcessLocal::new(Backlog { queue, room: Semaphore::new(BACKLOG_BYTES) })), results))
}

/// Where the transactions of a stream go in.
#[pyclass(frozen, module = "tidelog._native")]
pub struct Intake(ProcessLocal<Backlog>);

struct Backlog {
    /// `None` follows the last transaction.
    queue: mpsc::UnboundedSender<Option<Bytes>>,
    room: Semaphore,
}

#[pymethods]
impl Intake {
    /// Waits for room. Returns false once the stream has ended.
    fn give(&self, py: Python<'_>, transaction: &[u8]) -> PyResult<bool> {
        let (Backlog { queue, room }, weight) = (self.0.get()?, weight(transaction) as u32);
        let permit = match room.try_acquire_many(weight) {
            Ok(permit) => Ok(permit),
            Err(_) => {
                let runtime = runtime(py)?;
                py.detach(|| runtime.block_on(room.acquire_many(weight)))
            }
        };
        Ok(permit.map(|it| it.forget()).is_ok()
            && queue.send(Some(Bytes::copy_from_slice(transaction))).is_ok())
    }

    /// The caller has got these transactions back.
    fn free(&self, run: &Run) -> PyResult<()> {
        self.0.get()?.room.add_permits(run.0.transactions().iter().map(|it| weight(it)).sum());
        Ok(())
    }

    /// No more are taken. The results end after those that were.
    fn close(&self) {
        if let Ok(Backlog { queue, room }) = self.0.get() {
            room.close();
            let _ = queue.send(None);
        }
    }
}

fn weight(transaction: &[u8]) -> usize {
    transaction.len() + OVERHEAD_BYTES
}

/// Consecutive transactions of a stream, saved at consecutive positions.
#[pyclass(frozen, module = "tidelog._native")]
pub struct Run(Saved);

#[pymethods]
impl Run {
    /// Their slot, their first index and their count.
    fn place(&self) -> (u64, u32, usize) {
        (self.0.position.slot.0, self.0.position.index, self.0.transactions().len())
    }

    /// The receipt of the one at `index` of the slot, in JSON.
    fn receipt(&self, index: u32) -> String {
        json(&self.0.receipt((index - self.0.position.index) as usize))
    }
}

pub fn json(receipt: &tidelog_core::Receipt) -> String {
    serde_json::to_string(receipt).expect("a receipt is made of strings, numbers and tables")
}

async fn gather(
    mut given: mpsc::UnboundedReceiver<Option<Bytes>>,
    mut sender: Sender,
    sent: &AtomicU64,
) -> PyResult<()> {
    loop {
        let mut items = Vec::new();
        let count = given.recv_many(&mut items, usize::MAX).await;
        let group = Vec::from_iter(items.into_iter().map_while(|it| it));
        let is_last = count == 0 || group.len() < count;
        sent.fetch_add(group.len() as u64, Relaxed);
        match sender.send(group).await {
            Ok(_) if !is_last => sleep(GATHER).await,
            // The other end of the pipeline says why it has stopped.
            Ok(_) | Err(Error::Stopped) => return Ok(()),
            Err(error) => return Err(exception(error)),
        }
    }
}

/// Gives each [`Run`] in order. Fails once one transaction has been the oldest unsaved one for `limit`, in which no upload has moved.
async fn deliver(
    mut saves: Saves,
    sent: &AtomicU64,
    limit: Duration,
    outlet: Outlet,
) -> PyResult<()> {
    let (mut early, mut oldest, mut since) = (BTreeMap::new(), 0, Instant::now());
    loop {
        let news = timeout(REVIEW_EVERY, saves.next()).await;
        let is_idle = oldest == sent.load(Relaxed);
        match news {
            Ok(Some(Ok(saved))) => drop(early.insert(saved.numbers.start, saved)),
            Ok(Some(Err(Error::Timeout { after, trouble }))) => {
                return Err(in_doubt(oldest, after, trouble.map(|it| *it)));
            }
            Ok(Some(Err(error))) => return Err(exception(error)),
            Ok(None) if is_idle => return Ok(()),
            Ok(None) => return Err(exception(Error::Stopped)),
            Err(_) if is_idle => since = Instant::now(),
            Err(_) => saves.dead_end().map_or(Ok(()), |lie| Err(exception(lie)))?,
        }
        while let Some(saved) = early.remove(&oldest) {
            oldest = saved.numbers.end;
            outlet.give(Run(saved)).await;
            since = Instant::now();
        }
        if saves.stalled_for(since.elapsed()) > limit {
            return Err(in_doubt(oldest, limit, saves.trouble()));
        }
    }
}
