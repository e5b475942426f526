//! `tidelog-lab`: runs a scenario on real validators, and checks every promise.

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use tidelog_lab::{children, links};

/// Runs a WAN, a load and a bad day against real validators, and checks every promise.
#[derive(Parser)]
#[command(name = "tidelog-lab", version)]
enum Command {
    /// Becomes a program that dies with the lab.
    #[command(hide = true)]
    Tether {
        #[arg(long)]
        parent: u32,
        #[arg(long)]
        namespace: Option<PathBuf>,
        #[arg(last = true)]
        command: Vec<OsString>,
    },
    /// Removes a folder when the lab has ended.
    #[command(hide = true)]
    Sweep { folder: PathBuf },
    /// Shapes the links of some validators.
    #[command(hide = true)]
    Shape { file: PathBuf },
}

fn main() -> ExitCode {
    match execute(Command::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

/// Returns whether all that was to hold has held.
fn execute(command: Command) -> anyhow::Result<bool> {
    match command {
        Command::Tether { parent, namespace, command } => {
            children::tether(parent, namespace.as_deref(), &command)?;
        }
        Command::Sweep { folder } => children::sweep(&folder)?,
        Command::Shape { file } => links::shape(&file)?,
    }
    Ok(true)
}
