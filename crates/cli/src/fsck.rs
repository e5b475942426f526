//! `tidelog fsck`: verifies a stopped validator's or mirror's data and archive, and changes neither
//! unless it is told to rebuild what is derived. A check that fails, or does not end, leaves a
//! note for the next start.

use std::fs::File;
use std::io::ErrorKind::{QuotaExceeded, ReadOnlyFilesystem, StorageFull};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use tidelog_core::{BlockNumber, Cluster, NodeId, Slot};
use tidelog_node::Config;
use tidelog_node::config::proofs;
use tidelog_protocol::wire::shows_unlisted_loss;
use tidelog_store::{
    Error, FSCK_NOTE, FolderDisk, Inspection, ShardInspection, durable, fsck, fsck_shard, rebuild,
    withdraw_fsck_note,
};

#[derive(clap::Args)]
pub struct Args {
    /// The node.toml of a validator, mirror or shard
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// First rebuild the indexes, the tree and the manifests, and list what is lost for the validator to restore
    // Gains that a validator knows its losses at its next start, and need not wait for its scrub to meet
    // them; the time saved was not measured. Off because a plain check promises to change no data. Turn it on
    // when a plain check has found damage. See journal/bugs/storage/forgotten-losses.md and
    // journal/bugs/storage/plain-fsck-tells-nobody.md.
    #[arg(long)]
    rebuild: bool,
    /// Print the result as JSON
    // Gains output that a program can parse. Off because people read the default. Turn it on in scripts. Its
    // gain was not measured, and it has no journal entry.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let config = Config::load(&args.config)?;
    let disk = open_stopped(&config, &args.config, args.rebuild)?;
    let (archive, opening) = (config.archive(disk.clone())?, config.store_opening());
    let style =
        ProgressStyle::with_template("{bar:40} {human_pos} of {human_len} slots, {eta} left")?;
    let bar = ProgressBar::no_length().with_style(style);
    let show = |done: Slot, all: Slot| {
        bar.set_length(all.0);
        bar.set_position(done.0);
    };
    if config.me().is_shard() {
        let inspection = fsck_shard(disk, archive, (opening, args.rebuild), show);
        bar.finish_and_clear();
        return report_on_shard(&inspection?, &config, &args);
    }
    let is_note_new = tell_the_next_start(config.data())?;
    let inspection = match args.rebuild {
        true => rebuild(disk.clone(), archive, opening),
        false => fsck(disk.clone(), archive, opening, show),
    };
    bar.finish_and_clear();
    let has_not_begun =
        |it: &Error| !matches!(it, Error::Archive { .. } | Error::Disk { .. } | Error::Damaged(_));
    if is_note_new && inspection.as_ref().is_err_and(has_not_begun) {
        withdraw_fsck_note(disk.clone()).ok();
    }
    let mut inspection = inspection?;
    let mut cluster = config.cluster().clone();
    match proofs::check(disk.clone(), &inspection.records, inspection.epoch, &mut cluster) {
        Ok(true) => {}
        Ok(false) if args.rebuild && cluster.epoch() >= inspection.epoch => {
            proofs::write(config.data(), &cluster).context("cannot write the handover proofs")?;
        }
        Ok(false) => inspection.damaged_files.push(proofs::FILE.into()),
        Err(error) => inspection.read_errors.push(error.to_string()),
    }
    let (left_at, newest) = (departure(&cluster, config.me().node), inspection.newest_block);
    // A leaver that was behind has skipped to its handover, and nobody gives it the blocks in between.
    inspection
        .missing_blocks
        .retain(|gap| gap.end > newest || ![gap.end, gap.end.next()].contains(&left_at));
    let accounted = inspection.owed_up_to.max(left_at);
    inspection.has_unlisted_loss = shows_unlisted_loss(&inspection.records, accounted);

    if !inspection.needs_search() {
        // A note that stays costs only a search.
        withdraw_fsck_note(disk).ok();
    }

    if args.json {
        writeln!(io::stdout(), "{}", serde_json::to_string(&inspection)?)?;
    } else {
        describe(&inspection, config.me().is_mirror(), &mut io::stdout())?;
    }
    let next_step = match args.rebuild {
        true => "start it: it now knows what it has lost, and fetches that from its peers",
        false => {
            "run this with --rebuild before you start it: this run has mended nothing, so it would \
             have to search all its data for the loss"
        }
    };
    ensure!(
        inspection.is_clean() || inspection.needs_search(),
        "the bucket of {} has gaps, which stop offline reads or statements\n\
         remedy: run it beside the validators and the other mirrors until `tidelog status` names none",
        config.me()
    );
    ensure!(
        !inspection.may_be_restored(),
        "{} has damaged segments, and lacks what they held unless it has given its cue \
         since they were damaged; they are listed until it deletes them in their turn\n\
         remedy: check the hardware, and {next_step}",
        config.me()
    );
    ensure!(
        !inspection.has_losses(),
        "{} lacks data that it should have\nremedy: check the hardware, and {next_step}",
        config.me()
    );
    ensure!(
        inspection.flawed_files.is_empty(),
        "{} has damaged files, which have lost nothing\nremedy: check the hardware, and run this with --rebuild",
        config.me()
    );
    ensure!(
        inspection.is_clean(),
        "some of {}'s data could not be read, so it is unchecked\n\
         remedy: see to the cause and run this again; if a file stays unreadable, move it out of \
         the data folder and run this with --rebuild, and what it held is fetched from peers",
        config.me()
    );
    Ok(())
}

fn report_on_shard(inspection: &ShardInspection, config: &Config, args: &Args) -> Result<()> {
    let (ShardInspection { slots, damaged_slots, damaged_files }, mut out) =
        (inspection, io::stdout());
    if args.json {
        writeln!(out, "{}", serde_json::to_string(inspection)?)?;
    } else {
        writeln!(out, "intact slots    {slots}")?;
        damaged_slots.iter().try_for_each(|slot| writeln!(out, "DAMAGED slot    {slot}"))?;
        damaged_files.iter().try_for_each(|file| writeln!(out, "DAMAGED file    {file}"))?;
    }
    let next_step = match args.rebuild || damaged_slots.is_empty() {
        true => {
            "start it: its mirror fetches again what it has lost, and a damaged file is listed until its turn for the archive"
        }
        false => {
            "run this with --rebuild before you start it, or it goes on listing those slots until one is read"
        }
    };
    ensure!(
        damaged_slots.is_empty() && damaged_files.is_empty(),
        "{} has damaged data\nremedy: check the hardware, and {next_step}",
        config.me()
    );
    Ok(())
}

/// Leaves the note that makes the next start search everything, and says whether that is new. Only
/// a file system that is read-only or full is checked without one. A check is a step out of both.
fn tell_the_next_start(data: &Path) -> Result<bool> {
    let path = data.join(FSCK_NOTE);
    let is_new = !path.exists();
    let leave = || -> io::Result<()> {
        // Root may run a plain check in the folder of another user, so it opens no existing name,
        // which could be a link. The validator must be able to read the note.
        match File::create_new(&path) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists && path.is_file() => {}
            note => {
                let (note, folder) = (note?, data.metadata()?);
                if rustix::process::geteuid().is_root() {
                    fchown(&note, Some(folder.uid()), Some(folder.gid()))?;
                }
                note.sync_all()?;
            }
        }
        durable::create_folders(data)
    };
    let Err(error) = leave() else { return Ok(is_new) };
    let problem = format!(
        "cannot write {}: {error}, so the next start would not know what this check finds",
        path.display()
    );
    ensure!(
        matches!(error.kind(), ReadOnlyFilesystem | StorageFull | QuotaExceeded),
        "{problem}\nremedy: run this as the validator's user, once that can write to the data folder"
    );
    let remedy = "remedy: if it fails, run it again once the disk takes writes";
    writeln!(io::stderr(), "warning: {problem}\n{remedy}").ok();
    Ok(false)
}

/// The first block after `node` has left, or else zero. Its records ask for all shares up to that block, as at any change
/// of a seat's keys, but it is the seat's next holder that owes them (rule H15).
fn departure(cluster: &Cluster, node: NodeId) -> BlockNumber {
    let last_epoch = cluster
        .charters()
        .iter()
        .rposition(|it| it.terms().seats.iter().any(|it| it.node.id == node));
    let handover = last_epoch.and_then(|epoch| cluster.handovers().get(epoch));
    handover.map_or(BlockNumber(0), |it| it.proof.block.number.next())
}

/// Opens the data folder of a validator that is not running. `path` is that of its `config`.
pub fn open_stopped(config: &Config, path: &Path, will_write: bool) -> Result<Arc<FolderDisk>> {
    ensure!(
        !matches!(config.data().try_exists(), Ok(false)),
        "there is no data folder {}\nremedy: check `data` in {}",
        config.data().display(),
        path.display()
    );
    if will_write {
        require_its_user(config.data())?;
    }
    Ok(Arc::new(FolderDisk::open(config.data())?))
}

/// Root may write to any folder, and the validator could then not write to the files that it leaves.
pub fn require_its_user(data: &Path) -> Result<()> {
    let Ok(user) = data.metadata().map(|folder| folder.uid()) else { return Ok(()) };
    ensure!(
        user == 0 || !rustix::process::geteuid().is_root(),
        "{} belongs to user {user}, who could not write to files that root has written\n\
         remedy: run this as the validator's user, as with `runuser -u tidelog -- tidelog …`",
        data.display()
    );
    Ok(())
}

fn describe(inspection: &Inspection, is_mirror: bool, out: &mut impl Write) -> io::Result<()> {
    let Inspection { newest_block, chunks, slots, thinned_slots, packs, .. } = inspection;
    let records =
        if inspection.records_intact { "intact" } else { "LOST: it will start by recovering" };
    if !is_mirror {
        writeln!(out, "safety records  {records}")?;
    }
    writeln!(out, "blocks          up to {newest_block}")?;
    for gap in &inspection.missing_blocks {
        writeln!(out, "MISSING blocks  {} to {}", gap.start, gap.end.minus(1))?;
    }
    writeln!(out, "chunk store     {chunks} chunks")?;
    let slots = slots.minus(inspection.first_slot.0);
    writeln!(out, "whole log       {slots} slots, {thinned_slots} of them thinned")?;
    writeln!(out, "archive         {packs} objects")?;
    for run in &inspection.damaged_slots {
        writeln!(out, "DAMAGED slots   {} to {}", run.start, run.end.minus(1))?;
    }
    for run in &inspection.uncopied_slots {
        writeln!(
            out,
            "MISSING copies  of slots {} to {} in the bucket",
            run.start,
            run.end.minus(1)
        )?;
    }
    for run in &inspection.unproven_slots {
        let (first, last) = (run.start, run.end.minus(1));
        writeln!(out, "MISSING proofs  of slots {first} to {last} in the bucket")?;
    }
    for epoch in &inspection.missing_handovers {
        writeln!(out, "MISSING proof   of the end of epoch {epoch} in the bucket")?;
    }
    if inspection.has_unlisted_loss {
        writeln!(
            out,
            "MISSING chunks  of any slot: it was stopped before it began to restore them"
        )?;
    }
    for run in &inspection.lost_shares {
        writeln!(out, "MISSING chunks  of slots {} to {}", run.start, run.end.minus(1))?;
    }
    for file in &inspection.repaired_files {
        writeln!(out, "repaired file   {file}")?;
    }
    for file in &inspection.flawed_files {
        writeln!(out, "FLAWED file     {file}")?;
    }
    for error in &inspection.read_errors {
        writeln!(out, "UNREADABLE      {error}")?;
    }
    inspection.damaged_files.iter().try_for_each(|file| writeln!(out, "DAMAGED file    {file}"))
}
