//! `tidelog-lab`: runs a scenario on real validators, and checks every promise.

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::bail;
use clap::Parser;
use tidelog_lab::children::{self, Programs};
use tidelog_lab::{links, report, run, validators};
use tokio::signal::unix::{SignalKind, signal};

/// The allocator of `tidelog`, so that a validator that runs in here uses as much memory.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs a WAN, a load and a bad day against real validators, and checks every promise.
#[derive(Parser)]
#[command(name = "tidelog-lab", version)]
enum Command {
    /// Runs a scenario, or this machine's part of one.
    ///
    /// On one machine it exits with 0 if every promise and expectation held, with 1 if not, and
    /// with 2 if the run could not be made.
    Run(run::Options),
    /// Merges the records of a run's machines, and judges the run.
    Report {
        /// The folders that `run --out` wrote.
        #[arg(required = true, value_name = "DIR")]
        dirs: Vec<PathBuf>,
        /// Where the report goes [default: the first DIR].
        #[arg(long, value_name = "DIR")]
        out: Option<PathBuf>,
    },
    /// Runs a validator that lies, or finds its disk full, when it is told to.
    #[command(hide = true)]
    Misbehave {
        #[arg(long)]
        config: PathBuf,
        #[arg(long)]
        charter: Option<PathBuf>,
        #[arg(long)]
        seed: u64,
        #[arg(long)]
        mirror: bool,
    },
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
    /// Removes the caps of `--links real` from a network device when the lab has ended.
    #[command(hide = true)]
    Uncap { device: String },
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
        Command::Run(options) => {
            options.links.prepare()?;
            return run_until_interrupted(&options);
        }
        Command::Report { dirs, out } => {
            return report::publish(&dirs, out.as_ref().unwrap_or(&dirs[0]));
        }
        Command::Misbehave { config, charter, seed, mirror } => {
            validators::misbehave(&config, charter.as_deref(), seed, mirror)?
        }
        Command::Tether { parent, namespace, command } => {
            children::tether(parent, namespace.as_deref(), &command)?;
        }
        Command::Sweep { folder } => children::sweep(&folder)?,
        Command::Shape { file } => links::shape(&file)?,
        Command::Uncap { device } => links::uncap(&device)?,
    }
    Ok(true)
}

#[tokio::main]
async fn run_until_interrupted(options: &run::Options) -> anyhow::Result<bool> {
    let programs = Programs { lab: std::env::current_exe()? };
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        passed = run::run(options, &programs) => passed,
        _ = interrupt.recv() => bail!("interrupted"),
        _ = terminate.recv() => bail!("terminated"),
    }
}
