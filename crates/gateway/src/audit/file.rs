//! Appends to the audit log. The lines of all requests that wait share one write and one sync.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use prometheus_client::metrics::gauge::Gauge;
use serde_json::json;
use tidelog_core::FileError;
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::Refusal;

/// How long a request waits for its lines to be written.
const PATIENCE: Duration = Duration::from_secs(5);
/// How often a log that has failed is tried while no request comes. An unready gateway may get none.
const RETRY_EVERY: Duration = Duration::from_secs(1);
/// The requests, or groups of a stream, whose lines can be queued.
const QUEUED: usize = 512;

struct Append {
    lines: Vec<u8>,
    must_sync: bool,
    written: oneshot::Sender<()>,
}

/// The way to a task that writes the file. It ends when all clones are gone.
#[derive(Clone)]
pub struct AuditLog {
    appends: mpsc::Sender<Append>,
    is_failing: Gauge,
}

impl AuditLog {
    /// Makes the file if it is missing. `is_failing` is 1 while it cannot be written.
    pub fn open(path: PathBuf, is_failing: Gauge) -> Result<Self, FileError> {
        let file = open(&path).map_err(|error| {
            let remedy = "name a regular file with --audit-log, in a folder where the gateway's user may write";
            FileError::new(&path, format!("cannot open it as the audit log: {error}"), remedy)
        })?;
        let (appends, queue) = mpsc::channel(QUEUED);
        tokio::spawn(Writer { path, file: Some(file) }.run(queue, is_failing.clone()));
        Ok(Self { appends, is_failing })
    }

    /// Returns once the kernel has `lines`, or the disk if they `must_sync`.
    pub async fn append(&self, lines: Vec<u8>, must_sync: bool) -> Result<(), Refusal> {
        let (written, is_written) = oneshot::channel();
        let append = async {
            self.appends.send(Append { lines, must_sync, written }).await.ok()?;
            is_written.await.ok()
        };
        let outcome = timeout(PATIENCE, append).await;
        if outcome.is_err() {
            report(&self.is_failing, &format!("it has hung for {PATIENCE:?}"));
        }
        outcome.ok().flatten().ok_or(Refusal::Unrecorded)
    }

    pub fn readiness(&self) -> Result<(), Refusal> {
        (self.is_failing.get() == 0).then_some(()).ok_or(Refusal::Unrecorded)
    }
}

/// The present time, as a line has it.
pub fn now() -> String {
    humantime::format_rfc3339_millis(SystemTime::now()).to_string()
}

fn report(is_failing: &Gauge, problem: &str) {
    if is_failing.set(1) == 0 {
        tracing::error!(
            "cannot write the audit log, so no payment is taken or answered: {problem}. See to the disk \
             and the folder of --audit-log; the gateway then goes on by itself"
        );
    }
}

struct Writer {
    path: PathBuf,
    /// `None` after a failure.
    file: Option<File>,
}

impl Writer {
    async fn run(mut self, mut queue: mpsc::Receiver<Append>, is_failing: Gauge) {
        loop {
            let mut batch = Vec::new();
            if timeout(RETRY_EVERY, queue.recv_many(&mut batch, QUEUED)).await == Ok(0) {
                return;
            }
            if is_failing.get() == 1 {
                let line = json!({"time": now(), "action": "audit", "outcome": "resumed"});
                let (lines, written) = (format!("{line}\n").into(), oneshot::channel().0);
                batch.insert(0, Append { lines, must_sync: true, written });
            } else if batch.is_empty() {
                continue;
            }
            let work = spawn_blocking(move || (self.write(&batch), batch, self));
            let Ok((outcome, batch, this)) = work.await else { return };
            self = this;
            if let Err(error) = outcome {
                report(&is_failing, &error.to_string());
                continue;
            }
            if is_failing.set(0) == 1 {
                tracing::info!("the audit log works again");
            }
            batch.into_iter().for_each(|it| _ = it.written.send(()));
        }
    }

    /// Writes all of `batch`, or leaves nothing of it. A file that was rotated away is left alone.
    fn write(&mut self, batch: &[Append]) -> io::Result<()> {
        let identity = |it: fs::Metadata| (it.dev(), it.ino());
        let named = fs::metadata(&self.path).map(identity).ok();
        let is_named = |file: &File| named.is_some() && file.metadata().map(identity).ok() == named;
        let mut file = self.file.take().filter(is_named).map_or_else(|| open(&self.path), Ok)?;
        let start = file.metadata()?.len();
        let mut outcome = batch.iter().try_for_each(|it| file.write_all(&it.lines));
        if outcome.is_ok() && batch.iter().any(|it| it.must_sync) {
            outcome = file.sync_data();
        }
        match outcome {
            Ok(()) => self.file = Some(file),
            Err(_) => _ = file.metadata().and_then(|it| file.set_len(it.len().min(start))),
        }
        outcome
    }
}

fn open(path: &Path) -> io::Result<File> {
    let mut file = File::options().read(true).append(true).create(true).mode(0o600).open(path)?;
    let (metadata, mut last) = (file.metadata()?, *b"\n");
    if !metadata.is_file() {
        return Err(io::Error::new(ErrorKind::InvalidInput, "it is no regular file"));
    }
    // A crash may have torn the last line, which must not spoil the next.
    file.read_at(&mut last, metadata.len().saturating_sub(1))?;
    if last != *b"\n" {
        file.write_all(b"\n")?;
    }
    let folder = path.canonicalize()?.with_file_name("");
    File::open(folder)?.sync_all().map(|()| file)
}
