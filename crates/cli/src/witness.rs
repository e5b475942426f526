//! `tidelog witness`: tells a validator's new or emptied witness what came before it (rule X18).

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tidelog_node::{Appointment, Config, Error};

use crate::fsck::require_its_user;

#[derive(clap::Args)]
pub struct Args {
    /// The validator's node.toml, which names the new witness
    #[arg(long, value_name = "FILE", default_value = "node.toml")]
    config: PathBuf,
    /// The charter that is to make this newcomer a member. Once that has been passed, leave this out
    #[arg(long, value_name = "FILE")]
    charter: Option<PathBuf>,
    #[command(flatten)]
    word: Word,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Word {
    /// This validator has never voted. Keep this out of scripts that may run on a backup
    #[arg(long)]
    first: bool,
    /// Its last witness is in this folder, or at s3://BUCKET/PREFIX on its bucket's server
    #[arg(long, value_name = "PLACE")]
    former: Option<String>,
    /// Its witness was in this place, where its note is deleted or lost for good, and not just out of reach. Name any later witness first
    #[arg(long, value_name = "PLACE")]
    gone: Option<String>,
    /// Only check that this release accepts the place of the witness. An earlier release may be
    /// running
    #[arg(long)]
    check: bool,
}

pub fn run(args: Args) -> Result<()> {
    let config = tidelog_node::load(&args.config, args.charter.as_deref())?.of_validator()?;
    if args.word.check {
        tidelog_node::check_witness(&config)?;
        return Ok(writeln!(io::stdout(), "{} can use the place of its witness", config.me())?);
    }
    require_its_user(config.data())?;
    let (word, outcome) = match args.word {
        Word { former: Some(place), .. } => {
            (Appointment::Former(place), "retires that witness before it votes")
        }
        Word { gone: Some(place), .. } => {
            (Appointment::Gone(place), "goes on without that note, and recovers before it votes")
        }
        Word { .. } => (Appointment::First, "may now begin with this witness"),
    };
    tidelog_node::appoint(&config, word)?;
    Ok(writeln!(io::stdout(), "{} {outcome}", config.me())?)
}

/// Refuses a cut-over for the validator of `config` if this release would refuse its witness, since
/// there is no way back afterwards. Where the witness cannot be looked at, it only says so.
pub fn require_fit_for_cut_over(config: &Path) -> Result<()> {
    let verdict = Config::load(config).map(|it| tidelog_node::check_witness(&it));
    let doubt = match verdict {
        Ok(Ok(())) => return Ok(()),
        Ok(Err(Error::Config(refusal))) => {
            return Err(refusal).context("this validator could not vote after the cut-over");
        }
        Ok(Err(error)) => error.to_string(),
        Err(error) => error.to_string(),
    };
    eprintln!("warning: run `tidelog witness --check` where this validator runs, since: {doubt}");
    Ok(())
}
