//! Who can read (rule Y1): a party's new view key, and its `.party` file.
//!
//! An X25519 key signs nothing, so the members compare it by another way than the file took.

use std::path::{Path, PathBuf};

use rand::RngExt;
use tidelog_core::{FileError, Parties, Party, ViewKey, ViewKeyFile, read_toml};
use tidelog_node::found::{add_view_keys, cannot_write, write_file};

/// What making a view key has written.
pub struct EnrolledParty {
    /// What a charter is to list.
    pub party: Party,
    /// The public file that says so.
    pub file: PathBuf,
    /// The files that now hold the secret.
    pub key_files: Vec<PathBuf>,
}

/// A new key, and the party called `name` that has it and lists these `topics`.
pub(crate) fn new_party(
    folder: &Path,
    name: &str,
    topics: &[String],
) -> Result<(ViewKey, Party), FileError> {
    let key = ViewKey { party: name.into(), secret: rand::rng().random() };
    let party = Party { name: name.into(), view_key: key.public(), topics: topics.to_vec() };
    let refuse = |why| FileError::new(folder, why, "correct the name or --topic");
    Parties::new([party.clone()], false).map_err(refuse)?;
    Ok((key, party))
}

/// Adds a new view key of the party `name` to the file in `folder`, and to that of each of its
/// accounts in there. Only then does it write `NAME.party` to `out`.
pub fn new_view_key(
    folder: &Path,
    out: &Path,
    name: &str,
    topics: &[String],
) -> Result<EnrolledParty, FileError> {
    let (key, party) = new_party(folder, name, topics)?;
    let accounts = (0..).map(|place| account_folder(folder, place));
    let accounts = accounts.take_while(|it| it.join(ViewKeyFile::NAME).exists());
    let folders = [folder.to_owned()].into_iter().chain(accounts);
    let key_files = folders.map(|it| add_view_keys(&it, std::slice::from_ref(&key)));
    let (key_files, file) =
        (key_files.collect::<Result<_, _>>()?, out.join(format!("{name}.party")));
    write_file(&file, toml::to_string(&party).map_err(|error| cannot_write(&file, error))?)?;
    Ok(EnrolledParty { party, file, key_files })
}

/// Where a payer with several accounts has the keys of one.
pub(crate) fn account_folder(folder: &Path, place: usize) -> PathBuf {
    folder.join(format!("account-{place}"))
}

/// The party in a `.party` file.
pub(crate) fn load(path: &Path) -> Result<Party, FileError> {
    let remedy = "ask that party for the file that `tidelog view-key new` has written";
    read_toml(path, remedy).map_err(|it| FileError { remedy: remedy.into(), ..it })
}
