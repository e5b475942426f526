//! The audit log: who did what, as one JSON object a line.
//!
//! A line is on the disk before the gateway does what it describes, and if it cannot be written the
//! request is refused. So no payment is ever made without its line. That is affordable because payments
//! that arrive together share a line, and lines that wait together share a sync.

use std::fs::File;
use std::io::{self, Write};
use std::net::IpAddr;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use serde::{Serialize, Serializer};
use tidelog_client::Key;
use tokio::sync::{mpsc, oneshot};

use crate::{Error, Refusal};

/// Lines that can wait for the thread, and so the most that share a sync.
const LINES: usize = 1024;

/// What a line is about.
#[derive(Serialize)]
#[serde(tag = "action", rename_all = "lowercase")]
pub enum Action<'a> {
    /// These payments are about to be offered to the outbox.
    Pay {
        #[serde(serialize_with = "as_text")]
        keys: &'a [Key],
    },
    Ask {
        key: &'a str,
    },
    Read {
        from: u64,
        topic: Option<&'a str>,
    },
    Receipt {
        slot: u64,
        index: u32,
    },
    /// Nothing was done about the request, or about the payments with these `keys`.
    Refused {
        reason: String,
        #[serde(skip_serializing_if = "<[_]>::is_empty", serialize_with = "as_text")]
        keys: &'a [Key],
    },
}

#[derive(Serialize)]
struct Line<'a> {
    time: String,
    application: Option<&'a str>,
    address: Option<IpAddr>,
    #[serde(flatten)]
    action: Action<'a>,
}

fn as_text<S: Serializer>(keys: &[Key], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(keys.iter().map(Key::as_str))
}

type Waiting = (Vec<u8>, oneshot::Sender<Result<(), Refusal>>);

/// The way to the log. Its thread ends when all clones are gone.
#[derive(Clone)]
pub struct Audit {
    lines: mpsc::Sender<Waiting>,
    /// The file to which the thread turns before its next write.
    next_file: Arc<Mutex<Option<AuditFile>>>,
}

/// A file to append lines to.
pub struct AuditFile {
    file: File,
    /// Whether it may end in half a line, which a crash or a failed write has left.
    is_torn: bool,
}

fn ends_in_half_a_line(path: &Path) -> io::Result<bool> {
    // A pipe or a terminal has no length, and is not opened for reading.
    let Some(last) = path.metadata()?.len().checked_sub(1) else { return Ok(false) };
    let mut byte = [0];
    File::open(path)?.read_exact_at(&mut byte, last)?;
    Ok(byte != *b"\n")
}

impl Audit {
    pub fn open_file(path: &Path) -> Result<AuditFile, Error> {
        let file = File::options().create(true).append(true).open(path);
        let file = file.map_err(|error| Error::AuditLog(path.into(), error))?;
        Ok(AuditFile { file, is_torn: ends_in_half_a_line(path).unwrap_or(true) })
    }

    /// Starts to write to `file`, and counts the lines that it could not write as `failures`.
    pub fn start(file: AuditFile, failures: Counter) -> Result<Self, Error> {
        let ((lines, waiting), next_file) = (mpsc::channel(LINES), Arc::default());
        let audit = Self { lines, next_file: Arc::clone(&next_file) };
        let work = move || write_lines(file, &next_file, waiting, &failures);
        std::thread::Builder::new().name("audit".into()).spawn(work).map_err(Error::Thread)?;
        Ok(audit)
    }

    /// Writes all later lines to `file`, so that the old one can be rotated.
    pub fn turn_to(&self, file: AuditFile) {
        *self.next_file.lock() = Some(file);
    }

    /// Returns once the line is durable. A stranger has no `application`.
    pub async fn record(
        &self,
        application: Option<&str>,
        address: Option<IpAddr>,
        action: Action<'_>,
    ) -> Result<(), Refusal> {
        let stopped = || Refusal::Unaudited("its thread has stopped".into());
        let place = self.lines.reserve().await.map_err(|_| stopped())?;
        let time = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
        let line = serde_json::to_vec(&Line { time, application, address, action });
        let (sender, written) = oneshot::channel();
        place.send((line.expect("a line can be JSON"), sender));
        written.await.map_err(|_| stopped())?
    }
}

fn write_lines(
    mut file: AuditFile,
    next_file: &Mutex<Option<AuditFile>>,
    mut waiting: mpsc::Receiver<Waiting>,
    failures: &Counter,
) {
    let (mut group, mut has_failed) = (Vec::new(), false);
    while waiting.blocking_recv_many(&mut group, LINES) > 0 {
        file = next_file.lock().take().unwrap_or(file);
        let mut text = Vec::from_iter(file.is_torn.then_some(b'\n'));
        group.iter().for_each(|(line, _)| text.extend(line.iter().chain(b"\n")));
        let written = append(&mut file.file, &text);
        file.is_torn = written.is_err();
        match (&written, std::mem::replace(&mut has_failed, written.is_err())) {
            (Err(error), false) => {
                tracing::error!(%error, "the audit log fails, so requests are refused")
            }
            (Ok(()), true) => tracing::info!("the audit log works again"),
            _ => {}
        }
        failures.inc_by(if has_failed { group.len() as u64 } else { 0 });
        let written = written.map_err(|error| Refusal::Unaudited(error.to_string()));
        group.drain(..).for_each(|(_, sender)| drop(sender.send(written.clone())));
    }
}

fn append(file: &mut File, text: &[u8]) -> io::Result<()> {
    file.write_all(text)?;
    match file.sync_data() {
        // A pipe or a terminal has nothing to sync.
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
        synced => synced,
    }
}
