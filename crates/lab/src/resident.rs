//! What validators and gateways have in common: a process that comes and goes, with a folder of data
//! and a log that stay.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::Context;

use crate::scenario::Node;

/// How much of its log is quoted when a process exits by itself.
const LAST_WORDS_BYTES: u64 = 600;

/// Where one validator or gateway is, whether or not it runs just now. Clones see the same process.
#[derive(Clone)]
pub struct Resident {
    /// What its log and the report call it.
    pub name: String,
    /// A validator's index, or that of a gateway's first validator.
    pub node: Node,
    /// The folder of its data.
    pub data: PathBuf,
    /// The network namespace in which it runs, if not the lab's.
    pub namespace: Option<PathBuf>,
    log: PathBuf,
    /// Zero while it does not run.
    pid: Arc<AtomicU32>,
}

impl Resident {
    /// One that does not run yet. It gets an empty log in the folder `logs`.
    pub fn new(
        name: String,
        node: Node,
        data: PathBuf,
        logs: &Path,
        namespace: Option<PathBuf>,
    ) -> anyhow::Result<Self> {
        let log = logs.join(format!("{name}.log"));
        let created = std::fs::create_dir_all(logs).and_then(|()| File::create(&log));
        created.with_context(|| format!("cannot write {}", log.display()))?;
        Ok(Self { name, node, data, namespace, log, pid: Arc::default() })
    }

    /// Its process, if it has one.
    pub fn pid(&self) -> Option<u32> {
        Some(self.pid.load(Ordering::Relaxed)).filter(|pid| *pid != 0)
    }

    /// Says which process it has now.
    pub fn set_pid(&self, pid: Option<u32>) {
        self.pid.store(pid.unwrap_or(0), Ordering::Relaxed);
    }

    /// Its log, to be appended to.
    pub fn open_log(&self) -> io::Result<File> {
        OpenOptions::new().append(true).open(&self.log)
    }

    /// Puts what the lab does among the process's own lines.
    pub fn log(&self, time: Duration, what: &str) -> io::Result<()> {
        let line = format!("--- the lab, at {} s: {what}\n", time.as_secs_f64());
        self.open_log()?.write_all(line.as_bytes())
    }

    /// Says that its process has exited by itself, and what it logged last.
    pub fn obituary(&self, status: ExitStatus) -> io::Result<String> {
        let log = self.log_tail(LAST_WORDS_BYTES)?;
        let (name, log) = (self.name.replace('-', " "), String::from_utf8_lossy(&log));
        Ok(format!("{name} ended by itself ({status}): {}", log.trim()))
    }

    /// Cuts its log down to the last `bytes`.
    pub fn trim_log(&self, bytes: u64) -> io::Result<()> {
        std::fs::write(&self.log, self.log_tail(bytes)?)
    }

    fn log_tail(&self, bytes: u64) -> io::Result<Vec<u8>> {
        let (mut file, mut tail) = (File::open(&self.log)?, Vec::new());
        file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(bytes)))?;
        file.take(bytes).read_to_end(&mut tail)?;
        Ok(tail)
    }
}
