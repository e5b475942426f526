//! `tidelog node`: one validator, in this process. SIGHUP makes it reload its configuration.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use tidelog_core::Protocol;
use tidelog_node::{Config, Hooks, ordering, take_word};

use crate::daemon::Daemon;
use crate::fsck::open_stopped;

#[derive(clap::Args)]
pub struct Args {
    /// The validator's node.toml
    #[arg(long, value_name = "FILE", default_value = "node.toml")]
    config: PathBuf,
    /// The charter that is to make this newcomer a member. Once that has been passed, leave this out
    #[arg(long, value_name = "FILE")]
    charter: Option<PathBuf>,
    /// Log a JSON object a line
    // Gains output that a program can parse. Off because people read the default. Turn it on for a collector
    // of logs. Its gain was not measured, and it has no journal entry.
    #[arg(long)]
    json: bool,
    /// Vouch that the data folder is the newest and no backup, though it was copied or its witness is lost, and exit
    // Gains a start without a recovery, which needs n − f others. Off because only the operator knows that the
    // folder is the newest. Give it once, while the validator is stopped. See
    // journal/decisions/recovery/the-witness.md.
    #[arg(long, conflicts_with = "charter")]
    moved: bool,
    #[command(flatten)]
    daemon: Daemon,
}

pub fn run(args: Args) -> Result<()> {
    args.daemon.start(args.json)?;
    if args.moved {
        return note_moved(&args.config);
    }
    Ok(tidelog_node::run(&args.config, args.charter.as_deref(), Hooks::default())?)
}

fn note_moved(path: &Path) -> Result<()> {
    let config = Config::load(path)?.of_validator()?;
    // Opening the stores would lock the earlier release out (rule H16).
    ensure!(
        config.cluster().charter().terms().protocol >= Protocol::CURRENT,
        "nothing here shows that this cluster has been cut over, and the earlier release could not \
         run on this folder afterwards\n\
         remedy: run this command with the earlier release. If the cut-over is done, first run \
         `tidelog charter update` on this validator's cluster file"
    );
    let disk = open_stopped(&config, path, true)?;
    let (archive, data) = (config.archive(disk.clone())?, config.data().display());
    let tell_witness =
        |store: &_, last, commit: &mut _| take_word(&config, archive.clone(), store, last, commit);
    ensure!(
        ordering::note_moved(disk, archive.clone(), config.store_settings(), tell_witness)?,
        "{data} has no intact journal, or has begun to recover from its peers, which `--moved` cannot spare it\n\
         remedy: if the original is still there, empty this folder and copy all of the original again. \
         Start a newcomer once in its epoch, before you run this"
    );
    Ok(writeln!(
        io::stdout(),
        "{data} is now {}'s folder: never start the original again",
        config.me()
    )?)
}
