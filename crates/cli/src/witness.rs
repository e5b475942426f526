//! `tidelog witness`: tells a validator's new or emptied witness what came before it (rule X18).

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::Result;
use tidelog_node::Appointment;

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
}

pub fn run(args: Args) -> Result<()> {
    let config = tidelog_node::load(&args.config, args.charter.as_deref())?.of_validator()?;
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
