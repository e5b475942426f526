//! What the commands that run for good have in common: their log, and ending with a parent.

use std::io::{self, IsTerminal};

use anyhow::Result;
use rustix::process::{Signal, getpid, kill_process};
use tracing_subscriber::EnvFilter;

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
        // The gateway's index would report every table that it writes.
        let filter = EnvFilter::try_new(format!("fjall=warn,lsm_tree=warn,{}", self.log))?;
        let logs = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_writer(io::stderr)
            .with_ansi(io::stderr().is_terminal())
            .log_internal_errors(false);
        if json {
            logs.json().init();
        } else {
            logs.with_target(false).init();
        }
        if self.stop_with_input {
            std::thread::spawn(|| {
                let _ = io::copy(&mut io::stdin(), &mut io::sink());
                kill_process(getpid(), Signal::TERM)
            });
        }
        Ok(())
    }
}
