//! What the commands that run for good have in common: a log that they never wait for, and ending with
//! a parent. They write only through [`STDERR`] and [`STDOUT`].

use std::backtrace::Backtrace;
use std::io::{self, IsTerminal};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use rustix::process::{Signal, getpid, kill_process};
use tidelog_daemon::log::{STDERR, STDOUT};
use tracing_subscriber::EnvFilter;

/// The filter of a command that has no log, but must pass on what its reads find out about mirrors.
pub const WARNINGS: &str = "tidelog_client=warn";
/// How long an ending waits for each output to be taken. A validator's stop then still takes under 3 s.
const DRAIN_AFTER_STOP: Duration = Duration::from_millis(125);
/// The reason for a failure is worth a longer wait.
const DRAIN_AFTER_FAILURE: Duration = Duration::from_secs(3);

/// Runs a daemon's `command`, and ends it whether or not its last words are taken.
pub fn run(command: impl FnOnce() -> Result<()>) -> ExitCode {
    // The default hook would wait for the log too, and a validator would live on with a dead thread.
    std::panic::set_hook(Box::new(|panic| {
        STDERR.line(format_args!("{panic}\n{}", Backtrace::capture()));
        STDERR.drain(DRAIN_AFTER_FAILURE);
    }));
    let (code, limit) = match command() {
        Ok(()) => (ExitCode::SUCCESS, DRAIN_AFTER_STOP),
        Err(error) => {
            STDERR.line(format_args!("error: {error:#}"));
            (ExitCode::FAILURE, DRAIN_AFTER_FAILURE)
        }
    };
    STDOUT.drain(limit);
    STDERR.drain(limit);
    code
}

#[derive(clap::Args)]
pub struct Daemon {
    /// What to log, such as "warn" or "info,tidelog_net=debug"
    #[arg(long, env = "TIDELOG_LOG", default_value = "info", value_name = "FILTER")]
    log: String,
    /// Stop when standard input closes, so as not to outlive a parent that is killed
    // Gains that no process is left behind. Off because a service's input is closed from the start, so it
    // would stop at once. `tidelog dev` and tests turn it on for their children. Its gain was not measured,
    // and it has no journal entry.
    #[arg(long, hide = true)]
    stop_with_input: bool,
}

impl Daemon {
    /// With `json`, the log has a JSON object a line.
    pub fn start(&self, json: bool) -> Result<()> {
        start_log(&self.log, json)?;
        if self.stop_with_input {
            std::thread::spawn(|| {
                let _ = io::copy(&mut io::stdin(), &mut io::sink());
                kill_process(getpid(), Signal::TERM)
            });
        }
        Ok(())
    }
}

/// Logs what `filter` lets pass to standard error.
pub fn start_log(filter: &str, json: bool) -> Result<()> {
    // The gateway's index would report every table that it writes.
    let filter =
        EnvFilter::try_new(format!("fjall=warn,lsm_tree=warn,object_store=warn,{filter}"))?;
    let logs = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(|| &*STDERR)
        .with_ansi(io::stderr().is_terminal())
        .log_internal_errors(false);
    if json {
        logs.json().init();
    } else {
        logs.with_target(false).init();
    }
    Ok(())
}
