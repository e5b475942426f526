//! The lines that wait for the file. Those of all requests share one write and one sync.

use std::sync::Arc;
use std::time::Duration;

use prometheus_client::metrics::gauge::Gauge;
use serde_json::json;
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout, timeout_at};

use super::file::LogFile;
use super::line::now;
use super::room::{Name, Room};
use crate::budget::{self, Application, Charged, Pool, Share};

/// How long a request waits for its lines to be written.
pub const PATIENCE: Duration = Duration::from_secs(5);
/// How often a log that has failed is tried while no request comes. An unready gateway may get none.
const RETRY_EVERY: Duration = Duration::from_secs(1);
/// The bytes that can be queued before new requests wait. The outcomes of open ones come on top.
const QUEUED_BYTES: usize = 32 << 20;
/// What an [`Append`] takes beside its lines.
const APPEND_BYTES: usize = 256;

/// What some lines are, and so what the file owes them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// They must be synced before their request goes on.
    Received,
    /// They follow such lines, and so are written however long the file fails.
    Outcome,
    /// They are lost if the file fails.
    Refusal,
}

/// Why lines are not written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Unwritten {
    Failed,
    /// They may yet be.
    Late,
}

/// Whose lines they are.
pub struct Owner {
    pub application: Application,
    pub name: Name,
}

impl Owner {
    pub fn new(name: Name) -> Self {
        Self { application: Application::unique(), name }
    }
}

/// Lines that have room in the queue.
pub struct Lines {
    name: Name,
    text: Vec<u8>,
    _room: Share,
}

struct Append {
    lines: Lines,
    kind: Kind,
    written: Option<oneshot::Sender<()>>,
}

impl Charged for Append {}

/// The way to a task that writes the file. It ends when this is gone.
pub struct Queue {
    appends: mpsc::UnboundedSender<Append>,
    room: Arc<Pool>,
    is_failing: Gauge,
}

impl Queue {
    /// `is_failing` is 1 while the `file` cannot be written. The `room` on its disk is kept up to date.
    pub fn start(file: LogFile, is_failing: Gauge, room: Option<Arc<Room>>) -> Self {
        if let Some(room) = &room {
            room.update(file.measure());
            file.sample().for_each(|(name, bytes)| room.add(&name.map(Into::into), bytes));
        }
        let (appends, queue) = budget::channel();
        tokio::spawn(write(file, queue, is_failing.clone(), room));
        Self { appends, room: Pool::new(QUEUED_BYTES), is_failing }
    }

    /// Waits for room for `text`, but not beyond `deadline`.
    pub async fn admit(&self, owner: &Owner, text: Vec<u8>, deadline: Instant) -> Option<Lines> {
        let room =
            timeout_at(deadline, self.room.take(owner.application, text.capacity() + APPEND_BYTES))
                .await;
        Some(Lines {
            name: owner.name.clone(),
            text,
            _room: room.inspect_err(|_| self.report_hang()).ok()?,
        })
    }

    /// The same for outcomes, which cannot be turned away.
    pub fn force(&self, owner: &Owner, text: Vec<u8>) -> Lines {
        Lines {
            _room: self.room.overdraw(owner.application, text.capacity() + APPEND_BYTES),
            name: owner.name.clone(),
            text,
        }
    }

    /// Queues `lines` at once. The future only waits for them, and not beyond `deadline`.
    pub fn append(
        &self,
        lines: Lines,
        kind: Kind,
        deadline: Instant,
    ) -> impl Future<Output = Result<(), Unwritten>> {
        let (written, is_written) = oneshot::channel();
        _ = self.appends.send(Append { lines, kind, written: Some(written) });
        async move {
            let outcome =
                timeout_at(deadline, is_written).await.inspect_err(|_| self.report_hang());
            outcome.map_err(|_| Unwritten::Late)?.map_err(|_| Unwritten::Failed)
        }
    }

    pub fn is_failing(&self) -> bool {
        self.is_failing.get() == 1
    }

    fn report_hang(&self) {
        report(&self.is_failing, &format!("it has hung for {PATIENCE:?}"));
    }
}

fn report(is_failing: &Gauge, problem: &str) {
    if is_failing.set(1) == 0 {
        tracing::error!(
            "cannot write the audit log, so no payment is taken or answered: {problem}. See to the disk \
             and the folder of --audit-log; the gateway then goes on by itself"
        );
    }
}

async fn write(
    mut file: LogFile,
    mut queue: mpsc::UnboundedReceiver<Append>,
    is_failing: Gauge,
    room: Option<Arc<Room>>,
) {
    // The bytes of the largest lines that have failed. Small ones that still fit do not end the alarm.
    let (mut batch, mut lacked_bytes, mut has_said_resumed) = (Vec::<Append>::new(), 0, false);
    loop {
        if timeout(RETRY_EVERY, queue.recv_many(&mut batch, usize::MAX)).await == Ok(0) {
            return;
        }
        let was_failing = is_failing.get() == 1;
        if batch.is_empty() && !was_failing && !room.as_ref().is_some_and(|it| it.is_short()) {
            continue;
        }
        let (resumes, room) = (was_failing && !has_said_resumed, room.clone());
        let work = spawn_blocking(move || {
            let line = || json!({"time": now(), "action": "audit", "outcome": "resumed"});
            let resumed = resumes.then(|| format!("{}\n", line()).into_bytes());
            let lines = resumed.iter().chain(batch.iter().map(|it| &it.lines.text));
            let must_sync = resumes || batch.iter().any(|it| it.kind == Kind::Received);
            let outcome = file.append(&Vec::from_iter(lines.map(Vec::as_slice)), must_sync);
            if let Some(room) = room {
                room.update(file.measure());
                for Append { lines, .. } in batch.iter().filter(|_| outcome.is_ok()) {
                    room.add(&lines.name, lines.text.len() as u64);
                }
            }
            let has_room = || file.measure().is_none_or(|it| it.free_bytes >= lacked_bytes as u64);
            (outcome.map(|()| !was_failing || has_room()), batch, file)
        });
        let outcome;
        (outcome, batch, file) = match work.await {
            Ok(done) => done,
            Err(_) => return,
        };
        has_said_resumed = matches!(outcome, Ok(false));
        match outcome {
            Ok(has_room) => {
                if has_room && is_failing.set(0) == 1 {
                    tracing::info!("the audit log works again");
                    lacked_bytes = 0;
                }
                batch.drain(..).filter_map(|it| it.written).for_each(|it| _ = it.send(()));
            }
            Err(error) => {
                report(&is_failing, &error.to_string());
                lacked_bytes =
                    batch.iter().map(|it| it.lines.text.len()).fold(lacked_bytes, usize::max);
                batch.retain(|it| it.kind == Kind::Outcome);
                batch.iter_mut().for_each(|it| it.written = None);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_file_that_hangs_keeps_only_so_many_bytes_of_abandoned_requests() {
        let (appends, hung) = budget::channel();
        let queue = Queue { appends, room: Pool::new(QUEUED_BYTES), is_failing: Gauge::default() };
        for _ in 0..20 {
            let deadline = Instant::now() + PATIENCE;
            if let Some(lines) =
                queue.admit(&Owner::new(None), vec![0; QUEUED_BYTES / 4], deadline).await
            {
                assert!(
                    queue.append(lines, Kind::Received, deadline).await == Err(Unwritten::Late)
                );
            }
        }
        assert_eq!((hung.len(), queue.is_failing()), (4, true));
    }
}
