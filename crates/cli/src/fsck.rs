//! `tidelog fsck`: verifies a stopped validator's data and archive, and changes neither.

use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use tidelog_core::Slot;
use tidelog_node::Config;
use tidelog_store::{FolderDisk, Inspection, fsck};

#[derive(clap::Args)]
pub struct Args {
    /// The validator's node.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let config = Config::load(&args.config)?;
    ensure!(
        config.data().is_dir(),
        "there is no data folder {}\nremedy: check `data` in {}",
        config.data().display(),
        args.config.display()
    );
    let disk = Arc::new(FolderDisk::open(config.data())?);
    let style =
        ProgressStyle::with_template("{bar:40} {human_pos} of {human_len} slots, {eta} left")?;
    let bar = ProgressBar::no_length().with_style(style);
    let show = |done: Slot, all: Slot| {
        bar.set_length(all.0);
        bar.set_position(done.0);
    };
    let inspection = fsck(disk.clone(), config.archive(disk)?, config.store_settings(), show);
    bar.finish_and_clear();
    let inspection = inspection?;

    if args.json {
        writeln!(io::stdout(), "{}", serde_json::to_string(&inspection)?)?;
    } else {
        describe(&inspection, &mut io::stdout())?;
    }
    if !inspection.is_clean() {
        bail!(
            "validator {} has lost data\n\
             remedy: check the hardware and start the validator, which repairs it from its peers; \
             a damaged slot in the archive is repaired once it is read",
            config.id()
        );
    }
    Ok(())
}

fn describe(inspection: &Inspection, out: &mut impl Write) -> io::Result<()> {
    let Inspection { newest_block, chunks, slots, thinned_slots, packs, .. } = inspection;
    let records =
        if inspection.records_intact { "intact" } else { "LOST: it will start by recovering" };
    writeln!(out, "safety records  {records}")?;
    writeln!(out, "blocks          up to {newest_block}")?;
    for gap in &inspection.missing_blocks {
        writeln!(out, "missing blocks  {} to {}", gap.start, gap.end.minus(1))?;
    }
    writeln!(out, "chunk store     {chunks} chunks")?;
    writeln!(out, "whole log       {slots} slots, {thinned_slots} of them thinned")?;
    writeln!(out, "archive         {packs} objects")?;
    for run in &inspection.damaged_slots {
        writeln!(out, "DAMAGED slots   {} to {}", run.start, run.end.minus(1))?;
    }
    for file in &inspection.repaired_files {
        writeln!(out, "repaired file   {file}")?;
    }
    inspection.damaged_files.iter().try_for_each(|file| writeln!(out, "DAMAGED file    {file}"))
}
