//! `tidelog clock`: what an operator tells a running validator about its clock (rule T4).

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use tidelog_node::{Config, confirm_clock};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Have the validator that runs on this machine believe its clock. Check `date -u` first: the log's time cannot be put back
    Confirm {
        /// The validator's node.toml
        #[arg(long, value_name = "FILE", default_value = "node.toml")]
        config: PathBuf,
    },
}

pub fn run(Command::Confirm { config }: Command) -> Result<()> {
    let config = Config::load(&config)?.of_validator()?;
    let (me, data) = (config.me(), config.data().display());
    let confirmed = confirm_clock(&config).map_err(|error| {
        anyhow::anyhow!(
            "cannot leave a note in {data}: {error}\n\
             remedy: run this on the validator's machine, as the user that runs the validator"
        )
    })?;
    let time = confirmed.with_context(|| {
        format!(
            "{me} has not taken the confirmation, and nothing is confirmed\n\
             remedy: start it on this machine, wait until `tidelog status` shows it, and run this again"
        )
    })?;
    Ok(writeln!(io::stdout(), "{me} believes its clock, which showed {time}")?)
}
