//! The processes that `tidelog dev` starts. None outlives it, and it passes on what they log.

use std::ffi::OsString;
use std::fs;
use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use tidelog_daemon::log::STDERR;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{ChildStdin, ChildStdout, Command};
use tokio::sync::watch;
use tokio::task::JoinSet;

/// How long they get to stop before they are killed.
const GRACE: Duration = Duration::from_secs(5);

/// Another run of this program.
pub struct Child {
    /// What to call it in messages.
    pub name: String,
    pub arguments: Vec<OsString>,
    /// Holds its process id while it runs, for a user who wants to kill it.
    pub pid_file: PathBuf,
}

impl Child {
    /// What a user would type to run it again.
    pub fn command(&self, program: &str) -> String {
        let arguments = Vec::from_iter(self.arguments.iter().filter(|it| *it != "--new").cloned());
        format!("{program} {}", arguments.join(" ".as_ref()).display())
    }
}

/// Dropping this kills them.
#[derive(Default)]
pub struct Children {
    /// A child stops when its input closes, which also happens if this process is killed.
    inputs: Vec<ChildStdin>,
    exits: JoinSet<Option<(Child, ExitStatus)>>,
    /// Tells the task of each child to send it SIGHUP.
    hangups: watch::Sender<()>,
}

impl Children {
    pub fn start(&mut self, child: Child) -> Result<ChildStdout> {
        let mut process = Command::new(std::env::current_exe()?)
            .args(&child.arguments)
            .arg("--stop-with-input")
            .env("TIDELOG_LOG", std::env::var("TIDELOG_LOG").as_deref().unwrap_or("warn"))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("cannot start {}", child.name))?;
        // The id stays this child's until it has been waited for.
        let id = process.id().context("it has not been waited for")?;
        fs::write(&child.pid_file, format!("{id}\n"))?;
        self.inputs.extend(process.stdin.take());
        let output = process.stdout.take().context("its output is piped")?;
        let mut hangups = self.hangups.subscribe();
        self.exits.spawn(async move {
            let mut log = BufReader::new(process.stderr.take()?).lines();
            loop {
                tokio::select! {
                    line = log.next_line() => {
                        let Ok(Some(line)) = line else { break };
                        STDERR.line(format_args!("{}: {line}", child.name));
                    }
                    Ok(()) = hangups.changed() => {
                        let _ = kill_process(Pid::from_raw(id.cast_signed())?, Signal::HUP);
                    }
                }
            }
            let _ = fs::remove_file(&child.pid_file);
            Some((child, process.wait().await.ok()?))
        });
        Ok(output)
    }

    /// Sends SIGHUP to all.
    pub fn hang_up(&self) {
        self.hangups.send_replace(());
    }

    pub async fn next_exit(&mut self) -> Option<(Child, ExitStatus)> {
        self.exits.join_next().await?.ok()?
    }

    pub async fn stop(mut self) {
        self.inputs.clear();
        let all_end = async { while self.exits.join_next().await.is_some() {} };
        let _ = tokio::time::timeout(GRACE, all_end).await;
        self.exits.shutdown().await;
    }
}
