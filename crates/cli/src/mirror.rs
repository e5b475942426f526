//! `tidelog mirror`: one mirror, or one shard of a mirror, in this process. SIGHUP makes it reload its configuration.

use std::path::PathBuf;

use anyhow::Result;
use tidelog_core::Slot;
use tidelog_node::Hooks;

use crate::daemon::Daemon;

#[derive(clap::Args)]
pub struct Args {
    /// The node.toml of the mirror or the shard
    #[arg(long, value_name = "FILE", default_value = "node.toml")]
    config: PathBuf,
    /// The charter that is to make this newcomer a member. Once that has been passed, leave this out
    #[arg(long, value_name = "FILE")]
    charter: Option<PathBuf>,
    /// On an empty data folder, begin with the block that holds this slot, and never serve earlier ones
    // Gains a mirror that serves at once, without first downloading the whole log. Off because a reader of old
    // slots needs `agree` mirrors that have them. Give it when payees wait for a replacement. See
    // journal/running-mirrors.md.
    #[arg(long, value_name = "SLOT")]
    from: Option<u64>,
    /// Log a JSON object a line
    // As for `tidelog node`.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    daemon: Daemon,
}

pub fn run(args: Args) -> Result<()> {
    args.daemon.start(args.json)?;
    Ok(tidelog_node::run_mirror(
        &args.config,
        args.charter.as_deref(),
        args.from.map(Slot),
        Hooks::default(),
    )?)
}
