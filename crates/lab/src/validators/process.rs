//! One process of a validator, from its start to its death.

use std::collections::BTreeMap;
use std::io;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::Context;
use procfs::process::ProcState;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout};

use super::Validator;
use super::misbehaving::Orders;
use crate::children::{Programs, tell};
use crate::scenario::Limits;
use crate::slow_disks;

/// It is killed when this is dropped.
pub struct Process {
    child: Child,
    /// Only a validator that can misbehave has these.
    pipes: Option<(ChildStdin, Lines<BufReader<ChildStdout>>)>,
    orders: Orders,
    is_paused: bool,
}

/// What a process did by itself.
pub enum News {
    /// It told each of these lies so many more times.
    Lied(BTreeMap<String, u64>),
    Exited(ExitStatus),
}

impl Process {
    /// With a seed for its lies, the validator is one that can misbehave.
    pub fn spawn(
        validator: &Validator,
        programs: &Programs,
        limits: &Limits,
        misbehaviour_seed: Option<u64>,
    ) -> anyhow::Result<Self> {
        let (log, namespace) =
            (validator.resident.open_log()?, validator.resident.namespace.as_deref());
        let mut command;
        if let Some(seed) = misbehaviour_seed {
            command = programs.tethered(&programs.lab, namespace);
            command.arg("misbehave").arg(format!("--seed={seed}"));
            command.args(validator.is_mirror.then_some("--mirror"));
            command.stdin(Stdio::piped()).stdout(Stdio::piped());
        } else {
            command = programs.tethered(&programs.tidelog()?, namespace);
            command.arg(if validator.is_mirror { "mirror" } else { "node" });
            command.stdin(Stdio::null()).stdout(log.try_clone()?);
        }
        if let Some(charter) = &validator.charter {
            command.arg("--charter").arg(charter);
        }
        command.arg("--config").arg(&validator.config).stderr(log);
        command.envs(slow_disks::variables(limits)?);
        let mut child = command.spawn().context("cannot start a validator")?;
        let output = child.stdout.take().map(|output| BufReader::new(output).lines());
        let pipes = child.stdin.take().zip(output);
        Ok(Self { child, pipes, orders: Orders::default(), is_paused: false })
    }

    pub fn id(&self) -> Option<u32> {
        self.child.id()
    }

    pub async fn kill(mut self) -> io::Result<()> {
        self.child.kill().await
    }

    pub fn set_paused(&mut self, is_paused: bool) -> io::Result<()> {
        if let Some(pid) = self.id().and_then(|id| Pid::from_raw(id as i32))
            && std::mem::replace(&mut self.is_paused, is_paused) != is_paused
        {
            kill_process(pid, if is_paused { Signal::STOP } else { Signal::CONT })?;
        }
        Ok(())
    }

    /// Pauses it, and waits for the system calls that its threads are still in.
    pub async fn freeze(&mut self) -> anyhow::Result<()> {
        self.set_paused(true)?;
        let Some(id) = self.id() else { return Ok(()) };
        let process = procfs::process::Process::new(id as i32)?;
        loop {
            let mut states = process.tasks()?.flatten().flat_map(|task| task.stat()?.state());
            if states.all(|state| matches!(state, ProcState::Stopped | ProcState::Zombie)) {
                return Ok(());
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    pub async fn order(&mut self, orders: Orders) {
        if let Some((input, _)) = &mut self.pipes
            && self.orders != orders
        {
            // A process that cannot be told has exited, and that is news of its own.
            tell(input, &orders).await.ok();
            self.orders = orders;
        }
    }

    /// Nothing is lost if this is dropped before it is ready.
    pub async fn news(&mut self) -> anyhow::Result<News> {
        if let Some((_, output)) = &mut self.pipes
            && let Some(line) = output.next_line().await?
        {
            return Ok(News::Lied(serde_json::from_str(&line)?));
        }
        Ok(News::Exited(self.child.wait().await?))
    }
}
