//! The lab's child processes, and how nothing outlives it, however it ends.
//!
//! Every child starts as [`tether`], which asks the kernel to kill it when the lab dies and then
//! becomes the real program. The one exception is the [`sweep`]er: it waits for the lab to close a
//! pipe, which dying does too, and then removes the validators' disks.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use nix::sched::{CloneFlags, setns};
use rustix::process::{Signal, set_parent_process_death_signal};
use serde::Serialize;
use tokio::io::AsyncWriteExt;
use tokio::process::{ChildStdin, Command};

/// Dying validators can still create files, so the sweeper tries for some seconds.
const SWEEPS: u32 = 100;
const SWEEP_PAUSE: Duration = Duration::from_millis(100);

/// Where the lab's own program is.
#[derive(Clone, Debug)]
pub struct Programs {
    /// The `tidelog-lab` binary.
    pub lab: PathBuf,
}

impl Programs {
    /// The `tidelog` binary, which is built beside the lab's.
    pub fn tidelog(&self) -> anyhow::Result<PathBuf> {
        let path = self.lab.with_file_name("tidelog");
        ensure!(path.is_file(), "there is no {}: run `cargo build --release`", path.display());
        Ok(path)
    }

    /// A command that runs `program`, in a network namespace if one is given, and ends with the
    /// *thread* that spawns it.
    pub fn tethered(&self, program: &Path, namespace: Option<&Path>) -> Command {
        let mut command = Command::new(&self.lab);
        command.arg("tether").arg(format!("--parent={}", std::process::id()));
        if let Some(namespace) = namespace {
            command.arg("--namespace").arg(namespace);
        }
        // In a group of its own, it does not hear the terminal's Ctrl-C before the lab does.
        command.arg("--").arg(program).process_group(0).kill_on_drop(true);
        command
    }
}

/// Sends a child one line of JSON.
pub async fn tell(child: &mut ChildStdin, message: &impl Serialize) -> io::Result<()> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    child.write_all(&line).await
}

/// Ties this process to the life of `parent`, and replaces it with `command`.
pub fn tether(parent: u32, namespace: Option<&Path>, command: &[OsString]) -> anyhow::Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(std::os::unix::process::parent_id() == parent, "the lab has already ended");
    if let Some(namespace) = namespace {
        setns(File::open(namespace)?, CloneFlags::CLONE_NEWNET)?;
    }
    let (program, arguments) = command.split_first().context("no program was named")?;
    let error = std::process::Command::new(program).args(arguments).exec();
    Err(error).with_context(|| format!("cannot run {}", program.display()))
}

/// A new folder that is removed when this is dropped, or when the lab dies.
pub struct Scratch {
    path: PathBuf,
    sweeper: std::process::Child,
}

impl Scratch {
    /// Makes the folder inside `parent`.
    pub fn new(parent: &Path, programs: &Programs) -> anyhow::Result<Self> {
        let folder = fs::create_dir_all(parent)
            .and_then(|()| tempfile::Builder::new().prefix("tidelog-lab-").tempdir_in(parent))
            .with_context(|| format!("cannot make a folder in {}", parent.display()))?;
        let path = folder.path().canonicalize()?;
        let mut sweeper = std::process::Command::new(&programs.lab);
        sweeper.arg("sweep").arg(&path).stdin(Stdio::piped()).stdout(Stdio::null());
        let sweeper = sweeper.process_group(0).spawn()?;
        drop(folder.keep());
        Ok(Self { path, sweeper })
    }

    /// The folder.
    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // Waiting closes the pipe. A sweeper that fails says so itself.
        self.sweeper.wait().ok();
    }
}

/// Removes `folder` once standard input ends.
pub fn sweep(folder: &Path) -> anyhow::Result<()> {
    io::copy(&mut io::stdin(), &mut io::sink())?;
    let mut outcome = Ok(());
    for _ in 0..SWEEPS {
        outcome = fs::remove_dir_all(folder);
        thread::sleep(SWEEP_PAUSE);
        if fs::metadata(folder).is_err_and(|error| error.kind() == ErrorKind::NotFound) {
            return Ok(());
        }
    }
    outcome.with_context(|| format!("cannot remove {}", folder.display()))
}
