//! `tidelog view-key`: the keys with which a party reads its sealed payments.

use std::path::PathBuf;

use anyhow::Result;
use tidelog_ceremony::{EnrolledParty, new_view_key};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a new key to a party's view.keys, and write NAME.party for the next charter
    New {
        /// The party's name, which is its name as a payer if it has an account
        name: String,
        /// The folder of its view.keys, which keeps all its earlier keys
        #[arg(long, default_value = "payer")]
        dir: PathBuf,
        /// A topic that it is to own beside its name and those that it has. One that ends in *
        /// stands for all that begin so. It can be repeated
        #[arg(long, value_name = "T")]
        topic: Vec<String>,
        /// The folder for the .party file
        #[arg(long, value_name = "DIR")]
        out: Option<PathBuf>,
    },
}

pub fn run(Command::New { name, dir, topic, out }: Command) -> Result<()> {
    let EnrolledParty { party, file, key_files } =
        new_view_key(&dir, &out.unwrap_or_default(), &name, &topic)?;
    let key_files = Vec::from_iter(key_files.iter().map(|it| it.display().to_string()));
    println!("{}", file.display());
    eprintln!(
        "The new key is in {}. Back that up, and copy it to the party's gateways, readers and \
         supervisors. Then have a charter drafted with --party {}, and tell every member the public \
         key, by another way than the file takes:\n{}",
        key_files.join(" and "),
        file.display(),
        party.view_key
    );
    Ok(())
}
