//! `tidelog node`: one validator, in this process. SIGHUP makes it reload its configuration.

use std::path::PathBuf;

use anyhow::Result;
use tidelog_node::Hooks;

use crate::daemon::Daemon;

#[derive(clap::Args)]
pub struct Args {
    /// The validator's node.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Log a JSON object a line
    // Gains output that a program can parse. Off because people read the default. Turn it on for a collector
    // of logs. Its gain was not measured, and it has no journal entry.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    daemon: Daemon,
}

pub fn run(args: Args) -> Result<()> {
    args.daemon.start(args.json)?;
    Ok(tidelog_node::run(&args.config, Hooks::default())?)
}
