//! A network namespace without a name. It ends with the last process that holds it, and takes its
//! devices along, so there is never anything to clean up.

use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::thread;

use anyhow::{Context, ensure};
use nix::sched::{CloneFlags, setns, unshare};

pub struct Namespace(File);

impl Namespace {
    /// One that forwards packets, and has its loopback up.
    pub fn new() -> anyhow::Result<Self> {
        let namespace = on_own_thread(|| {
            unshare(CloneFlags::CLONE_NEWNET)
                .context("--links kernel needs root, to make network namespaces")?;
            for (setting, value) in [
                ("ip_forward", "1"),
                ("conf/all/rp_filter", "0"),
                ("conf/default/rp_filter", "0"),
                ("tcp_slow_start_after_idle", "0"),
            ] {
                std::fs::write(format!("/proc/sys/net/ipv4/{setting}"), value)?;
            }
            anyhow::Ok(Self(File::open("/proc/thread-self/ns/net")?))
        })?;
        namespace.run("ip", "link set lo up\n")?;
        Ok(namespace)
    }

    /// How other processes name it.
    pub fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd()).into()
    }

    /// Does `work` inside. Sockets that it makes stay there, whichever thread uses them later.
    pub fn enter<T: Send>(
        &self,
        work: impl FnOnce() -> std::io::Result<T> + Send,
    ) -> std::io::Result<T> {
        on_own_thread(|| {
            setns(&self.0, CloneFlags::CLONE_NEWNET)?;
            work()
        })
    }

    /// Gives `ip` or `tc` some lines of commands.
    pub fn run(&self, tool: &str, commands: &str) -> anyhow::Result<()> {
        let output = self.enter(|| {
            let mut command = Command::new(tool);
            command.args(["-batch", "-"]).stdin(Stdio::piped()).stderr(Stdio::piped());
            let mut child = command.spawn()?;
            child.stdin.take().expect("it was piped").write_all(commands.as_bytes())?;
            child.wait_with_output()
        });
        let output = output.with_context(|| format!("cannot run `{tool}`: install iproute2"))?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`{tool}` failed: {complaint}on:\n{commands}");
        Ok(())
    }
}

/// A namespace belongs to a thread, and no thread of a pool may be left in one.
fn on_own_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| scope.spawn(work).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
